package amalgam;

import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The pooled connections that are in a transaction, by its id. */
  final Map<String, Lease> leases = new ConcurrentHashMap<>();

  final String name;
  final long number;
  private final AmalgamTransactionManager manager;
  private final Callable<Handle> connector;
  /** Null if its waits cannot be seen. */
  private final MariaDbWaits waits;

  private Handle handle;
  private List<BranchId> listed = List.of();
  private boolean isClosed;
  private volatile String lastWarning;

  Resource(
      AmalgamTransactionManager manager,
      String name,
      Callable<Handle> connector,
      MariaDbWaits waits) {
    this.manager = manager;
    this.name = name;
    this.connector = connector;
    this.waits = waits;
    this.number = Native.open(manager.host, name, this);
  }

  /** Makes the work on this connection part of the thread's transaction. */
  public void enlist(XAResource xa) throws XAException {
    manager.current().enlist(this, xa, null);
  }

  /** False if the resource manager has decided otherwise by itself. */
  boolean apply(XAResource xa, BranchId id, boolean committed) throws XAException {
    try {
      if (committed) {
        xa.commit(id, false);
      } else {
        xa.rollback(id);
      }
      return true;
    } catch (XAException error) {
      int code = error.errorCode;
      if (code < XAException.XA_HEURMIX || code > XAException.XA_HEURHAZ) {
        throw error;
      }
      boolean agrees = code == (committed ? XAException.XA_HEURCOM : XAException.XA_HEURRB);
      if (!agrees) {
        String outcome = committed ? " committed" : " aborted";
        LOG.log(Level.ERROR, id.global() + outcome + ", but " + name + " decided otherwise", error);
      }
      xa.forget(id);
      return agrees;
    }
  }

  synchronized boolean isManagerOf(XAResource xa) {
    try {
      return xa.isSameRM(connected());
    } catch (Exception error) {
      return false;
    }
  }

  /** Called by Rust. */
  synchronized String[] listPrepared() throws Exception {
    try {
      listed = BranchId.preparedAt(connected());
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
        if (id.global().equals(globalId)) {
          apply(connected(), id, committed);
        }
      } catch (Exception error) {
        warn("recovery has yet to finish " + globalId + ": " + error);
      }
    }
  }

  /**
   * Called by Rust. See {@link MariaDbWaits#list}.
   */
  String[] listWaits() {
    try {
      return waits == null ? new String[0] : waits.list(leases);
    } catch (SQLException error) {
      warn("its lock waits cannot be seen: " + error);
      return new String[0];
    }
  }

  /** Called by Rust, after each sweep of recovery. */
  void tidy() throws SQLException {
    if (waits != null) {
      waits.tidy();
    }
  }

  /** Called by Rust, when a transaction has aborted and its owner may not have noticed. */
  void interrupt(String txn) {
    Lease lease = leases.get(txn);
    if (lease != null) {
      lease.interrupt();
    }
  }

  /** Also called by Rust. A warning is not repeated. */
  void warn(String text) {
    if (!text.equals(lastWarning)) {
      LOG.log(Level.WARNING, name + ": " + text);
    }
    lastWarning = text;
  }

  synchronized void close() {
    Native.close(number);
    isClosed = true;
    disconnect();
  }

  private XAResource connected() throws Exception {
    if (isClosed) {
      throw new IllegalStateException("it is closed");
    }
    if (handle == null) {
      handle = connector.call();
    }
    return handle.xa();
  }

  private void disconnect() {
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
