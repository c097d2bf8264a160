package amalgam;

import amalgam.Lease.Effect;
import amalgam.Session.Sql;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What one {@code getConnection} returned.
 */
final class Handle extends Facade {
  private final Thread borrower = Thread.currentThread();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private Handle(Lease lease) {
    super(lease, null, Connection.class, lease.session().connection);
  }

  static Connection of(Lease lease) {
    return (Connection) new Handle(lease).proxy;
  }

  @Override
  Handle handle() {
    return this;
  }

  @Override
  Object answer(Method method, Object[] arguments) throws Exception {
    String name = method.getName();
    boolean isUsable = !isClosed.get() && lease.isOpen();
    if (name.equals("close")) {
      close();
      return null;
    } else if (name.equals("isClosed")) {
      return !isUsable;
    } else if (name.equals("isValid") && !isUsable) {
      return false;
    } else if (name.equals("abort")) {
      if (isUsable) {
        lease.destroy();
      }
      return null;
    } else if (isClosed.get()) {
      throw new SQLException("the connection is closed", "08003");
    }
    return lease instanceof BranchLease branch
        ? answerIn(branch, method, arguments)
        : pass(method, arguments);
  }

  /** A thread without a transaction may work for another thread's. */
  void checkTransaction() throws SQLException {
    AmalgamTransaction current = lease.pool.manager.getTransaction();
    boolean isHelper = current == null && Thread.currentThread() != borrower;
    if (current != lease.transaction && !isHelper && lease.isOpen()) {
      String why = "this thread's transaction is not the connection's. Get a new connection";
      throw new SQLException(why, "25000");
    }
  }

  private Object answerIn(BranchLease branch, Method method, Object[] arguments) throws Exception {
    String name = method.getName();
    if (name.equals("commit")
        || name.equals("rollback") && arguments == null
        || name.equals("setAutoCommit") && (Boolean) arguments[0]) {
      throw new SQLException(name + " is not allowed in a JTA transaction", "2D000");
    }
    switch (name) {
      case "getAutoCommit":
      case "setAutoCommit":
        return false;
      case "getTransactionIsolation":
        return branch.isolation();
      case "setTransactionIsolation":
        int level = (Integer) arguments[0];
        return branch.call(Effect.NONE, Sql.NONE, () -> branch.setIsolation(level));
      case "isReadOnly":
        return branch.isReadOnly();
      case "setReadOnly":
        return branch.call(Effect.NONE, Sql.NONE, () -> branch.setReadOnly((Boolean) arguments[0]));
      default:
        return pass(method, arguments);
    }
  }

  private Object pass(Method method, Object[] arguments) throws Exception {
    String name = method.getName();
    if (name.startsWith("set") && !name.equals("setSavepoint")) {
      lease.forbidReuse();
    }
    Object result = super.answer(method, arguments);
    if (name.equals("setNetworkTimeout")) {
      lease.session().noteOwnSilence((Integer) arguments[1]);
    }
    return result;
  }

  private void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    if (lease instanceof PlainLease plain) {
      plain.close();
    } else if (lease.isOpen() && lease.session().statements.containsValue(this)) {
      Resource.closeQuietly(() -> lease.call(Effect.MOVE, Sql.NONE, this::closeStatements));
    }
  }

  private Object closeStatements() throws SQLException {
    Map<Statement, Handle> statements = lease.session().statements;
    for (Statement statement : statements.keySet()) {
      if (statements.remove(statement, this)) {
        statement.close();
      }
    }
    return null;
  }
}
