//! What each style costs, by the daemons' own counters.

use amalgam::{HostId, Style, Transaction, store::Durability};
use futures::future::try_join_all;

use crate::{fleet::Fleet, probe::Probe};

/// Records written and forces asked for, on the birth host and on host 1.
type Cost = [(u64, u64); 2];

async fn spent(fleet: &Fleet) -> Cost {
    let read =
        async |host| (fleet.counter(host, "records").await, fleet.counter(host, "forces").await);
    [read(0).await, read(1).await]
}

async fn spent_since(fleet: &Fleet, before: Cost) -> Cost {
    let after = spent(fleet).await;
    [0, 1].map(|host| (after[host].0 - before[host].0, after[host].1 - before[host].1))
}

async fn cost(fleet: &Fleet, calls: &[(HostId, &str, &str)]) -> Cost {
    let before = spent(fleet).await;
    let txn = fleet.hosts[0].begin().await.unwrap();
    for &(host, service, request) in calls {
        txn.call(host, service, request.to_owned()).await.unwrap();
    }
    txn.commit().await.unwrap();
    fleet.settle().await;
    spent_since(fleet, before).await
}

#[tokio::test]
async fn only_changes_cost_records_and_forces() {
    let fleet = Fleet::start(&[]).await;
    for host in [0, 1] {
        fleet.add_store(host, "disk", Durability::Recoverable).await;
    }
    fleet.add_store(1, "memory", Durability::Volatile).await;
    const FREE: Cost = [(0, 0), (0, 0)];
    for style in [Style::Stateless, Style::Immediate, Style::Standard, Style::Delayed] {
        let name = style.as_str_name();
        Probe::default().start(&fleet, 1, name, style).await;
        assert_eq!(cost(&fleet, &[(1, name, "")]).await, FREE, "{name}");
    }
    let reads = [(0, "disk", "get a"), (1, "disk", "get a"), (1, "memory", "get a")];
    assert_eq!(cost(&fleet, &reads).await, FREE);
    // The decision alone.
    assert_eq!(cost(&fleet, &[(1, "memory", "put a 1")]).await, [(1, 1), (0, 0)]);
    // At the root, the redo shares the decision's force.
    assert_eq!(cost(&fleet, &[(0, "disk", "put a 1")]).await, [(2, 1), (0, 0)]);
    // Elsewhere: the redo, the promise, and the end, which is not forced.
    assert_eq!(cost(&fleet, &[(1, "disk", "put a 1")]).await, [(1, 1), (3, 1)]);
}

const EIGHT: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

async fn eight_stores() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    for name in EIGHT {
        fleet.add_store(1, name, Durability::Recoverable).await;
    }
    fleet
}

/// Commits, and returns how often host 1 forced for that.
async fn forces_to_commit(fleet: &Fleet, txn: Transaction) -> u64 {
    let before = fleet.counter(1, "forces").await;
    txn.commit().await.unwrap();
    fleet.settle().await;
    fleet.counter(1, "forces").await - before
}

#[tokio::test]
async fn eight_recoverable_servers_called_together_prepare_with_one_force() {
    let fleet = eight_stores().await;
    let before = spent(&fleet).await;
    let txn = fleet.hosts[0].begin().await.unwrap();
    try_join_all(EIGHT.map(|name| txn.call(1, name, "put key value"))).await.unwrap();
    assert_eq!(forces_to_commit(&fleet, txn).await, 0);
    assert_eq!(spent_since(&fleet, before).await, [(1, 1), (8 + 2, 1)]);
}

#[tokio::test]
async fn servers_called_in_turn_force_early_three_times_and_once_more_for_all_the_rest() {
    let fleet = eight_stores().await;
    for (servers, early, at_commit) in [(1, 1, 0), (3, 3, 0), (4, 3, 1), (8, 3, 1)] {
        let before = spent(&fleet).await;
        let txn = fleet.hosts[0].begin().await.unwrap();
        for name in &EIGHT[..servers as usize] {
            txn.call(1, name, "put key value").await.unwrap();
        }
        assert_eq!(forces_to_commit(&fleet, txn).await, at_commit, "{servers}");
        // Each force marks the branch as prepared, and then comes the end.
        let forces = early + at_commit;
        assert_eq!(spent_since(&fleet, before).await, [(1, 1), (servers + forces + 1, forces)]);
    }
}
