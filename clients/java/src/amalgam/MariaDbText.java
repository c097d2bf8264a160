package amalgam;

import java.util.regex.Pattern;

/**
 * Judges MariaDB's SQL. How a session reads a text depends on its sql_mode and its server's
 * version. So a danger is looked for in all of the text, strings and comments included.
 */
final class MariaDbText {
  /** Opens a comment whose text the server may run. A word can follow its version at once. */
  private static final Pattern VERSION = Pattern.compile("(/\\*M?!)\\d++");

  /** Within a block, sql_mode=ORACLE calls a procedure by its bare name. */
  private static final Pattern CALL =
      Pattern.compile("(?is)\\b(call|execute|handler)\\b|\\A[^;]*+;.*\\bend\\b");
  /** DO, SET and VALUES read through a stored function. */
  private static final Pattern READ =
      Pattern.compile(
          "(?is)\\b(select|checksum)\\b"
              + "|(\\A|;)(?:[\\s(]++|/\\*M?!|\\*/|/\\*.*?\\*/|(?:#|--)[^\n]*+)*+"
              + "(do|set|values)\\b[^(]*+\\(");

  private static final Pattern QUERY =
      Pattern.compile("(?is)(?:[\\s(]++|/\\*(?!M?!).*?\\*/)*+(select|with)\\b[^;]*+[;\\s]*+");
  /** These lock whatever they read. */
  private static final Pattern WRITE =
      Pattern.compile("(?i)\\s*+(insert|update|delete|replace)\\b[^;]*+[;\\s]*+");

  private static final Pattern ABOUT_LAST_STATEMENT =
      Pattern.compile(
          "(?i)\\s*select\\s+(found_rows|row_count)\\s*\\(\\s*\\)"
              + "(\\s*(as\\s+)?\\w+)?(\\s*from\\s+dual)?[\\s;]*");

  private MariaDbText() {}

  /** The text with a boundary before each of its words. */
  static String withoutVersions(String sql) {
    return sql.contains("/*") ? VERSION.matcher(sql).replaceAll("$1 ") : sql;
  }

  static boolean mayCallProcedure(String sql) {
    return CALL.matcher(withoutVersions(sql)).find();
  }

  /** Whether it may read without locks if it commits by itself. */
  static boolean mayReadUnlocked(String sql) {
    return !WRITE.matcher(sql).matches()
        && !ABOUT_LAST_STATEMENT.matcher(sql).matches()
        && (READ.matcher(withoutVersions(sql)).find() || mayCallProcedure(sql));
  }

  /** Whether it is sure to be one query. */
  static boolean isQuery(String sql) {
    return QUERY.matcher(sql).matches();
  }
}
