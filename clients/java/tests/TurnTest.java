import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.Reason;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import javax.sql.XADataSource;
import javax.transaction.RollbackException;
import org.junit.Test;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** One branch at a time has a PostgreSQL database, and none may keep it from all others. */
public class TurnTest extends PostgresFixture {
  @Test
  public void preparedBranchOfProgramThatIsDownIsFinishedByAnother() throws Exception {
    for (var point : List.of("after-prepare", "before-commit")) {
      Hooks away = Hooks.failing(point);
      Hooks both = at -> away.at(at.equals("before-rollback") ? point : at);
      try (var far = Rig.connect(2)) {
        var database = Hooks.around(XADataSource.class, postgres(url), both);
        var theirs = far.dataSource(Rig.newCell(), database);
        far.transactionManager().begin();
        insert(theirs);
        if (point.equals("after-prepare")) {
          assertThrows(RollbackException.class, far.transactionManager()::commit);
        } else {
          far.transactionManager().commit();
        }
      }
      assertEquals("committed", result(once(20, () -> count(books))));
    }
    assertEquals("1", count(books));
  }

  @Test
  public void branchOfProgramThatIsCutOffLosesItsTurnOnceItHasAborted() throws Exception {
    try (var relay = new Relay(url)) {
      takeTurnAndVanish(relay, 600);
      assertEquals("committed", result(once(20, () -> order(books))));
    }
    assertEquals("1 1", orders());
  }

  @Test
  public void branchThatNoOtherPoolCanEndLosesItsTurnAfterItsTime() throws Exception {
    amalgam.close();
    try (var relay = new Relay(url)) {
      takeTurnAndVanish(relay, 5);
      Rig.eventually(() -> outside("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'").isEmpty());
    }
  }

  private void takeTurnAndVanish(Relay relay, int seconds) throws Exception {
    try (var far = Rig.connect(2)) {
      var theirs = far.dataSource(cell, postgres(relay.url));
      far.transactionManager().setTransactionTimeout(seconds);
      far.transactionManager().begin();
      insert(theirs);
      relay.silenceAll();
    }
  }

  @Test
  public void cycleThroughTheTurnOfSuspendedTransactionIsBroken() throws Exception {
    var apart = new TransactionTemplate(new JtaTransactionManager(manager, manager));
    apart.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
    manager.begin();
    insert(books);
    final var other = once(20, () -> store("add") + insert(books));
    Rig.eventually(() -> waits() == 1);
    var error = assertThrows(RuntimeException.class, () -> apart.execute(it -> store("add")));
    assertEquals(Reason.DEADLOCK, reason(error));
    manager.commit();
    assertEquals("committed", result(other));
  }

  @Test
  public void transactionThatAnotherThreadHasResumedIsWaitedFor() throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
    count(books);
    var handed = manager.suspend();
    var resumed = new Semaphore(0);
    var done = new Semaphore(0);
    Callable<?> finish =
        () -> {
          manager.resume(handed);
          resumed.release();
          Rig.eventually(() -> done.tryAcquire() || waits() == 1);
          manager.commit();
          return null;
        };
    final var finished = Rig.inBackground(finish);
    resumed.acquire();
    amalgam.transact(txn -> order(books));
    done.release();
    result(finished);
  }

  @Test
  public void twoNamesThatStartAtOnceShareTheTurn() throws Exception {
    var second = amalgam.dataSource(cell, postgres(url));
    manager.begin();
    count(books);
    Callable<?> work =
        () -> {
          var helpers = new ArrayList<Future<Boolean>>();
          for (var connection : List.of(books.getConnection(), second.getConnection())) {
            var insert = connection.prepareStatement("INSERT INTO " + cell + " VALUES (1)");
            helpers.add(Rig.inBackground(insert::execute));
          }
          return result(helpers.get(0)) || result(helpers.get(1));
        };
    final var both = once(20, work);
    Rig.eventually(() -> waits() > 0);
    manager.commit();
    assertEquals("committed", result(both));
  }

  /** Open: journal/bugs/java-postgres-transactions-take-turns.md. */
  @Test
  public void expectedToFailLongTransactionHoldsUpNoWorkOnOtherTables() throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
    count(books);
    var ending = result(once(3, () -> Biller.sql(books, "INSERT INTO bills VALUES (?)", cell)));
    manager.commit();
    assertEquals("it should commit", "TIMEOUT", ending);
  }

  private static int waits() throws SQLException {
    return outside("SELECT 1 FROM pg_locks WHERE NOT granted").size();
  }

  @Test
  public void poolStartsBesideItsBranchThatWasPreparedBeforeTheServerCrashed() throws Exception {
    amalgam.close();
    try (var first = Rig.connect(0)) {
      var away = Hooks.around(XADataSource.class, postgres(url), Hooks.failing("before-commit"));
      var own = first.dataSource(cell, away);
      first.transact(txn -> insert(own));
    }
    outside("ANALYZE amalgam_branches");
    // PostgreSQL answers the death of any of its processes with a recovery.
    var writer = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'";
    var before = outside(writer).get(0);
    ProcessHandle.of(Long.parseLong(before)).orElseThrow().destroyForcibly();
    Rig.eventually(() -> !outside(writer).get(0).equals(before));
    try (var second = Rig.connect(0)) {
      var own = reopen(second, postgres(url));
      assertEquals("1", second.transact(txn -> count(own)));
    }
  }
}
