//! Says whether a handler has seen a mix. It knows what was read and committed, and nothing of stamps.

use std::collections::{BTreeMap, BTreeSet};

use super::message::{Id, Key, View};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    /// It has missed a commit, and seen that one or a later one that depends on it.
    OfCommits,
    /// It has not found what its own transaction had written.
    LostWrite,
    /// It has read what its transaction wrote in the other history.
    OfHistories,
}

type Reads = BTreeSet<(Key, Option<Id>)>;

#[derive(Default)]
pub struct Judge {
    /// The writers of a key come in the order in which they had its lock.
    commits: Vec<(Id, View)>,
    views: BTreeSet<Reads>,
    found: Option<Mix>,
}

impl Judge {
    pub fn note_commit(&mut self, txn: Id, view: &View) {
        if self.commits.iter().all(|it| it.0 != txn) {
            self.commits.push((txn, view.clone()));
        }
    }

    /// A handler runs with these values.
    pub fn note_view(&mut self, view: &View) {
        if view.reads.len() > 1 && !self.views.contains(&view.reads) {
            self.views.insert(view.reads.clone());
        }
    }

    pub fn note_mix(&mut self, mix: Mix) {
        self.found.get_or_insert(mix);
    }

    pub fn commits(&self) -> usize {
        self.commits.len()
    }

    /// A view is a mix if no serial order of the commits has a place for it.
    pub fn verdict(&self) -> Option<Mix> {
        let later = self.successors();
        let is_mix = |reads: &Reads| {
            let missed = reads.iter().filter_map(|&read| self.overwriter(read));
            let mut must_follow = missed.flat_map(|it| later[&it].iter().copied().chain([it]));
            must_follow.any(|txn| reads.iter().any(|read| read.1 == Some(txn)))
        };
        self.found.or(self.views.iter().any(is_mix).then_some(Mix::OfCommits))
    }

    /// The commit that replaced this value.
    fn overwriter(&self, (key, version): (Key, Option<Id>)) -> Option<Id> {
        let has_written = |it: &&(Id, View)| it.1.writes.iter().any(|write| write.0 == key);
        let mut writers = self.commits.iter().filter(has_written).map(|it| it.0);
        if let Some(version) = version {
            writers.find(|&it| it == version).expect("only commits are read");
        }
        writers.next()
    }

    /// For each commit, those that follow it in every serial order. A write reads its key too.
    fn successors(&self) -> BTreeMap<Id, BTreeSet<Id>> {
        let mut later = BTreeMap::from_iter(self.commits.iter().map(|it| (it.0, BTreeSet::new())));
        for (txn, view) in &self.commits {
            for &read in &view.reads {
                let edges = [(read.1, Some(*txn)), (Some(*txn), self.overwriter(read))];
                for (from, to) in edges.into_iter().filter_map(|(from, to)| from.zip(to)) {
                    later.entry(from).or_default().extend((from != to).then_some(to));
                }
            }
        }
        for (via, _) in &self.commits {
            let beyond = later[via].clone();
            later.values_mut().filter(|it| it.contains(via)).for_each(|it| it.extend(&beyond));
        }
        later
    }
}
