//! An ordered map that nearly always has one entry, and then needs no memory of its own.

use std::borrow::Borrow;

use smallvec::SmallVec;

/// The entries, in the order of their keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Few<K, V>(SmallVec<[(K, V); 1]>);

impl<K: Ord, V> Few<K, V> {
    /// The value of this key.
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        Some(&self.0[self.find(key).ok()?].1)
    }

    /// All entries.
    pub fn entries(&self) -> &[(K, V)] {
        &self.0
    }

    /// Those from this key on.
    pub fn entries_from(&self, first: &K) -> &[(K, V)] {
        &self.0[self.0.partition_point(|(key, _)| key < first)..]
    }

    pub(super) fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.find(key).ok().map(|at| &mut self.0[at].1)
    }

    pub(super) fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let at = self.find(&key).unwrap_or_else(|at| {
            self.0.insert(at, (key, V::default()));
            at
        });
        &mut self.0[at].1
    }

    pub(super) fn remove_last_if(&mut self, goes: impl FnOnce(&V) -> bool) {
        if self.0.last().is_some_and(|(_, value)| goes(value)) {
            self.0.pop();
        }
    }

    pub(super) fn remove_below(&mut self, first: &K) {
        self.0.drain(..self.0.len() - self.entries_from(first).len());
    }

    fn find<Q: Ord + ?Sized>(&self, wanted: &Q) -> Result<usize, usize>
    where
        K: Borrow<Q>,
    {
        self.0.binary_search_by(|(key, _)| key.borrow().cmp(wanted))
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Few<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self(std::collections::BTreeMap::from_iter(entries).into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_stay_in_order() {
        let mut map = Few::from_iter([(7, 1), (3, 1), (7, 2)]);
        [5, 3, 9].into_iter().for_each(|key| *map.get_or_default(key) += 10);
        assert_eq!(map.entries(), [(3, 11), (5, 10), (7, 2), (9, 10)]);
        assert_eq!(
            (map.get(&7), map.get(&8), map.entries_from(&8)),
            (Some(&2), None, &[(9, 10)][..])
        );
        map.remove_below(&5);
        (0..2).for_each(|_| map.remove_last_if(|&it| it == 10));
        assert_eq!(map.entries(), [(5, 10), (7, 2)]);
    }
}
