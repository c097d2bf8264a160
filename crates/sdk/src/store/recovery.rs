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
//! In the order of the log, every key would miss the processor's cache. So entries are gathered, and
//! applied in the order of their keys. Those of one key keep the order of the log.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, LogRecord, Preview},
};
use bytes::Bytes;

use super::{
    Addition, CounterError, Values, Writes,
    batch::{Entry, split_entry, split_txn},
    counters::plus,
    values::Value,
    writer::Unfinished,
};
use crate::{Error, Result};

/// So many bytes of records are gathered, or a quarter of the values if that is more.
const GATHERED_BYTES_MIN: u64 = if cfg!(test) { 512 << 10 } else { 16 << 20 };

/// The records whose committed entries have yet to be applied.
#[derive(Default)]
struct Gathered {
    records: Vec<LogRecord>,
    bytes: u64,
    /// For each entry the first bytes of its key, its record, and its offset there.
    entries: Vec<(u128, usize, usize)>,
}

pub(super) struct Recovery {
    pub values: Values,
    pub in_doubt: BTreeMap<TxnId, InDoubt>,
    /// Where the records end, as far as it has been told.
    pub next: Lsn,
    /// Fetched, and not yet replayed.
    pub backlog: Vec<LogRecord>,
    pub checkpoint_wanted: bool,
    tail: Lsn,
    gathered: Gathered,
    /// The base of the last checkpoint if the tail has not reached it, and the keys found since it began.
    unfinished: Option<(Lsn, HashSet<Bytes>)>,
    deleted: HashSet<Bytes>,
    /// Committed adds to counters that have no value so far.
    early_adds: BTreeMap<Bytes, Vec<(TxnId, i64)>>,
}

#[derive(Default)]
pub(super) struct InDoubt {
    pub writes: Writes,
    /// In order, for each counter. A write to the same key came after them.
    pub adds: BTreeMap<Bytes, Vec<Addition>>,
    pub first: Option<Lsn>,
}

impl Recovery {
    pub fn new(tail: Lsn) -> Self {
        Self {
            values: Values::default(),
            in_doubt: BTreeMap::new(),
            next: tail,
            backlog: Vec::new(),
            checkpoint_wanted: false,
            tail,
            gathered: Gathered::default(),
            unfinished: None,
            deleted: HashSet::new(),
            early_adds: BTreeMap::new(),
        }
    }

    /// A standby that has caught up leaves nothing gathered, which would only prolong a takeover.
    pub fn take_preview(&mut self, preview: &Preview) -> Result<()> {
        self.replay_backlog()?;
        self.backlog.clone_from(&preview.records);
        self.next = self.next.saturating_add(preview.records.len() as u64);
        if !preview.has_more {
            self.replay_backlog()?;
            self.apply_gathered()?;
        }
        Ok(())
    }

    /// Gives the first record that no preview has brought.
    pub fn attach(&mut self, attached: &Attached) -> Lsn {
        self.in_doubt = attached.in_doubt.iter().map(|&txn| (txn, InDoubt::default())).collect();
        std::mem::replace(&mut self.next, attached.next)
    }

    pub fn replay_backlog(&mut self) -> Result<()> {
        std::mem::take(&mut self.backlog).iter().try_for_each(|record| self.replay(record))
    }

    /// Completes the values, after the last page.
    pub fn finish(&mut self) -> Result<Option<Unfinished>> {
        self.apply_gathered()?;
        for (key, adds) in std::mem::take(&mut self.early_adds) {
            adds.into_iter().try_for_each(|(_, delta)| self.add(&key, delta)).map_err(spoiled)?;
        }
        Ok(self.unfinished.take().map(|(base, found)| {
            let keys = self.values.walk(b"").map(|(key, _)| key);
            Unfinished {
                base,
                missing: keys
                    .filter(|&key| !found.contains(key))
                    .map(Bytes::copy_from_slice)
                    .collect(),
            }
        }))
    }

    fn replay(&mut self, record: &LogRecord) -> Result<()> {
        let malformed = || Error::Unrecoverable(format!("record {} is not a store's", record.lsn));
        let mut rest = &record.data[..];
        while !record.aborted && !rest.is_empty() {
            let offset = record.data.len() - rest.len();
            let (key, entry) = split_entry(&mut rest).ok_or_else(malformed)?;
            match (record.txn.map(|txn| self.in_doubt.get_mut(&txn)), entry) {
                (None, Entry::Add(_)) | (Some(_), Entry::Counter { .. }) => return Err(malformed()),
                (None, Entry::Write(None)) => {
                    let base = key.try_into().ok().map(Lsn::from_le_bytes);
                    let base = base.filter(|&base| base <= record.lsn).ok_or_else(malformed)?;
                    self.unfinished = (base > self.tail).then(|| (base, HashSet::new()));
                }
                (None | Some(None), _) => self.gather(key, entry, offset),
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
        self.gathered.records.push(record.clone());
        self.gathered.bytes += record.data.len() as u64;
        if self.gathered.bytes >= GATHERED_BYTES_MIN.max(self.values.bytes() / 4) {
            self.apply_gathered()?;
        }
        Ok(())
    }

    fn gather(&mut self, key: &[u8], entry: Entry, offset: usize) {
        if let Some((_, found)) = &mut self.unfinished
            && !matches!(entry, Entry::Add(_))
        {
            found.insert(Bytes::copy_from_slice(key));
        }
        let first =
            u128::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)));
        self.gathered.entries.push((first, self.gathered.records.len(), offset));
    }

    fn apply_gathered(&mut self) -> Result<()> {
        let Gathered { records, mut entries, .. } = std::mem::take(&mut self.gathered);
        let read = |&(_, record, offset): &(u128, usize, usize)| {
            split_entry(&mut &records[record].data[offset..]).expect("it was read before")
        };
        entries.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| read(a).0.cmp(read(b).0).then(a.cmp(b)))
        });
        // Each read misses the cache. The misses of a tight loop overlap.
        let mut run = Vec::new();
        for places in entries.chunks(64) {
            run.extend(places.iter().map(|place| (records[place.1].txn, read(place))));
            run.drain(..)
                .try_for_each(|(txn, (key, entry))| self.apply(txn, key, entry))
                .map_err(spoiled)?;
        }
        Ok(())
    }

    /// Applies an entry of a committed transaction, or else of a chunk.
    fn apply(&mut self, txn: Option<TxnId>, key: &[u8], entry: Entry) -> Result<(), CounterError> {
        match entry {
            Entry::Write(Some(value)) if txn.is_none() => self.fill_in(key, value, &[])?,
            Entry::Counter { value, adders } => self.fill_in(key, value, adders)?,
            Entry::Write(value) => self.redo(key, value),
            Entry::Add(Addition { delta, .. }) if self.is_known(key) => self.add(key, delta)?,
            Entry::Add(Addition { delta, .. }) => {
                let adds = self.early_adds.entry(Bytes::copy_from_slice(key)).or_default();
                adds.push((txn.expect("only redo has adds"), delta));
            }
        }
        Ok(())
    }

    fn is_known(&self, key: &[u8]) -> bool {
        self.values.get(key).is_some() || self.deleted.contains(key)
    }

    fn fill_in(&mut self, key: &[u8], value: &[u8], mut adders: &[u8]) -> Result<(), CounterError> {
        if self.is_known(key) {
            return Ok(());
        }
        self.values.set(key, Some(Value::Packed(value)));
        let Some(adds) = self.early_adds.remove(key) else { return Ok(()) };
        let adders: BTreeSet<_> = std::iter::from_fn(|| split_txn(&mut adders)).collect();
        let mut lacking = adds.into_iter().filter(|(txn, _)| adders.contains(txn));
        lacking.try_for_each(|(_, delta)| self.add(key, delta))
    }

    fn redo(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.early_adds.remove(key);
        if value.is_none() {
            self.deleted.insert(Bytes::copy_from_slice(key));
        }
        self.values.set(key, value.map(Value::Packed));
    }

    fn add(&mut self, key: &[u8], delta: i64) -> Result<(), CounterError> {
        let value = plus(self.values.get(key), delta)?;
        self.values.set(key, Some(Value::Shared(&value)));
        Ok(())
    }
}

pub(super) fn spoiled(error: CounterError) -> Error {
    Error::Unrecoverable(format!("the log has an add to a key, but {error}"))
}
