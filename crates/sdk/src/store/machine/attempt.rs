//! What a handler may ask of the store, with the checks of its arguments. Every language's store uses this.

use std::{
    convert::Infallible,
    ops::{Bound, RangeBounds},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use amalgam_wire::{
    Abort, Reason, STORE_REQUEST_PREFIX, TxnId,
    store::{StoreReply, StoreRequest, store_request::Kind},
};
use bytes::Bytes;
use prost::Message;

use super::{
    Cursor, Hurdle, Machine, Operation, Page, Step,
    snapshots::{events_in_snapshot, write_in_snapshot},
};
use crate::{
    locks::{Keys, Mode},
    store::{
        Addition, CounterError, ENTRY_BYTES_MAX,
        counters::{COUNTER_BYTES_MAX, count_of},
        keys::RESERVED,
        requests::REPLY_PREFIX,
    },
};

/// Why an [`Attempt`] has no result. It has changed no value.
#[derive(Clone, Debug, PartialEq)]
pub enum Stop {
    /// Try again when [`Machine::poll_cleared`] gives this hurdle.
    Wait(Hurdle),
    /// The transaction cannot commit.
    Aborted(Abort),
    /// The request makes no sense. The transaction may go on.
    Rejected(String),
}

impl From<Step<Infallible>> for Stop {
    fn from(step: Step<Infallible>) -> Self {
        let Err(stop) = step.into_result();
        stop
    }
}

impl<T> Step<T> {
    fn into_result(self) -> Result<T, Stop> {
        match self {
            Self::Done(value) => Ok(value),
            Self::Wait(hurdle) => Err(Stop::Wait(hurdle)),
            Self::Aborted(abort) => Err(Stop::Aborted(abort)),
        }
    }
}

/// One try at an operation, which never waits. [`crate::store::Access`] says what each does.
pub struct Attempt<'a> {
    pub(super) machine: &'a mut Machine,
    pub(super) now: Duration,
    pub(super) txn: TxnId,
    pub(super) call: u64,
    pub(super) flow: u32,
    pub(super) has_changed: bool,
}

impl Machine {
    /// Begins a try for the handler of this transaction's call.
    pub fn attempt(&mut self, now: Duration, txn: TxnId, call: u64) -> Attempt<'_> {
        Attempt { machine: self, now, txn, call, flow: 0, has_changed: false }
    }
}

impl Attempt<'_> {
    /// The same for [another flow](crate::flows) of the handler than its first.
    pub fn in_flow(self, flow: u32) -> Self {
        Self { flow, ..self }
    }

    /// Whether it has changed a value, so that its call can no longer be rejected.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// Adds to a counter, unless the result would be out of bounds.
    pub fn add(
        &mut self,
        key: &Bytes,
        delta: i64,
        bounds: impl RangeBounds<i64>,
    ) -> Result<bool, Stop> {
        self.ensure_may_write()?;
        check_key(key)?;
        check_size("a key and its value", key.len() + COUNTER_BYTES_MAX, ENTRY_BYTES_MAX)?;
        let inclusive = |bound: Bound<&i64>, step, widest| match bound {
            Bound::Included(&bound) => Some(bound),
            Bound::Excluded(bound) => bound.checked_add(step),
            Bound::Unbounded => Some(widest),
        };
        let empty = || Stop::Rejected("the bounds of an add leave no number between them".into());
        let (floor, ceiling) = inclusive(bounds.start_bound(), 1, i64::MIN)
            .zip(inclusive(bounds.end_bound(), -1, i64::MAX))
            .filter(|(floor, ceiling)| floor <= ceiling)
            .ok_or_else(empty)?;
        let addition = Addition { delta, floor, ceiling };
        self.machine.await_turn(self.now, (self.txn, self.call), Keys::One(key), Mode::Add)?;
        let answer = self.machine.add(self.now, self.txn, key, addition).into_result()?;
        self.note_addition(key, (answer == Ok(true)).then_some(addition))?;
        answer.map_err(|error| misused("add to", key, error))
    }

    /// Reads a counter.
    pub fn count(&mut self, key: &Bytes) -> Result<i64, Stop> {
        let value = self.get(key, Mode::Shared)?;
        count_of(value.as_deref()).map_err(|error| misused("count", key, error))
    }

    /// Reads and locks the next page of a scan. It may be empty although the cursor is not finished.
    pub fn scan(&mut self, cursor: &mut Cursor) -> Result<Page, Stop> {
        self.machine.scan(self.now, self.txn, (self.call, self.flow), cursor)
    }

    /// Answers a [request for the store itself](crate::store::is_built_in). `time` is by the machine's clock.
    pub fn answer(&mut self, time: SystemTime, request: &[u8]) -> Result<Bytes, Stop> {
        let unix_ms = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let request =
            request.strip_prefix(STORE_REQUEST_PREFIX).and_then(|it| StoreRequest::decode(it).ok());
        let StoreRequest { kind, user } = request.unwrap_or_default();
        let reply = match kind
            .ok_or_else(|| Stop::Rejected("this store knows no such request".into()))?
        {
            Kind::FindResult(request) => self.find_result(unix_ms, &request, user)?,
            Kind::KeepResult(request) => {
                self.keep_result(unix_ms, &request, user).map(|()| StoreReply::default())?
            }
            Kind::DeleteExpired(_) => self.delete_expired(unix_ms)?,
            Kind::Pause(request) => self.pause(&request)?,
            Kind::Resume(request) => self.resume(&request)?,
            Kind::Read(request) => self.read_entries(request)?,
            Kind::Fetch(_) | Kind::Acknowledge(_) if self.machine.snapshots.is_one(self.txn) => {
                return Err(self.machine.part(self.txn).refuse(events_in_snapshot()));
            }
            Kind::Fetch(request) => self.fetch(&request)?,
            Kind::Acknowledge(request) => {
                self.acknowledge(&request).map(|()| StoreReply::default())?
            }
        };
        Ok([REPLY_PREFIX, &reply.encode_to_vec()].concat().into())
    }

    fn ensure_may_write(&mut self) -> Result<(), Stop> {
        match self.machine.parts.get_mut(&self.txn) {
            Some(part) if part.read_only_calls.contains(&self.call) => {
                let is_snapshot = self.machine.snapshots.is_one(self.txn);
                Err(part.refuse(if is_snapshot {
                    write_in_snapshot()
                } else {
                    crate::write_by_reader()
                }))
            }
            _ => Ok(()),
        }
    }

    /// The last chance to wait, before the calls of [`Self::set_reserved`] that make up one change.
    pub(super) fn prepare_to_write(&mut self) -> Result<(), Stop> {
        self.ensure_may_write()?;
        self.machine.admit(self.txn, true)?;
        Ok(self.machine.wait_for_log(self.txn)?)
    }

    /// Writes a reserved key that nobody else can have locked: it is new, or another key's lock covers it.
    /// If somebody has after all, the transaction aborts.
    pub(super) fn set_reserved(&mut self, key: Bytes, value: Option<Bytes>) -> Result<(), Stop> {
        if !self.machine.locks.try_acquire(self.txn, key.clone(), Mode::Exclusive) {
            let why = format!("another transaction has the store's own key {}", key.escape_ascii());
            return Err(self.machine.part(self.txn).refuse(Abort::new(Reason::Conflict, why)));
        }
        self.machine.note_write(self.txn, &key, value);
        self.has_changed = true;
        Ok(())
    }

    pub(super) fn execute(&mut self, operation: Operation) -> Result<Option<Bytes>, Stop> {
        self.machine.execute(self.now, self.txn, &operation).into_result()
    }
}

pub(super) fn check_key(key: &[u8]) -> Result<(), Stop> {
    if key.starts_with(RESERVED) {
        let prefix = RESERVED.escape_ascii();
        return Err(Stop::Rejected(format!("keys that begin with {prefix} are the store's own")));
    }
    Ok(())
}

pub(super) fn check_size(what: &str, bytes: usize, most: usize) -> Result<(), Stop> {
    if bytes > most {
        return Err(Stop::Rejected(format!(
            "{bytes} bytes are over the limit of {most} for {what}"
        )));
    }
    Ok(())
}

fn misused(verb: &str, key: &[u8], error: CounterError) -> Stop {
    Stop::Rejected(format!("cannot {verb} {:.100}: {error}", String::from_utf8_lossy(key)))
}
