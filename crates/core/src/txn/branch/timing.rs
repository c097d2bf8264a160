//! Where a transaction's time goes, as its root sees it.

use std::time::Duration;

use amalgam_wire::inspect::Slow;

use super::{Branch, State};
use crate::Time;

/// A transaction is slow if it ends this long after its first try asked to begin.
const SLOW: Duration = Duration::from_millis(100);

/// What a root waits for.
#[derive(Clone, Copy)]
enum Awaited {
    Owner,
    Calls,
    Votes,
    End,
}

pub(super) struct Timing {
    awaited: Awaited,
    since: Time,
    /// By [`Awaited`].
    spent_us: [u64; 4],
}

impl Timing {
    pub fn new(now: Time) -> Self {
        Self { awaited: Awaited::Owner, since: now, spent_us: [0; 4] }
    }

    /// When the owner asked to commit, or the transaction failed.
    pub fn work_ended_at(&self) -> Time {
        let [_, _, votes_us, end_us] = self.spent_us;
        Time(self.since.0.saturating_sub(votes_us + end_us))
    }
}

impl Branch {
    /// To be called after each step.
    pub fn note_time(&mut self, now: Time) {
        let next = match self.state {
            State::Working | State::Preparing if self.is_late => Awaited::Votes,
            State::Working if self.calls.is_empty() && self.unproved.is_empty() => Awaited::Owner,
            State::Working => Awaited::Calls,
            _ => Awaited::End,
        };
        let Timing { awaited, since, spent_us } = &mut self.timing;
        spent_us[*awaited as usize] += now.0.saturating_sub(since.0);
        (*awaited, *since) = (next, now);
    }

    /// For a root that has just ended, and has taken long.
    pub fn describe_if_slow(&self) -> Option<Slow> {
        let now = self.timing.since;
        let [owner_ms, calls_ms, votes_ms, end_ms] = self.timing.spent_us.map(|us| us / 1000);
        (self.is_root() && now.since(self.began_at()) >= SLOW).then(|| Slow {
            txn: self.txn,
            total_ms: now.millis_since(self.began_at()),
            before_ms: self.arrived_at.millis_since(self.began_at()),
            owner_ms,
            calls_ms,
            votes_ms,
            end_ms,
            called_hosts: self.callees_so_far().collect(),
            abort: self.end().flatten().map(ToString::to_string),
            label: self.observed.label(),
            ..Slow::default()
        })
    }
}
