import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.AbortedException;
import amalgam.Reason;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** By default no read shows half of a commit, or misses an acknowledged one. */
public class ReadTest extends PostgresFixture {
  private String read() throws SQLException {
    return Biller.sql(pool, "SELECT n FROM cells WHERE name = ?", cell).get(0);
  }

  @Test
  public void readerOfPostgresKeepsWritersOfAnyLevelOut() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    var waits = "SELECT 1 FROM pg_locks WHERE NOT granted";
    for (var source : List.of(books, weak)) {
      manager.begin();
      var rows = count(books);
      var writer = once(20, () -> insert(source));
      Rig.eventually(() -> writer.isDone() || !outside(waits).isEmpty());
      assertEquals(rows + " 0", orders());
      manager.commit();
      assertEquals("committed", result(writer));
    }
  }

  @Test
  public void readersOfPostgresSeeNoMixUnderLoad() throws Exception {
    var workers = new ArrayList<Future<?>>();
    for (int i = 0; i < 3; i++) {
      Callable<?> work =
          () -> {
            for (int round = 0; round < 15; round++) {
              amalgam.transact(txn -> order(books));
              assertTrue(amalgam.transact(txn -> count(books).equals(store("count"))));
            }
            return null;
          };
      workers.add(Rig.inBackground(work));
    }
    for (var worker : workers) {
      worker.get();
    }
    assertEquals("45 45", orders());
  }

  @Test
  public void innerTransactionAndSecondNameShareTheTurn() throws Exception {
    var second = amalgam.dataSource(cell, postgres(url));
    manager.begin();
    insert(books);
    insert(second);
    var outer = manager.suspend();
    amalgam.transact(txn -> order(books));
    manager.resume(outer);
    manager.commit();
    assertEquals("3 1", orders());
  }

  @Test
  public void outerTransactionIsNotShownHalfOfItsInnerOne() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    for (var inner : List.of(books, weak)) {
      for (var read : List.of("SELECT * FROM ", "DELETE FROM ")) {
        Callable<?> rows = () -> Biller.sql(books, read + cell);
        assertVetoedAround(inner, rows, () -> store("count"));
        assertVetoedAround(inner, () -> Biller.sql(books, "SELECT 1"), rows);
      }
    }
  }

  private void assertVetoedAround(DataSource inner, Callable<?> before, Callable<?> after)
      throws Exception {
    manager.begin();
    before.call();
    var outer = manager.suspend();
    amalgam.transact(txn -> order(inner));
    manager.resume(outer);
    assertEquals(Reason.VETOED, reason(assertThrows(Exception.class, after::call)));
    manager.rollback();
  }

  @Test
  public void innerTransactionsMayChangeOtherRowsOfTheOuterOnesTable() throws Exception {
    outside("CREATE TABLE tills (id INT PRIMARY KEY, n INT)");
    outside("INSERT INTO tills VALUES (1, 0), (2, 0)");
    var update = "UPDATE tills SET n = n + 1 WHERE id = ? RETURNING n";
    manager.begin();
    for (int round = 0; round < 3; round++) {
      Biller.sql(books, update, 1);
      var outer = manager.suspend();
      amalgam.transact(txn -> Biller.sql(books, update, 2));
      manager.resume(outer);
    }
    manager.commit();
    assertEquals(List.of("3", "3"), outside("SELECT n FROM tills"));
  }

  @Test
  public void replyAndConfirmFailOnceTheDatabaseHasLostItsLocks() throws Exception {
    for (var next : List.<Runnable>of(() -> store("count"), () -> amalgam.current().confirm())) {
      manager.begin();
      read();
      Rig.killSession(pool);
      assertEquals("committed", result(once(10, () -> addToBoth(cell))));
      assertEquals(Reason.FAILURE, assertThrows(AbortedException.class, next::run).reason());
      manager.rollback();
    }
  }

  @Test
  public void statementFailsOnceAnotherDatabaseHasLostItsLocks() throws Exception {
    manager.begin();
    read();
    Rig.killSession(pool);
    assertEquals("committed", result(once(10, () -> addToBoth(cell) + insert(books))));
    assertEquals(Reason.FAILURE, reason(assertThrows(SQLException.class, () -> count(books))));
    manager.rollback();
  }

  @Test
  public void statementShowsNothingUnlessEarlierServersStillHaveTheirLocks() throws Exception {
    manager.setTransactionTimeout(3);
    manager.begin();
    store("count");
    Rig.signalDaemon(1, "STOP");
    try {
      assertTrue(reason(assertThrows(SQLException.class, this::read)).isTransient());
    } finally {
      Rig.signalDaemon(1, "CONT");
      manager.rollback();
      amalgam.transact(txn -> store("add"));
    }
  }

  @Test
  public void readOutsideTransactionsWaitsForAnAcknowledgedCommit() throws Exception {
    var database = Hooks.around(XADataSource.class, postgres(url), point -> hooks.at(point));
    var own = amalgam.dataSource(cell, database);
    var refusals = new Semaphore(0);
    hooks =
        point -> {
          if (point.equals("before-commit")) {
            refusals.release();
            throw new IllegalStateException("the database is away");
          }
        };
    amalgam.transact(txn -> insert(own) + addToBoth(cell));
    var untouched = "SELECT n FROM cells WHERE name = ?";
    assertEquals(List.of("0"), Biller.sql(pool, untouched, Rig.newCell()));
    final var reads = List.of(Rig.inBackground(this::read), Rig.inBackground(() -> count(own)));
    refusals.drainPermits();
    refusals.acquire(10);
    hooks = point -> {};
    assertEquals("1 1", result(reads.get(0)) + " " + result(reads.get(1)));
  }

  @Test
  public void readOutsideTransactionsNeedsNoListFromTheDriver() throws Exception {
    var database = Hooks.around(XADataSource.class, postgres(url), Hooks.failing("before-recover"));
    amalgam.transact(txn -> insert(books));
    assertEquals("1", count(amalgam.dataSource(cell, database)));
  }

  @Test
  public void fullTextSearchKeepsWritersOutEvenThroughView() throws Exception {
    var search = "SELECT COUNT(*) n FROM notes WHERE MATCH (note) AGAINST ('oolong')";
    Rig.sql("CREATE TABLE notes (id SERIAL PRIMARY KEY, note TEXT, FULLTEXT (note))");
    Rig.sql("CREATE VIEW teas AS " + search);
    var own = amalgam.dataSource(cell, Rig.mariadb());
    var write = "SET STATEMENT innodb_lock_wait_timeout = 0 FOR INSERT notes SET note = 'oolong'";
    for (var query : List.of(search, "SELECT n FROM teas")) {
      manager.begin();
      assertEquals(List.of("0"), Biller.sql(own, query));
      assertSays("Lock wait timeout", assertThrows(SQLException.class, () -> Rig.sql(write)));
      manager.commit();
    }
  }

  @Test
  public void snapshotConflictOfMariaDbIsConflict() throws Exception {
    var strict = new MariaDbDataSource(Rig.url() + "&sessionVariables=innodb_snapshot_isolation=1");
    pool = amalgam.dataSource(cell, strict, Connection.TRANSACTION_REPEATABLE_READ);
    var change = "UPDATE cells SET n = 5 WHERE name = ?";
    Callable<?> work = () -> read() + Rig.sql(change, cell) + addToBoth(cell);
    assertEquals("CONFLICT", result(once(10, work)));
  }

  @Test
  public void weakerWriterOfLargeObjectOrTheCatalogWaitsForItsTurn() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    for (var write : List.of("SELECT lo_from_bytea(0, 'x')", "COMMENT ON SCHEMA public IS 'x'")) {
      manager.setTransactionTimeout(60);
      manager.begin();
      count(books);
      assertEquals("committed", result(once(10, () -> count(weak))));
      assertEquals("TIMEOUT", result(once(1, () -> Biller.sql(weak, write))));
      manager.commit();
    }
  }

  @Test
  public void outerTransactionIsNotShownAnOutdatedLargeObject() throws Exception {
    outside("SELECT lo_from_bytea(777, 'old')");
    manager.begin();
    count(books);
    var outer = manager.suspend();
    amalgam.transact(txn -> Biller.sql(books, "SELECT lo_put(777, 0, 'new')"));
    manager.resume(outer);
    var error = assertThrows(SQLException.class, () -> Biller.sql(books, "SELECT lo_get(777)"));
    assertEquals(Reason.VETOED, reason(error));
    manager.rollback();
  }

  /** As the branches of an earlier release are. */
  @Test
  public void readerWaitsForBranchThatWasPreparedWithoutTurn() throws Exception {
    var database = Hooks.around(XADataSource.class, postgres(url), point -> hooks.at(point));
    var resource =
        amalgam.registerUnchecked(cell, () -> Rig.disguised(database.getXAConnection()));
    var own = database.getXAConnection();
    var statement = own.getConnection().createStatement();
    hooks = Hooks.failing("before-commit");
    amalgam.transact(
        txn -> {
          resource.enlist(Rig.disguised(own).xa());
          return statement.execute("INSERT INTO " + cell + " VALUES (1)");
        });
    own.close();
    assertEquals("TIMEOUT", result(once(1, () -> count(books))));
    hooks = point -> {};
    assertEquals("1", amalgam.transact(txn -> count(books)));
  }
}
