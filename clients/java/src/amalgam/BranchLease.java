package amalgam;

import amalgam.Session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/** A lease for a transaction. Its branch starts with the first call that needs it. */
final class BranchLease extends Lease {
  /** A step that needs no result. */
  interface Step {
    void run() throws Exception;
  }

  /** How long after the deadline the driver gives up on a silent database. */
  private static final int GRACE_MILLIS = 1000;

  final BranchId id;
  final Label label;
  /** That at which MariaDB's or MySQL's tables were found fit for its branch, or null. */
  volatile DdlCache.Stamp stamp;
  /** Those whose end the program has not yet heard of. */
  private final AtomicInteger statements = new AtomicInteger();

  /** What the program has prepared before the branch started. */
  private final List<String> preparedEarly = new ArrayList<>();

  /** The program's calls so far, while all can be repeated in a new branch. Then null. */
  private List<Step> prelude = new ArrayList<>();

  private volatile int isolation;
  private volatile boolean isReadOnly;
  private volatile boolean isStarted;
  private long nextLimit = System.nanoTime();

  BranchLease(Pool pool, AmalgamTransaction transaction, BranchId id) {
    super(pool, transaction);
    this.id = id;
    this.label = pool.labelOf(id);
    this.isolation = pool.isolation;
  }

  static SQLException rolledBack(AbortedException abort) {
    String state = abort.reason().isTransient() ? "40001" : "40000";
    return new SQLTransactionRollbackException(abort.getMessage(), state, abort);
  }

  /** Borrows its session, unless it has one. */
  void connect() {
    if (session() != null) {
      return;
    }
    gate.lock.lock();
    try {
      if (session() == null) {
        perform(
            () -> {
              adopt(pool.borrow());
              isReadOnly = session().connection.isReadOnly();
            });
      }
    } catch (Exception error) {
      throw fail(Reason.FAILURE, error);
    } finally {
      gate.lock.unlock();
    }
  }

  @Override
  Object call(Effect effect, Sql sql, Callable<Object> call) throws Exception {
    int count = effect == Effect.STATEMENT ? 1 : 0;
    statements.addAndGet(count);
    try {
      Object result;
      try {
        result = pass(effect, sql, call);
      } catch (SQLException own) {
        // An error shows something of the database too.
        if (effect == Effect.STATEMENT && isOpen()) {
          vet(sql);
        }
        throw own;
      }
      if (effect == Effect.STATEMENT) {
        vet(sql);
      }
      return result;
    } catch (AbortedException abort) {
      throw rolledBack(abort);
    } finally {
      statements.addAndGet(-count);
    }
  }

  @Override
  String adapt(String sql) {
    return session().adaptToBranch(sql, isolation);
  }

  boolean isBusy() {
    return statements.get() > 0;
  }

  int isolation() {
    return isolation;
  }

  boolean locksReads() {
    return isolation == Connection.TRANSACTION_SERIALIZABLE;
  }

  Object setIsolation(int level) throws Exception {
    if (level != isolation && Session.isWeaker(level, pool.isolation)) {
      throw new SQLFeatureNotSupportedException(Session.WEAKER_LEVEL, "0A000");
    }
    return changeIsolation(level);
  }

  /** MariaDB would accept a late change, and apply it only to the next transaction. */
  Object changeIsolation(int level) throws Exception {
    if (level != isolation) {
      undoStart();
      if (isStarted) {
        throw new SQLException("set the isolation level before the first statement", "25001");
      }
      forbidReuse();
      session().connection.setTransactionIsolation(level);
      isolation = level;
    }
    return null;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  /** The driver hears of it only after the branch has written its receipt. */
  Object setReadOnly(boolean wanted) throws SQLException {
    if (wanted && isStarted) {
      session().forbidWrites();
    }
    isReadOnly = wanted;
    return null;
  }

  boolean isStarted() {
    return isStarted;
  }

  /** Throws the transaction's abort unless the branch still has its locks. */
  void confirm() {
    try {
      if (isStarted) {
        gate.await(callable(() -> session().confirm(pool.observer)));
      }
    } catch (Exception error) {
      transaction.checkNotEnded();
      throw fail(Reason.FAILURE, error);
    }
  }

  /** The same for work that has ended with an error, which is to count as its answer. */
  void confirmAnswer() {
    confirm();
    if (isStarted && gate.lock.tryLock()) {
      try {
        perform(() -> session().checkLocks(true));
      } catch (Exception error) {
        throw fail(Reason.FAILURE, error);
      } finally {
        gate.lock.unlock();
      }
    }
  }

  /** Takes one of the pool's own steps, after any call of the program that is under way. */
  void perform(Step step) throws Exception {
    gate.lock.lock();
    try {
      gate.execute(() -> gate.await(callable(step)));
    } finally {
      gate.lock.unlock();
    }
  }

  /** Why the branch cannot go on after this error, or null if the error is the program's own. */
  Reason judge(SQLException error) {
    try {
      return gate.await(() -> isStarted ? session().judge(error) : session().judgeByState(error));
    } catch (AbortedException abort) {
      return transaction.doom(abort).reason();
    } catch (Exception unreachable) {
      return Reason.FAILURE;
    }
  }

  /** Dooms the transaction, and ends the session so that no later statement runs. */
  AbortedException fail(Reason reason, Exception error) {
    if (gate.isShut()) {
      return transaction.explainInterrupt();
    }
    String detail = pool.resource.name + " says: " + error.getMessage();
    AbortedException abort =
        transaction.doom(
            error instanceof AbortedException known
                ? known
                : AbortedException.of(reason, detail, error));
    destroy();
    return abort;
  }

  @Override
  void kill() {
    pool.kill(label);
  }

  private Object pass(Effect effect, Sql sql, Callable<Object> call) throws Exception {
    gate.lock.lock();
    try {
      if (gate.isShut()) {
        throw transaction.explainInterrupt();
      } else if (!isOpen()) {
        throw new SQLException("the connection's transaction has ended", "08003");
      } else if (effect == Effect.NONE || effect == Effect.MOVE || prelude == null) {
        return forward(effect, sql, call);
      }
      setIsolation(session().levelAskedBy(sql.text(), isolation));
      if (session().mustComeFirst(sql.text())) {
        undoStart();
      }
      if (!isStarted) {
        start(sql.text());
      }
      List<Step> earlier = prelude;
      prelude = null;
      Object result = forward(effect, sql, call);
      if (effect == Effect.SETTING && session().takesNoSnapshot("SET")) {
        earlier.add(call::call);
        prelude = earlier;
      } else if (!sql.text().isEmpty() && session().takesNoSnapshot(sql.text())) {
        earlier.add(() -> session().repeat(sql.text(), isolation));
        prelude = earlier;
      }
      return result;
    } finally {
      gate.lock.unlock();
    }
  }

  private Object forward(Effect effect, Sql sql, Callable<Object> call) throws Exception {
    try {
      limitSilence();
      if (!sql.prepared().isEmpty() && isStarted) {
        session().admitPrepare(sql.prepared());
      } else if (!sql.prepared().isEmpty()) {
        preparedEarly.add(sql.prepared());
      }
      if (effect != Effect.STATEMENT) {
        // Even a getter may wait for a lock, as when it fetches a cursor's rows.
        Object result = gate.execute(call);
        // A driver may take a result that was cut off for complete.
        if (gate.isShut()) {
          throw transaction.explainInterrupt();
        }
        return result;
      }
      // After an error that we have not seen, a driver may have connected anew, or be about to.
      if (session().connection.isClosed() || session().connection.getAutoCommit()) {
        throw new SQLException("the connection has left its branch", "08006");
      }
      Callable<Object> admitted =
          () -> {
            session().admit(sql);
            Object result = call.call();
            session().checkLocks(false);
            return result;
          };
      return gate.execute(() -> gate.await(admitted));
    } catch (SQLException error) {
      Reason reason = judge(error);
      throw reason == null ? error : fail(reason, error);
    } catch (RuntimeException error) {
      boolean isAbort = error instanceof AbortedException || gate.isShut();
      throw isAbort ? fail(Reason.FAILURE, error) : error;
    }
  }

  /** Does nothing unless the program's calls so far can be repeated. */
  private void undoStart() {
    try {
      if (isStarted && prelude != null) {
        isStarted = false;
        perform(() -> session().undoStart(id));
      }
    } catch (Exception error) {
      throw fail(Reason.FAILURE, error);
    }
  }

  private void begin(String first, List<Session> kin) throws Exception {
    session().start(this, first, kin);
    Receipts.write(label, session());
    stamp = pool.checkTables(session());
    for (String sql : preparedEarly) {
      session().admitPrepare(sql);
    }
    if (isReadOnly) {
      session().forbidWrites();
    }
    for (Step step : prelude) {
      step.run();
    }
  }

  private void start(String first) {
    try {
      synchronized (transaction.starting) {
        List<Session> kin = transaction.kinOf(this);
        perform(() -> begin(first, kin));
        isStarted = true;
      }
    } catch (Exception error) {
      Reason reason = error instanceof SQLException refusal ? judge(refusal) : null;
      Reason otherwise = session().mustComeFirst(first) ? Reason.VETOED : Reason.FAILURE;
      throw fail(reason == null ? otherwise : reason, error);
    }
  }

  /** What a statement has read fits all earlier reads only if their locks still stand. */
  private void vet(Sql sql) {
    if (session().mayHideRollback(sql.text()) || session().sharesLocks()) {
      confirm();
    }
    transaction.confirmAllBut(this);
  }

  /** Bounds the calls that are too many to hand to a worker. */
  private void limitSilence() throws SQLException {
    if (Workers.hasCome(nextLimit)) {
      nextLimit = Workers.inMillis(GRACE_MILLIS);
      int millis = (int) Math.min(transaction.millisLeft() + GRACE_MILLIS, Integer.MAX_VALUE);
      session().limitSilence(millis);
    }
  }

  private static Callable<Object> callable(Step step) {
    return () -> {
      step.run();
      return null;
    };
  }
}
