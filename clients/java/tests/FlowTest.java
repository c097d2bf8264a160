import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.AbortedException;
import amalgam.Reason;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.junit.Test;

/** No flow may change what another has read or written. */
public class FlowTest extends Fixture {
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
