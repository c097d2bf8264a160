import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import amalgam.Amalgam;
import amalgam.Reason;
import java.io.ByteArrayInputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.XADataSource;
import javax.transaction.HeuristicMixedException;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** Roles, session state and the classes of errors, in a pool for PostgreSQL. */
public class PostgresPoolTest extends PostgresFixture {
  @Test
  public void branchUnderLocalRoleIsCommitted() throws Exception {
    outside("CREATE ROLE clerk; CREATE USER app IN ROLE clerk");
    outside("GRANT ALL ON " + cell + " TO clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO app");
    var own = amalgam.dataSource(cell, postgres(url.replace("shop", "app")));
    amalgam.transact(txn -> Biller.sql(own, "SET LOCAL ROLE clerk") + order(own));
    assertEquals("1 1", orders());
  }

  @Test
  public void functionLeavesNothingInTheSession() throws Exception {
    var state =
        "SELECT concat(current_setting('app.tenant', true), current_setting('application_name'),"
            + " current_setting('transaction_isolation'), current_setting('search_path'),"
            + " (SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND objid = 7))";
    var litter =
        "SELECT set_config('app.tenant', '7', false), set_config('search_path', 'x', false),"
            + " pg_advisory_lock(7)";
    var fresh = amalgam.transact(txn -> Biller.sql(books, state));
    for (int round = 0; round < 8; round++) {
      amalgam.transact(txn -> Biller.sql(books, litter));
      assertEquals(fresh, Biller.sql(books, state));
      Biller.sql(books, litter);
      assertEquals(fresh, amalgam.transact(txn -> Biller.sql(books, state)));
    }
    Callable<?> pid = () -> amalgam.transact(txn -> Biller.sql(books, "SELECT pg_backend_pid()"));
    Rig.eventually(() -> pid.call().equals(pid.call()));
  }

  @Test
  public void connectionsOfBurstAreGivenUp() throws Exception {
    var burst = new ArrayList<Connection>();
    var pids = new ArrayList<String>();
    for (int i = 0; i < 8; i++) {
      burst.add(books.getConnection());
      var row = burst.get(i).createStatement().executeQuery("SELECT pg_backend_pid()");
      row.next();
      pids.add(row.getString(1));
    }
    for (var connection : burst) {
      connection.close();
    }
    var open = "SELECT pid FROM pg_stat_activity WHERE pid IN (" + String.join(",", pids) + ")";
    Rig.eventually(() -> outside(open).size() <= 1);
  }

  @Test
  public void readOnlyTransactionCommitsAndCannotWrite() throws Exception {
    manager.begin();
    books.getConnection().setReadOnly(true);
    assertEquals("0", count(books));
    manager.commit();
    assertEquals(List.of(), outside("SELECT gid FROM pg_prepared_xacts"));
    manager.begin();
    books.getConnection().setReadOnly(true);
    assertEquals("25006", assertThrows(SQLException.class, () -> insert(books)).getSQLState());
    manager.rollback();
  }

  @Test
  public void ownErrorComesOutOfTransactAtOnce() {
    Amalgam.Work<?, SQLException> work = txn -> order(books) + Biller.sql(books, "SELECT 1 / 0");
    var error = assertThrows(SQLException.class, () -> amalgam.transact(work));
    assertEquals("22012", error.getSQLState());
  }

  @Test
  public void refusalAtTheCommitIsVeto() throws Exception {
    outside("CREATE FUNCTION no() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END'");
    var trigger = "CREATE CONSTRAINT TRIGGER no AFTER INSERT ON %s INITIALLY DEFERRED";
    outside(trigger.formatted(cell) + " FOR EACH ROW EXECUTE FUNCTION no()");
    assertEquals("VETOED", result(once(10, () -> order(books))));
    assertEquals("VETOED", result(once(10, () -> Biller.sql(books, "NOTIFY anybody"))));
  }

  @Test
  public void lostSessionsAreReplacedAndTheirWorkIsRepeated() throws Exception {
    var endAll =
        "SELECT pg_terminate_backend(pid, 20000) FROM pg_stat_activity"
            + " WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";
    count(books);
    outside(endAll);
    var tries = new AtomicInteger();
    amalgam.transact(
        txn -> count(books) + outside(tries.getAndIncrement() == 0 ? endAll : "") + order(books));
    assertEquals("1 1", orders());
  }

  @Test
  public void branchThatSomebodyRolledBackIsReportedAndItsDatabaseRefused() throws Exception {
    Hooks slip =
        point -> {
          if (point.equals("before-commit")) {
            var gid = outside("SELECT gid FROM pg_prepared_xacts ORDER BY prepared DESC").get(0);
            outside("ROLLBACK PREPARED '" + gid + "'");
          }
        };
    var own = amalgam.dataSource(cell, Hooks.around(XADataSource.class, postgres(url), slip));
    manager.begin();
    order(own);
    final var id = amalgam.current().id();
    assertThrows(HeuristicMixedException.class, manager::commit);
    Rig.eventually(() -> result(once(10, own::getConnection)).equals("FAILURE"));
    assertSays("lacks the commit " + id, assertThrows(SQLException.class, own::getConnection));
  }

  @Test
  public void usualOptionsOfTheDriversWork() throws Exception {
    var sources = new ArrayList<XADataSource>();
    for (var option : List.of("autosave=always", "preferQueryMode=simple", "prepareThreshold=1")) {
      sources.add(postgres(url + "&" + option));
    }
    for (var option :
        List.of(
            "useServerPrepStmts=true",
            "rewriteBatchedStatements=true",
            "useResetConnection=true",
            "sessionVariables=sql_safe_updates=1,sql_mode='ANSI,ONLY_FULL_GROUP_BY'")) {
      sources.add(new MariaDbDataSource(Rig.url() + "&" + option));
    }
    Rig.sql("CREATE TABLE " + cell + " (n INT)");
    for (var source : sources) {
      var own = amalgam.dataSource(Rig.newCell(), source);
      int before = Integer.parseInt(count(own));
      var session = source instanceof MariaDbDataSource ? "CONNECTION_ID()" : "pg_backend_pid()";
      Callable<?> number = () -> amalgam.transact(txn -> Biller.sql(own, "SELECT " + session));
      Rig.eventually(() -> number.call().equals(number.call()));
      var id = amalgam.transact(txn -> List.of(order(own), txn.id())).get(1);
      assertEquals("" + (before + 1), count(own));
      var receipt = "SELECT 1 FROM amalgam_branches WHERE txn = ?";
      Rig.eventually(() -> Biller.sql(own, receipt, id).isEmpty());
    }
  }

  /** Makes books a pool whose transactions may choose any level. */
  private void allowEveryLevel() throws SQLException {
    books = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_UNCOMMITTED);
  }

  @Test
  public void levelCanBeChosenUntilTheFirstQuery() throws Exception {
    allowEveryLevel();
    manager.begin();
    var connection = books.getConnection();
    connection.getWarnings();
    connection.setReadOnly(true);
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    assertEquals(List.of("read committed"), Biller.sql(books, "SHOW transaction_isolation"));
    manager.commit();
    manager.begin();
    Biller.sql(books, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    assertEquals(List.of("repeatable read"), Biller.sql(books, "SHOW transaction_isolation"));
    order(books);
    manager.commit();
    assertEquals("1 1", orders());
  }

  @Test
  public void largeObjectOfTheFirstStatementIsWrittenInItsBranch() throws Exception {
    outside("ALTER TABLE " + cell + " ADD scan OID");
    manager.begin();
    var insert = books.getConnection().prepareStatement("INSERT INTO " + cell + " VALUES (1, ?)");
    insert.setBlob(1, new ByteArrayInputStream(new byte[7]));
    insert.execute();
    manager.commit();
    assertEquals(List.of("7"), outside("SELECT length(lo_get(scan)) FROM " + cell));
  }

  /** The level of a transaction that begins with some setters, and then these statements. */
  private String levelAfter(String... statements) throws SQLException {
    return amalgam.transact(
        txn -> {
          var connection = books.getConnection();
          connection.setClientInfo("ApplicationName", "report");
          var statement = connection.createStatement();
          statement.setQueryTimeout(30);
          statement.setFetchSize(10);
          for (var sql : statements) {
            statement.execute(sql);
          }
          return Biller.sql(books, "SHOW transaction_isolation").get(0);
        });
  }

  @Test
  public void firstStatementChoosesTheLevelAfterSetters() throws Exception {
    allowEveryLevel();
    for (var level : List.of("read uncommitted", "read committed", "repeatable read")) {
      assertEquals(level, levelAfter("SET TRANSACTION ISOLATION LEVEL " + level));
      assertEquals(level, levelAfter("/* committed */ SET transaction_isolation='" + level + "'"));
      var both = "SET LOCAL lock_timeout = '9s'; SET TRANSACTION READ ONLY, ISOLATION LEVEL ";
      assertEquals(level, levelAfter(both + level));
    }
  }

  @Test
  public void defaultForLaterTransactionsDoesNotLowerThisOne() throws Exception {
    var later = "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED";
    Amalgam.Work<List<String>, SQLException> work =
        txn -> {
          Biller.sql(books, later);
          return Biller.sql(books, "SHOW transaction_isolation");
        };
    assertEquals(List.of("serializable"), amalgam.transact(work));
  }

  @Test
  public void transactionMayAskToBeDeferrable() throws Exception {
    var report = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, /* wait */ DEFERRABLE";
    assertEquals("[]0", amalgam.transact(txn -> Biller.sql(books, report) + count(books)));
    Amalgam.Work<?, SQLException> write = txn -> Biller.sql(books, report) + order(books);
    var refusal = assertThrows(SQLException.class, () -> amalgam.transact(write));
    assertEquals("25006", refusal.getSQLState());
    allowEveryLevel();
    var weak = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
    var key = "ALTER TABLE " + cell + " ADD UNIQUE (n) DEFERRABLE";
    assertEquals("read committed", levelAfter(weak, "SET TRANSACTION NOT DEFERRABLE; " + key));
  }

  @Test
  public void levelCanBeChosenAfterStatementsThatTakeNoSnapshot() throws Exception {
    final var strict = books;
    allowEveryLevel();
    manager.begin();
    books.getConnection().setSchema("public");
    Biller.sql(books, "SET LOCAL lock_timeout = '9s'; SET transaction_isolation = serializable");
    Biller.sql(books, "SET TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ");
    Biller.sql(books, "LOCK " + cell + " IN ACCESS SHARE MODE");
    Biller.sql(books, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    var state =
        "SELECT current_setting(name) FROM unnest(ARRAY['search_path', 'lock_timeout',"
            + " 'transaction_read_only', 'transaction_isolation']) name";
    assertEquals(List.of("public", "9s", "on", "read committed"), Biller.sql(books, state));
    assertEquals("committed", result(once(10, () -> order(strict))));
    manager.commit();
    var weak = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
    var write = "SET lock_timeout = 0; INSERT INTO " + cell + " VALUES (1)";
    assertSays("before any query", assertThrows(SQLException.class, () -> levelAfter(write, weak)));
  }

  @Test
  public void snapshotCanBeImportedOnlyAtWeakerLevel() throws Exception {
    try (var exporter = postgres(url).getConnection()) {
      exporter.setAutoCommit(false);
      var name = exporter.createStatement().executeQuery("SELECT pg_export_snapshot()");
      name.next();
      final var snapshot = "SET TRANSACTION SNAPSHOT '" + name.getString(1) + "'";
      insert(books);
      final var strict = books;
      allowEveryLevel();
      manager.begin();
      Biller.sql(books, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
      Biller.sql(books, snapshot);
      assertEquals("0", count(books));
      manager.commit();
      books = strict;
      assertSays("REPEATABLE READ", assertThrows(SQLException.class, () -> levelAfter(snapshot)));
    }
  }

  @Test
  public void writeToUnloggedTableIsVetoed() throws Exception {
    outside("ALTER TABLE " + cell + " SET UNLOGGED; CREATE UNLOGGED SEQUENCE tickets");
    assertEquals("VETOED", result(once(10, () -> order(books))));
    assertEquals("VETOED", result(once(10, () -> Biller.sql(books, "SELECT nextval('tickets')"))));
    insert(books);
    assertEquals("1", amalgam.transact(txn -> count(books)));
  }

  @Test
  public void tableThatTheProxyMayWriteIsVetoedAtTheDefaultLevel() throws Exception {
    outside("CREATE USER proxy; CREATE TABLE amalgam_commits ()");
    try {
      outside("ALTER TABLE amalgam_commits OWNER TO proxy");
      assertEquals("committed", result(once(10, () -> order(books))));
      outside("GRANT INSERT ON " + cell + " TO proxy");
      manager.begin();
      var refusal = assertThrows(SQLException.class, () -> count(books));
      manager.rollback();
      assertEquals(Reason.VETOED, reason(refusal));
      var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
      assertEquals("committed", result(once(10, () -> order(weak))));
    } finally {
      outside("DROP TABLE amalgam_commits");
    }
  }

  @Test
  public void tableThatTheProxyMayWriteIndirectlyIsVetoed() throws Exception {
    var function = "CREATE FUNCTION way.f() RETURNS void LANGUAGE sql ";
    var definer = "CREATE FUNCTION way.g() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS ";
    var parent = "CREATE TABLE way.t (n INT UNIQUE); GRANT DELETE ON way.t TO deputy;";
    var reference = parent + "ALTER TABLE @ ADD FOREIGN KEY (n) REFERENCES way.t (n)";
    var trigger =
        "CREATE TABLE way.u (); CREATE FUNCTION way.h() RETURNS trigger LANGUAGE plpgsql"
            + " AS 'BEGIN DELETE FROM @; END';"
            + " CREATE TRIGGER h AFTER DELETE ON way.u EXECUTE FUNCTION way.h();";
    var compiled = function.replace("sql", "c") + "AS 'refint', 'check_foreign_key'";
    var writing =
        List.of(
            compiled + " SECURITY DEFINER",
            trigger + definer + "'BEGIN DELETE FROM way.u; END'",
            "CREATE VIEW way.v AS TABLE @; CREATE VIEW way.w AS TABLE way.v;"
                + " GRANT INSERT ON way.w TO deputy",
            function + "SECURITY DEFINER AS 'DELETE FROM @'",
            function + "SECURITY DEFINER BEGIN ATOMIC DELETE FROM @; END",
            function + "AS 'DELETE FROM @';" + definer + "'BEGIN PERFORM way.f(); END'",
            definer + "'BEGIN EXECUTE current_user; END'",
            definer + "'BEGIN PERFORM ts_stat(current_user); END'",
            definer + "'BEGIN DELETE FROM way.U&\"s\\0075ms\"; END'",
            function + "SECURITY DEFINER BEGIN ATOMIC SELECT ts_stat(current_user); END",
            reference + " ON DELETE CASCADE",
            parent + "ALTER TABLE @ INHERIT way.t",
            parent + "CREATE RULE r AS ON DELETE TO way.t DO ALSO DELETE FROM @",
            parent
                + definer.replace("void", "trigger")
                + "'BEGIN DELETE FROM @; END';"
                + " CREATE TRIGGER g AFTER DELETE ON way.t EXECUTE FUNCTION way.g()");
    var harmless =
        List.of(
            compiled,
            trigger + "GRANT DELETE ON way.u TO deputy",
            "CREATE VIEW way.v AS TABLE @; GRANT SELECT ON way.v TO deputy",
            "CREATE VIEW way.v AS SELECT count(*) FROM @; GRANT ALL ON way.v TO deputy",
            function + "AS 'DELETE FROM @'",
            function + "SECURITY DEFINER AS 'SELECT FROM @'",
            definer + "'BEGIN DELETE FROM @; END'; REVOKE ALL ON FUNCTION way.g FROM PUBLIC",
            reference);
    assertOnlyWritingWaysAreVetoed(writing, harmless);
  }

  @Test
  public void opaqueCodeCountsAsWriterOfAllThatItsBorrowedRoleMayWrite() throws Exception {
    var definer = "CREATE PROCEDURE way.g() SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN %s; END';";
    var compiled =
        "CREATE FUNCTION way.f() RETURNS void LANGUAGE c AS 'refint', 'check_foreign_key';";
    var dynamic =
        "CREATE TABLE way.t (n INT UNIQUE); CREATE TABLE way.u (n INT);"
            + " CREATE FUNCTION way.h() RETURNS trigger LANGUAGE plpgsql"
            + " AS 'BEGIN EXECUTE TG_ARGV[0]; END'; GRANT DELETE ON way.t, way.u TO deputy;"
            + " CREATE TRIGGER h BEFORE DELETE ON way.u EXECUTE FUNCTION way.h();";
    var cascade = "ALTER TABLE way.u ADD FOREIGN KEY (n) REFERENCES way.t (n) ON DELETE CASCADE;";
    var modest = "ALTER PROCEDURE way.g OWNER TO modest; GRANT ALL ON way.u TO modest;";
    var onward =
        "CREATE PROCEDURE way.k() SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM @';"
            + " REVOKE ALL ON PROCEDURE way.k FROM PUBLIC;";
    var clear = dynamic + definer.formatted("DELETE FROM way.u");
    var writing =
        List.of(
            compiled + definer.formatted("PERFORM way.f()"),
            clear,
            clear + modest + "GRANT DELETE ON @ TO modest",
            clear + modest + onward + "GRANT ALL ON PROCEDURE way.k TO modest",
            dynamic + cascade);
    var harmless =
        List.of(
            "CREATE EXTENSION pgcrypto SCHEMA way; CREATE EXTENSION \"uuid-ossp\" SCHEMA way;"
                + definer.formatted("PERFORM way.gen_salt(way.uuid_generate_v4()::text)"),
            dynamic + "CREATE VIEW way.v AS TABLE way.u; GRANT ALL ON way.v TO deputy",
            clear + modest + onward,
            clear + "REVOKE ALL ON PROCEDURE way.g FROM PUBLIC",
            dynamic + cascade + "ALTER TABLE way.u OWNER TO deputy");
    assertOnlyWritingWaysAreVetoed(writing, harmless);
  }

  @Test
  public void cascadeLendsRightsOnlyToDynamicSqlThatItRuns() throws Exception {
    var schema =
        "CREATE TABLE way.t (n INT UNIQUE); GRANT DELETE ON way.t TO deputy;"
            + " CREATE TABLE way.u (n INT REFERENCES way.t (n) ON %s);"
            + " CREATE FUNCTION way.h() RETURNS trigger LANGUAGE plpgsql AS $f$BEGIN %s; END$f$;"
            + " CREATE TRIGGER h %s ON way.u FOR EACH ROW EXECUTE FUNCTION way.h();";
    var dynamic = "EXECUTE TG_ARGV[0]";
    var definer = "CREATE PROCEDURE way.g() SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM way.t'";
    var after = schema.formatted("DELETE CASCADE", dynamic, "AFTER DELETE");
    var writing = new ArrayList<>(List.of(after + definer));
    var harmless = new ArrayList<String>();
    boolean isLate = outside("SHOW server_version_num").get(0).compareTo("180000") < 0;
    (isLate ? harmless : writing).add(after);
    writing.add(schema.formatted("DELETE SET NULL", dynamic, "BEFORE UPDATE"));
    writing.add(schema.formatted("UPDATE CASCADE", dynamic, "BEFORE UPDATE"));
    harmless.add(schema.formatted("DELETE CASCADE", dynamic, "BEFORE INSERT OR UPDATE"));
    harmless.add(schema.formatted("DELETE SET NULL", dynamic, "BEFORE DELETE"));
    for (var text : List.of("'it''s --'", "E'it\\'s'", "$$it's$$", "1 /* /* */ it's */")) {
      var body = "PERFORM " + text + "; -- it's\n" + dynamic + "; PERFORM ''";
      writing.add(schema.formatted("DELETE CASCADE", body.replace("-- it's", ""), "BEFORE DELETE"));
      writing.add(schema.formatted("DELETE CASCADE", body, "BEFORE DELETE"));
    }
    var words = "-- don't execute\n /* execute */ RAISE 'cannot execute this'";
    harmless.add(schema.formatted("DELETE CASCADE", words, "BEFORE DELETE"));
    assertOnlyWritingWaysAreVetoed(writing, harmless);
  }

  @Test
  public void functionThatDefaultOrViewCallsForDefinerCountsAsWriter() throws Exception {
    var function =
        "CREATE FUNCTION way.f() RETURNS int LANGUAGE sql AS 'DELETE FROM @ RETURNING 1';";
    var definer = "CREATE PROCEDURE way.g() SECURITY DEFINER LANGUAGE sql AS '%s'";
    var insert = definer.formatted("INSERT INTO way.t VALUES (DEFAULT)");
    var byDefault = function + "CREATE TABLE way.t (n INT UNIQUE DEFAULT way.f());";
    var views = function + "CREATE VIEW way.v AS SELECT way.f(); CREATE VIEW way.w AS TABLE way.v;";
    var writing =
        List.of(
            byDefault + insert,
            function + "CREATE TABLE way.t (n INT CHECK (way.f() = 1));" + insert,
            function + "CREATE TABLE way.t (); CREATE POLICY p ON way.t USING (way.f() = 1);"
                + definer.formatted("TABLE way.t"),
            function + "CREATE DOMAIN way.d INT CHECK (way.f() = 1); CREATE TABLE way.t (n way.d);"
                + insert,
            function + "CREATE TABLE way.t (n INT); CREATE TRIGGER h BEFORE INSERT ON way.t"
                + " WHEN (way.f() = 1) EXECUTE FUNCTION suppress_redundant_updates_trigger();"
                + insert,
            views + definer.formatted("TABLE way.w"));
    var harmless =
        List.of(
            views + "GRANT ALL ON way.v, way.w TO deputy",
            byDefault + "GRANT ALL ON way.t TO deputy;" + definer.formatted("TABLE way.t"),
            byDefault + "CREATE TABLE way.u (n INT UNIQUE); GRANT DELETE ON way.u TO deputy;"
                + "ALTER TABLE way.t ADD FOREIGN KEY (n) REFERENCES way.u (n) ON DELETE CASCADE");
    assertOnlyWritingWaysAreVetoed(writing, harmless);
  }

  /** Each way is SQL that the proxy's role, deputy, could use to write the table @. */
  private void assertOnlyWritingWaysAreVetoed(List<String> writing, List<String> harmless)
      throws Exception {
    outside("CREATE USER deputy; CREATE ROLE modest; CREATE TABLE amalgam_commits ()");
    try {
      outside("ALTER TABLE amalgam_commits OWNER TO deputy");
      for (var ways : List.of(writing, harmless)) {
        for (var way : ways) {
          outside("CREATE SCHEMA way; CREATE TABLE way.sums (n INT)");
          outside(way.replace("@", "way.sums"));
          var ending = result(once(10, () -> Biller.sql(books, "TABLE way.sums")));
          outside("DROP SCHEMA way CASCADE");
          assertEquals(way, ways == writing ? "VETOED" : "committed", ending);
        }
      }
    } finally {
      outside("DROP TABLE amalgam_commits; DROP ROLE deputy, modest");
    }
  }

  @Test
  public void tableThatCompiledCodeWritesForTheProxyIsVetoed() throws Exception {
    var way =
        "CREATE USER agent; CREATE TABLE amalgam_commits ();"
            + " ALTER TABLE amalgam_commits OWNER TO agent;"
            + " CREATE EXTENSION refint; CREATE TABLE heads AS SELECT 1 n; INSERT INTO @ SELECT 1;"
            + " CREATE TRIGGER c AFTER DELETE ON heads FOR EACH ROW"
            + " EXECUTE FUNCTION check_foreign_key(1, 'cascade', 'n', '@', 'n');"
            + " CREATE PROCEDURE clear() SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM heads'";
    outside(way.replace("@", cell));
    try {
      assertEquals("VETOED", result(once(10, () -> count(books))));
      outside("SET ROLE agent; CALL clear()");
      assertEquals("0", count(books));
    } finally {
      outside("DROP TABLE amalgam_commits; DROP PROCEDURE clear");
    }
  }

  @Test
  public void databaseIsRefusedWhileAnotherRoleLoadsItsRows() throws Exception {
    outside("CREATE USER keeper");
    outside("CREATE DATABASE ledger OWNER keeper");
    var ledger = url.replace("/postgres?", "/ledger?");
    var source = amalgam.dataSource(cell, postgres(ledger.replace("shop", "keeper")));
    amalgam.transact(txn -> Biller.sql(source, "SELECT 1"));
    try (var loader = postgres(ledger + "&ApplicationName=psql").getConnection()) {
      var statement = loader.createStatement();
      statement.execute(
          "BEGIN; LOCK amalgam_branches; CREATE TABLE loaded AS TABLE amalgam_branches;"
              + " ALTER TABLE loaded OWNER TO keeper, ADD PRIMARY KEY (resource_id, txn);"
              + " DROP TABLE amalgam_branches;"
              + " ALTER TABLE loaded RENAME TO amalgam_branches; COMMIT AND CHAIN");
      assertSays("dump", assertThrows(SQLException.class, () -> Biller.sql(source, "SELECT 1")));
      statement.execute("COMMIT");
      LoadTest.acceptLoad(source, plain(ledger));
      Rig.eventually(() -> !Biller.sql(source, "SELECT 1").isEmpty());
    }
  }

  @Test
  public void branchThatNoStandbyHasDoesNotCommit() throws Exception {
    count(books);
    outside("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    outside("SELECT pg_reload_conf()");
    var cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    try {
      // Commits wait only once the checkpointer has heard of the setting.
      Rig.eventually(() -> outside("SHOW synchronous_standby_names").contains("absent"));
      outside("CHECKPOINT");
      for (var first : List.of("SELECT 1", "SET LOCAL synchronous_commit = off")) {
        var order = once(10, () -> Biller.sql(books, first) + order(books));
        Rig.eventually(() -> outside(cancel).isEmpty() && order.isDone());
        assertTrue(order.get(), order.get().matches("FAILURE|TIMEOUT"));
      }
    } finally {
      outside("ALTER SYSTEM RESET synchronous_standby_names");
      outside("SELECT pg_reload_conf()");
    }
    assertEquals("0", count(books));
  }

  @Test
  public void linesForDebuggingFailNoCommitBesideStandby() throws Exception {
    amalgam.close();
    // The pool looks for warnings once a standby is named, even if no commit waits for that.
    outside("ALTER SYSTEM SET synchronous_commit = local");
    outside("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    outside("SELECT pg_reload_conf()");
    try (var owner = Rig.connect(0)) {
      Rig.eventually(() -> outside("SHOW synchronous_standby_names").contains("absent"));
      var own = owner.dataSource(cell, postgres(url));
      owner.transactionManager().begin();
      Biller.sql(own, "SET client_min_messages = debug5");
      insert(own);
      owner.transactionManager().commit();
      assertEquals("1", count(own));
    } finally {
      outside("ALTER SYSTEM RESET ALL");
      outside("SELECT pg_reload_conf()");
    }
  }

  @Test
  public void databaseIsRefusedWhileItsDumpIsLoaded() throws Exception {
    amalgam.transact(txn -> order(books));
    try (var loader = postgres(url + "&ApplicationName=pg_restore").getConnection()) {
      var statement = loader.createStatement();
      statement.execute(
          "BEGIN; LOCK amalgam_branches; CREATE TABLE loaded AS TABLE amalgam_branches;"
              + " DROP TABLE amalgam_branches;"
              + " ALTER TABLE loaded RENAME TO amalgam_branches; COMMIT");
      assertSays("dump", assertThrows(SQLException.class, () -> count(books)));
      statement.execute("ALTER TABLE amalgam_branches ADD PRIMARY KEY (resource_id, txn)");
      assertSays("dump", assertThrows(SQLException.class, () -> count(books)));
    }
    LoadTest.acceptLoad(books, plain(url));
    assertEquals("1", amalgam.transact(txn -> count(books)));
  }
}
