package amalgam;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;

/** A branch on a connection of the program's own, of which we have only the XAResource. */
final class EnlistedBranch extends Branch {
  private final XAResource xa;
  /** Where its receipt belongs. Null if it gets none. */
  private final String schema;

  private volatile boolean hasReceipt;
  private volatile SQLException receiptError;

  EnlistedBranch(Resource resource, XAResource xa, BranchId id, String schema) throws XAException {
    super(resource, id);
    this.xa = xa;
    this.schema = schema;
    RollbackShield.install(xa);
    xa.start(id, XAResource.TMNOFLAGS);
    Long session = schema == null ? null : Drivers.sessionOf(xa);
    if (session != null) {
      resource.enlistedDatabase.waits.add(session, id);
    }
    if (!Drivers.isPostgres(xa)) {
      writeReceipt();
    }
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

  /** In PostgreSQL the receipt comes last, since the program may begin by choosing a level. */
  @Override
  void end(int flag) throws XAException {
    if (Drivers.isPostgres(xa) && stage == Stage.STARTED && flag != XAResource.TMFAIL) {
      writeReceipt();
    }
    super.end(flag);
  }

  private void writeReceipt() {
    try {
      hasReceipt |= schema != null && resource.enlistedDatabase.writeReceipt(xa, id, schema);
    } catch (SQLException error) {
      receiptError = error;
    }
  }

  @Override
  String receipt() {
    return hasReceipt ? super.receipt() : "";
  }

  @Override
  void seal() {
    try {
      end(XAResource.TMSUCCESS);
    } catch (XAException | RuntimeException error) {
      throw abortFor(error);
    }
    if (receiptError != null) {
      throw abortFor(receiptError);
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
      // After a failed statement, PostgreSQL takes a prepare for a rollback and reports success.
      if (!isListed()) {
        throw new XAException(XAException.XA_RBROLLBACK);
      }
      return true;
    } catch (XAException | RuntimeException error) {
      throw abortFor(error);
    }
  }

  /**
   * With autocommit off, PostgreSQL's driver lists in a local transaction. That would block the
   * commit, and lend its snapshot to the next branch. An empty branch takes it over and ends it,
   * which also works through a wrapper.
   */
  @Override
  boolean isListed() throws XAException {
    List<Xid> all = BranchId.allPreparedAt(xa);
    if (Drivers.isPostgres(xa) || all.stream().anyMatch(Drivers::isPostgres)) {
      BranchId empty = new BranchId(id.global(), "/empty");
      xa.start(empty, XAResource.TMNOFLAGS);
      xa.end(empty, XAResource.TMFAIL);
      xa.rollback(empty);
    }
    return BranchId.among(all).contains(id);
  }

  /** The program may use the connection again as soon as its rollback returns, so that waits. */
  @Override
  CompletableFuture<?> finish(boolean committed) {
    resource.enlistedDatabase.waits.remove(id);
    if (stage == Stage.PREPARED) {
      return Workers.run(
          () -> {
            apply(committed);
            if (committed && hasReceipt) {
              resource.enlistedDatabase.receipts.noteCommit(receipt());
            }
          });
    }
    apply(committed);
    return CompletableFuture.completedFuture(null);
  }
}
