//! A whole cluster is restored from copies of its hosts' directories.

use std::{fs, path::Path, process::Command, time::Instant};

use amalgam_daemon::{
    machine::lose_marker,
    setup::{Choices, Layout},
};
use amalgam_lab::{cluster::init_trial, faults::Fault};
use anyhow::ensure;

use crate::{
    fixture::*,
    fleet::{add, another_operator, fleet, refused, start},
};

#[test]
fn copies_of_different_times_are_not_served_until_the_operator_accepts_the_loss() {
    let (cluster, low, high) = (Fixture::plain(8), [0, 1, 2, 3], [4, 5, 6, 7]);
    cluster.deposit(0, &[1, 6]);
    fleet(cluster.directory(), "show --wait");
    let early = cluster.snapshot(&low, Instant::now()).unwrap();
    let lost = [(); 10].map(|()| cluster.deposit(0, &[1, 6]))[9].to_string();
    let down = high.map(|host| cluster.terminate(host).unwrap());
    high.into_iter().for_each(|host| cluster.lose_marker(host).unwrap());
    let restored = cluster.apply(Fault::Rollback(early), &low).unwrap();
    down.into_iter().chain([restored]).for_each(|it| cluster.heal(it).unwrap());

    let why = "the log of host 0 lacks commits that host 6 has seen";
    for host in [0, 6] {
        eventually(|| {
            let log = fs::read_to_string(cluster.layout().host(host).join("daemon.out"))?;
            ensure!(log.contains(why) && cluster.status(host)?.standing.contains(why), "{log}");
            Ok(())
        });
    }
    let (is_well, status) = amalgam(cluster.directory(), &["status", "--dir", "."]);
    assert!(!is_well);
    assert_says(status, why);
    assert!(cluster.try_deposit(1, &[1, 6]).is_err());

    refused(cluster.directory(), "accept-loss", "missing on host 0");
    assert!(cluster.try_deposit(1, &[1, 6]).is_err());
    fleet(cluster.directory(), "accept-loss --accept-data-loss");
    cluster.during(Fault::Kill, &cluster.hosts(), || ());
    cluster.deposit(0, &[1, 6]);
    assert_eq!([1, 6].map(|host| cluster.balance(host)), [2, 12]);
    for (command, host) in [("outcome", "host-0"), ("outcome", "host-6"), ("abort", "host-6")] {
        let (succeeded, said) = amalgam(cluster.directory(), &[command, &lost, "--dir", host]);
        assert!(!succeeded && said.contains("unknown"), "{command}: {said}");
    }
}

#[test]
fn copies_that_were_taken_while_all_daemons_were_stopped_are_served() {
    let (cluster, all) = (Fixture::plain(8), Vec::from_iter(0..8));
    cluster.deposit(0, &[1, 6]);
    let copies = cluster.during(Fault::Kill, &all, || cluster.snapshot(&all, Instant::now()));
    cluster.deposit(0, &[1, 6]);
    cluster.during(Fault::Rollback(copies.unwrap()), &all, || ());
    assert_eq!([1, 6].map(|host| cluster.balance(host)), [1, 1]);
}

/// The second time, the term that a host skips to is one that the others have seen closed.
#[test]
fn hosts_serve_after_the_same_copies_were_restored_twice() {
    let (cluster, low) = (Fixture::plain(8), [0, 1, 2, 3]);
    cluster.deposit(0, &[1, 6]);
    fleet(cluster.directory(), "show --wait");
    let copies = [(); 2].map(|()| cluster.snapshot(&low, Instant::now()).unwrap());
    for (copy, balance) in copies.into_iter().zip([12, 23]) {
        for _ in 0..10 {
            cluster.during(Fault::KillManager, &[0, 1], || ());
            cluster.deposit(0, &[1, 6]);
        }
        cluster.heal(cluster.apply(Fault::Rollback(copy), &low).unwrap()).unwrap();
        for host in [0, 1] {
            eventually(|| {
                let standing = cluster.status(host)?.standing;
                ensure!(standing.contains("lacks commits"), standing);
                Ok(())
            });
        }
        fleet(cluster.directory(), "accept-loss --accept-data-loss");
        cluster.deposit(0, &[1, 6]);
        assert_eq!([1, 6].map(|host| cluster.balance(host)), [2, balance]);
    }
}

// Bound: journal/bugs/old-copies-without-a-witness.md
#[test]
fn a_whole_group_that_is_restored_serves_its_copies_if_no_other_host_has_seen_more() {
    let (cluster, all, low) = (Fixture::plain(8), Vec::from_iter(0..8), [0, 1, 2, 3]);
    let early = cluster.during(Fault::Kill, &all, || cluster.snapshot(&low, Instant::now()));
    let away = cluster.apply(Fault::Kill, &all[4..]).unwrap();
    cluster.deposit(0, &[0]);
    cluster.heal(cluster.apply(Fault::Rollback(early.unwrap()), &low).unwrap()).unwrap();
    let balance = eventually(|| {
        crate::fleet::try_fleet(cluster.directory(), "vouch --no-disk-was-restored");
        cluster.begin(0)?.call(0, "billing", "balance acme")
    });
    cluster.heal(away).unwrap();
    assert_eq!(balance, "0");
}

#[test]
fn a_host_that_is_added_again_after_a_restore_repeats_no_id() {
    let (cluster, all) = (Fixture::plain(4), [0, 1, 2, 3]);
    fleet(cluster.directory(), "show --wait");
    let copies = cluster.during(Fault::Kill, &all, || cluster.snapshot(&all, Instant::now()));
    let first_id_of_a_new_host = |operator: tempfile::TempDir| {
        fleet(operator.path(), "show --wait");
        Fixture::around(start(operator.path(), add(operator.path()))).deposit(4, &[1])
    };
    let [one, other] = [(); 2].map(|()| another_operator(&cluster));
    let earlier = first_id_of_a_new_host(one);
    cluster.during(Fault::Rollback(copies.unwrap()), &all, || {
        for host in all {
            _ = fs::remove_file(cluster.layout().host(host).join("cluster.changes"));
        }
    });
    assert_ne!(first_id_of_a_new_host(other), earlier);
}

#[test]
fn a_cluster_that_is_restored_to_before_its_first_start_repeats_no_id() {
    let directory = tempfile::tempdir().unwrap();
    let (layout, backup) = (Layout(directory.path().join("c")), directory.path().join("backup"));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    init_trial(&layout, 1, None, Choices::default()).unwrap();
    copy(&layout.0, &backup);
    let first_ids = [(); 3].map(|()| {
        let cluster = Fixture::around(start(&layout.0, 0));
        let (id, marker) = (cluster.deposit(0, &[0]), cluster.marker(0).unwrap());
        drop(cluster);
        lose_marker(&marker).unwrap();
        fs::remove_dir_all(&layout.0).unwrap();
        copy(&backup, &layout.0);
        id.sequence
    });
    // Each deposit is among the first few transactions of its run.
    let [first, second, third] = first_ids;
    assert!(first < 1000, "a new cluster counts from 1");
    assert!(second.min(third) > 1000 && second.abs_diff(third) > 1000, "{first_ids:?}");
}
