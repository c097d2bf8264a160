//! When the records that need proofs leave for the guardians.
//!
//! Each entry costs four packets. Calls of one transaction often come to a host together, and their replies follow
//! each other closely. Their caller most likely waits for all of them, so the first waits a moment for the others,
//! and all share one entry. At the root, the records of its calls wait for its local replies in the same way.
//!
//! When packets queue, it is quicker to send fewer. A host whose round trips have grown is *congested*. It spaces its
//! entries out, so that more records share each. Its guardians then tell only itself that they have an entry, and not
//! each caller, and it sends the returns once they are proved. That takes half a round trip more, and a third fewer packets.

use std::time::Duration;

use amalgam_wire::{TxnId, peer::Message};

use super::table::Table;
use crate::{Time, context::TxnContext};

/// The wait is at most so many times [`crate::Config::force_pace`].
const PACES_MAX: u32 = 4;

/// A congested host's entries are as far apart as its packets are delayed, up to this.
const SPACING_MAX: Duration = Duration::from_millis(8);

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

    pub fn flush(&mut self, cx: &mut TxnContext, table: &Table) {
        let spacing = is_congested(cx).then(|| cx.strain.queueing.min(SPACING_MAX));
        cx.log.space_entries(spacing.unwrap_or_default());
        if self.txns.is_empty() {
            return;
        }
        let wait: Duration = cx.config.force_pace * PACES_MAX;
        let is_due = *self.send_at.get_or_insert(cx.now + wait) <= cx.now;
        let expects_reply =
            |&txn: &TxnId| table.get(txn).is_some_and(|it| it.expects_reply(cx.now, wait));
        if is_due || !self.txns.iter().all(expects_reply) {
            cx.log.send_proofs();
            self.txns.clear();
            self.send_at = None;
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.send_at
    }
}

/// Whether this return or vote is to wait until its own host has the proof.
pub(super) fn is_proved_first(cx: &TxnContext, _: &Message) -> bool {
    is_congested(cx)
}

/// Its round trips take 2 ms longer than the quickest, on average.
fn is_congested(cx: &TxnContext) -> bool {
    cx.strain.queueing > Duration::from_millis(2)
}
