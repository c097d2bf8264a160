//! Tells a queue that is offered more than it can ever serve from one that is merely long.
//!
//! Only deadlines tell them apart. A newcomer that could not reach the head in its time is turned
//! away at once, which costs it nothing. Otherwise the lock would go to one transaction after another
//! that is about to time out. If that keeps happening, the surplus is lost however long the queue
//! is, so it is kept short for those who are no more patient, and is gone soon after the rush.

use std::time::Duration;

/// The pace is measured over this many hand-overs.
const STRETCH: u64 = 16;
const HOPELESS_MIN: u32 = 64;
/// No shorter queue turns anybody away: who runs out of time there has simply timed out.
const WAIT_WHEN_OVERRUN: Duration = Duration::from_millis(500);

/// What a queue's newcomers have found since it was last empty.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Overrun {
    /// When the present stretch began, and after how many hand-overs.
    stretch: Option<(Duration, u64)>,
    /// The time for one hand-over in the last two stretches. The faster counts, so that one slow
    /// holder does not.
    paces: [Duration; 2],
    hopeless: u32,
    hopeless_time_max: Duration,
}

impl Overrun {
    /// Whether a newcomer must not join the `waiters` of a queue that has served `granted`.
    pub fn turns_away(
        &mut self,
        now: Duration,
        granted: u64,
        waiters: usize,
        time_left: Duration,
    ) -> bool {
        let (since, granted_then) = *self.stretch.get_or_insert((now, granted));
        if granted - granted_then >= STRETCH {
            let pace = now.saturating_sub(since).div_f64((granted - granted_then) as f64);
            (self.stretch, self.paces) = (Some((now, granted)), [self.paces[1], pace]);
        }
        let wait = self.paces[0].min(self.paces[1]).mul_f64(waiters as f64);
        if wait <= WAIT_WHEN_OVERRUN {
            return false;
        }
        if wait > time_left {
            self.hopeless = self.hopeless.saturating_add(1);
            self.hopeless_time_max = self.hopeless_time_max.max(time_left);
            return true;
        }
        self.hopeless >= HOPELESS_MIN
            && time_left <= self.hopeless_time_max + self.hopeless_time_max / 4
    }
}
