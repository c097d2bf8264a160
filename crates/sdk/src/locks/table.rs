//! Shared, add and exclusive locks with fair queues, held until their transaction ends.

mod refusals;

use std::{
    collections::{BTreeMap, hash_map::Entry},
    time::Duration,
};

use amalgam_wire::{
    TxnId,
    deadlock::{Claim, Edge, FromDetector, Standing, ToDetector},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{
    Acquired, Blocked, Grant, Mode, REPORT_AFTER, Rank, Reporter, Ticket,
    demand::Demand,
    line::Lines,
    lock::{Lock, Place},
    reports::Reports,
};
use crate::KeyMap;

const TABLE: u32 = 0;

/// One server's locks, for the life of one connection to its daemon.
///
/// Blockers are served first, and then the oldest. Only a blocker passes the head of a queue, so a
/// reader waits behind a waiting writer, together with any reader near the front. Adders share a turn too. An upgrade goes to the
/// very front: those in the queue wait for its shared hold anyway.
#[derive(Debug)]
pub struct LockTable {
    locks: KeyMap<Lock>,
    parties: FxHashMap<TxnId, Party>,
    /// Waits that are too young to report, by id, which is also the order in which they are due.
    young: BTreeMap<u64, YoungWait>,
    /// By ids that grow, so that those of one transaction can be taken out without a search.
    grants: BTreeMap<u64, Grant>,
    /// Those that have got a lock since the table was last told the time.
    moved: Vec<TxnId>,
    demand: Demand,
    lines: Lines,
    reports: Reports,
    last_id: u64,
}

/// What one transaction has here.
#[derive(Debug, Default)]
struct Party {
    held: Vec<Bytes>,
    /// When it last asked for a lock, or got one after a wait.
    moved_at: Option<Duration>,
    /// By the id of the claim, which is the order in which they began. One call may have very many.
    waits: BTreeMap<u64, Wait>,
    /// The claim with which it waits for each key.
    claims: KeyMap<u64>,
    /// The key of each request that waits, followers too.
    keys: FxHashMap<Ticket, Bytes>,
    /// The ids of its grants, whether or not they have been polled.
    grants: Vec<u64>,
}

/// A transaction has one place in a queue, however often it asks.
#[derive(Debug)]
struct Wait {
    request: Request,
    place: Place,
    /// Its later requests for the same key. They are made again when this wait ends.
    followers: BTreeMap<Ticket, Request>,
}

#[derive(Debug)]
struct Request {
    ticket: Ticket,
    txn: TxnId,
    rank: Rank,
    key: Bytes,
    mode: Mode,
    since: Duration,
    is_capped: bool,
}

#[derive(Debug)]
struct YoungWait {
    due: Duration,
    key: Bytes,
    place: Place,
}

impl Default for LockTable {
    fn default() -> Self {
        Self::new()
    }
}

impl LockTable {
    /// A table in which every lock is free.
    pub fn new() -> Self {
        Self {
            locks: KeyMap::default(),
            parties: FxHashMap::default(),
            young: BTreeMap::new(),
            grants: BTreeMap::new(),
            moved: Vec::new(),
            demand: Demand::default(),
            lines: Lines::default(),
            reports: Reports::new(TABLE),
            last_id: 0,
        }
    }

    /// Takes a lock, or joins its queue. The `rank` may be just the age that came with the call.
    pub fn acquire(
        &mut self,
        now: Duration,
        txn: TxnId,
        rank: impl Into<Rank>,
        key: Bytes,
        mode: Mode,
    ) -> Acquired {
        let (ticket, rank) = (Ticket(self.next_id()), rank.into());
        self.arrive(Request { ticket, txn, rank, key, mode, since: now, is_capped: true })
    }

    /// The same for one that is never [refused](Self::refusal). Any number of those may wait, so they must not keep
    /// others out: they take no room in the queue, and pass nobody who is older.
    pub(crate) fn acquire_uncapped(
        &mut self,
        now: Duration,
        txn: TxnId,
        age: u64,
        key: Bytes,
        mode: Mode,
    ) -> Acquired {
        let (ticket, rank) = (Ticket(self.next_id()), age.into());
        self.arrive(Request { ticket, txn, rank, key, mode, since: now, is_capped: false })
    }

    fn arrive(&mut self, request: Request) -> Acquired {
        let Request { txn, rank, ref key, since: now, .. } = request;
        self.demand.tidy(now);
        if self.lines.has(key) && self.held_by(txn, key).is_none() {
            self.lines.leave(now, key, txn, rank.age);
        }
        let acquired = self.submit(request);
        self.moved.push(txn);
        self.note_time(now);
        acquired
    }

    fn note_time(&mut self, now: Duration) {
        while let Some(txn) = self.moved.pop() {
            self.parties.entry(txn).and_modify(|it| it.moved_at = Some(now));
        }
    }

    /// Takes a lock only if that needs no wait.
    pub fn try_acquire(&mut self, txn: TxnId, key: Bytes, mode: Mode) -> bool {
        self.take(txn, key, mode).is_ok()
    }

    /// Whether the transaction has the lock, in this mode or a stronger one.
    pub fn holds(&self, txn: TxnId, key: &[u8], mode: Mode) -> bool {
        self.held_by(txn, key).is_some_and(|held| held.covers(mode))
    }

    /// The strongest mode in which the transaction has the lock.
    pub fn held_by(&self, txn: TxnId, key: &[u8]) -> Option<Mode> {
        self.locks.get(key)?.held_by(txn)
    }

    /// The other transactions whose holds keep this one from having the lock in this mode.
    pub(crate) fn conflicting_holders(
        &self,
        txn: TxnId,
        key: &[u8],
        mode: Mode,
    ) -> impl Iterator<Item = TxnId> {
        let holders = self.locks.get(key).into_iter().flat_map(Lock::holders);
        holders
            .filter(move |it| it.txn != txn && (it.exclusive || Mode::of(it) != mode))
            .map(|it| it.txn)
    }

    /// The key for which a request waits, unless it has been granted or withdrawn.
    pub(crate) fn awaited_key(&self, txn: TxnId, ticket: Ticket) -> Option<&Bytes> {
        self.parties.get(&txn)?.keys.get(&ticket)
    }

    /// How many wait for this lock.
    pub(crate) fn waiters(&self, key: &[u8]) -> usize {
        self.locks.get(key).map_or(0, Lock::waiters)
    }

    /// How many keys the transaction has locked.
    pub fn held(&self, txn: TxnId) -> usize {
        self.parties.get(&txn).map_or(0, |party| party.held.len())
    }

    /// Withdraws a request that nobody waits for any more. If it has been granted, the lock stays.
    pub fn cancel(&mut self, txn: TxnId, ticket: Ticket) {
        let Some(party) = self.parties.get_mut(&txn) else { return };
        if let Some(wait) = party.take_request(ticket) {
            self.leave_queue(&wait);
            self.resubmit(wait.followers);
        }
    }

    /// Withdraws all of the transaction's requests. It keeps the locks that it holds.
    pub fn cancel_all(&mut self, txn: TxnId) {
        // The newest first: the withdrawal of an older one could let a later one have its lock.
        let Some(party) = self.parties.get(&txn) else { return };
        let mut tickets: Vec<_> = party.keys.keys().copied().collect();
        tickets.sort_unstable();
        tickets.into_iter().rev().for_each(|ticket| self.cancel(txn, ticket));
    }

    /// Gives up everything that the transaction holds or awaits. None of its tickets is granted.
    pub fn release(&mut self, txn: TxnId) {
        let Some(party) = self.parties.remove(&txn) else { return };
        party.grants.iter().for_each(|id| _ = self.grants.remove(id));
        for wait in party.waits.values() {
            self.leave_queue(wait);
        }
        for key in party.held {
            self.let_go(txn, key);
        }
    }

    /// Gives up so many of the locks of a transaction that has ended, and waits for none.
    pub(crate) fn release_some(&mut self, txn: TxnId, count: usize) {
        let Some(Party { held, .. }) = self.parties.get_mut(&txn) else { return };
        for key in held.split_off(held.len().saturating_sub(count)) {
            self.let_go(txn, key);
        }
    }

    /// Gives up one lock before the transaction's end, which is safe only if nothing was read or
    /// changed under it. False, and nothing happens, if the transaction also waits for that key.
    pub fn give_back(&mut self, txn: TxnId, key: &Bytes) -> bool {
        let party = self.parties.get_mut(&txn).filter(|party| !party.claims.contains_key(key));
        let Some(Party { held, .. }) = party else { return false };
        let Some(at) = held.iter().rposition(|held| held == key) else { return false };
        let key = held.remove(at);
        self.let_go(txn, key);
        true
    }

    /// Gives up the locks that `goes` holds of, and returns their keys. Its caller must keep others from using them too soon.
    pub(crate) fn give_up(
        &mut self,
        txn: TxnId,
        goes: impl Fn(&Bytes, Mode) -> bool,
    ) -> Vec<Bytes> {
        let Some(party) = self.parties.get_mut(&txn) else { return Vec::new() };
        let mode = |key: &Bytes| self.locks[key].held_by(txn).expect("it holds the lock");
        let keys = Vec::from_iter(party.held.extract_if(.., |key| goes(key, mode(key))));
        keys.iter().for_each(|key| self.let_go(txn, key.clone()));
        keys
    }

    /// Gives everything that the transaction holds to one that has nothing here yet. Nobody can come
    /// between them. Its waits stay, until [`Self::release`].
    pub fn bequeath(&mut self, txn: TxnId, heir: TxnId) {
        let Some(party) = self.parties.get_mut(&txn) else { return };
        let held = std::mem::take(&mut party.held);
        for key in &held {
            let id = self.next_id();
            if let Some(lock) = self.locks.get_mut(key) {
                lock.pass_on(txn, heir, id, &mut self.reports);
            }
        }
        self.parties.entry(heir).or_default().held.extend(held);
    }

    /// The next request whose wait is over. Poll after [`Self::release`] and [`Self::cancel`].
    pub fn poll_grant(&mut self) -> Option<Grant> {
        self.grants.pop_first().map(|(_, grant)| grant)
    }

    /// Whether [`Self::poll_grant`] has one.
    pub fn has_grants(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Whether nothing is held or awaited.
    pub fn is_empty(&self) -> bool {
        self.locks.is_empty()
    }

    /// Every wait, reported or not, in order of waiter. Quadratic in the length of a queue.
    pub fn waits(&self) -> Vec<Blocked> {
        let mut txns: Vec<_> = self.parties.keys().copied().collect();
        txns.sort_unstable();
        txns.into_iter().flat_map(|txn| self.waits_of(txn)).collect()
    }

    /// The waits of one transaction.
    pub fn waits_of(&self, waiter: TxnId) -> impl Iterator<Item = Blocked> {
        self.parties.get(&waiter).into_iter().flat_map(|party| party.waits.values()).map(
            move |wait| {
                let mut blockers: Vec<_> = self.obstacles(wait).map(|claim| claim.txn).collect();
                blockers.sort_unstable();
                blockers.dedup();
                Blocked { waiter, key: wait.request.key.clone(), blockers }
            },
        )
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Takes the lock, or returns the claim that has to wait for it.
    fn take(&mut self, txn: TxnId, key: Bytes, mode: Mode) -> Result<(), Claim> {
        let id = self.next_id();
        let lock = self.locks.entry(key.clone()).or_default();
        let (standing, mode) = match lock.held_by(txn) {
            Some(held) if held.covers(mode) => return Ok(()),
            Some(_) => (Standing::Upgrading, Mode::Exclusive),
            None => (Standing::Queued, mode),
        };
        let (exclusive, adds) = (mode == Mode::Exclusive, (mode == Mode::Add).then_some(true));
        let claim =
            Claim { id, txn, exclusive, adds, standing: standing.into(), ..Claim::default() };
        if !lock.admits(&claim) {
            return Err(claim);
        }
        lock.hold(claim, &mut self.reports);
        if standing == Standing::Queued {
            self.parties.entry(txn).or_default().held.push(key);
        }
        Ok(())
    }

    fn submit(&mut self, request: Request) -> Acquired {
        let Request { ticket, txn, rank: Rank { age, marks }, .. } = request;
        let Err(claim) = self.take(txn, request.key.clone(), request.mode) else {
            return Acquired::Granted;
        };
        if claim.standing() == Standing::Queued {
            self.keep_head(&request.key, txn, request.rank);
        }
        let party = self.parties.entry(txn).or_default();
        party.keys.insert(ticket, request.key.clone());
        if let Some(first) = party.wait_for(&request.key) {
            first.followers.insert(ticket, request);
        } else {
            let (key, due) = (request.key.clone(), request.since + REPORT_AFTER);
            let lock = self.locks.entry(key.clone()).or_default();
            let is_over_cap = self.demand.take_is_over_cap(&key).then_some(true);
            let place =
                lock.enqueue(Claim { age, is_over_cap, ..claim }, marks, ticket, request.is_capped);
            self.young.insert(claim.id, YoungWait { due, key: key.clone(), place });
            party.claims.insert(key.clone(), claim.id);
            party.waits.insert(claim.id, Wait { request, place, followers: BTreeMap::new() });
            // A reader that has passed the head may fit in with those that hold the lock.
            // That is no hand-over: the others still wait for the same holder.
            while self.grant_next(&key) {}
        }
        Acquired::Waiting(ticket)
    }

    /// See [`Lock::keep_head`]. One that waits for this key already is no newcomer.
    fn keep_head(&mut self, key: &Bytes, newcomer: TxnId, rank: Rank) {
        let id = self.next_id();
        let is_new = self.parties.get(&newcomer).is_none_or(|it| !it.claims.contains_key(key));
        let lock = self.locks.get_mut(key).filter(|_| is_new);
        let Some((txn, old, place)) = lock.and_then(|it| it.keep_head(rank, id, &mut self.reports))
        else {
            return;
        };
        let party = self.parties.get_mut(&txn).expect("it waits");
        let wait = party.waits.remove(&old.claim).expect("it waits");
        party.waits.insert(id, Wait { place, ..wait });
        party.claims.insert(key.clone(), id);
        if let Some(young) = self.young.remove(&old.claim) {
            // It is now reported after the newcomer, which is a moment later at most.
            self.young.insert(id, YoungWait { place, ..young });
        }
    }

    fn resubmit(&mut self, mut followers: BTreeMap<Ticket, Request>) {
        while let Some((ticket, request)) = followers.pop_first() {
            let (txn, key) = (request.txn, request.key.clone());
            let acquired = self.submit(request);
            let is_upgrade = self.held_by(txn, &key).is_some();
            let party = self.parties.entry(txn).or_default();
            if acquired == Acquired::Granted {
                party.keys.remove(&ticket);
                self.note_grant(Grant { txn, ticket });
            } else if let Some(wait) = party.wait_for(&key)
                && wait.followers.is_empty()
                && !is_upgrade
            {
                // The rest would have to wait as well. Behind an upgrade, a reader need not.
                wait.followers = followers;
                return;
            }
        }
    }

    fn let_go(&mut self, txn: TxnId, key: Bytes) {
        self.lines.note_change(&key);
        if let Entry::Occupied(mut lock) = self.locks.entry(key) {
            lock.get_mut().let_go(txn, &mut self.reports);
            if lock.get().is_free() {
                lock.remove();
            } else {
                let key = lock.key().clone();
                self.grant_waiters(&key);
            }
        }
    }

    fn leave_queue(&mut self, wait: &Wait) {
        self.young.remove(&wait.place.claim);
        self.lines.note_change(&wait.request.key);
        if let Some(lock) = self.locks.get_mut(&wait.request.key) {
            lock.dequeue(wait.place, &mut self.reports);
        }
        self.grant_waiters(&wait.request.key);
    }

    fn grant_waiters(&mut self, key: &Bytes) {
        while self.grant_next(key) {
            self.demand.note_handover(key, self.locks.get(key).map_or(0, Lock::waiters));
        }
    }

    /// False if no waiter can have the lock now.
    fn grant_next(&mut self, key: &Bytes) -> bool {
        let lock = self.locks.get_mut(key);
        let Some(waiter) = lock.and_then(|it| it.grant_next(&mut self.reports)) else {
            return false;
        };
        let Claim { id, txn, .. } = waiter.claim;
        self.young.remove(&id);
        self.note_grant(Grant { txn, ticket: waiter.ticket });
        self.moved.push(txn);
        let party = self.parties.entry(txn).or_default();
        if waiter.claim.standing() == Standing::Queued {
            party.held.push(key.clone());
        }
        if let Some(wait) = party.take_request(waiter.ticket) {
            self.resubmit(wait.followers);
        }
        true
    }

    fn note_grant(&mut self, grant: Grant) {
        let id = self.next_id();
        self.grants.insert(id, grant);
        self.parties.entry(grant.txn).or_default().grants.push(id);
    }

    fn obstacles(&self, wait: &Wait) -> impl Iterator<Item = &Claim> {
        let place = wait.place;
        self.locks.get(&wait.request.key).into_iter().flat_map(move |lock| lock.obstacles(place))
    }

    fn stands(&self, edge: &Edge) -> bool {
        let find = |txn, claim| self.parties.get(&txn)?.waits.get(&claim);
        let Some(wait) = find(edge.waiter, edge.wait) else { return false };
        // The obstacle is looked up, since a gridlock asks about thousands in queues of thousands.
        let queued = find(edge.blocker, edge.obstacle).map(|other| other.place);
        let lock = self.locks.get(&wait.request.key);
        lock.is_some_and(|lock| lock.is_obstacle(wait.place, (edge.blocker, edge.obstacle), queued))
    }
}

impl Party {
    fn wait_for(&mut self, key: &Bytes) -> Option<&mut Wait> {
        self.waits.get_mut(self.claims.get(key)?)
    }

    /// Forgets a request, and gives its wait if it is the one that has the place in the queue.
    fn take_request(&mut self, ticket: Ticket) -> Option<Wait> {
        let key = self.keys.remove(&ticket)?;
        let wait = self.wait_for(&key)?;
        if wait.request.ticket != ticket {
            wait.followers.remove(&ticket);
            return None;
        }
        self.waits.remove(&self.claims.remove(&key)?)
    }
}

impl Reporter for LockTable {
    fn handle_detector(&mut self, notice: &FromDetector) {
        let answer = self.reports.check(notice, |edge| self.stands(edge));
        self.reports.answer(answer);
    }

    fn poll_detector(&mut self, now: Duration) -> Option<ToDetector> {
        self.note_time(now);
        while let Some(oldest) = self.young.first_entry().filter(|wait| wait.get().due <= now) {
            let YoungWait { key, place, .. } = oldest.remove();
            if let Some(lock) = self.locks.get_mut(&key) {
                lock.report(&key, place, &mut self.reports);
            }
        }
        self.reports
            .poll()
            .or_else(|| Some(ToDetector { kind: Some(self.poll_invite(now)?.into()) }))
    }

    fn wake_at(&self) -> Option<Duration> {
        let report = self.young.values().next().map(|wait| wait.due);
        report.into_iter().chain(self.lines.wake_at()).min()
    }
}
