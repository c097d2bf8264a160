//! The state that all the branches of a host share.

use std::collections::VecDeque;

use amalgam_wire::{Abort, Stamp, TxnId};
use rustc_hash::FxHashMap;

use super::{
    aborted::Aborted,
    causes::not_open,
    clocks::Clocks,
    early::EarlyLocks,
    left::Left,
    participant::{held::HeldCalls, untold::Untold},
    postponed::Postponed,
    proofs::Proofs,
    recovery::inquiries::Inquiries,
};
use crate::{
    SessionId,
    context::{LogHealth, TxnContext},
};

/// What the manager tells the rest of the host.
pub(crate) enum Event {
    /// A root has ended after a long time, with this last owner.
    Slow(Box<amalgam_wire::inspect::Slow>, Option<SessionId>),
    /// A transaction that was born here has aborted. Its locks may go a little later.
    Aborted { txn: TxnId, age: u64, abort: Abort },
    /// A branch has ended here: with an abort, or else it committed or had only read.
    Ended { txn: TxnId, age: u64, abort: Option<Abort> },
}

/// What all the branches of a host use.
#[derive(Default)]
pub(crate) struct Shared {
    pub last_stamp: Stamp,
    /// The transaction of each outstanding call, by the sequence number of its stamp.
    pub calls: FxHashMap<u64, TxnId>,
    pub held: HeldCalls,
    pub proofs: Proofs,
    pub untold: Untold,
    pub left: Left,
    pub postponed: Postponed,
    pub early: EarlyLocks,
    pub clocks: Clocks,
    pub inquiries: Inquiries,
    pub aborted: Aborted,
    pub events: VecDeque<Event>,
}

impl Shared {
    pub fn next_stamp(&mut self) -> Stamp {
        self.last_stamp.sequence += 1;
        self.last_stamp
    }

    /// Whether a record would be proved soon, as far as this host knows.
    pub fn can_log(&self, cx: &TxnContext) -> bool {
        self.last_stamp.term > 0
            && not_open(cx).is_none()
            && cx.log.health() == LogHealth::Fine
            && self.proofs.has_room()
    }
}
