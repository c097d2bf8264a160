package amalgam;

import java.util.Locale;
import java.util.Optional;

/** The transaction is aborted, and leaves no trace. */
public final class AbortedException extends AmalgamException {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  AbortedException(Reason reason, String message, Throwable cause) {
    super(message, cause);
    this.reason = reason;
  }

  static AbortedException of(Reason reason, String detail, Throwable cause) {
    String word = reason.name().toLowerCase(Locale.ROOT);
    return new AbortedException(reason, "aborted (" + word + "): " + detail, cause);
  }

  /** Finds the abort among the causes of an exception from JDBC, JTA or a framework. */
  public static Optional<AbortedException> behind(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof AbortedException) {
        return Optional.of((AbortedException) cause);
      }
    }
    return Optional.empty();
  }

  /** Why it was aborted. */
  public Reason reason() {
    return reason;
  }
}
