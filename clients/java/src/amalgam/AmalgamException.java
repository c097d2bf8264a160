package amalgam;

/** A request failed. This class itself means that it was wrong, or that the daemon is away. */
public class AmalgamException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AmalgamException(String message) {
    super(message);
  }

  AmalgamException(String message, Throwable cause) {
    super(message, cause);
  }
}
