//! Scans, and the locks on ranges that keep phantoms out of them.
//!
//! The lock table knows only single keys, and both kinds of wait are put in those terms. So the
//! detector sees them, and an heir inherits them, with no rule of their own.
//!
//! - A scan stops at the first key that another transaction has locked for a write or an add, and
//!   asks for that key's shared lock. It has the range before that key meanwhile.
//! - A transaction with ranges holds the shared lock of a reserved key, its *stand-in*. One that wants to
//!   change a key in those ranges first asks for the stand-in as an adder, so such writers do not wait for each other.
//!   It asks for one stand-in at a time, and [`super::further_waits`] reports the other scanners.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::TxnId;
use bytes::{Bytes, BytesMut};
use indexmap::IndexMap;
use itertools::{EitherOrBoth, Itertools};
use rangemap::RangeSet;
use rustc_hash::FxBuildHasher;

use super::{HEAD_BYTES_MIN, Machine, Step, Stop};
use crate::{
    locks::{Keys, Mode},
    store::{
        Edge, KeyRange,
        keys::{AFTER_RESERVED, RESERVED, Space},
        values::Value,
    },
};

/// The first page is short, so that a scan which is given up early has locked little. Each is twice the last.
const FIRST_PAGE_ENTRIES: usize = 1;
const PAGE_ENTRIES_MAX: usize = 2048;
const PAGE_BYTES: usize = 256 << 10;

/// How far a scan has got.
#[derive(Clone, Debug)]
pub struct Cursor {
    rest: Option<KeyRange>,
    page_entries: usize,
}

impl Cursor {
    /// Before the first key of the range.
    pub fn new(range: KeyRange) -> Self {
        Self { rest: Some(range).filter(|it| !it.is_empty()), page_entries: FIRST_PAGE_ENTRIES }
    }

    /// Whether it has passed the last key.
    pub fn is_finished(&self) -> bool {
        self.rest.is_none()
    }

    /// Whether the scan is so long that other handlers should get a turn before its next page.
    pub fn is_long(&self) -> bool {
        self.page_entries == PAGE_ENTRIES_MAX
    }

    /// Moves past a page, to the key at which that stopped.
    fn pass(&mut self, page: &Page, next: Option<Bytes>) {
        self.rest = self.rest.take().zip(next).map(|(rest, start)| KeyRange { start, ..rest });
        self.page_entries = match page.bytes.len() {
            PAGE_BYTES.. => PAGE_ENTRIES_MAX,
            _ => (self.page_entries + page.lengths.len()).min(PAGE_ENTRIES_MAX),
        };
    }
}

/// Some keys and their values, in order.
#[derive(Debug, Default)]
pub struct Page {
    bytes: Bytes,
    /// Those of each key and its value.
    lengths: std::vec::IntoIter<(usize, usize)>,
}

impl Iterator for Page {
    type Item = (Bytes, Bytes);

    fn next(&mut self) -> Option<Self::Item> {
        let (key, value) = self.lengths.next()?;
        Some((self.bytes.split_to(key), self.bytes.split_to(value)))
    }
}

struct Scanner {
    stand_in: Bytes,
    ranges: RangeSet<Edge>,
}

#[derive(Default)]
pub(super) struct Ranges {
    scanners: IndexMap<TxnId, Scanner, FxBuildHasher>,
    stand_ins: u64,
    /// Each transaction's `claimed` keys. A store keeps this from its first scan on.
    claimed: Option<BTreeSet<(Bytes, TxnId)>>,
}

impl Ranges {
    pub fn covers(&self, txn: TxnId, key: &Bytes) -> bool {
        self.scanners.get(&txn).is_some_and(|it| it.ranges.contains(&Edge::Before(key.clone())))
            && !key.starts_with(RESERVED)
    }

    pub fn is_empty(&self) -> bool {
        self.scanners.is_empty()
    }

    /// The other transactions that have scanned over this key, with their stand-ins.
    pub fn obstacles(&self, txn: TxnId, key: &Bytes) -> impl Iterator<Item = (TxnId, &Bytes)> {
        let may_be_scanned = !self.is_empty() && !key.starts_with(RESERVED);
        may_be_scanned.then(|| Edge::Before(key.clone())).into_iter().flat_map(move |key| {
            self.scanners
                .iter()
                .filter(move |(other, it)| **other != txn && it.ranges.contains(&key))
                .map(|(other, it)| (*other, &it.stand_in))
        })
    }

    pub fn bequeath(&mut self, txn: TxnId, heir: TxnId) {
        if let Some(scanner) = self.scanners.swap_remove(&txn) {
            self.scanners.insert(heir, scanner);
        }
    }

    pub fn release(&mut self, txn: TxnId, keys: impl Iterator<Item = Bytes>) {
        self.scanners.swap_remove(&txn);
        if let Some(claimed) = &mut self.claimed {
            keys.for_each(|key| _ = claimed.remove(&(key, txn)));
        }
    }
}

impl Machine {
    /// The transaction has, or has asked for, a lock on this key that keeps scans out.
    pub(super) fn note_claim(&mut self, txn: TxnId, key: &Bytes) {
        self.part(txn).claimed.push(key.clone());
        if let Some(claimed) = &mut self.ranges.claimed {
            claimed.insert((key.clone(), txn));
        }
    }

    /// Reads and locks the next page. It may be empty although more follows.
    pub(super) fn scan(
        &mut self,
        now: Duration,
        txn: TxnId,
        (call, flow): (u64, u32),
        cursor: &mut Cursor,
    ) -> Result<Page, Stop> {
        self.admit(txn, false)?;
        let Some(rest) = &cursor.rest else { return Ok(Page::default()) };
        if self.snapshots.is_one(txn) {
            self.check_snapshot(txn)?;
            let (page, next) = self.read_page(txn, rest, cursor.page_entries);
            cursor.pass(&page, next);
            return Ok(page);
        }
        self.ranges.claimed.get_or_insert_with(|| {
            let parts = self.parts.iter();
            parts
                .flat_map(|(&txn, it)| it.claimed.iter().map(move |key| (key.clone(), txn)))
                .collect()
        });
        let (mut page, mut next) = self.read_page(txn, rest, cursor.page_entries);
        let read = KeyRange { end: next.clone().or(rest.end.clone()), ..rest.clone() };
        if let Some(locked) = self.first_locked_by_another(txn, &read) {
            if locked == rest.start {
                self.lock_key(now, txn, &locked, Mode::Shared)?;
                self.await_traces(txn, &locked, Mode::Shared)?;
                return Ok(Page::default());
            }
            next = Some(locked);
            (page, _) =
                self.read_page(txn, &KeyRange { end: next.clone(), ..read }, cursor.page_entries);
        }
        let read = KeyRange { end: next.clone().or(rest.end.clone()), ..rest.clone() };
        self.take_turn(now, (txn, call), Keys::Range(&read), Mode::Shared)?;
        self.lock_range(txn, read.edges())?;
        let part = self.part(txn);
        part.flows.note_scan(&part.user(call, flow), &read).map_err(|it| part.refuse(it))?;
        part.overlaps.note_scan(call, read);
        cursor.pass(&page, next);
        Ok(page)
    }

    /// A lock within the transaction's own ranges does not count, since its holder cannot use it yet.
    fn first_locked_by_another(&self, txn: TxnId, range: &KeyRange) -> Option<Bytes> {
        let claimed = self.ranges.claimed.as_ref().expect("a scan has made it");
        let conflicts = move |(key, other): &&(Bytes, TxnId)| {
            *other != txn
                && !key.starts_with(RESERVED)
                && (self.locks.held_by(*other, key).is_some_and(|it| it != Mode::Shared)
                    || self.traces.conflict_with(key, Mode::Shared))
                && !self.ranges.covers(txn, key)
        };
        let claims = claimed.range((range.start.clone(), TxnId::default())..);
        claims
            .take_while(|(key, _)| range.ends_after(key))
            .find(conflicts)
            .map(|(key, _)| key.clone())
    }

    /// Also returns the key at which it stopped, unless it reached the end of the range.
    fn read_page(&self, txn: TxnId, range: &KeyRange, entries: usize) -> (Page, Option<Bytes>) {
        let (mut bytes, mut lengths, mut next) = (BytesMut::new(), Vec::new(), None);
        for (key, value) in self.visible_in(txn, range) {
            if lengths.len() == entries || bytes.len() >= PAGE_BYTES {
                next = Some(Bytes::copy_from_slice(key));
                break;
            }
            let own = value.is_none().then(|| self.read(txn, key)).flatten();
            if let Some(value) = value.map(Value::as_slice).or(own.as_deref()) {
                let whole = || self.slice(txn, key, Bytes::copy_from_slice(value), 0, usize::MAX);
                // Another's commit may have put only some of the pieces in place. The scan then drops this page.
                let is_locked = || {
                    !self.snapshots.is_one(txn)
                        && self.first_locked_by_another(txn, &KeyRange::new(key..=key)).is_some()
                };
                let whole = (value.len() >= HEAD_BYTES_MIN && !is_locked()).then(whole);
                let value = whole.as_deref().unwrap_or(value);
                bytes.extend_from_slice(key);
                bytes.extend_from_slice(value);
                lengths.push((key.len(), value.len()));
            }
        }
        (Page { bytes: bytes.freeze(), lengths: lengths.into_iter() }, next)
    }

    /// Like [`Self::visible`], for the keys of a range that are not reserved.
    pub(super) fn visible_in<'a>(
        &'a self,
        txn: TxnId,
        range: &KeyRange,
    ) -> impl Iterator<Item = (&'a [u8], Option<Value<'a>>)> {
        let before = self.visible(txn, &range.start).take_while(|(key, _)| *key < RESERVED);
        let after = self.visible(txn, AFTER_RESERVED.max(&range.start));
        before.chain(after).take_while(|(key, _)| range.ends_after(key))
    }

    /// The keys from `from` on that are committed, with their values, or that the transaction or a plan ahead has changed, with none.
    pub(super) fn visible<'a>(
        &'a self,
        txn: TxnId,
        from: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], Option<Value<'a>>)> + use<'a> {
        let part = &self.parts[&txn];
        let onwards = (std::ops::Bound::Included(from), std::ops::Bound::Unbounded);
        let version = self.snapshots.version(txn);
        let writes = version.map_or(&part.writes, |it| it.differences());
        let passed = version.is_none().then(|| self.traces.keys_from(from)).into_iter().flatten();
        let written = writes.range::<[u8], _>(onwards).map(|(key, _)| key).merge(passed);
        let changed = written.merge(part.counters.range::<[u8], _>(onwards)).dedup();
        let both =
            self.values.walk(from).merge_join_by(changed, |(key, _), own| key.cmp(&&own[..]));
        both.map(|either| match either {
            EitherOrBoth::Left((key, value)) => (key, Some(value)),
            EitherOrBoth::Right(key) | EitherOrBoth::Both(_, key) => (&key[..], None),
        })
    }

    fn lock_range<T>(&mut self, txn: TxnId, range: std::ops::Range<Edge>) -> Result<(), Step<T>> {
        let Ranges { scanners, stand_ins, .. } = &mut self.ranges;
        if scanners.get(&txn).is_some_and(|it| it.ranges.gaps(&range).next().is_none()) {
            return Ok(());
        }
        self.parts.get_mut(&txn).expect("it was admitted").allow_new_lock()?;
        let scanner = scanners.entry(txn).or_insert_with(|| {
            *stand_ins += 1;
            let stand_in = Space::Scan.key(&[format!("can {stand_ins}").as_bytes()]);
            assert!(self.locks.try_acquire(txn, stand_in.clone(), Mode::Shared), "it is new");
            Scanner { stand_in, ranges: RangeSet::new() }
        });
        scanner.ranges.insert(range);
        self.further_waits.note_change();
        Ok(())
    }
}
