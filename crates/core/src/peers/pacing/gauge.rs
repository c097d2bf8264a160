//! Whether packets are the limit on one link, and how far apart they should then be.
//!
//! The replicas' messages carry a time, which the peer sends back, as in TCP's timestamps. The peer adds how long it
//! has kept that time. So a round trip includes neither a disk nor the pacing itself. It does include every queue that
//! a packet meets: in the network, in a tunnel's thread, and before either daemon's turn.
//!
//! Jitter and stalls delay *some* packets, and a queue that stands delays *all*, as CoDel observes. So the gauge goes
//! by the quickest quarter of the latest round trips. It compares that with the lowest that it has ever been, the
//! *base*, so distance does not count either.

use std::time::Duration;

use amalgam_wire::replica::GroupMessage;

use crate::Time;

/// The least time between two stamps, so that a window does not fit into one hiccup.
const STAMP_PAUSE: Duration = Duration::from_millis(1);
/// A stamp that was kept for longer is not sent back, since two clocks never run quite alike.
const KEEPING_TIME_MAX: Duration = Duration::from_millis(100);
/// A longer round trip is that of a clock that has jumped.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(10);
/// So many round trips make a window.
const WINDOW: usize = 16;
/// No single round trip is so many times quicker than the base. That gives a base before the first calm window.
const SPREAD_MAX: u32 = 4;
/// A queue stands if two windows in a row take twice the base, and this much more.
const MARGIN: Duration = Duration::from_millis(1);
/// The interval is twice the queue's delay, up to this. A longer one would take hot keys past their limit.
const INTERVAL_MAX: Duration = Duration::from_millis(4);
/// While the queue is longer than that, so is the interval, up to this.
const JAM_INTERVAL_MAX: Duration = Duration::from_millis(8);
/// A link is *full* while its queue is this long in spite of the pacing.
const FULL_DELAY_MIN: Duration = Duration::from_millis(4);
/// Pacing takes away its own cause. So it fades slowly: by a sixteenth in each step, and ends below the least interval.
const FADING_STEP: Duration = Duration::from_millis(125);
const INTERVAL_MIN: Duration = Duration::from_millis(1);
/// For so long, a window without a queue shows that there is none.
const CALM_TIME: Duration = Duration::from_millis(250);
/// A delay that has outlasted so much pacing is distance, and becomes the base.
const DISTANCE_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Gauge {
    stamped_at: Time,
    /// The peer's latest stamp, and when it came.
    kept: Option<(u32, Time)>,
    window: Vec<Duration>,
    /// When the last of those ended.
    timed_at: Time,
    /// The lower quartile of the window before.
    last_quartile: Duration,
    window_closed_at: Time,
    base: Option<Duration>,
    /// The delay of the queue that stands now, and since when one has.
    queue: Option<(Duration, Time)>,
    interval: Duration,
    faded_at: Time,
}

impl Gauge {
    /// The least time between two packets. Zero unless they have queued of late.
    pub fn interval(&self) -> Duration {
        self.interval.max(self.delay().min(JAM_INTERVAL_MAX))
    }

    /// Whether to save a packet shortens every wait by more than it lengthens any.
    pub fn is_full(&self) -> bool {
        self.delay() >= FULL_DELAY_MIN
    }

    /// The lower quartile of the last whole window, or zero before the first.
    pub fn round_trip(&self) -> Duration {
        self.last_quartile
    }

    /// The lower quartile of its round trips, if it has just seen a whole window of them, and no queue.
    pub fn calm_round_trip(&self, now: Time) -> Option<Duration> {
        let is_calm = self.base.is_some_and(|base| self.last_quartile <= 2 * base + MARGIN);
        let is_fresh =
            now.since(self.window_closed_at) < CALM_TIME && !self.last_quartile.is_zero();
        (is_calm && is_fresh).then_some(self.last_quartile)
    }

    fn delay(&self) -> Duration {
        self.queue.filter(|_| !self.interval.is_zero()).map_or(Duration::ZERO, |(delay, _)| delay)
    }

    /// For a message that leaves now.
    pub fn stamp(&mut self, now: Time, message: &mut GroupMessage) {
        if now.since(self.stamped_at) >= STAMP_PAUSE {
            (self.stamped_at, message.sent_us) = (now, Some(now.0 as u32));
        }
        if let Some((stamp, at)) = self.kept.take()
            && now.since(at) <= KEEPING_TIME_MAX
        {
            message.echo_us = Some(stamp.wrapping_add(now.since(at).as_micros() as u32));
        }
    }

    /// For a message that has just come.
    pub fn read(&mut self, now: Time, message: &GroupMessage) {
        self.kept = message.sent_us.map(|stamp| (stamp, now)).or(self.kept);
        let took = |echo| Duration::from_micros((now.0 as u32).wrapping_sub(echo).into());
        if let Some(took) = message.echo_us.map(took).filter(|&it| it <= ROUND_TRIP_MAX) {
            self.note_round_trip(now, took);
        }
    }

    /// Lets the interval fade. A queue that still stands sets it again.
    pub fn relax(&mut self, now: Time) {
        while !self.interval.is_zero() && now.since(self.faded_at) >= FADING_STEP {
            let faded = Some(self.interval * 15 / 16).filter(|&it| it >= INTERVAL_MIN);
            (self.interval, self.faded_at) =
                (faded.unwrap_or_default(), self.faded_at + FADING_STEP);
        }
    }

    fn note_round_trip(&mut self, now: Time, took: Duration) {
        let base = self.base.get_or_insert(Duration::MAX);
        *base = (took * SPREAD_MAX).min(*base);
        // Packets that have waited behind one late packet all come together, and count as one.
        if let Some(last) =
            self.window.last_mut().filter(|_| now.since(self.timed_at) < STAMP_PAUSE / 2)
        {
            return *last = took.min(*last);
        }
        self.timed_at = now;
        self.window.push(took);
        if self.window.len() < WINDOW {
            return;
        }
        let quartile = *self.window.select_nth_unstable(WINDOW / 4 - 1).1;
        self.window.clear();
        self.window_closed_at = now;
        // One window may be quick or slow by chance, so the base and a queue each take two in a row.
        *base = quartile.max(self.last_quartile).min(*base);
        let standing = quartile.min(std::mem::replace(&mut self.last_quartile, quartile));
        let since = self.queue.take().map_or(now, |(_, since)| since);
        if now.since(since) >= DISTANCE_AFTER {
            *base = standing.max(*base);
        } else if standing > 2 * *base + MARGIN {
            let delay = standing - *base;
            self.queue = Some((delay, since));
            if let wanted = (2 * delay).min(INTERVAL_MAX)
                && wanted >= self.interval
            {
                (self.interval, self.faded_at) = (wanted, now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    /// One end of a link, which times a round trip every 2 ms.
    #[derive(Default)]
    struct End {
        gauge: Gauge,
        now: Time,
    }

    impl End {
        /// The longest interval in these seconds.
        fn play(&mut self, seconds: u32, mut round_trip_ms: impl FnMut() -> f64) -> Duration {
            let step = |_| {
                self.now = self.now + Duration::from_millis(2);
                self.gauge
                    .note_round_trip(self.now, Duration::from_secs_f64(round_trip_ms() / 1e3));
                self.gauge.relax(self.now);
                self.gauge.interval()
            };
            (0..seconds * 500).map(step).max().unwrap()
        }
    }

    /// Each way is log-normal, with half of this median and half of this p99.
    fn uneven(median_ms: f64, p99_ms: f64) -> impl FnMut() -> f64 {
        let (mut rng, sigma) = (SmallRng::seed_from_u64(1), (p99_ms / median_ms).ln() / 2.33);
        let mut normal = move || (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        move || [(); 2].map(|()| median_ms / 2.0 * (sigma * normal()).exp()).iter().sum()
    }

    #[test]
    fn neither_jitter_nor_distance_starts_the_pacing() {
        for (median_ms, p99_ms) in
            [(0.1, 5.0), (1.0, 4.0), (2.0, 10.0), (16.0, 60.0), (150.0, 160.0)]
        {
            let interval = End::default().play(300, uneven(median_ms, p99_ms));
            assert_eq!(interval, Duration::ZERO, "with round trips of {median_ms} ms");
        }
    }

    #[test]
    fn stalls_that_delay_half_of_all_packets_do_not_start_the_pacing() {
        let mut times = [[0.3; 7], [20.0; 7]].into_iter().flatten().cycle();
        assert_eq!(End::default().play(10, || times.next().unwrap()), Duration::ZERO);
    }

    #[test]
    fn one_late_packet_that_holds_up_a_hundred_does_not_start_the_pacing() {
        let mut end = End::default();
        end.play(1, || 0.5);
        (0..100).for_each(|ms| end.gauge.note_round_trip(end.now, Duration::from_millis(200 - ms)));
        assert_eq!(end.play(1, || 0.5), Duration::ZERO);
    }

    #[test]
    fn a_standing_queue_sets_the_interval_and_that_fades_within_five_seconds() {
        for (queue_ms, interval_ms) in [(2.0, 4), (500.0, 8)] {
            let mut end = End::default();
            end.play(1, || 0.5);
            assert_eq!(end.play(1, || 0.5 + queue_ms), Duration::from_millis(interval_ms));
            end.play(5, || 0.5);
            assert_eq!(end.gauge.interval(), Duration::ZERO);
        }
    }

    #[test]
    fn a_peer_that_has_moved_far_away_is_paced_only_for_a_while() {
        let mut end = End::default();
        end.play(1, || 0.5);
        assert_eq!(end.play(35, || 40.0), JAM_INTERVAL_MAX);
        assert_eq!(end.play(60, || 40.0), Duration::ZERO);
    }

    #[test]
    fn a_round_trip_leaves_out_how_long_the_peer_has_kept_the_stamp() {
        let (mut near, mut far) = (Gauge::default(), Gauge::default());
        let (mut there, mut back) = (GroupMessage::default(), GroupMessage::default());
        let start = u64::from(u32::MAX) - 100;
        near.stamp(Time(start), &mut there);
        far.read(Time(7000), &there);
        far.stamp(Time(12_000), &mut back);
        near.read(Time(start + 5600), &back);
        assert_eq!(near.window, [Duration::from_micros(600)]);
    }
}
