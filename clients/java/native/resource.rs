//! The two-phase server that stands for one XA resource manager.
//!
//! Its work comes from owners in this process. They talk to the resource manager themselves, so the
//! server only joins their transactions, passes the daemon's Prepare on to them, and logs their votes.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use amalgam::{
    Abort, Bytes, Caller, Door, Error, Host, Reason, Result, Style, TxnId, Vote,
    server::{Server, Start, Visit},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

use crate::{Task, recovery, upcalls::Manager, votes::Votes, waits::Watch};

/// A second process may wait for days, so its looks at the door get this rare.
const LOOK_PAUSE_MAX: Duration = Duration::from_millis(50);

/// What outlives each connection to the daemon.
pub struct Resource {
    pub host: Host,
    pub name: String,
    pub manager: Manager,
    pub door: Door<Visit<Session>>,
    /// Wakes recovery.
    pub has_orphans: Notify,
    parts: Mutex<HashMap<TxnId, Arc<Part>>>,
    votes: Mutex<Weak<Votes>>,
}

/// A transaction whose branches are in the hands of its owner.
pub struct Part {
    pub txn: Caller,
    pub since: Instant,
    /// True once the owner does no more work.
    pub is_ending: watch::Receiver<bool>,
    /// The resource's place among those of the transaction.
    pub index: usize,
    pub prepares: mpsc::UnboundedSender<Prepare>,
}

/// Asks an owner to prepare its branches at one resource.
pub struct Prepare {
    pub index: usize,
    pub vote: oneshot::Sender<Result<Prepared, Abort>>,
}

/// What an owner has prepared at one resource.
pub enum Prepared {
    Nothing,
    /// A receipt is a row that shows whether its branch has committed.
    Branches {
        receipts: Vec<String>,
    },
}

impl Resource {
    /// Returns once the server takes work. It serves until the task is dropped.
    ///
    /// Like any server it waits for its daemon, and for another process that has its name, as long as `may_wait` passes.
    pub async fn open(
        host: Host,
        socket: PathBuf,
        name: String,
        manager: Manager,
        mut may_wait: impl FnMut() -> Result<()>,
    ) -> Result<(Arc<Self>, Task)> {
        let (door, has_orphans, parts, votes) = Default::default();
        let resource = Arc::new(Self { host, name, manager, door, has_orphans, parts, votes });
        let (served, (fail, mut failed)) = (resource.clone(), mpsc::channel(1));
        let task = Task::spawn(async move {
            loop {
                let recover = |start| Session::recover(served.clone(), start);
                let Err(error) =
                    served.door.serve(&socket, &served.name, Style::TwoPhase, recover).await;
                if let Err(unheard) = fail.send(error).await {
                    served.manager.warn(unheard.0.to_string());
                }
                sleep(Duration::from_secs(1)).await;
            }
        });
        let since = Instant::now();
        while !resource.door.is_open() {
            let pause = (since.elapsed() / 8).clamp(Duration::from_millis(2), LOOK_PAUSE_MAX);
            if let Ok(Some(error)) = timeout(pause, failed.recv()).await {
                return Err(error);
            }
            may_wait()?;
        }
        Ok((resource, task))
    }

    /// Returns the global part of the Xid for its branches.
    pub fn add_part(&self, part: Part) -> Result<String> {
        let (txn, votes) = (part.txn.unproved_id(), self.votes()?);
        self.parts.lock().insert(txn, Arc::new(part));
        Ok(votes.global_id(txn))
    }

    pub fn votes(&self) -> Result<Arc<Votes>> {
        Ok(self
            .votes
            .lock()
            .upgrade()
            .ok_or_else(|| failure("the resource has lost its daemon"))?)
    }

    /// The owner lets go. What it has not finished is left to recovery.
    pub fn remove_part(&self, txn: TxnId, is_finished: bool) {
        self.parts.lock().remove(&txn);
        match self.votes.lock().upgrade() {
            Some(votes) if is_finished => votes.note_finished(txn),
            _ => self.has_orphans.notify_one(),
        }
    }

    pub fn part(&self, txn: TxnId) -> Option<Arc<Part>> {
        self.parts.lock().get(&txn).cloned()
    }

    pub fn parts(&self) -> Vec<Arc<Part>> {
        self.parts.lock().values().cloned().collect()
    }

    /// Frees the locks of a transaction that cannot commit, without waiting for its owner to notice.
    pub fn interrupt(&self, txn: TxnId) {
        if self.part(txn).is_some() {
            self.manager.interrupt(txn);
        }
    }
}

pub fn failure(detail: impl Into<String>) -> Abort {
    Abort::new(Reason::Failure, detail.into())
}

/// The server, for the life of one connection to the daemon.
pub struct Session {
    resource: Arc<Resource>,
    votes: Arc<Votes>,
    watch: Arc<Watch>,
    _chores: Task,
}

impl Session {
    async fn recover(resource: Arc<Resource>, start: Start) -> Result<Self> {
        let votes = Arc::new(Votes::recover(start.log, &start.in_doubt).await?);
        *resource.votes.lock() = Arc::downgrade(&votes);
        let watch = Arc::new(Watch::new(resource.clone(), start.waits));
        let shared = (resource.clone(), votes.clone(), watch.clone());
        let _chores = Task::spawn(async move {
            let (resource, votes, watch) = shared;
            tokio::join!(
                recovery::run(&resource, &votes),
                recovery::relieve(&resource, &votes),
                watch.run(),
                recovery::settle(&resource, &votes)
            );
        });
        Ok(Self { resource, votes, watch, _chores })
    }
}

impl Server for Session {
    /// Its calls only make it join. Statements reach the database past it.
    const KEEPS_FLOWS_APART: bool = true;
    const PREPARES_WHEN_ASKED: bool = true;

    /// An owner makes one empty call, so that its transaction joins.
    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        let part = self.resource.part(txn.unproved_id());
        part.map(|_| Bytes::new()).ok_or_else(|| Error::veto("an XA resource takes no calls"))
    }

    async fn vote(&self, txn: Caller) -> Vote {
        let asked = async {
            let given_up = || failure("its owner has given up");
            let part = self.resource.part(txn.unproved_id()).ok_or_else(given_up)?;
            let (vote, voted) = oneshot::channel();
            _ = part.prepares.send(Prepare { index: part.index, vote });
            let Prepared::Branches { receipts } = voted.await.map_err(|_| given_up())?? else {
                return Ok(Vote::ReadOnly);
            };
            self.votes
                .cast(txn.unproved_id(), receipts)
                .map_err(|error| failure(error.to_string()))?;
            Ok(Vote::Recoverable)
        };
        asked.await.unwrap_or_else(|abort| {
            txn.quit(abort);
            Vote::Abort
        })
    }

    async fn end(&self, txn: TxnId, committed: bool) {
        self.votes.note_end(txn, committed);
        if !committed {
            self.resource.interrupt(txn);
        }
    }

    async fn refresh_waits(&self) {
        self.watch.refresh().await;
    }

    async fn checkpoint(&self) -> Result<()> {
        self.votes.checkpoint().await
    }
}

/// The daemon aborts all that a lost server had not voted for, and sends no End.
impl Drop for Session {
    fn drop(&mut self) {
        self.resource
            .parts()
            .iter()
            .for_each(|part| self.resource.interrupt(part.txn.unproved_id()));
    }
}
