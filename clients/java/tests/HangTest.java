import static org.junit.Assert.assertEquals;

import java.util.concurrent.Callable;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;
import org.postgresql.PGConnection;

/** No thread or row is held long past its deadline, whatever a database does. */
public class HangTest extends PostgresFixture {
  @Test
  public void deadlineEndsTheWaitForSilentDatabase() throws Exception {
    try (var relay = new Relay(Rig.url())) {
      var far = amalgam.dataSource(cell, new MariaDbDataSource(relay.url));
      Callable<?> longWrite =
          () -> {
            Biller.sql(far, "SELECT 1");
            relay.isSilent = true;
            return Biller.sql(far, "SELECT ?", "x".repeat(12 << 20));
          };
      assertEquals("TIMEOUT", result(once(2, longWrite)));
      relay.isSilent = true;
      assertEquals("TIMEOUT", result(once(1, far::getConnection)));
    }
  }

  @Test
  public void silentDatabaseHoldsUpNoOther() throws Exception {
    try (var relay = new Relay(url)) {
      var far = amalgam.dataSource(cell, postgres(relay.url));
      relay.silenceAt("COMMIT PREPARED");
      assertEquals("committed", result(once(10, () -> insert(far) + addToBoth(cell))));
      assertEquals("1 1", Rig.both(cell));
      assertEquals("1", count(far));
    }
  }

  @Test
  public void silentPrepareAborts() throws Exception {
    try (var relay = new Relay(url)) {
      var far = amalgam.dataSource(cell, postgres(relay.url));
      relay.silenceAt("PREPARE TRANSACTION");
      assertEquals("TIMEOUT", result(once(600, () -> order(far))));
      assertEquals("committed", result(once(10, () -> order(far))));
      assertEquals("1 1", orders());
    }
  }

  @Test
  public void databaseThatTakesNoMoreConnectionsFreesTheRowsOfAnAbort() throws Exception {
    final var held = Rig.newCell();
    var user = cell + "@localhost";
    Rig.sql("CREATE USER " + user);
    Rig.sql("GRANT PROCESS ON *.* TO " + user);
    var database = new MariaDbDataSource(Rig.url().replace("root", cell));
    final var own = amalgam.dataSource(cell, database);
    manager.setTransactionTimeout(600);
    manager.begin();
    Rig.add(pool, held);
    Callable<?> work =
        () -> {
          Rig.add(own, cell);
          Rig.sql("ALTER USER " + user + " ACCOUNT LOCK");
          Rig.add(own, held);
          return null;
        };
    assertEquals("TIMEOUT", result(once(2, work)));
    Rig.sql("SELECT n FROM cells WHERE name = ? FOR UPDATE WAIT 20", cell);
    manager.rollback();
  }

  @Test
  public void unfinishedCopyHoldsUpNeitherRollbackNorCommit() throws Exception {
    Callable<?> copy =
        () -> {
          var driver = books.getConnection().unwrap(PGConnection.class);
          return driver.getCopyAPI().copyIn("COPY bills FROM STDIN");
        };
    Callable<?> copyAndGiveUp =
        () -> {
          copy.call();
          manager.setRollbackOnly();
          return null;
        };
    assertEquals("REQUESTED", result(once(600, copyAndGiveUp)));
    assertEquals("TIMEOUT", result(once(2, copy)));
    assertEquals("committed", result(once(10, () -> order(books))));
  }
}
