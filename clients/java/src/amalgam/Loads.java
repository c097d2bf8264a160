package amalgam;

import java.sql.SQLException;

/**
 * Notices that amalgam_branches has been made anew, as by the load of a dump, or is on another
 * server. Its receipts may be there long before the other tables' rows, and only the operator knows
 * when a load is over.
 *
 * <p>The log has the identity of the table that was last accepted. The operator accepts another by
 * a row that names it, which serves all pools of the database. Rows replicate, so that can be done
 * for a replica in advance.
 */
final class Loads {
  private static final String ROW = "INSERT INTO amalgam_branches VALUES ('loaded', '%s', '0', 0)";
  private static final String HAS_ROW =
      "SELECT 1 FROM amalgam_branches WHERE resource_id = 'loaded' AND txn = ?";

  /**
   * New servers give out the same oids. So this row names the transaction that wrote it, which is
   * true of a standby's copy, and not of a dump's. Each new session is asked for it.
   */
  private static final String POSTGRES_ROW =
      "INSERT INTO amalgam_branches VALUES ('loaded', '%s', '0', mod(txid_current(), 4294967296))"
          + " ON CONFLICT (resource_id, txn) DO UPDATE SET number = excluded.number";

  private static final String POSTGRES_HAS_ROW = HAS_ROW + " AND xmin::text = number::text";
  private static final String POSTGRES_TABLE =
      "SELECT 'oid ' || 'amalgam_branches'::regclass::oid";
  /**
   * What release 0.3.0 has logged. It is null if the key is younger than the table, as after any
   * load that was not one transaction.
   */
  private static final String POSTGRES_FORMER_NAME =
      "SELECT conrelid FROM pg_constraint c"
          + " JOIN pg_depend k ON k.classid = c.tableoid AND k.objid = c.oid"
          + " JOIN pg_depend t ON t.refclassid = k.refclassid AND t.refobjid = conrelid"
          + " WHERE conrelid = 'amalgam_branches'::regclass AND contype = 'p'"
          + " AND t.classid = 'pg_type'::regclass AND t.xmin = k.xmin";

  private static final String OUR_TABLE =
      " FROM information_schema.TABLES"
          + " WHERE table_schema = DATABASE() AND table_name = 'amalgam_branches'";
  /** New servers give out the same ids, so the time must tell their tables apart. */
  private static final String MARIADB_TABLE =
      "SELECT CONCAT(MAX(table_id), '@', @@GLOBAL.server_id, '@',"
          + " (SELECT UNIX_TIMESTAMP(create_time)"
          + OUR_TABLE
          + ")) FROM information_schema.INNODB_SYS_TABLES WHERE BINARY name = CONCAT(BINARY"
          + " CONVERT(IF(@@lower_case_table_names, LOWER(DATABASE()), DATABASE()) USING filename),"
          + " '/amalgam_branches')";
  /** A user of MySQL need not be able to read InnoDB's ids. */
  private static final String MYSQL_TABLE =
      "SELECT CONCAT(UNIX_TIMESTAMP(create_time), '@', @@GLOBAL.server_id)" + OUR_TABLE;
  /** What release 0.3.0 has logged for those two. */
  private static final String FORMER_NAME = "SELECT CONCAT('made ', create_time)" + OUR_TABLE;

  private final Resource resource;
  private final DdlCache<String> identities = new DdlCache<>(Loads::askInnoDb);
  private volatile String lastLogged;

  Loads(Resource resource) {
    this.resource = resource;
  }

  /** For a session that was admitted before. */
  boolean isAccepted(Session session) throws SQLException {
    return !session.isFamiliar || identity(session).equals(logged());
  }

  /** The same for MariaDB or MySQL, with the stamp that the session has just read. */
  boolean isAccepted(Session session, DdlCache.Stamp stamp) throws SQLException {
    return identities.get(session, stamp).equals(logged());
  }

  /** Accepts the table if it may. Otherwise returns the statement by which an operator does. */
  String admit(Session session) throws SQLException {
    if (!session.isFamiliar) {
      return null;
    }
    boolean isPostgres = session instanceof PostgresSession;
    String table = identity(session);
    String logged = logged();
    boolean isAccepted =
        !isPostgres && table.equals(logged)
            || session.value(isPostgres ? POSTGRES_HAS_ROW : HAS_ROW, table) != null;
    if (!isAccepted) {
      String row = (isPostgres ? POSTGRES_ROW : ROW).formatted(table);
      String formerName = session.value(isPostgres ? POSTGRES_FORMER_NAME : FORMER_NAME);
      if (formerName == null || logged != null && !logged.equals(formerName)) {
        return row;
      } else if (isPostgres) {
        session.run(row);
      }
    }
    try {
      if (!table.equals(logged)) {
        Native.accept(resource.number, table);
        lastLogged = table;
      }
    } catch (AmalgamException away) {
      throw new SQLException(away.getMessage(), "08004", away);
    }
    return null;
  }

  private String identity(Session session) throws SQLException {
    return session.isMySql()
        ? identities.get(session, DdlCache.stamp(session))
        : session.value(POSTGRES_TABLE);
  }

  private static String askInnoDb(Session session) throws SQLException {
    String table = session.value(session instanceof MariaDbSession ? MARIADB_TABLE : MYSQL_TABLE);
    if (table == null) {
      throw new SQLException("the database has no InnoDB table amalgam_branches", "08004");
    }
    return table;
  }

  /** While the daemon is away, its last word will do, since no other table can be accepted. */
  private String logged() throws SQLException {
    try {
      String logged = Native.table(resource.number);
      lastLogged = logged;
      return logged;
    } catch (AmalgamException away) {
      if (lastLogged == null) {
        throw new SQLException(away.getMessage(), "08004", away);
      }
      return lastLogged;
    }
  }
}
