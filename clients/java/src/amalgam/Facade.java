package amalgam;

import amalgam.Lease.Effect;
import amalgam.Session.Sql;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.CallableStatement;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;

/** Stands for one of the driver's objects, and sends the program's calls through its lease. */
class Facade implements InvocationHandler {
  private static final Set<String> STATEMENTS =
      Set.of(
          "updateRow", "insertRow", "deleteRow", "refreshRow", "getMoreResults",
          "setSavepoint", "releaseSavepoint", "rollback");
  /** With a fetch size, these may bring more rows. */
  private static final Set<String> MOVES =
      Set.of(
          "next", "isLast", "isAfterLast", "last", "afterLast", "absolute", "relative",
          "setFetchSize");
  /** A connection's setters that change nothing about the start of a branch. */
  private static final Set<String> HARMLESS =
      Set.of("setClientInfo", "setHoldability", "setNetworkTimeout", "setTypeMap");

  final Lease lease;
  final Object proxy;
  private final Object target;
  /** What made it. Null for a connection. */
  private final Facade parent;

  /** Of a prepared statement. */
  private String sql = "";
  private final StringBuffer batch = new StringBuffer();
  /** Of a statement. */
  private volatile boolean streams;
  /** Of a result. It is zero if all rows have arrived. */
  private int fetchSize;
  private long moves;

  Facade(Lease lease, Facade parent, Class<?> type, Object target) {
    this.lease = lease;
    this.parent = parent;
    this.target = target;
    this.proxy = Proxy.newProxyInstance(Facade.class.getClassLoader(), new Class<?>[] {type}, this);
  }

  @Override
  public final Object invoke(Object self, Method method, Object[] arguments) throws Exception {
    if (method.getDeclaringClass() != Object.class) {
      return answer(method, arguments);
    }
    return arguments == null ? method.invoke(this) : self == arguments[0];
  }

  Handle handle() {
    return parent.handle();
  }

  Object answer(Method method, Object[] arguments) throws Exception {
    switch (method.getName()) {
      case "isClosed":
        return !lease.isOpen() || (Boolean) send(method, arguments);
      case "close":
        return close(method);
      case "cancel":
        // It cannot wait at the gate, and may arrive late.
        lease.forbidReuse();
        return lease.isOpen() ? send(method, arguments) : null;
      case "unwrap":
        if (((Class<?>) arguments[0]).isInstance(proxy)) {
          return proxy;
        }
        handle().checkTransaction();
        lease.expose();
        return lease.call(Effect.SETUP, Sql.NONE, () -> send(method, arguments));
      case "getWarnings":
        Object kept = forward(method, arguments);
        return kept == null ? lease.session().erasedWarnings : kept;
      case "clearWarnings":
        forward(method, arguments);
        lease.session().erasedWarnings = null;
        return null;
      default:
        return forward(method, arguments);
    }
  }

  /** Calls the driver. */
  final Object send(Method method, Object[] arguments) throws Exception {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      if (thrown.getCause() instanceof Exception error) {
        throw error;
      }
      throw (Error) thrown.getCause();
    }
  }

  private Object forward(Method method, Object[] arguments) throws Exception {
    String name = method.getName();
    String given = arguments != null && arguments[0] instanceof String text ? text : null;
    Effect effect = effectOf(method);
    if (effect == Effect.STATEMENT && !MOVES.contains(name)) {
      handle().checkTransaction();
    }
    String run = "";
    if (name.startsWith("execute")) {
      run = given != null ? given : name.endsWith("Batch") ? sql + batch : sql;
    }
    if (name.equals("addBatch")) {
      batch.append(given == null ? "" : "\n;" + given);
    } else if (name.endsWith("Batch")) {
      batch.setLength(0);
    }
    if (given != null
        && (name.startsWith("execute") || name.startsWith("prepare") || name.equals("addBatch"))) {
      arguments[0] = lease.adapt(given);
    }
    if (name.equals("setFetchSize")) {
      streams = (Integer) arguments[0] != 0;
    }
    String prepared = name.startsWith("prepare") ? given : name.endsWith("MetaData") ? sql : "";
    Sql sent = new Sql(run, streams, Objects.requireNonNullElse(prepared, ""));
    AmalgamTransaction transaction = lease.transaction;
    if (transaction == null || effect != Effect.STATEMENT || MOVES.contains(name)) {
      return lease.call(effect, sent, () -> wrap(send(method, arguments), method, given));
    }
    long flow = transaction.flows.current();
    checkFlow(flow);
    return lease.call(effect, sent, () -> wrap(sendIn(flow, method, arguments), method, given));
  }

  /** It runs at the gate, so another flow's query may have passed while this one waited. */
  private Object sendIn(long flow, Method method, Object[] arguments) throws Exception {
    checkFlow(flow);
    Object result = send(method, arguments);
    // `execute` and `getMoreResults` say by true that there are rows.
    boolean hasRows = result instanceof ResultSet || Boolean.TRUE.equals(result);
    if (hasRows || target instanceof CallableStatement) {
      lease.transaction.flows.noteRows(lease.pool, flow);
    }
    return result;
  }

  private void checkFlow(long flow) throws SQLException {
    if (!lease.transaction.flows.mayUse(lease.pool, flow) && lease.isOpen()) {
      String why =
          "another flow of the transaction has read from this database, and an update could be "
              + "lost: run its statements in one thread, or within `shared` and in an order";
      AbortedException veto = AbortedException.of(Reason.VETOED, why, null);
      throw new SQLException(why, "25000", lease.transaction.doom(veto));
    }
  }

  private Effect effectOf(Method method) {
    String name = method.getName();
    if (fetchSize != 0 && MOVES.contains(name)) {
      if (!name.equals("next")) {
        fetchSize = 1;
      }
      // The first rows came with the query, and each fetch brings as many.
      return moves++ % fetchSize == 0 ? Effect.STATEMENT : Effect.MOVE;
    }
    boolean readsCatalog =
        target instanceof DatabaseMetaData && method.getReturnType() == ResultSet.class;
    boolean runs = name.startsWith("execute") || STATEMENTS.contains(name) || readsCatalog;
    // The database locks a statement's tables to describe it.
    runs |= target instanceof PreparedStatement && name.endsWith("MetaData");
    boolean isSetup = name.startsWith("set") && !(lease.pool.seesSessions && isHarmless(method));
    // An unknown driver may tie a statement to the transaction in which it was made.
    isSetup |= Statement.class.isAssignableFrom(method.getReturnType()) && !lease.pool.seesSessions;
    Effect setup = name.equals("setSchema") ? Effect.SETTING : Effect.SETUP;
    return runs ? Effect.STATEMENT : isSetup ? setup : Effect.NONE;
  }

  /** A parameter's setter that takes a stream or an object may write a large object. */
  private boolean isHarmless(Method setter) {
    if (target instanceof Statement) {
      return Arrays.stream(setter.getParameterTypes())
          .allMatch(type -> type.isPrimitive() || type == String.class);
    }
    return HARMLESS.contains(setter.getName());
  }

  /** Closing a streamed result may read the rest of it. */
  private Object close(Method method) throws Exception {
    try {
      return lease.call(
          Effect.MOVE,
          Sql.NONE,
          () -> {
            lease.session().statements.remove(target);
            return send(method, null);
          });
    } catch (SQLException error) {
      if (lease.isOpen()) {
        throw error;
      }
      return null;
    }
  }

  private Object wrap(Object result, Method method, String given) throws SQLException {
    if (result instanceof Connection) {
      return handle().proxy;
    } else if (result instanceof Statement statement) {
      if (parent != null && parent.target instanceof Statement) {
        return parent.proxy;
      }
      Facade made = new Facade(lease, this, method.getReturnType(), result);
      made.sql = given == null ? "" : given;
      made.streams = statement.getFetchSize() != 0;
      lease.session().statements.put(statement, handle());
      return made.proxy;
    } else if (result instanceof ResultSet rows) {
      Facade made = new Facade(lease, this, ResultSet.class, result);
      made.fetchSize = rows.isClosed() ? 0 : rows.getFetchSize() < 0 ? 1 : rows.getFetchSize();
      return made.proxy;
    } else if (result instanceof DatabaseMetaData) {
      return new Facade(lease, this, DatabaseMetaData.class, result).proxy;
    } else if ((result instanceof Blob || result instanceof Clob)
        && !(lease.session() instanceof MariaDbSession)) {
      // Elsewhere a large object is read and written over the connection.
      lease.expose();
      if (lease instanceof BranchLease branch && lease.session() instanceof PostgresSession) {
        return LargeObject.around(result, branch);
      }
    }
    return result;
  }
}
