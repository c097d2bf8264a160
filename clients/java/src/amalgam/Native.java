package amalgam;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** The Rust half, in native/exports.rs. Hosts, owners and resources are known by numbers. */
final class Native {
  private static boolean isLoaded;

  private Native() {}

  static synchronized void load() {
    if (isLoaded) {
      return;
    }
    String platform = System.getProperty("os.name") + "-" + System.getProperty("os.arch");
    try (InputStream library = Native.class.getResourceAsStream(platform + ".so")) {
      if (library == null) {
        throw new AmalgamException("this jar was not built for " + platform);
      }
      Path file = Files.createTempFile("amalgam", ".so").toAbsolutePath();
      try {
        Files.write(file, library.readAllBytes());
        System.load(file.toString());
      } finally {
        Files.delete(file);
      }
    } catch (IOException | UnsatisfiedLinkError error) {
      throw new AmalgamException("cannot load a library from java.io.tmpdir: " + error, error);
    }
    isLoaded = true;
  }

  /** Rust calls this to make what it throws. */
  static AmalgamException exception(String kind, String text, int planCall) {
    switch (kind) {
      case "rejected":
        return new RejectedException(text);
      case "unknown":
        return new OutcomeUnknownException(text);
      case "other":
        return new AmalgamException(text);
      default:
        Reason reason = Reason.valueOf(kind.toUpperCase(Locale.ROOT));
        return new AbortedException(reason, text, null, planCall);
    }
  }

  /** A negative birth host is none. */
  static native long connect(String socket, int birthHost);

  static native void disconnect(long host);

  static native int host(long host);

  static native long cluster(long host);

  static native boolean resolve(long host, String txn);

  /** A first try has a negative age. */
  static native long begin(
      long host, long timeoutMillis, long age, boolean canYield, String label, String traceparent);

  /** With a negative host, the daemon finds the store by its name. */
  static native long beginSnapshot(
      long host,
      long timeoutMillis,
      long age,
      String label,
      String traceparent,
      int[] hosts,
      String[] names);

  /** "HOST NAME", if the message is that of a snapshot which lacks that store. Otherwise null. */
  static native String lacking(String message);

  /** Returns the id, and then the replies unless they are lost. The key may be null. */
  static native byte[][] runPlan(
      long host,
      long timeoutMillis,
      String label,
      String traceparent,
      int[] hosts,
      String[] services,
      byte[][] requests,
      byte[] key,
      int keyHost,
      String keyStore,
      long keepMillis);

  static native String id(long owner);

  static native String prove(long owner, boolean mayWait);

  static native String receipt(long owner);

  static native long age(long owner);

  /** With a negative host, the daemon finds the service by its name. */
  static native byte[] call(long owner, int host, String service, byte[] request, long flow);

  static native void confirm(long owner);

  /** Returns the global id for the transaction's branches at this resource. */
  static native String enlist(long owner, long resource);

  /**
   * Calls the transaction's {@code prepare} on this thread, when the daemon asks for a vote.
   */
  static native void commit(long owner, AmalgamTransaction transaction);

  /**
   * Tells the detector that it waits for the inner transaction, until that is withdrawn. A guess
   * makes no victim, and gives true once it was found in a cycle.
   */
  static native boolean report(long host, long owner, String inner, boolean isGuess);

  static native void withdraw(long owner);

  static native void abort(long owner);

  /** Unless all its branches are finished, recovery takes them over. */
  static native void release(long owner, boolean isFinished);

  static native long open(long host, String name, Resource resource);

  /** What its log says of its database, in the lines that Receipts parses. */
  static native String claim(long resource);

  /** The server of the last commit. That is this one, if it has just committed or is the first. */
  static native String server(long resource, String server, boolean hasCommitted);

  /** The last amalgam_branches that was accepted, as Loads names it, or null. */
  static native String table(long resource);

  static native void accept(long resource, String table);

  static native void close(long resource);
}
