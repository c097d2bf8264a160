//! The transactions whose branches here have aborted ahead of their roots.
//!
//! Such a transaction still runs elsewhere, and may call this host again. A second branch would look to the
//! [accounts](super::accounts) like a rollback, and the owner would hear of that instead of the true reason.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::TxnId;
use rustc_hash::FxHashSet;

use crate::Time;

/// By then the root has heard of the abort, or some host is in trouble and a failure is a true reason too.
const KEPT_FOR: Duration = Duration::from_secs(2);
const KEPT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Left {
    txns: FxHashSet<TxnId>,
    oldest_first: VecDeque<(Time, TxnId)>,
}

impl Left {
    pub fn insert(&mut self, now: Time, txn: TxnId) {
        self.expire(now);
        if self.txns.insert(txn) {
            self.oldest_first.push_back((now, txn));
        }
    }

    pub fn contains(&mut self, now: Time, txn: TxnId) -> bool {
        self.expire(now);
        self.txns.contains(&txn)
    }

    fn expire(&mut self, now: Time) {
        while let Some(&(since, txn)) = self.oldest_first.front()
            && (now.since(since) >= KEPT_FOR || self.txns.len() > KEPT_MAX)
        {
            self.oldest_first.pop_front();
            self.txns.remove(&txn);
        }
    }
}
