//! A service that has moved, in a cluster that is restored or rescued.

use amalgam_lab::faults::Fault;

use super::{restore, run, start_store, value_in};
use crate::{fixture::*, rescue::rescue_without_waiting};

/// It has been on hosts 1 and 2, and is on host 3 for the second time.
fn cluster_with_a_moved_service() -> Fixture {
    let cluster = Fixture::rigged(4);
    let mut _store = start_store(&cluster, 1, "shelf");
    ask(&cluster, "first=1");
    service(&cluster, "add stock --is shelf@1 --standby 2,3");
    for (turn, host) in [2, 3, 1, 3].into_iter().enumerate() {
        let standby = start_store(&cluster, host, "shelf");
        service(&cluster, &format!("move stock --to {host}"));
        _store = standby;
        ask(&cluster, &format!("turn={turn}"));
    }
    cluster
}

fn service(cluster: &Fixture, command: &str) {
    let line = format!("service {command} --dir .");
    eventually(|| match amalgam(cluster.directory(), &Vec::from_iter(line.split(' '))) {
        (true, _) => Ok(()),
        (false, said) => anyhow::bail!(said),
    });
}

/// A call to the first host finds the service wherever it is.
fn ask(cluster: &Fixture, request: &str) -> String {
    eventually(|| {
        let mut txn = cluster.begin(0)?;
        let reply = txn.call(1, "shelf", request)?;
        txn.commit().map(|_| reply)
    })
}

/// Only a standby gets a process, and the host with the newest copy is dead.
fn assert_fails_over(cluster: &Fixture) {
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    let _standby = start_store(cluster, 2, "shelf");
    assert_eq!(["first", "turn"].map(|key| ask(cluster, key)), ["1", "3"]);
}

#[test]
fn a_backup_restores_the_newest_copy_of_a_service_and_its_standbys() {
    let cluster = cluster_with_a_moved_service();
    run(cluster.directory(), "backup --dir . --to vault");
    for name in ["stock", "shelf"] {
        let line = format!("restore vault --dir . --service {name} --as old-{name}");
        assert_eq!(run(cluster.directory(), &line)["host"], 3);
        assert_eq!(value_in(&cluster, 3, &format!("old-{name}"), "turn"), "3");
    }
    assert_fails_over(&restore(cluster.directory(), 1));
}

#[test]
fn a_rescue_keeps_a_service_and_its_standbys() {
    let old = cluster_with_a_moved_service();
    assert_fails_over(&rescue_without_waiting(&old, &[0, 1, 2], "").0);
}
