package amalgam;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The branches that have a PostgreSQL database to themselves. That is one, unless it would wait
 * for ever for another: for an inner transaction of its thread, or for its own under another name.
 * No lock keeps those apart, so each must not read what another commits meanwhile.
 */
final class Turn {
  /** One of the branches. */
  final class Member {
    final Label label;
    /** The full name of the table that has its receipt. */
    final String receipts;
    /** The place of its receipt there, once it has one. */
    volatile String ctid;
    /** The oids of the tables of which it may miss a commit, unknown to PostgreSQL. */
    final Set<String> outdated = ConcurrentHashMap.newKeySet();
    /** Whether another transaction of the turn has gone on to commit. */
    volatile boolean isOvertaken;

    private Set<String> written = Set.of();

    private Member(Label label, String receipts) {
      this.label = label;
      this.receipts = receipts;
    }

    Turn turn() {
      return Turn.this;
    }
  }

  private final List<Member> members = new ArrayList<>();

  synchronized Member join(Label label, String receipts) {
    Member joined = new Member(label, receipts);
    rivalsOf(joined).forEach(rival -> joined.outdated.addAll(rival.written));
    joined.isOvertaken = !joined.outdated.isEmpty();
    members.add(joined);
    return joined;
  }

  /** The member is about to commit changes to these tables. Returns those that it overtakes. */
  synchronized List<Member> publish(Member member, Set<String> tables) {
    member.written = tables;
    List<Member> rivals = rivalsOf(member);
    rivals.forEach(rival -> rival.isOvertaken = true);
    return rivals;
  }

  synchronized boolean hasRivals(Member member) {
    return !rivalsOf(member).isEmpty();
  }

  synchronized void leave(Member member) {
    members.remove(member);
  }

  private List<Member> rivalsOf(Member member) {
    return members.stream().filter(it -> !it.label.txn().equals(member.label.txn())).toList();
  }
}
