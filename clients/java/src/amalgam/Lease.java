package amalgam;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * A pooled connection while the program has it. The program gets proxies, which stop working when
 * the lease ends. So no statement runs outside its transaction, or inside the next one.
 */
final class Lease {
  /** One statement on rows, perhaps after comments. MariaDB runs a comment that starts with "!". */
  private static final Pattern ORDINARY_SQL =
      Pattern.compile(
          "(?:[\\s({?=]++|/\\*(?!M?!).*?\\*/|--[^\n]*+)*+"
              + "(?:select|insert|update|delete|replace|merge|with|(?<call>call))\\b[^;]*+[;\\s]*+",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private final Pool pool;
  private final Session session;
  /** Null outside a transaction. */
  private final AmalgamTransaction transaction;
  /** The driver's open statements, with the handle that made each. */
  private final Map<Statement, Handle> statements = new ConcurrentHashMap<>();

  private boolean isRetired;
  private volatile boolean isInterrupted;
  private volatile boolean hasSeenError;
  private volatile boolean hasOwnSettings;
  private Statement running;
  private long executions;

  Lease(Pool pool, Session session, AmalgamTransaction transaction) {
    this.pool = pool;
    this.session = session;
    this.transaction = transaction;
  }

  Connection newHandle() {
    return proxy(Connection.class, new Handle());
  }

  /** The number of the statement that is running, or zero. */
  synchronized long execution() {
    return running == null ? 0 : executions;
  }

  /**
   * Whether the database may have rolled the branch back without saying so. Errors of result sets
   * and unwrapped objects pass us by. Only MariaDB is known to repeat them when the branch ends.
   */
  boolean mayHaveFailed() {
    return hasSeenError || !pool.isMariaDb();
  }

  /**
   * Has the database roll back, by closing the connection. After a plain rollback, whatever the
   * program did next with an unwrapped connection would commit by itself.
   */
  void interrupt() {
    Statement waiting;
    synchronized (this) {
      if (isRetired || isInterrupted) {
        return;
      }
      isInterrupted = true;
      waiting = running;
    }
    // A session that waits for a lock may not notice that its client has gone.
    if (waiting != null) {
      Resource.closeQuietly(waiting::cancel);
    }
    Resource.closeQuietly(() -> session.connection().abort(Runnable::run));
    session.close();
  }

  /**
   * Allows the program no more statements. False if it was interrupted, as one that runs is now.
   */
  boolean retire() {
    synchronized (this) {
      if (running == null) {
        isRetired = true;
        return !isInterrupted;
      }
    }
    interrupt();
    return false;
  }

  void giveBack(boolean isClean) {
    if (isClean && !isInterrupted && !hasOwnSettings) {
      statements.keySet().forEach(Resource::closeQuietly);
      pool.takeBack(session);
    } else {
      session.close();
    }
  }

  static SQLException rolledBack(AbortedException abort) {
    String state = abort.reason().isTransient() ? "40001" : "40000";
    return new SQLTransactionRollbackException(abort.getMessage(), state, abort);
  }

  /**
   * Makes a call on the driver's object. {@code executed} is null unless that runs a statement.
   */
  private Object forward(Object target, Method method, Object[] arguments, Statement executed)
      throws Throwable {
    if (!admit(executed)) {
      throw isInterrupted && transaction != null
          ? rolledBack(transaction.explainInterrupt())
          : new SQLException("the connection's transaction has ended", "08003");
    }
    if (mayChangeSession(method.getName(), arguments)) {
      hasOwnSettings = true;
    }
    try {
      try {
        return method.invoke(target, arguments);
      } finally {
        dismiss(executed);
      }
    } catch (InvocationTargetException thrown) {
      hasSeenError = true;
      Throwable error = thrown.getCause();
      throw error instanceof SQLException && transaction != null
          ? explain((SQLException) error)
          : error;
    }
  }

  /**
   * SQL such as SET, USE or START TRANSACTION would reach the connection's next user. Outside XA,
   * a procedure too can leave a transaction open.
   */
  private boolean mayChangeSession(String method, Object[] arguments) {
    boolean takesSql =
        method.startsWith("execute") || method.startsWith("prepare") || method.equals("addBatch");
    if (!takesSql || arguments == null || !(arguments[0] instanceof String sql)) {
      return false;
    }
    var ordinary = ORDINARY_SQL.matcher(sql);
    return !ordinary.matches() || transaction == null && ordinary.group("call") != null;
  }

  private synchronized boolean admit(Statement executed) {
    if (isRetired || isInterrupted) {
      return false;
    }
    if (executed != null) {
      running = executed;
      executions++;
    }
    return true;
  }

  private synchronized void dismiss(Statement executed) {
    if (running == executed) {
      running = null;
    }
  }

  /** Dooms the transaction if the database has rolled its branch back. */
  private SQLException explain(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    if (isInterrupted) {
      return rolledBack(transaction.explainInterrupt());
    }
    if (!state.startsWith("08") && !state.startsWith("40")) {
      return error;
    }
    Reason reason = state.startsWith("08") ? Reason.FAILURE : Reason.CONFLICT;
    reason = pool.isDeadlock(error) ? Reason.DEADLOCK : reason;
    String detail = pool.resource.name + " says: " + error.getMessage();
    return rolledBack(transaction.doom(AbortedException.of(reason, detail, error)));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    InvocationHandler withIdentity =
        (proxy, method, arguments) -> {
          if (method.getDeclaringClass() != Object.class) {
            return handler.invoke(proxy, method, arguments);
          }
          return arguments == null ? method.invoke(handler) : proxy == arguments[0];
        };
    Class<?>[] types = {type};
    return type.cast(Proxy.newProxyInstance(Lease.class.getClassLoader(), types, withIdentity));
  }

  /**
   * What one {@code getConnection} returned.
   */
  private final class Handle implements InvocationHandler {
    private final Thread borrower = Thread.currentThread();
    private volatile boolean isClosed;

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      String name = method.getName();
      if (name.equals("close")) {
        close();
        return null;
      }
      if (name.equals("isClosed")) {
        return isClosed || !admit(null);
      }
      if (isClosed) {
        throw new SQLException("the connection is closed", "08003");
      }
      if (transaction != null) {
        if (name.equals("commit")
            || name.equals("rollback") && arguments == null
            || name.equals("setAutoCommit") && (Boolean) arguments[0]) {
          throw new SQLException(name + " is not allowed in a JTA transaction", "2D000");
        }
        if (name.equals("getAutoCommit") || name.equals("setAutoCommit")) {
          return false;
        }
      }
      hasOwnSettings |= name.startsWith("set") && !name.equals("setSavepoint");
      Object result = forward(session.connection(), method, arguments, null);
      return result instanceof Statement
          ? wrap((Statement) result, method.getReturnType(), proxy)
          : result;
    }

    private Object wrap(Statement statement, Class<?> type, Object connection) {
      statements.put(statement, this);
      return proxy(
          type,
          (proxy, method, arguments) -> {
            switch (method.getName()) {
              case "getConnection":
                return connection;
              case "isClosed":
                return statement.isClosed();
              case "close":
                statements.remove(statement);
                statement.close();
                return null;
              default:
                boolean executes = method.getName().startsWith("execute");
                if (executes) {
                  checkTransaction();
                }
                return forward(statement, method, arguments, executes ? statement : null);
            }
          });
    }

    /** A thread without a transaction may work for another thread's. */
    private void checkTransaction() throws SQLException {
      AmalgamTransaction current = pool.manager.getTransaction();
      boolean isHelper = current == null && Thread.currentThread() != borrower;
      if (current != transaction && !isHelper && admit(null)) {
        String why = "this thread's transaction is not the connection's. Get a new connection";
        throw new SQLException(why, "25000");
      }
    }

    private synchronized void close() {
      if (isClosed) {
        return;
      }
      isClosed = true;
      for (Statement statement : statements.keySet()) {
        if (statements.remove(statement, this)) {
          Resource.closeQuietly(statement);
        }
      }
      if (transaction == null) {
        giveBack(retire());
      }
    }
  }
}
