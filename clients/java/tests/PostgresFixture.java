import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.junit.AfterClass;
import org.junit.Before;
import org.junit.BeforeClass;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.xa.PGXADataSource;

/** Also a PostgreSQL server, a pool for it, and an empty table there with the cell's name. */
public abstract class PostgresFixture extends Fixture {
  /** Runs until its input ends. PostgreSQL refuses to run as root. */
  private static final String SERVER =
      "PATH=$PATH:$(ls -d /usr/lib/postgresql/*/bin | tail -1); as=; home=$(mktemp -d)\n"
          + "trap 'rm -rf \"$home\"' EXIT; cd \"$home\"\n"
          + "if ((EUID == 0)); then chown nobody .; as='setpriv --reuid=nobody'; fi\n"
          + "$as initdb --no-sync --auth=trust --username=shop data\n"
          + "$as postgres -D data -k '' -h $1 -p $0 --max-prepared-transactions=9 &\n"
          + "cat; kill -QUIT $!; wait";

  static String url;
  private static Process server;
  DataSource books;

  /** One server for all tests of a class. */
  @BeforeClass
  public static void startServer() throws Exception {
    int port = Rig.freePort();
    server = Rig.spawn("postgres", "bash", "-ec", SERVER, port, Rig.ADDRESS);
    url = "jdbc:postgresql://" + Rig.ADDRESS + ":" + port + "/postgres?user=shop";
    Rig.eventually(() -> outside("CREATE TABLE bills (cell TEXT PRIMARY KEY)").isEmpty());
  }

  @AfterClass
  public static void stopServer() throws Exception {
    server.getOutputStream().close();
    server.waitFor();
  }

  @Before
  public void openBooks() throws Exception {
    books = amalgam.dataSource("books-" + cell, postgres(url));
    outside("CREATE TABLE " + cell + " (n INT)");
  }

  static PGXADataSource postgres(String url) {
    var database = new PGXADataSource();
    database.setUrl(url);
    return database;
  }

  static DataSource plain(String url) {
    var database = new PGSimpleDataSource();
    database.setUrl(url);
    return database;
  }

  /** Runs a statement in a session that has nothing to do with Amalgam. */
  static List<String> outside(String sql) throws SQLException {
    return Biller.sql(plain(url), sql);
  }

  /** Adds a row to the table, and one to the cell in the store. */
  String order(DataSource source) throws SQLException {
    insert(source);
    return store("add");
  }

  List<String> insert(DataSource source) throws SQLException {
    return Biller.sql(source, "INSERT INTO " + cell + " VALUES (1)");
  }

  String count(DataSource source) throws SQLException {
    return Biller.sql(source, "SELECT count(*) FROM " + cell).get(0);
  }

  /** The table's committed rows, and the store's value. */
  String orders() throws SQLException {
    return outside("SELECT count(*) FROM " + cell).get(0) + Rig.both(cell).substring(1);
  }
}
