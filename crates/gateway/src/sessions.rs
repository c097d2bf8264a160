//! The table of handles, and the rules that abort the transaction of a client that has vanished.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use amalgam::{
    Abort, Bytes, Caller, Error, Reason, Result, Transaction, TxnId, ending::Received,
    store::Access,
};
use data_encoding::HEXLOWER;
use tokio::{
    sync::{oneshot, watch},
    task::JoinHandle,
    time::timeout,
};

use crate::{PATIENCE, repeats::History};

const SESSIONS_MAX: usize = 16_384;
/// So many aborts are remembered, to tell a late client the true reason.
const ABORTS_KEPT: usize = 1024;
/// And so many commits, because the daemon keeps no record of one that changed nothing.
const COMMITS_KEPT: usize = 65_536;
/// A handler's handle begins with this, and an owner's with its transaction's id.
const HANDLER_PREFIX: &str = "call";

/// What a client must end its part with.
pub enum Role {
    Owner(Transaction),
    Handler { reply: oneshot::Sender<Result<Bytes>> },
}

/// One client's part in one transaction.
pub struct Session {
    pub handle: String,
    pub caller: Caller,
    pub store: Option<Access>,
    pub idle: Duration,
    /// If it came in with a token, so that its response goes back by the client's own transport. The channel
    /// closes when the call is over, and then has the failure after which no response may leave.
    pub visit: OnceLock<watch::Receiver<Option<Error>>>,
    activity: watch::Sender<Activity>,
    tokens: Mutex<HashMap<String, IssuedToken>>,
    history: Mutex<History>,
}

#[derive(Default)]
struct Activity {
    /// Those under way, from their heads on.
    requests: usize,
    /// Those of them that have arrived whole, and are being worked on.
    attended: usize,
    is_over: bool,
}

/// A token that the client has yet to recall. Dropping it recalls it without a receipt.
pub struct IssuedToken {
    /// Takes what the response says, if it had a receipt.
    pub receipt: oneshot::Sender<Received>,
    pub recalled: JoinHandle<Result<()>>,
}

pub struct Sessions {
    pub default_idle: Duration,
    open: Mutex<HashMap<String, (Arc<Session>, Role)>>,
    aborts: Mutex<VecDeque<(String, Abort)>>,
    commits: Mutex<VecDeque<TxnId>>,
    /// The commits that are under way. Each channel closes when its outcome has been noted.
    committing: Mutex<HashMap<String, watch::Receiver<()>>>,
}

impl Sessions {
    pub fn new(default_idle: Duration) -> Self {
        let (open, aborts, commits, committing) = Default::default();
        Self { default_idle, open, aborts, commits, committing }
    }

    /// Makes a handle, which lasts until it is closed or its client is silent for `idle`.
    pub fn open(
        self: &Arc<Self>,
        role: Role,
        caller: Caller,
        store: Option<Access>,
        idle: Duration,
    ) -> Result<Arc<Session>> {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).map_err(Error::veto)?;
        let handle = match role {
            Role::Owner(_) => format!("{}_{}", caller.id(), HEXLOWER.encode(&secret)),
            Role::Handler { .. } => format!("{HANDLER_PREFIX}_{}", HEXLOWER.encode(&secret)),
        };
        // Its client's threads are invisible here, so a handle is one flow.
        let (caller, store) =
            (caller.shared_by_unseen_threads(), store.as_ref().map(Access::shared));
        let (visit, activity, tokens, history) = Default::default();
        let session =
            Arc::new(Session { handle, caller, store, idle, visit, activity, tokens, history });
        let mut open = lock(&self.open);
        if open.len() >= SESSIONS_MAX {
            let why = format!("the gateway has {SESSIONS_MAX} open handles");
            return Err(Abort::new(Reason::Overload, why).into());
        }
        open.insert(session.handle.clone(), (session.clone(), role));
        tokio::spawn(self.clone().abort_when_idle(session.clone()));
        Ok(session)
    }

    async fn abort_when_idle(self: Arc<Self>, session: Arc<Session>) {
        let mut activity = session.activity.subscribe();
        while activity.wait_for(|it| it.requests == 0).await.is_ok_and(|it| !it.is_over) {
            if timeout(session.idle, activity.changed()).await.is_err() {
                let who =
                    if owned_txn(&session.handle).is_some() { "its owner" } else { "a server" };
                let why = format!("{who} sent its gateway no request for {:?}", session.idle);
                self.abort(&session, Abort::new(Reason::Timeout, why));
            }
        }
    }

    pub fn find(&self, handle: &str) -> Option<Arc<Session>> {
        let session = lock(&self.open).get(handle)?.0.clone();
        session.activity.send_modify(|_| {}); // Restarts the idle timer.
        Some(session)
    }

    /// Ends a handle. Of all who try, only the first gets its role.
    pub fn close(&self, handle: &str) -> Option<Role> {
        let (session, role) = lock(&self.open).remove(handle)?;
        session.activity.send_modify(|it| it.is_over = true);
        lock(&session.tokens).clear();
        Some(role)
    }

    /// Aborts the session's transaction. False if its client has already asked for another ending.
    pub fn abort(&self, session: &Session, abort: Abort) -> bool {
        let mut aborts = lock(&self.aborts);
        match self.close(&session.handle) {
            Some(Role::Owner(txn)) => txn.abort(),
            Some(Role::Handler { reply }) => _ = reply.send(Err(abort.clone().into())),
            None => return false,
        }
        remember(&mut aborts, (session.handle.clone(), abort), ABORTS_KEPT);
        true
    }

    /// Commits the transaction of a handle that was just closed. The outcome is noted even if the
    /// client hangs up, since that client is the one who will ask again.
    pub async fn commit(self: &Arc<Self>, handle: &str, txn: Transaction) -> Result<()> {
        let (sessions, handle, id) = (self.clone(), handle.to_owned(), txn.id());
        let (under_way, noted) = watch::channel(());
        lock(&self.committing).insert(handle.clone(), noted);
        let commit = tokio::spawn(async move {
            let outcome = txn.commit().await;
            match &outcome {
                Ok(()) => remember(&mut lock(&sessions.commits), id, COMMITS_KEPT),
                Err(Error::Aborted(it)) => {
                    remember(&mut lock(&sessions.aborts), (handle.clone(), it.clone()), ABORTS_KEPT)
                }
                Err(_) => {}
            }
            lock(&sessions.committing).remove(&handle);
            drop(under_way);
            outcome
        });
        commit.await.unwrap_or(Err(Error::Unknown(id)))
    }

    /// How a closed handle ended, if that is still remembered. It waits for a commit that is under way.
    pub async fn recent_ending(&self, handle: &str) -> Option<Result<()>> {
        let (txn, committing) = (owned_txn(handle), lock(&self.committing).get(handle).cloned());
        if let Some(mut noted) = committing
            && timeout(PATIENCE, noted.changed()).await.is_err()
        {
            return txn.map(|txn| Err(Error::Unknown(txn)));
        }
        if let Some((_, abort)) = lock(&self.aborts).iter().find(|(it, _)| it == handle) {
            return Some(Err(abort.clone().into()));
        }
        lock(&self.commits).contains(&txn?).then_some(Ok(()))
    }

    /// Runs a request. If the client hangs up first, the
    /// transaction aborts: the client cannot know what the request did, and might send it again.
    pub async fn attend<T>(
        &self,
        session: &Session,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        session.activity.send_modify(|it| it.attended += 1);
        let mut attending = Attending { sessions: self, session, is_answered: false };
        let answer = request.await;
        attending.is_answered = true;
        if let Err(Error::Aborted(abort)) = &answer {
            // The abort keeps its reason and its cycle, whatever the client does next.
            session.caller.doom(abort.clone());
            // An owner that has heard this sends nothing more, so its place must be freed now.
            if !is_handlers(&session.handle) {
                self.abort(session, abort.clone());
            }
        }
        answer
    }
}

struct Attending<'a> {
    sessions: &'a Sessions,
    session: &'a Session,
    is_answered: bool,
}

impl Drop for Attending<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            let abort = Abort::new(Reason::Failure, "a gateway's client hung up during a request");
            // This also stops a commit that is already waiting for the request.
            self.session.caller.doom(abort.clone());
            self.sessions.abort(self.session, abort);
        }
        self.session.activity.send_modify(|it| it.attended -= 1);
    }
}

/// A request whose head has come. Until it is dropped, its client is not idle.
pub struct UnderWay(Arc<Session>);

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.activity.send_modify(|it| it.requests -= 1);
    }
}

impl Session {
    pub fn expect_request(self: Arc<Self>) -> UnderWay {
        self.activity.send_modify(|it| it.requests += 1);
        UnderWay(self)
    }

    /// A response must not overtake the abort that its handler has ended with.
    pub async fn await_end_of_visit(&self) -> Result<()> {
        if let Some(visit) = self.visit.get().filter(|_| self.activity.borrow().is_over) {
            _ = visit.clone().changed().await;
            return visit.borrow().clone().map_or(Ok(()), Err);
        }
        Ok(())
    }

    pub fn requests(&self) -> usize {
        self.activity.borrow().requests
    }

    /// Whether the body of a request is still on its way.
    pub fn has_upload(&self) -> bool {
        let activity = self.activity.borrow();
        activity.requests > activity.attended
    }

    pub fn history(&self) -> MutexGuard<'_, History> {
        lock(&self.history)
    }

    pub fn keep_token(&self, token: String, issued: IssuedToken) {
        let mut tokens = lock(&self.tokens);
        if !self.activity.borrow().is_over {
            tokens.insert(token, issued);
        }
    }

    pub fn take_token(&self, token: &str) -> Option<IssuedToken> {
        lock(&self.tokens).remove(token)
    }
}

/// The transaction that an owner's handle names, even if an earlier run of the gateway made it.
pub fn owned_txn(handle: &str) -> Option<TxnId> {
    handle.split_once('_')?.0.parse().ok()
}

pub fn is_handlers(handle: &str) -> bool {
    handle.split_once('_').is_some_and(|(prefix, _)| prefix == HANDLER_PREFIX)
}

fn remember<T>(newest: &mut VecDeque<T>, item: T, kept: usize) {
    newest.truncate(kept - 1);
    newest.push_front(item);
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}
