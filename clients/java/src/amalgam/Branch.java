package amalgam;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A transaction's work on one XAResource. */
abstract class Branch {
  enum Stage {
    STARTED,
    SUSPENDED,
    ENDED,
    /** It was asked to prepare, and may have done so even if that failed. */
    PREPARED,
    FINISHED
  }

  final Resource resource;
  final BranchId id;
  volatile Stage stage = Stage.STARTED;
  private volatile boolean isDamaged;

  Branch(Resource resource, BranchId id) {
    this.resource = resource;
    this.id = id;
  }

  abstract XAResource xa();

  /** Ends its work before the commit, or throws the abort. */
  abstract void seal();

  /** False if it has nothing to commit. Otherwise it is prepared, or this throws the abort. */
  abstract boolean prepare();

  /** The name of its receipt, or an empty string if it writes none. */
  abstract String receipt();

  /** Begins to commit it or roll it back. */
  abstract CompletableFuture<?> finish(boolean committed);

  /** Whether this error of its commit shows that it was rolled back. */
  boolean isLost(XAException error) throws XAException, SQLException {
    int code = error.errorCode;
    boolean isRolledBack = code >= XAException.XA_RBBASE && code <= XAException.XA_RBEND;
    return (isRolledBack || code == XAException.XAER_RMERR || code == XAException.XAER_NOTA)
        && !isListed();
  }

  /** Whether its resource manager lists it as prepared. */
  final boolean isListed() throws XAException {
    return BranchId.preparedAt(xa()).contains(id);
  }

  /** Whether the resource manager has decided by itself, and otherwise than the transaction. */
  final boolean isDamaged() {
    return isDamaged;
  }

  void end(int flag) throws XAException {
    if (stage == Stage.STARTED || stage == Stage.SUSPENDED) {
      xa().end(id, flag);
      stage = flag == XAResource.TMSUSPEND ? Stage.SUSPENDED : Stage.ENDED;
    }
  }

  /** Its stage then says whether this has worked. */
  final void apply(boolean committed) {
    if (stage == Stage.FINISHED) {
      return;
    }
    try {
      end(XAResource.TMFAIL);
    } catch (XAException | RuntimeException expected) {
      // A branch that its resource manager has aborted says so here, and still needs a rollback.
    }
    try {
      isDamaged = !resource.apply(xa(), id, committed);
      stage = Stage.FINISHED;
    } catch (XAException | RuntimeException error) {
      if (committed) {
        explainFailedCommit(error);
      }
    }
  }

  private void explainFailedCommit(Exception error) {
    try {
      isDamaged = error instanceof XAException refusal && isLost(refusal);
    } catch (XAException | SQLException | RuntimeException unreachable) {
      error.addSuppressed(unreachable);
    }
    if (isDamaged) {
      resource.reportDamage(id, true, error);
    } else {
      resource.noteFailedCommit(id);
      resource.warn("recovery will commit " + id.global() + ", after " + error);
    }
  }

  /** The abort for an error as it ends or prepares. */
  final AbortedException abortFor(Exception error) {
    String detail = resource.name + " cannot commit: " + describe(error);
    return error instanceof AbortedException known
        ? known
        : AbortedException.of(reasonFor(error), detail, error);
  }

  static String describe(Exception error) {
    String cause = error.getCause() == null ? "" : ", after " + error.getCause();
    return error + (error instanceof XAException xa ? ", code " + xa.errorCode + cause : "");
  }

  /** Drivers give most errors the same XA code, so the SQLSTATE counts first. */
  private static Reason reasonFor(Exception error) {
    Throwable cause = error instanceof XAException ? error.getCause() : error;
    String state = cause instanceof SQLException sql ? sql.getSQLState() : null;
    if (state != null && !state.startsWith("XA")) {
      return reasonFor(state);
    }
    switch (error instanceof XAException xa ? xa.errorCode : 0) {
      case XAException.XA_RBINTEGRITY:
      case XAException.XA_RBROLLBACK:
        return Reason.VETOED;
      case XAException.XA_RBDEADLOCK:
      case XAException.XA_RBTRANSIENT:
        return Reason.CONFLICT;
      case XAException.XA_RBTIMEOUT:
        return Reason.TIMEOUT;
      default:
        return Reason.FAILURE;
    }
  }

  private static Reason reasonFor(String state) {
    if (state.equals("40P01")) {
      return Reason.DEADLOCK;
    } else if (state.matches("40...|55P03")) {
      return Reason.CONFLICT;
    } else if (state.equals("57014")) {
      return Reason.TIMEOUT;
    } else if (state.startsWith("53")) {
      return Reason.OVERLOAD;
    }
    boolean isFault = state.matches("(08|57|58|70|HY|XX)...|25(P03|P04|S03)");
    return isFault ? Reason.FAILURE : Reason.VETOED;
  }
}
