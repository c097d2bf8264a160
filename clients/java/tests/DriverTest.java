import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.Resource;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import javax.sql.XAConnection;
import javax.sql.XADataSource;
import javax.transaction.RollbackException;
import org.junit.Test;
import org.postgresql.xa.PGXADataSource;

/** A database takes part through a pool, and in no other way. */
public class DriverTest extends PostgresFixture {
  private static XADataSource wrapped(XADataSource database) {
    return Hooks.around(XADataSource.class, database, point -> {});
  }

  private static List<XADataSource> drivers() {
    var twice = wrapped(wrapped(Rig.mariadb()));
    return List.of(Rig.mariadb(), postgres(url), wrapped(postgres(url)), twice);
  }

  private static Resource register(Amalgam owner, String name, XADataSource database) {
    return owner.registerUnchecked(name, () -> Rig.disguised(database.getXAConnection()));
  }

  @Test
  public void databaseCannotBeRegisteredUnchecked() throws Exception {
    for (var database : drivers()) {
      var own = database.getXAConnection();
      var hidden = Rig.disguised(own).xa();
      var byResource = new Resource.Handle(own.getXAResource(), () -> {});
      for (var handle : List.of(byResource, new Resource.Handle(hidden, own::close))) {
        var refusal =
            assertThrows(
                IllegalArgumentException.class,
                () -> amalgam.registerUnchecked(cell, () -> handle));
        assertSays("Amalgam.dataSource", refusal);
      }
    }
    amalgam.dataSource(cell, Rig.mariadb());
  }

  @Test
  public void databaseOnAnotherMachineGetsNoLoginUntilItsTlsIsChosen() throws Exception {
    var logins = new ArrayList<String>();
    for (String rest :
        List.of(
            "192.0.2.1/shop",
            "127.0.0.1,[2001:db8::1]:5433/shop?user=sslmode",
            "192.0.2.1/shop?sslmode=verify-full",
            "192.0.2.1/shop?user=shop&sslmode=prefer",
            "127.0.0.1:1,[::1]:1/shop")) {
      var database =
          new PGXADataSource() {
            @Override
            public XAConnection getXAConnection() throws SQLException {
              logins.add(rest);
              throw new SQLException("it has dialled");
            }
          };
      database.setUrl("jdbc:postgresql://" + rest);
      var error = assertThrows(SQLException.class, () -> amalgam.dataSource(cell, database));
      assertSays(logins.contains(rest) ? "it has dialled" : "sslmode=verify-full", error);
    }
    assertEquals(logins.toString(), 3, logins.size());
    assertEquals("192.0.2.1/shop?sslmode=verify-full", logins.get(0));
  }

  @Test
  public void connectionOfDatabaseCannotBeEnlisted() throws Exception {
    var queue = register(amalgam, cell, Rig.mariadb());
    for (var database : drivers()) {
      var own = database.getXAConnection();
      manager.begin();
      store("add");
      var refusal = assertThrows(AbortedException.class, () -> queue.enlist(own.getXAResource()));
      assertSays("Amalgam.dataSource", refusal);
      assertThrows(RollbackException.class, manager::commit);
      own.close();
    }
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void nameThatHasStoodForDatabaseCannotBeRegisteredUnchecked() throws Exception {
    try (var first = Rig.connect(0)) {
      var own = first.dataSource(cell, postgres(url));
      first.transact(txn -> insert(own));
    }
    Rig.eventually(
        () -> {
          try {
            return register(amalgam, cell, postgres(url)) == null;
          } catch (IllegalArgumentException refusal) {
            return refusal.getMessage().contains("stands for a database");
          }
        });
    assertEquals("1", count(reopen(amalgam, postgres(url))));
  }

  /** Leaves a branch as release 0.3.0 could, and returns the connection that has prepared it. */
  private XAConnection leaveCommitPrepared(XADataSource database, String sql) throws Exception {
    var away = Hooks.around(XADataSource.class, database, Hooks.failing("before-commit"));
    var own = away.getXAConnection();
    try (var first = Rig.connect(0)) {
      var resource = register(first, cell, away);
      first.transact(
          txn -> {
            resource.enlist(Rig.disguised(own).xa());
            own.getConnection().createStatement().execute(sql);
            return txn.call(1, "inventory", "add " + cell + " 1");
          });
    }
    return own;
  }

  @Test
  public void poolCommitsWhatItsNameHadLeftPreparedInPostgres() throws Exception {
    leaveCommitPrepared(postgres(url), "INSERT INTO " + cell + " VALUES (1)").close();
    assertEquals("0 1", orders());
    reopen(amalgam, postgres(url));
    Rig.eventually(() -> orders().equals("1 1"));
  }

  /** A commit that met the session as it closes would be lost. */
  @Test
  public void poolCommitsWhatItsNameHadLeftPreparedInMariaDbOnceItsSessionIsGone()
      throws Exception {
    var update = "UPDATE cells SET n = 1 WHERE name = '" + cell + "'";
    var own = leaveCommitPrepared(Rig.mariadb(), update);
    try {
      final var commits = countOf("COMMIT");
      reopen(amalgam, Rig.mariadb());
      long sweeps = countOf("RECOVER");
      Rig.eventually(() -> countOf("RECOVER") > sweeps + 50);
      assertEquals(commits, countOf("COMMIT"));
    } finally {
      own.close();
    }
    Rig.awaitNothingPrepared();
    assertEquals("1 1", Rig.both(cell));
  }

  private static long countOf(String verb) throws SQLException {
    var count = "SELECT variable_value FROM information_schema.GLOBAL_STATUS";
    return Long.parseLong(Rig.sql(count + " WHERE variable_name = ?", "COM_XA_" + verb).get(0));
  }

  @Test
  public void serverThatLogsStatementsTakesReceipts() throws Exception {
    Rig.killDatabase();
    Rig.startDatabase("--log-bin=log", "--binlog-format=STATEMENT");
    try {
      var database = ReceiptTest.newDatabase(cell);
      var source = amalgam.dataSource(cell, database);
      assertEquals("committed", result(once(20, () -> ReceiptTest.bill(source))));
      ReceiptTest.awaitFirstStep(database);
    } finally {
      Rig.sql("FLUSH ENGINE LOGS");
      Rig.killDatabase();
      Rig.startDatabase();
    }
  }

  /** Open: journal/bugs/java-waits-outside-the-pools-are-not-seen.md. */
  @Test
  public void expectedToFailCycleThroughUncheckedResourcesIsBroken() throws Exception {
    Callable<?> update =
        () -> {
          var own = Rig.mariadb().getXAConnection();
          register(amalgam, Rig.newCell(), Rig.mariadb()).enlist(Rig.disguised(own).xa());
          var sql = "UPDATE cells SET n = n + 1 WHERE name = '" + cell + "'";
          return own.getConnection().createStatement().execute(sql);
        };
    var endings = cycle(update, () -> store("add"), 20);
    assertEquals("one should be a DEADLOCK", "TIMEOUT committed", endings);
  }
}
