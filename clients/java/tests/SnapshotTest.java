import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Reason;
import amalgam.Stores;
import java.util.concurrent.CompletableFuture;
import org.junit.Test;

/** A snapshot reads stores without locks, and nothing else. */
public class SnapshotTest extends Fixture {
  private String add(int host) {
    return amalgam.transact(txn -> txn.call(host, "inventory", "add " + cell + " 1"));
  }

  @Test
  public void snapshotKeepsItsStateAndFindsTheStoreThatItLacks() throws Exception {
    add(1);
    var seen =
        amalgam.snapshot(
            new Stores().add(1, "inventory"),
            txn -> {
              var other = txn.call(2, "inventory", ("count " + cell).getBytes(UTF_8));
              var before = txn.call(1, "inventory", "count " + cell);
              assertEquals("2", result(Rig.inBackground(() -> add(1))));
              var after = txn.call(1, "inventory", "count " + cell);
              return String.join(" ", new String(other, UTF_8), before, after);
            });
    assertEquals("0 1 1", seen);
  }

  @Test
  public void snapshotFindsTheStoreThatItLacksAlthoughItsFutureWrapsTheVeto() throws Exception {
    add(2);
    var seen =
        amalgam.snapshot(
            new Stores().add(1, "inventory"),
            txn ->
                CompletableFuture.supplyAsync(() -> txn.call(2, "inventory", "count " + cell))
                    .join());
    assertEquals("1", seen);
  }

  @Test
  public void snapshotNeitherWritesNorUsesDatabases() throws Exception {
    var stores = new Stores().add(1, "inventory");
    var write =
        assertThrows(
            AbortedException.class,
            () -> amalgam.snapshot(stores, txn -> txn.call(1, "inventory", "add " + cell + " 1")));
    assertEquals(Reason.VETOED, write.reason());
    var query =
        assertThrows(Exception.class, () -> amalgam.snapshot(stores, txn -> addToBoth(cell)));
    assertSays("cannot join a snapshot", query);
    assertEquals("0 0", Rig.both(cell));
  }
}
