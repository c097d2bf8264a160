//! Where a transaction's time goes, as its root sees it.

use std::time::Duration;

use amalgam_wire::inspect::Slow;

use crate::Time;

/// A transaction is slow if it ends this long after its first try asked to begin.
const SLOW: Duration = Duration::from_millis(100);

/// What a root waits for.
#[derive(Clone, Copy)]
pub(crate) enum Awaited {
    Owner,
    Calls,
    Votes,
    End,
}

pub(crate) struct Timing {
    awaited: Awaited,
    since: Time,
    /// By [`Awaited`].
    spent_us: [u64; 4],
}

impl Timing {
    pub fn new(now: Time) -> Self {
        Self { awaited: Awaited::Owner, since: now, spent_us: [0; 4] }
    }

    /// From now on it waits for this.
    pub fn note(&mut self, now: Time, next: Awaited) {
        self.spent_us[self.awaited as usize] += now.0.saturating_sub(self.since.0);
        (self.awaited, self.since) = (next, now);
    }

    /// The times of a root that has just ended, if it is slow. Its first try began at `began_at`.
    pub fn if_slow(&self, began_at: Time, arrived_at: Time) -> Option<Slow> {
        let [owner_ms, calls_ms, votes_ms, end_ms] = self.spent_us.map(|us| us / 1000);
        (self.since.since(began_at) >= SLOW).then(|| Slow {
            total_ms: self.since.millis_since(began_at),
            before_ms: arrived_at.millis_since(began_at),
            owner_ms,
            calls_ms,
            votes_ms,
            end_ms,
            ..Slow::default()
        })
    }

    /// When the owner asked to commit, or the transaction failed.
    pub fn work_ended_at(&self) -> Time {
        let [_, _, votes_us, end_us] = self.spent_us;
        Time(self.since.0.saturating_sub(votes_us + end_us))
    }
}
