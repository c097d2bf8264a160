import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.AmalgamException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.junit.Test;

/** A second program that asks for a resource's name. */
public class DeployTest extends Fixture {
  /** It waits longer than Amalgam does for anything else. */
  @Test
  public void secondProgramWaitsAndTakesOver() throws Exception {
    try (var second = Rig.connect(0)) {
      var opening = Rig.inBackground(() -> second.dataSource("pool-" + cell, Rig.mariadb()));
      assertThrows(TimeoutException.class, () -> opening.get(33, SECONDS));
      amalgam.close();
      var own = opening.get(60, SECONDS);
      second.transact(
          txn -> {
            Rig.add(own, cell);
            return txn.call(1, "inventory", "add " + cell + " 1");
          });
      Rig.eventually(() -> Rig.both(cell).equals("1 1"));
    }
  }

  @Test
  public void interruptEndsTheWait() throws Exception {
    var opening =
        Rig.inBackground(
            () -> {
              Thread.currentThread().interrupt();
              return amalgam.registerUnchecked("inventory", () -> null);
            });
    var error = refusalOf(opening);
    assertTrue(error, error.contains("interrupted while it waited for \"inventory\""));
  }

  @Test
  public void closingEndsTheWait() throws Exception {
    var second = Rig.connect(0);
    var opening = Rig.inBackground(() -> second.dataSource("pool-" + cell, Rig.mariadb()));
    assertThrows(TimeoutException.class, () -> opening.get(1, SECONDS));
    second.close();
    var error = refusalOf(opening);
    assertTrue(error, error.contains("closed"));
  }

  private static String refusalOf(Future<?> opening) {
    var error = assertThrows(ExecutionException.class, () -> opening.get(60, SECONDS)).getCause();
    assertEquals(AmalgamException.class, error.getClass());
    return error.getMessage();
  }
}
