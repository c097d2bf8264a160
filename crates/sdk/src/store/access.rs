//! The machine's operations as futures.

use std::{
    collections::BTreeMap,
    ops::{Bound, Deref, RangeBounds},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use tokio::{sync::oneshot, time::Instant};

use super::{
    Addition, CounterError, ENTRY_BYTES_MAX, Hurdle, Machine, Operation, Step,
    counters::{COUNTER_BYTES_MAX, count_of},
};
use crate::{
    Caller, Error, Result,
    caller::call_is_over,
    link::{Link, lock},
    locks::Mode,
    server::Afterword,
};

/// What a connection's handlers share with its driver.
pub(super) struct Shared {
    pub machine: Machine,
    clock: Instant,
    /// Dropping a sender wakes its operation.
    waiters: BTreeMap<(Hurdle, u64), oneshot::Sender<()>>,
    /// The same waits, by the call that each is for and by its number.
    by_call: BTreeMap<(u64, u64), Hurdle>,
    waits_begun: u64,
}

impl Shared {
    pub fn new(machine: Machine, clock: Instant) -> Self {
        Self { machine, clock, waiters: BTreeMap::new(), by_call: BTreeMap::new(), waits_begun: 0 }
    }

    /// Sends the machine's requests, and wakes the operations that can go on.
    pub fn flush(&mut self, link: &Link) {
        let now = self.clock.elapsed();
        while let Some(request) = self.machine.poll_request(now) {
            link.send(request);
        }
        while let Some(hurdle) = self.machine.poll_cleared() {
            self.waiters.extract_if((hurdle, 0)..=(hurdle, u64::MAX), |_, _| true).for_each(drop);
        }
    }

    /// Ends a wait, and says whether it was still in a queue.
    fn withdraw(&mut self, call: u64, number: u64) -> bool {
        let Some(hurdle) = self.by_call.remove(&(call, number)) else { return false };
        let was_waiting = self.waiters.remove(&(hurdle, number)).is_some();
        if was_waiting {
            self.machine.withdraw(hurdle);
        }
        was_waiting
    }
}

/// One handler's view of the store: what is committed, and its own transaction's writes. It is
/// also a [`Caller`].
#[derive(Clone)]
pub struct Access(Arc<Handler>);

struct Handler {
    caller: Caller,
    call: u64,
    shared: Arc<Mutex<Shared>>,
}

impl Access {
    pub(super) fn new(caller: Caller, call: u64, shared: Arc<Mutex<Shared>>) -> Self {
        Self(Arc::new(Handler { caller, call, shared }))
    }

    /// Reads under a shared lock.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.read(copy(key), Mode::Shared).await
    }

    /// Reads under an exclusive lock. Two that read with [`Self::get`] and then write would
    /// deadlock; two that read with this take turns.
    pub async fn get_for_update(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.read(copy(key), Mode::Exclusive).await
    }

    /// Gives a key a value. Together they may hold [`ENTRY_BYTES_MAX`].
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.write(copy(key), Some(copy(value))).await
    }

    /// Removes a key, if it is there.
    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<()> {
        self.write(copy(key), None).await
    }

    /// Adds to a counter, unless the result would be outside of `bounds`: `add("tea", -3, 0..)` takes three
    /// if there are three. Returns whether it did. A counter is a value that is an `i64` in decimal, and a
    /// key without a value counts as zero.
    ///
    /// Adds do not wait for each other, unless the answer depends on how the others end. Reads and
    /// writes of the key wait for them. Any other value, or an overflow, is [`Error::Rejected`].
    pub async fn add(
        &self,
        key: impl AsRef<[u8]>,
        delta: i64,
        bounds: impl RangeBounds<i64>,
    ) -> Result<bool> {
        self.ensure_not_sending()?;
        let key = copy(key);
        check_size(key.len() + COUNTER_BYTES_MAX)?;
        let inclusive = |bound: Bound<&i64>, step, widest| match bound {
            Bound::Included(&bound) => Some(bound),
            Bound::Excluded(bound) => bound.checked_add(step),
            Bound::Unbounded => Some(widest),
        };
        let (floor, ceiling) = inclusive(bounds.start_bound(), 1, i64::MIN)
            .zip(inclusive(bounds.end_bound(), -1, i64::MAX))
            .filter(|(floor, ceiling)| floor <= ceiling)
            .ok_or_else(|| Error::rejected("the bounds of an add leave no number between them"))?;
        let addition = Addition { delta, floor, ceiling };
        let add = |machine: &mut Machine, now| machine.add(now, self.id(), &key, addition);
        let answer = self.run(add, |answer| *answer == Ok(true)).await?;
        answer.map_err(|error| misused("add to", &key, error))
    }

    /// Reads a counter under a shared lock, which waits for the pending adds. After the transaction's
    /// own add to it the lock is exclusive, so two that both add and count would deadlock.
    pub async fn count(&self, key: impl AsRef<[u8]>) -> Result<i64> {
        let key = copy(key);
        let value = self.read(key.clone(), Mode::Shared).await?;
        count_of(value.as_ref()).map_err(|error| misused("count", &key, error))
    }

    /// The handler is over, so what its tasks still wait for is withdrawn, and they wake to a refusal.
    /// Taking the mutex also sees out an operation that passed its check just before.
    pub(super) fn close(&self) {
        let (call, mut shared) = (self.0.call, lock(&self.0.shared));
        while let Some((&(_, number), _)) =
            shared.by_call.range((call, 0)..=(call, u64::MAX)).next()
        {
            shared.withdraw(call, number);
        }
    }

    pub(super) fn afterword(&self) -> Afterword {
        let mut shared = lock(&self.0.shared);
        let offer = shared.machine.offer(self.id());
        shared.flush(&self.link);
        Afterword { offer, live_bytes: Some(shared.machine.live_bytes()), wants_last_call: false }
    }

    async fn read(&self, key: Bytes, mode: Mode) -> Result<Option<Bytes>> {
        self.ensure_not_sending()?;
        self.execute(Operation::Read(key, mode)).await
    }

    async fn write(&self, key: Bytes, value: Option<Bytes>) -> Result<()> {
        check_size(key.len() + value.as_ref().map_or(0, Bytes::len))?;
        self.execute(Operation::Write(key, value)).await.map(drop)
    }

    async fn execute(&self, operation: Operation) -> Result<Option<Bytes>> {
        let execute = |machine: &mut Machine, now| machine.execute(now, self.id(), &operation);
        self.run(execute, |_| matches!(operation, Operation::Write(..))).await
    }

    /// Takes `step` again after each wait, until it is done.
    async fn run<T>(
        &self,
        step: impl Fn(&mut Machine, Duration) -> Step<T>,
        is_change: impl Fn(&T) -> bool,
    ) -> Result<T> {
        loop {
            let (number, cleared) = {
                // Asked under the mutex, so that no write can follow the redo that goes with the reply.
                let mut shared = lock(&self.0.shared);
                if self.is_over() || self.link.is_closed() {
                    return Err(call_is_over());
                }
                let now = shared.clock.elapsed();
                let step = step(&mut shared.machine, now);
                // An add may have given a lock back, perhaps on another thread than the driver's.
                if shared.machine.locks().has_grants() {
                    self.link.wake();
                }
                let hurdle = match step {
                    Step::Done(value) => {
                        if is_change(&value) {
                            self.note_change();
                        }
                        return Ok(value);
                    }
                    Step::Aborted(abort) => {
                        // The store's own reason counts, whatever a handler makes of it.
                        self.doom(abort.clone());
                        return Err(abort.into());
                    }
                    Step::Wait(hurdle) => hurdle,
                };
                shared.waits_begun += 1;
                let (number, (waiter, cleared)) = (shared.waits_begun, oneshot::channel());
                shared.waiters.insert((hurdle, number), waiter);
                shared.by_call.insert((self.0.call, number), hurdle);
                (number, cleared)
            };
            let _waiting = Waiting { handler: &self.0, number };
            self.link.wake();
            _ = cleared.await;
        }
    }
}

impl Deref for Access {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.0.caller
    }
}

impl AsRef<Caller> for Access {
    fn as_ref(&self) -> &Caller {
        self
    }
}

/// Takes an operation out of its queue if its future is dropped.
struct Waiting<'a> {
    handler: &'a Handler,
    number: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if lock(&self.handler.shared).withdraw(self.handler.call, self.number) {
            self.handler.caller.link.wake();
        }
    }
}

fn check_size(bytes: usize) -> Result<()> {
    match bytes {
        ..=ENTRY_BYTES_MAX => Ok(()),
        _ => Err(Error::rejected(format!("{bytes} bytes are over {ENTRY_BYTES_MAX}"))),
    }
}

fn misused(verb: &str, key: &[u8], error: CounterError) -> Error {
    Error::rejected(format!("cannot {verb} {:.100}: {error}", String::from_utf8_lossy(key)))
}

/// What a handler passes is often a slice of its request, and keeping that would keep all of it.
fn copy(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
