package amalgam;

import amalgam.Session.Edge;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads from InnoDB which sessions wait for which.
 *
 * <p>InnoDB answers from a cache, which it renews only if nobody has read it for 100 ms. So all
 * processes read it at the same ticks of the database's clock. And a look counts only if the cache
 * shows that very look as a running query. InnoDB's status report is never stale, but says less.
 */
final class MariaDbWaits {
  private static final int TRIES = 3;
  private static final String LOOK =
      "BEGIN NOT ATOMIC START TRANSACTION WITH CONSISTENT SNAPSHOT;"
          + " DO 'NONCE', SLEEP((125000 - MICROSECOND(SYSDATE(6)) % 125000) / 1e6);"
          + " SELECT LOCATE('NONCE', t.trx_query), t.trx_mysql_thread_id, b.trx_mysql_thread_id,"
          + " CONCAT_WS(' ', l.lock_table, l.lock_index, l.lock_data),"
          + " w.requested_lock_id, w.blocking_lock_id"
          + " FROM information_schema.INNODB_TRX t"
          + " LEFT JOIN information_schema.INNODB_LOCK_WAITS w"
          + " ON w.requesting_trx_id = t.trx_id AND w.requested_lock_id = t.trx_requested_lock_id"
          + " LEFT JOIN information_schema.INNODB_TRX b ON b.trx_id = w.blocking_trx_id"
          + " AND b.trx_lock_structs > 0 AND b.trx_mysql_thread_id <> t.trx_mysql_thread_id"
          + " LEFT JOIN information_schema.INNODB_LOCKS l ON l.lock_id = w.requested_lock_id"
          + " LIMIT 18446744073709551615;"
          + " COMMIT; END";
  /** One transaction of the status report, if a session has it. */
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?s)(?<trx>\\d+), (?<state>[^\n]*).*?\nMariaDB thread id (?<session>\\d+),(?<rest>.*)");
  /** A wait for a row, whose two hidden fields begin with the transaction that wrote it last. */
  private static final Pattern WAIT_FOR_ROW =
      Pattern.compile(
          "TO BE GRANTED:\nRECORD LOCKS .* page no (?<page>\\d+) .* index PRIMARY of table"
              + " (?<table>.*) trx id \\d+ lock.mode [SX](?: locks rec but not gap)? waiting\n"
              + "Record lock, heap no (?<row>\\d+) .*\n(?: \\d+: .*\n){1,32}?"
              + " \\d+: len 6; hex (?<writer>\\p{XDigit}{12});.*\n \\d+: len 7;");

  /** A wait that only earlier requests hold up. An insert may also wait for later ones. */
  private static final Pattern WAIT_IN_QUEUE =
      Pattern.compile(
          "\nMariaDB thread id (?<session>\\d+),(?s:.*)\n-+ TRX HAS BEEN WAITING (?<time>\\d+)"
              + " (?<unit>SEC|us|ns) .*\nRECORD LOCKS .* (?<lock>page no .*) trx id \\d+"
              + " (?!.*insert intention)");
  /** Any transaction of the report that has locks on rows. */
  private static final Pattern HOLDER =
      Pattern.compile(
          "(?s)[^\n]*?(?:(?<age>\\d+) sec[^\n]*)?\n.*?, [1-9]\\d* row lock\\(s\\)[^\n]*"
              + "(?:\nMariaDB thread id (?<session>\\d+),)?.*");

  private MariaDbWaits() {}

  static Set<Edge> edges(Session lookout, Resource warned) throws SQLException {
    for (int tries = 0; tries < TRIES; tries++) {
      // Each request and lock that holds it up, with the pairs of sessions that these may be of.
      Map<String, Set<Edge>> conflicts = new HashMap<>();
      boolean isFresh = false;
      String look = LOOK.replace("NONCE", UUID.randomUUID().toString());
      try (Statement statement = lookout.connection.createStatement();
          ResultSet rows = statement.executeQuery(look)) {
        while (rows.next()) {
          isFresh |= rows.getInt(1) > 0;
          if (rows.getLong(3) != 0) {
            conflicts
                .computeIfAbsent(rows.getString(5) + " " + rows.getString(6), it -> new HashSet<>())
                .add(new Edge(rows.getLong(2), rows.getLong(3), rows.getString(4)));
          }
        }
      }
      if (isFresh) {
        return conflicts.values().stream()
            .flatMap(MariaDbWaits::provedIfAlone)
            .collect(Collectors.toCollection(HashSet::new));
      }
    }
    warned.warn("not all waits for rows are seen: another program reads INNODB_TRX too often");
    Set<Edge> edges = waitsForWriters(lookout);
    edges.addAll(waitsWithOneSuspect(lookout));
    edges.addAll(guesses(edges, lookout));
    return edges;
  }

  /** InnoDB gives the number 0 to all transactions that have written nothing. */
  private static Stream<Edge> provedIfAlone(Set<Edge> candidates) {
    return candidates.stream()
        .map(it -> candidates.size() == 1 ? it : Edge.guess(it.waiter(), it.blocker(), it.lock()));
  }

  /** Any other wait leads, in the end, to some transaction that has row locks and wants none. */
  private static Set<Edge> guesses(Set<Edge> known, Session lookout) throws SQLException {
    Set<Long> waiters = new HashSet<>();
    Set<Long> suspects = new HashSet<>();
    for (String entry : entries(lookout.connection).stream().skip(1).toList()) {
      Matcher holder = HOLDER.matcher(entry);
      if (holder.matches() && holder.group("session") != null) {
        boolean waits = entry.contains(" TRX HAS BEEN WAITING ");
        (waits ? waiters : suspects).add(sessionOf(holder));
      }
    }
    known.forEach(edge -> waiters.remove(edge.waiter()));
    Set<Edge> guesses = new HashSet<>();
    waiters.forEach(waiter -> suspects.forEach(it -> guesses.add(Edge.guess(waiter, it, "a row"))));
    return guesses;
  }

  static boolean hasPreparedBranch(long session, Session lookout) throws SQLException {
    return report(lookout.connection).stream()
        .anyMatch(it -> sessionOf(it) == session && it.group("state").contains("PREPARED"));
  }

  /** A transaction that has written a row, and has not ended, has its lock. */
  private static Set<Edge> waitsForWriters(Session lookout) throws SQLException {
    List<Matcher> entries = report(lookout.connection);
    Map<Long, Long> sessions = new HashMap<>();
    entries.forEach(entry -> sessions.put(Long.valueOf(entry.group("trx")), sessionOf(entry)));
    Set<Edge> edges = new HashSet<>();
    for (Matcher entry : entries) {
      Matcher wait = WAIT_FOR_ROW.matcher(entry.group("rest"));
      Long blocker = wait.find() ? sessions.get(Long.valueOf(wait.group("writer"), 16)) : null;
      if (blocker != null && blocker != sessionOf(entry)) {
        String row = " page " + wait.group("page") + " row " + wait.group("row");
        edges.add(new Edge(sessionOf(entry), blocker, wait.group("table") + row));
      }
    }
    return edges;
  }

  /** If only one transaction that is older than a wait has locked any row, it has that lock. */
  private static Set<Edge> waitsWithOneSuspect(Session lookout) throws SQLException {
    List<String> entries = entries(lookout.connection);
    if (!entries.get(0).contains("LIST OF TRANSACTIONS") || entries.get(0).contains("truncated")) {
      return Set.of();
    }
    List<Matcher> holders =
        entries.stream().skip(1).map(HOLDER::matcher).filter(Matcher::matches).toList();
    Set<Edge> edges = new HashSet<>();
    for (Matcher waiter : holders) {
      Matcher wait = WAIT_IN_QUEUE.matcher(waiter.group());
      if (!wait.find()) {
        continue;
      }
      // Some versions call their microseconds "ns". Whole seconds may each be off by one.
      long unit = wait.group("unit").equals("SEC") ? 1 : 1_000_000;
      long seconds = Long.parseLong(wait.group("time")) / unit - (unit == 1 ? 1 : 0);
      List<String> suspects =
          holders.stream()
              .filter(it -> it != waiter)
              .filter(it -> it.group("age") == null || Long.parseLong(it.group("age")) >= seconds)
              .map(it -> it.group("session"))
              .toList();
      if (suspects.size() == 1 && suspects.get(0) != null) {
        edges.add(new Edge(sessionOf(wait), Long.parseLong(suspects.get(0)), wait.group("lock")));
      }
    }
    return edges;
  }

  /** InnoDB's numbers for the prepared branches that another session still has. */
  static Set<Long> preparedInOtherSessions(Connection lookout) throws SQLException {
    long own = Long.parseLong(cell(lookout, "SELECT CONNECTION_ID() LIMIT 1", 1));
    return report(lookout).stream()
        .filter(it -> sessionOf(it) != own && it.group("state").contains("PREPARED"))
        .map(it -> Long.valueOf(it.group("trx")))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static String cell(Connection lookout, String query, int column) throws SQLException {
    try (Statement statement = lookout.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getString(column);
    }
  }

  private static List<Matcher> report(Connection lookout) throws SQLException {
    return entries(lookout).stream().map(ENTRY::matcher).filter(Matcher::matches).toList();
  }

  /** The status report up to its first transaction, and then each of those. */
  private static List<String> entries(Connection lookout) throws SQLException {
    return List.of(cell(lookout, "SHOW ENGINE INNODB STATUS", 3).split("\n---TRANSACTION "));
  }

  private static long sessionOf(Matcher entry) {
    return Long.parseLong(entry.group("session"));
  }
}
