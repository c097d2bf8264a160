//! How many transactions may begin here in a second: any number, until the network is full.
//!
//! A network that loses packets makes links break and peers seem down. The dials, inquiries and retries
//! that follow cost more than the work itself, so it would stay full under a load that it used to carry.
//! The [limit](super::limit) cannot end that, since no host of a wide fleet has many under way.
//!
//! The *sign* is that many peers answer, but late, round after round. Hosts that are dead or cut off never
//! answer, and those that return are late only once, so neither holds anybody back. A host with few peers has
//! a stream of answers from each, and meets no silence however late they are. So it is the sign too when the
//! *polls* stand in long queues. Those are the round trips to the guardians that prove this host's own entries.
//!
//! In a wide fleet two slow polls in a row are enough, and nobody waits for the end of a round, or of the second poll.
//! What all its hosts begin in one more second would keep the network full for many, and make cycles late.
//!
//! While the sign lasts, fewer begin than commit. Then the rate grows as in TCP's slow start: quickly until it
//! covers the demand, and with care beyond that, or the backlog would fill the network again. It falls whenever
//! polls stand in queues at all, which they do before anything is lost. It falls from what really begins, since
//! the limit may have kept that far lower. And it stays until the backlog has gone.

use std::{mem, time::Duration};

use crate::{Time, peers::Answers};

/// The rate changes once in a round.
pub(super) const ROUND: Duration = Duration::from_millis(250);
/// So many late peers in a round are the sign, if they are this share of those that answer.
const LATE_MIN: usize = 2;
const LATE_SHARE: f64 = 0.25;
/// Nobody is held back until so many of the last eight rounds have shown it, with so many different peers.
const SIGNS_MIN: u32 = 3;
const LATE_PEERS_MIN: usize = 6;

/// The least rate, which keeps some answers coming to judge by.
const RATE_MIN: f64 = 0.25;
/// It begins at once at most what it may in this long, and one more.
const BURST: Duration = Duration::from_millis(100);
/// What the rate is multiplied by in a bad round, and at most in a good one.
const CUT: f64 = 0.7;
const GROWTH: f64 = 1.25;
/// Beyond this share of the demand it grows only so much, until it has had a long run of good rounds.
const DEMAND_SHARE: f64 = 1.05;
const CAREFUL_GROWTH: f64 = 1.015;
const CAREFUL_ROUNDS: u32 = 40;
/// Polls stand in queues if they all take this much longer than usual.
const QUEUE_TIME: Duration = Duration::from_millis(10);
/// So many hosts fill a network with a few transactions each.
pub(super) const WIDE_FLEET_HOSTS: u32 = 32;
/// In a wide fleet this much longer is the sign too, since its hosts can swamp shared processors as well.
const JAM_TIME: Duration = Duration::from_millis(50);
/// In any other it takes this much, which a machine that is merely busy seldom adds to every poll.
const NARROW_JAM_TIME: Duration = Duration::from_millis(200);
/// The usual time grows by this much in a round at most, so a lasting change becomes usual.
const AGEING: Duration = Duration::from_micros(250);
/// Queues that have lasted this long, however little began, are the round trip itself.
const USUAL_AFTER: Duration = Duration::from_secs(15);
/// But not one so long that peers seem down. The work that is left from before a jam can keep that up for longer.
const USUAL_MAX: Duration = Duration::from_secs(1);
/// Round trips may also be slow only at times. Once the rate has been below this share of the demand for
/// [`USUAL_AFTER`] longer than above it, with no late peers, the slowest poll of that time is tolerated.
const SHORT_SHARE: f64 = 0.9;
/// But none that is far beyond what the promises assume, or a lasting rush could make its own queues usual.
const TOLERATED_MAX: Duration = Duration::from_millis(150);
/// So many rounds after the last sign only long queues count, or mere jitter could prolong it for ever.
const WARY_ROUNDS: u32 = 120;
/// The slow start ends after so many good rounds in which nobody has had to wait.
const EASY_ROUNDS: u32 = 16;

#[derive(Default)]
pub(super) struct SlowStart {
    /// `None` while there is no need for one.
    ramp: Option<Ramp>,
    round_began: Time,
    begins: Meter<4>,
    commits: Meter<4>,
    /// First tries that have asked to begin.
    demand: Meter<16>,
    /// One bit for each of the last rounds, the latest lowest: whether it showed the sign.
    signs: u8,
    /// Whether the last poll that was timed showed it.
    was_jammed: bool,
    /// If it did, the next may take until then. The rounds in which none ends meanwhile are not good ones.
    awaited_until: Time,
    /// The quickest of this round.
    poll_time: Option<Duration>,
    /// The latest first.
    last_polls: [Duration; 2],
    usual_poll_time: Option<Duration>,
    /// Since then every poll that was timed has stood in a queue.
    queued_since: Option<Time>,
    /// Polls may take this long without counting as queued. It follows them slowly.
    tolerated: Option<Duration>,
    /// When one last took nearly that long. It falls only long after that, since such polls may be a minority.
    needed_at: Time,
}

#[derive(Default)]
struct Ramp {
    rate: f64,
    /// When the last begin was due by that rate.
    began_at: Time,
    /// Owners that wait ask for less, so the demand before the trouble counts too.
    old_demand: f64,
    /// Since the last sign, since the last cut, and since that or the last time that somebody had to wait.
    calm_rounds: u32,
    good_rounds: u32,
    easy_rounds: u32,
    /// How much longer it has been short of the demand than not, and the slowest tolerable poll of that time.
    short_for: Duration,
    slowest_poll: Duration,
}

/// Events a second, over about so many rounds.
#[derive(Default)]
struct Meter<const ROUNDS: u32> {
    count: u32,
    rate: f64,
}

impl<const ROUNDS: u32> Meter<ROUNDS> {
    fn tick(&mut self, lasted: Duration) {
        let rate = f64::from(mem::take(&mut self.count)) / lasted.as_secs_f64();
        self.rate += (rate - self.rate) * lasted.div_duration_f64(ROUND * ROUNDS).min(1.0);
    }
}

impl SlowStart {
    pub fn is_on(&self) -> bool {
        self.ramp.is_some()
    }

    /// Whether nothing has lately hinted at a full network.
    pub fn is_calm(&self) -> bool {
        !self.is_on() && self.signs == 0
    }

    /// Somebody is ready to begin, and may unless this says no.
    pub fn lets_in(&mut self, now: Time) -> bool {
        let Some(ramp) = &mut self.ramp else { return true };
        let is_due = now.since(ramp.began_at).as_secs_f64() * ramp.rate >= 1.0;
        if !is_due {
            ramp.easy_rounds = 0;
        }
        is_due
    }

    /// Some have long been waiting, whatever holds them. They would fill the network again if this ended.
    pub fn note_backlog(&mut self) {
        if let Some(ramp) = self.ramp.as_mut().filter(|it| it.calm_rounds < WARY_ROUNDS) {
            ramp.easy_rounds = 0;
        }
    }

    pub fn note_first_try(&mut self) {
        self.demand.count += 1;
    }

    pub fn note_begin(&mut self, now: Time) {
        self.begins.count += 1;
        let Some(ramp) = &mut self.ramp else { return };
        let earliest = Time(now.0.saturating_sub(BURST.as_micros() as u64));
        ramp.began_at = earliest.max(ramp.began_at + Duration::from_secs_f64(1.0 / ramp.rate));
    }

    pub fn note_commit(&mut self) {
        self.commits.count += 1;
    }

    pub fn note_poll(&mut self, took: Duration) {
        self.poll_time = Some(self.poll_time.map_or(took, |quickest| quickest.min(took)));
        self.last_polls = [took, self.last_polls[0]];
    }

    /// For a wide fleet. One slow poll may be a stall or an outage, so the one before must have met a queue too.
    pub fn start_if_jammed(&mut self, now: Time, awaited_since: Option<Time>) {
        let Some(usual) = self.tolerated.or(self.usual_poll_time) else { return };
        let awaited = awaited_since.map_or(Duration::ZERO, |at| now.since(at));
        let [last, before] = self.last_polls;
        let is_jam = |first, next| first > usual + 2 * QUEUE_TIME && next > usual + JAM_TIME;
        if is_jam(before, last) || is_jam(last, awaited) {
            self.last_polls = Default::default();
            let (rate, old_demand) = (RATE_MIN.max(self.commits.rate * CUT), self.demand.rate);
            self.ramp.get_or_insert(Ramp { rate, old_demand, began_at: now, ..Ramp::default() });
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        now.since(self.round_began) >= ROUND
    }

    /// Ends a round. On an idle host it stands for several.
    pub fn tick(&mut self, now: Time, answers: Answers, is_wide: bool) {
        let lasted = now.since(mem::replace(&mut self.round_began, now));
        let rounds = lasted.div_duration_f64(ROUND).min(EASY_ROUNDS.into()) as u32;
        self.begins.tick(lasted);
        self.commits.tick(lasted);
        self.demand.tick(lasted);
        let is_timed = self.poll_time.is_some();
        let queue_time = self.take_queue_time(now);
        let is_jammed = queue_time > if is_wide { JAM_TIME } else { NARROW_JAM_TIME };
        let late_min = LATE_MIN.max((answers.all as f64 * LATE_SHARE) as usize);
        let has_late_peers = answers.late >= late_min;
        let has_sign = is_jammed || has_late_peers;
        self.signs = self.signs.checked_shl(rounds).unwrap_or(0) | u8::from(has_sign);
        // Polls are timed one at a time, so the slowest would be too few. One alone may be a stall,
        // but the next counts for every round that it took.
        if is_timed && mem::replace(&mut self.was_jammed, is_jammed) && is_jammed {
            let rounds = queue_time.div_duration_f64(ROUND).ceil() as u32;
            self.signs |= !u8::MAX.checked_shl(rounds).unwrap_or(0);
        }
        if is_timed {
            self.awaited_until = if is_jammed { now + 2 * queue_time } else { now };
        }
        let is_widespread = is_jammed || answers.late_peers >= LATE_PEERS_MIN;
        if has_sign && is_widespread && self.signs.count_ones() >= SIGNS_MIN {
            let (rate, old_demand) = (self.commits.rate, self.demand.rate);
            self.ramp.get_or_insert(Ramp { rate, old_demand, ..Ramp::default() });
        }
        let Some(ramp) = &mut self.ramp else { return };
        if has_sign {
            (ramp.rate, ramp.calm_rounds) = (ramp.rate.min(self.commits.rate), 0);
        } else {
            ramp.calm_rounds += rounds;
        }
        if has_late_peers {
            (self.tolerated, ramp.short_for) = (None, Duration::ZERO);
        } else if let Some(took) = ramp.poll_to_tolerate(ROUND * rounds, self.demand.rate) {
            self.tolerated = self.tolerated.max(Some(took));
        }
        let queue_time_max = if ramp.calm_rounds < WARY_ROUNDS { QUEUE_TIME } else { JAM_TIME };
        if has_sign || queue_time > queue_time_max {
            let used = ramp.rate.min(self.begins.rate.max(self.demand.rate));
            ramp.rate = RATE_MIN.max(used * CUT);
            (ramp.good_rounds, ramp.easy_rounds) = (0, 0);
        } else if now >= self.awaited_until {
            (0..rounds).for_each(|_| ramp.grow(self.demand.rate));
        }
        if ramp.easy_rounds >= EASY_ROUNDS {
            self.ramp = None;
        }
    }

    fn take_queue_time(&mut self, now: Time) -> Duration {
        let Some(took) = self.poll_time.take() else { return Duration::ZERO };
        let mut usual = self.usual_poll_time.map_or(took, |usual| took.min(usual + AGEING));
        if !self.is_on() || took - usual <= QUEUE_TIME {
            self.queued_since = None;
        } else if now.since(*self.queued_since.get_or_insert(now)) >= USUAL_AFTER
            && took <= USUAL_MAX
        {
            (usual, self.queued_since) = (took, None);
        }
        self.usual_poll_time = Some(usual);
        if let Some(ramp) = self.ramp.as_mut().filter(|_| took <= TOLERATED_MAX) {
            ramp.slowest_poll = ramp.slowest_poll.max(took);
        }
        if took - usual > QUEUE_TIME && self.tolerated.is_some_and(|it| took + QUEUE_TIME >= it) {
            self.needed_at = now;
        }
        let fall = if now.since(self.needed_at) < USUAL_AFTER { Duration::ZERO } else { AGEING };
        let follow =
            |old: Duration| took.clamp(old.saturating_sub(fall), (old + AGEING).min(TOLERATED_MAX));
        self.tolerated = self.tolerated.map(follow).filter(|&it| it > usual);
        took.saturating_sub(self.tolerated.unwrap_or(usual))
    }
}

impl Ramp {
    /// More time has passed without late peers.
    fn poll_to_tolerate(&mut self, lasted: Duration, demand: f64) -> Option<Duration> {
        if self.short_for.is_zero() {
            self.slowest_poll = Duration::ZERO;
        }
        self.short_for = match self.rate < demand.max(self.old_demand) * SHORT_SHARE {
            true => self.short_for + lasted,
            false => self.short_for.saturating_sub(lasted),
        };
        (self.short_for >= USUAL_AFTER).then(|| {
            self.short_for = Duration::ZERO;
            self.slowest_poll
        })
    }

    fn grow(&mut self, demand: f64) {
        let demand = demand.max(self.old_demand);
        // The share of the demand lets a busy host come back as soon as a quiet one.
        let quick = (self.rate * GROWTH + demand / 32.0).min(demand * DEMAND_SHARE);
        let careful = if self.good_rounds < CAREFUL_ROUNDS { CAREFUL_GROWTH } else { GROWTH };
        self.rate = quick.max(self.rate * careful);
        self.good_rounds += 1;
        self.easy_rounds += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Answers = Answers { all: 20, late: 0, late_peers: 0 };
    const FULL: Answers = Answers { all: 20, late: 10, late_peers: 20 };

    /// How many begin in these rounds. One owner asks again 10 ms after each begin, and commits if it is calm.
    fn begun(slow_start: &mut SlowStart, rounds: u32, answers: Answers) -> u32 {
        let mut begun = 0;
        for _ in 0..rounds {
            let start = slow_start.round_began;
            for now in (0..25).map(|step| start + ROUND * step / 25) {
                if slow_start.lets_in(now) {
                    begun += 1;
                    slow_start.note_begin(now);
                    slow_start.note_first_try();
                    (answers.late == 0).then(|| slow_start.note_commit());
                }
            }
            slow_start.tick(start + ROUND, answers, false);
        }
        begun
    }

    #[test]
    fn a_few_late_peers_hold_nobody_back_and_nor_do_many_that_return_together() {
        let mut slow_start = SlowStart::default();
        begun(&mut slow_start, 100, Answers { all: 8, late: 5, late_peers: 5 });
        begun(&mut slow_start, 100, Answers { all: 100, late: 10, late_peers: 10 });
        assert!(!slow_start.is_on());
        begun(&mut slow_start, 2, FULL);
        assert!(!slow_start.is_on());
    }

    #[test]
    fn next_to_nothing_begins_while_it_is_full_and_an_owner_that_waits_is_soon_back_at_its_rate() {
        let mut slow_start = SlowStart::default();
        begun(&mut slow_start, 40, CALM);
        begun(&mut slow_start, 20, FULL);
        assert!(begun(&mut slow_start, 400, FULL) <= 26);
        assert!(begun(&mut slow_start, 4, CALM) < 10);
        begun(&mut slow_start, 8, CALM);
        assert_eq!(begun(&mut slow_start, 12, CALM), 300);
        begun(&mut slow_start, 8, CALM);
        assert!(!slow_start.is_on());
    }

    #[test]
    fn polls_that_keep_standing_in_long_queues_are_the_sign_in_a_wide_fleet() {
        for (is_wide, poll_ms, is_on) in [(true, 80, true), (true, 30, false), (false, 80, false)] {
            let mut slow_start = SlowStart::default();
            for (round, ms) in (1..).zip([1, poll_ms, poll_ms, poll_ms]) {
                slow_start.note_poll(Duration::from_millis(ms));
                slow_start.tick(Time(0) + ROUND * round, CALM, is_wide);
            }
            assert_eq!(slow_start.is_on(), is_on);
        }
    }

    #[test]
    fn a_wide_fleet_is_held_back_at_once_by_a_queue_that_grows_but_not_by_one_stall() {
        let cases = [
            ([30, 80], 0, true),
            ([1, 30], 80, true),
            ([30, 30], 30, false),
            ([1, 4000], 0, false),
            ([4000, 1], 4000, false),
        ];
        for (polls_ms, awaited_ms, is_held) in cases {
            let mut slow_start = SlowStart::default();
            slow_start.note_poll(Duration::from_millis(1));
            begun(&mut slow_start, 40, CALM);
            polls_ms.into_iter().for_each(|ms| slow_start.note_poll(Duration::from_millis(ms)));
            let sent_at = slow_start.round_began;
            let now = sent_at + Duration::from_millis(awaited_ms);
            slow_start.start_if_jammed(now, Some(sent_at));
            assert_eq!(!slow_start.lets_in(now), is_held, "{polls_ms:?} and {awaited_ms}");
        }
    }

    #[test]
    fn so_are_polls_that_take_many_rounds_each_but_not_one_alone() {
        for (polls_ms, is_on) in [([1, 1500, 1500], true), ([1, 4000, 1], false)] {
            let (mut slow_start, mut now) = (SlowStart::default(), Time(0));
            for took in polls_ms.map(Duration::from_millis) {
                now = now + took.max(ROUND);
                slow_start.note_poll(took);
                slow_start.tick(now, CALM, false);
            }
            assert_eq!(slow_start.is_on(), is_on);
        }
    }

    /// It has just seen a full network, at a rate of 100 a second.
    fn after_a_jam() -> SlowStart {
        let mut slow_start = SlowStart::default();
        slow_start.note_poll(Duration::from_millis(1));
        begun(&mut slow_start, 40, CALM);
        begun(&mut slow_start, 20, FULL);
        slow_start
    }

    fn calm_with_a_backlog(slow_start: &mut SlowStart, rounds: u32) {
        for _ in 0..rounds {
            slow_start.note_backlog();
            begun(slow_start, 1, CALM);
        }
    }

    #[test]
    fn it_outlasts_a_backlog_that_something_else_holds_but_not_for_ever() {
        let mut slow_start = after_a_jam();
        calm_with_a_backlog(&mut slow_start, 100);
        assert!(slow_start.is_on());
        calm_with_a_backlog(&mut slow_start, 40);
        assert!(!slow_start.is_on());
    }

    #[test]
    fn the_first_queue_holds_work_back_however_far_the_rate_has_outgrown_its_use() {
        let mut slow_start = after_a_jam();
        calm_with_a_backlog(&mut slow_start, 60);
        slow_start.note_poll(Duration::from_millis(30));
        assert_eq!(begun(&mut slow_start, 1, CALM), 25);
        assert!(slow_start.ramp.is_some_and(|ramp| ramp.rate < 75.0));
    }

    #[test]
    fn polls_that_take_seconds_never_become_usual() {
        let mut slow_start = SlowStart::default();
        slow_start.note_poll(Duration::from_millis(1));
        begun(&mut slow_start, 40, CALM);
        let between_polls = [(); 12].map(|()| {
            slow_start.note_poll(Duration::from_secs(2));
            begun(&mut slow_start, 8, CALM)
        });
        assert!(between_polls[11] < 10, "it has grown back: {between_polls:?}");
        begun(&mut slow_start, 60, CALM);
        assert!(!slow_start.is_on());
    }

    #[test]
    fn it_ends_also_if_there_was_no_demand_before_and_polls_stay_slow() {
        let mut slow_start = SlowStart::default();
        slow_start.note_poll(Duration::from_millis(1));
        (1..=3).for_each(|round| slow_start.tick(Time(0) + ROUND * round, FULL, false));
        assert!(slow_start.is_on());
        for _ in 0..140 {
            slow_start.note_poll(Duration::from_millis(20));
            begun(&mut slow_start, 1, CALM);
        }
        assert!(!slow_start.is_on());
    }

    #[test]
    fn slow_polls_stay_tolerated_for_as_long_as_they_recur() {
        let tolerated = Some(Duration::from_millis(100));
        let mut slow_start = SlowStart { tolerated, ..SlowStart::default() };
        for round in 1..3000 {
            let is_slow = round < 2000 && round % 12 >= 8;
            slow_start.note_poll(Duration::from_millis(if is_slow { 100 } else { 10 }));
            slow_start.tick(Time(0) + ROUND * round, CALM, true);
            assert!(!slow_start.is_on(), "it has begun again in round {round}");
        }
        assert_eq!(slow_start.tolerated, None);
    }
}
