//! Calls, as owners and servers alike make them.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
    task::{Poll, Waker},
};

use amalgam_wire::{
    Abort, Answer, HostId, Marks, PAYLOAD_BYTES_MAX, Reason, TxnId,
    local::{Call, Confirm, Invoke, Notice, Prepare, Quit, Recall, Request, Returned},
};
use bytes::Bytes;
use futures::future::{poll_fn, select};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Error, Result,
    block::Block,
    credential::Credential,
    flows::{Handle, Origin, Sender, User},
    link::{Asked, Link, lock, unexpected},
    owner::{
        Deadline,
        identity::{self, Identity},
    },
    store::escape,
    token::Arrival,
    unstoppable::Unstoppable,
};

/// More calls than this at once, from one owner's transaction or one handler, wait their turn.
const CALLS_MAX: u32 = 256;

/// Makes calls for one transaction. An owner has one until it commits, and a server's handler until
/// it returns.
///
/// Each handle is one *flow*, and so is each clone. No flow may change what another flow of the
/// transaction has read or written. Calls borrow the handle only while they are created, so one flow
/// can fan out with `try_join!`, but two async blocks need a clone each, or [`Self::shared`].
#[derive(Clone)]
pub struct Caller {
    pub(crate) link: Link,
    txn: TxnId,
    age: u64,
    /// The call that this server is handling.
    pub(crate) within: Option<u64>,
    parent: Option<u64>,
    /// What was left of the transaction's time when that call came.
    pub(crate) timeout_ms: Option<u32>,
    late: bool,
    pub(crate) marks: Marks,
    keeps_locks: bool,
    traceparent: Option<Arc<str>>,
    pub(crate) credential: Credential,
    /// Only an owner has one. A handler is stopped when its transaction ends.
    deadline: Option<Deadline>,
    outstanding: Arc<Semaphore>,
    progress: Arc<Mutex<Progress>>,
    handle: Handle,
    /// For the handle that a call keeps: when that was created, by its [`Sender`]'s clock.
    created_at: u32,
}

/// What the clones of a caller have come to, on whichever threads.
#[derive(Default)]
struct Progress {
    is_over: bool,
    block: Block,
    /// It, or a server that it has called, may have changed something.
    has_changed: bool,
    doom: Option<Abort>,
    /// Wakes a commit that waits for calls, when it is doomed.
    committer: Option<Waker>,
    /// Its work has ended, so what a call returns from now on changes nobody's mind.
    is_settling: bool,
    /// The calls that did nothing, less those of which its work has heard so.
    unheard_rejections: usize,
    /// For the requests that were given up, while their recalls are put off.
    abandoned: Option<Vec<Recall>>,
    identity: Identity,
    /// Of the response that a token's bearer sends.
    digest: Option<Bytes>,
    /// For calls that go one by one.
    turn: Option<Arc<Semaphore>>,
    sender: Sender,
    /// Of the call that this server is handling.
    origin: Origin,
}

/// A call that the daemon has yet to answer, whether or not anybody still listens.
pub(crate) struct Outstanding {
    progress: Arc<Mutex<Progress>>,
    /// For a token whose issuer compares digests.
    pub received: Option<Arrival>,
    /// The flow that has made it, unless it is a question to the daemon, which reaches no server.
    flow: Option<u32>,
    /// Among the calls of its batch.
    place: u32,
    /// Its labels.
    pub tasks: Vec<u64>,
    _permit: OwnedSemaphorePermit,
    _turn: Option<OwnedSemaphorePermit>,
}

impl Outstanding {
    pub fn note_answer(self, answer: &Notice) {
        // Before the permit is given back, since a commit or a reply may be waiting for that.
        lock(&self.progress).identity.note_answer(answer);
        if let Some(Err(abort)) = self.received.as_ref().map(|it| it.compare(answer)) {
            lock(&self.progress).doom.get_or_insert(abort);
        }
        if self.flow.is_some() && self.received.is_none() && did_nothing(answer) {
            lock(&self.progress).unheard_rejections += 1;
        }
        if let Notice::Returned(Returned { result, .. }) = answer
            && matches!(result.answer, Some(Answer::Reply(_)))
        {
            lock(&self.progress).has_changed |= self.flow.is_some() && !result.changed_nothing();
        }
    }
}

impl Drop for Outstanding {
    fn drop(&mut self) {
        if let Some(flow) = self.flow {
            lock(&self.progress).sender.end(flow, self.place);
        }
    }
}

impl Caller {
    fn new(link: Link, txn: TxnId, age: u64) -> Self {
        let outstanding = Arc::new(Semaphore::new(CALLS_MAX as usize));
        Self {
            link,
            txn,
            age,
            within: None,
            parent: None,
            timeout_ms: None,
            late: false,
            marks: Marks::empty(),
            keeps_locks: false,
            traceparent: None,
            credential: Credential::default(),
            deadline: None,
            outstanding,
            progress: Arc::default(),
            handle: Handle::default(),
            created_at: 0,
        }
    }

    pub(crate) fn for_owner(link: Link, txn: TxnId, age: u64, deadline: Deadline) -> Self {
        Self { deadline: Some(deadline), ..Self::new(link, txn, age) }
    }

    pub(crate) fn for_handler(link: Link, invoke: &Invoke) -> Self {
        let (within, late) = (Some(invoke.call), invoke.late);
        let (marks, traceparent) =
            (invoke.marks.into(), invoke.traceparent.as_deref().map(Into::into));
        let Invoke { parent, timeout_ms, .. } = *invoke;
        let origin = Origin::of(link.host(), invoke);
        let caller = Self {
            within,
            parent,
            timeout_ms,
            late,
            marks,
            traceparent,
            credential: Credential::of(invoke),
            ..Self::new(link, invoke.txn, invoke.age)
        };
        lock(&caller.progress).origin = origin;
        caller.set_sender(Sender::for_handler(invoke.callers.len()));
        if caller.marks.contains(Marks::HAS_RACED) {
            caller.call_one_by_one();
        }
        caller
    }

    /// A voter waits for no lock, so its age does not matter.
    pub(crate) fn for_voter(link: Link, prepare: &Prepare) -> Self {
        let voter = Self::new(link, prepare.txn, 0);
        voter.set_sender(Sender::for_voter(voter.link.address()));
        Self { late: true, keeps_locks: prepare.keep_locks(), ..voter }
    }

    /// For a handler in a traced transaction: the W3C `traceparent` of its call, as the parent of
    /// its own spans.
    pub fn traceparent(&self) -> Option<&str> {
        self.traceparent.as_deref()
    }

    /// A handle for the same flow as this one, whose clones are that flow too. Nothing keeps its users
    /// from losing each other's updates, so you must order their work yourself.
    pub fn shared(&self) -> Self {
        Self { handle: Handle::shared(self.flow()), ..self.clone() }
    }

    /// For work that runs in this handle's stead. Its clones are new flows.
    pub(crate) fn lend(&self) -> Self {
        Self { handle: Handle::of(self.flow()), ..self.clone() }
    }

    /// The number of its flow, among those of its owner or handler. The first to be used has 0.
    pub fn flow(&self) -> u32 {
        self.handle.flow(|| lock(&self.progress).sender.add_flow())
    }

    /// For a server with data of its own: this flow of this handler, as [the rule](crate::flows) knows it.
    pub fn user(&self) -> User {
        User { origin: self.origin(), flow: self.flow() }
    }

    pub(crate) fn origin(&self) -> Origin {
        lock(&self.progress).origin.clone()
    }

    /// Like [`Self::shared`], for a gateway, which cannot see its client's threads.
    #[doc(hidden)]
    pub fn shared_by_unseen_threads(&self) -> Self {
        lock(&self.progress).sender.hide_threads();
        self.shared()
    }

    /// A handle for a binding's own calls, which use no data. They are no flow's, and overlap with none.
    #[doc(hidden)]
    pub fn for_chores(&self) -> Self {
        Self { handle: Handle::shared(Sender::NO_FLOW), ..self.clone() }
    }

    /// The handle that a call keeps, from its creation on.
    pub(crate) fn for_call(&self) -> Self {
        let (caller, flow) = (self.shared(), self.flow());
        Self { created_at: lock(&self.progress).sender.create(flow), ..caller }
    }

    pub(crate) fn set_sender(&self, sender: Sender) {
        lock(&self.progress).sender = sender;
    }

    /// Its flows go on from those of the transaction whose heir it is.
    pub(crate) fn inherit_flows(&mut self, forebear: &Self) {
        self.handle = Handle::of(forebear.flow());
        self.set_sender(lock(&forebear.progress).sender.clone());
    }

    /// The transaction. An owner has its id once a call has returned, or [`Self::proved_id`] has. Before that a
    /// machine that was rolled back could give out the id of another. So an owner that asks sooner gets
    /// a stand-in that has had no effect, and its transaction is vetoed.
    pub fn id(&self) -> TxnId {
        if self.deadline.is_none() || self.identity(|it| it.is_proved) {
            return self.txn;
        }
        self.doom(self.identity(|it| it.abort.clone()).unwrap_or_else(identity::asked_too_soon));
        identity::stand_in(self.txn)
    }

    /// Like [`Self::id`], at any time. Before an owner's first reply it takes a [`Self::confirm`].
    pub async fn proved_id(&self) -> Result<TxnId> {
        if self.deadline.is_some() && !self.identity(|it| it.is_proved) {
            self.confirm().await?;
        }
        Ok(self.txn)
    }

    /// Like [`Self::id`], at any time and at no cost, as a key in memory or for a log line. Never ask for the
    /// outcome of this one: after a rollback of the machine, that may be another transaction's.
    pub fn unproved_id(&self) -> TxnId {
        self.txn
    }

    pub(crate) fn identity<T>(&self, with: impl FnOnce(&mut Identity) -> T) -> T {
        with(&mut lock(&self.progress).identity)
    }

    /// For a handler: the number of its call, which no other call of the transaction has on this host.
    pub fn call_number(&self) -> Option<u64> {
        self.within
    }

    /// For a handler: the innermost call to the same server from within which its own was made, over any hops.
    pub fn parent_call(&self) -> Option<u64> {
        self.parent
    }

    /// When its first try began, in microseconds. The youngest in a deadlock is the victim.
    pub fn age(&self) -> u64 {
        self.age
    }

    /// Whether votes are already being collected. Readers may then have let go, so a server that
    /// keeps its own locks must [`Error::veto`] rather than take a new one.
    pub fn is_late(&self) -> bool {
        self.late
    }

    /// For a server that has not voted: aborts the transaction for this reason, where a vote against
    /// it would say only "vetoed". Claim a deadlock only for a real cycle among your own locks,
    /// and give it: one that does not start at this transaction, or names another server, is a conflict.
    pub fn quit(&self, abort: Abort) {
        self.link.send(Quit { txn: self.txn, abort });
    }

    /// Makes sure that the transaction aborts, even if the error is swallowed: the owner's commit, the
    /// handler's reply or the vote turns into the first such abort, and so do further calls. False if it
    /// is too late, because that has been sent.
    pub fn doom(&self, abort: Abort) -> bool {
        let mut progress = lock(&self.progress);
        let is_in_time = !self.outstanding.is_closed();
        if is_in_time {
            progress.doom.get_or_insert(abort);
            progress.committer.take().into_iter().for_each(Waker::wake);
        }
        is_in_time
    }

    /// Whether its handler or voter has returned or was stopped. A task that still has a clone must change
    /// nothing after that. Ask while you hold the lock that the change and the vote both need.
    pub fn is_over(&self) -> bool {
        lock(&self.progress).is_over
    }

    /// Whether this vote is for a checkpoint, so that even a reader must keep its locks. Only a
    /// server that [can bequeath](crate::server::Server::CAN_BEQUEATH) them is asked that.
    pub fn keeps_locks(&self) -> bool {
        self.keeps_locks
    }

    /// Calls a server, which thereby joins the transaction. Calls may run in parallel. Dropping
    /// the future does not recall the call: what it does is still part of the transaction. If it is
    /// then rejected, the transaction is vetoed, since nobody knows that a part is missing.
    pub fn call<R: Into<Bytes>>(
        &mut self,
        host: HostId,
        service: &str,
        request: R,
    ) -> impl Future<Output = Result<Bytes>> + Send + use<R> {
        self.call_unchecked(Some(host), service, escape(request.into()))
    }

    /// Like [`Self::call`], by a name from `amalgam service add`. The daemon finds the host that
    /// runs the service now.
    pub fn call_service<R: Into<Bytes>>(
        &mut self,
        name: &str,
        request: R,
    ) -> impl Future<Output = Result<Bytes>> + Send + use<R> {
        self.call_unchecked(None, name, escape(request.into()))
    }

    pub(crate) fn call_unchecked(
        &self,
        host: Option<HostId>,
        service: &str,
        request: Bytes,
    ) -> impl Future<Output = Result<Bytes>> + Send + use<> {
        let (caller, service) = (self.for_call(), service.to_owned());
        async move {
            let (txn, within, payload) = (caller.txn, caller.within, within_limit(request)?);
            let call = move |tag, tasks| Call { tag, txn, host, service, payload, within, tasks };
            let sender = caller.clone();
            let sent = Unstoppable::new(async move { sender.send(call, true).await });
            caller.await_answer(sent, true).await
        }
    }

    /// Makes sure, as a commit would, that the transaction's locks still stand, and that no reply so
    /// far came from an old copy of a replaced host. It counts as a call, and the transaction goes on.
    /// An owner or a handler uses it before it acts on what was read in a way that no abort undoes.
    /// The error is [`Error::Aborted`].
    pub async fn confirm(&self) -> Result<()> {
        let (txn, within) = (self.txn, self.within);
        let confirm = |tag, _| Confirm { tag, txn, within };
        self.await_answer(self.send(confirm, false), false).await.map(drop)
    }

    /// Makes a request that is answered as a call is, once it has its turn.
    async fn send<R: Into<Request>>(
        &self,
        request: impl FnOnce(u64, Vec<u64>) -> R,
        may_change: bool,
    ) -> Result<Asked> {
        let mut outstanding = self.permit_for(may_change).await?;
        let tasks = std::mem::take(&mut outstanding.tasks);
        Ok(self.link.ask_holding(Some(outstanding), |tag| request(tag, tasks)))
    }

    async fn await_answer(
        &self,
        sent: impl Future<Output = Result<Asked>>,
        may_change: bool,
    ) -> Result<Bytes> {
        let returned = async {
            let asked = sent.await?;
            let result = asked.await.map_err(Error::before_commit).and_then(Self::result_of);
            if matches!(result, Err(Error::Rejected(_))) {
                self.identity(|it| it.is_proved = true);
            }
            if may_change && matches!(result, Err(Error::Rejected(_) | Error::Refused(_))) {
                let mut progress = lock(&self.progress);
                if !progress.is_settling {
                    progress.unheard_rejections = progress.unheard_rejections.saturating_sub(1);
                }
            }
            result
        };
        self.within_deadline(returned).await
    }

    /// Gives `work` up at an owner's deadline. A handler has none, since it is stopped when its
    /// transaction ends.
    pub async fn within_deadline<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        match self.deadline {
            Some(deadline) => deadline.bound_in(self, work).await,
            None => work.await,
        }
    }

    /// To be held for as long as a call is outstanding.
    pub(crate) async fn permit(&self) -> Result<Outstanding> {
        self.permit_for(true).await
    }

    async fn permit_for(&self, may_change: bool) -> Result<Outstanding> {
        self.ensure_not_sending()?;
        self.ensure_in_block()?;
        if may_change || self.outstanding.available_permits() == 0 {
            self.recall_abandoned();
        }
        // The permit comes first, so that a commit or a reply waits for the calls that wait for their turn.
        let permit = self.outstanding.clone().acquire_owned().await;
        let _permit = permit.map_err(|_| Error::Refused("the time for calls is over".into()))?;
        let turn = lock(&self.progress).turn.clone().filter(|_| may_change);
        let _turn = match turn {
            Some(turn) => turn.acquire_owned().await.ok(),
            None => None,
        };
        let flow = may_change.then(|| self.flow());
        let mut progress = lock(&self.progress);
        if let Some(abort) = &progress.doom {
            return Err(abort.clone().into());
        }
        let (tasks, place) =
            flow.map(|it| progress.sender.send(it, self.created_at)).unwrap_or_default();
        let progress = self.progress.clone();
        Ok(Outstanding { progress, received: None, flow, place, tasks, _permit, _turn })
    }

    /// To recall a request that was given up may abort the transaction as a failure. If the work gave it up
    /// because of an error of its own, that would hide the error. So recalls wait for the next call or the commit.
    pub(crate) fn put_off_recalls(&self) {
        lock(&self.progress).abandoned = Some(Vec::new());
    }

    /// For the retry of work whose parallel calls have raced.
    pub(crate) fn call_one_by_one(&self) {
        lock(&self.progress).turn = Some(Arc::new(Semaphore::new(1)));
    }

    pub(crate) fn abandon(&self, recall: Recall) {
        let mut progress = lock(&self.progress);
        if let Progress { abandoned: Some(recalls), is_settling: false, .. } = &mut *progress {
            return recalls.push(recall);
        }
        drop(progress);
        self.link.send(recall);
    }

    fn recall_abandoned(&self) {
        let recalls = lock(&self.progress).abandoned.as_mut().map(std::mem::take);
        recalls.into_iter().flatten().for_each(|recall| self.link.send(recall));
    }

    pub(crate) fn result_of(notice: Notice) -> Result<Bytes> {
        match notice {
            Notice::Returned(returned) => match returned.result.answer {
                Some(Answer::Reply(reply)) => Ok(reply),
                Some(Answer::Rejected(why)) => Err(Error::Rejected(why)),
                Some(Answer::Aborted(abort)) => Err(abort.into()),
                None => Err(Error::veto("a server's answer was empty")),
            },
            other => Err(unexpected(other)),
        }
    }

    /// Waits for every call to return, also those whose futures were dropped, and allows no more.
    /// The daemon takes no commit, reply or vote before that. The error is its [doom](Self::doom).
    pub(crate) async fn settle(&self) -> Result<()> {
        lock(&self.progress).is_settling = true;
        self.recall_abandoned();
        let _all = self.outstanding.acquire_many(CALLS_MAX).await;
        let progress = lock(&self.progress);
        self.outstanding.close();
        progress.doom.clone().map_or(Ok(()), |abort| Err(abort.into()))
    }

    /// Like [`Self::settle`], for work that has succeeded. An owner that is doomed need not wait.
    pub(crate) async fn settle_as_owner(&self) -> Result<()> {
        let doomed = poll_fn(|context| {
            let mut progress = lock(&self.progress);
            progress.committer = Some(context.waker().clone());
            progress.doom.clone().map_or(Poll::Pending, |abort| Poll::Ready(Err(abort.into())))
        });
        select(pin!(self.settle()), doomed).await.factor_first().0?;
        self.ensure_all_heard()
    }

    /// Work must not succeed in the belief that a call has, which was rejected.
    pub(crate) fn ensure_all_heard(&self) -> Result<()> {
        let why = "a call was rejected, and nobody had waited for its result";
        match lock(&self.progress).unheard_rejections {
            0 => Ok(()),
            _ => Err(Abort::new(Reason::Vetoed, why).into()),
        }
    }

    pub(crate) fn doom_so_far(&self) -> Option<Abort> {
        lock(&self.progress).doom.clone()
    }

    pub(crate) fn has_outstanding_calls(&self) -> bool {
        self.outstanding.available_permits() < CALLS_MAX as usize
    }

    pub(crate) fn set_digest(&self, digest: Bytes) {
        lock(&self.progress).digest = Some(digest);
    }

    pub(crate) fn has_digest(&self) -> bool {
        lock(&self.progress).digest.is_some()
    }

    /// Like [`Self::confirm`], for a handler whose own calls are over.
    pub(crate) async fn confirm_run(&self) -> Result<()> {
        let asked = self.link.ask(|tag| Confirm { tag, txn: self.txn, within: self.within });
        match asked.await.and_then(Self::result_of) {
            Err(Error::Refused(why)) => Err(Abort::new(Reason::Failure, why).into()),
            confirmed => confirmed.map(drop),
        }
    }

    pub(crate) fn take_digest(&self) -> Option<Bytes> {
        lock(&self.progress).digest.take()
    }

    /// Returns the state before.
    pub(crate) fn update_block(&self, change: impl FnOnce(Block) -> Block) -> Block {
        let block = &mut lock(&self.progress).block;
        std::mem::replace(block, change(*block))
    }

    pub(crate) fn finish(&self) {
        lock(&self.progress).is_over = true;
    }

    pub(crate) fn note_change(&self) {
        lock(&self.progress).has_changed = true;
    }

    pub(crate) fn has_changed(&self) -> bool {
        lock(&self.progress).has_changed
    }
}

impl AsRef<Self> for Caller {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsMut<Self> for Caller {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

fn did_nothing(answer: &Notice) -> bool {
    match answer {
        Notice::Returned(returned) => matches!(returned.result.answer, Some(Answer::Rejected(_))),
        other => matches!(other, Notice::Refused(_)),
    }
}

/// Refuses what a task asks for after its handler's time.
pub(crate) fn call_is_over() -> Error {
    Error::Refused("this handler's call is over".into())
}

/// Refuses here what would make the daemon close the connection that everybody shares.
pub(crate) fn within_limit(payload: Bytes) -> Result<Bytes> {
    match payload.len() {
        ..=PAYLOAD_BYTES_MAX => Ok(payload),
        len => {
            Err(Error::Refused(format!("{len} bytes are over the limit of {PAYLOAD_BYTES_MAX}")))
        }
    }
}
