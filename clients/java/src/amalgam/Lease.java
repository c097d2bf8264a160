package amalgam;

import amalgam.Session.Sql;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * A pooled session while the program has it. The program gets {@link Handle}s, which stop working
 * when the lease ends. So no statement runs outside its transaction, or inside the next one.
 */
abstract class Lease {
  /** What a call of the program may do in the database. */
  enum Effect {
    /** It touches no rows, so it may come before a branch has started. */
    NONE,
    /** It touches none either, but a branch could not be started safely after it. */
    SETUP,
    /** The same, and it only changes a setting of the connection. */
    SETTING,
    /** It moves in a streamed result, among rows that have normally arrived. */
    MOVE,
    /** It may wait for the database, and brings rows or changes them. */
    STATEMENT
  }

  private static final int RESET_MILLIS = 1000;

  final Pool pool;
  /** Null outside a transaction. */
  final AmalgamTransaction transaction;

  final Gate gate = new Gate();
  private volatile Session session;
  private volatile boolean isRetired;
  private volatile boolean isReusable = true;
  private volatile boolean isExposed;
  private boolean isOver;

  Lease(Pool pool, AmalgamTransaction transaction) {
    this.pool = pool;
    this.transaction = transaction;
  }

  /** Makes one of the program's calls. */
  abstract Object call(Effect effect, Sql sql, Callable<Object> call) throws Exception;

  /** What the driver gets in place of the program's SQL. */
  String adapt(String sql) {
    return sql;
  }

  Session session() {
    return session;
  }

  /** A session that comes after the interrupt is closed. */
  final void adopt(Session borrowed) {
    synchronized (this) {
      if (!isOver) {
        session = borrowed;
        return;
      }
    }
    borrowed.close();
  }

  /** The driver now has a setting of the program's, which no reset undoes. */
  final void forbidReuse() {
    isReusable = false;
  }

  /** The program now has one of the driver's own objects, whose calls pass no gate. */
  final void expose() {
    isExposed = true;
    forbidReuse();
  }

  final boolean isExposed() {
    return isExposed;
  }

  /** Allows the program no more calls. */
  final void retire() {
    isRetired = true;
  }

  final boolean isOpen() {
    return !isRetired && !gate.isShut();
  }

  /**
   * Has the database roll back, by ending the session. After a plain rollback, whatever the program
   * did next with an unwrapped connection would commit by itself.
   */
  final CompletableFuture<?> destroy() {
    synchronized (this) {
      if (isOver) {
        return CompletableFuture.completedFuture(null);
      }
      isOver = true;
      gate.shut();
    }
    return session == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.allOf(Workers.run(session::abort), Workers.run(this::kill));
  }

  /** A session that waits for a lock, or whose link is cut, does not notice that it was closed. */
  void kill() {}

  /** The lease is retired, and no call is under way. */
  final void giveBack() {
    synchronized (this) {
      if (isOver) {
        return;
      }
      isOver = true;
    }
    if (session != null) {
      Runnable end = isReusable ? () -> pool.takeBack(session) : session::abort;
      Workers.awaitUntil(Workers.inMillis(RESET_MILLIS), Workers.run(end));
    }
  }
}
