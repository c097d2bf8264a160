//! The run in equal steps.

use serde::Serialize;

use super::{Latency, transactions::Transaction};
use crate::history::Outcome;

/// More steps than this would be too narrow to see, and too thin for a p99.
const INTERVALS_MAX: u64 = 150;
const WIDTH_US_MIN: u64 = 100_000;

/// One step of the run.
#[derive(Clone, Debug, Serialize)]
pub struct Interval {
    /// When it starts.
    pub from_us: u64,
    /// How long it is.
    pub for_us: u64,
    /// Of the transactions that were due in it.
    pub latency: Latency,
    /// How many transactions were due in it.
    pub due: u64,
    /// How many commits were acknowledged in it.
    pub commits: u64,
    /// How many aborts were heard in it.
    pub aborts: u64,
}

/// The steps until the last transaction was due.
pub fn intervals(all: &[Transaction]) -> Vec<Interval> {
    let Some(last_us) = all.iter().map(Transaction::due_us).max() else { return Vec::new() };
    let for_us = round_up(last_us.div_ceil(INTERVALS_MAX).max(WIDTH_US_MIN));
    let step = |at_us: u64| (at_us / for_us) as usize;
    let empty = |n| {
        let latency = Latency::default();
        Interval { from_us: n as u64 * for_us, for_us, latency, due: 0, commits: 0, aborts: 0 }
    };
    let mut intervals: Vec<_> = (0..=step(last_us)).map(empty).collect();
    let mut waits = vec![Vec::new(); intervals.len()];
    for transaction in all {
        intervals[step(transaction.due_us())].due += 1;
        waits[step(transaction.due_us())].extend(transaction.latency_us());
        for (outcome, at_us) in transaction.tries.iter().filter_map(|attempt| attempt.decided()) {
            match (intervals.get_mut(step(at_us)), outcome) {
                (Some(interval), Outcome::Committed) => interval.commits += 1,
                (Some(interval), _) => interval.aborts += 1,
                (None, _) => {}
            }
        }
    }
    for (interval, waits) in intervals.iter_mut().zip(waits) {
        interval.latency = waits.into_iter().collect();
    }
    intervals
}

/// The least of 1, 2, 5, 10, 20, 50 and so on that is not below `number`.
pub fn round_up(number: u64) -> u64 {
    let power = 10_u64.pow(number.max(1).ilog10());
    let steps = [1, 2, 5, 10].map(|factor| power.saturating_mul(factor));
    steps.into_iter().find(|&step| step >= number).unwrap_or(number)
}
