//! Aborts, and what a branch does when it stands still: deadlines, hosts that are down, and outcomes
//! that do not come.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, TxnId, Wait,
    peer::{self, Objection},
};

use super::{Branch, Inquiry, Role, State};
use crate::{
    SessionId, Time,
    context::Context,
    peers::Health,
    replica::Standing,
    servers::ServerId,
    txn::{
        Shared, already_ended,
        call::{Call, Caller},
        orphans::Remains,
        owner::{self, Owner},
        participants::Ending,
        pledges::pledge_abort,
        unreachable,
    },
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

/// What the root has said of an abort, which decides whether its locks may go without a new era.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    None,
    /// It will say when the transaction has no [orphans](crate::txn::orphans) left.
    Pending,
    /// Nobody is shown anything more in its name.
    Final,
}

impl Inquiry {
    fn is_in_vain(&self) -> bool {
        self.group_silence > GROUP_SILENCE_MAX
    }
}

impl Branch {
    /// Something on this host keeps the transaction from committing, unless it is too late for that.
    pub fn fail(&mut self, cx: &mut Context, shared: &mut Shared, abort: Abort) {
        match (&self.state, self.superior()) {
            (State::Prepared, _) => {
                cx.out.count("objections");
                if planted!("voter-aborts-alone") && !self.is_late {
                    return self.abort(cx, shared, abort, Word::None);
                }
                self.object(cx, abort);
                if cx.peers.watch(cx.now, self.txn.birth, self.moved_at) != Health::Fine {
                    self.inquire(cx, shared, ASK_URGENTLY, true);
                }
            }
            (State::Active | State::Preparing { .. }, Some(superior)) => {
                self.send_objection(cx, &abort);
                // To let go alone takes a new era, for which every transaction under way would pay.
                let is_cut_off =
                    abort.lost_host.is_some_and(|it| it == superior || it == self.txn.birth);
                if self.is_relied_on(cx) && !is_cut_off {
                    cx.out.count("failures_referred");
                    self.enter(cx.now, State::Aborting(abort.into()));
                } else {
                    self.abort(cx, shared, abort, Word::None);
                }
            }
            (State::Active | State::Preparing { .. } | State::Confirming(_), _) => {
                let running = self.calls.running_elsewhere();
                let word = if running.is_empty() || planted!("abort-final-at-once") {
                    Word::Final
                } else if running.values().any(|&(host, _)| Some(host) == abort.lost_host) {
                    // It would wait for that host in vain.
                    Word::None
                } else {
                    Word::Pending
                };
                self.abort(cx, shared, abort, word);
            }
            _ => {}
        }
    }

    /// The root may have its vote already, so only the root can say.
    pub(super) fn object(&mut self, cx: &mut Context, abort: Abort) {
        self.send_objection(cx, &abort);
        self.enter(cx.now, State::Objecting(abort.into()));
    }

    /// Up the tree, and straight to the root. Either way may be cut. And on the longer one alone, it could
    /// be overtaken by the return of a new branch here, from which the root would only learn of a loss.
    fn send_objection(&self, cx: &mut Context, abort: &Abort) {
        let superior = self.superior().filter(|&it| it != self.txn.birth);
        for host in superior.into_iter().chain([self.txn.birth]) {
            cx.send(host, Objection { txn: self.txn, abort: abort.clone() });
        }
    }

    /// A branch that is aborting waits no longer for the root's word.
    fn let_go(&mut self, cx: &mut Context, shared: &mut Shared) {
        if let State::Aborting(abort) = &self.state {
            self.abort(cx, shared, Abort::clone(abort), Word::None);
        }
    }

    pub fn handle_abort(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        from: HostId,
        it: peer::Abort,
    ) {
        let word = match (it.is_final(), it.is_pending()) {
            (true, _) => Word::Final,
            (false, true) => Word::Pending,
            (false, false) => Word::None,
        };
        let is_from_above = self.superior() == Some(from);
        match self.state {
            // The superior may have been set back, and have forgotten that it voted or decided to commit.
            State::Prepared | State::Objecting(_)
                if is_from_above
                    && cx.config.makes_pledges()
                    && !planted!("abort-taken-on-trust") =>
            {
                if self.failure().is_none() {
                    self.object(cx, it.abort);
                }
                shared.inquiries.ask(cx, self.txn, false, true);
            }
            State::Prepared | State::Objecting(_) if is_from_above => {
                self.abort(cx, shared, it.abort, word)
            }
            // It is also told by a caller that is not its superior.
            State::Active | State::Preparing { .. } | State::Aborting(_) => {
                match is_from_above || word != Word::None {
                    true => self.abort(cx, shared, it.abort, word),
                    false => self.fail(cx, shared, it.abort),
                }
            }
            _ => {}
        }
    }

    /// Undoes a branch that may abort alone, or whose transaction is known to be aborted.
    pub(super) fn abort(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        abort: Abort,
        word: Word,
    ) {
        let (txn, word) = (self.txn, if self.is_late { Word::Final } else { word });
        let needs_pledge = self.could_forget_abort(cx, word);
        let word = if needs_pledge && self.is_root() { Word::Pending } else { word };
        if word == Word::None {
            self.leave_era(cx, shared);
        }
        let is_pending = word == Word::Pending;
        let vouched = self.view.vouched_by(cx.config.host).filter(|_| is_pending);
        let mut remains = Remains {
            since: cx.now,
            abort: abort.clone(),
            awaited: self.calls.running_elsewhere(),
            callers: BTreeMap::new(),
            below: self.hosts_below().into_iter().filter(|_| is_pending).collect(),
            vouched,
            pledge: needs_pledge.then(|| pledge_abort(cx, txn)),
            servers: self.participants.two_phase().filter(|_| vouched.is_some()).collect(),
        };
        self.log_end(cx, false);
        let reason = Some(abort.reason());
        let ending = Ending { txn, outcome: Outcome::Aborted, reason, heir: None };
        // One that has voted or decided aborts only on what the birth group has logged.
        if cx.config.makes_pledges() && !self.is_prepared() && !self.is_deciding() {
            shared.pledges.tell(
                cx,
                self.participants.take_outside_voters(&cx.servers, self.is_late),
                ending,
            );
        }
        self.participants.tell(cx, ending, false);
        // A callee hears of the abort after the call itself, on the same link.
        let [is_final, is_pending] = [word == Word::Final, is_pending].map(|is| is.then_some(true));
        for host in self.hosts_below() {
            cx.send(host, peer::Abort { txn, abort: abort.clone(), is_final, is_pending });
        }
        self.view.abort(cx, &abort);
        let last_awaited = remains.awaited.last_key_value().map(|(&call, _)| call);
        for Call { stamp, caller, .. } in std::mem::take(&mut self.calls) {
            shared.calls.remove(&stamp.sequence);
            if matches!(caller, Caller::Peer { .. })
                && (needs_pledge || Some(stamp.sequence) < last_awaited)
            {
                caller.abandon(cx, abort.clone());
                remains.callers.insert(stamp.sequence, caller);
            } else {
                caller.abort(cx, abort.clone());
            }
        }
        if word == Word::Pending || word == Word::None && !remains.callers.is_empty() {
            shared.orphans.insert(cx, txn, remains);
        }
        if let Role::Root(owner) = &mut self.role {
            note_abort(cx, txn, &abort);
            // The log has already settled a decision, and a reader has changed nothing either way.
            if let Owner::Waiting { session, tag } = *owner
                && !matches!(self.state, State::Deciding { .. } | State::Confirming(_))
            {
                shared.inquiries.refuse_commit(cx, txn, (session, tag), abort.clone());
                *owner = Owner::Gone;
            }
            owner.tell_outcome(cx, Outcome::Aborted, Some(&abort));
        }
        self.chain.orphaned = self.chain.next.map(|_| abort.clone().into());
        self.enter(cx.now, State::Ended(Some(abort.into())));
    }

    /// Whether other hosts will free locks on its word that nothing runs here, which a set-back would make false.
    fn could_forget_abort(&self, cx: &Context, word: Word) -> bool {
        let gives_word = if self.is_root() {
            // A Prepare that has left was pledged, and so has done as much.
            let has_asked = self.is_late && self.pledge.is_none_or(|it| it <= cx.replicas.forced());
            word != Word::None && !has_asked && !self.hosts_below().is_empty()
        } else {
            word != Word::Final
                && self.calls.iter().any(|it| matches!(it.caller, Caller::Peer { .. }))
        };
        gives_word && cx.config.makes_pledges()
    }

    /// Its locks go, or have gone, although this host has vouched for them.
    fn leave_era(&self, cx: &mut Context, shared: &mut Shared) {
        if let Some(era) = self.view.vouched_by(cx.config.host)
            && !planted!("no-era-on-letting-go")
        {
            shared.eras.pass(cx, era);
        }
    }

    /// Whether its owner may yet be handed a reply, on the word of this branch or of one below.
    fn is_relied_on(&self, cx: &Context) -> bool {
        let has_any =
            self.view.vouched_by(cx.config.host).is_some() || !self.subordinates.is_empty();
        !self.is_late && (has_any || self.calls.hosts().next().is_some())
    }

    /// A local server aborts for a reason of its own. A vote that it was asked for cannot be taken back.
    pub fn handle_quit(
        &mut self,
        cx: &mut Context,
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
            Reason::Deadlock if !planted!("server-says-deadlock") && !could_know => {
                Abort::new(Reason::Conflict, abort.detail)
            }
            _ => abort,
        };
        // A prepared branch cannot let go, but it must leave its era all the same, so that the root hears
        // the objection before it shows what followed.
        if self.is_prepared() {
            self.leave_era(cx, shared);
        }
        self.fail(cx, shared, abort);
        // Its locks may be gone already, as PostgreSQL's are.
        if !planted!("quit-is-referred") {
            self.let_go(cx, shared);
        }
    }

    /// A server's process has gone, and its locks with it.
    pub fn handle_server_lost(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (session, server): (SessionId, ServerId),
    ) {
        // A vote that answers Prepare comes after the last lock was taken anywhere, and after any heir has
        // its own hold on them. So it needs no locks but those that are logged.
        let is_covered = self.is_prepared()
            && if planted!("late-call-covers") {
                self.is_late
            } else {
                self.round > 0 || self.is_recovered()
            };
        if self.calls.involve(session, server)
            || self.participants.is_two_phase(server) && !is_covered
        {
            if self.is_prepared() && !planted!("dead-reader-reopens") {
                self.participants.close_if_unlogged(cx, server);
            }
            let (name, host) = (&cx.servers[server].name, cx.config.host);
            self.fail(cx, shared, Abort::lost(host, format!("{name:?} on host {host} has gone")));
            self.let_go(cx, shared);
        }
        self.participants.forget(server);
    }

    /// This host is about to withdraw its trust in the birth host, so its successor would not ask there.
    /// The log must say instead that this vote may stand.
    pub fn log_vote(&mut self, cx: &mut Context) {
        if self.is_prepared() {
            let closed = self.participants.unlogged(&cx.servers, self.is_late);
            let closed = if planted!("withdrawal-forgets-readers") { Vec::new() } else { closed };
            self.records.log_prepared(cx, self.txn, closed);
        }
    }

    /// Records of these servers are about to be restored, and may follow this transaction's on the same
    /// keys. A server could not tell that its outcome comes first, so it starts only once that is known.
    pub fn close_servers(&mut self, cx: &mut Context, is_restored: impl Fn(&str) -> bool) {
        let closed = self.participants.close_writers(cx, is_restored);
        if !closed.is_empty() {
            self.records.log_prepared(cx, self.txn, closed);
        }
    }

    /// The birth group has answered.
    pub fn obey(&mut self, cx: &mut Context, shared: &mut Shared, outcome: Outcome) {
        match outcome {
            _ if self.is_root() || matches!(self.state, State::Committed) => {}
            Outcome::Undecided => {
                self.inquiry = Inquiry { at: self.inquiry.at, ..Inquiry::default() }
            }
            Outcome::Committed if self.is_prepared() => {
                cx.out.count("commits_learned_by_asking");
                self.commit(cx, false);
            }
            // A commit is forgotten only when nobody can be in doubt about it, and a branch that has
            // not voted has no part in one.
            _ => {
                cx.out.count("aborted_on_asking");
                let known = self.failure().filter(|_| cx.config.makes_pledges()).cloned();
                let abort = known.unwrap_or_else(already_ended);
                // It may have committed, and this host have been set back since it agreed to the forgetting.
                if outcome == Outcome::Forgotten && self.is_prepared() && cx.config.makes_pledges()
                {
                    let (txn, reason) = (self.txn, Some(abort.reason()));
                    let ending = Ending { txn, outcome: Outcome::Aborted, reason, heir: None };
                    shared.pledges.tell(
                        cx,
                        self.participants.take_outside_voters(&cx.servers, self.is_late),
                        ending,
                    );
                }
                self.abort(cx, shared, abort, Word::None);
            }
        }
    }

    /// The hosts without whose word it cannot end. It needs no link to any but those next to it in the tree.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        let asked = self.subordinates.iter().filter(|it| it.is_awaited).map(|it| it.host);
        self.calls.hosts().chain(asked).chain(self.view.awaited()).chain(self.superior())
    }

    /// Messages to and from `peer` may be lost, and most likely it has died.
    pub fn handle_link_lost(&mut self, cx: &mut Context, shared: &mut Shared, peer: HostId) {
        if self.awaited().any(|host| host == peer) {
            self.fail(cx, shared, unreachable(peer));
        }
        if self.is_prepared() && self.txn.birth == peer {
            self.inquire(cx, shared, ASK_URGENTLY, true);
        } else if self.is_prepared() && self.superior() == Some(peer) {
            // A question for the birth host alone would take the turn of one that is due to its guardians.
            self.inquire_if_due(cx, shared);
        }
    }

    /// Whether [`Self::watch`] has anything to look at. Those that are settled are looked at less often.
    pub fn needs_watching(&self, now: Time, settled_too: bool) -> bool {
        let still = now.since(self.moved_at);
        // Its whole host waits for one that is clearing, however busy that is otherwise.
        self.deadline <= now
            || (STALLED <= still || self.view.is_clearing()) && (settled_too || still < SETTLED)
    }

    pub fn watch(&mut self, cx: &mut Context, shared: &mut Shared) {
        let (is_overdue, still) = (self.deadline <= cx.now, cx.now.since(self.moved_at));
        if planted!("presume-abort")
            && self.is_prepared()
            && cx.peers.is_down(cx.now, self.txn.birth)
        {
            return self.abort(cx, shared, unreachable(self.txn.birth), Word::None);
        }
        match self.state {
            State::Committed if is_overdue => self.finish(cx),
            State::Committed | State::Ended(_) => {}
            State::Deciding { .. } => {
                if still >= owner::patience(cx) {
                    self.give_up_on_decision(cx);
                }
            }
            State::Aborting(_) if still >= STALLED.max(cx.peers.lull()) => self.let_go(cx, shared),
            State::Aborting(_) => {}
            _ => {
                self.view.repeat(cx, self.txn);
                if let Some(abort) = self.find_fault(cx, is_overdue) {
                    self.fail(cx, shared, abort);
                }
                if self.is_prepared() && self.inquiry.is_in_vain() {
                    cx.trust.note_stalled(cx.now, self.txn.birth);
                }
                if !self.is_root() && self.end().is_none() {
                    self.inquire_if_due(cx, shared);
                }
            }
        }
    }

    fn find_fault(&self, cx: &mut Context, is_overdue: bool) -> Option<Abort> {
        let failure = |detail: String| Some(Abort::new(Reason::Failure, detail));
        if self.failure().is_some() {
            None
        } else if self.is_proving(cx)
            && cx.replicas.standing() == Standing::NoMajority
            && !cx.is_reopening()
        {
            failure(format!("host {} cannot reach a majority of its replicas", cx.config.host))
        } else if self.inquiry.is_in_vain()
            || planted!("two-strangers-fail-all") && cx.peers.down().count() > 1
        {
            failure(format!("host {} no longer answers for it", self.txn.birth))
        } else if self.view.is_clearing_in_vain(cx) && !cx.strain.is_network_full {
            // On a full network the voucher is merely late, and a retry would add to the load.
            failure(format!("host {} cannot learn whether its locks still stand", cx.config.host))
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
            self.chain.orphaned = self.chain.next.map(|_| abort.into());
        }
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
        let is_objecting = matches!(self.state, State::Objecting(_));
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
            if self.is_prepared() && self.inquiry.is_in_vain() && !was_in_vain {
                tracing::warn!(txn = %self.txn, "in doubt, and its birth group does not answer");
            }
            shared.inquiries.ask(cx, self.txn, widely, matches!(self.state, State::Objecting(_)));
        }
    }
}

/// The log limits the rate of each statement apart, so a storm of overload hides no deadlock.
fn note_abort(cx: &mut Context, txn: TxnId, abort: &Abort) {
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
