import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Reason;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** Tables of MariaDB whose engines have no XA. */
public class EngineTest extends Fixture {
  private static final String NOTE = "INSERT INTO notes VALUES (1)";
  private MariaDbDataSource database;

  @Before
  public void makeDatabase() throws Exception {
    database = ReceiptTest.newDatabase(cell);
  }

  @After
  public void dropTable() throws Exception {
    Biller.sql(database, "DROP TABLE IF EXISTS notes");
  }

  private void makeTable(String engine) throws SQLException {
    Biller.sql(database, "CREATE OR REPLACE TABLE notes (n INT) ENGINE = " + engine);
  }

  private void assertVetoed(DataSource books) throws SQLException {
    var error =
        assertThrows(Exception.class, () -> amalgam.transact(it -> Biller.sql(books, NOTE)));
    assertEquals(Reason.VETOED, reason(error));
    assertSays(cell + ".notes", AbortedException.behind(error).orElseThrow());
    assertEquals(List.of(), Biller.sql(database, "SELECT n FROM notes"));
  }

  @Test
  public void poolDoesNotStartIfItMayWriteOne() throws Exception {
    for (var engine : List.of("MyISAM", "Aria", "MEMORY")) {
      makeTable(engine);
      for (var source : List.of(database, Rig.mariadb())) {
        var error = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, source));
        assertSays(cell + ".notes (" + engine + ")", error);
      }
    }
  }

  @Test
  public void oneThatIsMadeLaterVetoesBranchesUntilItIsConverted() throws Exception {
    var books = amalgam.dataSource(cell, database);
    amalgam.transact(txn -> ReceiptTest.bill(books));
    makeTable("MyISAM");
    assertVetoed(books);
    Biller.sql(books, "ALTER TABLE notes ENGINE = InnoDB");
    amalgam.transact(txn -> ReceiptTest.bill(books));
    Biller.sql(books, "ALTER TABLE notes ENGINE = Aria");
    assertVetoed(books);
  }

  @Test
  public void conversionThatWasUnderWayAtTheLastCheckIsNoticed() throws Exception {
    makeTable("InnoDB");
    var books = amalgam.dataSource(cell, database);
    try (var brake = database.getConnection()) {
      brake.setAutoCommit(false);
      brake.createStatement().execute("SELECT * FROM notes");
      var convert = "ALTER TABLE notes ENGINE = MyISAM";
      final var conversion = Rig.inBackground(() -> Biller.sql(database, convert));
      var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      amalgam.transact(txn -> ReceiptTest.bill(books));
      brake.commit();
      result(conversion);
    }
    assertVetoed(books);
  }

  @Test
  public void oneThatTheProgramNamesIsWrittenOutsideItsTransaction() throws Exception {
    makeTable("MyISAM");
    for (var name : List.of("notes", cell + ".notes", cell + ".*")) {
      var books = amalgam.dataSource(Rig.newCell(), database, Set.of(name));
      manager.begin();
      Biller.sql(books, NOTE);
      manager.rollback();
    }
    assertEquals(List.of("3"), Biller.sql(database, "SELECT COUNT(*) FROM notes"));
    var namesake = Set.of("notes");
    assertThrows(SQLException.class, () -> amalgam.dataSource(cell, Rig.mariadb(), namesake));
  }

  @Test
  public void oneThatTheUserCanOnlyReadIsAccepted() throws Exception {
    makeTable("MyISAM");
    var user = cell + "@localhost";
    Rig.sql("CREATE USER " + user);
    Rig.sql("GRANT PROCESS ON *.* TO " + user);
    Rig.sql("GRANT ALL ON test.* TO " + user);
    Rig.sql("GRANT SELECT ON " + cell + ".notes TO " + user);
    var books = amalgam.dataSource(cell, new MariaDbDataSource(Rig.url().replace("root", cell)));
    var read = "SELECT n FROM " + cell + ".notes";
    for (var right : List.of("DELETE", "INSERT", "UPDATE (n)")) {
      assertEquals("committed", result(once(20, () -> Biller.sql(books, read))));
      Rig.sql("GRANT " + right + " ON " + cell + ".notes TO " + user);
      assertEquals(right, "VETOED", result(once(20, () -> Biller.sql(books, read))));
      Rig.sql("REVOKE " + right + " ON " + cell + ".notes FROM " + user);
    }
  }

  /** Open: journal/bugs/java-engine-check-misses-some-tables.md. */
  @Test
  public void expectedToFailRowInOneThatIsMadeDuringItsBranchIsUndone() throws Exception {
    var books = amalgam.dataSource(cell, database);
    manager.begin();
    ReceiptTest.bill(books);
    makeTable("MyISAM");
    Biller.sql(books, NOTE);
    manager.rollback();
    assertEquals("it should be empty", List.of("1"), Biller.sql(database, "SELECT n FROM notes"));
  }

  /** Open: journal/bugs/java-engine-check-misses-some-tables.md. */
  @Test
  public void expectedToFailRowThatAnotherUsersTriggerWritesIsUndone() throws Exception {
    makeTable("MyISAM");
    Biller.sql(database, "CREATE TRIGGER note AFTER INSERT ON bills FOR EACH ROW " + NOTE);
    var user = cell + "@localhost";
    Rig.sql("CREATE USER " + user);
    Rig.sql("GRANT PROCESS ON *.* TO " + user);
    Rig.sql("GRANT ALL ON test.* TO " + user);
    Rig.sql("GRANT INSERT ON " + cell + ".bills TO " + user);
    var books = amalgam.dataSource(cell, new MariaDbDataSource(Rig.url().replace("root", cell)));
    manager.begin();
    Biller.sql(books, "INSERT INTO " + cell + ".bills VALUES (1)");
    manager.rollback();
    assertEquals("it should be empty", List.of("1"), Biller.sql(database, "SELECT n FROM notes"));
  }
}
