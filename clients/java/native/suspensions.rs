//! Shows the deadlock detector that a suspended transaction waits for the one that its thread runs meanwhile.
//!
//! Only a server can report a wait, and only during a call. So the process has a server without a name, and the
//! suspended transaction makes a call to it that lasts as long as the wait.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use amalgam::{
    Bytes, Caller, Door, Error, Result, TxnId,
    locks::Blockers,
    server::{Server, Visit, Waiting, Waits},
};
use tokio::{sync::oneshot, task::JoinHandle};

use crate::Task;

/// It connects when it is first needed.
pub struct Suspensions {
    socket: PathBuf,
    door: Door<Visit<Reporter>>,
    server: OnceLock<Task>,
}

/// The wait ends when this is dropped.
pub struct Report {
    waiting: OnceLock<(Caller, Waiting)>,
    _call: oneshot::Sender<()>,
}

impl Report {
    /// Whether it was a guess, and the detector has found it in a cycle.
    pub fn is_in_cycle(&self) -> bool {
        self.waiting.get().is_some_and(|(call, waiting)| waiting.has_ended() && !call.is_over())
    }
}

impl Suspensions {
    pub fn new(socket: PathBuf) -> Self {
        Self { socket, door: Door::new(), server: OnceLock::new() }
    }

    /// Also gives the call. None while its server is not connected.
    pub fn report(
        &self,
        mut outer: Caller,
        inner: TxnId,
        is_guess: bool,
    ) -> Option<(Arc<Report>, JoinHandle<Result<()>>)> {
        self.server.get_or_init(|| {
            let (door, socket) = (self.door.clone(), self.socket.clone());
            Task::spawn(async move { _ = door.serve_as_guest(socket, Reporter).await })
        });
        let door = self.door.is_open().then(|| self.door.clone())?;
        let (_call, over) = oneshot::channel();
        let report = Arc::new(Report { waiting: OnceLock::new(), _call });
        let standing = Arc::downgrade(&report);
        let stay = async move |visit: Visit<Reporter>| {
            if let Some(report) = standing.upgrade() {
                let waiting =
                    visit.server.0.begin(&visit, "its thread", Blockers::All(vec![inner]));
                if is_guess {
                    waiting.mark_as_guess();
                }
                _ = report.waiting.set((Caller::clone(&visit), waiting));
            }
            _ = over.await;
            Ok(())
        };
        // An abort dooms the transaction, and nothing else need fail its commit.
        let call = tokio::spawn(async move { door.join(&mut outer, stay).await.or(Ok(())) });
        Some((report, call))
    }
}

struct Reporter(Waits);

impl Server for Reporter {
    async fn handle(&self, _: Caller, _: Bytes) -> Result<Bytes> {
        Err(Error::rejected("it takes no calls"))
    }
}
