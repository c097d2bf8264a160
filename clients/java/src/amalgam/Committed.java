package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** A plan that has committed. */
public final class Committed {
  private final String id;
  private final List<byte[]> replies;

  Committed(String id, List<byte[]> replies) {
    this.id = id;
    this.replies = replies;
  }

  /** Of the try that did. If that only found the replies of a key, it had no effect itself. */
  public String id() {
    return id;
  }

  /**
   * False, rarely, if the daemon died as it committed, or its machine was rolled back. The plan has
   * taken effect all the same. With {@link Plan#once} the replies are then fetched again.
   */
  public boolean hasReplies() {
    return replies != null;
  }

  /**
   * One for each call, in order.
   *
   * @throws IllegalStateException unless it {@link #hasReplies}
   */
  public List<byte[]> replies() {
    if (replies == null) {
      throw new IllegalStateException("the plan " + id + " has committed, but lost its replies");
    }
    return replies;
  }

  /** The reply to the call in this place, from 0, as UTF-8. */
  public String text(int call) {
    return new String(replies().get(call), UTF_8);
  }
}
