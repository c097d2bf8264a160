//! When to ask again, and when to give up.
//!
//! Hosts that are short of CPU answer slowly, and asking them again only makes that worse. So every
//! wait of the detector follows the time that its answers take.

use std::time::Duration;

use amalgam_wire::Time;

const ROUND_TRIP_MIN: Duration = Duration::from_micros(250);
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);
/// From here on, hosts are taken to be short of CPU.
const ROUND_TRIP_SLOW: Duration = Duration::from_millis(10);
const MEMORY: Duration = Duration::from_secs(2);
const FIRST_SILENCE_MIN: Duration = Duration::from_millis(25);

/// Each silence is twice as long as the last, so among quick hosts all of them take 775 ms.
const SILENCES_MAX: u32 = 5;

/// Steps towards each sample, so that one stall does not move it far.
#[derive(Clone, Copy)]
pub(super) struct RoundTrip {
    usual: Duration,
    last_sent: Time,
    last_heard: Time,
}

impl RoundTrip {
    pub fn new() -> Self {
        Self { usual: ROUND_TRIP_MIN, last_sent: Time::default(), last_heard: Time::default() }
    }

    /// An answer that was overtaken does not count. A round's stragglers come one after the other, and
    /// would make it slow just when it has to ask again.
    pub fn note(&mut self, now: Time, sent: Time) {
        if sent <= now && (self.last_sent < sent || now < self.last_sent) {
            let step = now.since(sent).clamp(self.usual * 2 / 3, self.usual * 3 / 2);
            let usual = step.clamp(ROUND_TRIP_MIN, ROUND_TRIP_MAX);
            *self = Self { usual, last_sent: sent, last_heard: now };
        }
    }

    /// A stall that is long past must not slow down the next search.
    pub fn handle_time(&mut self, now: Time) {
        if self.is_slow() && now.since(self.last_heard) > MEMORY {
            *self = Self::new();
        }
    }

    pub fn usual(self) -> Duration {
        self.usual
    }

    fn is_slow(self) -> bool {
        self.usual >= ROUND_TRIP_SLOW
    }

    /// How long an answer may take before its question is first repeated.
    pub fn first_silence(self) -> Duration {
        FIRST_SILENCE_MIN.max(self.usual * 5)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Patience {
    due: Time,
    silences: u32,
}

impl Patience {
    pub fn due_at(due: Time) -> Self {
        Self { due, silences: 0 }
    }

    pub fn due(self) -> Time {
        self.due
    }

    pub fn silences(self) -> u32 {
        self.silences
    }

    /// Notes that nothing came in time, and says whether to ask again.
    pub fn persist(&mut self, now: Time, round_trip: RoundTrip) -> bool {
        self.silences += 1;
        let doubled = FIRST_SILENCE_MIN * (1 << self.silences.min(SILENCES_MAX));
        self.due = now + doubled.max(round_trip.first_silence());
        self.silences < SILENCES_MAX
    }
}
