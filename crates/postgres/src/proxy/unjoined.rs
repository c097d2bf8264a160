//! Keeps the rest of a request from committing by itself, once its join has ended.
//!
//! The proxy does not see where a request ends, and a driver's pool may give its next statement any connection. But an
//! owner asks to commit only when it has all responses. So on a connection that has ever joined, a write that joins
//! nothing commits only once the owners of the latest joins have asked. If it is part of a request, one never does.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use amalgam::{Abort, Reason};
use tokio::time::{Instant, sleep, timeout};

use crate::{Sql, adapter::Adapter, lock, part::Part, watch};

/// How long a request may go on after its join has ended, if its transaction has aborted or it has changed connections.
const RECENT: Duration = Duration::from_secs(10);
/// For those owners to ask.
const PATIENCE: Duration = Duration::from_secs(2);

/// A connection's last join.
#[derive(Clone, Default)]
pub struct LastJoin {
    /// Nothing if the client has been told that it failed.
    part: Option<Arc<Part>>,
    /// Its number among the [`Ended`].
    number: Option<u64>,
}

/// The last joins of all connections, which outlast their transactions here.
#[derive(Default)]
pub struct Ended {
    parts: HashMap<u64, Arc<Part>>,
    count: u64,
}

fn is_recent(part: &Part) -> bool {
    lock(&part.left_at).is_some_and(|it| it.elapsed() < RECENT)
}

/// The transactions whose requests may still be running without a join.
fn unanswered(adapter: &Adapter) -> Vec<Arc<Part>> {
    let is_unanswered = |part: &&Arc<Part>| part.is_asked.borrow().is_none() && is_recent(part);
    lock(&adapter.parts).values().filter(is_unanswered).cloned().collect()
}

impl LastJoin {
    pub fn of(part: Arc<Part>) -> Self {
        Self { part: Some(part), number: None }
    }

    pub fn end(&mut self, ended: &Mutex<Ended>) {
        if let (Some(part), None) = (&self.part, self.number) {
            *lock(&part.left_at) = Some(Instant::now());
            let Ended { parts, count } = &mut *lock(ended);
            *count += 1;
            parts.insert(*self.number.insert(*count), part.clone());
            // Those of connections that have closed.
            if count.is_multiple_of(1024) {
                parts.retain(|_, part| is_recent(part) && *part.is_asked.borrow() != Some(true));
            }
        }
    }

    /// Its connection has gone on to another request.
    pub fn forget(self, ended: &Mutex<Ended>) {
        self.number.and_then(|it| lock(ended).parts.remove(&it));
    }

    /// The client has been told of an error.
    pub fn note_error(&mut self) {
        self.part.take_if(|_| self.number.is_none());
    }

    /// Whether what this connection has done since may be part of a request.
    pub async fn may_go_on(&self, adapter: &Adapter, ended: &Mutex<Ended>) -> bool {
        let mut parts = unanswered(adapter);
        parts.extend(lock(ended).parts.values().filter(|it| is_recent(it)).cloned());
        parts.extend(self.part.clone().filter(|it| it.is_asked.borrow().is_none()));
        let are_asked = async {
            for part in parts.iter().rev() {
                let is_asked =
                    part.is_asked.subscribe().wait_for(Option::is_some).await.map(|it| *it);
                if !matches!(is_asked, Ok(Some(true))) {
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
            let mut parts = unanswered(&sql.adapter);
            parts.extend(self.part.clone());
            sleep(PATIENCE).await;
            let blockers = watch::blockers_of(&sql.adapter, sql.id()).await;
            if parts
                .iter()
                .any(|it| it.is_asked.borrow().is_none() && blockers.contains(&it.txn.id()))
            {
                let why = "this statement has joined no transaction, and waits for one whose join has just \
                           ended, and which may be waiting for this client's response. Read what the response \
                           needs before COMMIT. In SQLAlchemy, give the session expire_on_commit=False";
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
