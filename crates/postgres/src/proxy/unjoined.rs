//! Keeps the rest of a request from committing by itself, once its join has ended.
//!
//! The proxy does not see where a request ends, and a driver's pool may give its next statement any connection. But an
//! owner asks to commit only when it has all responses. So a write that joins nothing commits only once the owners of
//! its program's joins have asked. If it is part of a request, one never does.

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
use crate::{Sql, lock, part::Part, watch};

/// How long a request may go on after its join has ended, if its transaction has aborted.
const RECENT: Duration = Duration::from_secs(10);
/// For those owners to ask.
const PATIENCE: Duration = Duration::from_secs(2);

/// The joins that have ended, and whose requests may not have.
#[derive(Default)]
pub struct Ended(Mutex<Vec<Join>>);

#[derive(Clone)]
struct Join {
    txn: TxnId,
    /// See [`Part::is_asked`].
    is_asked: Receiver<Option<bool>>,
    ended_at: Instant,
    origin: Arc<Origin>,
    connection: Weak<()>,
}

/// One connection's joins.
#[derive(Clone)]
pub struct Joins {
    pub origin: Arc<Origin>,
    ended: Arc<Ended>,
    current: Option<Arc<Part>>,
    /// From its first join until it closes.
    life: Option<Arc<()>>,
}

impl Join {
    fn may_go_on(&self) -> bool {
        self.is_asked.borrow().is_none_or(|is_asked| !is_asked && self.ended_at.elapsed() < RECENT)
    }

    fn is_undecided(&self) -> bool {
        self.is_asked.borrow().is_none()
    }
}

impl Joins {
    pub fn new(origin: Origin, ended: Arc<Ended>) -> Self {
        Self { origin: Arc::new(origin), ended, current: None, life: None }
    }

    pub fn begin(&mut self, part: Arc<Part>) {
        self.current = Some(part);
    }

    pub fn end(&mut self) {
        let Some(part) = self.current.take() else { return };
        let ended = &mut *lock(&self.ended.0);
        if ended.len() == ended.capacity() {
            ended.retain(Join::may_go_on);
            ended.reserve(ended.len());
        }
        ended.push(Join {
            txn: part.txn.id(),
            is_asked: part.is_asked.subscribe(),
            ended_at: Instant::now(),
            origin: self.origin.clone(),
            connection: Arc::downgrade(self.life.get_or_insert_default()),
        });
    }

    /// Those whose requests this connection may be carrying on.
    async fn suspects(&self) -> Vec<Join> {
        let joins = {
            let ended = &mut *lock(&self.ended.0);
            ended.retain(Join::may_go_on);
            ended.clone()
        };
        let mut suspects = Vec::new();
        for join in joins {
            let may_share_pool = self.life.is_some() || join.connection.strong_count() > 0;
            if (may_share_pool || join.is_undecided()) && self.origin.may_be(&join.origin).await {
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
        let are_asked = async {
            for mut join in joins {
                if !join.is_asked.wait_for(Option::is_some).await.is_ok_and(|it| *it == Some(true))
                {
                    return false;
                }
            }
            true
        };
        timeout(PATIENCE, are_asked).await != Ok(true)
    }

    /// Returns if a statement of this transaction, which joins nothing, waits for one that may be waiting for its client.
    pub async fn is_in_the_way_of(&self, sql: &Sql) -> Abort {
        loop {
            sleep(PATIENCE).await;
            let mut joins = self.suspects().await;
            // Without a pool, it is more likely to be a wait like any other.
            joins.retain(|it| self.life.is_some() || it.connection.strong_count() > 0);
            joins.retain(|it| it.ended_at.elapsed() >= PATIENCE);
            if joins.is_empty() {
                continue;
            }
            let blockers = watch::blockers_of(&sql.adapter, sql.id()).await;
            if joins.iter().any(|it| it.is_undecided() && blockers.contains(&it.txn)) {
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
    let why = "this write has joined no transaction, and would commit by itself. A join ends at the first \
               COMMIT or ROLLBACK, so commit once in a request. If the write is no part of one, \
               say SET amalgam.unjoined_writes = allowed";
    Abort::new(Reason::Vetoed, why)
}
