//! What the catalog says of the table in a statement: its keys, and whether any trigger, policy or function
//! could read behind the statement's back.

use tokio_postgres::types::Type;

use crate::{
    connection::{Connection, Trouble},
    declared::read_by_tree,
    record::Record,
    relation::{Relation, label},
    shape::{OnConflict, Shape, Verb, quote},
    values::{Class, literal},
};

/// In parsed code, a call of one of PostgreSQL's own functions that read tables, such as `query_to_xml`, or that use
/// the session: `currval`, `lastval`, `setseed`, `set_config` and its advisory locks. The catalog notes no dependence on those.
const READS: &str = "':funcid (292[3-9]|293[0-8]|3685|3689|3690|1575|1599|2078|2559|288[0-36-9]) '";

/// The text does not show where an operator, a cast or a domain's check is used, so one that may read
/// leaves no statement plain. Language 13 is C, in which extensions write theirs.
const HAS_UNNAMED_CALLS: &str = "EXISTS (
    SELECT FROM (SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT castfunc FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT refobjid FROM pg_constraint c JOIN pg_depend ON classid = c.tableoid AND objid = c.oid
                  WHERE contypid >= 16384 AND refclassid = 'pg_proc'::regclass) AS unnamed (function)
    WHERE (SELECT provolatile <> 'i' AND prolang <> 13 FROM pg_proc WHERE oid = function AND oid >= 16384))";

/// The user has an operator that is not in C, or the table has a type, default or check with something of the user's.
const RESTS_ON_CODE: &str = "(
    EXISTS (SELECT FROM pg_operator o WHERE oid >= 16384 AND (SELECT prolang FROM pg_proc WHERE oid = oprcode) > 13)
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND atttypid >= 16384)
    OR EXISTS (SELECT FROM pg_depend WHERE refclassid IN ('pg_proc'::regclass, 'pg_type'::regclass)
        AND refobjid >= 16384 AND (classid, objid) IN (
            SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = t.oid UNION ALL
            SELECT tableoid, oid FROM pg_constraint WHERE conrelid = t.oid)))";

/// The parsed code of its defaults and checks.
const TREES: &str = "concat(
    (SELECT string_agg(adbin::text, ' ') FROM pg_attrdef WHERE adrelid = t.oid),
    (SELECT string_agg(conbin::text, ' ') FROM pg_constraint WHERE conrelid = t.oid),
    (SELECT string_agg(typdefaultbin::text, ' ') FROM pg_type
     WHERE oid IN (SELECT atttypid FROM pg_attribute WHERE attrelid = t.oid AND atttypid >= 16384)))";

/// A column has no type here if equal values may differ in spelling, or if a statement does not show its value.
/// An index that is still being built counts for `is_in_key`, and is no key yet. Nor is one that tells
/// values apart which `=` does not, by a collation or operators of its own. Methods 403 and 405 are B-tree and hash.
const COLUMNS_AND_KEYS: &str = "
    LATERAL (SELECT array_agg(attname::text ORDER BY attnum) AS names,
                    array_agg(CASE WHEN attgenerated = '' AND (attcollation = 0 OR (
                        SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation))
                        THEN atttypid ELSE 0 END ORDER BY attnum) AS types,
                    array_agg((SELECT coalesce(nullif(typbasetype, 0), oid) FROM pg_type WHERE oid = atttypid)
                        ORDER BY attnum) AS kinds,
                    array_agg(attnum ORDER BY attnum) AS numbers,
                    array_agg(EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisunique
                        AND attnum = ANY(indkey)) ORDER BY attnum) AS is_in_key,
                    array_agg((SELECT max(CASE WHEN NOT indisvalid OR indpred IS NOT NULL OR relam NOT IN (403, 405)
                                               THEN 0 WHEN attnum = indkey[0] THEN 2 ELSE 1 END)
                        FROM pg_index JOIN pg_class i ON i.oid = indexrelid
                        WHERE indrelid = t.oid AND attnum = ANY(indkey)) ORDER BY attnum) AS indexed
             FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped) AS columns,
    LATERAL (SELECT ARRAY(
        SELECT array_to_string((indkey::int2[])[0:indnkeyatts - 1], ' ') FROM pg_index
        WHERE indrelid = t.oid AND indisunique AND indimmediate AND indisvalid
          AND indpred IS NULL AND indexprs IS NULL AND NOT EXISTS (
              SELECT FROM generate_series(0, indnkeyatts - 1) AS place
              JOIN pg_attribute ON (attrelid, attnum) = (t.oid, indkey[place])
              JOIN pg_opclass o ON o.oid = indclass[place] JOIN pg_type y ON y.oid = atttypid
              WHERE NOT opcdefault AND opcname !~ '_pattern_ops$'
                 OR coalesce(nullif(typbasetype, 0), y.oid) >= 16384 AND opcintype = 'text'::regtype
                 OR indcollation[place] <> attcollation
                    AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation))
        ORDER BY indexrelid) AS keys) AS keys";

/// A table on which a statement runs no code but its triggers.
#[derive(Debug, PartialEq)]
pub struct Table {
    pub id: u32,
    /// With its schema.
    pub name: String,
    /// See [`label`].
    pub label: String,
    /// The whole table, if this is a partition.
    pub root: Relation,
    /// In the order in which an `INSERT` without names fills them.
    pub columns: Vec<Column>,
    /// The unique keys, each as places in `columns`.
    pub keys: Vec<Vec<usize>>,
    pub triggers: Triggers,
    /// The statement calls an aggregate or makes groups, so it cannot lock its rows by itself.
    pub is_aggregated: bool,
    /// It has a check that can be left for the end of the transaction.
    pub can_defer: bool,
    /// The role may take the statement's lock on the table by `LOCK`, which a right to some columns does not allow.
    pub can_lock: bool,
    /// The role may read its rows' addresses, and lock them.
    pub can_lock_sets: bool,
    /// All this could change with a function, a cast or a domain that the statement does not name.
    pub rests_on_code: bool,
    /// The statement names a function of the user's.
    pub calls_code: bool,
    /// A default or a check uses a sequence, and the database has one that is unlogged.
    pub may_use_unlogged: bool,
}

#[derive(Debug, PartialEq)]
pub struct Column {
    pub name: String,
    /// The id of its type, or of that which its domain is made of.
    pub kind: u32,
    pub class: Option<Class>,
    pub is_in_key: bool,
    pub indexed: Indexed,
}

/// The best place that a column has in any index.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Indexed {
    No,
    /// Its writers claim their values, but readers may not rely on that yet. PostgreSQL calls an index valid only
    /// once all who began to write without knowing of it have ended. One that is partial stays here.
    ForWriters,
    Later,
    First,
}

/// The triggers and cascades that the statement may run, which can read anything.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Triggers {
    None,
    /// They run only once it has locked its row.
    AfterTheLock,
    /// Policies and partitions count as such.
    Any,
}

impl Table {
    pub fn place_of(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.name == column)
    }

    /// A column in SQL, as text that [`Value::marked`](crate::values::Value::marked) can tell from a null.
    pub fn marked(&self, place: usize) -> String {
        format!("'=' OPERATOR(pg_catalog.||) {}::pg_catalog.text", quote(&self.columns[place].name))
    }

    pub async fn of(shape: &Shape, connection: &Connection) -> Result<Option<Self>, Trouble> {
        let rows = connection.query(&question(shape), &[]).await?;
        // It has nulls if the table has just been dropped. The statement itself will then say so.
        Ok(rows.first().and_then(|row| Self::read(row, shape, connection).ok()?))
    }

    fn read(row: &Record, shape: &Shape, connection: &Connection) -> Result<Option<Self>, Trouble> {
        let (names, keys): (Vec<String>, Vec<String>) = (row.get("names")?, row.get("keys")?);
        let trees = row.get("trees")?;
        // The proxy refuses an undeclared setting once it has found all of a statement's code.
        let reads_undeclared = connection.declared.as_ref().is_some_and(|declared| {
            read_by_tree(trees).any(|it| it.is_none_or(|it| !declared.allows(&it)))
        });
        if reads_undeclared {
            return Ok(None);
        }
        let (types, numbers): (Vec<u32>, Vec<i16>) = (row.get("types")?, row.get("numbers")?);
        let columns = names.into_iter().zip(types).zip(row.get::<Vec<bool>>("is_in_key")?);
        let columns = columns.zip(row.get::<Vec<Option<i32>>>("indexed")?);
        let columns = columns.zip(row.get::<Vec<u32>>("kinds")?).map(
            |((((name, plain), is_in_key), rank), kind)| Column {
                indexed: rank.map_or(Indexed::No, |it| {
                    [Indexed::ForWriters, Indexed::Later, Indexed::First][it as usize]
                }),
                name,
                kind,
                class: Type::from_oid(plain).as_ref().and_then(Class::of),
                is_in_key,
            },
        );
        let key = |listed: &String| {
            let is_listed =
                |place: &usize| listed.split(' ').any(|it| it.parse() == Ok(numbers[*place]));
            (0..numbers.len()).filter(is_listed).collect()
        };
        let table = Self {
            id: row.get("oid")?,
            name: row.get("name")?,
            label: label(row.get("name")?),
            root: Relation::new(row.get("root_id")?, row.get("root")?),
            columns: columns.collect(),
            keys: keys.iter().map(key).collect(),
            triggers: match row.get("after_the_lock")? {
                None => Triggers::None,
                Some(true) => Triggers::AfterTheLock,
                Some(false) => Triggers::Any,
            },
            is_aggregated: row.get("is_aggregated")?,
            can_defer: row.get("can_defer")?,
            can_lock: row.get("can_lock")?,
            can_lock_sets: row.get("can_lock_sets")?,
            rests_on_code: row.get("rests_on_code")?,
            calls_code: row.get("calls_code")?,
            may_use_unlogged: row.get("may_use_unlogged")?,
        };
        let inserted = shape.insert.iter().flat_map(|it| &it.columns);
        let mut named = shape.assigned.iter().map(|it| &it.0).chain(inserted).chain(&shape.fields);
        Ok(named.all(|it| table.place_of(it).is_some()).then_some(table))
    }
}

/// The names are part of the text, so that PostgreSQL plans it only once.
fn question(shape: &Shape) -> String {
    let calls = names(shape.calls.iter());
    let (is_aggregated, calls_are_plain) = match shape.calls.is_empty() {
        true => ("false".into(), "true".into()),
        false => {
            let any = format!("EXISTS (SELECT FROM pg_proc WHERE proname = ANY({calls}) AND");
            // Of PostgreSQL's own functions, those that run a query are not safe in parallel.
            let may_read = "(prokind <> 'f' AND oid >= 16384 OR proretset OR provolatile <> 'i'
                AND (oid >= 16384 OR proparallel <> 's' AND proname NOT IN ('nextval', 'random')))";
            (format!("{any} prokind = 'a')"), format!("NOT {any} {may_read})"))
        }
    };
    let (after_the_lock, writes_are_plain) = match shape.verb {
        Verb::Select => ("NULL::bool".into(), "true".into()),
        _ => (triggers(shape), writes_are_plain()),
    };
    let trees = if shape.verb == Verb::Select { "''" } else { TREES };
    let (is_grouped, types) = (shape.is_grouped, names(shape.types.iter()));
    let rights = if shape.verb == Verb::Insert { "INSERT" } else { "UPDATE, DELETE" };
    format!(
        "SELECT t.oid, format('%s.%I', relnamespace::regnamespace, relname) AS name, columns.*, keys.*,
                (SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
                 WHERE oid = coalesce(pg_partition_root(t.oid), t.oid)) AS root,
                coalesce(pg_partition_root(t.oid)::oid, t.oid) AS root_id,
                CASE WHEN relkind = 'p' OR relrowsecurity THEN false ELSE {after_the_lock} END AS after_the_lock,
                {is_grouped} OR {is_aggregated} AS is_aggregated, {trees} AS trees,
                has_table_privilege(t.oid, 'SELECT') AND has_table_privilege(t.oid, 'UPDATE') AS can_lock_sets,
                EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t.oid AND tgdeferrable) AS can_defer,
                has_table_privilege(t.oid, '{rights}') AS can_lock, {RESTS_ON_CODE} AS rests_on_code,
                EXISTS (SELECT FROM pg_proc WHERE proname = ANY({calls}) AND oid >= 16384) AS calls_code,
                {trees} ~ ':funcid (1574|1576|1765) ' AND EXISTS (
                    SELECT FROM pg_sequence JOIN pg_class s ON s.oid = seqrelid WHERE s.relpersistence = 'u') AS may_use_unlogged
         FROM pg_class t, {COLUMNS_AND_KEYS}
         WHERE t.oid = to_regclass({}) AND t.oid >= 16384 AND relkind IN ('r', 'p') AND relname <> 'amalgam_commits'
           AND NOT (relhassubclass AND relkind = 'r' OR relhasrules) AND NOT {HAS_UNNAMED_CALLS}
           AND NOT EXISTS (SELECT FROM pg_constraint WHERE contypid >= 16384 AND conbin::text ~ {READS})
           AND current_setting('transaction_isolation') = 'read committed'
           AND current_setting('transaction_read_only') = 'off'
           AND NOT EXISTS (SELECT FROM pg_class c WHERE c.relname = ANY({types}) AND c.oid >= 16384
                           AND c.oid <> t.oid AND c.relkind IN ('r', 'p', 'v', 'm', 'f'))
           AND {calls_are_plain} AND {writes_are_plain} AND {}",
        literal(&shape.table),
        shape.is_read_alike()
    )
}

/// Null if the statement runs none. The bits of a trigger's type stand for each row, before, insert, delete and update.
/// One that runs before an insert may change its key. A cascade runs only if the key that it follows may change.
fn triggers(shape: &Shape) -> String {
    let is_upsert = shape.insert.as_ref().is_some_and(|it| it.on_conflict == OnConflict::DoUpdate);
    let (events, keeps_key) = match shape.verb {
        Verb::Insert => (if is_upsert { 4 | 16 } else { 4 }, "tgtype & 6 <> 6"),
        Verb::Delete => (8, "true"),
        _ => (16, "true"),
    };
    let cascades = match shape.verb {
        Verb::Delete => "confdeltype NOT IN ('a', 'r')".into(),
        _ => format!(
            "confupdtype NOT IN ('a', 'r') AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid
                 AND attnum = ANY(confkey) AND (attgenerated <> '' OR attname = ANY({})))",
            names(shape.assigned.iter().map(|it| &it.0))
        ),
    };
    format!(
        "(SELECT every(tgtype & 1 = 1 AND {keeps_key})
          FROM pg_trigger g LEFT JOIN pg_constraint c ON c.oid = tgconstraint
          WHERE tgrelid = t.oid AND tgtype & {events} <> 0
            AND (NOT tgisinternal OR tgfoid >= 16384 OR confrelid = t.oid AND {cascades}))"
    )
}

pub fn names<'a>(names: impl Iterator<Item = &'a String>) -> String {
    format!("ARRAY[{}]::name[]", Vec::from_iter(names.map(|it| literal(it))).join(", "))
}

/// Whether no default, check or type of the table may read, and it and its sequences are logged.
fn writes_are_plain() -> String {
    format!(
        "relpersistence = 'p' AND NOT EXISTS (SELECT FROM pg_class WHERE relpersistence <> 'p' AND oid IN (
             SELECT objid FROM pg_depend WHERE (refclassid, refobjid, classid) = (t.tableoid, t.oid, t.tableoid)
             UNION ALL SELECT refobjid FROM pg_attrdef a JOIN pg_depend ON (classid, objid) = (a.tableoid, a.oid)
             WHERE adrelid = t.oid AND refclassid = t.tableoid))
         AND NOT EXISTS (SELECT FROM pg_depend d JOIN pg_proc p ON p.oid = refobjid
             WHERE refclassid = 'pg_proc'::regclass AND provolatile <> 'i' AND prolang <> 13
               AND (classid, objid) IN (
                 SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = t.oid UNION ALL
                 SELECT 'pg_type'::regclass, atttypid FROM pg_attribute
                 WHERE attrelid = t.oid AND atttypid >= 16384 UNION ALL
                 SELECT tableoid, oid FROM pg_constraint WHERE conrelid = t.oid))
         AND NOT EXISTS (SELECT FROM (
                 SELECT adbin FROM pg_attrdef WHERE adrelid = t.oid UNION ALL
                 SELECT (SELECT typdefaultbin FROM pg_type WHERE oid = atttypid) FROM pg_attribute
                 WHERE attrelid = t.oid AND atttypid >= 16384 UNION ALL
                 SELECT conbin FROM pg_constraint WHERE conrelid = t.oid) AS code (tree)
             WHERE tree::text ~ {READS})"
    )
}
