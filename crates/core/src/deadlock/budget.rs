//! A bound on the questions that one host's quick searches ask, so that a jam of locks cannot become
//! a storm of messages. As it runs low, what matters least is given up first.

use crate::Time;

const QUESTIONS_PER_MS: u64 = 6;
const SAVED_MAX: u64 = 2048;

/// What a question is for, and the savings below which it is not asked.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// To go on with a search that has begun.
    Continue = 0,
    /// To search from a lock's holder, on whom a whole queue depends.
    FromHolder = SAVED_MAX as isize / 4,
    /// To search from a waiter, whom perhaps nobody waits for.
    FromWaiter = SAVED_MAX as isize / 2,
    /// To look at those who are ahead in a queue, but do not hold its lock yet.
    Ahead = SAVED_MAX as isize * 3 / 4,
}

pub(super) struct Budget {
    saved: u64,
    earned_until_ms: u64,
}

impl Budget {
    pub fn new() -> Self {
        Self { saved: SAVED_MAX, earned_until_ms: 0 }
    }

    pub fn earn(&mut self, now: Time) {
        let now_ms = now.0 / 1000;
        let earned = now_ms.saturating_sub(self.earned_until_ms) * QUESTIONS_PER_MS;
        (self.saved, self.earned_until_ms) = ((self.saved + earned).min(SAVED_MAX), now_ms);
    }

    pub fn allows(&self, purpose: Purpose) -> bool {
        self.saved > purpose as u64
    }

    /// Pays for one question, if it can.
    pub fn spend(&mut self, purpose: Purpose) -> bool {
        let allowed = self.allows(purpose);
        self.saved -= u64::from(allowed);
        allowed
    }
}
