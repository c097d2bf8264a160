import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.Resource;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.RollbackException;
import javax.transaction.xa.XAResource;
import org.junit.After;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;
import org.postgresql.PGConnection;

/** Receipts for the connections to MariaDB and PostgreSQL that a program enlists itself. */
public class EnlistedTest extends PostgresFixture {
  private static final String BILL = "INSERT INTO bills VALUES (1)";
  private final List<XAConnection> opened = new CopyOnWriteArrayList<>();
  private Resource resource;

  /** They are the program's own. */
  @After
  public void closeConnections() throws SQLException {
    for (var connection : opened) {
      connection.close();
    }
  }

  private <T extends XADataSource> T register(T database) {
    resource = amalgam.register(cell, () -> Rig.handle(database));
    return database;
  }

  private XADataSource newPostgres() throws SQLException {
    outside("CREATE DATABASE " + cell);
    var database = postgres(url.replace("/postgres?", "/" + cell + "?"));
    run(connect(database), "CREATE TABLE bills (n INT)");
    return database;
  }

  private XAConnection connect(XADataSource database) throws SQLException {
    var connection = database.getXAConnection();
    opened.add(0, connection);
    return connection;
  }

  private static void run(XAConnection own, String... statements) throws SQLException {
    var statement = own.getConnection().createStatement();
    for (var sql : statements) {
      statement.execute(sql);
    }
  }

  /** Runs the statements on a new connection, in the thread's transaction. */
  private XAResource branch(XADataSource database, String... statements) throws Exception {
    var own = connect(database);
    var statement = own.getConnection().createStatement();
    var xa = own.getXAResource();
    resource.enlist(xa);
    for (var sql : statements) {
      statement.execute(sql);
    }
    return xa;
  }

  private String ending(XADataSource database, String... statements) throws Exception {
    return result(once(20, () -> branch(database, statements)));
  }

  private void assertRestoreIsRefused(XADataSource database) throws Exception {
    assertEquals("committed", ending(database, BILL));
    run(connect(database), "CREATE TABLE backup AS SELECT * FROM amalgam_branches");
    assertEquals("committed", ending(database, BILL));
    var load = "INSERT INTO amalgam_branches SELECT * FROM backup";
    Rig.eventually(
        () -> {
          run(connect(database), "BEGIN", "DELETE FROM amalgam_branches", load, "COMMIT");
          return true;
        });
    manager.begin();
    assertSays("lacks", assertThrows(AbortedException.class, () -> branch(database)));
    manager.rollback();
  }

  @Test
  public void restoredMariaDbIsRefused() throws Exception {
    assertRestoreIsRefused(register(ReceiptTest.newDatabase(cell)));
  }

  @Test
  public void restoredPostgresIsRefused() throws Exception {
    assertRestoreIsRefused(register(newPostgres()));
  }

  @Test
  public void tableOfPostgresMayBeReplacedOnlyInBranch() throws Exception {
    var database = register(newPostgres());
    var remake = "DROP TABLE bills; CREATE TABLE bills (n INT)";
    for (var sql : List.of(BILL, remake, BILL)) {
      assertEquals("committed", ending(database, sql));
    }
    run(connect(database), remake);
    assertEquals("FAILURE", ending(database, BILL));
  }

  /** Open: journal/bugs/java-outside-migration-is-taken-for-a-restore.md. */
  @Test
  public void expectedToFailTableMayBeMadeAnewOnTheConnectionThatWasEnlisted() throws Exception {
    var database = register(newPostgres());
    assertEquals("committed", ending(database, BILL));
    run(opened.get(0), "DROP TABLE bills; CREATE TABLE bills (n BIGINT)");
    assertEquals("it should commit", "FAILURE", ending(database, BILL));
  }

  @Test
  public void secondBranchThatVanishesBehindBrokenLinkIsNoticedAfterRestart() throws Exception {
    var database = register(newPostgres());
    try (var relay = new Relay(url.replace("/postgres?", "/" + cell + "?"))) {
      var link = relay.silenceAt("COMMIT PREPARED");
      var far = postgres(relay.url);
      final var both = once(20, () -> List.of(branch(database, BILL), branch(far, BILL)));
      final var cut = result(link);
      var gid = outside("SELECT gid FROM pg_prepared_xacts ORDER BY prepared DESC").get(0);
      run(connect(database), "ROLLBACK PREPARED '" + gid + "'");
      cut.client.close();
      assertEquals("committed", result(both));
    }
    amalgam.close();
    try (var next = Rig.connect(0)) {
      Rig.eventually(() -> (resource = next.register(cell, () -> Rig.handle(database))) != null);
      next.transactionManager().begin();
      assertSays("lacks the commit", assertThrows(AbortedException.class, () -> branch(database)));
    }
  }

  @Test
  public void receiptsOfSeveralBranchesAreExchanged() throws Exception {
    var database = register(ReceiptTest.newDatabase(cell));
    Callable<?> two = () -> List.of(branch(database, BILL), branch(database, BILL));
    assertEquals("committed", result(once(20, two)));
    ReceiptTest.awaitFirstStep(database);
    assertEquals("committed", result(once(20, two)));
  }

  @Test
  public void branchOfPostgresMayChooseItsLevelRoleOrToRead() throws Exception {
    var database = register(newPostgres());
    run(connect(database), "CREATE ROLE " + cell, "GRANT ALL ON bills TO " + cell);
    var level = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE";
    assertEquals("committed", ending(database, level, BILL));
    assertEquals("committed", ending(database, "SET TRANSACTION READ ONLY", "TABLE bills"));
    assertEquals("committed", ending(database, "SET LOCAL search_path = ''", "SELECT 1"));
    assertEquals("committed", ending(database, "SET LOCAL ROLE " + cell, BILL));
    Callable<?> rejoin =
        () -> {
          var xa = branch(database, BILL);
          amalgam.current().delistResource(xa, XAResource.TMSUCCESS);
          return amalgam.current().enlistResource(xa);
        };
    assertEquals("committed", result(once(20, rejoin)));
    Callable<?> fail = () -> assertThrows(SQLException.class, () -> branch(database, BILL, "?"));
    assertEquals("VETOED", result(once(20, fail)));
    assertEquals("committed", ending(database, BILL));
  }

  @Test
  public void commitOfPostgresIsAppliedAtOnceWithAutocommitOff() throws Exception {
    var database = register(newPostgres());
    var own = connect(database);
    var connection = own.getConnection();
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    connection.setAutoCommit(false);
    var statement = connection.createStatement();
    var wrapped = Hooks.around(XAResource.class, own.getXAResource(), point -> {});
    int bills = 0;
    for (var xa : List.of(own.getXAResource(), wrapped, own.getXAResource())) {
      manager.begin();
      resource.enlist(xa);
      var seen = value(statement, "SELECT count(*) FROM bills");
      statement.execute(BILL);
      manager.commit();
      assertEquals("" + bills++, seen);
      assertEquals(List.of(), outside("SELECT gid FROM pg_prepared_xacts"));
      assertFalse(connection.getAutoCommit());
    }
  }

  @Test
  public void secondHandleOfPostgresKeepsTheWorkOfItsBranch() throws Exception {
    var database = register(newPostgres());
    var own = connect(database);
    var copy = "COPY bills FROM STDIN";
    for (var commits : List.of(true, false, true)) {
      manager.begin();
      resource.enlist(own.getXAResource());
      var first = own.getConnection();
      first.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      first.unwrap(PGConnection.class).getCopyAPI().copyIn(copy, new StringReader("1"));
      run(own, BILL);
      assertThrows(SQLException.class, own.getConnection()::rollback);
      var inner = own.getConnection().createStatement().getConnection();
      assertThrows(SQLException.class, inner::rollback);
      if (commits) {
        manager.commit();
      } else {
        manager.rollback();
      }
    }
    manager.begin();
    resource.enlist(own.getXAResource());
    var kept = own.getConnection();
    manager.commit();
    kept.setAutoCommit(false);
    kept.createStatement().execute(BILL);
    kept.rollback();
    assertEquals("4", value(kept.createStatement(), "SELECT count(*) FROM bills"));
  }

  /** Open: journal/bugs/java-sql-ends-an-enlisted-branch.md. */
  @Test
  public void expectedToFailSqlCannotEndAnEnlistedBranchOfPostgres() throws Exception {
    var database = register(newPostgres());
    assertEquals("it should be VETOED", "committed", ending(database, BILL, "ROLLBACK", BILL));
    var statement = connect(database).getConnection().createStatement();
    assertEquals("1", value(statement, "SELECT count(*) FROM bills"));
  }

  @Test
  public void recoveryOfPostgresCommitsWithAutocommitOff() throws Exception {
    var database = newPostgres();
    leaveCommitToRecoveryWithAutocommitOff(database, database);
    var statement = connect(database).getConnection().createStatement();
    Rig.eventually(() -> value(statement, "SELECT count(*) FROM bills").equals("1"));
  }

  @Test
  public void recoveryOfMariaDbCommitsWithAutocommitOff() throws Exception {
    var database = ReceiptTest.newDatabase(cell);
    leaveCommitToRecoveryWithAutocommitOff(database, database);
    opened.remove(0).close();
    Rig.awaitNothingPrepared();
    assertEquals(List.of("1"), Biller.sql(database, "SELECT count(*) FROM bills"));
  }

  /** Open: journal/bugs/java-wrapped-recovery-needs-autocommit.md. */
  @Test
  public void expectedToFailWrappedRecoveryOfPostgresCommitsWithAutocommitOff() throws Exception {
    var database = newPostgres();
    var tries = new AtomicInteger();
    Hooks count = point -> tries.addAndGet(point.equals("before-commit") ? 1 : 0);
    var wrapped = Hooks.around(XADataSource.class, database, count);
    leaveCommitToRecoveryWithAutocommitOff(database, wrapped);
    var prepared = "SELECT gid FROM pg_prepared_xacts";
    Rig.eventually(() -> tries.get() > 3 || outside(prepared).isEmpty());
    var left = outside(prepared);
    assertEquals("none should be left", 1, left.size());
    run(connect(database), "COMMIT PREPARED '" + left.get(0) + "'");
  }

  private void leaveCommitToRecoveryWithAutocommitOff(XADataSource database, XADataSource recovery)
      throws Exception {
    Callable<Resource.Handle> connector =
        () -> {
          var own = recovery.getXAConnection();
          own.getConnection().setAutoCommit(false);
          return new Resource.Handle(own.getXAResource(), own::close);
        };
    resource = amalgam.register(cell, connector);
    var away = Hooks.around(XADataSource.class, database, Hooks.failing("before-commit"));
    assertEquals("committed", ending(away, BILL));
  }

  @Test
  public void userThatMayWriteNoReceiptStillCommits() throws Exception {
    final var database = register(ReceiptTest.newDatabase(cell));
    Rig.sql("GRANT INSERT ON " + cell + ".bills TO clerk@localhost IDENTIFIED BY 'x'");
    var login = "/" + cell + "?user=clerk&password=x";
    var clerk = new MariaDbDataSource(Rig.url().replace("/test?user=root", login));
    assertEquals("committed", ending(clerk, BILL));
    var reader = new MariaDbDataSource(Rig.url() + "&sessionVariables=tx_read_only=1");
    assertEquals("committed", ending(reader, "SELECT * FROM cells"));
    assertEquals("committed", ending(database, BILL));
    resource = amalgam.register(Rig.newCell(), () -> Rig.handle(clerk));
    assertEquals("committed", ending(clerk, BILL));
  }

  @Test
  public void connectionThatAlsoServesRecoveryGetsNoStatementOfOurs() throws Exception {
    var database = ReceiptTest.newDatabase(cell);
    var only = connect(database);
    resource = amalgam.register(cell, () -> new Resource.Handle(only.getXAResource(), () -> {}));
    assertEquals("committed", ending(database, BILL));
    assertEquals(List.of("bills"), Biller.sql(database, "SHOW TABLES"));
  }

  @Test
  public void receiptClosesNoCycleWithDump() throws Exception {
    var database = register(ReceiptTest.newDatabase(cell));
    manager.begin();
    branch(database, BILL);
    var lock = "LOCK TABLES amalgam_branches READ LOCAL, bills READ LOCAL";
    var dump = Rig.inBackground(() -> Biller.sql(database, lock));
    var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%lock'";
    Rig.eventually(() -> !Rig.sql(waits).isEmpty());
    manager.commit();
    result(dump);
  }

  @Test
  public void serverThatLogsStatementsTakesReceipts() throws Exception {
    Rig.killDatabase();
    Rig.startDatabase("--log-bin=log", "--binlog-format=STATEMENT");
    try {
      var database = register(ReceiptTest.newDatabase(cell));
      assertEquals("committed", ending(database, BILL));
      ReceiptTest.awaitFirstStep(database);
      var source = amalgam.dataSource(Rig.newCell(), database);
      assertEquals("committed", result(once(20, () -> ReceiptTest.bill(source))));
    } finally {
      Rig.sql("FLUSH ENGINE LOGS");
      Rig.killDatabase();
      Rig.startDatabase();
    }
  }

  @Test
  public void cycleThroughEnlistedConnectionsIsBroken() throws Exception {
    var update = "UPDATE cells SET n = n + 1 WHERE name = '" + cell + "'";
    for (XADataSource database : List.of(Rig.mariadb(), postgres(url))) {
      resource = amalgam.register(Rig.newCell(), () -> Rig.handle(database));
      var lock = database instanceof MariaDbDataSource ? update : "LOCK " + cell;
      assertEquals("DEADLOCK committed", cycle(() -> branch(database, lock), () -> store("add")));
    }
  }

  @Test
  public void victimThatHoldsUpNobodyInTheDatabaseHearsItsReason() throws Exception {
    var database = register(postgres(url));
    manager.setTransactionTimeout(60);
    manager.begin();
    branch(database, "LOCK " + cell);
    final var victim = once(20, () -> store("add") + branch(database, "LOCK " + cell));
    Rig.eventually(() -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    store("add");
    // A needless cancel would have come by then.
    Thread.sleep(1000);
    manager.commit();
    assertEquals("DEADLOCK", result(victim));
  }

  /** Open: journal/bugs/java-enlisted-deadlock-is-not-retried.md. */
  @Test
  public void expectedToFailDatabasesOwnDeadlockIsRetried() throws Exception {
    var database = register(Rig.mariadb());
    var tries = new AtomicInteger();
    var deadlock = "SIGNAL SQLSTATE '40001' SET MYSQL_ERRNO = 1213";
    Amalgam.Work<?, Exception> work =
        txn -> branch(database, tries.incrementAndGet() == 1 ? deadlock : "DO 1");
    var error = assertThrows("it should commit", SQLException.class, () -> amalgam.transact(work));
    assertEquals("40001", error.getSQLState());
  }

  @Test
  public void victimThatWaitsInTheDatabaseFreesItsRows() throws Exception {
    for (var database : List.of(ReceiptTest.newDatabase(cell), newPostgres())) {
      resource = amalgam.register(Rig.newCell(), () -> Rig.handle(database));
      var table = "CREATE TABLE tills (id INT PRIMARY KEY, n INT)";
      run(connect(database), table, "INSERT INTO tills VALUES (1, 0), (2, 0)");
      var first = "UPDATE tills SET n = n + 1 WHERE id = 1";
      var second = first.replace("id = 1", "id = 2");
      var steps =
          List.<List<Callable<?>>>of(
              List.of(() -> store("add"), () -> branch(database, second)),
              List.of(() -> branch(database, first), () -> store("add")),
              List.of(() -> branch(database, second), () -> confirmed(database, first)));
      var haveLocks = new CyclicBarrier(3);
      var endings = new ArrayList<Future<String>>();
      for (var own : steps) {
        Callable<?> wait = () -> haveLocks.await(30, TimeUnit.SECONDS);
        endings.add(once(20, () -> List.of(own.get(0).call(), wait.call(), own.get(1).call())));
        Rig.eventually(() -> endings.size() == 3 || haveLocks.getNumberWaiting() == endings.size());
      }
      for (var ending : List.of("committed", "committed", "DEADLOCK")) {
        assertEquals(ending, result(endings.remove(0)));
      }
    }
  }

  /** The driver's own error does not say why the transaction aborted. */
  private Object confirmed(XADataSource database, String sql) throws Exception {
    try {
      return branch(database, sql);
    } catch (SQLException error) {
      amalgam.current().confirm();
      throw error;
    }
  }

  /** Enlists a new connection, and gives it at the strictest level. */
  private Statement enlist(XADataSource database) throws Exception {
    var own = connect(database);
    var connection = own.getConnection();
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    resource.enlist(own.getXAResource());
    return connection.createStatement();
  }

  private static String value(Statement statement, String query) throws SQLException {
    var rows = statement.executeQuery(query);
    rows.next();
    return rows.getString(1);
  }

  /** Open: journal/bugs/java-enlisted-reads-are-not-guarded.md. */
  @Test
  public void expectedToFailReplyFailsOnceAnEnlistedBranchHasLostItsLocks() throws Exception {
    var database = register(Rig.mariadb());
    manager.setTransactionTimeout(60);
    manager.begin();
    var statement = enlist(database);
    var row = value(statement, "SELECT n FROM cells WHERE name = '" + cell + "'");
    Rig.sql("KILL " + value(statement, "SELECT CONNECTION_ID()"));
    assertEquals("committed", result(once(20, () -> addToBoth(cell))));
    assertEquals("the call should abort", "0 1", row + " " + store("count"));
    assertThrows(RollbackException.class, manager::commit);
  }

  /** Open: journal/bugs/java-enlisted-reads-are-not-guarded.md. */
  @Test
  public void expectedToFailEnlistedReaderOfPostgresSeesNoMix() throws Exception {
    var database = register(postgres(url));
    manager.setTransactionTimeout(60);
    manager.begin();
    var rows = value(enlist(database), "SELECT count(*) FROM " + cell);
    assertEquals("committed", result(once(20, () -> order(books))));
    assertEquals("they should be equal", "0 1", rows + " " + store("count"));
    manager.commit();
  }

  /** Open: journal/bugs/java-enlisted-reads-are-not-guarded.md. */
  @Test
  public void expectedToFailEnlistedReaderOfPostgresSeesAnAcknowledgedCommit() throws Exception {
    var database = register(postgres(url));
    var away = Hooks.around(XADataSource.class, database, point -> hooks.at(point));
    var writer = amalgam.dataSource(Rig.newCell(), away);
    hooks = Hooks.failing("before-commit");
    amalgam.transact(txn -> order(writer));
    var rows = amalgam.transact(txn -> value(enlist(database), "SELECT count(*) FROM " + cell));
    hooks = point -> {};
    Rig.eventually(() -> orders().equals("1 1"));
    assertEquals("the right answer is 1", "0", rows);
  }

  /** Open: journal/bugs/java-waits-outside-the-pools-are-not-seen.md. */
  @Test
  public void expectedToFailCycleThroughConnectionsOfTwoResourcesIsBroken() throws Exception {
    Callable<?> update =
        () -> {
          var own = connect(Rig.mariadb());
          var theirs = amalgam.register(Rig.newCell(), () -> Rig.handle(Rig.mariadb()));
          theirs.enlist(own.getXAResource());
          run(own, "UPDATE cells SET n = n + 1 WHERE name = '" + cell + "'");
          return own;
        };
    var endings = cycle(update, () -> store("add"), 20);
    assertEquals("one should be a DEADLOCK", "TIMEOUT committed", endings);
  }
}
