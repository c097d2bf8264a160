//! Steps of the commit protocol, out of turn. A branch asserts its transitions, and mutated bytes seldom
//! name one that exists. So these targets make up well-formed steps for the transactions that are running.

use std::collections::VecDeque;

use amalgam_core::Input;
use amalgam_wire::{
    Abort, Answer, HostId, Outcome, Reason, Stamp, TxnId, Vote,
    local::{self, Request},
    peer::{self, Ballot, Message},
    record::{NewsRow, Part},
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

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
    witnessed: Recent<peer::Witnessed>,
}

impl Heckler {
    fn overhear(&mut self, input: &Input) {
        match input {
            Input::Message(_, Message::Call(call)) => self.calls.note(call.clone()),
            Input::Message(_, Message::Fence(fence)) => self.fences.note(*fence),
            Input::Message(_, Message::Witnessed(witnessed)) => self.witnessed.note(*witnessed),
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
            let (ballot, superior) = (self.ballots.any(rng), Some(rng.random_range(0..HOSTS)));
            let sequence = ballot.position.sequence + rng.random_range(0..4);
            let position = Stamp { sequence, ..ballot.position };
            Ballot { vote, position, superior, delayed: Some(rng.random()), ..ballot }
        };
        (0..2).map(ballot).collect()
    }

    fn parts(&self, rng: &mut SmallRng, txn: TxnId) -> Vec<Part> {
        let part = |Ballot { host, branch, position, digest, redo, forced, .. }| Part {
            host,
            position,
            txn,
            redo,
            forced,
            branch: Some(branch),
            digest: Some(digest),
        };
        (0..2).map(|_| part(self.ballots.any(rng))).collect()
    }

    fn message(&self, rng: &mut SmallRng) -> (HostId, Message) {
        let (txn, round) = (self.txns.any(rng), rng.random_range(0..4));
        let (call, branch) = (self.calls.any(rng), self.ballots.any(rng).branch);
        let abort = Abort::new(Reason::Failure, "out of turn");
        let peer::Witnessed { host, entry } = self.witnessed.any(rng);
        let proof =
            rng.random::<bool>().then(|| peer::Proof { entry, guardians: rng.random_range(0..3) });
        let message = match rng.random_range(0..18) {
            0 => {
                let next = Stamp { sequence: call.call.sequence + 1, ..call.call };
                let kind = rng.random_ratio(1, 4).then(|| rng.random_range(0..3));
                peer::Call { txn, call: next, late: rng.random(), kind, ..call }.into()
            }
            1 => {
                let (result, ballots) = (Answer::Reply(call.payload).into(), self.ballots(rng));
                let may_run_on = rng.random_ratio(1, 8).then_some(true);
                peer::Return {
                    call: call.call,
                    result,
                    ballots,
                    proof,
                    may_run_on,
                    ..Default::default()
                }
                .into()
            }
            2 | 3 => {
                let heir = peer::Heir { txn: self.txns.any(rng), timeout_ms: 500 };
                let (heir, hosts) = (rng.random_ratio(1, 3).then_some(heir), (0..HOSTS).collect());
                peer::Prepare { txn, branch, round, hosts, distant: Vec::new(), heir, news: None }
                    .into()
            }
            4 => peer::Voted { txn, round, ballots: self.ballots(rng), proof, news: None }.into(),
            5 => {
                let ballots = self.ballots(rng).iter().map(|it| it.digest).collect();
                peer::Commit { txn, delayed: rng.random(), ballots, news: None }.into()
            }
            6 => peer::Cancel { txn, abort }.into(),
            7 => peer::Heard { txn }.into(),
            8 => peer::Finish { txn }.into(),
            9 => peer::Abort { txn, abort, news: None }.into(),
            10 => peer::Objection { txn, abort }.into(),
            11 => {
                let outcome = OUTCOMES[rng.random_range(0..4)].into();
                peer::Verdicts {
                    verdicts: vec![peer::Verdict {
                        txn,
                        outcome,
                        parts: self.parts(rng, txn),
                        may_be_lost: None,
                    }],
                    news: None,
                }
                .into()
            }
            12 => peer::Witnessed { host, entry }.into(),
            13 => peer::Prove { entry }.into(),
            14 => {
                // A term that a host has yet to reach would end all its transactions, and so the round.
                let (host, term, dead) =
                    (txn.birth, txn.term, vec![txn.sequence, txn.sequence + 1]);
                peer::NewsUpdate {
                    digest: 0,
                    since: Some(0),
                    rows: vec![NewsRow { host, term, dead }],
                    packed: None,
                }
                .into()
            }
            15 => {
                let position = self.ballots.any(rng).position;
                peer::Settled {
                    birth: txn.birth,
                    position,
                    except: vec![self.txns.any(rng)],
                    after_term: None,
                }
                .into()
            }
            16 => peer::Fence { birth: txn.birth, ..self.fences.any(rng) }.into(),
            _ => {
                let (fence, parts) = (self.fences.any(rng), self.parts(rng, txn));
                peer::Fenced { fence, parts, has_more: rng.random(), news: None }.into()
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
                local::Call {
                    tag,
                    txn,
                    host: Some(host),
                    service,
                    payload,
                    within: None,
                    tasks: vec![],
                }
                .into()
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
    fuzz(|rng| heckle_as_peers(rng).0);
}

/// These hosts share their disks too widely to lose a vote, so only made-up answers to fences restore any.
#[test]
fn made_up_answers_to_fences_restore_records() {
    let has_restored = |seed| {
        let (_, cluster) = heckle_as_peers(&mut SmallRng::seed_from_u64(seed));
        cluster.has_counted("records_collected")
    };
    assert!((0..10).any(has_restored));
}

/// Returns how many steps it made up, and the cluster that took them.
fn heckle_as_peers(rng: &mut SmallRng) -> (u64, Cluster) {
    let (mut heckler, mut tried, rate) = (Heckler::default(), 0, rng.random_range(0.05..1.0));
    let mut cluster = Cluster::new(rng.random());
    cluster.work(100, &mut |input| {
        heckler.overhear(input);
        // An answer to a fence counts only if it comes before the true one.
        if let Input::Message(from, Message::Fenced(page)) = input
            && rng.random()
        {
            tried += 1;
            let txn = heckler.txns.any(rng);
            let mut parts = heckler.parts(rng, txn);
            // Few ballots have redo, and only those restore anything.
            if let Some(ballot) = heckler.ballots.0.iter().rev().find(|it| !it.redo.is_empty()) {
                parts[0].redo = ballot.redo.clone();
            }
            // The log lacks this one.
            parts[0].position =
                Stamp { term: page.fence.term.saturating_sub(1), sequence: 1 << 40 };
            return Some(Input::Message(*from, peer::Fenced { parts, ..page.clone() }.into()));
        }
        // A step may be answered, and the answers must not feed on each other.
        let is_answer =
            matches!(input, Input::Message(_, it) if !matches!(it, Message::Replica(_)));
        rng.random_bool(if is_answer { rate / 3.0 } else { rate }).then(|| {
            tried += 1;
            let (from, message) = heckler.message(rng);
            Input::Message(from, message)
        })
    });
    (tried, cluster)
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
