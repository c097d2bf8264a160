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
    Abort, HostId, Reason, Vote, local,
    peer::{Prepare, Voted},
};

use super::{Branch, DEADLINE_SLACK, Stage, State};
use crate::{
    SessionId,
    context::TxnContext,
    servers::ServerId,
    txn::{
        calls::Caller,
        coordinator::owner::Owner,
        proofs::{Basis, digest_of},
        shared::Shared,
        withheld::Unproved,
    },
};

/// Whatever the deadline, the root gives up on votes in time to decide within 5 seconds.
pub(super) const VOTING_TIME: Duration = Duration::from_secs(3);
/// Servers that keep calling each other as they vote would never be done.
const ROUNDS_MAX: u32 = 64;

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
        let mut last_calls = self.tree.ballots().last_calls();
        let own = self.participant.members().last_calls(cx.servers);
        last_calls.extend(own.into_iter().map(|server| (cx.config.host, server)));
        // A checkpoint has already named the locks that its heir gets.
        if last_calls.is_empty() || self.chain.next().is_some() {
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
        if !shared.early.take_turn(self.txn) {
            return;
        }
        self.stage.make_late();
        if self.tree.unvoted().is_empty() && self.has_all_votes() && self.chain.next().is_none() {
            self.participant.bind_offers();
            return self.decide(cx, shared);
        }
        self.deadline = self.deadline.min(cx.now + VOTING_TIME);
        if !planted!("prepare-unproved") {
            let digest = digest_of("prepare", (self.txn, self.chain.next(), cx.now.0));
            self.guard_against_rollback(cx, shared, digest);
        }
        self.after_proof(cx, shared, Unproved::Round);
    }

    pub(super) fn start_first_round(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        // Every host must hear of a chained transaction, whether or not it has voted.
        let hosts =
            self.tree.ballots().paths_to(|it| it.vote.is_none() || self.chain.next().is_some());
        self.start_round_at_root(cx, shared, hosts);
    }

    fn start_round_at_root(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        hosts: Vec<HostId>,
    ) {
        let distant = self.tree.adopt_distant(cx, &hosts);
        self.start_round(cx, shared, self.stage.round() + 1, hosts, distant);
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
        matches!(self.state, State::Working) && self.stage.round() < prepare.round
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
        let heir = self.chain.next().filter(|_| round == 1);
        self.enter(cx.now, State::Preparing);
        let slack = if self.is_root() { Duration::ZERO } else { DEADLINE_SLACK };
        self.deadline = self.deadline.min(cx.now + VOTING_TIME + slack);
        self.stage = Stage::Late { round, is_distant: distant.contains(&cx.config.host) };
        let (txn, branch) = (self.txn, self.stamp);
        self.tree
            .send_prepare(cx, &Prepare { txn, branch, round, hosts, distant, heir, news: None });
        self.participant.ask(cx, &self.calls, self.chain.heir());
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
        if !self.participant.members().is_voting(server) || self.failure().is_some() {
            return;
        }
        let is_hasty = self.calls.has_any_by_voter(session);
        if is_hasty || ballot.vote() == Vote::Abort {
            let did = if is_hasty { "voted before its calls had returned" } else { "voted no" };
            let detail = format!("{:?} on host {} {did}", cx.servers[server].name, cx.config.host);
            return self.fail(cx, shared, Abort::new(Reason::Vetoed, detail));
        }
        self.participant.take_vote(cx, server, ballot.vote(), self.chain.heir());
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
        let is_timely = matches!(self.state, State::Preparing) && voted.round == self.stage.round();
        if is_timely && self.tree.take_voter(from) {
            match self.tree.take_ballots(cx, self.txn.birth, &self.calls, from, voted.ballots) {
                Ok(()) => self.advance(cx, shared),
                Err(abort) => self.fail(cx, shared, abort),
            }
        }
    }

    /// Goes on once its servers and its subordinates have answered.
    pub(super) fn conclude_round(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if self.participant.members().is_any_voting() || self.tree.awaits_subordinates() {
            return;
        }
        if let Some(superior) = self.superior() {
            let is_distant = matches!(self.stage, Stage::Late { is_distant: true, .. });
            return self.vote(cx, shared, if is_distant { self.txn.birth } else { superior });
        }
        let unvoted = self.tree.unvoted();
        if self.owes_answers() {
            // Nobody votes while it waits for a call, so no round would ever end this one.
            self.fail(cx, shared, Abort::new(Reason::Failure, "a call outlived every vote"));
        } else if unvoted.is_empty() && self.participant.members().have_all_voted() {
            self.decide(cx, shared);
        } else if self.stage.round() < ROUNDS_MAX {
            cx.out.count("extra_rounds");
            self.start_round_at_root(cx, shared, unvoted);
        } else {
            self.fail(cx, shared, Abort::new(Reason::Vetoed, "its servers never stopped calling"));
        }
    }

    /// A subordinate answers Prepare. If a late call has given it more to do, it answers without a vote.
    fn vote(&mut self, cx: &mut TxnContext, shared: &mut Shared, asker: HostId) {
        let has_heir = self.chain.next().is_some();
        let vote = self.has_all_votes().then(|| self.participant.basis_of_vote(cx, has_heir));
        let basis = vote.unwrap_or_else(|| Basis::cheapest(cx));
        let ballots = self.cast(cx, shared, basis, vote.is_some(), self.stage.round());
        self.enter(cx.now, State::Working);
        let voted =
            Voted { txn: self.txn, round: self.stage.round(), ballots, news: None, proof: None };
        shared.proofs.send(cx, asker, voted.into(), basis);
        self.chain.note_answer((vote.is_some() && has_heir).then(|| cx.log.force()));
    }

    fn has_all_votes(&self) -> bool {
        !self.owes_answers() && self.participant.members().have_all_voted()
    }

    /// Whether a call is outstanding, or its reply still waits for a proof.
    fn owes_answers(&self) -> bool {
        !self.calls.is_empty() || !self.withheld.is_empty()
    }
}
