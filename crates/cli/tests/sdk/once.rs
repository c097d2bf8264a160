//! Idempotent requests on a running cluster.

use std::time::Duration;

use amalgam::{
    Bytes, Caller, Error, Host, Once, Reason, Result, Style,
    server::{Server, serve},
    store::Durability,
};
use amalgam_lab::faults::Fault;
use futures::future::join_all;

use crate::fleet::{ALL, Fleet};

const AT: (u32, &str) = (1, "inventory");

async fn restock(host: &Host, once: Once) -> Result<Bytes> {
    host.transact_once(&once, |mut txn| async move { txn.call(2, "inventory", "add tea 1").await })
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_that_come_from_every_host_among_crashes_take_effect_once() {
    const ORDERS: usize = 200;
    let fleet = Fleet::start(&["inventory"]).await;
    let (progress, mut done) = tokio::sync::watch::channel(0);
    let send_all = |host: &Host| {
        let (host, progress) = (host.clone(), progress.clone());
        tokio::spawn(async move {
            let mut results = Vec::new();
            for order in 0..ORDERS {
                results.push(restock(&host, Once::new(order.to_string(), AT)).await.unwrap());
                progress.send_modify(|done| *done += 1);
            }
            results
        })
    };
    let mut clients: Vec<_> = fleet.hosts.iter().map(send_all).collect();
    for (after, hosts) in [(100, &[1][..]), (250, &[0]), (400, &[2]), (550, &ALL)] {
        tokio::time::timeout(crate::fleet::LIMIT, done.wait_for(|&done| done >= after))
            .await
            .unwrap()
            .unwrap();
        fleet.bounce(Fault::Kill, hosts);
    }
    clients.push(send_all(&fleet.hosts[3]));
    let expected: Vec<_> = (1..=ORDERS).map(|count| count.to_string()).collect();
    for results in join_all(clients).await {
        assert_eq!(results.unwrap(), expected);
    }
    assert_eq!(fleet.call(2, "inventory", "count tea").await, ORDERS.to_string());
}

#[tokio::test]
async fn a_key_is_free_again_after_an_error_or_its_expiry() {
    let fleet = Fleet::start(&["inventory"]).await;
    let (host, once) = (&fleet.hosts[0], Once::new("k", AT).with_keep(Duration::from_millis(50)));
    let failed = host.transact_once(&once, |_| async { Err(Error::rejected("no")) }).await;
    assert_eq!(failed, Err(Error::rejected("no")));
    assert_eq!(restock(host, once.clone()).await.unwrap(), "1");
    tokio::time::sleep(Duration::from_millis(60)).await;
    assert_eq!(restock(host, once.with_request("another")).await.unwrap(), "2");
}

struct Echo;

impl Server for Echo {
    async fn handle(&self, _: Caller, request: Bytes) -> Result<Bytes> {
        Ok(request)
    }
}

#[tokio::test]
async fn misuse_of_a_key_gets_a_clear_error_and_changes_nothing() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.add_store(1, "cache", Durability::Volatile).await;
    tokio::spawn(serve(fleet.cluster.socket(1), "echo", Style::Stateless, |_| async { Ok(Echo) }));
    fleet.wait_for_server(1, "echo").await;
    let host = &fleet.hosts[0];
    restock(host, Once::new("k", AT).with_request("one crate")).await.unwrap();
    for (once, why) in [
        (Once::new("k", AT).with_request("two crates"), "was used for another request"),
        (Once::new("", AT), "may not be empty"),
        (Once::new([7; 1025], AT), "over the limit"),
        (Once::new("k", (1, "cache")), "volatile"),
        (Once::new("k", (1, "echo")), "is no store"),
    ] {
        let error = restock(host, once).await.unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
        assert!(matches!(error.reason(), None | Some(Reason::Vetoed)));
    }
    let huge = |mut txn: Caller| async move {
        txn.call(2, "inventory", "add tea 1").await.map(|_| vec![0; 300_000].into())
    };
    assert!(matches!(host.transact_once(&Once::new("l", AT), huge).await, Err(Error::Rejected(_))));
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "1");
}

#[tokio::test]
async fn work_with_a_key_gets_no_receipt_that_its_commit_would_outdate() {
    let fleet = Fleet::start(&["inventory"]).await;
    let work = |txn: Caller| async move { Ok(txn.receipt().await?.to_string().into()) };
    let ending = fleet.hosts[0].transact_once(&Once::new("k", AT), work).await;
    assert!(matches!(ending, Err(Error::Refused(why)) if why.contains("with its key")));
}
