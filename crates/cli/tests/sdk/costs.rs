//! What each style costs, by the daemons' own counters.

use amalgam::{HostId, Style, store::Durability};

use crate::{fleet::Fleet, probe::Probe};

/// Records written and forces asked for, on the birth host and on host 1.
async fn cost(fleet: &Fleet, calls: &[(HostId, &str, &str)]) -> [(u64, u64); 2] {
    let read =
        async |host| (fleet.counter(host, "records").await, fleet.counter(host, "forces").await);
    let before = [read(0).await, read(1).await];
    let txn = fleet.hosts[0].begin().await.unwrap();
    for &(host, service, request) in calls {
        txn.call(host, service, request.to_owned()).await.unwrap();
    }
    txn.commit().await.unwrap();
    fleet.settle().await;
    let after = [read(0).await, read(1).await];
    [0, 1].map(|host| (after[host].0 - before[host].0, after[host].1 - before[host].1))
}

#[tokio::test]
async fn only_changes_cost_records_and_forces() {
    let fleet = Fleet::start(&[]).await;
    for host in [0, 1] {
        fleet.add_store(host, "disk", Durability::Recoverable).await;
    }
    fleet.add_store(1, "memory", Durability::Volatile).await;
    const FREE: [(u64, u64); 2] = [(0, 0), (0, 0)];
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

#[tokio::test]
async fn eight_recoverable_servers_prepare_with_one_force() {
    let fleet = Fleet::start(&[]).await;
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    for name in names {
        fleet.add_store(1, name, Durability::Recoverable).await;
    }
    let writes = names.map(|name| (1, name, "put key value"));
    assert_eq!(cost(&fleet, &writes).await, [(1, 1), (8 + 2, 1)]);
}
