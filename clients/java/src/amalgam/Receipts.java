package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Proves that a pool's database has all its commits.
 *
 * <p>Each branch inserts a row, its receipt, and the log keeps its vote until that row is seen to
 * have committed. The receipts that were seen are then exchanged for one step of a counter, which
 * is both in the database and in the log. So a database that has gone back in time lacks either a
 * receipt or a step.
 */
final class Receipts {
  /** What the log says: its counter or else -1, and the commits whose receipts it has not seen. */
  private record Claim(String resource, long counter, List<String> txns) {}

  static final String TABLE =
      "CREATE TABLE IF NOT EXISTS amalgam_branches (resource_id VARCHAR(16) NOT NULL,"
          + " txn VARCHAR(64) NOT NULL, cluster_id VARCHAR(16) NOT NULL, number BIGINT NOT NULL,"
          + " PRIMARY KEY (resource_id, txn))";
  /** Names the row that has the counter in place of a session, and its owner for a cluster. */
  private static final String COUNTER = "counter";

  private static final String INSERT = "INSERT INTO amalgam_branches VALUES (?, ?, ?, ?)";
  private static final String LIST =
      "SELECT txn, number FROM amalgam_branches WHERE resource_id = ?";
  private static final String ONE = " WHERE resource_id = ? AND txn = ?";
  private static final int EXCHANGED_MAX = 20_000;

  private final Pool pool;
  /** The last commit that still has its receipt. */
  private final AtomicReference<String> latest = new AtomicReference<>();

  private volatile Claim lastClaim;
  private volatile boolean isRefused;

  Receipts(Pool pool) {
    this.pool = pool;
  }

  static void write(Label label, Session branch) throws SQLException {
    branch.insertReceipt(INSERT, label.resource(), label.txn(), label.cluster(), branch.number());
  }

  /** The number of the session that wrote the receipt, or null if the reader sees none. */
  static String sessionOf(Label label, Session reader) throws SQLException {
    return reader.value("SELECT number FROM amalgam_branches" + ONE, label.resource(), label.txn());
  }

  void noteCommit(String txn) {
    latest.set(txn);
  }

  /**
   * Like {@link #check}, for a session that has passed that. It asks for the last commit only.
   */
  void recheck(Session session) throws SQLException {
    Claim claim = lastClaim;
    String txn = latest.get();
    var rows = read(session, LIST + " AND txn IN (?, ?)", claim.resource(), COUNTER, "" + txn);
    if (isRefused
        || rows.getOrDefault(COUNTER, -1L) < claim.counter()
        || txn != null && !rows.containsKey(txn)) {
      check(session);
    }
  }

  /** Throws unless the session's database has every commit of the log, and the log all of its. */
  void check(Session session) throws SQLException {
    final String cluster = checkOwner(session);
    // A commit moves from each of these to the next, so in this order none is missed.
    Claim before = claim();
    Set<String> missing = new HashSet<>(before.txns());
    for (BranchId id : session.prepared()) {
      if (id.isPooled() && id.global().startsWith(before.resource())) {
        missing.remove(pool.labelOf(id).txn());
      }
    }
    Map<String, Long> rows = read(session, LIST, before.resource());
    missing.removeAll(rows.keySet());
    Claim after = claim();
    missing.retainAll(new HashSet<>(after.txns()));

    long counter = rows.getOrDefault(COUNTER, 0L);
    if (!missing.isEmpty()) {
      throw refuse("lacks the commit " + missing.iterator().next());
    } else if (counter < before.counter()) {
      throw refuse("lacks commits: it has gone back in time, or is another database");
    } else if (after.counter() >= 0 && counter > after.counter() + 1) {
      throw refuse("has commits that the cluster lacks, as after a restore of the cluster alone");
    }
    String own = owner();
    if (cluster == null) {
      makeCounter(before.resource(), session);
    } else if (!cluster.equals(own) && cluster.equals(Label.UNKNOWN_CLUSTER)) {
      session.run(adoption());
    }
  }

  /**
   * Throws if the database belongs to the log of which this one is a restored copy, or the reverse.
   * Returns whose it is, or null.
   */
  String checkOwner(Session session) throws SQLException {
    String query = "SELECT cluster_id FROM amalgam_branches" + ONE;
    String cluster = session.value(query, resource(), COUNTER);
    if (cluster != null && Label.areOtherClusters(cluster, owner())) {
      String remedy =
          "If this one was restored from a backup, and the other no longer uses this database, run"
              + " there: ";
      throw refuse("belongs to another cluster, host or name", remedy + adoption());
    }
    return cluster;
  }

  /** What tells this log from its restored copies, which have the same identity. */
  private String owner() {
    String cluster = pool.manager.cluster;
    String place = cluster + " " + pool.manager.hostId + " " + pool.resource.name;
    long digest = UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).getLeastSignificantBits();
    return cluster.equals(Label.UNKNOWN_CLUSTER) ? cluster : Long.toHexString(digest);
  }

  private String adoption() throws SQLException {
    return "UPDATE amalgam_branches SET cluster_id = '%s' WHERE resource_id = '%s' AND txn = '%s'"
        .formatted(owner(), resource(), COUNTER);
  }

  /** Another session may be making it too. */
  private void makeCounter(String resource, Session session) throws SQLException {
    try {
      session.rows(INSERT, resource, COUNTER, owner(), 0);
    } catch (SQLException error) {
      if (checkOwner(session) == null) {
        throw error;
      }
    }
  }

  /** Steps the counter. Returns it, and then the transactions whose receipts it now stands for. */
  String[] count(Session session) throws SQLException {
    check(session);
    isRefused = false;
    Claim claim = claim();
    // In one transaction, so that no restore comes between the receipts and the step.
    session.connection.setAutoCommit(false);
    Map<String, Long> rows = read(session, LIST, claim.resource());
    long counter = rows.getOrDefault(COUNTER, 0L);
    rows.remove(COUNTER);
    rows.keySet().removeAll(pool.leases.keySet());
    List<String> answer = new ArrayList<>();
    // A step that the log has missed is logged first, and stands for none of these.
    if (counter == claim.counter() && !rows.isEmpty()) {
      String step = "UPDATE amalgam_branches SET number = GREATEST(number, ?)" + ONE;
      session.rows(step, ++counter, claim.resource(), COUNTER);
      rows.keySet().stream().limit(EXCHANGED_MAX).forEach(answer::add);
    }
    session.commitDurably();
    session.connection.setAutoCommit(true);
    answer.add(0, Long.toString(counter));
    return answer.toArray(String[]::new);
  }

  /** The log now has the step that stands for these. */
  void delete(List<String> txns, Session session) throws SQLException {
    String resource = claim().resource();
    latest.updateAndGet(txn -> txn != null && txns.contains(txn) ? null : txn);
    session.connection.setAutoCommit(false);
    try (PreparedStatement delete =
        session.connection.prepareStatement("DELETE FROM amalgam_branches" + ONE)) {
      for (String txn : txns) {
        delete.setString(1, resource);
        delete.setString(2, txn);
        delete.addBatch();
      }
      delete.executeBatch();
    }
    session.connection.commit();
    session.connection.setAutoCommit(true);
  }

  /** The identity of the pool's log. */
  String resource() throws SQLException {
    return claim().resource();
  }

  /** While the daemon is away, its last word will do. */
  private synchronized Claim claim() throws SQLException {
    try {
      List<String> words = List.of(Native.claim(pool.resource.number).split(" "));
      long counter = Long.parseLong(words.get(1));
      lastClaim = new Claim(words.get(0), counter, words.subList(2, words.size()));
    } catch (AmalgamException away) {
      if (lastClaim == null) {
        throw new SQLException(away.getMessage(), "08004", away);
      }
    }
    return lastClaim;
  }

  private SQLException refuse(String fault) {
    String remedy =
        "Bring back the right one. Or accept it as it is: stop the program, and run"
            + " `amalgam retire %s --delete-its-data` on its host";
    return refuse(fault, remedy.formatted(pool.resource.name));
  }

  private SQLException refuse(String fault, String remedy) {
    String message = "the database of " + pool.resource.name + " " + fault + ". " + remedy;
    if (!isRefused) {
      Resource.LOG.log(Level.ERROR, message);
      pool.dropSessions();
    }
    isRefused = true;
    return new SQLException(message, "08004");
  }

  private static Map<String, Long> read(Session session, String query, Object... values)
      throws SQLException {
    Map<String, Long> rows = new HashMap<>();
    session.rows(query, values).forEach(row -> rows.put(row[0], Long.valueOf(row[1])));
    return rows;
  }
}
