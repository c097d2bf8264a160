//! The transactions whose branches here have aborted ahead of their roots.
//!
//! Such a transaction still runs elsewhere, and may call this host again. A second branch would look to the
//! [accounts](super::calls::accounts) like a rollback, and the owner would hear of that instead of the true reason.
//! Its Prepare may come too, and is answered with the cause.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{Abort, TxnId};
use rustc_hash::FxHashMap;

use crate::Time;

/// By then the root has heard of the abort, or some host is in trouble and a failure is a true reason too.
const KEPT_FOR: Duration = Duration::from_secs(2);
const KEPT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Left {
    txns: FxHashMap<TxnId, Abort>,
    oldest_first: VecDeque<(Time, TxnId)>,
}

impl Left {
    pub fn insert(&mut self, now: Time, txn: TxnId, cause: Abort) {
        self.expire(now);
        if self.txns.insert(txn, cause).is_none() {
            self.oldest_first.push_back((now, txn));
        }
    }

    pub fn cause(&mut self, now: Time, txn: TxnId) -> Option<&Abort> {
        self.expire(now);
        self.txns.get(&txn)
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
