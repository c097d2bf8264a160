import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertNotEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.RollbackException;
import javax.transaction.Synchronization;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbConnection;
import org.mariadb.jdbc.MariaDbDataSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** No statement may end up in another transaction than the one that its program meant. */
public class PoolTest extends Fixture {
  private String update() {
    return "UPDATE cells SET n = n + 1 WHERE name = '" + cell + "'";
  }

  @Test
  public void connectionFromBeforeTheTransactionIsRefusedInIt() throws Exception {
    try (var early = pool.getConnection()) {
      var statement = early.prepareStatement(update());
      manager.begin();
      var error = assertThrows(SQLException.class, statement::execute);
      assertEquals("25000", error.getSQLState());
      manager.rollback();
      assertEquals("0 0", Rig.both(cell));
      statement.execute();
    }
    assertEquals("1 0", Rig.both(cell));
  }

  @Test
  public void connectionOfSuspendedTransactionIsRefusedUntilItResumes() throws Exception {
    manager.begin();
    var statement = pool.getConnection().prepareStatement(update());
    final var outer = manager.suspend();
    assertThrows(SQLException.class, statement::execute);
    assertThrows(SQLException.class, () -> amalgam.transact(inner -> statement.execute()));
    manager.resume(outer);
    statement.execute();
    Rig.inBackground(statement::execute).get();
    manager.commit();
    assertEquals("2 0", Rig.both(cell));
  }

  @Test
  public void flushJoinsTheCommittingTransactionAlthoughItIsSuspended() throws Exception {
    var flushAndFail =
        new Synchronization() {
          @Override
          public void beforeCompletion() {
            new JdbcTemplate(pool).update(update());
            throw new IllegalStateException("the second half of the flush failed");
          }

          @Override
          public void afterCompletion(int status) {}
        };
    manager.begin();
    amalgam.current().registerSynchronization(flushAndFail);
    var suspended = manager.suspend();
    manager.begin();
    assertThrows(RollbackException.class, suspended::commit);
    manager.commit();
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void transactionThatSqlLeftOpenDoesNotSwallowLaterWrites() throws Exception {
    Rig.sql("CREATE PROCEDURE fails() BEGIN START TRANSACTION; SIGNAL SQLSTATE '45000'; END");
    assertThrows(SQLException.class, () -> Biller.sql(pool, "CALL fails()"));
    Rig.add(pool, cell);
    for (var opening : List.of("START TRANSACTION", "/* dump */ set autocommit = 0")) {
      try (var connection = pool.getConnection()) {
        connection.createStatement().execute(opening);
      }
      Rig.add(pool, cell);
    }
    amalgam.transact(txn -> addToBoth(cell));
    assertEquals("4 1", Rig.both(cell));
  }

  @Test
  public void settingsMadeBySqlDoNotReachTheNextTransaction() throws Exception {
    var weaken = "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED";
    var settings = "SELECT CONCAT(@@tx_isolation, ' ', DATABASE())";
    for (var change : List.of(weaken, "USE mysql")) {
      amalgam.transact(txn -> Biller.sql(pool, change));
      var found = amalgam.transact(txn -> Biller.sql(pool, settings));
      assertEquals(List.of("SERIALIZABLE test"), found);
    }
  }

  @Test
  public void ignoredDeadlockOnUnwrappedConnectionStopsTheCommit() throws Exception {
    final var other = Rig.newCell();
    try (var rival = Rig.mariadb().getConnection()) {
      // InnoDB's victim is the transaction that has written less.
      rival.setAutoCommit(false);
      var statement = rival.createStatement();
      statement.execute("INSERT cells SELECT CONCAT('rival', seq), 0 FROM seq_1_to_100");
      statement.execute(update().replace(cell, other));
      manager.begin();
      addToBoth(cell);
      var waiting = Rig.inBackground(() -> statement.execute(update()));
      var unwrapped = pool.getConnection().unwrap(MariaDbConnection.class).createStatement();
      assertThrows(SQLException.class, () -> unwrapped.execute(update().replace(cell, other)));
      waiting.get();
    }
    assertThrows(RollbackException.class, manager::commit);
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void serverThatDropsPreparedBranchesIsRefused() throws Exception {
    Rig.killDatabase();
    Rig.startDatabase("--version=10.4.34-MariaDB");
    try {
      var error = assertThrows(SQLException.class, () -> amalgam.dataSource("old", Rig.mariadb()));
      assertTrue(error.getMessage(), error.getMessage().contains("10.5"));
    } finally {
      Rig.killDatabase();
      Rig.startDatabase();
    }
  }

  @Test
  public void urlWithoutAutocommitLosesNoWrite() throws Exception {
    var lazy = amalgam.dataSource(cell, new MariaDbDataSource(Rig.url() + "&autocommit=false"));
    Rig.add(lazy, cell);
    amalgam.transact(txn -> Biller.sql(lazy, update()));
    Rig.add(lazy, cell);
    assertEquals("3 0", Rig.both(cell));
  }

  @Test
  public void reusedSessionKeepsOnlyWhatItsUrlHasSet() throws Exception {
    var url = Rig.url() + "&sessionVariables=div_precision_increment=7";
    var own = amalgam.dataSource(cell, new MariaDbDataSource(url));
    Rig.sql(
        "CREATE PROCEDURE litter() BEGIN SET @tenant = 7, div_precision_increment = 1;"
            + " DO GET_LOCK('litter', 0); CREATE TEMPORARY TABLE litter (n INT); END");
    var state =
        "SELECT CONCAT_WS(' ', @tenant, @price, IS_USED_LOCK('litter'), 1 / 3,"
            + " @@sql_mode, @@tx_isolation, @@collation_connection, @@time_zone, 'ü🛒')";
    var fresh = amalgam.transact(txn -> Biller.sql(own, state));
    for (var litter : List.of("CALL litter()", "SELECT 5 INTO @price", "CALL litter()")) {
      amalgam.transact(txn -> Biller.sql(own, litter));
      assertEquals(fresh, amalgam.transact(txn -> Biller.sql(own, state)));
    }
  }

  @Test
  public void isolationSetterTakesEffectOrIsRefused() throws Exception {
    var weak = amalgam.dataSource(cell, Rig.mariadb(), Connection.TRANSACTION_READ_COMMITTED);
    manager.begin();
    var connection = weak.getConnection();
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    Biller.sql(weak, "SELECT n FROM cells WHERE name = ?", cell);
    var lock = "SELECT n FROM cells WHERE name = ? FOR UPDATE NOWAIT";
    assertThrows(SQLException.class, () -> Rig.sql(lock, cell));
    int other = Connection.TRANSACTION_REPEATABLE_READ;
    var late = assertThrows(SQLException.class, () -> connection.setTransactionIsolation(other));
    assertEquals("25001", late.getSQLState());
    manager.commit();
  }

  @Test
  public void resultSetFromBeforeTheTransactionCannotWriteInIt() throws Exception {
    try (var early = pool.getConnection()) {
      var query = early.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
      var rows = query.executeQuery("SELECT name, n FROM cells WHERE name = '" + cell + "'");
      rows.next();
      manager.begin();
      rows.updateInt("n", 9);
      assertEquals("25000", assertThrows(SQLException.class, rows::updateRow).getSQLState());
      assertThrows(SQLException.class, () -> rows.getStatement().execute(update()));
      manager.rollback();
    }
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void driverThatConnectsAnewCommitsNothingOfTheLostTry() throws Exception {
    var urls =
        List.of(Rig.url() + "&autoReconnect=true", Rig.url().replace("db:", "db:sequential:"));
    for (var url : urls) {
      var own = amalgam.dataSource(Rig.newCell(), new MariaDbDataSource(url));
      var tries = new AtomicInteger();
      amalgam.transact(
          txn -> {
            var connection = own.getConnection();
            if (tries.incrementAndGet() == 1) {
              Rig.killSession(own);
              assertThrows(SQLException.class, () -> Biller.sql(own, "SELECT 1 FROM cells"));
            }
            return connection.createStatement().execute(update());
          });
    }
    assertEquals("2 0", Rig.both(cell));
  }

  @Test
  public void procedureThatHidesDeadlockCommitsNothing() throws Exception {
    var first = Rig.newCell();
    var second = Rig.newCell();
    Rig.sql(
        "CREATE PROCEDURE hides() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;"
            + (" IF EXISTS (SELECT 1 FROM cells WHERE name = '" + second + "' AND n > 9)")
            + (" THEN DO 1; END IF; " + update() + "; COMMIT; END"));
    try (var rival = Rig.mariadb().getConnection()) {
      rival.setAutoCommit(false);
      var statement = rival.createStatement();
      statement.execute("INSERT cells SELECT CONCAT('rival', seq), 0 FROM seq_1_to_100");
      statement.execute(update().replace(cell, second));
      Callable<?> work =
          () -> {
            Rig.add(pool, first);
            Rig.inBackground(() -> statement.execute(update().replace(cell, first)));
            Rig.awaitRowWaits(1);
            return Biller.sql(pool, "CALL hides()");
          };
      assertNotEquals("committed", result(once(20, work)));
    }
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void parallelStatementsDoNotOutliveTheRollback() throws Exception {
    for (int round = 0; round < 300; round++) {
      manager.begin();
      var connection = pool.getConnection();
      var workers = new ArrayList<Future<?>>();
      for (int i = 0; i < 8; i++) {
        var statement = connection.prepareStatement(update());
        workers.add(Rig.inBackground(() -> statement.execute() | statement.execute()));
      }
      result(workers.get(0));
      manager.rollback();
      Rig.eventually(() -> workers.stream().allMatch(Future::isDone));
    }
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void userVariableOfTheUrlIsThereInEachTransaction() throws Exception {
    var database = new MariaDbDataSource(Rig.url() + "&sessionVariables=@tenant=7");
    var own = amalgam.dataSource(cell, database);
    for (int round = 0; round < 3; round++) {
      var step = "SELECT @tenant := @tenant + 1";
      assertEquals(List.of("8"), amalgam.transact(txn -> Biller.sql(own, step)));
    }
  }
}
