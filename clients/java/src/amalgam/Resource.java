package amalgam;

import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * An XA resource manager that is registered under a name, so that its branches can be recovered.
 * Rust decides what to recover, and calls this class to have it done.
 */
public final class Resource {
  /** A connection for recovery: its XAResource, and what closes it. */
  public record Handle(XAResource xa, AutoCloseable connection) {}

  static final System.Logger LOG = System.getLogger("amalgam");

  /** The transactions that have a branch here, by their ids. */
  final Map<String, AmalgamTransaction> transactions = new ConcurrentHashMap<>();

  final String name;
  final AmalgamTransactionManager manager;
  volatile long number;
  private final Callable<Handle> connector;
  /** Null if the program has registered it itself. */
  private final Pool pool;
  /** The branches that it has said it will not finish. */
  private final Set<BranchId> left = new HashSet<>();

  private final Unreceipted unreceipted = new Unreceipted(this);
  private Handle handle;
  private List<BranchId> listed = List.of();
  private volatile boolean isClosed;
  /** The warnings of this minute. */
  private final Set<String> warnings = new HashSet<>();

  private long nextMinute = System.nanoTime();

  Resource(AmalgamTransactionManager manager, String name, Callable<Handle> connector, Pool pool) {
    this.manager = manager;
    this.name = name;
    this.connector = connector;
    this.pool = pool;
  }

  /** Recovery's first call waits until this has returned. */
  synchronized void open() {
    if (manager.resources.stream().anyMatch(other -> other.name.equals(name))) {
      throw new AmalgamException(name + " is registered already, and would wait for itself");
    }
    number = Native.open(manager.host, name, this);
  }

  /** Refuses a database, as far as it can tell. One that is away is refused when it is enlisted. */
  synchronized void openUnchecked() {
    try {
      handle = connector.call();
    } catch (Exception away) {
      // Recovery tries again, and says why it fails.
    }
    try {
      if (handle != null) {
        Drivers.refuse(handle.xa());
        Drivers.refuse(handle.connection());
      }
      open();
      if (Receipts.areKeptBy(this)) {
        Native.close(number);
        throw new IllegalArgumentException(name + " stands for a database. Use Amalgam.dataSource");
      }
    } catch (RuntimeException refusal) {
      isClosed = true;
      disconnect();
      throw refusal;
    }
  }

  /** Makes the work on this connection part of the thread's transaction. */
  public void enlist(XAResource xa) throws XAException {
    manager.current().enlist(this, xa);
  }

  /** False if the resource manager has decided otherwise by itself. */
  boolean apply(XAResource xa, BranchId id, boolean committed) throws XAException {
    try {
      if (committed) {
        xa.commit(id, false);
      } else {
        xa.rollback(id);
      }
      unreceipted.noteFinished(id);
      return true;
    } catch (XAException error) {
      int code = error.errorCode;
      if (code < XAException.XA_HEURMIX || code > XAException.XA_HEURHAZ) {
        throw error;
      }
      boolean agrees = code == (committed ? XAException.XA_HEURCOM : XAException.XA_HEURRB);
      if (!agrees) {
        reportDamage(id, committed, error);
      }
      xa.forget(id);
      return agrees;
    }
  }

  void noteFailedCommit(BranchId id) {
    if (!hasReceipt(id)) {
      unreceipted.noteFailedCommit(id);
    }
  }

  void reportDamage(BranchId id, boolean committed, Exception error) {
    String outcome = committed ? " committed" : " aborted";
    LOG.log(Level.ERROR, id.global() + outcome + ", but " + name + " decided otherwise", error);
  }

  synchronized boolean isManagerOf(XAResource xa) {
    try {
      return pool == null && xa.isSameRM(connected());
    } catch (Exception error) {
      return false;
    }
  }

  /** Called by Rust. */
  synchronized String[] listPrepared() throws Exception {
    try {
      if (pool != null) {
        pool.receipts.checkOwner(session());
      }
      listed = unreceipted.list(connected());
      return listed.stream().map(BranchId::global).toArray(String[]::new);
    } catch (Exception error) {
      warn("recovery cannot list its prepared branches: " + error);
      disconnect();
      throw error;
    }
  }

  /** Called by Rust, which tries again for as long as the branch is listed. */
  synchronized void finish(String globalId, boolean committed) {
    for (BranchId id : listed) {
      try {
        if (!id.global().equals(globalId)) {
          continue;
        }
        boolean isForeign = Label.areOtherClusters(id.cluster(), manager.cluster);
        if (!committed && isForeign && !hasReceipt(id)) {
          leave(id, "it is another cluster's, and one of the two was restored from a backup");
        } else if (isLetGo(id)) {
          apply(connected(), id, committed);
        }
      } catch (Exception error) {
        if (committed) {
          noteFailedCommit(id);
        }
        warn("recovery has yet to finish " + globalId + ": " + error);
      }
    }
  }

  /**
   * Called by Rust, for a branch that has no vote in the log and whose outcome nobody knows. The
   * vote of a commit stays until the counter stands for its receipt. So in a database that has not
   * gone back in time, a branch with a receipt has not committed. Of any other we know nothing.
   */
  synchronized void finishForgotten(String globalId) throws Exception {
    for (BranchId id : listed) {
      if (!id.global().equals(globalId)) {
        continue;
      }
      if (hasReceipt(id) && hasAllCommits()) {
        if (isLetGo(id)) {
          apply(connected(), id, false);
        }
      } else {
        leave(id, "its outcome is forgotten");
      }
    }
  }

  private void leave(BranchId id, String why) {
    if (left.add(id)) {
      String text =
          "%s: the branch %s stays prepared, since %s. If nobody else finishes it, see whether its"
              + " transaction's other work took effect, and commit or roll it back by hand";
      LOG.log(Level.ERROR, text.formatted(name, id.global(), why));
    }
  }

  /**
   * Called by Rust. See {@link Waits#list}.
   */
  String[] listWaits() {
    try {
      return pool == null ? new String[0] : pool.listWaits().toArray(String[]::new);
    } catch (SQLException error) {
      warn("its lock waits cannot be seen: " + error);
      return new String[0];
    }
  }

  /**
   * Called by Rust. The global ids of other pools' branches in a PostgreSQL database, any of which
   * may keep its turn from all, while its program is down or stands still.
   */
  synchronized String[] listOthers() throws Exception {
    if (pool == null || !(session() instanceof PostgresSession) || isClusterUnknown()) {
      return new String[0];
    }
    String own = pool.receipts.resource();
    var prepared = listed.stream().filter(BranchId::isPooled);
    return Stream.concat(
            prepared.map(id -> Label.of(id.cluster(), id.global())),
            session().branches().values().stream())
        .filter(label -> label.cluster().equals(manager.cluster) && !label.resource().equals(own))
        .map(Label::globalId)
        .toArray(String[]::new);
  }

  private boolean isClusterUnknown() {
    return manager.cluster.equals(Label.UNKNOWN_CLUSTER);
  }

  /** Called by Rust, for one of those whose transaction has ended. */
  void endSession(String globalId) {
    pool.kill(Label.of(manager.cluster, globalId));
  }

  /**
   * Called by Rust, once a second. See {@link Receipts#count}.
   */
  synchronized String[] countReceipts() throws Exception {
    if (isClosed || pool == null) {
      return new String[0];
    }
    pool.shrink();
    try {
      pool.tend(session());
    } catch (SQLException error) {
      warn("its sessions cannot be watched: " + error);
    }
    try {
      Session session = session();
      String[] found = pool.receipts.count(session);
      pool.servers.mark(session);
      if (session instanceof PostgresSession) {
        Tables.tidy(session);
      }
      return found;
    } catch (SQLException error) {
      warn("its commits cannot be checked: " + error);
      disconnect();
      throw error;
    }
  }

  /** Called by Rust. */
  synchronized void takeStep(String counter) throws Exception {
    try {
      pool.receipts.takeStep(Long.parseLong(counter), session());
    } catch (SQLException error) {
      warn("old rows of amalgam_branches cannot be deleted: " + error);
      disconnect();
    }
  }

  /** Called by Rust, when a transaction has aborted and its owner may not have noticed. */
  void interrupt(String txn) {
    AmalgamTransaction transaction = transactions.get(txn);
    if (transaction != null) {
      transaction.interrupt();
    }
  }

  /** Also called by Rust, when a guess at whom the transaction waits for has closed a cycle. */
  void giveWay(String txn) {
    AmalgamTransaction transaction = transactions.get(txn);
    if (transaction != null) {
      String why = "it may be in a deadlock, but " + name + " does not say whom it awaits";
      transaction.giveWay(why + ". For a metadata lock, MariaDB's performance_schema can tell");
    }
  }

  /** Also called by Rust. A warning is repeated once a minute at most. */
  void warn(String text) {
    synchronized (warnings) {
      if (Workers.hasCome(nextMinute)) {
        nextMinute = Workers.inMillis(60_000);
        warnings.clear();
      }
      if (isClosed || !warnings.add(text)) {
        return;
      }
    }
    LOG.log(Level.WARNING, name + ": " + text);
  }

  /** Recovery may be waiting for a silent resource, so its connection closes in the background. */
  CompletableFuture<?> close() {
    isClosed = true;
    Native.close(number);
    transactions.values().forEach(AmalgamTransaction::interrupt);
    return Workers.run(this::disconnect);
  }

  private boolean hasReceipt(BranchId id) {
    return id.isPooled() && pool != null;
  }

  private boolean hasAllCommits() throws Exception {
    try {
      pool.receipts.check(session());
      return true;
    } catch (SQLException error) {
      return false;
    }
  }

  /** Ends the session that had the branch, and says whether that is done. */
  private boolean isLetGo(BranchId id) throws Exception {
    if (!hasReceipt(id)) {
      return pool == null || unreceipted.isLetGo(id, session());
    }
    Label label = pool.labelOf(id);
    boolean isGone = pool.observer.run(session -> session.mayFinish(label));
    session().kill(label);
    return isGone;
  }

  /** Only for a pool. */
  private Session session() throws Exception {
    connected();
    return (Session) handle.connection();
  }

  private XAResource connected() throws Exception {
    if (isClosed) {
      throw new IllegalStateException("it is closed");
    }
    boolean isPooled = handle != null && pool != null;
    if (isPooled && pool.servers.isLeftBehind((Session) handle.connection())) {
      disconnect();
    }
    if (handle == null) {
      handle = connector.call();
    }
    return handle.xa();
  }

  private synchronized void disconnect() {
    if (handle != null) {
      closeQuietly(handle.connection());
      handle = null;
    }
  }

  static void closeQuietly(AutoCloseable unwanted) {
    try {
      unwanted.close();
    } catch (Exception error) {
      LOG.log(Level.DEBUG, "a connection did not close cleanly", error);
    }
  }
}
