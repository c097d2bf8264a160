package amalgam;

/** A server turned a call down, or there is no such server. The transaction may go on. */
public final class RejectedException extends AmalgamException {
  private static final long serialVersionUID = 1;

  RejectedException(String why) {
    super(why);
  }
}
