package amalgam;

import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A transaction's work on one XAResource. Its transaction's lock guards it. */
final class Branch {
  private enum Stage {
    STARTED,
    SUSPENDED,
    ENDED,
    /** It was asked to prepare, and may have done so even if that failed. */
    PREPARED,
    FINISHED
  }

  final Resource resource;
  final XAResource xa;
  /** Null if the program has enlisted a connection of its own. */
  final Lease lease;

  private final BranchId id;
  private Stage stage = Stage.STARTED;
  private boolean isDamaged;

  Branch(Resource resource, XAResource xa, Lease lease, BranchId id) throws XAException {
    this.resource = resource;
    this.xa = xa;
    this.lease = lease;
    this.id = id;
    xa.start(id, XAResource.TMNOFLAGS);
  }

  void rejoin() throws XAException {
    if (stage != Stage.STARTED) {
      xa.start(id, stage == Stage.SUSPENDED ? XAResource.TMRESUME : XAResource.TMJOIN);
      stage = Stage.STARTED;
    }
  }

  void end(int flag) throws XAException {
    if (stage == Stage.STARTED || stage == Stage.SUSPENDED) {
      xa.end(id, flag);
      stage = flag == XAResource.TMSUSPEND ? Stage.SUSPENDED : Stage.ENDED;
    }
  }

  /** False if it changed nothing, and so is finished. */
  boolean prepare() throws XAException {
    stage = Stage.PREPARED;
    if (xa.prepare(id) == XAResource.XA_RDONLY) {
      stage = Stage.FINISHED;
      return false;
    }
    // After a failed statement, PostgreSQL takes a prepare for a rollback and reports success.
    if ((lease == null || lease.mayHaveFailed()) && !BranchId.preparedAt(xa).contains(id)) {
      throw new XAException(XAException.XA_RBROLLBACK);
    }
    return true;
  }

  /** False if it may still be prepared. */
  boolean finish(boolean committed) {
    boolean isConnected = lease == null || lease.retire();
    try {
      if (stage != Stage.FINISHED && isConnected) {
        endForRollback();
        isDamaged = !resource.apply(xa, id, committed);
        stage = Stage.FINISHED;
      }
    } catch (XAException | RuntimeException error) {
      if (committed) {
        resource.warn("recovery will commit " + id.global() + ", after " + error);
      }
    } finally {
      if (lease != null) {
        lease.giveBack(stage == Stage.FINISHED);
      }
    }
    return stage != Stage.PREPARED;
  }

  /** Whether the resource manager has decided by itself, and otherwise than the transaction. */
  boolean isDamaged() {
    return isDamaged;
  }

  private void endForRollback() {
    try {
      end(XAResource.TMFAIL);
    } catch (XAException expected) {
      // A branch that its resource manager has aborted says so here, and still needs a rollback.
    }
  }
}
