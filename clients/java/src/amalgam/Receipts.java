package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proves that a database has all its commits.
 *
 * <p>Each branch inserts a row, its receipt, and the log keeps its vote until that row is seen to
 * have committed. The receipts that were seen are then exchanged for one step of a counter, first
 * in the log and then in the database. So if either goes back in time, it lacks a commit or a step
 * that the other has.
 */
final class Receipts {
  /**
   * What the log says.
   *
   * @param least the lowest counter that the database may have
   * @param most the log's own counter, or UNBOUNDED
   * @param lastStep the commits whose receipts a database with a lower counter must have
   * @param committed those for which no step stands yet
   */
  private record Claim(
      String resource,
      long least,
      long most,
      Set<String> lastStep,
      Set<String> committed,
      Set<String> inDoubt) {
    static Claim parse(String text) {
      String[] lines = text.split("\n", -1);
      long least = Long.parseLong(lines[1]);
      long most = Long.parseLong(lines[2]);
      return new Claim(lines[0], least, most, words(lines[3]), words(lines[4]), words(lines[5]));
    }

    private static Set<String> words(String line) {
      return line.isEmpty() ? Set.of() : new HashSet<>(List.of(line.split(" ")));
    }

    Claim unbounded() {
      return new Claim(resource, least, UNBOUNDED, Set.of(), committed, inDoubt);
    }
  }

  private record Row(String cluster, long number) {}

  /** Names the row that has the counter in place of a session, and its owner for a cluster. */
  private static final String COUNTER = "counter";

  private static final String INSERT = "INSERT INTO amalgam_branches VALUES (?, ?, ?, ?)";
  private static final String LIST = "SELECT * FROM amalgam_branches WHERE resource_id = ?";
  private static final String ONE = " WHERE resource_id = ? AND txn = ?";
  private static final long UNBOUNDED = Long.MAX_VALUE;
  private static final int EXCHANGED_MAX = 20_000;

  final Loads loads;
  private final Resource resource;
  /** The transactions whose branches are in the hands of their owners. */
  private final Set<String> owned;

  private final Runnable onRefusal;
  /** The last commit that still has its receipt. */
  private final AtomicReference<String> latest = new AtomicReference<>();

  private volatile Claim lastClaim;
  private volatile boolean isRefused;
  private volatile String lastRemedy;
  private volatile boolean hasPassed;

  Receipts(Resource resource, Set<String> owned, Runnable onRefusal) {
    this.resource = resource;
    this.loads = new Loads(resource);
    this.owned = owned;
    this.onRefusal = onRefusal;
  }

  static void write(Label label, Session branch) throws SQLException {
    branch.insertReceipt(INSERT, label.resource(), label.txn(), label.cluster(), branch.number());
  }

  /** The number of the session that wrote the receipt, or null if the reader sees none. */
  static Long sessionOf(Label label, Session reader) throws SQLException {
    Row row = find(reader, label.resource(), label.txn());
    return row == null ? null : row.number();
  }

  void noteCommit(String txn) {
    latest.set(txn);
  }

  /** A quick test, which asks for the last commit only. False if the full one is needed. */
  boolean isAsBefore(Session session, boolean isNew) throws SQLException {
    if (!hasPassed || isNew && session.isFamiliar) {
      return false;
    }
    session.requirePrimary();
    if (!loads.isAccepted(session)) {
      return false;
    }
    String txn = latest.get();
    Claim claim = lastClaim;
    Map<String, Row> rows =
        session.isFamiliar
            ? read(session, LIST + " AND txn IN (?, ?)", claim.resource(), COUNTER, "" + txn)
            : findAll(session, claim.resource(), List.of("" + txn, COUNTER));
    return !isRefused
        && rows.containsKey(COUNTER)
        && rows.get(COUNTER).number() == claim.most()
        && (txn == null || rows.containsKey(txn));
  }

  /**
   * Throws unless the session's database has every commit of the log, and the log all of its.
   * Returns its counter, and then the receipts that the next step can stand for.
   */
  List<String> check(Session session) throws SQLException {
    session.requirePrimary();
    final String cluster = checkOwner(session);
    // A commit moves from each of these to the next, so in this order none is missed.
    Claim before = claim();
    Set<String> finished = new HashSet<>(before.committed());
    removeThoseOf(prepared(session), finished);
    Map<String, Row> rows;
    if (session.isFamiliar || !hasPassed || before.most() == UNBOUNDED) {
      rows = session.peek(reader -> read(reader, LIST, before.resource()));
    } else {
      // Beside running branches, its scan may wait for them, or fail if it reads what they write.
      removeThoseOf(owned, finished);
      rows = findAll(session, before.resource(), finished);
      Row early = find(session, before.resource(), COUNTER);
      if (early == null || early.number() < before.most()) {
        rows.putAll(findAll(session, before.resource(), before.lastStep()));
      }
    }
    Row counterRow = find(session, before.resource(), COUNTER);
    long counter = counterRow == null ? 0 : counterRow.number();
    Set<String> leased = new HashSet<>(owned);
    Claim after = claim();

    List<String> unknown = unknownCommits(rows, leased, after, session);
    if (counter > after.most() || after.most() != UNBOUNDED && !unknown.isEmpty()) {
      throw refuse("has commits that the cluster lacks, as after a restore of the cluster alone");
    }
    finished.retainAll(after.committed());
    for (String txn : finished) {
      if (!rows.containsKey(txn)) {
        throw refuse("lacks the commit " + txn);
      }
    }
    if (counter < before.least()
        || counter < before.most() && !rows.keySet().containsAll(before.lastStep())) {
      throw refuse("lacks commits: it has gone back in time, or is another database");
    }
    String acceptance = loads.admit(session);
    if (acceptance != null) {
      String remedy = "Once any load has ended without an error, run there: " + acceptance;
      String fault = "has been loaded from a dump, or is on another server or in other files";
      throw refuse(fault + ", so it may not be whole", remedy);
    }
    if (cluster == null) {
      makeCounter(before.resource(), session);
    } else if (!cluster.equals(owner()) && cluster.equals(Label.UNKNOWN_CLUSTER)) {
      session.run(adoption());
    }
    hasPassed = true;
    finished.addAll(unknown);
    removeThoseOf(leased, finished);
    return Stream.concat(Stream.of("" + counter), finished.stream().limit(EXCHANGED_MAX)).toList();
  }

  /** A branch that was not leased had voted, so the later claim has it until it is deleted. */
  private List<String> unknownCommits(
      Map<String, Row> rows, Set<String> leased, Claim later, Session session) throws SQLException {
    Map<String, Row> suspects = new HashMap<>(rows);
    removeThoseOf(leased, suspects.keySet());
    for (var known : List.of(Set.of(COUNTER), later.committed(), later.lastStep())) {
      suspects.keySet().removeAll(known);
    }
    // What is in doubt in a backup is aborted by its restore.
    for (String txn : later.inDoubt()) {
      Row row = suspects.get(txn);
      if (row != null && !Label.areOtherClusters(row.cluster(), resource.manager.cluster)) {
        suspects.remove(txn);
      }
    }
    removeThoseOf(suspects.isEmpty() ? Set.of() : prepared(session), suspects.keySet());
    List<String> unknown = new ArrayList<>();
    for (String txn : suspects.keySet()) {
      if (find(session, later.resource(), txn) != null) {
        unknown.add(txn);
      }
    }
    return unknown;
  }

  /** Release 0.3.0 has named some receipts TRANSACTION/BRANCH. */
  private static void removeThoseOf(Set<String> txns, Set<String> receipts) {
    receipts.removeIf(receipt -> txns.contains(receipt.split("/")[0]));
  }

  private Set<String> prepared(Session session) throws SQLException {
    return session.prepared().stream()
        .filter(id -> id.global().startsWith(lastClaim.resource()))
        .map(id -> Label.of(id.cluster(), id.global()).txn())
        .collect(Collectors.toSet());
  }

  /**
   * Throws if the database belongs to the log of which this one is a restored copy, or the reverse.
   * Returns whose it is, or null.
   */
  String checkOwner(Session session) throws SQLException {
    Claim claim = claim();
    Row counter = find(session, claim.resource(), COUNTER);
    String cluster = counter == null ? null : counter.cluster();
    if (cluster != null && Label.areOtherClusters(cluster, owner())) {
      String fault = "belongs to another cluster, host or name";
      String remedy =
          "If this one was restored from a backup, and the other no longer uses this database, run"
              + " there: ";
      // A log without a counter could not tell whether the database is ahead of it.
      throw claim.most() == UNBOUNDED ? refuse(fault) : refuse(fault, remedy + adoption());
    }
    return cluster;
  }

  /** What tells this log from its restored copies, which have the same identity. */
  private String owner() {
    String cluster = resource.manager.cluster;
    String place = cluster + " " + resource.manager.hostId + " " + resource.name;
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

  /**
   * Like {@link #check}, but also ends a refusal.
   */
  String[] count(Session session) throws SQLException {
    List<String> found = check(session);
    isRefused = false;
    return found.toArray(String[]::new);
  }

  /** Exchanges receipts for this step, which is now safe in the log. */
  void takeStep(long counter, Session session) throws SQLException {
    Claim claim = claim();
    if (claim.most() != counter) {
      return;
    }
    latest.updateAndGet(txn -> txn != null && claim.lastStep().contains(txn) ? null : txn);
    // In one transaction, so that no restore comes between the receipts and the step.
    session.connection.setAutoCommit(false);
    try {
      if (exchange(claim, session)) {
        session.commitDurably();
      }
    } finally {
      session.connection.rollback();
      session.connection.setAutoCommit(true);
    }
  }

  /** False if the database is no longer as it was found. */
  private static boolean exchange(Claim claim, Session session) throws SQLException {
    String update = "UPDATE amalgam_branches SET %s = %d" + ONE + " AND %1$s = %2$d - 1";
    String step = String.format(Locale.ROOT, update, session.numberColumn(), claim.most());
    try (var counter = session.connection.prepareStatement(step);
        var delete = session.connection.prepareStatement("DELETE FROM amalgam_branches" + ONE)) {
      counter.setString(1, claim.resource());
      counter.setString(2, COUNTER);
      if (counter.executeUpdate() != 1) {
        return false;
      }
      // MariaDB's and MySQL's drivers may not count the rows of a batch.
      if (session.isFamiliar
          && !read(session, LIST, claim.resource()).keySet().containsAll(claim.lastStep())) {
        return false;
      }
      for (String txn : claim.lastStep()) {
        delete.setString(1, claim.resource());
        delete.setString(2, txn);
        delete.addBatch();
      }
      return Arrays.stream(delete.executeBatch()).noneMatch(deleted -> deleted == 0);
    }
  }

  /** Whether the log has ever counted on receipts. */
  static boolean areKeptBy(Resource resource) {
    Claim claim = Claim.parse(Native.claim(resource.number));
    boolean hasCounter = claim.most() != UNBOUNDED || claim.least() > 0;
    return hasCounter || !claim.committed().isEmpty() || !claim.inDoubt().isEmpty();
  }

  /** The identity of the resource's log. */
  String resource() throws SQLException {
    return claim().resource();
  }

  /** While the daemon is away, its last word will do, though commits may have followed that. */
  private synchronized Claim claim() throws SQLException {
    try {
      lastClaim = Claim.parse(Native.claim(resource.number));
    } catch (AmalgamException away) {
      if (lastClaim == null) {
        throw new SQLException(away.getMessage(), "08004", away);
      } else if (!isRefused) {
        return lastClaim.unbounded();
      }
    }
    return lastClaim;
  }

  private SQLException refuse(String fault) {
    String remedy =
        "Bring back the right one. Or accept it as it is: stop the program, and run"
            + " `amalgam retire %s --delete-its-data` on its host";
    return refuse(fault, remedy.formatted(resource.name));
  }

  private SQLException refuse(String fault, String remedy) {
    String message = "the database of " + resource.name + " " + fault + ". " + remedy;
    if (!isRefused || !remedy.equals(lastRemedy)) {
      Resource.LOG.log(Level.ERROR, message);
    }
    if (!isRefused) {
      onRefusal.run();
    }
    lastRemedy = remedy;
    isRefused = true;
    return new SQLException(message, "08004");
  }

  private static Map<String, Row> findAll(Session session, String resource, Collection<String> txns)
      throws SQLException {
    Map<String, Row> rows = new HashMap<>();
    for (String txn : txns) {
      rows.putAll(read(session, LIST + " AND txn = ?", resource, txn));
    }
    return rows;
  }

  private static Row find(Session session, String resource, String txn) throws SQLException {
    return findAll(session, resource, List.of(txn)).get(txn);
  }

  private static Map<String, Row> read(Session session, String query, Object... values)
      throws SQLException {
    Map<String, Row> rows = new HashMap<>();
    for (String[] row : session.rows(query, values)) {
      rows.put(row[1], new Row(row[2], Long.parseLong(row[3])));
    }
    return rows;
  }
}
