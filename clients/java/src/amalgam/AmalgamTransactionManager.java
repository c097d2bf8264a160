package amalgam;

import amalgam.Suspension.Activity;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.transaction.HeuristicMixedException;
import javax.transaction.InvalidTransactionException;
import javax.transaction.NotSupportedException;
import javax.transaction.RollbackException;
import javax.transaction.Status;
import javax.transaction.SystemException;
import javax.transaction.Transaction;
import javax.transaction.TransactionManager;
import javax.transaction.UserTransaction;
import javax.transaction.xa.XAResource;

/** Ties transactions to threads, as JTA has it. */
public final class AmalgamTransactionManager implements TransactionManager, UserTransaction {
  /** What operators see of a transaction. Either part may be null. */
  record Description(String label, String traceparent) {}

  static final long FIRST_TRY = -1;
  private static final int DEFAULT_TIMEOUT_SECONDS = 10;

  final long host;
  final int hostId;
  final String cluster;
  final List<Resource> resources = new CopyOnWriteArrayList<>();
  private final ThreadLocal<Activity> activity = ThreadLocal.withInitial(Activity::new);
  private final ThreadLocal<List<WeakReference<AmalgamTransaction>>> suspended =
      ThreadLocal.withInitial(ArrayList::new);
  private final ThreadLocal<Integer> timeoutSeconds =
      ThreadLocal.withInitial(() -> DEFAULT_TIMEOUT_SECONDS);
  private final ThreadLocal<Description> nextDescription =
      ThreadLocal.withInitial(() -> new Description(null, null));

  AmalgamTransactionManager(long host) {
    this.host = host;
    this.hostId = Native.host(host);
    this.cluster = Long.toHexString(Native.cluster(host));
  }

  @Override
  public void begin() throws NotSupportedException, SystemException {
    try {
      beginTry(FIRST_TRY, false, takeDescription(), null);
    } catch (IllegalStateException nested) {
      throw new NotSupportedException(nested.getMessage());
    } catch (AmalgamException error) {
      throw AmalgamTransaction.wrap(new SystemException(error.getMessage()), error);
    }
  }

  @Override
  public void commit() throws RollbackException, HeuristicMixedException, SystemException {
    current().commit();
  }

  @Override
  public void rollback() {
    current().rollback();
  }

  @Override
  public void setRollbackOnly() {
    current().setRollbackOnly();
  }

  @Override
  public int getStatus() {
    return getTransaction() == null ? Status.STATUS_NO_TRANSACTION : current().getStatus();
  }

  @Override
  public AmalgamTransaction getTransaction() {
    return activity().transaction();
  }

  /** For the transactions that this thread begins from now on. Zero stands for 10 s. */
  @Override
  public void setTransactionTimeout(int seconds) throws SystemException {
    if (seconds < 0) {
      throw new SystemException("a timeout cannot be negative: " + seconds);
    }
    timeoutSeconds.set(seconds == 0 ? DEFAULT_TIMEOUT_SECONDS : seconds);
  }

  /** Its branches stay as they are, since each has a connection of its own. */
  @Override
  public AmalgamTransaction suspend() {
    AmalgamTransaction transaction = getTransaction();
    activity().turnTo(null);
    suspended.get().removeIf(earlier -> earlier.refersTo(transaction) || hasEnded(earlier.get()));
    suspended.get().add(new WeakReference<>(transaction));
    if (transaction != null) {
      transaction.suspend(activity());
    }
    return transaction;
  }

  @Override
  public void resume(Transaction transaction) throws InvalidTransactionException {
    checkNoTransaction();
    if (transaction != null && !(transaction instanceof AmalgamTransaction)) {
      throw new InvalidTransactionException("it is another transaction manager's");
    }
    if (transaction != null && ((AmalgamTransaction) transaction).hasAskedToCommit()) {
      throw new InvalidTransactionException(transaction + " has ended");
    }
    if (transaction instanceof AmalgamTransaction own) {
      own.resume();
    }
    activity().turnTo((AmalgamTransaction) transaction);
  }

  /** Gives this thread's next transaction a label and a W3C traceparent. Either may be null. */
  public void describeNext(String label, String traceparent) {
    nextDescription.set(new Description(label, traceparent));
  }

  Description takeDescription() {
    Description description = nextDescription.get();
    nextDescription.remove();
    return description;
  }

  /** With stores, it is a snapshot. */
  AmalgamTransaction beginTry(long age, boolean canYield, Description shown, Stores stores) {
    checkNoTransaction();
    long millis = timeoutSeconds.get() * 1000L;
    long deadline = Workers.inMillis(millis);
    long owner =
        stores == null
            ? Native.begin(host, millis, age, canYield, shown.label(), shown.traceparent())
            : stores.begin(host, millis, age, shown);
    activity().turnTo(new AmalgamTransaction(this, owner, deadline));
    return getTransaction();
  }

  Committed runPlan(Plan plan) {
    checkNoTransaction();
    return plan.run(host, timeoutSeconds.get() * 1000L, takeDescription());
  }

  AmalgamTransaction current() {
    if (getTransaction() == null) {
      throw new IllegalStateException("this thread has no transaction");
    }
    return getTransaction();
  }

  /** The transactions that this thread has suspended. It alone is likely to end them. */
  List<AmalgamTransaction> suspended() {
    return suspended.get().stream()
        .map(WeakReference::get)
        .filter(it -> it != null && it.suspender() == activity())
        .toList();
  }

  Activity activity() {
    return activity.get();
  }

  /** Null unless it is this manager's, and has a branch. */
  AmalgamTransaction find(String id) {
    var found = resources.stream().map(resource -> resource.transactions.get(id));
    return found.filter(Objects::nonNull).findAny().orElse(null);
  }

  private static boolean hasEnded(AmalgamTransaction transaction) {
    return transaction == null || transaction.hasEnded();
  }

  /** Runs work in this transaction, even if the thread has another or none. */
  void runIn(AmalgamTransaction transaction, Runnable work) {
    AmalgamTransaction own = getTransaction();
    activity().turnTo(transaction);
    try {
      work.run();
    } finally {
      if (own != transaction) {
        activity().turnTo(own);
      }
    }
  }

  /** Another thread keeps it, or that thread's next statements would commit one by one. */
  void forget(AmalgamTransaction transaction) {
    if (getTransaction() == transaction) {
      activity().turnTo(null);
    }
  }

  Resource resourceOf(XAResource xa) throws SystemException {
    for (Resource resource : resources) {
      if (resource.isManagerOf(xa)) {
        return resource;
      }
    }
    throw new SystemException(
        "isSameRM matches no registered resource, so this one could not be recovered. "
            + "Use Amalgam.dataSource, or Amalgam.registerUnchecked and Resource.enlist");
  }

  private void checkNoTransaction() {
    if (getTransaction() != null) {
      throw new IllegalStateException("this thread already has the transaction " + current());
    }
  }
}
