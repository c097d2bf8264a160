//! The handlers that a server is running.
//!
//! They are polled by the connection's own future, not spawned. So none runs at the same time as
//! the code that ends its transaction, and none outlives its connection.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    task::{Context, Poll},
};

use amalgam_wire::{
    Abort, Answer, CallResult, Reason, TxnId, Vote,
    local::{Ballot, Reply, Request},
};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};

use super::Offer;
use crate::{Caller, Error, Result, caller::within_limit};

const PANICKED: &str = "a handler panicked";

/// A handler's transaction, and its number among all handlers.
type Key = (TxnId, u64);

/// What a server adds to a reply that does not abort.
#[derive(Default)]
pub(crate) struct Afterword {
    pub offer: Option<Offer>,
    pub live_bytes: Option<u64>,
    pub wants_last_call: bool,
}

/// The daemon bounds their number, by what it admits.
pub(crate) struct Handlers<'a> {
    /// Whether the handlers change nothing without a [note](Caller::note_change).
    notes_changes: bool,
    running: FuturesUnordered<BoxFuture<'a, Option<Key>>>,
    stoppers: BTreeMap<Key, (Caller, AbortHandle)>,
    started: u64,
}

impl<'a> Handlers<'a> {
    pub fn new(notes_changes: bool) -> Self {
        let (running, stoppers) = Default::default();
        Self { notes_changes, running, stoppers, started: 0 }
    }

    /// Runs `handler`, and replies to `call` with what it returns, and with the `afterword`.
    ///
    /// `tidy` runs as soon as the handler [is over](Caller::is_over), however that came about.
    pub fn answer<F: Future<Output = Result<Bytes>> + Send + 'a>(
        &mut self,
        call: u64,
        caller: Caller,
        handler: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
        afterword: impl FnOnce() -> Afterword + Send + 'a,
    ) {
        let notes_changes = self.notes_changes;
        self.start(caller, handler, tidy, move |caller, result| {
            let answer = match result {
                // A rejection lets the transaction go on, and half a call must never commit.
                Some(Err(Error::Rejected(why))) if caller.has_changed() => Error::veto(why).into(),
                Some(result) => {
                    result.and_then(within_limit).map_or_else(Into::into, Answer::Reply)
                }
                None => Answer::Aborted(Abort::new(Reason::Failure, "it ended during the call")),
            };
            let Afterword { offer, live_bytes, wants_last_call } =
                if matches!(answer, Answer::Aborted(_)) {
                    Afterword::default()
                } else {
                    afterword()
                };
            let is_known = notes_changes || offer.is_some_and(|it| it.vote == Vote::ReadOnly);
            let is_rejected = matches!(answer, Answer::Rejected(_));
            let changed_nothing =
                (is_rejected || is_known && !caller.has_changed()).then_some(true);
            // A bearer's rejection is in its response. The daemon needs only the digest of that.
            let answer = match (caller.take_digest(), answer) {
                (Some(digest), Answer::Reply(_) | Answer::Rejected(_)) => Answer::Reply(digest),
                (_, answer) => answer,
            };
            let result = CallResult { answer: Some(answer), changed_nothing };
            let wants_last_call = wants_last_call.then_some(true);
            Some(Reply { live_bytes, wants_last_call, ..Offer::reply(call, result, offer) }.into())
        });
    }

    /// Runs `voter`, and casts its vote. `tidy` is as for [`Self::answer`].
    pub fn vote<F: Future<Output = Vote> + Send + 'a>(
        &mut self,
        caller: Caller,
        voter: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
    ) {
        self.start(
            caller,
            || voter().map(Ok),
            tidy,
            |caller, vote| {
                let vote = vote?.unwrap_or_else(|error| {
                    if let Error::Aborted(abort) = error {
                        caller.quit(abort);
                    }
                    Vote::Abort
                });
                Some(Ballot { txn: caller.id(), vote: vote.into() }.into())
            },
        );
    }

    /// Runs work that the end of no transaction stops.
    pub fn run(&mut self, work: impl Future<Output = ()> + Send + 'a) {
        self.running.push(work.map(|()| None).boxed());
    }

    /// No handler of `txn` takes another step.
    pub fn stop(&mut self, txn: TxnId) {
        for (_, (caller, stopper)) in self.stoppers.range((txn, 0)..=(txn, u64::MAX)) {
            // Its tasks on other threads must not take a lock between the end and its next poll.
            caller.finish();
            stopper.abort();
        }
    }

    /// Lets all that can go on do so.
    pub fn poll(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(context) {
            if let Some(key) = finished {
                self.stoppers.remove(&key);
            }
        }
    }

    /// `conclude` gets `None` if the work was stopped. A panic costs only its own transaction.
    fn start<T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &mut self,
        caller: Caller,
        work: impl FnOnce() -> F,
        tidy: impl FnOnce() + Send + 'a,
        conclude: impl FnOnce(&Caller, Option<Result<T>>) -> Option<Request> + Send + 'a,
    ) {
        let key = (caller.id(), self.started);
        self.started += 1;
        let finishing = Finishing { caller: caller.clone(), tidy: Some(tidy) };
        let work = catch_unwind(AssertUnwindSafe(work));
        let (work, stopper) = abortable(async { AssertUnwindSafe(work?).catch_unwind().await });
        self.stoppers.insert(key, (caller.clone(), stopper));
        self.running.push(Box::pin(async move {
            let result = work.await.ok();
            let result = result.map(|it| it.unwrap_or_else(|_| Err(Error::veto(PANICKED))));
            drop(finishing);
            let settled = caller.settle().await;
            if let Some(request) = conclude(&caller, result.map(|result| settled.and(result))) {
                caller.link.send(request);
            }
            Some(key)
        }));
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
