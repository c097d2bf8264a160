package amalgam;

import amalgam.FullText.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses the tables of MariaDB or MySQL whose rows would outlive an abort, such as MyISAM's. */
final class Engines {
  private static final int DENIED = 1142;
  private static final int NAMED_MAX = 10;
  private static final String WITHOUT_XA =
      "/*M! SET STATEMENT lock_wait_timeout = 0 FOR */"
          + " SELECT table_schema, table_name, engine, DATABASE() FROM information_schema.TABLES"
          + " WHERE table_schema NOT IN ('mysql', 'sys', 'information_schema',"
          + " 'performance_schema') AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')"
          + " AND engine NOT IN (SELECT engine FROM information_schema.ENGINES WHERE xa = 'YES')";
  private static final String WRITABLE_COLUMN =
      "SELECT 1 FROM information_schema.COLUMNS WHERE table_schema = ? AND table_name = ?"
          + " AND privileges RLIKE 'insert|update'";

  private final Set<String> named;
  private final DdlCache<List<String>> refused = new DdlCache<>(this::list);

  /** Each of the tables that the program accepts is TABLE, DATABASE.TABLE or DATABASE.*. */
  Engines(Set<String> named) {
    this.named = Set.copyOf(named);
  }

  /** Why no branch may run in this session, or null. */
  String objection(Session session, String stamp) throws SQLException {
    List<String> tables = refused.get(session, stamp);
    if (tables.isEmpty()) {
      return null;
    }
    return "an abort could not undo a write to "
        + tables.stream().limit(NAMED_MAX).collect(Collectors.joining(", "))
        + (tables.size() > NAMED_MAX ? " and others" : "")
        + ". Change the engine to InnoDB, or take this user's right to write there. To accept"
        + " that, name each among the uncheckedTables of dataSource";
  }

  private List<String> list(Session session) throws SQLException {
    List<String> tables = new ArrayList<>();
    for (String[] row : session.rows(WITHOUT_XA)) {
      String name = row[0] + "." + row[1];
      var spellings = Stream.of(name, row[0] + ".*", row[0].equals(row[3]) ? row[1] : name);
      if (spellings.noneMatch(named::contains) && mayWrite(new Table(row[0], row[1]), session)) {
        tables.add(name + " (" + row[2] + ")");
      }
    }
    return tables;
  }

  /** No view shows the right to delete, if it comes from a role or a pattern. */
  private static boolean mayWrite(Table table, Session session) throws SQLException {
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
