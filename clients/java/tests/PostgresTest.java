import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.Reason;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import javax.transaction.RollbackException;
import org.junit.Before;
import org.junit.Test;
import org.postgresql.PGConnection;

/** PostgreSQL as an XA resource. It answers the prepare of a failed transaction with a rollback. */
public class PostgresTest extends PostgresFixture {
  /** Each test goes on with this transaction. */
  @Before
  public void writeToBoth() throws Exception {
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

  @Test
  public void sqlCommitCommitsNothing() throws Exception {
    assertSays("not allowed", assertVetoed(() -> Biller.sql(books, "BEGIN; SELECT 1; COMMIT")));
  }

  @Test
  public void sqlRollbackVetoesTheCommit() throws Exception {
    assertVetoed(() -> Biller.sql(books, "ROLLBACK"));
  }

  @Test
  public void scriptCannotCommitAfterItsOwnRollback() throws Exception {
    var script = "/* ' */ rollback and chain; INSERT INTO bills VALUES (?); COMMIT";
    assertVetoed(() -> Biller.sql(books, script, cell));
  }

  @Test
  public void rollbackOnUnwrappedConnectionVetoesTheCommit() throws Exception {
    var unwrapped = (Connection) books.getConnection().unwrap(PGConnection.class);
    unwrapped.rollback();
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertBothHave(0);
  }

  @Test
  public void commitOnUnwrappedConnectionCommitsNothing() throws Exception {
    var unwrapped = (Connection) books.getConnection().unwrap(PGConnection.class);
    assertThrows(SQLException.class, unwrapped::commit);
    var insert = "INSERT INTO bills VALUES ('" + cell + "'); COMMIT";
    assertVetoed(() -> unwrapped.createStatement().execute(insert));
  }

  @Test
  public void savepointsAndQuotedWordsAreAllowed() throws Exception {
    Biller.sql(books, "SAVEPOINT s; SELECT '; rollback', $x$; abort$x$, E'\\'; abort'");
    assertThrows(SQLException.class, () -> Biller.sql(books, "SELECT 1 / 0"));
    Biller.sql(books, "/* /* once */; rollback */ ROLLBACK WORK TO s");
    assertEquals("1", store("count"));
    manager.commit();
    assertBothHave(1);
  }

  private SQLException assertVetoed(Callable<?> statement) throws Exception {
    final var error = assertThrows(SQLException.class, statement::call);
    assertEquals(Reason.VETOED, reason(assertThrows(RollbackException.class, manager::commit)));
    assertBothHave(0);
    return error;
  }
}
