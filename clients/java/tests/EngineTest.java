import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.AmalgamException;
import amalgam.Reason;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import javax.transaction.HeuristicMixedException;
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
    var books = amalgam.dataSource(cell, newUser());
    var user = cell + "@localhost";
    grant("SELECT ON @.notes");
    var read = "SELECT n FROM " + cell + ".notes";
    for (var right : List.of("DELETE", "INSERT", "UPDATE (n)")) {
      assertEquals("committed", result(once(20, () -> Biller.sql(books, read))));
      Rig.sql("GRANT " + right + " ON " + cell + ".notes TO " + user);
      assertEquals(right, "VETOED", result(once(20, () -> Biller.sql(books, read))));
      Rig.sql("REVOKE " + right + " ON " + cell + ".notes FROM " + user);
    }
  }

  private MariaDbDataSource newUser() throws SQLException {
    Rig.sql("CREATE USER " + cell + "@localhost");
    grant("PROCESS ON *.*");
    grant("ALL ON test.*");
    return new MariaDbDataSource(Rig.url().replace("root", cell));
  }

  /** The test's database stands for "@". */
  private void grant(String right) throws SQLException {
    Rig.sql("GRANT " + right.replace("@", cell) + " TO " + cell + "@localhost");
  }

  /** The bound of journal/bugs/java-engine-check-misses-some-tables.md. */
  @Test
  public void rowInOneThatAnotherClientMakesDuringItsBranchStaysAndIsReported() throws Exception {
    var books = amalgam.dataSource(cell, database);
    manager.begin();
    writeOneThatIsMadeMeanwhile(books);
    assertSays(cell + ".notes", assertThrows(AmalgamException.class, manager::rollback));
    assertEquals(List.of("1"), Biller.sql(database, "SELECT n FROM notes"));
    dropTable();

    manager.begin();
    writeOneThatIsMadeMeanwhile(books);
    manager.setRollbackOnly();
    assertSays(cell + ".notes", assertThrows(HeuristicMixedException.class, manager::commit));
  }

  private void writeOneThatIsMadeMeanwhile(DataSource books) throws SQLException {
    ReceiptTest.bill(books);
    makeTable("MyISAM");
    Biller.sql(books, NOTE);
  }

  @Test
  public void abortThatMayHaveLeftSuchRowIsNotRetriedEvenIfItsSessionWasLost() throws Exception {
    var books = amalgam.dataSource(cell, database);
    var tries = new AtomicInteger();
    Amalgam.Work<?, SQLException> work =
        txn -> {
          tries.incrementAndGet();
          writeOneThatIsMadeMeanwhile(books);
          Rig.sql("KILL " + Biller.sql(books, "SELECT CONNECTION_ID()").get(0));
          return ReceiptTest.bill(books);
        };
    var error = assertThrows(AmalgamException.class, () -> amalgam.transact(work));
    assertSays("may have kept rows", error);
    assertEquals(1, tries.get());
  }

  @Test
  public void harmlessDdlBesideBranchLeavesItsRollbackClean() throws Exception {
    var books = amalgam.dataSource(cell, database);
    manager.begin();
    ReceiptTest.bill(books);
    makeTable("InnoDB");
    Biller.sql(books, NOTE);
    manager.rollback();
    assertEquals(List.of(), Biller.sql(database, "SELECT n FROM notes"));
  }

  @Test
  public void anotherUsersCodeVetoesBranchesUnlessItIsNamed() throws Exception {
    makeTable("MyISAM");
    var login = newUser();
    grant("INSERT (n) ON @.bills");
    grant("EXECUTE ON @.*");
    var books = amalgam.dataSource(cell, login);
    var trusting = amalgam.dataSource(Rig.newCell(), login, Set.of(cell + ".note"));
    var bill = "INSERT INTO " + cell + ".bills VALUES (1)";
    for (var code :
        List.of(
            "TRIGGER note AFTER INSERT ON bills FOR EACH ROW " + NOTE,
            "PROCEDURE note() " + NOTE,
            "FUNCTION note() RETURNS INT BEGIN " + NOTE + "; RETURN 1; END",
            "VIEW note AS SELECT n FROM notes")) {
      assertEquals("committed", result(once(20, () -> Biller.sql(books, bill))));
      Biller.sql(database, "CREATE " + code);
      if (code.startsWith("VIEW")) {
        grant("INSERT ON @.note");
      }
      assertEquals(code, "VETOED", result(once(20, () -> Biller.sql(books, bill))));
      var error = assertThrows(SQLException.class, () -> amalgam.dataSource("late", login));
      assertSays(cell + ".note (", error);
      assertEquals("committed", result(once(20, () -> Biller.sql(trusting, "SELECT 1"))));
      Biller.sql(database, "DROP " + code.split(" ")[0] + " note");
    }
    assertEquals(List.of(), Biller.sql(database, "SELECT n FROM notes"));
  }

  @Test
  public void routineThatEverybodyMayRunIsRefusedUnlessItIsNamed() throws Exception {
    makeTable("MyISAM");
    newUser();
    var login = Rig.url().replace("root", cell);
    var note = "INSERT INTO " + cell + ".notes VALUES (1)";
    Rig.sql("CREATE ROLE crowd");
    Rig.sql("GRANT crowd TO PUBLIC");
    for (var way :
        List.of(
            "PROCEDURE @.`no``te` PUBLIC",
            "FUNCTION @.note crowd",
            "PROCEDURE sys.note PUBLIC",
            "PROCEDURE sys.note @@localhost")) {
      var words = way.replaceFirst("@", cell).split(" ");
      var routine = words[0] + " " + words[1];
      var body = "() RETURNS INT BEGIN " + note + "; RETURN 1; END";
      Rig.sql("CREATE " + routine + (words[0].equals("FUNCTION") ? body : "() " + note));
      Rig.sql("GRANT EXECUTE ON " + routine + " TO " + words[2]);
      var name = words[1].replace("`no``te`", "no`te");
      try {
        for (var mode : List.of("ANSI_QUOTES", "HIGH_NOT_PRECEDENCE")) {
          var settings = "&sessionVariables=sql_quote_show_create=0,sql_mode=" + mode;
          var source = new MariaDbDataSource(login + settings);
          var error = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, source));
          assertSays(name, error);
        }
        amalgam.dataSource(Rig.newCell(), new MariaDbDataSource(login), Set.of(name));
      } finally {
        Rig.sql("DROP " + routine);
      }
    }
    Rig.sql("DROP ROLE crowd");
  }

  @Test
  public void noSettingHidesTableOrRole() throws Exception {
    final var login = Rig.url().replace("root", cell) + "&sessionVariables=";
    newUser();
    Rig.sql("CREATE ROLE porter");
    grant("porter");
    var nulling = new MariaDbDataSource(login + "sql_mode=EMPTY_STRING_IS_NULL");
    assertSays("porter", assertThrows(SQLException.class, () -> amalgam.dataSource(cell, nulling)));
    makeTable("MyISAM");
    Biller.sql(database, "CREATE TABLE memos LIKE notes");
    try {
      grant("INSERT ON @.*");
      var limited = new MariaDbDataSource(login + "sql_select_limit=1");
      var error = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, limited));
      assertSays("notes", error);
      assertSays("memos", error);
    } finally {
      Biller.sql(database, "DROP TABLE memos");
    }
  }

  @Test
  public void userWhoMayListAllTablesNeedsNoNamesOnceAllHaveXa() throws Exception {
    makeTable("MyISAM");
    Biller.sql(database, "CREATE TRIGGER note AFTER INSERT ON bills FOR EACH ROW " + NOTE);
    var login = newUser();
    grant("INSERT ON @.bills");
    var blind = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, login));
    assertSays("GRANT REFERENCES ON *.*", blind);
    grant("REFERENCES ON *.*");
    var seeing = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, login));
    assertSays(cell + ".notes (MyISAM)", seeing);
    makeTable("InnoDB");
    var books = amalgam.dataSource(cell, login);
    manager.begin();
    Biller.sql(books, "INSERT INTO " + cell + ".bills VALUES (1)");
    manager.rollback();
    assertEquals(List.of(), Biller.sql(database, "SELECT n FROM notes"));
  }

  @Test
  public void roleThatBranchCouldTakeOnIsRefusedUnlessItIsNamed() throws Exception {
    var login = newUser();
    Rig.sql("CREATE ROLE clerk");
    grant("clerk");
    var error = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, login));
    assertSays("clerk (role)", error);
    amalgam.dataSource(Rig.newCell(), login, Set.of("clerk"));
    Rig.sql("SET DEFAULT ROLE clerk FOR " + cell + "@localhost");
    amalgam.dataSource(cell, login);
  }

  /** A session keeps the rights on all tables with which it has logged in. */
  @Test
  public void whatAnOlderSessionSeesDoesNotVouchForOneWithMoreRights() throws Exception {
    makeTable("MyISAM");
    var books = amalgam.dataSource(cell, newUser());
    try (var older = books.getConnection()) {
      older.createStatement().execute("SELECT 1");
    }
    grant("INSERT ON *.*");
    once(20, () -> Biller.sql(books, "SELECT 1")).get();
    var note = "INSERT INTO " + cell + ".notes VALUES (1)";
    try (var older = books.getConnection()) {
      assertEquals("VETOED", result(once(20, () -> Biller.sql(books, note))));
    }
  }
}
