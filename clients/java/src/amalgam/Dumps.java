package amalgam;

import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Notices that a dump is being loaded. Its receipts may be there long before its other rows. */
final class Dumps {
  /** A loader is between two statements for less than this. */
  private static final int QUIET_MILLIS = 1000;

  /** A dump adds the keys after the rows. */
  private static final String POSTGRES_TABLE =
      "SELECT indrelid FROM pg_index"
          + " WHERE indrelid = 'amalgam_branches'::regclass AND indisprimary";

  /** Another role's state is hidden, but not the lock that each of its transactions holds. */
  private static final String POSTGRES_LOADER =
      "SELECT 1 FROM pg_stat_activity WHERE datname = current_database()"
          + " AND (application_name = 'pg_restore' OR ? AND application_name = 'psql'"
          + " AND (state = 'active' OR state_change > now() - interval '1 s' OR state IS NULL"
          + " AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'virtualxid')))";

  private static final String MYSQL_TABLE =
      "SELECT CONCAT_WS(' ', 'made', create_time) FROM information_schema.TABLES"
          + " WHERE table_schema = DATABASE() AND table_name = 'amalgam_branches'";
  /** A replica that has taken over has a table of its own, but no new one. */
  private static final String MYSQL_LOADER =
      "SELECT 1 FROM information_schema.PROCESSLIST WHERE db = DATABASE()"
          + " AND (LEFT(info, 40) RLIKE '^(INSERT|REPLACE)[A-Z ]* INTO `' AND LENGTH(info) > 60000"
          + " OR ? AND info RLIKE '^(/[*]!|(CREATE|DROP|LOCK|UNLOCK) TABLE)')"
          + " AND (SELECT MAX(create_time) FROM information_schema.TABLES"
          + " WHERE table_schema = DATABASE()) > NOW() - INTERVAL 1 DAY";

  private final Resource resource;
  /** What tells the last amalgam_branches that was accepted from one that is made anew. */
  private volatile String accepted;

  private volatile boolean isWary;

  Dumps(Resource resource) {
    this.resource = resource;
  }

  /** A log that has never used the database has no commit that a load could hide. */
  boolean isLoading(Session session, boolean wasUsed) throws SQLException {
    if (!session.isFamiliar) {
      return false;
    }
    boolean isPostgres = session instanceof PostgresSession;
    String table = session.value(isPostgres ? POSTGRES_TABLE : MYSQL_TABLE);
    if (table != null && table.equals(accepted)) {
      return false;
    } else if (table != null && !isPostgres && (!wasUsed || table.equals(logged()))) {
      accept(table);
      return false;
    }
    // At a program's start, the table may have been made long ago, so only a strong sign counts.
    boolean looksHard = isWary || accepted != null;
    long end = Workers.inMillis(looksHard ? QUIET_MILLIS : 0);
    String loader = isPostgres ? POSTGRES_LOADER : MYSQL_LOADER;
    while (table != null && session.value(loader, looksHard) == null) {
      if (Workers.hasCome(end)) {
        accept(table);
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    isWary = true;
    return true;
  }

  private String logged() {
    try {
      return Native.table(resource.number);
    } catch (AmalgamException away) {
      return null;
    }
  }

  private void accept(String table) {
    accepted = table;
    try {
      Native.accept(resource.number, table);
    } catch (AmalgamException away) {
      // The next start then looks for a loader.
    }
  }
}
