package amalgam;

import java.lang.reflect.Field;
import java.sql.Connection;

/** XAResource has no way to its connection, but two drivers are known to keep that in a field. */
final class Drivers {
  private Drivers() {}

  static boolean isPostgres(Object xa) {
    return xa.getClass().getName().startsWith("org.postgresql.");
  }

  /** Null unless it is MariaDB's or PostgreSQL's. */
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
}
