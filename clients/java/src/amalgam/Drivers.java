package amalgam;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/** What JDBC and XA do not tell about MariaDB's, MySQL's and PostgreSQL's drivers. */
final class Drivers {
  private static final String CLASSES = "(org\\.(postgresql|mariadb)|com\\.mysql)\\..*";

  private Drivers() {}

  /** Throws if this belongs to one of those drivers, or visibly wraps something that does. */
  static void refuse(Object resource) {
    Class<?> driver = behind(resource, Collections.newSetFromMap(new IdentityHashMap<>()));
    if (driver != null) {
      throw new IllegalArgumentException(
          driver.getName()
              + " belongs to a database, whose statements Amalgam must see to keep them atomic."
              + " Give its XADataSource to Amalgam.dataSource, under the name that it had");
    }
  }

  private static Class<?> behind(Object wrapper, Set<Object> seen) {
    if (wrapper == null || !seen.add(wrapper)) {
      return null;
    } else if (wrapper.getClass().getName().matches(CLASSES)) {
      return wrapper.getClass();
    } else if (Proxy.isProxyClass(wrapper.getClass())) {
      return behind(Proxy.getInvocationHandler(wrapper), seen);
    }
    for (Class<?> type = wrapper.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        Class<?> driver = behind(wrappedIn(field, wrapper), seen);
        if (driver != null) {
          return driver;
        }
      }
    }
    return null;
  }

  private static Object wrappedIn(Field field, Object wrapper) {
    try {
      Object value = field.trySetAccessible() ? field.get(wrapper) : null;
      boolean isXa = value instanceof XAResource || value instanceof XAConnection;
      return isXa || value instanceof InvocationHandler ? value : null;
    } catch (IllegalAccessException closed) {
      return null;
    }
  }

  /** Whether a connection to PostgreSQL has standard_conforming_strings off. Null if unknown. */
  static Boolean isEscaping(Connection connection) {
    try {
      Object driver = connection.unwrap(Connection.class);
      return !(Boolean) driver.getClass().getMethod("getStandardConformingStrings").invoke(driver);
    } catch (ReflectiveOperationException | SQLException wrapped) {
      return null;
    }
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
