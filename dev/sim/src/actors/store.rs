//! The SDK's store, with its lock table and its recovery, watched by the truth.

use std::time::{Duration, UNIX_EPOCH};

use amalgam::{
    locks::Mode,
    server::Offer,
    store::{Durability, Hurdle, Machine, Operation, Step, Stop},
};
use amalgam_wire::{
    Abort, HostId, Marks, Reason, TxnId,
    local::{Invoke, Notice, Reply, Request},
};
use bytes::Bytes;

use super::{
    Context, Job, Service,
    script::{decode, encode},
};
use crate::truth::{AccessId, Cell, Currency, Generation, StoreId, require};

/// A store for the life of one connection.
pub struct Store {
    id: StoreId,
    machine: Machine,
    is_plain: bool,
    /// As of when it attached.
    generation: Generation,
    /// When its driver will next look for waits to report.
    alarm: Duration,
    had_waits: bool,
    /// The transactions whose calls have come with that mark.
    wary: std::collections::BTreeSet<TxnId>,
}

/// Why an access is not done.
pub enum Setback {
    Wait(Hurdle),
    Aborted(Abort),
}

impl Store {
    pub fn open(service: Service, earlier: Option<Machine>, cx: &mut Context) -> Self {
        let (durability, life) = match service {
            Service::Names => (Durability::Volatile, cx.dice.any()),
            _ => (Durability::Recoverable, 0),
        };
        let host = if service == Service::Roaming { HostId::MAX } else { cx.host };
        let (id, alarm) = (StoreId { host, service, life }, Duration::ZERO);
        let is_plain = cx.dice.chance(cx.workload.plain);
        let options = match cx.workload.has_early_locks {
            _ if is_plain => durability.with_two_phase_commit(),
            true if service != Service::Bills => durability.with_early_locks(),
            _ => durability.into(),
        };
        let mut machine = Machine::new(service.name(), options);
        if let Some(bytes) = cx.workload.bookmark_bytes {
            machine = machine.with_bookmark_interval(bytes);
        }
        if let Some(mut earlier) = earlier {
            machine = machine.following(&mut earlier);
        }
        let is_plain = is_plain || !cx.coordinator_log;
        Self {
            id,
            machine,
            is_plain,
            generation: (0, 0),
            alarm,
            had_waits: false,
            wary: Default::default(),
        }
    }

    pub fn handle(&mut self, notice: &Notice, cx: &mut Context) {
        if let Notice::Attached(_) = notice {
            let number = if self.id.service == Service::Roaming { cx.copy.number } else { 0 };
            self.generation = (number, cx.copy.term);
            let is_unnamed_standby = self.id.service == Service::Roaming
                && number == 0
                && cx.workload.roaming_from != Some(cx.host);
            if !is_unnamed_standby {
                cx.truth.attach(self.id, self.generation);
            }
        }
        if let Notice::Invoke(invoke) = notice
            && Marks::from(invoke.marks).contains(Marks::WARY)
        {
            self.wary.insert(invoke.txn);
        }
        if let Err(error) = self.machine.handle_notice(notice) {
            require!(cx.truth, false, Durability, "{:?} gave up: {error}", self.id);
        }
    }

    /// Reads the job's cell, and replaces it if the job writes. After a wait, call it again.
    pub fn access(
        &mut self,
        txn: TxnId,
        job: &Job,
        is_last_call: bool,
        cx: &mut Context,
    ) -> Result<AccessId, Setback> {
        let key = Bytes::from(vec![job.key]);
        let mode = if job.write_bytes.is_some() { Mode::Exclusive } else { Mode::Shared };
        let value = self.execute(txn, Operation::Read(key.clone(), mode), cx)?;
        let saw = value.and_then(|value| decode(&value).next());
        let cell = Cell { store: self.id, key: job.key };
        // With the coordinator log a store outlives its host's copy, until that is fenced.
        let copy = match cx.displaced {
            false if cx.is_reverted => Currency::Reverted,
            false if cx.truth.has_successor(self.id, (self.generation.0, u64::MAX)) => {
                Currency::Superseded
            }
            false => Currency::Current,
            true if self.is_plain || cx.truth.has_successor(self.id, self.generation) => {
                Currency::Superseded
            }
            true => Currency::Displaced,
        };
        let id = cx.truth.access(txn, cell, saw, job.write_bytes.is_some(), copy, is_last_call);
        if let Some(bytes) = job.write_bytes {
            let value = encode(&vec![id; bytes.div_ceil(4) as usize]);
            self.execute(txn, Operation::Write(key, Some(value)), cx)?;
        }
        Ok(id)
    }

    fn execute(
        &mut self,
        txn: TxnId,
        operation: Operation,
        cx: &Context,
    ) -> Result<Option<Bytes>, Setback> {
        match self.machine.execute(clock(cx), txn, &operation) {
            Step::Done(value) => Ok(value),
            Step::Wait(hurdle) => Err(Setback::Wait(hurdle)),
            Step::Aborted(abort) => {
                if abort.reason() == Reason::Overload {
                    let (key, mode) = match &operation {
                        Operation::Read(key, mode) => (key, *mode),
                        Operation::Write(key, _) => (key, Mode::Exclusive),
                    };
                    let is_wary = self.wary.contains(&txn) && self.is_held_against(txn, key, mode);
                    cx.truth.turn_away(
                        txn,
                        cx.process,
                        key,
                        &self.machine.locks().waits(),
                        is_wary,
                    );
                }
                Err(Setback::Aborted(abort))
            }
        }
    }

    /// Whether another transaction holds the lock, in a mode that this one cannot share.
    fn is_held_against(&self, txn: TxnId, key: &[u8], mode: Mode) -> bool {
        let others = self.machine.transactions().filter(|&it| it != txn);
        let mut held = others.filter_map(|it| self.machine.locks().held_by(it, key));
        held.any(|held| held != mode || mode == Mode::Exclusive)
    }

    pub fn answer(&mut self, invoke: &Invoke, cx: &Context) -> Result<Bytes, Stop> {
        self.machine.attempt(clock(cx), invoke.txn, invoke.call).answer(UNIX_EPOCH, &invoke.payload)
    }

    pub fn offer(&mut self, txn: TxnId) -> Option<Offer> {
        self.machine.offer(txn)
    }

    pub fn pass_on(&mut self, txn: TxnId, reply: &mut Reply) {
        let answer = reply.result.answer.as_ref().expect("every call is answered");
        reply.taken = self.machine.pass_on(txn, reply.call, answer);
    }

    pub fn poll_cleared(&mut self) -> Option<Hurdle> {
        self.machine.poll_cleared()
    }

    pub fn poll_request(&mut self, cx: &Context) -> Option<Request> {
        self.machine.poll_request(clock(cx))
    }

    /// Ends a step of the server. Says how soon it must take another, if that is news.
    pub fn settle(&mut self, cx: &mut Context) -> Option<Duration> {
        let waits = self.machine.locks().waits();
        if std::mem::replace(&mut self.had_waits, !waits.is_empty()) || !waits.is_empty() {
            cx.truth.set_waits(cx.process, cx.host, self.id.service.name(), waits);
        }
        self.alarm = self.machine.wake_at().filter(|&at| at != self.alarm)?;
        Some(self.alarm.saturating_sub(clock(cx)))
    }

    pub fn close(self, cx: &mut Context) -> Machine {
        cx.truth.set_waits(cx.process, cx.host, self.id.service.name(), Vec::new());
        self.machine
    }

    pub fn is_idle(&self) -> bool {
        self.machine.locks().is_empty() && self.machine.transactions().next().is_none()
    }
}

fn clock(cx: &Context) -> Duration {
    Duration::from_micros(cx.now.0)
}
