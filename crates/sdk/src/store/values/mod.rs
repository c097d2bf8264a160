//! What a store has committed: a B-tree whose leaves hold their entries packed.
//!
//! A small entry thus needs no allocation of its own. `journal/store-scans.md` has the figures.

mod leaf;

use std::{
    collections::BTreeMap,
    fmt,
    ops::Bound::{self, Excluded, Included, Unbounded},
};

use smallvec::SmallVec;

use self::leaf::Leaf;
pub(super) use self::leaf::Value;

/// Most fit in the tree's own nodes, so that a comparison follows no pointer.
type Separator = SmallVec<[u8; 16]>;

/// The committed value of each key, in the order of the keys.
#[derive(Clone)]
pub struct Values {
    /// Each by the least key that it may hold. That of the first is empty.
    leaves: BTreeMap<Separator, Leaf>,
    bytes: u64,
}

impl Default for Values {
    fn default() -> Self {
        Self { leaves: [Default::default()].into(), bytes: 0 }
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
        let (_, leaf) = self.leaf_of(key);
        leaf.find(key).ok().map(|at| leaf.entry(at).1)
    }

    /// The most that they take in a checkpoint.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// `None` deletes.
    pub(super) fn set(&mut self, key: &[u8], value: Option<Value<'_>>) {
        let (_, leaf) = self.leaves.range_mut::<[u8], _>(up_to(key)).next_back().expect(FIRST);
        let place = leaf.find(key);
        self.bytes += entry_bytes(key.len(), value.map(Value::as_slice));
        self.bytes -= entry_bytes(key.len(), place.ok().map(|at| leaf.entry(at).1.as_slice()));
        match (value, place) {
            (Some(value), _) => {
                leaf.put(place, key, value);
                if leaf.is_overfull() {
                    let separator = self.leaf_of(key).0.clone();
                    let leaf = self.leaves.remove(&separator).expect("it was just found");
                    self.insert_leaf(separator, leaf);
                }
            }
            (None, Ok(at)) => {
                leaf.remove(at);
                if leaf.is_sparse() {
                    self.merge(key);
                }
            }
            (None, Err(_)) => {}
        }
    }

    /// The entries from this key on, in order.
    pub(super) fn walk(&self, from: &[u8]) -> impl Iterator<Item = (&[u8], Value<'_>)> + use<'_> {
        let (separator, first) = self.leaf_of(from);
        let (Ok(mut skipped) | Err(mut skipped)) = first.find(from);
        let leaves = self.leaves.range::<[u8], _>((Included(&separator[..]), Unbounded));
        leaves.flat_map(move |(_, leaf)| {
            (std::mem::take(&mut skipped)..leaf.len()).map(|at| leaf.entry(at))
        })
    }

    fn leaf_of(&self, key: &[u8]) -> (&Separator, &Leaf) {
        self.leaves.range::<[u8], _>(up_to(key)).next_back().expect(FIRST)
    }

    fn insert_leaf(&mut self, separator: Separator, mut leaf: Leaf) {
        while leaf.is_overfull() {
            let second = leaf.split();
            let (last, first) = (leaf.entry(leaf.len() - 1).0, second.entry(0).0);
            let shared = last.iter().zip(first).take_while(|(a, b)| a == b).count();
            self.insert_leaf(first[..=shared].into(), second);
        }
        self.leaves.insert(separator, leaf);
    }

    /// Joins the key's leaf to the one before it.
    fn merge(&mut self, key: &[u8]) {
        let separator = self.leaf_of(key).0.clone();
        let mut earlier = self.leaves.range::<[u8], _>((Unbounded, Excluded(&separator[..])));
        let Some(before) = earlier.next_back().map(|(before, _)| before.clone()) else { return };
        let [mut leaf, sparse] =
            [&before, &separator].map(|it| self.leaves.remove(it).expect("it was just found"));
        leaf.extend(&sparse, 0..sparse.len());
        self.insert_leaf(before, leaf);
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

const FIRST: &str = "the first leaf is never removed";

fn up_to(key: &[u8]) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Unbounded, Included(key))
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
