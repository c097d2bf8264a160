//! Keeps calls of one transaction that overlap in time from losing each other's updates.
//!
//! They share its locks, so nothing makes one wait for another, and to take turns would deadlock a call that comes
//! back. So a call is vetoed if it changes a row that another has changed since it read that.

use std::collections::HashMap;

use amalgam::{Caller, Reason};

use crate::{
    connection::{Connection, Trouble},
    keys::Keys,
    reach::Reach,
};

const WRITES: &str = "
    SELECT coalesce(pg_partition_root(oid)::oid, oid), sum(changed)::bigint, sum(inserted)::bigint
    FROM (SELECT oid, pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) AS changed,
                 pg_stat_get_xact_tuples_inserted(oid) AS inserted
          FROM pg_class WHERE oid >= 16384 AND relkind = 'r') AS counts
    WHERE changed + inserted > 0 GROUP BY 1";

/// PostgreSQL's counts of the rows that a session has changed and inserted, by table.
pub struct Writes(HashMap<u32, (i64, i64)>);

impl Writes {
    pub async fn count(connection: &Connection) -> Result<Self, Trouble> {
        let rows = connection.query(WRITES, &[]).await?;
        Ok(Self(rows.iter().map(|row| (row.get(0), (row.get(1), row.get(2)))).collect()))
    }
}

/// The rows that one statement may have touched.
#[derive(Default)]
pub struct Touched {
    pub read: Reach,
    /// Updated or deleted.
    pub changed: Reach,
    pub inserted: Reach,
}

/// A part's calls that have run a statement, by their numbers.
#[derive(Default)]
pub struct Calls(HashMap<u64, Call>);

struct Call {
    caller: Caller,
    read: Reach,
    /// What other calls have written there since.
    overtaken: Vec<Reach>,
}

impl Touched {
    /// Adds the tables that were written between two counts.
    pub fn add_writes(&mut self, before: &Writes, after: &Writes) {
        for (&table, &(changed, inserted)) in &after.0 {
            let former = before.0.get(&table).copied().unwrap_or_default();
            if changed != former.0 {
                self.changed.add(table, None);
            }
            if inserted != former.1 {
                self.inserted.add(table, None);
            }
        }
    }

    /// In this table, it was only the rows with these keys.
    pub fn narrow(&mut self, table: u32, keys: &Keys) {
        for reach in [&mut self.read, &mut self.changed, &mut self.inserted] {
            reach.narrow(table, keys);
        }
    }
}

impl Calls {
    pub fn enter(&mut self, number: u64, caller: &Caller) {
        self.0.retain(|_, call| !call.caller.is_over());
        let new = || Call { caller: caller.clone(), read: Reach::default(), overtaken: Vec::new() };
        self.0.entry(number).or_insert_with(new);
    }

    /// Whether any other is under way.
    pub fn overlap(&self) -> bool {
        self.0.len() > 1
    }

    /// Whether a write may matter to another call, or undo what one has written that has ended since.
    pub fn may_conflict(&self) -> bool {
        self.overlap() || self.0.values().any(|it| !it.overtaken.is_empty())
    }

    pub fn is_running(&self, number: u64) -> bool {
        self.0.contains_key(&number)
    }

    /// A statement that `returns_rows` has read all that it touched.
    pub fn note(
        &mut self,
        number: u64,
        touched: &Touched,
        returns_rows: bool,
    ) -> Result<(), Trouble> {
        let Touched { read, changed, inserted } = touched;
        for (&other, call) in &mut self.0 {
            if other != number {
                let written = [changed, inserted].into_iter().filter(|it| it.overlaps(&call.read));
                call.overtaken.extend(written.cloned());
            } else if call.overtaken.iter().any(|it| it.overlaps(changed)) {
                let why = "a call wrote a row that another call of its transaction may have changed since \
                           it was read. Make such calls one after the other, or read the row again by its key";
                return Err(Trouble::Refused(Reason::Vetoed, why.into()));
            } else if returns_rows {
                call.overtaken.retain(|it| !read.names_all_of(it));
                [read, changed, inserted].into_iter().for_each(|it| call.read.merge(it));
            }
        }
        Ok(())
    }
}
