package amalgam;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The way to one lease's driver. Calls pass one at a time, so each has been judged before the next
 * begins. Once it is shut, nobody waits for the driver any longer.
 */
final class Gate {
  final ReentrantLock lock = new ReentrantLock();
  private final Set<CompletableFuture<?>> awaited = new HashSet<>();
  private volatile boolean isShut;
  private volatile long execution;
  private volatile long began;
  private long executions;

  /** The number of the running call, if that may wait for a lock. Otherwise zero. */
  long execution() {
    return execution;
  }

  boolean hasRunFor(int millis) {
    return execution != 0 && Workers.hasCome(began + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /**
   * Makes a call that may wait for a lock in the database. The caller holds {@link #lock}.
   */
  <T> T execute(Callable<T> call) throws Exception {
    began = System.nanoTime();
    execution = ++executions;
    try {
      return call.call();
    } finally {
      execution = 0;
    }
  }

  /** Has a worker make the call, and waits for that until the gate is shut. */
  <T> T await(Callable<T> call) throws Exception {
    CompletableFuture<T> result;
    synchronized (this) {
      if (isShut) {
        throw shutOut();
      }
      result = Workers.call(call);
      awaited.add(result);
    }
    try {
      return result.join();
    } catch (CompletionException thrown) {
      if (thrown.getCause() instanceof Exception error) {
        // The program wants to see its own line there.
        var traces = Stream.of(error.getStackTrace(), new Throwable().getStackTrace());
        error.setStackTrace(traces.flatMap(Arrays::stream).toArray(StackTraceElement[]::new));
        throw error;
      }
      throw (Error) thrown.getCause();
    } finally {
      synchronized (this) {
        awaited.remove(result);
      }
    }
  }

  boolean isShut() {
    return isShut;
  }

  synchronized void shut() {
    isShut = true;
    List.copyOf(awaited).forEach(result -> result.completeExceptionally(shutOut()));
  }

  private static SQLException shutOut() {
    return new SQLException("the connection was closed", "08003");
  }
}
