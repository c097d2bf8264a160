package amalgam;

import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.SQLException;

/** What JDBC and XA do not tell, but MariaDB's and PostgreSQL's drivers know. */
final class Drivers {
  private Drivers() {}

  static boolean isPostgres(Object xa) {
    return xa.getClass().getName().startsWith("org.postgresql.");
  }

  /** The connection of an XAResource. Null for another driver's. */
  static Connection connectionOf(Object xa) {
    if (xa == null || !isPostgres(xa) && !xa.getClass().getName().startsWith("org.mariadb.")) {
      return null;
    }
    for (Field field : xa.getClass().getDeclaredFields()) {
      try {
        if (field.getName().matches("conn|connection|this\\$0") && field.trySetAccessible()) {
          Object inner = field.get(xa);
          return inner instanceof Connection found ? found : connectionOf(inner);
        }
      } catch (IllegalAccessException closed) {
        return null;
      }
    }
    return null;
  }

  /** Whether a connection to PostgreSQL is known to be in a transaction. */
  static boolean isInTransaction(Connection connection) throws SQLException {
    try {
      Object driver = connection.unwrap(Connection.class);
      return !"IDLE".equals("" + driver.getClass().getMethod("getTransactionState").invoke(driver));
    } catch (ReflectiveOperationException wrapped) {
      return false;
    }
  }

  /** What the database calls an XAResource's session, or null. */
  static Long sessionOf(Object xa) {
    Connection connection = connectionOf(xa);
    try {
      if (isPostgres(xa)) {
        // A query would take its snapshot.
        Object pid = connection.getClass().getMethod("getBackendPID").invoke(connection);
        return ((Number) pid).longValue();
      }
      // MariaDB's driver may know only a proxy's number.
      try (var statement = connection.createStatement();
          var row = statement.executeQuery("SELECT CONNECTION_ID()")) {
        row.next();
        return row.getLong(1);
      }
    } catch (ReflectiveOperationException | SQLException unknown) {
      return null;
    }
  }
}
