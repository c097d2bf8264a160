//! How long a service with standbys is away when its host fails or when it is moved, measured with a trace.
//!
//! The service is filled first. Then, beside the standard mix, *probes* from another host update it at a steady
//! rate, each under a key of its own. The longest gap between their commits is the time that it was away.

use compact_str::format_compact;

use crate::{
    history::{Attempt, Fault, FaultKind, History},
    trace::{Op, Step, Trace, Transaction},
    workload::Workload,
};

const FILLER_BYTES: u32 = 100_000;
/// That makes 10 MB a second.
const FILLER_GAP_US: u64 = 10_000;
/// From the last filler to the fault.
const CALM_US: u64 = 2_000_000;
const PROBE_GAP_US: usize = 5_000;
/// Host 0 runs the service, and hosts 1 and 2 stand by.
const CLIENT: u16 = 3;

/// Above every id of the standard mix.
const FILLER_ID_FIRST: u64 = 1 << 48;
const PROBE_ID_FIRST: u64 = 2 << 48;

/// The standard mix, with a service of this size whose host has a fault for so long. It needs four hosts.
pub fn trace(workload: &Workload, megabytes: u32, kind: FaultKind, for_us: u64) -> Trace {
    let fillers = u64::from(megabytes) * 1_000_000 / u64::from(FILLER_BYTES);
    let at_us = fillers * FILLER_GAP_US + CALM_US;
    let hosts = vec![u16::from(matches!(kind, FaultKind::Move { .. }))];
    let faults = vec![Fault { kind, at_us, hosts, for_us: Some(for_us) }];
    let end_us = at_us + for_us + CALM_US;
    let workload =
        Workload { faults, standbys: 2, seconds: end_us as f64 / 1e6, ..workload.clone() };
    let add = |id, at_us, bytes| {
        let op = Op { key: format_compact!("f{id}"), delta: Some(1), bytes, ..Op::default() };
        Transaction {
            retries: workload.retries,
            ..Transaction::new(id, at_us, CLIENT, vec![Step::Op(op)])
        }
    };
    let fillers =
        (0..fillers).map(|nth| add(FILLER_ID_FIRST + nth, nth * FILLER_GAP_US, FILLER_BYTES));
    let probes = (at_us - CALM_US / 2..end_us).step_by(PROBE_GAP_US);
    let mut trace = workload.trace().collect();
    trace.transactions.extend(fillers.chain(probes.map(|us| add(PROBE_ID_FIRST + us, us, 0))));
    trace.transactions.sort_by_key(|transaction| transaction.at_us);
    trace
}

/// In the history of a [`trace`], the longest time without a probe's commit that ends after the fault began.
pub fn gap_us(history: &History) -> Option<u64> {
    let at_us = history.faults.first()?.at_us;
    let probes = history.attempts.iter().filter(|it| it.id >= PROBE_ID_FIRST);
    let end_us = probes.clone().map(|it| it.due_us).max()?;
    let mut commits = Vec::from_iter(probes.filter_map(Attempt::committed_us));
    commits.sort_unstable();
    commits.last().filter(|&&us| us > end_us)?;
    let gaps = commits.windows(2).filter(|it| it[0] <= end_us && it[1] > at_us);
    gaps.map(|it| it[1] - it[0]).max()
}

/// How many transactions never committed, whatever they needed.
pub fn failed_for_good(history: &History) -> usize {
    let count = |is_meant: fn(&&Attempt) -> bool| history.attempts.iter().filter(is_meant).count();
    count(|it| it.try_index == 0) - count(|it| it.committed_us().is_some())
}
