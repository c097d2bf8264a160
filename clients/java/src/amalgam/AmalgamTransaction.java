package amalgam;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.transaction.HeuristicMixedException;
import javax.transaction.RollbackException;
import javax.transaction.Status;
import javax.transaction.Synchronization;
import javax.transaction.SystemException;
import javax.transaction.Transaction;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** A transaction that this process owns. Any threads may make its calls, also in parallel. */
public final class AmalgamTransaction implements Transaction {
  final long age;
  private final AmalgamTransactionManager manager;
  private final long owner;
  private final String id;
  /** In the order in which Rust numbers them. */
  private final List<Resource> resources = new ArrayList<>();

  private final List<String> globalIds = new ArrayList<>();
  private final List<Branch> branches = new ArrayList<>();
  private final List<Synchronization> synchronizations = new ArrayList<>();
  /** The first reason why it cannot commit. */
  private final AtomicReference<AbortedException> doom = new AtomicReference<>();

  private volatile int status = Status.STATUS_ACTIVE;
  private boolean isCommitting;

  AmalgamTransaction(AmalgamTransactionManager manager, long owner) {
    this.manager = manager;
    this.owner = owner;
    this.id = Native.id(owner);
    this.age = Native.age(owner);
  }

  /**
   * Its name in the whole cluster, such as {@code 3.1.207}.
   */
  public String id() {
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

  /** Makes sure that its locks at Amalgam's own servers still stand, or throws the abort. */
  public void confirm() {
    ask(
        () -> {
          Native.confirm(owner);
          return null;
        });
  }

  @Override
  public synchronized void commit()
      throws RollbackException, HeuristicMixedException, SystemException {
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

  synchronized void commitUnchecked() {
    if (status != Status.STATUS_ACTIVE) {
      manager.forget(this);
      checkActive();
    }
    if (isCommitting) {
      throw new IllegalStateException(id + " is already being committed");
    }
    isCommitting = true;
    int outcome = Status.STATUS_ROLLEDBACK;
    try {
      endWork();
      status = Status.STATUS_PREPARING;
      outcome = Status.STATUS_UNKNOWN;
      Native.commit(owner, this);
      outcome = Status.STATUS_COMMITTED;
    } catch (AbortedException abort) {
      outcome = Status.STATUS_ROLLEDBACK;
      doom(abort);
    } finally {
      complete(outcome);
    }
    if (isDamaged()) {
      throw new AmalgamException("a resource has decided its part of " + id + " by itself");
    }
    if (outcome == Status.STATUS_ROLLEDBACK) {
      throw doom.get();
    }
  }

  @Override
  public synchronized void rollback() {
    manager.forget(this);
    if (status != Status.STATUS_ROLLEDBACK) {
      setRollbackOnly();
      complete(Status.STATUS_ROLLEDBACK);
    }
  }

  @Override
  public synchronized void setRollbackOnly() {
    if (status != Status.STATUS_ACTIVE && status != Status.STATUS_ROLLEDBACK) {
      throw new IllegalStateException(id + " has ended");
    }
    doom(AbortedException.of(Reason.REQUESTED, "its owner asked for a rollback", null));
  }

  @Override
  public int getStatus() {
    int now = status;
    return now == Status.STATUS_ACTIVE && doom.get() != null ? Status.STATUS_MARKED_ROLLBACK : now;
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
      enlist(known == null ? manager.resourceOf(xa) : known.resource, xa, null);
      return true;
    } catch (AbortedException abort) {
      throw wrap(new RollbackException(abort.getMessage()), abort);
    } catch (XAException error) {
      throw wrap(new SystemException("its branch did not start: " + describe(error)), error);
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
      throw wrap(new SystemException(doomBy(branch, error).getMessage()), error);
    }
  }

  @Override
  public String toString() {
    return id;
  }

  synchronized void enlist(Resource resource, XAResource xa, Lease lease) throws XAException {
    checkActive();
    Branch known = branchOf(xa);
    if (known != null) {
      known.rejoin();
      return;
    }
    if (!resources.contains(resource)) {
      globalIds.add(ask(() -> Native.enlist(owner, resource.number)));
      resources.add(resource);
    }
    String global = globalIds.get(resources.indexOf(resource));
    BranchId branchId = new BranchId(global, Integer.toString(branches.size()));
    branches.add(new Branch(resource, xa, lease, branchId));
  }

  /**
   * Called by Rust, inside {@link Native#commit}. False if the resource changed nothing.
   */
  boolean prepare(int index) {
    boolean hasChanges = false;
    for (Branch branch : branches) {
      try {
        hasChanges |= branch.resource == resources.get(index) && branch.prepare();
      } catch (XAException | RuntimeException error) {
        throw doomBy(branch, error);
      }
    }
    return hasChanges;
  }

  /** Makes sure that it does not commit. Returns the first reason for that. */
  AbortedException doom(AbortedException abort) {
    doom.compareAndSet(null, abort);
    return doom.get();
  }

  /** Asks the daemon why one of its connections was interrupted. */
  AbortedException explainInterrupt() {
    RuntimeException cause = null;
    try {
      confirm();
    } catch (AmalgamException | IllegalStateException error) {
      cause = error;
    }
    return doom(AbortedException.of(Reason.FAILURE, "a resource has lost its daemon", cause));
  }

  void checkActive() {
    if (status != Status.STATUS_ACTIVE && status != Status.STATUS_ROLLEDBACK) {
      throw new IllegalStateException(id + " has ended");
    }
    if (doom.get() != null) {
      throw doom.get();
    }
  }

  private byte[] send(int host, String service, byte[] request) {
    Objects.requireNonNull(service, "service");
    Objects.requireNonNull(request, "request");
    return ask(() -> Native.call(owner, host, service, request));
  }

  private <T> T ask(Supplier<T> request) {
    checkActive();
    try {
      return request.get();
    } catch (AbortedException abort) {
      throw doom(abort);
    }
  }

  /** Lets the synchronizations flush their work, which may add more of them, and ends all work. */
  private void endWork() {
    for (int i = 0; i < synchronizations.size() && doom.get() == null; i++) {
      try {
        manager.runIn(this, synchronizations.get(i)::beforeCompletion);
      } catch (RuntimeException error) {
        doom(AbortedException.of(Reason.VETOED, "beforeCompletion threw " + error, error));
      }
    }
    checkActive();
    for (Branch branch : branches) {
      if (branch.lease != null && !branch.lease.retire()) {
        throw explainInterrupt();
      }
      try {
        branch.end(XAResource.TMSUCCESS);
      } catch (XAException | RuntimeException error) {
        throw doomBy(branch, error);
      }
    }
  }

  private void complete(int outcome) {
    // A synchronization may have rolled it back in the middle of the commit.
    if (status == Status.STATUS_ROLLEDBACK) {
      return;
    }
    status = outcome;
    Native.abort(owner);
    boolean isFinished = false;
    try {
      isFinished = finishBranches(outcome);
    } finally {
      resources.forEach(resource -> resource.leases.remove(id));
      Native.release(owner, isFinished);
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

  private boolean finishBranches(int outcome) {
    boolean isFinished = outcome != Status.STATUS_UNKNOWN;
    for (Branch branch : branches) {
      if (outcome != Status.STATUS_UNKNOWN) {
        isFinished &= branch.finish(outcome == Status.STATUS_COMMITTED);
      } else if (branch.lease != null) {
        branch.lease.giveBack(false);
      }
    }
    return isFinished;
  }

  private boolean isDamaged() {
    return branches.stream().anyMatch(Branch::isDamaged);
  }

  private Branch branchOf(XAResource xa) {
    return branches.stream().filter(branch -> branch.xa == xa).findAny().orElse(null);
  }

  private AbortedException doomBy(Branch branch, Exception error) {
    String detail = branch.resource.name + " cannot commit: " + describe(error);
    return doom(AbortedException.of(reasonFor(error), detail, error));
  }

  private static Reason reasonFor(Exception error) {
    switch (error instanceof XAException xa ? xa.errorCode : 0) {
      case XAException.XA_RBINTEGRITY:
      case XAException.XA_RBROLLBACK:
        return Reason.VETOED;
      case XAException.XA_RBDEADLOCK:
      case XAException.XA_RBTRANSIENT:
        return Reason.CONFLICT;
      case XAException.XA_RBTIMEOUT:
        return Reason.TIMEOUT;
      default:
        return Reason.FAILURE;
    }
  }

  private static String describe(Exception error) {
    return error + (error instanceof XAException xa ? ", code " + xa.errorCode : "");
  }

  static <T extends Exception> T wrap(T exception, Throwable cause) {
    exception.initCause(cause);
    return exception;
  }
}
