//! The keys that a transaction has found no row for, and the [sets](crate::sets) that it has found no further row in.
//!
//! Its [claims](crate::claims) keep the service's other transactions from making such a row, but not a session that
//! bypasses the adapter. So it looks for them again before it writes their table, and before it votes. If somebody
//! else has made one, it aborts as a conflict.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
};

use amalgam::Reason;

use crate::{
    catalog::Table,
    connection::{Connection, Trouble},
    keys::Keys,
    lock,
    values::Value,
};

/// A row that is visible, and whose transaction is still running, is our own. `pg_xact_status` wants its epoch too.
pub const IS_OWN: &str = "(
    SELECT pg_xact_status((now + ((xmin::text::bigint - now + 2147483648) & 4294967295) - 2147483648)::text::xid8)
    FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) AS now) = 'in progress'";

#[derive(Clone)]
pub struct Absent {
    pub table: Arc<Table>,
    pub keys: Keys,
    /// The one that looked for them, which a later one may not.
    pub role: String,
    /// For a set, the addresses of the rows that the transaction has locked or made. Nothing for a unique key.
    pub members: Option<Arc<HashSet<String>>>,
}

pub type List = Vec<Absent>;

#[derive(Default)]
pub struct Absences(pub Mutex<List>);

pub fn conflict() -> Trouble {
    let why = "a session that bypasses the adapter has made a row with a key or value that it had looked up";
    Trouble::Refused(Reason::Conflict, why.into())
}

impl Absences {
    pub fn is_empty(&self) -> bool {
        lock(&self.0).iter().all(|it| it.keys.values.is_empty())
    }

    pub fn add(&self, new: Absent) {
        let mut all = lock(&self.0);
        let is_like = |it: &&mut Absent| {
            (it.table.id, &it.keys.columns, it.members.is_some())
                == (new.table.id, &new.keys.columns, new.members.is_some())
        };
        let Some(known) = all.iter_mut().find(is_like) else { return all.push(new) };
        known.keys.values.extend(new.keys.values);
        if let (Some(known), Some(new)) = (&mut known.members, new.members) {
            Arc::make_mut(known).extend(Arc::unwrap_or_clone(new));
        }
    }

    pub fn contains(&self, table: &Table, columns: &[usize], key: &[Value]) -> bool {
        lock(&self.0).iter().any(|Absent { table: it, keys, members, .. }| {
            it.id == table.id
                && keys.columns == columns
                && keys.values.contains(key)
                && members.is_none()
        })
    }

    /// How many rows its sets have.
    pub fn rows(&self) -> usize {
        lock(&self.0).iter().flat_map(|it| &it.members).map(|it| it.len()).sum()
    }

    /// Those of this table, each with its place in the list, its condition in SQL, and its role.
    pub fn sets_in(&self, table: &Table) -> Vec<(usize, String, String)> {
        let all = lock(&self.0);
        let sets = all.iter().enumerate().filter(|(_, it)| {
            it.table.id == table.id && it.members.is_some() && !it.keys.values.is_empty()
        });
        sets.map(|(index, it)| (index, it.keys.condition(&it.table), it.role.clone())).collect()
    }

    pub fn has_sets_in(&self, table: &Table) -> bool {
        lock(&self.0).iter().any(|it| it.table.id == table.id && it.members.is_some())
    }

    /// The transaction has inserted these rows, so their keys were absent until then.
    pub fn note_inserted(&self, table: &Table, rows: &[Vec<Value>]) {
        let all = &mut *lock(&self.0);
        for Absent { keys, .. } in
            all.iter_mut().filter(|it| it.table.id == table.id && it.members.is_none())
        {
            for row in rows {
                keys.values.remove(&Vec::from_iter(keys.columns.iter().map(|&it| row[it].clone())));
            }
        }
    }

    /// Forgets those of the tables that no other session can write any more.
    pub fn forget(&self, is_locked: impl Fn(u32) -> bool) {
        lock(&self.0).retain(|it| !is_locked(it.table.id));
    }

    /// Fails if another session has made one in this table, or in any. Forgets those that the transaction has made.
    pub async fn check(
        &self,
        connection: &Connection,
        table: Option<&Table>,
    ) -> Result<(), Trouble> {
        let is_meant = |it: &Absent| table.is_none_or(|table| table.id == it.table.id);
        self.are_own(connection, is_meant, IS_OWN).await?.then_some(()).ok_or_else(conflict)
    }

    /// The same for the unique keys of one table.
    pub async fn check_keys(&self, connection: &Connection, table: &Table) -> Result<(), Trouble> {
        let is_meant = |it: &Absent| table.id == it.table.id && it.members.is_none();
        self.are_own(connection, is_meant, IS_OWN).await?.then_some(()).ok_or_else(conflict)
    }

    /// Whether an upsert that has just followed a check is sure to have inserted all that are there now. It leaves a
    /// lock on a row that it did not insert, but so does a foreign key.
    pub async fn are_inserted(
        &self,
        connection: &Connection,
        table: &Table,
    ) -> Result<bool, Trouble> {
        self.are_own(connection, |it| it.table.id == table.id, &format!("xmax = 0 AND {IS_OWN}"))
            .await
    }

    /// Fails unless each of these rows, which are in the set at this place, was locked with it or is the
    /// transaction's own.
    pub async fn vet(
        &self,
        connection: &Connection,
        index: usize,
        addresses: Vec<String>,
    ) -> Result<(), Trouble> {
        let made = self.new_members(connection, index, addresses, IS_OWN).await?;
        self.note_made(index, made.ok_or_else(conflict)?);
        Ok(())
    }

    async fn are_own(
        &self,
        connection: &Connection,
        is_meant: impl Fn(&Absent) -> bool,
        is_own: &str,
    ) -> Result<bool, Trouble> {
        let (count, mut made) = (lock(&self.0).len(), Vec::new());
        for index in 0..count {
            let (query, is_set) = match &lock(&self.0)[index] {
                it if !is_meant(it) || it.keys.values.is_empty() => continue,
                Absent { table, keys, members: None, .. } => {
                    (keys.query(table, &format!(", {is_own}")), false)
                }
                Absent { table, keys, .. } => (
                    format!("SELECT ctid FROM {} WHERE {}", table.name, keys.condition(table)),
                    true,
                ),
            };
            let rows = self.ask(connection, index, query).await?;
            let own = match is_set {
                true => self.new_members(connection, index, rows.concat(), is_own).await?,
                false => all_own(rows),
            };
            let Some(own) = own else { return Ok(false) };
            made.push((index, own));
        }
        made.into_iter().for_each(|(index, rows)| self.note_made(index, rows));
        Ok(true)
    }

    /// Those of these addresses that the set lacks, if all are of its own rows. It asks only about those, since
    /// PostgreSQL may take a very old row's transaction for a future one.
    async fn new_members(
        &self,
        connection: &Connection,
        index: usize,
        mut addresses: Vec<String>,
        is_own: &str,
    ) -> Result<Option<Vec<Vec<String>>>, Trouble> {
        let query = {
            let Absent { table, members, .. } = &lock(&self.0)[index];
            addresses.retain(|it| members.as_ref().is_none_or(|members| !members.contains(it)));
            let list = Vec::from_iter(addresses.iter().map(|it| format!("\"{it}\""))).join(",");
            format!("SELECT ctid, {is_own} FROM {} WHERE ctid = ANY('{{{list}}}')", table.name)
        };
        if addresses.is_empty() {
            return Ok(Some(Vec::new()));
        }
        Ok(all_own(self.ask(connection, index, query).await?)
            .filter(|it| it.len() == addresses.len()))
    }

    /// Runs a query in the role of the entry at this place.
    async fn ask(
        &self,
        connection: &Connection,
        index: usize,
        mut query: String,
    ) -> Result<Vec<Vec<String>>, Trouble> {
        let current = connection.role().await?;
        let role = lock(&self.0)[index].role.clone();
        if current != role {
            query = format!("SET LOCAL ROLE {role}; {query}; SET LOCAL ROLE {current}");
        }
        connection.texts(&query).await
    }

    fn note_made(&self, index: usize, rows: Vec<Vec<String>>) {
        let Absent { keys, members, .. } = &mut lock(&self.0)[index];
        for mut row in rows {
            match members {
                Some(members) => Arc::make_mut(members).insert(row.swap_remove(0)),
                None => keys.values.remove(&keys.found(&row)),
            };
        }
    }
}

/// These rows, if each ends with true.
fn all_own(rows: Vec<Vec<String>>) -> Option<Vec<Vec<String>>> {
    rows.iter().all(|row| row.last().is_some_and(|it| it == "t")).then_some(rows)
}
