//! The marks of this host's branches, which ride on their calls, returns and invocations.
//!
//! They tell a lock table whom it may turn away, and whom to serve first. A transaction is a *blocker* once a
//! server has reported a wait for one of its locks. It goes first, as in priority inheritance.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId, Marks, TxnId,
    deadlock::{Change, Report, Standing, change::Kind},
    peer::Blocking,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Time;

/// A blocker's root is told after this long. Most have ended by then, and cost no message.
const TELL_AFTER: Duration = Duration::from_millis(8);
/// These marks describe the owner, and only travel away from the root.
const OF_THE_OWNER: Marks = Marks::CAN_YIELD
    .union(Marks::BACKLOG)
    .union(Marks::PACED)
    .union(Marks::INVITED)
    .union(Marks::WARY);
/// The root acts on these while the transaction still waits, so they cannot wait for a return.
const FOR_THE_ROOT: Marks = Marks::BLOCKER.union(Marks::CROWDED);

#[derive(Default)]
pub(crate) struct MarkTable {
    marks: FxHashMap<TxnId, Marks>,
    /// Those whose roots may not know of a mark in [`FOR_THE_ROOT`], and when to tell them.
    untold: VecDeque<(Time, TxnId)>,
    /// Those that have got the mark `CROWDED` in this turn.
    crowded: Vec<TxnId>,
    /// This host's calls say so.
    pub sees_jam: bool,
}

impl MarkTable {
    /// For the field `marks` of a message.
    pub fn of(&self, txn: TxnId) -> Option<u32> {
        self.marks.get(&txn).and_then(|&it| it.into())
    }

    /// The same for a call to another host.
    pub fn of_call(&self, txn: TxnId) -> Option<u32> {
        let mut marks = Marks::from(self.of(txn));
        marks.set(Marks::SEES_JAM, self.sees_jam);
        marks.into()
    }

    pub fn is_blocker(&self, txn: TxnId) -> bool {
        self.marks.get(&txn).is_some_and(|it| it.contains(Marks::BLOCKER))
    }

    pub fn len(&self) -> usize {
        self.marks.len()
    }

    /// Takes the marks of a begin, a hand-over or a call. They replace what was known of the owner.
    pub fn set(&mut self, txn: TxnId, marks: Marks) {
        self.marks.entry(txn).and_modify(|all| all.remove(OF_THE_OWNER));
        self.insert(txn, marks - Marks::SEES_JAM);
    }

    /// Adds what has been learnt of the waits of a transaction that has a branch here.
    pub fn add(&mut self, txn: TxnId, marks: Marks) {
        self.insert(txn, marks - OF_THE_OWNER);
    }

    pub fn remove(&mut self, txn: TxnId) {
        self.marks.remove(&txn);
        while self.untold.pop_front_if(|(_, it)| !self.marks.contains_key(it)).is_some() {}
    }

    /// A server on host `here` reports the claims on a lock, once somebody has waited for it for a while.
    pub fn handle_report(
        &mut self,
        now: Time,
        here: HostId,
        report: &Report,
        has_joined: impl Fn(TxnId) -> bool,
    ) {
        // A holder blocks nobody if the wait that follows is its own, or the queue then closes.
        let (mut waiting, mut closed) = (FxHashSet::default(), FxHashSet::<&u64>::default());
        for Change { queue, kind } in report.changes.iter().rev() {
            closed.extend(matches!(kind, Some(Kind::Close(_))).then_some(queue));
            let Some(Kind::Put(claim)) = kind else { continue };
            let txn = claim.txn;
            let mark = match claim.standing() {
                Standing::Upgrading | Standing::Queued => {
                    waiting.insert((queue, txn));
                    if claim.is_over_cap() { Marks::WAITED | Marks::CROWDED } else { Marks::WAITED }
                }
                _ if closed.contains(queue) || waiting.contains(&(queue, txn)) => continue,
                Standing::Holding => Marks::BLOCKER,
            };
            if has_joined(txn) {
                if txn.birth != here && (mark - self.of(txn).into()).intersects(FOR_THE_ROOT) {
                    self.untold.push_back((now + TELL_AFTER, txn));
                }
                self.insert(txn, mark);
            }
        }
    }

    /// The next message that is due for a root.
    pub fn poll_blocking(&mut self, now: Time) -> Option<Blocking> {
        loop {
            let (_, txn) = self.untold.pop_front_if(|(due, _)| *due <= now)?;
            if Marks::from(self.of(txn)).intersects(FOR_THE_ROOT) {
                return Some(Blocking { txn, marks: self.of(txn) });
            }
        }
    }

    /// The next paced transaction that has got the mark `CROWDED`, and has not ended.
    pub fn poll_crowded(&mut self) -> Option<TxnId> {
        let is_paced = |txn: &_| self.marks.get(txn).is_some_and(|it| it.contains(Marks::PACED));
        std::iter::from_fn(|| self.crowded.pop()).find(is_paced)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.untold.front().map(|&(due, _)| due)
    }

    fn insert(&mut self, txn: TxnId, marks: Marks) {
        if !marks.is_empty() {
            let all = self.marks.entry(txn).or_default();
            self.crowded.extend((marks - *all).contains(Marks::CROWDED).then_some(txn));
            all.insert(marks);
        }
    }
}
