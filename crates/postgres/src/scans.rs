//! Finds out which tables a statement has read, also in its views, functions and triggers.
//!
//! A transaction's locks show the tables that are new to it. Its counts of scans show the others, and
//! those whose locks went with an error.

use std::collections::{BTreeMap, HashMap};

use amalgam::Reason;

use crate::connection::{Connection, Trouble};

/// A partition goes by the name of its whole table. Ids below 16384 are PostgreSQL's own.
const LOOK: &str = "
    WITH held AS MATERIALIZED (
        SELECT locktype, relation, mode FROM pg_locks WHERE pid = pg_backend_pid()),
    tables AS MATERIALIZED (
        SELECT oid, relkind = 'f' AS is_foreign,
               ARRAY(SELECT mode FROM held WHERE relation = t.oid) AS modes,
               pg_stat_get_xact_numscans(oid) + coalesce((
                   SELECT sum(pg_stat_get_xact_numscans(indexrelid))
                   FROM pg_index WHERE indrelid = t.oid), 0)::bigint AS scans
        FROM pg_class t WHERE oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't')
    SELECT ids, current_setting('transaction_isolation') AS isolation, t.*, (
               SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
               WHERE oid = coalesce(pg_partition_root(t.oid), t.oid)) AS name
    FROM (SELECT count(*) AS ids FROM held WHERE locktype = 'transactionid') AS whole
    LEFT JOIN tables t ON scans > 0 OR modes <> '{}'";

/// The modes that keep all writers out.
const COVERING: [&str; 4] =
    ["ShareLock", "ShareRowExclusiveLock", "ExclusiveLock", "AccessExclusiveLock"];

/// What a transaction has used so far.
pub struct Scans {
    tables: HashMap<u32, Table>,
    /// A savepoint gets an id of its own, beside its transaction's, when it first writes.
    pub has_written_in_savepoint: bool,
}

#[derive(Default)]
struct Table {
    name: String,
    is_foreign: bool,
    modes: Vec<String>,
    scans: i64,
}

impl Table {
    fn has(&self, mode: &str) -> bool {
        self.modes.iter().any(|it| it == mode)
    }
}

impl Scans {
    pub async fn look(connection: &Connection) -> Result<Self, Trouble> {
        let rows = connection.query(LOOK, &[]).await?;
        if rows.iter().any(|row| row.get::<_, &str>("isolation") != "read committed") {
            let why = "a lock cannot protect a snapshot that is older than it. Stay at READ \
                       COMMITTED, or use Sql::unlocked";
            return Err(Trouble::Refused(Reason::Vetoed, why.into()));
        }
        let tables = rows.iter().filter_map(|row| {
            let table = Table {
                name: row.get::<_, Option<_>>("name")?,
                is_foreign: row.get("is_foreign"),
                modes: row.get("modes"),
                scans: row.get("scans"),
            };
            Some((row.get("oid"), table))
        });
        let has_written_in_savepoint = rows.iter().any(|row| row.get::<_, i64>("ids") > 1);
        Ok(Self { tables: tables.collect(), has_written_in_savepoint })
    }

    /// The tables that were read since `before`, and that others could write then. True for each that
    /// the transaction writes too.
    pub fn unlocked_since(&self, before: &Self) -> Result<BTreeMap<String, bool>, Trouble> {
        let (mut unlocked, unused) = (BTreeMap::new(), Table::default());
        for (id, table) in &self.tables {
            let before = before.tables.get(id).unwrap_or(&unused);
            if table.is_foreign && !table.modes.is_empty() {
                let why = format!(
                    "{} is a foreign table, so it can be read only by Sql::unlocked, and not written",
                    table.name
                );
                return Err(Trouble::Refused(Reason::Vetoed, why));
            }
            let is_new = |mode| table.has(mode) && !before.has(mode);
            let was_read =
                table.scans != before.scans || is_new("AccessShareLock") || is_new("RowShareLock");
            // The last is for a table that the statement itself has made or altered.
            let is_covered =
                COVERING.iter().any(|it| before.has(it)) || table.has("AccessExclusiveLock");
            if was_read && !is_covered {
                *unlocked.entry(table.name.clone()).or_default() |= table.has("RowExclusiveLock");
            }
        }
        Ok(unlocked)
    }
}
