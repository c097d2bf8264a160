//! What became of the waits and cycles that a workload built on purpose.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use super::Latency;
use crate::{
    history::{Attempt, History, Op, Reason},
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
    /// Cycles that closed, and that some other abort broke. The checker holds these to 3 s too.
    pub without_victim: usize,
    /// Cycles whose members never all waited at once, as when one began late or was refused.
    pub never_closed: usize,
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
        let closed = Vec::from_iter(cycles.values().filter_map(|it| Some((it, closed_us(it)?))));
        let broken_after_us = |&(members, closed_us): &(&Vec<&Attempt>, u64)| {
            Some(members.iter().find(is_victim)?.end_us.saturating_sub(closed_us))
        };
        let broken_after: Latency = closed.iter().filter_map(broken_after_us).collect();
        let without_victim = closed.len() - broken_after.count as usize;
        let victims = cycles.values().flatten().filter(is_victim).count();
        let never_closed = cycles.len() - closed.len();
        Self { waits, aborted, broken_after, victims, without_victim, never_closed }
    }
}

/// When every member had asked for the cell that the next one held, if all did so at one time.
fn closed_us(members: &[&Attempt]) -> Option<u64> {
    let holds = |attempt: &&Attempt, wanted: &Op| {
        attempt
            .ops
            .first()
            .is_some_and(|held| held.done_us.is_some() && held.cell() == wanted.cell())
    };
    let (mut from_us, mut until_us) = (0, u64::MAX);
    for member in members {
        let wanted = member.ops.get(1)?;
        members.iter().find(|other| holds(other, wanted))?;
        from_us = from_us.max(wanted.sent_us);
        until_us = until_us.min(member.over_us(wanted));
    }
    (from_us <= until_us).then_some(from_us)
}
