package amalgam;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A costly answer about the tables of MariaDB or MySQL, which stands until the next DDL there. */
final class DdlCache<T> {
  /** The origin is a run of a server, and the rights that a session got there as it logged in. */
  record Stamp(String origin, String counts) {}

  private static final int ANSWERS_MAX = 64;
  /** The high bits of UUID_SHORT are the time of the server's start. */
  private static final String SERVER =
      "SELECT CONCAT_WS(' ', UUID_SHORT() >> 24, @@GLOBAL.server_id, @@hostname, @@port,"
          + " DATABASE())";

  private static final String COUNTS =
      "SHOW GLOBAL STATUS WHERE variable_name IN ('Com_create_table', 'Com_alter_table',"
          + " 'Com_rename_table', 'Com_drop_table', 'Com_drop_db', 'Com_truncate', 'Com_optimize',"
          + " 'Com_create_index', 'Com_drop_index', 'Com_repair', 'Com_grant', 'Com_grant_role',"
          + " 'Com_grant_roles', 'Com_revoke', 'Com_revoke_all', 'Com_revoke_role', 'Com_flush',"
          + " 'Com_create_role', 'Com_drop_role', 'Com_create_trigger', 'Com_drop_trigger',"
          + " 'Com_create_view', 'Com_drop_view', 'Com_create_procedure', 'Com_alter_procedure',"
          + " 'Com_drop_procedure', 'Com_create_function', 'Com_alter_function',"
          + " 'Com_drop_function', 'Com_create_package', 'Com_create_package_body',"
          + " 'Com_drop_package', 'Com_drop_package_body')";
  private static final String UNDER_WAY =
      "SELECT 1 FROM information_schema.PROCESSLIST WHERE id <> CONNECTION_ID()"
          + " AND LEFT(info, 2000) RLIKE '(^|[^a-z_])"
          + "(create|alter|rename|drop|truncate|optimize|repair|grant|revoke|flush)[^a-z_]'";

  private final Chores.Chore<T> question;
  private final Map<Stamp, T> answers = new ConcurrentHashMap<>();

  DdlCache(Chores.Chore<T> question) {
    this.question = question;
  }

  /** Differs after any statement that may change a table or a right, and after a restart. */
  static Stamp stamp(Session session) throws SQLException {
    List<String[]> counts = session.rows(COUNTS);
    if (session.origin == null) {
      session.origin = session.value(SERVER) + " " + join(counts, "Com_(grant|revoke|flush).*");
    }
    return new Stamp(session.origin, join(counts, null));
  }

  private static String join(List<String[]> counts, String names) {
    var chosen = counts.stream().filter(row -> names == null || row[0].matches(names));
    return chosen.map(row -> row[1]).collect(Collectors.joining(" "));
  }

  /** The answer that stands for this stamp, or null if none is kept. */
  T peek(Stamp stamp) {
    return answers.get(stamp);
  }

  T get(Session session, Stamp stamp) throws SQLException {
    T known = peek(stamp);
    if (known != null) {
      return known;
    }
    // A statement is counted before it has done its work.
    boolean isSettled = session.value(UNDER_WAY) == null;
    T answer = question.run(session);
    if (answers.size() >= ANSWERS_MAX) {
      answers.clear();
    }
    if (isSettled) {
      answers.put(stamp, answer);
    }
    return answer;
  }
}
