//! Flash sales of the example's stock, whose store passes its locks on early.

use amalgam::{Bytes, Error, Once, Plan, Reason, Result, store::Durability};
use amalgam_lab::faults::Fault;
use futures::{StreamExt, stream};

use crate::fleet::{Fleet, eventually};

const CRATES: usize = 300;
const AT_ONCE: usize = 40;

/// The tea is on host 0, and so are its buyers. Each leaves a note on host 2.
async fn start() -> Fleet {
    let fleet = Fleet::start_with(4, &["inventory"], |spec| spec.rigged = true).await;
    fleet.add_store(2, "notes", Durability::Recoverable).await;
    fleet.call(0, "inventory", &format!("add tea {CRATES}")).await;
    fleet
}

fn order(buyer: usize) -> Plan {
    let mut plan = Plan::new();
    plan.call(0, "inventory", "take tea 1").call(2, "notes", format!("put {buyer} paid"));
    plan
}

/// More buyers come than there are crates. Each must hear of another stock, or that it is gone, and only the first pay.
async fn sell_out(fleet: &Fleet, buy: impl AsyncFn(usize) -> Result<Vec<Bytes>>) {
    let answers = stream::iter(0..CRATES + 100).map(|it| buy(it)).buffered(AT_ONCE);
    let mut stocks = Vec::<usize>::new();
    for (buyer, answer) in answers.collect::<Vec<_>>().await.into_iter().enumerate() {
        let note = fleet.call(2, "notes", &format!("get {buyer}")).await;
        assert_eq!(note == "paid", answer.is_ok(), "{answer:?}");
        match answer {
            Ok(replies) => stocks.push(str::from_utf8(&replies[0]).unwrap().parse().unwrap()),
            Err(Error::Aborted(abort)) if abort.reason() == Reason::Vetoed => {
                assert_eq!(abort.detail, "0 of tea are in stock");
            }
            Err(other) => panic!("{other}"),
        }
    }
    stocks.sort_unstable();
    assert_eq!(stocks, Vec::from_iter(0..CRATES));
    assert_eq!(fleet.call(0, "inventory", "count tea").await, "0");
    fleet.settle().await;
}

#[tokio::test]
async fn a_flash_sale_sells_each_crate_once() {
    let fleet = start().await;
    let buy = async |buyer| Ok(fleet.hosts[0].run_plan(&order(buyer)).await?.replies.unwrap());
    sell_out(&fleet, buy).await;
    assert!(fleet.counter(0, "locks_taken_early").await > 0);
}

#[tokio::test]
async fn a_flash_sale_with_idempotency_keys_outlives_its_store_and_its_daemon() {
    for fault in [Fault::KillService(0), Fault::KillManager, Fault::PowerLoss] {
        let fleet = start().await;
        let buy = async |buyer: usize| {
            let once = Once::new(buyer.to_string(), (0, "inventory"));
            Ok(fleet.hosts[0].run_plan_once(&once, &order(buyer)).await?.replies.unwrap())
        };
        let strike = async {
            eventually(async || fleet.counter(0, "locks_taken_early").await > 0).await;
            fleet.bounce(fault, &[0]);
        };
        tokio::join!(sell_out(&fleet, buy), strike);
    }
}

#[tokio::test]
async fn handlers_that_call_further_servers_keep_their_locks_and_commit() {
    let fleet = start().await;
    fleet.add_store(0, "desk", Durability::Recoverable.with_early_locks()).await;
    let buy = async |buyer: usize| {
        let nested = format!("put last {buyer} via 0 inventory take tea 1");
        let mut plan = Plan::new();
        plan.call(0, "desk", nested).call(2, "notes", format!("put {buyer} paid"));
        Ok(fleet.hosts[0].run_plan(&plan).await?.replies.unwrap())
    };
    sell_out(&fleet, buy).await;
    assert!(fleet.counter(0, "early_locks_recalled").await > 0);
}
