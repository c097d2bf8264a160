//! Rebuilds a store from its records, in one pass.
//!
//! Redo is applied in the order of the log, which for any one key is the order of commit, since a
//! writer holds its lock from before its redo until its end. A chunk may be older than redo that
//! precedes it in the log, so it only fills in keys that no committed redo has touched.
//!
//! Adds commute, so their order does not matter. But one that comes before anything has given its counter
//! a value is kept back. A write makes it void. A chunk has it already, unless it names the add's transaction
//! as pending. If neither comes, the counter did not exist at the checkpoint, and starts from zero.
//!
//! In the order of the log, every key would miss the processor's cache. So each page is only sorted
//! by shard, and then one shard, in turn, applies all that has gathered for it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, LogRecord},
};
use bytes::Bytes;

use super::{
    Addition, CounterError, Values, Writes,
    batch::{Entry, put_txn, split_entry, split_txn},
    counters::plus,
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
    /// Committed adds to counters that have no value so far.
    early_adds: BTreeMap<Bytes, Vec<(TxnId, i64)>>,
    /// For each shard, in the order of the log: whether an entry is redo, the entry, and for an add its transaction.
    changes: Vec<Vec<u8>>,
    next_shard: usize,
}

#[derive(Default)]
pub(super) struct InDoubt {
    pub writes: Writes,
    /// In order, for each counter. A write to the same key came after them.
    pub adds: BTreeMap<Bytes, Vec<Addition>>,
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
            early_adds: BTreeMap::new(),
            changes: (0..SHARDS).map(|_| Vec::new()).collect(),
            next_shard: 0,
        }
    }

    pub fn replay_backlog(&mut self) -> Result<()> {
        if self.backlog.is_empty() {
            return Ok(());
        }
        std::mem::take(&mut self.backlog).iter().try_for_each(|record| self.sort(record))?;
        self.apply(self.next_shard).map_err(spoiled)?;
        self.next_shard = (self.next_shard + 1) % SHARDS;
        Ok(())
    }

    /// Completes the values, after the last page.
    pub fn finish(&mut self) -> Result<Option<Unfinished>> {
        (0..SHARDS).try_for_each(|shard| self.apply(shard)).map_err(spoiled)?;
        for (key, adds) in std::mem::take(&mut self.early_adds) {
            adds.into_iter().try_for_each(|(_, delta)| self.add(&key, delta)).map_err(spoiled)?;
        }
        Ok(self.unfinished.take().map(|(base, found)| {
            let keys = self.values.walk(Cursor::START).map(|(_, key, _)| key);
            Unfinished {
                base,
                missing: keys.filter(|&key| !found.contains(key)).cloned().collect(),
            }
        }))
    }

    fn sort(&mut self, record: &LogRecord) -> Result<()> {
        let malformed = || Error::Unrecoverable(format!("record {} is not a store's", record.lsn));
        let mut rest = &record.data[..];
        while !record.aborted && !rest.is_empty() {
            let bytes = rest;
            let (key, entry) = split_entry(&mut rest).ok_or_else(malformed)?;
            let bytes = &bytes[..bytes.len() - rest.len()];
            match (record.txn.map(|txn| self.in_doubt.get_mut(&txn)), entry) {
                (None, Entry::Add(_)) | (Some(_), Entry::Counter { .. }) => return Err(malformed()),
                (None, Entry::Write(None)) => {
                    let base = key.try_into().ok().map(Lsn::from_le_bytes);
                    let base = base.filter(|&base| base <= record.lsn).ok_or_else(malformed)?;
                    self.unfinished = (base > self.tail).then(|| (base, HashSet::new()));
                }
                (None | Some(None), _) => {
                    let changes = &mut self.changes[shard_of(key)];
                    changes.push(record.txn.is_some().into());
                    changes.extend_from_slice(bytes);
                    if let (Entry::Add(_), Some(txn)) = (entry, record.txn) {
                        put_txn(changes, txn);
                    } else if let Some((_, found)) = &mut self.unfinished {
                        found.insert(Bytes::copy_from_slice(key));
                    }
                }
                (Some(Some(in_doubt)), Entry::Add(addition)) => {
                    in_doubt.first.get_or_insert(record.lsn);
                    in_doubt.adds.entry(Bytes::copy_from_slice(key)).or_default().push(addition);
                }
                (Some(Some(in_doubt)), Entry::Write(value)) => {
                    in_doubt.first.get_or_insert(record.lsn);
                    in_doubt
                        .writes
                        .insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
                }
            }
        }
        Ok(())
    }

    fn apply(&mut self, shard: usize) -> Result<(), CounterError> {
        let mut rest = &std::mem::take(&mut self.changes[shard])[..];
        while let Some(&is_redo) = rest.split_off_first() {
            let (key, entry) = split_entry(&mut rest).expect("it was read before");
            let key = Bytes::copy_from_slice(key);
            match entry {
                Entry::Write(Some(value)) if is_redo == 0 => self.fill_in(key, value, &[])?,
                Entry::Counter { value, adders } => self.fill_in(key, value, adders)?,
                Entry::Write(value) => self.redo(key, value.map(Bytes::copy_from_slice)),
                Entry::Add(Addition { delta, .. }) => {
                    let txn = split_txn(&mut rest).expect("it was put there");
                    if self.values.get(&key).is_some() || self.deleted.contains(&key) {
                        self.add(&key, delta)?;
                    } else {
                        self.early_adds.entry(key).or_default().push((txn, delta));
                    }
                }
            }
        }
        Ok(())
    }

    fn fill_in(&mut self, key: Bytes, value: &[u8], mut adders: &[u8]) -> Result<(), CounterError> {
        let mut value = Bytes::copy_from_slice(value);
        if let Some(adds) = self.early_adds.remove(&key) {
            let adders: BTreeSet<_> = std::iter::from_fn(|| split_txn(&mut adders)).collect();
            for (_, delta) in adds.into_iter().filter(|(txn, _)| adders.contains(txn)) {
                value = plus(Some(&value), delta)?;
            }
        }
        if !self.deleted.contains(&key) {
            self.values.set_if_absent(key, value);
        }
        Ok(())
    }

    fn redo(&mut self, key: Bytes, value: Option<Bytes>) {
        self.early_adds.remove(&key);
        if value.is_none() {
            self.deleted.insert(key.clone());
        }
        self.values.set(key, value);
    }

    fn add(&mut self, key: &Bytes, delta: i64) -> Result<(), CounterError> {
        self.values.set(key.clone(), Some(plus(self.values.get(key), delta)?));
        Ok(())
    }
}

pub(super) fn spoiled(error: CounterError) -> Error {
    Error::Unrecoverable(format!("the log has an add to a key, but {error}"))
}
