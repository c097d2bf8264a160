//! The transactions born on one host that committed, at about one bit each.

use std::collections::BTreeMap;

use amalgam_wire::{Outcome, Stamp, record::Milestone};
use roaring::RoaringTreemap;

/// The set of committed ids, and how far back it goes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decisions {
    /// The sequence numbers of each term.
    pub(super) committed: BTreeMap<u64, RoaringTreemap>,
    pub(super) milestones: Vec<Milestone>,
    pub(super) forgotten_below: Stamp,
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

    pub(super) fn outcome(&self, txn: Stamp) -> Option<Outcome> {
        if txn < self.forgotten_below {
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

    pub(super) fn forget(&mut self, below: Stamp) {
        self.forgotten_below = self.forgotten_below.max(below);
        self.milestones.retain(|milestone| milestone.below > below);
        self.committed = self.committed.split_off(&below.term);
        if let Some(sequences) = self.committed.get_mut(&below.term) {
            sequences.remove_range(..below.sequence);
        }
    }
}
