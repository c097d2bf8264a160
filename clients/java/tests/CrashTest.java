import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Reason;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import javax.transaction.RollbackException;
import org.junit.Test;

/** Kills of the JVM, MariaDB and the daemons. */
public class CrashTest extends Fixture {
  private static final int ROUNDS = Integer.getInteger("kill.rounds", 1);

  private void haltAndRecover(String point) throws Exception {
    assertEquals(9, Rig.biller(0, cell, "halt", point).waitFor());
    amalgam.dataSource(cell, Rig.mariadb());
    Rig.awaitNothingPrepared();
  }

  @Test
  public void branchPreparedWithoutVoteIsRolledBack() throws Exception {
    haltAndRecover("after-prepare");
    assertEquals("0 0", Rig.both(cell));
  }

  /** Open: journal/bugs/java-dead-program-keeps-its-rows.md. */
  @Test
  public void expectedToFailRowsOfProgramThatIsDownAreFreed() throws Exception {
    assertEquals(9, Rig.biller(0, cell, "halt", "before-commit").waitFor());
    var ending = result(once(6, () -> addToBoth(cell)));
    amalgam.dataSource(cell, Rig.mariadb());
    assertEquals("it should commit", "TIMEOUT", ending);
  }

  @Test
  public void commitThatWasAppliedStays() throws Exception {
    haltAndRecover("after-commit");
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void commitIsFinishedAfterEverythingRestartsAndOnlyUnderItsOwnName() throws Exception {
    assertEquals(9, Rig.biller(0, cell, "halt", "before-commit").waitFor());
    Rig.killDatabase();
    Rig.killDaemon(0);
    Rig.startDatabase();
    Rig.startDaemon(0);
    var sweeps = new Semaphore(0);
    hooks = point -> sweeps.release(point.equals("after-recover") ? 1 : 0);
    sweeps.acquire(2);
    assertEquals(1, Rig.sql("XA RECOVER").size());
    amalgam.dataSource(cell, Rig.mariadb());
    Rig.awaitNothingPrepared();
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void commitStandsIfMariaDbDiesAfterItsVote() throws Exception {
    manager.begin();
    addToBoth(cell);
    onceAt("before-commit", point -> Rig.killDatabase());
    manager.commit();
    Rig.startDatabase();
    var read = "SELECT n FROM cells WHERE name = ?";
    assertEquals(List.of("1"), amalgam.transact(txn -> Biller.sql(pool, read, cell)));
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void transactionAbortsIfMariaDbDiesBeforeItsVote() throws Exception {
    manager.begin();
    addToBoth(cell);
    onceAt("before-prepare", point -> Rig.killDatabase());
    var error = assertThrows(RollbackException.class, manager::commit);
    Rig.startDatabase();
    assertEquals(Reason.FAILURE, reason(error));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void ownerFindsOutTheOutcomeIfItsDaemonDiesInTheCommit() throws Exception {
    var restart = new FutureTask<>(() -> Rig.startDaemon(0));
    manager.begin();
    addToBoth(cell);
    final var id = amalgam.current().id();
    onceAt(
        "after-prepare",
        point -> {
          Rig.killDaemon(0);
          new Thread(restart).start();
        });
    var error = assertThrows(RollbackException.class, manager::commit);
    var why = "aborted (failure): the host failed while it committed %s, which has had no effect";
    assertEquals(why.formatted(id), error.getMessage());
    restart.get();
    assertEquals("0 0", Rig.both(cell));
    assertEquals("1", amalgam.transact(txn -> addToBoth(cell)));
  }

  @Test
  public void deadlineFreesRowsWhileTheDaemonStandsStill() throws Exception {
    manager.setTransactionTimeout(2);
    manager.begin();
    addToBoth(cell);
    Rig.signalDaemon(0, "STOP");
    try {
      Rig.add(Rig.mariadb(), cell);
    } finally {
      Rig.signalDaemon(0, "CONT");
    }
    assertThrows(RollbackException.class, manager::commit);
    assertEquals("1", amalgam.transact(txn -> addToBoth(cell)));
    assertEquals("2 1", Rig.both(cell));
  }

  @Test
  public void booksBalanceUnderLoadWhileEverythingIsKilled() throws Exception {
    Rig.sql("CREATE TABLE invoices (txn VARCHAR(64) PRIMARY KEY)");
    for (int account = 0; account < Biller.ACCOUNTS; account++) {
      Rig.sql("INSERT INTO cells VALUES (?, 0)", "account" + account);
    }
    Process[] billers = {startBiller(0), startBiller(1)};
    for (int round = 0; round < ROUNDS; round++) {
      for (int host = 0; host < Rig.HOSTS; host++) {
        awaitProgress();
        billers[host % 2].destroyForcibly().waitFor();
        billers[host % 2] = startBiller(host % 2);
        awaitProgress();
        Rig.killDaemon(host);
        if (host % 3 == round % 3) {
          Rig.killDatabase();
          Rig.startDatabase();
        }
        Rig.startDaemon(host);
      }
    }
    awaitProgress();
    for (var biller : billers) {
      biller.destroyForcibly().waitFor();
    }
    try (var second = Rig.connect(1)) {
      amalgam.dataSource("load0", Rig.mariadb());
      second.dataSource("load1", Rig.mariadb());
      Rig.awaitNothingPrepared();
    }
    checkBooks();
  }

  private void checkBooks() throws Exception {
    var invoices = new HashSet<>(Rig.sql("SELECT txn FROM invoices"));
    var lines = history(0);
    lines.addAll(history(1));
    for (var line : lines) {
      var words = line.split(" ");
      boolean isBilled = invoices.contains(words[1]);
      if (words[0].equals("unknown")) {
        assertEquals(line, amalgam.resolve(words[1]), isBilled);
      } else if (words[0].equals("aborted")) {
        assertFalse(line, isBilled);
      } else {
        assertEquals(line, words[0].equals("committed"), isBilled);
        assertEquals("a mix: " + line, words[2], words[3]);
      }
    }
    long total = 0;
    for (int account = 0; account < Biller.ACCOUNTS; account++) {
      var both = Rig.both("account" + account).split(" ");
      assertEquals(both[0], both[1]);
      total += Long.parseLong(both[0]);
    }
    assertEquals(invoices.size(), total);
    assertTrue(lines.stream().anyMatch(line -> line.startsWith("aborted")));
  }

  private static Process startBiller(int host) throws Exception {
    return Rig.biller(host, "load" + host, "load");
  }

  private static List<String> history(int host) throws Exception {
    return new ArrayList<>(Files.readAllLines(Rig.DIRECTORY.resolve("load" + host + ".log")));
  }

  private static long commits(int host) throws Exception {
    return history(host).stream().filter(line -> line.startsWith("committed")).count();
  }

  private static void awaitProgress() throws Exception {
    long[] before = {commits(0), commits(1)};
    Rig.eventually(() -> commits(0) > before[0] + 20 && commits(1) > before[1] + 20);
  }

  private void onceAt(String wanted, Hooks action) {
    hooks =
        point -> {
          if (point.equals(wanted)) {
            hooks = any -> {};
            action.at(point);
          }
        };
  }
}
