//! A transactional key-value store, for a server that wants to write no recovery code.
//!
//! [`serve`] runs a handler for each call, and the handler reads and writes through an [`Access`].
//! Locks are held until the transaction ends, so transactions are serializable. All values are in
//! memory. A recoverable store also keeps them in its host's log, as redo and checkpoints.
//!
//! The logic is in [`Machine`], which does no I/O, so that the simulator can run it as it is. This
//! file and `access.rs` only connect it to a socket and to futures.

mod access;
mod batch;
mod bookmarks;
mod counters;
mod keys;
mod machine;
mod recovery;
mod requests;
#[cfg(test)]
mod tests;
mod topic;
mod values;
mod version;
mod writer;

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    path::Path,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};

use amalgam_wire::local::{End, Interrupt, Invoke, Notice, Welcome};
pub use amalgam_wire::store::Event;
use bytes::Bytes;
use futures::FutureExt;

use self::access::Shared;
pub use self::{
    access::{Access, Scan},
    batch::{ENTRY_BYTES_MAX, record_of},
    counters::{Addition, CounterError},
    keys::KeyRange,
    machine::{Attempt, Cursor, Hurdle, Machine, Operation, Page, Step, Stop, VALUE_BYTES_MAX},
    requests::is_built_in,
    topic::Topic,
    values::Values,
};
pub(crate) use self::{
    keys::Edge,
    requests::{escape, reply_of, request_of, unescape},
};
use crate::{
    Caller, Result,
    link::{Link, Socket, lock},
    server::{Door, Handlers, Timer, Visitors, keep_connected},
};

/// `None` deletes.
type Writes = BTreeMap<Bytes, Option<Bytes>>;

/// What a store keeps through a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Every commit.
    Recoverable,
    /// Nothing: it starts empty whenever its process or its daemon does, and in the second case
    /// says so as an error of `tracing`, or else on standard error. It never uses a disk.
    Volatile,
}

impl Durability {
    /// The same, with plain two-phase commit in place of the coordinator log. A commit that uses this
    /// store then takes four round trips instead of one. In return the store always restarts with its own
    /// host's group, and never waits for the hosts where its transactions were born.
    ///
    /// It is off because that wait takes several failures at once, and every commit would pay. How
    /// long the wait lasts depends on the outage, and was not measured. Turn it on for a store that
    /// must open even while other groups are down. See `journal/one-force.md`.
    pub fn with_two_phase_commit(self) -> Options {
        Options { coordinator_log: false, ..self.into() }
    }

    /// The same, with *early locks*: a hot key's lock goes from one [plan](crate::Plan) to the next as the handler
    /// returns, and not only after the commit. One key then carries thousands of plans a second, not hundreds.
    ///
    /// It is off because a handler may then read a write that later aborts. Its own plan aborts too and is retried,
    /// so no owner and no other server sees that. Turn it on for a store with a hot key whose handlers do
    /// nothing outside their transaction, or [confirm](crate::Caller::confirm) first. See `journal/early-locks.md`.
    pub fn with_early_locks(self) -> Options {
        Options { early_locks: true, ..self.into() }
    }
}

/// What a store keeps, and how it votes. A [`Durability`] alone means the coordinator log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    durability: Durability,
    coordinator_log: bool,
    early_locks: bool,
}

impl From<Durability> for Options {
    fn from(durability: Durability) -> Self {
        Self { durability, coordinator_log: true, early_locks: false }
    }
}

/// Serves calls to `name` with `handler`, through any number of restarts of the daemon. While another
/// process has the name, this waits and then takes over. Returns only if the name is refused or its records are not a store's.
///
/// Handlers run concurrently on the calling task. One whose transaction aborts is dropped. One that
/// fails after it, or a server that it called, has written aborts the transaction, so that half a call
/// never commits. So does one that panics.
pub async fn serve<F>(
    socket: impl AsRef<Path>,
    name: &str,
    options: impl Into<Options>,
    handler: impl Fn(Access, Bytes) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<Bytes>> + Send,
{
    Door::<Access>::new().serve(socket, name, options, handler).await
}

impl Door<Access> {
    /// Like [`serve`], and work may also come in by this door.
    pub async fn serve<F>(
        &self,
        socket: impl AsRef<Path>,
        name: &str,
        options: impl Into<Options>,
        handler: impl Fn(Access, Bytes) -> F,
    ) -> Result<Infallible>
    where
        F: Future<Output = Result<Bytes>> + Send,
    {
        let options = options.into();
        let mut earlier: Option<Arc<Mutex<Shared>>> = None;
        let session = |link, socket, welcome: Welcome| {
            let mut machine =
                Machine::new(name, options).with_random_event_ids().on_host(welcome.host);
            if let Some(earlier) = &earlier {
                machine = machine.following(&mut lock(earlier).machine);
            }
            let timer = Timer::new();
            let shared = earlier.insert(Arc::new(Mutex::new(Shared::new(machine, timer.clock()))));
            run(self, link, socket, shared.clone(), timer, &handler)
        };
        keep_connected(socket.as_ref(), (name, true), session).await
    }
}

async fn run<F>(
    door: &Door<Access>,
    link: Link,
    mut socket: Socket,
    shared: Arc<Mutex<Shared>>,
    timer: Timer,
    handler: impl Fn(Access, Bytes) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<Bytes>> + Send,
{
    let handlers = Handlers::new(link.clone(), true);
    let mut driver = Driver { link, door, visitors: None, shared, handlers, timer };
    let turn = socket.run(|context, notices| match driver.turn(context, notices, &handler) {
        Ok(()) => Poll::Pending,
        Err(error) => Poll::Ready(error),
    });
    Err(turn.await?)
}

struct Driver<'a> {
    link: Link,
    door: &'a Door<Access>,
    /// Once the store has recovered.
    visitors: Option<Visitors<Access>>,
    shared: Arc<Mutex<Shared>>,
    handlers: Handlers<'a>,
    timer: Timer,
}

impl<'a> Driver<'a> {
    fn turn<F>(
        &mut self,
        context: &mut Context<'_>,
        notices: &mut VecDeque<Notice>,
        handler: impl Fn(Access, Bytes) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<Bytes>> + Send + 'a,
    {
        lock(&self.shared).machine.replay_backlog()?;
        for notice in notices.drain(..) {
            lock(&self.shared).machine.handle_notice(&notice)?;
            match notice {
                Notice::Invoke(invoke) => self.start(invoke, &handler),
                Notice::End(End { txn, .. }) | Notice::Interrupt(Interrupt { txn }) => {
                    self.handlers.stop(txn)
                }
                _ => {}
            }
        }
        lock(&self.shared).flush(&self.link);
        self.handlers.poll(context);
        let mut shared = lock(&self.shared);
        shared.flush(&self.link);
        if self.visitors.is_none() && shared.machine.is_serving() {
            self.visitors = Some(self.door.open(&self.link));
        }
        self.timer.set(shared.machine.wake_at(), context);
        if shared.machine.has_backlog() {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn start<F>(&mut self, invoke: Invoke, handler: impl Fn(Access, Bytes) -> F)
    where
        F: Future<Output = Result<Bytes>> + Send + 'a,
    {
        let caller = Caller::for_handler(self.link.clone(), &invoke);
        let access = Access::new(caller.clone(), invoke.call, self.shared.clone());
        let reply = || match invoke.tag.zip(self.visitors.as_ref()) {
            None if is_built_in(&invoke.payload) => {
                access.clone().answer(invoke.payload).boxed().right_future()
            }
            None => handler(access.clone(), unescape(invoke.payload)).left_future(),
            Some((tag, visitors)) => visitors.admit(tag, access.clone()).right_future(),
        };
        let (closer, voter) = (access.clone(), access.clone());
        let (close, afterword) =
            (move || closer.close(), move |answer: &_| voter.afterword(answer));
        let witness = self.visitors.as_ref().and_then(|it| it.witness(invoke.tag));
        self.handlers.answer(invoke.call, caller, witness, reply, close, afterword);
    }
}

fn random() -> u64 {
    getrandom::u64().expect("the kernel has random numbers")
}
