import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import javax.sql.DataSource;
import org.junit.Before;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** The load of a dump into MariaDB is over when the operator says so. */
public class LoadTest extends Fixture {
  private static final String BILLS = "SELECT n FROM bills";
  private MariaDbDataSource database;
  private DataSource books;

  /** A database whose name InnoDB spells otherwise, with one commit. */
  @Before
  public void bill() throws Exception {
    Rig.sql("CREATE DATABASE `Shop-" + cell + "`");
    database = new MariaDbDataSource(Rig.url().replace("/test", "/Shop-" + cell));
    Biller.sql(database, "CREATE TABLE bills (n INT)");
    books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> ReceiptTest.bill(books));
    ReceiptTest.awaitFirstStep(database);
  }

  /** Demands that the pool refuses, and runs the statement that it gives. */
  static void acceptLoad(DataSource pool, DataSource operator) throws SQLException {
    var refusal = assertThrows(SQLException.class, pool::getConnection);
    assertSays("has been loaded from a dump", refusal);
    Biller.sql(operator, refusal.getMessage().split("run there: ")[1]);
  }

  /** The manual's name for this server's copy of the table. */
  static String identity(DataSource server) throws SQLException {
    var query =
        "SELECT CONCAT(table_id, '@', @@server_id, '@', UNIX_TIMESTAMP(create_time))"
            + " FROM information_schema.INNODB_SYS_TABLES, information_schema.TABLES"
            + " WHERE name = CONCAT(REPLACE(DATABASE(), '-', '@002d'), '/amalgam_branches')"
            + " AND table_schema = DATABASE() AND table_name = 'amalgam_branches'";
    return Biller.sql(server, query).get(0);
  }

  static void acceptInAdvance(DataSource primary, String identity) throws SQLException {
    Biller.sql(primary, "INSERT INTO amalgam_branches VALUES ('loaded', ?, '0', 0)", identity);
  }

  /** Loads a dump of the database, up to the rows of its last table. */
  private void loadAllButTheBills() throws Exception {
    var login = " --no-defaults -u root -S mariadb.socket Shop-" + cell;
    var script = "mariadb-dump%s >dump; sed '/^INSERT INTO .bills/,/;$/d' dump | mariadb%1$s";
    assertEquals(0, Rig.spawn("load", "bash", "-ec", script.formatted(login)).waitFor());
    assertEquals(List.of(), Biller.sql(database, BILLS));
  }

  @Test
  public void loadThatStallsIsRefusedUntilTheOperatorAcceptsIt() throws Exception {
    for (int load = 0; load < 2; load++) {
      loadAllButTheBills();
      assertThrows(SQLException.class, books::getConnection);
      Thread.sleep(2000);
      assertEquals("FAILURE", result(once(20, () -> Biller.sql(books, BILLS))));
      ReceiptTest.bill(database);
      acceptLoad(books, database);
      assertEquals(List.of("1"), amalgam.transact(txn -> Biller.sql(books, BILLS)));
      var receipts = "SELECT txn FROM amalgam_branches WHERE txn LIKE '%.%'";
      Rig.eventually(() -> Biller.sql(database, receipts).isEmpty());
    }
  }

  @Test
  public void loadWhileTheProgramWasDownIsRefusedAndOneStatementServesAllNames() throws Exception {
    amalgam.dataSource("other-" + cell, database).getConnection().close();
    amalgam.close();
    loadAllButTheBills();
    try (var next = Rig.connect(0)) {
      acceptLoad(reopen(next, database), database);
      DataSource[] other = {null};
      Rig.eventually(() -> (other[0] = next.dataSource("other-" + cell, database)) != null);
      next.transact(txn -> ReceiptTest.bill(other[0]));
    }
  }

  @Test
  public void connectionThatWasLentBeforeTheLoadReadsNothing() throws Exception {
    Callable<?> work =
        () -> {
          books.getConnection();
          loadAllButTheBills();
          return Biller.sql(books, BILLS);
        };
    assertEquals("FAILURE", result(once(20, work)));
  }

  @Test
  public void neitherRestartNorWorkOnOtherTablesIsLoad() throws Exception {
    Rig.killDatabase();
    Rig.startDatabase();
    Biller.sql(database, "OPTIMIZE TABLE bills");
    assertEquals(List.of("1"), amalgam.transact(txn -> Biller.sql(books, BILLS)));
  }
}
