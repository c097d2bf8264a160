import static org.junit.Assert.assertEquals;

import java.sql.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** Cycles through a lock whose holder the database's own list of waits does not name. */
public class UnseenWaitTest extends PostgresFixture {
  /** Begins this thread's transaction, which outlasts the other member. */
  private void beginOlder() throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
  }

  /** The younger member takes a key and then waits, and this thread asks for that key. */
  private String endOfCycle(Callable<?> wait, Callable<Boolean> isWaiting) throws Exception {
    Future<String> younger = once(20, () -> store("add") + wait.call());
    try {
      Rig.eventually(() -> younger.isDone() || isWaiting.call());
      store("add");
    } finally {
      manager.rollback();
    }
    return result(younger);
  }

  private static Callable<Boolean> rowWaits(int count) {
    var waits = "SELECT variable_value FROM information_schema.GLOBAL_STATUS";
    var name = " WHERE variable_name = 'INNODB_ROW_LOCK_CURRENT_WAITS'";
    return () -> Rig.sql(waits + name).contains("" + count);
  }

  @Test
  public void cycleThroughPoolWithAnotherDefaultDatabaseIsBroken() throws Exception {
    var other = amalgam.dataSource(cell, ReceiptTest.newDatabase(cell));
    var update = "UPDATE test.cells SET n = n + 1 WHERE name = ?";
    beginOlder();
    Biller.sql(other, update, cell);
    assertEquals("DEADLOCK", endOfCycle(() -> Biller.sql(pool, update, cell), rowWaits(1)));
  }

  @Test
  public void cycleThroughPoolWhoseReceiptsTheUserCannotReadIsBroken() throws Exception {
    final var other = amalgam.dataSource(cell, ReceiptTest.newDatabase(cell));
    Rig.sql("GRANT PROCESS ON *.* TO modest@localhost IDENTIFIED BY 'x'");
    Rig.sql("GRANT ALL ON test.* TO modest@localhost");
    var login = new MariaDbDataSource(Rig.url().replace("root", "modest&password=x"));
    var modest = amalgam.dataSource(Rig.newCell(), login);
    var update = "UPDATE test.cells SET n = n + 1 WHERE name = ?";
    beginOlder();
    Biller.sql(other, update, cell);
    assertEquals("DEADLOCK", endOfCycle(() -> Biller.sql(modest, update, cell), rowWaits(1)));
  }

  @Test
  public void cycleThroughOutsideReaderIsBroken() throws Exception {
    assertEquals("DEADLOCK", cycleThroughOutsideReader());
  }

  /** Open: journal/bugs/java-waits-that-mariadb-hides.md. */
  @Test
  public void expectedToFailCycleThroughOneOfTwoOutsideReadersIsCalledDeadlock() throws Exception {
    try (var bystander = Rig.mariadb().getConnection()) {
      bystander.setAutoCommit(false);
      bystander.createStatement().execute("SELECT n FROM cells LOCK IN SHARE MODE");
      assertEquals("the right answer is DEADLOCK", "CONFLICT", cycleThroughOutsideReader());
    }
  }

  private String cycleThroughOutsideReader() throws Exception {
    Rig.sql("CREATE TABLE " + cell + " (PRIMARY KEY (seq)) SELECT seq, 0 n FROM seq_1_to_2");
    var update = "UPDATE " + cell + " SET n = n + 1 WHERE seq = ?";
    beginOlder();
    Biller.sql(pool, update, 2);
    var reader = Rig.inBackground(() -> Rig.sql("SELECT n FROM " + cell + " LOCK IN SHARE MODE"));
    Rig.awaitRowWaits(1);
    var ending = endOfCycle(() -> Biller.sql(pool, update, 1), rowWaits(2));
    result(reader);
    return ending;
  }

  @Test
  public void cycleThroughSecondSharerOfRowIsBroken() throws Exception {
    assertEquals("DEADLOCK", cycleThroughSecondSharer("SELECT 1"));
  }

  /** Open: journal/bugs/java-waits-that-mariadb-hides.md. */
  @Test
  public void expectedToFailCycleOfWriterThatSharesTheRowIsCalledDeadlock() throws Exception {
    var ending = cycleThroughSecondSharer("SELECT n FROM " + cell + " FOR SHARE");
    assertEquals("the right answer is DEADLOCK", "CONFLICT", ending);
  }

  private String cycleThroughSecondSharer(String beforeWrite) throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    var share = "SELECT n FROM " + cell + " FOR SHARE";
    insert(weak);
    try (var first = postgres(url).getConnection()) {
      first.setAutoCommit(false);
      first.createStatement().execute(share);
      beginOlder();
      Biller.sql(weak, share);
      return endOfCycle(
          () -> Biller.sql(weak, beforeWrite + "; DELETE FROM " + cell),
          () -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    }
  }

  @Test
  public void sharerOfAnotherRowOrOfTheKeyAloneIsNotWaitedFor() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    outside("INSERT INTO " + cell + " VALUES (1), (2)");
    var lock = "SELECT n FROM " + cell + " WHERE n = %d FOR %s";
    try (var first = postgres(url).getConnection()) {
      first.setAutoCommit(false);
      first.createStatement().execute(lock.formatted(1, "SHARE"));
      beginOlder();
      Biller.sql(weak, lock.formatted(1, "KEY SHARE") + ";" + lock.formatted(2, "SHARE"));
      var update = "UPDATE " + cell + " SET n = 3 WHERE n = 1";
      final var younger = once(60, () -> store("add") + Biller.sql(weak, update));
      Rig.eventually(() -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      // A false cycle, or a false guess, would have been acted on by then.
      var isOld = "SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '3 s'";
      Rig.inBackground(
          () -> {
            Rig.eventually(() -> younger.isDone() || !outside(isOld).isEmpty());
            return first.createStatement().execute("ROLLBACK");
          });
      store("add");
      manager.rollback();
      assertEquals("committed", result(younger));
    }
  }
}
