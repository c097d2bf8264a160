//! Branches, as an operator sees them.

use amalgam_wire::inspect::{self, Polling, Question, Report};

use super::{
    Manager,
    branch::{Asking, Branch, Callee, Phase, Role},
};
use crate::{Time, context::Context};

impl Manager {
    pub fn inspect(&self, cx: &Context, question: &Question, report: &mut Report) {
        let summary = &mut report.summary;
        summary.transactions = self.branches.len() as u64;
        for branch in self.branches.values().filter(|branch| branch.is_in_doubt()) {
            summary.in_doubt += 1;
            summary.longest_doubt_ms =
                summary.longest_doubt_ms.max(cx.now.millis_since(branch.since));
        }
        let mut shown = Vec::new();
        if question.oldest > 0 {
            shown
                .extend(self.branches.values().filter(|it| !question.in_doubt || it.is_in_doubt()));
            shown.sort_unstable_by_key(|branch| (branch.began(), branch.txn));
            shown.truncate(question.oldest as usize);
        }
        shown.extend(question.about.iter().filter_map(|txn| self.branches.get(txn)));
        report.branches = shown.into_iter().map(|branch| branch.describe(cx)).collect();
    }
}

impl Branch {
    fn is_in_doubt(&self) -> bool {
        matches!(self.phase, Phase::Voted(_) | Phase::Deciding)
    }

    /// The log does not keep ages.
    fn began(&self) -> Time {
        if self.role == Role::Recovered { self.since } else { Time(self.age).min(self.since) }
    }

    fn describe(&self, cx: &Context) -> inspect::Branch {
        let name = |server| cx.servers[server].name.clone();
        let phase = match self.phase {
            Phase::Working => inspect::Phase::Working,
            Phase::Voting(_) => inspect::Phase::Voting,
            Phase::Voted(_) => inspect::Phase::Voted,
            Phase::Deciding => inspect::Phase::Deciding,
            Phase::Lingering => inspect::Phase::Lingering,
        };
        let members = self.members.iter().map(|member| inspect::Member {
            server: name(member.server),
            polling: polling(member.state).into(),
            wrote: member.wrote,
        });
        let subordinates = self.subordinates.iter().map(|below| inspect::Subordinate {
            host: below.host,
            polling: polling(below.state).into(),
        });
        let called = self.calls.iter().filter_map(|call| match call.callee {
            Callee::Server(server) => Some(name(server)),
            Callee::Peer(_) | Callee::Token(..) => None,
        });
        let recovered = self.role == Role::Recovered;
        let birth = self.txn.birth;
        inspect::Branch {
            txn: self.txn,
            superior: self.superior(),
            recovered,
            phase: phase.into(),
            age_ms: cx.now.millis_since(self.began()),
            still_ms: cx.now.millis_since(self.since),
            timeout_ms: (self.can_fail() && !self.promised)
                .then(|| self.deadline.millis_since(cx.now)),
            vote: if recovered { amalgam_wire::Vote::Recoverable } else { self.strongest }.into(),
            members: members.collect(),
            subordinates: subordinates.collect(),
            called_servers: called.collect(),
            called_hosts: self.callees().collect(),
            tokens: self
                .calls
                .iter()
                .filter(|call| matches!(call.callee, Callee::Token(..)))
                .count() as u32,
            proving: self.proofs_pending > 0 || !self.hearings.is_empty(),
            // The latest question may just be under way.
            unanswered: self.inquiry.unanswered > 1,
            birth_group: [&[birth], cx.replicas.guardians(birth)].concat(),
        }
    }
}

fn polling(asking: Asking) -> Polling {
    match asking {
        Asking::NotYet => Polling::NotAsked,
        Asking::Asked | Asking::Overtaken => Polling::Asked,
        Asking::Answered => Polling::Agreed,
    }
}
