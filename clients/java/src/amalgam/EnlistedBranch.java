package amalgam;

import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A branch on a connection of the program's own, of which we have only the XAResource. */
final class EnlistedBranch extends Branch {
  private final XAResource xa;

  EnlistedBranch(Resource resource, XAResource xa, BranchId id) throws XAException {
    super(resource, id);
    this.xa = xa;
    xa.start(id, XAResource.TMNOFLAGS);
  }

  @Override
  XAResource xa() {
    return xa;
  }

  void rejoin() throws XAException {
    if (stage != Stage.STARTED) {
      xa.start(id, stage == Stage.SUSPENDED ? XAResource.TMRESUME : XAResource.TMJOIN);
      stage = Stage.STARTED;
    }
  }

  @Override
  String receipt() {
    return "";
  }

  @Override
  void seal() {
    try {
      end(XAResource.TMSUCCESS);
    } catch (XAException | RuntimeException error) {
      throw abortFor(error);
    }
  }

  @Override
  boolean prepare() {
    stage = Stage.PREPARED;
    try {
      if (xa.prepare(id) == XAResource.XA_RDONLY) {
        stage = Stage.FINISHED;
        return false;
      }
      // A resource may take the prepare of a failed branch for a rollback, and report success.
      if (!isListed()) {
        throw new XAException(XAException.XA_RBROLLBACK);
      }
      return true;
    } catch (XAException | RuntimeException error) {
      throw abortFor(error);
    }
  }

  /** The program may use the connection again as soon as its rollback returns, so that waits. */
  @Override
  CompletableFuture<?> finish(boolean committed) {
    if (stage == Stage.PREPARED) {
      return Workers.run(() -> apply(committed));
    }
    apply(committed);
    return CompletableFuture.completedFuture(null);
  }
}
