import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Reason;
import amalgam.Resource;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Logger;
import javax.transaction.HeuristicMixedException;
import javax.transaction.RollbackException;
import javax.transaction.SystemException;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.junit.Test;

/** XAResources that the program enlists itself: a real one, and a mock for the rare answers. */
public class ResourceTest extends Fixture {
  private final List<String> verbs = new CopyOnWriteArrayList<>();
  private final Set<Xid> prepared = ConcurrentHashMap.newKeySet();
  private volatile Hooks trouble = verb -> {};
  private volatile Xid stuck;
  private final AtomicInteger listings = new AtomicInteger();
  private final XAResource xa = mock();
  private int vote = XAResource.XA_OK;
  private boolean keepsItsWord = true;

  private XAResource mock() {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          var verb = method.getName();
          listings.addAndGet(verb.equals("recover") ? 1 : 0);
          if (verb.equals("recover") || verb.equals("isSameRM")) {
            return verb.equals("recover") ? prepared.toArray(Xid[]::new) : proxy == arguments[0];
          }
          verbs.add(verb);
          trouble.at(verb);
          if (arguments[0].equals(stuck)) {
            throw new XAException(XAException.XA_RETRY);
          }
          prepared.remove((Xid) arguments[0]);
          if (verb.equals("prepare") && keepsItsWord && vote == XAResource.XA_OK) {
            prepared.add((Xid) arguments[0]);
          }
          return vote;
        };
    Class<?>[] types = {XAResource.class};
    return (XAResource) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
  }

  private void beginWithMock() throws Exception {
    amalgam.registerUnchecked(cell, () -> new Resource.Handle(xa, () -> {}));
    manager.begin();
    addToBoth(cell);
    amalgam.current().enlistResource(xa);
  }

  private void fail(String failing, int code) {
    trouble =
        verb -> {
          if (verb.equals(failing)) {
            throw new XAException(code);
          }
        };
  }

  @Test
  public void ownConnectionCommitsWithTheStore() throws Exception {
    var resource =
        amalgam.registerUnchecked(cell, () -> Rig.disguised(Rig.mariadb().getXAConnection()));
    var own = Rig.mariadb().getXAConnection();
    amalgam.transact(
        txn -> {
          resource.enlist(Rig.disguised(own).xa());
          var update = "UPDATE cells SET n = 1 WHERE name = '" + cell + "'";
          own.getConnection().createStatement().execute(update);
          assertEquals(List.of("0"), Rig.sql("SELECT n FROM cells WHERE name = ?", cell));
          return txn.call(1, "inventory", "add " + cell + " 1");
        });
    own.close();
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void branchThatIsGoneWithoutConfirmingItsCommitIsLogged() throws Exception {
    var lines = new CopyOnWriteArrayList<String>();
    var log = Logger.getLogger("amalgam");
    log.setFilter(line -> lines.add(line.getMessage()));
    try {
      loseAtCommit(XAException.XAER_RMFAIL);
      var warning = amalgam.current().id() + " has committed, and its branch is gone";
      manager.commit();
      Rig.eventually(() -> lines.stream().anyMatch(line -> line.contains(warning)));
    } finally {
      log.setFilter(null);
    }
  }

  @Test
  public void resourceThatCouldNotBeRecoveredIsRefused() throws Exception {
    manager.begin();
    assertThrows(SystemException.class, () -> amalgam.current().enlistResource(mock()));
    manager.rollback();
    assertEquals(List.of(), verbs);
  }

  @Test
  public void delistedResourceCanRejoinAndIsPreparedOnce() throws Exception {
    beginWithMock();
    amalgam.current().delistResource(xa, XAResource.TMSUSPEND);
    amalgam.current().enlistResource(xa);
    amalgam.current().delistResource(xa, XAResource.TMSUCCESS);
    manager.commit();
    assertEquals(List.of("start", "end", "start", "end", "prepare", "commit"), verbs);
  }

  @Test
  public void readerHearsNothingAfterItsVote() throws Exception {
    vote = XAResource.XA_RDONLY;
    beginWithMock();
    manager.commit();
    assertEquals(List.of("start", "end", "prepare"), verbs);
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void vetoUndoesWhatOthersHavePrepared() throws Exception {
    beginWithMock();
    fail("prepare", XAException.XA_RBINTEGRITY);
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void prepareThatSilentlyRollsBackIsVeto() throws Exception {
    keepsItsWord = false;
    beginWithMock();
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void failedCommitIsRepeatedUntilItWorks() throws Exception {
    beginWithMock();
    fail("commit", XAException.XAER_NOTA);
    manager.commit();
    Rig.eventually(() -> verbs.size() > 6);
    trouble = verb -> {};
    Rig.eventually(prepared::isEmpty);
    assertEquals(Set.of("start", "end", "prepare", "commit"), Set.copyOf(verbs));
  }

  @Test
  public void logKeepsVoteOnlyUntilItsBranchIsCommitted() throws Exception {
    beginWithMock();
    fail("commit", XAException.XAER_RMFAIL);
    manager.commit();
    stuck = prepared.iterator().next();
    trouble = verb -> {};
    // The daemon asks for a checkpoint after 500 votes.
    for (int i = 0; i < 600; i++) {
      commitOnMock();
    }
    assertTrue(records() > 600);
    stuck = null;
    Rig.eventually(prepared::isEmpty);
    // One sweep notices that, and has ended when the next begins.
    int before = listings.get();
    Rig.eventually(() -> listings.get() >= before + 2);
    // The next checkpoint is due at twice the votes that the last one kept, and 500 more.
    for (int votes = 600; records() >= 50; ) {
      assertTrue("the log still has its finished votes", votes < 2000);
      for (int i = 0; i < 10; i++, votes++) {
        assertTrue(commitOnMock());
      }
    }
  }

  private boolean commitOnMock() throws Exception {
    return amalgam.transact(txn -> txn.enlistResource(xa));
  }

  private int records() throws Exception {
    var pins = Rig.command("log", "pins", "-n", "1000").lines().map(line -> line.split(" {2,}"));
    return Integer.parseInt(pins.filter(pin -> pin[1].equals(cell)).findAny().orElseThrow()[5]);
  }

  @Test
  public void finishedCommitThatIsPreparedAgainIsCommittedAgain() throws Exception {
    var lagging = new CopyOnWriteArrayList<Xid>();
    beginWithMock();
    trouble = verb -> lagging.addAll(prepared);
    manager.commit();
    prepared.add(lagging.get(0));
    Rig.eventually(prepared::isEmpty);
    assertEquals(List.of("start", "end", "prepare", "commit", "commit"), verbs);
  }

  @Test
  public void heuristicRollbackIsReportedAndForgotten() throws Exception {
    beginWithMock();
    fail("commit", XAException.XA_HEURRB);
    assertThrows(HeuristicMixedException.class, manager::commit);
    assertEquals(List.of("start", "end", "prepare", "commit", "forget"), verbs);
  }

  @Test
  public void branchThatIsGoneAtItsOwnersCommitIsReported() throws Exception {
    loseAtCommit(XAException.XAER_NOTA);
    assertThrows(HeuristicMixedException.class, manager::commit);
  }

  /** A bound: journal/bugs/java-enlisted-resource-is-not-watched.md. */
  @Test
  public void branchThatVanishesBehindBrokenLinkCountsAsCommitted() throws Exception {
    loseAtCommit(XAException.XAER_RMFAIL);
    manager.commit();
    assertEquals("1 1", Rig.both(cell));
  }

  private void loseAtCommit(int code) throws Exception {
    beginWithMock();
    trouble =
        verb -> {
          if (verb.equals("commit")) {
            prepared.clear();
            throw new XAException(code);
          }
        };
  }
}
