//! Whom a lock table turns away, and whom it invites back. [`demand`](crate::locks::demand) and
//! [`line`](crate::locks::line) have the rules, and this tells them how the locks stand.

use std::time::Duration;

use amalgam_wire::{Abort, Marks, Reason, TxnId, deadlock::Invite};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{LockTable, Party};
use crate::locks::{
    Mode, Rank,
    demand::{Ahead, STUCK},
    line::Queue,
    lock::Lock,
};

/// So many of a shared lock's holders are looked at, to see whether one is stuck.
const HOLDERS_SEEN: usize = 4;

impl LockTable {
    /// The abort with which to answer, if this lock's queue is too long to join. Ask once before each [`Self::acquire`].
    /// The transaction keeps its place, and its retry begins when the queue has room.
    pub fn refusal(
        &mut self,
        now: Duration,
        txn: TxnId,
        rank: Rank,
        key: &Bytes,
        mode: Mode,
    ) -> Option<Abort> {
        let mut marks = rank.marks;
        // The backlog's place in the queue is for the oldest, and for those that are invited.
        let is_uninvited = marks.contains(Marks::CAN_YIELD) && !marks.contains(Marks::INVITED);
        if is_uninvited && self.lines.has_older(key, rank.age) {
            marks.remove(Marks::BACKLOG);
        }
        let ahead = self.ahead_of(now, txn, key, mode, marks)?;
        // Ages come from the clocks of birth hosts, which may differ. So they alone keep nobody out of an empty queue.
        let has_overdue = self.lines.has_overdue(key, rank.age)
            && (ahead.turns > 0 || self.lines.has_stood_long(now, key));
        self.note_time(now);
        // Slow readers can keep a lock stuck for ever, so the oldest may wait when it asks again by itself.
        let is_expected = self.lines.expects(key, txn, rank.age);
        let has_turn = is_expected || is_uninvited && marks.contains(Marks::BACKLOG);
        let is_put_off = marks.contains(Marks::WARY | Marks::CAN_YIELD)
            && is_stuck(self.locks.get(key), &self.parties, now)
            && (ahead.turns > 0 || !has_turn);
        if !self.demand.turns_away(now, key, Ahead { has_overdue, is_expected, ..ahead }, marks)
            && !is_put_off
        {
            None
        } else if marks.contains(Marks::CAN_YIELD) && self.lines.join(now, key, txn, rank, mode) {
            Some(Abort::in_line())
        } else {
            Some(Abort::new(Reason::Overload, "a lock's queue is too long"))
        }
    }

    /// Whether there is a [`Self::refusal`], for a server that makes its own abort. No place is kept,
    /// so the retry comes after a random pause.
    pub fn turns_away(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
        marks: Marks,
    ) -> bool {
        let ahead = self.ahead_of(now, txn, key, mode, marks);
        ahead.is_some_and(|ahead| self.demand.turns_away(now, key, ahead, marks))
    }

    /// Notes a request, and says who is ahead of it. `None` unless it is a newcomer that would have to wait.
    fn ahead_of(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
        marks: Marks,
    ) -> Option<Ahead> {
        let lock = self.locks.get(key);
        let is_queued = || self.parties.get(&txn).is_some_and(|it| it.claims.contains_key(key));
        if lock.is_some_and(|lock| lock.held_by(txn).is_some() || is_queued()) {
            return None;
        }
        self.demand.note_request(now, key, marks);
        self.lines.note_request(key, marks);
        let (lock, may_spread) = (lock?, self.demand.may_spread(now));
        let turns = lock.turns_before(mode)?;
        Some(Ahead {
            turns: if may_spread { lock.weigh(turns, mode) } else { turns },
            has_backlog: lock.has_backlog(),
            has_line: self.lines.has_waiting(key),
            has_overdue: false,
            is_expected: false,
        })
    }

    /// What the lines have to tell the birth hosts of those in them.
    pub(super) fn poll_invite(&mut self, now: Duration) -> Option<Invite> {
        self.lines.poll(now, |key| Queue {
            turns: self.locks.get(key).and_then(|it| it.turns_before(Mode::Exclusive)),
            room: self.demand.room(key),
            is_stuck: is_stuck(self.locks.get(key), &self.parties, now),
            may_spread: self.demand.is_one_of_several(now, key),
        })
    }
}

fn is_stuck(lock: Option<&Lock>, parties: &FxHashMap<TxnId, Party>, now: Duration) -> bool {
    let holders = lock.into_iter().flat_map(Lock::holders).take(HOLDERS_SEEN);
    holders.filter_map(|it| parties.get(&it.txn)?.moved_at).any(|at| now >= at + STUCK)
}
