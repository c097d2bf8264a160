package amalgam;

import amalgam.FullText.Care;
import amalgam.FullText.Forecast;
import amalgam.FullText.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Locks the tables that one branch of MariaDB searches, and aborts it if it has searched any other.
 *
 * <p>MariaDB counts a session's searches, wherever their SQL is. But reading that count overwrites
 * FOUND_ROWS() and ROW_COUNT(), and fetches the rest of a streamed result. So it is read only
 * around the statements that may search, and at the end. Another session reads the count of the
 * whole server after each statement, and the forecast is made again if that has risen.
 */
final class SearchGuard {
  private static final Pattern COMMENT_OR_TEXT =
      Pattern.compile(
          "(?s)/\\*(?!M?!).*?\\*/|(?:#|--(?=[\\s\\p{Cntrl}]))[^\n]*+|`[^`]*+`"
              + "|'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"");
  /** One statement with no branches, and no comment that the server may or may not run. */
  private static final Pattern SIMPLE =
      Pattern.compile(
          "(?is)(?!.*/\\*)[\\s(]*+(select|with|insert|update|delete|replace)\\b[^;]*+[;\\s]*+");

  private static final Pattern OWN_SEARCH = Pattern.compile("(?i)\\)\\s*+against\\s*+\\(");
  private static final Pattern ABOUT_LAST_STATEMENT =
      Pattern.compile(
          "(?i)^[\\s;]*+[^;]*?\\b((found_rows|row_count)\\s*+\\(|diagnostics\\b[^;]*row_count\\b)");
  private static final Pattern WARNINGS =
      Pattern.compile("(?i)^\\s*+(show|get)\\b.*\\b(warnings|diagnostics)\\b|warning_count");
  private static final Pattern COUNTS_ROWS = Pattern.compile("(?i)\\bsql_calc_found_rows\\b");
  private static final Pattern USE =
      Pattern.compile("(?im)(?:^|[;/\\d])\\s*+use\\b(?!\\s++(?:index|key)\\b)[^;']{0,200}+");
  private static final Pattern EXECUTE = Pattern.compile("(?i)\\bexecute\\b");
  private static final Set<Integer> DENIED = Set.of(1044, 1142, 1143);
  private static final int NO_SUCH_TABLE = 1146;
  private static final int UNCHECKED_MAX = 1000;

  private final Session session;
  private final FullText searches;
  private final Chores observer;
  /** What may name the session's database, since the server need not tell the driver. */
  private final Set<String> used = new HashSet<>();
  /** The statements since the count was last read. */
  private final Set<String> unchecked = new HashSet<>();

  /** A new or reset session has not searched. */
  private long count;

  private String last = "";
  /** For how many searches the last statement has the locks, but for those that are denied. */
  private long covered;

  /** MariaDB is sure to count each of those, so no hidden search can pass for one of them. */
  private boolean isExact;

  private List<Table> denied = List.of();
  private boolean isWatched;
  /** All its searches could be read, so a higher count only means that they ran more than once. */
  private boolean isReadable;

  /** The last statement's forecast, until it has been reviewed. */
  private Forecast unreviewed;
  /** The server's count from before that statement. Null if its searches may be yet to come. */
  private String total;

  SearchGuard(Session session, Pool pool) {
    this.session = session;
    this.searches = pool.searches;
    this.observer = pool.observer;
  }

  /** Comes before each statement. */
  void admit(String sql, boolean streams) throws SQLException {
    String bare = COMMENT_OR_TEXT.matcher(sql).replaceAll(" ");
    boolean isAboutLast = ABOUT_LAST_STATEMENT.matcher(bare).find();
    boolean wantsWarnings = WARNINGS.matcher(bare).find();
    if (isAboutLast && isWatched || wantsWarnings && session.erasedWarnings != null) {
      searches.learn(last, Care.LOCK_ALL_UNWATCHED);
      throw conflict("the pool has overwritten its count of rows or its warnings");
    }
    session.erasedWarnings = null;
    USE.matcher(sql).results().forEach(use -> used.add(use.group()));
    Forecast forecast = forecast(sql);
    unreviewed = forecast;
    total = streams ? null : searches.total();
    boolean isFragile = streams || COUNTS_ROWS.matcher(sql).find();
    Care care =
        forecast.care() != Care.NONE && isFragile ? Care.LOCK_ALL_UNWATCHED : forecast.care();
    // Where its strings and names end then depends on sql_mode.
    boolean isAmbiguous = sql.contains("\\'") || sql.contains("\\\"") || bare.contains("[");
    boolean countsAll = forecast.searches() == (isAmbiguous ? 0 : sureSearches(bare));
    // The count would not tell a hidden search from one that can be read.
    boolean locksAll =
        care != Care.NONE && (care != Care.WATCH || forecast.searches() > 0)
            || forecast.mayHide() && !countsAll;
    boolean locks = locksAll || forecast.searches() > 0;
    if (isAboutLast && locks) {
      String why = "its search would overwrite the last count of rows. Read that first";
      throw AbortedException.of(Reason.VETOED, why, null);
    } else if (covered > 0 && !locks && (isAboutLast || wantsWarnings)) {
      // One check then stands for both statements.
      if (!isExact && (care == Care.WATCH || forecast.mayHide())) {
        searches.learn(last, Care.LOCK_ALL_UNWATCHED);
        throw conflict("a hidden full-text search could pass for one of the statement before");
      }
      last = sql;
      isWatched = care == Care.WATCH;
      isReadable &= !isWatched;
      return;
    } else if (locks || covered > 0) {
      check();
    }
    denied = locks ? lock(locksAll ? null : forecast.words()) : List.of();
    if (!locksAll) {
      refuseIfDenied();
    }
    if (locksAll) {
      unreviewed = null;
    } else if (isFragile && forecast.isUnsure() && !isAboutLast) {
      lock(null);
      unreviewed = null;
    }
    last = sql;
    covered = locksAll ? Long.MAX_VALUE : forecast.searches();
    isExact = locksAll || countsAll;
    isReadable = locks && !locksAll && !forecast.isUnsure();
    isWatched = locks ? !denied.isEmpty() && care != Care.LOCK_ALL_UNWATCHED : care == Care.WATCH;
    if (unchecked.size() < UNCHECKED_MAX) {
      unchecked.add(sql);
    }
  }

  /** MariaDB counts a statement's own searches as it resolves its names, even if they never run. */
  private static long sureSearches(String bare) {
    long spelled = OWN_SEARCH.matcher(bare).results().count();
    return spelled > 0 && SIMPLE.matcher(bare).matches() ? spelled : 0;
  }

  /** The server counts a search that it only prepares, too. */
  void admitPrepare(String sql) throws SQLException {
    Forecast forecast = forecast(sql);
    if (forecast.searches() > 0 || forecast.care().compareTo(Care.WATCH) > 0) {
      check();
      covered = Long.MAX_VALUE;
      isExact = true;
      denied = List.of();
      unchecked.add(sql);
    }
  }

  /** Whether the program may see the last statement's result only after a check. */
  boolean isCheckDue() throws SQLException {
    Forecast before = unreviewed;
    unreviewed = null;
    if (before != null && mayHaveMissedSearch(before)) {
      isWatched = true;
      isReadable = false;
    }
    boolean isDue = isWatched && !unchecked.isEmpty();
    if (isDue) {
      session.erasedWarnings = session.connection.getWarnings();
    }
    return isDue;
  }

  private boolean mayHaveMissedSearch(Forecast before) throws SQLException {
    try {
      if (!observer.run(other -> searches.catchUp(total, other))) {
        return false;
      }
    } catch (SQLException error) {
      String why = "its pool cannot look for full-text searches: " + error.getMessage();
      throw AbortedException.of(Reason.FAILURE, why, error);
    }
    Forecast now = forecast(last);
    boolean isSame = now.searches() == before.searches() && before.words().containsAll(now.words());
    boolean mayHide = now.care() != Care.NONE || now.mayHide();
    if (now.searches() > 0 && !isSame || mayHide && !isExact) {
      throw conflict("it has reached a full-text search whose definition the pool had not read");
    }
    return now.care() != Care.NONE || now.isUnsure();
  }

  private Forecast forecast(String sql) throws SQLException {
    return searches.forecast(sql, String.join(" ", used), session);
  }

  /** Throws the abort if the session has searched without its locks. */
  void check() throws SQLException {
    if (unchecked.isEmpty()) {
      return;
    }
    long now = Long.parseLong(session.rows("SHOW STATUS LIKE 'Feature_fulltext'").get(0)[1]);
    if (now != count) {
      refuseIfDenied();
      if (now - count > covered && !isReadable) {
        // The next try finds the one among them.
        Care care = unchecked.size() == 1 ? Care.LOCK_ALL : Care.WATCH;
        unchecked.forEach(sql -> searches.learn(sql, care));
        searches.learn(last, isWatched ? Care.LOCK_ALL : care);
        throw conflict("it has made a full-text search that the pool had not foreseen");
      }
    }
    if (EXECUTE.matcher(last).find()) {
      used.add(String.valueOf(session.value("SELECT DATABASE()")));
    }
    count = now;
    covered = 0;
    isReadable = false;
    unchecked.clear();
  }

  /** Locks the tables that these words may name, or all. Returns those that the user cannot. */
  List<Table> lock(Set<String> words) throws SQLException {
    String schema = session.value("SELECT DATABASE()");
    List<Table> refused = new ArrayList<>();
    for (Table table : FullText.tables(session)) {
      session.requireLegible(table);
      boolean isNamed =
          words == null
              || FullText.mentions(words, table.name())
                  && (table.schema().equals(schema) || FullText.mentions(words, table.schema()));
      try {
        if (isNamed) {
          session.run("SELECT COUNT(*) FROM " + table + " USE INDEX () LOCK IN SHARE MODE");
        }
      } catch (SQLException error) {
        if (DENIED.contains(error.getErrorCode())) {
          refused.add(table);
        } else if (error.getErrorCode() != NO_SUCH_TABLE) {
          throw error;
        }
      }
    }
    return refused;
  }

  private void refuseIfDenied() {
    if (!denied.isEmpty()) {
      String why =
          "its full-text search may read %s, which its user cannot lock. Grant SELECT on that, let"
              + " the user read the view or routine that searches, or choose a weaker level";
      throw AbortedException.of(Reason.VETOED, why.formatted(denied), null);
    }
  }

  private static AbortedException conflict(String why) {
    return AbortedException.of(Reason.CONFLICT, why + ". Another try takes the locks first", null);
  }
}
