//! What a waiting write will have to wait for next.
//!
//! A write needs its key's lock, and the end of every transaction that has scanned over the key. It
//! stands in only one of those queues at a time, so the lock table reports only that one. This module
//! reports the rest. They are as certain, since locks and ranges last until their transaction ends.
//!
//! A scan has no further waits: it is asked for one entry at a time, and its caller may stop before the
//! next locked key.
//!
//! The reports grow as writers times scanners, so they have a bound. A write that does not fit is turned away.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    TxnId,
    deadlock::{FromDetector, ToDetector, from_detector::Kind},
};
use bytes::Bytes;

use super::scans::Ranges;
use crate::locks::{Blockers, LockTable, Mode, OwnWaits, REPORT_AFTER, Reporter, Ticket, WaitId};

/// How many blockers all waiting writes may have together. One write alone may have more.
const BLOCKERS_MAX: usize = 8192;
/// The pause after a refresh grows by this for each waiter and each blocker, so that refreshes leave time for the calls.
const PAUSE_PER_VISIT: Duration = Duration::from_micros(10);

/// A write, an add or a read for update that has joined a queue.
pub(super) struct BlockedWrite {
    pub txn: TxnId,
    pub age: u64,
    pub key: Bytes,
    /// The mode in which the transaction will hold the key.
    pub mode: Mode,
    /// Its request for the key, or for a scanner's stand-in.
    pub ticket: Ticket,
    pub since: Duration,
}

impl BlockedWrite {
    /// Those whom its present queue does not show, or `None` if it has left that queue.
    fn further_blockers(&self, locks: &LockTable, ranges: &Ranges) -> Option<Vec<TxnId>> {
        let queue = locks.awaited_key(self.txn, self.ticket)?;
        let scanners =
            ranges.obstacles(self.txn, &self.key).filter(|(_, stand_in)| *stand_in != queue);
        let mut blockers: Vec<_> = scanners.map(|(scanner, _)| scanner).collect();
        if *queue != self.key {
            blockers.extend(locks.conflicting_holders(self.txn, &self.key, self.mode));
        }
        Some(blockers)
    }
}

#[derive(Default)]
pub(super) struct FurtherWaits {
    /// Each with its wait in `reported`, if it has further blockers.
    writes: BTreeMap<TxnId, Vec<(BlockedWrite, Option<WaitId>)>>,
    reported: OwnWaits,
    /// Locks or ranges may have changed since the last refresh.
    has_changed: bool,
    /// A refresh visits every blocked write, so it is not done at each change.
    next_refresh: Duration,
    /// Those that the last refresh has found, and those of the writes that have come since.
    blockers: usize,
    /// The writes that later scans have left no room for. They must be turned away.
    displaced: Vec<(TxnId, Ticket)>,
}

impl FurtherWaits {
    /// Counts the further blockers of a write that is about to wait. False if they do not fit.
    pub fn make_room(&mut self, blockers: usize) -> bool {
        let others = if self.writes.is_empty() { 0 } else { self.blockers };
        let has_room = fits(blockers, others);
        self.blockers = others + if has_room { blockers } else { 0 };
        has_room
    }

    pub fn poll_displaced(&mut self) -> Option<(TxnId, Ticket)> {
        self.displaced.pop()
    }

    pub fn note_blocked(&mut self, write: BlockedWrite) {
        self.writes.entry(write.txn).or_default().push((write, None));
        self.note_change();
    }

    pub fn note_change(&mut self) {
        self.has_changed = true;
    }

    pub fn release(&mut self, txn: TxnId) {
        let writes = self.writes.remove(&txn).into_iter().flatten();
        writes.filter_map(|(_, wait)| wait).for_each(|wait| self.reported.end(wait));
        self.note_change();
    }

    /// A store in which nobody scans never needs a refresh.
    pub fn needs_refresh(&self, ranges: &Ranges) -> bool {
        self.has_changed
            && !self.writes.is_empty()
            && !(ranges.is_empty() && self.reported.is_empty())
    }

    pub fn handle_detector(&mut self, notice: &FromDetector, locks: &LockTable, ranges: &Ranges) {
        if let Some(Kind::Check(check)) = &notice.kind
            && self.needs_refresh(ranges)
        {
            for edge in &check.edges {
                self.refresh_waiter(edge.waiter, 0, locks, ranges);
            }
        }
        self.reported.handle_detector(notice);
    }

    pub fn poll_detector(
        &mut self,
        now: Duration,
        locks: &LockTable,
        ranges: &Ranges,
    ) -> Option<ToDetector> {
        if self.needs_refresh(ranges) && self.next_refresh <= now {
            self.refresh(locks, ranges);
            let visits = self.writes.len() + self.blockers;
            self.next_refresh = now + REPORT_AFTER.max(PAUSE_PER_VISIT * visits as u32);
        }
        self.reported.poll_detector(now)
    }

    pub fn wake_at(&self, ranges: &Ranges) -> Option<Duration> {
        let refresh = self.needs_refresh(ranges).then_some(self.next_refresh);
        refresh.into_iter().chain(self.reported.wake_at()).min()
    }

    fn refresh(&mut self, locks: &LockTable, ranges: &Ranges) {
        self.has_changed = false;
        // The oldest first, so that a retry finds room in the end.
        let mut waiters: Vec<_> = self.writes.keys().copied().collect();
        waiters.sort_by_cached_key(|txn| self.writes[txn].first().map(|(write, _)| write.age));
        self.blockers = waiters
            .into_iter()
            .fold(0, |others, txn| self.refresh_waiter(txn, others, locks, ranges));
        self.writes.retain(|_, writes| !writes.is_empty());
    }

    /// Returns the number of its blockers, added to that of the `others`.
    fn refresh_waiter(
        &mut self,
        txn: TxnId,
        mut others: usize,
        locks: &LockTable,
        ranges: &Ranges,
    ) -> usize {
        let Some(writes) = self.writes.get_mut(&txn) else { return others };
        writes.retain_mut(|(write, wait)| {
            let mut blockers = write.further_blockers(locks, ranges);
            if blockers.take_if(|it| !fits(it.len(), others)).is_some() {
                self.displaced.push((txn, write.ticket));
            }
            others += blockers.as_ref().map_or(0, Vec::len);
            let is_blocked = blockers.is_some();
            match (blockers.filter(|it| !it.is_empty()).map(Blockers::All), *wait) {
                (Some(blockers), Some(wait)) => self.reported.update(wait, blockers),
                (Some(blockers), None) => {
                    let BlockedWrite { since, age, ref key, .. } = *write;
                    *wait = Some(self.reported.begin(since, txn, age, key.clone(), blockers));
                }
                (None, _) => wait.take().into_iter().for_each(|it| self.reported.end(it)),
            }
            is_blocked
        });
        others
    }
}

fn fits(blockers: usize, others: usize) -> bool {
    blockers == 0 || others == 0 || blockers + others <= BLOCKERS_MAX
}
