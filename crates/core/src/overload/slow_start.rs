//! Paces the begins of this host while the network is full. At other times there is no pacing.
//!
//! A full network makes links break and peers seem down. The dials, inquiries and retries that follow cost
//! more than the work itself, so it would stay full under a load that it used to carry. The
//! [limit](super::limit) cannot end that, since no host of a wide fleet has many transactions under way.
//!
//! The controller has one variable, the *interval* between two begins. It is at least the cube of the
//! *queueing delay*, which is how much longer a round trip to the guardians takes than the quickest of late.
//! So a little delay costs next to nothing, and a delay near the timeouts stops nearly all new work. The interval
//! then decays, which makes the rate grow exponentially, as in TCP's slow start.
//!
//! A late transaction takes several times the packets of a prompt one, so a standing queue keeps itself up. After
//! a *jam* the interval therefore grows in each round until the queue has gone, as in TCP Vegas.
//! A queue also grows or drains while hosts hold back. A delay that does neither is distance, and counts no longer.
//!
//! A network with short queues drops packets instead. That shows as many peers that answer late, round after
//! round. Dead hosts never answer, and those that return are late only once, so neither holds anybody back.

use std::{mem, time::Duration};

use crate::{Time, peers::Answers};

/// In each round the interval is multiplied by the step, or the rate by the growth.
pub(super) const ROUND: Duration = Duration::from_millis(250);
const STEP: f64 = 1.25;
const GROWTH: f64 = 1.35;
/// Pacing ends below the least interval. The longest keeps some round trips coming to judge by.
const INTERVAL_MIN: Duration = Duration::from_millis(2);
const INTERVAL_MAX: Duration = Duration::from_secs(4);
/// The queueing delay at which each host of a wide fleet begins one transaction a second.
const DELAY_SCALE: Duration = Duration::from_millis(250);
/// Half of that delay is a jam. For so long afterwards, the delay is driven below the target.
const JAM_MEMORY: Duration = Duration::from_secs(30);
const DELAY_TARGET: Duration = Duration::from_millis(10);
/// One slow round trip may be a stall or an outage, so it counts for at most so many times the delay before it.
const RISE_MAX: u32 = 3;
/// The first has none before it. If it is longer than any distance that the promises allow, it met a stall.
const FIRST_ROUND_TRIP_MAX: Duration = Duration::from_millis(250);
/// One round trip makes up this fraction of the average delay.
const SMOOTHING: u32 = 32;
/// The hosts of a smaller fleet may together begin as many as so many hosts would.
const WIDE_FLEET_HOSTS: u32 = 32;
/// The base round trip is the quickest of this window and the one before, so a lasting change becomes usual.
const BASE_WINDOW: Duration = Duration::from_secs(10);
/// A delay of at least this is distance, once it has changed by under this fraction in so many rounds.
const DISTANCE_MIN: Duration = Duration::from_millis(40);
const STEADY_DIVISOR: u32 = 20;
const STEADY_ROUNDS: u32 = 4;
/// A round shows loss if one in so many of the peers that answer is late, and so many have been of late.
const LATE_ONE_IN: usize = 4;
const LATE_PEERS_MIN: usize = 6;
/// Loss counts once so many of the last eight rounds have shown it.
const LOSSY_ROUNDS_MIN: u32 = 3;

#[derive(Default)]
pub(super) struct SlowStart {
    /// Zero while there is no pacing.
    interval: Duration,
    began_at: Time,
    round_began: Time,
    /// The quickest round trip of this window, and of the one before.
    quickest: [Option<Duration>; 2],
    window_began: Time,
    last_delay: Duration,
    /// The latest, without the effect of a single stall. Zero once that is stale.
    pub round_trip: Duration,
    /// The queueing delay, on average.
    pub queueing: Duration,
    /// The least delay of this round.
    standing_delay: Option<Duration>,
    jammed_until: Time,
    /// A standing delay, and in how many rounds it has been about the same.
    steady: (Duration, u32),
    /// The next round trip may take until then. Rounds in which none ends meanwhile are no good news.
    awaited_until: Time,
    /// One bit for each of the last rounds, the latest lowest: whether many peers were late.
    lossy_rounds: u8,
}

impl SlowStart {
    pub fn is_on(&self) -> bool {
        !self.interval.is_zero()
    }

    /// When the next transaction may begin.
    pub fn next_at(&self) -> Time {
        if self.is_on() { self.began_at + self.interval } else { Time::default() }
    }

    /// The delay does no harm. An interval that paced nobody would otherwise grow to its longest.
    pub fn call_off(&mut self) {
        (self.interval, self.jammed_until) = Default::default();
    }

    pub fn note_begin(&mut self, now: Time) {
        self.began_at = now;
    }

    /// `took` is a round trip that has just ended. The one that is under way counts as soon as it is late.
    pub fn note_round_trip(
        &mut self,
        now: Time,
        took: Option<Duration>,
        awaited_since: Option<Time>,
        hosts: u32,
    ) {
        if let Some(took) = took {
            let is_first = self.quickest == [None; 2];
            // A round trip so long that peers seem down never becomes the base.
            if now.since(self.window_began) >= BASE_WINDOW && took < 4 * DELAY_SCALE {
                (self.quickest, self.window_began) = ([None, self.quickest[0]], now);
            }
            self.quickest[0] = Some(self.quickest[0].map_or(took, |it| it.min(took)));
            if is_first && took > FIRST_ROUND_TRIP_MAX {
                return;
            }
        }
        let Some(latest) = took.or(awaited_since.map(|at| now.since(at))) else { return };
        let Some(quickest) = self.quickest.into_iter().flatten().min() else { return };
        let base = quickest.min(latest);
        let delay = (latest - base).min(RISE_MAX * self.last_delay);
        if took.is_some() {
            self.last_delay = latest - base;
            // No round trip gets past a queue. So the slow ones before were chance, as on an uneven network.
            if self.last_delay <= DELAY_TARGET && self.jammed_until <= now && self.lossy_rounds == 0
            {
                self.interval = Duration::ZERO;
            }
            self.queueing = (self.queueing * (SMOOTHING - 1) + delay) / SMOOTHING;
            self.standing_delay = Some(self.standing_delay.map_or(delay, |it| it.min(delay)));
            (self.round_trip, self.awaited_until) = (Duration::ZERO, now + 2 * delay);
        }
        self.round_trip = self.round_trip.max(base + delay);
        if delay > DELAY_SCALE / 2 {
            self.jammed_until = now + JAM_MEMORY;
        }
        let share = f64::from(hosts.min(WIDE_FLEET_HOSTS)) / f64::from(WIDE_FLEET_HOSTS);
        self.slow_down_to(delay.div_duration_f64(DELAY_SCALE).powi(3) * share);
    }

    /// Ends a round if that is due, and says whether it did. On an idle host one stands for several.
    pub fn tick(&mut self, now: Time, take_answers: impl FnOnce() -> Answers) -> bool {
        if now.since(self.round_began) < ROUND {
            return false;
        }
        let rounds = now.since(mem::replace(&mut self.round_began, now)).div_duration_f64(ROUND);
        if now.since(self.awaited_until) > BASE_WINDOW {
            (self.round_trip, self.queueing) = Default::default();
        }
        let Answers { all, late, late_peers } = take_answers();
        let is_lossy = late > 1 && late >= all / LATE_ONE_IN;
        self.lossy_rounds = self.lossy_rounds.unbounded_shl(rounds as u32) | u8::from(is_lossy);
        let is_lasting = self.lossy_rounds.count_ones() >= LOSSY_ROUNDS_MIN;
        self.allow_for_distance();
        let has_queue = self.standing_delay.take().is_some_and(|it| it > DELAY_TARGET);
        let interval = mem::take(&mut self.interval).as_secs_f64();
        self.slow_down_to(if is_lossy && is_lasting && late_peers >= LATE_PEERS_MIN {
            INTERVAL_MAX.as_secs_f64()
        } else if has_queue && now < self.jammed_until {
            interval * STEP
        } else if now < self.awaited_until {
            interval
        } else {
            // One more begin a second leaves the longest intervals quickly.
            1.0 / (GROWTH.powf(rounds) / interval + 1.0)
        });
        true
    }

    fn allow_for_distance(&mut self) {
        let Some(delay) = self.standing_delay else { return };
        let (first, rounds) = self.steady;
        let is_same = delay.abs_diff(first) <= first / STEADY_DIVISOR;
        self.steady = if is_same { (first, rounds.saturating_add(1)) } else { (delay, 1) };
        if self.steady.1 >= STEADY_ROUNDS && (DISTANCE_MIN..4 * DELAY_SCALE).contains(&delay) {
            let base = self.quickest.into_iter().flatten().min();
            self.quickest = [base.map(|it| it + delay), None];
            (self.standing_delay, self.steady, self.last_delay) = Default::default();
            self.call_off();
        }
    }

    fn slow_down_to(&mut self, seconds: f64) {
        if seconds >= INTERVAL_MIN.max(self.interval).as_secs_f64() {
            self.interval = Duration::from_secs_f64(seconds.min(INTERVAL_MAX.as_secs_f64()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Answers = Answers { all: 20, late: 0, late_peers: 0 };
    const FULL: Answers = Answers { all: 20, late: 10, late_peers: 20 };

    /// A host of a wide fleet, with one owner that asks to begin every 10 ms.
    struct Host {
        slow_start: SlowStart,
        now: Time,
    }

    impl Host {
        fn calm() -> Self {
            let mut host = Self { slow_start: SlowStart::default(), now: Time(0) };
            host.begun(40, CALM, Some(1));
            host
        }

        fn time(&mut self, ms: u64) {
            self.slow_start.note_round_trip(self.now, Some(Duration::from_millis(ms)), None, 64);
        }

        /// How many begin in these rounds.
        fn begun(&mut self, rounds: u32, answers: Answers, round_trip_ms: Option<u64>) -> u32 {
            let mut begun = 0;
            for _ in 0..rounds {
                round_trip_ms.into_iter().for_each(|ms| self.time(ms));
                for _ in 0..25 {
                    if self.now >= self.slow_start.next_at() {
                        begun += 1;
                        self.slow_start.note_begin(self.now);
                    }
                    self.now = self.now + ROUND / 25;
                }
                self.slow_start.tick(self.now, || answers);
            }
            begun
        }
    }

    #[test]
    fn a_few_late_peers_or_many_that_return_together_hold_nobody_back() {
        let mut host = Host::calm();
        assert_eq!(host.begun(100, Answers { all: 8, late: 5, late_peers: 5 }, None), 2500);
        assert_eq!(host.begun(100, Answers { all: 100, late: 10, late_peers: 10 }, None), 2500);
        host.begun(2, FULL, None);
        assert!(!host.slow_start.is_on());
    }

    #[test]
    fn little_begins_while_many_peers_are_late_and_the_rate_is_back_in_three_seconds() {
        let mut host = Host::calm();
        host.begun(20, FULL, None);
        assert!(host.begun(400, FULL, None) <= 26);
        assert!(host.begun(4, CALM, None) < 10);
        host.begun(8, CALM, None);
        assert_eq!(host.begun(12, CALM, None), 300);
        assert!(!host.slow_start.is_on());
    }

    #[test]
    fn a_queue_that_grows_starts_the_pacing_at_once_but_one_stall_does_not() {
        let cases = [
            ([30, 80], 0, true),
            ([1, 30], 80, true),
            ([1500, 1500], 0, true),
            ([30, 30], 30, false),
            ([1, 4000], 0, false),
            ([4000, 1], 4000, false),
        ];
        for (round_trips_ms, awaited_ms, is_on) in cases {
            let mut host = Host::calm();
            round_trips_ms.into_iter().for_each(|ms| host.time(ms));
            let now = host.now + Duration::from_millis(awaited_ms);
            host.slow_start.note_round_trip(now, None, Some(host.now), 64);
            assert_eq!(host.slow_start.is_on(), is_on, "{round_trips_ms:?} and {awaited_ms}");
        }
    }

    #[test]
    fn a_short_standing_queue_lowers_the_rate_only_after_a_jam() {
        for (peak_ms, is_held) in [(100, false), (200, true)] {
            let mut host = Host::calm();
            host.begun(2, CALM, Some(peak_ms));
            assert_eq!(host.begun(20, CALM, Some(30)) < 10, is_held);
        }
    }

    #[test]
    fn a_majority_that_is_suddenly_far_away_holds_nobody_back_two_seconds_later() {
        for ms in [80, 140, 200] {
            let mut host = Host::calm();
            (0..8).for_each(|round| _ = host.begun(1, CALM, Some(ms + round % 3)));
            assert_eq!(host.begun(120, CALM, Some(ms)), 3000, "at {ms} ms");
        }
    }

    #[test]
    fn a_longer_round_trip_becomes_usual_unless_it_takes_seconds() {
        for (ms, stays_on) in [(20, false), (300, false), (2000, true)] {
            let mut host = Host::calm();
            host.begun(3, FULL, Some(2000));
            host.begun(140, CALM, Some(ms));
            assert_eq!(host.begun(8, CALM, Some(ms)) < 10, stays_on);
            assert_eq!(host.slow_start.is_on(), stays_on);
            host.begun(60, CALM, None);
            assert!(!host.slow_start.is_on());
        }
    }
}
