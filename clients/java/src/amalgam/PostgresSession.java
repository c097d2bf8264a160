package amalgam;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * A session of PostgreSQL, to which a branch is an ordinary transaction, and whose reads take no
 * locks. Advisory locks make up for that, and name a session's branch to the others.
 */
final class PostgresSession extends Session {
  /** The first key of our advisory locks: "AMLG" in ASCII. Those after it spell a label. */
  private static final int KEY = 0x414d4c47;

  /** SERIALIZABLE branches hold this, one at a time. It outlasts the prepare, and a crash. */
  private static final String TURN = "(" + KEY + ", 0)";
  /**
   * Those that share another's {@link Turn} hold this, in case that one ends first.
   */
  private static final String GUESTS = "(" + KEY + ", 1)";

  /** COMMIT must evaluate this cursor, and so fails. */
  private static final String GUARD =
      "DECLARE amalgam_guard CURSOR WITH HOLD FOR SELECT"
          + " ('COMMIT is not allowed in a JTA transaction, in session ' || pg_backend_pid())::int";
  /** Only the role that prepares a branch may finish it. */
  private static final String UNGUARD =
      "CLOSE amalgam_guard; RESET SESSION AUTHORIZATION; RESET ROLE";

  private static final Pattern COMMENT_OR_QUOTE =
      Pattern.compile(
          "(?s)--[^\n]*+|/\\*.*?\\*/|(?<!\\w)[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\""
              + "|(?<![\\w$])(\\$(?:[^\\W\\d]\\w*+)?\\$).*?\\1");
  /** What drops the guard, so that later statements could commit. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+(abort|close\\s++all|rollback(?!\\s++(?:\\w++\\s++)?to\\b))\\b");

  private static final String LOCKS =
      " FROM pg_locks"
          + " WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())";
  private static final String OUR_LOCKS =
      LOCKS + " AND locktype = 'advisory' AND objsubid = 2 AND granted AND pid IS NOT NULL";
  private static final String HAS_TURN =
      "SELECT 1" + OUR_LOCKS + " AND pid = ? AND classid = " + KEY;
  private static final String LABELS =
      "SELECT pid, encode(string_agg(int4send(objid::int), '' ORDER BY classid), 'escape')"
          + (OUR_LOCKS + " AND classid BETWEEN " + (KEY + 1) + " AND " + (KEY + 32))
          + " GROUP BY pid";
  private static final String TABLES =
      "SELECT relnamespace::regnamespace || '.' || relname FROM pg_class"
          + " WHERE relkind IN ('r', 'p', 'm')"
          + " AND relnamespace <> 'pg_catalog'::regnamespace AND relname <> 'amalgam_branches'"
          + (" AND oid IN (SELECT relation" + LOCKS + " AND pid = ? AND mode ~ ?)");
  private static final String READ = "^(Access|Row)Share";
  private static final String WRITTEN = "Exclusive";
  private static final String EDGES =
      "SELECT pid, unnest(pg_blocking_pids(pid)), CASE WHEN classid = " + KEY
          + " THEN 'its turn in ' || current_database()"
          + " ELSE concat_ws(' ', locktype, relation::regclass, transactionid, objid) END"
          + " FROM pg_locks WHERE NOT granted";
  private static final String SETTINGS =
      "SELECT string_agg(format(', set_config(%L, %L, false)', name, current_setting(name)), '')"
          + " FROM (SELECT name FROM pg_settings WHERE source = 'session'"
          + " AND name NOT LIKE 'transaction%' UNION ALL SELECT 'role') names";

  private long pid;
  private String restore;
  private volatile Label label;
  private volatile String xid;
  /** Null for a branch that has asked for weaker reads. */
  private volatile Turn turn;

  PostgresSession(XAConnection physical, Connection connection) throws SQLException {
    super(physical, connection);
  }

  @Override
  void remember() throws SQLException {
    pid = Long.parseLong(value("SELECT pg_backend_pid()"));
    restore = value(SETTINGS);
  }

  @Override
  long number() {
    return pid;
  }

  /** DISCARD ALL fails inside a transaction, and keeps the seed of random(). */
  @Override
  boolean reset() throws SQLException {
    leaveTurn();
    run("DISCARD ALL");
    run("SELECT setseed(" + ThreadLocalRandom.current().nextDouble(-1, 1) + ")" + restore);
    return true;
  }

  @Override
  void start(BranchId id, Label label, int isolation, List<Session> kin)
      throws SQLException, XAException {
    this.label = label;
    run("SET default_transaction_read_only = on; " + spell(label));
    String keepTurn = "";
    // The turn must come before the snapshot. So the session takes it, and hands it to the branch.
    if (isolation == Connection.TRANSACTION_SERIALIZABLE) {
      keepTurn = takeTurn(kin);
    }
    xa.start(id, XAResource.TMNOFLAGS);
    run("SET TRANSACTION READ WRITE; " + GUARD + ";" + keepTurn);
    xid = value("SELECT txid_current() % 4294967296");
  }

  /** Returns the SQL that passes the lock from the session to its transaction. */
  private String takeTurn(List<Session> kin) throws SQLException {
    String lock = "_shared" + GUESTS;
    Turn taken = turnOf(kin);
    if (taken == null) {
      lock = TURN;
      taken = new Turn();
      String take = "SELECT pg_advisory_lock%s; SELECT pg_advisory_lock%s, pg_advisory_unlock%<s";
      run(take.formatted(TURN, GUESTS));
    } else {
      run("SELECT pg_advisory_lock" + lock);
      if (turnOf(kin) != taken) {
        throw AbortedException.of(Reason.CONFLICT, "the turn that it was to share is over", null);
      }
    }
    taken.join(label);
    turn = taken;
    return "SELECT pg_advisory_xact_lock" + lock + ", pg_advisory_unlock" + lock;
  }

  /** The turn that one of these has in this very database, or null. */
  private Turn turnOf(List<Session> kin) throws SQLException {
    for (Session session : kin) {
      if (session instanceof PostgresSession other) {
        Turn theirs = other.turn;
        if (theirs != null
            && other.label.equals(branches().get(other.pid))
            && value(HAS_TURN, other.pid) != null
            && theirs == other.turn) {
          return theirs;
        }
      }
    }
    return null;
  }

  private void leaveTurn() {
    Turn left = turn;
    turn = null;
    if (left != null) {
      left.leave(label);
    }
  }

  /** Four letters to a lock. */
  private static String spell(Label label) {
    ByteBuffer letters = ByteBuffer.wrap((label.text() + "   ").getBytes(ISO_8859_1));
    StringJoiner locks = new StringJoiner(", ", "SELECT ", "");
    for (int key = KEY + 1; letters.remaining() >= Integer.BYTES; key++) {
      locks.add("pg_advisory_lock_shared(" + key + ", " + letters.getInt() + ")");
    }
    return locks.toString();
  }

  @Override
  void forbidWrites() throws SQLException {
    run("SET TRANSACTION READ ONLY");
  }

  @Override
  void admit(String sql, FullText searches) {
    var escape = ESCAPE.matcher(COMMENT_OR_QUOTE.matcher(sql).replaceAll(" "));
    if (escape.find()) {
      String why = " is not allowed in a JTA transaction. Name a savepoint, or a cursor";
      throw AbortedException.of(Reason.VETOED, escape.group(1) + why, null);
    }
  }

  /** A branch with weaker reads takes its turn only now, and only if it has written. */
  @Override
  void seal(List<Session> kin, Chores observer) throws SQLException {
    run("SET CONSTRAINTS ALL IMMEDIATE; " + UNGUARD);
    Set<String> written = tables(this, WRITTEN);
    if (turn != null) {
      turn.publish(label, written);
      checkReads(observer);
    } else if (!written.isEmpty()) {
      run(takeTurn(kin));
      turn.publish(label, written);
    }
  }

  private Set<String> tables(Session reader, String modes) throws SQLException {
    Set<String> tables = new HashSet<>();
    reader.rows(TABLES, pid, modes).forEach(row -> tables.add(row[0]));
    return tables;
  }

  private Set<String> outdated() {
    Turn shared = turn;
    return shared == null ? Set.of() : shared.outdatedFor(label);
  }

  /** This is a veto, since another try would repeat the inner transaction and end in this way. */
  private void checkReads(Chores observer) throws SQLException {
    if (!sharesLocks()) {
      return;
    }
    Set<String> stale = observer.run(other -> tables(other, READ));
    stale.retainAll(outdated());
    if (!stale.isEmpty()) {
      String why =
          "it reads %s, which another transaction of its thread has changed meanwhile."
              + " Read that in a transaction of its own, or choose READ COMMITTED";
      throw AbortedException.of(Reason.VETOED, why.formatted(String.join(" and ", stale)), null);
    }
  }

  @Override
  Reason judge(SQLException error) throws SQLException {
    String state = String.valueOf(error.getSQLState());
    if (state.matches("57P..|25P0[34]")) {
      return Reason.FAILURE;
    }
    return state.equals("40P01") ? Reason.DEADLOCK : super.judge(error);
  }

  @Override
  boolean sharesLocks() {
    return !outdated().isEmpty();
  }

  /** A backend gives up its transaction's number before its locks. */
  @Override
  void confirm(Chores observer) throws SQLException {
    checkReads(observer);
    String current = "SELECT backend_xid FROM pg_stat_get_activity(" + pid + ")";
    if (!xid.equals(observer.run(other -> other.value(current)))) {
      super.confirm(observer);
      String why = "PostgreSQL has rolled its branch back, as it does after any error";
      throw AbortedException.of(Reason.VETOED, why, null);
    }
  }

  @Override
  boolean seesOthers() {
    return true;
  }

  @Override
  Map<Long, Label> branches() throws SQLException {
    Map<Long, Label> branches = new HashMap<>();
    for (String[] row : rows(LABELS)) {
      branches.compute(Long.valueOf(row[0]), (session, none) -> Label.parse(row[1].strip()));
    }
    return branches;
  }

  /** PostgreSQL looks at one waiter after another, so only what two looks share stood together. */
  @Override
  Set<Edge> edges(Resource warned) throws SQLException {
    Set<Edge> edges = look();
    edges.retainAll(edges.isEmpty() ? Set.of() : look());
    return edges;
  }

  private Set<Edge> look() throws SQLException {
    Set<Edge> edges = new HashSet<>();
    for (String[] row : rows(EDGES)) {
      edges.add(new Edge(Long.parseLong(row[0]), Long.parseLong(row[1]), row[2]));
    }
    return edges;
  }

  /** Only the user that has logged in may end its sessions, whatever its default role. */
  @Override
  void kill(Label label) throws SQLException {
    String kill =
        "SELECT set_config('role', 'none', true), pg_terminate_backend(pid)"
            + (" FROM (" + LABELS + ") labels WHERE rtrim(encode) = ?");
    rows(kill, label.text());
  }
}
