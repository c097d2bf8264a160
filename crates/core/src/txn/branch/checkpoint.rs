//! How a branch leaves its locks to the next of its [chain](crate::txn::chain).

use std::time::Duration;

use amalgam_wire::{Abort, HostId, TxnId, peer::Heir};

use super::{Branch, DEADLINE_SLACK, Role};
use crate::context::TxnContext;

impl Branch {
    /// Makes the branch of the next transaction in its chain, just before its first round. Only `hosts`
    /// have locks to leave: any other subordinate has joined by a late call.
    pub fn bequeath(
        &mut self,
        cx: &TxnContext,
        next: Heir,
        hosts: Option<&[HostId]>,
    ) -> Result<Self, Abort> {
        self.stage.make_late();
        let participant = self.participant.bequeath(cx, next.txn)?;
        let (now, age) = (cx.now, self.age);
        let deadline = now + Duration::from_millis(next.timeout_ms.into());
        let blank = match &self.role {
            Role::Root(coordinator) => {
                Self::root(now, next.txn, age, coordinator.owner(), deadline)
            }
            _ => {
                let role = Role::Subordinate { superior: self.superior().unwrap_or_default() };
                Self::new(now, next.txn, self.stamp, age, role, deadline + DEADLINE_SLACK)
            }
        };
        Ok(Self {
            user: self.user,
            credentials: self.credentials.for_heir(),
            participant,
            waiver: self.waiver,
            tree: self.tree.for_heir(hosts, self.is_root()),
            chain: self.chain.extend(self.txn, next, self.is_root().then_some(self.arrived_at)),
            observed: self.observed.clone(),
            ..blank
        })
    }

    /// At the root: whether it is the latest of the chain in which that transaction came earlier.
    pub fn descends_from(&self, txn: TxnId) -> bool {
        (txn.birth, txn.term) == (self.txn.birth, self.txn.term)
            && self.chain.has_forebear(txn.sequence)
    }

    /// At the root: the whole chain may last this long.
    pub fn limit_chain(&mut self, most: Duration) {
        self.deadline = self.chain.limit(self.deadline, most);
    }

    /// A call or a Prepare has come for its heir, which nobody can use until this one has committed. The others'
    /// ballots are not known, so its subordinates hear the outcome in the same way, or ask.
    pub fn commit_for_heir(&mut self, cx: &mut TxnContext) {
        if self.chain.is_vote_forced(cx.log.forced()) && !self.is_committed() {
            cx.out.count("commits_learned_from_heirs");
            self.tree.disown_subordinates();
            self.commit(cx, Vec::new(), false);
        }
    }
}
