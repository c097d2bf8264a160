//! The handlers that a server is running.
//!
//! They are polled by the connection's own future, not spawned. So none runs at the same time as
//! the code that ends its transaction, and none outlives its connection.

use std::{
    collections::BTreeMap,
    task::{Context, Poll},
};

use amalgam_wire::{
    Abort, Answer, Reason, TxnId, Vote,
    local::{Ballot, Request},
};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};

use super::Offer;
use crate::{Caller, Result, caller::within_limit};

/// A handler's transaction, and its number among all handlers.
type Key = (TxnId, u64);

/// The daemon bounds their number, by what it admits.
#[derive(Default)]
pub(crate) struct Handlers<'a> {
    running: FuturesUnordered<BoxFuture<'a, Option<Key>>>,
    stoppers: BTreeMap<Key, AbortHandle>,
    started: u64,
}

impl<'a> Handlers<'a> {
    /// Runs `handler`, and replies to `call` with what it returns, and with any `offer` of a vote.
    pub fn answer(
        &mut self,
        call: u64,
        caller: Caller,
        handler: impl Future<Output = Result<Bytes>> + Send + 'a,
        offer: impl FnOnce() -> Option<Offer> + Send + 'a,
    ) {
        self.start(caller, handler, move |result| {
            let answer = match result {
                Some(result) => {
                    result.and_then(within_limit).map_or_else(Into::into, Answer::Reply)
                }
                None => Answer::Aborted(Abort::new(Reason::Failure, "it ended during the call")),
            };
            let offer = if matches!(answer, Answer::Aborted(_)) { None } else { offer() };
            Some(Offer::reply(call, answer.into(), offer).into())
        });
    }

    /// Runs `voter`, and casts its vote.
    pub fn vote(&mut self, caller: Caller, voter: impl Future<Output = Vote> + Send + 'a) {
        let txn = caller.id();
        self.start(caller, voter, move |vote| Some(Ballot { txn, vote: vote?.into() }.into()));
    }

    /// Runs work that the end of no transaction stops.
    pub fn run(&mut self, work: impl Future<Output = ()> + Send + 'a) {
        self.running.push(work.map(|()| None).boxed());
    }

    /// No handler of `txn` takes another step.
    pub fn stop(&mut self, txn: TxnId) {
        self.stoppers.range((txn, 0)..=(txn, u64::MAX)).for_each(|(_, stopper)| stopper.abort());
    }

    /// Lets all that can go on do so.
    pub fn poll(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(finished)) = self.running.poll_next_unpin(context) {
            if let Some(key) = finished {
                self.stoppers.remove(&key);
            }
        }
    }

    /// `conclude` gets `None` if the work was stopped.
    fn start<T: Send>(
        &mut self,
        caller: Caller,
        work: impl Future<Output = T> + Send + 'a,
        conclude: impl FnOnce(Option<T>) -> Option<Request> + Send + 'a,
    ) {
        let key = (caller.id(), self.started);
        self.started += 1;
        let (work, stopper) = abortable(work);
        self.stoppers.insert(key, stopper);
        self.running.push(Box::pin(async move {
            let result = work.await.ok();
            caller.settle().await;
            if let Some(request) = conclude(result) {
                caller.link.send(request);
            }
            Some(key)
        }));
    }
}
