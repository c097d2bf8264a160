package amalgam;

import amalgam.Session.Edge;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sees which of one resource's enlisted branches wait for which, in MariaDB or PostgreSQL. It ends
 * such a wait once its transaction has aborted, since only the waiting thread can free its rows.
 */
final class EnlistedWaits {
  /** A branch at work, and when it is old enough for a look. */
  private record Member(BranchId id, String txn, long due) {}

  private static final int YOUNG_MILLIS = 500;
  /** After a look has failed, as it does without MariaDB's PROCESS privilege. */
  private static final int PAUSE_MILLIS = 10_000;

  final Chores lookout;
  private final Resource resource;
  private final Map<Long, Member> bySession = new ConcurrentHashMap<>();
  private volatile long nextLook = System.nanoTime();

  EnlistedWaits(Resource resource, Chores lookout) {
    this.resource = resource;
    this.lookout = lookout;
  }

  void add(long session, BranchId id) {
    String txn = Label.of(id.cluster(), id.global()).txn();
    bySession.put(session, new Member(id, txn, Workers.inMillis(YOUNG_MILLIS)));
  }

  void remove(BranchId id) {
    bySession.values().removeIf(it -> it.id().equals(id) || !isOwned(it));
  }

  /**
   * See {@link Waits#list}.
   */
  List<String> list() throws SQLException {
    Map<Long, Member> members = new HashMap<>(bySession);
    members.values().removeIf(it -> !Workers.hasCome(it.due()) || !isOwned(it));
    if (members.size() < 2 || !Workers.hasCome(nextLook)) {
      return List.of();
    }
    try {
      return lookout.run(session -> look(members, session));
    } catch (SQLException error) {
      nextLook = Workers.inMillis(PAUSE_MILLIS);
      throw error;
    }
  }

  private boolean isOwned(Member member) {
    return resource.transactions.containsKey(member.txn());
  }

  /** Only a statement or a branch that is the same before and after held during the look. */
  private List<String> look(Map<Long, Member> members, Session session) throws SQLException {
    Map<Long, String> statements = new HashMap<>(session.runningStatements());
    statements.keySet().retainAll(members.keySet());
    if (statements.isEmpty()) {
      return List.of();
    }
    var edges = session.edges(resource);
    statements.entrySet().retainAll(session.runningStatements().entrySet());
    members.entrySet().retainAll(bySession.entrySet());
    List<String> waits = new ArrayList<>();
    for (Edge edge : edges) {
      Member waiter = members.get(edge.waiter());
      Member blocker = members.get(edge.blocker());
      String statement = statements.get(edge.waiter());
      boolean isSure = !edge.isGuess() && waiter != blocker;
      if (waiter == null || blocker == null || statement == null || !isSure) {
        continue;
      }
      AmalgamTransaction transaction = resource.transactions.get(waiter.txn());
      if (transaction != null
          && transaction.isInterrupted()
          && (isAwaited(waiter, members, edges) || transaction.hasEnlistedBeyond(resource))) {
        cancel(edge.waiter(), statements.remove(edge.waiter()), session);
      } else {
        waits.addAll(List.of(waiter.txn(), statement, edge.lock(), blocker.txn()));
      }
    }
    return waits;
  }

  /** A victim that holds up nobody is left to finish its statement, and then hears its reason. */
  private static boolean isAwaited(Member victim, Map<Long, Member> members, Set<Edge> edges) {
    return edges.stream()
        .map(edge -> members.get(edge.blocker()))
        .anyMatch(blocker -> blocker != null && blocker.txn().equals(victim.txn()));
  }

  private void cancel(long waiter, String statement, Session lookout) {
    try {
      lookout.cancel(waiter, statement);
    } catch (SQLException error) {
      resource.warn("the statement of an aborted transaction was not cancelled: " + error);
    }
  }
}
