//! Who is turned away from a lock instead of joining its queue.
//!
//! Long queues grow together into cycles, and in a cycle no blocker may yield. So whoever has tries to
//! spare joins only a short queue, and an empty one if its birth host sees thrashing. It waits for its retry
//! instead, holding nothing. Old retries, the *backlog*, have one place in every queue. So they never keep
//! fresh work waiting for long, and fresh work never starves them.
//!
//! Anybody else would lose its work. In thrashing it queues behind nobody for a *busy* lock, one that
//! has gone to a waiter lately. Otherwise it is turned away only from an *overloaded* lock, which has
//! kept changing hands for a second or more while it fell far behind. A convoy is left alone, since its
//! queue grows only while the lock stands still, and so is a crowd that came at once.

use std::{hash::BuildHasher, time::Duration};

use amalgam_wire::Marks;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A queue is short while it has fewer turns than this, or than its lock lately served in this share of
/// a period. To wait that long is quicker than to try again.
const SHORT_TURNS: usize = 2;
const SHORT_DIVISOR: usize = 20;
/// A key is forgotten when it has not gone to a waiter for this long, or up to three times as long.
const MEMORY: Duration = Duration::from_secs(4);

const PERIOD: Duration = Duration::from_millis(250);
/// More must come than are served in so many periods in a row. An overload is over after as many
/// without a refusal.
const PERIODS: u32 = 4;
/// And the excess must be the work of so many periods, and so many requests.
const EXCESS_PERIODS: usize = 6;
const EXCESS_MIN: usize = 32;

/// The keys that have lately gone to a waiter, by their hashes.
#[derive(Debug, Default)]
pub(super) struct Demand {
    keys: FxHashMap<u64, Key>,
    tidied_at: Duration,
}

#[derive(Debug, Default)]
struct Key {
    is_recent: bool,
    period: Period,
    /// The sum of the last periods, in each of which more came than it served.
    streak: Streak,
    served_before: usize,
    overloaded_until: Duration,
    overloaded_turns: usize,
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
    pub fn note_handover(&mut self, key: &[u8]) {
        let key = self.keys.entry(FxBuildHasher.hash_one(key)).or_default();
        key.is_recent = true;
        key.period.served += 1;
    }

    pub fn is_busy(&self, key: &[u8]) -> bool {
        self.keys.contains_key(&FxBuildHasher.hash_one(key))
    }

    pub fn tidy(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.tidied_at);
        if passed >= MEMORY {
            self.keys.retain(|_, key| std::mem::take(&mut key.is_recent) && passed < 2 * MEMORY);
            self.tidied_at = now;
        }
    }

    /// For a newcomer that would have to wait, with so many turns before its own.
    pub fn turns_away(
        &mut self,
        now: Duration,
        key: &[u8],
        turns: usize,
        has_backlog: bool,
        marks: Marks,
    ) -> bool {
        let can_yield = marks.contains(Marks::CAN_YIELD);
        if turns > 0 && marks.contains(Marks::THRASHING) && (can_yield || self.is_busy(key)) {
            return true;
        }
        if marks.contains(Marks::BACKLOG) && (can_yield || !has_backlog) {
            return has_backlog;
        }
        match self.keys.get_mut(&FxBuildHasher.hash_one(key)) {
            Some(key) => key.turns_away(now, turns, marks),
            None => (can_yield || planted!("convoy-is-turned-away")) && turns >= SHORT_TURNS,
        }
    }
}

impl Key {
    fn turns_away(&mut self, now: Duration, turns: usize, marks: Marks) -> bool {
        self.note_arrival(now);
        let can_yield = marks.contains(Marks::CAN_YIELD);
        // Last tries too would otherwise fill the queue, and keep fresh work out.
        let turns_max = if marks.contains(Marks::BACKLOG) { 1 } else { self.overloaded_turns };
        let is_shed = turns >= turns_max && now < self.overloaded_until;
        if is_shed {
            self.overloaded_until = now + PERIODS * PERIOD;
        }
        is_shed || can_yield && turns >= SHORT_TURNS.max(self.served_before / SHORT_DIVISOR)
    }

    fn note_arrival(&mut self, now: Duration) {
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
                    self.overloaded_until = now + PERIODS * PERIOD;
                    // Whoever is let in from now on waits for a quarter of a period at most.
                    self.overloaded_turns = (SHORT_TURNS + 1).max(served / periods / 4);
                } else {
                    self.streak = Streak { periods, served, excess };
                }
            }
        }
        self.period.arrivals += 1;
    }
}
