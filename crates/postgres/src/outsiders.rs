//! Keeps a statement from reading in another process, whose locks and counts the adapter cannot see.
//!
//! Parallel workers are such processes, so a locking statement gets none. Code can still ask for
//! them again, or open a second session with `dblink`. A statement that may run such code is vetoed.
//! One that could reach it only by a computed name locks all tables.

use amalgam::Reason;
use amalgam_sql::spelled_out;

use crate::{
    code::Code,
    connection::{Connection, Trouble},
    query::Query,
    relation::Relation,
};

/// The first setting is checked whenever a worker would start, also for an index build or a plan that was
/// made earlier. The second only keeps the planner from counting on workers.
pub const NO_WORKERS: &str =
    "SET LOCAL max_parallel_workers = 0; SET LOCAL max_parallel_workers_per_gather = 0";

/// Finds a function that reads in another process, and that the statement in `$1` may have run. `users` has those
/// functions, and all that depends on one or names it. The statement uses a function or a view by naming it, and a
/// trigger, default, check or policy by locking its table. It could use an operator, a cast or a domain anywhere.
///
/// To print a parsed body locks its tables. So that is done only if it has `max_par` in a string, or runs a query.
const CULPRIT: &str = r"
    WITH RECURSIVE code AS MATERIALIZED (
        SELECT oid, proname, probin, lower(concat(prosrc, ' ', proconfig,
                   CASE WHEN prosqlbody::text ~ ' 109 97 120 95 112 97 114 |:funcid (292[3-9]|293[0-8]|3685|3689|3690) '
                        THEN pg_get_function_sqlbody(oid) END)) AS text
        FROM pg_proc WHERE oid >= 16384),
    users (class, id, name, culprit) AS (
        SELECT 'pg_proc'::regclass::oid, oid, proname, proname FROM code
        WHERE probin ~ 'dblink|pg_background' OR strpos(text, 'max_parallel_workers') > 0
          AND text ~ $$\mmax_parallel_workers\M(?!=0)$$
        UNION SELECT next.*, culprit FROM users, LATERAL (
            SELECT 'pg_proc'::regclass::oid, oid, proname FROM code WHERE strpos(text, lower(name)) > 0
               AND regexp_split_to_array(' ' || text, $$\W+$$) @> regexp_split_to_array(lower(name), $$\W+$$)
            UNION ALL SELECT coalesce(v.tableoid, classid), coalesce(v.oid, objid), coalesce(v.relname, p.proname)
            FROM pg_depend LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (classid, objid)
            LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
            LEFT JOIN pg_class v ON v.oid = ev_class
            WHERE (refclassid, refobjid, deptype) = (class, id, 'n')) AS next)
    SELECT culprit::text FROM users WHERE CASE
        WHEN name IS NOT NULL THEN regexp_split_to_array(' ' || lower($1), $$\W+$$) @> regexp_split_to_array(lower(name), $$\W+$$)
        WHEN class IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_type'::regclass) THEN true
        ELSE EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'a') AND (
            refclassid = 'pg_type'::regclass OR refobjid IN (
                SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
                   AND (mode <> 'AccessShareLock' AND mode !~ '^(Row)?ShareLock' OR class = 'pg_policy'::regclass))))
        END
    UNION ALL SELECT 'the statement' WHERE $2 AND $1 ~* $$\mmax_parallel_workers\M$$
        OR current_setting('max_parallel_workers') <> '0' OR NOT current_setting('track_counts')::bool
    LIMIT 1";

/// Fails if the statement that has just run may have read in another process.
pub async fn check(connection: &Connection, query: Query<'_>) -> Result<(), Trouble> {
    // In any other, a setting's name is only data.
    let may_set = query.begins_with(&["do"])
        || ["set_config", "pg_settings"].iter().any(|it| query.mentions(it));
    let Some(row) = connection.query(CULPRIT, &[&spelled_out(query.text), &may_set]).await?.pop()
    else {
        return Ok(());
    };
    let why = format!(
        "{} sets max_parallel_workers or track_counts, or opens another session, so what it reads \
         cannot be locked. Change that, or use Sql::unlocked",
        row.get::<&str>(0)?
    );
    Err(Trouble::Refused(Reason::Vetoed, why))
}

/// All that the role can lock, if `$1`, or if the database has a function that opens a session or asks for workers.
const ALL_TABLES: &str = r"
    SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class
    WHERE ($1 OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND (
              probin ~ 'dblink|pg_background' OR concat(prosrc, ' ', proconfig) ~* $$\mmax_parallel_workers\M(?!=0)$$)))
      AND oid >= 16384 AND oid <> $2 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition
      AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE')";

/// Whether any function of the database can read a table in another process.
pub async fn are_possible(connection: &Connection) -> Result<bool, Trouble> {
    Ok(!connection.query(ALL_TABLES, &[&false, &0_u32]).await?.is_empty())
}

/// The tables that this code may read in another process without naming the way.
pub async fn tables_in_reach(
    connection: &Connection,
    code: &Code,
    query: Query<'_>,
) -> Result<Vec<Relation>, Trouble> {
    let may_start_workers = code.is_for_workers
        && (code.is_dynamic() || code.has_any(&["set_config", "pg_settings"]))
        && code
            .strings(query.text)
            .any(|it| ["parallel", "workers"].iter().any(|word| it.to_lowercase().contains(word)));
    if !code.is_dynamic() && !may_start_workers {
        return Ok(Vec::new());
    }
    let rows = connection.query(ALL_TABLES, &[&may_start_workers, &connection.file.table]).await?;
    Relation::all(&rows)
}
