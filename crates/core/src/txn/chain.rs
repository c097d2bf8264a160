//! Checkpoints. A transaction that ends with one leaves its locks to the next of its chain, its *heir*. That is a
//! new transaction, whose tree is copied as Prepare goes down, with the same stamps.

use std::time::Duration;

use amalgam_wire::{Abort, TxnId, peer::Heir};
use roaring::RoaringTreemap;

use crate::{Time, replica::Ticket};

#[derive(Default)]
pub(crate) struct Chain {
    /// It has a previous one, if not on this host.
    is_chained: bool,
    previous: Option<TxnId>,
    /// At the root: the sequence numbers of all earlier ones, and when the first began. Only the latest has them.
    forebears: Option<Box<(RoaringTreemap, Time)>>,
    /// Its deadline is that of the whole chain.
    is_last_in_time: bool,
    next: Option<Heir>,
    /// The force of the last vote that it has given with an heir.
    vote_force: Option<Ticket>,
    /// The next one has aborted here, so the locks are not kept for it.
    is_broken: bool,
    /// This one has aborted for its servers, and the previous one has yet to be told.
    has_let_go: bool,
    /// The next one must abort, and has yet to be told.
    orphaned: Option<Box<Abort>>,
}

impl Chain {
    /// For a branch that a call makes.
    pub fn joining(is_chained: bool) -> Self {
        Self { is_chained, ..Self::default() }
    }

    /// Gives `txn` an heir, and returns the heir's link. A root says when `txn` began.
    pub fn extend(&mut self, txn: TxnId, next: Heir, began_at: Option<Time>) -> Self {
        self.next = Some(next);
        let forebears = began_at.map(|at| {
            let mut forebears =
                self.forebears.take().unwrap_or_else(|| Box::new((RoaringTreemap::new(), at)));
            forebears.0.insert(txn.sequence);
            forebears
        });
        Self { is_chained: true, previous: Some(txn), forebears, ..Self::default() }
    }

    pub fn is_chained(&self) -> bool {
        self.is_chained
    }

    /// The transaction whose locks this one inherits.
    pub fn previous(&self) -> Option<TxnId> {
        self.previous
    }

    pub fn next(&self) -> Option<Heir> {
        self.next
    }

    /// Who gets its locks if it commits.
    pub fn heir(&self) -> Option<TxnId> {
        self.next.filter(|_| !self.is_broken).map(|next| next.txn)
    }

    /// At the root: whether the transaction with this sequence number came earlier in the chain.
    pub fn has_forebear(&self, sequence: u64) -> bool {
        self.forebears.as_ref().is_some_and(|it| it.0.contains(sequence))
    }

    /// At the root: keeps a deadline within this time of the chain's beginning, since the locks are held throughout.
    pub fn limit(&mut self, deadline: Time, most: Duration) -> Time {
        let end = self.forebears.as_ref().map_or(deadline, |it| it.1 + most);
        self.is_last_in_time |= end < deadline;
        end.min(deadline)
    }

    pub fn is_last_in_time(&self) -> bool {
        self.is_last_in_time
    }

    /// The branch has answered Prepare, with the force of its vote if it has an heir.
    pub fn note_answer(&mut self, vote_force: Option<Ticket>) {
        self.vote_force = vote_force;
    }

    pub fn is_vote_forced(&self, forced: Ticket) -> bool {
        self.vote_force.is_some_and(|force| force <= forced)
    }

    pub fn note_let_go(&mut self) {
        self.has_let_go = true;
    }

    /// The previous one of its chain, if that must now leave it no locks. A root may free its locks before it ends.
    pub fn take_broken_link(&mut self) -> Option<TxnId> {
        self.previous.filter(|_| std::mem::take(&mut self.has_let_go))
    }

    /// The next of its chain has aborted here.
    pub fn break_chain(&mut self) {
        self.is_broken = true;
    }

    pub fn orphan_heir(&mut self, abort: &Abort) {
        self.orphaned = self.next.map(|_| abort.clone().into());
    }

    /// The next of its chain, if that must now abort.
    pub fn take_orphan(&mut self) -> Option<(TxnId, Abort)> {
        let abort = self.orphaned.take()?;
        Some((self.next?.txn, *abort))
    }
}
