//! A store, for the life of one connection.

use std::{
    ops::Bound::{Included, Unbounded},
    time::SystemTime,
};

use amalgam::{
    TxnId, Vote,
    server::Offer,
    store::{self, Attempt, Durability, KeyRange, Machine, Stop},
};
use amalgam_wire::{
    Answer, CallResult,
    frame::{FrameError, Framed},
    local::{End, Interrupt, Notice, Preview, Reply, Request, Scanned},
};
use bytes::BytesMut;
use prost::Message;
use pyo3::{
    prelude::*,
    types::{PyBytes, PyList},
};
use rustc_hash::FxHashMap;

use crate::{
    Disconnected, Hurdle, Id, Outbox, Polled, Unrecoverable, bytes_of, id_of, locks::mode_of,
    raise, records, txn_of,
};

/// A transaction, the number of its call, and that of the handler's flow.
type Call = (Id, u64, u32);
type PyData<'py> = Bound<'py, PyBytes>;

#[pyclass]
pub struct Store {
    machine: Machine,
    incoming: BytesMut,
    outbox: Outbox,
    /// How many calls of each transaction have no reply yet. Python hears of no other's end.
    unanswered: FxHashMap<TxnId, usize>,
    #[pyo3(get)]
    has_voted_volatile: bool,
}

#[pymethods]
impl Store {
    #[new]
    fn new(
        name: &str,
        recoverable: bool,
        coordinator_log: bool,
        host: u32,
        early_locks: bool,
    ) -> Self {
        let durability = if recoverable { Durability::Recoverable } else { Durability::Volatile };
        let options = match (coordinator_log, early_locks) {
            (false, _) => durability.with_two_phase_commit(),
            (true, false) => durability.into(),
            (true, true) => durability.with_early_locks(),
        };
        let (incoming, unanswered, has_voted_volatile) = Default::default();
        let (machine, outbox) =
            (Machine::new(name, options).with_random_event_ids().on_host(host), Outbox::new());
        Self { machine, incoming, outbox, unanswered, has_voted_volatile }
    }

    fn follow(&mut self, mut earlier: PyRefMut<Self>) {
        let own = std::mem::replace(&mut self.machine, Machine::new("", Durability::Volatile));
        self.machine = own.following(&mut earlier.machine);
    }

    fn is_serving(&self) -> bool {
        self.machine.is_serving()
    }

    fn feed<'py>(&mut self, py: Python<'py>, data: &[u8]) -> PyResult<Bound<'py, PyList>> {
        self.incoming.extend_from_slice(data);
        let events = PyList::empty(py);
        loop {
            match Notice::read(&mut self.incoming) {
                Ok(Some(notice)) => self.take(notice, &events)?,
                Ok(None) => return Ok(events),
                Err(FrameError::UnknownKind) => {}
                Err(error) => return Err(Disconnected::new_err(error.to_string())),
            }
        }
    }

    fn reply(&mut self, txn: Id, call: u64, result: &[u8]) {
        let (txn, result) =
            (txn_of(txn), CallResult::decode(result).expect("the package encoded it"));
        if let Some(calls @ 2..) = self.unanswered.remove(&txn) {
            self.unanswered.insert(txn, calls - 1);
        }
        self.machine.end_call(txn, call);
        let goes_on = !matches!(result.answer, Some(Answer::Aborted(_)));
        let offer = goes_on.then(|| self.machine.offer(txn)).flatten();
        self.has_voted_volatile |= offer.is_some_and(|it| it.vote == Vote::Volatile);
        let taken = result.answer.as_ref().and_then(|it| self.machine.pass_on(txn, call, it));
        // Its redo must go first.
        self.collect_requests();
        let live_bytes = Some(self.machine.live_bytes());
        self.outbox.send(Reply { live_bytes, taken, ..Offer::reply(call, result, offer) });
    }

    fn withdraw(&mut self, hurdle: &Hurdle) {
        self.machine.withdraw(hurdle.0);
    }

    fn poll<'py>(&mut self, py: Python<'py>) -> Polled<'py> {
        self.collect_requests();
        let cleared = std::iter::from_fn(|| self.machine.poll_cleared()).map(Hurdle).collect();
        self.outbox.take(py, cleared, self.machine.wake_at())
    }

    fn answer<'py>(&mut self, call: Call, request: &PyData<'py>) -> PyResult<PyData<'py>> {
        let reply = self.attempt(call, |it| it.answer(SystemTime::now(), request.as_bytes()))?;
        Ok(PyBytes::new(request.py(), &reply))
    }

    fn get<'py>(
        &mut self,
        call: Call,
        key: &Bound<'py, PyAny>,
        exclusive: bool,
    ) -> PyResult<Option<PyData<'py>>> {
        let (py, key) = (key.py(), bytes_of(key)?);
        let value = self.attempt(call, |it| it.get(&key, mode_of(exclusive)))?;
        Ok(value.map(|value| PyBytes::new(py, &value)))
    }

    fn get_slice<'py>(
        &mut self,
        call: Call,
        key: &Bound<'py, PyAny>,
        offset: usize,
        length: usize,
    ) -> PyResult<Option<PyData<'py>>> {
        let (py, key) = (key.py(), bytes_of(key)?);
        let value = self.attempt(call, |it| it.get_slice(&key, offset, length))?;
        Ok(value.map(|value| PyBytes::new(py, &value)))
    }

    fn size(&mut self, call: Call, key: &Bound<PyAny>) -> PyResult<Option<usize>> {
        let key = bytes_of(key)?;
        self.attempt(call, |it| it.size(&key))
    }

    fn put(&mut self, call: Call, key: &Bound<PyAny>, value: &Bound<PyAny>) -> PyResult<bool> {
        let (key, value) = (bytes_of(key)?, bytes_of(value)?);
        self.write(call, |it| it.put(&key, Some(&value)))
    }

    fn delete(&mut self, call: Call, key: &Bound<PyAny>) -> PyResult<bool> {
        let key = bytes_of(key)?;
        self.write(call, |it| it.put(&key, None))
    }

    fn append(&mut self, call: Call, key: &Bound<PyAny>, data: &Bound<PyAny>) -> PyResult<bool> {
        let (key, data) = (bytes_of(key)?, bytes_of(data)?);
        self.write(call, |it| it.append(&key, &data))
    }

    fn publish(&mut self, call: Call, topic: &str, event: &Bound<PyAny>) -> PyResult<bool> {
        let event = bytes_of(event)?;
        self.write(call, |it| it.publish(topic, &event))
    }

    fn keep_pace(&mut self, call: Call) -> PyResult<()> {
        self.attempt(call, |it| it.keep_pace())
    }

    fn add(
        &mut self,
        call: Call,
        key: &Bound<PyAny>,
        delta: i64,
        floor: Option<i64>,
        ceiling: Option<i64>,
    ) -> PyResult<bool> {
        let key = bytes_of(key)?;
        let bounds = (floor.map_or(Unbounded, Included), ceiling.map_or(Unbounded, Included));
        self.attempt(call, |it| it.add(&key, delta, bounds))
    }

    fn count(&mut self, call: Call, key: &Bound<PyAny>) -> PyResult<i64> {
        let key = bytes_of(key)?;
        self.attempt(call, |it| it.count(&key))
    }

    fn scan<'py>(
        &mut self,
        call: Call,
        mut cursor: PyRefMut<'py, Cursor>,
    ) -> PyResult<Vec<(PyData<'py>, PyData<'py>)>> {
        let (py, page) = (cursor.py(), self.attempt(call, |it| it.scan(&mut cursor.0))?);
        Ok(page.map(|(key, value)| (PyBytes::new(py, &key), PyBytes::new(py, &value))).collect())
    }
}

impl Store {
    fn attempt<T>(
        &mut self,
        call: Call,
        step: impl FnOnce(&mut Attempt) -> Result<T, Stop>,
    ) -> PyResult<T> {
        let attempt = self.machine.attempt(self.outbox.now(), txn_of(call.0), call.1);
        step(&mut attempt.in_flow(call.2)).map_err(raise)
    }

    /// Returns whether the log has kept pace.
    fn write(
        &mut self,
        call: Call,
        step: impl FnOnce(&mut Attempt) -> Result<(), Stop>,
    ) -> PyResult<bool> {
        self.attempt(call, |it| step(it).map(|()| it.keep_pace().is_ok()))
    }

    fn take(&mut self, mut notice: Notice, events: &Bound<PyList>) -> PyResult<()> {
        if let Notice::Scanned(Scanned { records, .. }) | Notice::Preview(Preview { records, .. }) =
            &mut notice
        {
            for record in records.iter_mut().filter(|record| !record.aborted) {
                let foreign = || format!("record {} is not a Python store's", record.lsn);
                record.data =
                    records::open(&record.data).ok_or_else(|| Unrecoverable::new_err(foreign()))?;
            }
        }
        let is_answer_for_python = match &notice {
            Notice::Attached(_) | Notice::Scanned(_) | Notice::Forced(_) => false,
            Notice::Refused(_) => true,
            other => other.tag().is_some(),
        };
        if !is_answer_for_python || matches!(notice, Notice::Invoke(_)) {
            self.machine.handle_notice(&notice).map_err(|error| match error {
                amalgam::Error::Unrecoverable(why) => Unrecoverable::new_err(why),
                other => Disconnected::new_err(other.to_string()),
            })?;
        }
        if let Notice::Invoke(invoke) = &notice {
            *self.unanswered.entry(invoke.txn).or_default() += 1;
        }
        match notice {
            _ if is_answer_for_python => {
                let mut frame = BytesMut::new();
                notice.write(&mut frame).expect("it came in a frame");
                events.append(PyBytes::new(events.py(), &frame))
            }
            Notice::Invoke(it) => {
                let payload = PyBytes::new(events.py(), &it.payload);
                let (txn, parent) = (id_of(it.txn), it.traceparent.as_deref());
                let [owner, caller] = [&it.owner, &it.caller].map(|it| {
                    it.as_deref().map(|it| (&it.user, it.uid, it.host, it.server.as_deref()))
                });
                events.append((
                    txn,
                    it.age,
                    it.call,
                    it.late,
                    it.marks(),
                    it.timeout_ms(),
                    payload,
                    (parent, (owner, caller, it.is_read_only())),
                    it.callers.len(),
                ))
            }
            Notice::End(End { txn, .. }) | Notice::Interrupt(Interrupt { txn })
                if self.unanswered.contains_key(&txn) =>
            {
                events.append((id_of(txn),))
            }
            _ => Ok(()),
        }
    }

    fn collect_requests(&mut self) {
        let now = self.outbox.now();
        while let Some(mut request) = self.machine.poll_request(now) {
            match &mut request {
                Request::Write(write) => write.data = records::seal(&write.data),
                Request::Ballot(ballot) => {
                    self.has_voted_volatile |= ballot.vote() == Vote::Volatile
                }
                _ => {}
            }
            self.outbox.send(request);
        }
    }
}

#[pyclass]
pub struct Cursor(store::Cursor);

#[pymethods]
impl Cursor {
    #[new]
    fn new(
        prefix: &Bound<PyAny>,
        start: &Bound<PyAny>,
        end: Option<&Bound<PyAny>>,
    ) -> PyResult<Self> {
        let range = KeyRange { start: bytes_of(start)?, end: end.map(bytes_of).transpose()? };
        Ok(Self(store::Cursor::new(range.with_prefix(&bytes_of(prefix)?))))
    }

    fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    fn is_long(&self) -> bool {
        self.0.is_long()
    }
}
