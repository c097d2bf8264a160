import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertTrue;

import amalgam.Amalgam;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;

/** Cycles through MariaDB's rows and a store's keys, among owners on two hosts. */
public class DeadlockTest extends Fixture {
  private static final String READ = "SELECT n FROM cells WHERE name = ?";
  private static final String WRITE = "UPDATE cells SET n = n + 1 WHERE name = ?";

  private final Amalgam far = Rig.connect(2);
  private final List<Future<String>> members = new ArrayList<>();
  private final CountDownLatch go = new CountDownLatch(1);
  private DataSource farPool;

  @Before
  public void openFar() throws Exception {
    farPool = far.dataSource("far-" + cell, Rig.mariadb());
  }

  @After
  public void closeFar() {
    far.close();
  }

  private Callable<?> row(Amalgam owner, String statement, String name) {
    return () -> Biller.sql(owner == far ? farPool : pool, statement, name);
  }

  private Callable<?> key(Amalgam owner) {
    return () -> owner.current().call(1, "inventory", "add " + cell + " 1");
  }

  /** Takes the first lock now, and asks for the second in outcomes(). The last is the youngest. */
  private void member(Amalgam owner, Callable<?> first, Callable<?> second) throws Exception {
    var holds = new Semaphore(0);
    Callable<String> run =
        () -> {
          owner.transactionManager().begin();
          try {
            first.call();
            holds.release();
            go.await();
            second.call();
          } catch (Exception error) {
            holds.release();
            owner.transactionManager().rollback();
            return reason(error).name();
          }
          owner.transactionManager().commit();
          return "committed";
        };
    members.add(Rig.inBackground(run));
    holds.acquire();
  }

  private String outcomes() throws Exception {
    go.countDown();
    var outcomes = new ArrayList<String>();
    for (var member : members) {
      outcomes.add(member.get());
    }
    return String.join(" ", outcomes);
  }

  private void assertBrokenInTime(String expected) throws Exception {
    long start = System.nanoTime();
    go.countDown();
    members.get(members.size() - 1).get();
    double seconds = (System.nanoTime() - start) / 1e9;
    assertEquals(expected, outcomes());
    assertTrue("it took " + seconds + " s", seconds < 3);
  }

  @Test
  public void victimThatWaitsInMariaDbHearsDeadlock() throws Exception {
    member(amalgam, row(amalgam, WRITE, cell), key(amalgam));
    member(amalgam, key(amalgam), row(amalgam, WRITE, cell));
    assertBrokenInTime("committed DEADLOCK");
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void victimOnAnotherHostThatWaitsInTheStoreHearsDeadlock() throws Exception {
    member(amalgam, key(amalgam), row(amalgam, WRITE, cell));
    member(far, row(far, WRITE, cell), key(far));
    assertBrokenInTime("committed DEADLOCK");
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void cycleThroughReadLocksIsBrokenWhileTwoHostsLookAtOnce() throws Exception {
    var other = Rig.newCell();
    member(amalgam, key(amalgam), row(amalgam, WRITE, cell));
    member(far, row(far, READ, cell), row(far, WRITE, other));
    member(amalgam, row(amalgam, READ, other), key(amalgam));
    assertBrokenInTime("committed committed DEADLOCK");
  }

  @Test
  public void cycleWithinMariaDbIsReportedAsDeadlock() throws Exception {
    var other = Rig.newCell();
    member(amalgam, row(amalgam, WRITE, cell), row(amalgam, WRITE, other));
    member(far, row(far, WRITE, other), row(far, WRITE, cell));
    assertTrue(List.of("committed DEADLOCK", "DEADLOCK committed").contains(outcomes()));
  }

  @Test
  public void longChainWithoutCycleLosesNobody() throws Exception {
    member(far, row(far, WRITE, cell), () -> Biller.sql(farPool, "DO SLEEP(2)"));
    member(amalgam, key(amalgam), row(amalgam, WRITE, cell));
    member(far, () -> null, key(far));
    assertEquals("committed committed committed", outcomes());
  }

  /** InnoDB's cache shows a wait for as long as somebody keeps reading it. */
  @Test
  public void waitThatOnlyTheStaleCacheShowsKillsNobody() throws Exception {
    var waits = "SELECT COUNT(*) FROM information_schema.INNODB_LOCK_WAITS";
    var gaveUp = new CountDownLatch(1);
    Callable<?> waitAndGiveUp =
        () -> {
          try {
            return Biller.sql(pool, READ + " FOR UPDATE WAIT 2", cell);
          } catch (SQLException expected) {
            gaveUp.countDown();
            return Biller.sql(pool, "DO SLEEP(2)");
          }
        };
    member(amalgam, key(amalgam), waitAndGiveUp);
    Callable<?> closeFalseCycle =
        () -> {
          gaveUp.await();
          return key(far).call();
        };
    member(far, row(far, WRITE, cell), closeFalseCycle);
    go.countDown();
    Thread.sleep(1000);
    try (var monitor = Rig.mariadb().getConnection()) {
      while (!members.get(0).isDone()) {
        monitor.createStatement().execute(waits);
        Thread.sleep(5);
      }
    }
    assertEquals("committed committed", outcomes());
  }

  @Test
  public void transactRunsTheVictimAgain() throws Exception {
    var runs = new AtomicInteger();
    member(far, row(far, WRITE, cell), key(far));
    amalgam.transact(
        txn -> {
          runs.incrementAndGet();
          key(amalgam).call();
          go.countDown();
          return row(amalgam, WRITE, cell).call();
        });
    assertEquals("committed", outcomes());
    assertEquals(2, runs.get());
    assertEquals("2 2", Rig.both(cell));
  }
}
