//! The two delays by which the [window](super::window) knows that work queues. Each is compared with what is usual.
//!
//! Neither includes a server's own time, a wait for a lock or a disk. So hot keys, slow services and slow disks hold nobody back.

use std::{mem, ops::Range, time::Duration};

use super::{
    queue::FRESH,
    window::{FEW, Shortage},
};
use crate::{Time, peers::Answers};

/// A delay that has lasted for this long, with little under way, has another cause than our load.
const USUAL_AFTER: Duration = Duration::from_secs(10);

/// How long calls to other hosts take, without their servers. That shows when those hosts are short of processors.
#[derive(Default)]
pub(super) struct Calls {
    /// With whether the callee said that it was. A far host beside a near one is no sign of overload.
    samples: Vec<(Duration, bool)>,
    usual: Option<Duration>,
    usual_at: Time,
}

impl Calls {
    /// Less than this is noise, however quick calls usually are.
    const DELAY_MIN: Duration = Duration::from_millis(1);
    /// More does harm: a hot lock is held for several such delays, and at twice that peers seem quiet.
    const DELAY_MAX: Duration = Duration::from_millis(25);

    pub fn note(&mut self, took: Duration, is_callee_short: bool) {
        self.samples.push((took, is_callee_short));
    }

    /// Processors are short if most calls take twice the usual time. That is what they take while few are under way.
    pub fn end_epoch(&mut self, now: Time, are_few: bool, was_crowded: bool) -> Shortage {
        if self.samples.len() < FEW {
            return Shortage::None;
        }
        let middle = self.samples.len() / 2;
        let median = self.samples.select_nth_unstable(middle).1.0;
        // Few may also be under way because a crowd is held back.
        let is_quiet = are_few && (!was_crowded || now.since(self.usual_at) >= USUAL_AFTER);
        let usual = self.usual.filter(|&usual| !is_quiet && usual < median);
        if usual.is_none() {
            self.usual_at = now;
        }
        let usual = *self.usual.insert(usual.unwrap_or(median));
        let are_most_over = |excess| {
            let is_slow = |&&(took, is_short): &&(_, bool)| is_short && took > 2 * usual + excess;
            self.samples.iter().filter(is_slow).count() >= middle
        };
        let shortage = match (are_most_over(Self::DELAY_MAX), are_most_over(Self::DELAY_MIN)) {
            (true, _) => Shortage::Severe { factor: 1.0, least: FEW as f64 },
            (false, true) => Shortage::Mild,
            (false, false) => Shortage::None,
        };
        self.samples.clear();
        shortage
    }
}

/// Round trips to the guardians, or [pings](super::pings). They show a full network, or processors that many hosts share.
///
/// A queue delays every packet, so only the least delay of an epoch counts, as in CoDel. Uneven links and starved
/// hosts have long delays too, so the usual load is not held back before a *jam*. But a late transaction takes several times
/// the packets of a prompt one, and so keeps the queue up. After a jam the window therefore shrinks until that has gone.
#[derive(Default)]
pub(super) struct RoundTrips {
    /// The latest, without the effect of a single stall. Zero once that is stale.
    pub latest: Duration,
    /// The quickest since `base_began`, and in the [`USUAL_AFTER`] before. So a lasting change becomes usual.
    base: [Option<Duration>; 2],
    base_began: Time,
    last_delay: Duration,
    ended_at: Time,
    /// The least delay of this epoch, and that of the last one which had any.
    standing: Option<Duration>,
    stood: Duration,
    /// A round trip of this epoch has been late enough to warn of a jam, and no prompt one has followed.
    is_rising: bool,
    jammed_until: Time,
    /// In so many of the last epochs, less the others, many peers have answered late.
    lossy_epochs: u32,
    answers_taken_at: Time,
}

impl RoundTrips {
    /// The epoch after a jam. A change of the window takes about so long to show.
    pub const EPOCH: Duration = Duration::from_millis(250);
    /// A delay is a jam once it is as long as a request may wait to begin and still be fresh.
    const JAM: Duration = FRESH;
    /// From half of that on, a queue may be building up, and the host takes on no more than it has been carrying.
    const WARNING: Duration = Duration::from_millis(50);
    /// After a jam, any longer delay is a queue. With 20 ms, proofs came late, and cost packets that kept the network full.
    const TARGET: Duration = Duration::from_millis(10);
    /// A shorter delay may be a queue that stands steady. A longer one, at which peers seem down, is never distance.
    const DISTANCE: Range<Duration> = Duration::from_millis(40)..Duration::from_secs(1);
    /// One slow round trip may be a stall or an outage, so it counts for at most so many times the delay before it.
    const RISE_MAX: u32 = 3;
    /// A queue grows or drains as the window changes. A delay that changes by less than this fraction is distance.
    const STEADY_DIVISOR: u32 = 20;

    pub fn is_jammed(&self, now: Time) -> bool {
        now < self.jammed_until
    }

    /// Whether the latest round trip was late enough to warn of a jam.
    pub fn is_rising(&self) -> bool {
        self.is_rising
    }

    /// `took` is a round trip that has just ended. The one that is under way counts as soon as it is late.
    pub fn note(&mut self, now: Time, took: Option<Duration>, awaited_since: Option<Time>) {
        if let Some(took) = took {
            self.base[0] = Some(self.base[0].map_or(took, |it| it.min(took)));
        }
        let Some(latest) = took.or(awaited_since.map(|at| now.since(at))) else { return };
        let Some(quickest) = self.base.into_iter().flatten().min() else { return };
        if quickest > Self::EPOCH && self.ended_at == Time::default() {
            // The first has none before it to be compared with, and has met a stall.
            self.ended_at = now;
            return;
        }
        let base = quickest.min(latest);
        let delay = (latest - base).min(Self::RISE_MAX * self.last_delay);
        self.is_rising = delay > Self::WARNING || self.is_rising && took.is_none();
        if took.is_some() {
            self.standing = Some(self.standing.map_or(delay, |it| it.min(delay)));
            (self.last_delay, self.latest, self.ended_at) = (latest - base, Duration::ZERO, now);
        } else if delay > Self::JAM {
            self.standing.get_or_insert(delay);
        }
        self.latest = self.latest.max(base + delay);
    }

    /// The delays so far were this host's own.
    pub fn excuse(&mut self) {
        (self.standing, self.jammed_until, self.lossy_epochs) = Default::default();
    }

    /// `take_answers` gives the peers' answers since it was last called.
    pub fn end_epoch(
        &mut self,
        now: Time,
        hosts: u32,
        places: Option<f64>,
        take_answers: impl FnOnce() -> Answers,
    ) -> Shortage {
        self.is_rising = false;
        let silence = now.since(self.ended_at);
        if silence > USUAL_AFTER {
            self.latest = Duration::ZERO;
        }
        // The whole fleet may always have a few under way.
        let least = (FEW / 2) as f64 / f64::from(hosts);
        // A queue that the window can still shorten must not become usual, nor a delay at which peers seem down.
        let may_be_own = self.is_jammed(now) && places.is_some_and(|it| it > least);
        if now.since(self.base_began) >= USUAL_AFTER
            && !may_be_own
            && self.base[0].is_some_and(|it| it < Self::DISTANCE.end)
        {
            (self.base, self.base_began) = ([None, self.base[0]], now);
        }
        if self.drops_packets(now, take_answers) {
            self.jammed_until = now + USUAL_AFTER;
            return Shortage::Severe { factor: 0.0, least };
        }
        let Some(delay) = self.standing.take() else {
            let is_awaited = self.is_jammed(now) && silence < 3 * self.stood;
            return if is_awaited { Shortage::Unknown } else { Shortage::None };
        };
        let change = delay.abs_diff(mem::replace(&mut self.stood, delay));
        if change <= delay / Self::STEADY_DIVISOR && Self::DISTANCE.contains(&delay) {
            return Shortage::None;
        }
        if delay <= if self.is_jammed(now) { Self::TARGET } else { Self::JAM } {
            return Shortage::None;
        }
        self.jammed_until = now + USUAL_AFTER;
        // The delay is in proportion to what is under way. Half of the way is enough, since the next epoch still shows some of it.
        Shortage::Severe { factor: Self::TARGET.div_duration_f64(delay).sqrt(), least }
    }

    /// A network with short queues drops packets instead. Many peers then answer late, again and again.
    /// Dead hosts never answer, and those that return are late only once.
    fn drops_packets(&mut self, now: Time, take_answers: impl FnOnce() -> Answers) -> bool {
        const LATE_ONE_IN: usize = 4;
        const LATE_PEERS_MIN: usize = 6;
        const LOSSY_EPOCHS: u32 = 3;
        if now.since(self.answers_taken_at) < Self::EPOCH {
            return false;
        }
        self.answers_taken_at = now;
        let Answers { all, late, late_peers } = take_answers();
        let is_lossy = late > 1 && late >= all / LATE_ONE_IN;
        self.lossy_epochs = match is_lossy {
            true => LOSSY_EPOCHS.min(self.lossy_epochs + 1),
            false => self.lossy_epochs.saturating_sub(1),
        };
        self.lossy_epochs == LOSSY_EPOCHS && late_peers >= LATE_PEERS_MIN
    }
}
