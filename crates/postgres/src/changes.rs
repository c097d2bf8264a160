//! Tells a part that has written from one that has only locked rows, since PostgreSQL gives both an id.
//!
//! That decides whether a handler may reject. A keyed statement shows by itself whether it wrote. For any other,
//! PostgreSQL counts the rows that the session has changed. Those counts may include earlier transactions', so
//! they are noted before the first such statement.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use crate::connection::{Connection, Trouble};

/// The catalog is counted apart, because a table that is dropped takes its count with it.
const COUNTS: &str = "
    SELECT coalesce(sum(changes) FILTER (WHERE oid < 16384), 0)::bigint, coalesce(sum(changes), 0)::bigint
    FROM (SELECT oid, pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
                      + pg_stat_get_xact_tuples_deleted(oid) AS changes
          FROM pg_class WHERE relkind = 'r') AS tables";
/// A message for logical decoding commits with its transaction, and is in no table.
pub const EMITS: &str = "pg_logical_emit_message";
const MAY_EMIT: &str = "SELECT FROM pg_proc WHERE oid >= 16384 AND prosrc ~* $1 LIMIT 1";

#[derive(Default)]
pub struct Changes {
    is_sure: AtomicBool,
    before: OnceLock<[i64; 2]>,
}

impl Changes {
    pub fn note_write(&self) {
        self.is_sure.store(true, Relaxed);
    }

    /// Before a statement that may write without showing it.
    pub async fn expect(&self, connection: &Connection) -> Result<(), Trouble> {
        if !self.is_sure.load(Relaxed) && self.before.get().is_none() {
            _ = self.before.set(count(connection).await?);
        }
        Ok(())
    }

    /// A write that was undone counts too.
    pub async fn has_any(&self, connection: &Connection) -> Result<bool, Trouble> {
        Ok(match self.before.get() {
            _ if self.is_sure.load(Relaxed) => true,
            None => false,
            Some(&before) => {
                count(connection).await? != before
                    || !connection.query(MAY_EMIT, &[&EMITS]).await?.is_empty()
            }
        })
    }
}

async fn count(connection: &Connection) -> Result<[i64; 2], Trouble> {
    let row = &connection.query(COUNTS, &[]).await?[0];
    Ok([row.get(0), row.get(1)])
}
