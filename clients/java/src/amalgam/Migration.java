package amalgam;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Collects the SQL by which a session outside any JTA transaction may replace {@link Tables}.
 * PostgreSQL does not say which session has made a table, so this reads the program's statements,
 * and the routines that they call.
 */
final class Migration {
  private static final Pattern CHANGE =
      Pattern.compile(
          "(?i)\\b((drop|alter)\\s++(?<many>schema|owned)"
              + "|(drop|alter|create(\\s++unlogged)?)\\s++table)\\b[^;]*+");
  /** Dynamic SQL puts the name in later. */
  private static final Pattern COMPUTED = Pattern.compile("'\\s*+\\|\\||%(\\d\\$)?[Is]");

  private static final Pattern CALL = Pattern.compile("(?U)\\b(\\w++)\"?\\s*+[(}]");

  private final Set<String> changes = new HashSet<>();
  private final Set<String> called = new HashSet<>();
  private boolean namesNoTable;

  synchronized void note(String sql) {
    boolean mayBeDynamic = sql.toLowerCase(Locale.ROOT).contains("execute");
    for (var change = CHANGE.matcher(sql); change.find(); ) {
      changes.add(change.group());
      namesNoTable |= change.group("many") != null;
      namesNoTable |= mayBeDynamic && COMPUTED.matcher(change.group()).find();
    }
    for (var call = CALL.matcher(sql); call.find(); ) {
      called.add(call.group(1));
      called.add(call.group(1).toLowerCase(Locale.ROOT));
    }
  }

  synchronized boolean isEmpty() {
    return changes.isEmpty() && called.isEmpty();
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
        "SELECT prosrc FROM pg_proc WHERE proname = ANY (string_to_array(?, ' ')::name[])"
            + " AND oid >= 16384 AND provolatile = 'v'";
    for (int known = 0; known < called.size(); ) {
      known = called.size();
      session.rows(bodies, String.join(" ", called)).forEach(body -> note(body[0]));
    }
    if (!changes.isEmpty()) {
      Tables.forget(String.join(";", changes), namesNoTable, session);
    }
    return null;
  }
}
