import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.AmalgamTransactionManager;
import amalgam.Reason;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import org.junit.After;
import org.junit.Before;

/** An owner on host 0 with a pool for MariaDB, and a cell of its own. */
public abstract class Fixture {
  final Amalgam amalgam = Rig.connect(0);
  final AmalgamTransactionManager manager = amalgam.transactionManager();
  volatile Hooks hooks = point -> {};
  String cell;
  DataSource pool;

  /** The pool's driver runs whichever hooks the test sets. */
  @Before
  public void open() throws Exception {
    cell = Rig.newCell();
    var database = Hooks.around(XADataSource.class, Rig.mariadb(), point -> hooks.at(point));
    pool = amalgam.dataSource("pool-" + cell, database);
  }

  /** No test may leave a branch prepared. */
  @After
  public void close() throws Exception {
    try {
      Rig.awaitNothingPrepared();
    } finally {
      amalgam.close();
    }
  }

  /** Adds one to a cell in MariaDB, and then in host 1's store. */
  String addToBoth(String name) throws Exception {
    Rig.add(pool, name);
    return amalgam.current().call(1, "inventory", "add " + name + " 1");
  }

  static Reason reason(Throwable error) {
    return AbortedException.behind(error).orElseThrow(() -> new AssertionError(error)).reason();
  }
}
