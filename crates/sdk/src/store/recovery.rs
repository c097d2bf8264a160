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
//! The values are *complete* once their checkpoint has ended or a later one begins, or if they were kept from a [bookmark](super::bookmarks).
//! Chunks then have nothing to add, and deletes need not be remembered.
//!
//! In the order of the log, every key would miss the processor's cache. So entries are gathered, and
//! applied in the order of their keys. Those of one key keep the order of the log.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, LogRecord, Preview},
};
use bytes::Bytes;

use super::{
    Addition, CounterError, Values, Writes,
    batch::{Entry, split_entry, split_txn},
    bookmarks::Place,
    counters::plus,
    values::{Keys, Value},
    writer::Copying,
};
use crate::{Error, Result};

/// What is gathered may take so much memory, or a quarter of the values if that is more.
const GATHERED_BYTES_MIN: u64 = if cfg!(test) { 512 << 10 } else { 2 << 20 };

/// The first bytes of an entry's key, its record, and its offset there.
type Locator = ([u64; 2], u32, u32);

/// The records whose committed entries have yet to be applied.
#[derive(Default)]
struct Gathered {
    records: Vec<LogRecord>,
    entries: Vec<Locator>,
    /// The memory of both.
    bytes: u64,
}

#[derive(Default)]
pub(super) struct Recovery {
    pub values: Values,
    pub in_doubt: BTreeMap<TxnId, InDoubt>,
    /// Where the records end, as far as it has been told.
    pub next: Lsn,
    /// The bookmark for all that it has been given, until it has attached.
    pub token: Option<Bytes>,
    /// Fetched, and not yet replayed.
    pub backlog: Vec<LogRecord>,
    pub checkpoint_wanted: bool,
    tail: Lsn,
    /// The values were kept from when the records ended here. Of the earlier ones they lack only these.
    kept_until: Lsn,
    lacking: Vec<Lsn>,
    is_complete: bool,
    gathered: Gathered,
    /// The last checkpoint, if the tail has not reached its base.
    unfinished: Option<Copying>,
    /// The last checkpoint copies in the order of the keys, and marks its end.
    is_ordered: bool,
    deleted: Keys,
    /// Committed adds to counters that have no value so far.
    early_adds: BTreeMap<Bytes, Vec<(TxnId, i64)>>,
}

#[derive(Default)]
pub(super) struct InDoubt {
    pub writes: Writes,
    /// In order, for each counter. A write to the same key came after them.
    pub adds: BTreeMap<Bytes, Vec<Addition>>,
    pub records: Vec<Lsn>,
}

impl Recovery {
    pub fn new(tail: Lsn) -> Self {
        Self { next: tail, tail, ..Self::default() }
    }

    /// One that goes on from the values which a store had at this place.
    pub fn at(Place { next, undecided, checkpoint }: Place, values: Values, token: Bytes) -> Self {
        let unfinished = checkpoint.map(|(base, last)| {
            let mut copying = Copying::new(base);
            copying.note_copied(&last);
            copying
        });
        let lacking = if planted!("bookmark-skips-the-undecided") { Vec::new() } else { undecided };
        let (token, kept_until, is_complete) = (Some(token), next, true);
        Self {
            is_ordered: true,
            values,
            next,
            token,
            kept_until,
            lacking,
            is_complete,
            unfinished,
            ..Self::default()
        }
    }

    /// A standby that has caught up leaves nothing gathered, which would only prolong a takeover.
    pub fn take_preview(&mut self, preview: &Preview, token: Option<Bytes>) -> Result<()> {
        self.token = None;
        self.replay_backlog()?;
        self.backlog.clone_from(&preview.records);
        self.next = self.next.saturating_add(preview.records.len() as u64);
        if !preview.has_more {
            self.replay_backlog()?;
            self.apply_gathered()?;
        }
        self.token = token;
        Ok(())
    }

    /// Whether the log has all the records that the values lack.
    pub fn can_go_on(&self, attached: &Attached) -> bool {
        attached.tail <= self.first_needed() || planted!("bookmark-lacks-a-passed-record")
    }

    /// Gives the first record to scan.
    pub fn attach(&mut self, attached: &Attached) -> Lsn {
        self.in_doubt = attached.in_doubt.iter().map(|&txn| (txn, InDoubt::default())).collect();
        let first = self.first_needed();
        (self.tail, self.next, self.token) = (attached.tail, attached.next, None);
        first
    }

    fn first_needed(&self) -> Lsn {
        self.lacking.first().copied().unwrap_or(self.next)
    }

    /// After an error the values are good for nothing, so they have no token.
    pub fn replay_backlog(&mut self) -> Result<()> {
        let token = self.token.take();
        std::mem::take(&mut self.backlog).iter().try_for_each(|record| self.replay(record))?;
        self.token = token;
        Ok(())
    }

    /// Completes the values, after the last page. Gives the checkpoint that was cut short, if any.
    pub fn finish(&mut self) -> Result<Option<Copying>> {
        self.complete()?;
        Ok(self.unfinished.take().filter(|it| it.base > self.tail))
    }

    fn complete(&mut self) -> Result<()> {
        self.apply_gathered()?;
        for (key, adds) in std::mem::take(&mut self.early_adds) {
            adds.into_iter().try_for_each(|(_, delta)| self.add(&key, delta)).map_err(spoiled)?;
        }
        (self.is_complete, self.deleted) = (true, Keys::default());
        Ok(())
    }

    fn replay(&mut self, record: &LogRecord) -> Result<()> {
        let is_applied = record.lsn < self.kept_until
            && self.lacking.binary_search(&record.lsn).is_err()
            && !planted!("bookmark-applies-twice");
        if record.aborted || is_applied {
            return Ok(());
        }
        let malformed = || Error::Unrecoverable(format!("record {} is not a store's", record.lsn));
        let (mut rest, mut last_copied) = (&record.data[..], None);
        if let Some(in_doubt) = record.txn.and_then(|txn| self.in_doubt.get_mut(&txn)) {
            in_doubt.records.push(record.lsn);
        }
        if rest.is_empty() && record.txn.is_none() && self.is_ordered {
            return self.complete();
        }
        while !rest.is_empty() {
            let offset = record.data.len() - rest.len();
            let (key, entry) = split_entry(&mut rest).ok_or_else(malformed)?;
            match (record.txn.map(|txn| self.in_doubt.get_mut(&txn)), entry) {
                (None, Entry::Add(_)) | (Some(_), Entry::Counter { .. }) => return Err(malformed()),
                (None, Entry::Write(None)) => {
                    let base = key.try_into().ok().map(Lsn::from_le_bytes);
                    let base = base.filter(|&base| base <= record.lsn).ok_or_else(malformed)?;
                    self.is_ordered = offset > 0 || planted!("resumes-in-an-order-it-never-had");
                    self.unfinished = (base > self.tail).then(|| Copying::new(base));
                    if self.unfinished.is_some() && offset == 0 {
                        self.complete()?;
                    }
                }
                (None, _) => {
                    match &mut self.unfinished {
                        Some(_) if self.is_ordered => last_copied = Some(key),
                        Some(copying) => copying.note_found(key),
                        None => {}
                    }
                    if !self.is_complete {
                        self.gather(key, offset);
                    }
                }
                (Some(None), _) => {
                    if let (Some(copying), Entry::Write(_)) = (&mut self.unfinished, entry) {
                        copying.note_found(key);
                    }
                    self.gather(key, offset);
                }
                (Some(Some(in_doubt)), Entry::Add(addition)) => {
                    in_doubt.adds.entry(Bytes::copy_from_slice(key)).or_default().push(addition);
                }
                (Some(Some(in_doubt)), Entry::Write(value)) => {
                    let value = value.map(Bytes::copy_from_slice);
                    in_doubt.writes.insert(Bytes::copy_from_slice(key), value);
                }
            }
        }
        if let Some((copying, key)) = self.unfinished.as_mut().zip(last_copied) {
            copying.note_copied(key);
        }
        self.gathered.records.push(record.clone());
        self.gathered.bytes += (size_of::<LogRecord>() + record.data.len()) as u64;
        if self.gathered.bytes >= GATHERED_BYTES_MIN.max(self.values.bytes() / 4) {
            self.apply_gathered()?;
        }
        Ok(())
    }

    fn gather(&mut self, key: &[u8], offset: usize) {
        let byte = |at| key.get(at).copied().unwrap_or(0);
        let first =
            [0, 8].map(|from| u64::from_be_bytes(std::array::from_fn(|at| byte(from + at))));
        self.gathered.entries.push((first, self.gathered.records.len() as u32, offset as u32));
        self.gathered.bytes += size_of::<Locator>() as u64;
    }

    fn apply_gathered(&mut self) -> Result<()> {
        let Gathered { records, mut entries, .. } = std::mem::take(&mut self.gathered);
        let read = |&(_, record, offset): &Locator| {
            let mut rest = &records[record as usize].data[offset as usize..];
            split_entry(&mut rest).expect("it was read before")
        };
        entries.sort_unstable_by(|a, b| {
            a.0.cmp(&b.0).then_with(|| read(a).0.cmp(read(b).0).then(a.cmp(b)))
        });
        // Each read misses the cache. The misses of a tight loop overlap.
        let mut run = Vec::new();
        for places in entries.chunks(64) {
            run.extend(places.iter().map(|place| (records[place.1 as usize].txn, read(place))));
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
        self.is_complete || self.values.get(key).is_some() || self.deleted.contains(key)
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
        if value.is_none() && !self.is_complete {
            self.deleted.insert(key);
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
