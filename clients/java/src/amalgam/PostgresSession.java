package amalgam;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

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

  /** Frees the turn of a program that stands still, if no other pool may end its session. */
  private static final String IDLE_LIMITS =
      "SELECT set_config(name, '%s', false) FROM unnest("
          + "ARRAY['idle_in_transaction_session_timeout', 'idle_session_timeout']) name"
          + " WHERE current_setting(name, true) = '0'; ";
  /** What those allow beyond the transaction's time. */
  private static final int IDLE_MILLIS = 5000;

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
          + " relnamespace::regnamespace || '.' || relname,"
          + " format('set_config(''quote_all_identifiers'', %L, true),"
          + " set_config(''search_path'', %L, true)',"
          + " current_setting('quote_all_identifiers'), current_setting('search_path'))"
          + " FROM pg_class WHERE oid = 'amalgam_branches'::regclass";

  final TurnTaker turns = new TurnTaker(this);
  /** SQL that goes back to the role that it had when new. */
  String ownRole;
  /** The full name of the table. */
  String receipts;

  volatile Label label;
  volatile Tables.Notes notes;
  private volatile Tables tables;
  private long pid;
  private String restore;
  /** SQL that undoes a branch's changes to how our own queries read and print names. */
  private String ownNames;
  /** Never cleared, since the driver keeps statements as it has once cut them. */
  private volatile boolean mayBeEscaping;

  private volatile String xid;
  private volatile boolean locksReads;
  private volatile boolean hasService;
  private volatile boolean hasStandby;
  /** At the default level, no snapshot from before the turn will do. */
  private volatile String imported;

  PostgresSession(Resource.Handle physical, Connection connection) throws SQLException {
    super(physical, connection);
  }

  @Override
  void remember() throws SQLException {
    String[] identity = rows(IDENTITY).get(0);
    pid = Long.parseLong(identity[0]);
    ownRole = identity[1];
    receipts = identity[2];
    ownNames = identity[3];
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
  void start(BranchLease lease, String first, List<Session> kin) throws SQLException, XAException {
    label = lease.label;
    tables = lease.pool.tables;
    locksReads = lease.locksReads();
    long patience = Math.min(lease.transaction.millisLeft() + IDLE_MILLIS, Integer.MAX_VALUE);
    String limit = IDLE_LIMITS.formatted(Long.toString(patience));
    run("SET default_transaction_read_only = on; " + limit + spell(label));
    String keepTurn = locksReads ? turns.take(kin) : "";
    imported = locksReads ? "" : read(first).snapshot();
    run("BEGIN READ WRITE; " + imported + GUARD + ";" + keepTurn);
    super.start(lease, first, kin);
  }

  @Override
  int levelAskedBy(String sql, int otherwise) {
    return Objects.requireNonNullElse(read(sql).level(), otherwise);
  }

  private PostgresText.Script read(String sql) {
    return PostgresText.read(sql, isEscaping(sql));
  }

  /** Whether a backslash in this SQL is now an escape, in any string. */
  private boolean isEscaping(String sql) {
    if (sql.indexOf('\\') < 0) {
      return false;
    }
    Boolean isEscaping = Drivers.isEscaping(connection);
    mayBeEscaping |=
        !Boolean.FALSE.equals(isEscaping)
            || sql.toLowerCase(Locale.ROOT).contains("standard_conforming_strings");
    return Boolean.TRUE.equals(isEscaping);
  }

  @Override
  String adaptToBranch(String sql, int isolation) {
    return PostgresText.adaptToBranch(sql, isEscaping(sql), isolation);
  }

  @Override
  boolean takesNoSnapshot(String sql) {
    return !read(sql).mayTakeSnapshot();
  }

  @Override
  boolean mustComeFirst(String sql) {
    return !read(sql).snapshot().isEmpty();
  }

  @Override
  void repeat(String sql, int isolation) throws SQLException {
    run(PostgresText.withLevel(sql, isEscaping(sql), isolation));
  }

  @Override
  void undoStart(BranchId id) throws SQLException, XAException {
    xa.end(id, XAResource.TMFAIL);
    xa.rollback(id);
    turns.leave();
    connection.setAutoCommit(true);
  }

  @Override
  void insertReceipt(String sql, Object... values) throws SQLException {
    String facts = " RETURNING ctid, cmin, txid_current() % 4294967296, ";
    String[] row = rows(sql + facts + PostgresChecks.SERVICE_TABLE, values).get(0);
    hasService = row[3] != null;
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
  void admit(Sql sql) throws SQLException {
    PostgresText.Script script = read(sql.text());
    String snapshot = script.snapshot();
    if (!snapshot.isEmpty() && !snapshot.equals(imported)) {
      String why = "a snapshot can be imported only at REPEATABLE READ, and before any query";
      throw new SQLException(why, "25001");
    }
    vetoEscape(script);
    // In a batch, a quote that one statement leaves open does not hide the next.
    boolean isBatch = sql.text().startsWith("\n;");
    for (String text : isBatch ? sql.text().split("\n;") : new String[] {sql.text()}) {
      if (isBatch || mayBeEscaping) {
        vetoEscape(PostgresText.read(text, false));
      }
      if (mayBeEscaping) {
        vetoEscape(PostgresText.read(text, true));
      }
    }
  }

  private static void vetoEscape(PostgresText.Script script) {
    String escape = script.escape();
    if (escape != null) {
      String why = " is not allowed in a JTA transaction. Name a savepoint, or a cursor";
      throw AbortedException.of(Reason.VETOED, escape + why, null);
    }
  }

  /** Every statement is checked, so nothing is left for the end. */
  @Override
  void checkLocks(boolean isLast) throws SQLException {
    if (locksReads && hasService && !isLast) {
      PostgresChecks.vetoTablesOfService(this);
    }
  }

  @Override
  void checkPrepared(BranchId id) throws SQLException {
    if (hasStandby) {
      PostgresChecks.awaitStandby(this);
    }
  }

  /** A driver may list only those of its own role. */
  @Override
  List<BranchId> prepared() throws SQLException {
    String names = "SELECT gid FROM pg_prepared_xacts WHERE database = current_database()";
    return rows(names).stream()
        .map(row -> BranchId.fromPostgres(row[0]))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @Override
  String replicaQuery() {
    return "SELECT 1 WHERE pg_is_in_recovery()";
  }

  /** A promotion begins a new timeline. */
  @Override
  String serverQuery() {
    return "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)";
  }

  /** Only the role that prepares a branch may finish it. */
  @Override
  void seal(List<Session> kin, Chores observer) throws SQLException {
    String unguard = "CLOSE amalgam_guard; RESET SESSION AUTHORIZATION; SELECT " + ownRole;
    try {
      String settings = ", " + ownNames + ";" + PostgresChecks.WAIT_FOR_DISKS;
      run("SET CONSTRAINTS ALL IMMEDIATE; " + unguard + settings);
      String facts = "SELECT current_setting('synchronous_standby_names'), ";
      String level = ", current_setting('transaction_isolation')";
      String[] row = rows(facts + PostgresChecks.SERVICE_TABLE + level).get(0);
      // Before PostgreSQL 16, RESET gives any transaction this level.
      if (row[2].equals("read committed")) {
        vetoIfWeaker(Connection.TRANSACTION_READ_COMMITTED);
      }
      hasStandby = !row[0].isEmpty();
      hasService = row[1] != null;
      checkLocks(false);
      PostgresChecks.vetoUnloggedWrites(this);
      turns.seal(kin, observer);
      tables.note(this, receipts, notes, observer);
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
    run(PostgresChecks.WAIT_FOR_DISKS);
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

  @Override
  Map<Long, String> runningStatements() throws SQLException {
    return bySession("SELECT pid, state_change FROM pg_stat_activity WHERE state ~ '^(act|fast)'");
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
    edges.addAll(edges.isEmpty() ? Set.of() : RowSharers.edges(this));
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
