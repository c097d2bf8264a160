package amalgam;

import java.sql.SQLException;

/**
 * Notices that amalgam_branches has been made anew, as by the load of a dump. Its receipts may be
 * there long before the other tables' rows, and only the operator knows when a load is over.
 *
 * <p>The log has the identity of the table that was last accepted. The operator accepts another by
 * a row that names it, which serves all pools of the database.
 */
final class Loads {
  private static final String ROW = "INSERT INTO amalgam_branches VALUES ('loaded', '%s', '0', 0)";
  private static final String HAS_ROW =
      "SELECT 1 FROM amalgam_branches WHERE resource_id = 'loaded' AND txn = ?";

  private static final String POSTGRES_TABLE = "SELECT 'amalgam_branches'::regclass::oid";
  private static final String POSTGRES_MAY_ASK =
      "SELECT 1 WHERE has_function_privilege('pg_control_system()', 'EXECUTE')";
  private static final String POSTGRES_SERVER = "SELECT system_identifier FROM pg_control_system()";

  private static final String MARIADB_TABLE =
      "SELECT CONCAT(MAX(table_id), '@', @@GLOBAL.server_id)"
          + " FROM information_schema.INNODB_SYS_TABLES WHERE BINARY name = CONCAT(BINARY CONVERT("
          + "IF(@@lower_case_table_names, LOWER(DATABASE()), DATABASE()) USING filename),"
          + " '/amalgam_branches')";
  private static final String OUR_TABLE =
      " FROM information_schema.TABLES"
          + " WHERE table_schema = DATABASE() AND table_name = 'amalgam_branches'";
  /** New servers give out the same ids, so the time must tell their tables apart. */
  private static final String MARIADB_MADE = "SELECT UNIX_TIMESTAMP(create_time)" + OUR_TABLE;
  /** That time is of a file's last change, so it also moves with a chown between two runs. */
  private static final String IS_FROM_EARLIER_RUN =
      "SELECT 1 FROM DUAL WHERE ? + 0 <= (UUID_SHORT() >> 24) & 0xFFFFFFFF";
  /** A user of MySQL need not be able to read InnoDB's ids. */
  private static final String MYSQL_TABLE =
      "SELECT CONCAT(UNIX_TIMESTAMP(create_time), '@', @@GLOBAL.server_id)" + OUR_TABLE;
  /** What release 0.3.0 has logged for those two. For PostgreSQL it has logged the oid alone. */
  private static final String FORMER_NAME = "SELECT CONCAT('made ', create_time)" + OUR_TABLE;

  private static final String HAS_REPLICATED =
      "SHOW GLOBAL VARIABLES WHERE variable_name IN ('gtid_slave_pos', 'gtid_executed', 'wsrep_on')"
          + " AND value NOT IN ('', 'OFF')";

  private final Resource resource;
  private final DdlCache<String> identities = new DdlCache<>(Loads::askInnoDb);
  private volatile String lastLogged;
  /** The run of the server that last had the accepted table. Within it, an id is unique. */
  private volatile String lastOrigin;

  Loads(Resource resource) {
    this.resource = resource;
  }

  boolean isAccepted(Session session) throws SQLException {
    return !session.isFamiliar || identity(session).equals(logged());
  }

  /** The same for MariaDB or MySQL, with the stamp that the session has just read. */
  boolean isAccepted(Session session, String stamp) throws SQLException {
    return identities.get(session, stamp).equals(logged());
  }

  /** Accepts the table if it may. Otherwise returns the statement by which an operator does. */
  String admit(Session session) throws SQLException {
    if (!session.isFamiliar) {
      return null;
    }
    String table = identity(session);
    String logged = logged();
    if (table.equals(logged)) {
      lastOrigin = session.origin;
      return null;
    } else if (logged != null
        && !isSuccessor(table, logged, session)
        && session.value(HAS_ROW, table) == null) {
      return ROW.formatted(table);
    }
    try {
      Native.accept(resource.number, table);
    } catch (AmalgamException away) {
      throw new SQLException(away.getMessage(), "08004", away);
    }
    lastLogged = table;
    lastOrigin = session.origin;
    return null;
  }

  /** Whether the identity differs for another reason than a load. */
  private boolean isSuccessor(String table, String logged, Session session) throws SQLException {
    String[] now = table.split("@");
    String[] before = logged.split("@");
    if (session instanceof PostgresSession) {
      return now[0].equals(before[0]) && (now.length == 1 || before.length == 1);
    } else if (before.length == 1) {
      return logged.equals(session.value(FORMER_NAME));
    } else if (now[0].equals(before[0]) && now[1].equals(before[1])) {
      return session.origin.equals(lastOrigin)
          || session.value(IS_FROM_EARLIER_RUN, now[2]) != null;
    }
    // A replica that takes over has numbered its tables itself.
    return !now[1].equals(before[1]) && session.value(HAS_REPLICATED) != null;
  }

  /** The table's number, and that of the server in which it counts. */
  private String identity(Session session) throws SQLException {
    if (session.isMySql()) {
      return identities.get(session, DdlCache.stamp(session));
    } else if (session.origin == null) {
      boolean mayAsk = session.value(POSTGRES_MAY_ASK) != null;
      session.origin = mayAsk ? "@" + session.value(POSTGRES_SERVER) : "";
    }
    return session.value(POSTGRES_TABLE) + session.origin;
  }

  private static String askInnoDb(Session session) throws SQLException {
    String table = session.value(session instanceof MariaDbSession ? MARIADB_TABLE : MYSQL_TABLE);
    if (table == null) {
      throw new SQLException("the database has no InnoDB table amalgam_branches", "08004");
    }
    return session instanceof MariaDbSession ? table + "@" + session.value(MARIADB_MADE) : table;
  }

  /** While the daemon is away, its last word will do. */
  private String logged() {
    try {
      lastLogged = Native.table(resource.number);
    } catch (AmalgamException away) {
      // No other table can be accepted meanwhile.
    }
    return lastLogged;
  }
}
