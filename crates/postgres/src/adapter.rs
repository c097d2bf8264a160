//! The server that the daemon talks to, for the life of one connection to it.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{
    Bytes, Caller, Reason, Result, TxnId, Vote,
    locks::Blockers,
    server::{Server, Visit},
};
use futures::future::BoxFuture;
use tokio::time::{Instant, timeout};

use crate::{
    Sql, Task,
    claims::Claims,
    connection::{Backend, Connection, Trouble},
    control::Control,
    janitor::{self, Janitor},
    lock,
    names::Names,
    parsed::Texts,
    part::Part,
    pool::Pool,
    promises::{Promise, Promises},
    reach::Reach,
    reasons::Place,
    restore_points::RestorePoints,
    restores::Restores,
    timelines::Timelines,
    upgrades::Losers,
    watch::{Watch, blockers_of},
};

/// A transaction that PostgreSQL has ended gets this long to hear why, since that may be a deadlock.
const NEWS_TIME: Duration = Duration::from_millis(100);

/// An outcome that takes longer may be in doubt.
const USUAL_COMMIT: Duration = Duration::from_millis(200);

/// The daemon gives last calls and votes 3 s in all, and then knows no better reason than a timeout.
const LAST_CALL_PATIENCE: Duration = Duration::from_millis(2500);

/// What the handlers and the background tasks share.
pub struct Adapter {
    pub place: Place,
    /// False if the service has asked for unlocked reads throughout.
    pub locks_reads: bool,
    pub names: Names,
    pub promises: Promises,
    pub restores: Restores,
    pub timelines: Arc<Timelines>,
    pub pool: Pool,
    pub control: Control,
    pub janitor: Janitor,
    pub watch: Watch,
    pub claims: Claims,
    pub texts: Texts,
    pub parts: Mutex<HashMap<TxnId, Arc<Part>>>,
    /// The pids of the last backends whose transactions aborted in mid-statement.
    pub cut_short: Mutex<VecDeque<i32>>,
}

impl Adapter {
    /// For a database whose history is in order.
    pub async fn accept(&self, connection: &Connection) -> Result<(), Trouble> {
        self.restores.accept(self, connection).await?;
        self.timelines.accept(connection).await
    }

    pub fn checkpoint(&self) -> Result<()> {
        self.promises.checkpoint(|| {
            self.restores.copy();
            self.timelines.write();
        })
    }

    pub fn note_cut_short(&self, backend: Backend) {
        let mut pids = lock(&self.cut_short);
        pids.truncate(4 * self.pool.size);
        pids.push_front(backend.pid);
    }

    /// Waits for all that has been voted for, and `counts`. Any of those may still be voting elsewhere, and wait
    /// for `txn` there. One that has been finished is no longer active, and so closes no cycle.
    pub async fn catch_up(
        &self,
        txn: &Caller,
        counts: impl Fn(&Promise) -> bool,
    ) -> Result<(), Trouble> {
        let open = self.promises.open_transactions(&counts);
        if open.is_empty() {
            return Ok(());
        }
        let _waiting = self.watch.waits().observe(txn, "an earlier outcome", Blockers::All(open));
        self.promises.catch_up(counts).await
    }

    /// The same for all. But it gives up on those that are late and whose writes are known, and then returns false.
    pub async fn try_to_catch_up(&self, txn: &Caller) -> Result<bool, Trouble> {
        let now = Instant::now();
        let punctual = self.catch_up(txn, |it| it.made_at + USUAL_COMMIT > now);
        timeout(USUAL_COMMIT, punctual).await.unwrap_or(Ok(()))?;
        self.catch_up(txn, |it| it.made_at <= now && it.concerns(&Reach::default())).await?;
        Ok(self.promises.open_transactions(|it| it.made_at <= now).is_empty())
    }

    /// PostgreSQL may have restarted, and an idle connection not have noticed. The daemon must hear of
    /// the locks that were lost before any reply that comes of this new connection.
    pub async fn quit_orphans(&self, new: &Connection) -> Result<(), Trouble> {
        let holders = self.holders();
        let living = if holders.is_empty() { Vec::new() } else { new.backends().await? };
        self.quit_unless(holders, |backend| living.contains(backend));
        Ok(())
    }

    /// PostgreSQL may also end one transaction by itself, and its connection be slow to say so. The daemon
    /// must hear of that before the reply of a writer, who may have passed the locks that were lost.
    pub async fn quit_losers(&self, writer: &Part, connection: &Connection) -> Result<(), Trouble> {
        let mut holders = self.holders();
        {
            // Two writers would otherwise each wait for the other's reach.
            let _turn = lock(&self.parts);
            let reach = lock(&writer.rows.reach);
            holders.retain(|(part, _)| {
                part.serial != writer.serial && reach.overlaps(&lock(&part.rows.reach))
            });
        }
        let working =
            if holders.is_empty() { Vec::new() } else { connection.working_pids().await? };
        let is_loser = |(part, backend): &(Arc<Part>, Backend)| {
            !working.contains(&backend.pid) && part.lock_keeper().is_some()
        };
        if holders.iter().any(is_loser) {
            tokio::time::sleep(NEWS_TIME).await;
        }
        self.quit_unless(holders, |backend| working.contains(&backend.pid));
        Ok(())
    }

    /// The parts whose owners may rely on their locks.
    fn holders(&self) -> Vec<(Arc<Part>, Backend)> {
        let parts = Vec::from_iter(lock(&self.parts).values().cloned());
        parts.into_iter().filter_map(|it| it.lock_keeper().map(|backend| (it, backend))).collect()
    }

    fn quit_unless(&self, holders: Vec<(Arc<Part>, Backend)>, lives: impl Fn(&Backend) -> bool) {
        for (part, backend) in holders {
            if !lives(&backend) && part.lock_keeper().is_some() {
                part.fail(self.place.explain(&Trouble::Away("its backend or its locks have gone")));
            }
        }
    }
}

pub type Handler = Arc<dyn Fn(Sql, Bytes) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>;

/// The server behind a [`crate::Door`]. A visit to it turns into an [`Sql`].
pub struct Postgres {
    pub(crate) adapter: Arc<Adapter>,
    handler: Handler,
    serials: AtomicU64,
    losers: Losers,
    restore_points: RestorePoints,
    _tasks: [Task; 2],
}

impl Postgres {
    pub(crate) fn new(adapter: Adapter, handler: Handler) -> Self {
        let adapter = Arc::new(adapter);
        let (swept, watched) = (adapter.clone(), adapter.clone());
        let _tasks = [
            Task::spawn(async move { janitor::run(&swept).await }),
            Task::spawn(async move { watched.watch.run(&watched).await }),
        ];
        Self {
            adapter,
            handler,
            serials: AtomicU64::new(0),
            losers: Losers::default(),
            restore_points: RestorePoints::default(),
            _tasks,
        }
    }

    fn join(&self, txn: &Caller) -> Arc<Part> {
        let new = || {
            let part = Part::new(txn.clone(), self.serials.fetch_add(1, Relaxed));
            self.losers.warn(txn, &part.upgrades);
            Arc::new(part)
        };
        lock(&self.adapter.parts).entry(txn.id()).or_insert_with(new).clone()
    }
}

impl Drop for Postgres {
    /// Its daemon has gone, so no outcome will come. The next run finishes what is prepared.
    fn drop(&mut self) {
        let gone = self.adapter.place.explain(&Trouble::Away("the service has lost its daemon"));
        self.adapter.promises.set_away(true);
        let parts = std::mem::take(&mut *lock(&self.adapter.parts));
        parts.values().for_each(|part| part.abandon(gone.clone()));
    }
}

impl From<Visit<Postgres>> for Sql {
    fn from(mut visit: Visit<Postgres>) -> Self {
        let (spare, adapter) = (Caller::clone(&visit), visit.server.adapter.clone());
        // It takes the visit's own handle, since a clone would be another flow.
        let txn = std::mem::replace(&mut *visit, spare);
        // If the transaction has ended, a new part would keep its connection and locks for ever.
        let part = lock(&adapter.parts).get(&txn.id()).cloned();
        let part = part.unwrap_or_else(|| Arc::new(Part::closed(txn.clone())));
        Self::new(txn, adapter, part)
    }
}

impl Server for Postgres {
    const KEEPS_FLOWS_APART: bool = true;
    const PREPARES_WHEN_ASKED: bool = true;
    const MARKS_CUTS: bool = true;
    const HEEDS_READ_ONLY: bool = true;

    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        let part = self.join(&txn);
        let reply =
            (self.handler)(Sql::new(txn, self.adapter.clone(), part.clone()), request).await;
        part.check()?;
        reply
    }

    fn expect_visit(&self, txn: &Caller) {
        self.join(txn);
    }

    async fn may_reject(&self, txn: TxnId) -> bool {
        let Some(part) = lock(&self.adapter.parts).get(&txn).cloned() else { return true };
        part.has_written(&self.adapter).await == Ok(false)
    }

    fn wants_last_call(&self, txn: TxnId) -> bool {
        lock(&self.adapter.parts).get(&txn).is_some_and(|part| part.has_deferred())
    }

    async fn last_call(&self, txn: Caller) -> Result<()> {
        let (adapter, part) = (&*self.adapter, self.join(&txn));
        let is_blocked = async {
            let end = tokio::time::sleep(LAST_CALL_PATIENCE);
            // The look may be slow, and the abort must not be.
            tokio::time::sleep(LAST_CALL_PATIENCE * 3 / 4).await;
            !tokio::join!(Box::pin(blockers_of(adapter, txn.id())), end).0.is_empty()
        };
        // It is dropped only after the part has failed, or its reason would come first.
        let checks = std::pin::pin!(part.run_deferred(adapter, &txn));
        tokio::select! {
            done = checks => Ok(done?),
            true = is_blocked => {
                let why = "at its commit, a deferred check or a change to the catalog waited for another \
                           transaction, and the votes have only 3 s. To wait longer for a check, end with \
                           SET CONSTRAINTS ALL IMMEDIATE";
                Err(part.fail(adapter.place.explain(&Trouble::Refused(Reason::Conflict, why.into()))).into())
            }
        }
    }

    async fn vote(&self, txn: Caller) -> Vote {
        let part = self.join(&txn);
        let vote = part.vote(&self.adapter).await.unwrap_or_else(|abort| {
            txn.quit(abort);
            Vote::Abort
        });
        if vote == Vote::ReadOnly {
            lock(&self.adapter.parts).remove(&txn.id());
            self.adapter.claims.release(part.serial);
            self.adapter.watch.waits().unlock(txn.id());
        }
        vote
    }

    async fn end(&self, txn: TxnId, committed: bool) {
        if committed {
            self.restore_points.wait_until_made().await;
        }
        self.adapter.restores.note_end(txn, committed);
        // It may have both: an earlier run's vote, and a part from a late call to this run.
        self.adapter.promises.end_inherited(txn, committed);
        let part = lock(&self.adapter.parts).remove(&txn);
        if let Some(part) = part {
            if !committed {
                self.losers.note(&part.txn, &part.upgrades);
            }
            // If this was a victim, its seat must go to the member of its cycle that waits for one.
            self.adapter.pool.prefer(&self.adapter.watch.waits().suspects());
            part.end(&self.adapter, committed).await;
            self.adapter.claims.release(part.serial);
            self.adapter.watch.waits().unlock(txn);
        }
    }

    async fn refresh_waits(&self) {
        self.adapter.watch.refresh(&self.adapter).await;
    }

    fn mark_cut(&self, name: String) -> impl Future<Output = Result<()>> {
        self.restore_points.make(&self.adapter, name)
    }

    async fn checkpoint(&self) -> Result<()> {
        self.adapter.checkpoint()
    }
}
