package amalgam;

/** Why a transaction was aborted. */
public enum Reason {
  /** A host, a server or a database was lost or unreachable. */
  FAILURE,
  /** It was in a confirmed cycle of waits. */
  DEADLOCK,
  /** Its deadline passed, or votes did not come in time. */
  TIMEOUT,
  /** Its owner asked for that. */
  REQUESTED,
  /** A server, a resource or an operator said no. */
  VETOED,
  /** A host had too much work or too little disk. */
  OVERLOAD,
  /** A server or a database could not fit it in among concurrent transactions. */
  CONFLICT;

  /** Whether another try may succeed. */
  public boolean isTransient() {
    return this != REQUESTED && this != VETOED;
  }
}
