import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.sql.SQLException;
import java.util.List;
import javax.transaction.RollbackException;
import javax.transaction.Synchronization;
import org.junit.Test;
import org.springframework.jdbc.core.JdbcTemplate;

/** No statement may end up in another transaction than the one that its program meant. */
public class PoolTest extends Fixture {
  private String update() {
    return "UPDATE cells SET n = n + 1 WHERE name = '" + cell + "'";
  }

  @Test
  public void connectionFromBeforeTheTransactionIsRefusedInIt() throws Exception {
    try (var early = pool.getConnection()) {
      var statement = early.prepareStatement(update());
      manager.begin();
      var error = assertThrows(SQLException.class, statement::execute);
      assertEquals("25000", error.getSQLState());
      manager.rollback();
      assertEquals("0 0", Rig.both(cell));
      statement.execute();
    }
    assertEquals("1 0", Rig.both(cell));
  }

  @Test
  public void connectionOfSuspendedTransactionIsRefusedUntilItResumes() throws Exception {
    manager.begin();
    var statement = pool.getConnection().prepareStatement(update());
    final var outer = manager.suspend();
    assertThrows(SQLException.class, statement::execute);
    assertThrows(SQLException.class, () -> amalgam.transact(inner -> statement.execute()));
    manager.resume(outer);
    statement.execute();
    Rig.inBackground(statement::execute).get();
    manager.commit();
    assertEquals("2 0", Rig.both(cell));
  }

  @Test
  public void flushJoinsTheCommittingTransactionAlthoughItIsSuspended() throws Exception {
    var flushAndFail =
        new Synchronization() {
          @Override
          public void beforeCompletion() {
            new JdbcTemplate(pool).update(update());
            throw new IllegalStateException("the second half of the flush failed");
          }

          @Override
          public void afterCompletion(int status) {}
        };
    manager.begin();
    amalgam.current().registerSynchronization(flushAndFail);
    var suspended = manager.suspend();
    manager.begin();
    assertThrows(RollbackException.class, suspended::commit);
    manager.commit();
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void transactionThatSqlLeftOpenDoesNotSwallowLaterWrites() throws Exception {
    Rig.sql("CREATE PROCEDURE fails() BEGIN START TRANSACTION; SIGNAL SQLSTATE '45000'; END");
    assertThrows(SQLException.class, () -> Biller.sql(pool, "CALL fails()"));
    Rig.add(pool, cell);
    for (var opening : List.of("START TRANSACTION", "/* dump */ set autocommit = 0")) {
      try (var connection = pool.getConnection()) {
        connection.createStatement().execute(opening);
      }
      Rig.add(pool, cell);
    }
    amalgam.transact(txn -> addToBoth(cell));
    assertEquals("4 1", Rig.both(cell));
  }

  @Test
  public void settingsMadeBySqlDoNotReachTheNextTransaction() throws Exception {
    var weaken = "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED";
    var settings = "SELECT CONCAT(@@tx_isolation, ' ', DATABASE())";
    for (var change : List.of(weaken, "USE mysql")) {
      amalgam.transact(txn -> Biller.sql(pool, change));
      var found = amalgam.transact(txn -> Biller.sql(pool, settings));
      assertEquals(List.of("SERIALIZABLE test"), found);
    }
  }

  @Test
  public void ignoredDeadlockOnUnwrappedConnectionStopsTheCommit() throws Exception {
    final var other = Rig.newCell();
    try (var rival = Rig.mariadb().getConnection()) {
      // InnoDB's victim is the transaction that has written less.
      rival.setAutoCommit(false);
      var statement = rival.createStatement();
      statement.execute("INSERT cells SELECT CONCAT('rival', seq), 0 FROM seq_1_to_100");
      statement.execute(update().replace(cell, other));
      manager.begin();
      addToBoth(cell);
      var waiting = Rig.inBackground(() -> statement.execute(update()));
      var unwrapped = pool.getConnection().getMetaData().getConnection().createStatement();
      assertThrows(SQLException.class, () -> unwrapped.execute(update().replace(cell, other)));
      waiting.get();
    }
    assertThrows(RollbackException.class, manager::commit);
    assertEquals("0 0", Rig.both(cell));
  }

  @Test
  public void serverThatDropsPreparedBranchesIsRefused() throws Exception {
    Rig.killDatabase();
    Rig.startDatabase("--version=10.4.34-MariaDB");
    try {
      var error = assertThrows(SQLException.class, () -> amalgam.dataSource("old", Rig.mariadb()));
      assertTrue(error.getMessage(), error.getMessage().contains("10.5"));
    } finally {
      Rig.killDatabase();
      Rig.startDatabase();
    }
  }
}
