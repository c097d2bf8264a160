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
}
