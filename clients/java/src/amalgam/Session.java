package amalgam;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAResource;

/** One physical connection to a database. Its key is random, so no other process has the same. */
record Session(XAConnection physical, Connection connection, XAResource xa, long key)
    implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int CHORE_TIMEOUT_MILLIS = 10_000;

  static Session open(XADataSource database, int isolation) throws SQLException {
    XAConnection physical = database.getXAConnection();
    try {
      Connection connection = physical.getConnection();
      connection.setTransactionIsolation(isolation);
      return new Session(physical, connection, physical.getXAResource(), RANDOM.nextLong());
    } catch (SQLException | RuntimeException error) {
      Resource.closeQuietly(physical::close);
      throw error;
    }
  }

  /** For background work, which must not wait for ever on a link that was cut. */
  static Session openForChores(XADataSource database, int isolation) throws SQLException {
    Session session = open(database, isolation);
    try {
      session.connection.setNetworkTimeout(Runnable::run, CHORE_TIMEOUT_MILLIS);
    } catch (SQLFeatureNotSupportedException expected) {
      // Such a driver has only its own settings.
    } catch (SQLException error) {
      session.close();
      throw error;
    }
    return session;
  }

  /** Refuses the servers that roll a prepared branch back when its client disconnects. */
  void checkKeepsPreparedBranches() throws SQLException {
    var server = connection.getMetaData();
    // MySQL's driver shows MariaDB's version with this prefix.
    String version = server.getDatabaseProductVersion().replaceFirst("^5\\.5\\.5-", "");
    boolean isMySql = MariaDbWaits.isFor(this) || server.getDatabaseProductName().equals("MySQL");
    if (isMySql && version.matches("(5\\.[0-6]|10\\.[0-4])\\..*")) {
      throw new SQLFeatureNotSupportedException(
          version + " loses commits if this program dies. Use MariaDB 10.5, MySQL 5.7 or later");
    }
  }

  @Override
  public void close() {
    Resource.closeQuietly(physical::close);
  }
}
