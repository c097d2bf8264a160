//! Which of a transaction's calls have used which keys, as far as a new use must come after them.

use std::{
    collections::BTreeMap,
    iter::successors,
    ops::Bound::{self, Excluded, Included, Unbounded},
};

use bytes::Bytes;
use indexmap::IndexSet;
use rangemap::RangeMap;
use rustc_hash::FxBuildHasher;

use super::{Mode, precedence::Node};
use crate::store::{Edge, KeyRange};

#[derive(Clone, Copy)]
pub(crate) enum Keys<'a> {
    One(&'a Bytes),
    /// Only to read, and not empty.
    Range(&'a KeyRange),
}

#[derive(Default)]
pub(super) struct Uses {
    keys: BTreeMap<Bytes, Users>,
    /// The latest scan over the keys that nobody has named yet.
    scanned: RangeMap<Edge, usize>,
    /// Who made each scan, and the scan of the same keys before it.
    scans: IndexSet<(Node, Option<usize>), FxBuildHasher>,
}

/// Readers do not conflict with each other, nor do adders. All earlier users come before these already.
struct Users {
    mode: Mode,
    latest: Vec<Node>,
    before: Vec<Node>,
}

impl<'a> Keys<'a> {
    pub fn first(self) -> &'a Bytes {
        match self {
            Self::One(key) => key,
            Self::Range(range) => &range.start,
        }
    }

    pub fn bounds(self) -> (Bound<&'a Bytes>, Bound<&'a Bytes>) {
        let end = match self {
            Self::One(key) => Included(key),
            Self::Range(range) => range.end.as_ref().map_or(Unbounded, Excluded),
        };
        (Included(self.first()), end)
    }
}

impl Users {
    fn share_with(&self, mode: Mode) -> bool {
        self.mode == mode && mode != Mode::Exclusive
    }

    fn add(&mut self, mode: Mode, user: Node) {
        if !self.share_with(mode) {
            std::mem::swap(&mut self.before, &mut self.latest);
            self.latest.clear();
            self.mode = mode;
        }
        if self.latest.last() != Some(&user) {
            // Calls that take turns would otherwise fill it with repeats.
            if self.latest.len() == self.latest.capacity() {
                self.latest.sort_unstable();
                self.latest.dedup();
                self.latest.reserve(self.latest.len());
            }
            self.latest.push(user);
        }
    }
}

impl Uses {
    /// Those that a use in this mode must come after.
    pub fn conflicts(&self, keys: Keys, mode: Mode) -> Vec<Node> {
        if let Keys::One(key) = keys
            && !self.keys.contains_key(key)
        {
            return self.scanners(key);
        }
        let users = self.keys.range::<Bytes, _>(keys.bounds());
        users
            .flat_map(|(_, it)| if it.share_with(mode) { &it.before } else { &it.latest })
            .copied()
            .collect()
    }

    pub fn add(&mut self, keys: Keys, mode: Mode, user: Node) {
        match keys {
            Keys::One(key) if !self.keys.contains_key(key) => {
                let users =
                    Users { mode: Mode::Shared, latest: self.scanners(key), before: Vec::new() };
                self.keys.insert(key.clone(), users);
            }
            Keys::One(_) => {}
            Keys::Range(range) => self.add_scan(range, user),
        }
        self.keys.range_mut::<Bytes, _>(keys.bounds()).for_each(|(_, it)| it.add(mode, user));
    }

    fn scanners(&self, key: &Bytes) -> Vec<Node> {
        let latest = self.scanned.get(&Edge::Before(key.clone())).copied();
        successors(latest, |&scan| self.scans[scan].1).map(|scan| self.scans[scan].0).collect()
    }

    fn add_scan(&mut self, range: &KeyRange, user: Node) {
        let edges = range.edges();
        let earlier = self.scanned.overlapping(&edges).map(|(it, &scan)| {
            ((&it.start).max(&edges.start).clone()..(&it.end).min(&edges.end).clone(), Some(scan))
        });
        for (part, earlier) in Vec::from_iter([(edges.clone(), None)].into_iter().chain(earlier)) {
            let own = earlier.filter(|&scan| self.scans[scan].0 == user);
            let scan = own.unwrap_or_else(|| self.scans.insert_full((user, earlier)).0);
            self.scanned.insert(part, scan);
        }
    }
}
