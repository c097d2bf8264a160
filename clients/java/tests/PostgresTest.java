import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.Reason;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import javax.transaction.RollbackException;
import org.junit.AfterClass;
import org.junit.Before;
import org.junit.BeforeClass;
import org.junit.Test;
import org.postgresql.PGConnection;
import org.postgresql.xa.PGXADataSource;

/** PostgreSQL as an XA resource. It answers the prepare of a failed transaction with a rollback. */
public class PostgresTest extends Fixture {
  /** Runs until its input ends. PostgreSQL refuses to run as root. */
  private static final String SERVER =
      "PATH=$PATH:$(ls -d /usr/lib/postgresql/*/bin | tail -1); as=; home=$(mktemp -d)\n"
          + "trap 'rm -rf \"$home\"' EXIT; cd \"$home\"\n"
          + "if ((EUID == 0)); then chown nobody .; as='setpriv --reuid=nobody'; fi\n"
          + "$as initdb --no-sync --auth=trust --username=shop data\n"
          + "$as postgres -D data -k '' -h 127.0.0.1 -p $0 --max-prepared-transactions=9 &\n"
          + "cat; kill -QUIT $!; wait";

  private static final PGXADataSource DATABASE = new PGXADataSource();
  private static Process server;
  private DataSource books;

  /** One server for all tests. */
  @BeforeClass
  public static void startServer() throws Exception {
    int port = Rig.freePort();
    server = Rig.spawn("postgres", "bash", "-ec", SERVER, port);
    DATABASE.setUrl("jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=shop");
    var table = "CREATE TABLE bills (cell TEXT PRIMARY KEY)";
    Rig.eventually(() -> !DATABASE.getConnection().createStatement().execute(table));
  }

  @AfterClass
  public static void stopServer() throws Exception {
    server.getOutputStream().close();
    server.waitFor();
  }

  /** Each test goes on with this transaction. */
  @Before
  public void writeToBoth() throws Exception {
    books = amalgam.dataSource("books-" + cell, DATABASE);
    manager.begin();
    Biller.sql(books, "INSERT INTO bills VALUES (?)", cell);
    amalgam.current().call(1, "inventory", "add " + cell + " 1");
  }

  @Test
  public void commitReachesBoth() throws Exception {
    manager.commit();
    assertBothHave(1);
  }

  @Test
  public void ignoredErrorOfCursorVetoesTheCommit() throws Exception {
    var statement = books.getConnection().createStatement();
    statement.setFetchSize(1);
    var rows = statement.executeQuery("SELECT 1 / (2 - n) FROM generate_series(1, 2) n");
    rows.next();
    assertThrows(SQLException.class, rows::next);
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertBothHave(0);
  }

  @Test
  public void ignoredErrorOfCopyVetoesTheCommit() throws Exception {
    var copier = books.getConnection().unwrap(PGConnection.class).getCopyAPI();
    var duplicate = new StringReader(cell);
    assertThrows(SQLException.class, () -> copier.copyIn("COPY bills FROM STDIN", duplicate));
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertBothHave(0);
  }

  private void assertBothHave(int count) throws Exception {
    var bills = Biller.sql(books, "SELECT count(*) FROM bills WHERE cell = ?", cell);
    assertEquals(List.of("" + count), bills);
    assertEquals("0 " + count, Rig.both(cell));
  }
}
