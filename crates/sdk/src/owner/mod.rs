//! The owner's side: beginning transactions, ending them, and asking what became of them.

mod deadline;
mod effect;
pub(crate) mod identity;
mod once;
mod outcomes;
mod plan;
mod transaction;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, NEVER_BEGUN, Reason,
    local::{self, AskStatus, Begin, Notice, Status, Welcome},
};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout},
};

pub(crate) use self::deadline::Deadline;
use self::identity::Receipts;
pub use self::{
    effect::Effect,
    identity::Receipt,
    once::Once,
    plan::{BegunPlan, Committed, Plan},
    transaction::Transaction,
};
use crate::{
    Caller, Error, Result,
    backoff::Backoff,
    flows::RACE,
    link::{Link, lock, unexpected},
    snapshot::{self, StoreName},
};

/// How long the daemon has for an answer that no transaction's deadline covers. An outcome may take
/// five seconds.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a retry waits for a daemon that is away.
pub const DAEMON_WAIT_MAX: Duration = Duration::from_millis(500);
/// A connection has at most so many retries in its daemon's queue, which is half of what that takes
/// from one. More would be refused, come back at once, and keep fresh work out.
pub const RETRIES_QUEUED_MAX: usize = 1536;

/// This machine's host, as an owner sees it. Clones share one connection, which carries any number
/// of transactions. While the daemon is away requests fail at once, and when it is back they work.
/// Only a retry first waits a little for it.
///
/// If the daemon stands still, a transaction ends at its deadline, and any other request fails as
/// [`Error::Disconnected`] after 10 s.
#[derive(Clone)]
pub struct Host {
    connection: Arc<Connection>,
    timeout: Duration,
    patience: Duration,
    can_yield: bool,
    has_raced: bool,
    label: Option<Arc<str>>,
    traceparent: Option<Arc<str>>,
    /// The stores, in a clone whose transactions are snapshots.
    snapshot: Option<Arc<[StoreName]>>,
    birth_host: Option<HostId>,
    /// What its transactions begin with, in a clone that runs a plan.
    plan: Option<Arc<local::Plan>>,
}

struct Connection {
    socket: PathBuf,
    welcome: Welcome,
    link: Mutex<Link>,
    /// Of the retries that wait for the daemon, only one dials.
    dialling: Mutex<()>,
    retry_places: Semaphore,
    receipts: std::sync::Mutex<Receipts>,
}

impl Host {
    /// Connects to the daemon's Unix socket.
    pub async fn connect(socket: impl AsRef<Path>) -> Result<Self> {
        let socket = socket.as_ref().to_owned();
        let (link, welcome) = answered(open(&socket)).await?;
        Ok(Self {
            connection: Arc::new(Connection {
                socket,
                welcome,
                link: Mutex::new(link),
                dialling: Mutex::new(()),
                retry_places: Semaphore::new(RETRIES_QUEUED_MAX),
                receipts: Default::default(),
            }),
            timeout: Duration::from_secs(10),
            patience: Duration::from_secs(30),
            can_yield: false,
            has_raced: false,
            label: None,
            traceparent: None,
            snapshot: None,
            birth_host: None,
            plan: None,
        })
    }

    /// A clone whose transactions are aborted this long after they begin, instead of 10 s. If the
    /// daemon stands still, their owners hear so a second later, or [`Error::Unknown`] if they had
    /// asked to commit.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A clone that keeps trying for this long in [`Self::transact`] and [`Self::resolve`], instead
    /// of 30 s.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// A clone that says whether you have several tries to spare. If so, a transaction is turned away
    /// from a long queue, which is quicker for all.
    /// [`Self::transact`] says so for the first half of its patience.
    ///
    /// In a simulated fleet at its limit, under an earlier form of the rule, turning such tries
    /// away early took p99 from 1,052 to 112 ms. It is off because an owner that does not retry
    /// would lose work that only had to wait. Turn it on if you retry by hand, for all tries but
    /// the last. See `journal/clogs.md`.
    pub fn with_yielding(&self, can_yield: bool) -> Self {
        Self { can_yield, ..self.clone() }
    }

    /// A clone in whose transactions the owner and each handler have one call outstanding at a time. That is
    /// for a retry by hand after a veto that begins with [`RACE`], as [`Self::transact`] makes by itself.
    pub fn with_calls_one_by_one(&self, has_raced: bool) -> Self {
        Self { has_raced, ..self.clone() }
    }

    /// A clone whose transactions have this label, which `amalgam txn`, `amalgam slow` and traces
    /// show. The daemon keeps its first 128 bytes.
    pub fn with_label(&self, label: impl AsRef<str>) -> Self {
        Self { label: Some(label.as_ref().into()), ..self.clone() }
    }

    /// A clone whose transactions continue the trace of this W3C `traceparent` header. The daemons
    /// make and export the spans. They ignore a header that is malformed or not sampled.
    pub fn with_traceparent(&self, traceparent: impl AsRef<str>) -> Self {
        Self { traceparent: Some(traceparent.as_ref().into()), ..self.clone() }
    }

    /// A clone whose transactions are [snapshots](Self::snapshot) of these stores. One that reads another is vetoed.
    pub fn with_snapshot(&self, stores: impl IntoIterator<Item: Into<StoreName>>) -> Self {
        Self { snapshot: Some(stores.into_iter().map(Into::into).collect()), ..self.clone() }
    }

    /// Whether it is such a clone.
    pub fn makes_snapshots(&self) -> bool {
        self.snapshot.is_some()
    }

    /// A clone whose transactions are born on that host, whose log then decides them. So the failure of this machine
    /// leaves nobody in doubt. Each request takes one more round trip, and they cannot
    /// [checkpoint](Transaction::checkpoint) or be [handed over](Transaction::hand_over).
    ///
    /// Without this they are born here, except for plans that call a hot store, which are born at that store.
    /// It is off by default for that round trip: turn it on for a machine that fails more often than the birth host.
    /// See `journal/migration.md`.
    pub fn with_birth_host(&self, host: HostId) -> Self {
        Self { birth_host: Some(host), ..self.clone() }
    }

    /// This host's place in the cluster.
    pub fn id(&self) -> HostId {
        self.connection.welcome.host
    }

    /// What tells its cluster from others, whose transaction ids may be the same. Earlier daemons do not say.
    pub fn cluster(&self) -> Option<u64> {
        self.connection.welcome.cluster
    }

    /// The size of the cluster.
    pub fn hosts(&self) -> u32 {
        self.connection.welcome.hosts
    }

    /// Runs `work` in a transaction and commits it, or aborts it if `work` fails.
    ///
    /// After an abort that [`Error::is_transient`], `work` runs again in a new transaction
    /// of the same age. An unknown outcome is resolved first, so at most one run ever takes effect.
    /// When patience runs out, the last error is returned. Any other error of `work` is returned
    /// only once what it read is [confirmed](Transaction::confirm).
    pub async fn transact<T, F>(&self, work: impl FnMut(Caller) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.transact_or_make_room(work, || async {}).await
    }

    /// `make_room` runs after each try that has ended as overload.
    async fn transact_or_make_room<T, F, R>(
        &self,
        mut work: impl FnMut(Caller) -> F,
        make_room: impl Fn() -> R,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
        R: Future<Output = ()>,
    {
        let started = Instant::now();
        let mut backoff = Backoff::new();
        let (mut age, mut has_raced) = (None, self.has_raced);
        loop {
            let host = self.with_yielding(started.elapsed() < self.patience / 2);
            let host = Self { has_raced, ..host };
            let begun = host.begin_aged(age).await;
            // Even if it was refused, the next try is a retry.
            age = begun.as_ref().map(|txn| txn.age()).ok().or(age).or(Some(NEVER_BEGUN));
            match async { self.finish(begun?, &mut work).await }.await {
                Err(Error::Aborted(abort))
                    if abort.detail.starts_with(RACE)
                        && !has_raced
                        && started.elapsed() < self.patience =>
                {
                    has_raced = true;
                }
                Err(error) if error.is_transient() && started.elapsed() < self.patience => {
                    if error.reason() == Some(Reason::Overload) {
                        make_room().await;
                    }
                    // The daemon may not know of the error. Its own pause overlaps with this one.
                    backoff.pause().await;
                }
                done => return done,
            }
        }
    }

    async fn finish<T, F>(&self, txn: Transaction, work: impl FnOnce(Caller) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        txn.put_off_recalls();
        let value = match work(Caller::clone(&txn)).await {
            Err(error) if !error.is_transient() => {
                let doubt = match txn.confirm().await {
                    // The daemon had no room for the question, so the grounds are unproven.
                    Err(Error::Refused(why)) => Some(Abort::new(Reason::Overload, why).into()),
                    confirmed => confirmed.err().filter(Error::is_transient),
                };
                return Err(doubt.unwrap_or(error));
            }
            worked => worked?,
        };
        match txn.commit().await {
            Err(Error::Unknown(id)) => self.settle(id).await.map(|()| value),
            known => known.map(|()| value),
        }
    }

    /// Begins a transaction.
    pub async fn begin(&self) -> Result<Transaction> {
        self.begin_aged(None).await
    }

    /// Begins a transaction. A retry passes the [`Caller::age`] of the first try, so that it does
    /// not lose every deadlock, or [`NEVER_BEGUN`], so that it is at least known as a retry.
    pub async fn begin_aged(&self, age: Option<u64>) -> Result<Transaction> {
        let Some(age) = age else { return self.begin_now(None).await };
        let since = Instant::now();
        self.await_daemon().await;
        let place = timeout(self.timeout / 2, self.connection.retry_places.acquire()).await;
        let _place = place.map_err(|_| Abort::new(Reason::Overload, "too many wait to begin"))?;
        let waited = Duration::from_millis(since.elapsed().as_millis() as u64);
        let host = self.with_timeout(self.timeout.saturating_sub(waited));
        let mut txn = host.begin_now(Some(age)).await?;
        txn.timeout_ms = self.timeout_ms();
        Ok(txn)
    }

    /// A daemon that is away refuses at once, and an owner would spend all its tries in a moment.
    async fn await_daemon(&self) {
        let returned = async {
            let _dialling = self.connection.dialling.lock().await;
            let mut backoff = Backoff::new();
            while self.link().await.is_err() {
                backoff.pause().await;
            }
        };
        let _ = timeout(DAEMON_WAIT_MAX.min(self.timeout / 2), returned).await;
    }

    async fn begin_now(&self, age: Option<u64>) -> Result<Transaction> {
        let txn = self.begin_unopened(age).await?;
        if let Some(stores) = &self.snapshot {
            // Boxed, or every transaction's future would be as large.
            Box::pin(snapshot::open(self, &txn, stores)).await?;
        }
        if self.has_raced {
            txn.call_one_by_one();
        }
        Ok(txn)
    }

    /// If it is a snapshot, it has no stores yet.
    pub(crate) async fn begin_unopened(&self, age: Option<u64>) -> Result<Transaction> {
        let timeout_ms = self.timeout_ms();
        let deadline = Deadline::after(timeout_ms);
        let request = Begin {
            tag: 0,
            timeout_ms,
            age,
            can_yield: self.can_yield.then_some(true),
            has_raced: self.has_raced.then_some(true),
            is_snapshot: self.snapshot.is_some().then_some(true),
            label: self.label.as_deref().map(Into::into),
            traceparent: self.traceparent.as_deref().map(Into::into),
            birth_host: self.birth_host,
            plan: self.plan.as_deref().cloned().map(Box::new),
        };
        let begin = async { Transaction::begin(self, request, deadline).await };
        deadline.bound(begin).await.map_err(Error::before_commit)
    }

    /// Becomes the owner of a transaction that a process of this host has
    /// [handed over](Transaction::hand_over). Its deadline stays. A token is good once.
    pub async fn take_over(&self, token: &str) -> Result<Transaction> {
        let timeout_ms = self.timeout_ms();
        let take_over = async { Transaction::take_over(self, token.into(), timeout_ms).await };
        Deadline::after(timeout_ms).bound(take_over).await
    }

    /// How the host is doing.
    pub async fn status(&self) -> Result<Status> {
        match answered(async { self.link().await?.ask(|tag| AskStatus { tag }).await }).await? {
            Notice::Status(status) => Ok(status),
            other => Err(unexpected(other)),
        }
    }

    /// Drops the connection, as the death of this process would. The next request makes a new one.
    pub async fn disconnect(&self) {
        self.connection.link.lock().await.close();
    }

    fn timeout_ms(&self) -> u32 {
        self.timeout.as_millis().try_into().unwrap_or(u32::MAX)
    }

    async fn link(&self) -> Result<Link> {
        let mut link = self.connection.link.lock().await;
        if link.is_closed() {
            *link = open(&self.connection.socket).await?.0;
        }
        Ok(link.clone())
    }
}

async fn answered<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = timeout(ANSWER_TIME_MAX, request).await;
    answer.unwrap_or_else(|_| Err(Error::Disconnected("it does not answer".into())))
}

/// Opens a link whose socket is run by a task of its own.
async fn open(path: &Path) -> Result<(Link, Welcome)> {
    let (link, mut socket, welcome) = Link::open(path).await?;
    tokio::spawn(async move {
        let unasked =
            socket.run(|_, notices| notices.pop_front().map_or(Poll::Pending, Poll::Ready));
        if let Ok(notice) = unasked.await {
            tracing::error!(?notice, "closing the connection to the daemon");
        }
    });
    Ok((link, welcome))
}
