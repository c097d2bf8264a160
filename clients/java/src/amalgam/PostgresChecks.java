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
  /** A superuser counts as a service only if it owns that table, or has a service's session. */
  private static final String SHARED =
      USED
          + " AND relkind <> 'S' AND relname <> 'amalgam_branches' AND EXISTS ("
          + ("SELECT FROM pg_roles r, (SELECT " + SERVICE_TABLE + " AS id) theirs")
          + " WHERE rolcanlogin AND has_table_privilege(r.oid, id, 'INSERT')"
          + " AND (has_any_column_privilege(r.oid, t.oid, 'INSERT, UPDATE')"
          + " OR has_table_privilege(r.oid, t.oid, 'DELETE, TRUNCATE'))"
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
        "it uses %s, which this database's adapter or proxy may write without a turn. Use the"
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
      if (statement.getWarnings() != null) {
        throw new SQLException("no standby is known to have it", "08007", statement.getWarnings());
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
