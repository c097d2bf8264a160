//! Whether a host is short of cores, and how far apart its packets should then be.
//!
//! A packet costs the kernels at both ends more than it costs the daemons. That matters only where threads wait for
//! cores, so the sign is the share of its time for which the daemon's loop does. How much the loop *runs* is no sign:
//! with cores to spare, a loop that never sleeps merely takes larger turns, and pacing it slows everything.

use std::{mem, time::Duration};

use crate::Time;

/// The share is an average over about this long.
const MEMORY: Duration = Duration::from_millis(300);
/// A loop that is busy for less of its time waits even among idle cores, and has few packets to share.
const LOAD_MIN: f32 = 0.4;
/// A loop that waits for a twelfth of its time asks for 1 ms, and one that waits for a third asks for the most.
const MILLISECONDS_PER_SHARE: f32 = 12.0;
/// A longer interval would take hot keys past their limit.
const INTERVAL_MAX_MS: u32 = 4;
/// A peer repeats its request in each message. That of a silent one lapses.
const REQUEST_LIFE: Duration = Duration::from_millis(200);

/// This host's own.
#[derive(Default)]
pub(super) struct Shortage {
    share: f32,
    noted_at: Time,
}

impl Shortage {
    /// See [`crate::Host::note_wait_for_core`].
    pub fn note_wait(&mut self, now: Time, waited: Duration, load: f32) {
        let waited = if load < LOAD_MIN { Duration::ZERO } else { waited };
        let span = now.since(mem::replace(&mut self.noted_at, now));
        let weigh = |time: Duration| time.div_duration_f32(MEMORY + span);
        self.share = self.share * weigh(MEMORY) + weigh(waited.min(span));
    }

    /// What it asks of its peers, and of itself.
    pub fn interval_ms(&self) -> u32 {
        INTERVAL_MAX_MS.min((self.share * MILLISECONDS_PER_SHARE) as u32)
    }
}

/// What the peer at a link's other end has last asked for.
#[derive(Default)]
pub(super) struct Request {
    interval_ms: u32,
    lapses_at: Time,
}

impl Request {
    pub fn new(now: Time, interval_ms: u32) -> Self {
        Self { interval_ms: interval_ms.min(INTERVAL_MAX_MS), lapses_at: now + REQUEST_LIFE }
    }

    /// The interval that serves both ends. It is no longer than the link's round trip, since between processes of one
    /// machine a packet is cheap, and a millisecond is not. Whole milliseconds let most links open in the same turn.
    pub fn interval(&self, now: Time, own: &Shortage, round_trip: Duration) -> Duration {
        let asked_ms = if now < self.lapses_at { self.interval_ms } else { 0 };
        let wanted = Duration::from_millis(asked_ms.max(own.interval_ms()).into());
        wanted.min(Duration::from_millis(round_trip.as_millis() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_mostly_sleeps_is_not_short_of_cores() {
        for (load, interval_ms) in [(0.3, 0), (0.6, 2)] {
            let mut shortage = Shortage::default();
            shortage.note_wait(Time(10_000_000), Duration::from_secs(2), load);
            assert_eq!(shortage.interval_ms(), interval_ms);
        }
    }

    #[test]
    fn a_peers_request_is_bounded_and_lapses() {
        let (request, far) = (Request::new(Time(0), u32::MAX), Duration::from_secs(1));
        let interval = |now| request.interval(now, &Shortage::default(), far);
        assert_eq!(interval(Time(0)), Duration::from_millis(4));
        assert_eq!(interval(Time(0) + REQUEST_LIFE), Duration::ZERO);
    }
}
