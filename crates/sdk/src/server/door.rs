//! The callee's end of a call that travels by a transport of its own.

use std::{
    convert::Infallible,
    path::Path,
    sync::{Arc, Mutex},
    task::Poll,
};

use amalgam_wire::{
    Abort, Identity, Reason,
    local::{AskFirstHost, AskRights, Attendance, Notice, Redeem},
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::{Afterword, Handlers, keep_connected};
use crate::{
    Caller, Error, Result,
    caller::call_is_over,
    ending::Issuer,
    link::{Link, Socket, lock, unexpected},
    owner::Deadline,
};

/// A way into a server for work that comes with a token instead of a call. Clones are cheap.
///
/// `T` is what the work is given, and chooses the `serve` that must be running: a [`Caller`] for a
/// process that only calls others, [`crate::store::Access`] for a store, or a [`super::Visit`] for a
/// [`super::Server`].
pub struct Door<T>(Arc<Mutex<Option<Visitors<T>>>>);

/// The work that waits on one connection for its tokens to be checked, by the tag of its Redeem.
pub(crate) struct Visitors<T> {
    link: Link,
    waiting: Arc<Mutex<FxHashMap<u64, Work<T>>>>,
    witnesses: Arc<Mutex<FxHashMap<u64, Witness>>>,
}

/// Awaits the end of a visitor's call.
pub(crate) struct Witness {
    /// Takes the abort, if the reply is one.
    pub replied: oneshot::Sender<Option<Abort>>,
    pub confirms: Confirms,
    pub issuer: Issuer,
}

/// Whether a visitor confirms before it replies. No run after a rollback of its machine can then do so too.
#[derive(Clone, Copy)]
pub(crate) enum Confirms {
    Never,
    WithoutDigest,
    Always,
}

impl Confirms {
    pub fn applies_to(self, visitor: &Caller) -> bool {
        match self {
            Self::Never => false,
            Self::WithoutDigest => !visitor.has_digest(),
            Self::Always => true,
        }
    }
}

type Work<T> = Box<dyn FnOnce(T) -> BoxFuture<'static, Result<Bytes>> + Send>;

impl<T> Door<T> {
    /// A door with nothing behind it yet.
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Whether its server is connected to the daemon and has recovered.
    pub fn is_open(&self) -> bool {
        lock(&self.0).as_ref().is_some_and(|visitors| !visitors.link.is_closed())
    }

    /// For a gateway: tells operators whether the server's calls find no handler. A new connection forgets that.
    #[doc(hidden)]
    pub fn say_unattended(&self, is_unattended: bool) {
        if let Some(visitors) = lock(&self.0).as_ref().filter(|it| it.link.takes_attendance()) {
            visitors.link.send(Attendance { is_unattended });
        }
    }

    /// For a proxy: whether the server's list of callers lets this user of the machine write, or nothing if it may not
    /// even read. A daemon of 0.4.0 cannot be asked, and then everybody may write.
    #[doc(hidden)]
    pub async fn may_write(&self, uid: Option<u32>) -> Result<Option<bool>> {
        let link = lock(&self.0).as_ref().map(|it| it.link.clone());
        let link = link.ok_or_else(|| Error::Disconnected("the server has not started".into()))?;
        if !link.tells_rights() {
            return Ok(Some(true));
        }
        let user = uid.map(|uid| Identity { uid, ..Identity::default() });
        match link.ask(|tag| AskRights { tag, user }).await? {
            Notice::CallerRights(rights) => Ok(rights.may_read.then_some(rights.may_write)),
            other => Err(unexpected(other)),
        }
    }

    /// Redeems a token, and runs `work` as a handler of the server: on its task, to its end even if
    /// this future is dropped, and with the same meaning for its errors.
    ///
    /// `work` should make the whole response, and send [its digest](Caller::digest_response) with it.
    ///
    /// `work` does not run if the token is no good, which is [`Error::Refused`], or cannot be checked
    /// now, which is [`Error::Aborted`] or [`Error::Disconnected`]. If the call ends in an abort, that is returned
    /// once the daemon has it. Send no receipt after an abort.
    pub async fn enter<R, F>(
        &self,
        token: &str,
        work: impl FnOnce(T) -> F + Send + 'static,
    ) -> Result<R>
    where
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        let confirms = match Issuer::of(token) {
            Issuer::ComparesNothing => Confirms::Always,
            _ => Confirms::WithoutDigest,
        };
        self.visit(token, confirms, work).await
    }

    async fn visit<R, F>(
        &self,
        token: &str,
        confirms: Confirms,
        work: impl FnOnce(T) -> F + Send + 'static,
    ) -> Result<R>
    where
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        let visitors = lock(&self.0).clone();
        let visitors =
            visitors.ok_or_else(|| Error::Disconnected("the server has not started".into()))?;
        let (finish, finished) = oneshot::channel();
        let work = move |given| {
            let reply = work(given).map(|result| {
                let reply = result.as_ref().map(|_| Bytes::new()).map_err(Error::clone);
                _ = finish.send(result);
                reply
            });
            reply.boxed()
        };
        let (tag, admitted) = visitors.link.expect(None);
        lock(&visitors.waiting).insert(tag, Box::new(work));
        let (witness, replied) = oneshot::channel();
        let witness = Witness { replied: witness, confirms, issuer: Issuer::of(token) };
        lock(&visitors.witnesses).insert(tag, witness);
        let _leaving = Leaving { visitors: &visitors, tag };
        visitors.link.send(Redeem { tag, token: token.to_owned() });
        match admitted.await? {
            Notice::Invoke(invoke) => {
                let deadline = Deadline::after(invoke.timeout_ms());
                if let Some(abort) = replied.await.map_err(|_| cut_short())? {
                    wait_until_heard(&visitors.link, deadline).await;
                    return Err(abort.into());
                }
                finished.await.map_err(|_| cut_short())?
            }
            Notice::Finished(refusal) => Err(refusal.abort.unwrap_or_default().into()),
            other => Err(unexpected(other)),
        }
    }

    /// Runs `work` behind this door for a transaction that this process is already in, as its owner
    /// or as another server's handler. No message leaves the host.
    pub fn join<'a, R, F, W>(
        &'a self,
        txn: &mut Caller,
        work: W,
    ) -> impl Future<Output = Result<R>> + use<'a, T, R, F, W>
    where
        R: Send + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
        W: FnOnce(T) -> F + Send + 'static,
    {
        let enter =
            move |token: String| async move { self.visit(&token, Confirms::Never, work).await };
        let (carried, txn) = (txn.carry(enter, |_, _| true), txn.clone());
        async move {
            let result = carried.await?.map_err(Error::before_commit);
            // If the token was never redeemed, the daemon knows of no abort.
            if let Err(Error::Aborted(abort)) = &result
                && !txn.doom(abort.clone())
            {
                return Err(call_is_over());
            }
            result
        }
    }

    /// The server is ready on a new connection.
    pub(crate) fn open(&self, link: &Link) -> Visitors<T> {
        let visitors =
            Visitors { link: link.clone(), waiting: Arc::default(), witnesses: Arc::default() };
        *lock(&self.0) = Some(visitors.clone());
        visitors
    }
}

impl Door<Caller> {
    /// Serves as a stateless server that has no name, through any number of restarts of the daemon.
    /// Any number of processes on a host may do so.
    pub async fn serve(&self, socket: impl AsRef<Path>) -> Result<Infallible> {
        let session = |link: Link, mut socket: Socket, _| async move {
            let (visitors, mut handlers) = (self.open(&link), Handlers::new(link.clone(), true));
            let turns = socket.run(|context, notices| {
                for notice in notices.drain(..) {
                    let Notice::Invoke(invoke) = notice else {
                        return Poll::Ready(unexpected(notice));
                    };
                    let txn = Caller::for_handler(link.clone(), &invoke);
                    let reply = || visitors.admit(invoke.tag(), txn.clone());
                    handlers.answer(
                        invoke.call,
                        txn.clone(),
                        visitors.witness(invoke.tag),
                        reply,
                        || (),
                        |_| Afterword::default(),
                    );
                }
                handlers.poll(context);
                Poll::Pending
            });
            Err(turns.await?)
        };
        keep_connected(socket.as_ref(), ("", false), session).await
    }
}

impl<T> Visitors<T> {
    /// Who awaits the reply to the Invoke that has this tag.
    pub fn witness(&self, tag: Option<u64>) -> Option<Witness> {
        tag.and_then(|tag| lock(&self.witnesses).remove(&tag))
    }

    /// The handler for the Invoke that has this tag.
    pub fn admit(&self, tag: u64, given: T) -> BoxFuture<'static, Result<Bytes>> {
        let work = lock(&self.waiting).remove(&tag);
        work.map_or_else(|| ready(Err(cut_short())).boxed(), |work| work(given))
    }
}

/// Forgets work that was never admitted.
struct Leaving<'a, T> {
    visitors: &'a Visitors<T>,
    tag: u64,
}

impl<T> Drop for Leaving<'_, T> {
    fn drop(&mut self) {
        lock(&self.visitors.waiting).remove(&self.tag);
        lock(&self.visitors.witnesses).remove(&self.tag);
    }
}

/// Lets the daemon learn an abort's reason before a response without a receipt can make it assume a failure.
/// It takes requests in order, and answers this one by itself.
async fn wait_until_heard(link: &Link, deadline: Deadline) {
    let answer = link.ask(|tag| AskFirstHost { tag, ..Default::default() });
    _ = deadline.bound(answer).await;
}

fn cut_short() -> Error {
    Abort::new(Reason::Failure, "a request was cut short").into()
}

impl<T> Default for Door<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Clone for Door<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Clone for Visitors<T> {
    fn clone(&self) -> Self {
        Self {
            link: self.link.clone(),
            waiting: self.waiting.clone(),
            witnesses: self.witnesses.clone(),
        }
    }
}
