//! The *cutoff* of a host that cannot keep up.
//!
//! A turn takes all input that has gathered, so a host that gets more work than it can do has ever longer turns. Each
//! transaction that needs it then holds its locks on other hosts for several of those. So only transactions that began
//! before its cutoff may call such a host. The others wait at their birth hosts, where they hold nothing.
//!
//! A stall makes one turn long, and the host then catches up. So only a queue that *stands* counts, as in CoDel: the
//! shortest of the last few turns. The cutoff moves on more slowly than time while that is over its target, and faster
//! while it is under. It ends as soon as it has caught up with the present.
//!
//! After an outage the retries of all that needed the host come as a *herd*, and would pass a cutoff that began at the
//! present. So it then begins at twice their mean age, which is about when the outage did.

use std::time::Duration;

use crate::Time;

/// The queue that stands is the shortest of so many turns.
const TURNS: usize = 3;
/// A transaction takes five to eight turns, and most are longer than the shortest.
const TARGET: Duration = Duration::from_millis(30);
/// With fewer transactions under way, it is not they that make the turns long.
const FEW: usize = 16;
/// The age of a herd is over about so many calls, each of which counts for no more than that.
const HERD_CALLS: u32 = 32;
const HERD_AGE_MAX: Duration = Duration::from_secs(30);
/// The queue must be over its target for so long before there is a cutoff.
const ONSET: Duration = Duration::from_millis(300);
/// A host that has lately had a cutoff gets the next without that wait.
const MEMORY: Duration = Duration::from_secs(2);
/// The cutoff moves between these multiples of the speed of time. The second grows by one in each [`STEP_MAX`] for
/// which the host has had room, so that a long backlog soon ends once the host has recovered.
const SPEED_MIN: f64 = 0.1;
const SPEED_MAX: f64 = 2.0;
/// A longer turn moves it no further, so a stall holds it still.
const STEP_MAX: Duration = Duration::from_millis(100);
/// It begins and ends this far ahead of the present, which is about the time in which all hosts hear of it.
const LEAD: Duration = Duration::from_millis(50);
/// A host that has a cutoff takes a turn at least this often. That must not pass for a queue.
const TICK: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Cutoff {
    /// None while the host keeps up.
    pub at: Option<Time>,
    turns: [Duration; TURNS],
    turn_at: Time,
    /// The last turns in which the queue was over and under its target, and in which there was a cutoff.
    over_at: Time,
    under_at: Time,
    used_at: Option<Time>,
    /// Soon after an outage: for how long the transactions of the last calls have been trying, on average.
    herd_age: Duration,
    herd_until: Time,
}

impl Cutoff {
    /// A turn ends, with so many transactions under way. `may_begin` says that the host is alone with its lag.
    pub fn note_turn(&mut self, now: Time, transactions: usize, may_begin: bool) {
        let turn = now.since(std::mem::replace(&mut self.turn_at, now));
        self.turns.rotate_left(1);
        self.turns[TURNS - 1] = turn;
        let queue = if transactions < FEW { Duration::ZERO } else { self.queue() };
        *(if queue > TARGET { &mut self.over_at } else { &mut self.under_at }) = now;
        let Some(at) = self.at else {
            let onset = if self.was_used_within(now, MEMORY) || self.herd_age > ONSET {
                TICK
            } else {
                ONSET
            };
            let start = Time((now + LEAD).0.saturating_sub(2 * self.herd_age.as_micros() as u64));
            self.at = (may_begin && now.since(self.under_at) >= onset).then_some(start);
            return;
        };
        let most = SPEED_MAX + now.since(self.over_at).div_duration_f64(STEP_MAX);
        let speed = TARGET.div_duration_f64(queue).powi(2).clamp(SPEED_MIN, most);
        self.at = Some(at + turn.min(STEP_MAX).mul_f64(speed)).filter(|&it| it < now + LEAD);
        self.used_at = Some(now);
    }

    /// The host takes no calls at this moment.
    pub fn note_closed(&mut self, now: Time) {
        self.herd_until = now + MEMORY;
    }

    /// A call has come. `tried_for` is zero for a first try.
    pub fn note_call(&mut self, now: Time, tried_for: Duration) {
        self.herd_age = match now < self.herd_until {
            true => (self.herd_age * (HERD_CALLS - 1) + tried_for.min(HERD_AGE_MAX)) / HERD_CALLS,
            false => Duration::ZERO,
        };
    }

    fn queue(&self) -> Duration {
        self.turns.into_iter().min().unwrap_or_default()
    }

    pub fn was_used_within(&self, now: Time, span: Duration) -> bool {
        self.at.is_some() || self.used_at.is_some_and(|at| now.since(at) < span)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.at.map(|_| self.turn_at + TICK)
    }
}
