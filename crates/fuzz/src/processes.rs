//! The processes that give the cluster its work: owners with few keys, and the SDK's store.

use std::time::Duration;

use amalgam::{
    locks::Mode,
    store::{Durability, Hurdle, Machine, Operation, Step},
};
use amalgam_wire::{
    Answer, TxnId,
    inspect::{Inspect, Question},
    local::{AskOutcome, AskStatus, Begin, Call, Cancel, Commit, Invoke, Notice, Reply, Request},
};
use bytes::Bytes;
use rand::{Rng, rngs::SmallRng};

use crate::cluster::HOSTS;

pub const STORES: [(&str, Durability); 2] =
    [("disk", Durability::Recoverable), ("memory", Durability::Volatile)];

/// The first byte of a call says what to do, and the second with which key.
const READ: u8 = 0;
const FORWARD: u8 = 1;

pub enum Process {
    Owner(TxnId),
    Store(Box<Store>),
}

pub struct Store {
    machine: Machine,
    waiting: Vec<Invoke>,
}

impl Process {
    /// The first few on a host are its stores.
    pub fn new(index: usize) -> Self {
        STORES.get(index).map_or(Self::Owner(TxnId::default()), |&(name, durability)| {
            let machine = Machine::new(name, durability);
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
            Self::Owner(txn) => Some(own(rng, txn, notice).into_iter().collect()),
            Self::Store(store) => store.hear(rng, now, notice),
        }
    }

    /// What it has to say unasked. An owner begins its next transaction.
    pub fn tick(&mut self, now: Duration, may_begin: bool) -> Vec<Request> {
        match self {
            Self::Owner(txn) if may_begin && *txn == TxnId::default() => {
                txn.birth = HOSTS;
                vec![Begin { tag: 1, timeout_ms: 500, age: None }.into()]
            }
            Self::Owner(_) => Vec::new(),
            Self::Store(store) => std::iter::from_fn(|| store.machine.poll_request(now)).collect(),
        }
    }
}

fn call(rng: &mut SmallRng, tag: u64, txn: TxnId, within: Option<u64>) -> Request {
    let mut payload = vec![7; rng.random_range(2..200)];
    (payload[0], payload[1]) = (rng.random_range(0..6), rng.random_range(0..2));
    let (host, service) = (rng.random_range(0..HOSTS), STORES[rng.random_range(0..3) / 2].0.into());
    Call { tag, txn, host, service, payload: payload.into(), within }.into()
}

fn own(rng: &mut SmallRng, current: &mut TxnId, notice: Notice) -> Option<Request> {
    match notice {
        Notice::Begun(begun) => *current = begun.txn,
        Notice::Finished(_) | Notice::Refused(_) => *current = TxnId::default(),
        _ => {}
    }
    let (tag, txn) = (1, *current);
    if txn.term == 0 {
        return None;
    }
    Some(match rng.random_range(0..24) {
        0 => Cancel { txn: std::mem::take(current) }.into(),
        1 => AskOutcome { tag, txn: TxnId { birth: rng.random_range(0..HOSTS), ..txn } }.into(),
        2 => AskStatus { tag }.into(),
        3 => {
            let (busiest_locks, deadlocks, streams) = (rng.random(), true, true);
            let about = vec![txn];
            let question = Question {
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
        _ => call(rng, tag, txn, None),
    })
}

impl Store {
    fn hear(&mut self, rng: &mut SmallRng, now: Duration, notice: Notice) -> Option<Vec<Request>> {
        let mut requests = Vec::new();
        match &notice {
            Notice::Welcome(_) => {}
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
            let (Hurdle::Lock(txn, _) | Hurdle::Log(txn)) = hurdle;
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
        Some(Reply { call: invoke.call, result: answer.into(), ..Reply::default() }.into())
    }
}
