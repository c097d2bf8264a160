package amalgam;

import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the statements in PostgreSQL's SQL that end a transaction, or set its modes. */
final class PostgresText {
  private static final Pattern COMMENT_OR_QUOTE =
      Pattern.compile(
          "(?s)--[^\n]*+|"
              + comment(8)
              + "|(?<!\\w)[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\""
              + "|(?<![\\w$])(\\$(?:[^\\W\\d]\\w*+)?\\$).*?\\1");
  /** These drop the guard, so that later statements could commit. COMMIT does after an error. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+"
              + "(commit|end|abort|close\\s++all|rollback(?!\\s++(?:\\w++\\s++)?to\\b))\\b");

  /** A statement that sets the modes of the running transaction. */
  private static final Pattern MODES =
      Pattern.compile(
          "(?i)(?:^|;)\\s*+(?:begin(?!\\s++atomic)|start\\s++transaction"
              + "|set\\s++(?:(?:local|session)\\s++)?transaction(_isolation)?)\\b[^;]*+");

  private static final Pattern IMPORT =
      Pattern.compile("(?i)\\bset\\s++transaction\\s++snapshot\\s*+'[-\\p{XDigit}]++'");
  private static final Pattern NO_SNAPSHOT =
      Pattern.compile("(?is)\\s*+(?:(?:set|reset|show|lock|begin|start)\\b.*+)?");

  private static final Pattern LEVEL =
      Pattern.compile("(?i)\\b(?:serializable|repeatable|(?:un)?committed)\\b");
  private static final Pattern NAMED_LEVEL =
      Pattern.compile(
          "(?i)\\b(isolation\\s++level|transaction_isolation\\s*+(=|to))\\s*+'?"
              + "(?:serializable|repeatable\\s++read|read\\s++(?:un)?committed)'?");
  private static final Map<Integer, String> LEVELS =
      Map.of(
          Connection.TRANSACTION_SERIALIZABLE, "SERIALIZABLE",
          Connection.TRANSACTION_REPEATABLE_READ, "REPEATABLE READ",
          Connection.TRANSACTION_READ_COMMITTED, "READ COMMITTED",
          Connection.TRANSACTION_READ_UNCOMMITTED, "READ UNCOMMITTED");
  private static final Pattern DEFERRABLE = Pattern.compile("(?i)\\b(?:not\\s++)?deferrable\\b");
  private static final Pattern ROUTINE_BODY =
      Pattern.compile("(?is)\\bbegin\\s++atomic\\b.*?;\\s*+end\\b");

  private PostgresText() {}

  /** The first words of a statement that would leave the branch, or null. */
  static String escapeIn(String sql) {
    var escape = ESCAPE.matcher(ROUTINE_BODY.matcher(bare(sql)).replaceAll(" "));
    return escape.find() ? escape.group(1) : null;
  }

  /** The statement by which this SQL imports a snapshot, or nothing. */
  static String importOf(String sql) {
    var found = IMPORT.matcher(sql);
    return found.find() && !bare(sql).substring(found.start(), found.end()).isBlank()
        ? found.group() + ";"
        : "";
  }

  static boolean takesNoSnapshot(String sql) {
    return importOf(sql).isEmpty()
        && Arrays.stream(bare(sql).split(";")).allMatch(NO_SNAPSHOT.asMatchPredicate());
  }

  /** Puts this level in place of any that the SQL names. */
  static String withLevel(String sql, int isolation) {
    String adapted = adaptToBranch(sql, isolation);
    return NAMED_LEVEL.matcher(adapted).replaceAll(it -> it.group(1) + nameIn(it, isolation));
  }

  private static String nameIn(MatchResult mode, int level) {
    return mode.group(2) == null ? " " + LEVELS.get(level) : " '" + LEVELS.get(level) + "'";
  }

  /** After our own first query, PostgreSQL lets that statement name only the level that it has. */
  static int levelAskedBy(String sql, int otherwise) {
    String bare = bare(sql);
    int asked = otherwise;
    for (var modes = MODES.matcher(bare); modes.find(); ) {
      // The value of transaction_isolation may be in quotes.
      var level = LEVEL.matcher(modes.group(1) == null ? bare : sql);
      if (level.region(Math.max(modes.start(), modes.end(1)), modes.end()).find()) {
        asked = levelNamed(level.group().toUpperCase(Locale.ROOT));
      }
    }
    return asked;
  }

  private static int levelNamed(String word) {
    return LEVELS.keySet().stream()
        .filter(level -> List.of(LEVELS.get(level).split(" ")).contains(word))
        .findAny()
        .orElseThrow();
  }

  /**
   * After a query PostgreSQL refuses DEFERRABLE, so the branch's level is named in its place. That
   * mode only waits for writers to end, as the branch has done for its turn.
   */
  static String adaptToBranch(String given, int isolation) {
    // The branch has started with the snapshot, or else this is not admitted.
    String sql =
        importOf(given).isEmpty() ? given : IMPORT.matcher(given).replaceFirst("RESET amalgam.x");
    if (!DEFERRABLE.matcher(sql).find()) {
      return sql;
    }
    String bare = bare(sql);
    String level = "ISOLATION LEVEL " + LEVELS.get(levelAskedBy(sql, isolation));
    StringBuilder adapted = new StringBuilder();
    int copied = 0;
    for (var modes = MODES.matcher(bare); modes.find(); ) {
      for (var mode = DEFERRABLE.matcher(bare).region(modes.start(), modes.end()); mode.find(); ) {
        adapted.append(sql, copied, mode.start()).append(level);
        copied = mode.end();
      }
    }
    return adapted.append(sql, copied, sql.length()).toString();
  }

  /** Blanks out comments and quotes, and leaves all else in its place. */
  private static String bare(String sql) {
    return COMMENT_OR_QUOTE.matcher(sql).replaceAll(it -> " ".repeat(it.end() - it.start()));
  }

  /** A pattern for a comment, with others nested in it. */
  private static String comment(int depth) {
    String inner = depth == 0 ? "/" : comment(depth - 1) + "|/(?!\\*)";
    return "/\\*(?:[^*/]++|\\*(?!/)|" + inner + ")*+\\*/";
  }
}
