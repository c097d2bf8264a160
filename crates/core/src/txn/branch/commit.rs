//! Votes, the decision, and the outcome.
//!
//! With the coordinator log a subordinate votes *implicitly*, in its last return, and its redo goes along.
//! The root then has every vote when the owner commits, and forces them with its decision: one force, and
//! no other round trip.
//!
//! A host that could not vote that way is asked, as in plain two-phase commit with presumed abort. Prepare
//! goes down the tree towards it, and it forces its own records before it answers. Servers may make
//! calls while they vote. Those bring new ballots, so the root asks until none lacks a vote.
//!
//! Readers let go as the votes are collected, so no voter may take a lock. A server that has put off such
//! work gets a *last call* before that, which is a call like any other.
//!
//! Nobody acknowledges the outcome, since whoever misses it will ask. A host whose locks are in demand
//! also hears it [from the replicas](crate::txn::tally), which is sooner.

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, TxnId, Vote,
    local::{self, Begun},
    peer::{Ballot, Commit, Dismiss, Finish, Heard, Heir, Prepare, Stored, Voted},
    record::Decided,
};

use super::{Branch, Currency, DEADLINE_SLACK, Role, State, Subordinate, failure::Word};
use crate::{
    SessionId, Time,
    context::Context,
    fencing::Trusted,
    servers::ServerId,
    txn::{Shared, call::Caller, lost_its_part, owner::Owner, participants::Ending},
};

/// Whatever the deadline, the root gives up on votes in time to decide within 5 seconds.
const VOTING_TIME: Duration = Duration::from_secs(3);
/// Servers that keep calling each other as they vote would never be done.
const ROUNDS_MAX: u32 = 64;
/// Delayed servers only clean up, so they do not wait for ever on a host that is down.
const LINGERING_TIME: Duration = Duration::from_secs(2);

/// What makes a vote safe against the loss of the voter's host.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    /// The birth host logs its redo, and its successor will fence it.
    Implicit,
    /// Its own group has its records, and has confirmed this copy of the host.
    Plain,
}

impl Branch {
    /// Whether its owner may end it, or hand it over.
    pub fn is_at_rest(&self) -> bool {
        self.calls.is_empty() && !self.view.is_validating()
    }

    /// The owner asks to commit.
    pub fn request_commit(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        session: SessionId,
        tag: u64,
    ) {
        self.set_owner(Owner::Waiting { session, tag });
        let mut last_calls = self.ballots.last_calls();
        let own = self.participants.last_calls(&cx.servers);
        last_calls.extend(own.into_iter().map(|server| (cx.config.host, server)));
        // A checkpoint has already named the locks that its heir gets.
        if last_calls.is_empty() || self.chain.next.is_some() {
            return self.collect_votes(cx, shared);
        }
        self.deadline = self.deadline.min(cx.now + VOTING_TIME);
        for server in last_calls {
            if self.end().is_none() {
                cx.out.count("last_calls");
                self.call(cx, shared, Caller::Root, server, None);
            }
        }
    }

    /// At the root, once no call is left to be made or answered.
    pub(super) fn collect_votes(&mut self, cx: &mut Context, shared: &mut Shared) {
        // A host that is behind may get here before its watch has seen the deadline.
        if self.deadline <= cx.now {
            return self.fail(cx, shared, Abort::new(Reason::Timeout, "its deadline passed"));
        }
        // Every host must hear of a chained transaction, whether or not it has voted.
        let hosts = self.ballots.paths_to(|it| it.vote.is_none() || self.chain.next.is_some());
        self.start_round(cx, shared, 1, hosts);
    }

    /// The ballots for a return. The branch's own has its vote if that needs nobody to be waited for.
    pub(super) fn vote_unasked(&mut self, cx: &mut Context, shared: &mut Shared) -> Vec<Ballot> {
        if self.is_root() {
            return Vec::new();
        }
        let mut basis = None;
        if matches!(self.state, State::Active) && self.has_all_votes() {
            match self.trusted(cx) {
                Trusted::No => {}
                // By the time that the root asks, this force will be done.
                _ if self.records.is_large() => {
                    cx.out.count("large_redo_forces");
                    self.records.prepare(cx, shared, self.txn);
                }
                Trusted::Yes if self.records.is_settled(cx) => basis = Some(Basis::Implicit),
                Trusted::Yes | Trusted::Soon(_) => {}
            }
        }
        self.cast(cx, basis)
    }

    /// Whether this is the branch that a Prepare is meant for, and it can still vote.
    pub fn may_prepare(&self, from: HostId, prepare: &Prepare) -> bool {
        self.stamp == prepare.branch && self.superior() == Some(from) && self.failure().is_none()
    }

    /// Whether a Prepare is no repeat.
    pub fn awaits(&self, prepare: &Prepare) -> bool {
        matches!(self.state, State::Active | State::Prepared) && self.round < prepare.round
    }

    /// Asks those of its subordinates that are among `hosts`, and its own servers.
    pub fn start_round(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        round: u32,
        hosts: Vec<HostId>,
    ) {
        let heir = self.chain.next.filter(|_| round == 1);
        let may_vote_implicitly = heir.is_some() || !self.is_prepared();
        self.enter(cx.now, State::Preparing { may_vote_implicitly });
        let slack = if self.is_root() { Duration::ZERO } else { DEADLINE_SLACK };
        self.deadline = self.deadline.min(cx.now + VOTING_TIME + slack);
        (self.round, self.is_late) = (round, true);
        for below in self.subordinates.iter_mut().filter(|below| hosts.contains(&below.host)) {
            below.is_awaited = true;
            let (txn, branch, hosts) = (self.txn, below.stamp, hosts.clone());
            let prepare = Prepare { txn, branch, round, hosts, heir };
            self.pledge = shared.pledges.send(cx, txn, below.host, prepare);
        }
        self.participants.ask(cx, self.ending(Outcome::Undecided), &self.calls);
        self.advance(cx, shared);
    }

    /// A local server that was asked votes.
    pub fn handle_ballot(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (session, server): (SessionId, ServerId),
        ballot: local::Ballot,
    ) {
        if !self.participants.is_voting(server) {
            return;
        }
        let is_hasty = self.calls.has_any_by_voter(session);
        if is_hasty || ballot.vote() == Vote::Abort {
            let did = if is_hasty { "voted before its calls had returned" } else { "voted no" };
            let detail = format!("{:?} on host {} {did}", cx.servers[server].name, cx.config.host);
            return self.fail(cx, shared, Abort::new(Reason::Vetoed, detail));
        }
        self.participants.take_vote(cx, self.ending(Outcome::Undecided), server, ballot.vote());
        self.advance(cx, shared);
    }

    /// A subordinate answers for its subtree.
    pub fn handle_voted(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        from: HostId,
        voted: Voted,
    ) {
        let is_timely = matches!(self.state, State::Preparing { .. }) && voted.round == self.round;
        if is_timely && self.take_answer(from) {
            match self.ballots.merge(&cx.config, voted.ballots) {
                Ok(()) => self.advance(cx, shared),
                Err(host) => self.fail(cx, shared, lost_its_part(host)),
            }
        }
    }

    /// Goes as far as the answers, forces and confirmations so far allow.
    pub fn advance(&mut self, cx: &mut Context, shared: &mut Shared) {
        match self.state {
            State::Preparing { .. } if self.participants.is_any_voting() => {}
            State::Preparing { .. } if self.is_root() => self.conclude_round(cx, shared),
            State::Preparing { may_vote_implicitly } => self.vote(cx, shared, may_vote_implicitly),
            State::Confirming(proof) if proof.is_done(cx) => self.commit(cx, true),
            State::Deciding { force, .. } if force.is_done(cx) => {
                // The decision may have reached the log only in a later term, where it is void.
                if cx.replicas.own_ledger().outcome(self.txn) == Outcome::Committed {
                    return self.commit(cx, true);
                }
                cx.out.count("decisions_too_late");
                let detail = "its birth host lost the lead of its group while deciding";
                self.abort(cx, shared, Abort::new(Reason::Failure, detail), Word::Final);
            }
            _ => {}
        }
    }

    /// A subordinate answers Prepare. Its own force runs while those below it are still voting. If a late
    /// call has given it more to do, it answers without a vote.
    fn vote(&mut self, cx: &mut Context, shared: &mut Shared, may_vote_implicitly: bool) {
        let mut basis = None;
        if self.has_all_votes() && cx.config.makes_pledges() {
            // The force of its pledge will take its records along, and show that this copy is current.
            if !self.awaits_subordinates() {
                self.records.log_prepared(cx, self.txn, Vec::new());
                basis = Some(Basis::Plain);
            }
        } else if self.has_all_votes() {
            basis = self.secure(cx, shared, may_vote_implicitly);
            if basis.is_none() {
                return;
            }
        }
        if let Some(superior) = self.superior().filter(|_| !self.awaits_subordinates()) {
            let ballots = self.cast(cx, basis);
            if basis.is_none() {
                self.enter(cx.now, State::Active);
            }
            let voted = Voted { txn: self.txn, round: self.round, ballots };
            self.pledge = shared.pledges.send(cx, self.txn, superior, voted);
        }
    }

    /// Makes its vote safe. None while it waits for its group.
    fn secure(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        may_vote_implicitly: bool,
    ) -> Option<Basis> {
        let is_small = !self.records.is_large();
        match if may_vote_implicitly && is_small { self.trusted(cx) } else { Trusted::No } {
            Trusted::Yes => self.records.is_settled(cx).then_some(Basis::Implicit),
            Trusted::Soon(force) => {
                shared.proofs.await_force(force, self.txn);
                None
            }
            Trusted::No => {
                if self.records.has_unprepared() {
                    self.currency = Currency::Proving(self.records.prepare(cx, shared, self.txn));
                } else if self.currency == Currency::Unproved && !planted!("old-copy-votes") {
                    self.currency = Currency::Proving(shared.proofs.confirm(cx, self.txn));
                }
                let is_pending = matches!(self.currency, Currency::Proving(it) if !it.is_done(cx));
                (!is_pending && self.records.is_settled(cx)
                    || planted!("vote-before-force")
                        && (!is_pending || !self.records.is_settled(cx)))
                .then_some(Basis::Plain)
            }
        }
    }

    /// Whether an implicit vote would be safe. One that stands for no locks needs no trust.
    fn trusted(&self, cx: &Context) -> Trusted {
        match self.currency {
            _ if !cx.config.uses_coordinator_log()
                || !self.participants.all_use_coordinator_log() =>
            {
                Trusted::No
            }
            Currency::Irrelevant => Trusted::Yes,
            _ => cx.trust.covers(self.txn, &cx.replicas),
        }
    }

    fn has_all_votes(&self) -> bool {
        self.calls.is_empty() && self.participants.have_all_voted()
    }

    /// Adds its own ballot to those that it has received, and gives them all up to be sent.
    fn cast(&mut self, cx: &mut Context, basis: Option<Basis>) -> Vec<Ballot> {
        let is_implicit = basis == Some(Basis::Implicit);
        if let Some(basis) = basis {
            cx.out.count(if basis == Basis::Plain { "votes_plain" } else { "votes_implicit" });
            self.enter(cx.now, State::Prepared);
        }
        let own = Ballot {
            host: cx.config.host,
            branch: self.stamp,
            serial: 0,
            superior: self.superior().unwrap_or_default(),
            vote: basis.map(|_| self.participants.strongest().into()),
            implicit: is_implicit.then_some(true),
            redo: is_implicit.then(|| self.records.redo(cx, self.txn)).flatten(),
            needs_outcome: (self.participants.need_outcome() && !planted!("writers-dismissed"))
                .then_some(true),
            delayed: self.participants.is_any_delayed().then_some(true),
            contended: self.participants.is_contended().then_some(true),
            last_calls: self.participants.last_calls(&cx.servers),
            logged: cx.trust.logged(&cx.replicas),
            traffic: cx.config.makes_pledges().then_some(self.traffic.0),
        };
        self.ballots.send_with(own)
    }

    /// At the root, once its own servers have voted.
    fn conclude_round(&mut self, cx: &mut Context, shared: &mut Shared) {
        if self.awaits_subordinates() {
            return;
        }
        let unvoted = self.ballots.paths_to(|ballot| ballot.vote.is_none());
        if !self.calls.is_empty() {
            // Nobody votes while it waits for a call, so no round would ever end this one.
            self.fail(cx, shared, Abort::new(Reason::Failure, "a call outlived every vote"));
        } else if unvoted.is_empty() && self.participants.have_all_voted() {
            self.decide(cx, shared);
        } else if self.round < ROUNDS_MAX {
            cx.out.count("extra_rounds");
            self.start_round(cx, shared, self.round + 1, unvoted);
        } else {
            self.fail(cx, shared, Abort::new(Reason::Vetoed, "its servers never stopped calling"));
        }
    }

    /// The root has every vote.
    fn decide(&mut self, cx: &mut Context, shared: &mut Shared) {
        let txn = self.txn;
        if let Some(host) = self.ballots.fenced(&cx.fences)
            && !planted!("fence-unheeded")
        {
            cx.out.count("votes_fenced");
            return self.fail(cx, shared, lost_its_part(host));
        }
        if cx.config.makes_pledges()
            && !self.ballots.balance(self.traffic)
            && !planted!("tree-of-two-histories")
        {
            cx.out.count("trees_of_two_histories");
            let detail = "one of its hosts was set back, and has forgotten a call";
            return self.fail(cx, shared, Abort::new(Reason::Failure, detail));
        }
        // No lock is taken from here on, so those who only read need not wait for the force.
        let staying = self.ballots.paths_to(Ballot::needs_outcome);
        for below in self.subordinates.extract_if(.., |below| !staying.contains(&below.host)) {
            cx.send(below.host, Dismiss { txn });
        }
        // Volatile changes need a decision too, or a root that died while telling them would leave a
        // mix. So does a chained transaction, or a reader that asked would abort the next one.
        let strongest = self.participants.strongest().max(self.ballots.strongest());
        let unlogged = if planted!("volatile-unlogged") { Vote::Volatile } else { Vote::ReadOnly };
        if strongest > unlogged || self.chain.next.is_some() && !planted!("checkpoint-unlogged") {
            let redo = self.ballots.take_redo();
            let holds_redo_of = redo.iter().map(|redo| redo.host).collect();
            // A host that has heard past the root would not say so, which delayed servers wait for.
            let learners = if self.is_any_delayed() { Vec::new() } else { self.ballots.learners() };
            let redo = if planted!("redo-unlogged") { Vec::new() } else { redo };
            cx.replicas.write(Decided { txn, redo, learners }.into());
            let force = shared.proofs.force(cx, txn);
            self.enter(cx.now, State::Deciding { force, holds_redo_of });
            if planted!("ack-before-force") {
                self.commit(cx, true);
            }
        } else if self.currency != Currency::Irrelevant
            || self.ballots.is_any_implicit() && !planted!("reader-unconfirmed")
        {
            // If a guardian has taken over, it may have answered a fence that this host never saw.
            let proof = shared.proofs.confirm(cx, txn);
            self.enter(cx.now, State::Confirming(proof));
        } else {
            self.commit(cx, true);
        }
    }

    pub fn handle_commit(&mut self, cx: &mut Context, from: HostId, commit: Commit) {
        if self.superior() == Some(from) && self.is_prepared() {
            self.commit(cx, commit.delayed);
        }
    }

    /// A replica of the birth host's log has the decision.
    pub fn handle_stored(&mut self, cx: &mut Context, from: HostId, stored: Stored) {
        if self.is_prepared() && self.tally.add(&cx.config, from, stored) {
            cx.out.count("commits_learned_from_replicas");
            self.commit(cx, false);
        }
    }

    /// Tells the owner, the servers and the subordinates. `may_linger` is false if the superior awaits no
    /// answer, or the news came past it.
    pub fn commit(&mut self, cx: &mut Context, may_linger: bool) {
        let txn = self.txn;
        let delayed = may_linger && (!self.is_root() || self.is_any_delayed());
        self.log_end(cx, true);
        self.enter(cx.now, State::Committed);
        if let Role::Root(owner) = &mut self.role {
            cx.out.count("commits");
            let took = cx.now.since(Time(self.age));
            cx.out.commit_times.record(took);
            tracing::debug!(%txn, took_us = took.as_micros() as u64, "committed");
            match self.chain.next {
                Some(next) => {
                    cx.out.count("heirs");
                    owner.tell(cx, |tag| Begun {
                        tag,
                        txn: next.txn,
                        age: self.age,
                        timeout_ms: None,
                    });
                }
                None => owner.tell_outcome(cx, Outcome::Committed, None),
            }
        }
        self.participants.tell(cx, self.ending(Outcome::Committed), delayed);
        for below in &mut self.subordinates {
            below.is_awaited = true;
            cx.send(below.host, Commit { txn, delayed });
        }
        if delayed {
            self.deadline = cx.now + LINGERING_TIME;
            self.pass_on_heard(cx);
        } else {
            self.enter(cx.now, State::Ended(None));
        }
    }

    /// Nothing in its subtree depends on the outcome.
    pub fn handle_dismiss(&mut self, cx: &mut Context, from: HostId) {
        if self.superior() == Some(from) && self.is_prepared() && !self.participants.need_outcome()
        {
            self.log_end(cx, true);
            self.participants.tell(cx, self.ending(Outcome::Undecided), false);
            self.subordinates
                .iter()
                .for_each(|below| cx.send(below.host, Dismiss { txn: self.txn }));
            self.enter(cx.now, State::Ended(None));
        }
    }

    pub fn handle_heard(&mut self, cx: &mut Context, from: HostId) {
        if matches!(self.state, State::Committed) && self.take_answer(from) {
            self.pass_on_heard(cx);
        }
    }

    fn pass_on_heard(&mut self, cx: &mut Context) {
        match self.superior() {
            _ if self.awaits_subordinates() => {}
            Some(superior) => cx.send(superior, Heard { txn: self.txn }),
            None => self.finish(cx),
        }
    }

    pub fn handle_finish(&mut self, cx: &mut Context, from: HostId) {
        if self.superior() == Some(from) {
            self.finish(cx);
        }
    }

    /// Everyone has heard of the commit, or has had the time to: now the delayed servers do.
    pub(super) fn finish(&mut self, cx: &mut Context) {
        if matches!(self.state, State::Committed) {
            self.participants.tell(cx, self.ending(Outcome::Committed), false);
            self.subordinates
                .iter()
                .for_each(|below| cx.send(below.host, Finish { txn: self.txn }));
            self.enter(cx.now, State::Ended(None));
        }
    }

    /// Needs no force: it comes before whatever depends on it in the same log, and if it is lost the
    /// host asks again. At the root, the decision has already said it.
    pub(super) fn log_end(&self, cx: &mut Context, committed: bool) {
        if !self.is_deciding() {
            self.records.log_end(cx, self.txn, committed);
        }
    }

    pub(super) fn ending(&self, outcome: Outcome) -> Ending {
        let heir = self.chain.next.filter(|_| !self.chain.is_broken).map(|next| next.txn);
        Ending { txn: self.txn, outcome, reason: None, heir }
    }

    /// Whether it waits for its own group.
    pub(super) fn is_proving(&self, cx: &Context) -> bool {
        match self.state {
            _ if self.pledge.is_some_and(|force| force > cx.replicas.forced()) => true,
            State::Preparing { .. } => {
                !self.is_root() && !self.participants.is_any_voting() && !self.awaits_subordinates()
            }
            State::Confirming(_) => true,
            _ => false,
        }
    }

    /// Only the root knows this of the whole tree.
    fn is_any_delayed(&self) -> bool {
        self.participants.is_any_delayed() || self.ballots.is_any_delayed()
    }

    fn awaits_subordinates(&self) -> bool {
        self.subordinates.iter().any(|below| below.is_awaited)
    }

    /// False if no answer was awaited from that host.
    fn take_answer(&mut self, from: HostId) -> bool {
        let below = self.subordinates.iter_mut().find(|below| below.host == from);
        below.is_some_and(|below| std::mem::take(&mut below.is_awaited))
    }

    /// Makes the branch of the next transaction in its chain, just before its first round. Only `hosts`
    /// have locks to leave: any other subordinate has joined by a late call.
    pub fn bequeath(
        &mut self,
        cx: &Context,
        next: Heir,
        hosts: Option<&[HostId]>,
    ) -> Result<Self, Abort> {
        self.is_late = true;
        let participants = self.participants.bequeath(cx)?;
        let deadline = cx.now + Duration::from_millis(next.timeout_ms.into());
        let mut heir = match self.role {
            Role::Root(owner) => {
                Self::new(cx.now, next.txn, next.txn.stamp(), self.age, Role::Root(owner), deadline)
            }
            _ => {
                let role = Role::Subordinate { superior: self.superior().unwrap_or_default() };
                Self::new(cx.now, next.txn, self.stamp, self.age, role, deadline + DEADLINE_SLACK)
            }
        };
        let has_locks =
            |below: &&Subordinate| hosts.is_none_or(|hosts| hosts.contains(&below.host));
        heir.subordinates = self.subordinates.iter().filter(has_locks).copied().collect();
        heir.currency =
            if participants.is_empty() { Currency::Irrelevant } else { Currency::Unproved };
        heir.participants = participants;
        if !planted!("heir-without-vouchers") {
            heir.view = self.view.bequeath(next.txn);
        }
        if self.is_root() {
            heir.ballots = self.ballots.without_votes();
        }
        heir.chain.is_chained = true;
        (heir.chain.previous, self.chain.next) = (Some(self.txn), Some(next));
        Ok(heir)
    }

    /// The next of its chain has aborted here.
    pub fn break_chain(&mut self) {
        self.chain.is_broken = true;
    }

    /// The next of its chain, if that must now abort.
    pub fn take_orphan(&mut self) -> Option<(TxnId, Abort)> {
        let abort = self.chain.orphaned.take()?;
        Some((self.chain.next?.txn, *abort))
    }
}
