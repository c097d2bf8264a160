//! Locks the *set* of all rows that have given values in indexed columns, such as one customer's invoices.
//!
//! A [claim](crate::claims) on those values keeps new rows out, since whoever inserts a row or assigns such a column
//! claims what it gives. Then PostgreSQL locks the rows that are there, so none can change or leave. The order matters:
//! once the claim is granted, all who have added a row have ended, so the next snapshot has every member.

use std::sync::Arc;

use amalgam::locks::Mode;

use crate::{
    absences::Absent,
    catalog::Table,
    connection::Trouble,
    keys::{Keys, Naming},
    lock,
    locking::Locking,
    reach::Reach,
    shape::Strength,
    strangers::Count,
    values::Value,
};

/// A row's lock is a write to its page, so beyond this the table's is cheaper.
const ROWS_MAX: usize = 10_000;
/// For all sets of one transaction, which keeps each row's address and key.
const ALL_ROWS_MAX: usize = 50_000;

impl Locking<'_> {
    /// Locks the rows that have these values. Nothing if they are too many.
    pub async fn lock_set(
        &self,
        naming: Naming<'_>,
        keys: Keys,
    ) -> Result<Option<Locked>, Trouble> {
        let (table, rows, strength) = (naming.table, &self.part.rows, self.strength(naming));
        let mode = strength.mode();
        let claims = keys.absences(table, mode == Mode::Exclusive);
        if !self.claimant().has_room_for(&claims) || rows.absences.rows() > ALL_ROWS_MAX {
            return Ok(None);
        }
        let mut whole = Reach::default();
        whole.add(table.root.id, None);
        if strength == Strength::Share && self.has_stalled_writers() {
            let mut names = self.find_members(table, &keys, "").await?.names;
            names.retain(|it| !lock(&rows.held).contains_key(it));
            let may_have_them = self.part.may_have_written() || lock(&rows.reach).overlaps(&whole);
            self.let_writers_pass(&names, may_have_them).await?;
        }
        lock(&rows.reach).add(table.id, None);
        self.claim_absences(claims, &whole).await?;
        let members = self.find_members(table, &keys, &Self::clause(naming, strength)).await?;
        let is_whole = members.addresses.len() <= ROWS_MAX;
        Ok(is_whole.then_some(Locked { keys, members, mode }))
    }

    /// For locks that will stay.
    pub async fn keep_set(&self, table: &Arc<Table>, locked: Locked) -> Result<(), Trouble> {
        let (Locked { keys, members, mode }, rows) = (locked, &self.part.rows);
        rows.hold_named(members.names, mode);
        rows.absences.add(Absent {
            table: table.clone(),
            keys,
            role: self.connection.role().await?,
            members: Some(Arc::new(members.addresses.into_iter().collect())),
        });
        Ok(())
    }

    /// Locks the rows that a write is about to change, and fails if a session that bypasses the adapter has added
    /// one of them to a set of this transaction's. Afterwards it would pass for the transaction's own.
    pub async fn vet_targets(&self, naming: Naming<'_>, keys: &Keys) -> Result<(), Trouble> {
        if !naming.table.can_lock_sets {
            return self.part.rows.absences.check(self.connection, Some(naming.table)).await;
        }
        let _wanting = self.part.rows.want(naming);
        self.find_members(naming.table, keys, &Self::clause(naming, naming.shape.strength))
            .await
            .map(drop)
    }

    /// The rows with these values, locked by `clause`. It fails if one is a stranger in an earlier set.
    async fn find_members(
        &self,
        table: &Table,
        keys: &Keys,
        clause: &str,
    ) -> Result<Members, Trouble> {
        let (connection, absences) = (self.connection, &self.part.rows.absences);
        if keys.values.is_empty() {
            return Ok(Members::default());
        }
        let earlier = absences.sets_in(table);
        let role = if earlier.is_empty() { String::new() } else { connection.role().await? };
        // Another role may not read the same columns.
        let (tested, others): (Vec<_>, Vec<_>) = earlier.into_iter().partition(|it| it.2 == role);
        let is_exact = |key: &&Vec<usize>| key.iter().all(|&it| table.columns[it].class.is_some());
        let key = Keys {
            columns: table.keys.iter().find(is_exact).cloned().unwrap_or_default(),
            values: Default::default(),
        };
        let mut list = vec!["ctid".to_owned()];
        list.extend(tested.iter().map(|it| it.1.clone()));
        list.extend(key.columns.iter().map(|&it| table.marked(it)));
        let text = format!(
            "SELECT {} FROM {} WHERE {} LIMIT {} {clause}",
            list.join(", "),
            table.name,
            keys.condition(table),
            ROWS_MAX + 1
        );
        let rows = connection.texts(&text).await?;
        for (slot, (index, ..)) in tested.iter().enumerate() {
            let inside = rows.iter().filter(|it| it[1 + slot] == "t").map(|it| it[0].clone());
            absences.vet(connection, *index, inside.collect()).await?;
        }
        if !others.is_empty() {
            absences.check(connection, Some(table)).await?;
        }
        let name = |row: &Vec<String>| {
            let values = Vec::from_iter(row[1 + tested.len()..].iter().map(|it| Value::marked(it)));
            key.row(table, &values).filter(|_| !values.is_empty())
        };
        let names = rows.iter().filter_map(name).collect();
        Ok(Members { names, addresses: rows.into_iter().map(|mut it| it.swap_remove(0)).collect() })
    }
}

/// A set that has just been locked.
pub struct Locked {
    keys: Keys,
    members: Members,
    mode: Mode,
}

impl Locked {
    pub fn size(&self) -> u64 {
        self.members.addresses.len() as u64
    }

    pub fn count(&self, table: &Table) -> Option<Count> {
        Count::of(table, &self.keys, self.size())
    }
}

#[derive(Default)]
struct Members {
    /// No row moves while it is locked.
    addresses: Vec<String>,
    /// As the detector knows them, by a unique key.
    names: Vec<String>,
}
