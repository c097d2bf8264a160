//! When to ask again, and when to give up.

use std::time::Duration;

use crate::Time;

pub(super) const FIRST_SILENCE: Duration = Duration::from_millis(25);

/// Each silence is twice as long as the last, so all of them take 775 ms.
const SILENCES_MAX: u32 = 5;

#[derive(Clone, Copy)]
pub(super) struct Patience {
    due: Time,
    silences: u32,
}

impl Patience {
    /// For a question that is asked now.
    pub fn new(now: Time) -> Self {
        Self::due_at(now + FIRST_SILENCE)
    }

    pub fn due_at(due: Time) -> Self {
        Self { due, silences: 0 }
    }

    pub fn due(self) -> Time {
        self.due
    }

    /// Notes that nothing came in time, and says whether to ask again.
    pub fn persist(&mut self, now: Time) -> bool {
        self.silences += 1;
        self.due = now + FIRST_SILENCE * (1 << self.silences.min(SILENCES_MAX));
        self.silences < SILENCES_MAX
    }
}
