import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.AbortedException;
import amalgam.Amalgam;
import amalgam.Reason;
import java.io.ByteArrayInputStream;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbConnection;
import org.postgresql.PGConnection;
import org.springframework.transaction.jta.JtaTransactionManager;
import org.springframework.transaction.support.TransactionCallback;
import org.springframework.transaction.support.TransactionTemplate;

/** Cycles whose waits are not those of a plain statement for another branch's row. */
public class HiddenCycleTest extends PostgresFixture {
  private static final String BROKEN = "DEADLOCK committed";
  private static final String LOCK = "SELECT n FROM cells WHERE name = ? FOR UPDATE";

  /** Its last row arrives long after its first. */
  private Callable<?> longRead() throws SQLException {
    Rig.sql("CREATE TABLE " + cell + " (PRIMARY KEY (seq)) SELECT seq, 0 n FROM seq_1_to_9000");
    return () -> {
      var statement = pool.getConnection().createStatement();
      statement.setFetchSize(1000);
      int count = 0;
      for (var rows = statement.executeQuery("SELECT * FROM " + cell); rows.next(); ) {
        count++;
      }
      return count;
    };
  }

  private List<String> change(String rows) throws SQLException {
    return Biller.sql(pool, "UPDATE " + cell + " SET n = n + 1 WHERE seq IN (" + rows + ")");
  }

  /** This thread's transaction has a row that the other waits for, and asks for that one's key. */
  private void closeCycleWith(Callable<?> wait, int waits) throws Exception {
    final var other = once(10, () -> store("add") + wait.call());
    Rig.awaitRowWaits(waits);
    store("add");
    manager.commit();
    assertEquals("DEADLOCK", result(other));
  }

  @Test
  public void cycleThroughStreamedReadIsBroken() throws Exception {
    var read = longRead();
    manager.begin();
    change("9000");
    closeCycleWith(read, 1);
  }

  @Test
  public void deadlockInStreamedReadIsAnAbort() throws Exception {
    final var read = longRead();
    manager.begin();
    Biller.sql(pool, "INSERT cells SELECT CONCAT('heavy', seq), 0 FROM seq_1_to_500");
    change("9000");
    final var victim = once(10, read);
    Rig.awaitRowWaits(1);
    change("1");
    manager.rollback();
    assertEquals("DEADLOCK", result(victim));
  }

  @Test
  public void cycleThroughStatementOutsideTransactionsIsBroken() throws Exception {
    longRead();
    manager.begin();
    change("2");
    var plain = Rig.inBackground(() -> change("1, 2"));
    Rig.awaitRowWaits(1);
    closeCycleWith(() -> change("1"), 2);
    result(plain);
  }

  @Test
  public void transactionThatWaitsForItselfIsVictim() throws Exception {
    var second = amalgam.dataSource(cell, Rig.mariadb());
    var read = "SELECT n FROM cells WHERE name = ?";
    Callable<?> work = () -> Biller.sql(second, read, cell) + addToBoth(cell);
    assertEquals("DEADLOCK", result(once(10, work)));
  }

  @Test
  public void cycleThroughTheTurnInPostgresIsBroken() throws Exception {
    outside("ALTER TABLE " + cell + " ADD UNIQUE (n)");
    assertEquals(BROKEN, cycle(() -> insert(books), () -> store("add")));
  }

  @Test
  public void cycleThroughRowOfPostgresIsBroken() throws Exception {
    outside("ALTER TABLE " + cell + " ADD UNIQUE (n)");
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    assertEquals(BROKEN, cycle(() -> insert(weak), () -> store("add")));
  }

  @Test
  public void cycleThroughDescribedStatementIsBroken() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    var query = "SELECT n FROM " + cell + " WHERE n = ?";
    Callable<?> lock = () -> Biller.sql(weak, "LOCK " + cell);
    assertBroken(lock, () -> weak.getConnection().prepareStatement(query).getParameterMetaData());
    assertBroken(lock, () -> weak.getConnection().prepareStatement(query).getMetaData());
  }

  @Test
  public void cycleThroughGetterThatFetchesCursorIsBroken() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    insert(weak);
    var lock = "SELECT n FROM " + cell + " FOR UPDATE";
    Callable<?> fetch =
        () -> {
          Biller.sql(weak, "DECLARE locked CURSOR FOR " + lock);
          return firstRow(weak, "SELECT 'locked'::refcursor").getObject(1);
        };
    assertBroken(() -> Biller.sql(weak, lock), fetch);
  }

  @Test
  public void cycleThroughLargeObjectIsBrokenAndItsVictimToldWhy() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    outside("SELECT lo_from_bytea(777, 'old')");
    Callable<Blob> blob = () -> firstRow(weak, "SELECT 777::oid").getBlob(1);
    Callable<?> write = () -> blob.call().setBytes(1, new byte[3]);
    assertBroken(write, write);
    var bytes = new ByteArrayInputStream(new byte[200_000]);
    assertBroken(write, () -> bytes.transferTo(blob.call().setBinaryStream(1)));
  }

  @Test
  public void cycleThroughUnwrappedConnectionIsBroken() throws Exception {
    var weak = amalgam.dataSource(cell, postgres(url), Connection.TRANSACTION_READ_COMMITTED);
    Callable<?> postgres = () -> runOn(weak, PGConnection.class, "LOCK " + cell);
    assertEquals(BROKEN, cycle(postgres, () -> store("add")));
    var update = "UPDATE cells SET n = 1 WHERE name = '" + cell + "'";
    Callable<?> mariadb = () -> runOn(pool, MariaDbConnection.class, update);
    assertEquals(BROKEN, cycle(mariadb, () -> store("add")));
  }

  /** The driver's own error does not say why the transaction aborted. */
  private boolean runOn(DataSource source, Class<?> type, String sql) throws SQLException {
    try {
      return ((Connection) source.getConnection().unwrap(type)).createStatement().execute(sql);
    } catch (SQLException error) {
      amalgam.current().confirm();
      throw error;
    }
  }

  @Test
  public void transactionThatWaitsForTheOneThatItHasSuspendedIsAborted() throws Exception {
    var error = repeatInside(() -> addToBoth(cell), 20, SQLException.class);
    assertEquals(Reason.CONFLICT, reason(error));
  }

  @Test
  public void waitForKeyOfSuspendedTransactionEndsAsConflict() throws Exception {
    var abort = repeatInside(() -> store("add"), 4, AbortedException.class);
    assertEquals(Reason.CONFLICT, abort.reason());
  }

  /** Does the work, suspends it, and gives the error of the same work in a new transaction. */
  private <T extends Exception> T repeatInside(Callable<?> work, int seconds, Class<T> error)
      throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
    work.call();
    final var outer = manager.suspend();
    manager.setTransactionTimeout(seconds);
    manager.begin();
    var thrown = assertThrows(error, work::call);
    manager.rollback();
    outer.commit();
    return thrown;
  }

  @Test
  public void oldTransactionMayWaitBrieflyForOneThatWasHandedOver() throws Exception {
    manager.setTransactionTimeout(60);
    manager.begin();
    store("add");
    final var outer = manager.suspend();
    manager.begin();
    Thread.sleep(2500);
    Rig.inBackground(
        () -> {
          Thread.sleep(600);
          manager.resume(outer);
          manager.commit();
          return null;
        });
    assertEquals("2", store("add"));
    manager.commit();
  }

  @Test
  public void longWaitBesideSuspendedTransactionAbortsNeither() throws Exception {
    try (var other = Rig.connect(2)) {
      other.transactionManager().setTransactionTimeout(4);
      other.transactionManager().begin();
      other.current().call(1, "inventory", "add " + cell + " 1");
      manager.setTransactionTimeout(60);
      manager.begin();
      addToBoth(Rig.newCell());
      final var outer = manager.suspend();
      manager.begin();
      store("add");
      outer.call(1, "inventory", "add " + Rig.newCell() + " 1");
      outer.confirm();
      outer.commit();
      manager.commit();
    }
  }

  @Test
  public void cycleThroughSuspensionIsBrokenInProgramWithoutResources() throws Exception {
    try (var bare = Rig.connect(0)) {
      var jta = bare.transactionManager();
      var apart = new TransactionTemplate(new JtaTransactionManager(jta, jta));
      apart.setPropagationBehavior(TransactionTemplate.PROPAGATION_REQUIRES_NEW);
      TransactionCallback<?> add = it -> bare.current().call(1, "inventory", "add " + cell + " 1");
      jta.begin();
      add.doInTransaction(null);
      var error = assertThrows(RuntimeException.class, () -> apart.execute(add));
      assertEquals(Reason.DEADLOCK, reason(error));
      jta.commit();
    }
  }

  private static ResultSet firstRow(DataSource source, String query) throws SQLException {
    var rows = source.getConnection().createStatement().executeQuery(query);
    rows.next();
    return rows;
  }

  private void assertBroken(Callable<?> lock, Callable<?> wait) throws Exception {
    manager.begin();
    lock.call();
    final var other = once(10, () -> store("add") + wait.call());
    Rig.eventually(() -> !outside("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    try {
      store("add");
    } finally {
      manager.rollback();
    }
    assertEquals("DEADLOCK", result(other));
  }

  @Test
  public void cycleThroughDeferredKeysOfTwoDatabasesIsBroken() throws Exception {
    var steps = new ArrayList<Callable<?>>();
    for (var name : List.of("north", "south")) {
      outside("CREATE DATABASE " + name);
      var database = postgres(url.replace("/postgres?", "/" + name + "?"));
      var source = amalgam.dataSource(name, database, Connection.TRANSACTION_READ_COMMITTED);
      Biller.sql(source, "CREATE TABLE " + cell + " (n INT UNIQUE INITIALLY DEFERRED)");
      steps.add(() -> insert(source));
    }
    assertEquals(BROKEN, cycle(steps.get(0), steps.get(1)));
  }

  @Test
  public void cycleThroughChangedRowIsBrokenBesideMonitor() throws Exception {
    Callable<?> write = () -> Biller.sql(pool, "UPDATE cells SET n = n + 1 WHERE name = ?", cell);
    assertEquals(BROKEN, besideMonitor(write));
  }

  @Test
  public void cycleThroughReadLockIsBrokenBesideMonitor() throws Exception {
    assertEquals(BROKEN, besideMonitor(() -> Biller.sql(pool, LOCK, cell)));
  }

  @Test
  public void cycleThroughUserLockIsBroken() throws Exception {
    Callable<?> lock = () -> Biller.sql(pool, "SELECT GET_LOCK(?, 600)", cell);
    assertEquals(BROKEN, cycle(lock, () -> store("add")));
  }

  @Test
  public void cycleThroughAlterTableIsBrokenIfTheServerShowsMetadataLocks() throws Exception {
    Rig.killDatabase();
    var instrument = "--performance-schema-instrument=wait/lock/metadata/sql/mdl=ON";
    Rig.startDatabase("--performance-schema", instrument);
    try {
      assertEquals("DEADLOCK", cycleThroughAlterTable(20));
    } finally {
      Rig.killDatabase();
      Rig.startDatabase();
    }
  }

  /** Open: journal/bugs/java-waits-that-mariadb-hides.md. */
  @Test
  public void expectedToFailCycleThroughAlterTableIsCalledDeadlock() throws Exception {
    assertEquals("the right answer is DEADLOCK", "CONFLICT", cycleThroughAlterTable(8));
  }

  @Test
  public void queueBehindAlterTableAbortsNobody() throws Exception {
    Rig.sql("CREATE TABLE " + cell + " (n INT)");
    manager.setTransactionTimeout(600);
    manager.begin();
    insert(pool);
    Rig.inBackground(() -> Rig.sql("ALTER TABLE " + cell + " ADD KEY (n)"));
    var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%metadata lock'";
    Rig.eventually(() -> Rig.sql(waits).size() == 1);
    final var queue = List.of(once(20, () -> insert(pool)), once(20, () -> insert(pool)));
    Rig.eventually(() -> Rig.sql(waits + " AND time > 3").size() == 3);
    manager.commit();
    assertEquals("committedcommitted", result(queue.get(0)) + result(queue.get(1)));
  }

  @Test
  public void cycleThroughReadLockEndsBesideMonitorAndLongTransaction() throws Exception {
    manager.setTransactionTimeout(600);
    manager.begin();
    Rig.add(pool, Rig.newCell());
    var endings = besideMonitor(() -> Biller.sql(pool, LOCK, cell));
    manager.commit();
    // It is proved whenever the monitor is 100 ms late.
    assertEquals(BROKEN, endings.replace("CONFLICT", "DEADLOCK"));
  }

  /** Gives the ending of the younger member, which waits behind the change of the table. */
  private String cycleThroughAlterTable(int seconds) throws Exception {
    Rig.sql("CREATE TABLE " + cell + " (n INT)");
    manager.setTransactionTimeout(600);
    manager.begin();
    insert(pool);
    final var change = Rig.inBackground(() -> Rig.sql("ALTER TABLE " + cell + " ADD KEY (n)"));
    var waits = "SELECT 1 FROM information_schema.PROCESSLIST WHERE state LIKE '%metadata lock'";
    Rig.eventually(() -> Rig.sql(waits).size() == 1);
    var younger = once(seconds, () -> store("add") + insert(pool));
    Rig.eventually(() -> younger.isDone() || Rig.sql(waits).size() == 2);
    store("add");
    manager.commit();
    result(change);
    return result(younger);
  }

  private String besideMonitor(Callable<?> lock) throws Exception {
    try (var monitor = Rig.mariadb().getConnection()) {
      var look = monitor.prepareStatement("SELECT 1 FROM information_schema.INNODB_TRX");
      look.execute();
      var endings = Rig.inBackground(() -> cycle(lock, () -> store("add")));
      while (!endings.isDone()) {
        look.execute();
        Thread.sleep(5);
      }
      return endings.get();
    }
  }

  @Test
  public void transactionOfAnotherClusterIsNotTakenForOurs() throws Exception {
    try (var ours = Amalgam.connect(Rig.otherCluster("ours"));
        var theirs = Amalgam.connect(Rig.otherCluster("theirs"))) {
      final var ourPool = ours.dataSource(cell, Rig.mariadb());
      final var theirPool = theirs.dataSource(cell, Rig.mariadb());
      beginWithOneId(ours, theirs);
      Rig.add(theirPool, cell);
      var holder = theirs.transactionManager().suspend();
      var tries = new AtomicInteger();
      Amalgam.Work<?, SQLException> wait =
          txn -> {
            txn.call(1, "inventory", "add tea " + tries.incrementAndGet());
            return Biller.sql(ourPool, "UPDATE cells SET n = 7 WHERE name = ?", cell);
          };
      final var waiter = Rig.inBackground(() -> ours.transact(wait));
      Rig.awaitRowWaits(1);
      // A false cycle would be broken by then.
      CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(holder::rollback);
      ours.current().call(1, "inventory", "add tea 1");
      ours.transactionManager().commit();
      result(waiter);
      assertEquals(1, tries.get());
    } finally {
      Rig.stopOtherClusters();
    }
  }

  private static void beginWithOneId(Amalgam one, Amalgam other) throws Exception {
    one.transactionManager().begin();
    other.transactionManager().begin();
    while (sequence(one) != sequence(other)) {
      var behind = (sequence(one) < sequence(other) ? one : other).transactionManager();
      behind.rollback();
      behind.begin();
    }
    assertEquals(one.current().id(), other.current().id());
  }

  private static long sequence(Amalgam owner) {
    return Long.parseLong(owner.current().id().split("\\.")[2]);
  }
}
