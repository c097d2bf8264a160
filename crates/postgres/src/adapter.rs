//! The server that the daemon talks to, for the life of one connection to it.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use amalgam::{Bytes, Caller, Error, HostId, Result, TxnId, Vote, server::Server};

use crate::{
    Sql, Task, connection::Steward, janitor, lock, names::Names, part::Part, pool::Pool,
    promises::Promises, watch::Watch,
};

/// What the handlers and the two background tasks share.
pub struct Adapter {
    pub host: HostId,
    pub service: String,
    pub names: Names,
    pub promises: Promises,
    pub pool: Pool,
    pub steward: Steward,
    pub watch: Watch,
    pub parts: Mutex<HashMap<TxnId, Arc<Part>>>,
}

pub struct Participant<H> {
    adapter: Arc<Adapter>,
    handler: H,
    serials: AtomicU64,
    _tasks: [Task; 2],
}

impl<H> Participant<H> {
    pub fn new(adapter: Adapter, handler: H) -> Self {
        let adapter = Arc::new(adapter);
        let (swept, watched) = (adapter.clone(), adapter.clone());
        let _tasks = [
            Task::spawn(async move { janitor::run(&swept).await }),
            Task::spawn(async move { watched.watch.run(&watched).await }),
        ];
        Self { adapter, handler, serials: AtomicU64::new(0), _tasks }
    }

    fn join(&self, txn: &Caller) -> Arc<Part> {
        let new = || Arc::new(Part::new(txn.clone(), self.serials.fetch_add(1, Relaxed)));
        lock(&self.adapter.parts).entry(txn.id()).or_insert_with(new).clone()
    }
}

impl<H, F> Server for Participant<H>
where
    H: Fn(Sql, Bytes) -> F + Sync,
    F: Future<Output = Result<Bytes>> + Send,
{
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        let (adapter, part) = (&self.adapter, self.join(&txn));
        let reply = (self.handler)(Sql::new(txn, adapter.clone(), part.clone()), request).await;
        part.check()?;
        match reply {
            // A rejection lets the transaction go on, which could commit half a call.
            Err(Error::Rejected(why)) if part.has_written(adapter).await? => Err(Error::veto(why)),
            other => other,
        }
    }

    async fn vote(&self, txn: Caller) -> Vote {
        let vote = self.join(&txn).vote(&self.adapter).await.unwrap_or_else(|abort| {
            txn.quit(abort);
            Vote::Abort
        });
        if vote == Vote::ReadOnly {
            lock(&self.adapter.parts).remove(&txn.id());
        }
        vote
    }

    async fn end(&self, txn: TxnId, committed: bool) {
        let part = lock(&self.adapter.parts).remove(&txn);
        match part {
            Some(part) => part.end(&self.adapter, committed).await,
            None => self.adapter.promises.end_inherited(txn, committed),
        }
    }

    async fn refresh_waits(&self) {
        self.adapter.watch.refresh(&self.adapter).await;
    }

    async fn checkpoint(&self) -> Result<()> {
        self.adapter.promises.checkpoint()
    }
}
