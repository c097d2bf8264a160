package amalgam;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.SQLException;

/**
 * Stands for a Blob or Clob of PostgreSQL, so that its errors tell why the transaction aborted. Its
 * calls pass no gate, since the driver itself makes them when it is a statement's parameter.
 */
final class LargeObject implements InvocationHandler {
  private interface Transfer {
    int run() throws IOException;
  }

  private interface Output {
    void run() throws IOException;
  }

  private final BranchLease lease;
  private final Object target;

  private LargeObject(BranchLease lease, Object target) {
    this.lease = lease;
    this.target = target;
  }

  static Object around(Object target, BranchLease lease) {
    Class<?>[] types = {target instanceof Blob ? Blob.class : Clob.class};
    var handler = new LargeObject(lease, target);
    return Proxy.newProxyInstance(LargeObject.class.getClassLoader(), types, handler);
  }

  @Override
  public Object invoke(Object self, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("equals")) {
      return self == arguments[0];
    }
    Object result;
    try {
      result = method.invoke(target, arguments);
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause() instanceof SQLException error ? explain(error) : thrown.getCause();
    }
    if (result instanceof InputStream stream) {
      return new Reading(stream);
    }
    return result instanceof OutputStream stream ? new Writing(stream) : result;
  }

  private SQLException explain(SQLException error) throws SQLException {
    Reason reason = lease.gate.isShut() ? Reason.FAILURE : lease.session().judgeByState(error);
    boolean isAbort = reason != null && !lease.transaction.hasEnded();
    return isAbort ? BranchLease.rolledBack(lease.fail(reason, error)) : error;
  }

  private int transfer(Transfer transfer) throws IOException {
    try {
      return transfer.run();
    } catch (IOException error) {
      boolean isAbort = lease.gate.isShut() && !lease.transaction.hasEnded();
      throw isAbort ? new IOException(lease.transaction.explainInterrupt()) : error;
    }
  }

  private void output(Output output) throws IOException {
    transfer(
        () -> {
          output.run();
          return 0;
        });
  }

  private final class Reading extends FilterInputStream {
    Reading(InputStream stream) {
      super(stream);
    }

    @Override
    public int read() throws IOException {
      return transfer(in::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return transfer(() -> in.read(bytes, offset, length));
    }
  }

  private final class Writing extends FilterOutputStream {
    Writing(OutputStream stream) {
      super(stream);
    }

    @Override
    public void write(int value) throws IOException {
      output(() -> out.write(value));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      output(() -> out.write(bytes, offset, length));
    }

    @Override
    public void flush() throws IOException {
      output(out::flush);
    }

    @Override
    public void close() throws IOException {
      output(out::close);
    }
  }
}
