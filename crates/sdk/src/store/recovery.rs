//! Rebuilds a store from its records, in one pass.
//!
//! Redo is applied in the order of the log, which for any one key is the order of commit, since a
//! writer holds its lock from before its redo until its end. A chunk may be older than redo that
//! precedes it in the log, so it only fills in keys that no committed redo has touched.

use std::collections::{BTreeMap, HashSet};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, LogRecord},
};
use bytes::Bytes;

use super::{Values, Writes, batch::split_entry};
use crate::{Error, Result};

pub(super) struct Recovery {
    pub values: Values,
    pub in_doubt: BTreeMap<TxnId, InDoubt>,
    pub next: Lsn,
    /// Fetched, and not yet replayed.
    pub backlog: Vec<LogRecord>,
    pub checkpoint_wanted: bool,
    deleted: HashSet<Bytes>,
}

#[derive(Default)]
pub(super) struct InDoubt {
    pub writes: Writes,
    pub first: Option<Lsn>,
}

impl Recovery {
    pub fn new(attached: &Attached) -> Self {
        Self {
            values: Values::default(),
            in_doubt: attached.in_doubt.iter().map(|&txn| (txn, InDoubt::default())).collect(),
            next: attached.next,
            backlog: Vec::new(),
            checkpoint_wanted: false,
            deleted: HashSet::new(),
        }
    }

    pub fn replay_backlog(&mut self) -> Result<()> {
        std::mem::take(&mut self.backlog).iter().try_for_each(|record| self.replay(record))
    }

    fn replay(&mut self, record: &LogRecord) -> Result<()> {
        let malformed = || Error::Unrecoverable(format!("record {} is not a store's", record.lsn));
        let mut rest = &record.data[..];
        while !record.aborted && !rest.is_empty() {
            let (key, value) = split_entry(&mut rest).ok_or_else(malformed)?;
            let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
            match record.txn.map(|txn| self.in_doubt.get_mut(&txn)) {
                None => self.fill_in(key, value.ok_or_else(malformed)?),
                Some(None) => self.redo(key, value),
                Some(Some(in_doubt)) => {
                    in_doubt.first.get_or_insert(record.lsn);
                    in_doubt.writes.insert(key, value);
                }
            }
        }
        Ok(())
    }

    fn fill_in(&mut self, key: Bytes, value: Bytes) {
        if !self.deleted.contains(&key) {
            self.values.set_if_absent(key, value);
        }
    }

    fn redo(&mut self, key: Bytes, value: Option<Bytes>) {
        if value.is_none() {
            self.deleted.insert(key.clone());
        }
        self.values.set(key, value);
    }
}
