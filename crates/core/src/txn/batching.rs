//! When the records that need proofs leave for the guardians.
//!
//! Each entry costs four packets. Calls of one transaction often come to a host together, and their replies follow
//! each other closely. Their caller most likely waits for all of them, so the first waits a moment for the others,
//! and all share one entry. At the root, the records of its calls wait for its local replies in the same way.

use std::time::Duration;

use amalgam_wire::TxnId;

use super::table::Table;
use crate::{Time, context::Context};

/// The wait is at most so many times [`crate::Config::force_pace`].
const PACES_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Batching {
    /// The transactions that have such records in the batch that is being gathered.
    txns: Vec<TxnId>,
    send_at: Option<Time>,
}

impl Batching {
    pub fn note_record(&mut self, txn: TxnId) {
        if self.txns.last() != Some(&txn) {
            self.txns.push(txn);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, table: &Table) {
        if self.txns.is_empty() {
            return;
        }
        let wait: Duration = cx.config.force_pace * PACES_MAX;
        let is_due = *self.send_at.get_or_insert(cx.now + wait) <= cx.now;
        let expects_reply =
            |&txn: &TxnId| table.get(txn).is_some_and(|it| it.calls().expect_reply(cx.now, wait));
        if is_due || !self.txns.iter().all(expects_reply) {
            cx.replicas.send_proofs();
            self.txns.clear();
            self.send_at = None;
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.send_at
    }
}
