//! Interrupts, and a handler's `confirm`.

use amalgam::{
    Bytes, Caller, Error, Result, Style, TxnId,
    server::{self, Server, Start, Waits},
    store::{self, Access, Durability},
};
use amalgam_wire::{
    Answer,
    local::{End, Interrupt, Returned},
};

use crate::daemon::{Daemon, hears, id};

async fn handle(mut store: Access, request: Bytes) -> Result<Bytes> {
    match request.split_first() {
        Some((b'+', key)) => store.put(key, "written").await.map(|()| Bytes::new()),
        Some((b'?', key)) => Ok(store.get(key).await?.unwrap_or_default()),
        Some((b'!', _)) => store.confirm().await.and(Err(Error::rejected("no"))),
        _ => Ok(Bytes::new()),
    }
}

async fn start_store() -> Daemon {
    Daemon::start(|path| store::serve(path, "store", Durability::Recoverable, handle)).await
}

struct Locker(Waits);

impl Server for Locker {
    const COORDINATOR_LOG: bool = true;

    async fn handle(&self, mut txn: Caller, request: Bytes) -> Result<Bytes> {
        if let Some((_, key)) = request.split_first() {
            self.0.lock(&mut txn, key).await?;
        }
        Ok(Bytes::new())
    }

    async fn end(&self, txn: TxnId, _: bool) {
        self.0.unlock(txn);
    }
}

async fn answer_to(daemon: &mut Daemon, call: u64) -> Answer {
    let reply = hears!(daemon, Reply);
    assert_eq!(reply.call, call);
    reply.result.answer.unwrap()
}

/// Interrupts a transaction that holds `a` and waits for `b`, and commits it later. Returns what a
/// reader of `a` is then given.
async fn interrupt_then_commit(mut daemon: Daemon) -> Answer {
    assert!(daemon.attach().await.can_interrupt());
    let (victim, holder, reader, later) = (id(1), id(2), id(3), id(4));
    for (call, txn, request) in [(1, victim, "+a"), (2, holder, "+b")] {
        daemon.invoke(call, txn, request).await;
        answer_to(&mut daemon, call).await;
    }
    daemon.invoke(3, victim, "+b").await;
    daemon.invoke(4, reader, "?a").await;
    daemon.invoke(5, later, "").await;
    answer_to(&mut daemon, 5).await;

    daemon.tell(Interrupt { txn: victim }).await;
    assert!(matches!(answer_to(&mut daemon, 3).await, Answer::Aborted(_)));

    // The victim has left the queue for `b`, and the reader still waits for `a`.
    daemon.tell(End { txn: holder, committed: false, reason: None }).await;
    daemon.invoke(6, later, "+b").await;
    assert!(matches!(answer_to(&mut daemon, 6).await, Answer::Reply(_)));

    daemon.tell(End { txn: victim, committed: true, reason: None }).await;
    answer_to(&mut daemon, 4).await
}

#[tokio::test]
async fn an_interrupt_stops_a_stores_handlers_and_keeps_locks_and_writes() {
    let read = interrupt_then_commit(start_store().await).await;
    assert_eq!(read, Answer::Reply("written".into()));
}

#[tokio::test]
async fn an_interrupt_stops_a_custom_servers_handlers_and_keeps_locks() {
    let recover = |start: Start| async { Ok(Locker(start.waits)) };
    let daemon = Daemon::start(|path| server::serve(path, "own", Style::TwoPhase, recover)).await;
    assert_eq!(interrupt_then_commit(daemon).await, Answer::Reply(Bytes::new()));
}

#[tokio::test]
async fn a_handler_confirms_within_its_call_and_may_still_reject() {
    let mut daemon = start_store().await;
    daemon.attach().await;
    daemon.invoke(7, id(1), "!").await;
    let confirm = hears!(daemon, Confirm);
    assert_eq!((confirm.txn, confirm.within), (id(1), Some(7)));
    daemon
        .tell(Returned {
            tag: confirm.tag,
            result: Answer::Reply(Bytes::new()).into(),
            receipt: None,
        })
        .await;
    assert_eq!(answer_to(&mut daemon, 7).await, Answer::Rejected("no".into()));
}

#[tokio::test]
async fn a_waiting_process_lets_the_holder_take_its_name_back_after_a_restart_of_the_daemon() {
    let mut daemon = start_store().await;
    let (tag, why) = (hears!(daemon, Attach).tag, amalgam_wire::NAME_IS_HELD.into());
    daemon.tell(amalgam_wire::local::Refused { tag, why }).await;
    assert!(daemon.restart().await.waits_for_name());
    hears!(daemon, Attach);
    // The second restart comes while it holds back.
    daemon.restart().await;
    let restarted = std::time::Instant::now();
    daemon.restart().await;
    hears!(daemon, Attach);
    assert!(restarted.elapsed().as_secs() >= 3);
}

#[tokio::test]
async fn a_process_that_only_stands_by_asks_no_daemon_that_would_give_it_the_name() {
    let stand_by = |path: std::path::PathBuf| async move { server::stand_by(&path, "shop").await };
    let daemon = Daemon::start(stand_by).await;
    // Otherwise it would find the connection closed before it could ask.
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    assert!(daemon.hang_up().await.is_empty(), "a daemon of release 0.4.0 has got a request");
}
