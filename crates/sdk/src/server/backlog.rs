//! The calls that a server has yet to start.
//!
//! A server that starts every call in turn, however late, never catches up after a burst: each reply
//! comes just too late, and each caller tries again. So calls that have waited too long are turned away.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::TxnId;
use tokio::time::Instant;

/// A shorter queue is served however long it has waited.
const LONG: usize = 16;

pub(super) struct Backlog<T> {
    /// Each with the moment at which it has waited for half of the time that it came with.
    calls: VecDeque<(TxnId, Option<Instant>, T)>,
    last_started: Option<TxnId>,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        Self { calls: VecDeque::new(), last_started: None }
    }

    pub fn push(&mut self, txn: TxnId, timeout_ms: Option<u32>, call: T) {
        let late_at = timeout_ms.map(|ms| Instant::now() + Duration::from_millis(ms.into()) / 2);
        self.calls.push_back((txn, late_at, call));
    }

    /// The oldest call, and whether to turn it away. One that only waits for its own transaction is not.
    pub fn pop(&mut self) -> Option<(T, bool)> {
        let (txn, late_at, call) = self.calls.pop_front()?;
        let is_late = self.calls.len() >= LONG
            && self.last_started != Some(txn)
            && late_at.is_some_and(|at| at < Instant::now());
        if !is_late {
            self.last_started = Some(txn);
        }
        Some((call, is_late))
    }
}
