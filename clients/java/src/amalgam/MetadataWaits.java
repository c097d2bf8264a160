package amalgam;

import amalgam.Session.Edge;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads which sessions of MariaDB wait for whose metadata locks. A user lock is one too. */
final class MetadataWaits {
  private static final String WAITERS =
      "SELECT id, query_id, info, state FROM information_schema.PROCESSLIST"
          + " WHERE state = 'User lock' OR state LIKE 'Waiting for%metadata lock'";
  /** A statement that does nothing but ask for a user lock, by a name that needs no decoding. */
  private static final Pattern GET_LOCK =
      Pattern.compile(
          "(?i)\\s*+(?:select|do)\\s++get_lock\\s*+\\(\\s*+'([^'\\\\?]*+)'\\s*+,"
              + "[-+.'\\d\\s]++\\)[\\s\\w@;]*+");
  /** Only the pairs of modes that are sure to conflict. A pending EXCLUSIVE goes first. */
  private static final String CONFLICTS =
      "SELECT wt.processlist_id, ht.processlist_id, CONCAT_WS('.', w.object_schema, w.object_name)"
          + " FROM performance_schema.metadata_locks w JOIN performance_schema.metadata_locks h"
          + " ON h.object_type = w.object_type AND BINARY h.object_schema <=> w.object_schema"
          + " AND BINARY h.object_name <=> w.object_name"
          + " JOIN performance_schema.threads wt ON wt.thread_id = w.owner_thread_id"
          + " JOIN performance_schema.threads ht ON ht.thread_id = h.owner_thread_id"
          + " WHERE w.lock_status = 'PENDING' AND wt.processlist_id <> ht.processlist_id"
          + " AND CONCAT_WS(' ', w.object_type, w.lock_type, h.lock_status, h.lock_type) RLIKE"
          + " '^USER.* GRANTED| EXCLUSIVE GRANTED|GRANTED EXCLUSIVE"
          + "| SHARED_(READ|WRITE) (PENDING EXCLUSIVE|[A-Z]+ SHARED_NO_READ_WRITE)"
          + "| SHARED_NO_READ_WRITE GRANTED SHARED_(READ|WRITE)$'";

  private MetadataWaits() {}

  /** A lock's name has the number of the waiter's statement. */
  static Set<Edge> edges(Session lookout) throws SQLException {
    Set<Edge> edges = new HashSet<>();
    Map<String, String> statements = new HashMap<>();
    List<String[]> waiters = lookout.rows(WAITERS);
    for (String[] waiter : waiters) {
      Matcher call = GET_LOCK.matcher(String.valueOf(waiter[2]));
      String name = call.matches() ? call.group(1) : null;
      String holder = name == null ? null : lookout.value("SELECT IS_USED_LOCK(?)", name);
      if (holder != null) {
        edges.add(edge(waiter[0], holder, name, waiter[1]));
      } else {
        statements.put(waiter[0], waiter[1]);
      }
    }
    for (String[] row : statements.isEmpty() ? List.<String[]>of() : conflicts(lookout)) {
      if (statements.containsKey(row[0])) {
        edges.add(edge(row[0], row[1], row[2], statements.get(row[0])));
      }
    }
    List<String[]> unexplained =
        waiters.stream()
            .filter(it -> edges.stream().noneMatch(edge -> edge.waiter() == Long.parseLong(it[0])))
            .toList();
    edges.addAll(unexplained.isEmpty() ? Set.of() : guesses(unexplained, lookout));
    return edges;
  }

  /** Branches share their locks on tables, so one waits for another only behind a third session. */
  private static Set<Edge> guesses(List<String[]> waiters, Session lookout) throws SQLException {
    Set<Long> suspects = new HashSet<>(lookout.branches().keySet());
    suspects.addAll(NameTags.sessions(lookout));
    List<Long> waiting = waiters.stream().map(it -> Long.valueOf(it[0])).toList();
    boolean hasThird = !suspects.containsAll(waiting);
    // MariaDB itself breaks a cycle of these waits alone.
    waiting.forEach(suspects::remove);
    Set<Edge> guesses = new HashSet<>();
    for (String[] waiter : waiters) {
      if (hasThird || waiter[3].equals("User lock")) {
        String lock = "a metadata lock, in query " + waiter[1];
        suspects.forEach(it -> guesses.add(Edge.guess(Long.parseLong(waiter[0]), it, lock)));
      }
    }
    return guesses;
  }

  /** The server keeps these only if its administrator has asked for that. */
  private static List<String[]> conflicts(Session lookout) {
    try {
      return lookout.rows(CONFLICTS);
    } catch (SQLException denied) {
      return List.of();
    }
  }

  private static Edge edge(String waiter, String holder, String lock, String statement) {
    String name = "the lock on " + lock + ", in query " + statement;
    return new Edge(Long.parseLong(waiter), Long.parseLong(holder), name);
  }
}
