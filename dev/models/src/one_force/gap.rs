//! A ward is in a *gap* when its ledger names the witnesses of an earlier term: the log may lack
//! entries that they proved. The gap closes by evidence or by a fence, whichever comes first.
//!
//! *Evidence* is three witnesses that have followed the new term and lost nothing. One may not have
//! seen an entry, and one may have been rolled back. The third has it.
//!
//! A *fence* tells the birth groups that the earlier terms are closed. Once a group has forced that,
//! none of its roots can commit a ballot of those terms. Its answer holds the ballots that did commit.

use std::collections::BTreeSet;

use super::{
    env::Env,
    history::Event,
    ledger::Ledger,
    message::{Ballots, HostId, Incarnation, Member, Message, Term, ToGuardian},
    participant::Participant,
    replica::{Incarnations, PROOF, WITNESSES},
    rules::Rule,
    writer::Writer,
};

#[derive(Clone)]
pub struct Gap {
    witnessed_term: Term,
    witnesses: Incarnations,
    evidence: BTreeSet<Member>,
    /// The groups that have yet to answer the fence.
    awaited: Vec<HostId>,
    committed: Ballots,
}

/// A ward whose servers are running has met a commit that it never knew. So it was rolled back.
pub struct RolledBack;

impl Gap {
    /// Only the birth hosts in the forced news can have got ballots that were proved from memory.
    pub fn of(writer: &Writer, own: Incarnation, env: &mut Env) -> Option<Self> {
        let (witnessed_term, witnesses) = writer.forced.gap()?;
        env.history.count(Event::Gap);
        let is_asked = |birth: &HostId| {
            writer.forced.log.news.term(*birth) > 0
                && (*birth != writer.host || env.has(Rule::FenceAsksOwnGroup))
        };
        let awaited = (0..env.scenario.hosts.len()).filter(is_asked).collect();
        let mut gap = Self {
            witnessed_term,
            witnesses,
            evidence: BTreeSet::new(),
            awaited,
            committed: Vec::new(),
        };
        // A ward that never stopped has proposed again whatever was truncated.
        gap.handle_evidence(0, own, env);
        Some(gap)
    }

    pub fn ask(&self, writer: &Writer, env: &mut Env) {
        for &birth in &self.awaited {
            if env.dice.one_in(4) {
                writer.send(birth, Message::Fence { voter: writer.host, term: writer.term }, env);
            }
        }
        if env.dice.one_in(env.scenario.inquiry) {
            let member = 1 + env.dice.below(env.members - 1);
            writer.append_to(member, writer.log.position.index, env);
            writer.request(
                member,
                ToGuardian::Inquiry { witnessed_term: self.witnessed_term },
                env,
            );
        }
    }

    pub fn handle_evidence(&mut self, member: Member, incarnation: Incarnation, env: &Env) {
        if member >= WITNESSES && env.has(Rule::OnlyWitnessesGiveEvidence) {
            return;
        }
        if self.witnesses[member] == incarnation || !env.has(Rule::EvidenceIsFromWitnesses) {
            self.evidence.insert(member);
        }
    }

    pub fn handle_fenced(&mut self, birth: HostId, committed: &Ballots) {
        if self.awaited.contains(&birth) {
            self.awaited.retain(|other| *other != birth);
            self.committed.extend(committed.iter().cloned());
        }
    }

    fn has_evidence(&self, env: &Env) -> bool {
        self.evidence.len() >= if env.has(Rule::EvidenceTakesThree) { PROOF } else { PROOF - 1 }
    }

    pub fn can_close(&self, env: &Env) -> bool {
        self.has_evidence(env) || self.awaited.is_empty()
    }

    pub fn close(
        self,
        has_served: bool,
        participant: &mut Participant,
        writer: &mut Writer,
        env: &mut Env,
    ) -> Result<(), RolledBack> {
        if self.has_evidence(env) {
            env.history.count(Event::GapClosedByEvidence);
        } else {
            env.history.count(Event::GapClosedByFence);
            restore(self.committed, has_served, participant, writer, env)?;
        }
        writer.write_witnesses(None, env);
        Ok(())
    }
}

/// Applies the committed ballots that the log lacks, in their first order. No other vote can commit now.
fn restore(
    mut committed: Ballots,
    has_served: bool,
    participant: &mut Participant,
    writer: &mut Writer,
    env: &mut Env,
) -> Result<(), RolledBack> {
    let mut ledger = writer.forced.clone();
    ledger.advance(&writer.log, env.rules);
    committed.retain(|ballot| ledger.lacks(ballot.id));
    if has_served && committed.iter().any(|ballot| !ledger.is_in_doubt(ballot.id)) {
        env.history.count(Event::RollbackFoundByFence);
        return Err(RolledBack);
    }
    if env.has(Rule::RedoInOrder) {
        committed.sort_by_key(|ballot| ballot.id);
    }
    for ballot in committed {
        if !ledger.is_in_doubt(ballot.id) {
            if !ballot.carries_redo() || !env.has(Rule::DecisionHoldsRedo) {
                continue;
            }
            env.history.count(Event::BallotRestored);
        }
        participant.end(ballot.txn, Some(ballot), writer, env);
    }
    participant.undo_all(writer, env);
    Ok(())
}

pub fn fence_answer(ledger: &Ledger, birth: HostId, voter: HostId, term: Term) -> Message {
    Message::Fenced { birth, term, committed: ledger.custody_of(voter).cloned().collect() }
}
