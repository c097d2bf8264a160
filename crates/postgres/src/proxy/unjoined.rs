//! Keeps the rest of a request from committing by itself, once its join has ended.
//!
//! A driver's pool may give a request's next statement any connection. So a write that joins nothing commits only once
//! its program's requests are over: their callers have the responses, or their owners have asked to commit. If it is
//! part of one, that never happens.
//!
//! Nor does it if a transaction aborts before the response. A request that has heard of no failure then believes in its
//! transaction for as long as it runs, which may be as long as its process does.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use amalgam::{Abort, Reason, TxnId};
use tokio::{
    sync::watch::Receiver,
    time::{Instant, sleep, timeout},
};

use super::origin::Origin;
use crate::{Sql, lock, watch};

/// How long a request is taken to go on after it has heard that its join has failed.
const RECENT: Duration = Duration::from_secs(10);
/// For a request to be over.
const PATIENCE: Duration = Duration::from_secs(2);

/// The joins that have ended, and whose requests may not have.
#[derive(Default)]
pub struct Ended(Mutex<Vec<Join>>);

#[derive(Clone)]
struct Request {
    txn: TxnId,
    /// See [`crate::part::Part::is_asked`].
    is_asked: Receiver<Option<bool>>,
    is_answered: Receiver<bool>,
    /// Until an upgrade from an earlier release is finalized, no answer is reported.
    is_reported: bool,
    /// Its owner is on this host. So that may be the client itself, which goes on after the response.
    may_be_owner: bool,
}

#[derive(Clone)]
struct Join {
    request: Request,
    ended_at: Instant,
    /// Its client's `COMMIT` has succeeded.
    has_ended_well: bool,
    origin: Arc<Origin>,
    connection: Weak<()>,
}

/// One connection's joins.
#[derive(Clone)]
pub struct Joins {
    pub origin: Arc<Origin>,
    ended: Arc<Ended>,
    current: Option<Request>,
    /// From its first join until it closes.
    life: Option<Arc<()>>,
}

impl Join {
    fn may_go_on(&self) -> bool {
        let Request { is_asked, is_answered, .. } = &self.request;
        let lives = || self.origin.is_running().unwrap_or_else(|| self.is_connected());
        let is_awaited = self.request.may_be_owner && self.is_undecided();
        let is_over = *is_answered.borrow() && !is_awaited || *is_asked.borrow() == Some(true);
        !is_over && (self.is_fresh() || self.is_misled() && lives())
    }

    fn is_undecided(&self) -> bool {
        self.request.is_asked.borrow().is_none()
    }

    fn is_fresh(&self) -> bool {
        self.is_undecided() || self.ended_at.elapsed() < RECENT
    }

    /// If its transaction has aborted, its request was under way then, and does not know.
    fn is_misled(&self) -> bool {
        self.has_ended_well && self.request.is_reported
    }

    fn is_connected(&self) -> bool {
        self.connection.strong_count() > 0
    }

    /// False if it never will be. The news of a response may come after that of an abort.
    async fn wait_until_over(self) -> bool {
        let may_be_answered = self.is_misled() || self.is_undecided();
        let Request { mut is_asked, mut is_answered, may_be_owner, .. } = self.request;
        if may_be_owner {
            _ = is_asked.wait_for(Option::is_some).await;
        }
        tokio::select! {
            true = async { is_asked.wait_for(Option::is_some).await.is_ok_and(|it| *it == Some(true)) } => true,
            true = async { is_answered.wait_for(|&it| it).await.is_ok() }, if may_be_answered => true,
            else => false,
        }
    }
}

/// Of those that count for good, one for each process is enough.
fn prune(joins: &mut Vec<Join>) {
    let mut lasting = Vec::<Arc<Origin>>::new();
    joins.retain(|join| {
        let is_kept = join.may_go_on()
            && (join.is_fresh() || !lasting.iter().any(|it| it.is_surely(&join.origin)));
        lasting.extend((is_kept && !join.is_fresh()).then(|| join.origin.clone()));
        is_kept
    });
}

impl Joins {
    pub fn new(origin: Origin, ended: Arc<Ended>) -> Self {
        Self { origin: Arc::new(origin), ended, current: None, life: None }
    }

    pub fn begin(&mut self, sql: &Sql, token: &str) {
        self.current = Some(Request {
            txn: sql.id(),
            is_asked: sql.part.is_asked.subscribe(),
            is_answered: sql.adapter.requests.watch(token),
            // Both came with the same version of the daemons' protocol.
            is_reported: sql.has_lineage(),
            may_be_owner: sql.id().birth == sql.adapter.place.host,
        });
    }

    /// Its client is about to hear of success, and may then close the socket by which its process is found.
    pub async fn end_well(&mut self) {
        if self.current.is_some() {
            self.origin.owner().await;
            self.note_end(true);
        }
    }

    /// Ends a join that has not ended well.
    pub fn end(&mut self) {
        self.note_end(false);
    }

    fn note_end(&mut self, has_ended_well: bool) {
        let Some(request) = self.current.take() else { return };
        let ended = &mut *lock(&self.ended.0);
        if ended.len() == ended.capacity() {
            prune(ended);
            ended.reserve(ended.len());
        }
        ended.push(Join {
            request,
            ended_at: Instant::now(),
            has_ended_well,
            origin: self.origin.clone(),
            connection: Arc::downgrade(self.life.get_or_insert_default()),
        });
    }

    /// Those whose requests this connection may be carrying on.
    async fn suspects(&self) -> Vec<Join> {
        let joins = {
            let ended = &mut *lock(&self.ended.0);
            prune(ended);
            ended.clone()
        };
        let mut suspects = Vec::new();
        for join in joins {
            let may_share_pool = self.life.is_some() || join.is_connected();
            if (may_share_pool || join.is_undecided() || join.is_misled())
                && self.origin.may_be(&join.origin).await
                // Where Linux shows no process, a migration looks like the service, and must not be refused for good.
                && (join.is_fresh() || self.life.is_some() || self.origin.is_surely(&join.origin))
            {
                suspects.push(join);
            }
        }
        suspects
    }

    pub fn are_all_over(&self) -> bool {
        !lock(&self.ended.0).iter().any(Join::may_go_on)
    }

    /// Whether what this connection has done without a join may be part of a request.
    pub async fn may_go_on(&self) -> bool {
        let joins = self.suspects().await;
        let are_over = async {
            for join in joins {
                if !join.wait_until_over().await {
                    return false;
                }
            }
            true
        };
        timeout(PATIENCE, are_over).await != Ok(true)
    }

    /// Returns if a statement of this transaction, which joins nothing, waits for one that may be waiting for its client.
    pub async fn is_in_the_way_of(&self, sql: &Sql) -> Abort {
        loop {
            sleep(PATIENCE).await;
            let mut joins = self.suspects().await;
            // Without a pool, it is more likely to be a wait like any other.
            joins.retain(|it| self.life.is_some() || it.is_connected());
            joins.retain(|it| it.ended_at.elapsed() >= PATIENCE);
            if joins.is_empty() {
                continue;
            }
            let blockers = watch::blockers_of(&sql.adapter, sql.id()).await;
            if joins.iter().any(|it| it.is_undecided() && blockers.contains(&it.request.txn)) {
                let why = "this statement has joined no transaction, and waits for one whose join has just \
                           ended, and which may be waiting for this client's response. Read what the response \
                           needs before COMMIT. In SQLAlchemy, join in `with engine.begin() as connection`, and \
                           use Session(connection). Or give the session expire_on_commit=False";
                return Abort::new(Reason::Vetoed, why);
            }
        }
    }
}

pub fn refusal() -> Abort {
    let why = "this write has joined no transaction, and may be the rest of a request of this program whose \
               caller has had no response. A join ends at the first COMMIT or ROLLBACK, so commit once \
               in a request. If the write is no part of one, \
               say SET amalgam.unjoined_writes = allowed";
    Abort::new(Reason::Vetoed, why)
}
