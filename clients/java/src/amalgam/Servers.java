package amalgam;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Follows a pool's database from one primary to the next.
 *
 * <p>A former primary has all the pool's commits until one has reached its successor. So the pool
 * makes an empty one there at once, and {@link Receipts} then refuses to go back.
 */
final class Servers {
  private final Pool pool;
  private String newest;
  private String marked;
  private volatile boolean isClosed;
  /** The transaction of the last of those commits. */
  private volatile String txn;

  private CompletableFuture<?> marking = CompletableFuture.completedFuture(null);

  Servers(Pool pool) {
    this.pool = pool;
  }

  /** If a new session leads to another server, the older ones are given up. */
  void noteNew(Session session) throws SQLException {
    session.identifyServer();
    synchronized (this) {
      if (newest != null && !newest.equals(session.server)) {
        pool.dropSessions();
      }
      newest = session.server;
    }
  }

  synchronized boolean isLeftBehind(Session session) {
    return !session.server.equals(newest);
  }

  void noteCommit(Session session) {
    isMarked(session, true);
  }

  /** Begins that commit, unless this session's server has had the last one. Then returns null. */
  synchronized CompletableFuture<?> mark(Session session) {
    if (isMarked(session, false)) {
      return null;
    } else if (marking.isDone() && !isClosed) {
      marking = Workers.call(this::commitNothing);
    }
    return marking;
  }

  /** Begins no other commit. The result is done once the last one has left no branch prepared. */
  synchronized CompletableFuture<?> close() {
    isClosed = true;
    boolean hasSucceeded = marking.isDone() && !marking.isCompletedExceptionally();
    if (hasSucceeded) {
      return marking;
    }
    CompletableFuture<?> ended = marking.exceptionally(error -> null);
    return ended.thenCompose(result -> Workers.call(this::awaitRecovery));
  }

  /** A vote that comes too late leaves its branch to recovery. A closed pool ends this wait. */
  private Object awaitRecovery() throws SQLException, InterruptedException {
    while (pool.observer.run(Session::prepared).stream().anyMatch(this::isOwn)) {
      Thread.sleep(20);
    }
    return null;
  }

  private boolean isOwn(BranchId id) {
    return id.global().endsWith(":" + txn);
  }

  /** A session for statements outside a transaction, which leave no receipt of their own. */
  Session borrowMarked() throws SQLException {
    Session session = pool.borrow();
    CompletableFuture<?> commit = mark(session);
    if (commit == null) {
      return session;
    }
    session.close();
    try {
      commit.join();
    } catch (CompletionException thrown) {
      String why = "the database has moved to another server, where nothing can commit yet";
      throw new SQLException(why, "08004", thrown.getCause());
    }
    if (isClosed) {
      throw new SQLException("Amalgam was closed", "08003");
    }
    return pool.borrow();
  }

  /** While the daemon is away, the last answer will do. */
  private synchronized boolean isMarked(Session session, boolean hasCommitted) {
    try {
      marked = Native.server(pool.resource.number, session.server, hasCommitted);
    } catch (AmalgamException away) {
      return marked == null || marked.equals(session.server);
    }
    return marked.equals(session.server);
  }

  private Object commitNothing() throws Exception {
    pool.manager.begin();
    txn = pool.manager.current().key();
    try {
      Connection connection = pool.getConnection();
      // So that it waits for no turn.
      BranchLease lease = pool.manager.current().leaseAt(pool);
      if (lease.session() instanceof PostgresSession) {
        int level = Connection.TRANSACTION_READ_COMMITTED;
        lease.call(Lease.Effect.NONE, Session.Sql.NONE, () -> lease.changeIsolation(level));
      }
      connection.createStatement().execute("SELECT 1");
      pool.manager.commit();
      return null;
    } finally {
      if (pool.manager.getTransaction() != null) {
        pool.manager.rollback();
      }
    }
  }
}
