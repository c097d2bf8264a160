package amalgam;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;

/**
 * A session of PostgreSQL, to which a branch is an ordinary transaction that any SQL may end.
 * Advisory locks name a session's branch to the others.
 */
final class PostgresSession extends Session {
  /** The first key of our advisory locks: "AMLG" in ASCII. Those after it spell a label. */
  static final int KEY = 0x414d4c47;

  /** COMMIT must evaluate this cursor, and so fails. */
  private static final String GUARD =
      "DECLARE amalgam_guard CURSOR WITH HOLD FOR SELECT"
          + " ('COMMIT is not allowed in a JTA transaction, in session ' || pg_backend_pid())::int";

  private static final Pattern COMMENT_OR_QUOTE =
      Pattern.compile(
          "(?s)--[^\n]*+|"
              + comment(8)
              + "|(?<!\\w)[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\""
              + "|(?<![\\w$])(\\$(?:[^\\W\\d]\\w*+)?\\$).*?\\1");
  /** These drop the guard, so that later statements could commit. COMMIT does after an error. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+"
              + "(commit|end|abort|close\\s++all|rollback(?!\\s++(?:\\w++\\s++)?to\\b))\\b");

  /** A statement that sets the modes of the running transaction. */
  private static final Pattern MODES =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+(?:begin(?!\\s++atomic)|start\\s++transaction"
              + "|set\\s++(?:(?:local|session)\\s++)?transaction(_isolation)?)\\b[^;]*+");

  private static final Pattern LEVEL =
      Pattern.compile("(?i)\\b(?:serializable|repeatable|(?:un)?committed)\\b");
  private static final Map<Integer, String> LEVELS =
      Map.of(
          Connection.TRANSACTION_SERIALIZABLE, "SERIALIZABLE",
          Connection.TRANSACTION_REPEATABLE_READ, "REPEATABLE READ",
          Connection.TRANSACTION_READ_COMMITTED, "READ COMMITTED",
          Connection.TRANSACTION_READ_UNCOMMITTED, "READ UNCOMMITTED");
  private static final Pattern DEFERRABLE = Pattern.compile("(?i)\\b(?:not\\s++)?deferrable\\b");
  private static final Pattern ROUTINE_BODY =
      Pattern.compile("(?is)\\bbegin\\s++atomic\\b.*?;\\s*+end\\b");

  static final String LOCKS =
      " FROM pg_locks"
          + " WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())";
  static final String OUR_LOCKS =
      LOCKS + " AND locktype = 'advisory' AND objsubid = 2 AND granted AND pid IS NOT NULL";
  private static final String LABELS =
      "SELECT pid, encode(string_agg(int4send(objid::int), '' ORDER BY classid), 'escape')"
          + (OUR_LOCKS + " AND classid BETWEEN " + (KEY + 1) + " AND " + (KEY + 32))
          + " GROUP BY pid";
  private static final String EDGES =
      "SELECT pid, unnest(pg_blocking_pids(pid)), CASE WHEN classid = " + KEY
          + " THEN 'its turn in ' || current_database()"
          + " ELSE concat_ws(' ', locktype, relation::regclass, transactionid, objid) END"
          + " FROM pg_locks WHERE NOT granted";
  private static final String SETTINGS =
      "SELECT string_agg(format(', set_config(%L, %L, false)', name, current_setting(name)), '')"
          + " FROM (SELECT name FROM pg_settings WHERE source = 'session'"
          + " AND name NOT LIKE 'transaction%' UNION ALL SELECT 'role') names";

  private static final String IDENTITY =
      "SELECT pg_backend_pid(), format('set_config(''role'', %L, false)', current_setting('role')),"
          + " relnamespace::regnamespace || '.' || relname"
          + " FROM pg_class WHERE oid = 'amalgam_branches'::regclass";

  final TurnTaker turns = new TurnTaker(this);
  /** SQL that goes back to the role that it had when new. */
  String ownRole;
  /** The full name of the table. */
  String receipts;

  volatile Label label;
  private long pid;
  private String restore;
  private volatile String xid;

  PostgresSession(XAConnection physical, Connection connection) throws SQLException {
    super(physical, connection);
  }

  @Override
  void remember() throws SQLException {
    String[] identity = rows(IDENTITY).get(0);
    pid = Long.parseLong(identity[0]);
    ownRole = identity[1];
    receipts = identity[2];
    restore = value(SETTINGS);
  }

  @Override
  long number() {
    return pid;
  }

  /** DISCARD ALL fails inside a transaction, and keeps the seed of random(). */
  @Override
  boolean reset() throws SQLException {
    connection.setAutoCommit(true);
    run("DISCARD ALL");
    run("SELECT setseed(" + ThreadLocalRandom.current().nextDouble(-1, 1) + ")" + restore);
    return true;
  }

  @Override
  void start(BranchLease lease, List<Session> kin) throws SQLException, XAException {
    label = lease.label;
    run("SET default_transaction_read_only = on; " + spell(label));
    String keepTurn = lease.locksReads() ? turns.take(kin) : "";
    run("BEGIN READ WRITE; " + GUARD + ";" + keepTurn);
    super.start(lease, kin);
  }

  /** After our own first query, PostgreSQL lets that statement name only the level that it has. */
  @Override
  int levelAskedBy(String sql, int otherwise) {
    String bare = bare(sql);
    int asked = otherwise;
    for (var modes = MODES.matcher(bare); modes.find(); ) {
      // The value of transaction_isolation may be in quotes.
      var level = LEVEL.matcher(modes.group(1) == null ? bare : sql);
      if (level.region(Math.max(modes.start(), modes.end(1)), modes.end()).find()) {
        asked = levelNamed(level.group().toUpperCase(Locale.ROOT));
      }
    }
    return asked;
  }

  private static int levelNamed(String word) {
    return LEVELS.keySet().stream()
        .filter(level -> List.of(LEVELS.get(level).split(" ")).contains(word))
        .findAny()
        .orElseThrow();
  }

  /**
   * After a query PostgreSQL refuses DEFERRABLE, so the branch's level is named in its place. That
   * mode only waits for writers to end, as the branch has done for its turn.
   */
  @Override
  String adaptToBranch(String sql, int isolation) {
    if (!DEFERRABLE.matcher(sql).find()) {
      return sql;
    }
    String bare = bare(sql);
    String level = "ISOLATION LEVEL " + LEVELS.get(levelAskedBy(sql, isolation));
    StringBuilder adapted = new StringBuilder();
    int copied = 0;
    for (var modes = MODES.matcher(bare); modes.find(); ) {
      for (var mode = DEFERRABLE.matcher(bare).region(modes.start(), modes.end()); mode.find(); ) {
        adapted.append(sql, copied, mode.start()).append(level);
        copied = mode.end();
      }
    }
    return adapted.append(sql, copied, sql.length()).toString();
  }

  /** Blanks out comments and quotes, and leaves all else in its place. */
  private static String bare(String sql) {
    return COMMENT_OR_QUOTE.matcher(sql).replaceAll(it -> " ".repeat(it.end() - it.start()));
  }

  /** A pattern for a comment, with others nested in it. */
  private static String comment(int depth) {
    String inner = depth == 0 ? "/" : comment(depth - 1) + "|/(?!\\*)";
    return "/\\*(?:[^*/]++|\\*(?!/)|" + inner + ")*+\\*/";
  }

  @Override
  void insertReceipt(String sql, Object... values) throws SQLException {
    String[] row = rows(sql + " RETURNING ctid, cmin, txid_current() % 4294967296", values).get(0);
    turns.noteReceipt(row[0], Long.parseLong(row[1]));
    xid = row[2];
  }

  @Override
  void noteFinished() {
    turns.leave();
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
  void admit(Sql sql) {
    var escape = ESCAPE.matcher(ROUTINE_BODY.matcher(bare(sql.text())).replaceAll(" "));
    if (escape.find()) {
      String why = " is not allowed in a JTA transaction. Name a savepoint, or a cursor";
      throw AbortedException.of(Reason.VETOED, escape.group(1) + why, null);
    }
  }

  /** Only the role that prepares a branch may finish it. */
  @Override
  void seal(List<Session> kin, Chores observer) throws SQLException {
    String unguard = "CLOSE amalgam_guard; RESET SESSION AUTHORIZATION; SELECT " + ownRole;
    try {
      run("SET CONSTRAINTS ALL IMMEDIATE; " + unguard);
      turns.seal(kin, observer);
    } catch (SQLException error) {
      checkNotOvertaken(error);
      throw error;
    }
  }

  /** A COMMIT that has failed leaves no transaction, and any other error a failed one. */
  @Override
  Reason judge(SQLException error) throws SQLException {
    checkNotOvertaken(error);
    Reason reason = judgeByState(error);
    if (reason != null) {
      return reason;
    }
    try {
      String guard = value("SELECT name FROM pg_cursors WHERE name = 'amalgam_guard'");
      return guard == null ? Reason.VETOED : null;
    } catch (SQLException next) {
      return "25P02".equals(next.getSQLState()) ? null : Reason.FAILURE;
    }
  }

  @Override
  Reason judgeByState(SQLException error) throws SQLException {
    return "40P01".equals(error.getSQLState()) ? Reason.DEADLOCK : super.judgeByState(error);
  }

  private void checkNotOvertaken(SQLException error) {
    if ("40001".equals(error.getSQLState()) && turns.isOvertaken()) {
      throw TurnTaker.staleRead(error);
    }
  }

  @Override
  boolean sharesLocks() {
    return turns.isOvertaken();
  }

  @Override
  void commitDurably() throws SQLException {
    String setting = "'synchronous_commit'";
    run("SELECT set_config(%s, 'on', true) WHERE current_setting(%<s) = 'off'".formatted(setting));
    super.commitDurably();
  }

  /** A backend gives up its transaction's number before its locks. */
  @Override
  void confirm(Chores observer) throws SQLException {
    turns.checkReads(observer);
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
