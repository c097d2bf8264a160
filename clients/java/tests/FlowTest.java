import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.AbortedException;
import amalgam.Reason;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import javax.transaction.RollbackException;
import org.junit.Test;

/** No flow may change what another has read or written. */
public class FlowTest extends Fixture {
  private static boolean run(Statement statement, String sql) {
    try {
      return statement.execute(sql);
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  @Test
  public void jobsOfOneThreadDoNotChangeWhatAnotherHasRead() throws Exception {
    var worker = Executors.newSingleThreadExecutor();
    manager.begin();
    try {
      var txn = amalgam.current();
      worker.submit(() -> txn.call(1, "inventory", "count " + cell)).get();
      var write = worker.submit(() -> txn.call(1, "inventory", "add " + cell + " 1"));
      var error = assertThrows(ExecutionException.class, write::get);
      var veto = AbortedException.behind(error).orElseThrow();
      assertEquals(Reason.VETOED, veto.reason());
      assertTrue(veto.getMessage(), veto.getMessage().contains("both use \"" + cell));
    } finally {
      manager.rollback();
      worker.shutdown();
    }
  }

  @Test
  public void eachResumptionOnAnotherThreadIsOneNewFlow() throws Exception {
    var worker = Executors.newSingleThreadExecutor();
    manager.begin();
    var txn = manager.suspend();
    Callable<String> job =
        () -> {
          manager.resume(txn);
          try {
            txn.call(1, "inventory", "count " + cell);
            return txn.call(1, "inventory", "add " + cell + " 1");
          } finally {
            manager.suspend();
          }
        };
    try {
      assertEquals("1", worker.submit(job).get());
      var error = assertThrows(ExecutionException.class, worker.submit(job)::get);
      assertEquals(Reason.VETOED, reason(error));
    } finally {
      txn.rollback();
      worker.shutdown();
    }
  }

  @Test
  public void threadThatIsLeftBetweenTwoStepsVetoesItsTransaction() throws Exception {
    for (boolean isShared : new boolean[] {true, false}) {
      manager.begin();
      var txn = amalgam.current();
      var hasBegun = new Semaphore(0);
      var mayEnd = new Semaphore(0);
      Supplier<String> half =
          () -> {
            txn.call(1, "inventory", "add " + cell + " 1");
            hasBegun.release();
            mayEnd.acquireUninterruptibly();
            return "";
          };
      Callable<String> resumed =
          () -> {
            manager.resume(txn);
            return half.get();
          };
      Rig.inBackground(isShared ? () -> txn.shared(half) : resumed);
      hasBegun.acquire();
      try {
        assertSays("is still in it", assertThrows(RollbackException.class, manager::commit));
      } finally {
        mayEnd.release();
      }
      assertEquals("0 0", Rig.both(cell));
    }
  }

  @Test
  public void databaseThatOneFlowHasReadIsClosedToAllOthers() throws Exception {
    String read = "SELECT n FROM cells WHERE name = '" + cell + "'";
    String write = "UPDATE cells SET n = 1 WHERE name = '" + cell + "'";
    manager.begin();
    var txn = amalgam.current();
    try (var connection = pool.getConnection();
        var statement = connection.createStatement()) {
      result(Rig.inBackground(() -> statement.execute(write)));
      statement.execute(read);
      result(Rig.inBackground(() -> txn.shared(() -> run(statement, write))));
      var other = Rig.inBackground(() -> statement.execute(write));
      assertSays("another flow", assertThrows(ExecutionException.class, other::get));
    }
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void threadThatSharesTheFlowMayChangeWhatItsOwnerHasRead() throws Exception {
    manager.begin();
    var txn = amalgam.current();
    addToBoth(cell);
    var add = "add " + cell + " 1";
    result(Rig.inBackground(() -> txn.shared(() -> txn.call(1, "inventory", add))));
    addToBoth(cell);
    manager.commit();
    assertEquals("2 3", Rig.both(cell));
  }
}
