//! The outcome: the root has its [coordinator](crate::txn::coordinator) decide, and the commit goes down the tree.
//!
//! Nobody acknowledges the outcome, since whoever misses it will ask.

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Outcome, Reason,
    peer::{Commit, Heard},
    record::Part,
};

use super::{Branch, State};
use crate::{
    context::TxnContext,
    txn::{
        batching::has_packets_to_spare,
        causes::{already_ended, forgotten_call},
        coordinator::{Coordinator, Work},
        early::Footing,
        shared::Shared,
        stop::Word,
    },
};

/// Delayed servers only clean up, so they do not wait for ever on a host that is down.
const LINGERING_TIME: Duration = Duration::from_secs(2);

impl Branch {
    /// Goes as far as the answers, proofs and forces so far allow.
    pub fn advance(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        self.deliver_proved(cx, shared);
        self.release_proved(cx, shared);
        match self.state {
            State::Preparing => self.conclude_round(cx, shared),
            State::Stopped(_) => self.advance_abort(cx, shared),
            State::Deciding => match self.role.coordinator().poll_outcome(cx, &shared.proofs) {
                Outcome::Committed => self.commit_at_root(cx),
                Outcome::Aborted => self.abort_too_late(cx, shared),
                _ => {}
            },
            _ => {}
        }
    }

    /// The root has every vote.
    pub(super) fn decide(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if !self.tree.is_accounted_for(cx.config.host) {
            let abort = forgotten_call(cx);
            return self.fail(cx, shared, abort);
        }
        let work = Work {
            own_vote: self.participant.members().strongest(),
            has_heir: self.chain.next().is_some(),
            has_called: self.has_called(),
            rests_on_decisions: shared.early.footing(self.txn) != Footing::Firm
                && !planted!("early-reader-unforced"),
        };
        self.enter(cx.now, State::Deciding);
        if self.role.coordinator().decide(cx, &mut shared.proofs, self.tree.ballots_mut(), work) {
            self.commit_at_root(cx);
        } else if self.role.coordinator().awaits_logged_decision() {
            self.name_watchers(cx);
        }
    }

    /// Where it has had to wait, others most likely wait for it now. Those hosts [watch](crate::txn::watcher) the
    /// decision, unless an heir or a delayed server needs the commit to go down the tree in order.
    fn name_watchers(&self, cx: &mut TxnContext) {
        let ballots = self.tree.ballots();
        if self.chain.next().is_none() && !self.is_any_delayed() && has_packets_to_spare(cx) {
            for host in ballots.contended_hosts() {
                cx.log.watch(host, self.txn, &ballots.digests());
            }
        }
    }

    fn is_any_delayed(&self) -> bool {
        self.participant.members().is_any_delayed() || self.tree.ballots().is_any_delayed()
    }

    /// The decision has reached the log only in a later term.
    fn abort_too_late(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        cx.out.count("decisions_too_late");
        let abort =
            Abort::new(Reason::Failure, "its birth host lost the lead of its group while deciding");
        self.role.coordinator().announce(cx, shared, &abort, true);
        self.abort(cx, shared, abort, Word::Forced);
    }

    fn commit_at_root(&mut self, cx: &mut TxnContext) {
        self.role.coordinator().report_commit(cx, self.chain.next().map(|it| it.txn));
        self.commit(cx, self.tree.ballots().digests(), self.is_any_delayed());
    }

    /// The superior says that the transaction has committed, with these ballots.
    pub fn handle_commit(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        from: HostId,
        commit: Commit,
    ) {
        if self.superior() != Some(from) || self.is_committed() {
            return;
        }
        match self.participant.find_vote(&commit.ballots) {
            // Only the birth group can say which of its records count.
            Some(position)
                if self.participant.members().has_worked_since(position)
                    && !planted!("stray-work-commits") =>
            {
                self.fail(cx, shared, already_ended());
                shared.inquiries.ask(cx, self.txn, false, false);
            }
            named => self.take_commit(cx, shared, named.is_some(), commit.ballots, commit.delayed),
        }
    }

    /// The birth group says that the transaction has committed, and which parts of it the group still holds.
    pub fn obey_commit(&mut self, cx: &mut TxnContext, shared: &mut Shared, parts: &[Part]) {
        let own = parts
            .iter()
            .find(|part| part.host == cx.config.host && self.participant.has_cast(cx, part));
        if let Some(part) = own {
            self.participant.undo_after(cx, part);
        }
        let is_named = own.is_some() || self.participant.has_nameless_vote();
        let ballots = parts.iter().filter_map(|part| part.digest).collect();
        self.take_commit(cx, shared, is_named, ballots, false);
    }

    fn take_commit(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        is_named: bool,
        ballots: Vec<u32>,
        delayed: bool,
    ) {
        if !self.calls.is_empty() {
            // Those calls come from a history that their caller has forgotten.
            self.declare_dead(cx);
            self.drop_calls(cx, shared, &already_ended());
        }
        let has_only_read =
            self.participant.is_bound() && !self.participant.members().need_outcome();
        if is_named
            || has_only_read
            || self.participant.is_bound() && planted!("unnamed-branch-commits")
        {
            return self.commit(cx, ballots, delayed);
        }
        cx.out.count("unnamed_branches_aborted");
        self.declare_dead(cx);
        self.abort(cx, shared, already_ended(), Word::None);
    }

    /// Tells the servers and the subordinates. If `delayed`, the superior waits to hear that this is done.
    pub(super) fn commit(&mut self, cx: &mut TxnContext, ballots: Vec<u32>, delayed: bool) {
        self.log_end(cx, true);
        self.enter(cx.now, State::Committed);
        self.participant.commit(cx, self.chain.heir(), delayed);
        self.tree.send_commit(cx, self.txn, &ballots, delayed);
        if delayed {
            self.deadline = cx.now + LINGERING_TIME;
            self.pass_on_heard(cx);
        } else {
            self.enter(cx.now, State::Ended(None));
        }
    }

    pub fn handle_heard(&mut self, cx: &mut TxnContext, from: HostId) {
        if self.is_committed() && self.tree.take_answer(from) {
            self.pass_on_heard(cx);
        }
    }

    fn pass_on_heard(&mut self, cx: &mut TxnContext) {
        match self.superior() {
            _ if self.tree.awaits_subordinates() => {}
            Some(superior) => cx.send(superior, Heard { txn: self.txn }),
            None => self.finish(cx),
        }
    }

    pub fn handle_finish(&mut self, cx: &mut TxnContext, from: HostId) {
        if self.superior() == Some(from) {
            self.finish(cx);
        }
    }

    /// Everyone has heard of the commit, or has had the time to: now the delayed servers do.
    pub(super) fn finish(&mut self, cx: &mut TxnContext) {
        if self.is_committed() {
            self.participant.commit(cx, self.chain.heir(), false);
            self.tree.send_finish(cx, self.txn);
            self.enter(cx.now, State::Ended(None));
        }
    }

    /// At the root, a logged decision has already said it.
    pub(super) fn log_end(&mut self, cx: &mut TxnContext, committed: bool) {
        if !self.coordinator().is_some_and(Coordinator::has_logged_decision) {
            self.participant.log_end(cx, committed);
        }
    }

    /// Whether any server, here or elsewhere, may have done work for it.
    pub(super) fn has_called(&self) -> bool {
        !self.tree.rests_on().is_empty()
            || !self.participant.members().is_empty()
            || self.tree.callees_so_far().next().is_some()
    }
}
