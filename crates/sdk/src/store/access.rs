//! The machine's operations as futures.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tokio::{sync::oneshot, time::Instant};

use super::{ENTRY_BYTES_MAX, Hurdle, Machine, Operation, Step};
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
        let bytes = key.len() + value.as_ref().map_or(0, Bytes::len);
        if bytes > ENTRY_BYTES_MAX {
            return Err(Error::rejected(format!("{bytes} bytes are over {ENTRY_BYTES_MAX}")));
        }
        self.execute(Operation::Write(key, value)).await.map(drop)
    }

    async fn execute(&self, operation: Operation) -> Result<Option<Bytes>> {
        loop {
            let (number, cleared) = {
                // Asked under the mutex, so that no write can follow the redo that goes with the reply.
                let mut shared = lock(&self.0.shared);
                if self.is_over() || self.link.is_closed() {
                    return Err(call_is_over());
                }
                let now = shared.clock.elapsed();
                let hurdle = match shared.machine.execute(now, self.id(), &operation) {
                    Step::Done(value) => {
                        if let Operation::Write(..) = operation {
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

/// What a handler passes is often a slice of its request, and keeping that would keep all of it.
fn copy(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
