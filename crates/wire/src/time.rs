//! Time, as the driver tells it.

use std::{ops::Add, time::Duration};

/// Microseconds on a clock that never goes back while the daemon runs, and starts near the wall
/// clock. It schedules and orders, and no answer depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// How long ago `earlier` was; zero if it is yet to come.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// When the interval began that it falls in. What is done once in each leaves in one packet.
    pub fn floor(self, interval: Duration) -> Time {
        Time(self.0 - self.0 % interval.as_micros() as u64)
    }

    /// Like [`Self::since`], in whole milliseconds.
    pub fn millis_since(self, earlier: Time) -> u64 {
        self.since(earlier).as_millis() as u64
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_micros() as u64))
    }
}
