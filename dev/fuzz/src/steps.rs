//! Steps of the commit protocol, out of turn. A branch asserts its transitions, and mutated bytes seldom
//! name one that exists. So these targets make up well-formed steps for the transactions that are running.

use std::collections::VecDeque;

use amalgam_core::Input;
use amalgam_wire::{
    Abort, Answer, HostId, Outcome, Reason, Stamp, TxnId, Vote,
    local::{self, Request},
    peer::{self, Ballot, Message},
};
use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};

use crate::{
    cluster::{Cluster, HOSTS},
    fuzz,
};

/// About as many as are under way at once.
const RECENT_MAX: usize = 8;
const VOTES: [Vote; 4] = [Vote::Abort, Vote::ReadOnly, Vote::Volatile, Vote::Recoverable];
const OUTCOMES: [Outcome; 4] =
    [Outcome::Committed, Outcome::Aborted, Outcome::Undecided, Outcome::Forgotten];

#[derive(Default)]
struct Recent<T>(VecDeque<T>);

impl<T: Clone + Default> Recent<T> {
    fn note(&mut self, item: T) {
        self.0.truncate(RECENT_MAX - 1);
        self.0.push_front(item);
    }

    fn any(&self, rng: &mut SmallRng) -> T {
        self.0.iter().choose(rng).cloned().unwrap_or_default()
    }
}

/// What it has overheard.
#[derive(Default)]
struct Heckler {
    txns: Recent<TxnId>,
    calls: Recent<peer::Call>,
    ballots: Recent<Ballot>,
    fences: Recent<peer::Fence>,
}

impl Heckler {
    fn overhear(&mut self, input: &Input) {
        match input {
            Input::Message(_, Message::Call(call)) => self.calls.note(call.clone()),
            Input::Message(_, Message::Fence(fence)) => self.fences.note(fence.clone()),
            Input::Message(
                _,
                Message::Return(peer::Return { ballots, .. })
                | Message::Voted(peer::Voted { ballots, .. }),
            ) => ballots.iter().for_each(|ballot| self.ballots.note(ballot.clone())),
            Input::Request(
                _,
                Request::Call(local::Call { txn, .. })
                | Request::Commit(local::Commit { txn, .. })
                | Request::Checkpoint(local::Checkpoint { txn, .. }),
            ) => self.txns.note(*txn),
            _ => {}
        }
    }

    fn ballots(&self, rng: &mut SmallRng) -> Vec<Ballot> {
        let ballot = |_| {
            let vote = VOTES.into_iter().map(Into::into).choose(rng).filter(|_| rng.random());
            let (serial, superior) = (rng.random_range(0..4), rng.random_range(0..HOSTS));
            Ballot { vote, serial, superior, delayed: Some(rng.random()), ..self.ballots.any(rng) }
        };
        (0..2).map(ballot).collect()
    }

    fn message(&self, rng: &mut SmallRng) -> (HostId, Message) {
        let (txn, round) = (self.txns.any(rng), rng.random_range(0..4));
        let (call, branch) = (self.calls.any(rng), self.ballots.any(rng).branch);
        let abort = Abort::new(Reason::Failure, "out of turn");
        let message = match rng.random_range(0..14) {
            0 => {
                let next = Stamp { sequence: call.call.sequence + 1, ..call.call };
                peer::Call { txn, call: next, late: rng.random(), ..call }.into()
            }
            1 => {
                let (result, ballots) = (Answer::Reply(call.payload).into(), self.ballots(rng));
                peer::Return { call: call.call, result, ballots, ..Default::default() }.into()
            }
            2 | 3 => {
                let heir = peer::Heir { txn: self.txns.any(rng), timeout_ms: 500 };
                let (heir, hosts) = (rng.random_ratio(1, 3).then_some(heir), (0..HOSTS).collect());
                peer::Prepare { txn, branch, round, hosts, heir }.into()
            }
            4 => peer::Voted { txn, round, ballots: self.ballots(rng) }.into(),
            5 => peer::Commit { txn, delayed: rng.random() }.into(),
            6 => peer::Dismiss { txn }.into(),
            7 => peer::Heard { txn }.into(),
            8 => peer::Finish { txn }.into(),
            9 => peer::Abort {
                txn,
                abort,
                is_final: Some(rng.random()),
                is_pending: Some(rng.random()),
            }
            .into(),
            10 => peer::Objection { txn, abort }.into(),
            11 => {
                let outcome = OUTCOMES[rng.random_range(0..4)].into();
                peer::Verdicts { verdicts: vec![peer::Verdict { txn, outcome }] }.into()
            }
            12 => {
                let proof = rng.random::<bool>().then_some(1);
                let (era, host, is_repeat) =
                    (call.era + 1, rng.random_range(0..HOSTS), rng.random());
                let route =
                    (0..rng.random_range(0..3)).map(|_| rng.random_range(0..=HOSTS)).collect();
                peer::Vouch { txn, branch, era, proof, host, route, is_repeat }.into()
            }
            _ => {
                let redo = self.ballots(rng).into_iter().filter_map(|it| it.redo).collect();
                peer::Fenced { fence: self.fences.any(rng), redo, has_more: rng.random() }.into()
            }
        };
        (if rng.random() { txn.birth } else { rng.random_range(0..HOSTS) }, message)
    }

    fn request(&self, rng: &mut SmallRng) -> Request {
        let (tag, txn, vote) = (1, self.txns.any(rng), VOTES[rng.random_range(0..4)]);
        match rng.random_range(0..8) {
            0 => {
                let peer::Call { service, payload, .. } = self.calls.any(rng);
                let host = rng.random_range(0..HOSTS);
                local::Call { tag, txn, host, service, payload, within: None }.into()
            }
            1 => local::Commit { tag, txn }.into(),
            2 => local::Checkpoint { tag, txn, timeout_ms: 500 }.into(),
            3 => local::Confirm { tag, txn, within: None }.into(),
            4 => local::Cancel { txn }.into(),
            5 => local::Quit { txn, abort: Abort::new(Reason::Conflict, "out of turn") }.into(),
            _ => local::Ballot { txn, vote: vote.into() }.into(),
        }
    }
}

/// Peers are trusted, so the answers may be wrong. But no host panics.
#[test]
fn from_peers() {
    fuzz(|rng| {
        let (mut heckler, mut tried, rate) = (Heckler::default(), 0, rng.random_range(0.05..1.0));
        Cluster::new(rng.random()).work(100, &mut |input| {
            heckler.overhear(input);
            // A step may be answered, and the answers must not feed on each other.
            let is_answer =
                matches!(input, Input::Message(_, it) if !matches!(it, Message::Replica(_)));
            rng.random_bool(if is_answer { rate / 3.0 } else { rate }).then(|| {
                tried += 1;
                let (from, message) = heckler.message(rng);
                Input::Message(from, message)
            })
        });
        tried
    });
}

/// No local process can stop a host, or leave anything behind when it goes.
#[test]
fn from_local_processes() {
    fuzz(|rng| {
        let (mut heckler, mut tried, rate) = (Heckler::default(), 0, rng.random_range(0.05..0.5));
        let mut cluster = Cluster::new(rng.random());
        cluster.work(100, &mut |input| {
            heckler.overhear(input);
            let &Input::Request(session, _) = input else { return None };
            rng.random_bool(rate).then(|| {
                tried += 1;
                Input::Request(session, heckler.request(rng))
            })
        });
        assert!(cluster.calm_down(), "the hosts do not come to rest");
        assert!(cluster.stops.is_empty(), "{:?}", cluster.stops);
        tried
    });
}
