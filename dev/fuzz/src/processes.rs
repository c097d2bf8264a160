//! The processes that give the cluster its work: owners with few keys, and the SDK's store.

use std::time::Duration;

use amalgam::{
    locks::Mode,
    server::Offer,
    store::{Durability, Machine, Operation, Step},
};
use amalgam_wire::{
    Answer, Secret, Token, TxnId,
    inspect::{Inspect, Question},
    local::*,
};
use bytes::Bytes;
use rand::{Rng, rngs::SmallRng};

use crate::cluster::HOSTS;

pub const STORES: [(&str, Durability); 2] =
    [("disk", Durability::Recoverable), ("memory", Durability::Volatile)];

/// The first byte of a call says what to do, and the second with which key.
const READ: u8 = 0;
const FORWARD: u8 = 1;

/// An owner asks for tokens with these tags, and for all else with 1.
pub const ISSUE: u64 = 2;
const HAND_OVER: u64 = 3;
/// No tag of the store's own.
pub const REDEEM: u64 = 1 << 40;

pub enum Process {
    Owner(Owner),
    Store(Box<Store>),
}

#[derive(Default)]
pub struct Owner {
    txn: TxnId,
    /// Of a token that it recalls at the next tick.
    secret: Option<Secret>,
}

pub struct Store {
    machine: Machine,
    waiting: Vec<Invoke>,
}

impl Process {
    /// The first few on a host are its stores.
    pub fn new(rng: &mut SmallRng, index: usize) -> Self {
        STORES.get(index).map_or(Self::Owner(Owner::default()), |&(name, durability)| {
            let is_plain = rng.random_ratio(1, 8);
            let options =
                if is_plain { durability.with_two_phase_commit() } else { durability.into() };
            let machine = Machine::new(name, options);
            Self::Store(Box::new(Store { machine, waiting: Vec::new() }))
        })
    }

    /// `None` if it gives up its connection.
    pub fn hear(
        &mut self,
        rng: &mut SmallRng,
        now: Duration,
        notice: Notice,
    ) -> Option<Vec<Request>> {
        match self {
            Self::Owner(owner) => Some(own(rng, owner, notice).into_iter().collect()),
            Self::Store(store) => store.hear(rng, now, notice),
        }
    }

    /// What it has to say unasked. An owner begins its next transaction.
    pub fn tick(&mut self, now: Duration, may_begin: bool) -> Vec<Request> {
        match self {
            Self::Owner(Owner { txn, .. }) if may_begin && *txn == TxnId::default() => {
                txn.birth = HOSTS;
                vec![Begin { tag: 1, timeout_ms: 500, ..Default::default() }.into()]
            }
            Self::Owner(Owner { txn, secret }) => Vec::from_iter(secret.take().map(|secret| {
                Recall { txn: *txn, secret: secret.to_vec().into(), has_receipt: secret[0] > 30 }
                    .into()
            })),
            Self::Store(store) => std::iter::from_fn(|| store.machine.poll_request(now)).collect(),
        }
    }
}

fn call(rng: &mut SmallRng, tag: u64, txn: TxnId, within: Option<u64>) -> Request {
    // A few are too large for their redo to ride a vote.
    let bytes = if rng.random_ratio(1, 8) { 1100..1400 } else { 2..200 };
    let mut payload = vec![7; rng.random_range(bytes)];
    (payload[0], payload[1]) = (rng.random_range(0..6), rng.random_range(0..2));
    let (host, service) = (rng.random_range(0..HOSTS), STORES[rng.random_range(0..3) / 2].0.into());
    Call { tag, txn, host: Some(host), service, payload: payload.into(), within, tasks: vec![] }
        .into()
}

fn own(rng: &mut SmallRng, owner: &mut Owner, notice: Notice) -> Option<Request> {
    let current = &mut owner.txn;
    match notice {
        Notice::Issued(Issued { tag: HAND_OVER, token }) => {
            return Some(TakeOver { tag: 1, token }.into());
        }
        Notice::Issued(issued) => {
            owner.secret = Token::parse(&issued.token).map(|token| token.secret);
            return None;
        }
        Notice::Begun(begun) => *current = begun.txn,
        Notice::Finished(_) | Notice::Refused(_) => *current = TxnId::default(),
        _ => {}
    }
    let (tag, txn) = (1, *current);
    if txn.term == 0 {
        return None;
    }
    let secret = rng.random::<Secret>().to_vec().into();
    Some(match rng.random_range(0..28) {
        0 => Cancel { txn: std::mem::take(current) }.into(),
        1 => AskOutcome { tag, txn: TxnId { birth: rng.random_range(0..HOSTS), ..txn } }.into(),
        2 => AskStatus { tag }.into(),
        3 => {
            let (busiest_locks, deadlocks, streams) = (rng.random(), true, true);
            let about = vec![txn];
            let question = Question {
                slow: Some(true),
                oldest: 2,
                about,
                busiest_locks,
                deadlocks,
                streams,
                ..Default::default()
            };
            Inspect { tag, host: rng.random_range(0..HOSTS), question }.into()
        }
        4..11 => Commit { tag, txn }.into(),
        11 | 12 => Checkpoint { tag, txn, timeout_ms: 500 }.into(),
        13 => HandOver { tag: HAND_OVER, txn, secret }.into(),
        14 => {
            Issue { tag: ISSUE, returned_tag: tag, txn, secret, within: None, tasks: vec![] }.into()
        }
        15 => Confirm { tag, txn, within: None }.into(),
        _ => call(rng, tag, txn, None),
    })
}

impl Store {
    fn hear(&mut self, rng: &mut SmallRng, now: Duration, notice: Notice) -> Option<Vec<Request>> {
        let mut requests = Vec::new();
        match &notice {
            Notice::Welcome(_)
            | Notice::Finished(_)
            | Notice::Refused(Refused { tag: REDEEM, .. }) => {}
            Notice::Returned(it) => requests
                .push(Reply { call: it.tag, result: it.result.clone(), ..Reply::default() }.into()),
            notice => self.machine.handle_notice(notice).ok()?,
        }
        match notice {
            Notice::Invoke(it) if it.payload.first() == Some(&FORWARD) => {
                requests.push(call(rng, it.call, it.txn, Some(it.call)));
            }
            Notice::Invoke(invoke) => requests.extend(self.serve(now, invoke)),
            Notice::End(end) => self.waiting.retain(|invoke| invoke.txn != end.txn),
            _ => {}
        }
        while let Some(hurdle) = self.machine.poll_cleared() {
            let txn = hurdle.txn();
            let cleared: Vec<_> = self.waiting.extract_if(.., |invoke| invoke.txn == txn).collect();
            requests.extend(cleared.into_iter().flat_map(|invoke| self.serve(now, invoke)));
        }
        Some(std::iter::from_fn(|| self.machine.poll_request(now)).chain(requests).collect())
    }

    fn serve(&mut self, now: Duration, invoke: Invoke) -> Option<Request> {
        let key = Bytes::from_iter(invoke.payload.get(1).copied());
        let operation = match invoke.payload.first() {
            Some(&READ) => Operation::Read(key, Mode::Shared),
            _ => Operation::Write(key, Some(invoke.payload.clone()).filter(|it| it.len() > 30)),
        };
        let answer = match self.machine.execute(now, invoke.txn, &operation) {
            Step::Done(value) => Answer::Reply(value.unwrap_or_default()),
            Step::Aborted(abort) => Answer::Aborted(abort),
            Step::Wait(_) => {
                self.waiting.push(invoke);
                return None;
            }
        };
        // Some hold their votes back until they are asked.
        let offers = !invoke.payload.len().is_multiple_of(4);
        let offer = offers.then(|| self.machine.offer(invoke.txn)).flatten();
        Some(Offer::reply(invoke.call, answer.into(), offer).into())
    }
}
