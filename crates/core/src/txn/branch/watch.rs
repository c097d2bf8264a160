//! What a branch does when it stands still: deadlines, hosts that are down, and outcomes that do not come.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Outcome, Reason, record::Part};

use super::{Branch, State};
use crate::{
    Time,
    context::TxnContext,
    txn::{
        causes::{already_ended, lost_its_part, not_open, unreachable},
        coordinator::owner,
        recovery::{
            inquiries::Inquiries,
            inquiry::{STALLED, Waiter},
        },
        shared::Shared,
        snapshots,
        stop::Word,
    },
};

/// A branch that has stood still for this long is most likely waiting for a lock, or for its owner.
const SETTLED: Duration = Duration::from_millis(400);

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
        // The root of one that has aborted will most likely let it go without news. Otherwise it asks again.
        let may_wait = outcome == Outcome::Aborted && !self.is_recovered();
        if outcome == Outcome::Undecided
            || may_wait && !self.may_die(cx, cx.now.since(self.moved_at))
        {
            return self.inquiry.note_undecided();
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

    /// Its birth group has committed this part, if any, and will commit no other ballot of this branch.
    pub fn obey_fence(&mut self, cx: &mut TxnContext, shared: &mut Shared, part: Option<&Part>) {
        if self.is_root() || self.is_committed() {
            return;
        }
        // The news of the term does not cover locks that it has taken since.
        if self.participant.is_relied_on() && !planted!("fence-makes-no-news") {
            self.declare_dead(cx);
        }
        // Its subordinates may be in doubt about parts that the answer leaves out, so they must ask.
        self.tree.disown_subordinates();
        match part {
            Some(part) => self.obey_commit(cx, shared, std::slice::from_ref(part)),
            None => self.abort(cx, shared, lost_its_part(cx.config.host), Word::None),
        }
    }

    /// See [`Participant::close_servers`](crate::txn::participant::Participant::close_servers).
    pub fn close_servers(&mut self, cx: &mut TxnContext, is_restored: impl Fn(&str) -> bool) {
        self.participant.close_servers(cx, is_restored);
    }

    /// The hosts without whose word it cannot end. It needs no link to any but those next to it in the tree.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.calls.hosts().chain(self.tree.awaited()).chain(self.superior())
    }

    /// Messages to and from `peer` may be lost, and most likely it has died.
    pub fn handle_link_lost(&mut self, cx: &mut TxnContext, shared: &mut Shared, peer: HostId) {
        if self.awaited().any(|host| host == peer) {
            self.fail(cx, shared, unreachable(peer));
        }
        if self.participant.is_bound() && self.end().is_none() && self.txn.birth == peer {
            self.inquiry.ask_guardians(cx, self.waiter(cx.now), &mut shared.inquiries);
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
        if planted!("presume-abort")
            && self.participant.is_bound()
            && cx.peers.is_down(cx.now, self.txn.birth)
        {
            return self.handle_abort(cx, shared, unreachable(self.txn.birth));
        }
        match self.state {
            State::Committed if is_overdue => return self.finish(cx),
            State::Committed | State::Ended(_) => return,
            State::Deciding if still >= owner::patience(cx) => {
                if self.role.coordinator().report_delay(cx) {
                    self.chain
                        .orphan_heir(&Abort::new(Reason::Requested, "its owner never heard of it"));
                }
                return;
            }
            State::Deciding => return,
            State::Stopped(_) => self.advance_abort(cx, shared),
            State::Working | State::Preparing => {
                if let Some(abort) = self.find_fault(cx, is_overdue) {
                    self.fail(cx, shared, abort);
                }
            }
        }
        if !self.is_root() && self.end().is_none() && STALLED <= still {
            self.inquiry.watch_birth_group(cx, self.waiter(cx.now), &mut shared.inquiries);
        }
    }

    /// Whether it waits for its own group.
    pub fn is_proving(&self) -> bool {
        !self.withheld.is_empty() || self.deliveries.are_proving()
    }

    fn find_fault(&self, cx: &mut TxnContext, is_overdue: bool) -> Option<Abort> {
        let needs_own_group = self.is_proving() || !self.calls.is_empty() || self.stage.round() > 0;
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
            let what = match self.is_late() {
                true => "the votes did not come in time",
                false if self.full_deadline.is_some() => {
                    "the plan's calls had replied, but its owner, the store of its idempotency key \
                     or a plan ahead of it did not answer in time"
                }
                false if self.chain.is_last_in_time() => {
                    "with its checkpoints, it has lasted for limits.transaction_s"
                }
                false if snapshots::is_snapshot(cx.marks.of(self.txn)) => {
                    "the snapshot is too old: it may last for its owner's timeout, which can be \
                     raised up to limits.transaction_s"
                }
                false => "its deadline passed",
            };
            Some(Abort::new(Reason::Timeout, what))
        } else {
            let is_down = |&host: &HostId| self.gives_up(cx, host);
            self.awaited().chain(self.holders()).find(is_down).map(unreachable)
        }
    }

    /// Its subordinates, while the transaction may be waiting for a lock. One that is cut off keeps its
    /// own and cannot object, so a cycle through it would stand. Only the root knows that nothing waits.
    fn holders(&self) -> impl Iterator<Item = HostId> {
        let may_wait = !(self.is_late() || self.is_root() && self.calls.is_empty());
        self.tree.subordinates().filter(move |_| may_wait)
    }

    /// A host has probed one of its calls here.
    pub fn note_probe(&mut self, cx: &TxnContext, from: HostId) {
        if from == self.txn.birth {
            self.inquiry.note_probe(cx);
        }
    }

    /// Whether it may have a question for a host that is checked in this turn.
    pub fn may_ask(&self, cx: &TxnContext) -> bool {
        let mut asked = self.calls.hosts().chain([cx.log.groups().who_leads(self.txn.birth)]);
        self.inquiry.is_widened() || asked.any(|host| cx.peers.check_of(host).is_some())
    }

    /// Adds its question to those checks of this turn that go to its birth group.
    pub fn add_inquiry(&mut self, cx: &TxnContext, inquiries: &mut Inquiries) {
        if !self.is_root() && !self.is_committed() && self.end().is_none() {
            self.inquiry.add_to_checks(cx, self.waiter(cx.now), inquiries);
        }
    }

    pub(super) fn gives_up(&self, cx: &mut TxnContext, host: HostId) -> bool {
        self.inquiry.gives_up(cx, self.waiter(cx.now), host)
    }

    fn waiter(&self, now: Time) -> Waiter {
        Waiter {
            txn: self.txn,
            moved_at: self.moved_at,
            is_late: self.is_late(),
            is_bound: self.participant.is_bound(),
            objects: self.objects(now),
        }
    }
}
