//! Spreads the aborts of a crowd over several turns, so that the host goes on answering.
//!
//! One lost server can stop tens of thousands of transactions. Their handlers must stop and their deaths must be news
//! at once, and that is quick. The rest of an abort takes longer and can wait: its returns, its force, and the release of its locks.

use std::collections::VecDeque;

use amalgam_wire::TxnId;
use rustc_hash::FxHashSet;

use crate::Time;

/// So many aborts go on between two flushes. Up to half are those that were postponed. Each takes some microseconds.
const ABORTS_PER_TURN: usize = 1024;

#[derive(Default)]
pub(crate) struct Postponed {
    /// How many have gone on since the last flush.
    admitted: usize,
    /// A turn may have several flushes, but only one time.
    resumed_at: Time,
    oldest_first: VecDeque<TxnId>,
    txns: FxHashSet<TxnId>,
}

impl Postponed {
    /// Whether the abort of this transaction may go on now. Otherwise it comes out of [`Self::resume`] later.
    pub fn admit(&mut self, txn: TxnId) -> bool {
        self.admitted += 1;
        if self.admitted > ABORTS_PER_TURN && self.txns.insert(txn) {
            self.oldest_first.push_back(txn);
        }
        self.admitted <= ABORTS_PER_TURN
    }

    /// For each flush. Gives the next few, once in a turn. They will be admitted.
    pub fn resume(&mut self, now: Time) -> Vec<TxnId> {
        self.admitted = 0;
        if self.txns.is_empty() || std::mem::replace(&mut self.resumed_at, now) == now {
            return Vec::new();
        }
        let count = self.txns.len().min(ABORTS_PER_TURN / 2);
        self.oldest_first.drain(..count).inspect(|txn| _ = self.txns.remove(txn)).collect()
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.txns.is_empty()).then_some(Time(self.resumed_at.0 + 1))
    }
}
