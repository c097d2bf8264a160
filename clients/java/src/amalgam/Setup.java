package amalgam;

import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;

/** What a pool asks of its database before it takes any work. */
final class Setup {
  /** Those whose SERIALIZABLE locks what it reads, or is made to. */
  private static final String LOCKING =
      "MariaDB|MySQL|PostgreSQL|Microsoft SQL Server|Apache Derby|DB2.*";

  private static final String TABLE =
      "CREATE TABLE amalgam_branches (resource_id VARCHAR(16) NOT NULL, txn VARCHAR(64) NOT NULL,"
          + " cluster_id VARCHAR(16) NOT NULL, %s %s NOT NULL, PRIMARY KEY (resource_id, txn))%s";

  private Setup() {}

  static void accept(Session session, boolean needsLockedReads, Engines engines)
      throws SQLException {
    var server = session.connection.getMetaData();
    Links.check(server.getURL());
    String product = server.getDatabaseProductName();
    // MySQL's driver shows MariaDB's version with this prefix.
    String version = server.getDatabaseProductVersion().replaceFirst("^5\\.5\\.5-", "");
    boolean isMySql = session instanceof MariaDbSession || product.matches("MySQL|MariaDB");
    if (isMySql && version.matches("(5\\.[0-6]|10\\.[0-4])\\..*")) {
      throw new SQLFeatureNotSupportedException(
          version + " loses commits if this program dies. Use MariaDB 10.5, MySQL 5.7 or later");
    }
    if (isMySql && server.getURL().matches("(?i).*[?&]transactionReplay(=(true|1)?)?(&.*)?")) {
      throw new SQLFeatureNotSupportedException(
          "with transactionReplay, the driver hides that a branch has lost its locks. Remove it");
    }
    if (needsLockedReads && !product.matches(LOCKING)) {
      throw new SQLFeatureNotSupportedException(
          product
              + " is not known to lock what it reads, so a transaction could see half of a commit."
              + " To accept that, give dataSource an isolation level");
    }
    boolean isMariaDb = session instanceof MariaDbSession;
    try {
      makeTable(session);
      if (isMariaDb) {
        session.run("SELECT COUNT(*) FROM information_schema.INNODB_TRX");
      }
    } catch (SQLException error) {
      String needs =
          ". Amalgam needs "
              + (isMariaDb ? "the PROCESS privilege, and " : "")
              + "SELECT, INSERT, UPDATE and DELETE on this table: "
              + tableFor(session);
      throw new SQLException(error.getMessage() + needs, error.getSQLState(), error);
    }
    String why = session.isMySql() ? engines.objection(session, DdlCache.stamp(session)) : null;
    if (why != null) {
      throw new SQLFeatureNotSupportedException(why);
    }
  }

  private static String tableFor(Session session) {
    String type = session.isFamiliar ? "BIGINT" : "NUMERIC(19)";
    String engine = session.isMySql() ? " ENGINE = InnoDB" : "";
    return TABLE.formatted(session.numberColumn(), type, engine);
  }

  /** A user may lack the right to make it, and another process may be making it just now. */
  private static void makeTable(Session session) throws SQLException {
    String none = " WHERE resource_id = '' AND txn = ''";
    SQLException refusal = null;
    try {
      session.run("SELECT * FROM amalgam_branches" + none);
    } catch (SQLException missing) {
      try {
        session.run(tableFor(session));
      } catch (SQLException error) {
        refusal = error;
      }
    }
    try {
      session.run("INSERT INTO amalgam_branches SELECT * FROM amalgam_branches WHERE 1 = 0");
      session.run("UPDATE amalgam_branches SET " + session.numberColumn() + " = 0" + none);
      session.run("DELETE FROM amalgam_branches" + none);
    } catch (SQLException error) {
      throw refusal == null ? error : refusal;
    }
  }
}
