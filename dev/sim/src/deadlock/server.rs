//! A simulated server: the real lock table, and a pool that reports its waits as any server may.

use std::{collections::VecDeque, time::Duration};

use amalgam::locks::{Acquired, Blockers, LockTable, Mode, OwnWaits, Reporter, Ticket, WaitId};
use amalgam_wire::{
    TxnId,
    deadlock::{FromDetector, ToDetector},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::script::Want;

const POOL_KEY: Bytes = Bytes::from_static(b"pool");
const POOL_SLOTS: usize = 2;

/// Names a call.
pub(super) type CallId = u64;

#[derive(Default)]
pub(super) struct Server {
    table: LockTable,
    tickets: FxHashMap<TxnId, Vec<(Ticket, CallId)>>,
    own: OwnWaits,
    pool_holders: Vec<TxnId>,
    pool_queue: VecDeque<(TxnId, CallId, WaitId)>,
    granted: VecDeque<CallId>,
}

impl Server {
    pub fn invoke(&mut self, now: Duration, call: CallId, txn: TxnId, age: u64, want: Want) {
        match want {
            Want::Lock(key, mode) => self.lock(now, call, txn, age, key, mode),
            Want::Slot if self.pool_holders.len() < POOL_SLOTS => {
                self.pool_holders.push(txn);
                self.granted.push_back(call);
            }
            Want::Slot => {
                let holders = Blockers::Any(self.pool_holders.clone());
                let wait = self.own.begin(now, txn, age, POOL_KEY, holders);
                self.pool_queue.push_back((txn, call, wait));
            }
        }
    }

    fn lock(&mut self, now: Duration, call: CallId, txn: TxnId, age: u64, key: u64, mode: Mode) {
        match self.table.acquire(now, txn, age, Bytes::copy_from_slice(&key.to_be_bytes()), mode) {
            Acquired::Granted => self.granted.push_back(call),
            Acquired::Waiting(ticket) => self.tickets.entry(txn).or_default().push((ticket, call)),
        }
    }

    /// The call stops waiting for its lock, and returns without it.
    pub fn give_up(&mut self, txn: TxnId, call: CallId) {
        let Some(tickets) = self.tickets.get_mut(&txn) else { return };
        for (ticket, _) in tickets.extract_if(.., |waiting| waiting.1 == call) {
            self.table.cancel(txn, ticket);
            self.granted.push_back(call);
        }
    }

    pub fn release(&mut self, txn: TxnId) {
        self.table.release(txn);
        self.tickets.remove(&txn);
        for &(_, _, wait) in self.pool_queue.iter().filter(|waiting| waiting.0 == txn) {
            self.own.end(wait);
        }
        self.pool_queue.retain(|waiting| waiting.0 != txn);
        self.pool_holders.retain(|&holder| holder != txn);
        while self.pool_holders.len() < POOL_SLOTS
            && let Some((next, call, wait)) = self.pool_queue.pop_front()
        {
            self.own.end(wait);
            self.pool_holders.push(next);
            self.granted.push_back(call);
        }
        for &(_, _, wait) in &self.pool_queue {
            self.own.update(wait, Blockers::Any(self.pool_holders.clone()));
        }
    }

    /// The next call that may return.
    pub fn poll_granted(&mut self) -> Option<CallId> {
        while let Some(grant) = self.table.poll_grant() {
            let tickets = self.tickets.entry(grant.txn).or_default();
            let calls = tickets.extract_if(.., |waiting| waiting.0 == grant.ticket);
            self.granted.extend(calls.map(|(_, call)| call));
        }
        self.granted.pop_front()
    }

    /// What the transaction truly waits for here.
    pub fn waits_of(&self, txn: TxnId) -> impl Iterator<Item = (Bytes, Blockers)> {
        let locks = self.table.waits_of(txn).map(|wait| (wait.key, Blockers::All(wait.blockers)));
        let slots = self.pool_queue.iter().filter(move |waiting| waiting.0 == txn);
        locks.chain(slots.map(|_| (POOL_KEY, Blockers::Any(self.pool_holders.clone()))))
    }
}

impl Reporter for Server {
    fn handle_detector(&mut self, notice: &FromDetector) {
        self.table.handle_detector(notice);
        self.own.handle_detector(notice);
    }

    fn poll_detector(&mut self, now: Duration) -> Option<ToDetector> {
        self.table.poll_detector(now).or_else(|| self.own.poll_detector(now))
    }

    fn wake_at(&self) -> Option<Duration> {
        self.table.wake_at().into_iter().chain(self.own.wake_at()).min()
    }
}
