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

  static final String USED =
      "SELECT t.oid::regclass FROM pg_locks JOIN pg_class t ON t.oid = relation"
          + " WHERE pid = pg_backend_pid() AND t.oid >= 16384 AND relkind IN ('r', 'p', 'm', 'S')";
  /** To make or empty such a table leaves nothing that a crash could take. */
  private static final String UNLOGGED =
      USED
          + " AND CASE WHEN relpersistence = 'u' THEN mode = 'RowExclusiveLock' OR relkind = 'r'"
          + " AND mode = 'AccessExclusiveLock' AND pg_relation_size(t.oid) > 0 END";
  private static final String LATER_COMMIT =
      "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL client_min_messages = warning;"
          + " INSERT INTO %s VALUES ('', '%s', '', 0);"
          + " DELETE FROM %1$s WHERE resource_id = '' AND txn = '%2$s'; COMMIT";

  private PostgresChecks() {}

  static void vetoUnloggedWrites(Session branch) throws SQLException {
    String why = "it wrote to %s, which a crash would empty. Make that logged";
    vetoAny(branch.value(UNLOGGED), why);
  }

  static void vetoTablesOfService(Session branch) throws SQLException {
    String why =
        "it uses %s, which this database's adapter or proxy may write without a turn, perhaps by a"
            + " view, a parent table, a cascading key or a SECURITY DEFINER function. If those"
            + " lead to dynamic SQL or to C, all that their owner may write counts. Use the"
            + " proxy here too, take that right from its role, or choose a weaker level";
    vetoAny(ServiceWrites.sharedTable(branch), why);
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

  private static void vetoAny(String table, String why) {
    if (table != null) {
      throw AbortedException.of(Reason.VETOED, why.formatted(table), null);
    }
  }
}
