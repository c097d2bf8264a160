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
        UNION SELECT callee.oid FROM privileged,
          unnest((SELECT regexp_split_to_array(lower(CASE WHEN prosrc <> '' THEN prosrc ELSE
            (SELECT string_agg(refobjid::regproc::text, ' ') FROM pg_depend
              WHERE classid = 'pg_proc'::regclass AND objid = id) END), '[^[:alnum:]_]+')
            FROM pg_proc WHERE oid = id)) word,
          (SELECT oid, substring(lower(proname), '[[:alnum:]_]+') AS first_word
            FROM pg_proc WHERE oid >= 16384 OFFSET 0) callee WHERE word = first_word),
      privileged_ids AS MATERIALIZED (SELECT array_agg(id) FROM privileged)
      """;
  /**
   * The relations and functions that may write, or call, the one named `way`: by a view or rule, a
   * cascading key, a parent table, a trigger, or a function's body. The columns are those of `way`.
   */
  private static final String WAYS_TO_IT =
      """
      SELECT ev_class, false, true, 'INSERT, UPDATE' FROM pg_depend JOIN pg_rewrite w
        ON w.oid = objid AND classid = 'pg_rewrite'::regclass
        WHERE refclassid = 'pg_class'::regclass AND refobjid = way.id AND NOT is_function
        AND CASE WHEN ev_class <> refobjid
          THEN ev_type <> '1' OR pg_relation_is_updatable(ev_class, false) > 0 END
      UNION ALL SELECT confrelid, false, true, 'UPDATE' FROM pg_constraint
        WHERE conrelid = way.id AND NOT is_function
        AND (confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))
      UNION ALL SELECT inhparent, false, true, rights FROM pg_inherits
        WHERE inhrelid = way.id AND NOT is_function
      UNION ALL SELECT tgrelid, false, suffices, 'INSERT, UPDATE' FROM pg_trigger
        WHERE tgfoid = way.id AND is_function AND NOT tgisinternal
      UNION ALL SELECT p.oid, true, prosecdef AND (is_function
          OR has_any_column_privilege(proowner, way.id, rights)
          OR has_table_privilege(proowner, way.id, 'DELETE, TRUNCATE')), rights
        FROM pg_proc p, lower(CASE WHEN is_function
          THEN (SELECT proname FROM pg_proc WHERE oid = way.id)
          ELSE (SELECT relname FROM pg_class WHERE oid = way.id) END) name
        WHERE p.oid = ANY ((TABLE privileged_ids)::oid[]) AND CASE
          WHEN prosrc = '' THEN provolatile = 'v' AND way.id IN (SELECT refobjid FROM pg_depend
            WHERE classid = 'pg_proc'::regclass AND objid = p.oid)
          WHEN probin IS NOT NULL THEN prosecdef AND provolatile = 'v' AND NOT is_function
          WHEN NOT is_function AND (prosecdef OR prorettype <> 'trigger'::regtype)
            AND prosrc ~* '[[:<:]]execute[[:>:]]' THEN true
          WHEN strpos(lower(prosrc), split_part(name, '"', 1)) = 0 THEN false
          WHEN is_function OR prosrc ~* '[[:<:]](insert|update|delete|merge|truncate|copy)[[:>:]]'
          THEN regexp_split_to_array(lower(prosrc), '[^[:alnum:]_]+') || ''::text
            @> regexp_split_to_array(name, '[^[:alnum:]_]+') END
      """;
  /**
   * A way suffices if its user needs no right on what lies behind it. A superuser counts as a
   * service only if it owns the service's table, or has a service's session.
   */
  private static final String SHARED =
      ("WITH RECURSIVE " + PRIVILEGED + ", way (target, id, is_function, suffices, rights) AS (")
          + (" SELECT used.oid, used.oid::oid, false, true, 'INSERT, UPDATE' FROM (" + USED)
          + " AND relkind <> 'S' AND relname <> 'amalgam_branches') used"
          + (" UNION SELECT target, further.* FROM way, LATERAL (" + WAYS_TO_IT + ") further)")
          + " SELECT target FROM way WHERE suffices AND EXISTS ("
          + ("SELECT FROM pg_roles r, (SELECT " + SERVICE_TABLE + " AS id) theirs")
          + " WHERE rolcanlogin AND has_table_privilege(r.oid, id, 'INSERT')"
          + " AND CASE WHEN is_function THEN has_function_privilege(r.oid, way.id, 'EXECUTE')"
          + " AND pg_get_function_result(way.id) NOT IN ('trigger', 'event_trigger') IS NOT FALSE"
          + " ELSE has_any_column_privilege(r.oid, way.id, rights)"
          + " OR has_table_privilege(r.oid, way.id, 'DELETE, TRUNCATE') END"
          + " AND (NOT rolsuper OR r.oid = ALL (SELECT relowner FROM pg_class WHERE oid = id)"
          + " OR r.oid IN (SELECT usesysid FROM pg_stat_activity"
          + " WHERE application_name LIKE 'amalgam:%')))";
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
            + " view, a parent table, a cascading key or a SECURITY DEFINER function. Use the"
            + " proxy here too, take that right from its role, or choose a weaker level";
    vetoAny(branch, SHARED, why);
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
