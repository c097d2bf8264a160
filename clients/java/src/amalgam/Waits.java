package amalgam;

import amalgam.Session.Edge;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One look at which of this cluster's transactions wait for which in a database. */
final class Waits {
  private final Map<Long, Label> branches;
  private final Map<Long, List<Edge>> edges;

  /** Only a branch that is the same before and after held during the look. */
  private Waits(Session lookout, Pool pool) throws SQLException {
    branches = new HashMap<>(lookout.branches());
    edges = lookout.edges(pool.resource).stream().collect(Collectors.groupingBy(Edge::waiter));
    branches.entrySet().retainAll(lookout.branches().entrySet());
    String own = pool.manager.cluster;
    branches.values().removeIf(label -> Label.areOtherClusters(label.cluster(), own));
  }

  /**
   * Four strings for each wait of the pool's leases: waiter, its statement, lock and blocker. A
   * transaction that waits for itself is aborted here.
   */
  static String[] list(Pool pool, Chores lookout) throws SQLException {
    Map<String, Long> executions = executions(pool);
    if (executions.isEmpty()) {
      return new String[0];
    }
    Waits look = lookout.run(session -> new Waits(session, pool));
    executions.entrySet().retainAll(executions(pool).entrySet());
    List<String> waits = new ArrayList<>();
    look.branches.forEach(
        (session, waiter) -> {
          BranchLease lease = pool.leases.get(waiter.txn());
          Long execution = executions.get(waiter.txn());
          if (lease == null || execution == null || !waiter.equals(lease.label)) {
            return;
          }
          for (Edge edge : look.edges.getOrDefault(session, List.of())) {
            for (Label blocker : look.branchesBehind(edge)) {
              if (blocker.txn().equals(waiter.txn())) {
                lease.transaction.abortWaitForItself(edge.lock());
              } else {
                waits.addAll(List.of(waiter.txn(), "" + execution, edge.lock(), blocker.txn()));
              }
            }
          }
        });
    return waits.toArray(String[]::new);
  }

  /** Follows the waits of sessions that the detector does not know. */
  private Set<Label> branchesBehind(Edge first) {
    Set<Label> found = new HashSet<>();
    Set<Long> seen = new HashSet<>();
    for (Deque<Edge> next = new ArrayDeque<>(List.of(first)); !next.isEmpty(); ) {
      long blocker = next.pop().blocker();
      // A cycle that leads back to the same session is the database's to break.
      if (blocker == first.waiter() || !seen.add(blocker)) {
        continue;
      }
      if (branches.containsKey(blocker)) {
        found.add(branches.get(blocker));
      } else {
        next.addAll(edges.getOrDefault(blocker, List.of()));
      }
    }
    return found;
  }

  private static Map<String, Long> executions(Pool pool) {
    Map<String, Long> running = new HashMap<>();
    pool.leases.forEach((txn, lease) -> running.put(txn, lease.gate.execution()));
    running.values().removeIf(execution -> execution == 0);
    return running;
  }
}
