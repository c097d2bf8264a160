//! A host's plans, by their numbers and by their owners. So a closed connection costs no look at the plans of others.

use std::{cell::Cell, collections::BTreeSet};

use rustc_hash::FxHashMap;

use super::run::Run;
use crate::{SessionId, by_session};

#[derive(Default)]
pub(super) struct Runs {
    /// A plan's number is part of each of its [tags](super::run::Tag).
    by_number: FxHashMap<u64, Run>,
    by_owner: BTreeSet<(SessionId, u64)>,
    visits: Cell<u64>,
}

impl Runs {
    pub fn insert(&mut self, number: u64, run: Run) {
        self.by_owner.insert((run.owner(), number));
        self.by_number.insert(number, run);
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut Run> {
        self.visits.update(|it| it + 1);
        self.by_number.get_mut(&number)
    }

    pub fn remove(&mut self, number: u64) -> Option<Run> {
        self.by_number
            .remove(&number)
            .inspect(|run| _ = self.by_owner.remove(&(run.owner(), number)))
    }

    pub fn remove_of(&mut self, owner: SessionId) -> impl Iterator<Item = Run> {
        let own = self.by_owner.extract_if(by_session::numbers_of(owner), |_| true);
        let own = own.filter_map(|(_, number)| self.by_number.remove(&number));
        own.inspect(|_| self.visits.update(|it| it + 1))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Run> {
        self.by_number.values().inspect(|_| self.visits.update(|it| it + 1))
    }

    /// How often a plan has been looked at. Tests measure the cost of an event by this.
    pub fn visits(&self) -> u64 {
        self.visits.get()
    }
}
