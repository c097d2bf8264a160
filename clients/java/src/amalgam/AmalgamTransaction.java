package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import amalgam.Suspension.Activity;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.transaction.HeuristicMixedException;
import javax.transaction.RollbackException;
import javax.transaction.Status;
import javax.transaction.Synchronization;
import javax.transaction.SystemException;
import javax.transaction.Transaction;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/**
 * A transaction that this process owns. Any threads may make its calls, also in parallel.
 *
 * <p>No flow may change what another has read or written. The thread that has begun it is one
 * flow. Any other is a new flow for each call, or from its resumption to its suspension, except
 * within {@link #shared}. A database that has given rows to one flow is closed to all others.
 */
public final class AmalgamTransaction implements Transaction {
  /** How long after its deadline a transaction that nobody has ended is freed. */
  private static final int GRACE_MILLIS = 1000;
  /** How long its owner waits for the resources to take the outcome. Recovery does the rest. */
  private static final int FINISH_MILLIS = 5000;
  /** A suspension that is over sooner costs no message. */
  private static final int BRIEF_MILLIS = 200;

  final long age;
  final Flows flows = new Flows();
  /** Its branches start one at a time, so that each can share the turn of an earlier one. */
  final Object starting = new Object();
  /** Null while it is not suspended. */
  private volatile Suspension suspension;

  private final AmalgamTransactionManager manager;
  private final long owner;
  private final String id;
  private final Object naming = new Object();
  private final long deadline;
  /** In the order in which Rust numbers them. */
  private final List<Resource> resources = new CopyOnWriteArrayList<>();

  private final List<String> globalIds = new ArrayList<>();
  private final List<PooledBranch> pooled = new CopyOnWriteArrayList<>();
  private final List<EnlistedBranch> enlisted = new CopyOnWriteArrayList<>();
  private final List<Synchronization> synchronizations = new CopyOnWriteArrayList<>();
  /** The first reason why it cannot commit. */
  private final AtomicReference<AbortedException> doom = new AtomicReference<>();
  /** The first of those for which another try may succeed. */
  private final AtomicReference<AbortedException> mishap = new AtomicReference<>();

  /** Each call has it shared, so that the commit can wait for them. */
  private final ReentrantReadWriteLock calls = new ReentrantReadWriteLock();

  private volatile int status = Status.STATUS_ACTIVE;
  private volatile boolean isInterrupted;
  private volatile boolean hasCalled;
  private volatile long callsBegan;
  private volatile boolean isAbortedByDaemon;
  private volatile boolean isVoting;
  private volatile boolean isReleased;
  private volatile Future<?> timer;
  private boolean isCommitting;
  private String provedId;

  AmalgamTransaction(AmalgamTransactionManager manager, long owner, long deadline) {
    this.manager = manager;
    this.owner = owner;
    this.id = Native.id(owner);
    this.age = Native.age(owner);
    this.deadline = deadline;
    this.timer = Workers.runAt(deadline, this::expire);
  }

  /**
   * Its name in the whole cluster, such as {@code 3.1.207}. Before its first call has returned,
   * this waits for a round trip, since a machine that was rolled back gives ids out again. If that
   * fails, the transaction cannot commit, and this is an id that has had no effect.
   */
  public String id() {
    return provedId(true);
  }

  /**
   * What an owner that may crash saves before it commits, for {@link Amalgam#resolve}. It names the
   * transaction and its last call, so take it once all work is done.
   *
   * @throws AbortedException if the transaction cannot commit
   */
  public String receipt() {
    return Native.receipt(owner);
  }

  private String provedId(boolean mayWait) {
    synchronized (naming) {
      if (provedId == null) {
        provedId = Native.prove(owner, mayWait);
      }
      return provedId;
    }
  }

  /** Its name within this process, which takes no wait. */
  String key() {
    return id;
  }

  /**
   * Calls a server, which thereby joins the transaction.
   *
   * @throws RejectedException if the server says no, and the transaction may go on
   * @throws AbortedException if it cannot go on
   */
  public byte[] call(int host, String service, byte[] request) {
    if (host < 0) {
      throw new IllegalArgumentException("a host's number cannot be negative: " + host);
    }
    return send(host, service, request);
  }

  /** The same, for a request and a reply in UTF-8. */
  public String call(int host, String service, String request) {
    return new String(call(host, service, request.getBytes(UTF_8)), UTF_8);
  }

  /** Calls a service that the fleet knows by this name, on whichever host now has it. */
  public byte[] callService(String name, byte[] request) {
    return send(-1, name, request);
  }

  /** The same, for a request and a reply in UTF-8. */
  public String callService(String name, String request) {
    return new String(callService(name, request.getBytes(UTF_8)), UTF_8);
  }

  /**
   * Runs {@code work} on this thread, with its calls and statements in the flow of the
   * transaction's own thread. Nothing keeps such threads from losing each other's updates, so you
   * must order them.
   */
  public <T> T shared(Supplier<T> work) {
    return flows.shared(work);
  }

  /** Makes sure that its locks still stand, at servers and in pools, or throws the abort. */
  public void confirm() {
    checkActive();
    confirmServers();
    confirmLeases(null);
  }

  @Override
  public void commit() throws RollbackException, HeuristicMixedException, SystemException {
    try {
      commitUnchecked();
    } catch (AbortedException abort) {
      throw wrap(new RollbackException(abort.getMessage()), abort);
    } catch (AmalgamException error) {
      if (isDamaged()) {
        throw wrap(new HeuristicMixedException(error.getMessage()), error);
      }
      throw wrap(new SystemException(error.getMessage()), error);
    }
  }

  void commitUnchecked() {
    synchronized (this) {
      if (status != Status.STATUS_ACTIVE) {
        manager.forget(this);
        checkActive();
      }
      if (isCommitting) {
        throw new IllegalStateException(id + " is already being committed");
      }
      isCommitting = true;
    }
    vetoUnfinishedThread();
    flush();
    int outcome = Status.STATUS_ROLLEDBACK;
    try {
      pooled.forEach(PooledBranch::closeToWork);
      awaitCalls();
      branches().forEach(Branch::seal);
      outcome = Status.STATUS_UNKNOWN;
      isVoting = true;
      Native.commit(owner, this);
      outcome = Status.STATUS_COMMITTED;
    } catch (AbortedException abort) {
      outcome = Status.STATUS_ROLLEDBACK;
      doom(abort);
    } finally {
      complete(outcome);
    }
    checkNothingRemains();
    if (isDamaged()) {
      throw new AmalgamException("a resource has decided its part of " + id + " by itself");
    }
    if (outcome == Status.STATUS_ROLLEDBACK) {
      throw doom.get();
    }
  }

  @Override
  public void rollback() {
    manager.forget(this);
    synchronized (this) {
      if (status == Status.STATUS_ROLLEDBACK) {
        return;
      }
      setRollbackOnly();
      status = Status.STATUS_ROLLEDBACK;
    }
    complete(Status.STATUS_ROLLEDBACK);
    checkNothingRemains();
  }

  /** An abort that may have left rows is not reported as one, so nobody tries again. */
  private void checkNothingRemains() {
    for (PooledBranch branch : pooled) {
      if (branch.remains != null) {
        throw new AmalgamException(branch.remains);
      }
    }
  }

  @Override
  public synchronized void setRollbackOnly() {
    checkNotEnded();
    doom(AbortedException.of(Reason.REQUESTED, "its owner asked for a rollback", null));
  }

  @Override
  public int getStatus() {
    int now = status;
    boolean isDoomed = doom.get() != null || isInterrupted || Workers.hasCome(deadline);
    return now == Status.STATUS_ACTIVE && isDoomed ? Status.STATUS_MARKED_ROLLBACK : now;
  }

  @Override
  public synchronized void registerSynchronization(Synchronization synchronization)
      throws RollbackException {
    try {
      checkActive();
    } catch (AbortedException abort) {
      throw wrap(new RollbackException(abort.getMessage()), abort);
    }
    synchronizations.add(Objects.requireNonNull(synchronization));
  }

  /**
   * Finds the registered resource by {@code isSameRM}. See also {@link Resource#enlist}.
   */
  @Override
  public synchronized boolean enlistResource(XAResource xa)
      throws RollbackException, SystemException {
    Branch known = branchOf(xa);
    try {
      enlist(known == null ? manager.resourceOf(xa) : known.resource, xa);
      return true;
    } catch (AbortedException abort) {
      throw wrap(new RollbackException(abort.getMessage()), abort);
    } catch (XAException error) {
      throw wrap(new SystemException("its branch did not start: " + Branch.describe(error)), error);
    }
  }

  @Override
  public synchronized boolean delistResource(XAResource xa, int flag) throws SystemException {
    Branch branch = branchOf(xa);
    if (branch == null || status != Status.STATUS_ACTIVE) {
      throw new IllegalStateException("the resource is not enlisted in an active transaction");
    }
    if (flag == XAResource.TMFAIL) {
      setRollbackOnly();
    }
    try {
      branch.end(flag);
      return true;
    } catch (XAException error) {
      throw wrap(new SystemException(doom(branch.abortFor(error)).getMessage()), error);
    }
  }

  @Override
  public String toString() {
    return id;
  }

  synchronized void enlist(Resource resource, XAResource xa) throws XAException {
    checkActive();
    EnlistedBranch known = branchOf(xa);
    if (known != null) {
      known.rejoin();
      return;
    }
    try {
      Drivers.refuse(xa);
    } catch (IllegalArgumentException refusal) {
      throw doom(AbortedException.of(Reason.VETOED, refusal.getMessage(), refusal));
    }
    BranchId branchId = BranchId.enlisted(join(resource), enlisted.size(), manager.cluster);
    enlisted.add(new EnlistedBranch(resource, xa, branchId));
  }

  synchronized BranchLease leaseAt(Pool pool) {
    checkActive();
    BranchLease known = pool.leases.get(id);
    if (known != null) {
      return known;
    }
    BranchId branchId = BranchId.pooled(join(pool.resource), manager.cluster);
    PooledBranch branch = new PooledBranch(pool, this, branchId);
    pooled.add(branch);
    if (isInterrupted) {
      branch.interrupt();
    }
    return branch.lease;
  }

  void resume() {
    flows.resume();
    Suspension last = suspension;
    suspension = null;
    if (last != null) {
      last.end();
    }
  }

  void suspend(Activity thread) {
    resume();
    flows.suspend();
    Suspension begun = new Suspension(thread, manager.host, owner);
    suspension = begun;
    begun.watch(this);
    if (begun.isNested && resources.isEmpty() && !manager.resources.isEmpty()) {
      Workers.runAt(Workers.inMillis(BRIEF_MILLIS), () -> joinAnyResource(begun));
    }
  }

  /** Only a pool that it has joined reports what its thread waits for outside a transaction. */
  private synchronized void joinAnyResource(Suspension begun) {
    if (suspension == begun && getStatus() == Status.STATUS_ACTIVE) {
      join(manager.resources.get(0));
    }
  }

  /** The thread that has suspended it, or null. */
  Activity suspender() {
    Suspension now = suspension;
    return now == null ? null : now.thread;
  }

  /** The thread without which it cannot go on, or null. */
  Activity awaitedThread() {
    Suspension now = suspension;
    return now != null && now.isNested && !hasEnded() ? now.thread : null;
  }

  /** The other sessions whose branches cannot end while this thread waits for that lease. */
  List<Session> kinOf(BranchLease lease) {
    return Stream.concat(Stream.of(this), manager.suspended().stream())
        .flatMap(transaction -> transaction.pooled.stream())
        .filter(it -> it.lease != lease && it.lease.isStarted() && it.isAtWork())
        .map(branch -> branch.lease.session())
        .toList();
  }

  /**
   * Called by Rust, inside {@link Native#commit}. Returns the names of the resource's receipts,
   * or null if it has nothing to commit.
   */
  String prepare(int index) {
    try {
      var own = branches().filter(branch -> branch.resource == resources.get(index));
      List<String> receipts = own.filter(Branch::prepare).map(Branch::receipt).toList();
      return receipts.isEmpty() ? null : String.join(" ", receipts);
    } catch (AbortedException abort) {
      // After an interrupt of the daemon's, the commit is about to bring its reason.
      throw isInterrupted && !Workers.hasCome(deadline) ? abort : doom(abort);
    }
  }

  /** Makes sure that it does not commit. Returns the first reason for that. */
  AbortedException doom(AbortedException abort) {
    if (abort.reason().isTransient()) {
      mishap.compareAndSet(null, abort);
    }
    doom.compareAndSet(null, abort);
    return doom.get();
  }

  /** It cannot commit, so its pooled branches are ended without waiting for its owner. */
  void interrupt() {
    isInterrupted = true;
    pooled.forEach(PooledBranch::interrupt);
  }

  void abortWaitForItself(String lock) {
    List<String> names = pooled.stream().map(branch -> branch.resource.name).toList();
    String detail = "its thread waits for " + lock + ", which it holds through one of " + names;
    abort(Reason.DEADLOCK, detail);
  }

  void abort(Reason reason, String detail) {
    doom(AbortedException.of(reason, detail, null));
    interrupt();
  }

  /** Whether its calls, or a statement, have been under way for so long. */
  boolean hasWaitedFor(int millis) {
    long due = callsBegan + TimeUnit.MILLISECONDS.toNanos(millis);
    return calls.getReadLockCount() > 0 && Workers.hasCome(due)
        || pooled.stream().anyMatch(branch -> branch.lease.gate.hasRunFor(millis));
  }

  /** Aborts it as a conflict and ends its calls, unless it has asked to commit. */
  synchronized void giveWay(String detail) {
    if (status == Status.STATUS_ACTIVE) {
      abort(Reason.CONFLICT, detail);
      Native.abort(owner);
    }
  }

  /** Asks the daemon why one of its connections was interrupted. */
  AbortedException explainInterrupt() {
    RuntimeException cause = null;
    try {
      if (doom.get() == null && !isVoting) {
        confirmServers();
      }
    } catch (AmalgamException error) {
      cause = error;
    }
    if (doom.get() != null) {
      return doom.get();
    }
    return isVoting ? guessInterrupt(cause) : doom(guessInterrupt(cause));
  }

  private AbortedException guessInterrupt(Throwable cause) {
    String detail = "its connection was closed, or its resource has lost the daemon";
    return Workers.hasCome(deadline)
        ? AbortedException.of(Reason.TIMEOUT, "its deadline has passed", cause)
        : AbortedException.of(Reason.FAILURE, detail, cause);
  }

  /** Confirms all that it may have read before, except through this lease. */
  void confirmAllBut(BranchLease lease) {
    if (hasCalled) {
      try {
        confirmServers();
      } catch (AbortedException abort) {
        throw abort;
      } catch (AmalgamException refusal) {
        throw doom(AbortedException.of(Reason.OVERLOAD, refusal.getMessage(), refusal));
      }
    }
    confirmLeases(lease);
  }

  /** Throws if it has lost a lock through no fault of its work, even if it cannot commit anyway. */
  void confirmAnswer() {
    checkNotEnded();
    if (mishap.get() == null && status == Status.STATUS_ACTIVE && !isReleased) {
      noteAbort(this::confirmServers);
      if (isInterrupted && !isAbortedByDaemon) {
        doom(guessInterrupt(null));
      }
      pooled.forEach(branch -> noteAbort(branch.lease::confirmAnswer));
    }
    if (mishap.get() != null) {
      throw mishap.get();
    }
  }

  /** Why it cannot commit, or null. */
  AbortedException firstAbort() {
    return doom.get();
  }

  private void noteAbort(Runnable check) {
    try {
      check.run();
    } catch (AbortedException abort) {
      doom(abort);
    }
  }

  long millisLeft() {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadline - System.nanoTime()));
  }

  boolean hasEnded() {
    return status != Status.STATUS_ACTIVE;
  }

  boolean hasAskedToCommit() {
    int now = status;
    return now != Status.STATUS_ACTIVE && now != Status.STATUS_ROLLEDBACK;
  }

  void checkNotEnded() {
    if (hasAskedToCommit()) {
      throw new IllegalStateException(id + " has ended");
    }
  }

  private void checkActive() {
    checkNotEnded();
    if (doom.get() != null) {
      throw doom.get();
    }
  }

  /** Returns the global id for its branches there. */
  private String join(Resource resource) {
    if (!resources.contains(resource)) {
      // First, so that no interrupt misses it.
      resource.transactions.put(id, this);
      try {
        globalIds.add(ask(() -> Native.enlist(owner, resource.number)));
      } catch (RuntimeException error) {
        resource.transactions.remove(id);
        throw error;
      }
      resources.add(resource);
    }
    return globalIds.get(resources.indexOf(resource));
  }

  /** A reply or a rejection fits what was read in a database only if those locks still stand. */
  private byte[] send(int host, String service, byte[] request) {
    Objects.requireNonNull(service, "service");
    Objects.requireNonNull(request, "request");
    byte[] reply;
    try {
      reply = callBeforeCommit(host, service, request);
    } catch (RejectedException rejection) {
      confirmLeases(null);
      throw rejection;
    }
    confirmLeases(null);
    return reply;
  }

  private byte[] callBeforeCommit(int host, String service, byte[] request) {
    if (calls.getReadLockCount() == 0) {
      callsBegan = System.nanoTime();
    }
    calls.readLock().lock();
    try {
      checkActive();
      hasCalled = true;
      return ask(() -> Native.call(owner, host, service, request, flows.current()));
    } catch (AmalgamException error) {
      if (hasAskedToCommit()) {
        doom(AbortedException.of(Reason.VETOED, "a call failed, and nobody waited for it", error));
      }
      throw error;
    } finally {
      calls.readLock().unlock();
    }
  }

  private void vetoUnfinishedThread() {
    Thread thread = doom.get() == null ? flows.unfinished() : null;
    if (thread != null) {
      String why =
          thread.getName()
              + " has worked in the transaction, and is still in it. Commit only once each"
              + " thread has returned from `shared`, or has called `suspend`";
      doom(AbortedException.of(Reason.VETOED, why, null));
    }
  }

  /** Throws the abort if one that was still under way has failed. */
  private void awaitCalls() {
    calls.writeLock().lock();
    calls.writeLock().unlock();
    if (doom.get() != null) {
      throw doom.get();
    }
  }

  private void confirmServers() {
    ask(
        () -> {
          Native.confirm(owner);
          return null;
        });
  }

  private void confirmLeases(BranchLease except) {
    pooled.stream().filter(it -> it.lease != except).forEach(it -> it.lease.confirm());
  }

  private <T> T ask(Supplier<T> request) {
    try {
      return request.get();
    } catch (AbortedException abort) {
      isAbortedByDaemon = true;
      throw doom(abort);
    }
  }

  /**
   * Lets the synchronizations flush their work, which may add more of them, or use other threads.
   * Then it either takes no more work, or is rolled back.
   */
  private void flush() {
    try {
      for (int i = 0; !endWorkAfter(i); i++) {
        try {
          Runnable flush = synchronizations.get(i)::beforeCompletion;
          // It comes after all flows, on whichever thread commits.
          shared(
              () -> {
                manager.runIn(this, flush);
                return null;
              });
        } catch (RuntimeException error) {
          doom(AbortedException.of(Reason.VETOED, "beforeCompletion threw " + error, error));
        }
      }
    } catch (RuntimeException | Error error) {
      rollback();
      throw error;
    }
  }

  private synchronized boolean endWorkAfter(int flushed) {
    checkActive();
    if (flushed == synchronizations.size()) {
      status = Status.STATUS_PREPARING;
    }
    return status == Status.STATUS_PREPARING;
  }

  private void complete(int outcome) {
    status = outcome;
    timer.cancel(false);
    pooled.forEach(PooledBranch::retire);
    Native.abort(owner);
    boolean isFinished = false;
    try {
      isFinished = outcome != Status.STATUS_UNKNOWN && finish(outcome == Status.STATUS_COMMITTED);
    } finally {
      release(isFinished);
      manager.forget(this);
    }
    for (Synchronization synchronization : synchronizations) {
      try {
        synchronization.afterCompletion(outcome);
      } catch (RuntimeException error) {
        Resource.LOG.log(Level.WARNING, "afterCompletion failed for " + id, error);
      }
    }
  }

  /** Side by side, so that a silent resource holds up no other. False if one may be prepared. */
  private boolean finish(boolean committed) {
    var work = branches().map(it -> it.finish(committed)).toArray(CompletableFuture<?>[]::new);
    Workers.awaitUntil(Workers.inMillis(FINISH_MILLIS), CompletableFuture.allOf(work));
    return branches().noneMatch(branch -> branch.stage == Branch.Stage.PREPARED);
  }

  private void release(boolean isFinished) {
    isReleased = true;
    pooled.forEach(PooledBranch::abandon);
    resources.forEach(resource -> resource.transactions.remove(id));
    provedId(false);
    Native.release(owner, isFinished);
  }

  /** A daemon that stands still says nothing at the deadline. */
  private void expire() {
    if (status == Status.STATUS_ACTIVE || status == Status.STATUS_PREPARING) {
      interrupt();
      timer = Workers.runAt(Workers.inMillis(GRACE_MILLIS), this::reap);
    }
  }

  /**
   * Frees what an owner that never comes back would leave. A connection that the program has
   * enlisted stays in its branch, or the program's next statement on it would commit by itself.
   */
  private void reap() {
    try {
      confirmAnswer();
    } catch (AmalgamException | IllegalStateException expected) {
      // It has noted why it has aborted, which nobody can ask later.
    }
    synchronized (this) {
      if (status == Status.STATUS_ACTIVE) {
        explainInterrupt();
        release(true);
      }
    }
  }

  private Stream<Branch> branches() {
    return Stream.concat(pooled.stream(), enlisted.stream());
  }

  private boolean isDamaged() {
    return branches().anyMatch(Branch::isDamaged)
        || pooled.stream().anyMatch(branch -> branch.remains != null);
  }

  private EnlistedBranch branchOf(XAResource xa) {
    return enlisted.stream().filter(branch -> branch.xa() == xa).findAny().orElse(null);
  }

  static <T extends Exception> T wrap(T exception, Throwable cause) {
    exception.initCause(cause);
    return exception;
  }
}
