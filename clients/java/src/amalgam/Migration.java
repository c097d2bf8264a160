package amalgam;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;

/**
 * Collects the SQL by which a session outside any JTA transaction may replace {@link Tables}.
 * PostgreSQL does not say which session has made a table, so this reads the program's statements,
 * and the routines that they call.
 */
final class Migration {
  private final Set<String> changes = new HashSet<>();
  private final Set<String> called = new HashSet<>();
  private boolean namesNoTable;

  synchronized void note(String sql) {
    PostgresText.Changes found = PostgresText.changesIn(sql);
    if (found.names() != null) {
      changes.add(found.names());
    }
    namesNoTable |= found.isAnyTable();
    called.addAll(found.called());
  }

  synchronized boolean isEmpty() {
    return changes.isEmpty() && !namesNoTable && called.isEmpty();
  }

  /** Comes once its statements have committed or failed. */
  synchronized void accept(Chores observer) throws SQLException {
    try {
      observer.run(this::acceptAt);
    } finally {
      changes.clear();
      called.clear();
      namesNoTable = false;
    }
  }

  private Object acceptAt(Session session) throws SQLException {
    String bodies =
        "SELECT prosrc FROM pg_proc WHERE proname = ANY (?::text[]::name[])"
            + " AND oid >= 16384 AND provolatile = 'v'";
    for (int known = 0; known < called.size(); ) {
      known = called.size();
      Object names = session.connection.createArrayOf("text", called.toArray());
      session.rows(bodies, names).forEach(body -> note(body[0]));
    }
    if (!changes.isEmpty() || namesNoTable) {
      Tables.forget(String.join(";", changes), namesNoTable, session);
    }
    return null;
  }
}
