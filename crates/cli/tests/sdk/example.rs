//! Tidewater Freight, each service in its own process.

use std::time::Duration;

use std::fs;

use amalgam::HostId;
use amalgam_lab::faults::Fault;
use freight::{
    SERVICES, files, names,
    shipping::{CARRIER, DOLLARS_PER_CRATE},
};
use futures::future::join_all;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

use crate::{
    fleet::{ALL, Fleet, amalgam},
    tripwire::Tripwire,
};

const ORDERS: u64 = 20;

/// Opens port-0 on host 1 and port-1 on host 2, for an edge on host 0.
async fn open_ports(fleet: &Fleet) {
    fleet.call(1, "inventory", "add tea 1000").await;
    fleet.call(1, "billing", "deposit acme 10000").await;
    bind_ports(fleet).await;
}

async fn bind_ports(fleet: &Fleet) {
    let bind = |mut txn| async move {
        names::bind(&mut txn, &ALL, "port-0", 1).await?;
        names::bind(&mut txn, &ALL, "port-1", 2).await
    };
    fleet.hosts[0].transact(bind).await.unwrap();
}

fn edge(fleet: &Fleet, wire: &Tripwire) -> tokio::process::Child {
    let mut edge = amalgam(&["freight", "edge", "--orders", &ORDERS.to_string()]);
    edge.arg("--bookmark").arg(fleet.path("bookmark")).arg("--socket").arg(&wire.socket);
    edge.spawn().unwrap()
}

async fn expect_each_order_shipped_once(fleet: &Fleet) {
    let paid = fleet.call(2, "billing", &format!("balance {CARRIER}")).await;
    assert_eq!(paid, (ORDERS * DOLLARS_PER_CRATE).to_string());
    assert_eq!(fleet.call(2, "inventory", "count tea").await, ORDERS.to_string());
    for order in 0..ORDERS {
        assert_eq!(fleet.call(2, "files", &format!("pieces bill-{order}")).await, "1");
    }
    fleet.settle().await;
    assert_eq!(fleet.call(1, "cranes", "idle").await, "32");
}

#[tokio::test]
async fn an_edge_that_keeps_crashing_never_bills_twice() {
    let fleet = Fleet::start(&SERVICES).await;
    open_ports(&fleet).await;
    let wire = Tripwire::new(fleet.path("wire"), fleet.cluster.socket(0));
    for with_its_host in [false, true] {
        for step in ["Finished", "Known", "Commit", "Returned", "Finished", "Commit"] {
            let held = wire.hold(step);
            let mut edge = edge(&fleet, &wire);
            let held = held.await;
            edge.kill().await.unwrap();
            drop(held);
            if with_its_host {
                fleet.bounce(Fault::Kill, &[0]);
                bind_ports(&fleet).await;
            }
        }
    }
    assert!(edge(&fleet, &wire).wait().await.unwrap().success());
    expect_each_order_shipped_once(&fleet).await;
}

#[tokio::test]
async fn an_edge_that_keeps_losing_its_daemon_finds_out_before_it_retries() {
    let fleet = Fleet::start(&SERVICES).await;
    open_ports(&fleet).await;
    let wire = Tripwire::new(fleet.path("wire"), fleet.cluster.socket(0));
    let mut next = wire.hold("Finished");
    let mut edge = edge(&fleet, &wire);
    for step in ["Known", "Commit", "Finished", "Finished", "Commit"] {
        let _lost = next.await;
        next = wire.hold(step);
    }
    next.await;
    assert!(edge.wait().await.unwrap().success());
    expect_each_order_shipped_once(&fleet).await;
}

#[tokio::test]
async fn names_outlive_a_copy_and_copies_change_together() {
    let fleet = Fleet::start(&["names"]).await;
    bind_ports(&fleet).await;
    fleet.bounce(Fault::Kill, &[1]);
    assert_eq!(fleet.call(1, "names", "lookup port-1").await, "");
    let lookup = |mut txn| async move { names::lookup(&mut txn, &[1, 2], "port-1").await };
    assert_eq!(fleet.hosts[0].transact(lookup).await, Ok(2));

    let mut txn = fleet.hosts[0].begin().await.unwrap();
    names::bind(&mut txn, &[2, 3], "port-1", 0).await.unwrap();
    let failures = fleet.counter(0, "aborts_failure").await;
    fleet.bounce(Fault::KillService(0), &[3]);
    // The server has offered its vote, so the transaction could commit until its root has heard of the loss.
    let has_heard = async {
        while fleet.counter(0, "aborts_failure").await == failures {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(5), has_heard).await.unwrap();
    txn.commit().await.unwrap_err();
    assert_eq!(fleet.call(2, "names", "lookup port-1").await, "2");
}

#[tokio::test]
async fn a_big_file_is_whole_or_absent_and_small_commits_pass_it() {
    let fleet = Fleet::start(&["files", "inventory"]).await;
    let mut content = vec![0; 100_000_000];
    SmallRng::seed_from_u64(1).fill_bytes(&mut content);
    let patient = fleet.hosts[0].with_timeout(5 * crate::fleet::LIMIT);
    let (mut txn, mut cut_short) = (patient.begin().await.unwrap(), patient.begin().await.unwrap());
    let before = fleet.counter(1, "log_bytes").await;
    files::upload(&mut txn, 1, "chart", &content).await.unwrap();
    files::upload(&mut cut_short, 1, "draft", &content[..3_000_000]).await.unwrap();
    assert!(fleet.counter(1, "log_bytes").await - before > 100_000_000, "saved up for the vote");
    fleet.call(1, "inventory", "add tea 1").await;
    fleet.call(1, "files", "append note hello").await;
    txn.commit().await.unwrap();

    fleet.bounce(Fault::Kill, &[1]);
    for (name, expected) in [("chart", &content[..]), ("draft", b""), ("note", b"hello")] {
        let download = |mut txn| async move { files::download(&mut txn, 1, name).await };
        assert!(patient.transact(download).await.unwrap() == expected, "{name} differs");
    }
}

/// The bytes in a host's log, and in the memory of its processes.
fn footprint(fleet: &Fleet, host: HostId) -> [u64; 2] {
    let segments = fs::read_dir(fleet.cluster.layout().log(host)).unwrap();
    let log = segments.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let resident = |pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
    };
    [log, fleet.cluster.pids(host).into_iter().map(resident).sum()]
}

#[tokio::test]
async fn under_steady_load_the_log_and_the_memory_stop_growing() {
    const ROUND_BYTES: u64 = 16 * 128 * (8 << 10);
    let fleet = Fleet::start(&["files"]).await;
    let rewrite = async |file: u32| {
        let name = &format!("file-{file}");
        for _ in 0..128 {
            let upload =
                |mut txn| async move { files::upload(&mut txn, 1, name, &[7; 8 << 10]).await };
            fleet.hosts[0].transact(upload).await.unwrap();
        }
    };
    let mut sizes = Vec::new();
    for _ in 0..10 {
        join_all((0..16).map(rewrite)).await;
        sizes.push([footprint(&fleet, 1), footprint(&fleet, 2)].concat());
    }
    // Keeping what it was sent would make each of them grow by five rounds.
    for which in 0..4 {
        let peak = |rounds: &[Vec<u64>]| rounds.iter().map(|round| round[which]).max().unwrap();
        assert!(peak(&sizes[5..]) < peak(&sizes[..5]) + ROUND_BYTES, "{sizes:?}");
    }
}

#[tokio::test]
async fn an_upload_leaves_other_files_alone() {
    let fleet = Fleet::start(&["files"]).await;
    let upload = async |name, text: &'static str| {
        let work = |mut txn| async move {
            freight::files::upload(&mut txn, 1, name, text.as_bytes()).await
        };
        fleet.hosts[0].transact(work).await
    };
    upload("manifest", "forty crates of tea").await.unwrap();
    for name in ["manifest 2", "manifest ", "manifest\t", "\nmanifest", ""] {
        assert!(upload(name, "ten of rum").await.is_err(), "{name:?}");
    }
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    for request in ["remove manifest 2", "help"] {
        let error = txn.call(1, "files", request).await.unwrap_err();
        assert!(error.to_string().contains("try: append"), "{error}");
    }
    let text = freight::files::download(&mut txn, 1, "manifest").await.unwrap();
    assert_eq!(text, b"forty crates of tea");
}
