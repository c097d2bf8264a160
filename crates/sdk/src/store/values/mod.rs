//! What a store has committed: a B-tree whose leaves hold their entries packed.
//!
//! A small entry thus needs no allocation of its own. `journal/store-scans.md` has the figures.

mod leaf;

use std::{
    collections::BTreeMap,
    fmt,
    ops::Bound::{self, Excluded, Included, Unbounded},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use slab::Slab;
use smallvec::SmallVec;

use self::leaf::Leaf;
pub(super) use self::leaf::Value;

/// Most fit in the tree's own nodes, so that a comparison follows no pointer.
type Separator = SmallVec<[u8; 16]>;

/// The committed value of each key, in the order of the keys.
pub struct Values {
    /// The place of each leaf, by the least key that it may hold. That of the first is empty.
    index: BTreeMap<Separator, usize>,
    leaves: Slab<Bounded>,
    /// The place of the leaf that was found last. An update asks for one several times, and replay goes in order.
    recent: AtomicUsize,
    bytes: u64,
}

/// A leaf, and the keys that it may hold.
struct Bounded {
    start: Separator,
    end: Option<Separator>,
    leaf: Leaf,
}

impl Default for Values {
    fn default() -> Self {
        let (index, leaves, recent, bytes) = Default::default();
        let mut values = Self { index, leaves, recent, bytes };
        values.insert_leaf(Bounded { start: Separator::new(), end: None, leaf: Leaf::default() });
        values
    }
}

impl Values {
    /// A key's value, if it has one.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.find(key).map(Value::as_slice)
    }

    /// Whether no key has a value.
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(super) fn find(&self, key: &[u8]) -> Option<Value<'_>> {
        let leaf = &self.leaves[self.slot_of(key)].leaf;
        leaf.find(key).ok().map(|at| leaf.entry(at).1)
    }

    /// The most that they take in a checkpoint.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// `None` deletes.
    pub(super) fn set(&mut self, key: &[u8], value: Option<Value<'_>>) {
        let slot = self.slot_of(key);
        let leaf = &mut self.leaves[slot].leaf;
        let place = leaf.find(key);
        self.bytes += entry_bytes(key.len(), value.map(Value::as_slice));
        self.bytes -= entry_bytes(key.len(), place.ok().map(|at| leaf.entry(at).1.as_slice()));
        match (value, place) {
            (Some(value), _) => {
                leaf.put(place, key, value);
                if leaf.is_overfull() {
                    let full = self.leaves.remove(slot);
                    self.insert_leaf(full);
                }
            }
            (None, Ok(at)) => {
                leaf.remove(at);
                if leaf.is_sparse() {
                    self.merge(slot);
                }
            }
            (None, Err(_)) => {}
        }
    }

    /// The entries from this key on, in order.
    pub(super) fn walk(&self, from: &[u8]) -> impl Iterator<Item = (&[u8], Value<'_>)> + use<'_> {
        let Bounded { start, leaf, .. } = &self.leaves[self.slot_of(from)];
        let (Ok(mut skipped) | Err(mut skipped)) = leaf.find(from);
        self.index.range::<Separator, _>(start..).flat_map(move |(_, &slot)| {
            let leaf = &self.leaves[slot].leaf;
            (std::mem::take(&mut skipped)..leaf.len()).map(|at| leaf.entry(at))
        })
    }

    fn slot_of(&self, key: &[u8]) -> usize {
        let holds =
            |it: &Bounded| it.start[..] <= *key && it.end.as_deref().is_none_or(|end| key < end);
        let mut slot = self.recent.load(Relaxed);
        if !self.leaves.get(slot).is_some_and(holds) {
            slot = self.last_slot(Included(key)).expect("the first leaf starts at the least key");
            self.recent.store(slot, Relaxed);
        }
        slot
    }

    fn last_slot(&self, up_to: Bound<&[u8]>) -> Option<usize> {
        self.index.range::<[u8], _>((Unbounded, up_to)).next_back().map(|(_, &slot)| slot)
    }

    fn insert_leaf(&mut self, Bounded { start, mut end, mut leaf }: Bounded) {
        while leaf.is_overfull() {
            let second = leaf.split();
            let (last, first) = (leaf.entry(leaf.len() - 1).0, second.entry(0).0);
            let shared = last.iter().zip(first).take_while(|(a, b)| a == b).count();
            let middle = Separator::from(&first[..=shared]);
            self.insert_leaf(Bounded {
                end: end.replace(middle.clone()),
                start: middle,
                leaf: second,
            });
        }
        self.index.insert(start.clone(), self.leaves.insert(Bounded { start, end, leaf }));
    }

    /// Joins a leaf to the one before it.
    fn merge(&mut self, slot: usize) {
        let Some(before) = self.last_slot(Excluded(&self.leaves[slot].start)) else { return };
        let [mut before, sparse] = [before, slot].map(|slot| self.leaves.remove(slot));
        self.index.remove(&sparse.start);
        before.leaf.extend(&sparse.leaf, 0..sparse.leaf.len());
        self.insert_leaf(Bounded { end: sparse.end, ..before });
    }

    fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.walk(b"").map(|(key, value)| (key, value.as_slice()))
    }
}

impl PartialEq for Values {
    fn eq(&self, other: &Self) -> bool {
        self.entries().eq(other.entries())
    }
}

impl fmt::Debug for Values {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.entries()).finish()
    }
}

/// A set of keys, packed as tightly.
#[derive(Default)]
pub(super) struct Keys(Values);

impl Keys {
    pub fn insert(&mut self, key: &[u8]) {
        self.0.set(key, Some(Value::Packed(&[])));
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        !self.0.is_empty() && self.0.find(key).is_some()
    }
}

/// The most that a key takes in a checkpoint, with the two lengths.
pub(super) fn entry_bytes(key_bytes: usize, value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| (key_bytes + value.len() + 8) as u64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key(number: u16) -> Vec<u8> {
        let padding = if number.is_multiple_of(50) { 240 + usize::from(number) / 50 } else { 0 };
        [number.to_string().trim_start_matches('0').as_bytes(), &vec![255; padding]].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]

        #[test]
        fn values_agree_with_a_plain_map_while_they_grow_and_shrink(
            longest in prop::sample::select(vec![1, 40, 300, 3000]),
            changes in prop::collection::vec((0..1500u16, any::<usize>(), 0..10u8), 4000),
        ) {
            let (mut values, mut map) = (Values::default(), BTreeMap::new());
            let emptying = (0..1500).map(|number| (number * 7 % 1500, 0, 0));
            for (step, (number, len, kind)) in changes.into_iter().chain(emptying).enumerate() {
                let (key, value) = (key(number), (kind > 2).then(|| vec![step as u8; len % longest]));
                prop_assert_eq!(values.get(&key), map.get(&key).map(Vec::as_slice));
                values.set(&key, value.as_deref().map(Value::Packed));
                match value {
                    Some(value) => map.insert(key.clone(), value),
                    None => map.remove(&key),
                };
                let many = if step % 100 == 0 { usize::MAX } else { 3 };
                let found = values.walk(&key).map(|(key, value)| (key, value.as_slice()));
                let expected = map.range(key..).map(|(key, value)| (&key[..], &value[..]));
                prop_assert!(found.take(many).eq(expected.take(many)));
            }
            prop_assert!(values.is_empty() && values.leaves.len() == 1);
        }
    }
}
