package amalgam;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The branches that have a PostgreSQL database to themselves. That is one, unless it would wait
 * for ever for another: for an inner transaction of its thread, or for its own under another name.
 * No lock keeps those apart, so each must not read a table that another commits to meanwhile.
 */
final class Turn {
  private record Member(Set<String> written, Set<String> outdated) {}

  private final Map<Label, Member> members = new HashMap<>();

  synchronized void join(Label branch) {
    members.put(branch, new Member(new HashSet<>(), new HashSet<>()));
    members.forEach((other, member) -> publish(other, member.written()));
  }

  /** The branch is about to commit changes to these tables. */
  synchronized void publish(Label branch, Set<String> tables) {
    members.forEach(
        (other, member) -> {
          if (other.equals(branch)) {
            member.written().addAll(Set.copyOf(tables));
          } else if (!other.txn().equals(branch.txn())) {
            member.outdated().addAll(tables);
          }
        });
  }

  /** The tables of which the branch's snapshot may miss a commit. */
  synchronized Set<String> outdatedFor(Label branch) {
    Member member = members.get(branch);
    return member == null ? Set.of() : Set.copyOf(member.outdated());
  }

  synchronized void leave(Label branch) {
    members.remove(branch);
  }
}
