//! The latest calls or waits that took long, for `amalgam slow`.

use std::{collections::VecDeque, time::Duration};

use crate::{TxnId, inspect::Delay};

const KEPT: usize = 1024;

/// Keeps those of each power of ten apart, so that many short ones do not push out a long one.
#[derive(Default)]
pub struct Delays([VecDeque<Delay>; 3]);

impl Delays {
    /// Anything shorter is not worth noting.
    pub const SHORTEST: Duration = Duration::from_millis(10);

    /// Forgets the oldest of its length, if it has no room.
    pub fn note(&mut self, delay: Delay) {
        let kept = &mut self.0[delay.took_ms.clamp(10, 1000).ilog10() as usize - 1];
        if kept.len() == KEPT {
            kept.pop_front();
        }
        kept.push_back(delay);
    }

    /// The longest of each of these transactions that has any.
    pub fn longest_of(&self, txns: &[TxnId]) -> Vec<Delay> {
        let longest = |&txn: &TxnId| {
            self.0.iter().flatten().filter(|it| it.txn == txn).max_by_key(|it| it.took_ms).cloned()
        };
        txns.iter().filter_map(longest).collect()
    }
}
