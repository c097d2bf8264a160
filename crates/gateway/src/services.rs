//! The services that the gateway holds for its clients. Each call to one waits until a client takes it.

use std::{convert::Infallible, path::Path, sync::Arc};

use amalgam::{
    Abort, Bytes, Caller, Door, Error, Reason, Result, Style,
    server::{Server, Visit},
    store::{Access, Durability},
};
use tokio::sync::{Mutex, mpsc, oneshot, watch};

use crate::{
    attendance::Attendance,
    sessions::{Role, Session, Sessions},
};

/// What the gateway keeps for a service.
#[derive(Clone, Copy)]
pub enum ServiceKind {
    /// Nothing. Its handlers only call others.
    Stateless,
    /// A key-value store.
    Store(Durability),
}

enum Entrance {
    Nameless(Door<Caller>),
    Stateless(Door<Visit<Stateless>>),
    Store(Door<Access>, Durability),
}

/// A handler's session, and its request.
type Call = (Arc<Session>, Bytes);

pub struct Service {
    entrance: Entrance,
    sessions: Arc<Sessions>,
    /// It holds one call. The others wait to be sent, and so leave the queue when they are aborted.
    calls: mpsc::Sender<Call>,
    untaken: Mutex<mpsc::Receiver<Call>>,
    attendance: Attendance,
}

struct Stateless(Arc<Service>);

impl Server for Stateless {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        self.0.handle(txn, None, request).await
    }
}

impl Service {
    pub fn new(name: &str, kind: ServiceKind, sessions: Arc<Sessions>) -> Self {
        let entrance = match kind {
            ServiceKind::Stateless if name.is_empty() => Entrance::Nameless(Door::new()),
            ServiceKind::Stateless => Entrance::Stateless(Door::new()),
            ServiceKind::Store(durability) => Entrance::Store(Door::new(), durability),
        };
        let (calls, untaken) = mpsc::channel(1);
        Self {
            entrance,
            sessions,
            calls,
            untaken: Mutex::new(untaken),
            attendance: Attendance::default(),
        }
    }

    pub async fn serve(self: &Arc<Self>, socket: &Path, name: &str) -> Result<Infallible> {
        let say = |is_unattended| match &self.entrance {
            Entrance::Nameless(_) => {}
            Entrance::Stateless(door) => door.say_unattended(is_unattended),
            Entrance::Store(door, _) => door.say_unattended(is_unattended),
        };
        tokio::select! {
            ended = self.keep_open(socket, name) => ended,
            never = self.attendance.watch(self.sessions.default_idle, say) => Ok(never),
        }
    }

    async fn keep_open(self: &Arc<Self>, socket: &Path, name: &str) -> Result<Infallible> {
        match &self.entrance {
            Entrance::Nameless(door) => door.serve(socket).await,
            Entrance::Stateless(door) => {
                let start = |_| async { Ok(Stateless(self.clone())) };
                door.serve(socket, name, Style::Stateless, start).await
            }
            Entrance::Store(door, durability) => {
                let handle = |txn: Access, it| self.handle(Caller::shared(&txn), Some(txn), it);
                door.serve(socket, name, *durability, handle).await
            }
        }
    }

    /// Whether it is connected to the daemon and has recovered.
    pub fn is_open(&self) -> bool {
        match &self.entrance {
            Entrance::Nameless(door) => door.is_open(),
            Entrance::Stateless(door) => door.is_open(),
            Entrance::Store(door, _) => door.is_open(),
        }
    }

    /// Waits for the oldest call that is still wanted. Dropping the future loses none.
    pub async fn next_call(&self) -> Call {
        let _poller = self.attendance.poll();
        let mut untaken = self.untaken.lock().await;
        loop {
            let call = untaken.recv().await.expect("the service keeps a sender");
            if self.sessions.find(&call.0.handle).is_some() {
                return call;
            }
        }
    }

    /// Redeems a token, for a session like that of a call.
    pub async fn join(self: Arc<Self>, token: String) -> Result<Arc<Session>> {
        self.attendance.note_join();
        let (admit, admitted) = oneshot::channel();
        let (service, (visiting, visit)) = (self.clone(), watch::channel(None));
        let work = move |txn, store| async move {
            let deliver = |session: Arc<Session>| async {
                _ = session.visit.set(visit);
                _ = admit.send(session);
            };
            service.delegate(txn, store, deliver).await
        };
        let entered = tokio::spawn(async move {
            let entered = match &self.entrance {
                Entrance::Nameless(door) => door.enter(&token, |txn| work(txn, None)).await,
                Entrance::Stateless(door) => {
                    door.enter(&token, |txn| work(Caller::clone(&txn), None)).await
                }
                Entrance::Store(door, _) => {
                    door.enter(&token, |txn| work(Caller::shared(&txn), Some(txn))).await
                }
            };
            _ = visiting
                .send(entered.clone().err().filter(|it| it.reason() == Some(Reason::Failure)));
            entered
        });
        match admitted.await {
            Ok(session) => Ok(session),
            Err(unsent) => entered.await.map_err(Error::veto)?.and(Err(Error::veto(unsent))),
        }
    }

    async fn handle(&self, txn: Caller, store: Option<Access>, request: Bytes) -> Result<Bytes> {
        self.attendance.note_call();
        self.delegate(txn, store, |session| async { _ = self.calls.send((session, request)).await })
            .await
    }

    /// Opens a session, has `deliver` bring it to a client, and waits for that client's reply.
    async fn delegate<F: Future<Output = ()>>(
        &self,
        txn: Caller,
        store: Option<Access>,
        deliver: impl FnOnce(Arc<Session>) -> F,
    ) -> Result<Bytes> {
        let (reply, mut replied) = oneshot::channel();
        let idle = self.sessions.default_idle;
        let session = self.sessions.open(Role::Handler { reply }, txn, store, idle)?;
        let _closing = Closing(&self.sessions, &session);
        let reply = tokio::select! {
            () = deliver(session.clone()) => replied.await,
            untaken = &mut replied => untaken,
        };
        reply.map_err(Error::veto)?
    }
}

/// Ends a handle when the SDK drops its handler, as it does when the transaction aborts.
struct Closing<'a>(&'a Sessions, &'a Session);

impl Drop for Closing<'_> {
    fn drop(&mut self) {
        self.0.abort(self.1, Abort::new(Reason::Failure, "it ended during the call"));
    }
}
