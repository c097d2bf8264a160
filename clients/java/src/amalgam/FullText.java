package amalgam;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Foresees which statements of MariaDB search by MATCH ... AGAINST. InnoDB fills a full-text index
 * only at the commit, so such a search meets no writer's lock, and leaves none that stops a writer.
 * {@link SearchGuard} locks its whole table instead.
 */
final class FullText {
  /** What a statement needs beyond the locks for the searches that can be read. */
  enum Care {
    NONE,
    /** It may search, so MariaDB is asked afterwards. */
    WATCH,
    /** It searches, and nobody says where. */
    LOCK_ALL,
    /** It may search, and asking at once would spoil its result. */
    LOCK_ALL_UNWATCHED
  }

  /**
   * The words are those of the statement, and of the readable definitions that it reaches. It is
   * unsure if those may lead to others that the catalog lacks, and may hide a search if the user
   * could not even list those.
   */
  record Forecast(long searches, Set<String> words, Care care, boolean isUnsure, boolean mayHide) {}

  record Table(String schema, String name) {
    @Override
    public String toString() {
      return "`" + schema.replace("`", "``") + "`.`" + name.replace("`", "``") + "`";
    }
  }

  /**
   * A statement, view, routine or trigger. It is opaque if some of its SQL cannot be read, and
   * foreign if it has another user's rights, with which it may reach what ours cannot see. A view
   * is plain if it calls no function, and reads only what our user can list.
   */
  private record Code(
      String schema,
      Set<String> words,
      long searches,
      boolean isOpaque,
      boolean isForeign,
      boolean isPlain) {
    static Code of(String schema, String text, boolean isForeign, boolean isPlain) {
      String sql = MariaDbText.withoutVersions(text);
      Set<String> words = wordsOf(schema + " " + sql);
      long searches = SEARCH.matcher(sql).results().count();
      boolean isOpaque = sql.isEmpty() || words.contains("execute");
      return new Code(schema, words, searches, isOpaque, isForeign, isPlain);
    }
  }

  /**
   * Each definition is under a word of its name, or "on" and one of its table's if it is a trigger.
   * The stamp changes when one is made. It is partial if another session's lock has hidden some.
   */
  private record Catalog(
      String stamp,
      String schema,
      boolean hasTables,
      boolean isPartial,
      Map<String, List<Code>> definitions) {}

  private static final int LOCK_WAIT_TIMEOUT = 1205;
  private static final int LEARNED_MAX = 10_000;
  private static final Set<String> WRITES = Set.of("insert", "update", "delete", "replace", "load");
  private static final Pattern SEARCH = Pattern.compile("(?i)(?:\\b|(?<=\\d))against\\s*+[-(/#*]");
  private static final Pattern DEFINES =
      Pattern.compile("Com_(create_(view|procedure|function|package_body|trigger)|rename_table)");
  /** In a view's text, as MariaDB spells it: a stored function, or whatever rows come from. */
  private static final Pattern SOURCE =
      Pattern.compile("`\\(|(?:\\bfrom|join) \\(*+(?!select )(?<table>`[^`]++`\\.`[^`]++`(?!`))?");

  private static final Pattern SEPARATOR = Pattern.compile("(?U)\\W++");
  private static final Pattern LITERAL =
      Pattern.compile("(?s)/\\*.*?\\*/|'(?:[^'\\\\]++|\\\\.)*+'|\"[^\"]*+\"|\\b\\d++\\b|[\\s,?]++");
  private static final String DEFINITIONS =
      "SET STATEMENT lock_wait_timeout = 0, max_error_count = 65535 FOR"
          + " SELECT table_schema, table_name, view_definition, 0, definer <> CURRENT_USER(), 1"
          + " FROM information_schema.VIEWS WHERE table_schema NOT IN ('sys', 'mysql')"
          + " UNION ALL SELECT routine_schema, routine_name, routine_definition, 0,"
          + " definer <> CURRENT_USER(), 0"
          + " FROM information_schema.ROUTINES WHERE routine_schema NOT IN ('sys', 'mysql')"
          + " UNION ALL SELECT event_object_schema, event_object_table, action_statement, 1,"
          + " definer <> CURRENT_USER(), 0"
          + " FROM information_schema.TRIGGERS WHERE event_object_schema NOT IN ('sys', 'mysql')";
  private static final String LISTED =
      "SELECT table_schema, table_name FROM information_schema.TABLES";
  private static final String DEFINING =
      "SELECT 1 FROM information_schema.PROCESSLIST WHERE id <> CONNECTION_ID()"
          + " AND LEFT(info, 2000)"
          + " RLIKE '(?s)[[:<:]](create|alter)[[:>:]]"
          + ".*[[:<:]](view|procedure|function|package|trigger)[[:>:]]|rename[[:space:]]+table'";
  /** Unlike the other views, these also show the tables that the user has no right to. */
  private static final String TABLES =
      "SELECT CONVERT(CONVERT(BINARY SUBSTRING_INDEX(name, '/', 1) USING filename) USING utf8mb4),"
          + " CONVERT(CONVERT(BINARY SUBSTRING_INDEX(name, '/', -1) USING filename) USING utf8mb4)"
          + " FROM information_schema.INNODB_SYS_TABLES WHERE name NOT LIKE '%/#sql%' AND table_id"
          + " IN (SELECT table_id FROM information_schema.INNODB_SYS_INDEXES WHERE type & 32)"
          + " ORDER BY name";

  /** For statements that were caught, without their literals. */
  private final Map<String, Care> learned = new ConcurrentHashMap<>();

  private volatile Catalog catalog = new Catalog("", "", false, false, Map.of());
  private volatile long nextReading = System.nanoTime();
  private long lastReading = nextReading;
  /** The searches of all sessions, at the last look. */
  private volatile String total;

  /** Reads the catalog again if a view, routine or trigger has been made, or if that is due. */
  void refresh(Session session, boolean mayBeDue) throws SQLException {
    read(session, mayBeDue && Workers.hasCome(nextReading));
  }

  String total() {
    return total;
  }

  /**
   * Whether any session has searched since there was this total. If so, the catalog then has all
   * that open branches have reached, since their locks let nobody change or hide that.
   */
  boolean catchUp(String earlier, Session observer) throws SQLException {
    String now = observer.rows("SHOW GLOBAL STATUS LIKE 'Feature_fulltext'").get(0)[1];
    total = now;
    if (now.equals(earlier)) {
      return false;
    }
    read(observer, catalog.isPartial() || !catalog.hasTables() && !tables(observer).isEmpty());
    return true;
  }

  private void read(Session session, boolean isDue) throws SQLException {
    String stamp =
        session.rows("SHOW GLOBAL STATUS LIKE 'Com_%re%'").stream()
            .filter(count -> DEFINES.matcher(count[0]).matches())
            .map(count -> count[1])
            .collect(Collectors.joining(" "));
    if (stamp.equals(catalog.stamp()) && !isDue) {
      return;
    }
    final long began = System.nanoTime();
    // A definition is counted before it is there.
    boolean isSettled = session.value(DEFINING) == null;
    Map<String, List<Code>> definitions = new HashMap<>();
    boolean isPartial = true;
    try {
      Set<String> listed = new HashSet<>();
      session.rows(LISTED).forEach(row -> listed.add(new Table(row[0], row[1]).toString()));
      for (String[] row : session.rows(DEFINITIONS)) {
        String sql = Objects.requireNonNullElse(row[2], "");
        boolean isPlain = row[5].equals("1") && readsOnly(listed, sql);
        Code code = Code.of(row[0], sql, !"0".equals(row[4]), isPlain);
        String key = (row[3].equals("1") ? "on " : "") + keyOf(row[1]);
        definitions.computeIfAbsent(key, none -> new ArrayList<>()).add(code);
      }
      isPartial =
          session.rows("SHOW WARNINGS").stream()
              .anyMatch(warning -> Integer.parseInt(warning[1]) == LOCK_WAIT_TIMEOUT);
    } catch (SQLException error) {
      if (error.getErrorCode() != LOCK_WAIT_TIMEOUT) {
        throw error;
      }
      definitions = catalog.definitions();
      isSettled = false;
    }
    String schema = session.value("SELECT DATABASE()");
    boolean hasTables = !tables(session).isEmpty();
    publish(new Catalog(isSettled ? stamp : "", schema, hasTables, isPartial, definitions), began);
  }

  private static boolean readsOnly(Set<String> listed, String view) {
    List<String> sources = SOURCE.matcher(view).results().map(it -> it.group(1)).toList();
    return !sources.isEmpty() && listed.containsAll(sources);
  }

  private synchronized void publish(Catalog read, long began) {
    if (began - lastReading < 0) {
      return;
    }
    catalog = read;
    lastReading = began;
    // The longer this takes, the less often it is due, but at least once a minute.
    nextReading = began + Math.min(50 * (System.nanoTime() - began), MINUTES.toNanos(1));
  }

  /** The session's database is the one that its driver knows, or one that the second text names. */
  Forecast forecast(String sql, String used, Session session) throws SQLException {
    Catalog known = catalog;
    Care care = learned.isEmpty() ? Care.NONE : learned.getOrDefault(shapeOf(sql), Care.NONE);
    if (known.definitions().isEmpty() && !known.hasTables() && !SEARCH.matcher(sql).find()) {
      return new Forecast(0, Set.of(), care, false, false);
    }
    long searches = 0;
    boolean writes = false;
    boolean isUnsure = known.stamp().isEmpty();
    Set<String> words = new HashSet<>();
    Set<Code> reached = Collections.newSetFromMap(new IdentityHashMap<>());
    // The driver knows the current database without a query, which would overwrite FOUND_ROWS().
    String schemas = known.schema() + " " + session.connection.getCatalog() + " " + used;
    Deque<Code> next = new ArrayDeque<>(List.of(Code.of(schemas, sql + ";", false, false)));
    while (!next.isEmpty()) {
      Code code = next.pop();
      words.addAll(code.words());
      searches += code.searches();
      isUnsure |= code.isForeign();
      if (code.isOpaque() && known.hasTables() && care == Care.NONE) {
        care = Care.WATCH;
      }
      Set<String> keys = new HashSet<>(code.words());
      writes |= !Collections.disjoint(keys, WRITES);
      if (writes) {
        code.words().forEach(word -> keys.add("on " + word));
      }
      for (String key : keys) {
        for (Code named : known.definitions().getOrDefault(key, List.of())) {
          if (mentions(code.words(), named.schema()) && reached.add(named)) {
            next.add(named);
          }
        }
      }
    }
    // A write through even a plain view may fire a trigger.
    boolean isRead = !writes;
    boolean mayHide = reached.stream().anyMatch(it -> it.isForeign() && !(it.isPlain() && isRead));
    boolean hasTables = known.hasTables();
    return new Forecast(searches, words, care, isUnsure && hasTables, mayHide && hasTables);
  }

  void learn(String sql, Care care) {
    if (learned.size() >= LEARNED_MAX) {
      learned.clear();
    }
    learned.merge(shapeOf(sql), care, (one, other) -> Collections.max(List.of(one, other)));
  }

  /** Those of the whole server. */
  static List<Table> tables(Session session) throws SQLException {
    return session.rows(TABLES).stream().map(row -> new Table(row[0], row[1])).toList();
  }

  static boolean mentions(Set<String> words, String name) {
    return words.containsAll(wordsOf(name));
  }

  private static String keyOf(String name) {
    return Collections.max(wordsOf(name));
  }

  /** The empty word is always one of them. */
  private static Set<String> wordsOf(String text) {
    return new HashSet<>(List.of(SEPARATOR.split(" " + text.toLowerCase(Locale.ROOT), -1)));
  }

  private static String shapeOf(String sql) {
    return LITERAL.matcher(sql).replaceAll("");
  }
}
