package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The calls of one transaction, none of which needs another's reply. See {@link Amalgam#runPlan}.
 */
public final class Plan {
  /** With a negative host, the daemon finds the service by its name. */
  private record Call(int host, String service, byte[] request) {}

  private record Key(byte[] key, int host, String store, long keepMillis) {}

  private final List<Call> calls = new ArrayList<>();
  private Key key = new Key(null, 0, null, 0);

  /** Makes a plan without calls. */
  public Plan() {}

  /**
   * Adds a call, as {@link AmalgamTransaction#call} would make it.
   */
  public Plan call(int host, String service, byte[] request) {
    return add(checked(host), service, request.clone());
  }

  /** The same, for a request in UTF-8. */
  public Plan call(int host, String service, String request) {
    return add(checked(host), service, request.getBytes(UTF_8));
  }

  /**
   * Adds a call, as {@link AmalgamTransaction#callService} would make it.
   */
  public Plan callService(String name, byte[] request) {
    return add(-1, name, request.clone());
  }

  /** The same, for a request in UTF-8. */
  public Plan callService(String name, String request) {
    return add(-1, name, request.getBytes(UTF_8));
  }

  /**
   * Makes it take effect once, however often it is run. For 24 hours the same plan with the same
   * key gets the saved replies, and any other is rejected.
   *
   * @param key your name for the request, of 1 to 1,024 bytes
   * @param store a recoverable store on {@code host}, which keeps up to 256 KiB of replies
   */
  public Plan once(String key, int host, String store) {
    return once(key, host, store, Duration.ofHours(24));
  }

  /** The same, and keeps the replies for at least this long. */
  public Plan once(String key, int host, String store, Duration keep) {
    if (keep.isNegative() || keep.isZero()) {
      throw new IllegalArgumentException("keep must be positive: " + keep);
    }
    Objects.requireNonNull(store);
    this.key = new Key(key.getBytes(UTF_8), checked(host), store, keep.toMillis());
    return this;
  }

  Committed run(long host, long timeoutMillis, AmalgamTransactionManager.Description shown) {
    byte[][] answer =
        Native.runPlan(
            host,
            timeoutMillis,
            shown.label(),
            shown.traceparent(),
            calls.stream().mapToInt(Call::host).toArray(),
            calls.stream().map(Call::service).toArray(String[]::new),
            calls.stream().map(Call::request).toArray(byte[][]::new),
            key.key(),
            key.host(),
            key.store(),
            key.keepMillis());
    List<byte[]> replies = Arrays.asList(answer).subList(1, answer.length);
    boolean isWhole = replies.size() == calls.size();
    return new Committed(new String(answer[0], UTF_8), isWhole ? List.copyOf(replies) : null);
  }

  private Plan add(int host, String service, byte[] request) {
    calls.add(new Call(host, Objects.requireNonNull(service), request));
    return this;
  }

  static int checked(int host) {
    if (host < 0) {
      throw new IllegalArgumentException("a host's number cannot be negative: " + host);
    }
    return host;
  }
}
