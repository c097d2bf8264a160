//! Aborts. A failure first *stops* the transaction, and its locks go later.
//!
//! 1. The branch that fails interrupts its handlers, cancels its calls and objects to the root, which does the same.
//! 2. Each cancelled call returns, with a proof, once the calls that it led to have returned.
//! 3. The root forces the abort, and tells its owner. When its calls have returned too, it lets everybody go.
//!
//! So no handler outlives the locks that it relies on, and no rollback of the root can turn the abort into a commit.
//! Whoever cannot wait for this declares the transaction dead, as [news](crate::news). Nobody waits for a call that
//! names a closed term of its callee, since that is news already.

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Reason, peer,
    peer::{Cancel, Objection, Return},
};

use super::{Branch, Role, State};
use crate::{
    Time,
    context::TxnContext,
    ledger::News,
    peers::Health,
    txn::{
        calls::{Call, Callee, Caller},
        causes::{lost_its_part, not_open, unknown_cause},
        coordinator::{Guard, Release, Returns, owner::Owner},
        recovery::inquiry,
        shared::Shared,
        stop::{Cause, Stop, Word},
    },
};

/// A cancelled call takes a few round trips to return. To give up just when those are slow would add to the load.
const PATIENCE_MIN: Duration = Duration::from_millis(50);
const PATIENCE_MAX: Duration = Duration::from_secs(1);
const PATIENCE_ROUND_TRIPS: u32 = 4;
/// The least wait for the next of those returns, if only they can tell the cause. Each may need several forces even on
/// healthy hosts, and without them a veto is reported as a failure, which the owner retries.
const CAUSE_PATIENCE: Duration = Duration::from_millis(400);
/// Those returns climb the tree one host at a time, unseen by the hosts above. So a branch waits on while its callees
/// answer: until the deadline if the owner is still at work, and otherwise well within the 5 s for a decision.
const CAUSE_TIME_MIN: Duration = Duration::from_secs(3);
/// A branch that is not bound waits so many times as long for the root's word, which takes a force too.
const WORD_PATIENCES: u32 = 4;

impl Branch {
    /// Something on this host keeps the transaction from committing, unless it is too late for that.
    pub fn fail(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: Abort) {
        self.stop(cx, shared, abort, None, true);
        self.advance_abort(cx, shared);
    }

    /// The same, for the sake of a call that is not, or no longer, outstanding.
    pub fn fail_call(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        abort: Abort,
    ) {
        self.stop(cx, shared, abort, Some(caller), true);
        self.advance_abort(cx, shared);
    }

    /// The same, for a call whose callee cannot say that no handler runs for it.
    pub(super) fn abandon_call(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        call: Call,
        abort: Abort,
    ) {
        self.note_cause(&abort);
        self.stop(cx, shared, abort, None, true);
        if planted!("refusal-is-final") {
            self.untrack(cx, shared, call.stamp.sequence);
        }
        self.drop_covered_calls(cx, shared);
        if self.calls.get(call.stamp.sequence).is_some() && self.may_die(cx, Duration::ZERO) {
            self.untrack(cx, shared, call.stamp.sequence);
            self.declare_dead(cx);
        }
        self.advance_abort(cx, shared);
    }

    /// A caller has stopped.
    pub fn handle_cancel(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: Abort) {
        let was_running = self.may_stop();
        self.stop(cx, shared, abort, None, false);
        if let State::Stopped(stop) = &mut self.state
            && was_running
            && stop.cause() == Cause::Known
        {
            stop.set_cause(Cause::Told);
        }
        self.advance_abort(cx, shared);
    }

    /// Why it has stopped, as another host may be told without a proof.
    pub fn cause(&self) -> Option<Abort> {
        let State::Stopped(stop) = &self.state else { return None };
        Some(match stop.cause() {
            Cause::Told => stop.abort().clone(),
            Cause::Known | Cause::Unknown => self.unproved_form(stop.abort()),
        })
    }

    /// Whether it has stopped, and will yet answer this call.
    pub fn owes(&self, caller: Caller) -> bool {
        matches!(&self.state, State::Stopped(stop) if stop.owes(caller))
    }

    /// Whether the root should hear of its stop by an objection. A veto goes up only with the returns, whose proofs
    /// show that no handler on its way was shown a stale value.
    pub(super) fn objects(&self, now: Time) -> bool {
        matches!(&self.state, State::Stopped(stop) if !self.awaits_cause(stop, now))
    }

    /// Whether there is still time for the returns that bring the cause, or prove it.
    fn awaits_cause(&self, stop: &Stop, now: Time) -> bool {
        // Promise 2 counts from when the owner asks to commit, or is lost.
        let is_owner_at_work = self.owner().is_none_or(|it| matches!(it, Owner::Working(_)));
        let has_time = is_owner_at_work && now < self.deadline && !planted!("slow-veto-given-up");
        stop.cause_needs_returns() && (has_time || now.since(stop.since()) < CAUSE_TIME_MIN)
    }

    pub fn handle_objection(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: Abort) {
        self.note_cause(&abort);
        self.fail(cx, shared, abort);
    }

    /// The news says that the transaction may have lost a lock. `caller` has just made a call.
    pub fn handle_doom(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Option<Caller>,
    ) {
        let was_running = self.may_stop();
        let abort = match self.tree.closed_term(cx.news.table()) {
            Some(host) => lost_its_part(host),
            None if cx.news.table().term(self.txn.birth) > self.txn.term => {
                lost_its_part(self.txn.birth)
            }
            None => unknown_cause(),
        };
        // Whoever has declared it dead may be sending a veto up.
        let is_cause_unknown = abort.lost_host.is_none() && !self.calls.is_empty();
        self.stop(cx, shared, abort, caller, !is_cause_unknown);
        if let State::Stopped(stop) = &mut self.state
            && was_running
        {
            cx.out.count("stopped_by_news");
            stop.set_cause(if is_cause_unknown { Cause::Unknown } else { Cause::Known });
        }
        self.advance_abort(cx, shared);
    }

    /// A return or an objection may bring the cause of a stop that had none.
    pub(super) fn note_cause(&mut self, cause: &Abort) {
        if let State::Stopped(stop) = &mut self.state
            && stop.learn_cause(cause)
            && let Role::Root(coordinator) = &mut self.role
        {
            coordinator.note_new_cause();
        }
    }

    pub(super) fn may_stop(&self) -> bool {
        matches!(self.state, State::Working | State::Preparing)
    }

    /// `caller` has a call that is not outstanding, and is owed its answer too.
    pub(super) fn stop(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: Abort,
        caller: Option<Caller>,
        objects: bool,
    ) {
        let mut callers = Vec::from_iter(caller.map(|it| (shared.next_stamp().sequence, it)));
        if self.may_stop() {
            let is_on_its_way_up = abort.reason() == Reason::Vetoed
                && !self.is_late()
                && !planted!("veto-unproved")
                && caller
                    .iter()
                    .chain(self.calls.iter().map(|it| &it.caller))
                    .any(|it| matches!(it, Caller::Peer { .. }));
            if objects && !is_on_its_way_up && !self.is_root() {
                cx.out.count("objections");
                self.send_objection(cx, &abort);
            }
            self.interrupt(cx, shared, &abort, self.is_late(), &mut callers);
            self.withdraw_writes(cx, shared);
            if self.is_root() {
                self.chain.orphan_heir(&abort);
                let guard = match self.has_called() {
                    true if self.waiver.applies(cx) => Guard::Waived,
                    true => Guard::Force,
                    false => Guard::CalledNobody,
                };
                let is_late = self.is_late();
                self.role.coordinator().begin_abort(cx, &mut shared.proofs, guard, is_late);
            }
            self.enter(cx.now, State::Stopped(Stop::new(cx.now, abort.clone()).into()));
        }
        let abort = self.failure().cloned().unwrap_or(abort);
        let (owner, is_late) = (self.owner().and_then(Owner::session), self.is_late());
        for (sequence, caller) in callers {
            let is_owner =
                caller.within().is_none() && caller.session().is_some_and(|it| Some(it) == owner);
            match &mut self.state {
                State::Stopped(stop)
                    if is_owner || matches!(caller, Caller::Peer { .. }) && !is_late =>
                {
                    stop.owe(sequence, caller);
                }
                _ => caller.abort(cx, abort.clone()),
            }
        }
    }

    /// Stops all that runs for the transaction here, and cancels its calls to other hosts. Those stay outstanding,
    /// unless it `is_final`: the branch is late, or is ending.
    fn interrupt(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: &Abort,
        is_final: bool,
        callers: &mut Vec<(u64, Caller)>,
    ) {
        let txn = self.txn;
        // No lock is taken once it is late, so no handler could be shown a mix.
        if !is_final
            && !planted!("handlers-run-on")
            && self.participant.interrupt(cx, &mut shared.untold, &self.calls, abort.reason())
        {
            self.declare_dead(cx);
        }
        for host in self.calls.hosts().filter(|&host| host != cx.config.host).collect::<Vec<_>>() {
            let abort = if is_final { abort.clone() } else { self.unproved_form(abort) };
            cx.send(host, Cancel { txn, abort });
        }
        self.deliveries.give_up(cx);
        callers
            .extend(self.withheld.give_up().map(|caller| (shared.next_stamp().sequence, caller)));
        let own = cx.config.host;
        let stays = |it: &Call| !is_final && matches!(it.callee, Callee::Peer(host) if host != own);
        for call in self.calls.cancel(callers, stays) {
            self.end_call(cx, shared, &call, Some(abort));
        }
    }

    /// Up the tree, and straight to the root, since either way may be cut.
    pub(super) fn send_objection(&self, cx: &mut TxnContext, abort: &Abort) {
        let superior = self.superior().filter(|&it| it != self.txn.birth);
        for host in superior.into_iter().chain([self.txn.birth]) {
            cx.send(host, Objection { txn: self.txn, abort: abort.clone() });
        }
    }

    /// Takes a stopped branch as far as the returns and the force so far allow.
    pub fn advance_abort(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if !self.has_stopped() || !shared.postponed.admit(self.txn) {
            return;
        }
        self.drop_covered_calls(cx, shared);
        let State::Stopped(stop) = &self.state else { return };
        let (abort, waited) = (stop.abort().clone(), cx.now.since(stop.since()));
        let round_trip = cx.peers.answer_time().max(cx.peers.lull());
        let patience = (round_trip * PATIENCE_ROUND_TRIPS).clamp(PATIENCE_MIN, PATIENCE_MAX);
        // A host that has only lost a server, or its part, will still return.
        let is_lost = |host| Some(host) == abort.lost_host && cx.peers.health(host) != Health::Fine;
        let is_hopeless = self.calls.hosts().any(is_lost);
        let is_overdue =
            waited >= patience && !(self.awaits_cause(stop, cx.now) && self.expects_returns(cx));
        if !self.calls.is_empty() && (is_overdue || is_hopeless) && self.may_die(cx, waited)
            || planted!("cancel-not-awaited")
        {
            cx.out.count("cancels_given_up");
            if !planted!("cancel-not-awaited") {
                self.declare_dead(cx);
            }
            std::mem::take(&mut self.calls)
                .into_iter()
                .for_each(|it| self.end_call(cx, shared, &it, Some(&abort)));
        }
        // With no ration left, only the end of that host's term frees it soon.
        if let Some(host) = self.calls.hosts().find(|&it| Some(it) == abort.lost_host)
            && cx.peers.health(host) == Health::Down
        {
            inquiry::report(cx, host);
        }
        self.return_cancelled_calls(cx, shared, &abort);
        if self.is_root() {
            return self.advance_abort_at_root(cx, shared);
        }
        let is_cut_off =
            abort.lost_host.is_some_and(|it| Some(it) == self.superior() || it == self.txn.birth);
        let is_awaited =
            self.participant.is_relied_on() || self.tree.callees_so_far().next().is_some();
        let must_wait =
            is_awaited && !self.is_late() && !is_cut_off && waited < patience * WORD_PATIENCES;
        if self.calls.is_empty()
            && !must_wait
            && (!self.participant.is_bound() || planted!("voter-aborts-alone"))
            && (!self.participant.is_relied_on() || self.may_die(cx, waited))
        {
            if self.participant.is_relied_on() && !planted!("no-news-on-letting-go") {
                self.declare_dead(cx);
            }
            shared.left.insert(cx.now, self.txn, self.cause().unwrap_or_else(unknown_cause));
            self.abort(cx, shared, abort, Word::None);
        }
    }

    fn drop_covered_calls(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let Some(abort) = self.failure().filter(|_| !self.calls.is_empty()).cloned() else {
            return;
        };
        for call in self.calls.take_covered(cx.news.table()) {
            cx.out.count("calls_covered_by_terms");
            self.end_call(cx, shared, &call, Some(&abort));
        }
    }

    fn expects_returns(&self, cx: &mut TxnContext) -> bool {
        cx.now.since(self.moved_at) < CAUSE_PATIENCE
            || not_open(cx).is_none() && !self.calls.hosts().any(|host| self.gives_up(cx, host))
    }

    /// A call can have led only to calls that were made after it, so no two returns wait for each other.
    fn return_cancelled_calls(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: &Abort) {
        let State::Stopped(stop) = &mut self.state else { return };
        // A confirmation that was passed on is owed under the number of that very call.
        let later = self.calls.last().map_or(0, |it| it + 1);
        for caller in stop.take_peers(later) {
            match caller {
                Caller::Peer { host, call } if shared.can_log(cx) => {
                    let returned =
                        Return { call, result: abort.clone().into(), ..Return::default() };
                    self.send_return(cx, shared, host, returned, None);
                }
                _ => caller.abort(cx, self.unproved_form(abort)),
            }
        }
    }

    /// An abort as other hosts may be told it without a proof. This host may be an old copy, whose veto rests on
    /// stale values, and they would pass that on to the owner with proofs of their own.
    fn unproved_form(&self, abort: &Abort) -> Abort {
        let needs_proof = abort.reason() == Reason::Vetoed && !self.is_root() && !self.is_late();
        if needs_proof && !planted!("veto-in-a-cancel") { unknown_cause() } else { abort.clone() }
    }

    fn advance_abort_at_root(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if self.must_withhold_abort(cx, shared) {
            return;
        }
        let State::Stopped(stop) = &mut self.state else { return };
        let returns = Returns {
            are_in: self.calls.is_empty(),
            are_accounted_for: self.tree.is_accounted_for(cx.config.host),
            deposed: self.tree.closed_term(cx.news.table()),
            is_past_deadline: self.deadline <= cx.now,
        };
        let release = self.role.coordinator().advance_abort(cx, shared, stop, returns);
        let abort = stop.abort().clone();
        match release {
            Release::None => {}
            Release::Own => self.free_locks(cx, shared, &abort, Word::None),
            Release::All => self.abort(cx, shared, abort, Word::Forced),
        }
    }

    /// An abort starts at the birth host, and follows the calls.
    pub fn could_hear_of_abort_from(&self, host: HostId) -> bool {
        host == self.txn.birth
            || self.superior() == Some(host)
            || self.tree.accounts().taken.iter().any(|chain| chain.host == host)
    }

    /// The birth host has forced the abort.
    pub fn handle_abort(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: Abort) {
        if !self.is_root() && !self.is_committed() {
            self.abort(cx, shared, abort, Word::Forced);
        }
    }

    /// Frees its locks, and ends it.
    pub(super) fn abort(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: Abort,
        word: Word,
    ) {
        let txn = self.txn;
        self.free_locks(cx, shared, &abort, word);
        for host in self.tree.callees_so_far().filter(|&host| host != txn.birth) {
            match word {
                Word::Forced => {
                    cx.send(host, peer::Abort { txn, abort: abort.clone(), news: None })
                }
                Word::None => cx.send(host, Cancel { txn, abort: self.unproved_form(&abort) }),
            }
        }
        self.drop_calls(cx, shared, &abort);
        self.chain.orphan_heir(&abort);
        self.enter(cx.now, State::Ended(Some(abort.into())));
    }

    /// Tells this host's servers of the abort, unless they have been told.
    fn free_locks(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: &Abort, word: Word) {
        self.log_end(cx, false);
        self.participant.release(cx, &mut shared.untold, abort.reason(), word, self.is_late());
        self.chain.note_let_go();
    }

    /// Fails whatever still waits for an answer from this branch, as it ends.
    pub(super) fn drop_calls(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: &Abort) {
        let mut callers = Vec::new();
        match &mut self.state {
            State::Stopped(stop) => callers.extend(stop.take_all()),
            _ => self.interrupt(cx, shared, abort, true, &mut callers),
        }
        std::mem::take(&mut self.calls)
            .into_iter()
            .for_each(|it| self.end_call(cx, shared, &it, Some(abort)));
        for (_, caller) in callers {
            let is_local = caller.session().is_some();
            caller.abort(cx, if is_local { abort.clone() } else { self.unproved_form(abort) });
        }
    }

    /// Whether it may stop waiting, if that takes a death. Those are rationed.
    pub(super) fn may_die(&self, cx: &mut TxnContext, waited: Duration) -> bool {
        let (hosts, is_blocker) = (cx.config.placement.hosts(), cx.marks.is_blocker(self.txn));
        !self.needs_death(cx.news.table()) || cx.news.ration.take(cx.now, hosts, waited, is_blocker)
    }

    /// Once it is late, it takes no more locks. News of a closed term is not enough, since other branches may not rest
    /// on that term.
    fn needs_death(&self, news: &News) -> bool {
        let is_known = news.is_dead(self.txn) || planted!("doomed-is-dead") && self.is_doomed(news);
        (!self.is_late() || self.is_recovered()) && !is_known
    }

    /// Its locks are about to go although it may still run somewhere.
    pub(super) fn declare_dead(&self, cx: &mut TxnContext) {
        if self.needs_death(cx.news.table()) {
            cx.out.count("declared_dead");
            cx.declare_dead(self.txn);
        }
    }
}
