package amalgam;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import javax.sql.XADataSource;

/**
 * Reads from MariaDB which of Amalgam's transactions wait for which.
 *
 * <p>InnoDB names only sessions. So each branch first writes its transaction's id to its session's
 * row of a table, where every process can see it with an uncommitted read.
 *
 * <p>InnoDB also answers from a cache, which it renews only if nobody has read it for 100 ms. So
 * all processes read it at the same ticks of the database's clock. And a look counts only if the
 * cache shows that very look as a running query.
 */
final class MariaDbWaits {
  /** The error code for a victim of InnoDB's own detector. */
  static final int DEADLOCK = 1213;

  private static final int NO_SUCH_TABLE = 1146;
  private static final int LOCKED = 1205;
  private static final int TRIES = 3;
  private static final String TABLE =
      "CREATE TABLE IF NOT EXISTS amalgam_sessions (id BIGINT PRIMARY KEY,"
          + " session BIGINT NOT NULL, txn VARCHAR(64) NOT NULL, began DATETIME(6) NOT NULL)"
          + " ENGINE = InnoDB";
  private static final String ANNOUNCE =
      "INSERT INTO amalgam_sessions VALUES (?, CONNECTION_ID(), ?, UTC_TIMESTAMP(6))"
          + " ON DUPLICATE KEY UPDATE txn = VALUES(txn), began = VALUES(began)";
  private static final String TIDY =
      "SET STATEMENT innodb_lock_wait_timeout = 0 FOR DELETE FROM amalgam_sessions WHERE id = ?";
  private static final String UNUSED =
      "SELECT id FROM amalgam_sessions WHERE began < UTC_TIMESTAMP() - INTERVAL 1 MINUTE"
          + " LIMIT 1000";
  /** MariaDB uses a session's number again after a restart, so the latest row counts. */
  private static final String SESSIONS = "SELECT session, txn FROM amalgam_sessions ORDER BY began";

  private static final String LOOK =
      "BEGIN NOT ATOMIC"
          + " DO 'NONCE', SLEEP((125000 - MICROSECOND(SYSDATE(6)) % 125000) / 1e6);"
          + " SELECT LOCATE('NONCE', t.trx_query), t.trx_mysql_thread_id, b.trx_mysql_thread_id,"
          + " CONCAT_WS(' ', l.lock_table, l.lock_index, l.lock_data)"
          + " FROM information_schema.INNODB_TRX t"
          + " LEFT JOIN information_schema.INNODB_LOCK_WAITS w"
          + " ON w.requesting_trx_id = t.trx_id AND t.trx_id <> 0 AND w.blocking_trx_id <> 0"
          + " LEFT JOIN information_schema.INNODB_TRX b ON b.trx_id = w.blocking_trx_id"
          + " LEFT JOIN information_schema.INNODB_LOCKS l ON l.lock_id = w.requested_lock_id;"
          + " END";

  private record Edge(long waiter, long blocker, String lock) {}

  private final XADataSource database;
  private Session lookout;
  private boolean isClosed;
  private long nextTidy = System.nanoTime();

  /** Makes the table if there is none, and fails now if the user lacks a right. */
  MariaDbWaits(XADataSource database) throws SQLException {
    this.database = database;
    try (Session session = connect();
        Statement statement = session.connection().createStatement()) {
      try {
        statement.execute(SESSIONS + " LIMIT 0");
      } catch (SQLException error) {
        if (error.getErrorCode() != NO_SUCH_TABLE) {
          throw error;
        }
        statement.execute(TABLE);
      }
      statement.execute("SELECT COUNT(*) FROM information_schema.INNODB_TRX");
    } catch (SQLException error) {
      String needs = "To find deadlocks, Amalgam needs the PROCESS privilege and this table: ";
      throw new SQLException(error.getMessage() + ". " + needs + TABLE, error.getSQLState(), error);
    }
  }

  static boolean isFor(Session session) throws SQLException {
    return session.connection().getMetaData().getDatabaseProductVersion().contains("MariaDB");
  }

  /** This also makes InnoDB number the transaction. It shows all that have not written as 0. */
  void announce(Session session, String txn) throws SQLException {
    try (PreparedStatement statement = session.connection().prepareStatement(ANNOUNCE)) {
      statement.setLong(1, session.key());
      statement.setString(2, txn);
      statement.execute();
    }
  }

  /** Four strings for each wait of these leases: waiter, its statement, lock and blocker. */
  synchronized String[] list(Map<String, Lease> leases) throws SQLException {
    Map<String, Long> executions = executions(leases);
    if (executions.isEmpty() || isClosed) {
      return new String[0];
    }
    try (Statement statement = lookout().createStatement()) {
      Map<Long, String> txns = sessions(statement);
      final Set<Edge> edges = edges(statement);
      // Only what is the same before and after held during the look.
      txns.entrySet().retainAll(sessions(statement).entrySet());
      executions.entrySet().retainAll(executions(leases).entrySet());
      lookout().commit();
      List<String> waits = new ArrayList<>();
      for (Edge edge : edges) {
        String waiter = txns.get(edge.waiter());
        String blocker = txns.get(edge.blocker());
        if (executions.containsKey(waiter) && blocker != null) {
          waits.addAll(List.of(waiter, executions.get(waiter).toString(), edge.lock(), blocker));
        }
      }
      return waits.toArray(String[]::new);
    } catch (SQLException error) {
      disconnect();
      throw error;
    }
  }

  /** Now and then deletes the rows of connections that are idle or gone. */
  synchronized void tidy() throws SQLException {
    if (isClosed || System.nanoTime() - nextTidy < 0) {
      return;
    }
    nextTidy = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
    try (Statement statement = lookout().createStatement();
        PreparedStatement delete = lookout().prepareStatement(TIDY);
        ResultSet rows = statement.executeQuery(UNUSED)) {
      // No lock outlasts its statement, so a pause of this process holds up no other.
      lookout().setAutoCommit(true);
      while (rows.next()) {
        delete.setLong(1, rows.getLong(1));
        try {
          delete.execute();
        } catch (SQLException error) {
          if (error.getErrorCode() != LOCKED) {
            throw error;
          }
        }
      }
      lookout().setAutoCommit(false);
    } catch (SQLException error) {
      disconnect();
      throw error;
    }
  }

  synchronized void close() {
    isClosed = true;
    disconnect();
  }

  private static Map<String, Long> executions(Map<String, Lease> leases) {
    Map<String, Long> running = new HashMap<>();
    leases.forEach((txn, lease) -> running.put(txn, lease.execution()));
    running.values().removeIf(execution -> execution == 0);
    return running;
  }

  private static Map<Long, String> sessions(Statement statement) throws SQLException {
    Map<Long, String> txns = new HashMap<>();
    try (ResultSet rows = statement.executeQuery(SESSIONS)) {
      while (rows.next()) {
        txns.put(rows.getLong(1), rows.getString(2));
      }
    }
    return txns;
  }

  private static Set<Edge> edges(Statement statement) throws SQLException {
    for (int tries = 0; tries < TRIES; tries++) {
      Set<Edge> edges = new HashSet<>();
      boolean isFresh = false;
      String look = LOOK.replace("NONCE", UUID.randomUUID().toString());
      try (ResultSet rows = statement.executeQuery(look)) {
        while (rows.next()) {
          isFresh |= rows.getInt(1) > 0;
          if (rows.getLong(3) != 0) {
            edges.add(new Edge(rows.getLong(2), rows.getLong(3), rows.getString(4)));
          }
        }
      }
      if (isFresh) {
        return edges;
      }
    }
    throw new SQLException("INNODB_TRX is stale, because another program reads it too often");
  }

  private Connection lookout() throws SQLException {
    if (lookout == null) {
      lookout = connect();
      lookout.connection().setAutoCommit(false);
    }
    return lookout.connection();
  }

  private Session connect() throws SQLException {
    return Session.openForChores(database, Connection.TRANSACTION_READ_UNCOMMITTED);
  }

  private void disconnect() {
    if (lookout != null) {
      lookout.close();
      lookout = null;
    }
  }
}
