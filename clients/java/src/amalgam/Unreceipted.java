package amalgam;

import java.sql.Connection;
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
  /** Where InnoDB's report is denied, a session has this long to close. */
  private static final int CLOSE_MILLIS = 1000;

  /** What InnoDB may call a branch, and when it may be finished if that is unknown. */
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
   * MariaDB loses a commit that comes while the branch's session closes. Nothing names that
   * session, so this waits for all that had a prepared branch when it was first asked.
   */
  boolean isLetGo(BranchId id, XAResource xa) {
    Connection connection = Drivers.isPostgres(xa) ? null : Drivers.connectionOf(xa);
    if (connection == null) {
      return true;
    }
    Set<Long> now;
    try {
      now = MariaDbWaits.preparedInOtherSessions(connection);
    } catch (SQLException denied) {
      now = null;
    }
    Suspects first = suspects.get(id);
    if (first == null || first.trxIds() == null && now != null) {
      first = new Suspects(now, Workers.inMillis(CLOSE_MILLIS));
      suspects.put(id, first);
    }
    if (now == null) {
      return Workers.hasCome(first.time());
    }
    first.trxIds().retainAll(now);
    if (!first.trxIds().isEmpty() && Workers.hasCome(first.time())) {
      resource.warn(id.global() + " stays prepared while a session may have it. Close that");
    }
    return first.trxIds().isEmpty();
  }
}
