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
            let next = next_count(&it).await?;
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

async fn next_count(txn: &Caller) -> Result<Bytes> {
    Ok(vec![txn.shared().call(2, "cell", "").await?[0] + 1].into())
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

#[tokio::test]
async fn futures_whose_reads_overlap_lose_no_update() {
    let fleet = fleet_with_a_cell().await;
    let txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    let count_up =
        async || txn.shared().call(2, "cell", txn.shared().call(1, "up", "peek").await?).await;
    let error = tokio::try_join!(count_up(), count_up()).unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed));
}

#[tokio::test]
async fn futures_whose_reads_overlap_lose_no_update_in_the_retry_of_transact() {
    let fleet = fleet_with_a_cell().await;
    let both = async |txn: Caller| {
        let count_up =
            async || txn.shared().call(2, "cell", txn.shared().call(1, "up", "peek").await?).await;
        tokio::try_join!(count_up(), count_up())
    };
    let error = fleet.hosts[0].with_timeout(LIMIT).transact(both).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed));
    assert_eq!(fleet.call(2, "cell", "").await, "0");
}

// Known issue: journal/bugs/parallel-tasks-race-between-their-calls.md
#[tokio::test]
#[should_panic(expected = "an update is lost")]
async fn futures_whose_calls_do_not_overlap_lose_no_update() {
    let fleet = fleet_with_a_cell().await;
    let txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    let step = Barrier::new(2);
    let slow = async {
        let next = next_count(&txn).await?;
        step.wait().await;
        step.wait().await;
        txn.shared().call(2, "cell", next).await
    };
    let quick = async {
        step.wait().await;
        txn.shared().call(2, "cell", next_count(&txn).await?).await?;
        Ok(step.wait().await)
    };
    assert!(tokio::try_join!(slow, quick).is_err(), "an update is lost");
}
