package amalgam;

import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;

/** The transaction is aborted, and leaves no trace. */
public final class AbortedException extends AmalgamException {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  /** Counted from 1, so that 0 stands for none. */
  private final int planCall;

  AbortedException(Reason reason, String message, Throwable cause) {
    this(reason, message, cause, 0);
  }

  AbortedException(Reason reason, String message, Throwable cause, int planCall) {
    super(message, cause);
    this.reason = reason;
    this.planCall = planCall;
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

  /** In a plan: the place, from 0, of the call that was rejected, or has led to this abort. */
  public OptionalInt planCall() {
    return planCall == 0 ? OptionalInt.empty() : OptionalInt.of(planCall - 1);
  }
}
