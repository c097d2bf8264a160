//! The rule against lock thrashing: **blockers go first, and new work stays out of the queues.**
//!
//! Waiters hold locks of their own. So where locks are busy each wait causes more than one other, and
//! a stall of a moment would last for ever. Only those who wait while others wait for them spread it.
//!
//! 1. A transaction is a *blocker* once a server has reported a wait for one of its locks. The mark
//!    rides on its calls and returns, and lock tables serve marked calls first.
//! 2. If a blocker stays stuck behind somebody who waits too, or behind a silent host, locks are
//!    [`thrashing`]. Its host then holds the new work of the same user back, or marks it, so that lock tables
//!    keep it out of the queues for busy locks.
//!
//! Nobody who waits is aborted here. Another host may close a cycle at any moment, so no such abort
//! could be sure that it does not end a deadlock under another name.

mod marks;
mod records;
mod thrashing;

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, Marks, Reason, TxnId,
    deadlock::{Change, Report, Standing, change::Kind},
    local::Begin,
    peer::Blocking,
};
use rustc_hash::FxHashSet;

pub(crate) use self::{
    marks::MarkTable,
    records::{Record, Records},
    thrashing::Thrashing,
};
use crate::{
    SessionId, Time, admission,
    context::Context,
    deadlock::{Depth, Detector},
    txn::Table,
};

/// Most blockers are gone before they have been looked at twice, and cost no message.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// How long a blocker may stand still before its waits are probed. A shorter wait is common on busy
/// machines. One whose owner cannot yield has half as long, but counts only if it blocks a busy lock.
const STUCK_AFTER: Duration = Duration::from_millis(200);
/// A probe that takes longer has met a silent host, behind which the waits pile up just the same.
const PROBE_TIME_MAX: Duration = Duration::from_millis(100);
/// What an owner's way of retrying has earned. These marks only travel away from the root.
const OF_THE_OWNER: Marks = Marks::CAN_YIELD.union(Marks::THRASHING).union(Marks::BACKLOG);

#[derive(Default)]
pub(crate) struct Contention {
    blockers: BTreeMap<TxnId, Blocker>,
    pub records: Records,
    look_at: Time,
}

#[derive(Default)]
struct Blocker {
    /// When this host gave it a mark that its root may not know.
    untold_since: Option<Time>,
    /// When the probe that is under way began.
    probed_since: Option<Time>,
    /// Its last progress. Until it makes more, it needs no look before `rests_until`.
    still_since: Time,
    rests_until: Time,
}

impl Contention {
    pub fn handle_begun(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        begin: Begin,
        asked_at: Time,
        record: Record,
    ) {
        let mut marks = Marks::empty();
        marks.set(Marks::CAN_YIELD, begin.can_yield());
        marks.set(Marks::THRASHING, record.thrashing.marks(cx.now, asked_at, begin.can_yield()));
        marks.set(Marks::RETRY, begin.age.is_some());
        marks.set(Marks::BACKLOG, admission::is_old(cx.now, begin));
        self.add(cx, txn, marks);
    }

    /// Whoever takes it over cannot try it again.
    pub fn handle_handed_over(&mut self, cx: &mut Context, txn: TxnId) {
        cx.marks.take_away(txn, OF_THE_OWNER);
    }

    /// Another host calls. It has the latest word on the owner, who may have changed since the last call.
    pub fn handle_call(&mut self, cx: &mut Context, txn: TxnId, marks: Marks) {
        cx.marks.take_away(txn, OF_THE_OWNER);
        self.add(cx, txn, marks);
    }

    /// Adds what has been learnt of the waits of a transaction that has a branch here.
    pub fn mark(&mut self, cx: &mut Context, txn: TxnId, marks: Marks) {
        self.add(cx, txn, marks - OF_THE_OWNER);
    }

    fn add(&mut self, cx: &mut Context, txn: TxnId, marks: Marks) {
        if !marks.is_empty() && cx.marks.add(txn, marks).contains(Marks::BLOCKER) {
            self.blockers.entry(txn).or_default();
        }
    }

    /// A server reports the claims on a lock once somebody has waited for it for a while.
    pub fn handle_report(
        &mut self,
        cx: &mut Context,
        txns: &Table,
        session: SessionId,
        report: &Report,
    ) {
        let Some(server) = cx.servers.of(session) else { return };
        // A holder blocks nobody if the wait that follows is its own, or the queue then closes.
        let (mut waiting, mut closed) = (FxHashSet::default(), FxHashSet::<&u64>::default());
        for Change { queue, kind } in report.changes.iter().rev() {
            closed.extend(matches!(kind, Some(Kind::Close(_))).then_some(queue));
            let Some(Kind::Put(claim)) = kind else { continue };
            let marks = match claim.standing() {
                Standing::Upgrading | Standing::Queued => {
                    waiting.insert((queue, claim.txn));
                    Marks::WAITED
                }
                _ if closed.contains(queue) || waiting.contains(&(queue, claim.txn)) => continue,
                Standing::Holding if claim.is_busy() => Marks::BLOCKER | Marks::BLOCKS_BUSY_LOCK,
                Standing::Holding => Marks::BLOCKER,
            };
            if !cx.marks.get(claim.txn).contains(marks) && txns.has_joined(claim.txn, server) {
                self.mark(cx, claim.txn, marks);
                if let Some(blocker) = self.blockers.get_mut(&claim.txn)
                    && marks != Marks::WAITED
                {
                    blocker.untold_since.get_or_insert(cx.now);
                }
            }
        }
    }

    pub fn handle_ended(
        &mut self,
        cx: &mut Context,
        detector: &mut Detector,
        txn: TxnId,
        owner: Option<SessionId>,
        abort: Option<&Abort>,
    ) {
        if let Some(owner) = owner {
            let is_turned_away = abort.is_some_and(|it| it.reason() == Reason::Overload);
            self.records
                .note_end(owner, is_turned_away || cx.marks.get(txn).contains(Marks::WAITED));
        }
        cx.marks.remove(txn);
        if self.blockers.remove(&txn).is_some_and(|blocker| blocker.probed_since.is_some()) {
            detector.end_probe(txn);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &Table, detector: &mut Detector) {
        if cx.now < self.look_at || self.blockers.is_empty() {
            return;
        }
        self.look_at = cx.now + LOOK_INTERVAL;
        for (&txn, blocker) in &mut self.blockers {
            if txn.birth != cx.config.host {
                blocker.tell_root(cx, txn);
            } else if blocker.shows_thrashing(cx, txns, detector, txn)
                && let Some(owner) = txns.last_owner(txn)
            {
                cx.out.count("signs_of_thrashing");
                self.records.note_sign(cx.now, owner, txn);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.blockers.is_empty()).then_some(self.look_at)
    }
}

impl Blocker {
    fn tell_root(&mut self, cx: &mut Context, txn: TxnId) {
        let is_due = self.untold_since.take_if(|since| cx.now.since(*since) >= LOOK_INTERVAL);
        if is_due.is_some() {
            cx.out.count("roots_told_of_blocking");
            cx.send(txn.birth, Blocking { txn, marks: cx.marks.of(txn) });
        }
    }

    /// Probes its waits if it is stuck, and is true at the moment when that shows thrashing.
    fn shows_thrashing(
        &mut self,
        cx: &mut Context,
        txns: &Table,
        detector: &mut Detector,
        txn: TxnId,
    ) -> bool {
        let marks = cx.marks.get(txn);
        let patience = match marks.contains(Marks::CAN_YIELD) {
            true => STUCK_AFTER,
            false if marks.contains(Marks::BLOCKS_BUSY_LOCK) => STUCK_AFTER / 2,
            false => return false,
        };
        let Some(since) = txns.still_since(txn).filter(|_| txns.is_active(txn)) else {
            return false;
        };
        if std::mem::replace(&mut self.still_since, since) != since {
            self.rests_until = cx.now;
            self.end_probe(detector, txn);
        }
        if cx.now < self.rests_until.max(since + patience) {
            return false;
        }
        let Some(began) = self.probed_since else {
            self.probed_since = Some(cx.now);
            detector.begin_probe(txn, &mut cx.out);
            return false;
        };
        let depth = detector.depth(txn);
        if depth == Depth::Unknown && cx.now.since(began) < PROBE_TIME_MAX {
            return false;
        }
        // Whatever keeps it waiting may last, so it is asked about ever less often.
        self.rests_until = cx.now + cx.now.since(since) / 2;
        self.end_probe(detector, txn);
        depth != Depth::Shallow
    }

    fn end_probe(&mut self, detector: &mut Detector, txn: TxnId) {
        if self.probed_since.take().is_some() {
            detector.end_probe(txn);
        }
    }
}
