//! How a server with locks or pools of its own takes part in finding deadlocks.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    sync::{Arc, Mutex},
    time::Duration,
};

use amalgam_wire::{Abort, Marks, Reason, TxnId, deadlock::FromDetector};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Caller, Error, Result,
    caller::call_is_over,
    flows::{KeyRule, WholeServer},
    link::{Link, lock},
    locks::{
        Acquired, Blockers, CallOrder, LockTable, Mode, OwnWaits, Rank, Reporter, Ticket, Turn,
        WaitId,
    },
};

/// Tells the detector who waits for whom in this server. A transaction may be aborted on its word,
/// so change a wait together with the state that it describes, with no `await` between.
#[derive(Clone)]
pub struct Waits {
    link: Link,
    clock: Instant,
    tables: Arc<Mutex<Tables>>,
}

#[derive(Default)]
struct Tables {
    own: OwnWaits,
    locks: LockTable,
    /// The requests for those that wait.
    requests: FxHashMap<TxnId, BTreeMap<Ticket, Request>>,
    order: CallOrder,
    /// Which flows have taken those locks.
    flows: FxHashMap<TxnId, KeyRule>,
    whole: WholeServer,
    /// The calls that wait for a parallel one. Dropping a sender wakes its waiter.
    turns: FxHashMap<(TxnId, u64), Vec<oneshot::Sender<()>>>,
    /// Only a transaction that waits for this server's answer can wait for anything in it.
    in_hand: FxHashMap<TxnId, InHand>,
}

/// A handler's call, or `None` for a voter.
type Within = Option<u64>;

struct Request {
    within: Within,
    granted: oneshot::Sender<()>,
}

/// One transaction's handlers and voters that have not returned, and their own waits.
#[derive(Default)]
struct InHand {
    handlers: usize,
    /// With the handler or voter that each ends with, unless it ends with the last.
    waits: BTreeMap<WaitId, Option<Within>>,
}

/// A request for a lock, which is withdrawn when this is dropped.
struct Queued {
    waits: Waits,
    txn: TxnId,
    ticket: Ticket,
    granted: oneshot::Receiver<()>,
}

/// A wait that lasts until this is dropped.
#[must_use = "the wait ends when this is dropped"]
pub struct Waiting {
    waits: Waits,
    txn: TxnId,
    /// None if it came too late to count.
    id: Option<WaitId>,
}

/// A request for a lock of the server's own. It is over when this is dropped.
#[must_use = "the request is over when this is dropped"]
pub struct Arrival {
    waits: Waits,
    key: Bytes,
    mode: Mode,
    marks: Marks,
    is_granted: bool,
}

impl Waits {
    pub(super) fn new(link: Link, clock: Instant) -> Self {
        Self { link, clock, tables: Arc::default() }
    }

    /// `txn` has begun to wait for `what`, which is shown to people. A short wait costs no message.
    /// It counts only until that call [is over](Caller::is_over).
    pub fn begin(&self, txn: &Caller, what: impl AsRef<[u8]>, blockers: Blockers) -> Waiting {
        self.add(txn, Some(txn.within), what.as_ref(), blockers)
    }

    /// Like [`Self::begin`], for a server that sees a wait from outside, and cannot tell which call it is
    /// for. Any call of the transaction will do as `txn`. It counts until all of them are over.
    pub fn observe(&self, txn: &Caller, what: impl AsRef<[u8]>, blockers: Blockers) -> Waiting {
        self.add(txn, None, what.as_ref(), blockers)
    }

    fn add(&self, txn: &Caller, owner: Option<Within>, what: &[u8], blockers: Blockers) -> Waiting {
        let (now, key) = (self.clock.elapsed(), Bytes::copy_from_slice(what));
        let id = self.change(|Tables { own, in_hand, .. }| {
            let in_hand =
                in_hand.get_mut(&txn.id()).filter(|_| owner.is_none() || !txn.is_over())?;
            let id = own.begin(now, txn.id(), txn.age(), key, blockers);
            in_hand.waits.insert(id, owner);
            Some(id)
        });
        Waiting { waits: self.clone(), txn: txn.id(), id }
    }

    /// Counts a request for a lock that is kept elsewhere, so that its queue is kept short. If the
    /// transaction `is_new` to that lock, it may be turned away as overload. Give its wait the same `key`.
    pub fn arrive(
        &self,
        txn: &Caller,
        key: &[u8],
        mode: Mode,
        is_new: bool,
    ) -> Result<Arrival, Abort> {
        let (now, key, marks) = (self.clock.elapsed(), Bytes::copy_from_slice(key), txn.marks);
        let own = &mut lock(&self.tables).own;
        if is_new && own.turns_away(now, &key, marks) {
            return Err(too_long());
        }
        own.arrive(&key, mode, marks);
        Ok(Arrival { waits: self.clone(), key, mode, marks, is_granted: false })
    }

    /// Takes an exclusive lock on `key` from a [`LockTable`], until [`Self::unlock`]. Put it in front of
    /// a lock of your own that is much wanted, and its queue is served in our order and kept short.
    /// Parallel calls of one transaction take turns at it, and a second [flow](crate::flows) is vetoed. An abort [dooms](Caller::doom) the transaction.
    ///
    /// The request is made at once, and not when the future is first polled. It is withdrawn when
    /// the call [is over](Caller::is_over).
    pub fn lock(&self, txn: &mut Caller, key: &[u8]) -> impl Future<Output = Result<()>> + use<> {
        self.acquire(txn, key, true)
    }

    /// Like [`Self::lock`], for a key that only keeps a queue short and guards no data. Any flow may take it.
    pub fn queue(&self, txn: &Caller, key: &[u8]) -> impl Future<Output = Result<()>> + use<> {
        self.acquire(txn, key, false)
    }

    fn acquire(
        &self,
        txn: &Caller,
        key: &[u8],
        guards_data: bool,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (waits, txn, key) = (self.clone(), txn.shared(), Bytes::copy_from_slice(key));
        if let Some(call) = txn.within.filter(|_| guards_data) {
            lock(&self.tables).whole.leave((txn.id(), call));
        }
        let queued = self.request(&txn, key.clone());
        async move {
            let locked = async {
                if let Some(mut queued) = queued? {
                    (&mut queued.granted)
                        .await
                        .map_err(|_| Error::veto("it let go of its locks"))?;
                }
                let ask =
                    |it: &mut Tables, now, call| it.order.lock(now, call, &key, Mode::Exclusive);
                waits.take_turn(&txn, ask).await?;
                if guards_data { waits.note_use(&txn, &key) } else { Ok(()) }
            };
            let locked = locked.await;
            if let (Err(Error::Aborted(abort)), false) = (&locked, txn.is_over()) {
                txn.doom(abort.clone());
            }
            locked
        }
    }

    fn note_use(&self, caller: &Caller, key: &Bytes) -> Result<()> {
        let (user, mut tables) = (caller.user(), lock(&self.tables));
        if caller.is_over() {
            return Err(call_is_over());
        }
        Ok(tables.flows.entry(caller.id()).or_default().note(&user, key, Mode::Exclusive)?)
    }

    async fn take_turn(
        &self,
        caller: &Caller,
        ask: impl Fn(&mut Tables, Duration, (TxnId, u64)) -> Result<Turn, Abort>,
    ) -> Result<()> {
        let Some(call) = caller.within.map(|call| (caller.id(), call)) else { return Ok(()) };
        loop {
            let woken = {
                let tables = &mut *lock(&self.tables);
                if caller.is_over() {
                    return Err(call_is_over());
                }
                if ask(tables, self.clock.elapsed(), call)? == Turn::Now {
                    return Ok(());
                }
                let (waker, woken) = oneshot::channel();
                tables.turns.entry(call).or_default().push(waker);
                woken
            };
            self.link.wake();
            _ = woken.await;
        }
    }

    fn request(&self, caller: &Caller, key: Bytes) -> Result<Option<Queued>> {
        let (now, txn) = (self.clock.elapsed(), caller.id());
        if caller.is_late() {
            return Err(Error::veto("it asked for a lock while votes were collected"));
        }
        caller.ensure_in_block()?;
        self.change(|Tables { locks, requests, .. }| {
            if caller.is_over() {
                return Err(call_is_over());
            }
            let rank = Rank { age: caller.age(), marks: caller.marks };
            if let Some(abort) = locks.refusal(now, txn, rank, &key, Mode::Exclusive) {
                return Err(abort.into());
            }
            let Acquired::Waiting(ticket) = locks.acquire(now, txn, rank, key, Mode::Exclusive)
            else {
                return Ok(None);
            };
            let (sender, granted) = oneshot::channel();
            let request = Request { within: caller.within, granted: sender };
            requests.entry(txn).or_default().insert(ticket, request);
            Ok(Some(Queued { waits: self.clone(), txn, ticket, granted }))
        })
    }

    /// Gives up all that the transaction has, or waits for, by [`Self::lock`].
    pub fn unlock(&self, txn: TxnId) {
        self.change(|tables| {
            tables.locks.release(txn);
            tables.requests.remove(&txn);
            tables.flows.remove(&txn);
        });
    }

    /// A handler or a voter starts. What is returned must be called when that is over. A task of its may
    /// go on waiting, but its transaction does not wait for that, and must not be taken for deadlocked.
    pub(super) fn admit(&self, caller: &Caller) -> impl FnOnce() + Send + use<> {
        let (waits, txn, within) = (self.clone(), caller.id(), caller.within);
        let mut tables = lock(&self.tables);
        tables.in_hand.entry(txn).or_default().handlers += 1;
        if let Some(call) = within {
            tables.order.begin(txn, call, caller.parent_call(), caller.timeout_ms);
        }
        move || {
            // This runs in a turn, and ahead of its flush.
            let mut tables = lock(&waits.tables);
            tables.dismiss(txn, within);
            tables.pass_on_grants();
        }
    }

    /// With `applies`, the call counts as [a change of the whole server](WholeServer) unless it takes a [`Self::lock`].
    pub(super) fn guard<F: Future<Output = Result<Bytes>>>(
        &self,
        applies: bool,
        caller: &Caller,
        handler: F,
    ) -> impl Future<Output = Result<Bytes>> + use<F> {
        let guard = caller.within.filter(|_| applies).map(|call| {
            let (call, origin) = ((caller.id(), call), caller.origin());
            lock(&self.tables).whole.begin(call, origin, caller.parent_call(), caller.timeout_ms);
            (self.clone(), caller.clone(), call)
        });
        async move {
            let Some((waits, caller, call)) = guard else { return handler.await };
            waits.take_turn(&caller, |it, now, call| it.whole.take_turn(now, call)).await?;
            let reply = handler.await;
            if matches!(reply, Ok(_) | Err(Error::Rejected(_))) {
                lock(&waits.tables).whole.note_return(call)?;
            }
            reply
        }
    }

    /// The transaction is over here, or goes on as its heir.
    pub(super) fn forget(&self, txn: TxnId, heir: Option<TxnId>) {
        lock(&self.tables).whole.end(txn, heir);
    }

    /// See [`OwnWaits::suspects`].
    pub fn suspects(&self) -> Vec<TxnId> {
        lock(&self.tables).own.suspects()
    }

    pub(super) fn handle_detector(&self, notice: &FromDetector) {
        let Tables { own, locks, .. } = &mut *lock(&self.tables);
        own.handle_detector(notice);
        locks.handle_detector(notice);
    }

    /// Sends what is due, and says when more will be.
    pub(super) fn flush(&self) -> Option<Duration> {
        let (now, Tables { own, locks, order, whole, turns, .. }) =
            (self.clock.elapsed(), &mut *lock(&self.tables));
        while let Some(call) = order.poll_woken(now).or_else(|| whole.poll_woken(now)) {
            turns.remove(&call);
        }
        while let Some(request) = own.poll_detector(now).or_else(|| locks.poll_detector(now)) {
            self.link.send(request);
        }
        [own.wake_at(), locks.wake_at(), order.wake_at(), whole.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }

    fn change<T>(&self, change: impl FnOnce(&mut Tables) -> T) -> T {
        let mut tables = lock(&self.tables);
        let result = change(&mut tables);
        tables.pass_on_grants();
        drop(tables);
        self.link.wake();
        result
    }
}

impl Tables {
    fn take_request(&mut self, txn: TxnId, ticket: Ticket) -> Option<Request> {
        self.requests.get_mut(&txn)?.remove(&ticket)
    }

    fn pass_on_grants(&mut self) {
        while let Some(grant) = self.locks.poll_grant() {
            _ = self.take_request(grant.txn, grant.ticket).map(|it| it.granted.send(()));
        }
    }

    fn dismiss(&mut self, txn: TxnId, within: Within) {
        if let Some(call) = within {
            self.order.end(txn, call);
            self.whole.leave((txn, call));
            self.turns.remove(&(txn, call));
        }
        if let Some(requests) = self.requests.get_mut(&txn) {
            let left_behind = requests.extract_if(.., |_, it| it.within == within);
            left_behind.for_each(|(ticket, _)| self.locks.cancel(txn, ticket));
        }
        if let Entry::Occupied(mut in_hand) = self.in_hand.entry(txn) {
            let InHand { handlers, waits } = in_hand.get_mut();
            *handlers -= 1;
            let left_behind = waits.extract_if(.., |_, it| *handlers == 0 || *it == Some(within));
            left_behind.for_each(|(id, _)| self.own.end(id));
            if *handlers == 0 {
                in_hand.remove();
            }
        }
    }
}

fn too_long() -> Abort {
    Abort::new(Reason::Overload, "a lock's queue is too long")
}

impl Arrival {
    /// It has got the lock.
    pub fn granted(mut self) {
        self.is_granted = true;
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        lock(&self.waits.tables).own.depart(&self.key, self.mode, self.marks, self.is_granted);
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.waits.change(|tables| {
            tables.take_request(self.txn, self.ticket);
            tables.locks.cancel(self.txn, self.ticket);
        });
    }
}

impl Waiting {
    /// The server is not sure of this wait. So it ends when the detector finds it in a cycle, and makes no victim.
    #[doc(hidden)]
    pub fn mark_as_guess(&self) {
        self.id.inspect(|&id| lock(&self.waits.tables).own.mark_as_guess(id));
    }

    /// Whether the detector has ended it as a guess, or its call is over.
    #[doc(hidden)]
    pub fn has_ended(&self) -> bool {
        self.id.is_none_or(|id| !lock(&self.waits.tables).own.has(id))
    }

    /// The wait is now for these.
    pub fn update(&self, blockers: Blockers) {
        let Some(id) = self.id else { return };
        self.waits.change(|it| it.own.update(id, blockers));
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let Some(id) = self.id else { return };
        self.waits.change(|Tables { own, in_hand, .. }| {
            own.end(id);
            in_hand.entry(self.txn).and_modify(|it| _ = it.waits.remove(&id));
        });
    }
}
