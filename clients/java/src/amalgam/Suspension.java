package amalgam;

import java.util.HashSet;
import java.util.Set;

/** A thread has set a transaction aside, which may thus wait for the one that the thread runs. */
final class Suspension {
  /** What one thread is doing, for other threads to see. */
  static final class Activity {
    /** The lease on which it runs a statement outside any transaction. */
    volatile PlainLease statement;

    /** Those that are reported to wait for its transaction. */
    private final Set<Suspension> reported = new HashSet<>();

    private volatile AmalgamTransaction transaction;

    AmalgamTransaction transaction() {
      return transaction;
    }

    synchronized void turnTo(AmalgamTransaction next) {
      reported.forEach(suspension -> Native.withdraw(suspension.owner));
      reported.clear();
      transaction = next;
    }
  }

  /** How long another thread has to resume a transaction, while its former one waits for it. */
  static final int HANDOVER_MILLIS = 2000;
  /** A suspension that is over sooner costs no message. */
  private static final int TICK_MILLIS = 100;

  final Activity thread;
  /** Whether it is sure to wait for that thread. Otherwise it may be on its way to another. */
  final boolean isNested;

  private final long host;
  private final long owner;
  private boolean isOver;

  /** JTA does not say who will resume it. Spring always does so on the same thread. */
  Suspension(Activity thread, long host, long owner) {
    this.thread = thread;
    this.host = host;
    this.owner = owner;
    isNested =
        StackWalker.getInstance()
            .walk(it -> it.limit(12).anyMatch(call -> call.getMethodName().equals("doJtaSuspend")));
  }

  /** Reports the transaction's waits, until it is resumed or has ended. */
  void watch(AmalgamTransaction outer) {
    Workers.runAt(Workers.inMillis(TICK_MILLIS), () -> tick(outer));
  }

  void end() {
    synchronized (thread) {
      isOver = true;
      if (thread.reported.remove(this)) {
        Native.withdraw(owner);
      }
    }
  }

  private void tick(AmalgamTransaction outer) {
    if (outer.hasEnded() || outer.millisLeft() == 0) {
      end();
    }
    AmalgamTransaction stuck = null;
    synchronized (thread) {
      AmalgamTransaction inner = thread.transaction;
      if (isOver) {
        return;
      }
      if (inner != null && inner != outer && (isNested || inner.hasWaitedFor(HANDOVER_MILLIS))) {
        thread.reported.add(this);
        stuck = Native.report(host, owner, inner.key(), !isNested) ? inner : null;
      } else if (thread.reported.remove(this)) {
        Native.withdraw(owner);
      }
    }
    if (stuck != null) {
      // No deadlock is proved, since another thread could still resume the outer one.
      stuck.giveWay("it waits for " + outer + ", which its own thread has suspended");
    }
    watch(outer);
  }
}
