//! What each style costs, by the daemons' own counters.

use amalgam::{
    Bytes, Caller, HostId, Result, Style,
    server::{self, Server},
    store::{Durability, Options},
};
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

const FREE: Cost = [(0, 0), (0, 0)];
const READS: [(HostId, &str, &str); 3] =
    [(0, "disk", "get a"), (1, "disk", "get a"), (1, "memory", "get a")];

async fn three_stores(options: fn(Durability) -> Options) -> Fleet {
    let fleet = Fleet::implicit(4, |_| {}).await;
    for host in [0, 1] {
        fleet.add_store(host, "disk", options(Durability::Recoverable)).await;
    }
    fleet.add_store(1, "memory", options(Durability::Volatile)).await;
    fleet
}

/// What is the same with and without the coordinator log.
async fn check_costs_without_remote_redo(fleet: &Fleet) {
    for style in [Style::Stateless, Style::Immediate, Style::Standard, Style::Delayed] {
        let name = style.as_str_name();
        Probe::default().start(fleet, 1, name, style).await;
        assert_eq!(cost(fleet, &[(1, name, "")]).await, FREE, "{name}");
    }
    assert_eq!(cost(fleet, &READS).await, FREE);
    // The decision alone.
    assert_eq!(cost(fleet, &[(1, "memory", "put a 1")]).await, [(1, 1), (0, 0)]);
    // At the root, the redo shares the decision's force.
    assert_eq!(cost(fleet, &[(0, "disk", "put a 1")]).await, [(2, 1), (0, 0)]);
}

#[tokio::test]
async fn only_changes_cost_records_and_forces() {
    let fleet = three_stores(Durability::with_two_phase_commit).await;
    check_costs_without_remote_redo(&fleet).await;
    // Elsewhere: the redo, the vote, and the end, which is not forced.
    assert_eq!(cost(&fleet, &[(1, "disk", "put a 1")]).await, [(1, 1), (3, 1)]);
}

#[tokio::test]
async fn with_the_coordinator_log_a_subordinate_forces_only_its_trust() {
    let fleet = three_stores(Options::from).await;
    // The first call costs its trust. A vote that has to wait for that force asks for it again.
    let first = cost(&fleet, &READS).await;
    assert!(matches!(first, [(0, 0), (1, 1 | 2)]), "{first:?}");
    check_costs_without_remote_redo(&fleet).await;
    // Elsewhere: the redo and the end. The decision has a copy of the redo.
    assert_eq!(cost(&fleet, &[(1, "disk", "put a 1")]).await, [(1, 1), (2, 0)]);
}

const EIGHT: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// What it costs to write to so many of eight stores on host 1, once that trusts host 0.
async fn cost_of_stores(options: Options, servers: u64, together: bool) -> Cost {
    let fleet = Fleet::implicit(4, |_| {}).await;
    for name in EIGHT {
        fleet.add_store(1, name, options).await;
    }
    cost(&fleet, &[(1, "a", "get key")]).await;
    let before = spent(&fleet).await;
    let txn = fleet.hosts[0].begin().await.unwrap();
    for names in EIGHT[..servers as usize].chunks(if together { EIGHT.len() } else { 1 }) {
        try_join_all(names.iter().map(|name| txn.call(1, name, "put key value"))).await.unwrap();
    }
    txn.commit().await.unwrap();
    fleet.settle().await;
    spent_since(&fleet, before).await
}

/// How many stores are called, and whether at the same time.
const CALLS: [(u64, bool); 5] = [(8, true), (1, false), (3, false), (4, false), (8, false)];

#[tokio::test]
async fn the_recoverable_servers_of_a_host_prepare_with_one_force() {
    for (servers, together) in CALLS {
        let options = Durability::Recoverable.with_two_phase_commit();
        assert_eq!(cost_of_stores(options, servers, together).await, [(1, 1), (servers + 2, 1)]);
    }
}

#[tokio::test]
async fn with_the_coordinator_log_they_all_share_the_force_of_the_decision() {
    for (servers, together) in CALLS {
        let options = Durability::Recoverable.into();
        assert_eq!(cost_of_stores(options, servers, together).await, [(1, 1), (servers + 1, 0)]);
    }
}

#[tokio::test]
async fn an_abort_costs_a_force_unless_the_server_prepares_only_when_asked() {
    struct Idle<const PREPARES_WHEN_ASKED: bool>;

    impl<const PREPARES_WHEN_ASKED: bool> Server for Idle<PREPARES_WHEN_ASKED> {
        const PREPARES_WHEN_ASKED: bool = PREPARES_WHEN_ASKED;

        async fn handle(&self, _: Caller, request: Bytes) -> Result<Bytes> {
            Ok(request)
        }
    }

    let fleet = Fleet::start(&[]).await;
    let (socket, style) = (fleet.cluster.socket(0), Style::TwoPhase);
    tokio::spawn(server::serve(socket, "declared", style, |_| async { Ok(Idle::<true>) }));
    fleet.wait_for_server(0, "declared").await;
    Probe::default().start(&fleet, 0, "silent", style).await;
    fleet.add_store(0, "store", Durability::Recoverable.with_two_phase_commit()).await;
    for (service, pledges) in [("declared", 0), ("store", 0), ("silent", 1)] {
        let txn = fleet.hosts[0].begin().await.unwrap();
        txn.call(0, service, "get a").await.unwrap();
        drop(txn);
        fleet.settle().await;
        assert_eq!(fleet.counter(0, "pledges").await, pledges, "{service}");
    }
}
