//! Has a retry take a writer's lock first.
//!
//! Two that read the same rows and then write them deadlock, and their retries would do so again. So if a transaction
//! aborts while it asks to write a table, its next tries read that table with exclusive locks, and take turns.
//! A wrong guess costs only a wait.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Mutex,
};

use amalgam::Caller;

use crate::{
    keyed::Keyed,
    lock,
    relation::Relation,
    shape::Strength,
    tables::{Need, Tables},
};

const LOSERS_MAX: usize = 1024;

/// Of tables.
type Ids = BTreeSet<u32>;

/// One part's.
#[derive(Default)]
pub struct Upgrades {
    /// What its earlier tries were waiting to write.
    expected: Mutex<Ids>,
    /// What its running statement wants to write.
    asked: Mutex<Ids>,
}

impl Upgrades {
    pub fn is_expected(&self, table: &Relation) -> bool {
        lock(&self.expected).contains(&table.id)
    }

    pub fn note(&self, keyed: &Keyed) {
        if keyed.shape.strength != Strength::Share {
            lock(&self.asked).insert(keyed.table.root.id);
        }
    }

    /// The locks to take for a statement that needs these.
    pub fn strengthen(&self, tables: &Tables) -> Tables {
        let mut tables = tables.clone();
        for (table, need) in &mut tables {
            match need {
                Need::Write => _ = lock(&self.asked).insert(table.id),
                Need::Read if self.is_expected(table) => *need = Need::Write,
                _ => {}
            }
        }
        tables
    }

    pub fn note_granted(&self) {
        lock(&self.asked).clear();
    }
}

/// The last transactions that aborted in such a statement. All tries of one have the same age.
#[derive(Default)]
pub struct Losers(Mutex<VecDeque<(u64, Ids)>>);

impl Losers {
    /// For a part that has aborted.
    pub fn note(&self, txn: &Caller, upgrades: &Upgrades) {
        let tables = &*lock(&upgrades.asked) | &*lock(&upgrades.expected);
        if !tables.is_empty() {
            let losers = &mut *lock(&self.0);
            losers.truncate(LOSERS_MAX);
            losers.push_front((txn.age(), tables));
        }
    }

    /// For a part that begins.
    pub fn warn(&self, txn: &Caller, upgrades: &Upgrades) {
        let losers = &mut *lock(&self.0);
        let earlier = losers.iter().position(|it| it.0 == txn.age());
        if let Some((_, tables)) = earlier.and_then(|it| losers.remove(it)) {
            *lock(&upgrades.expected) = tables;
        }
    }
}
