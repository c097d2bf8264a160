package amalgam;

import amalgam.Session.Edge;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the later holders of a row's shared lock. PostgreSQL makes a writer wait for one holder at
 * a time, and names only that one. The row itself names them all.
 */
final class RowSharers {
  /**
   * Each wait for a transaction, with each table in which a third session has locked rows. The
   * waiter has a lock that names its row, unless it shares that row itself.
   */
  private static final String WAITS =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid IS NOT NULL AND (database IS NULL
          OR database = (SELECT oid FROM pg_database WHERE datname = current_database()))),
        sharers AS (SELECT pid, relation FROM locks WHERE mode = 'RowShareLock'
          AND locktype = 'relation' AND granted
          AND relation IN (SELECT oid FROM pg_class WHERE relkind = 'r'))
      SELECT w.pid, w.transactionid, third.relation::regclass,
        '(' || t.page || ',' || t.tuple || ')', t.mode, string_agg(third.pid::text, ' '),
        ((h.pid, third.relation) IN (TABLE sharers))::text
      FROM locks w JOIN locks h ON h.transactionid = w.transactionid AND h.granted
        LEFT JOIN locks t ON t.pid = w.pid AND t.locktype = 'tuple' AND t.granted
        JOIN sharers third ON third.pid NOT IN (w.pid, h.pid) AND CASE WHEN t.pid IS NULL
          THEN (w.pid, third.relation) IN (TABLE sharers) ELSE third.relation = t.relation END
      WHERE NOT w.granted GROUP BY 1, 2, third.relation, 4, 5, h.pid
      """;
  /** A row that has several holders has the number of their list in place of a transaction's. */
  private static final String HOLDERS =
      """
      SELECT m.xid, m.mode, (SELECT pid FROM pg_locks WHERE transactionid = m.xid AND granted
          AND mode = 'ExclusiveLock'),
        txid_status((txid_snapshot_xmax(txid_current_snapshot()) >> 32 << 32) + m.xid::text::int8)
      FROM ONLY %s t LEFT JOIN pg_get_multixact_members(nullif(t.xmax, ?::text::xid)) m ON true
      WHERE t.ctid = ?::text::tid
      """;

  // From the weakest mode to the strongest. Two conflict if their places add up to 3 or more.
  private static final List<String> WANTED =
      List.of("AccessShareLock", "RowShareLock", "ExclusiveLock", "AccessExclusiveLock");
  private static final List<String> HELD = List.of("keysh", "sh", "nokeyupd", "upd");

  private RowSharers() {}

  static Set<Edge> edges(Session lookout) throws SQLException {
    Set<Edge> edges = new HashSet<>();
    for (String[] wait : lookout.rows(WAITS)) {
      boolean isComplete = wait[3] != null && addHolders(wait, lookout, edges);
      if (!isComplete && wait[6].equals("true")) {
        for (String suspect : wait[5].split(" ")) {
          String lock = "a shared row of " + wait[2];
          edges.add(Edge.guess(Long.parseLong(wait[0]), Long.parseLong(suspect), lock));
        }
      }
    }
    return edges;
  }

  /** False if the row cannot be read, or has a holder that no session is known for. */
  private static boolean addHolders(String[] wait, Session lookout, Set<Edge> edges)
      throws SQLException {
    List<String[]> holders;
    try {
      // Even a read would queue behind DDL.
      lookout.run("SET lock_timeout = 50");
      holders = lookout.rows(HOLDERS.formatted(wait[2]), wait[1], wait[3]);
    } catch (SQLException error) {
      if (!lookout.isAlive()) {
        throw error;
      }
      return false;
    }
    // Without the awaited transaction, this list may be another row's.
    if (holders.stream().noneMatch(holder -> wait[1].equals(holder[0]))) {
      return holders.size() == 1 && holders.get(0)[0] == null;
    }
    boolean isComplete = true;
    for (String[] holder : holders) {
      int strength = WANTED.indexOf(wait[4]) + HELD.indexOf(holder[1].replaceFirst("^for", ""));
      if (strength >= 3 && holder[2] == null) {
        isComplete &= !"in progress".equals(holder[3]);
      } else if (strength >= 3 && !holder[2].equals(wait[0]) && !holder[0].equals(wait[1])) {
        String lock = "row " + wait[3] + " of " + wait[2];
        edges.add(new Edge(Long.parseLong(wait[0]), Long.parseLong(holder[2]), lock));
      }
    }
    return isComplete;
  }
}
