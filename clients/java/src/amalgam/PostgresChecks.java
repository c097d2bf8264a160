package amalgam;

import java.sql.SQLException;
import java.sql.Statement;

/** Finds the work of a branch that PostgreSQL could lose, or that its turn does not protect. */
final class PostgresChecks {
  /** Undoes a branch's own choice of a weaker commit, and any default that waits for no disk. */
  static final String WAIT_FOR_DISKS =
      "SELECT set_config('synchronous_commit', NULL, false)"
          + " WHERE current_setting('synchronous_commit') IN ('off', 'local');"
          + " SELECT set_config('synchronous_commit', 'on', false)"
          + " WHERE current_setting('synchronous_commit') = 'off'";
  /** The adapter and the proxy keep this table. It is null in a database that they do not use. */
  static final String SERVICE_TABLE =
      "CASE WHEN has_schema_privilege(to_regnamespace('public')::oid, 'USAGE')"
          + " THEN to_regclass('public.amalgam_commits')::oid END";

  private static final String USED =
      "SELECT t.oid::regclass FROM pg_locks JOIN pg_class t ON t.oid = relation"
          + " WHERE pid = pg_backend_pid() AND t.oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S')";
  /** To make or empty such a table leaves nothing that a crash could take. */
  private static final String UNLOGGED =
      USED
          + " AND CASE WHEN relpersistence = 'u' THEN mode = 'RowExclusiveLock' OR relkind = 'r'"
          + " AND mode = 'AccessExclusiveLock' AND pg_relation_size(t.oid) > 0 END";
  /** The functions that may run with more than their session's rights. Mostly there are few. */
  private static final String PRIVILEGED =
      """
      privileged (id) AS (SELECT oid FROM pg_proc WHERE oid >= 16384
          AND (prosecdef OR prorettype = 'trigger'::regtype)
        UNION SELECT refobjid FROM pg_depend JOIN pg_proc p ON p.oid = refobjid
          WHERE refclassid = 'pg_proc'::regclass AND provolatile = 'v' AND classid IN (
            'pg_attrdef'::regclass, 'pg_constraint'::regclass, 'pg_policy'::regclass,
            'pg_rewrite'::regclass)
        UNION SELECT callee.oid FROM privileged,
          unnest((SELECT regexp_split_to_array(lower(CASE WHEN prosrc <> '' THEN prosrc ELSE
            (SELECT string_agg(refobjid::regproc::text, ' ') FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = id) END), '[^[:alnum:]_]+')
            FROM pg_proc WHERE oid = id)) word,
          (SELECT oid, substring(lower(proname), '[[:alnum:]_]+') AS first_word
            FROM pg_proc WHERE oid >= 16384 OFFSET 0) callee WHERE word = first_word),
      privileged_ids AS MATERIALIZED (SELECT array_agg(id) FROM privileged)
      """;
  /** PostgreSQL's own libraries whose volatile functions write no table in their transaction. */
  private static final String HARMLESS_LIBRARIES =
      "amcheck|autoinc|dblink|insert_username|isn|lo|moddatetime|pageinspect|pg_buffercache"
          + "|pg_freespacemap|pg_prewarm|pg_stat_statements|pg_trgm|pg_visibility|pgcrypto"
          + "|pgrowlocks|pgstattuple|postgres_fdw|sslinfo|tablefunc|tcn|uuid-ossp";
  /** Code in C and dynamic SQL may write all that the role which they run as may write. */
  private static final String OPAQUE =
      """
      SELECT NULL, CASE WHEN prosecdef THEN proowner END, oid, true, prosecdef, 'INSERT, UPDATE'
        FROM pg_proc WHERE oid = ANY ((TABLE privileged_ids)::oid[]) AND CASE
          WHEN probin IS NULL THEN prosrc ~* '[[:<:]](execute[[:>:]]|spi_)'
          ELSE provolatile = 'v' AND probin !~ '(^|/)(%s)$' END
      """
          .formatted(HARMLESS_LIBRARIES);
  /**
   * The relations and functions that may write, or call, the one named `way`: by a view or rule, a
   * cascading key, a parent table, a trigger, a default, check or policy, or a function's body. A
   * definer lends its owner's rights, and a cascade lends those of its table's owner. The rights
   * include SELECT if even to read the relation calls the function.
   */
  private static final String WAYS_TO_IT =
      """
      SELECT NULL::oid AS lender, ev_class AS id, false AS is_function,
        rights !~ 'SELECT' AS suffices,
        CASE WHEN rights ~ 'SELECT' THEN rights ELSE 'INSERT, UPDATE' END AS rights
        FROM pg_depend JOIN pg_rewrite w
        ON w.oid = objid AND classid = 'pg_rewrite'::regclass
        WHERE refclassid = 'pg_class'::regclass AND refobjid = way.id AND NOT is_function
        AND CASE WHEN ev_class <> refobjid THEN ev_type <> '1' OR rights ~ 'SELECT'
          OR pg_relation_is_updatable(ev_class, false) > 0 END
      UNION ALL SELECT (SELECT relowner FROM pg_class WHERE oid = conrelid),
        confrelid, false, true, 'UPDATE' FROM pg_constraint
        WHERE conrelid = way.id AND NOT is_function
        AND ('d' IN (confdeltype, confupdtype)
          OR rights <> 'INSERT' AND (confdeltype IN ('c', 'n') OR confupdtype IN ('c', 'n')))
      UNION ALL SELECT NULL, inhparent, false, rights !~ 'SELECT', rights FROM pg_inherits
        WHERE inhrelid = way.id AND NOT is_function
      UNION ALL SELECT NULL, tgrelid, false, suffices, 'INSERT, UPDATE' FROM pg_trigger
        WHERE tgfoid = way.id AND is_function AND NOT tgisinternal
      UNION ALL SELECT NULL, caller, false, false, needs FROM pg_depend, LATERAL (
          SELECT adrelid, 'INSERT' FROM pg_attrdef WHERE (tableoid, oid) = (classid, objid)
          UNION ALL SELECT conrelid, 'INSERT, UPDATE' FROM pg_constraint
            WHERE (tableoid, oid) = (classid, objid) AND conrelid <> 0
          UNION ALL SELECT polrelid, 'SELECT, INSERT, UPDATE' FROM pg_policy
            WHERE (tableoid, oid) = (classid, objid)
          UNION ALL SELECT ev_class, 'SELECT, INSERT, UPDATE' FROM pg_rewrite
            WHERE (tableoid, oid) = (classid, objid)) callers (caller, needs)
        WHERE refclassid = 'pg_proc'::regclass AND refobjid = way.id AND is_function
      UNION ALL SELECT CASE WHEN prosecdef THEN proowner END,
        p.oid, true, prosecdef AND (is_function
          OR has_any_column_privilege(proowner, way.id, rights)
          OR has_table_privilege(proowner, way.id, 'DELETE, TRUNCATE')), 'INSERT, UPDATE'
        FROM pg_proc p, lower(CASE WHEN is_function
          THEN (SELECT proname FROM pg_proc WHERE oid = way.id)
          ELSE (SELECT relname FROM pg_class WHERE oid = way.id) END) name
        WHERE p.oid = ANY ((TABLE privileged_ids)::oid[]) AND CASE
          WHEN prosrc = '' THEN (provolatile = 'v' OR rights ~ 'SELECT')
            AND way.id IN (SELECT refobjid FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = p.oid)
          WHEN probin IS NOT NULL THEN false
          WHEN strpos(lower(prosrc), split_part(name, '"', 1)) = 0 THEN false
          WHEN is_function OR rights ~ 'SELECT'
            OR prosrc ~* '[[:<:]](insert|update|delete|merge|truncate|copy)[[:>:]]'
          THEN regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+') || ''::text
            @> regexp_split_to_array(name, '[^[:alnum:]_]+') END
      """;
  /** A superuser counts only if it owns the service's table, or has a service's session. */
  private static final String SERVICE_ROLES =
      ("SELECT r.oid FROM pg_roles r, (SELECT " + SERVICE_TABLE + " AS id) theirs")
          + " WHERE rolcanlogin AND has_table_privilege(r.oid, id, 'INSERT')"
          + " AND (NOT rolsuper OR r.oid = ALL (SELECT relowner FROM pg_class WHERE oid = id)"
          + " OR r.oid IN (SELECT usesysid FROM pg_stat_activity"
          + " WHERE application_name LIKE 'amalgam:%'))";
  /** A way suffices if its user needs no right on what lies behind it. */
  private static final String WRITER_MAY_TAKE_WAY =
      """
      suffices AND CASE WHEN is_function THEN has_function_privilege(writer.role, way.id, 'EXECUTE')
        AND pg_get_function_result(way.id) NOT IN ('trigger', 'event_trigger') IS NOT FALSE
        ELSE has_any_column_privilege(writer.role, way.id, rights)
          OR has_table_privilege(writer.role, way.id, 'DELETE, TRUNCATE') END
      """;
  /**
   * A way leads either to a table that the branch uses, or to opaque code, which then runs as the
   * way's lender. The writers are the service's roles, and the lenders that they can reach.
   */
  private static final String SHARED =
      ("WITH RECURSIVE " + PRIVILEGED)
          + ", way (target, lender, id, is_function, suffices, rights) AS ("
          + (" SELECT used.oid, NULL, used.oid::oid, false, true, 'INSERT, UPDATE' FROM (" + USED)
          + (" AND relkind <> 'S' AND relname <> 'amalgam_branches') used UNION " + OPAQUE)
          + " UNION SELECT target, CASE WHEN target IS NULL THEN coalesce(way.lender, next.lender)"
          + " END, next.id, next.is_function, next.suffices, next.rights"
          + (" FROM way, LATERAL (" + WAYS_TO_IT + ") next), writer (role) AS (" + SERVICE_ROLES)
          + " UNION SELECT lender FROM writer, way WHERE lender IS NOT NULL AND "
          + (WRITER_MAY_TAKE_WAY + ") SELECT target FROM writer, way WHERE target IS NOT NULL AND ")
          + WRITER_MAY_TAKE_WAY;
  private static final String LATER_COMMIT =
      "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL client_min_messages = warning;"
          + " INSERT INTO %s VALUES ('', '%s', '', 0);"
          + " DELETE FROM %1$s WHERE resource_id = '' AND txn = '%2$s'; COMMIT";

  private PostgresChecks() {}

  static void vetoUnloggedWrites(Session branch) throws SQLException {
    vetoAny(branch, UNLOGGED, "it wrote to %s, which a crash would empty. Make that logged");
  }

  static void vetoTablesOfService(Session branch) throws SQLException {
    String why =
        "it uses %s, which this database's adapter or proxy may write without a turn, perhaps by a"
            + " view, a parent table, a cascading key or a SECURITY DEFINER function. If those"
            + " lead to dynamic SQL or to C, all that their owner may write counts. Use the"
            + " proxy here too, take that right from its role, or choose a weaker level";
    // The planner takes this query for a long one, and would compile it for seconds.
    String jit = branch.value("SELECT current_setting('jit'), set_config('jit', 'off', true)");
    vetoAny(branch, SHARED + "; SET LOCAL jit = " + jit, why);
  }

  /**
   * A wait for the standby that is cancelled ends well, with a warning, and the driver drops that
   * of a prepare. But a standby that has a later commit has the prepare too.
   */
  static void awaitStandby(PostgresSession prepared) throws SQLException {
    prepared.connection.setAutoCommit(true);
    try (Statement statement = prepared.connection.createStatement()) {
      statement.execute(LATER_COMMIT.formatted(prepared.receipts, prepared.label.globalId()));
      for (var said = statement.getWarnings(); said != null; said = said.getNextWarning()) {
        // The driver calls even a line for debugging a warning.
        if (!"00000".equals(said.getSQLState())) {
          throw new SQLException("no standby is known to have it", "08007", said);
        }
      }
    }
  }

  private static void vetoAny(Session branch, String query, String why) throws SQLException {
    String table = branch.value(query);
    if (table != null) {
      throw AbortedException.of(Reason.VETOED, why.formatted(table), null);
    }
  }
}
