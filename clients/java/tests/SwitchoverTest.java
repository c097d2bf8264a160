import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.lang.reflect.InvocationHandler;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** New sessions lead to a replica of the database, with another server id. Old ones stay open. */
public class SwitchoverTest extends Fixture {
  private volatile MariaDbDataSource primary;
  private DataSource books;

  /** The pool has committed at the first primary, and has no receipt left there. */
  @Before
  public void openBooks() throws Exception {
    primary = ReceiptTest.newDatabase(cell);
    books = amalgam.dataSource(cell, balancer());
    amalgam.transact(txn -> ReceiptTest.bill(books));
    ReceiptTest.awaitFirstStep(primary);
  }

  @After
  public void resetServerId() throws Exception {
    amalgam.close();
    Rig.sql("SET GLOBAL server_id = 1, GLOBAL read_only = 0");
  }

  private XADataSource balancer() {
    InvocationHandler toPrimary = (it, method, given) -> Hooks.forward(primary, method, given);
    return Hooks.proxy(XADataSource.class, toPrimary);
  }

  private void switchOver() throws Exception {
    var next = ReceiptTest.newDatabase(cell + "_next");
    Biller.sql(next, "CREATE TABLE amalgam_branches LIKE " + cell + ".amalgam_branches");
    Biller.sql(next, "INSERT amalgam_branches SELECT * FROM " + cell + ".amalgam_branches");
    LoadTest.acceptInAdvance(next, LoadTest.identity(next).replaceFirst("@\\d+@", "@2@"));
    primary = next;
    Rig.sql("SET GLOBAL server_id = 2");
  }

  @Test
  public void poolWatchesTheNewPrimary() throws Exception {
    try (var idle = books.getConnection()) {
      switchOver();
      amalgam.transact(txn -> ReceiptTest.bill(books) + store("add"));
    }
    assertEquals(List.of("1"), Biller.sql(primary, "SELECT n FROM bills"));
  }

  @Test
  public void copyThatNobodyHasNamedCountsAsLoad() throws Exception {
    amalgam.close();
    switchOver();
    Biller.sql(primary, "DELETE FROM amalgam_branches WHERE resource_id = 'loaded'");
    try (var second = Rig.connect(0)) {
      var loaded = reopen(second, primary);
      LoadTest.acceptLoad(loaded, primary);
      second.transact(txn -> ReceiptTest.bill(loaded));
    }
  }

  @Test
  public void closeWaitsForThePoolsOwnCommit() throws Exception {
    assertCloseOutlasts(500);
  }

  @Test
  public void closeWaitsForTheRecoveryOfThePoolsOwnLateVote() throws Exception {
    assertCloseOutlasts(3500);
  }

  /** Closes a program while the vote of its pool's own commit is delayed. It may take 3 s. */
  private void assertCloseOutlasts(int delayMillis) throws Exception {
    amalgam.close();
    switchOver();
    var prepared = new CompletableFuture<Object>();
    Hooks slow =
        point -> {
          if (point.equals("after-prepare") && prepared.complete(0)) {
            Thread.sleep(delayMillis);
          } else if (point.equals("before-rollback")) {
            Thread.sleep(500);
          }
        };
    long began;
    try (var second = Rig.connect(0)) {
      reopen(second, Hooks.around(XADataSource.class, primary, slow));
      result(prepared);
      began = System.nanoTime();
    }
    boolean hasUsedItsTime = System.nanoTime() - began >= 5e9;
    var left = Rig.sql("XA RECOVER");
    try (var third = Rig.connect(0)) {
      reopen(third, primary).getConnection().close();
      Rig.awaitNothingPrepared();
    }
    assertTrue("close gave up early on " + left, left.isEmpty() || hasUsedItsTime);
  }

  @Test
  public void formerPrimaryIsRefusedEvenIfTheProgramHasRestarted() throws Exception {
    final var former = primary;
    amalgam.close();
    switchOver();
    try (var second = Rig.connect(0)) {
      ReceiptTest.bill(reopen(second, balancer()));
    }
    primary = former;
    try (var third = Rig.connect(0)) {
      var refused = reopen(third, balancer());
      assertSays("lacks", assertThrows(SQLException.class, refused::getConnection));
    }
  }

  @Test
  public void demotedPrimaryAnswersNoRead() throws Exception {
    var read = "SELECT n FROM bills";
    try (var held = books.getConnection()) {
      Biller.sql(books, read);
      Rig.sql("SET GLOBAL read_only = 1");
      assertSays("replica", assertThrows(SQLException.class, () -> Biller.sql(books, read)));
      assertThrows(SQLException.class, () -> held.createStatement().execute(read));
    }
  }

  @Test
  public void databaseIsRefusedWhileItsDumpIsLoaded() throws Exception {
    amalgam.close();
    var tables = "SELECT DISTINCT create_time FROM information_schema.TABLES";
    var times = tables + " WHERE table_schema = DATABASE() AND table_name LIKE 'amalgam%'";
    Rig.eventually(
        () -> {
          Biller.sql(primary, "CREATE OR REPLACE TABLE amalgam_loaded LIKE amalgam_branches");
          return Biller.sql(primary, times).size() == 2;
        });
    Biller.sql(primary, "INSERT amalgam_loaded SELECT * FROM amalgam_branches");
    Biller.sql(primary, "RENAME TABLE amalgam_branches TO old, amalgam_loaded TO amalgam_branches");
    try (var brake = primary.getConnection();
        var second = Rig.connect(0)) {
      brake.createStatement().execute("LOCK TABLES bills READ");
      var insert = "INSERT IGNORE INTO `bills` (`n`) VALUES (1)" + ",(1)".repeat(20_000);
      final var load = Rig.inBackground(() -> Biller.sql(primary, insert));
      var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      var loading = reopen(second, primary);
      assertSays("dump", assertThrows(SQLException.class, loading::getConnection));
      brake.createStatement().execute("UNLOCK TABLES");
      result(load);
      LoadTest.acceptLoad(loading, primary);
      second.transact(txn -> ReceiptTest.bill(loading));
    }
  }
}
