package amalgam;

import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.XADataSource;

/**
 * A session from which the pool watches its others. It is kept open, since a database that is full
 * would not let it in when it is needed.
 */
final class Chores implements AutoCloseable {
  /** Work that is safe to repeat. */
  interface Chore<T> {
    T run(Session session) throws SQLException;
  }

  private final XADataSource database;
  private Session session;
  private boolean isClosed;

  Chores(XADataSource database) {
    this.database = database;
  }

  /** An old session may have died, so a chore that fails there gets a new one. */
  synchronized <T> T run(Chore<T> chore) throws SQLException {
    if (isClosed) {
      throw new SQLException("Amalgam was closed", "08003");
    }
    boolean isNew = session == null;
    if (isNew) {
      session = Session.openForChores(database, Connection.TRANSACTION_READ_UNCOMMITTED);
    }
    try {
      return chore.run(session);
    } catch (SQLException error) {
      disconnect();
      if (isNew) {
        throw error;
      }
      return run(chore);
    }
  }

  void keepOpen() throws SQLException {
    run(kept -> kept.value("SELECT 1"));
  }

  synchronized void disconnect() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    disconnect();
  }
}
