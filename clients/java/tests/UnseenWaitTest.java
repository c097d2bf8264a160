import static org.junit.Assert.assertEquals;

import java.sql.Connection;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.junit.Test;

/** Cycles that last until a deadline. Open: journal/bugs/java-pool-misses-rare-waits.md. */
public class UnseenWaitTest extends PostgresFixture {
  /** Begins this thread's transaction, which outlasts the other member. */
  private void beginOlder() throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
  }

  /** The younger member takes a key and then waits, and this thread asks for that key. */
  private void assertCycleLasts(Callable<?> wait, Callable<Boolean> isWaiting) throws Exception {
    Future<String> younger = once(8, () -> store("add") + wait.call());
    try {
      Rig.eventually(isWaiting);
      store("add");
    } finally {
      manager.rollback();
    }
    assertEquals("the right answer is DEADLOCK", "TIMEOUT", result(younger));
  }

  private static Callable<Boolean> rowWaits(int count) {
    var waits = "SELECT variable_value FROM information_schema.GLOBAL_STATUS";
    var name = " WHERE variable_name = 'INNODB_ROW_LOCK_CURRENT_WAITS'";
    return () -> Rig.sql(waits + name).contains("" + count);
  }

  @Test
  public void expectedToFailCycleThroughPoolWithAnotherDefaultDatabaseIsBroken() throws Exception {
    var other = amalgam.dataSource(cell, ReceiptTest.newDatabase(cell));
    var update = "UPDATE test.cells SET n = n + 1 WHERE name = ?";
    beginOlder();
    Biller.sql(other, update, cell);
    assertCycleLasts(() -> Biller.sql(pool, update, cell), rowWaits(1));
  }

  @Test
  public void expectedToFailCycleThroughOutsideReaderIsBroken() throws Exception {
    Rig.sql("CREATE TABLE " + cell + " (PRIMARY KEY (seq)) SELECT seq, 0 n FROM seq_1_to_2");
    var update = "UPDATE " + cell + " SET n = n + 1 WHERE seq = ?";
    beginOlder();
    Biller.sql(pool, update, 2);
    var reader = Rig.inBackground(() -> Rig.sql("SELECT n FROM " + cell + " LOCK IN SHARE MODE"));
    Rig.awaitRowWaits(1);
    assertCycleLasts(() -> Biller.sql(pool, update, 1), rowWaits(2));
    result(reader);
  }

  @Test
  public void expectedToFailCycleThroughSecondSharerOfRowIsBroken() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    var share = "SELECT n FROM " + cell + " FOR SHARE";
    insert(weak);
    try (var first = postgres(url).getConnection()) {
      first.setAutoCommit(false);
      first.createStatement().execute(share);
      beginOlder();
      Biller.sql(weak, share);
      assertCycleLasts(
          () -> Biller.sql(weak, "DELETE FROM " + cell),
          () -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    }
  }
}
