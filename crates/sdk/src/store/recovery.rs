//! Rebuilds a store from its records, in one pass.
//!
//! Redo is applied in the order of the log, which for any one key is the order of commit, since a
//! writer holds its lock from before its redo until its end. A chunk may be older than redo that
//! precedes it in the log, so it only fills in keys that no committed redo has touched.
//!
//! In the order of the log, every key would miss the processor's cache. So each page is only sorted
//! by shard, and then one shard, in turn, applies all that has gathered for it.

use std::collections::{BTreeMap, HashSet};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, LogRecord},
};
use bytes::Bytes;

use super::{
    Values, Writes,
    batch::split_entry,
    values::{Cursor, SHARDS, shard_of},
    writer::Unfinished,
};
use crate::{Error, Result};

pub(super) struct Recovery {
    pub values: Values,
    pub in_doubt: BTreeMap<TxnId, InDoubt>,
    pub next: Lsn,
    /// Fetched, and not yet replayed.
    pub backlog: Vec<LogRecord>,
    pub checkpoint_wanted: bool,
    tail: Lsn,
    /// The base of the last checkpoint if the tail has not reached it, and the keys found since it began.
    unfinished: Option<(Lsn, HashSet<Bytes>)>,
    deleted: HashSet<Bytes>,
    /// For each shard, in the order of the log: whether an entry is redo, and then the entry.
    changes: Vec<Vec<u8>>,
    next_shard: usize,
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
            tail: attached.tail,
            unfinished: None,
            deleted: HashSet::new(),
            changes: (0..SHARDS).map(|_| Vec::new()).collect(),
            next_shard: 0,
        }
    }

    pub fn replay_backlog(&mut self) -> Result<()> {
        if self.backlog.is_empty() {
            return Ok(());
        }
        std::mem::take(&mut self.backlog).iter().try_for_each(|record| self.sort(record))?;
        self.apply(self.next_shard);
        self.next_shard = (self.next_shard + 1) % SHARDS;
        Ok(())
    }

    /// Completes the values, after the last page.
    pub fn finish(&mut self) -> Option<Unfinished> {
        (0..SHARDS).for_each(|shard| self.apply(shard));
        let (base, found) = self.unfinished.take()?;
        let keys = self.values.walk(Cursor::START).map(|(_, key, _)| key);
        Some(Unfinished {
            base,
            missing: keys.filter(|&key| !found.contains(key)).cloned().collect(),
        })
    }

    fn sort(&mut self, record: &LogRecord) -> Result<()> {
        let malformed = || Error::Unrecoverable(format!("record {} is not a store's", record.lsn));
        let mut rest = &record.data[..];
        while !record.aborted && !rest.is_empty() {
            let entry = rest;
            let (key, value) = split_entry(&mut rest).ok_or_else(malformed)?;
            let entry = &entry[..entry.len() - rest.len()];
            match record.txn.map(|txn| self.in_doubt.get_mut(&txn)) {
                None if value.is_none() => {
                    let base = key.try_into().ok().map(Lsn::from_le_bytes);
                    let base = base.filter(|&base| base <= record.lsn).ok_or_else(malformed)?;
                    self.unfinished = (base > self.tail).then(|| (base, HashSet::new()));
                }
                None | Some(None) => {
                    if let Some((_, found)) = &mut self.unfinished {
                        found.insert(Bytes::copy_from_slice(key));
                    }
                    let changes = &mut self.changes[shard_of(key)];
                    changes.push(record.txn.is_some().into());
                    changes.extend_from_slice(entry);
                }
                Some(Some(in_doubt)) => {
                    in_doubt.first.get_or_insert(record.lsn);
                    in_doubt
                        .writes
                        .insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
                }
            }
        }
        Ok(())
    }

    fn apply(&mut self, shard: usize) {
        let mut rest = &std::mem::take(&mut self.changes[shard])[..];
        while let Some(&is_redo) = rest.split_off_first() {
            let (key, value) = split_entry(&mut rest).expect("it was read before");
            match (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)) {
                (key, Some(value)) if is_redo == 0 => self.fill_in(key, value),
                (key, value) => self.redo(key, value),
            }
        }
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
