//! The transactions born on one host that committed, and their receipts, at about a bit for each id and each call.

use std::collections::BTreeMap;

use amalgam_wire::{
    Outcome, Stamp,
    record::{Forget, Milestone, Unforgotten},
};
use roaring::RoaringTreemap;

/// The set of committed ids, and how far back it goes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decisions {
    /// The sequence numbers of each term.
    pub(super) committed: BTreeMap<u64, RoaringTreemap>,
    pub(super) milestones: Vec<Milestone>,
    pub(super) forgotten_below: Stamp,
    pub(super) unforgotten: Option<Unforgotten>,
}

impl Decisions {
    /// The points at which the set could be cut, oldest first.
    pub fn milestones(&self) -> &[Milestone] {
        &self.milestones
    }

    /// The newest point at which the set was, or could be, cut.
    pub fn last_mark(&self) -> Stamp {
        self.milestones.last().map_or(self.forgotten_below, |last| last.below)
    }

    /// What has been forgotten so far.
    pub fn forgotten(&self) -> Forget {
        Forget { below: self.forgotten_below, except: self.unforgotten.clone() }
    }

    pub(super) fn is_forgotten(&self, txn: Stamp) -> bool {
        txn < self.forgotten_below
            && !self.exceptions().iter().any(|&[first, end]| (first..end).contains(&txn))
    }

    pub(super) fn outcome(&self, txn: Stamp) -> Option<Outcome> {
        if self.is_forgotten(txn) {
            return Some(Outcome::Forgotten);
        }
        self.committed.get(&txn.term)?.contains(txn.sequence).then_some(Outcome::Committed)
    }

    /// Whether all that the earlier set holds is in this one, or forgotten.
    pub(super) fn extends(&self, earlier: &Self) -> bool {
        earlier.committed.range(self.forgotten_below.term..).all(|(&term, old)| {
            let missing = self.committed.get(&term).map_or(old.max(), |new| (old - new).max());
            missing.is_none_or(|sequence| Stamp { term, sequence } < self.forgotten_below)
        })
    }

    pub(super) fn insert(&mut self, txn: Stamp) {
        self.committed.entry(txn.term).or_default().insert(txn.sequence);
    }

    pub(super) fn mark(&mut self, milestone: Milestone) {
        self.milestones.push(milestone);
    }

    pub(super) fn forget(&mut self, forget: &Forget) {
        let below = self.forgotten_below.max(forget.below);
        (self.forgotten_below, self.unforgotten) = (below, forget.except.clone());
        self.milestones.retain(|milestone| milestone.below > forget.below);
        let mut first = Stamp::default();
        for [end, next] in self.exceptions().to_vec() {
            self.remove(first, end.min(below));
            first = first.max(next);
        }
        self.remove(first, below);
    }

    fn exceptions(&self) -> &[[Stamp; 2]] {
        self.unforgotten.as_ref().map_or(&[], |it| it.ranges.as_chunks().0)
    }

    fn remove(&mut self, first: Stamp, end: Stamp) {
        self.committed.retain(|&term, sequences| {
            let from = if term == first.term { first.sequence } else { 0 };
            if (first.term..end.term).contains(&term) {
                sequences.remove_range(from..);
                return !sequences.is_empty();
            }
            if term == end.term && first < end {
                sequences.remove_range(from..end.sequence);
            }
            true
        });
    }
}
