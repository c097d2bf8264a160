//! Which of this host's own votes its log holds.
//!
//! The end of a log may be from a history that a rollback has erased, and may then hold other ballots in the
//! positions of those that were committed. So recent ballots are listed by name, until a later record says that
//! the log was complete up to their positions.

use std::collections::BTreeMap;

use amalgam_wire::{
    Stamp,
    record::{BallotName, BallotsImage},
};

/// The names of the recent ballots, and the position up to which no name is needed.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ballots {
    complete_through: Stamp,
    later: BTreeMap<(Stamp, u32), BallotName>,
}

impl Ballots {
    pub(super) fn contains(&self, name: BallotName) -> bool {
        name.position <= self.complete_through
            || self.later.contains_key(&(name.position, name.digest)) && !planted!("names-unlisted")
    }

    /// The position of the last ballot.
    pub fn last(&self) -> Stamp {
        self.later.last_key_value().map_or(self.complete_through, |(&(position, _), _)| position)
    }

    pub(super) fn insert(&mut self, name: BallotName) {
        if self.complete_through < name.position {
            self.later.insert((name.position, name.digest), name);
        }
    }

    /// Drops the names of the terms after this one, except for the last.
    pub(super) fn keep_last_after(&mut self, term: u64) {
        let first = (Stamp { term: term.saturating_add(1), sequence: 0 }, 0);
        let last = self.later.split_off(&first).pop_last();
        self.later.extend(last);
    }

    pub(super) fn complete(&mut self, through: Stamp) {
        self.complete_through = self.complete_through.max(through);
        while let Some(first) = self.later.first_entry().filter(|it| it.key().0 <= through) {
            first.remove();
        }
    }

    pub(super) fn encode(&self) -> BallotsImage {
        let later = self.later.values().copied().collect();
        BallotsImage { complete_through: self.complete_through, later }
    }

    pub(super) fn decode(image: BallotsImage) -> Self {
        let mut ballots = Self { complete_through: image.complete_through, ..Self::default() };
        image.later.into_iter().for_each(|name| ballots.insert(name));
        ballots
    }
}
