//! Keeps the rest of a request from committing by itself, once its join has ended.
//!
//! The proxy does not see where a request ends, and a driver's pool may give its next statement any connection. But an
//! owner asks to commit only when it has all responses. So on a connection that has ever joined, a write that joins
//! nothing commits only once the owners of the latest joins have asked. If it is part of a request, one never does.

use std::{sync::Arc, time::Duration};

use amalgam::{Abort, Reason};
use tokio::time::{Instant, sleep, timeout};

use crate::{Sql, adapter::Adapter, lock, part::Part, watch};

/// How long a request may go on after its join has ended on another connection.
const RECENT: Duration = Duration::from_secs(10);
/// For those owners to ask.
const PATIENCE: Duration = Duration::from_secs(2);

/// A connection's last join.
#[derive(Clone, Default)]
pub struct LastJoin {
    /// Nothing if the join has failed.
    part: Option<Arc<Part>>,
    ended: Option<Instant>,
}

/// The transactions whose requests may still be running without a join.
fn unanswered(adapter: &Adapter) -> Vec<Arc<Part>> {
    let is_unanswered = |part: &&Arc<Part>| {
        part.is_asked.borrow().is_none()
            && lock(&part.left_at).is_some_and(|it| it.elapsed() < RECENT)
    };
    lock(&adapter.parts).values().filter(is_unanswered).cloned().collect()
}

impl LastJoin {
    pub fn of(part: Arc<Part>) -> Self {
        Self { part: Some(part), ended: None }
    }

    pub fn end(&mut self) {
        if self.ended.is_none() {
            self.ended = Some(Instant::now());
            self.part.iter().for_each(|it| *lock(&it.left_at) = self.ended);
        }
    }

    /// Whether what this connection has done since may be part of a request. One whose transaction has aborted may go
    /// on for as long as `limit`.
    pub async fn may_go_on(&self, adapter: &Adapter, limit: Duration) -> bool {
        let (mut parts, is_recent) =
            (unanswered(adapter), self.ended.is_some_and(|it| it.elapsed() < limit));
        match &self.part {
            Some(part) if is_recent || part.is_asked.borrow().is_none() => parts.push(part.clone()),
            None if is_recent => return true,
            _ => {}
        }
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
