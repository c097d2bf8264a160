package amalgam;

import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A branch on a pooled session. An abort cuts short each of its steps up to the vote. */
final class PooledBranch extends Branch {
  /** How long a rollback waits for its session to be ended. */
  private static final int DESTROY_MILLIS = 1000;

  final BranchLease lease;
  /** What its rollback may not have undone, or null. */
  volatile String remains;

  private volatile boolean isInterruptible = true;

  PooledBranch(Pool pool, AmalgamTransaction transaction, BranchId id) {
    super(pool.resource, id);
    lease = new BranchLease(pool, transaction, id);
    pool.leases.put(transaction.key(), lease);
  }

  @Override
  XAResource xa() {
    return lease.session().xa;
  }

  @Override
  String receipt() {
    return lease.label.txn();
  }

  /** Frees its rows and its owner's thread, unless it has voted or is being finished. */
  void interrupt() {
    if (isInterruptible) {
      lease.destroy();
    }
  }

  boolean isAtWork() {
    return isInterruptible;
  }

  /** Its owner is about to finish it. */
  void retire() {
    isInterruptible = false;
    lease.retire();
  }

  /** Throws the abort if a statement is under way, since its failure would go unheard. */
  void closeToWork() {
    lease.retire();
    if (lease.isBusy()) {
      throw lease.fail(Reason.FAILURE, new SQLException("a statement still ran at the commit"));
    }
  }

  @Override
  void seal() {
    List<Session> kin = lease.transaction.kinOf(lease);
    perform(
        () -> {
          if (lease.isStarted()) {
            lease.session().seal(kin, lease.pool.observer);
            end(XAResource.TMSUCCESS);
          } else {
            stage = Stage.FINISHED;
          }
        });
  }

  @Override
  boolean prepare() {
    if (stage != Stage.FINISHED) {
      stage = Stage.PREPARED;
      perform(
          () -> {
            xa().prepare(id);
            lease.session().checkPrepared(id);
          });
    }
    isInterruptible = false;
    return stage != Stage.FINISHED;
  }

  @Override
  CompletableFuture<?> finish(boolean committed) {
    CompletableFuture<?> finishing = finishSession(committed);
    return committed || lease.stamp == null
        ? finishing
        : CompletableFuture.allOf(finishing, Workers.run(this::checkRollback));
  }

  /** Another client's DDL may have let it write a table without XA. */
  private void checkRollback() {
    try {
      String why = lease.pool.objectionSince(lease.stamp);
      if (why != null) {
        String fault = "%s may have kept rows of the aborted %s. Since DDL beside that branch, %s";
        remains = fault.formatted(resource.name, lease.label.txn(), why);
        Resource.LOG.log(Level.ERROR, remains);
      }
    } catch (SQLException away) {
      // Then the next branch is checked, and names the table.
    }
  }

  private CompletableFuture<?> finishSession(boolean committed) {
    boolean mayBeInUse = lease.gate.lock.isLocked() || lease.isExposed();
    if (lease.gate.isShut() || stage == Stage.STARTED && mayBeInUse) {
      return lease.destroy().completeOnTimeout(null, DESTROY_MILLIS, TimeUnit.MILLISECONDS);
    }
    return Workers.run(
        () -> {
          if (lease.isStarted()) {
            finishStarted(committed);
          }
          lease.giveBack();
        });
  }

  private void finishStarted(boolean committed) {
    apply(committed);
    if (stage == Stage.FINISHED) {
      lease.session().noteFinished();
    } else {
      lease.destroy();
    }
    if (committed) {
      lease.pool.receipts.noteCommit(lease.label.txn());
      lease.pool.servers.noteCommit(lease.session());
    }
  }

  /** Its owner leaves the rest, if there is any, to recovery. */
  void abandon() {
    lease.destroy();
    lease.pool.leases.remove(lease.label.txn());
  }

  /** Its own session may be lost, or be in a new transaction. */
  @Override
  boolean isLost(XAException error) throws XAException, SQLException {
    try (Session other = lease.pool.openForRecovery()) {
      return !other.prepared().contains(id)
          && Receipts.sessionOf(lease.label, other) == null
          && lease.pool.leases.containsValue(lease);
    }
  }

  private void perform(BranchLease.Step step) {
    try {
      lease.perform(step);
    } catch (Exception error) {
      throw lease.gate.isShut() ? lease.transaction.explainInterrupt() : abortFor(error);
    }
  }
}
