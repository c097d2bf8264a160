package amalgam;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;

/** What recovery can do to protect the branches whose sessions no receipt names. */
final class Unreceipted {
  /** A session that takes longer to close is worth a warning. */
  private static final int CLOSE_MILLIS = 1000;

  /** What InnoDB may call a branch, and when to warn of it. */
  private record Suspects(Set<Long> trxIds, long time) {}

  private final Resource resource;
  private final Map<BranchId, Suspects> suspects = new HashMap<>();
  /** Those whose commit has failed, so far. */
  private final Set<BranchId> unconfirmed = ConcurrentHashMap.newKeySet();

  Unreceipted(Resource resource) {
    this.resource = resource;
  }

  void noteFailedCommit(BranchId id) {
    unconfirmed.add(id);
  }

  void noteFinished(BranchId id) {
    unconfirmed.remove(id);
  }

  /** Lists the prepared branches, and warns of those that have gone without a word. */
  List<BranchId> list(XAResource xa) throws XAException {
    Set<BranchId> gone = new HashSet<>(unconfirmed);
    List<BranchId> listed = BranchId.preparedAt(xa);
    suspects.keySet().retainAll(listed);
    listed.forEach(gone::remove);
    for (BranchId id : gone) {
      unconfirmed.remove(id);
      resource.warn(
          id.global()
              + " has committed, and its branch is gone, but the resource never confirmed the"
              + " commit. Either an answer was lost or that work: check it");
    }
    return listed;
  }

  /**
   * For a branch that release 0.3.0 has prepared on a connection that its program had enlisted.
   * MariaDB loses a commit that comes while the branch's session closes. Nothing names that
   * session, so this waits for all that had a prepared branch when it was first asked.
   */
  boolean isLetGo(BranchId id, Session session) throws SQLException {
    if (!(session instanceof MariaDbSession)) {
      return true;
    }
    Set<Long> now = MariaDbWaits.preparedInOtherSessions(session.connection);
    Suspects first =
        suspects.computeIfAbsent(id, it -> new Suspects(now, Workers.inMillis(CLOSE_MILLIS)));
    first.trxIds().retainAll(now);
    if (!first.trxIds().isEmpty() && Workers.hasCome(first.time())) {
      resource.warn(id.global() + " stays prepared while a session may have it. Close that");
    }
    return first.trxIds().isEmpty();
  }
}
