package amalgam;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTimeoutException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * One physical connection. This class knows only JDBC, and its subclasses know their databases.
 */
class Session implements AutoCloseable {
  /** One session waits for a lock of another. Both are named by their numbers. */
  record Edge(long waiter, long blocker, String lock) {
    /** Rust knows this prefix too. */
    private static final String GUESS = "perhaps ";

    /** The database does not say who has the lock, and this session may. */
    static Edge guess(long waiter, long suspect, String lock) {
      return new Edge(waiter, suspect, GUESS + lock);
    }

    boolean isGuess() {
      return lock != null && lock.startsWith(GUESS);
    }
  }

  /** What a call runs, whether its rows arrive bit by bit, and what it only prepares. */
  record Sql(String text, boolean streams, String prepared) {
    static final Sql NONE = new Sql("", false, "");
  }

  static final String WEAKER_LEVEL =
      "a transaction may not choose an isolation level below its pool's, since it could see half of"
          + " a commit. To accept that, use a pool whose call of dataSource names the weaker level";

  static final int CHORE_TIMEOUT_MILLIS = 10_000;
  private static final int VALIDATION_SECONDS = 5;

  final Connection connection;
  final XAResource xa;
  /** Whether its database is MariaDB, MySQL or PostgreSQL. Any other gets only standard SQL. */
  final boolean isFamiliar;
  /** The program's open statements, with the handle that made each. */
  final Map<Statement, Handle> statements = new ConcurrentHashMap<>();

  /** When it was last given back to its pool. */
  volatile long idleSince;
  /** What tells its server from the primaries before and after it, once it was identified. */
  volatile String server = "unknown";
  /** What DdlCache has learned of its server and its rights, which holds for its life. */
  volatile String origin;
  /** Those of the program's last statement, if one of ours has followed it. */
  volatile SQLWarning erasedWarnings;

  private final Resource.Handle physical;
  private volatile Integer ownSilence;
  private volatile boolean isIdentified;
  /** That of its branch. */
  private volatile int level;

  Session(Resource.Handle physical, Connection connection) throws SQLException {
    this.physical = physical;
    this.connection = connection;
    this.xa = physical.xa();
    String product = connection.getMetaData().getDatabaseProductName();
    this.isFamiliar = product.matches("MariaDB|MySQL|PostgreSQL");
  }

  static Session open(XADataSource database, int isolation) throws SQLException {
    XAConnection physical = database.getXAConnection();
    try {
      Connection connection = physical.getConnection();
      var handle = new Resource.Handle(physical.getXAResource(), physical::close);
      return of(handle, connection, isolation);
    } catch (SQLException | RuntimeException error) {
      Resource.closeQuietly(physical::close);
      throw error;
    }
  }

  private static Session of(Resource.Handle physical, Connection connection, int isolation)
      throws SQLException {
    connection.setAutoCommit(true);
    connection.setTransactionIsolation(isolation);
    var server = connection.getMetaData();
    if (server.getDatabaseProductVersion().contains("MariaDB")) {
      return new MariaDbSession(physical, connection);
    }
    if (server.getDatabaseProductName().equals("PostgreSQL")) {
      return new PostgresSession(physical, connection);
    }
    Session session = new Session(physical, connection);
    // MySQL cannot lift that limit for one SHOW.
    String isWhole = "SELECT @@sql_select_limit >= 1000000 LIMIT 1";
    if (session.isMySql() && !"1".equals(session.value(isWhole))) {
      throw new SQLFeatureNotSupportedException(
          "sql_select_limit would cut the pool's own queries short. Set it in the transactions");
    }
    return session;
  }

  /** For background work, which must not wait for ever on a link that was cut. */
  static Session openForChores(XADataSource database, int isolation) throws SQLException {
    CompletableFuture<Session> opening = Workers.call(() -> open(database, isolation));
    if (!Workers.awaitUntil(Workers.inMillis(CHORE_TIMEOUT_MILLIS), opening)) {
      opening.thenAccept(Session::close);
      throw new SQLTimeoutException("the database has not let us in for 10 s", "08001");
    }
    Session session;
    try {
      session = opening.join();
    } catch (CompletionException thrown) {
      if (thrown.getCause() instanceof SQLException error) {
        throw error;
      }
      throw new SQLException(thrown.getMessage(), "08001", thrown.getCause());
    }
    try {
      session.limitSilence(CHORE_TIMEOUT_MILLIS);
      session.connection.setReadOnly(false);
      if (isolation == Connection.TRANSACTION_READ_COMMITTED) {
        session.allowOwnWrites();
      }
    } catch (SQLException error) {
      session.close();
      throw error;
    }
    return session;
  }

  /** Sets the network timeout, unless the URL has a shorter one. Zero goes back to the URL's. */
  final void limitSilence(int millis) throws SQLException {
    try {
      if (ownSilence == null) {
        ownSilence = connection.getNetworkTimeout();
      }
      boolean isOwn = millis == 0 || ownSilence > 0 && ownSilence < millis;
      connection.setNetworkTimeout(Runnable::run, isOwn ? ownSilence : millis);
    } catch (SQLFeatureNotSupportedException expected) {
      // Such a driver has only its own settings.
    }
  }

  /** The program has set a network timeout, which now counts in place of the URL's. */
  final void noteOwnSilence(int millis) {
    ownSilence = millis;
  }

  final void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(pinned(sql));
    }
  }

  /** One of our own statements, in a form whose answer the session's settings do not change. */
  String pinned(String sql) {
    return sql;
  }

  /** Throws if the session's character sets may have garbled this name from MariaDB or MySQL. */
  final void requireLegible(Object name) throws SQLException {
    String isUnicode =
        "SELECT @@character_set_client LIKE 'utf8%'"
            + " AND IFNULL(@@character_set_results, 'utf8') LIKE 'utf8%'";
    if (!name.toString().matches("[ -~&&[^?]]*") && !"1".equals(value(isUnicode))) {
      throw new SQLFeatureNotSupportedException(
          "the pool cannot spell " + name + " in this session's character set. Use utf8mb4");
    }
  }

  final List<String[]> rows(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(pinned(sql))) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      List<String[]> rows = new ArrayList<>();
      ResultSet result = statement.execute() ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        String[] row = new String[result.getMetaData().getColumnCount()];
        for (int i = 0; i < row.length; i++) {
          row[i] = result.getString(i + 1);
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /** The first value of the result, or null. */
  final String value(String sql, Object... values) throws SQLException {
    List<String[]> rows = rows(sql, values);
    return rows.isEmpty() ? null : rows.get(0)[0];
  }

  /** Whether its database is MariaDB or MySQL. */
  final boolean isMySql() {
    return isFamiliar && !(this instanceof PostgresSession);
  }

  final boolean isAlive() throws SQLException {
    return !connection.isClosed() && connection.isValid(VALIDATION_SECONDS);
  }

  /** The prepared branches of Amalgam's, whichever host or name they are of. */
  List<BranchId> prepared() throws SQLException {
    try {
      return BranchId.preparedAt(xa);
    } catch (XAException error) {
      throw new SQLException("prepared branches cannot be listed: " + error, "08006", error);
    }
  }

  /** The last column of amalgam_branches. Oracle reserves the word "number". */
  final String numberColumn() {
    return isFamiliar ? "number" : "amount";
  }

  /** Reads outside a transaction, and waits for no branch. It may see uncommitted rows. */
  final <T> T peek(Chores.Chore<T> read) throws SQLException {
    int dirty = Connection.TRANSACTION_READ_UNCOMMITTED;
    if (isFamiliar || !connection.getMetaData().supportsTransactionIsolationLevel(dirty)) {
      return read.run(this);
    }
    return runAt(dirty, connection.getTransactionIsolation(), read);
  }

  /** Does a chore at one isolation level, and then goes back to the other. */
  final <T> T runAt(int level, int usual, Chores.Chore<T> chore) throws SQLException {
    connection.setTransactionIsolation(level);
    try {
      return chore.run(this);
    } finally {
      connection.setTransactionIsolation(usual);
    }
  }

  /** A server that logs statements takes no write at READ COMMITTED. */
  private void allowOwnWrites() throws SQLException {
    String logsStatements = "SELECT 1 FROM DUAL WHERE @@log_bin AND @@binlog_format = 'STATEMENT'";
    if (isMySql() && value(logsStatements) != null) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    }
  }

  /** Commits a transaction of our own, as safely as the database prepares a branch. */
  void commitDurably() throws SQLException {
    connection.commit();
  }

  final void identifyServer() throws SQLException {
    try {
      server = isFamiliar && !isIdentified ? value(serverQuery()) : server;
    } catch (SQLException error) {
      // A standby does not say, nor do some hosted databases.
      if (!isAlive()) {
        throw error;
      }
    }
    isIdentified = true;
  }

  final void requirePrimary() throws SQLException {
    if (isFamiliar && value(replicaQuery()) != null) {
      throw new SQLException("the server is read-only, so it may be a replica that lags", "08004");
    }
  }

  /** Gives a row if the server takes no writes. */
  String replicaQuery() {
    return "SELECT 1 FROM DUAL WHERE @@GLOBAL.read_only";
  }

  String serverQuery() {
    return "SELECT @@GLOBAL.server_id";
  }

  // The life of a pooled session.

  /**
   * Notes what a new session is like, for {@link #reset}.
   */
  void remember() throws SQLException {}

  /** What the database calls it. */
  long number() {
    return 0;
  }

  /** Makes it as it was when new. If that cannot be done, nobody else may get it. */
  boolean reset() throws SQLException {
    return false;
  }

  /**
   * Starts a branch, such that nothing commits if the session leaves it.
   *
   * @param first the program's first statement
   * @param kin sessions whose branches cannot end while this one waits
   */
  void start(BranchLease lease, String first, List<Session> kin) throws SQLException, XAException {
    level = lease.isolation();
    connection.setAutoCommit(false);
    xa.start(lease.id, XAResource.TMNOFLAGS);
  }

  /** Whether a branch that has run only such SQL can be started anew, and run it again. */
  boolean takesNoSnapshot(String sql) {
    return false;
  }

  boolean mustComeFirst(String sql) {
    return false;
  }

  void undoStart(BranchId id) throws SQLException, XAException {}

  /** Runs such SQL again, in a new branch of this level. */
  void repeat(String sql, int isolation) throws SQLException {}

  /** The isolation level for a branch whose first statement is this. */
  int levelAskedBy(String sql, int otherwise) {
    return otherwise;
  }

  /** The program's SQL, in a form that may follow our own in a branch of this level. */
  String adaptToBranch(String sql, int isolation) {
    return sql;
  }

  void insertReceipt(String sql, Object... values) throws SQLException {
    rows(sql, values);
  }

  /** Makes the started branch read-only, if its database can do so after the receipt's write. */
  void forbidWrites() throws SQLException {}

  /** Comes before each statement of a branch, and may throw its transaction's abort. */
  void admit(Sql sql) throws SQLException {}

  void admitPrepare(String sql) throws SQLException {}

  /** Comes after each statement, and at the end. Throws the abort if a read took no locks. */
  void checkLocks(boolean isLast) throws SQLException {}

  /** Whether this SQL can lose its branch and still succeed. */
  boolean mayHideRollback(String sql) {
    return false;
  }

  /** Does all that the prepare would otherwise wait for. */
  void seal(List<Session> kin, Chores observer) throws SQLException {
    // In some databases, such as SQL Server, SQL can change the level of a running transaction.
    if (!isFamiliar) {
      vetoIfWeaker(connection.getTransactionIsolation());
    }
  }

  /** Throws the abort if its branch has come down to this level since it started. */
  final void vetoIfWeaker(int present) {
    if (isWeaker(present, level)) {
      throw AbortedException.of(Reason.VETOED, WEAKER_LEVEL, null);
    }
  }

  /** A driver's own levels, such as SNAPSHOT, have higher numbers than JDBC's. */
  static boolean isWeaker(int level, int than) {
    int strongest = Connection.TRANSACTION_SERIALIZABLE;
    return level != than && level != strongest && (level < than || level > strongest);
  }

  /** An unknown database may take the prepare of a failed branch for a rollback. */
  void checkPrepared(BranchId id) throws SQLException, XAException {
    if (!seesOthers() && !prepared().contains(id)) {
      throw new XAException(XAException.XA_RBROLLBACK);
    }
  }

  /** Its branch is committed or rolled back. */
  void noteFinished() {}

  /** Why the branch cannot go on after this error, or null if the error is the program's own. */
  Reason judge(SQLException error) throws SQLException {
    return judgeByState(error);
  }

  /** The same, without asking the database. */
  Reason judgeByState(SQLException error) throws SQLException {
    String state = String.valueOf(error.getSQLState());
    if (state.startsWith("08") || connection.isClosed()) {
      return Reason.FAILURE;
    }
    return state.startsWith("40") ? Reason.CONFLICT : null;
  }

  /** Whether others may change what its branch has read, although it has its locks. */
  boolean sharesLocks() {
    return false;
  }

  /** Throws its transaction's abort unless its branch still has its locks. */
  void confirm(Chores observer) throws SQLException {
    if (!isAlive()) {
      throw new SQLException("the connection is lost", "08006");
    }
  }

  /** Whether this SQL, outside a transaction, may miss the changes of a prepared branch. */
  boolean mayReadUnlocked(String sql) {
    return isFamiliar;
  }

  /** Makes a query outside a transaction lock what it reads. Null if there is no way. */
  <T> Callable<T> withLocks(String sql, Pool pool, Callable<T> query) throws SQLException {
    return null;
  }

  // What one session can see of the others, and do to them.

  /** Whether the methods below do anything. */
  boolean seesOthers() {
    return false;
  }

  /** The sessions that are in a pooled branch of this database, by their numbers. */
  Map<Long, Label> branches() throws SQLException {
    return Map.of();
  }

  /** Those of these sessions that are in a pooled branch whose receipt is in another database. */
  Map<Long, Label> foreignBranches(Set<Long> sessions) throws SQLException {
    return Map.of();
  }

  /** For each session that is at work, something that differs for each of its statements. */
  Map<Long, String> runningStatements() throws SQLException {
    return Map.of();
  }

  /** The second column, by the session's number in the first. */
  final Map<Long, String> bySession(String query) throws SQLException {
    return rows(query).stream().collect(Collectors.toMap(it -> Long.valueOf(it[0]), it -> it[1]));
  }

  /** The waits that stood at some moment during this call. */
  Set<Edge> edges(Resource warned) throws SQLException {
    return Set.of();
  }

  /** Ends the session that is in this branch, if there is one. */
  void kill(Label label) throws SQLException {}

  /** Whether another session may finish that prepared branch. This one reads uncommitted rows. */
  boolean mayFinish(Label label) throws SQLException {
    return true;
  }

  /** Closes it even while another thread uses it. */
  final void abort() {
    Resource.closeQuietly(() -> connection.abort(Runnable::run));
    close();
  }

  @Override
  public void close() {
    Resource.closeQuietly(physical.connection());
  }
}
