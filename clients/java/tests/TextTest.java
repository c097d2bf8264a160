import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.Amalgam;
import amalgam.Reason;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import javax.sql.DataSource;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** No spelling of a statement, and no setting of its session, takes it past the pool's checks. */
public class TextTest extends PostgresFixture {
  /** Gives the ending of a transaction that sends this text as it is. */
  private String endingOf(DataSource source, String first, String script) throws Exception {
    Callable<?> work =
        () -> {
          var statement = source.getConnection().createStatement();
          statement.execute(first);
          return statement.execute(script);
        };
    return result(once(20, work));
  }

  @Test
  public void noSpellingHidesTheEndOfTheTransaction() throws Exception {
    var simple = amalgam.dataSource(cell, postgres(url + "&preferQueryMode=simple"));
    for (var source : List.of(books, simple)) {
      for (var end :
          List.of(
              "-- again\rROLLBACK",
              "/*".repeat(12) + "'" + "*/".repeat(12) + " ROLLBACK",
              "SELECT $é$'$é$; ROLLBACK",
              "SELECT 1 AS é$$; ROLLBACK",
              "SELECT begin atomic FROM (SELECT 1 AS begin) t; ABORT; END",
              "{oj ROLLBACK}",
              "ROLL{oj BACK}",
              "PREPARE TRANSACTION 'out'")) {
        var write = "; BEGIN READ WRITE; INSERT INTO " + cell + " VALUES (1); COMMIT -- '$$";
        assertEquals(end, "VETOED", endingOf(source, "SELECT 1", end + write));
        assertEquals(end, "VETOED", endingOf(source, "SELECT 1", end));
      }
    }
    assertEquals("0", count(books));
  }

  @Test
  public void backslashIsReadAsTheSessionReadsIt() throws Exception {
    assertEquals("committed", endingOf(books, "SELECT 1", "SELECT 'C:\\', '; commit'"));
    var script = "SELECT '\\''; ROLLBACK; BEGIN READ WRITE; INSERT INTO @ SELECT 1; END -- '";
    var off = "SET standard_conforming_strings = off";
    assertEquals("VETOED", endingOf(books, off, script.replace("@", cell)));
    assertEquals("0", count(books));
  }

  @Test
  public void openQuoteHidesNoStatementOfBatch() throws Exception {
    var simple = amalgam.dataSource(cell, postgres(url + "&preferQueryMode=simple"));
    Callable<?> work =
        () -> {
          var statement = simple.getConnection().createStatement();
          statement.setEscapeProcessing(false);
          statement.addBatch("SELECT \"");
          statement.addBatch("ROLLBACK; BEGIN READ WRITE; INSERT INTO " + cell + " SELECT 1; END");
          statement.addBatch("SELECT \"");
          return statement.executeBatch();
        };
    assertEquals("VETOED", result(once(20, work)));
    assertEquals("0", count(books));
  }

  @Test
  public void wordsThatEndNothingAreLeftAlone() throws Exception {
    for (var script :
        List.of(
            "SAVEPOINT a; ROLLBACK /* all */ WORK TO a",
            "SELECT '🛒; commit', $a$; end$a$ -- ; abort",
            "PREPARE transaction AS SELECT 1",
            "DO $$BEGIN PERFORM 1; END$$",
            "CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 1; END")) {
      assertEquals(script, "committed", endingOf(books, "SELECT 1", script));
    }
  }

  @Test
  public void levelBelowThePoolsIsRefusedAndTheTransactionKeepsItsOwn() throws Exception {
    for (var source : List.of(pool, books)) {
      manager.begin();
      var connection = source.getConnection();
      int weaker = Connection.TRANSACTION_REPEATABLE_READ;
      var error =
          assertThrows(SQLException.class, () -> connection.setTransactionIsolation(weaker));
      assertSays("dataSource", error);
      assertEquals(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
      Biller.sql(source, "SELECT 1");
      manager.commit();
    }
    for (var ask :
        List.of(
            "SET TRANSACTION READ ONLY, ISOLATION LEVEL READ /**/ COMMITTED",
            "-- weaker\rBEGIN ISOLATION LEVEL REPEATABLE READ",
            "SET LOCAL \"transaction_isolation\" TO E'read\\x20committed'")) {
      manager.begin();
      assertSays("dataSource", assertThrows(SQLException.class, () -> Biller.sql(books, ask)));
      assertEquals(List.of("serializable"), Biller.sql(books, "SHOW transaction_isolation"));
      manager.commit();
    }
  }

  @Test
  public void transactionThatHasResetItsLevelDoesNotCommit() throws Exception {
    var reset = "SELECT set_config('transaction_isolation', NULL, true)";
    Amalgam.Work<?, SQLException> work = txn -> insert(books) + "" + Biller.sql(books, reset);
    assertThrows(Exception.class, () -> amalgam.transact(work));
    assertEquals("0", count(books));
  }

  @Test
  public void searchIsRefusedIfItsSessionCannotSpellTheTable() throws Exception {
    Rig.sql("CREATE TABLE 茶 (note TEXT, FULLTEXT (note))");
    manager.begin();
    try {
      Biller.sql(pool, "SET character_set_results = latin1");
      var search = "SELECT COUNT(*) FROM 茶 WHERE MATCH (note) AGAINST ('oolong')";
      assertSays("utf8mb4", assertThrows(SQLException.class, () -> Biller.sql(pool, search)));
    } finally {
      manager.rollback();
      Rig.sql("DROP TABLE 茶");
    }
  }

  @Test
  public void sessionOfMariaDbKeepsItsLevelWhateverItsSettings() throws Exception {
    for (var setting :
        List.of(
            "sql_select_limit=1",
            "sql_mode=HIGH_NOT_PRECEDENCE",
            "sql_mode=EMPTY_STRING_IS_NULL",
            "sql_mode=ORACLE",
            "sql_mode=NO_BACKSLASH_ESCAPES",
            "max_join_size=100")) {
      var source = new MariaDbDataSource(Rig.url() + "&sessionVariables=" + setting);
      var own = amalgam.dataSource(Rig.newCell(), source);
      var state = "SELECT CONCAT(@@tx_isolation, @@" + setting.split("=")[0] + ", ?)";
      Callable<?> read = () -> amalgam.transact(txn -> Biller.sql(own, state, "\\'"));
      var fresh = read.call();
      Callable<?> number = () -> amalgam.transact(txn -> Biller.sql(own, "SELECT CONNECTION_ID()"));
      Rig.eventually(() -> number.call().equals(number.call()));
      assertEquals(setting, fresh, read.call());
    }
  }

  @Test
  public void searchLocksItsTableWhateverItsSettingsAndSpelling() throws Exception {
    Rig.sql("CREATE TABLE a_notes (note TEXT, FULLTEXT (note))");
    Rig.sql("CREATE TABLE notes (note TEXT, FULLTEXT (note))");
    var search = "SELECT COUNT(*) FROM notes WHERE MATCH (note) %s ('oolong') LIMIT 1";
    var write = "SET STATEMENT innodb_lock_wait_timeout = 0 FOR INSERT notes SET note = 'oolong'";
    for (var way :
        List.of(
            List.of("SET sql_select_limit = 0", "AGAINST"),
            List.of("SET sql_select_limit = 1", "AGAINST"),
            List.of("DO 1", "/*!50000AGAINST*/"))) {
      manager.begin();
      Biller.sql(pool, way.get(0));
      assertEquals(List.of("0"), Biller.sql(pool, search.formatted(way.get(1))));
      assertSays("Lock wait timeout", assertThrows(SQLException.class, () -> Rig.sql(write)));
      manager.commit();
    }
  }

  @Test
  public void everyReadOutsideTransactionsSeesAnAcknowledgedCommit() throws Exception {
    var find = "SELECT n FROM cells WHERE name = '" + cell + "'";
    Rig.sql("CREATE FUNCTION tally() RETURNS INT RETURN (" + find + ")");
    var refusals = new Semaphore(0);
    hooks =
        point -> {
          if (point.equals("before-commit")) {
            refusals.release();
            throw new IllegalStateException("the database is away");
          }
        };
    amalgam.transact(txn -> addToBoth(cell));
    var weaken = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED";
    final var reads =
        List.of(
            Rig.inBackground(() -> readAfter("DO 1", "/*!50000" + find + "*/")),
            Rig.inBackground(() -> readAfter("DO 1", "/* all */ VALUES (tally())")),
            Rig.inBackground(() -> readAfter(weaken, find)));
    refusals.drainPermits();
    refusals.acquire(3);
    hooks = point -> {};
    for (var read : reads) {
      assertEquals("1", result(read));
    }
  }

  private String readAfter(String first, String query) throws SQLException {
    try (var connection = pool.getConnection()) {
      connection.createStatement().execute(first);
      var rows = connection.createStatement().executeQuery(query);
      rows.next();
      return rows.getString(1);
    }
  }

  @Test
  public void outerTransactionIsVetoedHoweverItsInnerOneChangesWhatItRead() throws Exception {
    final var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    outside("CREATE TYPE mood AS ENUM ('old'); CREATE TABLE heir AS SELECT 1 n");
    var rate = "CREATE OR REPLACE FUNCTION rate() RETURNS int RETURN ";
    outside(rate + 1);
    assertVetoedBy(weak, "SET quote_all_identifiers = on; INSERT INTO " + cell + " VALUES (1)");
    assertVetoedBy(books, "ALTER TABLE heir INHERIT " + cell);
    assertVetoedBy(books, "ALTER TYPE mood RENAME VALUE 'old' TO 'new'");
    assertVetoedBy(books, rate + 2);
  }

  private void assertVetoedBy(DataSource inner, String change) throws Exception {
    var read = "SELECT rate(), enum_first(null::mood), count(*) FROM " + cell;
    manager.begin();
    Biller.sql(books, read);
    var outer = manager.suspend();
    amalgam.transact(txn -> Biller.sql(inner, change));
    manager.resume(outer);
    var error = assertThrows(change, Exception.class, () -> amalgam.current().confirm());
    assertEquals(Reason.VETOED, reason(error));
    manager.rollback();
  }

  @Test
  public void tableThatThePoolReplacesIsToldFromOneThatAnotherSessionReplaces() throws Exception {
    var write = "SET quote_all_identifiers = on; INSERT INTO " + cell + " VALUES (1)";
    var replace = "DROP /* all */ TABLE @; CREATE -- anew\rTABLE @ (n INT)".replace("@", cell);
    amalgam.transact(txn -> Biller.sql(books, write));
    Biller.sql(books, replace);
    amalgam.transact(txn -> Biller.sql(books, write));
    try (var connection = books.getConnection()) {
      outside(replace);
      connection.createStatement().execute("SELECT 1 -- DROP TABLE " + cell);
    }
    try {
      assertSays("has replaced", assertThrows(SQLException.class, () -> count(books)));
    } finally {
      outside("DROP TABLE " + cell);
    }
  }
}
