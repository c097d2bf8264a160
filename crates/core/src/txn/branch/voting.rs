//! Asking for the votes that did not come with the returns, as in plain two-phase commit.
//!
//! Prepare goes down the tree towards the hosts that have not voted. Servers may make calls while they vote. Those
//! bring new ballots, so the root asks until none lacks a vote. In a deep tree it also asks every fourth level
//! directly, so that the votes take no longer at any depth.
//!
//! Readers let go as these votes are collected, so no voter may take a lock. A server that has put off such work
//! gets a *last call* before that, which is a call like any other. And the root first has an entry proved, so that
//! no rollback can make it go on with the transaction.

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Vote, local,
    peer::{Prepare, Voted},
};

use super::{Branch, DEADLINE_SLACK, State, Subordinate, Unproved};
use crate::{
    SessionId,
    context::TxnContext,
    servers::ServerId,
    txn::{Shared, calls::Caller, coordinator::owner::Owner, digest_of, proofs::Basis},
};

/// Whatever the deadline, the root gives up on votes in time to decide within 5 seconds.
const VOTING_TIME: Duration = Duration::from_secs(3);
/// Servers that keep calling each other as they vote would never be done.
const ROUNDS_MAX: u32 = 64;
/// Each level that Prepare goes down takes two round trips and a force.
const LEVELS_MAX: usize = 4;

impl Branch {
    /// Whether its owner may end it, or hand it over.
    pub fn is_at_rest(&self) -> bool {
        match &self.state {
            State::Stopped(stop) => !stop.owes_owner(),
            _ => !self.owes_answers(),
        }
    }

    /// The owner asks to commit.
    pub fn request_commit(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        session: SessionId,
        tag: u64,
    ) {
        self.set_owner(Owner::Waiting { session, tag });
        if self.failure().is_some() {
            return;
        }
        let mut last_calls = self.ballots.last_calls();
        let own = self.participants.last_calls(cx.servers);
        last_calls.extend(own.into_iter().map(|server| (cx.config.host, server)));
        // A checkpoint has already named the locks that its heir gets.
        if last_calls.is_empty() || self.chain.next.is_some() {
            return self.collect_votes(cx, shared);
        }
        self.deadline = self.deadline.min(cx.now + VOTING_TIME);
        for server in last_calls {
            if matches!(self.state, State::Working) {
                cx.out.count("last_calls");
                self.call(cx, shared, Caller::Root, server, None);
            }
        }
    }

    /// At the root, once no call is left to be made or answered.
    pub(super) fn collect_votes(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        // A host that is behind may get here before its watch has seen the deadline.
        if self.deadline <= cx.now {
            return self.fail(cx, shared, Abort::new(Reason::Timeout, "its deadline passed"));
        }
        self.is_late = true;
        if self.unvoted().is_empty() && self.has_all_votes() && self.chain.next.is_none() {
            self.participants.bind_offers();
            return self.decide(cx, shared);
        }
        self.deadline = self.deadline.min(cx.now + VOTING_TIME);
        if !planted!("prepare-unproved") {
            self.pledge = shared
                .proofs
                .pledge(cx, digest_of("prepare", (self.txn, self.chain.next, cx.now.0)));
        }
        self.after_proof(cx, shared, Unproved::Round);
    }

    pub(super) fn start_first_round(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        // Every host must hear of a chained transaction, whether or not it has voted.
        let hosts = self.ballots.paths_to(|it| it.vote.is_none() || self.chain.next.is_some());
        self.start_round_at_root(cx, shared, hosts);
    }

    fn start_round_at_root(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        hosts: Vec<HostId>,
    ) {
        let mut distant = Vec::new();
        for (host, stamp) in self.ballots.every_nth_level(&hosts, LEVELS_MAX) {
            // The links of the tree may work although this one does not.
            if host < cx.config.placement.hosts() && !cx.peers.is_down(cx.now, host) {
                self.subordinates.push(Subordinate {
                    host,
                    stamp,
                    is_awaited: false,
                    is_distant: true,
                });
                distant.push(host);
            }
        }
        self.start_round(cx, shared, self.round + 1, hosts, distant);
    }

    /// Whether this is the branch that a Prepare is meant for, and it can still vote.
    pub fn may_prepare(&self, from: HostId, prepare: &Prepare) -> bool {
        let may_ask = self
            .superior()
            .is_some_and(|it| from == it || from == self.txn.birth && !prepare.distant.is_empty());
        self.stamp == prepare.branch && may_ask && self.failure().is_none()
    }

    /// Whether a Prepare is no repeat.
    pub fn awaits(&self, prepare: &Prepare) -> bool {
        matches!(self.state, State::Working) && self.round < prepare.round
    }

    /// Asks those of its subordinates that are among `hosts`, and its own servers.
    pub fn start_round(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        round: u32,
        hosts: Vec<HostId>,
        distant: Vec<HostId>,
    ) {
        let heir = self.chain.next.filter(|_| round == 1);
        self.enter(cx.now, State::Preparing);
        let slack = if self.is_root() { Duration::ZERO } else { DEADLINE_SLACK };
        self.deadline = self.deadline.min(cx.now + VOTING_TIME + slack);
        (self.round, self.is_late) = (round, true);
        self.is_distant = distant.contains(&cx.config.host);
        let is_asked = |it: &&mut Subordinate| {
            hosts.contains(&it.host) && it.is_distant == distant.contains(&it.host)
        };
        for below in self.subordinates.iter_mut().filter(is_asked) {
            below.is_awaited = true;
            let (txn, branch, hosts) = (self.txn, below.stamp, hosts.clone());
            cx.send(
                below.host,
                Prepare { txn, branch, round, hosts, distant: distant.clone(), heir, news: None },
            );
        }
        self.participants.ask(cx, self.ending(Outcome::Undecided), &self.calls);
        self.advance(cx, shared);
    }

    /// A local server that was asked votes.
    pub fn handle_ballot(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        (session, server): (SessionId, ServerId),
        ballot: local::Ballot,
    ) {
        if !self.participants.is_voting(server) || self.failure().is_some() {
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

    /// A subordinate answers for its subtree, and the answer is proved.
    pub fn handle_voted(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        from: HostId,
        voted: Voted,
    ) {
        let is_timely = matches!(self.state, State::Preparing) && voted.round == self.round;
        if is_timely && self.take_answer(from) {
            self.subordinates.retain(|it| it.is_awaited || !it.is_distant);
            match self.take_ballots(cx, from, voted.ballots) {
                Ok(()) => self.advance(cx, shared),
                Err(abort) => self.fail(cx, shared, abort),
            }
        }
    }

    /// Goes on once its servers and its subordinates have answered.
    pub(super) fn conclude_round(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if self.participants.is_any_voting() || self.awaits_subordinates() {
            return;
        }
        if let Some(superior) = self.superior() {
            return self.vote(cx, shared, if self.is_distant { self.txn.birth } else { superior });
        }
        let unvoted = self.unvoted();
        if self.owes_answers() {
            // Nobody votes while it waits for a call, so no round would ever end this one.
            self.fail(cx, shared, Abort::new(Reason::Failure, "a call outlived every vote"));
        } else if unvoted.is_empty() && self.participants.have_all_voted() {
            self.decide(cx, shared);
        } else if self.round < ROUNDS_MAX {
            cx.out.count("extra_rounds");
            self.start_round_at_root(cx, shared, unvoted);
        } else {
            self.fail(cx, shared, Abort::new(Reason::Vetoed, "its servers never stopped calling"));
        }
    }

    /// A subordinate answers Prepare. If a late call has given it more to do, it answers without a vote.
    fn vote(&mut self, cx: &mut TxnContext, shared: &mut Shared, asker: HostId) {
        let vote = self.has_all_votes().then(|| {
            // A call for its heir will pass for the outcome, which is sound only if this vote is the true one.
            let must_force = !self.records.is_empty()
                || self.chain.next.is_some()
                || self.participants.need_forced_vote()
                // Its readers have let go, and whoever overwrites what they have read must get their news.
                || !cx.is_news_forced();
            let is_volatile = self.participants.strongest() == Vote::Volatile;
            match Basis::cheapest(cx) {
                _ if must_force => Basis::Disks,
                Basis::Memory if is_volatile && !cx.log.would_collect(self.txn.birth) => {
                    Basis::Disks
                }
                Basis::Nothing if self.participants.need_outcome() => Basis::Disks,
                basis => basis,
            }
        });
        let (ballots, basis) = self.cast(cx, shared, vote, self.round);
        self.enter(cx.now, State::Working);
        let voted = Voted { txn: self.txn, round: self.round, ballots, news: None, proof: None };
        shared.proofs.send(cx, asker, voted.into(), basis);
        self.chain.vote_force = vote.and(self.chain.next).map(|_| cx.log.force());
    }

    fn has_all_votes(&self) -> bool {
        !self.owes_answers() && self.participants.have_all_voted()
    }

    /// Whether a call is outstanding, or its reply still waits for a proof.
    fn owes_answers(&self) -> bool {
        !self.calls.is_empty() || !self.unproved.is_empty()
    }

    /// The hosts that have not voted, and all between them and the root.
    fn unvoted(&self) -> Vec<HostId> {
        self.ballots.paths_to(|ballot| ballot.vote.is_none())
    }

    pub(super) fn awaits_subordinates(&self) -> bool {
        self.subordinates.iter().any(|below| below.is_awaited)
    }

    /// False if no answer was awaited from that host.
    pub(super) fn take_answer(&mut self, from: HostId) -> bool {
        let below = self.subordinates.iter_mut().find(|below| below.host == from);
        below.is_some_and(|below| std::mem::take(&mut below.is_awaited))
    }
}
