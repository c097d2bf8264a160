package amalgam;

import amalgam.Session.Edge;
import amalgam.Suspension.Activity;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** One look at which of this cluster's transactions wait for which in a database. */
final class Waits {
  /** A shorter wait is not guessed at, since a wrong guess can abort it. */
  private static final int GUESS_MILLIS = 1500;

  /** A call that a transaction waits for. The database names one that passes no gate. */
  private record Call(AmalgamTransaction transaction, Lease lease, String name) {}

  private final Pool pool;
  private final Set<Call> calls;
  private final Map<Long, Label> branches = new HashMap<>();
  private final Map<Long, List<Edge>> edges = new HashMap<>();

  /** Only a call or a branch that is the same before and after held during the look. */
  private Waits(Session lookout, Pool pool) throws SQLException {
    this.pool = pool;
    calls = calls(lookout);
    if (!calls.isEmpty()) {
      branches.putAll(lookout.branches());
      Set<Edge> seen = lookout.edges(pool.resource);
      Set<Long> strangers = seen.stream().map(Edge::blocker).collect(Collectors.toSet());
      strangers.removeAll(branches.keySet());
      Map<Long, Label> foreign = lookout.foreignBranches(strangers);
      if (!foreign.isEmpty()) {
        seen = lookout.edges(pool.resource);
        foreign.entrySet().retainAll(lookout.foreignBranches(foreign.keySet()).entrySet());
      }
      edges.putAll(seen.stream().collect(Collectors.groupingBy(Edge::waiter)));
      branches.entrySet().retainAll(lookout.branches().entrySet());
      branches.putAll(foreign);
      calls.retainAll(calls(lookout));
    }
    String own = pool.manager.cluster;
    branches.values().removeIf(label -> Label.areOtherClusters(label.cluster(), own));
  }

  /**
   * Four strings for each wait of the pool's leases: waiter, its statement, lock and blocker. A
   * transaction that waits for itself is aborted here.
   */
  static List<String> list(Pool pool, Chores lookout) throws SQLException {
    Set<Lease> leases = leases(pool).keySet();
    if (leases.stream().noneMatch(lease -> lease.gate.execution() != 0 || lease.isExposed())) {
      return List.of();
    }
    Waits look = lookout.run(session -> new Waits(session, pool));
    List<String> waits = new ArrayList<>();
    for (Call call : look.calls) {
      long session = call.lease().session().number();
      Label label = call.lease() instanceof BranchLease branch ? branch.label : null;
      if (Objects.equals(label, look.branches.get(session))) {
        look.edges.getOrDefault(session, List.of()).forEach(edge -> look.add(call, edge, waits));
      }
    }
    return waits;
  }

  /** A way that has one guess in it is a guess. */
  private void add(Call call, Edge edge, List<String> waits) {
    Set<Label> proved = edge.isGuess() ? Set.of() : branchesBehind(edge);
    add(call, edge, proved, waits);
    if (call.lease().gate.hasRunFor(GUESS_MILLIS)) {
      Edge guess = edge.isGuess() ? edge : Edge.guess(edge.waiter(), edge.blocker(), edge.lock());
      Set<Label> suspects = branchesBehind(guess);
      suspects.removeAll(proved);
      add(call, guess, suspects, waits);
    }
  }

  private void add(Call call, Edge edge, Set<Label> blockers, List<String> waits) {
    AmalgamTransaction waiter = call.transaction();
    for (Label blocker : blockers) {
      AmalgamTransaction holder = pool.manager.find(blocker.txn());
      Activity suspender = holder == null ? null : holder.suspender();
      if (blocker.txn().equals(waiter.key()) && edge.isGuess()) {
        pool.resource.giveWay(waiter.key());
      } else if (blocker.txn().equals(waiter.key())) {
        waiter.abortWaitForItself(edge.lock());
      } else if (suspender != null
          && suspender.transaction() == waiter
          && holder.awaitedThread() == null
          && !holder.hasEnded()
          && call.lease().gate.hasRunFor(Suspension.HANDOVER_MILLIS)) {
        // No deadlock is proved, since another thread could still resume the holder.
        String why = "it waits for %s, which %s holds. Its own thread has suspended that one";
        waiter.abort(Reason.CONFLICT, why.formatted(edge.lock(), holder));
      } else {
        waits.addAll(List.of(waiter.key(), call.name(), edge.lock(), blocker.txn()));
      }
    }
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
        var onward = edges.getOrDefault(blocker, List.of()).stream();
        onward.filter(it -> first.isGuess() || !it.isGuess()).forEach(next::add);
      }
    }
    return found;
  }

  private Set<Call> calls(Session lookout) throws SQLException {
    Map<Lease, AmalgamTransaction> leases = leases(pool);
    boolean isAnyExposed = leases.keySet().stream().anyMatch(Lease::isExposed);
    Map<Long, String> statements = isAnyExposed ? lookout.runningStatements() : Map.of();
    Set<Call> running = new HashSet<>();
    leases.forEach(
        (lease, transaction) -> {
          long execution = lease.gate.execution();
          String ungated = lease.isExposed() ? statements.get(lease.session().number()) : null;
          if (execution != 0 || ungated != null) {
            running.add(new Call(transaction, lease, execution != 0 ? "#" + execution : ungated));
          }
        });
    return running;
  }

  /** Those that have a session, each with the transaction that waits for its calls. */
  private static Map<Lease, AmalgamTransaction> leases(Pool pool) {
    Map<Lease, AmalgamTransaction> leases = new HashMap<>();
    pool.leases.values().forEach(lease -> leases.put(lease, lease.transaction));
    for (AmalgamTransaction outer : pool.resource.transactions.values()) {
      Activity thread = outer.awaitedThread();
      leases.put(thread == null ? null : thread.statement, outer);
    }
    leases.keySet().removeIf(lease -> lease == null || lease.session() == null);
    return leases;
  }
}
