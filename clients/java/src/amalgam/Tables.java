package amalgam;

import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Notices that a PostgreSQL table with a branch's commit was replaced by another session, as by a
 * restore of that table alone.
 *
 * <p>The first branch that writes a table notes its name and oid in amalgam_branches. The name must
 * then stand for a table that has such a note, or for none.
 */
final class Tables {
  /** The notes of tables that exist, as one session has read them before its lease. */
  record Notes(Set<String> names, Set<String> namesWithOids) {}

  /** A note's key sorts after every resource's, and by its time. */
  private static final String IS_NOTE = "resource_id > 't' AND resource_id LIKE 't%'";
  /** The load of a whole dump changes every oid, so a note also has that of its own table. */
  private static final String ERA = "to_hex(note.tableoid::int)";

  private static final String SCHEMA = "left(md5(relnamespace::regnamespace::text), 8)";
  private static final String NAMESAKE =
      " pg_class t ON relname = txn::name AND relkind IN ('r', 'p')"
          + (" AND left(cluster_id, 8) = " + SCHEMA + " WHERE " + IS_NOTE);
  private static final String READ =
      "SELECT t.oid::regclass, cluster_id || txn, t.oid, bool_or(number = t.oid::int8)::text,"
          + " format('txn = %L AND cluster_id = %L', txn, cluster_id)"
          + (" FROM amalgam_branches note JOIN" + NAMESAKE + " AND substr(cluster_id, 9) = " + ERA)
          + " GROUP BY t.oid, txn, cluster_id";
  /** Unlike pg_class, this is not as of the branch's snapshot. */
  private static final String NAME_NOW =
      "(SELECT parts[cardinality(parts)]::name"
          + " FROM parse_ident(nullif(%1$s::regclass::text, %1$s::text)) parts)";
  /** A table that is younger than the snapshot goes by the row of the one that it has replaced. */
  private static final String USED =
      ("SELECT " + SCHEMA + " || to_hex(?::regclass::int), relname, relation, CASE")
          + " WHEN current_setting('transaction_read_only') = 'off' THEN modes ELSE '' END"
          + " FROM (SELECT relation, string_agg(mode, ' ') modes FROM pg_locks"
          + " WHERE pid = pg_backend_pid() AND relation >= 16384 GROUP BY 1"
          // To rename a schema takes no lock on its tables.
          + " UNION ALL SELECT unnest(ARRAY(SELECT oid FROM pg_class WHERE relnamespace = s.oid)),"
          + " 'moved' FROM pg_namespace s WHERE age(s.xmin) <= 0) locks"
          + (" JOIN pg_class t ON relname = " + NAME_NOW.formatted("relation"))
          + " WHERE relkind IN ('r', 'p') AND relname <> 'amalgam_branches' AND (t.oid = relation"
          + " OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation)"
          + (" AND relname IS DISTINCT FROM " + NAME_NOW.formatted("t.oid") + ")");
  private static final String DELETE =
      "DELETE FROM amalgam_branches WHERE (resource_id, txn) IN (SELECT resource_id, txn FROM ";
  private static final String FORGET =
      (DELETE + "amalgam_branches LEFT JOIN" + NAMESAKE)
          + " AND number IS DISTINCT FROM t.oid::int8 AND (? OR strpos(?, lower(txn)) > 0))";
  private static final String RENEW =
      ("UPDATE amalgam_branches SET number = id, cluster_id = stamp FROM (SELECT note.ctid place,")
          + (" t.oid::int8 id, " + SCHEMA + " || " + ERA + " stamp FROM amalgam_branches note JOIN")
          + (NAMESAKE + " AND substr(cluster_id, 9) <> " + ERA + ") loaded WHERE ctid = place");
  /** Keeps one note for each table, and the last 1,000 of those whose names are free. */
  private static final String TRIM =
      (DELETE + "(SELECT resource_id, txn, t.oid, row_number() OVER (PARTITION BY t.oid")
          + " ORDER BY number = t.oid::int8 DESC, resource_id DESC) FROM amalgam_branches LEFT JOIN"
          + (NAMESAKE + ") notes WHERE row_number > CASE WHEN oid IS NULL THEN 1000 ELSE 1 END)");

  /** A pool that has replaced a table outside a transaction forgets its note within this time. */
  private static final int FORGET_MILLIS = 500;

  private final String name;
  private volatile boolean isRefused;

  Tables(String name) {
    this.name = name;
  }

  /** Throws if a table has been replaced. */
  Notes check(Session session) throws SQLException {
    Notes notes = new Notes(new HashSet<>(), new HashSet<>());
    var rows = session.rows(READ);
    long patience = Workers.inMillis(FORGET_MILLIS);
    while (!replacedIn(rows).isEmpty() && !isRefused && !Workers.hasCome(patience)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      rows = session.rows(READ);
    }
    var replaced = replacedIn(rows);
    if (!replaced.isEmpty()) {
      throw refuse(
          replaced.stream().map(row -> row[0]).collect(Collectors.joining(", ")),
          replaced.stream().map(row -> row[4]).collect(Collectors.joining(" OR ")));
    }
    isRefused = false;
    for (String[] row : rows) {
      notes.names().add(row[1]);
      notes.namesWithOids().add(row[1] + " " + row[2]);
    }
    return notes;
  }

  private static List<String[]> replacedIn(List<String[]> rows) {
    return rows.stream().filter(row -> row[3].equals("false")).toList();
  }

  /** Notes the tables that a branch has written or replaced. */
  void note(Session branch, String receipts, Notes known, Chores observer) throws SQLException {
    boolean isChecked = false;
    for (String[] table : branch.rows(USED, receipts)) {
      String name = table[0] + table[1];
      if (known.namesWithOids().contains(name + " " + table[2])) {
        continue;
      }
      boolean isReplaced = known.names().contains(name);
      if (isReplaced && !isChecked) {
        // Another session sees only what others have replaced, and not the branch's own work.
        observer.run(this::check);
        isChecked = true;
      }
      if (table[3].matches(".*(Row|Access)Exclusive.*") || isReplaced && table[3].equals("moved")) {
        long time = System.currentTimeMillis() / 1000;
        String key = "t%08x%07x".formatted(time, ThreadLocalRandom.current().nextInt(1 << 28));
        String insert = "INSERT INTO " + receipts + " VALUES (?, ?, ?, ?)";
        branch.rows(insert, key, table[1], table[0], Long.valueOf(table[2]));
      }
    }
  }

  /** Accepts what has become of the tables that this SQL names, or of all. */
  static void forget(String sql, boolean isAll, Session session) throws SQLException {
    session.rows(FORGET, isAll, sql.toLowerCase(Locale.ROOT));
  }

  /** For a database that has all its commits, and is not being loaded. */
  static void tidy(Session session) throws SQLException {
    session.run(RENEW);
    session.run(TRIM);
  }

  private SQLException refuse(String tables, String notes) {
    String message =
        ("the database of " + name + " may lack commits: another session has replaced " + tables)
            + ". Restore the whole database. Or accept it as it is, and run there:"
            + (" DELETE FROM amalgam_branches WHERE " + notes);
    if (!isRefused) {
      Resource.LOG.log(Level.ERROR, message);
    }
    isRefused = true;
    return new SQLException(message, "08004");
  }
}
