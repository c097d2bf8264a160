package amalgam;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import javax.sql.XADataSource;

/** A connection to this machine's daemon. All threads of a program share one. */
public final class Amalgam implements AutoCloseable {
  /**
   * What {@link #transact} runs, perhaps more than once.
   */
  @FunctionalInterface
  public interface Work<T, E extends Exception> {
    T run(AmalgamTransaction transaction) throws E;
  }

  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int CLOSE_MILLIS = 2000;
  private static final int OWN_COMMIT_MILLIS = 5000;

  private final AmalgamTransactionManager manager;
  private final List<Pool> pools = new CopyOnWriteArrayList<>();

  private Amalgam(long host) {
    manager = new AmalgamTransactionManager(host);
  }

  /**
   * Connects to the socket that {@code AMALGAM_SOCKET} names, or to /run/amalgam/socket.
   */
  public static Amalgam connect() {
    return connect(Path.of(System.getenv().getOrDefault("AMALGAM_SOCKET", "/run/amalgam/socket")));
  }

  /** Connects to a daemon's Unix socket, and again whenever that daemon has restarted. */
  public static Amalgam connect(Path socket) {
    Native.load();
    return new Amalgam(Native.connect(socket.toString(), -1));
  }

  /**
   * The same, and all its transactions are born on that host, whose log then decides them. So the
   * failure of this machine leaves no other in doubt. Each request takes one more round trip.
   */
  public static Amalgam connect(Path socket, int birthHost) {
    if (birthHost < 0) {
      throw new IllegalArgumentException("a host's number cannot be negative: " + birthHost);
    }
    Native.load();
    return new Amalgam(Native.connect(socket.toString(), birthHost));
  }

  /** This host's number in the cluster. */
  public int host() {
    return Native.host(manager.host);
  }

  /**
   * JTA's {@code TransactionManager}, which is also its {@code UserTransaction}.
   */
  public AmalgamTransactionManager transactionManager() {
    return manager;
  }

  /**
   * The thread's transaction. Throws {@code IllegalStateException} if it has none.
   */
  public AmalgamTransaction current() {
    return manager.current();
  }

  /**
   * Runs {@code work} in a new transaction and commits it, or rolls it back if {@code work} throws.
   * After a {@linkplain Reason#isTransient transient} abort it tries again, for up to 30 s. At most
   * one run takes effect.
   */
  public <T, E extends Exception> T transact(Work<T, E> work) throws E {
    return runTries(null, work);
  }

  /**
   * Like {@link #transact}, for {@code work} that only reads stores. It sees one state of them all,
   * with every commit that was acknowledged before, and holds no lock. No database can join it.
   *
   * @param stores those that it will read, by nested calls too. If it meets another, it runs again
   *     with that one added
   */
  public <T, E extends Exception> T snapshot(Stores stores, Work<T, E> work) throws E {
    return runTries(new Stores(stores), work);
  }

  private <T, E extends Exception> T runTries(Stores stores, Work<T, E> work) throws E {
    long started = System.nanoTime();
    long age = AmalgamTransactionManager.FIRST_TRY;
    AmalgamTransactionManager.Description description = manager.takeDescription();
    for (long pauseMillis = 2; ; pauseMillis = Math.min(2 * pauseMillis, 200)) {
      try {
        boolean canYield = System.nanoTime() - started < PATIENCE_NANOS / 2;
        AmalgamTransaction transaction = manager.beginTry(age, canYield, description, stores);
        age = transaction.age;
        return runOnce(transaction, stores, work);
      } catch (AbortedException abort) {
        if (stores != null && stores.addLacking(abort)) {
          continue;
        }
        if (!abort.reason().isTransient()
            || System.nanoTime() - started > PATIENCE_NANOS
            || Thread.currentThread().isInterrupted()) {
          throw abort;
        }
        age = Math.max(age, 0);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
      }
    }
  }

  /**
   * Makes all of a plan's calls at once, and commits them as a transaction of its own. It is tried
   * again as in {@link #transact}.
   *
   * @throws AbortedException as vetoed if a call is rejected or vetoed. That has the server's
   *     words, and the {@linkplain AbortedException#planCall call's place}
   * @throws RejectedException if the store of its {@linkplain Plan#once key} turns that down
   * @throws IllegalStateException if the thread has a transaction, of which this could be no part
   */
  public Committed runPlan(Plan plan) {
    return manager.runPlan(plan);
  }

  /**
   * Waits up to 30 s for the outcome of an id or a receipt. False means that it had no effect.
   *
   * @throws OutcomeUnknownException if it is still unknown
   */
  public boolean resolve(String id) {
    return Native.resolve(manager.host, Objects.requireNonNull(id));
  }

  /**
   * Registers a database, and returns a pool whose connections join the thread's transaction. They
   * are {@code SERIALIZABLE}, and lock what they read. While another process has the name, this
   * waits to take over, unless its thread is interrupted or this object is closed.
   *
   * @param name its name on this host, which one process has at a time. It must always stand for
   *     the same database
   */
  public DataSource dataSource(String name, XADataSource database) throws SQLException {
    return openPool(name, database, null, Set.of());
  }

  /**
   * The same for a MariaDB or MySQL whose user may write tables of an engine without XA, such as
   * MyISAM. Their rows outlive an abort, and their reads keep no locks.
   *
   * @param uncheckedTables all of those, and the triggers, routines, views and roles that may write
   *     what the user cannot list. Each is NAME, DATABASE.NAME or DATABASE.*
   */
  public DataSource dataSource(String name, XADataSource database, Set<String> uncheckedTables)
      throws SQLException {
    return openPool(name, database, null, uncheckedTables);
  }

  /** The same at another isolation level. Reads that take no locks may see half of a commit. */
  public DataSource dataSource(String name, XADataSource database, int isolation)
      throws SQLException {
    return openPool(name, database, isolation, Set.of());
  }

  /** The same with both an isolation level and unchecked tables. */
  public DataSource dataSource(
      String name, XADataSource database, int isolation, Set<String> uncheckedTables)
      throws SQLException {
    return openPool(name, database, isolation, uncheckedTables);
  }

  private Pool openPool(String name, XADataSource database, Integer isolation, Set<String> tables)
      throws SQLException {
    Engines engines = new Engines(tables);
    Pool pool = new Pool(manager, Objects.requireNonNull(name), database, isolation, engines);
    manager.resources.add(pool.resource);
    pools.add(pool);
    return pool;
  }

  /**
   * Registers an XA resource manager that is no database, such as a queue, and starts to finish
   * what earlier runs left prepared there. It must itself keep what it has prepared or committed,
   * and lock what it reads. Amalgam cannot check that.
   *
   * @param name its name on this host, which one process has at a time. It must always stand for
   *     the same resource manager
   * @param connector opens a connection for recovery, and is called again after any failure
   * @throws IllegalArgumentException if it is a database, which needs {@link #dataSource}
   */
  public Resource registerUnchecked(String name, Callable<Resource.Handle> connector) {
    Objects.requireNonNull(connector);
    Resource resource = new Resource(manager, Objects.requireNonNull(name), connector, null);
    resource.openUnchecked();
    manager.resources.add(resource);
    return resource;
  }

  /** Aborts the transactions that have not asked to commit, and closes all pools and resources. */
  @Override
  public void close() {
    long patience = Workers.inMillis(OWN_COMMIT_MILLIS);
    pools.forEach(pool -> Workers.awaitUntil(patience, pool.servers.close()));
    long limit = Workers.inMillis(CLOSE_MILLIS);
    manager.resources.forEach(resource -> Workers.awaitUntil(limit, resource.close()));
    pools.forEach(pool -> Workers.awaitUntil(limit, pool.close()));
    Native.disconnect(manager.host);
  }

  private static <T, E extends Exception> T runOnce(
      AmalgamTransaction transaction, Stores stores, Work<T, E> work) throws E {
    boolean hasWorked = false;
    try {
      T result = work.run(transaction);
      hasWorked = true;
      transaction.commitUnchecked();
      return result;
    } catch (Exception error) {
      if (!hasWorked) {
        retryIfDoomed(transaction);
        // The work may have wrapped this veto in an exception of its own, as a future does.
        if (stores != null && stores.lackedBy(transaction.firstAbort()) != null) {
          throw transaction.firstAbort();
        }
      }
      throw error;
    } finally {
      if (!hasWorked) {
        transaction.rollback();
      }
    }
  }

  /** An exception that comes of an abort, or of a read whose lock was lost, is no answer. */
  private static void retryIfDoomed(AmalgamTransaction transaction) {
    try {
      transaction.confirmAnswer();
    } catch (AbortedException abort) {
      if (abort.reason().isTransient()) {
        throw abort;
      }
    } catch (AmalgamException refusal) {
      throw AbortedException.of(Reason.OVERLOAD, refusal.getMessage(), refusal);
    }
  }
}
