//! The keys that a transaction has found no row for.
//!
//! Its [claims](crate::claims) keep the service's other transactions from making such a row, but not a session that
//! bypasses the adapter. So it looks for them again before it writes their table, and before it votes. If somebody
//! else has made one, it aborts as a conflict.

use std::sync::{Arc, Mutex};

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

/// Each with the role that looked for them, which a later one may not.
pub type List = Vec<(Arc<Table>, Keys, String)>;

#[derive(Default)]
pub struct Absences(pub Mutex<List>);

pub fn conflict() -> Trouble {
    let why = "a session that bypasses the adapter has made a row whose key it had found absent";
    Trouble::Refused(Reason::Conflict, why.into())
}

impl Absences {
    pub fn is_empty(&self) -> bool {
        lock(&self.0).iter().all(|it| it.1.values.is_empty())
    }

    pub fn add(&self, table: &Arc<Table>, keys: Keys, role: String) {
        let mut all = lock(&self.0);
        match all.iter_mut().find(|it| it.0.id == table.id && it.1.columns == keys.columns) {
            Some((_, known, _)) => known.values.extend(keys.values),
            None => all.push((table.clone(), keys, role)),
        }
    }

    pub fn contains(&self, table: &Table, columns: &[usize], key: &[Value]) -> bool {
        lock(&self.0).iter().any(|(it, keys, _)| {
            it.id == table.id && keys.columns == columns && keys.values.contains(key)
        })
    }

    /// The transaction has inserted these rows, so their keys were absent until then.
    pub fn note_inserted(&self, table: &Table, rows: &[Vec<Value>]) {
        for (_, keys, _) in lock(&self.0).iter_mut().filter(|it| it.0.id == table.id) {
            for row in rows {
                keys.values.remove(&Vec::from_iter(keys.columns.iter().map(|&it| row[it].clone())));
            }
        }
    }

    /// Forgets those of the tables that no other session can write any more.
    pub fn forget(&self, is_locked: impl Fn(u32) -> bool) {
        lock(&self.0).retain(|it| !is_locked(it.0.id));
    }

    /// Fails if another session has made one in this table, or in any. Forgets those that the transaction has made.
    pub async fn check(
        &self,
        connection: &Connection,
        table: Option<&Table>,
    ) -> Result<(), Trouble> {
        self.are_own(connection, table, IS_OWN).await?.then_some(()).ok_or_else(conflict)
    }

    /// Whether an upsert that has just followed a check is sure to have inserted all that are there now. It leaves a
    /// lock on a row that it did not insert, but so does a foreign key.
    pub async fn are_inserted(
        &self,
        connection: &Connection,
        table: &Table,
    ) -> Result<bool, Trouble> {
        self.are_own(connection, Some(table), &format!("xmax = 0 AND {IS_OWN}")).await
    }

    async fn are_own(
        &self,
        connection: &Connection,
        table: Option<&Table>,
        is_own: &str,
    ) -> Result<bool, Trouble> {
        let is_meant = |it: &Table| table.is_none_or(|table| table.id == it.id);
        let (count, mut made) = (lock(&self.0).len(), Vec::new());
        for index in 0..count {
            let (mut query, role) = match &lock(&self.0)[index] {
                (table, keys, role) if is_meant(table) && !keys.values.is_empty() => {
                    (keys.query(table, &format!(", {is_own}")), role.clone())
                }
                _ => continue,
            };
            let current = connection.role().await?;
            if current != role {
                query = format!("SET LOCAL ROLE {role}; {query}; SET LOCAL ROLE {current}");
            }
            made.extend(connection.texts(&query).await?.into_iter().map(|row| (index, row)));
        }
        if made.iter().any(|(_, row)| row.last().is_none_or(|it| it != "t")) {
            return Ok(false);
        }
        for (index, row) in made {
            let keys = &mut lock(&self.0)[index].1;
            keys.values.remove(&keys.found(&row));
        }
        Ok(true)
    }
}
