//! An owner's handles, used well and badly.

use std::time::Duration;

use amalgam::{Abort, Effect, Error, PAYLOAD_BYTES_MAX, Reason, store::Durability};
use amalgam_lab::faults::Fault;
use futures::{FutureExt, future::try_join_all};

use crate::fleet::{Fleet, LIMIT};

#[tokio::test]
async fn many_tasks_share_a_connection_and_no_update_is_lost() {
    let fleet = Fleet::start(&["inventory"]).await;
    // Opposite orders, so that they deadlock.
    let tasks = (0..40).map(|task| {
        let host = fleet.hosts[0].clone();
        tokio::spawn(async move {
            host.transact(|mut txn| async move {
                txn.call(1 + task % 2, "inventory", "add tea 1").await?;
                txn.call(2 - task % 2, "inventory", "add tea 1").await
            })
            .await
        })
    });
    try_join_all(tasks).await.unwrap().into_iter().for_each(|reply| _ = reply.unwrap());
    for host in [1, 2] {
        assert_eq!(fleet.call(host, "inventory", "count tea").await, "40");
    }
}

#[tokio::test]
async fn a_wrong_call_spoils_nothing_but_half_a_call_aborts() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "disk", Durability::Recoverable).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    txn.call(1, "disk", "put a 1").await.unwrap();
    assert!(matches!(txn.call(1, "disk", "reject").await, Err(Error::Rejected(_))));
    assert!(matches!(txn.call(1, "nobody", "").await, Err(Error::Rejected(_))));
    assert!(matches!(txn.call(9, "disk", "").await, Err(Error::Refused(_))));
    let huge = vec![0; 9 * PAYLOAD_BYTES_MAX];
    assert!(matches!(txn.call(1, "disk", huge).await, Err(Error::Refused(_))));
    let id = txn.id();
    txn.commit().await.unwrap();
    assert_eq!(fleet.hosts[3].outcome(id).await, Ok(Effect::TookEffect));

    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let error = txn.call(1, "disk", "put a 2 reject").await.unwrap_err();
    assert_eq!((error.reason(), txn.commit().await), (Some(Reason::Vetoed), Err(error)));
    assert_eq!(fleet.call(1, "disk", "get a").await, "1");
}

#[tokio::test]
async fn a_rejection_is_passed_on_only_if_what_was_read_still_stands() {
    let fleet = &Fleet::start(&["inventory"]).await;
    let mut tries = 0;
    let rejected: Result<(), _> = fleet.hosts[0]
        .transact(|mut txn| {
            tries += 1;
            async move {
                txn.call(1, "inventory", "count tea").await?;
                if tries == 1 {
                    fleet.bounce(Fault::KillManager, &[1]);
                }
                Err(Error::rejected(tries > 1))
            }
        })
        .await;
    assert_eq!(rejected, Err(Error::rejected(true)));
}

#[tokio::test]
async fn dropped_futures_strand_nothing() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "disk", Durability::Recoverable).await;
    assert!(fleet.hosts[0].begin().now_or_never().is_none());
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    assert!(txn.call(1, "disk", "put a 1").now_or_never().is_none());
    txn.commit().await.unwrap();
    assert_eq!(fleet.call(1, "disk", "get a").await, "1");
    fleet.settle().await;
}

#[tokio::test]
async fn a_deadline_ends_a_wait_for_a_lock() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "disk", Durability::Recoverable).await;
    let mut holder = fleet.hosts[0].begin().await.unwrap();
    holder.call(1, "disk", "put a 1").await.unwrap();
    let mut hasty = fleet.hosts[2].with_timeout(Duration::from_millis(100)).begin().await.unwrap();
    let error = hasty.call(1, "disk", "put b 2 put a 2").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Timeout));
    holder.commit().await.unwrap();
    assert_eq!(fleet.call(1, "disk", "get a").await, "1");
    assert_eq!(fleet.call(1, "disk", "get b").await, "");
}

#[tokio::test]
async fn requests_fail_while_the_daemon_is_away_and_work_when_it_is_back() {
    let fleet = Fleet::start(&["inventory"]).await;
    let host = &fleet.hosts[0];
    let mut txn = host.begin().await.unwrap();
    txn.call(1, "inventory", "add tea 1").await.unwrap();
    let killed = fleet.cluster.apply(Fault::KillManager, &[0]).unwrap();
    crate::fleet::eventually(async || host.status().await.is_err()).await;
    assert_eq!(host.begin().await.err().unwrap().reason(), Some(Reason::Failure));
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Failure));
    fleet.cluster.heal(killed).unwrap();
    assert_eq!(fleet.call(1, "inventory", "count tea").await, "0");
}

#[tokio::test]
async fn deadlines_hold_while_the_daemon_stands_still() {
    let fleet = Fleet::start(&["inventory"]).await;
    let host = fleet.hosts[0].with_timeout(Duration::from_secs(3));
    let (mut calling, mut committing) = (host.begin().await.unwrap(), host.begin().await.unwrap());
    committing.call(1, "inventory", "add tea 1").await.unwrap();
    let id = committing.id();
    let paused = fleet.cluster.apply(Fault::Pause, &[0]).unwrap();
    let call = calling.call(1, "inventory", "add rice 1");
    let all = async { tokio::join!(host.begin(), call, committing.commit()) };
    let (begun, called, committed) = tokio::time::timeout(LIMIT, all).await.unwrap();
    assert_eq!(begun.err().unwrap().reason(), Some(Reason::Timeout));
    assert_eq!(called.unwrap_err().reason(), Some(Reason::Timeout));
    assert_eq!(committed, Err(Error::Unknown(id)));

    fleet.cluster.heal(paused).unwrap();
    assert_eq!(calling.commit().await.unwrap_err().reason(), Some(Reason::Timeout));
    let tea = if host.resolve(id).await.unwrap() { "1" } else { "0" };
    assert_eq!(fleet.call(1, "inventory", "count tea").await, tea);
    assert_eq!(fleet.call(1, "inventory", "count rice").await, "0");
    fleet.settle().await;
}

#[tokio::test]
async fn nothing_waits_for_ever_for_a_daemon_that_stands_still() {
    let fleet = Fleet::start(&[]).await;
    let (host, socket) = (&fleet.hosts[0], fleet.cluster.socket(0));
    let id = host.begin().await.unwrap().proved_id().await.unwrap();
    let paused = fleet.cluster.apply(Fault::Pause, &[0]).unwrap();
    let mut shell = tokio::process::Command::new(env!("CARGO_BIN_EXE_amalgam"));
    shell.args(["shell", "--socket"]).arg(&socket).kill_on_drop(true);
    let connect = amalgam::Host::connect(&socket);
    let all = async { tokio::join!(connect, host.status(), host.outcome(id), shell.output()) };
    let (connected, status, outcome, shell) = tokio::time::timeout(LIMIT, all).await.unwrap();
    for error in [connected.err(), status.err(), outcome.err()] {
        assert_eq!(error, Some(Error::Disconnected("it does not answer".into())));
    }
    assert!(String::from_utf8(shell.unwrap().stderr).unwrap().contains("does not answer"));

    fleet.cluster.heal(paused).unwrap();
    assert!(!host.resolve(id).await.unwrap());
}

#[tokio::test]
async fn work_that_fails_without_the_daemons_knowledge_is_not_run_again_at_once() {
    let fleet = Fleet::start(&[]).await;
    let host = fleet.hosts[0].with_patience(Duration::from_millis(500));
    let mut tries = 0;
    let failed = host.transact(|_| {
        tries += 1;
        async { Err::<(), _>(Abort::new(Reason::Failure, "its own transport is down").into()) }
    });
    assert_eq!(failed.await.unwrap_err().reason(), Some(Reason::Failure));
    // The shortest pauses that it can draw add up to the patience by then.
    assert!(tries <= 12, "{tries}");
}

/// A program that is not async, and runs its one thread only for each transaction in turn.
#[tokio::test]
async fn transact_has_sent_its_abort_when_it_returns() {
    let fleet = Fleet::start(&["inventory"]).await;
    let socket = fleet.cluster.socket(0);
    let blocking = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let host = runtime.block_on(amalgam::Host::connect(socket)).unwrap();
        let host = host.with_timeout(Duration::from_secs(3600));
        let take =
            host.transact(|mut txn| async move { txn.call(1, "inventory", "take tea 1").await });
        assert!(matches!(runtime.block_on(take), Err(Error::Rejected(_))));
        (runtime, host)
    });
    let (runtime, _host) = blocking.await.unwrap();
    let mut reader = fleet.hosts[2].begin().await.unwrap();
    let count = reader.call(1, "inventory", "count tea").await;
    runtime.shutdown_background();
    assert_eq!(count, Ok("0".into()));
}
