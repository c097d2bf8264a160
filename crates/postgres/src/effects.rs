//! What a transaction has left in PostgreSQL to commit, if it has run code that the adapter cannot see into.

use amalgam::Reason;
use amalgam_sql::dynamic_pattern;

use crate::{
    connection::{Connection, Trouble},
    reach::Reach,
    record::first,
    relation::label,
    restores::Ids,
};

/// One row for each lock on a relation of the user's, and at least one.
const EFFECTS: &str = "
    SELECT whole.*, held.* FROM (
        SELECT pg_current_xact_id_if_assigned() IS NOT NULL AS has_id,
               EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable) AS can_defer,
               EXISTS (SELECT FROM pg_class WHERE oid < 16384 AND relkind = 'r' AND 0 <
                   pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
                   + pg_stat_get_xact_tuples_deleted(oid)) AS may_change_catalog) AS whole
    LEFT JOIN (
        SELECT t.oid, format('%s.%I', relnamespace::regnamespace, relname) AS name, relkind::text, mode,
               coalesce(pg_partition_root(t.oid)::oid, t.oid) AS root,
               CASE WHEN relpersistence <> 'u' THEN false WHEN mode = 'RowExclusiveLock' THEN true
                    ELSE mode = 'AccessExclusiveLock' AND relkind = 'r' AND pg_relation_size(t.oid) > 0
               END AS writes_unlogged
        FROM pg_locks JOIN pg_class t ON t.oid = relation
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock'
          AND relation >= 16384 AND relkind IN ('r', 'f', 'S')) AS held ON true";
/// Whether a function, view or rule that it may have used can notify: by that word, or by SQL that is made as it goes,
/// which `$1` says of its own statements. `$2` finds that in stored code, and parsed code calls `pg_notify` 3036.
/// A reader of a foreign table cannot be prepared, so for that only the word counts.
const MAY_HAVE_NOTIFIED: &str = "
    WITH held AS MATERIALIZED (SELECT relation, mode FROM pg_locks WHERE pid = pg_backend_pid())
    SELECT FROM (
        SELECT 'execute' WHERE $1 UNION ALL SELECT concat(prosrc, prosqlbody) FROM pg_proc WHERE oid >= 16384
           AND (prorettype <> 'trigger'::regtype OR 'RowExclusiveLock' IN (SELECT mode FROM held))
        UNION ALL SELECT ev_action::text FROM pg_rewrite
        WHERE oid >= 16384 AND ev_class IN (SELECT relation FROM held)) AS code (text)
    WHERE text ~* 'notify|:funcid 3036 '
       OR text ~* $2
          AND NOT EXISTS (SELECT FROM held JOIN pg_foreign_table ON ftrelid = relation)
    LIMIT 1";
/// With any other lock on the table of commits, a prepared transaction could stop all votes, and the next start.
const HARMLESS: [&str; 2] = ["AccessShareLock", "ShareUpdateExclusiveLock"];

#[derive(Default)]
pub struct Effects {
    /// PostgreSQL gives a transaction one when it first writes, or locks a row.
    pub has_id: bool,
    /// Only a prepare is sure to force the record that has reserved its numbers, which may be another transaction's.
    pub has_used_sequence: bool,
    /// The database has a check that can be deferred.
    pub can_defer: bool,
    pub may_change_catalog: bool,
    pub used: Ids,
    /// Those among them that it may have written or made.
    pub written: Ids,
    /// The same as a set of rows.
    pub rows: Reach,
}

impl Effects {
    /// Fails if they cannot be prepared, or would not last.
    pub async fn read(connection: &Connection) -> Result<Self, Trouble> {
        let rows = connection.query(EFFECTS, &[]).await?;
        connection.check_server()?;
        let row = first(&rows)?;
        let mut effects = Self {
            has_id: row.get("has_id")?,
            can_defer: row.get("can_defer")?,
            may_change_catalog: row.get("may_change_catalog")?,
            ..Self::default()
        };
        for row in &rows {
            let Some(id) = row.get::<Option<u32>>("oid")? else { continue };
            let (name, kind, mode): (_, &str, &str) =
                (label(row.get("name")?), row.get("relkind")?, row.get("mode")?);
            let veto = |why| Err(Trouble::Refused(Reason::Vetoed, why));
            if kind == "f" && !matches!(mode, "AccessShareLock" | "RowShareLock") {
                return veto("it wrote to a foreign table, which cannot be prepared".into());
            } else if row.get("writes_unlogged")? {
                return veto(format!(
                    "it wrote to {name}, which is unlogged, so a crash would undo that. Make it logged"
                ));
            } else if id == connection.file.table {
                if !HARMLESS.contains(&mode) {
                    return veto(format!(
                        "it has changed or locked {name}, which is the adapter's own. Leave that table out"
                    ));
                }
            } else if kind == "r" {
                effects.used.insert(name.clone(), id);
                if matches!(mode, "RowExclusiveLock" | "AccessExclusiveLock") {
                    effects.written.insert(name.clone(), id);
                    effects.rows.add(row.get("root")?, None);
                }
            }
            effects.has_used_sequence |= (kind, mode) == ("S", "RowExclusiveLock");
        }
        Ok(effects)
    }
}

pub async fn may_have_notified(
    connection: &Connection,
    may_hide_sql: bool,
) -> Result<bool, Trouble> {
    Ok(!connection.query(MAY_HAVE_NOTIFIED, &[&may_hide_sql, &dynamic_pattern()]).await?.is_empty())
}

/// Whether a transaction that has an id may owe it to more than row locks. A write keeps a lock on its table, unless
/// that is the catalog. A message for logical decoding has no table. `$1` says that a statement may have changed a row.
const MAY_HAVE_WRITTEN: &str = "
    SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'
       AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
       AND ($1 OR current_setting('transaction_isolation') <> 'read committed')
    UNION ALL SELECT FROM pg_class WHERE $1 AND oid < 16384 AND relkind = 'r' AND 0 <
        pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)
    UNION ALL SELECT FROM pg_proc WHERE oid >= 16384
       AND concat(prosrc, prosqlbody, proconfig) ~* 'emit_message|track_counts|:funcid 357[78] '
    LIMIT 1";

pub async fn may_have_written(
    connection: &Connection,
    may_have_changed_row: bool,
) -> Result<bool, Trouble> {
    Ok(!connection.query(MAY_HAVE_WRITTEN, &[&may_have_changed_row]).await?.is_empty())
}
