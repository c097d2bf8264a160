//! How a ward gets back the committed redo that a gap may have taken from its log.
//!
//! It tells every group that its earlier terms are closed. A group answers once that news is forced,
//! after which none of its roots can commit a ballot of those terms. The answer holds those that did.

use super::{
    env::Env,
    history::Event,
    ledger::Ledger,
    log::Record,
    message::{Ballots, HostId, Message, Term},
    participant::Participant,
    rules::Rule,
    writer::Writer,
};

#[derive(Clone)]
pub struct Fence {
    awaited: Vec<HostId>,
    committed: Ballots,
}

/// A ward whose servers are running has met a commit that it never knew. So it was rolled back.
pub struct RolledBack;

impl Fence {
    pub fn new(host: HostId, env: &Env) -> Self {
        let is_asked = |birth: &HostId| *birth != host || env.has(Rule::FenceAsksOwnGroup);
        Self {
            awaited: (0..env.scenario.hosts.len()).filter(is_asked).collect(),
            committed: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn ask(&self, writer: &Writer, env: &mut Env) {
        for &birth in &self.awaited {
            if env.dice.one_in(4) {
                writer.send(birth, Message::Fence { voter: writer.host, term: writer.term }, env);
            }
        }
    }

    pub fn handle_answer(&mut self, birth: HostId, committed: &Ballots) {
        if self.awaited.contains(&birth) {
            self.awaited.retain(|other| *other != birth);
            self.committed.extend(committed.iter().cloned());
        }
    }

    /// Applies what the log lacks in its first order. No other branch can commit now, so each may be
    /// undone at once, or be left to ask.
    pub fn mend(
        mut self,
        has_served: bool,
        participant: &mut Participant,
        writer: &mut Writer,
        env: &mut Env,
    ) -> Result<(), RolledBack> {
        let mut ledger = writer.forced.clone();
        ledger.advance(&writer.log, env.rules);
        self.committed.retain(|ballot| ledger.lacks(ballot.id));
        if has_served && self.committed.iter().any(|ballot| !ledger.is_in_doubt(ballot.id)) {
            env.history.count(Event::RollbackFoundByFence);
            return Err(RolledBack);
        }
        if has_served {
            env.history.count(Event::FenceByLiveWard);
        }
        if env.has(Rule::RedoInOrder) {
            self.committed.sort_by_key(|ballot| ballot.id);
        }
        for ballot in self.committed {
            let is_lost = !ledger.is_in_doubt(ballot.id);
            if !is_lost || !ballot.is_heavy && env.has(Rule::DecisionHoldsRedo) {
                if is_lost {
                    env.history.count(Event::BallotRestored);
                }
                participant.end(ballot.txn, Some(ballot), writer, env);
            }
        }
        if env.scenario.fence_undoes_branches {
            participant.undo_all(writer, env);
        }
        writer.write(Record::Mended { term: writer.term }, env);
        Ok(())
    }
}

/// Any replica of a birth group may answer from a ledger that has the news.
pub fn answer(ledger: &Ledger, birth: HostId, voter: HostId, term: Term) -> Option<Message> {
    let committed = || ledger.custody_of(voter).cloned().collect();
    (ledger.log.news.term(voter) >= term).then(|| Message::Fenced {
        birth,
        term,
        committed: committed(),
    })
}
