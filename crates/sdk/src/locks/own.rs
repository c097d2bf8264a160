//! Waits that a server manages itself.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    time::Duration,
};

use amalgam_wire::{
    TxnId,
    deadlock::{
        Claim, Close, Edge, FromDetector, Standing, ToDetector, change::Kind::Remove,
        from_detector::Kind,
    },
};
use bytes::Bytes;

use super::{
    Marks, Mode, REPORT_AFTER, Reporter,
    demand::{Ahead, Demand},
    reports::Reports,
};

const TABLE: u32 = 1;

/// Whom a wait is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Blockers {
    /// It ends when all of these have let go, as with a lock.
    All(Vec<TxnId>),
    /// It ends when any one of these lets go, as with a pool. Name every holder, the waiter too if
    /// it is one.
    Any(Vec<TxnId>),
}

/// Names a wait in [`OwnWaits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaitId(u64);

/// Reports and confirms the waits of any lock manager or pool, for the life of one connection.
///
/// A deadlock is confirmed from what is written here, so it must be true whenever
/// [`Reporter::handle_detector`] runs: change it together with the state that it describes, or
/// bring it up to date just before.
#[derive(Debug)]
pub struct OwnWaits {
    waits: BTreeMap<WaitId, OwnWait>,
    /// When each wait that is too young to report will be due.
    young: BTreeMap<WaitId, Duration>,
    /// Each wait by the id of its claim.
    claims: BTreeMap<u64, WaitId>,
    crowds: HashMap<Bytes, Crowd>,
    demand: Demand,
    reports: Reports,
    last_id: u64,
}

/// Those who have asked for one lock of the server's own, and have no answer yet.
#[derive(Debug, Default)]
struct Crowd {
    writers: usize,
    /// How many of them are old retries.
    backlog: usize,
    /// There has been more than one, so the lock is being handed on.
    is_queue: bool,
}

/// To the detector, a queue of its own with one waiter.
#[derive(Debug)]
struct OwnWait {
    key: Bytes,
    pool: bool,
    claim: Claim,
    /// Each blocker, and the id of its claim.
    holders: BTreeMap<TxnId, u64>,
    /// The detector has asked about it, as it does before it aborts a victim.
    is_suspect: bool,
    is_guess: bool,
}

impl Default for OwnWaits {
    fn default() -> Self {
        Self::new()
    }
}

impl OwnWaits {
    /// With no waits. It can share a connection with a [`super::LockTable`].
    pub fn new() -> Self {
        let reports = Reports::new(TABLE);
        let (waits, young, claims, crowds, demand) = Default::default();
        Self { waits, young, claims, crowds, demand, reports, last_id: 0 }
    }

    /// Whether a transaction that does not have the lock `key` should be aborted as overload instead of
    /// asking for it. The rule is that of [`super::LockTable::turns_away`], and the queue is those
    /// who have [arrived](Self::arrive).
    pub fn turns_away(&mut self, now: Duration, key: &[u8], marks: Marks) -> bool {
        self.demand.tidy(now);
        self.demand.note_request(now, key, marks);
        let Some(crowd) = self.crowds.get(key) else { return false };
        // The reports of these waits do not say that a queue was full, so no host would hold work back.
        let ahead = Ahead {
            turns: crowd.writers,
            has_backlog: crowd.backlog > 0,
            has_line: false,
            has_overdue: false,
            is_expected: false,
        };
        self.demand.turns_away(now, key, ahead, marks - Marks::PACED)
    }

    /// Notes a request for the lock `key`. Readers are not counted, since they share a turn.
    pub fn arrive(&mut self, key: &Bytes, mode: Mode, marks: Marks) {
        if mode == Mode::Exclusive {
            let crowd = self.crowds.entry(key.clone()).or_default();
            crowd.writers += 1;
            crowd.backlog += usize::from(marks.contains(Marks::BACKLOG));
            crowd.is_queue |= crowd.writers > 1;
        }
    }

    /// Notes that such a request is over, and whether it got the lock.
    pub fn depart(&mut self, key: &Bytes, mode: Mode, marks: Marks, is_granted: bool) {
        if let (Mode::Exclusive, Entry::Occupied(mut entry)) =
            (mode, self.crowds.entry(key.clone()))
        {
            let crowd = entry.get_mut();
            crowd.writers -= 1;
            crowd.backlog -= usize::from(marks.contains(Marks::BACKLOG));
            if is_granted && crowd.is_queue {
                self.demand.note_handover(key, crowd.writers);
            }
            if crowd.writers == 0 {
                entry.remove();
            }
        }
    }

    /// Notes that `txn` has begun to wait. `age` came with its call, and `key` is for people.
    pub fn begin(
        &mut self,
        now: Duration,
        txn: TxnId,
        age: u64,
        key: Bytes,
        blockers: Blockers,
    ) -> WaitId {
        self.last_id += 1;
        let id = WaitId(self.last_id);
        let claim = Claim {
            id: id.0,
            txn,
            age,
            exclusive: true,
            adds: None,
            standing: Standing::Queued.into(),
            turn: None,
            is_over_cap: None,
        };
        let holders = BTreeMap::new();
        let wait = OwnWait { key, pool: false, claim, holders, is_suspect: false, is_guess: false };
        self.waits.insert(id, wait);
        self.claims.insert(claim.id, id);
        self.young.insert(id, now + REPORT_AFTER);
        self.update(id, blockers);
        id
    }

    /// Notes whom the wait is for now.
    pub fn update(&mut self, id: WaitId, blockers: Blockers) {
        let Some(wait) = self.waits.get_mut(&id) else { return };
        let pool = matches!(blockers, Blockers::Any(_));
        let (Blockers::All(txns) | Blockers::Any(txns)) = blockers;
        let mut next_id = || {
            self.last_id += 1;
            self.last_id
        };
        let holders: BTreeMap<_, _> = txns
            .into_iter()
            .map(|txn| (txn, wait.holders.get(&txn).copied().unwrap_or_else(&mut next_id)))
            .collect();
        let grown = holders.keys().any(|txn| !wait.holders.contains_key(txn));
        let reported = !self.young.contains_key(&id);
        let former = std::mem::replace(&mut wait.holders, holders);
        if !grown && pool == wait.pool {
            let gone = former.iter().filter(|(txn, _)| reported && !wait.holders.contains_key(txn));
            return gone.for_each(|(_, &claim)| self.reports.change(id.0, Remove(claim)));
        }
        // One more holder is one more way out of a pool, which voids any proof that there was none.
        if pool || wait.pool {
            self.claims.remove(&wait.claim.id);
            wait.claim.id = next_id();
            self.claims.insert(wait.claim.id, id);
        }
        wait.pool = pool;
        if reported {
            self.reports.change(id.0, Close {});
            wait.report(id, &mut self.reports);
        }
    }

    /// Notes that the wait is over, for whatever reason.
    pub fn end(&mut self, id: WaitId) {
        let Some(wait) = self.waits.remove(&id) else { return };
        self.claims.remove(&wait.claim.id);
        if self.young.remove(&id).is_none() {
            self.reports.change(id.0, Close {});
        }
    }

    /// The wait may not be real, so it ends as soon as the detector finds it in a cycle, and makes no victim.
    pub(crate) fn mark_as_guess(&mut self, id: WaitId) {
        self.waits.entry(id).and_modify(|wait| wait.is_guess = true);
    }

    pub(crate) fn has(&self, id: WaitId) -> bool {
        self.waits.contains_key(&id)
    }

    /// Whether nobody waits.
    pub(crate) fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    /// Those that wait for a pool, and that the detector has found in a cycle. Serve them first, or
    /// what a victim gives up may go to somebody who is stuck in the same way.
    pub fn suspects(&self) -> Vec<TxnId> {
        let suspects = self.waits.values().filter(|wait| wait.pool && wait.is_suspect);
        suspects.map(|wait| wait.claim.txn).collect()
    }

    fn stands(&self, edge: &Edge) -> bool {
        self.claims.get(&edge.wait).and_then(|id| self.waits.get(id)).is_some_and(|wait| {
            wait.claim.txn == edge.waiter && wait.holders.get(&edge.blocker) == Some(&edge.obstacle)
        })
    }
}

impl OwnWait {
    fn report(&self, WaitId(queue): WaitId, reports: &mut Reports) {
        reports.open(queue, &self.key, self.pool);
        for (&txn, &id) in &self.holders {
            let standing = Standing::Holding.into();
            reports.change(
                queue,
                Claim { id, txn, age: 0, exclusive: false, standing, ..Claim::default() },
            );
        }
        reports.change(queue, self.claim);
    }
}

impl Reporter for OwnWaits {
    fn handle_detector(&mut self, notice: &FromDetector) {
        if let Some(Kind::Check(check)) = &notice.kind
            && check.table == TABLE
        {
            for edge in &check.edges {
                let Some(&id) = self.claims.get(&edge.wait) else { continue };
                match self.waits.get_mut(&id) {
                    Some(wait) if !wait.is_guess => wait.is_suspect = true,
                    _ => self.end(id),
                }
            }
        }
        let answer = self.reports.check(notice, |edge| self.stands(edge));
        self.reports.answer(answer);
    }

    fn poll_detector(&mut self, now: Duration) -> Option<ToDetector> {
        while let Some(oldest) = self.young.first_entry().filter(|due| *due.get() <= now) {
            let (id, _) = oldest.remove_entry();
            if let Some(wait) = self.waits.get(&id) {
                wait.report(id, &mut self.reports);
            }
        }
        self.reports.poll()
    }

    fn wake_at(&self) -> Option<Duration> {
        self.young.values().next().copied()
    }
}
