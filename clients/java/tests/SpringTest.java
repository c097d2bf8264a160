import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import amalgam.Reason;
import amalgam.RejectedException;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.Before;
import org.junit.Test;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.transaction.jta.JtaTransactionManager;

/** Spring's annotations, on its own JtaTransactionManager. */
public class SpringTest extends Fixture {
  public interface Shop {
    @Transactional
    void order(String cell, String request, Runnable next);

    @Transactional(propagation = Propagation.REQUIRES_NEW, timeout = 2)
    void orderApart(String cell);

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    void runApart(Runnable work);

    @Transactional(propagation = Propagation.NOT_SUPPORTED)
    void runOutside(Runnable work);
  }

  private class Till implements Shop {
    @Override
    public void order(String cell, String request, Runnable next) {
      jdbc.update("UPDATE cells SET n = n + 1 WHERE name = ?", cell);
      next.run();
      amalgam.current().call(1, "inventory", request + " " + cell + " 1");
    }

    @Override
    public void orderApart(String cell) {
      order(cell, "add", () -> {});
    }

    @Override
    public void runApart(Runnable work) {
      work.run();
    }

    @Override
    public void runOutside(Runnable work) {
      work.run();
    }
  }

  private static final Logger SPRING_LOG = Logger.getLogger("org.springframework");

  private JdbcTemplate jdbc;
  private Shop shop;

  /** Sets up the usual interceptor. Debian's Spring cannot load configuration classes. */
  @Before
  public void startSpring() {
    SPRING_LOG.setLevel(Level.WARNING);
    var spring = new JtaTransactionManager(manager, manager);
    spring.afterPropertiesSet();
    var proxy = new ProxyFactory(new Till());
    proxy.addAdvice(new TransactionInterceptor(spring, new AnnotationTransactionAttributeSource()));
    shop = (Shop) proxy.getProxy();
    jdbc = new JdbcTemplate(pool, false);
  }

  @Test
  public void transactionalMethodCommitsBothOrNeither() throws Exception {
    assertThrows(RejectedException.class, () -> shop.order(cell, "take", () -> {}));
    assertEquals("0 0", Rig.both(cell));
    shop.order(cell, "add", () -> {});
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void requiresNewCommitsAlthoughItsCallerRollsBack() throws Exception {
    var inner = Rig.newCell();
    Runnable apart = () -> shop.orderApart(inner);
    assertThrows(RejectedException.class, () -> shop.order(cell, "take", apart));
    assertEquals("0 0", Rig.both(cell));
    assertEquals("1 1", Rig.both(inner));
  }

  @Test
  public void timeoutEndsStatementThatWaits() throws Exception {
    var held = Rig.newCell();
    try (var holder = Rig.mariadb().getConnection()) {
      holder.setAutoCommit(false);
      holder.createStatement().execute("UPDATE cells SET n = 9 WHERE name = '" + held + "'");
      shop.order(cell, "add", () -> assertFailsApart(held, Reason.TIMEOUT));
    }
    assertEquals("1 1", Rig.both(cell));
  }

  private void assertFailsApart(String name, Reason expected) {
    var error = assertThrows(ConcurrencyFailureException.class, () -> shop.orderApart(name));
    assertEquals(expected, reason(error));
  }

  private void assertVictimApart(Runnable work) {
    var error = assertThrows(RuntimeException.class, () -> shop.runApart(work));
    assertEquals(Reason.DEADLOCK, reason(error));
  }

  private void update() {
    jdbc.update("UPDATE cells SET n = n + 1 WHERE name = ?", cell);
  }

  @Test
  public void innerTransactionThatNeedsItsCallersRowIsVictim() throws Exception {
    shop.order(cell, "add", () -> assertVictimApart(this::update));
    assertEquals("1 1", Rig.both(cell));
  }

  @Test
  public void innerTransactionThatNeedsItsCallersKeyIsVictim() throws Exception {
    manager.begin();
    store("add");
    assertVictimApart(() -> store("add"));
    manager.commit();
    assertEquals("0 1", Rig.both(cell));
  }

  @Test
  public void transactionWhoseRowItsThreadNeedsOutsideIsVictim() throws Exception {
    Runnable outside = () -> shop.runOutside(this::update);
    var error = assertThrows(RuntimeException.class, () -> shop.order(cell, "add", outside));
    assertEquals(Reason.DEADLOCK, reason(error));
  }
}
