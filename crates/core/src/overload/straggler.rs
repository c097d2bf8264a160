//! Whether this host is short of processor time while the others are not.
//!
//! Such a *straggler* finds every round trip and every call slow, since the answers wait for its own turns. That says nothing
//! about the network or the callees. Most of its work is for other hosts, so to hold its owners back would save little, and
//! its round trips would stay long however few it let begin. So it does that only while hot locks suffer from its queue.

use std::time::Duration;

use crate::Time;

/// Twice the lateness from which a callee says that it is short. Hosts that share their cores are about equally late.
const LATENESS_MIN: Duration = Duration::from_millis(2);
/// From this on most timers are late, so it has a queue between its stalls too.
const LATENESS_SWAMPED: Duration = Duration::from_millis(6);
/// The share of callees that may be short too.
const SHORT_SHARE_MAX: f64 = 2.0 / 3.0;
/// Its tries are slow, so a tenth may be turned away although no key is hot.
const REFUSED_SHARE_MAX: f64 = 0.25;
/// The averages are over about so many returns or tries, and are stale after this long without one.
const SMOOTHING: u32 = 64;
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Straggler {
    /// Of this host's timers, and its average at the last returns. So both sides are averaged over the same times.
    lateness: Duration,
    usual_lateness: Duration,
    short_share: f64,
    refused_share: f64,
    turn_at: Time,
    fresh_until: Time,
}

impl Straggler {
    pub fn note_turn(&mut self, now: Time, lateness: Duration) {
        (self.turn_at, self.lateness) = (now, lateness);
    }

    pub fn note_return(&mut self, is_callee_short: bool) {
        self.usual_lateness = (self.usual_lateness * (SMOOTHING - 1) + self.lateness) / SMOOTHING;
        self.short_share += (f64::from(is_callee_short) - self.short_share) / f64::from(SMOOTHING);
        self.fresh_until = self.turn_at + MEMORY;
    }

    pub fn is_one(&self, now: Time) -> bool {
        now < self.fresh_until
            && self.usual_lateness > LATENESS_MIN
            && self.short_share < SHORT_SHARE_MAX
    }

    /// One of its own tries has ended, which a lock may have turned away.
    pub fn note_end(&mut self, was_refused: bool) {
        self.refused_share += (f64::from(was_refused) - self.refused_share) / f64::from(SMOOTHING);
    }

    /// Whether it has a queue, from which hot locks suffer.
    pub fn must_shed(&self, now: Time) -> bool {
        self.is_one(now)
            && self.lateness > LATENESS_SWAMPED
            && self.refused_share > REFUSED_SHARE_MAX
    }
}
