//! Finds parallel handlers of which each overwrites what the next has read, by calls of their own to this store.
//! That fits no serial order, and breaks rules across keys although no update is lost.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::store::KeyRange;

/// The store never hears that a handler elsewhere is over, so only the latest pages count.
const PAGES_MAX: usize = 256;

/// A reader or a writer is the handlers from within which it calls, outermost first.
#[derive(Default)]
pub(super) struct Skew {
    /// Those who have read each key since it was last overwritten.
    readers: FxHashMap<Bytes, Vec<Vec<u64>>>,
    scanners: VecDeque<(KeyRange, Vec<u64>)>,
    /// The handlers that must come after each.
    later: FxHashMap<u64, FxHashSet<u64>>,
}

impl Skew {
    pub fn note_reads<'a>(
        &mut self,
        reader: &[u64],
        keys: impl Iterator<Item = &'a Bytes>,
        pages: impl Iterator<Item = &'a KeyRange>,
    ) {
        if reader.is_empty() {
            return;
        }
        keys.for_each(|key| self.readers.entry(key.clone()).or_default().push(reader.to_vec()));
        self.scanners.extend(pages.map(|page| (page.clone(), reader.to_vec())));
        self.scanners.drain(..self.scanners.len().saturating_sub(PAGES_MAX));
    }

    /// Returns whether this closes a cycle.
    pub fn note_write(&mut self, writer: &[u64], key: &Bytes) -> bool {
        if writer.is_empty() {
            return false;
        }
        let readers = self.readers.remove(key).unwrap_or_default();
        let scanners = self.scanners.iter().filter(|(it, _)| it.start <= key && it.ends_after(key));
        let mut earlier: FxHashMap<u64, Vec<u64>> = FxHashMap::default();
        for reader in readers.iter().chain(scanners.map(|(_, reader)| reader)) {
            if let Some((&first, &second)) = reader.iter().zip(writer).find(|(a, b)| a != b)
                && self.later.entry(first).or_default().insert(second)
            {
                earlier.entry(second).or_default().push(first);
            }
        }
        earlier.into_iter().any(|(handler, earlier)| {
            let later = self.all_after(handler);
            earlier.iter().any(|it| later.contains(it))
        })
    }

    fn all_after(&self, handler: u64) -> FxHashSet<u64> {
        let (mut seen, mut unvisited) = (FxHashSet::default(), vec![handler]);
        while let Some(handler) = unvisited.pop() {
            let later = self.later.get(&handler).into_iter().flatten();
            unvisited.extend(later.filter(|&&it| seen.insert(it)));
        }
        seen
    }
}
