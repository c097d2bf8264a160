import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Amalgam;
import amalgam.AmalgamException;
import amalgam.Reason;
import amalgam.RejectedException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import javax.transaction.InvalidTransactionException;
import javax.transaction.NotSupportedException;
import javax.transaction.RollbackException;
import javax.transaction.Status;
import javax.transaction.Synchronization;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbConnection;
import org.mariadb.jdbc.MariaDbDataSource;
import org.springframework.jdbc.core.JdbcTemplate;

/** The transaction manager and the pool, without faults. */
public class JtaTest extends Fixture {
  @Test
  public void commitReachesBothAndRollbackNeither() throws Exception {
    manager.begin();
    addToBoth(cell);
    var committed = amalgam.current().id();
    manager.commit();
    assertTrue(amalgam.resolve(committed));
    assertEquals("1 1", Rig.both(cell));
    manager.begin();
    addToBoth(cell);
    var aborted = amalgam.current().id();
    manager.rollback();
    assertFalse(amalgam.resolve(aborted));
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void markedTransactionCannotCommit() throws Exception {
    manager.begin();
    addToBoth(cell);
    manager.setRollbackOnly();
    assertEquals(Status.STATUS_MARKED_ROLLBACK, manager.getStatus());
    assertEquals(Reason.REQUESTED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals(Status.STATUS_NO_TRANSACTION, manager.getStatus());
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void mistakesAreRefusedAndTheTransactionGoesOn() throws Exception {
    assertThrows(IllegalStateException.class, manager::commit);
    manager.begin();
    var txn = amalgam.current();
    assertThrows(NotSupportedException.class, manager::begin);
    assertThrows(RejectedException.class, () -> txn.call(1, "inventory", "take " + cell + " 1"));
    assertThrows(AmalgamException.class, () -> txn.call(1, "inventory", new byte[2 << 20]));
    assertThrows(IllegalArgumentException.class, () -> txn.call(-1, "inventory", ""));
    assertThrows(SQLException.class, () -> pool.getConnection().commit());
    assertThrows(SQLException.class, () -> Biller.sql(pool, "INSERT cells VALUES (?, 0)", cell));
    addToBoth(cell);
    manager.commit();
    assertThrows(IllegalStateException.class, () -> txn.call(1, "inventory", "count x"));
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void badSetupIsExplained() throws Exception {
    var nowhere = Rig.DIRECTORY.resolve("nowhere");
    Exception error = assertThrows(AmalgamException.class, () -> Amalgam.connect(nowhere));
    assertTrue(error.getMessage(), error.getMessage().contains(nowhere.toString()));
    var taken = "pool-" + cell;
    error = assertThrows(AmalgamException.class, () -> amalgam.dataSource(taken, Rig.mariadb()));
    assertTrue(error.getMessage(), error.getMessage().contains(taken));
    Rig.sql("CREATE USER weak@localhost");
    var weak = new MariaDbDataSource(Rig.url().replace("root", "weak"));
    error = assertThrows(SQLException.class, () -> amalgam.dataSource("weak", weak));
    assertTrue(error.getMessage(), error.getMessage().contains("needs the PROCESS privilege"));
  }

  @Test
  public void synchronizationCanStillWorkAndHearsTheOutcome() throws Exception {
    var heard = new ArrayList<Integer>();
    var flush =
        new Synchronization() {
          @Override
          public void beforeCompletion() {
            new JdbcTemplate(pool).update("UPDATE cells SET n = 7 WHERE name = ?", cell);
          }

          @Override
          public void afterCompletion(int status) {
            heard.add(status);
          }
        };
    manager.begin();
    amalgam.current().registerSynchronization(flush);
    manager.commit();
    assertEquals(List.of(Status.STATUS_COMMITTED), heard);
    assertEquals("7 0", Rig.both(cell));
  }

  @Test
  public void deadlineFreesRowsOfIdleOwnerAndNoLaterStatementCommits() throws Exception {
    manager.setTransactionTimeout(2);
    manager.begin();
    var unwrapped = pool.getConnection().unwrap(MariaDbConnection.class);
    addToBoth(cell);
    Rig.add(Rig.mariadb(), cell);
    var update = "UPDATE cells SET n = 9 WHERE name = '" + cell + "'";
    assertThrows(SQLException.class, () -> unwrapped.createStatement().execute(update));
    assertEquals(Reason.TIMEOUT, reason(assertThrows(SQLException.class, () -> addToBoth(cell))));
    assertEquals(Reason.TIMEOUT, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("1 0", Rig.both(cell));
  }

  @Test
  public void transactionThatNobodyEndsIsFreedAfterItsDeadline() throws Exception {
    manager.setTransactionTimeout(2);
    manager.begin();
    addToBoth(cell);
    var forgotten = new WeakReference<>(manager.suspend());
    awaitNativeHalfFreed(forgotten.get());
    Rig.eventually(
        () -> {
          System.gc();
          return forgotten.get() == null;
        });
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void ownerThatReturnsAfterItsTransactionWasFreedCommitsNothing() throws Exception {
    manager.setTransactionTimeout(2);
    manager.begin();
    var kept = pool.getConnection().createStatement();
    addToBoth(cell);
    awaitNativeHalfFreed(amalgam.current());
    assertThrows(SQLException.class, () -> kept.execute("UPDATE cells SET n = 9"));
    assertEquals(Reason.TIMEOUT, reason(assertThrows(SQLException.class, () -> addToBoth(cell))));
    assertEquals(Reason.TIMEOUT, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("1", amalgam.transact(txn -> addToBoth(cell)));
    assertEquals("1 1", Rig.both(cell));
  }

  static void awaitNativeHalfFreed(Object transaction) throws Exception {
    var owner = transaction.getClass().getDeclaredField("owner");
    var id = Class.forName("amalgam.Native").getDeclaredMethod("id", long.class);
    owner.setAccessible(true);
    id.setAccessible(true);
    Rig.eventually(
        () -> {
          try {
            id.invoke(null, owner.get(transaction));
            return false;
          } catch (InvocationTargetException gone) {
            return gone.getCause().getMessage().contains("has ended");
          }
        });
  }

  @Test
  public void rollbackByAnotherThreadLetsNoStatementCommitAlone() throws Exception {
    manager.begin();
    addToBoth(cell);
    var other = new Thread(amalgam.current()::rollback);
    other.start();
    other.join();
    assertThrows(SQLException.class, () -> Rig.add(pool, cell));
    assertThrows(RollbackException.class, manager::commit);
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void connectionIsReusedWithNothingOfItsLastTransaction() throws Exception {
    manager.begin();
    var kept = pool.getConnection().createStatement();
    final var session = Biller.sql(pool, "SELECT CONNECTION_ID()");
    manager.commit();
    manager.begin();
    assertThrows(SQLException.class, () -> kept.execute("SELECT 1"));
    pool.getConnection().setNetworkTimeout(Runnable::run, 60_000);
    assertEquals(session, Biller.sql(pool, "SELECT CONNECTION_ID()"));
    manager.commit();
    try (var next = pool.getConnection()) {
      assertEquals(0, next.getNetworkTimeout());
    }
  }

  @Test
  public void plainSelectKeepsWritersOut() throws Exception {
    manager.begin();
    Biller.sql(pool, "SELECT n FROM cells WHERE name = ?", cell);
    var lock = "SELECT n FROM cells WHERE name = ? FOR UPDATE NOWAIT";
    assertThrows(SQLException.class, () -> Rig.sql(lock, cell));
    manager.commit();
    assertEquals(List.of("0"), Rig.sql(lock, cell));
  }

  @Test
  public void serviceIsCalledByItsName() throws Exception {
    Rig.command("service", "add", "stock", "--is", "inventory@3");
    assertEquals("5", amalgam.transact(txn -> txn.callService("stock", "add " + cell + " 5")));
    assertEquals("5", amalgam.transact(txn -> txn.call(3, "inventory", "count " + cell)));
    assertThrows(AmalgamException.class, () -> amalgam.transact(txn -> txn.callService("no", "")));
  }

  @Test
  public void labelIsShownForOneTransaction() throws Exception {
    manager.describeNext("checkout 🛒", null);
    assertTrue(amalgam.transact(txn -> Rig.command("txn", txn.id())).contains("checkout 🛒"));
    assertFalse(amalgam.transact(txn -> Rig.command("txn", txn.id())).contains("checkout"));
  }

  @Test
  public void receiptsOfOldCommitsAreDeleted() throws Exception {
    manager.begin();
    addToBoth(cell);
    var id = amalgam.current().id();
    manager.commit();
    Rig.eventually(() -> Rig.sql("SELECT 1 FROM amalgam_branches WHERE txn = ?", id).isEmpty());
  }

  @Test
  public void statusShowsTheDeadlineAndTheDaemonsAbort() throws Exception {
    for (int seconds : new int[] {1, 600}) {
      manager.setTransactionTimeout(seconds);
      manager.begin();
      if (seconds > 1) {
        addToBoth(cell);
        Rig.command("abort", amalgam.current().id());
      }
      Rig.eventually(() -> manager.getStatus() == Status.STATUS_MARKED_ROLLBACK);
      manager.rollback();
    }
  }

  @Test
  public void committedTransactionCannotBeResumed() {
    var ended = amalgam.transact(txn -> txn);
    assertThrows(InvalidTransactionException.class, () -> manager.resume(ended));
  }

  @Test
  public void synchronizationMayFlushOnAnotherThread() throws Exception {
    var flush =
        new Synchronization() {
          @Override
          public void beforeCompletion() {
            var txn = amalgam.current();
            Callable<String> work =
                () -> {
                  manager.resume(txn);
                  return addToBoth(cell);
                };
            try {
              result(Rig.inBackground(work));
            } catch (Exception error) {
              throw new IllegalStateException(error);
            }
          }

          @Override
          public void afterCompletion(int status) {}
        };
    manager.begin();
    amalgam.current().registerSynchronization(flush);
    manager.commit();
    assertEquals("1 1", Rig.both(cell));
  }

  /** Spring marks it as the exception passes. */
  @Test
  public void rejectionIsConfirmedAlthoughTheTransactionIsMarked() throws Exception {
    manager.setTransactionTimeout(2);
    Amalgam.Work<String, Exception> sale =
        txn -> {
          if (store("count").equals("0")) {
            assertEquals("committed", result(once(20, () -> store("add"))));
            txn.setRollbackOnly();
            throw new IllegalStateException("out of stock");
          }
          return "sold";
        };
    assertEquals("sold", amalgam.transact(sale));
  }
}
