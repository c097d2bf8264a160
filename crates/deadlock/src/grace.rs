//! How long a lock may stand still before its claims are searched.
//!
//! A lock that changes hands is in no deadlock, and one that is in a deadlock never changes hands again. So a search
//! loses nothing but time by waiting until its lock has stood for longer than this host's locks usually do. That is
//! learnt: each lock that outlasts the *grace* and then moves on makes the grace longer, and time makes it shorter.
//! It settles where about ten locks a second outlast it, so a host with fewer waits has none. Nor has one whose
//! searches find cycles.

use std::time::Duration;

use amalgam_wire::Time;

const STEP: Duration = Duration::from_millis(1);
/// A step is taken back after this long.
const STEP_LASTS: Duration = Duration::from_millis(100);
/// So many steps are free, for a burst.
const FREE_STEPS: u32 = 16;
/// That leaves a search two thirds of the 250 ms in which nearly every cycle should be broken.
const STEPS_MAX: u32 = 80;
/// A lock that has stood for so long says nothing about the usual ones.
const USUAL_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct Grace {
    /// When the last step will have been taken back.
    ends_at: Time,
}

impl Grace {
    pub fn at(self, now: Time) -> Duration {
        let steps = (self.ends_at.since(now).as_millis() / STEP_LASTS.as_millis()) as u32;
        STEP * steps.saturating_sub(FREE_STEPS)
    }

    /// A lock has changed hands, or lost its last waiter, after it had stood for so long.
    pub fn note_move(&mut self, now: Time, stood: Duration) {
        if self.at(now) <= stood && stood < USUAL_MAX {
            let latest = now + STEP_LASTS * (FREE_STEPS + STEPS_MAX);
            self.ends_at = latest.min(self.ends_at.max(now) + STEP_LASTS);
        }
    }

    /// A search has found a cycle.
    pub fn note_cycle(&mut self) {
        *self = Self::default();
    }
}
