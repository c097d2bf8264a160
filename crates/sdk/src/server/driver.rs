//! Runs a [`Server`]: attaches it, lets it recover, and turns each notice into one of its methods.

use std::{convert::Infallible, path::Path, sync::Arc, task::Poll};

use amalgam_wire::{
    Answer, Style, TxnId, Vote,
    local::{Attach, Attached, Bequeath, CutMarked, MarkCut, Notice, Ready, Welcome},
};
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};

use super::{
    Afterword, Door, Handlers, Log, Server, Start, Timer, Visit, Visitors, Waits, keep_connected,
};
use crate::{
    Caller, Error, Result,
    link::{Link, Socket, unexpected},
    store::unescape,
};

impl<S: Server> Door<Visit<S>> {
    /// Like [`super::serve`], and work may also come in by this door.
    pub async fn serve<F>(
        &self,
        socket: impl AsRef<Path>,
        name: &str,
        style: Style,
        recover: impl Fn(Start) -> F,
    ) -> Result<Infallible>
    where
        F: Future<Output = Result<S>>,
    {
        let recover = &recover;
        let session = |link: Link, mut socket: Socket, welcome: Welcome| async move {
            let (name, can_bequeath) = (name.into(), Some(S::CAN_BEQUEATH));
            let coordinator_log = Some(S::COORDINATOR_LOG);
            let attach = |tag| Attach {
                tag,
                name,
                style: style.into(),
                ends_can_wait: None,
                can_bequeath,
                coordinator_log,
                prepares_when_asked: Some(S::PREPARES_WHEN_ASKED),
                can_interrupt: coordinator_log,
                marks_cuts: Some(S::MARKS_CUTS),
                heeds_read_only: Some(S::HEEDS_READ_ONLY),
                ..Attach::default()
            };
            let attached = match socket.run_until(link.ask(attach)).await? {
                Notice::Attached(attached) => attached,
                other => return Err(unexpected(other)),
            };
            let timer = Timer::new();
            let waits = Waits::new(link.clone(), timer.clock());
            let log = Log::new(link.clone(), &attached, welcome.restored_in);
            let in_doubt = attached.in_doubt;
            let start =
                Start { host: welcome.host, log: log.clone(), in_doubt, waits: waits.clone() };
            let server = Arc::new(socket.run_until(recover(start)).await?);
            link.send(Ready {});
            run(&server, style, self.open(&link), log, socket, waits, timer).await
        };
        keep_connected(socket.as_ref(), (name, S::WAITS_FOR_NAME), session).await
    }

    /// Serves as a stateless server that has no name, and so needs no right but a client's.
    #[doc(hidden)]
    pub async fn serve_as_guest(
        &self,
        socket: impl AsRef<Path>,
        start: impl Fn(Waits) -> S,
    ) -> Result<Infallible> {
        let start = &start;
        let session = |link: Link, socket: Socket, _| async move {
            let (timer, log) = (Timer::new(), Log::new(link.clone(), &Attached::default(), None));
            let waits = Waits::new(link.clone(), timer.clock());
            let server = Arc::new(start(waits.clone()));
            run(&server, Style::Stateless, self.open(&link), log, socket, waits, timer).await
        };
        keep_connected(socket.as_ref(), ("", false), session).await
    }
}

async fn run<S: Server>(
    server: &Arc<S>,
    style: Style,
    visitors: Visitors<Visit<S>>,
    log: Log,
    mut socket: Socket,
    waits: Waits,
    mut timer: Timer,
) -> Result<Infallible> {
    let (link, is_stateless) = (log.link.clone(), style == Style::Stateless);
    let is_guarded = style == Style::TwoPhase && !S::KEEPS_FLOWS_APART;
    let mut handlers = Handlers::new(link.clone(), is_stateless);
    let turns = socket.run(|context, notices| {
        for notice in notices.drain(..) {
            match notice {
                Notice::Invoke(invoke) => {
                    let txn = Caller::for_handler(link.clone(), &invoke);
                    let reply = || match invoke.tag {
                        None if invoke.is_last == Some(true) => {
                            let done = server.last_call(txn.clone()).map_ok(|()| Bytes::new());
                            done.left_future().left_future()
                        }
                        None => server
                            .handle(txn.clone(), unescape(invoke.payload))
                            .right_future()
                            .left_future(),
                        Some(tag) => {
                            server.expect_visit(&txn);
                            let visit = Visit { server: server.clone(), txn: txn.clone() };
                            visitors.admit(tag, visit).right_future()
                        }
                    };
                    let is_guarded = is_guarded && invoke.is_last != Some(true);
                    // Boxed, or the guard would hold several copies of a large future.
                    let reply = || waits.guard(is_guarded, &txn, Box::pin(reply()));
                    let reply = || escalate(&**server, is_stateless, invoke.txn, reply());
                    let offer = move |answer: &Answer| match answer {
                        Answer::Aborted(_) => Afterword::default(),
                        _ => Afterword {
                            offer: server.offer(invoke.txn),
                            wants_last_call: server.wants_last_call(invoke.txn),
                            ..Afterword::default()
                        },
                    };
                    let (watch, withdraw) = (log.watch(invoke.call, &txn), waits.admit(&txn));
                    let tidy = move || {
                        drop(watch);
                        withdraw()
                    };
                    handlers.answer(
                        invoke.call,
                        txn.clone(),
                        visitors.witness(invoke.tag),
                        reply,
                        tidy,
                        offer,
                    );
                }
                Notice::Prepare(prepare) => {
                    let txn = Caller::for_voter(link.clone(), &prepare);
                    let (id, tables) = (prepare.txn, waits.clone());
                    let forget_reader = move |vote: &Vote| {
                        if *vote == Vote::Abort || *vote == Vote::ReadOnly && !prepare.keep_locks()
                        {
                            tables.forget(id, None);
                        }
                    };
                    let vote = || Box::pin(server.vote(txn.clone())).inspect(forget_reader);
                    handlers.vote(txn.clone(), vote, waits.admit(&txn));
                }
                Notice::Interrupt(interrupt) => handlers.stop(interrupt.txn),
                Notice::End(end) => {
                    handlers.stop(end.txn);
                    waits.forget(end.txn, None);
                    handlers.run(server.end(end.txn, end.committed));
                }
                Notice::Bequeath(Bequeath { txn, committed, heir }) => {
                    waits.forget(txn, Some(heir));
                    handlers.run(server.bequeath(txn, committed, heir));
                }
                Notice::CheckpointWanted(_) => handlers.run(checkpoint(&**server)),
                Notice::MarkCut(MarkCut { name }) => {
                    let link = link.clone();
                    handlers.run(server.mark_cut(name.clone()).map(move |marked| {
                        link.send(CutMarked {
                            name,
                            failure: marked.err().map(|it| it.to_string()),
                        })
                    }));
                }
                Notice::Deadlock(notice) => {
                    // An earlier notice may have ended a wait, and the answer must show that.
                    handlers.catch_up(context);
                    let waits = waits.clone();
                    handlers.run(async move {
                        server.refresh_waits().await;
                        waits.handle_detector(&notice);
                    });
                }
                other => return Poll::Ready(unexpected(other)),
            }
        }
        handlers.poll(context);
        timer.set(waits.flush(), context);
        Poll::Pending
    });
    Err(turns.await?)
}

/// Turns a rejection into a veto, if the server may have changed something first.
async fn escalate(
    server: &impl Server,
    is_stateless: bool,
    txn: TxnId,
    reply: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    match reply.await {
        Err(Error::Rejected(why)) if !is_stateless && !Box::pin(server.may_reject(txn)).await => {
            Err(Error::veto(why))
        }
        other => other,
    }
}

async fn checkpoint(server: &impl Server) {
    if let Err(error) = server.checkpoint().await {
        tracing::warn!(%error, "the checkpoint failed");
    }
}
