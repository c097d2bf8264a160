package amalgam;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Finds the tables that a statement of MariaDB may search by MATCH ... AGAINST. InnoDB fills a
 * full-text index only at the commit, so such a search meets no writer's lock, and leaves none that
 * stops a writer. Its whole table must be locked instead.
 */
final class FullText {
  /** SQL that runs when a statement has this name in it. */
  private record Definition(Pattern name, String sql) {}

  private static final Pattern SEARCH = Pattern.compile("(?i)\\bagainst\\s*+[-(/#]");
  private static final Pattern DEFINES = Pattern.compile("(?i)\\b(create|alter|rename)\\b");
  private static final String DEFINITIONS =
      "SELECT table_name, view_definition FROM information_schema.VIEWS"
          + " WHERE table_schema = DATABASE()"
          + " UNION ALL SELECT routine_name, routine_definition FROM information_schema.ROUTINES"
          + " WHERE routine_schema = DATABASE()"
          + " UNION ALL SELECT event_object_table, action_statement"
          + " FROM information_schema.TRIGGERS WHERE event_object_schema = DATABASE()";
  private static final String TABLES =
      "SELECT DISTINCT table_schema, table_name FROM information_schema.STATISTICS"
          + " WHERE LOCATE(BINARY LOWER(table_name), ?) AND index_type = 'FULLTEXT'"
          + " AND (table_schema = DATABASE() OR LOCATE(BINARY LOWER(table_schema), ?))"
          + " ORDER BY 1, 2";

  /** The views, routines and triggers that search. */
  private volatile List<Definition> searchers = List.of();

  private long nextReading = System.nanoTime();

  /** A view that the program has just made counts at once. */
  void noteStatement(String sql, Chores reader) {
    if (DEFINES.matcher(sql).find() && SEARCH.matcher(expand(sql, searchers)).find()) {
      try {
        reader.run(this::read);
      } catch (SQLException expected) {
        // The program's statement has worked all the same, and the next reading will show it.
      }
    }
  }

  /** The longer this takes, the less often it is done, but at least once a minute. */
  synchronized void readCatalog(Session session) throws SQLException {
    if (!(session instanceof MariaDbSession) || !Workers.hasCome(nextReading)) {
      return;
    }
    final long began = System.nanoTime();
    read(session);
    nextReading = began + Math.min(50 * (System.nanoTime() - began), MINUTES.toNanos(1));
  }

  private synchronized List<Definition> read(Session session) throws SQLException {
    List<String[]> rest = session.rows(DEFINITIONS);
    List<Definition> found = new ArrayList<>();
    for (int known = -1; known < found.size(); ) {
      known = found.size();
      for (String[] row : List.copyOf(rest)) {
        String reached = row[1] == null ? "" : expand(row[1], found);
        if (SEARCH.matcher(reached).find()) {
          found.add(new Definition(word(row[0]), row[1]));
          rest.remove(row);
        }
      }
    }
    searchers = found;
    return found;
  }

  /** Their names are quoted. */
  List<String> tablesOf(String sql, Session session) throws SQLException {
    String reached = expand(sql, searchers);
    if (!SEARCH.matcher(reached).find()) {
      return List.of();
    }
    String text = reached.toLowerCase(Locale.ROOT);
    return session.rows(TABLES, text, text).stream()
        .filter(table -> word(table[1]).matcher(reached).find())
        .map(table -> quote(table[0]) + "." + quote(table[1]))
        .toList();
  }

  /** The SQL, with all the definitions that it reaches. */
  private static String expand(String sql, List<Definition> definitions) {
    List<Definition> rest = new ArrayList<>(definitions);
    for (Definition definition : definitions) {
      if (definition.name().matcher(sql).find()) {
        rest.remove(definition);
        return expand(sql + "\n" + definition.sql(), rest);
      }
    }
    return sql;
  }

  private static Pattern word(String word) {
    return Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(word) + "(?!\\w)");
  }

  private static String quote(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
