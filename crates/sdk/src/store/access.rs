//! The machine's operations as futures.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut, RangeBounds},
    sync::{Arc, Mutex},
    time::SystemTime,
};

use amalgam_wire::Answer;
use bytes::Bytes;
use tokio::{sync::oneshot, time::Instant};

use super::{Attempt, Cursor, Hurdle, KeyRange, Machine, Page, Stop};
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
/// also a [`Caller`], and one flow as that is.
#[derive(Clone)]
pub struct Access {
    caller: Caller,
    handler: Arc<Handler>,
}

struct Handler {
    caller: Caller,
    call: u64,
    shared: Arc<Mutex<Shared>>,
}

/// What an operation keeps of its [`Access`], so that it borrows nothing.
struct Flow {
    handler: Arc<Handler>,
    number: u32,
}

impl Access {
    pub(super) fn new(caller: Caller, call: u64, shared: Arc<Mutex<Shared>>) -> Self {
        Self { caller: caller.clone(), handler: Arc::new(Handler { caller, call, shared }) }
    }

    /// See [`Caller::shared`].
    pub fn shared(&self) -> Self {
        Self { caller: self.caller.shared(), handler: self.handler.clone() }
    }

    /// Reads under a shared lock.
    pub fn get<K: AsRef<[u8]>>(
        &mut self,
        key: K,
    ) -> impl Future<Output = Result<Option<Bytes>>> + use<K> {
        let key = copy(key);
        self.in_flow().read(move |it| it.get(&key, Mode::Shared))
    }

    /// Reads under an exclusive lock. Two that read with [`Self::get`] and then write would
    /// deadlock; two that read with this take turns.
    pub fn get_for_update<K: AsRef<[u8]>>(
        &mut self,
        key: K,
    ) -> impl Future<Output = Result<Option<Bytes>>> + use<K> {
        let key = copy(key);
        self.in_flow().read(move |it| it.get(&key, Mode::Exclusive))
    }

    /// Gives a key a value. It may hold [`super::VALUE_BYTES_MAX`].
    pub fn put<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &mut self,
        key: K,
        value: V,
    ) -> impl Future<Output = Result<()>> + use<K, V> {
        let (key, value) = (copy(key), copy(value));
        self.in_flow().write(move |it| it.put(&key, Some(&value)))
    }

    /// Adds bytes to the end of a value, which starts empty. Only those bytes are logged, so a large
    /// value can arrive over many calls. The key may have 1,024 bytes.
    pub fn append<K: AsRef<[u8]>, V: AsRef<[u8]>>(
        &mut self,
        key: K,
        bytes: V,
    ) -> impl Future<Output = Result<()>> + use<K, V> {
        let (key, bytes) = (copy(key), copy(bytes));
        self.in_flow().write(move |it| it.append(&key, &bytes))
    }

    /// Reads `len` bytes of a value from `offset` on, or as many as there are, under a shared lock.
    pub fn get_slice<K: AsRef<[u8]>>(
        &mut self,
        key: K,
        offset: usize,
        len: usize,
    ) -> impl Future<Output = Result<Option<Bytes>>> + use<K> {
        let key = copy(key);
        self.in_flow().read(move |it| it.get_slice(&key, offset, len))
    }

    /// Reads how many bytes a value has, under a shared lock.
    pub fn size<K: AsRef<[u8]>>(
        &mut self,
        key: K,
    ) -> impl Future<Output = Result<Option<usize>>> + use<K> {
        let key = copy(key);
        self.in_flow().read(move |it| it.size(&key))
    }

    /// Removes a key, if it is there.
    pub fn delete<K: AsRef<[u8]>>(&mut self, key: K) -> impl Future<Output = Result<()>> + use<K> {
        let key = copy(key);
        self.in_flow().write(move |it| it.put(&key, None))
    }

    /// Adds to a counter, unless the result would be outside of `bounds`: `add("tea", -3, 0..)` takes three
    /// if there are three. Returns whether it did. A counter is a value that is an `i64` in decimal, and a
    /// key without a value counts as zero.
    ///
    /// Adds do not wait for each other, unless the answer depends on how the others end. Reads and
    /// writes of the key wait for them. Any other value, or an overflow, is [`Error::Rejected`].
    pub fn add<K: AsRef<[u8]>, B: RangeBounds<i64>>(
        &mut self,
        key: K,
        delta: i64,
        bounds: B,
    ) -> impl Future<Output = Result<bool>> + use<K, B> {
        let (key, bounds) =
            (copy(key), (bounds.start_bound().cloned(), bounds.end_bound().cloned()));
        self.in_flow().read(move |it| it.add(&key, delta, bounds))
    }

    /// Reads a counter under a shared lock, which waits for the pending adds. After the transaction's
    /// own add to it the lock is exclusive, so two that both add and count would deadlock.
    pub fn count<K: AsRef<[u8]>>(&mut self, key: K) -> impl Future<Output = Result<i64>> + use<K> {
        let key = copy(key);
        self.in_flow().read(move |it| it.count(&key))
    }

    /// Reads a range of keys in order, as in `scan("a".."n")`. Nobody else can change, add or delete a key
    /// in the part that has been read, until the transaction ends.
    pub fn scan<K: AsRef<[u8]>>(&mut self, keys: impl RangeBounds<K>) -> Scan {
        self.scan_range(KeyRange::new(keys))
    }

    /// Like [`Self::scan`], for the keys that begin with `prefix`.
    pub fn scan_prefix(&mut self, prefix: impl AsRef<[u8]>) -> Scan {
        self.scan_range(KeyRange::default().with_prefix(prefix.as_ref()))
    }

    /// Adds an event of up to 256 KiB to a topic, if the transaction commits. Publishers do not wait for
    /// each other. The store keeps the event until `amalgam relay`, or a reader of [`super::Topic`], has taken it.
    pub fn publish<'a, E: AsRef<[u8]>>(
        &mut self,
        topic: &'a str,
        event: E,
    ) -> impl Future<Output = Result<()>> + use<'a, E> {
        let (flow, event) = (self.in_flow(), copy(event));
        async move { flow.run(|it| it.publish(topic, &event)).await }
    }

    fn scan_range(&self, range: KeyRange) -> Scan {
        Scan { flow: self.in_flow(), cursor: Cursor::new(range), page: Page::default() }
    }

    fn in_flow(&self) -> Flow {
        Flow { handler: self.handler.clone(), number: self.flow() }
    }

    /// Takes the place of the handler, for a request that is for the store itself.
    pub(super) async fn answer(self, request: Bytes) -> Result<Bytes> {
        self.in_flow().run(|it| it.answer(SystemTime::now(), &request)).await
    }

    /// The handler is over, so what its tasks still wait for is withdrawn, and they wake to a refusal.
    /// Taking the mutex also sees out an operation that passed its check just before.
    pub(super) fn close(&self) {
        let (call, mut shared) = (self.handler.call, lock(&self.handler.shared));
        while let Some((&(_, number), _)) =
            shared.by_call.range((call, 0)..=(call, u64::MAX)).next()
        {
            shared.withdraw(call, number);
        }
        shared.machine.end_call(self.id(), call);
    }

    pub(super) fn afterword(&self, answer: &Answer) -> Afterword {
        let (txn, mut shared) = (self.id(), lock(&self.handler.shared));
        let goes_on = !matches!(answer, Answer::Aborted(_));
        let offer = goes_on.then(|| shared.machine.offer(txn)).flatten();
        let taken = shared.machine.pass_on(txn, self.handler.call, answer);
        shared.flush(&self.link);
        let live_bytes = goes_on.then(|| shared.machine.live_bytes());
        Afterword { offer, live_bytes, taken, wants_last_call: false }
    }
}

impl Flow {
    async fn read<T>(self, step: impl FnMut(&mut Attempt) -> Result<T, Stop>) -> Result<T> {
        self.handler.caller.ensure_not_sending()?;
        self.run(step).await
    }

    async fn write(self, write: impl Fn(&mut Attempt) -> Result<(), Stop>) -> Result<()> {
        let mut is_written = false;
        self.run(move |it| {
            if !is_written {
                write(it)?;
                is_written = true;
            }
            it.keep_pace()
        })
        .await
    }

    /// Takes `step` again after each wait, until it is done.
    async fn run<T>(&self, mut step: impl FnMut(&mut Attempt) -> Result<T, Stop>) -> Result<T> {
        let Handler { caller, call, shared } = &*self.handler;
        caller.ensure_in_block()?;
        loop {
            let (number, cleared) = {
                // Asked under the mutex, so that no write can follow the redo that goes with the reply.
                let mut shared = lock(shared);
                if caller.is_over() || caller.link.is_closed() {
                    return Err(call_is_over());
                }
                let now = shared.clock.elapsed();
                let mut attempt =
                    shared.machine.attempt(now, caller.id(), *call).in_flow(self.number);
                let step = step(&mut attempt);
                if attempt.has_changed() {
                    caller.note_change();
                }
                // This may be another thread than the driver's.
                if shared.machine.needs_poll() {
                    caller.link.wake();
                }
                let hurdle = match step {
                    Ok(value) => return Ok(value),
                    Err(Stop::Rejected(why)) => return Err(Error::Rejected(why)),
                    Err(Stop::Aborted(abort)) => {
                        // The store's own reason counts, whatever a handler makes of it.
                        caller.doom(abort.clone());
                        return Err(abort.into());
                    }
                    Err(Stop::Wait(hurdle)) => hurdle,
                };
                shared.waits_begun += 1;
                let (number, (waiter, cleared)) = (shared.waits_begun, oneshot::channel());
                shared.waiters.insert((hurdle, number), waiter);
                shared.by_call.insert((*call, number), hurdle);
                (number, cleared)
            };
            let _waiting = Waiting { handler: &self.handler, number };
            caller.link.wake();
            _ = cleared.await;
        }
    }
}

impl Deref for Access {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.caller
    }
}

impl DerefMut for Access {
    fn deref_mut(&mut self) -> &mut Caller {
        &mut self.caller
    }
}

impl AsMut<Caller> for Access {
    fn as_mut(&mut self) -> &mut Caller {
        self
    }
}

impl AsRef<Caller> for Access {
    fn as_ref(&self) -> &Caller {
        self
    }
}

/// Keys and their values, in order. They are read and locked a page at a time, and pages grow from one
/// entry to 2,048. What the transaction itself writes meanwhile shows only in later pages.
#[must_use = "a scan reads nothing until it is asked for an entry"]
pub struct Scan {
    flow: Flow,
    cursor: Cursor,
    page: Page,
}

impl Scan {
    /// The next key and its value. They share their page's memory, so copy what you keep for long.
    pub async fn next(&mut self) -> Result<Option<(Bytes, Bytes)>> {
        loop {
            let entry = self.page.next();
            if entry.is_some() || self.cursor.is_finished() {
                return Ok(entry);
            }
            if self.cursor.is_long() {
                tokio::task::yield_now().await;
            }
            self.flow.handler.caller.ensure_not_sending()?;
            self.page = self.flow.run(|it| it.scan(&mut self.cursor)).await?;
        }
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
