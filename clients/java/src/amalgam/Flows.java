package amalgam;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells the flows of one transaction apart. The thread that has begun it is one. No job of a pool
 * can be told from the next, so any other thread is a new flow each time that it resumes the
 * transaction, and without that for each call or statement.
 */
final class Flows {
  private static final long OWN = 0;
  private static final int GRACE_MILLIS = 1000;
  /** A thread that ends tells nobody. */
  private static final int POLL_MILLIS = 10;

  private final Thread ownThread = Thread.currentThread();
  private final Set<Thread> sharers = new HashSet<>();
  private final Map<Thread, Long> resumers = new HashMap<>();
  /** The flow that has been given rows by each pool's database. */
  private final Map<Pool, Long> readers = new HashMap<>();

  /** The sharers and resumers that have made a call or a statement since they became one. */
  private final Set<Thread> workers = new HashSet<>();

  private long last = OWN;

  /** It is negative for a flow that ends with this one call or statement. */
  synchronized long current() {
    Thread thread = Thread.currentThread();
    if (thread != ownThread && (sharers.contains(thread) || resumers.containsKey(thread))) {
      workers.add(thread);
    }
    if (thread == ownThread || sharers.contains(thread)) {
      return OWN;
    }
    return resumers.containsKey(thread) ? resumers.get(thread) : -++last;
  }

  synchronized void resume() {
    resumers.put(Thread.currentThread(), ++last);
  }

  synchronized void suspend() {
    resumers.remove(Thread.currentThread());
    noteLeaving();
  }

  private void noteLeaving() {
    Thread thread = Thread.currentThread();
    if (!sharers.contains(thread) && !resumers.containsKey(thread) && workers.remove(thread)) {
      notifyAll();
    }
  }

  /**
   * Another thread that has worked in the transaction and has not left it, or null. It may be
   * between two of its steps. It may also have just said that it is done, so it gets a moment.
   */
  synchronized Thread unfinished() {
    if (workers.isEmpty()) {
      return null;
    }
    long end = Workers.inMillis(GRACE_MILLIS);
    while (true) {
      workers.removeIf(it -> it == Thread.currentThread() || !it.isAlive());
      if (workers.isEmpty() || Workers.hasCome(end)) {
        return workers.stream().findAny().orElse(null);
      }
      try {
        wait(POLL_MILLIS);
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        return workers.stream().findAny().orElse(null);
      }
    }
  }

  /** Runs the work in the flow of the transaction's own thread. */
  <T> T shared(Supplier<T> work) {
    boolean isOutermost;
    synchronized (this) {
      isOutermost = sharers.add(Thread.currentThread());
    }
    try {
      return work.get();
    } finally {
      synchronized (this) {
        if (isOutermost) {
          sharers.remove(Thread.currentThread());
          noteLeaving();
        }
      }
    }
  }

  /**
   * Nobody knows which rows a statement uses. So once a flow has read from a database, any other
   * flow's statement there might change what it has read.
   */
  synchronized boolean mayUse(Pool pool, long flow) {
    return readers.getOrDefault(pool, flow) == flow;
  }

  synchronized void noteRows(Pool pool, long flow) {
    readers.put(pool, flow);
  }
}
