//! What the log holds of one branch: its servers' records, and whether they need an end.

use amalgam_wire::{
    TxnId,
    record::{BallotName, Data, Ended, Prepared},
};
use prost::Message;

use crate::{Config, context::TxnContext};

/// The most redo that rides one vote. Ledgers hold it in memory.
const REDO_BYTES_MAX: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Records {
    /// The ledger will keep the transaction open until its end is logged.
    is_open: bool,
    /// A copy of the servers' records, while they are few enough to ride a vote.
    redo: Vec<Data>,
    redo_bytes: usize,
    is_large: bool,
}

impl Records {
    pub fn recovered() -> Self {
        Self { is_open: true, ..Self::default() }
    }

    /// The root's own records precede its decision in the same log, so it `keeps` no copy.
    pub fn push(&mut self, config: &Config, record: &Data, keeps: bool) {
        self.is_open = true;
        self.redo_bytes = self.redo_bytes.saturating_add(record.encoded_len());
        self.is_large |=
            !keeps || self.redo_bytes > REDO_BYTES_MAX.min(config.segment_bytes as usize / 8);
        if self.is_large {
            self.redo = Vec::new();
        } else {
            self.redo.push(record.clone());
        }
    }

    /// All the servers' records, unless they are too many to ride a vote.
    pub fn redo(&self) -> Option<&[Data]> {
        (!self.is_large).then_some(&self.redo)
    }

    pub fn is_empty(&self) -> bool {
        self.redo_bytes == 0
    }

    /// After this a restart finds the transaction in doubt, and keeps these servers closed until its end.
    pub fn log_prepared(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        closed: Vec<String>,
        name: Option<BallotName>,
    ) {
        self.is_open = true;
        let ledger = cx.log.ledger();
        let is_complete = !ledger.has_gap() || planted!("complete-in-a-gap");
        let complete_through = is_complete.then(|| ledger.ballots().last());
        cx.log.append(Prepared { txn, closed, name, complete_through });
    }

    pub fn log_end(&mut self, cx: &mut TxnContext, txn: TxnId, committed: bool) {
        if std::mem::take(&mut self.is_open) {
            cx.log.append(Ended { txn, committed });
        }
    }
}
