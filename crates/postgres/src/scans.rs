//! Finds out which tables a statement has read, also in its views, functions and triggers.
//!
//! A transaction's locks show the tables that are new to it. Its counts of scans show the others, and
//! those whose locks went with an error. An insert is no scan, but one whose error is caught tells
//! that a row is there. Nor is a read by a row's address, which shows only in the count of blocks.

use std::collections::{HashMap, HashSet};

use amalgam::Reason;
use amalgam_sql::dynamic_pattern;

use crate::{
    calls::Touched,
    code::Code,
    connection::{Connection, Trouble},
    control::Control,
    query::Query,
    reach::Reach,
    record::first,
    relation::{CATALOG, FUNCTIONS, LARGE_OBJECTS, Relation, label},
    restores::Ids,
    tables::{Need, Tables},
};

/// A partition goes by the name of its whole table. Ids below 16384 are PostgreSQL's own. What the
/// transaction has dropped shows only by its lock, and has no name. Large objects are in two tables, each with an index.
/// Their owners are in 1214, which no change to the catalog writes alone. [`FUNCTIONS`] are in 1255, 2605, 2617 and 3501.
///
/// With `$ALL` it reads every table's counts, but for those in TOAST's schema, 99. The arrays keep the planner from
/// expecting many used ones.
const LOOK: &str = "
    WITH held AS MATERIALIZED (
        SELECT locktype, relation, mode FROM pg_locks WHERE pid = pg_backend_pid()),
    counted AS MATERIALIZED (
        SELECT oid FROM pg_class WHERE $ALL AND oid >= 16384 AND relnamespace <> 99 AND CASE
            WHEN relkind = 'i' THEN pg_stat_get_xact_numscans(oid) > 0
            WHEN relkind IN ('r', 'p', 'f') THEN pg_stat_get_xact_numscans(oid)
                 + pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_blocks_fetched(oid) > 0
            ELSE relkind = 'm' END),
    tables AS MATERIALIZED (
        SELECT oid, relkind::text AS kind, relname::text, xmin::text AS version, relhassubclass,
               coalesce(pg_partition_root(oid)::oid, oid) AS root,
               ARRAY(SELECT mode FROM held WHERE relation = t.oid) AS modes,
               pg_stat_get_xact_numscans(oid) + coalesce((
                   SELECT sum(pg_stat_get_xact_numscans(indexrelid))
                   FROM pg_index WHERE indrelid = t.oid), 0)::bigint AS scans,
               pg_stat_get_xact_tuples_inserted(oid) AS inserts, pg_stat_get_xact_tuples_updated(oid) AS updates,
               pg_stat_get_xact_tuples_deleted(oid) AS deletes, pg_stat_get_xact_blocks_fetched(oid) AS blocks
        FROM pg_class t WHERE oid = ANY(ARRAY(
            SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = oid), oid) FROM (SELECT unnest(ARRAY(TABLE counted))) AS it (oid)
            UNION ALL SELECT relation FROM held WHERE relation >= 16384))
          AND relkind IN ('r', 'p', 'f', 'm') AND relpersistence <> 't'
        UNION ALL SELECT relation, 'r', '', '', false, relation, ARRAY[mode], 0, 0, 0, 0, 0 FROM held
        WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
          AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation))
    SELECT whole.*, own.*, pg_stat_get_xact_tuples_updated('pg_class'::regclass) AS class_updates,
           current_setting('transaction_isolation') AS isolation, current_setting('search_path') AS path,
           (SELECT count(*) FROM held JOIN pg_sequence ON seqrelid = relation WHERE mode = 'AccessShareLock') AS sequences,
           t.*, (
               SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
               WHERE oid = coalesce(pg_partition_root(t.oid), t.oid)) AS name
    FROM (SELECT count(*) AS ids, ARRAY(
              SELECT concat(extract(epoch FROM creation_time), ' ', name) FROM pg_cursors WHERE name <> '') AS cursors
          FROM held WHERE locktype = 'transactionid') AS whole
    CROSS JOIN (SELECT (SELECT sum(pg_stat_get_xact_numscans(id))::bigint
                        FROM unnest('{2613, 2683, 2995, 2996}'::oid[]) AS id) AS object_scans,
                       pg_stat_get_xact_tuples_inserted(2995) AS objects_made,
                       (sum(writes - pg_stat_get_xact_tuples_inserted(oid))
                        FILTER (WHERE oid IN (1255, 2605, 2617, 3501)))::bigint AS function_writes,
                       (sum(writes) FILTER (WHERE oid IN (2613, 2995)))::bigint AS object_writes,
                       (sum(writes) FILTER (WHERE oid NOT IN (2613, 2995, 1214)))::bigint AS catalog_writes
                FROM pg_class, LATERAL (SELECT pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
                                               + pg_stat_get_xact_tuples_deleted(oid)) AS counts (writes)
                WHERE oid < 16384 AND relkind = 'r') AS own
    LEFT JOIN tables t ON scans > 0 OR inserts > 0 OR blocks > 0 OR modes <> '{}' OR kind = 'm'";
/// Whether an insert may hide a read. A function may catch the error of a broken constraint, which languages
/// 12 to 14 cannot. Or a function, view, rule, default, check or policy may read by address, or run SQL that is made
/// as it goes, which `$1` finds. Parsed code calls an address column -1.
const HIDES_READS: &str = r"
    SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND prolang > 14
       AND (lanname <> 'plpgsql' OR prosrc ~* $$\mexception\M.*(\mothers|\msqlstate|_violation)\M$$)
    UNION ALL SELECT FROM (
        SELECT concat(prosrc, prosqlbody) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT ev_action::text FROM pg_rewrite
        WHERE oid >= 16384 AND ev_class IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
        UNION ALL SELECT adbin::text FROM pg_attrdef
        UNION ALL SELECT conbin::text FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT typdefaultbin::text FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy) AS code (text)
    WHERE text ~* $$\mctid\M|:varattno -1 $$ OR text ~* $1
    LIMIT 1";
const COVERS: &str = "SELECT FROM pg_locks
                      WHERE pid = pg_backend_pid() AND relation = $1 AND mode = ANY($2)";
const NAME: &str = "SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
                    WHERE oid = coalesce(pg_partition_root($1::oid), $1::oid)
                      AND relkind IN ('r', 'p') AND relpersistence <> 't'";

const WRITTEN: &str = "
    SELECT DISTINCT t.oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_locks, pg_class t
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation >= 16384
      AND t.oid = coalesce(pg_partition_root(relation), relation) AND relkind IN ('r', 'p')
    UNION SELECT CASE WHEN oid IN (2613, 2995) THEN $1::oid ELSE $2 END, '' FROM pg_class
    WHERE oid < 16384 AND oid <> 1214 AND relkind = 'r' AND 0 <
        pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)
    UNION SELECT $3, '' FROM unnest('{1255, 2605, 2617, 3501}'::oid[]) AS id
    WHERE 0 < pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)";

/// The modes that keep all writers out.
const COVERING: [&str; 4] =
    ["ShareLock", "ShareRowExclusiveLock", "ExclusiveLock", "AccessExclusiveLock"];

/// Whether the transaction keeps all other writers out of this table.
pub async fn is_covered(connection: &Connection, table: u32) -> Result<bool, Trouble> {
    Ok(!connection.query(COVERS, &[&table, &&COVERING[..]]).await?.is_empty())
}

/// The tables that the transaction may have written.
pub async fn written_tables(connection: &Connection) -> Result<Vec<Relation>, Trouble> {
    Relation::all(
        &connection.query(WRITTEN, &[&LARGE_OBJECTS.id, &CATALOG.id, &FUNCTIONS.id]).await?,
    )
}

/// Which tables a look covers.
#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    All,
    /// Those on which the transaction has a lock, however many others there are. That shows all that a query has read
    /// if it succeeds, writes nothing and runs no function of the user's, since only an error frees a lock.
    Locked,
}

/// What a transaction has used so far.
pub struct Scans {
    tables: HashMap<u32, Table>,
    /// Those of the transaction and its open savepoints.
    ids: i64,
    /// Each by the time at which it was opened, a space, and its name.
    cursors: Vec<String>,
    object_scans: i64,
    object_writes: i64,
    class_updates: i64,
    is_read_committed: bool,
    objects_made: i64,
    catalog_writes: i64,
    function_writes: i64,
    /// How many it has read as if they were tables.
    sequences: i64,
    /// The value of `search_path`.
    pub path: String,
}

/// For each cursor, the tables that were locked when it took its snapshot. A later lock comes too late for it.
pub type Cursors = HashMap<String, HashSet<u32>>;

/// The materialized views that have been read, each with its version. No lock that a reader can take stops a concurrent
/// refresh, which only a session that bypasses the adapter can commit.
pub type Views = HashMap<u32, String>;

#[derive(Default)]
struct Table {
    /// The whole table, if this is a partition. Nothing if it has been dropped.
    whole: Option<Relation>,
    /// Without its schema.
    short_name: String,
    /// As `pg_class` spells it.
    kind: String,
    /// That of its row in `pg_class`.
    version: String,
    has_children: bool,
    /// Its own id, or that of the whole table if it is a partition.
    root: u32,
    modes: Vec<String>,
    scans: i64,
    /// Those that failed count too.
    inserts: i64,
    updates: i64,
    deletes: i64,
    blocks: i64,
}

impl Table {
    fn name(&self) -> &str {
        self.whole.as_ref().map_or("a table", |it| &it.name)
    }

    fn has(&self, mode: &str) -> bool {
        self.modes.iter().any(|it| it == mode)
    }

    fn is_covered(&self) -> bool {
        COVERING.iter().any(|it| self.has(it))
    }

    /// Whether another table may have begun to inherit from it. PostgreSQL's lock for that waits for no row's reader.
    fn may_have_new_heir(&self) -> bool {
        self.kind == "r" && self.has_children && self.has("ShareUpdateExclusiveLock")
    }
}

impl Scans {
    pub async fn look(connection: &Connection) -> Result<Self, Trouble> {
        Self::look_at(Sight::All, connection).await
    }

    pub async fn look_at(sight: Sight, connection: &Connection) -> Result<Self, Trouble> {
        let scans = Self::read(sight, connection).await?;
        if !scans.is_read_committed {
            let why = "a lock cannot protect a snapshot that is older than it. Stay at READ \
                       COMMITTED, or use Sql::unlocked";
            return Err(Trouble::Refused(Reason::Vetoed, why.into()));
        }
        Ok(scans)
    }

    pub async fn look_at_any_level(connection: &Connection) -> Result<Self, Trouble> {
        Self::read(Sight::All, connection).await
    }

    async fn read(sight: Sight, connection: &Connection) -> Result<Self, Trouble> {
        let question = LOOK.replace("$ALL", if sight == Sight::All { "true" } else { "false" });
        let rows = connection.query(&question, &[]).await?;
        let mut tables = HashMap::new();
        for row in &rows {
            let Some(id) = row.get::<Option<u32>>("oid")?.filter(|&it| it != connection.file.table)
            else {
                continue;
            };
            let root = row.get("root")?;
            let table = Table {
                whole: row.get::<Option<_>>("name")?.map(|name| Relation::new(root, name)),
                short_name: row.get("relname")?,
                kind: row.get("kind")?,
                version: row.get("version")?,
                has_children: row.get("relhassubclass")?,
                root,
                deletes: row.get("deletes")?,
                modes: row.get("modes")?,
                scans: row.get("scans")?,
                inserts: row.get("inserts")?,
                updates: row.get("updates")?,
                blocks: row.get("blocks")?,
            };
            tables.insert(id, table);
        }
        let row = first(&rows)?;
        let cursors = row.get("cursors")?;
        let (object_scans, object_writes) = (row.get("object_scans")?, row.get("object_writes")?);
        Ok(Self {
            tables,
            ids: row.get("ids")?,
            is_read_committed: row.get::<&str>("isolation")? == "read committed",
            objects_made: row.get("objects_made")?,
            catalog_writes: row.get("catalog_writes")?,
            function_writes: row.get("function_writes")?,
            sequences: row.get("sequences")?,
            path: row.get("path")?,
            cursors,
            object_scans,
            object_writes,
            class_updates: row.get("class_updates")?,
        })
    }

    /// Completes a look at the locked tables with those that a query has locked by `after`. It has written none of
    /// them. False if one is a materialized view, whose version is needed from before.
    pub fn add_new_tables(&mut self, after: &Self) -> bool {
        for (&id, &Table { inserts, updates, deletes, ref kind, .. }) in &after.tables {
            if !self.tables.contains_key(&id) && kind == "m" {
                return false;
            }
            self.tables.entry(id).or_insert(Table {
                inserts,
                updates,
                deletes,
                ..Table::default()
            });
        }
        true
    }

    /// Whether no other session can write this table.
    pub fn covers(&self, table: u32) -> bool {
        self.tables.get(&table).is_some_and(Table::is_covered)
    }

    /// The tables on which it has any lock, by their labels. Partitions are left out, since it has not their names.
    pub fn used(&self) -> Ids {
        let plain = self
            .tables
            .iter()
            .filter(|(id, it)| it.root == **id && it.kind == "r" && !it.modes.is_empty());
        plain.filter_map(|(&id, it)| Some((label(&it.whole.as_ref()?.name), id))).collect()
    }

    /// All those tables.
    pub fn covered(&self) -> Reach {
        self.all_that(Table::is_covered)
    }

    /// Those on which it has any lock.
    pub fn locked(&self) -> Reach {
        self.all_that(|it| !it.modes.is_empty())
    }

    fn all_that(&self, holds: impl Fn(&Table) -> bool) -> Reach {
        let mut reach = Reach::default();
        self.tables.values().filter(|it| holds(it)).for_each(|it| reach.add(it.root, None));
        reach
    }

    /// A savepoint gets an id of its own when it first writes or locks a row. So does its transaction, if that had none.
    pub fn has_written_in_savepoint(&self, before: &Self) -> bool {
        self.ids > before.ids.max(1)
    }

    pub fn has_read_sequence_since(&self, before: &Self) -> bool {
        self.sequences > before.sequences
    }

    /// Whether it has written anything since `before`, or used a table, a sequence or a large object.
    pub fn has_used_data_since(&self, before: &Self) -> bool {
        let Touched { read, written, .. } = self.touched_since(before);
        let is_newly_locked = |(id, table): (&u32, &Table)| {
            table.modes.len() > before.tables.get(id).map_or(0, |it| it.modes.len())
        };
        !read.is_empty()
            || !written.is_empty()
            || self.tables.iter().any(is_newly_locked)
            || self.has_written_in_savepoint(before)
            || self.has_read_sequence_since(before)
    }

    /// The tables in which a row may have got a key since `before`.
    pub fn changed_since(&self, before: &Self) -> impl Iterator<Item = Relation> {
        let tables = self.tables.iter().filter_map(|(id, table)| {
            let counts = before.tables.get(id).map_or((0, 0), |it| (it.inserts, it.updates));
            table.whole.clone().filter(|_| (table.inserts, table.updates) != counts)
        });
        tables
            .chain((self.object_writes != before.object_writes).then_some(LARGE_OBJECTS))
            .chain((self.catalog_writes != before.catalog_writes).then_some(CATALOG))
            .chain((self.function_writes != before.function_writes).then_some(FUNCTIONS))
    }

    pub fn large_objects_since(&self, before: &Self) -> Option<Need> {
        let need =
            if self.object_writes == before.object_writes { Need::Read } else { Need::Write };
        (self.object_scans != before.object_scans).then_some(need)
    }

    pub fn touched_since(&self, before: &Self) -> Touched {
        let (mut touched, unused) = (Touched::default(), Table::default());
        let mut note = |id, [is_read, is_changed, is_inserted]: [bool; 3]| {
            let Touched { read, changed, inserted, written, .. } = &mut touched;
            let kinds = [
                (read, is_read),
                (changed, is_changed),
                (inserted, is_inserted),
                (written, is_changed || is_inserted),
            ];
            kinds.into_iter().filter(|it| it.1).for_each(|it| it.0.add(id, None));
        };
        let mut changes = HashMap::new();
        for (&id, table) in &self.tables {
            let before = before.tables.get(&id).unwrap_or(&unused);
            let count = table.updates + table.deletes - before.updates - before.deletes;
            let (is_inserted, is_altered) = (
                table.inserts != before.inserts,
                table.has("AccessExclusiveLock")
                    && (table.version != before.version || !before.is_covered())
                    || table.may_have_new_heir() && !before.may_have_new_heir(),
            );
            let is_read =
                table.scans != before.scans || table.blocks != before.blocks && !is_inserted;
            note(table.root, [is_read, count != 0 || is_altered, is_inserted]);
            *changes.entry(table.root).or_default() += count;
        }
        // Whoever makes a large object looks for it, and writes its pages.
        let is_made = self.objects_made != before.objects_made;
        let (is_read, is_written) =
            (self.object_scans != before.object_scans, self.object_writes != before.object_writes);
        note(LARGE_OBJECTS.id, [is_read && !is_made, is_written && !is_made, is_made]);
        note(CATALOG.id, [false, false, self.catalog_writes != before.catalog_writes]);
        if self.cursors.iter().any(|it| !before.cursors.contains(it)) {
            // A new cursor will give the rows as they are now.
            touched
                .read
                .merge(&self.all_that(|it| it.has("AccessShareLock") || it.has("RowShareLock")));
        }
        Touched { changes, ..touched }
    }

    /// The tables that this code can have read only to check a foreign key, which takes no reader's lock.
    pub fn only_checked_by(&self, code: &Code) -> impl Iterator<Item = u32> {
        let is_checked = move |&(&id, table): &(&u32, &Table)| {
            (id, &*table.kind) == (table.root, "r")
                && table.has("RowShareLock")
                && !table.has("AccessShareLock")
                && !code.may_lock_rows()
                && !code.names.contains(&table.short_name)
                && !code.ids.contains(&id)
        };
        self.tables.iter().filter(is_checked).map(|it| *it.0)
    }

    /// Notes the views that have been read since `before`, and checks them all.
    pub fn note_views(&self, before: &Self, known: &mut Views) -> Result<(), Trouble> {
        for (id, view) in before.tables.iter().filter(|it| it.1.kind == "m") {
            if self.tables.get(id).is_some_and(|it| !it.modes.is_empty()) {
                known.entry(*id).or_insert_with(|| view.version.clone());
            }
        }
        // It may itself have changed such a row, as by `GRANT`.
        if self.class_updates != before.class_updates {
            before.check_views(known)?;
            known.iter_mut().for_each(|(id, it)| {
                self.tables.get(id).into_iter().for_each(|now| it.clone_from(&now.version))
            });
        }
        self.check_views(known)
    }

    pub fn check_views(&self, known: &Views) -> Result<(), Trouble> {
        let is_refreshed = |(id, version)| {
            self.tables.get(id).is_some_and(|it| !it.is_covered() && &it.version != version)
        };
        if known.iter().any(is_refreshed) {
            let why = "a session that bypasses the adapter has refreshed a materialized view that it had read";
            return Err(Trouble::Refused(Reason::Conflict, why.into()));
        }
        Ok(())
    }

    /// Notes the cursors that have been opened since `before`.
    pub fn note_cursors(&self, before: &Self, known: &mut Cursors) {
        known.retain(|cursor, _| self.cursors.contains(cursor));
        for cursor in self.cursors.iter().filter(|it| !before.cursors.contains(it)) {
            let covered = before.tables.iter().filter(|(_, table)| table.is_covered());
            known.insert(cursor.clone(), covered.map(|(&id, _)| id).collect());
        }
    }

    /// A table that has been read since `before`, and was locked only after a cursor had been opened. `moved`
    /// is the name of the only one that can have moved, if that is known.
    pub fn locked_too_late(
        &self,
        before: &Self,
        known: &Cursors,
        moved: Option<&str>,
    ) -> Option<&str> {
        let named = before.cursors.iter().find(|it| it.split_once(' ').map(|it| it.1) == moved);
        let cursors = named.map_or(&before.cursors[..], std::slice::from_ref);
        let (_, table) = self.tables.iter().find(|(id, table)| {
            let lacks_it = |cursor| known.get(cursor).is_none_or(|it| !it.contains(id));
            let is_read = |old: &Table| {
                table.scans != old.scans
                    || table.blocks != old.blocks && table.inserts == old.inserts
            };
            before.tables.get(id).is_some_and(|old| old.is_covered() && is_read(old))
                && cursors.iter().any(lacks_it)
        })?;
        Some(table.name())
    }

    /// The tables that this statement has read since `before`, and that others could write then. It `is_caught` if it has
    /// failed, and its client can go on.
    pub async fn unlocked_since(
        &self,
        before: &Self,
        (query, is_caught): (Query<'_>, bool),
        connection: &Connection,
        outside: &Control,
    ) -> Result<Tables, Trouble> {
        let may_hide_read = is_caught || query.may_hide_read();
        let (mut unlocked, unused) = (Tables::new(), Table::default());
        for (id, table) in &self.tables {
            let before = before.tables.get(id).unwrap_or(&unused);
            if table.kind == "f" && !table.modes.is_empty() {
                let why = format!(
                    "{} is a foreign table, so it can be read only by Sql::unlocked, and not written",
                    table.name()
                );
                return Err(Trouble::Refused(Reason::Vetoed, why));
            }
            if table.may_have_new_heir()
                && !table.has("ExclusiveLock")
                && !table.has("AccessExclusiveLock")
            {
                unlocked.extend(table.whole.clone().map(|it| (it, Need::Alone)));
                continue;
            }
            if before.is_covered() {
                continue;
            }
            if table.kind == "m" {
                // Its lock has gone with an error that was caught.
                if table.modes.is_empty() && table.scans != before.scans {
                    unlocked.extend(table.whole.clone().map(|it| (it, Need::View)));
                }
                continue;
            }
            let is_new = |mode| table.has(mode) && !before.has(mode);
            let has_inserted = table.inserts != before.inserts;
            // The counts of dropped indexes cannot be found, so a table that may have lost one passes for read.
            let is_altered = table.has("AccessExclusiveLock");
            let was_read = is_altered
                || table.scans != before.scans
                || table.blocks != before.blocks && !has_inserted
                || is_new("AccessShareLock")
                || is_new("RowShareLock")
                // If no partition can have its rows, it scans nothing.
                || table.kind == "p" && !table.modes.is_empty() && !query.begins_with(&["insert"]) && query.mentions(&table.short_name.to_ascii_lowercase())
                || has_inserted
                    && (may_hide_read || !connection.query(HIDES_READS, &[&dynamic_pattern()]).await?.is_empty());
            if !was_read {
                continue;
            }
            // The statement has made, altered, emptied or dropped it, but perhaps only after it read.
            // Another session sees the name that it has once that is undone, and none if it is new.
            let name = match is_altered {
                true => Relation::all(&outside.query(NAME, &[id]).await?)?.pop(),
                false => table.whole.clone(),
            };
            if let Some(name) = name {
                let will_write = table.has("RowShareLock") && query.locks_for(&["update", "no"]);
                let is_written =
                    is_altered || has_inserted || table.has("RowExclusiveLock") || will_write;
                let need = unlocked.entry(name).or_insert(Need::Read);
                *need = if is_written { Need::Write } else { *need };
            }
        }
        Ok(unlocked)
    }
}
