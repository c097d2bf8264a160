package amalgam;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Threads for the calls that a driver may never return from. No setting of JDBC bounds them all: a
 * driver may wait to connect, to write, or for a lock of its own.
 */
final class Workers {
  private static final ExecutorService THREADS = Executors.newCachedThreadPool(Workers::newThread);
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Workers::newThread);

  static {
    TIMER.setRemoveOnCancelPolicy(true);
    TIMER.setKeepAliveTime(1, TimeUnit.MINUTES);
    TIMER.allowCoreThreadTimeOut(true);
  }

  private Workers() {}

  static <T> CompletableFuture<T> call(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    THREADS.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Exception | Error error) {
            result.completeExceptionally(error);
          }
        });
    return result;
  }

  static CompletableFuture<Void> run(Runnable work) {
    return CompletableFuture.runAsync(work, THREADS);
  }

  /**
   * The time is by the clock of {@link System#nanoTime}.
   */
  static Future<?> runAt(long time, Runnable work) {
    return TIMER.schedule(() -> run(work), time - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  /** Waits until the work has ended, well or badly, or that time has come. True if it has ended. */
  static boolean awaitUntil(long time, CompletableFuture<?> work) {
    return work.handle((result, error) -> true)
        .completeOnTimeout(false, time - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
  }

  static long inMillis(long millis) {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  static boolean hasCome(long time) {
    return System.nanoTime() - time >= 0;
  }

  private static Thread newThread(Runnable work) {
    Thread thread = new Thread(null, work, "amalgam-worker", 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
