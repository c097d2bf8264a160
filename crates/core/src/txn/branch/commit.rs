//! The decision, and the outcome.
//!
//! The root forces one record, which names the ballots that count and holds their redo. A transaction that only
//! read has nothing to force, so its end need only be proved. Either way no lock goes before that.
//!
//! The log names only the commits that take effect, and all of those are forced. So to whoever asks later, a reader
//! is the same as an abort, and no loss of power can change that answer.
//!
//! Nobody acknowledges the outcome, since whoever misses it will ask.

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Vote,
    local::Begun,
    peer::{Commit, Finish, Heard},
    record::{Decided, Part},
};

use super::{Branch, Role, State, abort::Word, returns::forgotten_call};
use crate::{
    Time,
    context::TxnContext,
    replica::Ticket,
    txn::{Shared, already_ended, digest_of, participant::servers::Ending},
};

/// Delayed servers only clean up, so they do not wait for ever on a host that is down.
const LINGERING_TIME: Duration = Duration::from_secs(2);

/// What a root that has decided to commit waits for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Decision {
    /// The force of the record that says so.
    Logged(Ticket),
    /// It only read, but the host's news must be forced: whoever overwrites what it has read must get that news, even
    /// after a loss of power.
    Forced(Ticket),
    /// It only read, so a proof is enough.
    Proved(Ticket),
}

impl Branch {
    /// Goes as far as the answers, proofs and forces so far allow.
    pub fn advance(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        self.deliver_proved(cx, shared);
        self.release_proved(cx, shared);
        match self.state {
            State::Preparing => self.conclude_round(cx, shared),
            State::Stopped(_) => self.advance_abort(cx, shared),
            State::Deciding(Decision::Logged(force)) if force <= cx.log.forced() => {
                let is_in_time = cx.log.outcome(self.txn) == Outcome::Committed;
                self.conclude(cx, shared, is_in_time);
            }
            State::Deciding(Decision::Forced(force) | Decision::Proved(force))
                if force <= cx.log.forced() =>
            {
                self.conclude(cx, shared, cx.log.term() == self.txn.term)
            }
            State::Deciding(Decision::Proved(proof)) if shared.proofs.is_proved(proof) => {
                self.commit_at_root(cx)
            }
            _ => {}
        }
    }

    /// The root has every vote.
    pub(super) fn decide(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let txn = self.txn;
        if !self.is_accounted_for(cx) {
            let abort = forgotten_call(cx);
            return self.fail(cx, shared, abort);
        }
        // Volatile changes need a durable decision too, or a root that died while telling them would leave a
        // mix. So does a chained transaction, or a reader that asked would abort the next one. And the
        // host of a one-phase server may have to ask.
        let strongest = self.participants.strongest().max(self.ballots.strongest());
        let has_changed =
            strongest > if planted!("volatile-unlogged") { Vote::Volatile } else { Vote::ReadOnly };
        let takes_effect = has_changed
            || self.ballots.has_one_phase_server()
            || self.chain.next.is_some() && !planted!("checkpoint-unlogged");
        let digest = digest_of("end", (txn, cx.now.0));
        if takes_effect || planted!("reader-is-logged") {
            let receipt = self.receipt.filter(|_| !planted!("receipt-unlogged"));
            cx.log.append(Decided { txn, parts: self.ballots.take_parts(txn), receipt });
        }
        let decision = if takes_effect {
            Decision::Logged(shared.proofs.force(cx, txn))
        } else if self.has_called() && !cx.is_news_forced() {
            cx.log.pledge(digest);
            Decision::Forced(shared.proofs.force(cx, txn))
        } else {
            let ticket = shared.proofs.pledge(cx, digest);
            shared.proofs.await_proof(ticket, txn);
            Decision::Proved(ticket)
        };
        self.enter(cx.now, State::Deciding(decision));
        let is_done = match decision {
            Decision::Logged(_) | Decision::Forced(_) => planted!("ack-before-force"),
            Decision::Proved(_) => !cx.log.has_guardians() || planted!("reader-unconfirmed"),
        };
        if is_done {
            self.commit_at_root(cx);
        }
    }

    /// The decision is forced. But it may have reached the log only in a later term, where it is void.
    fn conclude(&mut self, cx: &mut TxnContext, shared: &mut Shared, is_in_time: bool) {
        if is_in_time {
            return self.commit_at_root(cx);
        }
        cx.out.count("decisions_too_late");
        let abort =
            Abort::new(Reason::Failure, "its birth host lost the lead of its group while deciding");
        self.announce(cx, shared, &abort, true);
        self.abort(cx, shared, abort, Word::Forced);
    }

    fn commit_at_root(&mut self, cx: &mut TxnContext) {
        let Role::Root(owner) = &mut self.role else { unreachable!("only a root decides") };
        cx.out.count("commits");
        let took = cx.now.since(Time(self.age));
        cx.out.commit_times.record(took);
        tracing::debug!(txn = %self.txn, took_us = took.as_micros() as u64, "committed");
        match self.chain.next {
            Some(next) => {
                cx.out.count("heirs");
                owner.tell(cx, |tag| Begun {
                    tag,
                    txn: next.txn,
                    age: self.age,
                    ..Begun::default()
                });
            }
            None => owner.tell_outcome(cx, Outcome::Committed, None),
        }
        let is_any_delayed = self.participants.is_any_delayed() || self.ballots.is_any_delayed();
        self.commit(cx, self.ballots.digests(), is_any_delayed);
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
        match self.records.find_vote(&commit.ballots) {
            // Only the birth group can say which of its records count.
            Some(position)
                if self.participants.has_worked_since(position)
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
        let own = parts.iter().find(|part| part.host == cx.config.host && self.has_cast(cx, part));
        if let Some(part) = own {
            self.participants.undo_after(cx, part);
        }
        // A vote from a format before 8 has no name, and goes by the outcome alone.
        let is_named = own.is_some() || self.is_recovered() && self.stamp.term == 0;
        let ballots = parts.iter().filter_map(|part| part.digest).collect();
        self.take_commit(cx, shared, is_named, ballots, false);
    }

    fn has_cast(&self, cx: &TxnContext, part: &Part) -> bool {
        part.name().is_some_and(|name| match self.role {
            Role::Recovered => name.branch == self.stamp && cx.log.ledger().has_ballot(name),
            _ => self.records.find_vote(&[name.digest]) == Some(name.position),
        })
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
        let has_only_read = self.is_bound && !self.participants.need_outcome();
        if is_named || has_only_read || self.is_bound && planted!("unnamed-branch-commits") {
            return self.commit(cx, ballots, delayed);
        }
        cx.out.count("unnamed_branches_aborted");
        self.declare_dead(cx);
        self.abort(cx, shared, already_ended(), Word::None);
    }

    /// Tells the servers and the subordinates. If `delayed`, the superior waits to hear that this is done.
    pub(super) fn commit(&mut self, cx: &mut TxnContext, ballots: Vec<u32>, delayed: bool) {
        let txn = self.txn;
        self.log_end(cx, true);
        self.enter(cx.now, State::Committed);
        self.participants.tell(cx, self.ending(Outcome::Committed), delayed);
        for below in &mut self.subordinates {
            below.is_awaited = true;
            cx.send(below.host, Commit { txn, delayed, ballots: ballots.clone(), news: None });
        }
        if delayed {
            self.deadline = cx.now + LINGERING_TIME;
            self.pass_on_heard(cx);
        } else {
            self.enter(cx.now, State::Ended(None));
        }
    }

    pub fn handle_heard(&mut self, cx: &mut TxnContext, from: HostId) {
        if self.is_committed() && self.take_answer(from) {
            self.pass_on_heard(cx);
        }
    }

    fn pass_on_heard(&mut self, cx: &mut TxnContext) {
        match self.superior() {
            _ if self.awaits_subordinates() => {}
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
            self.participants.tell(cx, self.ending(Outcome::Committed), false);
            self.subordinates
                .iter()
                .for_each(|below| cx.send(below.host, Finish { txn: self.txn }));
            self.enter(cx.now, State::Ended(None));
        }
    }

    /// Needs no force: it comes before whatever depends on it in the same log, and if it is lost the
    /// host asks again. At the root, a logged decision has already said it.
    pub(super) fn log_end(&mut self, cx: &mut TxnContext, committed: bool) {
        if !matches!(self.state, State::Deciding(Decision::Logged(_))) {
            self.records.log_end(cx, self.txn, committed);
        }
    }

    pub(super) fn ending(&self, outcome: Outcome) -> Ending {
        Ending { txn: self.txn, outcome, reason: None, heir: self.heir() }
    }

    /// Whether any server, here or elsewhere, may have done work for it.
    pub(super) fn has_called(&self) -> bool {
        !self.rests_on.is_empty()
            || !self.participants.is_empty()
            || self.callees_so_far().next().is_some()
    }

    /// The hosts that it has called, and the subordinates that it has inherited.
    pub(super) fn callees_so_far(&self) -> impl Iterator<Item = HostId> {
        let inherited = self.subordinates.iter().map(|below| below.host);
        self.accounts
            .callees()
            .chain(inherited.filter(|&it| self.accounts.callees().all(|host| host != it)))
    }
}
