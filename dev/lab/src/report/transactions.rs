//! Attempts, put together again as the transactions that they were tries of.

use rayon::prelude::*;

use super::NEVER;
use crate::history::{Attempt, History, Op, Reason};

/// All tries of one transaction, in order. There is at least one.
pub struct Transaction<'a> {
    pub tries: &'a [&'a Attempt],
}

impl Transaction<'_> {
    pub fn last(&self) -> &Attempt {
        self.tries[self.tries.len() - 1]
    }

    pub fn ops(&self) -> impl Iterator<Item = &Op> {
        self.tries.iter().flat_map(|it| &it.ops)
    }

    pub fn due_us(&self) -> u64 {
        self.last().due_us
    }

    pub fn is_committed(&self) -> bool {
        self.last().committed_us().is_some()
    }

    /// From due to committed, unless the trace itself asked for an abort.
    pub fn latency_us(&self) -> Option<u64> {
        match self.last().committed_us() {
            Some(committed_us) => Some(committed_us.saturating_sub(self.due_us())),
            None => (self.last().reason != Some(Reason::Requested)).then_some(NEVER),
        }
    }

    pub fn commit_call_us(&self) -> Option<u64> {
        Some(self.last().committed_us()?.saturating_sub(self.last().commit_us?))
    }
}

pub fn sorted_attempts(history: &History) -> Vec<&Attempt> {
    let mut attempts: Vec<_> = history.attempts.iter().collect();
    attempts.par_sort_unstable_by_key(|attempt| attempt.name());
    attempts
}

pub fn group<'a>(sorted: &'a [&'a Attempt]) -> Vec<Transaction<'a>> {
    sorted.chunk_by(|one, other| one.id == other.id).map(|tries| Transaction { tries }).collect()
}
