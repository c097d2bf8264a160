//! The benchmark: the standard mix on real processes, and the search for the highest rate.

use anyhow::Result;

use crate::{
    history::History,
    replay::{Options, Summary, replay},
    report::Facts,
    segments::Segments,
    trace::Trace,
    workload::Workload,
};

/// The search ends when a rate that holds and one that does not are within this factor.
const RATE_PRECISION: f64 = 1.1;

/// Below this many a second there are too few transactions for a p99 to mean anything.
const RATE_MIN: f64 = 20.0;

/// Runs this machine's share of `workload`. After an error `history` has all that happened.
pub fn record(workload: &Workload, options: &Options, history: &mut History) -> Result<Summary> {
    let Trace { header, faults, transactions } = match &options.share {
        Some(share) => workload.trace_from(share.0.iter().copied()),
        None => workload.trace(),
    };
    for line in &faults {
        line.check(&header).map_err(|why| anyhow::anyhow!("bad fault: {why}"))?;
    }
    // The convoys take long to drain, which is no part of the load.
    let timed_until_us = workload.convoys_us().map(|during_us| during_us.end);
    let options =
        Options { peak_rate: workload.rate, note_groups: true, timed_until_us, ..options.clone() };
    replay(Trace { header, faults, transactions: transactions.map(Ok) }, &options, history)
}

impl Summary {
    /// What a report needs beside the history.
    pub fn facts(&self, warm_up_us: u64) -> Facts {
        Facts {
            replicas: Some(self.replicas),
            warm_up_us,
            cpu_seconds: self.usage.machine_cpu_seconds,
            socket_writes: self.usage.counter("packets"),
            tcp_segments: self.usage.tcp_segments.as_ref().map(Segments::total),
            detector_messages: self.usage.counter("detector_messages"),
            fsyncs: self.usage.counter("fsyncs"),
            log_bytes: self.usage.counter("log_bytes"),
            hosts: Some(self.hosts),
            convoys_us: None,
        }
    }
}

/// The highest rate that `holds`, found by doubling or halving `first` and then by bisection.
pub fn highest_rate(first: f64, mut holds: impl FnMut(f64) -> Result<bool>) -> Result<Option<f64>> {
    let (mut good, mut bad, mut rate) = (None, None, first);
    loop {
        *(if holds(rate)? { &mut good } else { &mut bad }) = Some(rate);
        rate = match (good, bad) {
            (Some(good), Some(bad)) if bad / good > RATE_PRECISION => (good * bad).sqrt(),
            (Some(good), None) => good * 2.0,
            (None, Some(bad)) if bad / 2.0 >= RATE_MIN => bad / 2.0,
            _ => return Ok(good),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit_from_either_side() {
        let search = |first, limit| highest_rate(first, |rate| Ok(rate <= limit)).unwrap();
        for first in [100.0, 7000.0, 90_000.0] {
            assert!((7000.0 / RATE_PRECISION..=7000.0).contains(&search(first, 7000.0).unwrap()));
        }
        assert_eq!(search(1000.0, 0.0), None);
    }
}
