//! What is left of a handler once it has returned, rejected, panicked or been stopped.

use std::{future::ready, time::Duration};

use amalgam::{
    Bytes, Caller, Error, Reason, Result, Style, TxnId,
    locks::Blockers,
    server::{self, Server, Start, Waits},
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;
use futures::{
    FutureExt,
    future::{join_all, select_all},
};
use tokio::{
    runtime::Handle,
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::fleet::{Fleet, obey};

/// A handler spreads its work over four threads, and returns when the first of them has finished.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_write_that_a_commit_shows_survives_a_restart() {
    async fn count(mut txn: Access, request: Bytes) -> Result<Bytes> {
        if let Some(key) = request.strip_prefix(b"get ") {
            return Ok(txn.get(key).await?.unwrap_or_default());
        }
        let tasks = (1..=4).map(|task| {
            let (mut txn, key, runtime) = (txn.shared(), request.clone(), Handle::current());
            let work = async move {
                for count in 0..task * 500 {
                    txn.put(&key, format!("{task}:{count}")).await?;
                }
                Ok(Bytes::new())
            };
            tokio::task::spawn_blocking(move || runtime.block_on(work))
        });
        select_all(tasks).await.0.unwrap()
    }

    let fleet = Fleet::start(&[]).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "counter", Durability::Recoverable, count));
    fleet.wait_for_server(1, "counter").await;
    for round in 0..20 {
        // So few that no checkpoint hides a loss.
        let keys = Vec::from_iter((0..4).map(|key| format!("{round}.{key}")));
        let read = async |key| fleet.call(1, "counter", &format!("get {key}")).await;
        for key in &keys {
            fleet.call(1, "counter", key).await;
        }
        let before = join_all(keys.iter().map(read)).await;
        fleet.bounce(Fault::KillManager, &[1]);
        assert_eq!(join_all(keys.iter().map(read)).await, before, "in round {round}");
    }
}

/// Leaves a task that asks for the lock which "hold" takes, and reports how that ends.
async fn start_spawner(fleet: &Fleet) -> mpsc::UnboundedReceiver<Result<()>> {
    let (ended, ends) = mpsc::unbounded_channel();
    let handler = move |mut txn: Access, request: Bytes| {
        let ended = ended.clone();
        async move {
            if request == "hold" {
                return txn.put("key", "").await.map(|()| Bytes::new());
            }
            let task = tokio::spawn(async move { ended.send(txn.get("key").await.map(drop)) });
            if request == "await" {
                _ = task.await;
            }
            sleep(Duration::from_millis(20)).await;
            Err(Error::rejected("that key is busy"))
        }
    };
    tokio::spawn(store::serve(fleet.cluster.socket(1), "spawner", Durability::Volatile, handler));
    fleet.wait_for_server(1, "spawner").await;
    ends
}

async fn assert_refused(ends: &mut mpsc::UnboundedReceiver<Result<()>>) {
    let end = timeout(Duration::from_secs(8), ends.recv()).await.expect("the task still waits");
    assert!(matches!(end, Some(Err(_))), "{end:?}");
}

#[tokio::test]
async fn a_task_that_waits_for_a_lock_is_woken_when_its_transaction_aborts() {
    let fleet = Fleet::start(&["inventory"]).await;
    let mut ends = start_spawner(&fleet).await;
    let mut holder = fleet.hosts[0].begin().await.unwrap();
    holder.call(1, "spawner", "hold").await.unwrap();
    let mut hasty = fleet.hosts[2].with_timeout(Duration::from_secs(1)).begin().await.unwrap();
    let error = hasty.call(1, "spawner", "await").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Timeout));
    assert_refused(&mut ends).await;
}

/// The younger leaves a wait for the older at `service`, and then the older waits for it. If it
/// `is_called`, the service has another call of the younger in hand all the while.
async fn assert_no_victim(fleet: &Fleet, service: &str, is_called: bool) {
    let host = fleet.hosts[0].with_timeout(Duration::from_secs(30));
    let (mut older, mut younger) = (host.begin().await.unwrap(), host.begin().await.unwrap());
    older.call(1, service, "hold").await.unwrap();
    younger.call(2, "inventory", "add tea 1").await.unwrap();
    if is_called {
        assert!(younger.call(1, service, "idle").now_or_never().is_none());
    }
    assert!(matches!(younger.call(1, service, "leave").await, Err(Error::Rejected(_))));
    let commit = async {
        sleep(Duration::from_secs(5)).await;
        younger.commit().await
    };
    let (committed, called) = tokio::join!(commit, older.call(2, "inventory", "add tea 1"));
    assert_eq!((committed, called), (Ok(()), Ok("2".into())));
}

#[tokio::test]
async fn a_request_for_a_lock_that_outlives_its_call_makes_no_victim() {
    let fleet = Fleet::start(&["inventory"]).await;
    let mut ends = start_spawner(&fleet).await;
    assert_no_victim(&fleet, "spawner", false).await;
    assert_refused(&mut ends).await;
}

#[tokio::test]
async fn the_waits_of_a_server_with_its_own_state_end_with_their_call_too() {
    struct Bridge(Waits, std::sync::OnceLock<TxnId>);

    impl Server for Bridge {
        async fn may_reject(&self, _txn: TxnId) -> bool {
            true
        }

        async fn handle(&self, mut txn: Caller, request: Bytes) -> Result<Bytes> {
            if request == "idle" {
                sleep(Duration::from_secs(5)).await;
                return Ok(Bytes::new());
            }
            let (locked, holder) =
                (self.0.lock(&mut txn, b"bridge"), *self.1.get_or_init(|| txn.id()));
            if request == "hold" {
                return locked.await.map(|()| Bytes::new());
            }
            let waiting = self.0.begin(&txn, "the keeper", Blockers::All(vec![holder]));
            tokio::spawn(async move {
                let _left_behind = (locked, waiting);
                std::future::pending::<()>().await
            });
            Err(Error::rejected("it is up"))
        }

        async fn end(&self, txn: TxnId, _: bool) {
            self.0.unlock(txn);
        }
    }

    let fleet = Fleet::start(&["inventory"]).await;
    let recover = |start: Start| ready(Ok(Bridge(start.waits, Default::default())));
    tokio::spawn(server::serve(fleet.cluster.socket(1), "bridge", Style::Standard, recover));
    fleet.wait_for_server(1, "bridge").await;
    assert_no_victim(&fleet, "bridge", true).await;
}

/// Makes the calls that follow each `;`, as `HOST SERVICE REQUEST`. It does not wait for one with `&`.
async fn relay(mut txn: Caller, request: Bytes) -> Result<Bytes> {
    for call in str::from_utf8(&request).unwrap().split("; ") {
        let [host, service, request] = call.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            return Err(Error::rejected("as you wish"));
        };
        let called = txn.call(host.trim_matches('&').parse().unwrap(), service, request.to_owned());
        match host.starts_with('&') {
            true => assert!(called.now_or_never().is_none()),
            false => _ = called.await?,
        }
    }
    Ok(Bytes::new())
}

#[tokio::test]
async fn a_rejection_after_a_nested_write_aborts_and_one_after_a_nested_read_does_not() {
    struct Relay;

    impl Server for Relay {
        async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
            relay(txn, request).await
        }
    }

    let fleet = Fleet::start(&["inventory"]).await;
    let (socket, in_store) = (fleet.cluster.socket(1), |txn: Access, it| relay((*txn).clone(), it));
    tokio::spawn(store::serve(socket.clone(), "store", Durability::Recoverable, in_store));
    tokio::spawn(server::serve(socket, "relay", Style::Stateless, |_| ready(Ok(Relay))));
    let cases = [
        ("2 inventory add tea 5; 3 inventory take tea 5", false),
        ("&2 inventory add tea 5; no", false),
        ("1 relay 2 inventory add tea 5; no", false),
        ("2 inventory count tea; 1 relay 3 inventory count tea; no", true),
        ("3 inventory take tea 5", true),
    ];
    fleet.wait_for(1, |status| status.servers.len() == 3).await;
    for service in ["store", "relay"] {
        for (request, goes_on) in cases {
            let mut txn = fleet.hosts[0].begin().await.unwrap();
            let error = txn.call(1, service, request).await.unwrap_err();
            let expected = (!goes_on).then_some(Reason::Vetoed);
            assert_eq!(error.reason(), expected, "{service} {request}: {error}");
            assert_eq!(txn.commit().await.is_ok(), goes_on);
        }
    }
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "0");
}

#[tokio::test]
async fn a_handler_that_panics_vetoes_and_costs_a_volatile_store_nothing() {
    let fleet = Fleet::start(&[]).await;
    let hasty = |txn, request: Bytes| {
        assert_ne!(request, "panic before there is a future");
        obey(txn, request)
    };
    tokio::spawn(store::serve(fleet.cluster.socket(1), "cache", Durability::Volatile, hasty));
    fleet.wait_for_server(1, "cache").await;
    fleet.call(1, "cache", "put a 1").await;
    for request in [&b"put a 2 via nowhere x"[..], b"panic before there is a future"] {
        let mut txn = fleet.hosts[0].begin().await.unwrap();
        let error = txn.call(1, "cache", request).await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Vetoed), "{error}");
        assert_eq!(fleet.call(1, "cache", "get a").await, "1");
    }
}

/// The reader's birth host stands still, so nobody tells the handler that the lock on `x` has gone.
#[tokio::test]
async fn a_slow_handler_is_not_shown_what_was_written_after_a_lock_was_lost() {
    let fleet = Fleet::start_with(4, &[], |spec| spec.settings.patience_ms = Some(10_000)).await;
    let (seen, mut shown) = mpsc::unbounded_channel();
    let (go, may_go) = tokio::sync::watch::channel(false);
    let compare = move |mut txn: Access, request: Bytes| {
        let (seen, mut may_go) = (seen.clone(), may_go.clone());
        async move {
            if request != "compare" {
                return obey(txn, request).await;
            }
            let (result, outcome) = tokio::sync::oneshot::channel();
            seen.send(outcome).unwrap();
            may_go.wait_for(|go| *go).await.unwrap();
            result.send(txn.get("y").await?).unwrap();
            Ok(Bytes::new())
        }
    };
    let serve_x =
        || tokio::spawn(store::serve(fleet.cluster.socket(1), "x", Durability::Recoverable, obey));
    let x = serve_x();
    tokio::spawn(store::serve(fleet.cluster.socket(2), "y", Durability::Recoverable, compare));
    fleet.wait_for_server(1, "x").await;
    fleet.wait_for_server(2, "y").await;

    let mut reader = fleet.hosts[0].begin().await.unwrap();
    assert_eq!(reader.call(1, "x", "get x").await.unwrap(), "");
    let meanwhile = async {
        let outcome = shown.recv().await.unwrap();
        let paused = fleet.cluster.apply(Fault::Pause, &[0]).unwrap();
        x.abort();
        fleet.wait_for(1, |status| status.servers.is_empty()).await;
        serve_x();
        fleet.wait_for_server(1, "x").await;
        let write = |mut txn: Caller| async move {
            txn.call(1, "x", "put x new").await?;
            txn.call(2, "y", "put y new").await
        };
        fleet.hosts[1].transact(write).await.unwrap();
        go.send(true).unwrap();
        assert_eq!(outcome.await.ok(), None, "it was shown the new y beside the old x");
        fleet.cluster.heal(paused).unwrap();
    };
    let (compared, ()) = tokio::join!(reader.call(2, "y", "compare"), meanwhile);
    assert!(compared.is_err());
}
