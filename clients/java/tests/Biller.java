import amalgam.AbortedException;
import amalgam.Amalgam;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import org.mariadb.jdbc.MariaDbDataSource;

/** A process for the tests to kill: SOCKET URL NAME, and then "load", or "halt POINT". */
final class Biller {
  static final int ACCOUNTS = 8;

  public static void main(String[] arguments) throws Exception {
    var amalgam = Amalgam.connect(Path.of(arguments[0]));
    var name = arguments[2];
    Hooks halt =
        point -> {
          if (point.equals(arguments[arguments.length - 1])) {
            Runtime.getRuntime().halt(9);
          }
        };
    var database = Hooks.around(XADataSource.class, new MariaDbDataSource(arguments[1]), halt);
    var pool = amalgam.dataSource(name, database);
    if (arguments[3].equals("halt")) {
      amalgam.transact(
          txn -> {
            sql(pool, "UPDATE cells SET n = n + 1 WHERE name = ?", name);
            return txn.call(1, "inventory", "add " + name + " 1");
          });
      return;
    }
    for (int i = 0; i < 4; i++) {
      new Thread(() -> load(amalgam, pool)).start();
    }
  }

  /** Each line of output is what became of a transaction, its id, and two totals that it saw. */
  private static void load(Amalgam amalgam, DataSource pool) {
    var manager = amalgam.transactionManager();
    while (true) {
      var id = "none";
      try {
        manager.begin();
        id = amalgam.current().id();
        var line = ThreadLocalRandom.current().nextInt(4) == 0 ? "read" : "committed";
        line += " " + id + " " + work(amalgam, pool, line.equals("committed"));
        manager.commit();
        System.out.print(line + "\n");
      } catch (Exception error) {
        var word = AbortedException.behind(error).isPresent() ? "aborted " : "unknown ";
        System.out.print(word + id + "\n");
        if (manager.getTransaction() != null) {
          manager.rollback();
        }
        LockSupport.parkNanos(20_000_000);
      }
    }
  }

  private static String work(Amalgam amalgam, DataSource pool, boolean writes) throws SQLException {
    var random = ThreadLocalRandom.current();
    var account = "account" + random.nextInt(1 + random.nextInt(ACCOUNTS));
    var txn = amalgam.current();
    var stock = txn.call(1, "inventory", writes ? "add " + account + " 1" : "count " + account);
    if (writes) {
      sql(pool, "UPDATE cells SET n = n + 1 WHERE name = ?", account);
      sql(pool, "INSERT INTO invoices VALUES (?)", txn.id());
    }
    return stock + " " + sql(pool, "SELECT n FROM cells WHERE name = ?", account).get(0);
  }

  /** Returns the first column. */
  static List<String> sql(DataSource source, String text, Object... values) throws SQLException {
    try (var connection = source.getConnection();
        var statement = connection.prepareStatement(text)) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      var column = new ArrayList<String>();
      if (statement.execute()) {
        for (var rows = statement.getResultSet(); rows.next(); ) {
          column.add(rows.getString(1));
        }
      }
      return column;
    }
  }
}
