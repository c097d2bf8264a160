//! Shows the deadlock detector who waits for whom: for PostgreSQL's locks, and for the pool.
//!
//! The detector hears of a wait, and later asks whether it still stands. A yes must mean that it
//! stood all the time between. But PostgreSQL announces nothing, and can only be queried now and
//! then. So each confirmation queries it afresh, and a wait counts as the same as at the last look
//! only if it began at the same time. Otherwise it is reported as a new one. Whoever blocked it at
//! both looks blocked it in between: had it let go, it would have had to queue behind the waiter.
//!
//! A prepared transaction blocks too, since its vote in another database may be waiting for a lock.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use amalgam::{
    TxnId,
    locks::{Blockers, Mode},
    server::{Waiting, Waits},
};
use tokio::{
    sync::{Mutex, Notify},
    time::Instant,
};

use crate::{
    adapter::Adapter,
    bypassers::{Bypassers, Path},
    connection::{Backend, Trouble},
    keyed::Wanted,
    lock,
    lookout::Lookout,
    names::txn_of,
    part::{Activity, Part},
    sharers::Search,
    suspects,
};

/// A statement that is over sooner costs no look.
const TICK: Duration = Duration::from_millis(10);
/// Looks grow rarer as statements grow older, down to this.
const INTERVAL_MAX: Duration = Duration::from_millis(100);
/// The search for sharers takes this much of a look, and then rests for so many times as long as it took. In a crowd it
/// would otherwise hold up the reports of all plain cycles.
const SEARCH_TIME: Duration = Duration::from_millis(50);
const SEARCH_REST: u32 = 4;

/// A wait that has only just begun has no `waitstart`.
const AWAITED: &str = "
    SELECT a.pid, backend_start, waitstart, concat_ws(' ', locktype, transactionid,
               relation::regclass, page, tuple, virtualxid, classid, objid, mode)
    FROM pg_stat_get_activity(NULL) a LEFT JOIN pg_locks l ON l.pid = a.pid AND NOT granted
    WHERE a.pid = ANY($1) AND backend_start IS NOT NULL";
/// All prepared transactions have the pid 0 there, so those are matched by their locks. With the modes
/// numbered from the weakest, two conflict if they add up to over 8, but for three exceptions.
const BLOCKERS: &str = "
    WITH locks AS MATERIALIZED (
        SELECT pid, granted, virtualtransaction AS holder, transactionid,
               (locktype, database, relation, page, tuple, transactionid, classid, objid, objsubid)::text AS lock,
               array_position('{AccessShareLock, RowShareLock, RowExclusiveLock, ShareUpdateExclusiveLock,
                   ShareLock, ShareRowExclusiveLock, ExclusiveLock, AccessExclusiveLock}', mode) AS mode
        FROM pg_locks WHERE pid IS NULL OR NOT granted)
    SELECT waiter, pids, CASE WHEN 0 = ANY(pids) THEN ARRAY(
        SELECT gid FROM locks wanted
        JOIN locks held ON held.lock = wanted.lock AND held.pid IS NULL
        JOIN locks id ON id.holder = held.holder AND id.pid IS NULL
        JOIN pg_prepared_xacts ON transaction = id.transactionid
        WHERE wanted.pid = waiter AND (wanted.mode + held.mode > 8)
              <> ((wanted.mode, held.mode) IN ((5, 5), (4, 4), (3, 5), (5, 3)))) ELSE '{}' END
    FROM unnest($1::int[]) waiter, pg_blocking_pids(waiter) pids";

pub struct Watch {
    waits: Waits,
    pub lookout: Lookout,
    searches: std::sync::Mutex<HashMap<Stance, Search>>,
    next_search: std::sync::Mutex<Option<Instant>>,
    work_began: Notify,
    looks_begun: AtomicU64,
    reported: Mutex<Reported>,
}

#[derive(Default)]
struct Reported {
    /// The number of the look that all this is from.
    look: u64,
    locks: HashMap<(Stance, Path), Waiting>,
    /// Parts by their serials. A part takes one seat, once, so a set of holders never returns.
    seated: BTreeSet<u64>,
    queued: HashMap<u64, Waiting>,
}

/// Where a part stands. If that is the same in two looks, and it waits, then it waited all the time.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Stance {
    serial: u64,
    activity: Activity,
    awaited: Option<Awaited>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Awaited {
    since: SystemTime,
    lock: String,
}

type Sighted = (Arc<Part>, Stance);

struct Blocked {
    waiter: Sighted,
    /// The row, if a key names it, and otherwise PostgreSQL's lock.
    key: String,
    blockers: Vec<TxnId>,
    path: Path,
}

impl Watch {
    pub fn new(waits: Waits) -> Self {
        let (lookout, searches, next_search, work_began, looks_begun, reported) =
            Default::default();
        Self { waits, lookout, searches, next_search, work_began, looks_begun, reported }
    }

    pub fn waits(&self) -> &Waits {
        &self.waits
    }

    pub fn wake(&self) {
        self.work_began.notify_one();
    }

    /// Looks while some statement is slow, and once more when none is.
    pub async fn run(&self, adapter: &Adapter) {
        let mut last_look = Instant::now();
        loop {
            tokio::time::sleep(TICK).await;
            let ages: Vec<_> = parts(adapter).iter().filter_map(|(_, it)| age(it)).collect();
            let is_due = match ages.iter().filter(|&&age| age >= TICK).min() {
                Some(&youngest) => last_look.elapsed() >= INTERVAL_MAX.min(youngest / 4),
                None => !self.reported.lock().await.is_empty(),
            };
            if is_due {
                self.refresh(adapter).await;
                last_look = Instant::now();
            }
            if ages.is_empty() {
                self.work_began.notified().await;
            }
        }
    }

    /// Brings the reports up to a look that began after this was called.
    pub async fn refresh(&self, adapter: &Adapter) {
        let stale = self.looks_begun.load(SeqCst);
        let mut reported = self.reported.lock().await;
        if reported.look <= stale {
            let look = self.looks_begun.fetch_add(1, SeqCst) + 1;
            let blocked = find_blocked(adapter).await.unwrap_or_default();
            reported.show_locks(&self.waits, blocked);
            reported.show_pool(&self.waits, adapter);
            reported.look = look;
        }
    }
}

/// The transactions that this one waits for here, also by way of others.
pub async fn blockers_of(adapter: &Adapter, txn: TxnId) -> Vec<TxnId> {
    let blocked = find_blocked(adapter).await.unwrap_or_default().into_iter();
    let mut waits: HashMap<_, _> = blocked.map(|it| (it.waiter.0.txn.id(), it.blockers)).collect();
    waits.extend(adapter.claims.waits());
    for (part, _) in parts(adapter) {
        waits.extend(lock(&part.rows.is_behind).map(|writer| (part.txn.id(), vec![writer])));
    }
    let (mut found, mut rest) = (Vec::new(), vec![txn]);
    while let Some(waiter) = rest.pop() {
        let blockers = waits.remove(&waiter).unwrap_or_default();
        found.extend(&blockers);
        rest.extend(blockers);
    }
    found
}

impl Reported {
    fn is_empty(&self) -> bool {
        self.locks.is_empty() && self.queued.is_empty()
    }

    fn show_locks(&mut self, waits: &Waits, blocked: Vec<Blocked>) {
        let mut former = std::mem::take(&mut self.locks);
        for Blocked { waiter: (part, stance), key, blockers, path } in blocked {
            let stance = (stance, path);
            let waiting = match former.remove(&stance) {
                Some(waiting) => {
                    waiting.update(Blockers::All(blockers));
                    waiting
                }
                None => waits.observe(&part.txn, key, Blockers::All(blockers)),
            };
            self.locks.insert(stance, waiting);
        }
    }

    /// A pool whose seats still change hands is not stuck, and not worth a report.
    fn show_pool(&mut self, waits: &Waits, adapter: &Adapter) {
        let (holders, others): (Vec<_>, Vec<_>) = parts(adapter)
            .into_iter()
            .filter(|(_, activity)| !activity.has_spare)
            .partition(|(_, activity)| activity.has_seat);
        let seated = holders.iter().map(|(part, _)| part.serial).collect();
        let mut former = std::mem::take(&mut self.queued);
        if std::mem::replace(&mut self.seated, seated) != self.seated
            || holders.len() != adapter.pool.size
        {
            return;
        }
        let holders: Vec<_> = holders.iter().map(|(part, _)| part.txn.id()).collect();
        for (part, _) in others.iter().filter(|(_, activity)| activity.busy_since.is_some()) {
            let begin = || waits.observe(&part.txn, "a connection", Blockers::Any(holders.clone()));
            self.queued.insert(part.serial, former.remove(&part.serial).unwrap_or_else(begin));
        }
    }
}

/// Those that may yet commit. The others have quit, so their ends are on the way.
fn parts(adapter: &Adapter) -> Vec<(Arc<Part>, Activity)> {
    let all = lock(&adapter.parts);
    let seen = all.values().map(|part| (part.clone(), part.activity()));
    seen.filter(|(part, _)| part.check().is_ok()).collect()
}

fn age(activity: &Activity) -> Option<Duration> {
    activity.busy_since.map(|since| since.elapsed())
}

/// Each part that waits for a lock, with the parts that block it.
///
/// `pg_blocking_pids` says neither which wait it speaks of, nor whose transaction a pid was running.
/// So it is asked between two readings of those, and believed only where they agree.
async fn find_blocked(adapter: &Adapter) -> Result<Vec<Blocked>, Trouble> {
    let before = read_stances(adapter).await?;
    let waiters = before.iter().filter(|(_, (_, stance))| stance.awaited.is_some());
    let waiters: Vec<i32> = waiters.map(|(&pid, _)| pid).collect();
    if waiters.is_empty() {
        return Ok(Vec::new());
    }
    let rows = adapter.watch.lookout.ask(adapter, BLOCKERS, &waiters).await?;
    let mut bypassers = Bypassers::default();
    let rows = rows.iter().map(|it| Ok((it.get(0)?, it.get(1)?, it.get(2)?)));
    let rows: Vec<(i32, Vec<i32>, Vec<&str>)> = rows.collect::<Result<_, Trouble>>()?;
    if rows.iter().flat_map(|it| &it.1).any(|it| *it != 0 && !before.contains_key(it)) {
        bypassers = Bypassers::read(adapter, &Vec::from_iter(before.keys().copied())).await?;
    }
    let searches = search_sharers(adapter, &before).await;
    let after = read_stances(adapter).await?;
    // A part has one backend, once, so it had that between the readings too.
    let part_at = |pid: &i32| {
        let ((part, _), (later, _)) = (before.get(pid)?, after.get(pid)?);
        Arc::ptr_eq(part, later).then_some(part)
    };

    let blocked = rows.into_iter().filter_map(|(pid, mut pids, prepared)| {
        let waiter =
            before.get(&pid).filter(|it| after.get(&pid).is_some_and(|now| now.1 == it.1))?;
        let first = pids.first().and_then(part_at);
        let path = bypassers.follow(&mut pids);
        // PostgreSQL itself breaks a cycle that has no other member of ours.
        let mut blockers = Vec::from_iter(pids.iter().filter(|&&it| it != pid).filter_map(part_at));
        if let Some(search) = searches.get(&waiter.1) {
            let others =
                before.keys().filter(|it| **it != pid && !pids.contains(it)).filter_map(part_at);
            if let Some(first) = first {
                suspects::find((&waiter.0, waiter.1.activity), first, search, others.clone());
            }
            blockers.extend(others.filter(|it| {
                search.has_found(it)
                    || first.is_some_and(|first| it.rows.shares_all_of(&first.rows))
            }));
        }
        let lock = &waiter.1.awaited.as_ref()?.lock;
        let is_for_row = lock.starts_with("transactionid") || lock.starts_with("tuple");
        let wanted = waiter.0.rows.wanted().filter(|_| waiter.0.activity() == waiter.1.activity);
        // PostgreSQL names only the holders of the table, and then the row's sharers one after the other.
        if let Some(Wanted { row, mode: Mode::Exclusive, is_sure, .. }) = &wanted
            && (is_for_row || *is_sure)
        {
            let others = before.keys().filter(|&&it| it != pid).filter_map(part_at);
            blockers.extend(others.filter(|part| part.rows.shares(row)));
        }
        match &wanted {
            Some(Wanted { row, mode: Mode::Exclusive, .. }) if is_for_row => {
                waiter.0.rows.note_stall(
                    waiter.1.activity,
                    [row.clone()].into(),
                    blockers.iter().any(|it| it.rows.shares(row)),
                );
            }
            None if is_for_row => {
                let shared = blockers.iter().flat_map(|it| it.rows.shared()).collect();
                waiter.0.rows.note_stall(waiter.1.activity, shared, false);
            }
            _ => {}
        }
        let key = wanted.filter(|_| is_for_row).map_or_else(|| lock.clone(), |it| it.row);
        let prepared =
            prepared.into_iter().filter(|gid| adapter.promises.contains(gid)).filter_map(txn_of);
        let suspects = suspects::of(&waiter.0);
        let blockers = blockers.into_iter().chain(&suspects).map(|part| part.txn.id());
        let blockers = Vec::from_iter(blockers.chain(prepared));
        (!blockers.is_empty()).then(|| Blocked { waiter: waiter.clone(), key, blockers, path })
    });
    Ok(blocked.collect())
}

/// Goes on with the search for each wait that may be for a row, and forgets the others.
async fn search_sharers(
    adapter: &Adapter,
    sighted: &HashMap<i32, Sighted>,
) -> HashMap<Stance, Search> {
    let (parts, mut searches) =
        (Vec::from_iter(sighted.values().map(|it| it.0.clone())), HashMap::new());
    let began = Instant::now();
    let is_due = lock(&adapter.watch.next_search).is_none_or(|it| it <= began);
    let until = if is_due { began + SEARCH_TIME } else { began };
    for (&pid, (waiter, stance)) in sighted {
        if stance.awaited.as_ref().is_some_and(|it| it.lock.starts_with("transactionid")) {
            let mut search = lock(&adapter.watch.searches).get(stance).cloned().unwrap_or_default();
            search.go_on(adapter, (pid, waiter), &parts, until).await;
            searches.insert(stance.clone(), search);
        }
    }
    if is_due {
        *lock(&adapter.watch.next_search) =
            Some(Instant::now() + began.elapsed().min(2 * SEARCH_TIME) * SEARCH_REST);
    }
    lock(&adapter.watch.searches).clone_from(&searches);
    searches
}

/// By pid. One that moved on while PostgreSQL was asked counts as waiting for nothing.
async fn read_stances(adapter: &Adapter) -> Result<HashMap<i32, Sighted>, Trouble> {
    let by_backend = |(part, it): (Arc<Part>, Activity)| Some((it.backend?, (part, it)));
    let mut parts: HashMap<_, _> = parts(adapter).into_iter().filter_map(by_backend).collect();
    if parts.values().all(|(_, activity)| activity.busy_since.is_none()) {
        return Ok(HashMap::new());
    }
    let pids: Vec<i32> = parts.keys().map(|backend| backend.pid).collect();
    let rows = adapter.watch.lookout.ask(adapter, AWAITED, &pids).await?;
    let live = lock(&adapter.parts);
    let sighted = rows.iter().filter_map(|row| {
        let backend = Backend { pid: row.get(0).ok()?, started: row.get(1).ok()? };
        let (part, activity) = parts.remove(&backend)?;
        let (since, now) = (row.get::<Option<_>>(2).ok()?, part.activity());
        let lock = row.get(3).ok()?;
        let awaited = since.filter(|_| now == activity).map(|since| Awaited { since, lock });
        let stance = Stance { serial: part.serial, activity, awaited };
        let is_live = live.get(&part.txn.id()).is_some_and(|it| Arc::ptr_eq(it, &part));
        (is_live && now.has_seat).then_some((backend.pid, (part, stance)))
    });
    Ok(sighted.collect())
}
