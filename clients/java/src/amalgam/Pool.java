package amalgam;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.logging.Logger;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;

/**
 * Lends a transaction one connection until it ends. It grows to as many as are in use at once, so
 * nobody waits for a connection, and no deadlock passes through it.
 */
final class Pool implements DataSource {
  private static final int VALIDATION_SECONDS = 5;

  final Resource resource;
  final AmalgamTransactionManager manager;
  private final XADataSource database;
  private final int isolation;
  /** Null for any other database. */
  private final MariaDbWaits waits;

  private final Deque<Session> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean isClosed;

  Pool(AmalgamTransactionManager manager, String name, XADataSource database, int isolation)
      throws SQLException {
    this.manager = manager;
    this.database = database;
    this.isolation = isolation;
    try (Session first = Session.open(database, isolation)) {
      first.checkKeepsPreparedBranches();
      this.waits = MariaDbWaits.isFor(first) ? new MariaDbWaits(database) : null;
    }
    this.resource = new Resource(manager, name, this::connectForRecovery, waits);
  }

  @Override
  public Connection getConnection() throws SQLException {
    if (isClosed) {
      throw new SQLException("Amalgam was closed", "08003");
    }
    AmalgamTransaction transaction = manager.getTransaction();
    if (transaction == null) {
      return new Lease(this, validSession(), null).newHandle();
    }
    synchronized (transaction) {
      try {
        transaction.checkActive();
        Lease lease = resource.leases.get(transaction.id());
        return (lease == null ? startBranch(transaction) : lease).newHandle();
      } catch (AbortedException abort) {
        throw Lease.rolledBack(abort);
      } catch (SQLException | XAException error) {
        String detail = resource.name + " cannot be used: " + error;
        AbortedException abort = AbortedException.of(Reason.FAILURE, detail, error);
        throw Lease.rolledBack(transaction.doom(abort));
      }
    }
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException("set the user on the XADataSource");
  }

  boolean isMariaDb() {
    return waits != null;
  }

  /** Whether this error is the database's word that it has found a cycle among its own locks. */
  boolean isDeadlock(SQLException error) {
    return isMariaDb() && error.getErrorCode() == MariaDbWaits.DEADLOCK;
  }

  void takeBack(Session session) {
    idle.push(session);
    if (isClosed) {
      closeIdle();
    }
  }

  void close() {
    isClosed = true;
    closeIdle();
    if (waits != null) {
      waits.close();
    }
  }

  /**
   * An idle connection may have died, as in a restart. So may the others, and a new one is next.
   */
  private Lease startBranch(AmalgamTransaction transaction) throws SQLException, XAException {
    Session used = idle.poll();
    if (used == null) {
      return startBranchOn(Session.open(database, isolation), transaction);
    }
    try {
      return startBranchOn(used, transaction);
    } catch (XAException error) {
      closeIdle();
      Lease lease = startBranchOn(Session.open(database, isolation), transaction);
      // An abort between the two leases has interrupted neither.
      transaction.confirm();
      return lease;
    }
  }

  private Lease startBranchOn(Session session, AmalgamTransaction transaction)
      throws SQLException, XAException {
    Lease lease = new Lease(this, session, transaction);
    // First, so that no interrupt misses it.
    resource.leases.put(transaction.id(), lease);
    try {
      transaction.enlist(resource, session.xa(), lease);
      if (waits != null) {
        waits.announce(session, transaction.id());
      }
      return lease;
    } catch (SQLException | XAException | RuntimeException error) {
      resource.leases.remove(transaction.id());
      boolean wasInterrupted = !lease.retire();
      session.close();
      if (wasInterrupted) {
        throw transaction.explainInterrupt();
      }
      throw error;
    }
  }

  private Session validSession() throws SQLException {
    for (Session used = idle.poll(); used != null; used = idle.poll()) {
      if (used.connection().isValid(VALIDATION_SECONDS)) {
        return used;
      }
      used.close();
    }
    return Session.open(database, isolation);
  }

  private Resource.Handle connectForRecovery() throws SQLException {
    Session session = Session.openForChores(database, isolation);
    return new Resource.Handle(session.xa(), session);
  }

  private void closeIdle() {
    for (Session session = idle.poll(); session != null; session = idle.poll()) {
      session.close();
    }
  }

  @Override
  public PrintWriter getLogWriter() throws SQLException {
    return database.getLogWriter();
  }

  @Override
  public void setLogWriter(PrintWriter writer) throws SQLException {
    database.setLogWriter(writer);
  }

  @Override
  public int getLoginTimeout() throws SQLException {
    return database.getLoginTimeout();
  }

  @Override
  public void setLoginTimeout(int seconds) throws SQLException {
    database.setLoginTimeout(seconds);
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    return database.getParentLogger();
  }

  @Override
  public boolean isWrapperFor(Class<?> type) {
    return type.isInstance(this);
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    if (!isWrapperFor(type)) {
      throw new SQLException("the pool is no " + type.getName());
    }
    return type.cast(this);
  }
}
