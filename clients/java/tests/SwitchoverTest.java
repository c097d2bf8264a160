import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.lang.reflect.InvocationHandler;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import javax.sql.XADataSource;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.mariadb.jdbc.MariaDbDataSource;

/** New sessions lead to a copy of the database, with another server id. The old ones stay open. */
public class SwitchoverTest extends Fixture {
  private volatile MariaDbDataSource primary;
  private DataSource books;

  /** The pool has committed at the first primary, and has no receipt left there. */
  @Before
  public void openBooks() throws Exception {
    primary = ReceiptTest.newDatabase(cell);
    books = amalgam.dataSource(cell, balancer());
    amalgam.transact(txn -> ReceiptTest.bill(books));
    ReceiptTest.awaitFirstStep(primary);
  }

  @After
  public void resetServerId() throws Exception {
    amalgam.close();
    Rig.sql("SET GLOBAL server_id = 1");
  }

  private XADataSource balancer() {
    InvocationHandler toPrimary = (it, method, given) -> Hooks.forward(primary, method, given);
    return Hooks.proxy(XADataSource.class, toPrimary);
  }

  private void switchOver() throws Exception {
    var next = ReceiptTest.newDatabase(cell + "_next");
    Biller.sql(next, "CREATE TABLE amalgam_branches LIKE " + cell + ".amalgam_branches");
    Biller.sql(next, "INSERT amalgam_branches SELECT * FROM " + cell + ".amalgam_branches");
    primary = next;
    Rig.sql("SET GLOBAL server_id = 2");
  }

  @Test
  public void poolWatchesTheNewPrimary() throws Exception {
    try (var idle = books.getConnection()) {
      switchOver();
      amalgam.transact(txn -> ReceiptTest.bill(books) + store("add"));
    }
    assertEquals(List.of("1"), Biller.sql(primary, "SELECT n FROM bills"));
  }

  @Test
  public void formerPrimaryIsRefusedEvenIfTheProgramHasRestarted() throws Exception {
    final var former = primary;
    amalgam.close();
    switchOver();
    try (var second = Rig.connect(0)) {
      ReceiptTest.bill(reopen(second, balancer()));
    }
    primary = former;
    try (var third = Rig.connect(0)) {
      var refused = reopen(third, balancer());
      assertSays("lacks", assertThrows(SQLException.class, refused::getConnection));
    }
  }
}
