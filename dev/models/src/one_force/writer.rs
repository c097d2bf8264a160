//! A ward's side of its own log in one term: it writes entries, and counts the disks that have them.

use std::array;

use super::{
    env::{Env, narrate},
    history::Event,
    ledger::Ledger,
    log::{Log, Record},
    message::{HostId, Member, Message, Term, ToGuardian, TxnId},
    news::News,
    replica::{Incarnations, MEMBERS_MAX, Replica, WITNESSES, is_quorum},
    rules::Rule,
    witnesses::Witnesses,
};

#[derive(Clone)]
pub struct Writer {
    pub host: HostId,
    pub term: Term,
    pub log: Log,
    /// The ledger of the part of `log` that is forced.
    pub forced: Ledger,
    /// All that the host has heard. Each entry holds it.
    pub news: News,
    pub witnesses: Witnesses,
    sent_index: u32,
    wanted_index: u32,
    synced: [Log; MEMBERS_MAX],
}

impl Writer {
    pub fn new(host: HostId, opening: &Log, incarnations: Incarnations, env: &Env) -> Self {
        Self {
            host,
            term: opening.position.term,
            log: opening.clone(),
            forced: Ledger::of(opening, env.rules),
            news: opening.news,
            witnesses: Witnesses::new(incarnations),
            sent_index: opening.position.index,
            wanted_index: 0,
            synced: array::from_fn(|_| opening.clone()),
        }
    }

    /// Goes on in a new term, and proposes again what the election dropped. Gives nothing if the
    /// elected log has records that this ward does not know, which means that it was rolled back.
    pub fn reopen(&self, opening: &Log, incarnations: Incarnations, env: &mut Env) -> Option<Self> {
        let kept = self.log.prefixes().find(|log| log.records_checksum == opening.records_checksum);
        if kept.is_none() && env.has(Rule::ElectedLogIsOwn) {
            return None;
        }
        let mut next = Self::new(self.host, opening, incarnations, env);
        next.news.merge(&self.news);
        for entry in self.log.after(kept.unwrap_or(&self.log).position.index) {
            if env.has(Rule::TailIsProposedAgain) && !matches!(entry.record, Record::Open) {
                env.history.count(Event::RecordProposedAgain);
                next.write(entry.record.clone(), env);
            }
        }
        Some(next)
    }

    /// Sends a message with the news ahead of it.
    pub fn send(&self, to: HostId, message: Message, env: &mut Env) {
        let needs_no_news = matches!(
            message,
            Message::Cancel(_)
                | Message::Query { .. }
                | Message::Settled { .. }
                | Message::Refused(_)
                | Message::Stale { .. }
        );
        if !env.is_cut(self.host, to, &message) {
            env.post(to, (!needs_no_news).then_some(self.news), message);
        }
    }

    /// Publishes that the transaction may have lost locks, while some part of it runs on.
    pub fn declare_dead(&mut self, txn: TxnId, because: Rule, env: &mut Env) {
        if env.has(because) {
            narrate!(env, "host {} declares {txn:?} dead: {because:?}", self.host);
            self.news.add_dead(txn);
        }
    }

    pub fn write(&mut self, record: Record, env: &mut Env) -> Log {
        self.write_entry(record, false, env)
    }

    /// Writes an entry that somebody waits for. Unless memory may prove it, it is forced.
    pub fn write_for_proof(&mut self, record: Record, env: &mut Env) -> Log {
        if self.witnesses.prove_from_memory() {
            self.write_entry(record, true, env)
        } else {
            self.write_and_force(record, env)
        }
    }

    pub fn write_and_force(&mut self, record: Record, env: &mut Env) -> Log {
        let entry = self.write(record, env);
        self.force();
        entry
    }

    fn write_entry(&mut self, record: Record, has_listener: bool, env: &mut Env) -> Log {
        self.log = self.log.append(self.term, self.news, record, has_listener);
        narrate!(env, "host {} writes {:?}: {:?}", self.host, self.log, self.log.record);
        self.log.clone()
    }

    /// Asks for all that has been written to be synced.
    pub fn force(&mut self) {
        self.wanted_index = self.log.position.index;
    }

    pub fn is_forced(&self, entry: &Log) -> bool {
        self.forced.log.starts_with(entry)
    }

    fn wants_sync(&self) -> bool {
        self.wanted_index > self.forced.log.position.index
    }

    /// Sends the new entries to two of the first three guardians or to all three, and now and then all that is
    /// unforced. Any other guardians get them with a force.
    pub fn flush(&mut self, own: &mut Replica, env: &mut Env) {
        let repeats = self.forced.log != self.log && env.dice.one_in(16);
        if self.sent_index == self.log.position.index && !repeats {
            return;
        }
        let after = if repeats && env.dice.one_in(4) {
            self.forced.log.position.index
        } else {
            self.sent_index
        };
        own.append(self.term, &self.log, after, self.wants_sync(), env);
        let is_masked = |member: &Member| self.witnesses.unmasked(*member).is_none();
        let turn = match env.scenario.guardians_rotate {
            true => env.dice.below(WITNESSES - 1),
            false => self.host + usize::from(self.term),
        };
        let lazy = (1..WITNESSES).find(is_masked).unwrap_or(1 + turn % (WITNESSES - 1));
        for member in 1..WITNESSES {
            if member != lazy || repeats || env.dice.one_in(env.scenario.third_guardian) {
                self.append_to(member, after, env);
            }
        }
        if self.wants_sync() || repeats {
            (WITNESSES..env.members).for_each(|member| self.append_to(member, after, env));
        }
        self.sent_index = self.log.position.index;
    }

    pub fn append_to(&self, member: Member, after: u32, env: &mut Env) {
        self.request(
            member,
            ToGuardian::Append { log: self.log.clone(), after, wants_sync: self.wants_sync() },
            env,
        );
    }

    /// A masked guardian is sent nothing.
    pub fn request(&self, member: Member, request: ToGuardian, env: &mut Env) {
        if let Some(incarnation) = self.witnesses.unmasked(member) {
            env.post(
                self.host,
                None,
                Message::ToGuardian { member, incarnation, term: self.term, request },
            );
        }
    }

    /// Advances the forced ledger, and tells callers whose returns are now forced.
    pub fn handle_synced(&mut self, member: Member, log: &Log, env: &mut Env) {
        let shared = self.log.common_prefix(log);
        if shared.position.index > self.synced[member].position.index {
            self.synced[member] = shared.clone();
        }
        let is_forced = |log: &&Log| {
            let has_it = |&it: &Member| self.synced[it].position.index >= log.position.index;
            is_quorum((0..env.members).filter(has_it), env)
        };
        let forced = self.synced.iter().filter(is_forced).max_by_key(|log| log.position.index);
        let forced = forced.expect("all have the term's first entry");
        for entry in forced.after(self.forced.log.position.index) {
            if let Record::Return { caller, .. } = entry.record {
                self.send(caller, Message::Forced { entry: entry.clone() }, env);
            }
        }
        self.forced.advance(forced, env.rules);
    }
}
