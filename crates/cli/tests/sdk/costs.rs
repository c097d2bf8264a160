//! What each style costs, by the daemons' own counters.

use std::time::Duration;

use amalgam::{
    Bytes, Caller, HostId, Result, Style, TxnId,
    server::{self, Server},
    store::{Durability, Options},
};
use amalgam_lab::faults::Fault;
use futures::future::try_join_all;

use crate::{
    fleet::{Fleet, eventually},
    probe::Probe,
};

/// Records written and forces asked for, on the birth host and on host 1. The records that release the parts of
/// earlier commits are left out, since they come at any time.
type Cost = [(u64, u64); 2];

/// Each counts something that only a slow machine causes, and that takes forces or records of its own.
const MISHAPS: [&str; 2] = ["proofs_late", "proofs_forced"];

async fn spent(fleet: &Fleet) -> (Cost, u64) {
    let (mut cost, mut mishaps) = (Cost::default(), 0);
    for (host, cost) in fleet.hosts.iter().zip(&mut cost) {
        let counters = host.status().await.unwrap().counters;
        let count = |name: &str| counters.get(name).copied().unwrap_or(0);
        *cost = (count("records") - count("releases"), count("forces"));
        mishaps += MISHAPS.map(count).iter().sum::<u64>();
    }
    (cost, mishaps)
}

/// The cost of a transaction in which no proof was late. The calls of each step are made at the same time.
async fn cost_of_steps(fleet: &Fleet, steps: &[&[(HostId, &str, &str)]]) -> Cost {
    let mut cost = Cost::default();
    eventually(async || {
        let (before, earlier_mishaps) = spent(fleet).await;
        let mut txn = fleet.hosts[0].begin().await.unwrap();
        for step in steps {
            let calls = step.iter().map(|&(host, name, it)| txn.call(host, name, it.to_owned()));
            try_join_all(calls).await.unwrap();
        }
        txn.commit().await.unwrap();
        fleet.settle().await;
        let (after, mishaps) = spent(fleet).await;
        cost = [0, 1].map(|it| (after[it].0 - before[it].0, after[it].1 - before[it].1));
        mishaps == earlier_mishaps
    })
    .await;
    cost
}

async fn cost(fleet: &Fleet, calls: &[(HostId, &str, &str)]) -> Cost {
    cost_of_steps(fleet, &Vec::from_iter(calls.chunks(1))).await
}

/// Hosts 0 and 1 have heard of each other and forced the records of their witnesses, and never count as idle.
async fn busy_fleet() -> Fleet {
    let fleet = Fleet::implicit(4, |spec| spec.settings.trust_idle_s = Some(900)).await;
    fleet.add_store(1, "warm", Durability::Recoverable.with_two_phase_commit()).await;
    for _ in 0..3 {
        fleet.call(1, "warm", "put a 1").await;
    }
    fleet.settle().await;
    fleet
}

const READS: [(HostId, &str, &str); 3] =
    [(0, "disk", "get a"), (1, "disk", "get a"), (1, "memory", "get a")];

/// Of reads, and of writes to a volatile store, to a store at the root and to one elsewhere.
async fn costs_of_stores(options: fn(Durability) -> Options) -> [Cost; 4] {
    let fleet = busy_fleet().await;
    for host in [0, 1] {
        fleet.add_store(host, "disk", options(Durability::Recoverable)).await;
    }
    fleet.add_store(1, "memory", options(Durability::Volatile)).await;
    [
        cost(&fleet, &READS).await,
        cost(&fleet, &[(1, "memory", "put a 1")]).await,
        cost(&fleet, &[(0, "disk", "put a 1")]).await,
        cost(&fleet, &[(1, "disk", "put a 1")]).await,
    ]
}

#[tokio::test]
async fn servers_that_do_not_vote_cost_a_force_only_if_they_must_hear_the_outcome() {
    let (fleet, mut costs) = (busy_fleet().await, Vec::new());
    for style in [Style::Stateless, Style::Immediate, Style::Standard, Style::Delayed] {
        let name = style.as_str_name();
        Probe::default().start(&fleet, 1, name, style).await;
        costs.push(cost(&fleet, &[(1, name, "")]).await);
    }
    // The root logs the call and the decision, or a checksum in its place if nothing is forced.
    // The other logs its return, and the end if the server must hear that.
    // An immediate server hears with a Prepare, which the root logs too, as the other does its answer.
    // The root forces an outcome that the other host may have to ask for.
    let told = [(2, 1), (2, 0)];
    assert_eq!(costs, [[(2, 0), (1, 0)], [(3, 0), (2, 0)], told, told]);
}

#[tokio::test]
async fn with_two_phase_commit_only_changes_cost_forces() {
    let costs = costs_of_stores(Durability::with_two_phase_commit).await;
    assert_eq!(costs, [[(5, 0), (3, 0)], [(3, 1), (3, 1)], [(3, 1), (0, 0)], [(3, 1), (4, 1)]]);
}

#[tokio::test]
async fn with_the_coordinator_log_only_the_decision_is_forced() {
    let costs = costs_of_stores(Options::from).await;
    assert_eq!(costs, [[(4, 0), (3, 0)], [(2, 1), (2, 0)], [(3, 1), (0, 0)], [(2, 1), (3, 0)]]);
}

/// The costs above leave out transactions with a late proof, so this shows that those are the exception. A host calls a
/// proof late only if it takes much longer than the last few did, so most are in time on a busy machine too.
#[tokio::test]
async fn most_commits_have_no_late_proof() {
    const COMMITS: u64 = 400;
    let fleet = busy_fleet().await;
    fleet.add_store(1, "disk", Options::from(Durability::Recoverable)).await;
    for store in ["warm", "disk"] {
        let mut unlucky = 0;
        for _ in 0..COMMITS {
            let (_, before) = spent(&fleet).await;
            fleet.call(1, store, "put a 1").await;
            unlucky += u64::from(spent(&fleet).await.1 != before);
        }
        assert!(unlucky < COMMITS / 2, "{unlucky} commits to {store} had a late proof");
    }
}

const EIGHT: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// What it costs to write to so many of eight stores on host 1.
async fn cost_of_writes(options: Options, servers: u64, together: bool) -> Cost {
    let fleet = busy_fleet().await;
    for name in EIGHT {
        fleet.add_store(1, name, options).await;
    }
    let calls = EIGHT.map(|name| (1, name, "put key value"));
    let steps = calls[..servers as usize].chunks(if together { EIGHT.len() } else { 1 });
    cost_of_steps(&fleet, &Vec::from_iter(steps)).await
}

/// How many stores are called, and whether at the same time.
const CALLS: [(u64, bool); 5] = [(8, true), (1, false), (3, false), (4, false), (8, false)];

#[tokio::test]
async fn the_recoverable_servers_of_a_host_prepare_with_one_force() {
    for (servers, together) in CALLS {
        let options = Durability::Recoverable.with_two_phase_commit();
        // The root logs each call, its Prepare and its decision. The other logs each redo and each return, its vote
        // and the end.
        let expected = [(servers + 2, 1), (2 * servers + 2, 1)];
        assert_eq!(cost_of_writes(options, servers, together).await, expected);
    }
}

#[tokio::test]
async fn with_the_coordinator_log_they_all_share_the_force_of_the_decision() {
    for (servers, together) in CALLS {
        let options = Durability::Recoverable.into();
        // There is no Prepare, and a return holds the vote.
        let expected = [(servers + 1, 1), (2 * servers + 1, 0)];
        assert_eq!(cost_of_writes(options, servers, together).await, expected);
    }
}

#[tokio::test]
async fn only_a_server_that_prepares_when_asked_hears_of_an_abort_that_cannot_be_forced() {
    #[derive(Clone)]
    struct Declared(Probe);

    impl Server for Declared {
        const PREPARES_WHEN_ASKED: bool = true;

        async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
            self.0.handle(txn, request).await
        }

        async fn end(&self, txn: TxnId, committed: bool) {
            self.0.end(txn, committed).await;
        }
    }

    let (fleet, declared) = (Fleet::start(&[]).await, Declared(Probe::default()));
    let (socket, style, server) = (fleet.cluster.socket(0), Style::TwoPhase, declared.clone());
    let recover = move |_| std::future::ready(Ok(server.clone()));
    tokio::spawn(server::serve(socket, "declared", style, recover));
    fleet.wait_for_server(0, "declared").await;
    let silent = Probe::default().start(&fleet, 0, "silent", style).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    for service in ["declared", "silent"] {
        txn.call(0, service, "get a").await.unwrap();
    }
    let paused = fleet.cluster.apply(Fault::Pause, &[1, 2, 3]).unwrap();
    drop(txn);
    declared.0.expect(&["call", "ended"]).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(silent.heard(), ["call"]);
    fleet.cluster.heal(paused).unwrap();
    silent.expect(&["call", "ended"]).await;
}
