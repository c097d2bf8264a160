//! Owners and their transactions, reduced to when each lock is asked for and let go.

use std::ops::Range;

use amalgam::locks::{Acquired, Mode};
use amalgam_core::{SessionId, deadlock};
use amalgam_lab::trace::{self, Op, Transaction};
use amalgam_wire::{HostId, Reason, TxnId};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{
    SECOND_US,
    world::{Event, World},
};

/// How long a silent host is waited for: by one transaction, and at all.
const HASTE_US: u64 = 60_000;
const SILENCE_US: u64 = 250_000;
const WARY_US: u64 = 250_000;
const BACKOFF_US: Range<u64> = 8_000..400_000;

pub enum Step {
    Begin(Box<Transaction>, u32),
    /// With the index of the call.
    Invoke(TxnId, usize),
    Return(TxnId, usize),
    Committed(TxnId),
    Abort(TxnId, Reason),
    Release(TxnId, u16, Option<Reason>),
}

pub type Attempts = FxHashMap<TxnId, Attempt>;

pub struct Attempt {
    plan: Box<Transaction>,
    tries: u32,
    stages_begun: usize,
    calls: Vec<Call>,
}

struct Call {
    op: Op,
    from: u16,
    within: Option<usize>,
    is_out: bool,
}

/// What one host's detector sees of the attempts.
pub struct View<'a> {
    pub host: u16,
    pub attempts: &'a Attempts,
}

impl deadlock::Transactions for View<'_> {
    fn is_active(&self, txn: TxnId) -> bool {
        let is_working = |attempt: &Attempt| attempt.stages_begun <= attempt.plan.steps.len();
        txn.birth == HostId::from(self.host) && self.attempts.get(&txn).is_some_and(is_working)
    }

    fn is_ending(&self, txn: TxnId) -> bool {
        self.attempts.get(&txn).is_none_or(|it| it.stages_begun > it.plan.steps.len())
    }

    fn age(&self, txn: TxnId) -> Option<u64> {
        Some(self.attempts.get(&txn)?.plan.at_us)
    }

    fn callees(&self, txn: TxnId) -> Vec<HostId> {
        let calls = self.attempts.get(&txn).into_iter().flat_map(|attempt| &attempt.calls);
        let out = calls.filter(|call| call.is_out && call.from == self.host);
        out.filter(|call| call.op.host != self.host).map(|call| call.op.host.into()).collect()
    }

    fn has_joined(&self, _: TxnId, _: SessionId) -> bool {
        true
    }

    fn server_name(&self, _: SessionId) -> Option<&str> {
        Some("")
    }
}

fn ops_of(step: &trace::Step) -> Vec<Op> {
    match step {
        trace::Step::Op(op) => vec![op.clone()],
        trace::Step::All(steps) => steps.iter().flat_map(ops_of).collect(),
        trace::Step::Sleep { .. } => Vec::new(),
    }
}

impl World {
    pub fn submit(&mut self, plan: Transaction) {
        self.seconds[(plan.at_us / SECOND_US) as usize].due += 1;
        self.schedule(plan.at_us, plan.from, Event::Step(Step::Begin(plan.into(), 0)));
    }

    pub fn take(&mut self, host: u16, step: Step) {
        match step {
            Step::Begin(plan, tries) => {
                let txn = TxnId { birth: host.into(), term: tries.into(), sequence: plan.id };
                self.attempts.insert(txn, Attempt { plan, tries, stages_begun: 0, calls: vec![] });
                self.proceed(txn);
            }
            Step::Invoke(txn, call) => self.invoke(txn, call),
            Step::Return(txn, call) => self.returned(txn, call),
            Step::Committed(txn) => {
                let Some(Attempt { plan, .. }) = self.end(txn, None) else { return };
                let second = &mut self.seconds[(plan.at_us / SECOND_US) as usize];
                second.latencies_us.push(self.now - plan.at_us);
            }
            Step::Abort(txn, reason) => self.abort(txn, reason),
            Step::Release(txn, service, reason) => {
                if matches!(reason, Some(Reason::Failure | Reason::Overload)) {
                    self.wary_until[host as usize] = self.now + WARY_US;
                }
                self.serve(host, service, |table, _| table.release(txn));
            }
        }
    }

    /// A paused host does not take this step. Callers give up soon, and its own transactions end
    /// once its guardians have taken over.
    pub fn miss(&mut self, step: &Step, pause: &Range<u64>) {
        let down_at = self.now.max(pause.start + SILENCE_US);
        let (txn, at) = match *step {
            Step::Invoke(txn, _) => (txn, down_at.min(self.now + HASTE_US)),
            Step::Return(txn, _) | Step::Committed(txn) => (txn, down_at),
            _ => return,
        };
        let calls = self.attempts.get(&txn).into_iter().flat_map(|attempt| &attempt.calls);
        let mut hosts = calls.flat_map(|call| [call.from, call.op.host]);
        if let Some(witness) = hosts.find(|&host| self.pause_of(host).is_none()) {
            self.schedule(at, witness, Event::Step(Step::Abort(txn, Reason::Failure)));
        }
    }

    pub fn granted(&mut self, txn: TxnId, host: u16, service: u16) {
        let Some(Attempt { calls, .. }) = self.attempts.get(&txn) else { return };
        let is_it = |call: &Call| (call.op.host, call.op.service) == (host, service);
        let index = calls.iter().position(is_it).expect("it asked");
        match calls[index].op.then.iter().flat_map(ops_of).next() {
            Some(nested) => self.call(txn, host, nested, Some(index)),
            None => self.send(host, calls[index].from, Event::Step(Step::Return(txn, index))),
        }
    }

    pub fn abort(&mut self, txn: TxnId, reason: Reason) {
        let Some(Attempt { plan, tries, .. }) = self.end(txn, Some(reason)) else { return };
        self.seconds[(plan.at_us / SECOND_US) as usize].aborts.push(reason);
        let backoff_us = self.draw_us(BACKOFF_US.end.min(BACKOFF_US.start << tries.min(16)));
        let at = self.now + if reason == Reason::Deadlock { 0 } else { backoff_us };
        if tries < plan.retries {
            self.schedule(at, plan.from, Event::Step(Step::Begin(plan, tries + 1)));
        }
    }

    fn proceed(&mut self, txn: TxnId) {
        let Some(attempt) = self.attempts.get_mut(&txn) else { return };
        let (birth, stage) = (attempt.plan.from, attempt.plan.steps.get(attempt.stages_begun));
        attempt.stages_begun += 1;
        if let Some(ops) = stage.map(ops_of) {
            return ops.into_iter().for_each(|op| self.call(txn, birth, op, None));
        }
        // A participant that is paused now does not vote. Readers let go as they do.
        let mut hosts = self.attempts[&txn].calls.iter().map(|call| call.op.host);
        if let Some(pause) = hosts.find_map(|host| self.pause_of(host)) {
            return self.miss(&Step::Invoke(txn, 0), &pause);
        }
        let reads = self.attempts[&txn].calls.iter().filter(|call| call.op.delta.is_none());
        for (host, service) in reads.map(|it| (it.op.host, it.op.service)).collect::<Vec<_>>() {
            self.send(birth, host, Event::Step(Step::Release(txn, service, None)));
        }
        let at = self.now + self.draw_us(self.commit_us);
        self.schedule(at, birth, Event::Step(Step::Committed(txn)));
    }

    fn call(&mut self, txn: TxnId, from: u16, op: Op, within: Option<usize>) {
        let Some(Attempt { calls, .. }) = self.attempts.get_mut(&txn) else { return };
        let (to, index) = (op.host, calls.len());
        calls.push(Call { op, from, within, is_out: true });
        self.send(from, to, Event::Step(Step::Invoke(txn, index)));
    }

    fn invoke(&mut self, txn: TxnId, index: usize) {
        let Some(Attempt { plan, calls, .. }) = self.attempts.get(&txn) else { return };
        let Op { host, service, ref key, delta, .. } = calls[index].op;
        let (key, age, birth) = (Bytes::copy_from_slice(key.as_bytes()), plan.at_us, plan.from);
        let mode = if delta.is_some() { Mode::Exclusive } else { Mode::Shared };
        let is_wary = self.now < self.wary_until[host as usize];
        let acquired = self.serve(host, service, |table, now| {
            let is_welcome = !table.turns_away(now, txn, &key, mode, is_wary);
            is_welcome.then(|| table.acquire(now, txn, age, key, mode))
        });
        match acquired {
            Some(Acquired::Granted) => self.granted(txn, host, service),
            Some(Acquired::Waiting(_)) => {}
            None => self.send(host, birth, Event::Step(Step::Abort(txn, Reason::Overload))),
        }
    }

    fn returned(&mut self, txn: TxnId, index: usize) {
        let Some(Attempt { calls, .. }) = self.attempts.get_mut(&txn) else { return };
        calls[index].is_out = false;
        if let Some(outer) = calls[index].within {
            let (from, to) = (calls[outer].op.host, calls[outer].from);
            self.send(from, to, Event::Step(Step::Return(txn, outer)));
        } else if calls.iter().all(|call| !call.is_out) {
            self.proceed(txn);
        }
    }

    fn end(&mut self, txn: TxnId, reason: Option<Reason>) -> Option<Attempt> {
        let attempt = self.attempts.remove(&txn)?;
        for Call { op, .. } in &attempt.calls {
            let release = Step::Release(txn, op.service, reason);
            self.send(attempt.plan.from, op.host, Event::Step(release));
        }
        Some(attempt)
    }
}
