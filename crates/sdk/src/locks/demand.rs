//! The cap on a lock's queue.
//!
//! Waiters hold other locks, so one long queue makes more, and they keep each other long. A newcomer that finds
//! the queue at its cap is therefore turned away, and waits for its retry while it holds nothing.
//!
//! The cap must be small. If a share *p* of a hot lock's holders wait for *q* turns at another, a hold takes
//! 1 / (1 - *pq*) times as long as without. In the standard mix *p* is about 0.4, so three turns are a collapse.
//! A lock that has a [line](super::line) is never short of waiters, so its queue has only the room that keeps it at work.
//! A retry has one more place at the lock that has invited it, so that fresh work does not take its turn. Where the queue
//! would spread, it has none at other locks until it is backlog: one that needs two hot locks must get both in the end.
//!
//! A try that cannot yield would lose its work. It has one more place, and is capped only while the lock is *overloaded*. That
//! takes a lock that has lately gone to a waiter, and either a second of falling far behind, or a long queue
//! that would spread. A queue spreads if its waiters hold locks that others want, so the server must lately have seen a
//! transaction that had met a queue at another lock. A *convoy*, which has gathered behind one slow holder, is left
//! alone even then, until such a transaction joins it.
//!
//! A *paced* try is turned away only from a lock that is far behind. It joins any other full queue, and the report of
//! its wait says so. Its birth host then begins fewer such tries.
//!
//! Caps alone cannot end a jam. Each waiter's other locks gather waiters of their own, the more the longer it waits, and
//! there are always more keys. So a *wary* try waits behind no holder that is [`STUCK`], not even in an empty queue.
//!
//! Old retries, the *backlog*, have one place in every queue. So they never keep fresh work waiting for long,
//! and fresh work never starves them.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use amalgam_wire::Marks;
use rustc_hash::FxHashMap;

/// The cap is so many turns, or what the lock has lately served in this share of a period. To wait that long
/// is quicker than to try again.
const CAP_MIN: usize = 2;
const CAP_DIVISOR: usize = 20;
/// A key is forgotten when it has not gone to a waiter for this long, or up to three times as long.
const MEMORY: Duration = Duration::from_secs(4);
/// A holder that has taken no lock here for this long most likely waits for another lock, or for a slow host. It must be
/// well above the usual hold on busy machines, or refusals would slow those until every holder seems stuck.
pub(super) const STUCK: Duration = Duration::from_millis(100);
/// Either mark says that a transaction holds a contended lock.
const MET_A_QUEUE: Marks = Marks::BLOCKER.union(Marks::WAITED);

const PERIOD: Duration = Duration::from_millis(250);
/// A lock is far behind if more come than are served in so many periods in a row. An overload is over after
/// as many without a refusal.
const PERIODS: u32 = 4;
/// The excess must also be the work of so many periods, and so many requests.
const EXCESS_PERIODS: usize = 6;
const EXCESS_MIN: usize = 32;

/// The keys that have lately gone to a waiter, by their hashes.
#[derive(Debug, Default)]
pub(super) struct Demand {
    keys: FxHashMap<u64, Key>,
    /// Clients choose the keys, and two with one hash would share their cap.
    hasher: RandomState,
    tidied_at: Duration,
    /// Until then, waiters may hold locks that others want.
    spreads_until: Duration,
}

/// Who is ahead of a newcomer.
#[derive(Clone, Copy)]
pub(super) struct Ahead {
    /// So many turns of waiters come before its own.
    pub turns: usize,
    /// One of those is backlog.
    pub has_backlog: bool,
    /// Somebody waits in the lock's line.
    pub has_line: bool,
    /// So does one who is too old to be passed.
    pub has_overdue: bool,
    /// This lock has invited the newcomer.
    pub is_expected: bool,
}

#[derive(Debug, Default)]
struct Key {
    is_recent: bool,
    /// Its first hand-over left a long queue, and no newcomer has [`MET_A_QUEUE`] since.
    is_convoy: bool,
    /// Until then its waiters may hold locks that others want.
    is_one_of_several_until: Duration,
    period: Period,
    /// The sum of the last periods, in each of which more came than it served.
    streak: Streak,
    served_before: usize,
    /// Until then it is overloaded, for being far behind or for a queue that would spread.
    behind_until: Duration,
    spreads_until: Duration,
    is_newcomer_over_cap: bool,
}

#[derive(Debug, Default)]
struct Period {
    began: Duration,
    arrivals: usize,
    served: usize,
}

#[derive(Debug, Default)]
struct Streak {
    periods: usize,
    served: usize,
    excess: usize,
}

impl Demand {
    /// The lock has gone to a waiter, and so many others still wait.
    pub fn note_handover(&mut self, key: &[u8], waiters: usize) {
        let new = || Key { is_convoy: waiters >= 2 * CAP_MIN, ..Key::default() };
        let key = self.keys.entry(self.hasher.hash_one(key)).or_insert_with(new);
        key.is_recent = true;
        key.period.served += 1;
    }

    /// For every newcomer, also at a free lock. To learn only from those who must wait is too late in a stall.
    pub fn note_request(&mut self, now: Duration, key: &[u8], marks: Marks) {
        if marks.intersects(MET_A_QUEUE) {
            self.spreads_until = now + MEMORY;
            if let Some(key) = self.keys.get_mut(&self.hasher.hash_one(key)) {
                key.is_one_of_several_until = now + MEMORY;
            }
        }
    }

    /// Whether waiters may hold locks that others want.
    pub fn may_spread(&self, now: Duration) -> bool {
        now < self.spreads_until
    }

    /// The same for one key, so that a lone hot key is not taken for part of a jam.
    pub fn is_one_of_several(&self, now: Duration, key: &[u8]) -> bool {
        self.keys.get(&self.hasher.hash_one(key)).is_some_and(|it| now < it.is_one_of_several_until)
    }

    /// Whether the newcomer that was just let in is paced, and its birth host should hold work back.
    pub fn take_is_over_cap(&mut self, key: &[u8]) -> bool {
        let key = self.keys.get_mut(&self.hasher.hash_one(key));
        key.is_some_and(|key| std::mem::take(&mut key.is_newcomer_over_cap))
    }

    /// How many turns of waiters keep this lock at work: those that it serves in a share of a period, and one at least.
    pub fn room(&self, key: &[u8]) -> usize {
        self.keys.get(&self.hasher.hash_one(key)).map_or(1, Key::room)
    }

    pub fn tidy(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.tidied_at);
        if passed >= MEMORY {
            self.keys.retain(|_, key| std::mem::take(&mut key.is_recent) && passed < 2 * MEMORY);
            self.tidied_at = now;
        }
    }

    /// For a newcomer that would have to wait.
    pub fn turns_away(&mut self, now: Duration, key: &[u8], ahead: Ahead, marks: Marks) -> bool {
        let Ahead { turns, has_backlog, has_line, has_overdue, is_expected } = ahead;
        let can_yield = marks.contains(Marks::CAN_YIELD);
        let mut key = self.keys.get_mut(&self.hasher.hash_one(key));
        key.iter_mut().for_each(|key| key.note_time(now));
        let room = key.as_deref().map_or(1, Key::room);
        if can_yield && marks.contains(Marks::INVITED) {
            let has_extra_place =
                is_expected || now >= self.spreads_until || marks.contains(Marks::BACKLOG);
            return turns >= room + usize::from(has_extra_place);
        }
        if marks.contains(Marks::BACKLOG) && (can_yield || !has_backlog) {
            return has_backlog;
        }
        let is_refused = match key {
            Some(key) => key.turns_away(now, turns, marks, now < self.spreads_until),
            None => (can_yield || planted!("convoy-is-turned-away")) && turns >= CAP_MIN,
        };
        is_refused || can_yield && (has_overdue || has_line && turns >= room)
    }
}

impl Key {
    fn room(&self) -> usize {
        1.max(self.served_before.max(self.period.served) / CAP_DIVISOR)
    }

    fn turns_away(&mut self, now: Duration, turns: usize, marks: Marks, may_spread: bool) -> bool {
        self.period.arrivals += 1;
        let cap = self.room().max(CAP_MIN);
        self.is_convoy &= !marks.intersects(MET_A_QUEUE);
        let may_spread = may_spread && !self.is_convoy && marks.contains(Marks::MAY_HOLD_LOCKS);
        // Last tries too would otherwise fill the queue, and keep fresh work out.
        let is_full = turns > if marks.contains(Marks::BACKLOG) { 0 } else { cap };
        if is_full && now < self.behind_until {
            self.behind_until = now + PERIODS * PERIOD;
            return true;
        }
        let spreads = may_spread && turns >= 2 * cap || is_full && now < self.spreads_until;
        if spreads {
            self.spreads_until = now + PERIODS * PERIOD;
        }
        let is_paced = marks.contains(Marks::PACED);
        self.is_newcomer_over_cap = is_paced && (spreads || may_spread && turns >= cap);
        spreads && !is_paced || marks.contains(Marks::CAN_YIELD) && turns >= cap
    }

    fn note_time(&mut self, now: Duration) {
        if now >= self.period.began + PERIOD {
            let next = Period { began: now, arrivals: 0, served: 0 };
            let Period { began, arrivals, served } = std::mem::replace(&mut self.period, next);
            self.served_before = if now < began + 2 * PERIOD { served } else { 0 };
            let streak = std::mem::take(&mut self.streak);
            if (1..arrivals).contains(&self.served_before) {
                let (periods, excess) = (streak.periods + 1, streak.excess + arrivals - served);
                let served = streak.served + served;
                let is_large = excess > EXCESS_MIN.max(EXCESS_PERIODS * served / periods);
                if periods >= PERIODS as usize && is_large {
                    self.behind_until = now + PERIODS * PERIOD;
                } else {
                    self.streak = Streak { periods, served, excess };
                }
            }
        }
    }
}
