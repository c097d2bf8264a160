import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import javax.sql.DataSource;
import org.junit.Before;
import org.junit.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** One table of PostgreSQL is replaced, while the receipts stay whole. */
public class TableTest extends PostgresFixture {
  private static final String BILL = "INSERT INTO bills VALUES (1)";
  private static final String REMAKE = "DROP TABLE bills; CREATE TABLE bills (n INT)";
  private static final String OWN_ROWS =
      "SELECT txn FROM amalgam_branches WHERE resource_id <> 'loaded'";
  private static final String NOTES = "SELECT number FROM amalgam_branches WHERE txn = 'bills'";
  private final PGSimpleDataSource operator = new PGSimpleDataSource();
  private String address;
  private DataSource own;

  /** A database of its own, whose table has a commit. */
  @Before
  public void bill() throws Exception {
    outside("CREATE DATABASE " + cell);
    address = url.replace("/postgres?", "/" + cell + "?");
    operator.setUrl(address);
    Biller.sql(operator, "CREATE TABLE bills (n INT)");
    own = amalgam.dataSource(cell, postgres(address));
    assertEquals("committed", ending(BILL));
  }

  private String ending(String sql) throws Exception {
    return result(once(20, () -> Biller.sql(own, sql)));
  }

  private void tool(String command) throws Exception {
    var line = "PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH; " + command + " -d \"$0\"";
    assertEquals(0, Rig.spawn("tool", "bash", "-c", line, address.substring(5)).waitFor());
  }

  private void awaitOneNote() throws Exception {
    var oid = "SELECT 'bills'::regclass::oid";
    Rig.eventually(() -> Biller.sql(operator, NOTES).equals(Biller.sql(operator, oid)));
  }

  @Test
  public void tableThatIsRestoredAloneIsRefusedUntilThatIsAccepted() throws Exception {
    tool("pg_dump -Fc -f bills.dump");
    assertEquals("committed", ending(BILL));
    tool("pg_restore --clean -t bills bills.dump");
    assertEquals("FAILURE", ending("TABLE bills"));
    amalgam.close();
    try (var next = Rig.connect(0)) {
      var again = reopen(next, postgres(address));
      var refusal = assertThrows(SQLException.class, again::getConnection);
      assertSays("has replaced bills", refusal);
      Biller.sql(operator, refusal.getMessage().split("run there: ")[1]);
      assertEquals(List.of("1"), next.transact(txn -> Biller.sql(again, "TABLE bills")));
    }
  }

  @Test
  public void branchThatRanDuringTheRestoreDoesNotHideIt() throws Exception {
    Callable<?> work =
        () -> {
          Biller.sql(own, "SELECT 1");
          Biller.sql(operator, REMAKE);
          return Biller.sql(own, BILL);
        };
    assertEquals("FAILURE", result(once(20, work)));
    assertEquals("FAILURE", ending("SELECT 1"));
  }

  @Test
  public void wholeDumpIsAcceptedAndItsTablesAreWatched() throws Exception {
    Rig.eventually(() -> Biller.sql(operator, OWN_ROWS).size() == 2);
    tool("pg_dump -Fc -f whole.dump");
    tool("pg_restore --clean whole.dump");
    LoadTest.acceptLoad(own, operator);
    amalgam.transact(txn -> Biller.sql(own, "TABLE bills"));
    awaitOneNote();
    Biller.sql(operator, "ALTER TABLE bills RENAME TO kept; CREATE TABLE bills (n INT)");
    assertEquals("FAILURE", ending("TABLE bills"));
    Biller.sql(operator, "DROP TABLE bills; ALTER TABLE kept RENAME TO bills");
    assertEquals("committed", ending(BILL));
  }

  /** A new server may give the table its former oid, and have the former one's identifier. */
  @Test
  public void loadThatKeepsTheTablesOidIsRefusedUntilItIsAccepted() throws Exception {
    Rig.eventually(() -> Biller.sql(operator, OWN_ROWS).size() == 2);
    amalgam.close();
    tool("pg_dump -Fc -a -t amalgam_branches -f rows.dump");
    Biller.sql(operator, "TRUNCATE amalgam_branches");
    tool("pg_restore rows.dump");
    try (var next = Rig.connect(0)) {
      var loaded = reopen(next, postgres(address));
      LoadTest.acceptLoad(loaded, operator);
      Biller.sql(operator, "VACUUM FULL FREEZE amalgam_branches");
      try (var first = loaded.getConnection();
          var second = loaded.getConnection()) {
        next.transact(txn -> Biller.sql(loaded, BILL));
      }
    }
  }

  @Test
  public void tableThatWasNeverLoadedNeedsNoStatementEvenWithAnotherOwner() throws Exception {
    amalgam.close();
    Biller.sql(operator, "DELETE FROM amalgam_branches WHERE resource_id = 'loaded'");
    Biller.sql(operator, "ALTER TABLE amalgam_branches OWNER TO pg_monitor");
    Biller.sql(operator, "REINDEX TABLE CONCURRENTLY amalgam_branches");
    try (var next = Rig.connect(0)) {
      var newcomer = next.dataSource(Rig.newCell(), postgres(address));
      next.transact(txn -> Biller.sql(newcomer, BILL));
    }
  }

  @Test
  public void newNameDoesNotAcceptLoadForTheOthers() throws Exception {
    Rig.eventually(() -> Biller.sql(operator, OWN_ROWS).size() == 2);
    tool("pg_dump -Fc -f joined.dump");
    tool("pg_restore --clean joined.dump");
    var newcomer = amalgam.dataSource(Rig.newCell(), postgres(address));
    assertSays("dump", assertThrows(SQLException.class, newcomer::getConnection));
    LoadTest.acceptLoad(own, operator);
    amalgam.transact(txn -> Biller.sql(newcomer, "SELECT 1"));
  }

  @Test
  public void loadThatStallsIsRefusedHoweverLongItIsQuiet() throws Exception {
    Rig.eventually(() -> Biller.sql(operator, OWN_ROWS).size() == 2);
    tool("pg_dump -Fc -f stalls.dump");
    Callable<?> begunBefore =
        () -> {
          own.getConnection();
          tool("pg_restore --clean stalls.dump");
          Biller.sql(operator, "TRUNCATE bills");
          return Biller.sql(own, "TABLE bills");
        };
    assertEquals("FAILURE", result(once(20, begunBefore)));
    Thread.sleep(2000);
    assertEquals("FAILURE", ending("TABLE bills"));
    Biller.sql(operator, BILL);
    LoadTest.acceptLoad(own, operator);
    assertEquals(List.of("1"), amalgam.transact(txn -> Biller.sql(own, "TABLE bills")));
  }

  /** Open: journal/bugs/java-outside-migration-is-taken-for-a-restore.md. */
  @Test
  public void expectedToFailMigrationBesideThePoolMayMakeTableAnew() throws Exception {
    Biller.sql(operator, "DROP TABLE bills; CREATE TABLE bills (n BIGINT)");
    assertEquals("it should commit", "FAILURE", ending(BILL));
  }

  @Test
  public void tableMayBeReplacedThroughThePool() throws Exception {
    assertEquals("committed", ending(REMAKE));
    assertEquals("committed", ending(BILL));
    awaitOneNote();
    Biller.sql(own, REMAKE);
    assertEquals("committed", ending(BILL));
    Biller.sql(own, "DROP TABLE bills");
    Biller.sql(operator, "CREATE TABLE bills (n INT)");
    assertEquals("committed", ending(BILL));
    try (var migration = own.getConnection()) {
      migration.setAutoCommit(false);
      migration.createStatement().execute(REMAKE);
      migration.commit();
      assertEquals("committed", ending(BILL));
      Biller.sql(operator, REMAKE);
      migration.commit();
    }
    assertEquals("FAILURE", ending(BILL));
  }

  @Test
  public void tableMayBeReplacedByRoutineOrBySwapOfSchemas() throws Exception {
    var body = " LANGUAGE plpgsql AS $$BEGIN %s; END$$";
    var rotate = body.formatted(REMAKE + "; RETURN 1");
    Biller.sql(operator, "CREATE FUNCTION rotate() RETURNS INT" + rotate);
    Biller.sql(operator, "CREATE PROCEDURE nightly()" + body.formatted("PERFORM rotate()"));
    for (var call : List.of("SELECT rotate()", "-- V7\nCALL nightly()")) {
      Biller.sql(own, call);
      assertEquals(call, "committed", ending(BILL));
    }
    Biller.sql(operator, "CREATE SCHEMA live CREATE TABLE t (); CREATE SCHEMA b CREATE TABLE t ()");
    assertEquals("committed", ending("INSERT INTO live.t DEFAULT VALUES"));
    var swap = "ALTER SCHEMA live RENAME TO a; ALTER SCHEMA b RENAME TO live";
    assertEquals("committed", ending(swap));
    assertEquals("committed", ending(BILL));
  }

  @Test
  public void neitherCallNorLockAcceptsAnothersRestore() throws Exception {
    Biller.sql(operator, "CREATE PROCEDURE report() LANGUAGE sql AS 'TABLE bills'");
    try (var plain = own.getConnection()) {
      Callable<?> work =
          () -> {
            Biller.sql(own, "SELECT 1");
            Biller.sql(operator, REMAKE);
            return Biller.sql(own, "LOCK bills; " + BILL);
          };
      assertEquals("FAILURE", result(once(20, work)));
      plain.createStatement().execute("CALL report()");
    }
    assertEquals("FAILURE", ending(BILL));
  }

  @Test
  public void branchThatWaitedBehindThePoolsMigrationCommits() throws Exception {
    manager.begin();
    Biller.sql(own, REMAKE);
    var next = once(20, () -> Biller.sql(own, BILL));
    Rig.eventually(() -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    manager.commit();
    assertEquals("committed", result(next));
  }

  @Test
  public void otherSessionsMayChangeTablesAndReplaceThoseWithoutCommits() throws Exception {
    for (var change :
        List.of(
            "ALTER TABLE bills ALTER n TYPE BIGINT",
            "VACUUM FULL",
            "TRUNCATE bills",
            "CREATE SCHEMA other; CREATE TABLE other.bills (); CREATE TABLE prices ()",
            "DROP TABLE prices; CREATE TABLE prices ()")) {
      Biller.sql(operator, change);
      assertEquals(change, "committed", ending(change.contains("prices") ? "TABLE prices" : BILL));
    }
  }
}
