import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Amalgam;
import amalgam.AmalgamException;
import java.lang.reflect.InvocationHandler;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import javax.sql.DataSource;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** A database that loses a commit, and branches that recovery must not take for finished. */
public class ReceiptTest extends Fixture {
  /** Only this test's pool has rows in this database. */
  static MariaDbDataSource newDatabase(String name) throws SQLException {
    Rig.sql("CREATE DATABASE " + name);
    Rig.sql("CREATE TABLE " + name + ".bills (n INT)");
    return new MariaDbDataSource(Rig.url().replace("/test", "/" + name));
  }

  static List<String> bill(DataSource source) throws SQLException {
    return Biller.sql(source, "INSERT INTO bills VALUES (1)");
  }

  static void awaitFirstStep(DataSource database) throws Exception {
    var rows = "SELECT CONCAT(txn, ' ', number) FROM amalgam_branches";
    Rig.eventually(() -> Biller.sql(database, rows).equals(List.of("counter 1")));
  }

  @Test
  public void databaseThatIsRestoredInPlaceIsRefusedAtOnceUntilItIsBack() throws Exception {
    var database = newDatabase(cell);
    var books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> bill(books));
    awaitFirstStep(database);
    Biller.sql(database, "CREATE TABLE backup LIKE amalgam_branches");
    Biller.sql(database, "INSERT backup SELECT * FROM amalgam_branches");
    amalgam.transact(txn -> bill(books));
    var swap = "RENAME TABLE amalgam_branches TO t, backup TO amalgam_branches, t TO backup";
    Biller.sql(database, swap);
    assertEquals("FAILURE", result(once(10, () -> bill(books))));
    assertSays("lacks", assertThrows(SQLException.class, books::getConnection));
    // A rename gives the table a new time, which has whole seconds.
    Thread.sleep(1100);
    Biller.sql(database, swap);
    LoadTest.acceptLoad(books, database);
    amalgam.transact(txn -> bill(books));
  }

  @Test
  public void anotherDatabaseIsRefusedUntilTheNameIsRetired() throws Exception {
    try (var first = Rig.connect(0)) {
      var books = first.dataSource(cell, newDatabase(cell));
      first.transact(txn -> bill(books));
    }
    var wrong = newDatabase(cell + "_wrong");
    try (var second = Rig.connect(0)) {
      var error = assertThrows(SQLException.class, reopen(second, wrong)::getConnection);
      assertSays("amalgam retire " + cell, error);
    }
    var socket = "AMALGAM_SOCKET=" + Rig.socket(0);
    Object[] retire = {"env", socket, Rig.BINARY, "retire", cell, "--delete-its-data"};
    Rig.eventually(() -> Rig.spawn("retire", retire).waitFor() == 0);
    var accepted = reopen(amalgam, wrong);
    amalgam.transact(txn -> bill(accepted));
  }

  @Test
  public void counterThatDiffersFromTheLogIsRefusedAfterRestart() throws Exception {
    var database = newDatabase(cell);
    try (var first = Rig.connect(0)) {
      var books = first.dataSource(cell, database);
      first.transact(txn -> bill(books));
      awaitFirstStep(database);
    }
    Biller.sql(database, "UPDATE amalgam_branches SET number = 9");
    var books = reopen(amalgam, database);
    assertSays("the cluster lacks", assertThrows(SQLException.class, books::getConnection));
    Biller.sql(database, "UPDATE amalgam_branches SET number = 0");
    assertSays("gone back in time", assertThrows(SQLException.class, books::getConnection));
    Biller.sql(database, "UPDATE amalgam_branches SET number = 1");
    amalgam.transact(txn -> bill(books));
  }

  @Test
  public void recoveryEndsTheSessionThatStillHasItsBranch() throws Exception {
    try (var relay = new Relay(Rig.url() + "&autocommit=false")) {
      pool = amalgam.dataSource(cell, new MariaDbDataSource(relay.url));
      for (int round = 1; round <= 40; round++) {
        var link = relay.silenceAt("XA COMMIT");
        var order = once(10, () -> addToBoth(cell));
        result(link).client.close();
        assertEquals("committed", result(order));
        Rig.awaitNothingPrepared();
        assertEquals(round + " " + round, Rig.both(cell));
      }
    }
  }

  @Test
  public void branchWithForgottenOutcomeIsRolledBackOnlyOnProof() throws Exception {
    var socket = Rig.otherCluster("forgetful");
    assertEquals(9, Rig.biller(socket, cell, "halt", "after-prepare").waitFor());
    String global;
    String xid;
    try (var session = Rig.mariadb().getConnection()) {
      var statement = session.createStatement();
      var listed = statement.executeQuery("XA RECOVER");
      listed.next();
      global = listed.getString("data").substring(0, listed.getInt("gtrid_length"));
      // A second branch, as of a connection that the program had enlisted.
      xid = " '" + global + "', '1', " + listed.getInt("formatID");
      statement.execute("XA START" + xid);
      statement.execute("INSERT cells VALUES ('" + global + "', 1)");
      statement.execute("XA END" + xid);
      statement.execute("XA PREPARE" + xid);
    }
    var errors = new Semaphore(0);
    var log = Logger.getLogger("amalgam");
    try (var owner = Amalgam.connect(socket)) {
      Rig.eventually(() -> isForgotten(owner, global.split(":")[1]));
      log.setFilter(
          line -> {
            errors.release(line.getMessage().contains("its outcome is forgotten") ? 1 : 0);
            return true;
          });
      reopen(owner, Rig.mariadb());
      Rig.eventually(() -> Rig.sql("XA RECOVER").size() < 2);
      assertTrue(errors.tryAcquire(25, TimeUnit.SECONDS));
      Rig.sql("XA COMMIT" + xid);
    } finally {
      log.setFilter(null);
      Rig.stopOtherClusters();
    }
    assertEquals("0 0", Rig.both(cell));
  }

  private boolean isForgotten(Amalgam owner, String id) {
    owner.transact(txn -> txn.call(0, "inventory", "add " + cell + " 1"));
    try {
      owner.resolve(id);
      return false;
    } catch (AmalgamException unknown) {
      return true;
    }
  }

  @Test
  public void copyInRestoreDrillLeavesTheLiveClustersBranchesAlone() throws Exception {
    var database = newDatabase(cell);
    var hooked = Hooks.around(XADataSource.class, database, point -> hooks.at(point));
    var books = amalgam.dataSource(cell, hooked);
    final var queue =
        amalgam.registerUnchecked("own-" + cell, () -> Rig.disguised(hooked.getXAConnection()));
    amalgam.transact(txn -> bill(books));
    var sweeps = new Semaphore(0);
    Hooks count = point -> sweeps.release(point.equals("after-recover") ? 1 : 0);
    try (var copy = Amalgam.connect(Rig.restoredCluster("drill"))) {
      hooks = Hooks.failing("before-commit");
      var own = hooked.getXAConnection();
      amalgam.transact(
          txn -> {
            queue.enlist(Rig.disguised(own).xa());
            own.getConnection().createStatement().execute("INSERT INTO bills VALUES (1)");
            return bill(books);
          });
      own.close();
      final var refused = copy.dataSource(cell, database);
      var counted = Hooks.around(XADataSource.class, database, count);
      copy.registerUnchecked("own-" + cell, () -> Rig.disguised(counted.getXAConnection()));
      assertTrue(sweeps.tryAcquire(10, 25, TimeUnit.SECONDS));
      hooks = point -> {};
      Rig.awaitNothingPrepared();
      assertEquals(List.of("3"), Biller.sql(database, "SELECT COUNT(*) FROM bills"));
      assertSays("another cluster", assertThrows(SQLException.class, refused::getConnection));
    } finally {
      hooks = point -> {};
      Rig.stopOtherClusters();
    }
  }

  @Test
  public void databaseOneReceiptAheadOfRestoredClusterIsRefused() throws Exception {
    assertRefusedAfterRestore(false);
  }

  @Test
  public void databaseOneStepAheadOfRestoredClusterIsRefused() throws Exception {
    assertRefusedAfterRestore(true);
  }

  private void assertRefusedAfterRestore(boolean takesStep) throws Exception {
    var database = newDatabase(cell);
    var books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> bill(books) + store("add"));
    awaitFirstStep(database);
    try (var copy = Amalgam.connect(Rig.restoredCluster("behind-" + cell))) {
      if (!takesStep) {
        forbidSteps(database);
      }
      amalgam.transact(txn -> bill(books) + store("add"));
      var rows = "SELECT txn FROM amalgam_branches";
      Rig.eventually(() -> Biller.sql(database, rows).size() == (takesStep ? 1 : 2));
      var restored = takeOver(copy, database);
      assertSays("the cluster lacks", assertThrows(SQLException.class, restored::getConnection));
    } finally {
      Rig.stopOtherClusters();
    }
  }

  @Test
  public void restoredClusterTakesOverDatabaseThatMatchesIt() throws Exception {
    var database = newDatabase(cell);
    var books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> bill(books));
    awaitFirstStep(database);
    try (var copy = Amalgam.connect(Rig.restoredCluster("level"))) {
      var restored = takeOver(copy, database);
      copy.transact(txn -> bill(restored));
      assertEquals(List.of("2"), Biller.sql(restored, "SELECT COUNT(*) FROM bills"));
    } finally {
      Rig.stopOtherClusters();
    }
  }

  private DataSource takeOver(Amalgam copy, MariaDbDataSource database) throws Exception {
    amalgam.close();
    var restored = reopen(copy, database);
    var refusal = assertThrows(SQLException.class, restored::getConnection);
    Biller.sql(database, refusal.getMessage().split("run there: ")[1]);
    return restored;
  }

  /** Each try is counted by a sequence, which no rollback undoes. */
  private static void forbidSteps(DataSource database) throws SQLException {
    Biller.sql(database, "CREATE SEQUENCE tries NOCACHE");
    var trigger = "CREATE TRIGGER stay BEFORE DELETE ON amalgam_branches FOR EACH ROW";
    Biller.sql(database, trigger + " BEGIN DO NEXTVAL(tries); SIGNAL SQLSTATE '45000'; END");
  }

  /** A database under a name that the pool does not know. */
  private static <T> T disguised(Class<T> type, Object target) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().startsWith("getDatabaseProduct")) {
            return "DB2";
          }
          Object result = Hooks.forward(target, method, arguments);
          var path = List.of(XAConnection.class, Connection.class, DatabaseMetaData.class);
          Class<?> returned = method.getReturnType();
          return path.contains(returned) ? disguised(returned, result) : result;
        };
    return Hooks.proxy(type, handler);
  }

  @Test
  public void poolForAnyOtherDatabaseNoticesLostCommit() throws Exception {
    var database = newDatabase(cell);
    try (var first = Rig.connect(0)) {
      var books = first.dataSource(cell, disguised(XADataSource.class, database));
      first.transact(txn -> bill(books));
    }
    try (var second = Rig.connect(0)) {
      var wrong = reopen(second, disguised(XADataSource.class, newDatabase(cell + "_wrong")));
      assertSays("lacks", assertThrows(SQLException.class, wrong::getConnection));
    }
    var books = reopen(amalgam, disguised(XADataSource.class, database));
    Rig.eventually(() -> Biller.sql(database, "SELECT txn FROM amalgam_branches").size() == 1);
    amalgam.transact(txn -> bill(books));
  }

  /** A checkpoint of an earlier release leaves such a log. */
  @Test
  public void logWithoutCounterTakesThatOfItsDatabase() throws Exception {
    var xids = new ArrayList<String>();
    Hooks list =
        point -> {
          if (point.equals("after-prepare")) {
            try (var session = Rig.mariadb().getConnection()) {
              var listed = session.createStatement().executeQuery("XA RECOVER");
              listed.next();
              xids.add(listed.getString("data"));
            }
          }
        };
    try (var first = Rig.connect(0)) {
      var resource =
          first.registerUnchecked(cell, () -> Rig.disguised(Rig.mariadb().getXAConnection()));
      var own =
          Rig.disguised(Hooks.around(XADataSource.class, Rig.mariadb(), list).getXAConnection());
      first.transactionManager().begin();
      resource.enlist(own.xa());
      first.transactionManager().commit();
      own.connection().close();
    }
    Rig.sql("INSERT amalgam_branches VALUES (?, 'counter', '0', 9)", xids.get(0).split(":")[0]);
    pool = reopen(amalgam, Rig.mariadb());
    assertEquals("committed", result(once(10, () -> addToBoth(cell))));
  }

  @Test
  public void receiptThatAnEarlierRunHasLeftIsDeleted() throws Exception {
    var database = newDatabase(cell);
    try (var first = Rig.connect(0)) {
      var books = first.dataSource(cell, database);
      forbidSteps(database);
      first.transact(txn -> bill(books));
      var tried = "SELECT 1 FROM tries WHERE next_not_cached_value > 1";
      Rig.eventually(() -> !Biller.sql(database, tried).isEmpty());
    }
    Biller.sql(database, "DROP TRIGGER stay");
    reopen(amalgam, database);
    awaitFirstStep(database);
  }

  /** A bound: journal/bugs/java-refilled-table-goes-unnoticed.md. */
  @Test
  public void whatAnotherClientMakesOfOneTableStands() throws Exception {
    var database = newDatabase(cell);
    var books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> bill(books));
    Biller.sql(database, "CREATE OR REPLACE TABLE bills (n INT)");
    var bills = amalgam.transact(txn -> Biller.sql(books, "SELECT n FROM bills"));
    assertEquals(List.of(), bills);
  }

  @Test
  public void poolStartsBesideBulkWriter() throws Exception {
    var database = newDatabase(cell);
    try (var brake = database.getConnection()) {
      brake.createStatement().execute("LOCK TABLES bills READ");
      var insert = "INSERT INTO `bills` (`n`) VALUES (1)" + ",(1)".repeat(20_000);
      Rig.inBackground(() -> Biller.sql(database, insert));
      var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      for (int start = 0; start < 2; start++) {
        try (var program = Rig.connect(0)) {
          assertEquals(List.of("1"), Biller.sql(reopen(program, database), "SELECT 1"));
        }
      }
    }
  }
}
