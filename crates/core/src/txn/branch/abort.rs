//! Aborts. A failure first *stops* the transaction, and its locks go later.
//!
//! 1. The branch that fails interrupts its handlers, cancels its calls and objects to the root, which does the same.
//! 2. Each cancelled call returns, with a proof, once the calls that it led to have returned.
//! 3. The root forces the abort, and tells its owner. When its calls have returned too, it lets everybody go.
//!
//! So no handler outlives the locks that it relies on, and no rollback of the root can turn the abort into a commit.
//! Whoever cannot wait for this declares the transaction dead, as [news](crate::news).

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, TxnId, Wait,
    peer::{
        Cancel, Objection, Return, {self},
    },
};

use super::{Branch, Role, State, Unproved};
use crate::{
    SessionId, Time,
    context::TxnContext,
    replica::Ticket,
    servers::ServerId,
    txn::{
        Event, Shared,
        calls::{Call, Callee, Caller},
        coordinator::owner::{
            Owner, {self},
        },
        digest_of, lost_its_part, not_open,
        participant::servers::Ending,
        unknown_cause,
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
/// An owner hears of an abort after this long even if it is not forced, so a deadlock is reported in time.
const UNFORCED_TIME_MAX: Duration = Duration::from_secs(1);

/// A branch that has failed.
#[derive(Debug)]
pub(super) struct Stop {
    pub abort: Abort,
    pub since: Time,
    /// News or a cancel has stopped it, and a return or an objection may yet bring the true cause.
    is_cause_unknown: bool,
    /// The cause came in a cancel, and so may be passed on as it is.
    was_told: bool,
    /// The callers that have yet to be answered, by the sequence numbers that their calls had here.
    owed: BTreeMap<u64, Caller>,
    /// At the root: the force of the abort.
    force: Option<Ticket>,
    is_announced: bool,
    /// At the root: all calls have been accounted for since the cause was known, so a veto is a true one.
    was_accounted_for: bool,
}

/// Who says that a transaction has aborted.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    /// Only this branch.
    None,
    /// Its birth group.
    Forced,
}

impl Stop {
    pub fn new(now: Time, abort: Abort) -> Self {
        Self {
            is_cause_unknown: abort == unknown_cause(),
            was_told: false,
            abort,
            since: now,
            owed: BTreeMap::new(),
            force: None,
            is_announced: false,
            was_accounted_for: false,
        }
    }

    pub fn owes_owner(&self) -> bool {
        self.owed.values().any(|caller| caller.session().is_some())
    }

    pub fn owes(&self, caller: Caller) -> bool {
        self.owed.values().any(|&it| it == caller)
    }

    /// Whether the returns of cancelled calls may bring the cause, or must prove it.
    fn cause_needs_returns(&self) -> bool {
        self.is_cause_unknown || self.abort.reason() == Reason::Vetoed
    }
}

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
        if self.untrack(cx, shared, call.stamp.sequence, |_| true).is_some()
            && !planted!("refusal-is-final")
        {
            self.declare_dead(cx);
        }
        self.advance_abort(cx, shared);
    }

    /// A caller has stopped.
    pub fn handle_cancel(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: Abort) {
        let was_running = self.may_stop();
        self.stop(cx, shared, abort, None, false);
        if let State::Stopped(stop) = &mut self.state {
            stop.was_told |= was_running && !stop.is_cause_unknown;
        }
        self.advance_abort(cx, shared);
    }

    /// Why it has stopped, as another host may be told without a proof.
    pub fn cause(&self) -> Option<Abort> {
        let State::Stopped(stop) = &self.state else { return None };
        Some(if stop.was_told { stop.abort.clone() } else { self.unproved_form(&stop.abort) })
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
        stop.cause_needs_returns() && (has_time || now.since(stop.since) < CAUSE_TIME_MIN)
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
        let abort = match self.closed_term(cx.news.table()) {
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
            stop.is_cause_unknown = is_cause_unknown;
        }
        self.advance_abort(cx, shared);
    }

    /// A failure that names no lost host may only follow from the stop, as when a bearer was turned away.
    pub(super) fn note_cause(&mut self, cause: &Abort) {
        if let State::Stopped(stop) = &mut self.state
            && stop.is_cause_unknown
            && (cause.reason() != Reason::Failure || cause.lost_host.is_some())
        {
            (stop.abort, stop.is_cause_unknown, stop.was_accounted_for) =
                (cause.clone(), false, false);
        }
    }

    fn may_stop(&self) -> bool {
        matches!(self.state, State::Working | State::Preparing)
    }

    /// `caller` has a call that is not outstanding, and is owed its answer too.
    fn stop(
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
                && !self.is_late
                && !planted!("veto-unproved")
                && caller
                    .iter()
                    .chain(self.calls.iter().map(|it| &it.caller))
                    .any(|it| matches!(it, Caller::Peer { .. }));
            if objects && !is_on_its_way_up && !self.is_root() {
                cx.out.count("objections");
                self.send_objection(cx, &abort);
            }
            self.interrupt(cx, shared, &abort, &mut callers);
            let mut stop = Stop::new(cx.now, abort.clone());
            // Votes are collected only once all calls are accounted for, and every later call is proved first.
            stop.was_accounted_for = self.is_late;
            if self.is_root() {
                self.orphan_heir(&abort);
                stop.force = self.has_called().then(|| {
                    cx.log.pledge(digest_of("abort", self.txn));
                    shared.proofs.force(cx, self.txn)
                });
            }
            self.enter(cx.now, State::Stopped(stop.into()));
        }
        let abort = self.failure().cloned().unwrap_or(abort);
        let owner = self.owner().and_then(|owner| owner.session());
        for (sequence, caller) in callers {
            let is_owner =
                caller.within().is_none() && caller.session().is_some_and(|it| Some(it) == owner);
            match &mut self.state {
                State::Stopped(stop)
                    if is_owner || matches!(caller, Caller::Peer { .. }) && !self.is_late =>
                {
                    stop.owed.insert(sequence, caller);
                }
                _ => caller.abort(cx, abort.clone()),
            }
        }
    }

    /// Stops all that runs for the transaction here, and cancels its calls to other hosts. Those stay outstanding.
    fn interrupt(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: &Abort,
        callers: &mut Vec<(u64, Caller)>,
    ) {
        let txn = self.txn;
        // No lock is taken once it is late, so no handler could be shown a mix.
        if !self.is_late && !planted!("handlers-run-on") {
            let ending =
                Ending { txn, outcome: Outcome::Aborted, reason: Some(abort.reason()), heir: None };
            if self.participants.interrupt(cx, &mut shared.untold, ending, &self.calls)
                && self.is_relied_on
            {
                self.declare_dead(cx);
            }
        }
        for host in self.calls.hosts().filter(|&host| host != cx.config.host).collect::<Vec<_>>() {
            cx.send(host, Cancel { txn, abort: self.unproved_form(abort) });
        }
        self.undelivered.drain(..).for_each(|(_, invocation)| invocation.give_up(cx));
        self.retracting.drain(..).for_each(|invocation| invocation.give_up(cx));
        for (_, unproved) in std::mem::take(&mut self.unproved) {
            if let Unproved::Reply(caller, _) = unproved {
                callers.push((shared.next_stamp().sequence, caller));
            }
        }
        for call in std::mem::take(&mut self.calls) {
            // A confirmation makes several calls, and is answered once, after all of them.
            let may_repeat = matches!(call.caller, Caller::Confirmer { .. } | Caller::Peer { .. });
            match may_repeat.then(|| callers.iter_mut().find(|it| it.1 == call.caller)).flatten() {
                Some((sequence, _)) => *sequence = call.stamp.sequence.min(*sequence),
                None => callers.push((call.stamp.sequence, call.caller)),
            }
            if !self.is_late && matches!(call.callee, Callee::Peer(host) if host != cx.config.host)
            {
                self.calls.push(call);
            } else {
                self.end_call(cx, shared, &call, Some(abort));
            }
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
    pub(super) fn advance_abort(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let State::Stopped(stop) = &self.state else { return };
        let (abort, waited) = (stop.abort.clone(), cx.now.since(stop.since));
        let round_trip = cx.peers.answer_time().max(cx.peers.lull());
        let patience = (round_trip * PATIENCE_ROUND_TRIPS).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let is_hopeless = self.calls.hosts().any(|host| Some(host) == abort.lost_host);
        let is_overdue =
            waited >= patience && !(self.awaits_cause(stop, cx.now) && self.expects_returns(cx));
        if !self.calls.is_empty() && (is_overdue || is_hopeless) || planted!("cancel-not-awaited") {
            cx.out.count("cancels_given_up");
            if !planted!("cancel-not-awaited") {
                self.declare_dead(cx);
            }
            std::mem::take(&mut self.calls)
                .into_iter()
                .for_each(|it| self.end_call(cx, shared, &it, Some(&abort)));
        }
        self.return_cancelled_calls(cx, shared, &abort);
        if self.is_root() {
            return self.advance_abort_at_root(cx, shared, abort);
        }
        let is_cut_off =
            abort.lost_host.is_some_and(|it| Some(it) == self.superior() || it == self.txn.birth);
        let is_awaited = self.is_relied_on || self.callees_so_far().next().is_some();
        let must_wait =
            is_awaited && !self.is_late && !is_cut_off && waited < patience * WORD_PATIENCES;
        if self.calls.is_empty() && !must_wait && (!self.is_bound || planted!("voter-aborts-alone"))
        {
            if self.is_relied_on && !planted!("no-news-on-letting-go") {
                self.declare_dead(cx);
            }
            shared.left.insert(cx.now, self.txn, self.cause().unwrap_or_else(unknown_cause));
            self.abort(cx, shared, abort, Word::None);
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
        let later = self.calls.last().map_or(0, |it| it + 1)..;
        for (_, caller) in
            Vec::from_iter(stop.owed.extract_if(later, |_, it| it.session().is_none()))
        {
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
        let needs_proof = abort.reason() == Reason::Vetoed && !self.is_root() && !self.is_late;
        if needs_proof && !planted!("veto-in-a-cancel") { unknown_cause() } else { abort.clone() }
    }

    fn advance_abort_at_root(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        mut abort: Abort,
    ) {
        let (is_accounted_for, has_returns) = (self.is_accounted_for(cx), self.calls.is_empty());
        let deposed =
            self.closed_term(cx.news.table()).filter(|_| !planted!("veto-of-a-closed-term"));
        let State::Stopped(stop) = &mut self.state else { return };
        stop.was_accounted_for |= is_accounted_for;
        let is_forced =
            stop.force.is_none_or(|it| it <= cx.log.forced() || planted!("abort-unforced"));
        let is_unsound_veto = abort.reason() == Reason::Vetoed && !stop.was_accounted_for;
        let knows_cause = has_returns || !stop.is_cause_unknown && !is_unsound_veto;
        let is_overdue = cx.now.since(stop.since) >= UNFORCED_TIME_MAX || not_open(cx).is_some();
        if !stop.is_announced
            && (knows_cause && (is_forced || is_overdue) || not_open(cx).is_some())
        {
            if (is_unsound_veto || stop.is_cause_unknown) && self.deadline <= cx.now {
                abort = Abort::new(Reason::Timeout, "its deadline passed");
            } else if is_unsound_veto {
                let detail = "a server vetoed it, but its hosts did not all confirm their calls";
                abort = Abort::new(Reason::Failure, detail);
            } else if abort.reason() == Reason::Vetoed && !is_forced {
                abort = Abort::lost(cx.config.host, "its birth host could not log a veto");
            } else if let Some(host) = deposed.filter(|_| abort.reason() == Reason::Vetoed) {
                // A later term may have proved the veto, after a standby had overwritten what it rests on.
                abort = lost_its_part(host);
            }
            (stop.abort, stop.is_announced, stop.is_cause_unknown) = (abort.clone(), true, false);
            let owed = stop.owed.extract_if(.., |_, caller| caller.session().is_some());
            owed.for_each(|(_, caller)| caller.abort(cx, abort.clone()));
            // A root that has called nobody forces nothing. But it may have been rolled back, and have committed before.
            let has_force = stop.force.is_some() || planted!("idle-abort-unforced");
            self.announce(cx, shared, &abort, is_forced && has_force);
        }
        if is_forced && has_returns {
            self.abort(cx, shared, abort, Word::Forced);
        } else if is_overdue && has_returns {
            // Only other hosts need the force, which may never come. No handler is left to be shown a mix.
            self.free_locks(cx, shared, &abort, Word::None);
        }
    }

    /// Tells the owner, or keeps the abort until it asks.
    pub(super) fn announce(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: &Abort,
        is_forced: bool,
    ) {
        let Role::Root(owner) = &mut self.role else { return };
        let txn = self.txn;
        note_abort(cx, txn, abort);
        shared.events.push_back(Event::Aborted { txn, age: self.age, abort: abort.clone() });
        match std::mem::replace(owner, Owner::Gone) {
            Owner::Beginning { session, tag } => owner::refuse(cx, session, tag, abort.clone()),
            Owner::Working(session) => drop(shared.aborted.insert(txn, (session, abort.clone()))),
            Owner::Waiting { session, tag } if is_forced => {
                owner::refuse(cx, session, tag, abort.clone())
            }
            Owner::Waiting { session, tag } => {
                shared.inquiries.refuse_commit(cx, txn, (session, tag), abort.clone())
            }
            Owner::HandedOver(_) | Owner::Gone => {}
        }
    }

    /// An abort starts at the birth host, and follows the calls.
    pub fn could_hear_of_abort_from(&self, host: HostId) -> bool {
        host == self.txn.birth
            || self.superior() == Some(host)
            || self.accounts.taken.iter().any(|chain| chain.host == host)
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
        for host in self.callees_so_far().filter(|&host| host != txn.birth) {
            match word {
                Word::Forced => {
                    cx.send(host, peer::Abort { txn, abort: abort.clone(), news: None })
                }
                Word::None => cx.send(host, Cancel { txn, abort: self.unproved_form(&abort) }),
            }
        }
        self.drop_calls(cx, shared, &abort);
        self.orphan_heir(&abort);
        self.enter(cx.now, State::Ended(Some(abort.into())));
    }

    /// Tells this host's servers of the abort, unless they have been told.
    fn free_locks(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: &Abort, word: Word) {
        let txn = self.txn;
        self.log_end(cx, false);
        if word == Word::None {
            self.participants.hold_those_prepared_outside(
                cx,
                &mut shared.untold,
                txn,
                self.is_late,
            );
        }
        let ending =
            Ending { txn, outcome: Outcome::Aborted, reason: Some(abort.reason()), heir: None };
        self.participants.tell(cx, ending, false);
        self.note_let_go();
    }

    /// Fails whatever still waits for an answer from this branch, as it ends.
    pub(super) fn drop_calls(&mut self, cx: &mut TxnContext, shared: &mut Shared, abort: &Abort) {
        let mut callers = Vec::new();
        let was_late = std::mem::replace(&mut self.is_late, true);
        match &mut self.state {
            State::Stopped(stop) => callers.extend(std::mem::take(&mut stop.owed)),
            _ => self.interrupt(cx, shared, abort, &mut callers),
        }
        self.is_late = was_late;
        std::mem::take(&mut self.calls)
            .into_iter()
            .for_each(|it| self.end_call(cx, shared, &it, Some(abort)));
        for (_, caller) in callers {
            let is_local = caller.session().is_some();
            caller.abort(cx, if is_local { abort.clone() } else { self.unproved_form(abort) });
        }
    }

    /// Its locks are about to go although it may still run somewhere. Once it is late, it takes no more.
    /// News of a closed term is not enough, since other branches may not rest on that term.
    pub(super) fn declare_dead(&self, cx: &mut TxnContext) {
        let is_known = cx.news.table().is_dead(self.txn)
            || planted!("doomed-is-dead") && self.is_doomed(cx.news.table());
        if (!self.is_late || self.is_recovered()) && !is_known {
            cx.out.count("declared_dead");
            cx.declare_dead(self.txn);
        }
    }

    /// A local server aborts for a reason of its own. A vote that it was asked for cannot be taken back.
    pub fn handle_quit(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        abort: Abort,
    ) {
        // A stateless server is no participant, and has a part only while it is being called.
        if !self.participants.may_quit(server) && !self.calls.is_calling(server) {
            return;
        }
        // The detector too takes a server's word about its own locks, but about nothing else.
        let is_own =
            |wait: &Wait| wait.host == cx.config.host && wait.server == cx.servers[server].name;
        let could_know = (self.calls.is_calling(server) || self.participants.is_voting(server))
            && abort.cycle.first().is_some_and(|wait| wait.waiter == self.txn)
            && abort.cycle.iter().all(is_own);
        let abort = match abort.reason() {
            Reason::Deadlock if !could_know && !planted!("server-says-deadlock") => {
                Abort::new(Reason::Conflict, abort.detail)
            }
            _ => abort,
        };
        // Its locks may be gone already, as PostgreSQL's are.
        self.lose_locks(cx, shared, server, abort);
    }

    /// A server's process has gone, and its locks with it.
    pub fn handle_server_lost(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        (session, server): (SessionId, ServerId),
    ) {
        // A vote that answers Prepare comes after the last lock was taken anywhere, and after any heir has
        // its own hold on them. So it needs no locks but those that are logged.
        let has_answered = self.is_bound
            && self.participants.has_voted(server)
            && !matches!(self.state, State::Preparing);
        if self.calls.involve(session, server)
            || self.participants.is_two_phase(server) && !has_answered
        {
            if self.is_bound && !planted!("dead-reader-reopens") {
                self.participants.close_if_unlogged(cx, server);
            }
            let (name, host) = (&cx.servers[server].name, cx.config.host);
            let abort = Abort::lost(host, format!("{name:?} on host {host} has gone"));
            self.lose_locks(cx, shared, server, abort);
        }
        self.participants.forget(server);
    }

    fn lose_locks(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        abort: Abort,
    ) {
        let had_locks = self.participants.is_two_phase(server);
        self.stop(cx, shared, abort, None, true);
        if had_locks && self.is_relied_on && !planted!("lost-locks-make-no-news") {
            self.declare_dead(cx);
        }
        self.advance_abort(cx, shared);
    }
}

/// The log limits the rate of each statement apart, so a storm of overload hides no deadlock.
fn note_abort(cx: &mut TxnContext, txn: TxnId, abort: &Abort) {
    cx.out.count(match abort.reason() {
        Reason::Failure => "aborts_failure",
        Reason::Deadlock => "aborts_deadlock",
        Reason::Timeout => "aborts_timeout",
        Reason::Requested => "aborts_requested",
        Reason::Vetoed => "aborts_vetoed",
        Reason::Overload => "aborts_overload",
        Reason::Conflict => "aborts_conflict",
    });
    let (reason, detail) = (abort.reason().word(), abort.detail.as_str());
    match abort.reason() {
        Reason::Requested | Reason::Vetoed => tracing::debug!(%txn, reason, detail, "aborted"),
        Reason::Deadlock => {
            let cycle = || abort.cycle.iter().map(|wait| wait.waiter).take(16).collect::<Vec<_>>();
            tracing::info!(%txn, reason, detail, cycle = ?cycle(), "aborted");
        }
        _ => tracing::info!(%txn, reason, detail, "aborted"),
    }
}
