//! What the log holds of one branch, and the redo that its implicit vote must carry.

use amalgam_wire::{
    TxnId,
    record::{Data, Ended, Prepared, Redo},
};
use prost::Message;

use super::{Shared, proofs::Proof};
use crate::{Config, context::Context};

/// The most redo that rides one vote. Ledgers hold it in memory.
const REDO_BYTES_MAX: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Records {
    /// The ledger will keep the transaction open until its end is logged.
    is_open: bool,
    unprepared: Unprepared,
    /// Of its last Prepared record.
    force: Option<Proof>,
}

/// The servers' records since it last prepared. Even if some force has taken them along, a restart
/// could take them for aborted.
#[derive(Default)]
enum Unprepared {
    #[default]
    None,
    Small {
        records: Vec<Data>,
        bytes: usize,
    },
    Large,
}

impl Records {
    pub fn recovered() -> Self {
        Self { is_open: true, ..Self::default() }
    }

    /// The root's own records precede its decision in the same log, so it `keeps` no copy.
    pub fn push(&mut self, config: &Config, record: &Data, keeps: bool) {
        self.is_open = true;
        let (mut records, bytes) = match std::mem::replace(&mut self.unprepared, Unprepared::Large)
        {
            Unprepared::None if keeps => (Vec::new(), record.encoded_len()),
            Unprepared::Small { records, bytes } => (records, bytes + record.encoded_len()),
            _ => return,
        };
        if bytes <= REDO_BYTES_MAX.min(config.segment_bytes as usize / 8) {
            records.push(record.clone());
            self.unprepared = Unprepared::Small { records, bytes };
        }
    }

    pub fn has_unprepared(&self) -> bool {
        !matches!(self.unprepared, Unprepared::None)
    }

    /// Whether they are too many to ride a vote.
    pub fn is_large(&self) -> bool {
        matches!(self.unprepared, Unprepared::Large)
    }

    /// Whether all that it has prepared is forced.
    pub fn is_settled(&self, cx: &Context) -> bool {
        self.force.is_none_or(|force| force.is_done(cx))
    }

    pub fn redo(&self, cx: &Context, txn: TxnId) -> Option<Redo> {
        let Unprepared::Small { records, .. } = &self.unprepared else { return None };
        let position =
            cx.trust.position(&cx.replicas).expect("it votes this way once it has begun");
        Some(Redo { host: cx.config.host, position, txn, records: records.clone() })
    }

    /// Forces all so far, so that a restart finds them in doubt.
    pub fn prepare(&mut self, cx: &mut Context, shared: &mut Shared, txn: TxnId) -> Proof {
        self.log_prepared(cx, txn, Vec::new());
        self.unprepared = Unprepared::None;
        if planted!("vote-before-large-redo-is-forced") {
            return shared.proofs.force(cx, txn);
        }
        *self.force.insert(shared.proofs.force(cx, txn))
    }

    /// Says nothing if a restart would have nothing to do.
    pub fn log_prepared(&mut self, cx: &mut Context, txn: TxnId, closed: Vec<String>) {
        self.is_open |= !closed.is_empty();
        if self.is_open {
            cx.replicas.write(Prepared { txn, closed }.into());
        }
    }

    pub fn log_end(&self, cx: &mut Context, txn: TxnId, committed: bool) {
        if self.is_open {
            cx.replicas.write(Ended { txn, committed }.into());
        }
    }
}
