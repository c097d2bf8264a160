//! The marks of this host's branches, which ride on their calls, returns and invocations.

use amalgam_wire::{Marks, TxnId};
use rustc_hash::FxHashMap;

/// Only [`Contention`](super::Contention) changes it.
#[derive(Default)]
pub(crate) struct MarkTable(FxHashMap<TxnId, Marks>);

impl MarkTable {
    /// For the field `marks` of a message.
    pub fn of(&self, txn: TxnId) -> Option<u32> {
        self.get(txn).into()
    }

    pub fn is_blocker(&self, txn: TxnId) -> bool {
        self.get(txn).contains(Marks::BLOCKER)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, txn: TxnId) -> Marks {
        self.0.get(&txn).copied().unwrap_or_default()
    }

    /// Returns all its marks.
    pub(super) fn add(&mut self, txn: TxnId, marks: Marks) -> Marks {
        let all = self.0.entry(txn).or_default();
        all.insert(marks);
        *all
    }

    pub(super) fn take_away(&mut self, txn: TxnId, marks: Marks) {
        self.0.entry(txn).and_modify(|all| all.remove(marks));
    }

    pub(super) fn remove(&mut self, txn: TxnId) {
        self.0.remove(&txn);
    }
}
