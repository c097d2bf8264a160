import static org.junit.Assert.assertTrue;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.AmalgamTransactionManager;
import amalgam.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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

  /** The daemon frees a name a moment after its program has closed. */
  DataSource reopen(Amalgam owner, XADataSource database) throws Exception {
    DataSource[] opened = {null};
    Rig.eventually(() -> (opened[0] = owner.dataSource(cell, database)) != null);
    return opened[0];
  }

  static Reason reason(Throwable error) {
    return AbortedException.behind(error).orElseThrow(() -> new AssertionError(error)).reason();
  }

  /** Has host 1's store add one to the cell, or count it. */
  String store(String verb) {
    var request = verb + " " + cell + (verb.equals("add") ? " 1" : "");
    return amalgam.current().call(1, "inventory", request);
  }

  /** One JTA transaction on a thread of its own. Gives "committed", or the abort's reason. */
  Future<String> once(int timeoutSeconds, Callable<?> work) {
    return Rig.inBackground(
        () -> {
          manager.setTransactionTimeout(timeoutSeconds);
          manager.begin();
          try {
            work.call();
            manager.commit();
            return "committed";
          } catch (Exception error) {
            // The log of a failed test should say why.
            System.err.println("the transaction has ended with " + error);
            return reason(error).name();
          } finally {
            if (manager.getTransaction() != null) {
              manager.rollback();
            }
          }
        });
  }

  /** Two transactions take these steps in opposite orders. Gives their endings, sorted. */
  String cycle(Callable<?> one, Callable<?> other) throws Exception {
    return cycle(one, other, 10);
  }

  /** The same, with this timeout for the transaction that begins with the other step. */
  String cycle(Callable<?> one, Callable<?> other, int otherSeconds) throws Exception {
    var between = new CyclicBarrier(2);
    var endings = new ArrayList<Future<String>>();
    for (var steps : List.of(List.of(one, other), List.of(other, one))) {
      Callable<?> wait = () -> between.await(30, TimeUnit.SECONDS);
      Callable<?> work = () -> List.of(steps.get(0).call(), wait.call(), steps.get(1).call());
      endings.add(once(endings.isEmpty() ? 10 : otherSeconds, work));
    }
    String[] words = {result(endings.get(0)), result(endings.get(1))};
    Arrays.sort(words);
    return String.join(" ", words);
  }

  /** Fails if the work hangs. */
  static <T> T result(Future<T> work) throws Exception {
    return work.get(25, TimeUnit.SECONDS);
  }

  static void assertSays(String part, Throwable error) {
    assertTrue(error.getMessage(), error.getMessage().contains(part));
  }
}
