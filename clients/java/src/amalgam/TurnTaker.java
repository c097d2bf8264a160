package amalgam;

import static amalgam.PostgresSession.KEY;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes the {@link Turn} for the branches of one PostgreSQL session, in place of the locks that
 * their reads do not take. Its advisory locks outlast a prepare, and a crash.
 */
final class TurnTaker {
  private static final String TURN = "(" + KEY + ", 0)";
  /** Those that share another's turn hold this, in case that one ends first. */
  private static final String GUESTS = "(" + KEY + ", 1)";

  private static final String HAS_TURN =
      "SELECT 1" + PostgresSession.OUR_LOCKS + " AND pid = ? AND classid = " + KEY;
  private static final String TABLES =
      "SELECT oid FROM pg_class"
          + " WHERE relkind IN ('r', 'p', 'm')"
          + " AND (relnamespace <> 'pg_catalog'::regnamespace OR relname = 'pg_largeobject')"
          + " AND relname <> 'amalgam_branches'"
          + (" AND oid IN (SELECT relation" + PostgresSession.LOCKS + " AND pid = ? AND mode ~ ?)");
  /** The oid of pg_largeobject. */
  private static final String LARGE_OBJECTS = "2613";
  /** Stands for all functions and enums, of which no lock shows a use. */
  private static final String CODE = "code";
  /** What a branch has changed in ways that others see at once, whatever their snapshot. */
  private static final String REDEFINED =
      ("SELECT it FROM (SELECT inhparent::text it, xmin FROM pg_inherits UNION ALL SELECT '" + CODE)
          + ("', xmin FROM pg_proc WHERE oid >= 16384 UNION ALL SELECT '" + CODE)
          + "', xmin FROM pg_enum) changes WHERE age(xmin) BETWEEN -1000000 AND 0";

  private static final String WRITTEN = "Exclusive";
  /** An UPDATE reads too. */
  private static final String USED = "";

  private final PostgresSession session;
  /** Null for a branch with weaker reads. */
  private volatile Turn.Member member;

  private volatile boolean isReader;
  // Where the branch has its receipt, and which of its commands wrote that.
  private volatile String ctid;
  private volatile long command;

  TurnTaker(PostgresSession session) {
    this.session = session;
  }

  /**
   * The turn must come before the snapshot, so the session takes it. Returns the SQL that passes it
   * on to the branch.
   */
  String take(List<Session> kin) throws SQLException {
    isReader = true;
    if (joinKin(kin)) {
      return passOn("_shared" + GUESTS);
    }
    await(TURN);
    awaitBranchesWithoutTurn();
    member = new Turn().join(session.label, session.receipts);
    return passOn(TURN);
  }

  /** A branch with weaker reads waits only now, if it has written, and not for others like it. */
  void seal(List<Session> kin, Chores observer) throws SQLException {
    Set<String> written = tables(session, WRITTEN);
    if (!isReader && (!written.isEmpty() || hasChangedCatalog())) {
      String lock = joinKin(kin) ? "_shared" + GUESTS : await("_shared" + TURN);
      session.run(passOn(lock));
    }
    Set<String> redefined = new HashSet<>();
    if (member != null && member.turn().hasRivals(member)) {
      session.rows(REDEFINED).forEach(row -> redefined.add(row[0]));
      written.addAll(redefined);
    }
    if (!written.isEmpty() && member != null) {
      for (Turn.Member rival : member.turn().publish(member, written)) {
        overtake(rival, written);
        rival.outdated.addAll(redefined);
      }
    }
    checkReads(observer);
  }

  void noteReceipt(String ctid, long command) {
    this.ctid = ctid;
    this.command = command;
    if (member != null) {
      member.ctid = ctid;
    }
  }

  void leave() {
    if (member != null) {
      member.turn().leave(member);
    }
    member = null;
    isReader = false;
  }

  boolean isOvertaken() {
    Turn.Member own = member;
    return isReader && own != null && own.isOvertaken;
  }

  /** Throws the abort if the branch has read something that another of its turn has changed. */
  void checkReads(Chores observer) throws SQLException {
    Turn.Member own = member;
    if (!isOvertaken()) {
      return;
    }
    try {
      readReceipt(own);
    } catch (SQLException error) {
      if ("40001".equals(error.getSQLState())) {
        throw staleRead(error);
      } else if (!"25P02".equals(error.getSQLState())) {
        throw error;
      }
    }
    if (own.outdated.contains(CODE)
        || !own.outdated.isEmpty()
            && observer.run(other -> tables(other, USED)).removeAll(own.outdated)) {
      throw staleRead(null);
    }
  }

  /** This is a veto, since another try would repeat the inner transaction and end in this way. */
  static AbortedException staleRead(SQLException cause) {
    String why =
        "it may have read what another transaction of its thread has changed meanwhile."
            + " Read that in a transaction of its own, or choose READ COMMITTED";
    return AbortedException.of(Reason.VETOED, why, cause);
  }

  /**
   * Having missed the rival's receipt, this branch comes first for PostgreSQL. So PostgreSQL fails
   * the rival if that misses one of our changes. It watches only SERIALIZABLE transactions, and no
   * large objects.
   */
  private void overtake(Turn.Member rival, Set<String> written) throws SQLException {
    if (isReader && rival.ctid != null && rival.receipts.equals(session.receipts)) {
      readReceipt(rival);
      written.stream().filter(LARGE_OBJECTS::equals).forEach(rival.outdated::add);
    } else {
      rival.outdated.addAll(written);
    }
  }

  /** A scan of the table or its index would count as a read of other receipts too. */
  private void readReceipt(Turn.Member of) throws SQLException {
    String read =
        "SAVEPOINT amalgam; SET LOCAL enable_seqscan = off; SELECT %s;"
            + " SELECT 1 FROM %s WHERE ctid = '%s';"
            + " ROLLBACK TO amalgam; RELEASE amalgam";
    session.run(read.formatted(session.ownRole, of.receipts, of.ctid));
  }

  /** A change to the catalog may leave no lock on a table, but it uses up a command number. */
  private boolean hasChangedCatalog() throws SQLException {
    if (session.value("SHOW transaction_read_only").equals("on")) {
      return false;
    }
    String touch = "UPDATE %s SET number = number WHERE ctid = '%s' RETURNING cmin";
    return Long.parseLong(session.value(touch.formatted(session.receipts, ctid))) > command + 1;
  }

  /** Those of an earlier release, and of enlisted connections, are prepared without one. */
  private void awaitBranchesWithoutTurn() throws SQLException {
    List<BranchId> prepared = session.prepared();
    prepared.removeIf(BranchId::isPooled);
    while (!prepared.isEmpty()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      prepared.retainAll(session.prepared());
    }
  }

  private String await(String lock) throws SQLException {
    String take = "SELECT pg_advisory_lock%s; SELECT pg_advisory_lock%s, pg_advisory_unlock%<s";
    session.run(take.formatted(lock, GUESTS));
    return lock;
  }

  private static String passOn(String lock) {
    return "SELECT pg_advisory_xact_lock" + lock + ", pg_advisory_unlock" + lock;
  }

  private boolean joinKin(List<Session> kin) throws SQLException {
    Turn turn = turnOf(kin);
    if (turn != null) {
      session.run("SELECT pg_advisory_lock_shared" + GUESTS);
      if (turnOf(kin) != turn) {
        throw AbortedException.of(Reason.CONFLICT, "the turn that it was to share is over", null);
      }
      member = turn.join(session.label, session.receipts);
    }
    return turn != null;
  }

  /** The turn that one of these has in this very database, or null. */
  private Turn turnOf(List<Session> kin) throws SQLException {
    for (Session other : kin) {
      Turn.Member theirs = other instanceof PostgresSession known ? known.turns.member : null;
      if (theirs != null
          && theirs.label.equals(session.branches().get(other.number()))
          && session.value(HAS_TURN, other.number()) != null) {
        return theirs.turn();
      }
    }
    return null;
  }

  private Set<String> tables(Session reader, String modes) throws SQLException {
    Set<String> tables = new HashSet<>();
    reader.rows(TABLES, session.number(), modes).forEach(row -> tables.add(row[0]));
    return tables;
  }
}
