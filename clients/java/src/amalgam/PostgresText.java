package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Reads PostgreSQL's SQL, in native/postgres_text. A session is escaping if it has
 * standard_conforming_strings off, so that a backslash is an escape in every string.
 */
final class PostgresText {
  /**
   * What a text does to its transaction.
   *
   * @param escape the first words of a statement that would leave the branch, or null
   * @param snapshot the statement by which it imports a snapshot, or nothing
   * @param level the isolation level that it asks for, or null
   */
  record Script(String escape, String snapshot, Integer level, boolean mayTakeSnapshot) {}

  /**
   * What a text may do to tables.
   *
   * @param names those in its statements that make, change or drop one, or null
   * @param isAnyTable whether it may replace others too
   * @param called the routines that it may call
   */
  record Changes(String names, boolean isAnyTable, List<String> called) {}

  private PostgresText() {}

  static Script read(String sql, boolean isEscaping) {
    String[] facts = script(sql.getBytes(UTF_8), isEscaping);
    Integer level = facts[2] == null ? null : Integer.valueOf(facts[2]);
    return new Script(facts[0], Objects.requireNonNullElse(facts[1], ""), level, facts[3] != null);
  }

  /** The SQL in a form that may follow our own first query, in a branch of this level. */
  static String adaptToBranch(String sql, boolean isEscaping, int level) {
    String adapted = rewrite(sql.getBytes(UTF_8), isEscaping, level, false)[0];
    return adapted == null ? sql : adapted;
  }

  /** The same, with this level in place of any that the SQL names. */
  static String withLevel(String sql, boolean isEscaping, int level) {
    String adapted = rewrite(sql.getBytes(UTF_8), isEscaping, level, true)[0];
    return adapted == null ? sql : adapted;
  }

  static Changes changesIn(String sql) {
    String[] facts = migration(sql.getBytes(UTF_8));
    List<String> called = Arrays.asList(facts).subList(2, facts.length);
    return new Changes(facts[0], facts[1] != null, called);
  }

  /** Whether the source of a function in SQL or PL/pgSQL may reach what it does not spell. */
  static boolean isOpaque(String source) {
    return opacity(source.getBytes(UTF_8))[0] != null;
  }

  /** By this, PostgreSQL finds all code that may be opaque. */
  static native String dynamicPattern();

  private static native String[] script(byte[] sql, boolean isEscaping);

  private static native String[] rewrite(
      byte[] sql, boolean isEscaping, int level, boolean replacesLevels);

  private static native String[] migration(byte[] sql);

  private static native String[] opacity(byte[] source);
}
