//! When the records that need proofs leave for the guardians.
//!
//! Each entry costs four packets. Calls of one transaction often come to a host together, and their replies follow
//! each other closely. Their caller most likely waits for all of them, so the first waits a moment for the others,
//! and all share one entry. At the root, the records of its calls wait for its local replies in the same way.
//!
//! Nor does anybody wait for the root's records while its calls to other hosts are under way. A return takes one and a
//! half round trips with its proof, besides the server's time, and the root's own proof only one. So those records wait
//! for up to two thirds of a round trip, and on a busy host most of them share an entry that had to leave anyway.
//!
//! While its links are [paced](crate::peers), a host's guardians tell only itself that they have an entry, and not each
//! caller. It sends the returns once they are proved. That takes half a round trip more, and saves three packets of each.
//! It always does so for a caller that is a [straggler](crate::stragglers). A straggler itself does not, since that would
//! take one more of its own slow turns.
//!
//! A *contended* transaction saves no packets, since others wait for as long as it does. That is a retry, or one that has
//! waited for a lock or has been waited for. On a full network it waits for packets most of all, and so saves them too.

use std::time::Duration;

use amalgam_wire::{HostId, Marks, TxnId, peer::Message};

use super::table::Table;
use crate::{
    Time,
    context::TxnContext,
    replica::{Haste, Pace},
};

/// The wait is at most so many times [`crate::Config::force_pace`].
const PACES_MAX: u32 = 4;

const CONTENDED: Marks = Marks::WAITED.union(Marks::BLOCKER).union(Marks::RETRY);

/// A root's records wait no longer than this. A host that has no other entry meanwhile has packets to spare.
const SLACK_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Batching {
    /// The transactions that have such records in the batch that is being gathered, and since when.
    txns: Vec<(TxnId, Time)>,
    send_at: Option<Time>,
}

impl Batching {
    pub fn note_record(&mut self, now: Time, txn: TxnId) {
        if self.txns.last().is_none_or(|&(last, _)| last != txn) {
            self.txns.push((txn, now));
        }
    }

    /// `round_trip` is about the least that this host's own proofs take.
    pub fn flush(&mut self, cx: &mut TxnContext, table: &Table, round_trip: Duration) {
        if self.txns.is_empty() {
            return;
        }
        let wait: Duration = cx.config.force_pace * PACES_MAX;
        // A timer costs more than so short a wait could save.
        let slack = Some(SLACK_MAX.min(round_trip * 2 / 3)).filter(|&it| it > cx.config.force_pace);
        let send_at = |&(txn, since): &(TxnId, Time)| {
            let branch = table.get(txn)?;
            let for_replies = branch.expects_reply(cx.now, wait).then(|| since + wait);
            for_replies.max(slack.and_then(|slack| Some(branch.awaits_peers_since()? + slack)))
        };
        let is_gathering = cx.log.has_unsent_proofs();
        self.send_at = self.txns.iter().map(send_at).min().flatten();
        self.send_at.take_if(|at| *at <= cx.now || !is_gathering);
        if self.send_at.is_none() {
            cx.log.send_proofs();
            self.txns.clear();
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.send_at
    }
}

/// Whether this return or vote is to wait until its own host has the proof.
pub(super) fn is_proved_first(cx: &TxnContext, to: HostId, message: &Message) -> bool {
    if cx.log.lags().pace(cx.now, to) > Pace::Even {
        return true;
    } else if cx.stragglers.is_one(cx.now) {
        return false;
    }
    cx.peers.pacing.is_on() && !matches!(message, Message::Return(it) if passes(cx, it.marks))
}

/// The transaction has just asked for a proof or a force.
pub(super) fn hurry_if_contended(cx: &mut TxnContext, txn: TxnId) {
    if passes(cx, cx.marks.of(txn)) {
        let is_to_all = has_packets_to_spare(cx) && !cx.peers.pacing.is_on();
        cx.log.hurry(if is_to_all { Haste::ToAll } else { Haste::AtOnce });
    }
}

/// Whether more packets would free a hot lock sooner. Where cores or the network are full, they slow everything.
/// After a jam most work is contended, and its packets would take the processor time that the backlog needs.
pub(super) fn has_packets_to_spare(cx: &TxnContext) -> bool {
    cx.strain.has_spare_cpu() && !cx.strain.is_backlog_limited && !cx.peers.pacing.is_full()
}

fn passes(cx: &TxnContext, marks: Option<u32>) -> bool {
    Marks::from(marks).intersects(CONTENDED) && !cx.peers.pacing.is_full()
}
