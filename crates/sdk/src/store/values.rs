//! What a store has committed: a hash table that grows in small steps, and can be walked while it
//! changes.

use std::hash::BuildHasher;

use bytes::Bytes;
use indexmap::{IndexMap, map::Entry};
use rustc_hash::FxBuildHasher;

/// The service stands still while a shard doubles, which takes about 60 ns for each key in it.
pub(super) const SHARDS: usize = 256;

/// The committed value of each key.
///
/// Its order depends on the keys and on what was inserted and removed, never on chance.
#[derive(Clone, Debug, PartialEq)]
pub struct Values {
    shards: Box<[IndexMap<Bytes, Bytes>]>,
    bytes: u64,
}

/// What a walk has yet to visit: the first `left` values of this shard, and all later shards.
///
/// It goes backwards through a shard, because a removal moves the last value into the gap. That may
/// get visited twice, but is never missed.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    shard: usize,
    left: usize,
}

impl Cursor {
    pub const START: Self = Self { shard: 0, left: usize::MAX };
}

impl Default for Values {
    fn default() -> Self {
        Self { shards: vec![IndexMap::new(); SHARDS].into(), bytes: 0 }
    }
}

impl Values {
    /// A key's value, if it has one.
    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.shards[shard_of(key)].get(key)
    }

    /// Whether no key has a value.
    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(IndexMap::is_empty)
    }

    /// The most that they take in a checkpoint.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// `None` deletes.
    pub(super) fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        let shard = &mut self.shards[shard_of(&key)];
        let key_bytes = key.len();
        self.bytes += entry_bytes(key_bytes, value.as_ref());
        let old = match value {
            Some(value) => shard.insert(key, value),
            None => shard.swap_remove(&key),
        };
        self.bytes -= entry_bytes(key_bytes, old.as_ref());
    }

    pub(super) fn set_if_absent(&mut self, key: Bytes, value: Bytes) {
        if let Entry::Vacant(place) = self.shards[shard_of(&key)].entry(key) {
            self.bytes += entry_bytes(place.key().len(), Some(&value));
            place.insert(value);
        }
    }

    /// The values that are left to visit, each with the cursor that would begin with it.
    pub(super) fn walk(&self, from: Cursor) -> impl Iterator<Item = (Cursor, &Bytes, &Bytes)> {
        self.shards.iter().enumerate().skip(from.shard).flat_map(move |(shard, values)| {
            let left = if shard == from.shard { from.left.min(values.len()) } else { values.len() };
            let backwards = values[..left].iter().enumerate().rev();
            backwards.map(move |(at, (key, value))| (Cursor { shard, left: at + 1 }, key, value))
        })
    }
}

/// The most that a key takes in a checkpoint, with the two lengths.
pub(super) fn entry_bytes(key_bytes: usize, value: Option<&Bytes>) -> u64 {
    value.map_or(0, |value| (key_bytes + value.len() + 8) as u64)
}

/// Keys that are made to share a shard only bring the pauses back: its own hash is a secret one.
pub(super) fn shard_of(key: &[u8]) -> usize {
    FxBuildHasher.hash_one(key) as usize % SHARDS
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn key(number: usize) -> Bytes {
        format!("k{number}").into()
    }

    fn filled(keys: usize) -> Values {
        let mut values = Values::default();
        (0..keys).for_each(|number| values.set(key(number), Some(Bytes::new())));
        values
    }

    #[test]
    fn similar_keys_spread_over_the_shards() {
        assert!(filled(100 * SHARDS).shards.iter().all(|shard| shard.len() < 200));
    }

    #[test]
    fn a_walk_misses_no_key_that_stays_whatever_comes_and_goes() {
        let keys = 20 * SHARDS;
        let (mut values, mut visited) = (filled(keys), HashSet::new());
        let (mut cursor, mut next_key) = (Some(Cursor::START), keys);
        while let Some(from) = cursor {
            let mut walk = values.walk(from);
            visited.extend(walk.by_ref().take(3).map(|(_, key, _)| key.clone()));
            cursor = walk.next().map(|(cursor, ..)| cursor);
            drop(walk);
            // The first of the shard at hand, so that the last moves into its place.
            let first = cursor.and_then(|at| values.shards[at.shard].keys().next().cloned());
            first.into_iter().for_each(|key| values.set(key, None));
            values.set(key(next_key), Some(Bytes::new()));
            next_key += 1;
        }
        let stayed: Vec<_> = (0..keys).map(key).filter(|key| values.get(key).is_some()).collect();
        assert!(stayed.len() > keys / 2 && stayed.iter().all(|key| visited.contains(key)));
    }
}
