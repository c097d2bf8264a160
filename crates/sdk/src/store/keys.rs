//! Ranges of keys, and the keys that the store keeps for itself.

use std::ops::{Bound, Range, RangeBounds};

use bytes::Bytes;

/// No handler may use a key that begins so, and no scan shows one. No text in UTF-8 does.
pub(super) const RESERVED: &[u8] = b"\xffamalgam\xff";
/// The least key that is greater than all of those.
pub(super) const AFTER_RESERVED: &[u8] = b"\xffamalgan";

/// What a reserved key is for. This is its next byte.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Space {
    /// The lock that stands for a transaction's ranges. It has no value.
    Scan = b's',
    /// An idempotent request's result, by its key.
    Result = b'r',
    /// The same keys in order of expiry.
    Expiry = b'x',
    /// The running time of a store that was too full to save results.
    Clock = b'c',
    /// An event that has not been delivered.
    Event = b'e',
    /// The receipt for an event that its receiver could still lose.
    Receipt = b'h',
    /// A piece of a large value, or its size.
    Piece = b'p',
}

impl Space {
    pub fn key(self, pieces: &[&[u8]]) -> Bytes {
        [&[RESERVED, &[self as u8]], pieces].concat().concat().into()
    }

    /// The rest of a key, if it is of this space.
    pub fn strip(self, key: &[u8]) -> Option<&[u8]> {
        key.strip_prefix(RESERVED)?.strip_prefix(&[self as u8])
    }
}

/// Where a range begins or ends.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edge {
    Before(Bytes),
    End,
}

/// Some neighbouring keys. Keys are in the order of their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyRange {
    /// The least key in it.
    pub start: Bytes,
    /// The least key after it, unless it has no end.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// The keys within any of Rust's ranges.
    pub fn new<K: AsRef<[u8]>>(bounds: impl RangeBounds<K>) -> Self {
        let same = |key: &K| Bytes::copy_from_slice(key.as_ref());
        let start = match bounds.start_bound() {
            Bound::Included(key) => same(key),
            Bound::Excluded(key) => successor(key.as_ref()),
            Bound::Unbounded => Bytes::new(),
        };
        let end = match bounds.end_bound() {
            Bound::Included(key) => Some(successor(key.as_ref())),
            Bound::Excluded(key) => Some(same(key)),
            Bound::Unbounded => None,
        };
        Self { start, end }
    }

    /// Those of its keys that begin with `prefix`.
    pub fn with_prefix(self, prefix: &[u8]) -> Self {
        let last = prefix.iter().rposition(|&byte| byte != u8::MAX);
        let end = last.map(|last| [&prefix[..last], &[prefix[last] + 1]].concat().into());
        let start = self.start.max(Bytes::copy_from_slice(prefix));
        Self { start, end: self.end.into_iter().chain(end).min() }
    }

    /// Whether it has no key.
    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub(crate) fn edges(&self) -> Range<Edge> {
        Edge::Before(self.start.clone())..self.end.clone().map_or(Edge::End, Edge::Before)
    }

    pub(super) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| key < &end[..])
    }
}

fn successor(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}
