package amalgam;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import javax.transaction.xa.XAException;

/**
 * A session of MariaDB. In a branch it holds a user lock that is named by the branch's global id.
 * That finds it again, where its number could by now be another session's.
 */
final class MariaDbSession extends Session {
  private static final int RECORD_CHANGED = 1020;
  private static final int NO_SUCH_SESSION = 1094;
  private static final int DEADLOCK = 1213;
  /** Our own reads begin with this. The largest limit is none. */
  private static final String PINS =
      "SET STATEMENT sql_select_limit = 18446744073709551615, sql_big_selects = 1,"
          + " default_regex_flags = 0, sql_quote_show_create = 1";

  /** What a reset leaves as it is, and a variable that shows whether there was one. */
  private static final String IDENTITY =
      "SELECT CONNECTION_ID(), DATABASE(), CURRENT_ROLE(), @amalgam_used";
  /** A character set must come before its collation. The pins would show among the settings. */
  private static final String SETTINGS =
      "/* unpinned */ SELECT variable_name, session_value, variable_type RLIKE 'INT|DOUBLE'"
          + " FROM information_schema.SYSTEM_VARIABLES"
          + " WHERE variable_scope = 'SESSION' AND read_only = 'NO'"
          + " AND (NOT (session_value <=> global_value) OR variable_name RLIKE"
          + " '^(AUTOCOMMIT|T.*_ISOLATION|C.*_(CLIENT|CONNECTION|RESULTS))$')"
          + " AND variable_name NOT RLIKE '^C.*_DATABASE$' ORDER BY variable_name LIMIT 1000000";

  private final List<Object> settings = new ArrayList<>();
  /** Null if it cannot be made as new. */
  private String restore;

  private String[] identity;
  private volatile Label label;
  /** Null in a branch with weaker reads. */
  private volatile SearchGuard guard;

  MariaDbSession(Resource.Handle physical, Connection connection) throws SQLException {
    super(physical, connection);
  }

  /**
   * The driver must know the true sql_mode, so that is not pinned. Instead no text of ours depends
   * on it: none has a backslash, a double quote, an empty string, or NOT before a comparison.
   */
  @Override
  String pinned(String sql) {
    if (sql.startsWith("SET STATEMENT ")) {
      return PINS + "," + sql.substring("SET STATEMENT".length());
    }
    return sql.startsWith("SELECT ") || sql.startsWith("SHOW ") ? PINS + " FOR " + sql : sql;
  }

  @Override
  void remember() throws SQLException {
    identity = rows(IDENTITY).get(0);
    if (hasUserVariables()) {
      return;
    }
    StringJoiner assignments = new StringJoiner(", ", "SET ", "");
    for (String[] setting : rows(SETTINGS)) {
      if (setting[0].equals("SQL_MODE") && setting[1].isEmpty()) {
        // Under EMPTY_STRING_IS_NULL, an empty parameter would be null.
        assignments.add("SQL_MODE = 0");
        continue;
      }
      assignments.add(setting[0] + " = ?");
      boolean isUnset = setting[0].equals("CHARACTER_SET_RESULTS") && "".equals(setting[1]);
      Object value = setting[2].equals("1") ? new BigDecimal(setting[1]) : setting[1];
      settings.add(isUnset ? null : value);
    }
    restore = assignments.toString().contains("_ISOLATION = ") ? assignments.toString() : null;
  }

  /** Those of a new session could not be given back with their exact types. */
  private boolean hasUserVariables() {
    try {
      return value("SELECT variable_name FROM information_schema.USER_VARIABLES") != null;
    } catch (SQLException unknown) {
      return true;
    }
  }

  @Override
  boolean reset() throws SQLException {
    if (restore == null) {
      return false;
    }
    run("SET @amalgam_used = 1");
    try {
      sendReset();
    } catch (ReflectiveOperationException | RuntimeException unknownDriver) {
      return false;
    }
    // Before the settings, since turning autocommit on would commit what no reset has undone.
    if (!Arrays.equals(identity, rows(IDENTITY).get(0))) {
      return false;
    }
    rows(restore, settings.toArray());
    return true;
  }

  /**
   * No SQL resets a session. The driver's public method does only if the URL has
   * useResetConnection, so this prefers the one behind it.
   */
  private void sendReset() throws ReflectiveOperationException, SQLException {
    Object driver = connection.unwrap(Connection.class);
    try {
      Method protocol = driver.getClass().getDeclaredMethod("getProtocol");
      protocol.setAccessible(true);
      protocol.getReturnType().getMethod("reset").invoke(protocol.invoke(driver));
    } catch (NoSuchMethodException notVersion2) {
      driver.getClass().getMethod("reset").invoke(driver);
    }
  }

  /** The branch may write, but no later transaction of the session. */
  @Override
  void start(BranchLease lease, String first, List<Session> kin) throws SQLException, XAException {
    label = lease.label;
    guard = lease.locksReads() ? new SearchGuard(this, lease.pool) : null;
    if (guard != null) {
      lease.pool.searches.refresh(this, false);
    }
    run("DO GET_LOCK('" + label.globalId() + "', 0), " + NameTags.locks(number(), label));
    super.start(lease, first, kin);
    run("SET SESSION TRANSACTION READ ONLY");
  }

  @Override
  void admit(Sql sql) throws SQLException {
    if (guard != null && !sql.text().isEmpty()) {
      guard.admit(sql.text(), sql.streams());
    }
  }

  @Override
  void admitPrepare(String sql) throws SQLException {
    if (guard != null) {
      guard.admitPrepare(sql);
    }
  }

  @Override
  void checkLocks(boolean isLast) throws SQLException {
    if (guard != null && (isLast || guard.isCheckDue())) {
      guard.check();
    }
  }

  @Override
  void seal(List<Session> kin, Chores observer) throws SQLException {
    checkLocks(true);
  }

  /** A procedure's handler can swallow a deadlock. */
  @Override
  boolean mayHideRollback(String sql) {
    return MariaDbText.mayCallProcedure(sql);
  }

  /** A driver may have connected anew, and several errors may roll back, so this asks. */
  @Override
  Reason judge(SQLException error) throws SQLException {
    Reason reason = error.getErrorCode() == DEADLOCK ? Reason.DEADLOCK : super.judge(error);
    if (reason != null) {
      return reason;
    }
    String[] now = rows("SELECT CONNECTION_ID(), @@in_transaction").get(0);
    if (!now[0].equals(identity[0])) {
      return Reason.FAILURE;
    }
    if (now[1].equals("0") || error.getErrorCode() == RECORD_CHANGED) {
      return Reason.CONFLICT;
    }
    // The error may be a trigger's answer to what it has searched.
    checkLocks(true);
    return null;
  }

  /** InnoDB undoes a branch's rows before it frees its locks. */
  @Override
  void confirm(Chores observer) throws SQLException {
    if (!observer.run(other -> Receipts.sessionOf(label, other) != null)) {
      super.confirm(observer);
      throw AbortedException.of(Reason.CONFLICT, "MariaDB has rolled its branch back", null);
    }
  }

  @Override
  boolean mayReadUnlocked(String sql) {
    return MariaDbText.mayReadUnlocked(sql);
  }

  /** At SERIALIZABLE, InnoDB locks what it reads unless the statement commits by itself. */
  @Override
  <T> Callable<T> withLocks(String sql, Pool pool, Callable<T> query) throws SQLException {
    pool.searches.refresh(this, false);
    FullText.Forecast forecast = pool.searches.forecast(sql, "", this);
    boolean mayHideSearch = forecast.care() != FullText.Care.NONE || forecast.mayHide();
    if (!MariaDbText.isQuery(sql) || mayHideSearch) {
      return null;
    }
    boolean isAlone = value("SELECT @@autocommit AND NOT @@in_transaction").equals("1");
    if (!isAlone && connection.getTransactionIsolation() != Connection.TRANSACTION_SERIALIZABLE) {
      return null;
    }
    return () -> {
      if (isAlone) {
        run("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
        run("START TRANSACTION");
      }
      try {
        SearchGuard locker = new SearchGuard(this, pool);
        if (forecast.searches() > 0 && !locker.lock(forecast.words()).isEmpty()) {
          String why = "a branch is still prepared, and this user cannot lock what it searches";
          throw new SQLException(why, "42000");
        }
        return query.call();
      } finally {
        if (isAlone) {
          run("COMMIT");
        }
      }
    };
  }

  @Override
  boolean seesOthers() {
    return true;
  }

  @Override
  Map<Long, Label> branches() throws SQLException {
    String list =
        "SELECT IS_USED_LOCK(CONCAT(resource_id, ':', txn)) holder, cluster_id, resource_id, txn"
            + " FROM amalgam_branches HAVING holder";
    Map<Long, Label> branches = new HashMap<>();
    for (String[] row : rows(list)) {
      if (row[0] != null) {
        branches.put(Long.valueOf(row[0]), new Label(row[1], row[2], row[3]));
      }
    }
    return branches;
  }

  @Override
  Map<Long, Label> foreignBranches(Set<Long> sessions) throws SQLException {
    Map<Long, Label> branches = new HashMap<>();
    for (long session : sessions.isEmpty() ? sessions : NameTags.sessions(this)) {
      Label found = sessions.contains(session) ? NameTags.read(session, this) : null;
      if (found != null) {
        branches.put(session, found);
      }
    }
    return branches;
  }

  @Override
  Map<Long, String> runningStatements() throws SQLException {
    String list = "SELECT id, query_id FROM information_schema.PROCESSLIST WHERE LENGTH(info) > 0";
    return bySession(list);
  }

  /** Only the waits for metadata locks that two looks share stood together with those for rows. */
  @Override
  Set<Edge> edges(Resource warned) throws SQLException {
    Set<Edge> edges = MetadataWaits.edges(this);
    Set<Edge> forRows = MariaDbWaits.edges(this, warned);
    edges.retainAll(edges.isEmpty() ? Set.of() : MetadataWaits.edges(this));
    edges.addAll(forRows);
    return edges;
  }

  @Override
  void kill(Label label) throws SQLException {
    try {
      run("KILL IS_USED_LOCK('" + label.globalId() + "')");
    } catch (SQLException error) {
      if (error.getErrorCode() != NO_SUCH_SESSION) {
        throw error;
      }
    }
  }

  /**
   * A closing session offers its branch to others, and even leaves the process list, before InnoDB
   * has let go of it. XA COMMIT would then unlist the branch without committing it.
   */
  @Override
  boolean mayFinish(Label label) throws SQLException {
    if (value("SELECT IS_USED_LOCK(?)", label.globalId()) != null) {
      return false;
    }
    Long session = Receipts.sessionOf(label, this);
    return session == null || !MariaDbWaits.hasPreparedBranch(session, this);
  }

  @Override
  long number() {
    return Long.parseLong(identity[0]);
  }
}
