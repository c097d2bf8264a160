package amalgam;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import javax.sql.DataSource;
import javax.sql.XADataSource;

/**
 * Lends a transaction one connection until it ends. It grows to as many as are in use at once, so
 * nobody waits for a connection, and no deadlock passes through it. It gives up those that have
 * been idle for a while, since others may share the database's limit.
 */
final class Pool implements DataSource {
  private static final long IDLE_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  final Resource resource;
  final AmalgamTransactionManager manager;
  final int isolation;
  final boolean seesSessions;
  final Receipts receipts;
  final Tables tables;
  /** The leases that are in a transaction, by its id. */
  final Map<String, BranchLease> leases = new ConcurrentHashMap<>();

  final Servers servers = new Servers(this);
  final FullText searches = new FullText();
  /** For quick questions, which a transaction waits for. */
  final Chores observer;
  /** Prepared branches that a statement has waited for in vain. */
  volatile List<BranchId> stuck = List.of();

  private final XADataSource database;
  private final Engines engines;
  private final Chores lookout;
  private final Deque<Session> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean isClosed;

  /** The isolation level is null if the program has named none. */
  Pool(
      AmalgamTransactionManager manager,
      String name,
      XADataSource database,
      Integer isolation,
      Engines engines)
      throws SQLException {
    this.engines = engines;
    this.manager = manager;
    this.database = database;
    tables = new Tables(name);
    this.isolation = isolation == null ? Connection.TRANSACTION_SERIALIZABLE : isolation;
    Links.check(database);
    try (Session first = openForRecovery()) {
      Setup.accept(first, isolation == null, engines);
      // Only now, since at SERIALIZABLE a prepared branch can make any read fail.
      first.connection.setTransactionIsolation(this.isolation);
      seesSessions = first.seesOthers();
    }
    observer = new Chores(this::openForWatching);
    lookout = new Chores(this::openForWatching);
    resource = new Resource(manager, name, this::connectForRecovery, this);
    receipts = new Receipts(resource, leases.keySet(), this::dropSessions);
    try {
      keepChoresOpen();
      resource.open();
    } catch (SQLException | RuntimeException error) {
      close();
      throw error;
    }
  }

  @Override
  public Connection getConnection() throws SQLException {
    if (isClosed) {
      throw new SQLException("Amalgam was closed", "08003");
    }
    AmalgamTransaction transaction = manager.getTransaction();
    if (transaction == null) {
      return Handle.of(new PlainLease(this));
    }
    try {
      BranchLease lease = transaction.leaseAt(this);
      lease.connect();
      return Handle.of(lease);
    } catch (AbortedException abort) {
      throw BranchLease.rolledBack(abort);
    }
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException("set the user on the XADataSource");
  }

  Label labelOf(BranchId id) {
    return Label.of(manager.cluster, id.global());
  }

  /**
   * A session that has just answered, from a database that has all its commits. If an idle one has
   * died, as in a restart, so may the others, and a new one is next.
   */
  Session borrow() throws SQLException {
    Session used = idle.poll();
    if (used != null) {
      try {
        return checked(used, false);
      } catch (SQLException error) {
        closeIdle();
      }
    }
    return checked(Session.open(database, isolation), true);
  }

  /**
   * Throws the abort if DDL has made the database unfit, perhaps since the session was lent. The
   * branch has written its receipt, so no load can replace that table until it ends. Returns the
   * stamp of MariaDB or MySQL, or else null.
   */
  DdlCache.Stamp checkTables(Session branch) throws SQLException {
    DdlCache.Stamp stamp = branch.isMySql() ? DdlCache.stamp(branch) : null;
    Loads loads = receipts.loads;
    if (!(stamp == null ? loads.isAccepted(branch) : loads.isAccepted(branch, stamp))) {
      String why = "the database of " + resource.name + " has a new amalgam_branches";
      throw AbortedException.of(Reason.FAILURE, why, null);
    }
    String why = stamp == null ? null : engines.objection(branch, stamp);
    if (why != null) {
      throw AbortedException.of(Reason.VETOED, resource.name + " is refused, since " + why, null);
    }
    return stamp;
  }

  /**
   * Why the rollback of a branch that began at this stamp may have left rows, or null. MariaDB's
   * own warning of that would be lost with a session that is ended.
   */
  String objectionSince(DdlCache.Stamp began) throws SQLException {
    if (observer.run(DdlCache::stamp).counts().equals(began.counts()) && engines.passed(began)) {
      return null;
    }
    // Only a new session has the user's present rights.
    try (Session session = openForRecovery()) {
      return engines.objection(session, DdlCache.stamp(session));
    }
  }

  void takeBack(Session session) {
    try {
      session.limitSilence(Session.CHORE_TIMEOUT_MILLIS);
      session.statements.keySet().forEach(Resource::closeQuietly);
      session.statements.clear();
      if (session.reset()) {
        session.connection.clearWarnings();
        session.erasedWarnings = null;
        session.idleSince = System.nanoTime();
        idle.push(session);
      } else {
        session.abort();
      }
    } catch (SQLException | RuntimeException error) {
      session.abort();
    }
    if (isClosed) {
      closeIdle();
    }
  }

  /** Those of this session's server. Throws if that is no longer the primary. */
  List<BranchId> prepared(Session reader) throws SQLException {
    return observer.run(
        session -> {
          session.requirePrimary();
          session.identifyServer();
          if (!session.server.equals(reader.server)) {
            throw new SQLException("the database has moved. Get a new connection", "08006");
          }
          return session.prepared();
        });
  }

  /**
   * If this fails, {@link #tend} tries again.
   */
  void kill(Label label) {
    try {
      if (seesSessions) {
        observer.run(
            session -> {
              session.kill(label);
              return null;
            });
      }
    } catch (SQLException error) {
      if (!isClosed) {
        resource.warn("the session of an aborted transaction has yet to be ended: " + error);
      }
    }
  }

  /** Ends the sessions of this name's branches that no owner has, also those of an earlier run. */
  void tend(Session session) throws SQLException {
    receipts.checkOwner(session);
    String own = receipts.resource();
    for (Label label : session.branches().values()) {
      BranchLease lease = leases.get(label.txn());
      if (label.resource().equals(own) && (lease == null || lease.gate.isShut())) {
        session.kill(label);
      }
    }
    if (session instanceof MariaDbSession) {
      searches.refresh(session, true);
    }
    keepChoresOpen();
  }

  List<String> listWaits() throws SQLException {
    return seesSessions ? Waits.list(this, lookout) : List.of();
  }

  /** They may lead to a server that is no longer the database. */
  void dropSessions() {
    closeIdle();
    Workers.run(observer::disconnect);
    Workers.run(lookout::disconnect);
  }

  CompletableFuture<?> close() {
    isClosed = true;
    closeIdle();
    return CompletableFuture.allOf(Workers.run(observer::close), Workers.run(lookout::close));
  }

  Session openForRecovery() throws SQLException {
    return Session.openForChores(database, Connection.TRANSACTION_READ_COMMITTED);
  }

  private Session openForWatching() throws SQLException {
    return Session.openForChores(database, Connection.TRANSACTION_READ_UNCOMMITTED);
  }

  private Session checked(Session session, boolean isNew) throws SQLException {
    try {
      session.limitSilence(Session.CHORE_TIMEOUT_MILLIS);
      if (isNew) {
        session.remember();
        servers.noteNew(session);
      }
      checkReceipts(session, isNew);
      session.limitSilence(0);
      return session;
    } catch (SQLException | RuntimeException error) {
      session.close();
      throw error;
    }
  }

  /** At SERIALIZABLE, these reads could count as conflicts with every branch, or wait for it. */
  private void checkReceipts(Session session, boolean isNew) throws SQLException {
    Chores.Chore<?> check =
        reader -> {
          if (!receipts.isAsBefore(reader, isNew)) {
            receipts.check(reader);
          }
          if (reader instanceof PostgresSession postgres) {
            postgres.notes = tables.check(reader);
          }
          return null;
        };
    int committed = Connection.TRANSACTION_READ_COMMITTED;
    if (isolation == committed || isolation > committed && session instanceof MariaDbSession) {
      check.run(session);
    } else {
      session.runAt(committed, isolation, check);
    }
  }

  private void keepChoresOpen() throws SQLException {
    if (seesSessions) {
      observer.keepOpen();
      lookout.keepOpen();
    }
  }

  private Resource.Handle connectForRecovery() throws SQLException {
    Session session = openForRecovery();
    try {
      servers.noteNew(session);
    } catch (SQLException error) {
      session.close();
      throw error;
    }
    return new Resource.Handle(session.xa, session);
  }

  /** The latest is lent first, so those of a burst stay at the far end. One stays open. */
  void shrink() {
    for (Session oldest = idle.peekLast(); oldest != idle.peek(); oldest = idle.peekLast()) {
      if (oldest == null || System.nanoTime() - oldest.idleSince < IDLE_NANOS_MAX) {
        return;
      }
      if (idle.removeLastOccurrence(oldest)) {
        Workers.run(oldest::close);
      }
    }
  }

  private void closeIdle() {
    for (Session session = idle.poll(); session != null; session = idle.poll()) {
      Workers.run(session::close);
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
