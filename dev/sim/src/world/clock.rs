//! A machine's own idea of the time.

use std::time::Duration;

use amalgam_core::Time;

/// Runs at its own pace from its own origin, and never goes back.
#[derive(Clone, Copy)]
pub struct Clock {
    /// What it would have shown at the true time zero.
    origin: Time,
    /// How far it moves in a thousand true microseconds.
    pace: u64,
}

impl Clock {
    pub fn new(origin: Time, pace: u32) -> Self {
        Self { origin, pace: pace.into() }
    }

    pub fn read(self, now: Time) -> Time {
        Time(self.origin.0 + now.0 * self.pace / 1000)
    }

    /// The first true time at which it shows `reading`.
    pub fn when(self, reading: Time) -> Time {
        Time(reading.0.saturating_sub(self.origin.0).saturating_mul(1000).div_ceil(self.pace))
    }

    /// It must not be read before that span is over.
    pub fn stand_still(&mut self, span: Duration) {
        self.origin.0 = self.origin.0.saturating_sub(span.as_micros() as u64 * self.pace / 1000);
    }

    pub fn leap(&mut self, ahead: Duration) {
        self.origin = self.origin + ahead;
    }
}
