//! One connection to the daemon, in two halves.
//!
//! A [`Link`] is the half that everybody shares: sending appends to a buffer and never waits. The
//! [`Socket`] does the I/O, a turn at a time, so all that was sent during a turn leaves in one
//! write. Neither half outlives its connection: whoever still holds a link after that reaches
//! nobody, which is what keeps the work of an old connection out of a new one.

mod reports;
mod stream;

use std::{
    collections::VecDeque,
    fmt::Display,
    future::poll_fn,
    io::Write,
    os::unix::net::UnixStream,
    path::Path,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, Weak},
    task::{Context, Poll, Waker},
};

use amalgam_wire::{
    HostId, TxnId, VERSION, Vote,
    frame::Framed,
    local::{Cancel, Hello, Notice, PlanReport, Refused, Request, Welcome},
};
use bytes::{Buf, BytesMut};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

pub(crate) use self::reports::AwaitedReport;
use self::stream::Stream;
use crate::{Error, Result, caller::Outstanding};

/// Tags below this are left to the store's machine, which matches its own answers.
const TAG_FIRST: u64 = 16;
/// A server's handlers pause while this much waits to be written.
const UNSENT_BYTES_MAX: usize = 8 << 20;

/// The sending half. The connection closes when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Link(Arc<Closer>);

struct Closer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    outgoing: BytesMut,
    /// Set between the socket's turns.
    socket: Option<Waker>,
    /// Something changed during the turn, perhaps after the turn had looked at it.
    wants_turn: bool,
    /// Handlers wait for `outgoing` to shrink.
    is_congested: bool,
    /// The socket's own, for what cannot wait for a turn.
    writer: Weak<UnixStream>,
    questions: FxHashMap<u64, Question>,
    /// For the plans that are [awaited](AwaitedReport).
    reports: FxHashMap<TxnId, Option<PlanReport>>,
    asked: u64,
    closed: bool,
    has_voted_volatile: bool,
    is_expelled: bool,
    has_attached: bool,
    /// The term in which its cluster began, if that was restored or rescued.
    first_term: u64,
    takes_attendance: bool,
    tells_rights: bool,
    host: HostId,
}

struct Question {
    answer: oneshot::Sender<Notice>,
    /// Given back when the daemon answers, even if the asker has stopped listening.
    permit: Option<Outstanding>,
}

/// Locks a mutex whose holders do not panic.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

impl State {
    /// A field that is too long is dealt with here, before it can close a connection that is shared.
    fn send(&mut self, mut request: Request) {
        if let Err(refusal) = request.bound()
            && let Some(question) = self.questions.remove(&refusal.tag)
        {
            let refusal = refusal.into();
            question.permit.into_iter().for_each(|call| call.note_answer(&refusal));
            _ = question.answer.send(refusal);
        } else if !self.closed {
            self.has_voted_volatile |= is_volatile_vote(&request);
            if let Err(error) = request.write(&mut self.outgoing) {
                tracing::error!(%error, "a request cannot be sent");
                self.close();
            }
            self.wake_socket();
        }
    }

    fn expect(&mut self, permit: Option<Outstanding>) -> (u64, oneshot::Receiver<Notice>) {
        let (answer, asked) = oneshot::channel();
        let tag = TAG_FIRST + self.asked;
        self.asked += 1;
        if !self.closed {
            self.questions.insert(tag, Question { answer, permit });
        }
        (tag, asked)
    }

    /// Takes an answer whose asker has gone. A transaction would wait for its owner for ever.
    fn discard(&mut self, answer: Notice) {
        if let Notice::Begun(begun) = answer {
            self.send(Cancel { txn: begun.txn }.into());
        }
    }

    fn close(&mut self) {
        self.closed = true;
        self.questions.clear();
        self.wake_socket();
    }

    fn wake_socket(&mut self) {
        if let Some(socket) = self.socket.take() {
            socket.wake();
        }
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        lock(&self.0).close();
    }
}

impl Link {
    /// Connects, and waits to be welcomed.
    pub async fn open(path: &Path) -> Result<(Self, Socket, Welcome)> {
        Self::open_as_server(path, None).await
    }

    /// The same, and says whether its Attach is to wait while another process holds the name.
    pub async fn open_as_server(
        path: &Path,
        waits: Option<bool>,
    ) -> Result<(Self, Socket, Welcome)> {
        let stream = Stream::connect(path).await;
        let stream = stream.map_err(|error| lost(format!("{}: {error}", path.display())))?;
        let state = Arc::new(Mutex::new(State { writer: stream.writer(), ..State::default() }));
        let link = Self(Arc::new(Closer(state.clone())));
        let mut socket =
            Socket { stream, state, incoming: BytesMut::new(), notices: VecDeque::new() };
        link.send(Hello { version: VERSION, hides_ids: Some(true), waits_for_name: waits });
        let first = socket.run(|_, notices| notices.pop_front().map_or(Poll::Pending, Poll::Ready));
        match first.await? {
            Notice::Welcome(welcome) => {
                link.state().host = welcome.host;
                link.state().takes_attendance = welcome.takes_attendance();
                link.state().tells_rights = welcome.tells_rights();
                link.state().first_term = welcome.restored_in().max(welcome.rescued_in());
                Ok((link, socket, welcome))
            }
            other => Err(unexpected(other)),
        }
    }

    /// An earlier daemon would close the connection.
    pub fn takes_attendance(&self) -> bool {
        self.state().takes_attendance
    }

    /// The same.
    pub fn tells_rights(&self) -> bool {
        self.state().tells_rights
    }

    /// Sends a request that has no answer.
    pub fn send(&self, request: impl Into<Request>) {
        self.state().send(request.into());
    }

    /// Like [`Self::send`], and writes without waiting for a turn, which a runtime of one thread may not
    /// give the socket for a long time. What does not fit, and any error, is left to that turn.
    pub fn send_now(&self, request: impl Into<Request>) {
        let mut state = self.state();
        state.send(request.into());
        if let Some(writer) = state.writer.upgrade().filter(|_| !state.closed)
            && let Ok(written) = (&*writer).write(&state.outgoing)
        {
            state.outgoing.advance(written);
        }
    }

    /// Sends a tagged request at once, and returns its future answer.
    pub fn ask<R: Into<Request>>(&self, request: impl FnOnce(u64) -> R) -> Asked {
        self.ask_holding(None, request)
    }

    /// Like [`Self::ask`], and holds `permit` until the daemon has answered.
    pub fn ask_holding<R: Into<Request>>(
        &self,
        permit: Option<Outstanding>,
        request: impl FnOnce(u64) -> R,
    ) -> Asked {
        let mut state = self.state();
        let (tag, answer) = state.expect(permit);
        state.send(request(tag).into());
        Asked { link: self.clone(), answer }
    }

    /// A new tag and its future answer, for a request that is yet to be sent.
    pub fn expect(&self, permit: Option<Outstanding>) -> (u64, Asked) {
        let (tag, answer) = self.state().expect(permit);
        (tag, Asked { link: self.clone(), answer })
    }

    /// Tells it from the other links of this process.
    pub fn address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    /// Makes the socket take a turn that begins after this.
    pub fn wake(&self) {
        let mut state = self.state();
        state.wants_turn = state.socket.is_none();
        state.wake_socket();
    }

    /// Whether too much waits to be written. If so, the socket takes a turn once that has changed.
    pub fn is_congested(&self) -> bool {
        let mut state = self.state();
        state.is_congested = state.outgoing.len() >= UNSENT_BYTES_MAX;
        state.is_congested
    }

    pub fn close(&self) {
        self.state().close();
    }

    pub fn is_closed(&self) -> bool {
        self.state().closed
    }

    /// Whether its server has kept committed changes in memory only, or was about to.
    pub fn has_voted_volatile(&self) -> bool {
        self.state().has_voted_volatile
    }

    /// Whether the daemon has given it a server's name.
    pub fn has_attached(&self) -> bool {
        self.state().has_attached
    }

    /// Whether the daemon has closed the connection for a rule that was broken or a limit.
    pub fn is_expelled(&self) -> bool {
        self.state().is_expelled
    }

    /// Whether the transaction is from before its cluster's restore or rescue.
    pub fn is_from_former_cluster(&self, txn: TxnId) -> bool {
        txn.term < self.state().first_term
    }

    pub fn host(&self) -> HostId {
        self.state().host
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.0)
    }
}

/// The answer to a tagged request.
pub(crate) struct Asked {
    link: Link,
    answer: oneshot::Receiver<Notice>,
}

impl Drop for Asked {
    fn drop(&mut self) {
        self.answer.close();
        if let Ok(unheard) = self.answer.try_recv() {
            self.link.state().discard(unheard);
        }
    }
}

impl Future for Asked {
    type Output = Result<Notice>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<Notice>> {
        Pin::new(&mut self.answer).poll(context).map(|answer| match answer {
            Ok(Notice::Refused(refused)) => Err(Error::Refused(refused.why)),
            Ok(notice) => Ok(notice),
            Err(_) => Err(lost("the connection closed")),
        })
    }
}

/// The half that reads and writes.
pub(crate) struct Socket {
    stream: Stream,
    state: Arc<Mutex<State>>,
    incoming: BytesMut,
    /// Those that answer no question of the link's.
    notices: VecDeque<Notice>,
}

impl Socket {
    /// Takes turns until `work` is ready or the connection is lost. A turn reads what has arrived,
    /// lets `work` take notices and send, and writes.
    pub async fn run<T>(
        &mut self,
        mut work: impl FnMut(&mut Context<'_>, &mut VecDeque<Notice>) -> Poll<T>,
    ) -> Result<T> {
        poll_fn(|context| {
            // What is sent during the turn needs no wake-up.
            let mut state = lock(&self.state);
            (state.socket, state.wants_turn) = (None, false);
            drop(state);
            let read = self.read(context);
            let done = work(context, &mut self.notices);
            match (read.and_then(|()| self.write(context)), done) {
                (_, Poll::Ready(done)) => Poll::Ready(Ok(done)),
                (Err(error), _) => Poll::Ready(Err(error)),
                (Ok(()), Poll::Pending) => Poll::Pending,
            }
        })
        .await
    }

    /// Takes turns until `work` is done. Notices wait for a later [`Self::run`].
    pub async fn run_until<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = pin!(work);
        self.run(|context, _| work.as_mut().poll(context)).await?
    }

    fn read(&mut self, context: &mut Context<'_>) -> Result<()> {
        loop {
            match self.stream.poll_read(context, &mut self.incoming).map_err(lost)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(0) => return Err(lost("the connection closed")),
                Poll::Ready(_) => {}
            }
            while let Some(notice) = Notice::read(&mut self.incoming).map_err(lost)? {
                self.deliver(notice);
            }
        }
    }

    fn deliver(&mut self, notice: Notice) {
        if let Notice::PlanReport(report) = notice {
            return lock(&self.state).keep_report(report);
        }
        match notice {
            Notice::Refused(Refused { tag: 0, .. }) => lock(&self.state).is_expelled = true,
            Notice::Attached(_) => lock(&self.state).has_attached = true,
            _ => {}
        }
        let question = notice.tag().and_then(|tag| lock(&self.state).questions.remove(&tag));
        let Some(question) = question else { return self.notices.push_back(notice) };
        if let Notice::Invoke(_) = notice {
            // It answers a Redeem, and must also keep its place among the Ends.
            self.notices.push_back(notice.clone());
        }
        if let Some(call) = question.permit {
            call.note_answer(&notice);
        }
        if let Err(unheard) = question.answer.send(notice) {
            lock(&self.state).discard(unheard);
        }
    }

    fn write(&mut self, context: &mut Context<'_>) -> Result<()> {
        let mut state = lock(&self.state);
        if state.closed {
            return Err(lost("this process closed the connection"));
        }
        state.socket = Some(context.waker().clone());
        if state.wants_turn {
            state.wake_socket();
        }
        _ = self.stream.poll_write(context, &mut state.outgoing).map_err(lost)?;
        if state.is_congested && state.outgoing.len() < UNSENT_BYTES_MAX {
            state.is_congested = false;
            state.wake_socket();
        }
        Ok(())
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        lock(&self.state).close();
    }
}

fn is_volatile_vote(request: &Request) -> bool {
    match request {
        Request::Reply(reply) => reply.offer() == Vote::Volatile,
        Request::Ballot(ballot) => ballot.vote() == Vote::Volatile,
        _ => false,
    }
}

fn lost(why: impl Display) -> Error {
    Error::Disconnected(why.to_string())
}

/// The error for a notice that is not the one that the protocol promises.
pub(crate) fn unexpected(notice: Notice) -> Error {
    match notice {
        Notice::Refused(refused) => Error::Refused(refused.why),
        other => lost(format!("it broke the protocol with {other:?}")),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use futures::FutureExt;

    use super::*;

    /// Another thread may change what the turn has already looked at, and then ask for a turn.
    #[tokio::test]
    async fn a_wake_up_during_a_turn_brings_another() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let _daemon = UnixListener::bind(&path).unwrap();
        let (stream, state) = (Stream::connect(&path).await.unwrap(), Arc::<Mutex<_>>::default());
        let link = Link(Arc::new(Closer(state.clone())));
        let mut socket =
            Socket { stream, state, incoming: BytesMut::new(), notices: VecDeque::new() };
        let mut is_first = true;
        let turns = tokio::spawn(async move {
            let work = |_: &mut Context<'_>, _: &mut _| match std::mem::take(&mut is_first) {
                true => {
                    link.wake();
                    Poll::Pending
                }
                false => Poll::Ready(()),
            };
            socket.run(work).await
        });
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
        assert!(matches!(turns.now_or_never(), Some(Ok(Ok(())))), "no second turn came");
    }
}
