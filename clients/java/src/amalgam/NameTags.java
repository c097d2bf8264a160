package amalgam;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Names a branch of MariaDB to the pools that do not read its receipt, since they have another
 * default database. Any user may ask who has a user lock, but none can list them. So the session
 * takes one for each letter of its label, and a reader tries every letter in every place.
 */
final class NameTags {
  private static final int LENGTH_MAX = 72;
  private static final String SPELLING =
      ("SELECT it letter FROM " + table("0123456789abcdef.:".chars().mapToObj("'%c'"::formatted)))
          + (" letters, (SELECT it place FROM " + table(IntStream.range(0, LENGTH_MAX).boxed()))
          + " numbers) places WHERE IS_USED_LOCK(CONCAT('amalgam ', ?, ' ', place, ' ', it)) = ?"
          + " ORDER BY place";
  private static final String TAGGED =
      "SELECT id, IS_USED_LOCK(CONCAT('amalgam ', id)) = id FROM information_schema.PROCESSLIST";

  private NameTags() {}

  private static String table(Stream<?> values) {
    return values
        .map(value -> "SELECT " + value + " it")
        .collect(Collectors.joining(" UNION ALL ", "(", ")"));
  }

  /** The expressions by which this session takes its locks. */
  static String locks(long session, Label label) {
    String text = new Label(label.cluster(), "0", label.txn()).text();
    String lock = "GET_LOCK('amalgam " + session;
    StringJoiner locks = new StringJoiner(", ").add(lock + "', 0)");
    for (int place = 0; place < text.length(); place++) {
      locks.add(lock + " " + place + " " + text.charAt(place) + "', 0)");
    }
    return locks.toString();
  }

  /** The sessions of the whole server that are in a pooled branch. */
  static Set<Long> sessions(Session lookout) throws SQLException {
    Set<Long> tagged = new HashSet<>();
    for (String[] row : lookout.rows(TAGGED)) {
      if ("1".equals(row[1])) {
        tagged.add(Long.valueOf(row[0]));
      }
    }
    return tagged;
  }

  /** That session's label, which names no resource. Null if it has none. */
  static Label read(long session, Session lookout) throws SQLException {
    var letters = lookout.rows(SPELLING, session, session).stream().map(row -> row[0]);
    return Label.parse(letters.collect(Collectors.joining()));
  }
}
