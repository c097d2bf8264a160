package amalgam;

import amalgam.Session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A lease outside any transaction, on which each statement commits by itself. */
final class PlainLease extends Lease {
  /** A branch whose owner is well is finished within this time. */
  private static final int USUAL_MILLIS = 500;

  private static final int PATIENCE_MILLIS = 10_000;

  private final Migration migration = new Migration();

  PlainLease(Pool pool) throws SQLException {
    super(pool, null);
    adopt(pool.servers.borrowMarked());
  }

  @Override
  Object call(Effect effect, Sql sql, Callable<Object> call) throws Exception {
    gate.lock.lock();
    try {
      if (!isOpen()) {
        throw new SQLException("the connection is closed", "08003");
      }
      boolean mustWait =
          pool.isolation == Connection.TRANSACTION_SERIALIZABLE
              && !sql.text().isEmpty()
              && session().mayReadUnlocked(sql.text());
      pool.manager.activity().statement = this;
      if (session() instanceof PostgresSession && !sql.text().isEmpty()) {
        migration.note(sql.text());
      }
      return gate.execute(mustWait ? fresh(sql.text(), call) : call);
    } finally {
      pool.manager.activity().statement = null;
      gate.lock.unlock();
      acceptMigration();
    }
  }

  private void acceptMigration() {
    try {
      if (!migration.isEmpty() && !Drivers.isInTransaction(session().connection)) {
        migration.accept(pool.observer);
      }
    } catch (SQLException error) {
      pool.resource.warn("a table that the program has just replaced may be refused: " + error);
    }
  }

  void close() {
    retire();
    if (gate.lock.tryLock()) {
      gate.lock.unlock();
      giveBack();
    } else {
      destroy();
    }
  }

  /**
   * Any branch that is prepared now may belong to an acknowledged commit. A read with locks waits
   * only for those that matter. But it also waits for unprepared ones, so it is the last resort.
   */
  private Callable<Object> fresh(String sql, Callable<Object> read) throws SQLException {
    long late = Workers.inMillis(USUAL_MILLIS);
    long tooLate = Workers.inMillis(PATIENCE_MILLIS);
    List<BranchId> prepared = pool.prepared(session());
    for (long millis = 1; !prepared.isEmpty(); millis = Math.min(2 * millis, 50)) {
      if (Workers.hasCome(late) || pool.stuck.containsAll(prepared)) {
        pool.stuck = List.copyOf(prepared);
        Callable<Object> locking = session().withLocks(sql, pool, read);
        if (locking != null) {
          return locking;
        }
      }
      if (Workers.hasCome(tooLate)) {
        String why = " is still prepared, and may have committed. Is its program running?";
        throw new SQLTimeoutException("the branch " + prepared.get(0).global() + why, "HYT00");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
      prepared.retainAll(pool.prepared(session()));
    }
    return read;
  }
}
