//! What became of the waits and cycles that a workload built on purpose.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use super::Latency;
use crate::{
    history::{Attempt, History, Reason},
    workload::Part,
};

/// The convoys and the cycles of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Convoys {
    /// Waits that stood from the first cycle to the end of the load.
    pub waits: usize,
    /// Members of convoys that did not commit.
    pub aborted: usize,
    /// For each cycle with a victim, from its closing request until the victim's owner was told.
    pub broken_after: Latency,
    /// Of those cycles.
    pub victims: usize,
    /// Cycles that never closed, or that some other abort broke. The checker holds these to 3 s too.
    pub without_victim: usize,
}

impl Convoys {
    pub(super) fn new(history: &History, during_us: &Range<u64>) -> Self {
        let (mut waits, mut aborted, mut cycles) = (0, 0, BTreeMap::<_, Vec<_>>::new());
        for attempt in &history.attempts {
            match Part::of(attempt.id) {
                Part::Mix => {}
                Part::Cycle(cycle) => cycles.entry(cycle).or_default().push(attempt),
                Part::Convoy => {
                    let early = attempt.ops.iter().filter(|op| op.sent_us <= during_us.start);
                    waits += early.filter(|op| attempt.over_us(op) >= during_us.end).count();
                    aborted += usize::from(attempt.committed_us().is_none());
                }
            }
        }
        let is_victim = |attempt: &&&Attempt| attempt.reason == Some(Reason::Deadlock);
        let broken_after_us = |members: &Vec<&Attempt>| {
            let closed_us = members.iter().flat_map(|it| &it.ops).map(|op| op.sent_us).max()?;
            Some(members.iter().find(is_victim)?.end_us.saturating_sub(closed_us))
        };
        let broken_after: Latency = cycles.values().filter_map(broken_after_us).collect();
        let without_victim = cycles.len() - broken_after.count as usize;
        let victims = cycles.values().flatten().filter(is_victim).count();
        Self { waits, aborted, broken_after, victims, without_victim }
    }
}
