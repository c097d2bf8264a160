package amalgam;

import java.lang.System.Logger.Level;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import javax.transaction.xa.XAResource;

/**
 * Keeps an enlisted branch's work when the program asks its XAConnection for another handle.
 * PostgreSQL's driver then rolls back, even in a branch, and tells nobody. So this stands between
 * the driver's handles and its connection. XA's own calls bypass it.
 */
final class RollbackShield implements InvocationHandler {
  private final XAResource xa;
  /** The driver's own record of whether it is in a branch. */
  private final Field state;

  private final Object connection;

  private RollbackShield(XAResource xa, Field state, Object connection) {
    this.xa = xa;
    this.state = state;
    this.connection = connection;
  }

  /** Does nothing unless this is the XAResource of PostgreSQL's own driver, and has none yet. */
  static void install(XAResource xa) {
    if (!Drivers.isPostgres(xa)) {
      return;
    }
    try {
      Field state = xa.getClass().getDeclaredField("state");
      Field lent = xa.getClass().getSuperclass().getDeclaredField("con");
      Object connection = state.trySetAccessible() && lent.trySetAccessible() ? lent.get(xa) : null;
      if (connection != null && !Proxy.isProxyClass(connection.getClass())) {
        Class<?> type = connection.getClass();
        RollbackShield shield = new RollbackShield(xa, state, connection);
        lent.set(xa, Proxy.newProxyInstance(type.getClassLoader(), type.getInterfaces(), shield));
      }
    } catch (ReflectiveOperationException anotherVersion) {
      Resource.LOG.log(Level.DEBUG, "this version of the driver is unknown", anotherVersion);
    }
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    boolean isRollback = method.getName().equals("rollback") && arguments == null;
    if (isRollback && String.valueOf(state.get(xa)).matches("ACTIVE|ENDED")) {
      // The driver ignores this as it makes a handle, and a program that asks for it must hear it.
      throw new SQLException("rollback is not allowed in a JTA transaction", "2D000");
    }
    try {
      return method.invoke(connection, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }
}
