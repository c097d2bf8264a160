//! When a ward may have entries proved from memory, and by whom.
//!
//! The ledger names the *witnesses*: the incarnation of each replica, which a restart changes. While
//! it does, a later term cannot trust the log to have every proved entry: see [`super::gap`].
//!
//! A guardian that has restarted may have forgotten an entry, and a ward that was rolled back may not
//! know it either. So the ward *masks* that guardian until the other two have checked its log.

use super::{
    env::{Env, narrate},
    history::Event,
    log::{Log, Record},
    message::{Incarnation, Member, ToGuardian},
    proofs::Proofs,
    replica::{Incarnations, WITNESSES},
    rules::Rule,
    writer::Writer,
};

#[derive(Clone)]
enum Mode {
    /// Only a force proves an entry.
    Disks,
    /// Waits for this `Witnesses` record to be forced.
    Opening(Log),
    Memory,
    /// Waits for this `Closing` record to be forced.
    Closing(Log),
}

#[derive(Clone)]
pub struct Witnesses {
    mode: Mode,
    incarnations: Incarnations,
    /// The masked guardian, and the entry that the others must take before it is unmasked.
    masked: Option<(Member, Log)>,
    /// Only without [`Rule::MaskEndsWithEntry`].
    polls: Proofs,
}

/// A second guardian has restarted, so no quorum is left to check the log. The term must end.
pub struct NoQuorum;

impl Witnesses {
    pub fn new(incarnations: Incarnations) -> Self {
        Self { mode: Mode::Disks, incarnations, masked: None, polls: Proofs::default() }
    }

    pub fn prove_from_memory(&self) -> bool {
        matches!(self.mode, Mode::Memory)
    }

    /// The incarnation of a member that gets entries, and whose answers count.
    pub fn unmasked(&self, member: Member) -> Option<Incarnation> {
        self.masked
            .as_ref()
            .is_none_or(|(masked, _)| *masked != member)
            .then_some(self.incarnations[member])
    }

    pub fn handle_poll_answer(&mut self, member: Member, probe: &Log) {
        self.polls.add(probe, member);
    }
}

impl Writer {
    pub fn handle_restart(
        &mut self,
        member: Member,
        incarnation: Incarnation,
        env: &mut Env,
    ) -> Result<(), NoQuorum> {
        if self.witnesses.incarnations[member] == incarnation || member >= WITNESSES {
            self.witnesses.incarnations[member] = incarnation;
            return Ok(());
        }
        if self.witnesses.masked.as_ref().is_some_and(|(masked, _)| *masked != member) {
            return Err(NoQuorum);
        }
        self.witnesses.incarnations[member] = incarnation;
        if !matches!(self.witnesses.mode, Mode::Disks) && env.has(Rule::RestartedGuardianIsMasked) {
            narrate!(env, "host {} masks guardian {member}", self.host);
            let probe = match env.has(Rule::MaskEndsWithEntry) {
                true => self.write_for_proof(Record::Probe(incarnation), env),
                false => self.log.append(self.term, self.news, Record::Probe(incarnation), false),
            };
            self.witnesses.masked = Some((member, probe));
            if !env.has(Rule::WitnessesFollowMask) {
                self.write_witnesses(Some(self.witnesses.incarnations), env);
            }
        }
        Ok(())
    }

    pub fn write_witnesses(&mut self, incarnations: Option<Incarnations>, env: &mut Env) -> Log {
        self.write(Record::Witnesses { term: self.term, incarnations }, env)
    }

    /// Outside a gap the ward turns proofs from memory on and off, as it would with its load.
    pub fn tend_witnesses(&mut self, proofs: &Proofs, env: &mut Env) {
        if self.witnesses.masked.is_some() {
            return self.try_to_unmask(proofs, env);
        }
        let traits = env.scenario.hosts[self.host];
        let mode = match &self.witnesses.mode {
            Mode::Opening(entry)
                if self.is_forced(entry) || !env.has(Rule::WitnessesAreForcedFirst) =>
            {
                Mode::Memory
            }
            Mode::Closing(entry)
                if self.is_forced(entry) || !env.has(Rule::ClosingIsForcedFirst) =>
            {
                self.write_witnesses(None, env);
                Mode::Disks
            }
            Mode::Disks | Mode::Closing(_) if env.dice.one_in(traits.wake) => {
                let entry = self.write_witnesses(Some(self.witnesses.incarnations), env);
                self.force();
                Mode::Opening(entry)
            }
            Mode::Memory if env.dice.one_in(traits.rest) => return self.close_witnesses(env),
            _ => return,
        };
        self.witnesses.mode = mode;
    }

    /// The force shows that no erased history has gone on proving entries from memory. The record is of a
    /// kind of its own, so that such a history cannot have written the same entry for another reason.
    pub fn close_witnesses(&mut self, env: &mut Env) {
        if self.witnesses.prove_from_memory() {
            self.witnesses.mode = Mode::Closing(self.write_and_force(Record::Closing, env));
        }
    }

    fn try_to_unmask(&mut self, proofs: &Proofs, env: &mut Env) {
        let Some((_, probe)) = self.witnesses.masked.clone() else { return };
        if proofs.has(&probe, env)
            || self.is_forced(&probe)
            || self.witnesses.polls.has(&probe, env)
        {
            env.history.count(Event::GuardianUnmasked);
            self.witnesses.masked = None;
            if !matches!(self.witnesses.mode, Mode::Closing(_)) {
                self.write_witnesses(Some(self.witnesses.incarnations), env);
            }
        } else if !env.has(Rule::MaskEndsWithEntry) {
            self.witnesses.polls.add(&probe, 0);
            for member in 1..WITNESSES {
                self.request(member, ToGuardian::Poll { probe: probe.clone() }, env);
            }
        }
    }
}
