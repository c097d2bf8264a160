//! The lock table of a server that keeps its own state.

use amalgam::{
    TxnId,
    flows::{KeyRule, Origin, User, WholeServer},
    locks::{self, Acquired, CallOrder, Mode, Rank, Reporter, Turn},
    store,
};
use amalgam_wire::deadlock::FromDetector;
use prost::Message;
use pyo3::prelude::*;
use rustc_hash::FxHashMap;

use crate::{Hurdle, Id, Outbox, Overload, Polled, bytes_of, raise, txn_of};

#[pyclass]
pub struct LockTable {
    table: locks::LockTable,
    order: CallOrder,
    host: u32,
    /// Of the calls that are running.
    origins: FxHashMap<u64, Origin>,
    flows: FxHashMap<TxnId, KeyRule>,
    whole: WholeServer,
    outbox: Outbox,
}

#[pymethods]
impl LockTable {
    #[new]
    fn new(host: u32) -> Self {
        let (order, origins, flows, whole) = Default::default();
        Self {
            table: locks::LockTable::new(),
            order,
            host,
            origins,
            flows,
            whole,
            outbox: Outbox::new(),
        }
    }

    fn holds(&self, txn: Id, key: &Bound<PyAny>, exclusive: bool) -> PyResult<bool> {
        Ok(self.table.holds(txn_of(txn), &bytes_of(key)?, mode_of(exclusive)))
    }

    fn acquire(
        &mut self,
        txn: Id,
        age: u64,
        marks: u32,
        key: &Bound<PyAny>,
        exclusive: bool,
    ) -> PyResult<Option<Hurdle>> {
        let (txn, key, mode) = (txn_of(txn), bytes_of(key)?, mode_of(exclusive));
        let (now, rank) = (self.outbox.now(), Rank { age, marks: Some(marks).into() });
        if let Some(abort) = self.table.refusal(now, txn, rank, &key, mode) {
            return Err(Overload::new_err(abort.detail));
        }
        Ok(match self.table.acquire(now, txn, rank, key, mode) {
            Acquired::Granted => None,
            Acquired::Waiting(ticket) => Some(Hurdle(store::Hurdle::Lock(txn, ticket))),
        })
    }

    fn begin_call(
        &mut self,
        txn: Id,
        call: u64,
        parent: Option<u64>,
        timeout_ms: Option<u32>,
        callers: Vec<u64>,
        tasks: Vec<u64>,
    ) {
        self.origins.insert(call, Origin::new(self.host, call, &callers, &tasks));
        self.order.begin(txn_of(txn), call, parent, timeout_ms);
    }

    fn end_call(&mut self, txn: Id, call: u64) {
        self.origins.remove(&call);
        self.order.end(txn_of(txn), call);
        self.leave_server(txn, call);
    }

    fn claim_server(&mut self, txn: Id, call: u64, parent: Option<u64>, timeout_ms: Option<u32>) {
        let origin = self.origins.get(&call).cloned().unwrap_or_default();
        self.whole.begin((txn_of(txn), call), origin, parent, timeout_ms);
    }

    fn await_server(&mut self, txn: Id, call: u64) -> PyResult<Option<Hurdle>> {
        let turn = self.whole.take_turn(self.outbox.now(), (txn_of(txn), call));
        let turn = turn.map_err(|abort| raise(store::Stop::Aborted(abort)))?;
        Ok((turn == Turn::Later).then_some(Hurdle(store::Hurdle::Call(txn_of(txn), call))))
    }

    fn note_return(&mut self, txn: Id, call: u64) -> PyResult<()> {
        self.whole.note_return((txn_of(txn), call)).map_err(|it| raise(store::Stop::Aborted(it)))
    }

    fn leave_server(&mut self, txn: Id, call: u64) {
        self.whole.leave((txn_of(txn), call));
    }

    fn take_turn(
        &mut self,
        txn: Id,
        call: u64,
        flow: u32,
        key: &Bound<PyAny>,
        exclusive: bool,
    ) -> PyResult<Option<Hurdle>> {
        let (txn, key) = (txn_of(txn), bytes_of(key)?);
        let turn = self.order.lock(self.outbox.now(), (txn, call), &key, mode_of(exclusive));
        let turn = turn.map_err(|abort| raise(store::Stop::Aborted(abort)))?;
        if turn == Turn::Now {
            let user = User { origin: self.origins.get(&call).cloned().unwrap_or_default(), flow };
            let flows = self.flows.entry(txn).or_default();
            // What is done under an exclusive lock cannot be seen, so it may be an overwrite.
            let checked = if exclusive { flows.check_overwrite(&user, &key) } else { Ok(()) };
            let noted = checked.and_then(|()| flows.note(&user, &key, mode_of(exclusive)));
            noted.map_err(|abort| raise(store::Stop::Aborted(abort)))?;
        }
        Ok((turn == Turn::Later).then_some(Hurdle(store::Hurdle::Call(txn, call))))
    }

    fn restore(&mut self, txn: Id, key: &Bound<PyAny>) -> PyResult<bool> {
        Ok(self.table.try_acquire(txn_of(txn), bytes_of(key)?, Mode::Exclusive))
    }

    fn count(&self, txn: Id) -> usize {
        let txn = txn_of(txn);
        let awaited =
            self.table.waits_of(txn).filter(|it| self.table.held_by(txn, &it.key).is_none());
        self.table.held(txn) + awaited.count()
    }

    fn release(&mut self, txn: Id) {
        self.flows.remove(&txn_of(txn));
        self.whole.end(txn_of(txn), None);
        self.table.release(txn_of(txn));
    }

    fn bequeath(&mut self, txn: Id, heir: Id) {
        if let Some(flows) = self.flows.remove(&txn_of(txn)) {
            self.flows.insert(txn_of(heir), flows);
        }
        self.whole.end(txn_of(txn), Some(txn_of(heir)));
        self.table.bequeath(txn_of(txn), txn_of(heir));
    }

    fn handle_detector(&mut self, notice: &[u8]) {
        self.table.handle_detector(&FromDetector::decode(notice).expect("the package encoded it"));
    }

    fn withdraw(&mut self, hurdle: &Hurdle) {
        if let store::Hurdle::Lock(txn, ticket) = hurdle.0 {
            self.table.cancel(txn, ticket);
        }
    }

    fn poll<'py>(&mut self, py: Python<'py>) -> Polled<'py> {
        while let Some(request) = self.table.poll_detector(self.outbox.now()) {
            self.outbox.send(request);
        }
        let grants = std::iter::from_fn(|| self.table.poll_grant());
        let grants = grants.map(|it| store::Hurdle::Lock(it.txn, it.ticket));
        let now = self.outbox.now();
        let woken = std::iter::from_fn(|| {
            self.order.poll_woken(now).or_else(|| self.whole.poll_woken(now))
        });
        let woken = woken.map(|(txn, call)| store::Hurdle::Call(txn, call));
        let cleared = grants.chain(woken).map(Hurdle).collect();
        let alarms = [self.table.wake_at(), self.order.wake_at(), self.whole.wake_at()];
        let wake_at = alarms.into_iter().flatten().min();
        self.outbox.take(py, cleared, wake_at)
    }
}

pub fn mode_of(exclusive: bool) -> Mode {
    if exclusive { Mode::Exclusive } else { Mode::Shared }
}
