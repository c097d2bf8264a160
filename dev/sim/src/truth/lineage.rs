//! Which entry of a log follows which, as far as any was sent. So a fork is known without a replica's word.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId,
    replica::{Body, GroupMessage, Position},
};

/// Its checksum covers the log up to it, and so tells the branches of a fork apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    group: HostId,
    /// The epoch, and the term within it.
    term: (u64, u64),
    index: u64,
    checksum: Option<u32>,
}

impl Entry {
    pub fn new(group: HostId, epoch: u64, at: Position, checksum: Option<u32>) -> Self {
        Self { group, term: (epoch, at.term), index: at.index, checksum }
    }
}

#[derive(Default)]
pub struct Lineage {
    parents: BTreeMap<Entry, Entry>,
    forked: BTreeSet<HostId>,
}

impl Lineage {
    pub fn note(&mut self, message: &GroupMessage) {
        let Some(Body::Append(append)) = &message.body else { return };
        let (group, epoch) = (message.group, message.epoch());
        let mut parent = Entry::new(group, epoch, append.after, append.checksum);
        for entry in &append.entries {
            let at = Position { term: entry.term, index: parent.index + 1 };
            let child = Entry::new(group, epoch, at, entry.checksum);
            self.link(std::mem::replace(&mut parent, child), child);
        }
    }

    fn link(&mut self, parent: Entry, child: Entry) {
        let [first, last] = [0, u32::MAX].map(|it| Entry { checksum: Some(it), ..child });
        let is_new = self.parents.insert(child, parent).is_none();
        if is_new && self.parents.range(first..=last).count() > 1 {
            self.forked.insert(child.group);
        }
    }

    /// Whether two different entries were ever sent for one place in this group's log.
    pub fn has_forked(&self, group: HostId) -> bool {
        self.forked.contains(&group)
    }

    /// Whether the log that ends with `end` holds `entry`, or has replaced it in a later term.
    pub fn leads_to(&self, entry: Entry, end: Entry) -> bool {
        let log = std::iter::successors(Some(end), |it| self.parents.get(it).copied());
        entry.term < end.term || log.take_while(|it| it.index >= entry.index).any(|it| it == entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_laggard_lies_on_both_branches_and_only_two_entries_for_one_place_make_a_fork() {
        let [trunk, left, further, right] = [(1, 10), (2, 20), (3, 30), (2, 21)]
            .map(|(index, sum)| Entry::new(0, 0, Position { term: 1, index }, Some(sum)));
        let mut lineage = Lineage::default();
        [(trunk, left), (left, further), (trunk, left)]
            .into_iter()
            .for_each(|(a, b)| lineage.link(a, b));
        assert!(!lineage.has_forked(0));
        lineage.link(trunk, right);
        assert!(lineage.has_forked(0) && !lineage.has_forked(1));
        assert!(lineage.leads_to(trunk, further) && lineage.leads_to(trunk, right));
        assert!(!lineage.leads_to(right, further) && !lineage.leads_to(further, trunk));
    }
}
