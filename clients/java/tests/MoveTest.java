import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.junit.After;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** A database moves to another real server of MariaDB, by replication or by a dump. */
public class MoveTest extends Fixture {
  private static final String BILLS = "SELECT n FROM bills";
  private static final String TABLE_ID =
      "SELECT table_id FROM information_schema.INNODB_SYS_TABLES"
          + " WHERE name = 'test/amalgam_branches'";

  private final List<Server> servers = new ArrayList<>();

  private final class Server {
    final int port = Rig.freePort();
    final String folder = Rig.DIRECTORY + "/" + port;
    final MariaDbDataSource database =
        new MariaDbDataSource("jdbc:mariadb://" + Rig.ADDRESS + ":" + port + "/test?user=root");
    final String login = " --no-defaults -u root -S " + folder + "/socket test";
    private final int id;
    private Process process;

    Server(int id) throws Exception {
      this.id = id;
      var install = "mkdir %s; mariadb-install-db%s --auth-root-authentication-method=normal";
      shell(install.formatted(folder, options()));
      servers.add(this);
      start();
    }

    private String options() {
      return " --no-defaults --datadir=%s/data --tmpdir=%1$s".formatted(folder);
    }

    void start() throws Exception {
      var command =
          "mariadbd%s --user=%s --socket=%s/socket --bind-address=%s --port=%d --server-id=%d"
              + " --log-bin=log";
      var user = System.getProperty("user.name");
      command = command.formatted(options(), user, folder, Rig.ADDRESS, port, id);
      process = Rig.spawn("moved", (Object[]) command.split(" "));
      Rig.eventually(() -> !sql("SELECT 1").isEmpty());
      // The time at which a table was made has whole seconds.
      Thread.sleep(2000);
    }

    void catchUpWith(Server primary) throws SQLException {
      var position = primary.sql("SELECT @@gtid_binlog_pos").get(0);
      assertEquals(List.of("0"), sql("SELECT MASTER_GTID_WAIT('" + position + "', 60)"));
    }

    void kill() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }

    List<String> sql(String statement) throws SQLException {
      return Biller.sql(database, statement);
    }
  }

  private static void shell(String script) throws Exception {
    assertEquals(0, Rig.spawn("shell", "bash", "-ec", script).waitFor());
  }

  /** The pools close first. */
  @After
  public void killServers() throws Exception {
    amalgam.close();
    for (var server : servers) {
      server.kill();
    }
  }

  /** The pool makes its table first, as it does if migrations run through it. */
  private DataSource billAt(Server server) throws Exception {
    var books = amalgam.dataSource(cell, server.database);
    Biller.sql(books, "CREATE TABLE bills (n INT)");
    amalgam.transact(txn -> ReceiptTest.bill(books));
    ReceiptTest.awaitFirstStep(server.database);
    return books;
  }

  /** Loads a dump into a new server, up to the rows of its last table. */
  private Server loadAllButTheBills(int id) throws Exception {
    var first = new Server(1);
    billAt(first);
    amalgam.close();
    var second = new Server(id);
    var script = "mariadb-dump%s | sed '/^INSERT INTO .bills/,/;$/d' | mariadb%s";
    shell(script.formatted(first.login, second.login));
    assertEquals(first.sql(TABLE_ID), second.sql(TABLE_ID));
    return second;
  }

  private List<String> billsAt(Server server) throws Exception {
    try (var next = Rig.connect(0)) {
      var books = reopen(next, server.database);
      return next.transact(txn -> Biller.sql(books, BILLS));
    }
  }

  @Test
  public void replicaThatWasNamedInAdvanceTakesOverWithoutAnOperator() throws Exception {
    var primary = new Server(1);
    var replica = new Server(2);
    replica.sql("CREATE TABLE shifts_the_ids (n INT)");
    var source = "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %d, MASTER_USER = 'root'";
    replica.sql(source.formatted(Rig.ADDRESS, primary.port));
    replica.sql("START SLAVE");
    var books = billAt(primary);
    replica.catchUpWith(primary);
    LoadTest.acceptInAdvance(primary.database, LoadTest.identity(replica.database));
    amalgam.transact(txn -> ReceiptTest.bill(books) + store("add"));
    amalgam.close();
    replica.catchUpWith(primary);
    primary.kill();
    replica.sql("STOP SLAVE");
    replica.sql("RESET SLAVE ALL");
    assertEquals(List.of("1", "1"), billsAt(replica));
  }

  @Test
  public void loadIntoNewServerWithTheSameIdsIsRefusedUntilItIsAccepted() throws Exception {
    assertRefusedUntilAccepted(loadAllButTheBills(1));
  }

  private void assertRefusedUntilAccepted(Server second) throws Exception {
    try (var next = Rig.connect(0)) {
      var books = reopen(next, second.database);
      assertThrows(SQLException.class, books::getConnection);
      ReceiptTest.bill(second.database);
      LoadTest.acceptLoad(books, second.database);
      assertEquals(List.of("1"), next.transact(txn -> Biller.sql(books, BILLS)));
    }
  }

  /** Nothing tells this from a load into a new server that has restarted. */
  @Test
  public void changeOfTheFilesModesWaitsForTheOperator() throws Exception {
    var server = new Server(1);
    final var books = billAt(server);
    server.kill();
    Thread.sleep(1100);
    shell("chmod -R g+r " + server.folder + "/data");
    server.start();
    LoadTest.acceptLoad(books, server.database);
    assertEquals(List.of("1"), amalgam.transact(txn -> Biller.sql(books, BILLS)));
  }

  @Test
  public void loadIntoNewServerIsRefusedAfterItsRestart() throws Exception {
    var second = loadAllButTheBills(1);
    second.kill();
    second.start();
    assertRefusedUntilAccepted(second);
  }

  @Test
  public void loadIntoServerThatHasReplicatedIsRefused() throws Exception {
    var second = loadAllButTheBills(2);
    second.sql("SET GLOBAL gtid_slave_pos = '1-1-1'");
    assertRefusedUntilAccepted(second);
  }
}
