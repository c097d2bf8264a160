//! The handlers that a server is running.
//!
//! They are polled by the connection's own future, not spawned. So none runs at the same time as
//! the code that ends its transaction, and none outlives its connection.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use amalgam_wire::{
    Abort, Answer, CallResult, Reason, TxnId, Vote,
    local::{Ballot, Reply, Taken},
};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};

use super::{
    Offer,
    backlog::Backlog,
    door::{Confirms, Witness},
};
use crate::{Caller, Error, Result, caller::within_limit, link::Link};

const PANICKED: &str = "a handler panicked";
/// After so long no more calls start until the socket has had a turn, which sends replies and reads aborts.
const TURN: Duration = Duration::from_millis(10);

/// A handler's transaction, and its number among all handlers.
type Key = (TxnId, u64);
type Task<'a> = BoxFuture<'a, Option<Key>>;

/// What a server adds to a reply.
#[derive(Default)]
pub(crate) struct Afterword {
    pub offer: Option<Offer>,
    pub live_bytes: Option<u64>,
    pub taken: Option<Box<Taken>>,
    pub wants_last_call: bool,
}

/// The daemon bounds their number, by what it admits.
pub(crate) struct Handlers<'a> {
    /// Whether the handlers change nothing without a [note](Caller::note_change).
    notes_changes: bool,
    link: Link,
    backlog: Backlog<(Caller, Task<'a>)>,
    running: FuturesUnordered<Yielding<'a>>,
    stoppers: BTreeMap<Key, (Caller, AbortHandle)>,
    started: u64,
}

impl<'a> Handlers<'a> {
    pub fn new(link: Link, notes_changes: bool) -> Self {
        let (running, stoppers) = Default::default();
        Self { notes_changes, link, backlog: Backlog::new(), running, stoppers, started: 0 }
    }

    /// Runs `handler`, and replies to `call` with what it returns, and with the `afterword`.
    ///
    /// `tidy` runs as soon as the handler [is over](Caller::is_over), however that came about.
    /// The `witness` is told once the reply is on its way.
    pub fn answer<F: Future<Output = Result<Bytes>> + Send + 'a>(
        &mut self,
        call: u64,
        caller: Caller,
        witness: Option<Witness>,
        handler: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
        afterword: impl FnOnce(&Answer) -> Afterword + Send + 'a,
    ) {
        let notes_changes = self.notes_changes;
        let confirms = witness.as_ref().map_or(Confirms::Never, |it| it.confirms);
        let task = self.task(caller.clone(), handler, tidy, confirms, move |caller, result| {
            let answer = match result {
                // A rejection lets the transaction go on, and half a call must never commit.
                Some(Err(Error::Rejected(why))) if caller.has_changed() => Error::veto(why).into(),
                Some(result) => {
                    result.and_then(within_limit).map_or_else(Into::into, Answer::Reply)
                }
                None => Answer::Aborted(Abort::new(Reason::Failure, "it ended during the call")),
            };
            let Afterword { offer, live_bytes, taken, wants_last_call } = afterword(&answer);
            let is_known = notes_changes || offer.is_some_and(|it| it.vote == Vote::ReadOnly);
            let is_rejected = matches!(answer, Answer::Rejected(_));
            let changed_nothing =
                (is_rejected || is_known && !caller.has_changed()).then_some(true);
            // A bearer's reply, or its reason for a rejection, is in its response.
            let answer = match (caller.take_digest(), answer, &witness) {
                (digest, Answer::Rejected(_), Some(witness)) => {
                    Answer::Reply(witness.issuer.rejection(&digest.unwrap_or_default()))
                }
                (Some(digest), Answer::Reply(_), _) => Answer::Reply(digest),
                (_, answer, _) => answer,
            };
            let abort =
                if let Answer::Aborted(abort) = &answer { Some(abort.clone()) } else { None };
            let result = CallResult { answer: Some(answer), changed_nothing };
            let wants_last_call = wants_last_call.then_some(true);
            caller.link.send(Reply {
                live_bytes,
                taken,
                wants_last_call,
                ..Offer::reply(call, result, offer)
            });
            _ = witness.map(|it| it.replied.send(abort));
        });
        self.backlog.push(caller.id(), caller.timeout_ms, (caller, task));
    }

    /// Runs `voter`, and casts its vote. `tidy` is as for [`Self::answer`].
    pub fn vote<F: Future<Output = Vote> + Send + 'a>(
        &mut self,
        caller: Caller,
        voter: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
    ) {
        let task = self.task(
            caller,
            || voter().map(Ok),
            tidy,
            Confirms::Never,
            |caller, vote| {
                let Some(vote) = vote else { return };
                let vote = vote.unwrap_or_else(|error| {
                    if let Error::Aborted(abort) = error {
                        caller.quit(abort);
                    }
                    Vote::Abort
                });
                caller.link.send(Ballot { txn: caller.id(), vote: vote.into() });
            },
        );
        self.running.push(Yielding(task));
    }

    /// Runs work that the end of no transaction stops.
    pub fn run(&mut self, work: impl Future<Output = ()> + Send + 'a) {
        self.running.push(Yielding(work.map(|()| None).boxed()));
    }

    /// No handler of `txn` takes another step.
    pub fn stop(&mut self, txn: TxnId) {
        for (_, (caller, stopper)) in self.stoppers.range((txn, 0)..=(txn, u64::MAX)) {
            // Its tasks on other threads must not take a lock between the end and its next poll.
            caller.finish();
            stopper.abort();
        }
    }

    /// Lets those go on that can, and starts further calls, for as long as the socket keeps up.
    pub fn poll(&mut self, context: &mut Context<'_>) {
        let mut first_start = None;
        while !self.link.is_congested() {
            if self.finish_one(context) {
                continue;
            }
            if first_start.get_or_insert_with(Instant::now).elapsed() > TURN {
                return context.waker().wake_by_ref();
            }
            let Some(((caller, task), is_late)) = self.backlog.pop() else { return };
            if is_late {
                caller.doom(Abort::new(
                    Reason::Overload,
                    "a server is too far behind with its calls",
                ));
            }
            self.running.push(Yielding(task));
        }
    }

    /// Lets all go on that have started and can.
    pub fn catch_up(&mut self, context: &mut Context<'_>) {
        while self.finish_one(context) {}
    }

    fn finish_one(&mut self, context: &mut Context<'_>) -> bool {
        let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(context) else {
            return false;
        };
        if let Some(key) = finished {
            self.stoppers.remove(&key);
        }
        true
    }

    /// `conclude` gets `None` if the work was stopped. A panic costs only its own transaction.
    fn task<T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &mut self,
        caller: Caller,
        work: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
        confirms: Confirms,
        conclude: impl FnOnce(&Caller, Option<Result<T>>) + Send + 'a,
    ) -> Task<'a> {
        let key = (caller.id(), self.started);
        self.started += 1;
        let finishing = Finishing { caller: caller.clone(), tidy: Some(tidy) };
        let work = catch_unwind(AssertUnwindSafe(work));
        let (work, stopper) = abortable(async { AssertUnwindSafe(work?).catch_unwind().await });
        self.stoppers.insert(key, (caller.clone(), stopper));
        Box::pin(async move {
            let result = match caller.doom_so_far() {
                Some(turned_away) => Some(Err(turned_away.into())),
                None => work.await.ok().map(|it| it.unwrap_or_else(|_| Err(Error::veto(PANICKED)))),
            };
            drop(finishing);
            // The reply must wait for those calls, and they may wait for a lock.
            if let Some(Err(Error::Aborted(abort))) = &result
                && caller.has_outstanding_calls()
            {
                caller.quit(caller.doom_so_far().unwrap_or(abort.clone()));
            }
            let settled = caller.settle().await;
            let heard = |value| caller.ensure_all_heard().map(|()| value);
            let mut result = result.map(|result| settled.and(result).and_then(heard));
            let has_failed = |it: &Result<T>| matches!(it, Err(error) if error.reason() == Some(Reason::Failure));
            if result.as_ref().is_some_and(|it| !has_failed(it))
                && confirms.applies_to(&caller)
                && let Err(error) = caller.confirm_run().await
            {
                result = Some(Err(error));
            }
            conclude(&caller, result);
            Some(key)
        })
    }
}

/// Once tokio's budget for a turn is spent, its channels and timers are all pending, and their wake-ups come only
/// later. [`FuturesUnordered`] would then poll every ready task in vain in each turn, unless it sees them wake at once.
struct Yielding<'a>(Task<'a>);

impl Future for Yielding<'_> {
    type Output = Option<Key>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let polled = self.0.poll_unpin(context);
        if polled.is_pending() && !tokio::task::coop::has_budget_remaining() {
            context.waker().wake_by_ref();
        }
        polled
    }
}

/// Ends a handler's time, also if it is dropped with its connection.
struct Finishing<F: FnOnce()> {
    caller: Caller,
    tidy: Option<F>,
}

impl<F: FnOnce()> Drop for Finishing<F> {
    fn drop(&mut self) {
        self.caller.finish();
        if let Some(tidy) = self.tidy.take() {
            tidy();
        }
    }
}
