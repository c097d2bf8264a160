package amalgam;

import java.sql.SQLException;

/**
 * A session from which the pool watches its others. It is kept open, since a database that is full
 * would not let it in when it is needed.
 */
final class Chores implements AutoCloseable {
  /** Work that is safe to repeat. */
  interface Chore<T> {
    T run(Session session) throws SQLException;
  }

  /** Makes the session, and another after any failure. */
  interface Opener {
    Session open() throws SQLException;
  }

  private final Opener opener;
  private Session session;
  private boolean isClosed;

  Chores(Opener opener) {
    this.opener = opener;
  }

  /** An old session may have died, so a chore that fails there gets a new one. */
  synchronized <T> T run(Chore<T> chore) throws SQLException {
    if (isClosed) {
      throw new SQLException("Amalgam was closed", "08003");
    }
    boolean isNew = session == null;
    if (isNew) {
      session = opener.open();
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
