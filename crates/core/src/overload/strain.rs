//! Whether this host has more work than processor time, or than its network carries.
//!
//! A timer that fires late shows how long everything waits for the event loop: for the turn in
//! hand, or for a core. Unlike the time that calls or forces take, that has a known normal value,
//! and owes nothing to lock waits, disks, distance or dead peers.
//!
//! The loop's *load* rises much earlier. It is the share of the time in which the loop runs or waits for a core.
//! A load near 1 does not show that a host is full, since its turns then grow, and each message costs less.

use std::time::Duration;

use crate::Time;

/// A host is strained while its timers are later than this, on average.
const LATENESS_MAX: Duration = Duration::from_millis(3);
/// One stall, however long, counts for no more than this, which is too little by itself.
const SAMPLE_MAX: Duration = Duration::from_millis(12);
const SMOOTHING: u32 = 8;
/// The load is an average over about this long.
const LOAD_MEMORY: Duration = Duration::from_millis(100);

/// A strained host is far behind once its answers take longer than this.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(10);
const LULL_ROUND_TRIPS: u32 = 8;
/// Any longer, and the loss of a host would not be dealt with in 5 s.
const LULL_MAX: Duration = Duration::from_secs(1);
/// While the network is full: the least lull, and the least time that an answer is expected to take.
const NETWORK_LULL: Duration = Duration::from_millis(500);
const NETWORK_ANSWER_TIME: Duration = Duration::from_millis(200);
/// So many hosts can keep each other far behind with their sweeps, or with two transactions each.
const WIDE_FLEET_HOSTS: u32 = 64;

#[derive(Default)]
pub(crate) struct Strain {
    /// Of its timers, on average.
    pub lateness: Duration,
    /// From 0 to 1.
    pub load: f32,
    load_noted_at: Time,
    /// When the timer that is being sampled is due.
    due_at: Option<Time>,
    /// Admission has found it so, and has yet to get back to the usual load.
    pub is_network_full: bool,
    /// Admission holds a backlog back, since that would fill the processors.
    pub is_backlog_limited: bool,
    /// To the guardians, as last measured.
    pub round_trip: Duration,
}

impl Strain {
    /// A turn ends, and a regular timer is next due then, if the host has any work. Says how late the last was, if
    /// it has fired in this turn.
    pub fn note_turn(&mut self, now: Time, next_due: Option<Time>) -> Option<Duration> {
        let due_at = std::mem::replace(&mut self.due_at, next_due);
        let lateness = match due_at {
            Some(due_at) => (due_at <= now).then(|| now.since(due_at))?,
            None => next_due.map(|_| Duration::ZERO)?,
        };
        self.lateness = (self.lateness * (SMOOTHING - 1) + lateness.min(SAMPLE_MAX)) / SMOOTHING;
        Some(lateness)
    }

    /// See [`crate::Host::note_busy`].
    pub fn note_busy(&mut self, now: Time, busy: Duration) {
        let span = now.since(std::mem::replace(&mut self.load_noted_at, now));
        let weigh = |time: Duration| time.div_duration_f32(LOAD_MEMORY + span);
        self.load = self.load * weigh(LOAD_MEMORY) + weigh(busy.min(span));
    }

    /// An idle host has no timer, and keeps the lateness of its last work.
    pub fn is_current(&self) -> bool {
        self.due_at.is_some()
    }

    pub fn has_spare_cpu(&self) -> bool {
        self.lateness <= LATENESS_MAX / 3
    }

    pub fn is_high(&self) -> bool {
        self.lateness > LATENESS_MAX
    }

    /// The least time that a host which is far behind gives anything before it counts as stuck. If
    /// slowness passed for trouble, looking into it would take all the processor time that there is.
    pub fn lull(&self, answer_time: Duration) -> Duration {
        let excess = answer_time.max(self.round_trip).saturating_sub(ANSWER_TIME_MAX);
        let lull = if self.is_high() { excess * LULL_ROUND_TRIPS } else { Duration::ZERO };
        lull.clamp(self.network_lull(), LULL_MAX)
    }

    /// The same for a network that is full, where asking again would take all the packets that there are.
    fn network_lull(&self) -> Duration {
        if self.is_network_full { NETWORK_LULL } else { Duration::ZERO }
    }

    /// The part of the lull that sweeps keep to. It delays cycles, and pays only where sweeps are a burden.
    pub fn sweep_lull(&self, lull: Duration, hosts: u32) -> Duration {
        if hosts >= WIDE_FLEET_HOSTS { lull.min(NETWORK_LULL) } else { self.network_lull() }
    }

    /// No request is repeated sooner. A repeat that is only impatient adds to the delay that caused it.
    pub fn answer_time_min(&self) -> Duration {
        let least = if self.is_network_full { NETWORK_ANSWER_TIME } else { Duration::ZERO };
        least.max(3 * self.round_trip).min(NETWORK_LULL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_follows_the_busy_share_however_often_it_is_noted_and_a_long_sleep_ends_it() {
        for step in [Duration::from_micros(100), Duration::from_millis(20)] {
            let (mut strain, mut now) = (Strain::default(), Time(0));
            while now < Time(600_000) {
                now = now + step;
                strain.note_busy(now, step * 3 / 4);
            }
            assert!((0.74..0.76).contains(&strain.load), "{}", strain.load);
            strain.note_busy(now + Duration::from_secs(1), step);
            assert!(strain.load < 0.1);
        }
    }
}
