//! What a branch does when it stands still: deadlines, hosts that are down, and outcomes that do not come.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Outcome, Reason, record::Part};

use super::{Branch, Role, State, abort::Word};
use crate::{
    Time,
    context::Context,
    peers::Health,
    txn::{Shared, already_ended, lost_its_part, not_open, owner, unreachable},
};

/// A branch that moved this recently is left alone.
const STALLED: Duration = Duration::from_millis(50);
/// A branch that has stood still for this long is most likely waiting for a lock, or for its owner.
const SETTLED: Duration = Duration::from_millis(400);
/// How often a branch asks for its outcome: once it asks the guardians, when an answer is due, and when it
/// only wants to be sure that it is no orphan.
const ASK_URGENTLY: Duration = Duration::from_millis(100);
const ASK_WHEN_DUE: Duration = Duration::from_millis(250);
const ASK_WHILE_WORKING: Duration = Duration::from_secs(1);
/// How long a branch asks the whole birth group in vain before it gives up. A blocker asks it at once,
/// and may be in a cycle that no root is left to break, so this is well within the 3 s for that.
const GROUP_SILENCE_MAX: Duration = Duration::from_secs(1);

/// The last question to the birth group.
#[derive(Clone, Copy, Default)]
pub(super) struct Inquiry {
    at: Time,
    /// How many in a row have had no answer.
    pub unanswered: u32,
    /// The sum of the waits after those of them that went to the guardians too. A pause adds nothing.
    group_silence: Duration,
}

impl Inquiry {
    fn is_in_vain(&self) -> bool {
        self.group_silence > GROUP_SILENCE_MAX
    }
}

impl Branch {
    /// The birth group has answered. The root may not have waited for this branch, so this makes news.
    pub fn obey(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        outcome: Outcome,
        parts: &[Part],
    ) {
        if self.is_root() || self.is_committed() {
            return;
        }
        if outcome == Outcome::Undecided {
            self.inquiry = Inquiry { at: self.inquiry.at, ..Inquiry::default() };
            return;
        }
        if !planted!("verdict-makes-no-news") {
            self.declare_dead(cx);
        }
        if outcome == Outcome::Committed {
            cx.out.count("commits_learned_by_asking");
            return self.obey_commit(cx, shared, parts);
        }
        cx.out.count("aborted_on_asking");
        // A commit is forgotten only when nobody is in doubt about it, but this host may have been rolled back since.
        let word = if outcome == Outcome::Aborted { Word::Forced } else { Word::None };
        self.abort(cx, shared, self.failure().cloned().unwrap_or_else(already_ended), word);
    }

    /// Whether it has a vote from a term before this one, which a [gap](crate::fencing) may have half lost.
    pub fn has_voted_before(&self, term: u64) -> bool {
        let first = if self.is_recovered() { Some(self.stamp) } else { self.records.first_vote() };
        first.is_some_and(|vote| (1..term).contains(&vote.term))
    }

    /// Its birth group has committed this part, if any, and will commit no other ballot of this branch.
    pub fn obey_fence(&mut self, cx: &mut Context, shared: &mut Shared, part: Option<&Part>) {
        if self.is_root() || self.is_committed() {
            return;
        }
        // The news of the term does not cover locks that it has taken since.
        if self.is_relied_on && !planted!("fence-makes-no-news") {
            self.declare_dead(cx);
        }
        // Its subordinates may be in doubt about parts that the answer leaves out, so they must ask.
        self.subordinates.clear();
        match part {
            Some(part) => self.obey_commit(cx, shared, std::slice::from_ref(part)),
            None => self.abort(cx, shared, lost_its_part(cx.config.host), Word::None),
        }
    }

    /// Records of these servers are about to be restored, and may follow this transaction's on the same
    /// keys. A server could not tell that its outcome comes first, so it starts only once that is known.
    pub fn close_servers(&mut self, cx: &mut Context, is_restored: impl Fn(&str) -> bool) {
        let closed = self.participants.close_writers(cx, is_restored);
        if !closed.is_empty() {
            self.records.log_prepared(cx, self.txn, closed, None);
        }
    }

    /// The hosts without whose word it cannot end. It needs no link to any but those next to it in the tree.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        let asked = self.subordinates.iter().filter(|it| it.is_awaited).map(|it| it.host);
        self.calls.hosts().chain(asked).chain(self.superior())
    }

    /// Messages to and from `peer` may be lost, and most likely it has died.
    pub fn handle_link_lost(&mut self, cx: &mut Context, shared: &mut Shared, peer: HostId) {
        if self.awaited().any(|host| host == peer) {
            self.fail(cx, shared, unreachable(peer));
        }
        if self.is_bound && self.end().is_none() && self.txn.birth == peer {
            self.inquire(cx, shared, ASK_URGENTLY, true);
        } else if self.is_bound && self.end().is_none() && self.superior() == Some(peer) {
            // A question for the birth host alone would take the turn of one that is due to its guardians.
            self.inquire_if_due(cx, shared);
        }
    }

    /// Whether [`Self::watch`] has anything to look at. Those that are settled are looked at less often.
    pub fn needs_watching(&self, now: Time, settled_too: bool) -> bool {
        let still = now.since(self.moved_at);
        let is_cancelling = self.failure().is_some() && !self.calls.is_empty();
        self.deadline <= now
            || is_cancelling
            || STALLED <= still && (settled_too || still < SETTLED)
    }

    pub fn watch(&mut self, cx: &mut Context, shared: &mut Shared) {
        let (is_overdue, still) = (self.deadline <= cx.now, cx.now.since(self.moved_at));
        if planted!("presume-abort") && self.is_bound && cx.peers.is_down(cx.now, self.txn.birth) {
            return self.handle_abort(cx, shared, unreachable(self.txn.birth));
        }
        match self.state {
            State::Committed if is_overdue => return self.finish(cx),
            State::Committed | State::Ended(_) => return,
            State::Deciding(_) if still >= owner::patience(cx) => {
                return self.give_up_on_decision(cx);
            }
            State::Deciding(_) => return,
            State::Stopped(_) => self.advance_abort(cx, shared),
            State::Working | State::Preparing | State::Confirming(_) => {
                if let Some(abort) = self.find_fault(cx, is_overdue) {
                    self.fail(cx, shared, abort);
                }
            }
        }
        if !self.is_root() && self.end().is_none() && STALLED <= still {
            self.inquire_if_due(cx, shared);
        }
    }

    /// Whether it waits for its own group.
    pub fn is_proving(&self) -> bool {
        !self.unproved.is_empty() || matches!(self.state, State::Confirming(_))
    }

    fn find_fault(&self, cx: &mut Context, is_overdue: bool) -> Option<Abort> {
        let needs_own_group = self.is_proving() || !self.calls.is_empty() || self.round > 0;
        if let Some(abort) = not_open(cx).filter(|_| needs_own_group) {
            // No vote and no return of its calls could be proved, and they may be waiting in a cycle.
            Some(abort)
        } else if self.inquiry.is_in_vain()
            || planted!("two-strangers-fail-all") && cx.peers.down().count() > 1
        {
            Some(Abort::lost(
                self.txn.birth,
                format!("host {} no longer answers for it", self.txn.birth),
            ))
        } else if is_overdue {
            let what =
                if self.is_late { "the votes did not come in time" } else { "its deadline passed" };
            Some(Abort::new(Reason::Timeout, what))
        } else {
            let is_down =
                |&host: &HostId| cx.peers.watch(cx.now, host, self.moved_at) == Health::Down;
            self.awaited().chain(self.holders()).find(is_down).map(unreachable)
        }
    }

    /// Its subordinates, while the transaction may be waiting for a lock. One that is cut off keeps its
    /// own and cannot object, so a cycle through it would stand. Only the root knows that nothing waits.
    fn holders(&self) -> impl Iterator<Item = HostId> {
        let may_wait = !(self.is_late || self.is_root() && self.calls.is_empty());
        self.subordinates.iter().filter(move |_| may_wait).map(|below| below.host)
    }

    fn give_up_on_decision(&mut self, cx: &mut Context) {
        let Role::Root(owner) = &mut self.role else { return };
        if owner.session().is_some() {
            tracing::warn!(txn = %self.txn, "its decision has not reached a majority");
            owner.tell_outcome(cx, Outcome::Undecided, None);
            let abort = Abort::new(Reason::Requested, "its owner never heard of it");
            self.orphan_heir(&abort);
        }
    }

    fn objects(&self, now: Time) -> bool {
        matches!(&self.state, State::Stopped(stop) if stop.objects(now))
    }

    /// To ask the guardians is to have them take over, and a host that only stalled then loses all that it
    /// had under way. So that is done early only for the sake of those who wait for the locks.
    fn inquire_if_due(&mut self, cx: &mut Context, shared: &mut Shared) {
        let Inquiry { at, unanswered, .. } = self.inquiry;
        if unanswered > 0 && cx.now.since(at) < cx.peers.lull() / 2 {
            return;
        }
        let health = cx.peers.watch(cx.now, self.txn.birth, self.moved_at);
        let is_silent = health != Health::Fine || unanswered > 0;
        let is_objecting = self.objects(cx.now);
        let is_urgent = is_objecting || cx.marks.is_blocker(self.txn);
        let is_down = health == Health::Down || ASK_WHEN_DUE * unanswered >= cx.config.patience;
        if is_down || is_silent && is_urgent {
            self.inquire(cx, shared, ASK_URGENTLY * cx.peers.slowness() as u32, true);
        } else if is_silent || is_objecting {
            self.inquire(cx, shared, ASK_WHEN_DUE, false);
        } else {
            let interval = if self.is_late || is_urgent { ASK_WHEN_DUE } else { ASK_WHILE_WORKING };
            if cx.now.since(self.moved_at) >= interval {
                self.inquire(cx, shared, interval, false);
            }
        }
    }

    /// Once in each interval of the host's clock, so that branches ask together, in one message.
    fn inquire(&mut self, cx: &Context, shared: &mut Shared, interval: Duration, widely: bool) {
        let period = |at: Time| cx.peers.period_began(at, interval);
        if period(self.inquiry.at) < period(cx.now) {
            self.inquiry.at = cx.now;
            self.inquiry.unanswered = self.inquiry.unanswered.saturating_add(1);
            let was_in_vain = self.inquiry.is_in_vain();
            if widely {
                self.inquiry.group_silence += interval;
            }
            if self.is_bound && self.inquiry.is_in_vain() && !was_in_vain {
                tracing::warn!(txn = %self.txn, "in doubt, and its birth group does not answer");
            }
            shared.inquiries.ask(cx, self.txn, widely, self.objects(cx.now));
        }
    }
}
