import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.OutcomeUnknownException;
import amalgam.Reason;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.transaction.RollbackException;
import javax.transaction.Status;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** "Committed" means that all happened once, and "aborted" that nothing did. */
public class OutcomeTest extends Fixture {
  private final AtomicInteger tries = new AtomicInteger();

  @Test
  public void workThatAnOperatorHasAbortedIsNotRetriedAfterItsDeadline() throws Exception {
    manager.setTransactionTimeout(10);
    Amalgam.Work<?, Exception> work =
        txn -> {
          addToBoth(cell);
          if (tries.incrementAndGet() == 1) {
            var socket = "AMALGAM_SOCKET=" + Rig.socket(0);
            var abort = Rig.spawn("abort", "env", socket, Rig.BINARY, "abort", txn.id());
            assertEquals(0, abort.waitFor());
            JtaTest.awaitNativeHalfFreed(txn);
          }
          return addToBoth(cell);
        };
    var error = assertThrows(Exception.class, () -> amalgam.transact(work));
    assertEquals(Reason.VETOED, reason(error));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void savedReceiptNamesNoCommitOfOtherCalls() throws Exception {
    String[] receipts =
        amalgam.transact(
            txn -> {
              txn.call(1, "inventory", "add " + cell + " 1");
              String ofFewerCalls = txn.receipt();
              addToBoth(cell);
              return new String[] {txn.receipt(), ofFewerCalls};
            });
    assertTrue(amalgam.resolve(receipts[0]));
    assertThrows(OutcomeUnknownException.class, () -> amalgam.resolve(receipts[1]));
  }

  @Test
  public void workThatCommitsByItselfIsNeitherCalledAbortedNorRepeated() throws Exception {
    manager.begin();
    var mishap = assertThrows(AbortedException.class, this::loseSession);
    manager.rollback();
    Amalgam.Work<?, Exception> work =
        txn -> {
          addToBoth(cell);
          txn.commit();
          throw mishap;
        };
    var error = assertThrows(IllegalStateException.class, () -> amalgam.transact(work));
    assertTrue(AbortedException.behind(error).isEmpty());
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void workWithLocalDatabaseCommitsAtAnotherBirthHost() throws Exception {
    try (var edge = Amalgam.connect(Rig.socket(0), 2)) {
      var database = edge.dataSource("edge-" + cell, Rig.mariadb());
      String id =
          edge.transact(
              txn -> {
                Rig.add(database, cell);
                txn.call(1, "inventory", "add " + cell + " 1");
                return txn.id();
              });
      assertTrue(id, id.startsWith("2."));
      assertEquals("1 1", Rig.both(cell));
    }
  }

  private void loseSession() throws Exception {
    Rig.killSession(pool);
    amalgam.current().confirm();
  }

  @Test
  public void callThatIsRejectedAfterTheCommitWasAskedForVetoesIt() throws Exception {
    manager.setTransactionTimeout(60);
    manager.begin();
    store("add");
    final var holder = manager.suspend();
    manager.begin();
    Rig.add(pool, cell);
    var txn = amalgam.current();
    var take = Rig.inBackground(() -> txn.call(1, "inventory", "take " + cell + " 5"));
    Rig.eventually(() -> Rig.command("waits").contains(txn.id()));
    Rig.inBackground(
        () -> {
          Rig.eventually(() -> txn.getStatus() != Status.STATUS_ACTIVE);
          holder.rollback();
          return null;
        });
    hooks =
        point -> {
          if (point.equals("before-end")) {
            assertThrows(ExecutionException.class, () -> result(take));
          }
        };
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void statementThatFailsAfterTheCommitWasAskedForAbortsIt() throws Exception {
    final var second = amalgam.dataSource(cell, Rig.mariadb());
    var insert = "INSERT cells VALUES ('new " + cell + "', 0)";
    try (var rival = Rig.mariadb().getConnection()) {
      rival.setAutoCommit(false);
      rival.createStatement().execute(insert);
      manager.begin();
      addToBoth(cell);
      var late = second.getConnection().createStatement();
      var duplicate = Rig.inBackground(() -> late.execute(insert));
      Rig.awaitRowWaits(1);
      hooks =
          point -> {
            if (point.equals("before-end")) {
              rival.commit();
              assertThrows(ExecutionException.class, () -> result(duplicate));
            }
          };
      assertThrows(RollbackException.class, manager::commit);
    }
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void driverThatWouldReplayItsBranchIsRefused() {
    var database = new MariaDbDataSource(Rig.url() + "&transactionReplay=true");
    var refusal = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, database));
    assertSays("transactionReplay", refusal);
  }
}
