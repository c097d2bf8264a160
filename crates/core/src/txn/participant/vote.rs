//! A participant's ballots: what they say, what must prove them, and which of them a commit names.

use amalgam_wire::{
    Stamp, Vote,
    peer::Ballot,
    record::{BallotName, Part},
};

use super::{Participant, State};
use crate::{context::TxnContext, servers::ServerId, txn::proofs::Basis};

/// With more exceptions than this, what is settled does not ride a ballot. The birth host asks for it.
const EXCEPTIONS_MAX: usize = 64;
/// Nor does it if more of that host's transactions are open here, since each ballot would have to look through them.
const LOOKS_MAX: usize = 4 * EXCEPTIONS_MAX;

impl Participant {
    /// What would prove a vote that rides a return, if its servers' offers can make one.
    pub fn basis_of_offers(&self, cx: &mut TxnContext) -> Option<Basis> {
        if !self.members.have_all_voted() || !self.members.may_vote_unasked() {
            return None;
        }
        match Basis::cheapest(cx) {
            basis if self.members.is_empty() => Some(basis),
            // A long run of calls should not pay a force for each.
            _ if self.records.redo().is_none() => (!self.is_bound()).then_some(Basis::Disks),
            Basis::Memory if cx.log.would_collect(self.txn.birth) => Some(Basis::Memory),
            _ => Some(Basis::Disks),
        }
    }

    /// What must prove the vote that answers Prepare.
    pub fn basis_of_vote(&self, cx: &mut TxnContext, has_heir: bool) -> Basis {
        let must_force = !self.records.is_empty()
            // A call for its heir will pass for the outcome, which is sound only if this vote is the true one.
            || has_heir
            || self.members.need_forced_vote()
            // Its readers have let go, and whoever overwrites what they have read must get their news.
            || !cx.is_news_forced();
        let is_volatile = self.members.strongest() == Vote::Volatile;
        match Basis::cheapest(cx) {
            _ if must_force => Basis::Disks,
            Basis::Memory if is_volatile && !cx.log.would_collect(self.txn.birth) => Basis::Disks,
            Basis::Nothing if self.members.need_outcome() => Basis::Disks,
            basis => basis,
        }
    }

    /// What a ballot says of the servers. It has a vote if there is a basis for one.
    pub fn draft_ballot(&self, cx: &TxnContext, vote: Option<Basis>) -> Ballot {
        let mut ballot = Ballot {
            host: cx.config.host,
            vote: vote.map(|_| self.members.strongest().into()),
            needs_outcome: self.members.need_outcome().then_some(true),
            delayed: self.members.is_any_delayed().then_some(true),
            has_waited: self.has_waited.then_some(true),
            last_calls: self.members.last_calls(cx.servers),
            ..Ballot::default()
        };
        match (vote, self.records.redo()) {
            (None, _) => {}
            (Some(Basis::Memory | Basis::Waived), Some(redo)) => ballot.redo = redo.into(),
            (Some(_), _) => ballot.forced = self.members.last_records(cx.servers),
        }
        ballot
    }

    /// Logs the finished ballot, for `basis` to prove. With a vote it binds the participant.
    pub fn cast(&mut self, cx: &mut TxnContext, ballot: &mut Ballot, basis: Basis, is_late: bool) {
        let name =
            BallotName { branch: ballot.branch, position: ballot.position, digest: ballot.digest };
        let closed = ballot.vote.map(|_| {
            cx.out.count(if basis == Basis::Disks { "votes_forced" } else { "votes_from_memory" });
            self.bind(name);
            self.members.unlogged(cx.servers, is_late || planted!("restart-forgets-readers"))
        });
        match closed.filter(|closed| ballot.needs_outcome() || !closed.is_empty()) {
            Some(closed) => self.records.log_prepared(cx, self.txn, closed, Some(name)),
            None if matches!(basis, Basis::Nothing | Basis::Waived) => {}
            None => cx.log.pledge(ballot.digest),
        }
        let mut exceptions = 0;
        let are_few = cx.log.open_of(self.txn.birth).enumerate().all(|(looks, (_, open))| {
            exceptions += usize::from(open.prepared);
            looks < LOOKS_MAX && exceptions <= EXCEPTIONS_MAX
        });
        if are_few {
            ballot.settled = cx.log.settled(self.txn.birth);
        }
    }

    fn bind(&mut self, vote: BallotName) {
        match &mut self.state {
            State::Working => self.state = State::Voted(vec![vote]),
            State::Voted(votes) => votes.push(vote),
            State::Recovered(_) | State::Released => {
                unreachable!("{} votes when {:?}", self.txn, self.state)
            }
        }
    }

    /// The position of the vote that has one of these digests.
    pub fn find_vote(&self, digests: &[u32]) -> Option<Stamp> {
        self.votes().iter().rfind(|it| digests.contains(&it.digest)).map(|it| it.position)
    }

    /// Whether this part of a commit is one of its own votes.
    pub fn has_cast(&self, cx: &TxnContext, part: &Part) -> bool {
        part.name().is_some_and(|name| match self.state {
            State::Recovered(branch) => name.branch == branch && cx.log.ledger().has_ballot(name),
            _ => self.find_vote(&[name.digest]) == Some(name.position),
        })
    }

    /// A vote from a format before 8 has no name, and goes by the outcome alone.
    pub fn has_nameless_vote(&self) -> bool {
        matches!(self.state, State::Recovered(branch) if branch.term == 0)
    }

    /// Whether it has a vote from a term before this one, which a [gap](crate::fencing) may have half lost.
    pub fn has_voted_before(&self, term: u64) -> bool {
        let first = match self.state {
            State::Recovered(branch) => Some(branch),
            _ => self.votes().first().map(|it| it.position),
        };
        first.is_some_and(|vote| (1..term).contains(&vote.term))
    }

    /// Whether its last vote covers work that the server has only in memory.
    pub fn has_volatile_vote_of(&self, server: ServerId) -> bool {
        self.votes().last().is_some_and(|it| self.members.is_volatile_in(server, it.position))
    }

    /// Those of this run.
    fn votes(&self) -> &[BallotName] {
        match &self.state {
            State::Voted(votes) => votes,
            State::Working | State::Recovered(_) | State::Released => &[],
        }
    }
}
