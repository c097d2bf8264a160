//! A history: what was sent to a cluster, and what came back.
//!
//! On disk it is JSON lines: the trace's header, then attempts, faults and final cells in any
//! order. It knows nothing of how the system is built, so one checker judges Amalgam, its simulator
//! and its peer. Times are microseconds since the run began.

mod attempt;
mod cell;
mod file;
mod run;

use anyhow::Context;
pub use attempt::{Attempt, AttemptId, Op, OpKind, Outcome, Reason, Txn};
pub use cell::{Cell, CellId, Final, Key};
use rayon::slice::ParallelSliceMut;
pub use run::{Fault, FaultKind, Header, Service, State};
use rustc_hash::FxHashMap;

/// Everything that was recorded in one run.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    /// The header of the trace that was run.
    pub header: Header,
    /// Every try of every transaction, in any order.
    pub attempts: Vec<Attempt>,
    /// The faults, with the times at which they really were applied and healed.
    pub faults: Vec<Fault>,
    /// What each cell that anybody tried to write held once the cluster was quiet.
    pub finals: Vec<Final>,
}

impl History {
    /// A history in which nothing has happened yet.
    pub fn new(header: Header) -> Self {
        Self { header, attempts: Vec::new(), faults: Vec::new(), finals: Vec::new() }
    }

    /// Joins what the machines of one run recorded. The parts are taken one at a time, since all
    /// together may fill most of the memory.
    pub fn merge(parts: impl IntoIterator<Item = anyhow::Result<Self>>) -> anyhow::Result<Self> {
        let mut parts = parts.into_iter().peekable();
        let mut whole = parts.next().context("no history was given")??;
        if parts.peek().is_none() {
            return Ok(whole);
        }
        for (number, part) in (2..).zip(parts) {
            whole.append(part?).with_context(|| format!("history {number}"))?;
        }
        // Each machine reads the cells that its own attempts wrote, so the hot ones come twice.
        whole.finals.par_sort_unstable_by(|a, b| a.cell.cmp(&b.cell));
        whole.finals.dedup();
        whole.finals.shrink_to_fit();
        whole.name_cycles();
        Ok(whole)
    }

    fn append(&mut self, other: Self) -> anyhow::Result<()> {
        let (ours, theirs) = (&mut self.header, other.header);
        anyhow::ensure!(
            (&ours.name, ours.hosts, &ours.services)
                == (&theirs.name, theirs.hosts, &theirs.services),
            "the headers differ, so these are not histories of one run"
        );
        ours.clock_error_us = ours.clock_error_us.max(theirs.clock_error_us);
        self.attempts.extend(other.attempts);
        self.finals.extend(other.finals);
        for fault in other.faults {
            if !self.faults.contains(&fault) {
                self.faults.push(fault);
            }
        }
        Ok(())
    }

    /// Names the members of cycles that span the machines.
    fn name_cycles(&mut self) {
        let members = self.attempts.iter().flat_map(|attempt| &attempt.cycle_txns);
        let mut names: FxHashMap<Txn, Option<AttemptId>> =
            members.map(|&txn| (txn, None)).collect();
        for attempt in &self.attempts {
            if let Some(name) = attempt.txn.and_then(|txn| names.get_mut(&txn)) {
                *name = Some(attempt.name());
            }
        }
        self.attempts.iter_mut().for_each(|attempt| attempt.name_cycle(|txn| names[txn]));
    }
}

fn is_false(flag: &bool) -> bool {
    !flag
}
