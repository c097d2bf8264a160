package amalgam;

import java.sql.SQLException;
import java.util.stream.Collectors;

/** A costly answer about the tables of MariaDB or MySQL, which stands until the next DDL there. */
final class DdlCache<T> {
  private record Entry<T>(String stamp, T answer) {}

  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE variable_name IN ('Com_create_table', 'Com_alter_table',"
          + " 'Com_rename_table', 'Com_drop_table', 'Com_drop_db', 'Com_truncate', 'Com_optimize',"
          + " 'Com_create_index', 'Com_drop_index', 'Com_repair', 'Com_grant', 'Com_grant_role',"
          + " 'Com_grant_roles', 'Com_revoke', 'Com_flush')";
  private static final String UNDER_WAY =
      "SELECT 1 FROM information_schema.PROCESSLIST WHERE id <> CONNECTION_ID()"
          + " AND LEFT(info, 2000) RLIKE '(^|[^a-z_])"
          + "(create|alter|rename|drop|truncate|optimize|repair|grant|revoke|flush)[^a-z_]'";

  private final Chores.Chore<T> question;
  private volatile Entry<T> last;

  DdlCache(Chores.Chore<T> question) {
    this.question = question;
  }

  /** Differs after any statement that may change a table or a right, and after a restart. */
  static String stamp(Session session) throws SQLException {
    if (session.origin == null) {
      // The high bits of UUID_SHORT are the time of the server's start.
      String origin = "SELECT CONCAT_WS(' ', UUID_SHORT() >> 24, @@GLOBAL.server_id, DATABASE())";
      session.origin = session.value(origin);
    }
    var counts = session.rows(COUNTS).stream().map(row -> row[1]);
    return counts.collect(Collectors.joining(" ", session.origin + " ", ""));
  }

  T get(Session session, String stamp) throws SQLException {
    Entry<T> known = last;
    if (known != null && known.stamp().equals(stamp)) {
      return known.answer();
    }
    // A statement is counted before it has done its work.
    boolean isSettled = session.value(UNDER_WAY) == null;
    T answer = question.run(session);
    last = isSettled ? new Entry<>(stamp, answer) : null;
    return answer;
  }
}
