package amalgam;

import amalgam.FullText.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a user of MariaDB or MySQL who may write rows that would outlive an abort, such as
 * MyISAM's. A deputy is a trigger, routine, view or role with other rights than the session's. It
 * may write any table, so beside one the user must be able to list them all.
 */
final class Engines {
  private static final int NO_SUCH_DATABASE = 1049;
  private static final int DENIED = 1142;
  private static final int NO_SUCH_TABLE = 1146;
  private static final int NAMED_MAX = 10;
  private static final String WITHOUT_XA =
      "SELECT table_schema, table_name, engine, DATABASE() FROM information_schema.TABLES"
          + " WHERE table_schema NOT IN ('mysql', 'sys', 'information_schema',"
          + " 'performance_schema') AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')"
          + " AND engine NOT IN (SELECT engine FROM information_schema.ENGINES WHERE xa = 'YES')";
  private static final String WRITABLE_COLUMN =
      "SELECT 1 FROM information_schema.COLUMNS WHERE table_schema = ? AND table_name = ?"
          + " AND privileges RLIKE 'insert|update'";
  /** A trigger shows to whoever may fire it, but its definer may be hidden. */
  private static final String DEPUTIES =
      "SET STATEMENT lock_wait_timeout = 0 FOR SELECT place, name, kind, DATABASE() FROM ("
          + "SELECT trigger_schema place, trigger_name name, 'trigger' kind, definer"
          + " FROM information_schema.TRIGGERS"
          + " UNION ALL SELECT routine_schema, routine_name, 'routine', definer"
          + " FROM information_schema.ROUTINES WHERE security_type <> 'INVOKER'"
          + " UNION ALL SELECT table_schema, table_name, 'view', definer"
          + " FROM information_schema.VIEWS WHERE security_type <> 'INVOKER') code"
          + " WHERE place <> 'mysql' AND (place <> 'sys' OR kind = 'routine')"
          + " AND NOT (BINARY definer <=> BINARY CURRENT_USER())";

  private static final String ROUTINES =
      "SELECT routine_schema, routine_name, routine_type FROM information_schema.ROUTINES";
  /** A line of SHOW GRANTS, whose quotes depend on sql_mode. */
  private static final Pattern ROUTINE_GRANT =
      Pattern.compile(
          "(?s)GRANT [A-Z, ]*EXECUTE[A-Z, ]* ON (?<type>PROCEDURE|FUNCTION|PACKAGE(?: BODY)?)"
              + " (?<quote>[`\"])(?<place>.+?)\\2\\.\\2(?<name>.+)\\2 TO .*");

  private static final String IDLE_ROLES =
      "SELECT DISTINCT role_name FROM information_schema.APPLICABLE_ROLES WHERE BINARY role_name"
          + " NOT IN (SELECT BINARY role_name FROM information_schema.ENABLED_ROLES"
          + " WHERE role_name IS NOT NULL)";

  private final Set<String> named;
  /** Empty if there is none. */
  private final DdlCache<String> objections = new DdlCache<>(this::findObjection);

  /** Each of those that the program accepts is NAME, DATABASE.NAME or DATABASE.*. */
  Engines(Set<String> named) {
    this.named = Set.copyOf(named);
  }

  /** Why no branch may run in this session, or null. */
  String objection(Session session, DdlCache.Stamp stamp) throws SQLException {
    String why = objections.get(session, stamp);
    return why.isEmpty()
        ? null
        : why + ". To accept the risk, name each among the uncheckedTables of dataSource";
  }

  /** Whether there was no objection at this stamp, with no DDL under way. */
  boolean passed(DdlCache.Stamp stamp) {
    return "".equals(objections.peek(stamp));
  }

  private String findObjection(Session session) throws SQLException {
    String patience =
        session instanceof MariaDbSession ? "SET STATEMENT lock_wait_timeout = 0 FOR " : "";
    List<String[]> tables = unnamed(session.rows(patience + WITHOUT_XA));
    List<String[]> writable = new ArrayList<>();
    for (String[] row : tables) {
      if (mayWrite(new Table(row[0], row[1]), session)) {
        writable.add(row);
      }
    }
    if (!writable.isEmpty()) {
      return "an abort could not undo a write to "
          + list(describe(writable))
          + ". Change the engine to InnoDB, or take this user's right to write there";
    }
    boolean listsAll = mayListAllTables(session);
    List<String> deputies = listsAll && tables.isEmpty() ? List.of() : deputies(session);
    if (deputies.isEmpty()) {
      return "";
    } else if (listsAll) {
      return "an abort could not undo a write to %s through %s. Change the engine to InnoDB"
          .formatted(list(describe(tables)), list(deputies));
    }
    return list(deputies)
        + " may write a table without XA that this user cannot list, which no abort could undo."
        + " Let it list all tables, as by GRANT REFERENCES ON *.*";
  }

  private List<String> deputies(Session session) throws SQLException {
    if (!(session instanceof MariaDbSession)) {
      return List.of("any trigger that MySQL hides");
    }
    List<String> deputies = new ArrayList<>(describe(unnamed(session.rows(DEPUTIES))));
    deputies.addAll(describe(unnamed(hiddenRoutines(session))));
    for (String[] role : session.rows(IDLE_ROLES)) {
      if (!named.contains(role[0])) {
        deputies.add(role[0] + " (role)");
      }
    }
    return deputies;
  }

  /** The catalog leaves out a routine that the user may run only as a member of PUBLIC. */
  private static List<String[]> hiddenRoutines(Session session) throws SQLException {
    List<String[]> hidden = new ArrayList<>();
    Set<List<String>> listed = new HashSet<>();
    for (String[] row : session.rows(ROUTINES)) {
      listed.add(List.of(row[0], row[1].toLowerCase(Locale.ROOT), row[2]));
    }
    String own = session.value("SELECT DATABASE()");
    for (String[] line : session.rows("SHOW GRANTS")) {
      Matcher grant = ROUTINE_GRANT.matcher(line[0]);
      if (grant.matches()) {
        String quote = grant.group("quote");
        String place = grant.group("place").replace(quote + quote, quote);
        String name = grant.group("name").replace(quote + quote, quote);
        var routine = List.of(place, name.toLowerCase(Locale.ROOT), grant.group("type"));
        if (!place.equals("mysql") && !listed.contains(routine)) {
          hidden.add(new String[] {place, name, "routine", own});
        }
      }
    }
    return hidden;
  }

  /** Each row has a database, a name, a kind, and the session's database. */
  private List<String[]> unnamed(List<String[]> rows) {
    return rows.stream().filter(row -> spellings(row).noneMatch(named::contains)).toList();
  }

  private static Stream<String> spellings(String[] row) {
    String name = row[0] + "." + row[1];
    return Stream.of(name, row[0] + ".*", row[0].equals(row[3]) ? row[1] : name);
  }

  private static List<String> describe(List<String[]> rows) {
    return rows.stream().map(row -> row[0] + "." + row[1] + " (" + row[2] + ")").toList();
  }

  private static String list(List<String> names) {
    return names.stream().limit(NAMED_MAX).collect(Collectors.joining(", "))
        + (names.size() > NAMED_MAX ? " and others" : "");
  }

  /** Only a user with a right on all tables is told that one is missing, in whichever database. */
  private static boolean mayListAllTables(Session session) throws SQLException {
    try {
      session.run("SHOW CREATE TABLE `" + UUID.randomUUID() + "`.absent");
      return false;
    } catch (SQLException error) {
      if (!session.isAlive()) {
        throw error;
      }
      return error.getErrorCode() == NO_SUCH_TABLE || error.getErrorCode() == NO_SUCH_DATABASE;
    }
  }

  /** No view shows the right to delete, if it comes from a role or a pattern. */
  private static boolean mayWrite(Table table, Session session) throws SQLException {
    session.requireLegible(table);
    if (session.value(WRITABLE_COLUMN, table.schema(), table.name()) != null) {
      return true;
    }
    try {
      session.run("EXPLAIN DELETE FROM " + table);
      return true;
    } catch (SQLException error) {
      if (!session.isAlive()) {
        throw error;
      }
      return error.getErrorCode() != DENIED;
    }
  }
}
