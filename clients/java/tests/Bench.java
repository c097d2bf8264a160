import static org.junit.Assert.assertEquals;

import amalgam.Amalgam;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import javax.sql.DataSource;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;
import org.mariadb.jdbc.MariaDbXid;

/** Times the Java owner beside Rust's, the gateway and plain XA. See ../README.md. */
final class Bench {
  private static final int KEYS = 1000;
  private static final int SECONDS = 3;
  private static final String UPDATE = "UPDATE cells SET n = n + 1 WHERE name = ?";
  private static final List<String> KINDS =
      List.of("rust", "java", "gateway-steps", "gateway-transact", "plain-xa", "amalgam-xa");

  private final Amalgam amalgam = Rig.connect(0);
  private final DataSource pool;
  private final String rustOwner;

  private Bench(String rustOwner) throws Exception {
    this.rustOwner = rustOwner;
    this.pool = amalgam.dataSource("bench", Rig.mariadb());
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("rig.defaults", "true");
    var bench = new Bench(arguments[0]);
    GatewayOwner.startGateway();
    for (var kind : KINDS) {
      bench.measure(kind, 16);
    }
    for (int owners : new int[] {16, 16, 16, 1, 1, 1}) {
      var line = owners + " owners, commits a second:";
      for (var kind : KINDS) {
        line += " " + kind + " " + bench.measure(kind, owners) / SECONDS;
      }
      System.out.println(line);
    }
    System.exit(0);
  }

  /** Uses new keys, and checks that they add up to the number of commits. */
  private long measure(String kind, int owners) throws Exception {
    var prefix = Rig.newCell() + "-";
    Rig.sql("INSERT INTO cells SELECT CONCAT(?, seq), 0 FROM seq_0_to_" + KEYS, prefix);
    long commits = 0;
    if (kind.equals("rust")) {
      var command = List.of(rustOwner, "" + Rig.socket(0), prefix, "" + owners, "" + SECONDS);
      commits = Long.parseLong(new ProcessBuilder(command).start().inputReader().readLine());
    } else {
      var threads = new ArrayList<Future<Long>>();
      for (int i = 0; i < owners; i++) {
        threads.add(Rig.inBackground(() -> own(kind, prefix)));
      }
      for (var thread : threads) {
        commits += thread.get();
      }
    }
    var inRows = Rig.sql("SELECT SUM(n) FROM cells WHERE name LIKE ?", prefix + "%");
    assertEquals(commits, Long.parseLong(inRows.get(0)) + inStore(prefix));
    return commits;
  }

  private long inStore(String prefix) {
    return amalgam.transact(
        txn -> {
          long sum = 0;
          for (int key = 0; key < KEYS; key++) {
            sum += Long.parseLong(txn.call(2, "inventory", "count " + prefix + key));
          }
          return sum;
        });
  }

  private long own(String kind, String prefix) throws Exception {
    var plain = Rig.mariadb().getXAConnection();
    var gateway = new GatewayOwner();
    long commits = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < SECONDS * 1e9; commits++) {
      var key = prefix + (int) (Math.pow(ThreadLocalRandom.current().nextDouble(), 2) * KEYS);
      var add = "add " + key + " 1";
      if (kind.equals("java")) {
        amalgam.transact(txn -> txn.call(1, "inventory", add) + txn.call(2, "inventory", add));
      } else if (kind.startsWith("gateway")) {
        gateway.commit(add, kind.endsWith("transact"));
      } else if (kind.equals("amalgam-xa")) {
        amalgam.transact(txn -> Biller.sql(pool, UPDATE, key));
      } else {
        plainXa(plain, key);
      }
    }
    plain.close();
    gateway.close();
    return commits;
  }

  /** XA's five statements with no coordinator, and so with no log of the decision. */
  private static void plainXa(XAConnection connection, String key) throws Exception {
    var xid = new MariaDbXid(1, UUID.randomUUID().toString().getBytes(), new byte[1]);
    var xa = connection.getXAResource();
    xa.start(xid, XAResource.TMNOFLAGS);
    try (var statement = connection.getConnection().prepareStatement(UPDATE)) {
      statement.setString(1, key);
      statement.execute();
    }
    xa.end(xid, XAResource.TMSUCCESS);
    xa.prepare(xid);
    xa.commit(xid, false);
  }
}
