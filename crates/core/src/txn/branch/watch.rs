//! What a branch does when it stands still: deadlines, hosts that are down, and outcomes that do not come.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Outcome, Reason, peer::Suspect, record::Part};

use super::{Branch, Role, State, abort::Word};
use crate::{
    Time,
    context::TxnContext,
    peers::{Check, Health, Uptime, Urgency},
    txn::{
        Shared, already_ended,
        coordinator::owner,
        lost_its_part, not_open,
        recovery::inquiries::{Inquiries, OVERDUE},
        unreachable,
    },
};

/// A branch that moved this recently is left alone.
const STALLED: Duration = Duration::from_millis(50);
/// A branch that has stood still for this long is most likely waiting for a lock, or for its owner.
const SETTLED: Duration = Duration::from_millis(400);
/// How long a branch asks the whole birth group in vain before it gives up. A blocker asks it at once,
/// and may be in a cycle that no root is left to break, so this is well within the 3 s for that.
const GROUP_SILENCE_MAX: Duration = Duration::from_secs(1);

/// What a branch has asked its birth group since the last answer. [`crate::peers`] decides when it asks again.
#[derive(Clone, Copy, Default)]
pub(super) struct Inquiry {
    /// When it first asked the birth host, and the guardians.
    asked_at: Option<Uptime>,
    widened_at: Option<(Time, Uptime)>,
    /// The answer is overdue.
    pub is_unanswered: bool,
    /// Even the guardians have been silent for too long.
    is_in_vain: bool,
    /// The root has probed a call here, and is due to do so again before then.
    probed_until: Time,
}

impl Inquiry {
    pub fn is_open(&self) -> bool {
        self.asked_at.is_some()
    }
}

impl Branch {
    /// The birth group has answered. The root may not have waited for this branch, so this makes news.
    pub fn obey(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        outcome: Outcome,
        parts: &[Part],
    ) {
        if self.is_root() || self.is_committed() {
            return;
        }
        if outcome == Outcome::Undecided {
            self.inquiry =
                Inquiry { probed_until: self.inquiry.probed_until, ..Inquiry::default() };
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
    pub fn obey_fence(&mut self, cx: &mut TxnContext, shared: &mut Shared, part: Option<&Part>) {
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
    pub fn close_servers(&mut self, cx: &mut TxnContext, is_restored: impl Fn(&str) -> bool) {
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
    pub fn handle_link_lost(&mut self, cx: &mut TxnContext, shared: &mut Shared, peer: HostId) {
        if self.awaited().any(|host| host == peer) {
            self.fail(cx, shared, unreachable(peer));
        }
        if self.is_bound && self.end().is_none() && self.txn.birth == peer {
            self.ask_guardians(cx, shared);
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

    pub fn watch(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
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
            State::Working | State::Preparing => {
                if let Some(abort) = self.find_fault(cx, is_overdue) {
                    self.fail(cx, shared, abort);
                }
            }
        }
        if !self.is_root() && self.end().is_none() && STALLED <= still {
            self.watch_birth_group(cx, shared);
        }
    }

    /// Whether it waits for its own group.
    pub fn is_proving(&self) -> bool {
        !self.unproved.is_empty() || !self.undelivered.is_empty()
    }

    fn find_fault(&self, cx: &mut TxnContext, is_overdue: bool) -> Option<Abort> {
        let needs_own_group = self.is_proving() || !self.calls.is_empty() || self.round > 0;
        if let Some(abort) = not_open(cx).filter(|_| needs_own_group) {
            // No vote and no return of its calls could be proved, and they may be waiting in a cycle.
            Some(abort)
        } else if self.inquiry.is_in_vain
            || planted!("two-strangers-fail-all") && cx.peers.down().count() > 1
        {
            Some(Abort::lost(
                self.txn.birth,
                format!("host {} no longer answers for it", self.txn.birth),
            ))
        } else if is_overdue {
            let what = match self.is_late {
                true => "the votes did not come in time",
                false if self.chain.is_last_in_time => {
                    "with its checkpoints, it has lasted for limits.transaction_s"
                }
                false => "its deadline passed",
            };
            Some(Abort::new(Reason::Timeout, what))
        } else {
            let is_down = |&host: &HostId| self.gives_up(cx, host);
            self.awaited().chain(self.holders()).find(is_down).map(unreachable)
        }
    }

    /// A blocker does not wait out a silence. It has the host's guardians look, and gives up once they have taken over.
    pub(super) fn gives_up(&self, cx: &mut TxnContext, host: HostId) -> bool {
        let (health, is_blocker) = (self.watch_peer(cx, host), cx.marks.is_blocker(self.txn));
        if is_blocker
            && health == Health::Quiet
            && host != self.txn.birth
            && cx.peers.may_report(cx.now, host)
        {
            for guardian in cx.log.groups().guardians(host).to_vec() {
                cx.send(guardian, Suspect { host });
            }
        }
        health >= if is_blocker { Health::Deposed } else { Health::Down }
    }

    /// Its subordinates, while the transaction may be waiting for a lock. One that is cut off keeps its
    /// own and cannot object, so a cycle through it would stand. Only the root knows that nothing waits.
    fn holders(&self) -> impl Iterator<Item = HostId> {
        let may_wait = !(self.is_late || self.is_root() && self.calls.is_empty());
        self.subordinates.iter().filter(move |_| may_wait).map(|below| below.host)
    }

    fn give_up_on_decision(&mut self, cx: &mut TxnContext) {
        let Role::Root(owner) = &mut self.role else { return };
        if owner.session().is_some() {
            tracing::warn!(txn = %self.txn, "its decision has not reached a majority");
            owner.tell_outcome(cx, Outcome::Undecided, None);
            let abort = Abort::new(Reason::Requested, "its owner never heard of it");
            self.orphan_heir(&abort);
        }
    }

    /// A probe from the root shows that the transaction runs, and that the root watches the link between the two.
    /// So a long call needs checks in only one direction.
    pub fn note_probe(&mut self, cx: &TxnContext, from: HostId) {
        if from == self.txn.birth {
            self.inquiry.probed_until = cx.now + cx.peers.longest_interval() * 5 / 4;
        }
    }

    fn is_urgent(&self, cx: &TxnContext) -> bool {
        self.objects(cx.now) || cx.marks.is_blocker(self.txn)
    }

    fn watch_peer(&self, cx: &mut TxnContext, host: HostId) -> Health {
        if self.is_late || self.is_urgent(cx) {
            cx.peers.watch(cx.now, host, self.moved_at, Urgency::Pressing)
        } else if host == self.txn.birth
            && cx.now < self.inquiry.probed_until
            && !self.inquiry.is_open()
        {
            cx.peers.health(host)
        } else {
            cx.peers.watch(cx.now, host, self.moved_at, Urgency::Routine)
        }
    }

    /// To ask the guardians is to have them take over, and a host that only stalled then loses all that it
    /// had under way. So that is done early only for the sake of those who wait for the locks.
    fn watch_birth_group(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let birth = cx.log.groups().who_leads(self.txn.birth);
        let silence =
            self.inquiry.asked_at.map_or(Health::Fine, |at| cx.peers.judge_silence(birth, at));
        self.inquiry.is_unanswered = silence != Health::Fine;
        let health = self.watch_peer(cx, birth).max(silence);
        if health == Health::Down
            || health >= Health::Quiet && self.is_urgent(cx)
            || self.inquiry.widened_at.is_some()
        {
            self.ask_guardians(cx, shared);
        }
    }

    /// The first question leaves at once, and later ones go with checks.
    fn ask_guardians(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let Some((since, widened_at)) = self.inquiry.widened_at else {
            self.inquiry.widened_at = Some((cx.now, cx.peers.uptime()));
            self.inquiry.asked_at.get_or_insert(cx.peers.uptime());
            return shared.inquiries.ask(cx, self.txn, true, self.objects(cx.now));
        };
        let silence = cx.peers.uptime_since(widened_at);
        for host in cx.log.groups().who_answers_for(self.txn.birth, true) {
            cx.peers.watch(cx.now, host, since, Urgency::Takeover);
        }
        if silence >= GROUP_SILENCE_MAX
            && !std::mem::replace(&mut self.inquiry.is_in_vain, true)
            && self.is_bound
        {
            tracing::warn!(txn = %self.txn, "in doubt, and its birth group does not answer");
        }
    }

    /// Adds its question to those checks of this turn that go to its birth group.
    pub(in crate::txn) fn add_inquiry(&mut self, cx: &TxnContext, inquiries: &mut Inquiries) {
        if self.is_root() || self.is_committed() || self.end().is_some() {
            return;
        }
        let (still, widely) = (cx.now.since(self.moved_at), self.inquiry.widened_at.is_some());
        let is_wanted = |check| {
            self.inquiry.is_open()
                || self.objects(cx.now)
                || still >= OVERDUE && (self.is_late || self.is_urgent(cx))
                || still >= cx.peers.longest_interval() / 2 && check == Check::Full
        };
        if widely
            || still >= STALLED
                && cx
                    .peers
                    .check_of(cx.log.groups().who_leads(self.txn.birth))
                    .is_some_and(is_wanted)
        {
            self.inquiry.asked_at.get_or_insert(cx.peers.uptime());
            inquiries.add_to_checks(cx, self.txn, widely, self.objects(cx.now));
        }
    }
}
