//! How soon a host that was started again served.

use super::{Latency, NEVER};
use crate::history::History;

/// For each start of a host's daemon under load, the time until a recoverable service there answered a
/// call. That waits for the gate, an election, the fence and the service's own recovery.
pub(super) fn times(history: &History, load_end_us: u64) -> Latency {
    let mut starts = vec![Vec::new(); history.header.hosts.into()];
    let kills = history.faults.iter().filter(|it| it.kind.kills_manager());
    for fault in kills.filter(|it| it.until_us() < load_end_us) {
        for &host in &fault.hosts {
            starts[usize::from(host)].push((fault.until_us(), NEVER));
        }
    }
    let ops = history.attempts.iter().flat_map(|attempt| &attempt.ops);
    for op in ops.filter(|op| !history.header.is_volatile(op.service)) {
        for (start_us, took_us) in &mut starts[usize::from(op.host)] {
            let since_start_us = op.done_us.and_then(|done_us| done_us.checked_sub(*start_us));
            *took_us = since_start_us.unwrap_or(NEVER).min(*took_us);
        }
    }
    starts.into_iter().flatten().map(|(_, took_us)| took_us).collect()
}
