package amalgam;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.transaction.xa.XAResource;

/**
 * Keeps {@link Receipts} for a database whose connections the program enlists itself, if their
 * driver is one of the known {@link Drivers}.
 */
final class EnlistedDatabase {
  private static final String POSTGRES_SCHEMA =
      "SELECT relnamespace::regnamespace FROM pg_class WHERE oid = 'amalgam_branches'::regclass";
  /** An error would fail the branch, so this asks first. It gives no row if nothing was written. */
  private static final String POSTGRES_MAY_WRITE =
      "SELECT (current_setting('transaction_read_only') = 'off' AND EXISTS (SELECT FROM pg_class"
          + " WHERE relname = 'amalgam_branches' AND relnamespace::regnamespace::text = ?"
          + " AND has_schema_privilege(relnamespace, 'USAGE')"
          + " AND has_table_privilege(oid, 'INSERT')))::text"
          + " WHERE txid_current_if_assigned() IS NOT NULL";

  private static final String POSTGRES_INSERT =
      "INSERT INTO %s.amalgam_branches VALUES (?, ?, ?, 0) ON CONFLICT DO NOTHING";
  /** A driver that has connected anew must not commit it alone. */
  private static final String MARIADB_INSERT =
      "INSERT INTO %s.amalgam_branches SELECT ?, ?, ?, 0 FROM DUAL /*M! WHERE @@in_transaction */";

  private static final Set<Integer> DENIED = Set.of(1044, 1142, 1143);
  private static final int READ_ONLY = 1792;

  final Receipts receipts;
  final EnlistedWaits waits;
  private final Resource resource;
  private final Tables tables;
  private final Callable<Resource.Handle> connector;
  private final Chores checker = new Chores(this::connect);
  /** That of amalgam_branches, in SQL. Null until the first connection. */
  private volatile String schema;

  private volatile Tables.Notes notes;
  private volatile boolean isUnwatched;
  /** When the last check that has passed began. */
  private long passed = System.nanoTime();

  /** Without a connector, it does nothing. */
  EnlistedDatabase(Resource resource, Callable<Resource.Handle> connector) {
    this.resource = resource;
    this.connector = connector;
    isUnwatched = connector == null;
    waits = new EnlistedWaits(resource, new Chores(this::connect));
    tables = new Tables(resource.name);
    receipts = new Receipts(resource, resource.transactions.keySet(), () -> {});
  }

  /** Throws the abort unless it has all its commits. Returns the schema for a receipt, or null. */
  String admit(XAResource xa, AmalgamTransaction transaction) {
    if (isUnwatched || Drivers.connectionOf(xa) == null) {
      return null;
    }
    long asked = System.nanoTime();
    long deadline = Workers.inMillis(transaction.millisLeft());
    CompletableFuture<String> checked = Workers.call(() -> check(asked, deadline));
    if (!Workers.awaitUntil(deadline, checked) || Workers.hasCome(deadline)) {
      String why = "its deadline has passed while " + resource.name + " was checked";
      throw transaction.doom(AbortedException.of(Reason.TIMEOUT, why, null));
    }
    try {
      return checked.join();
    } catch (CompletionException thrown) {
      if (isUnwatched) {
        return null;
      }
      String why = resource.name + " says: " + thrown.getCause().getMessage();
      throw transaction.doom(AbortedException.of(Reason.FAILURE, why, thrown.getCause()));
    }
  }

  /** False if the branch needs none, or its user may not write it. */
  boolean writeReceipt(XAResource xa, BranchId id, String schema) throws SQLException {
    Session branch = new Session(new Resource.Handle(xa, () -> {}), Drivers.connectionOf(xa));
    Object[] row = {Label.of(id.cluster(), id.global()).resource(), id.receipt(), id.cluster()};
    if (Drivers.isPostgres(xa)) {
      String may = branch.connection.isReadOnly() ? null : branch.value(POSTGRES_MAY_WRITE, schema);
      if ("true".equals(may)) {
        branch.rows(POSTGRES_INSERT.formatted(schema), row);
        tables.note(branch, schema + ".amalgam_branches", notes, checker);
      } else if (may != null) {
        warn("a branch may not insert into " + schema + ".amalgam_branches");
      }
      return "true".equals(may);
    }
    try {
      branch.rows(MARIADB_INSERT.formatted(schema), row);
      return true;
    } catch (SQLException error) {
      if (DENIED.contains(error.getErrorCode())) {
        warn("a branch may not insert into " + schema + ".amalgam_branches");
      } else if (error.getErrorCode() != READ_ONLY) {
        throw error;
      }
      return false;
    }
  }

  /**
   * See {@link Receipts#count}. It is empty if there is nothing to do.
   */
  String[] count() {
    try {
      if (!isUnwatched && (schema != null || receipts.areKept())) {
        return checker.run(this::countAt);
      }
    } catch (SQLException error) {
      resource.warn("its commits cannot be checked: " + error);
    }
    return new String[0];
  }

  void takeStep(long counter) throws SQLException {
    checker.run(
        session -> {
          receipts.takeStep(counter, session);
          return null;
        });
  }

  void close() {
    checker.close();
    waits.lookout.close();
  }

  /** One check serves all who have asked before it began. */
  private synchronized String check(long asked, long deadline) throws SQLException {
    if (passed - asked <= 0 && !Workers.hasCome(deadline)) {
      long began = System.nanoTime();
      checker.run(this::checkAt);
      passed = began;
    }
    return schema;
  }

  private Object checkAt(Session session) throws SQLException {
    if (!receipts.isAsBefore(session, false)) {
      receipts.check(session);
    }
    notes = session instanceof PostgresSession ? tables.check(session) : null;
    return null;
  }

  private String[] countAt(Session session) throws SQLException {
    String[] found = receipts.count(session);
    if (session instanceof PostgresSession) {
      Tables.tidy(session);
    }
    return found;
  }

  private Session connect() throws SQLException {
    Resource.Handle handle = newHandle();
    Connection connection = Drivers.connectionOf(handle.xa());
    // Our statements must not run on a connection that the program uses too.
    Resource.Handle another = newHandle();
    if (handle.xa() == another.xa() || connection != null && isOn(connection, another)) {
      throw giveUp("its connector gives the same connection each time");
    }
    Resource.closeQuietly(another.connection());
    try {
      if (connection == null) {
        throw giveUp("its connector gives no XAResource of the driver's own");
      }
      return setUp(Session.of(handle, connection, Connection.TRANSACTION_READ_COMMITTED));
    } catch (SQLException | RuntimeException error) {
      Resource.closeQuietly(handle.connection());
      throw error;
    }
  }

  private static boolean isOn(Connection connection, Resource.Handle handle) {
    return Drivers.connectionOf(handle.xa()) == connection;
  }

  private Resource.Handle newHandle() throws SQLException {
    try {
      return connector.call();
    } catch (Exception error) {
      throw new SQLException("its connector has failed: " + error, "08001", error);
    }
  }

  private Session setUp(Session session) throws SQLException {
    session.limitSilence(Session.CHORE_TIMEOUT_MILLIS);
    session.allowOwnWrites();
    try {
      session.requirePrimary();
      if (schema == null) {
        Setup.makeTable(session);
      }
    } catch (SQLException error) {
      boolean isDenied = String.valueOf(error.getSQLState()).matches("42...|3[DF]000|25006|08004");
      throw isDenied && !receipts.areKept() ? giveUp(error.getMessage()) : error;
    }
    schema =
        session instanceof PostgresSession
            ? session.value(POSTGRES_SCHEMA)
            : "`" + session.value("SELECT DATABASE()").replace("`", "``") + "`";
    receipts.check(session);
    return session;
  }

  private SQLException giveUp(String why) {
    isUnwatched = true;
    warn(why);
    return new SQLException(why);
  }

  private void warn(String why) {
    resource.warn("a lost commit would go unnoticed, for lack of a receipt: " + why);
  }
}
