package amalgam;

/**
 * A thread has set a transaction aside.
 *
 * @param isNested whether the transaction is sure to wait for that thread. Otherwise it may be on
 *     its way to another
 */
record Suspension(Activity thread, boolean isNested) {
  /** What one thread is doing, for other threads to see. */
  static final class Activity {
    volatile AmalgamTransaction transaction;
    /** The lease on which it runs a statement outside any transaction. */
    volatile PlainLease statement;
  }

  /** JTA does not say who will resume it. Spring always does so on the same thread. */
  static Suspension by(Activity thread) {
    boolean isBySpring =
        StackWalker.getInstance()
            .walk(it -> it.limit(12).anyMatch(call -> call.getMethodName().equals("doJtaSuspend")));
    return new Suspension(thread, isBySpring);
  }
}
