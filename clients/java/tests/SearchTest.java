import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Amalgam;
import amalgam.Reason;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import javax.transaction.RollbackException;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** Full-text searches whose SQL the pool's user cannot read. */
public class SearchTest extends Fixture {
  private static final String SEARCH =
      "SELECT COUNT(*) n FROM hidden.memos WHERE MATCH (memo) AGAINST ('oolong')";
  private static final String WRITE =
      "SET STATEMENT innodb_lock_wait_timeout = 0 FOR INSERT hidden.memos SET memo = ''";

  /** The tests make views and routines there, as another user. */
  private static final Set<String> UNCHECKED = Set.of("hidden.*", "test.*");

  private DataSource own;

  /** The user may use its schema, but read no definition. */
  @Before
  public void openHidden() throws Exception {
    Rig.sql("CREATE DATABASE hidden");
    Rig.sql("CREATE TABLE hidden.memos (id SERIAL PRIMARY KEY, memo TEXT, FULLTEXT (memo))");
    Rig.sql("CREATE TABLE hidden.tallies (n INT)");
    Rig.sql("GRANT PROCESS ON *.* TO reader@localhost IDENTIFIED BY 'x'");
    var rights = "SELECT, INSERT, UPDATE, DELETE, CREATE, EXECUTE";
    Rig.sql("GRANT " + rights + " ON hidden.* TO reader@localhost");
    var login = Rig.url().replace("/test?user=root", "/hidden?user=reader&password=x");
    own = amalgam.dataSource(cell, new MariaDbDataSource(login), UNCHECKED);
  }

  /** The next test's user starts with no rights. */
  @After
  public void dropHidden() throws Exception {
    amalgam.close();
    Rig.sql("DROP DATABASE hidden");
    Rig.sql("DROP DATABASE IF EXISTS cellar");
    Rig.sql("DROP USER reader@localhost");
  }

  private void assertKeepsWritersOut(DataSource source, String search) throws SQLException {
    assertKeepsWritersOut(source, "SELECT 1", search);
  }

  private void assertKeepsWritersOut(DataSource source, String first, String search)
      throws SQLException {
    Amalgam.Work<String, SQLException> work =
        txn -> {
          Biller.sql(source, first);
          Biller.sql(source, search);
          try {
            return "it wrote " + Rig.sql(WRITE);
          } catch (SQLException error) {
            return error.getMessage();
          }
        };
    assertTrue(search, amalgam.transact(work).contains("Lock wait timeout"));
  }

  @Test
  public void searchThatCannotBeReadKeepsWritersOut() throws Exception {
    Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
    assertKeepsWritersOut(own, "SELECT n FROM found");
    Rig.sql("CREATE PROCEDURE hidden.find() " + SEARCH);
    assertKeepsWritersOut(own, "CALL find()");
    Rig.sql("CREATE FUNCTION hidden.finds() RETURNS INT RETURN (" + SEARCH + ")");
    assertKeepsWritersOut(own, "SELECT finds()");
    var trigger = "CREATE TRIGGER hidden.tally BEFORE INSERT ON hidden.tallies FOR EACH ROW";
    Rig.sql(trigger + " SET NEW.n = (" + SEARCH + ")");
    assertKeepsWritersOut(own, "INSERT tallies VALUES (0)");
    assertEquals(List.of("1"), Rig.sql("SELECT COUNT(*) FROM hidden.tallies"));
  }

  @Test
  public void unforeseenSearchShowsNothingAndIsForeseenFromThenOn() throws Exception {
    Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
    manager.begin();
    var error = assertThrows(SQLException.class, () -> Biller.sql(own, "SELECT n + 1 FROM found"));
    manager.rollback();
    assertEquals(Reason.CONFLICT, reason(error));
    assertEquals("committed", result(once(10, () -> Biller.sql(own, "SELECT n + 2 FROM found"))));
    assertEquals("committed", result(once(10, () -> Biller.sql(own, "SELECT 1"))));
  }

  @Test
  public void searchInNewViewOfAnotherSchemaIsForeseen() throws Exception {
    amalgam.transact(txn -> addToBoth(cell));
    Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
    var search = "SELECT n FROM hidden.found";
    assertEquals("committed", result(once(10, () -> Biller.sql(pool, search))));
    assertKeepsWritersOut(pool, search);
  }

  @Test
  public void searchOfTableThatTheUserCannotLockIsVetoed() throws Exception {
    Rig.sql("CREATE DATABASE secret");
    try {
      Rig.sql("CREATE TABLE secret.memos LIKE hidden.memos");
      Rig.sql("CREATE VIEW hidden.found AS " + SEARCH.replace("hidden", "secret"));
      Amalgam.Work<?, SQLException> work = txn -> Biller.sql(own, "SELECT n FROM found");
      var refusal = assertThrows(SQLException.class, () -> amalgam.transact(work));
      assertSays("`secret`.`memos`", refusal);
      assertEquals(Reason.VETOED, reason(refusal));
      assertKeepsWritersOut(own, SEARCH);
    } finally {
      Rig.sql("DROP DATABASE secret");
    }
  }

  @Test
  public void unreadableViewThatDoesNotSearchLocksNoOtherTable() throws Exception {
    Rig.sql("CREATE VIEW hidden.plain AS SELECT * FROM hidden.tallies");
    var write = "INSERT hidden.memos VALUES ()";
    Callable<?> work = () -> List.of(Biller.sql(own, "SELECT * FROM plain"), Rig.sql(write));
    assertEquals("committed", result(once(10, work)));
  }

  @Test
  public void checksLeaveTheCountsOfRowsRight() throws Exception {
    Rig.sql("INSERT hidden.memos (memo) VALUES ('oolong'), ('oolong'), ('oolong')");
    Rig.sql("CREATE VIEW hidden.plain AS SELECT * FROM hidden.memos");
    for (var first :
        List.of(
            "SELECT SQL_CALC_FOUND_ROWS * FROM plain LIMIT 1",
            "SELECT * FROM plain",
            SEARCH.replace("COUNT(*) n", "*"),
            "DELETE FROM plain")) {
      var next = first.startsWith("SELECT") ? "SELECT FOUND_ROWS()" : "SELECT ROW_COUNT()";
      var both = amalgam.transact(txn -> List.of(Biller.sql(own, first), Biller.sql(own, next)));
      assertEquals(first, List.of("3"), both.get(1));
    }
  }

  @Test
  public void checksLeaveTheWarningsRight() throws Exception {
    Rig.sql("CREATE VIEW hidden.plain AS SELECT * FROM hidden.tallies");
    var insert = "INSERT IGNORE plain VALUES ('many')";
    manager.begin();
    try (var statement = own.getConnection().createStatement()) {
      statement.execute(insert);
      assertSays("many", statement.getWarnings());
    } finally {
      manager.rollback();
    }
    var count = "SELECT @@warning_count";
    var both = amalgam.transact(txn -> List.of(Biller.sql(own, insert), Biller.sql(own, count)));
    assertEquals(List.of("1"), both.get(1));
  }

  @Test
  public void commentsAndColumnsAreNotMistakenInQuestionsForCounts() throws Exception {
    Rig.sql("ALTER TABLE hidden.memos ADD row_count INT");
    Rig.sql("INSERT hidden.memos (memo) VALUES ('oolong'), ('oolong'), ('oolong')");
    var search = SEARCH.replace("COUNT(*) n", "SQL_CALC_FOUND_ROWS *") + " LIMIT 1";
    var count = "/* app=shop; route=list */ SELECT FOUND_ROWS()";
    var both = amalgam.transact(txn -> List.of(Biller.sql(own, search), Biller.sql(own, count)));
    assertEquals(List.of("3"), both.get(1));
    var update = SEARCH.replaceFirst(".* WHERE", "UPDATE memos SET row_count = row_count WHERE");
    assertEquals("committed", result(once(10, () -> Biller.sql(own, update))));
  }

  @Test
  public void hiddenSearchBesideAnOpenOneKeepsWritersOut() throws Exception {
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    var trigger = "CREATE TRIGGER hidden.tally BEFORE INSERT ON hidden.tallies FOR EACH ROW";
    Rig.sql(trigger + " SET NEW.n = (" + SEARCH + ")");
    assertKeepsWritersOut(own, "INSERT tallies " + SEARCH.replace("memos", "letters"));
  }

  @Test
  public void searchThatTheServerPreparesIsForeseen() throws Exception {
    var database = new MariaDbDataSource(Rig.url() + "&useServerPrepStmts=true");
    var source = amalgam.dataSource(Rig.newCell(), database);
    Callable<?> work =
        () -> {
          var early = source.getConnection().prepareStatement(SEARCH + " LIMIT 1");
          Rig.add(source, cell);
          return Biller.sql(source, SEARCH) + "" + early.execute();
        };
    for (int round = 0; round < 3; round++) {
      assertEquals("committed", result(once(10, work)));
    }
  }

  @Test
  public void viewOfTheSameNameInAnotherSchemaLocksNothing() throws Exception {
    Rig.sql("CREATE VIEW hidden.cells AS " + SEARCH);
    Callable<?> work = () -> addToBoth(cell) + Rig.sql("INSERT hidden.memos VALUES ()");
    assertEquals("committed", result(once(10, work)));
  }

  @Test
  public void countOfSearchIsRightInUnreadableRoutineAndInDiagnostics() throws Exception {
    Rig.sql("INSERT hidden.memos (memo) VALUES ('oolong'), ('oolong'), ('oolong')");
    Rig.sql("CREATE PROCEDURE hidden.note(n INT) INSERT tallies VALUES (n)");
    var steps =
        List.of(
            SEARCH.replace("COUNT(*) n", "*"),
            "CALL note(FOUND_ROWS())",
            SEARCH.replace("SELECT COUNT(*) n", "DELETE"),
            "GET DIAGNOSTICS @n = ROW_COUNT",
            "CALL note(@n)");
    manager.begin();
    for (var step : steps) {
      Biller.sql(own, step);
    }
    manager.commit();
    assertEquals(List.of("3", "3"), Rig.sql("SELECT n FROM hidden.tallies"));
  }

  @Test
  public void readableSearchMayRunMoreThanOnce() throws Exception {
    var twice = "WITH hits AS (" + SEARCH + ") SELECT (SELECT n FROM hits) FROM hits";
    assertEquals("committed", result(once(10, () -> Biller.sql(own, twice))));
  }

  @Test
  public void searchAfterChangeOfDatabaseIsForeseen() throws Exception {
    Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
    Callable<?> search = () -> Biller.sql(pool, "SELECT n FROM found");
    Callable<?> byMethod =
        () -> {
          pool.getConnection().setCatalog("hidden");
          return search.call();
        };
    assertEquals("committed", result(once(10, byMethod)));
    Callable<?> bySql = () -> List.of(Biller.sql(pool, "USE hidden"), search.call());
    assertEquals("committed", result(once(10, bySql)));
  }

  @Test
  public void tableThatIsBeingMadeHoldsUpNoTransaction() throws Exception {
    Future<?> create;
    try (var brake = Rig.mariadb().getConnection()) {
      brake.createStatement().execute("DO GET_LOCK('report', 0)");
      var report = "CREATE OR REPLACE TABLE hidden.report AS SELECT GET_LOCK('report', 100) n";
      Rig.sql("CREATE TABLE hidden.report (n INT)");
      create = Rig.inBackground(() -> Rig.sql(report));
      var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state = 'User lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
      assertEquals("committed", result(once(10, () -> addToBoth(cell))));
      assertKeepsWritersOut(pool, "SELECT n FROM hidden.found");
      Callable<?> count = () -> addToBoth(cell) + Biller.sql(pool, "SELECT ROW_COUNT()");
      assertEquals("committed", result(once(10, count)));
    }
    result(create);
  }

  /** Ends the thread's transaction. Its pool may have read the catalog by chance just before. */
  private void assertLocksOrAborts(DataSource source, String search) {
    try {
      Biller.sql(source, search);
      assertSays("Lock wait timeout", assertThrows(SQLException.class, () -> Rig.sql(WRITE)));
    } catch (SQLException error) {
      assertEquals(Reason.CONFLICT, reason(error));
    } finally {
      manager.rollback();
    }
  }

  @Test
  public void searchInNewViewAfterUntrackedChangeOfDatabaseShowsNothing() throws Exception {
    for (var use : List.of("USE test", "EXECUTE IMMEDIATE CONCAT('US', 'E te', 'st')")) {
      manager.setTransactionTimeout(60);
      manager.begin();
      Biller.sql(own, "SELECT 1");
      var view = Rig.newCell();
      Rig.sql("CREATE VIEW test." + view + " AS " + SEARCH);
      // The pool must miss the view even if it reads the catalog just now.
      Biller.sql(own, "SET session_track_schema = OFF");
      Biller.sql(own, use);
      assertLocksOrAborts(own, "SELECT n FROM " + view);
      Rig.sql("DROP VIEW test." + view);
    }
  }

  @Test
  public void searchInViewThatIsYoungerThanTheBranchShowsNothingUnlocked() throws Exception {
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    for (var beside : List.of("1", SEARCH.replace("memos", "letters"))) {
      manager.begin();
      Biller.sql(pool, "SELECT 1");
      var view = "hidden." + Rig.newCell();
      Rig.sql("CREATE VIEW " + view + " AS " + SEARCH);
      assertLocksOrAborts(pool, "SELECT n, (" + beside + ") FROM " + view);
    }
  }

  @Test
  public void searchInTriggerThatLockHasHiddenShowsNothingUnlocked() throws Exception {
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    Rig.sql("CREATE TABLE hidden.zoo (n INT)");
    var trigger = "CREATE TRIGGER hidden.tally BEFORE INSERT ON hidden.tallies FOR EACH ROW";
    Rig.sql(trigger + " SET NEW.n = (" + SEARCH + ")");
    try (var brake = Rig.mariadb().getConnection()) {
      brake.createStatement().execute("LOCK TABLES hidden.zoo READ");
      // It has the first table's lock while it waits for the second's.
      final var drop = Rig.inBackground(() -> Rig.sql("DROP TABLE hidden.tallies, hidden.zoo"));
      var waits = "SELECT id FROM information_schema.PROCESSLIST WHERE state LIKE '%metadata lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      Rig.sql("CREATE VIEW hidden.one AS SELECT 1");
      manager.begin();
      Biller.sql(pool, "SELECT 1");
      Rig.sql("KILL QUERY " + Rig.sql(waits + " AND info LIKE 'DROP%'").get(0));
      Rig.eventually(drop::isDone);
    }
    assertLocksOrAborts(pool, "INSERT hidden.tallies " + SEARCH.replace("memos", "letters"));
  }

  /** A view that the user can read, over one that it cannot even see. */
  private void hideSearchBehindView(String search) throws SQLException {
    Rig.sql("GRANT SHOW VIEW ON hidden.* TO reader@localhost");
    Rig.sql("CREATE DATABASE cellar");
    Rig.sql("CREATE VIEW cellar.found AS " + search);
    Rig.sql("CREATE VIEW hidden.front AS SELECT n FROM cellar.found");
    var login = Rig.url().replace("/test?user=root", "/hidden?user=reader&password=x");
    own = amalgam.dataSource(Rig.newCell(), new MariaDbDataSource(login), UNCHECKED);
  }

  @Test
  public void searchThatOnlyAnotherDefinitionMayReachShowsNothingUnlocked() throws Exception {
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    hideSearchBehindView(SEARCH);
    for (var beside : List.of("1", SEARCH.replace("memos", "letters"))) {
      var search = "SELECT n, (" + beside + ") FROM front";
      manager.begin();
      assertLocksOrAborts(own, search);
      assertKeepsWritersOut(own, search);
    }
  }

  @Test
  public void hiddenSearchBesideOneThatNeverRunsKeepsWritersOut() throws Exception {
    hideSearchBehindView(SEARCH);
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    var never = SEARCH.replace("memos", "letters");
    Rig.sql("CREATE VIEW hidden.unused AS " + never);
    for (var search :
        List.of(
            "BEGIN NOT ATOMIC IF 0 THEN " + never + "; END IF; SELECT n FROM front; END",
            "SELECT n FROM front -- " + never,
            "SELECT n /*M!999999 , (" + never + ") */ FROM front",
            "SELECT n AS unused FROM front")) {
      assertKeepsWritersOut(own, search);
    }
  }

  @Test
  public void hiddenSearchAfterOneThatNeverRunsKeepsWritersOut() throws Exception {
    Rig.sql("CREATE TABLE hidden.letters LIKE hidden.memos");
    Rig.sql("CREATE VIEW hidden.found AS " + SEARCH);
    var never = "SELECT 1 -- " + SEARCH.replace("memos", "letters");
    assertKeepsWritersOut(own, never, "SELECT FOUND_ROWS(), n FROM found");
  }

  @Test
  public void searchThatCanHideNoOtherCommitsBesideStrangersTable() throws Exception {
    hideSearchBehindView("SELECT 1 n");
    Rig.sql("CREATE TABLE cellar.notes LIKE hidden.memos");
    var join = SEARCH.replace(" WHERE", ", (SELECT n FROM hidden.tallies) t WHERE");
    Rig.sql("CREATE VIEW hidden.hits AS " + join);
    for (var search : List.of("SELECT n FROM hits", "SELECT n, (" + SEARCH + ") FROM front")) {
      assertEquals(search, "committed", result(once(10, () -> Biller.sql(own, search))));
    }
  }

  @Test
  public void hiddenSearchOutsideTransactionsWaitsForAnAcknowledgedCommit() throws Exception {
    hideSearchBehindView(SEARCH);
    long back = System.nanoTime() + 3_000_000_000L;
    hooks =
        point -> {
          if (point.equals("before-commit") && System.nanoTime() < back) {
            throw new IllegalStateException("the database is away");
          }
        };
    amalgam.transact(txn -> Biller.sql(pool, "INSERT hidden.memos SET memo = 'oolong'"));
    var found = Biller.sql(own, "SELECT n FROM front");
    Rig.awaitNothingPrepared();
    assertEquals(List.of("1"), found);
  }

  @Test
  public void viewWhoseCreationWasUnderWayAtTheLastLookIsForeseen() throws Exception {
    Future<?> create;
    try (var brake = Rig.mariadb().getConnection()) {
      brake.createStatement().execute("LOCK TABLES hidden.memos WRITE");
      create = Rig.inBackground(() -> Rig.sql("CREATE VIEW hidden.found AS " + SEARCH));
      var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%metadata lock'";
      Rig.eventually(() -> !Rig.sql(waits).isEmpty());
      amalgam.transact(txn -> addToBoth(cell));
    }
    result(create);
    var search = "SELECT n FROM hidden.found";
    assertEquals("committed", result(once(10, () -> Biller.sql(pool, search))));
  }
}
