//! What a waiting write will have to wait for next.
//!
//! A write needs its key's lock, and the end of every transaction that has scanned over the key. It
//! stands in only one of those queues at a time, so the lock table reports only that one. This module
//! reports the rest. They are as certain, since locks and ranges last until their transaction ends.
//!
//! A scan has no further waits: it is asked for one entry at a time, and its caller may stop before the
//! next locked key.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    TxnId,
    deadlock::{FromDetector, ToDetector},
};
use bytes::Bytes;

use super::scans::Ranges;
use crate::locks::{Blockers, LockTable, Mode, OwnWaits, REPORT_AFTER, Reporter, Ticket, WaitId};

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
}

impl FurtherWaits {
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
        if self.needs_refresh(ranges) {
            self.refresh(locks, ranges);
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
            self.next_refresh = now + REPORT_AFTER;
            self.refresh(locks, ranges);
        }
        self.reported.poll_detector(now)
    }

    pub fn wake_at(&self, ranges: &Ranges) -> Option<Duration> {
        let refresh = self.needs_refresh(ranges).then_some(self.next_refresh);
        refresh.into_iter().chain(self.reported.wake_at()).min()
    }

    fn refresh(&mut self, locks: &LockTable, ranges: &Ranges) {
        self.has_changed = false;
        for writes in self.writes.values_mut() {
            writes.retain_mut(|(write, wait)| {
                let blockers = write.further_blockers(locks, ranges);
                let is_blocked = blockers.is_some();
                match (blockers.filter(|it| !it.is_empty()).map(Blockers::All), *wait) {
                    (Some(blockers), Some(wait)) => self.reported.update(wait, blockers),
                    (Some(blockers), None) => {
                        let BlockedWrite { since, txn, age, ref key, .. } = *write;
                        *wait = Some(self.reported.begin(since, txn, age, key.clone(), blockers));
                    }
                    (None, _) => wait.take().into_iter().for_each(|it| self.reported.end(it)),
                }
                is_blocked
            });
        }
        self.writes.retain(|_, writes| !writes.is_empty());
    }
}
