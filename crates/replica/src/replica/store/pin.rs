//! Keeps a replica's log readable as it was at a backup's cut.
//!
//! Tails move as usual in the ledger. Only the index keeps the records below them, so the cleaner takes those for
//! live. Nothing of this is on the disk, and a restart ends it.

use amalgam_wire::{
    Lsn,
    record::{Cut, Record, Tail},
};

use super::Store;
use crate::ledger::Ledger;

#[derive(Default)]
pub enum Pin {
    #[default]
    None,
    /// The log is pinned when the record of this cut is applied.
    Awaiting(u64),
    Held(Box<Ledger>),
}

impl Pin {
    pub fn ledger(&self) -> Option<&Ledger> {
        match self {
            Self::Held(ledger) => Some(ledger),
            _ => None,
        }
    }

    /// These records of an entry are about to be applied to the ledger.
    pub(super) fn note_entry<'a>(
        &mut self,
        ledger: &Ledger,
        term: u64,
        records: impl Iterator<Item = &'a Record> + Clone,
    ) {
        if let Self::Awaiting(id) = *self
            && let Some(count) = records.clone().position(|it| *it == Record::Cut(Cut { id }))
        {
            let mut at_cut = Box::new(ledger.clone());
            at_cut.apply(term, records.take(count).cloned());
            *self = Self::Held(at_cut);
        }
    }

    /// The first record that the index must keep after this tail.
    pub(super) fn first_needed(&self, tail: &Tail) -> Lsn {
        let pinned = self.ledger().and_then(|it| it.stream(&tail.server));
        pinned.filter(|_| !planted!("cut-unpinned")).map_or(tail.lsn, |it| it.tail.min(tail.lsn))
    }
}

impl Store {
    pub fn unpin(&mut self) {
        if let Pin::Held(_) = std::mem::take(&mut self.pin) {
            for (server, stream) in self.ledger.streams() {
                self.index.drop_below(server, stream.tail);
            }
        }
    }

    /// Whether the index has records that only the pin needs.
    pub fn has_pinned_garbage(&self) -> bool {
        let mut pinned = self.pin.ledger().into_iter().flat_map(Ledger::streams);
        pinned.any(|(server, then)| self.extent(server, 0).start > then.tail)
    }
}
