//! A transaction's parallel calls are kept apart.

use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{
    Bytes, Caller, Door, Reason, Result, Style,
    server::{Server, Start, Visit, Waits},
    store::{self, Access, Durability},
};
use tokio::sync::Barrier;

use crate::fleet::{Fleet, LIMIT};

struct Tally(Waits, AtomicU64);

impl Server for Tally {
    async fn handle(&self, mut txn: Caller, _: Bytes) -> Result<Bytes> {
        self.0.lock(&mut txn, b"count").await?;
        let count = self.1.load(Relaxed) + 1;
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.1.store(count, Relaxed);
        Ok(count.to_string().into())
    }
}

#[tokio::test]
async fn parallel_calls_take_turns_at_a_lock_and_one_that_comes_back_by_a_token_passes() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Visit<Tally>>::new());
    let (behind, socket) = (door.clone(), fleet.cluster.socket(1));
    let recover = |start: Start| ready(Ok(Tally(start.waits, 0.into())));
    tokio::spawn(async move { behind.serve(socket, "tally", Style::Standard, recover).await });
    fleet.wait_for_server(1, "tally").await;
    let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    tokio::try_join!(txn.call(1, "tally", ""), txn.call(1, "tally", "")).unwrap();
    let again = door.clone();
    let outer = async move |mut it: Visit<Tally>| {
        it.server.clone().0.lock(&mut it, b"count").await?;
        again.join(&mut it, async |mut inner: Visit<Tally>| inner.call(1, "tally", "").await).await
    };
    assert_eq!(door.join(&mut txn, outer).await.unwrap(), "3");
}

// Known issue: journal/bugs/unseen-helper-commits-half.md
#[tokio::test]
#[should_panic(expected = "stands: unseen-helper-commits-half")]
async fn a_task_that_is_left_between_two_calls_vetoes_its_transaction() {
    let fleet = fleet_with_a_cell().await;
    let txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    let (mut helper, (called, has_called)) = (txn.clone(), tokio::sync::oneshot::channel());
    tokio::spawn(async move {
        called.send(helper.call(2, "cell", "1").await).unwrap();
        std::future::pending::<()>().await;
        helper.call(2, "cell", "2").await
    });
    has_called.await.unwrap().unwrap();
    _ = txn.commit().await;
    assert_ne!(fleet.call(2, "cell", "").await, "1", "stands: unseen-helper-commits-half");
}

/// Takes none of the SDK's locks.
#[derive(Default)]
struct Purse(AtomicU64);

impl Server for Purse {
    async fn handle(&self, mut txn: Caller, request: Bytes) -> Result<Bytes> {
        if request == "twice" {
            txn.call(1, "purse", "").await?;
        }
        let coins = self.0.load(Relaxed) + 1;
        tokio::time::sleep(Duration::from_millis(20)).await;
        self.0.store(coins, Relaxed);
        Ok(coins.to_string().into())
    }
}

#[tokio::test]
async fn a_call_that_takes_no_lock_counts_for_its_whole_server() {
    let fleet = Fleet::start(&[]).await;
    let (socket, recover) = (fleet.cluster.socket(1), |_| ready(Ok(Purse::default())));
    tokio::spawn(amalgam::server::serve(socket, "purse", Style::TwoPhase, recover));
    fleet.wait_for_server(1, "purse").await;
    let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    tokio::try_join!(txn.call(1, "purse", ""), txn.call(1, "purse", "")).unwrap();
    assert_eq!(txn.call(1, "purse", "twice").await.unwrap(), "4");
    let veto = txn.clone().call(1, "purse", "").await.unwrap_err().to_string();
    assert!(veto.contains("the whole server") && veto.contains("KEEPS_FLOWS_APART"), "{veto}");
}

#[tokio::test]
async fn a_call_that_is_dropped_while_it_waits_for_its_turn_is_still_made() {
    let fleet = fleet_with_a_cell().await;
    let work = async |mut txn: Caller| {
        // These clash, so the retry makes its calls one by one.
        tokio::try_join!(txn.call(1, "up", ""), txn.call(1, "up", ""))?;
        let (first, mut second) = (txn.call(2, "cell", ""), Box::pin(txn.call(2, "cell", "7")));
        let give_up = async move { assert!(futures::poll!(&mut second).is_pending()) };
        tokio::join!(biased; first, give_up).0
    };
    fleet.hosts[0].with_timeout(LIMIT).transact(work).await.unwrap();
    assert_eq!(fleet.call(2, "cell", "").await, "7");
}

/// The store `cell` gets or sets a number. The store `up` counts that up by two calls, and the first two of its
/// handlers have both read before either writes.
async fn fleet_with_a_cell() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    let cell = async |mut it: Access, value: Bytes| {
        if !value.is_empty() {
            it.put("n", value).await?;
        }
        Ok(it.get_for_update("n").await?.unwrap_or("0".into()))
    };
    let shared = Arc::new((AtomicU64::new(0), Barrier::new(2)));
    let up = move |mut it: Access, request: Bytes| {
        let shared = shared.clone();
        async move {
            if request == "both" {
                return Ok(tokio::try_join!(it.call(1, "up", ""), it.call(1, "up", ""))?.0);
            }
            let next = next_count(&mut it).await?;
            if shared.0.fetch_add(1, Relaxed) < 2 {
                shared.1.wait().await;
            }
            if request == "peek" { Ok(next) } else { it.call(2, "cell", next).await }
        }
    };
    tokio::spawn(store::serve(fleet.cluster.socket(2), "cell", Durability::Recoverable, cell));
    tokio::spawn(store::serve(fleet.cluster.socket(1), "up", Durability::Recoverable, up));
    fleet.wait_for_server(1, "up").await;
    fleet.wait_for_server(2, "cell").await;
    fleet
}

async fn next_count(txn: &mut Caller) -> Result<Bytes> {
    Ok(vec![txn.call(2, "cell", "").await?[0] + 1].into())
}

#[tokio::test]
async fn transact_makes_calls_that_have_raced_one_by_one() {
    let fleet = fleet_with_a_cell().await;
    let both =
        async |mut txn: Caller| tokio::try_join!(txn.call(1, "up", ""), txn.call(1, "up", ""));
    fleet.hosts[0].with_timeout(LIMIT).transact(both).await.unwrap();
    assert_eq!(fleet.call(2, "cell", "").await, "2");
}

#[tokio::test]
async fn a_handlers_calls_that_have_raced_go_one_by_one_in_the_retry() {
    let fleet = fleet_with_a_cell().await;
    let both = async |mut txn: Caller| txn.call(1, "up", "both").await;
    fleet.hosts[0].with_timeout(LIMIT).transact(both).await.unwrap();
    assert_eq!(fleet.call(2, "cell", "").await, "2");
}

fn assert_clash<T: std::fmt::Debug>(result: Result<T>) {
    let error = result.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed));
    assert!(error.to_string().contains("flows 0 and 1 of"), "{error}");
}

async fn peek_and_write(mut txn: Caller) -> Result<Bytes> {
    let next = txn.call(1, "up", "peek").await?;
    txn.call(2, "cell", next).await
}

#[tokio::test]
async fn futures_whose_reads_overlap_lose_no_update() {
    let fleet = fleet_with_a_cell().await;
    let both =
        async |txn: Caller| tokio::try_join!(peek_and_write(txn.clone()), peek_and_write(txn));
    let error = fleet.hosts[0].with_timeout(LIMIT).transact(both).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed));
    assert!(error.to_string().contains("`shared()`"), "{error}");
    assert_eq!(fleet.call(2, "cell", "").await, "0");
}

#[tokio::test]
async fn futures_whose_calls_do_not_overlap_lose_no_update() {
    let fleet = fleet_with_a_cell().await;
    let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    let (step, mut beside) = (Barrier::new(2), txn.clone());
    let slow = async {
        let next = next_count(&mut txn).await?;
        step.wait().await;
        step.wait().await;
        txn.call(2, "cell", next).await
    };
    let quick = async {
        step.wait().await;
        let next = next_count(&mut beside).await?;
        beside.call(2, "cell", next).await?;
        Ok(step.wait().await)
    };
    assert_clash(tokio::try_join!(slow, quick));
}

#[tokio::test]
async fn the_clones_of_a_shared_handle_are_one_flow_with_it() {
    let fleet = fleet_with_a_cell().await;
    let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    let (next, shared) = (next_count(&mut txn).await.unwrap(), txn.shared());
    let mut clone = shared.clone();
    tokio::spawn(async move { clone.call(2, "cell", next).await }).await.unwrap().unwrap();
    let mut heir = txn.checkpoint().await.unwrap();
    let next = next_count(&mut heir).await.unwrap();
    heir.call(2, "cell", next).await.unwrap();
    heir.commit().await.unwrap();
    assert_eq!(fleet.call(2, "cell", "").await, "2");
}

#[tokio::test]
async fn two_futures_of_one_handler_lose_no_update() {
    let fleet = Fleet::start(&[]).await;
    let count_up = async |mut it: Access| {
        let count = it.get_for_update("n").await?.map_or(0, |it| it[0]);
        tokio::task::yield_now().await;
        it.put("n", [count + 1]).await
    };
    let handle = move |it: Access, _| async move {
        tokio::try_join!(count_up(it.clone()), count_up(it)).map(|_| Bytes::new())
    };
    tokio::spawn(store::serve(fleet.cluster.socket(1), "two", Durability::Volatile, handle));
    fleet.wait_for_server(1, "two").await;
    let error = fleet.hosts[0].transact(|mut txn| txn.call(1, "two", "")).await.unwrap_err();
    assert!(error.to_string().contains("of a handler at depth 1 both use \"n\""), "{error}");
}

#[tokio::test]
async fn a_second_flow_is_vetoed_at_a_servers_own_lock() {
    let fleet = Fleet::start(&[]).await;
    let recover = |start: Start| ready(Ok(Tally(start.waits, 0.into())));
    tokio::spawn(amalgam::server::serve(
        fleet.cluster.socket(1),
        "tally",
        Style::Standard,
        recover,
    ));
    fleet.wait_for_server(1, "tally").await;
    let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    txn.call(1, "tally", "").await.unwrap();
    assert_clash(txn.clone().call(1, "tally", "").await);
}
