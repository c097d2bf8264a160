//! What operators and observers are told of a branch.

use amalgam_wire::{
    inspect,
    inspect::{Phase, Slow},
    local::InDoubt,
};

use super::{Branch, State};
use crate::{Time, context::TxnContext, servers::Servers, txn::coordinator::Awaited};

impl Branch {
    pub fn doubt(&self, now: Time) -> Option<InDoubt> {
        let (txn, birth) = (self.txn, self.txn.birth);
        let why = match self.state {
            _ if !self.is_in_doubt() => return None,
            _ if self.is_root() => "its decision is not yet on a majority of the replicas".into(),
            _ if self.inquiry.is_open() => {
                format!("neither host {birth} nor a majority of its replicas answers")
            }
            _ => format!("it has voted, and host {birth} is deciding"),
        };
        Some(InDoubt { txn, waited_ms: now.millis_since(self.moved_at), why })
    }

    /// The branch as an operator sees it, without its owner and its birth group.
    pub fn describe(&self, now: Time, servers: &Servers) -> inspect::Branch {
        let members = self.participant.members();
        let phase = match self.state {
            State::Preparing => Phase::Voting,
            State::Deciding => Phase::Deciding,
            State::Stopped(_) if self.is_root() => Phase::Deciding,
            State::Committed | State::Ended(_) => Phase::Lingering,
            _ if self.is_in_doubt() => Phase::Voted,
            _ => Phase::Working,
        };
        inspect::Branch {
            txn: self.txn,
            superior: self.superior(),
            recovered: self.is_recovered(),
            phase: phase.into(),
            age_ms: now.millis_since(self.began_at()),
            still_ms: now.millis_since(self.moved_at),
            timeout_ms: matches!(phase, Phase::Working | Phase::Voting)
                .then(|| self.deadline.millis_since(now)),
            vote: members.strongest().max(self.tree.ballots().strongest()).into(),
            members: members.describe(servers),
            subordinates: self.tree.describe(self.is_late()),
            called_servers: self.calls.servers().map(|it| servers[it].name.clone()).collect(),
            called_hosts: self.calls.host_of_each().collect(),
            tokens: self.calls.tokens() as u32,
            proving: self.is_proving(),
            owner: None,
            label: self.observed.label(),
            unanswered: self.inquiry.is_unanswered(),
            birth_group: Vec::new(),
        }
    }

    /// To be called after each step.
    pub fn note_time(&mut self, now: Time) {
        let next = match self.state {
            State::Working | State::Preparing if self.is_late() => Awaited::Votes,
            State::Working if self.calls.is_empty() && self.withheld.is_empty() => Awaited::Owner,
            State::Working => Awaited::Calls,
            _ => Awaited::End,
        };
        self.coordinator_mut().into_iter().for_each(|it| it.timing.note(now, next));
    }

    /// For a root that has just ended, and has taken long.
    pub fn describe_if_slow(&self) -> Option<Slow> {
        let times = self.coordinator()?.timing.if_slow(self.began_at(), self.arrived_at)?;
        Some(Slow {
            txn: self.txn,
            called_hosts: self.tree.callees_so_far().collect(),
            abort: self.end().flatten().map(ToString::to_string),
            label: self.observed.label(),
            ..times
        })
    }

    /// To be called once, when the branch has ended.
    pub fn observe_end(&self, cx: &mut TxnContext) {
        let commit_at =
            self.coordinator().filter(|_| self.is_late()).map(|it| it.timing.work_ended_at());
        self.observed.end_branch(cx, self.txn, self.arrived_at, commit_at, self.end().flatten());
    }
}
