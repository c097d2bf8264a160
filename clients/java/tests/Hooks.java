import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/** Lets a test act just before or after any method of a real driver's XA objects. */
interface Hooks {
  /** Gets "before-prepare", "after-commit" and so on. */
  void at(String point) throws Exception;

  static <T> T around(Class<T> type, Object target, Hooks hooks) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          hooks.at("before-" + method.getName());
          Object result = forward(target, method, arguments);
          hooks.at("after-" + method.getName());
          Class<?> returned = method.getReturnType();
          boolean isXa = returned == XAConnection.class || returned == XAResource.class;
          return isXa ? around(returned, result, hooks) : result;
        };
    return proxy(type, handler);
  }

  static Object forward(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause();
    }
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    Class<?>[] types = {type};
    return type.cast(Proxy.newProxyInstance(Hooks.class.getClassLoader(), types, handler));
  }

  static Hooks failing(String wanted) {
    return point -> {
      if (point.equals(wanted)) {
        throw new IllegalStateException("the database is away");
      }
    };
  }
}
