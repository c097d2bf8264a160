package amalgam;

/**
 * The transaction may or may not have committed. {@link Amalgam#resolve} finds out.
 */
public final class OutcomeUnknownException extends AmalgamException {
  private static final long serialVersionUID = 1;

  private final String id;

  OutcomeUnknownException(String id) {
    super("the outcome of " + id + " is unknown");
    this.id = id;
  }

  /** The transaction's id. */
  public String id() {
    return id;
  }
}
