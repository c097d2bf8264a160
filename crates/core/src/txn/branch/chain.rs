//! Checkpoints. A transaction that ends with one leaves its locks to the next of its chain, its *heir*. That is a
//! new transaction, whose tree is copied as Prepare goes down, with the same stamps.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, TxnId, peer::Heir};
use roaring::RoaringTreemap;

use super::{Branch, DEADLINE_SLACK, Role, Subordinate};
use crate::{Time, context::TxnContext, replica::Ticket};

#[derive(Default)]
pub(super) struct Chain {
    /// It has a previous one, if not on this host.
    pub is_chained: bool,
    previous: Option<TxnId>,
    /// At the root: the sequence numbers of all earlier ones, and when the first began. Only the latest has them.
    forebears: Option<Box<(RoaringTreemap, Time)>>,
    /// Its deadline is that of the whole chain.
    pub is_last_in_time: bool,
    pub next: Option<Heir>,
    /// The force of the last vote that it has given with an heir.
    pub vote_force: Option<Ticket>,
    /// The next one has aborted here, so the locks are not kept for it.
    is_broken: bool,
    /// This one has aborted for its servers, and the previous one has yet to be told.
    has_let_go: bool,
    /// The next one must abort, and has yet to be told.
    orphaned: Option<Box<Abort>>,
}

impl Branch {
    /// Makes the branch of the next transaction in its chain, just before its first round. Only `hosts`
    /// have locks to leave: any other subordinate has joined by a late call.
    pub fn bequeath(
        &mut self,
        cx: &TxnContext,
        next: Heir,
        hosts: Option<&[HostId]>,
    ) -> Result<Self, Abort> {
        self.is_late = true;
        let participants = self.participants.bequeath(cx)?;
        let deadline = cx.now + Duration::from_millis(next.timeout_ms.into());
        let mut heir = match self.role {
            Role::Root(owner) => {
                Self::new(cx.now, next.txn, next.txn.stamp(), self.age, Role::Root(owner), deadline)
            }
            _ => {
                let role = Role::Subordinate { superior: self.superior().unwrap_or_default() };
                Self::new(cx.now, next.txn, self.stamp, self.age, role, deadline + DEADLINE_SLACK)
            }
        };
        let has_locks =
            |below: &&Subordinate| hosts.is_none_or(|hosts| hosts.contains(&below.host));
        heir.subordinates = self.subordinates.iter().filter(has_locks).copied().collect();
        heir.is_relied_on = !participants.is_empty();
        heir.participants = participants;
        if !planted!("heir-rests-on-nothing") {
            heir.rests_on = self.rests_on.clone();
        }
        if self.is_root() {
            heir.ballots = self.ballots.without_votes();
            let first = || Box::new((RoaringTreemap::new(), self.arrived_at));
            let forebears = self.chain.forebears.take().unwrap_or_else(first);
            heir.chain.forebears.insert(forebears).0.insert(self.txn.sequence);
        }
        heir.user = self.user;
        heir.observed = self.observed.clone();
        heir.chain.is_chained = true;
        (heir.chain.previous, self.chain.next) = (Some(self.txn), Some(next));
        Ok(heir)
    }

    /// The transaction whose locks this one inherits.
    pub fn previous(&self) -> Option<TxnId> {
        self.chain.previous
    }

    /// At the root: whether it is the latest of the chain in which that transaction came earlier.
    pub fn descends_from(&self, txn: TxnId) -> bool {
        (txn.birth, txn.term) == (self.txn.birth, self.txn.term)
            && self.chain.forebears.as_ref().is_some_and(|it| it.0.contains(txn.sequence))
    }

    /// At the root: keeps the deadline within this time of the chain's beginning, since the locks are held throughout.
    pub fn limit_chain(&mut self, most: Duration) {
        if let Some(end) = self.chain.forebears.as_ref().map(|it| it.1 + most)
            && end < self.deadline
        {
            (self.deadline, self.chain.is_last_in_time) = (end, true);
        }
    }

    /// Who gets its locks if it commits.
    pub(super) fn heir(&self) -> Option<TxnId> {
        self.chain.next.filter(|_| !self.chain.is_broken).map(|next| next.txn)
    }

    /// A call or a Prepare has come for its heir, which nobody can use until this one has committed. The others'
    /// ballots are not known, so its subordinates hear the outcome in the same way, or ask.
    pub fn commit_for_heir(&mut self, cx: &mut TxnContext) {
        if self.chain.vote_force.is_some_and(|force| force <= cx.log.forced())
            && !self.is_committed()
        {
            cx.out.count("commits_learned_from_heirs");
            self.subordinates.clear();
            self.commit(cx, Vec::new(), false);
        }
    }

    pub(super) fn note_let_go(&mut self) {
        self.chain.has_let_go = true;
    }

    /// The previous one of its chain, if that must now leave it no locks. A root may free its locks before it ends.
    pub fn take_broken_link(&mut self) -> Option<TxnId> {
        self.chain.previous.filter(|_| std::mem::take(&mut self.chain.has_let_go))
    }

    /// The next of its chain has aborted here.
    pub fn break_chain(&mut self) {
        self.chain.is_broken = true;
    }

    pub(super) fn orphan_heir(&mut self, abort: &Abort) {
        self.chain.orphaned = self.chain.next.map(|_| abort.clone().into());
    }

    /// The next of its chain, if that must now abort.
    pub fn take_orphan(&mut self) -> Option<(TxnId, Abort)> {
        let abort = self.chain.orphaned.take()?;
        Some((self.chain.next?.txn, *abort))
    }
}
