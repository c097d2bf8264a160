//! The machine's operations as futures.

use std::{
    ops::Deref,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::{sync::oneshot, time::Instant};

use super::{ENTRY_BYTES_MAX, Hurdle, Machine, Operation, Step};
use crate::{
    Abort, Caller, Error, Result,
    link::{Link, lock},
    locks::Mode,
    server::Offer,
};

/// What a connection's handlers share with its driver.
pub(super) struct Shared {
    pub machine: Machine,
    clock: Instant,
    /// Dropping a sender wakes its operation.
    waiters: FxHashMap<Hurdle, Vec<oneshot::Sender<()>>>,
}

impl Shared {
    pub fn new(machine: Machine, clock: Instant) -> Self {
        Self { machine, clock, waiters: FxHashMap::default() }
    }

    /// Sends the machine's requests, and wakes the operations that can go on.
    pub fn flush(&mut self, link: &Link) {
        let now = self.clock.elapsed();
        while let Some(request) = self.machine.poll_request(now) {
            link.send(request);
        }
        while let Some(hurdle) = self.machine.poll_cleared() {
            self.waiters.remove(&hurdle);
        }
    }
}

/// One handler's view of the store: what is committed, and its own transaction's writes. It is
/// also a [`Caller`].
#[derive(Clone)]
pub struct Access(Arc<Handler>);

struct Handler {
    caller: Caller,
    shared: Arc<Mutex<Shared>>,
    wrote: AtomicBool,
    /// Why the store would not go on.
    abort: OnceLock<Box<Abort>>,
}

impl Access {
    pub(super) fn new(caller: Caller, shared: Arc<Mutex<Shared>>) -> Self {
        let (wrote, abort) = Default::default();
        Self(Arc::new(Handler { caller, shared, wrote, abort }))
    }

    /// Reads under a shared lock.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.execute(Operation::Read(copy(key), Mode::Shared)).await
    }

    /// Reads under an exclusive lock. Two that read with [`Self::get`] and then write would
    /// deadlock; two that read with this take turns.
    pub async fn get_for_update(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.execute(Operation::Read(copy(key), Mode::Exclusive)).await
    }

    /// Gives a key a value. Together they may hold [`ENTRY_BYTES_MAX`].
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<()> {
        self.write(copy(key), Some(copy(value))).await
    }

    /// Removes a key, if it is there.
    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<()> {
        self.write(copy(key), None).await
    }

    /// A rejection lets the transaction go on, which is safe only if the handler changed nothing.
    /// And the store's own reason counts, whatever a handler or a web framework has made of it.
    pub(super) fn escalate(&self, error: Error) -> Error {
        match (self.0.abort.get(), error) {
            (Some(abort), _) => Abort::clone(abort).into(),
            (None, Error::Rejected(why)) if self.0.wrote.load(Relaxed) => Error::veto(why),
            (None, other) => other,
        }
    }

    pub(super) fn offer(&self) -> Option<Offer> {
        let mut shared = lock(&self.0.shared);
        let offer = shared.machine.offer(self.id());
        shared.flush(&self.link);
        offer
    }

    async fn write(&self, key: Bytes, value: Option<Bytes>) -> Result<()> {
        let bytes = key.len() + value.as_ref().map_or(0, Bytes::len);
        if bytes > ENTRY_BYTES_MAX {
            return Err(Error::rejected(format!("{bytes} bytes are over {ENTRY_BYTES_MAX}")));
        }
        self.execute(Operation::Write(key, value)).await?;
        self.0.wrote.store(true, Relaxed);
        Ok(())
    }

    async fn execute(&self, operation: Operation) -> Result<Option<Bytes>> {
        loop {
            if self.is_settled() || self.link.is_closed() {
                return Err(Error::Refused("this handler's call is over".into()));
            }
            let (hurdle, cleared) = {
                let mut shared = lock(&self.0.shared);
                let now = shared.clock.elapsed();
                let hurdle = match shared.machine.execute(now, self.id(), &operation) {
                    Step::Done(value) => return Ok(value),
                    Step::Aborted(abort) => {
                        self.0.abort.get_or_init(|| abort.clone().into());
                        return Err(abort.into());
                    }
                    Step::Wait(hurdle) => hurdle,
                };
                let (waiter, cleared) = oneshot::channel();
                shared.waiters.entry(hurdle).or_default().push(waiter);
                (hurdle, cleared)
            };
            let mut waiting = Waiting { handler: &self.0, hurdle, cleared };
            self.link.wake();
            _ = (&mut waiting.cleared).await;
        }
    }
}

impl Deref for Access {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.0.caller
    }
}

/// Takes an operation out of its queue if its future is dropped.
struct Waiting<'a> {
    handler: &'a Handler,
    hurdle: Hurdle,
    cleared: oneshot::Receiver<()>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.cleared.close();
        let mut shared = lock(&self.handler.shared);
        let Some(waiters) = shared.waiters.get_mut(&self.hurdle) else { return };
        waiters.retain(|waiter| !waiter.is_closed());
        if waiters.is_empty() {
            shared.waiters.remove(&self.hurdle);
            shared.machine.withdraw(self.hurdle);
            self.handler.caller.link.wake();
        }
    }
}

/// What a handler passes is often a slice of its request, and keeping that would keep all of it.
fn copy(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
