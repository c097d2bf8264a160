//! A disk that is full, failing or damaged loses nothing that was acknowledged.

use std::fs;

use amalgam_lab::{cluster::Spec, faults::Fault};
use amalgam_wire::{Abort, HostId, Reason};
use anyhow::{Result, ensure};

use crate::fixture::*;

#[test]
fn a_full_disk_refuses_new_work_and_recovers_when_there_is_room() {
    let cluster = Fixture::start(1, |spec| {
        Spec { rigged: true, ..spec }.service("files", ["freight", "files"])
    });
    let piece = "x".repeat(256 << 10);
    let append = || -> Result<()> {
        let mut txn = cluster.begin(0)?;
        txn.call(0, "files", &format!("append papers {piece}"))?;
        txn.commit().map(drop)
    };
    let appended = cluster.during(Fault::FullDisk, &[0], || {
        let refused = (0..1000).find_map(|count| Some(count).zip(append().err()));
        let (appended, error) = refused.expect("the disk never filled");
        let abort: Abort = error.downcast().unwrap();
        assert_eq!(abort.reason(), Reason::Overload);
        assert_says(abort, "full");
        appended
    });
    eventually(append);

    cluster.during(Fault::PowerLoss, &[0], || ());
    let pieces = eventually(|| cluster.begin(0)?.call(0, "files", "pieces papers"));
    assert_eq!(pieces, (appended + 1).to_string());
}

#[test]
fn a_failed_fsync_stops_the_daemon_before_it_acknowledges() {
    let cluster = Fixture::rigged(1);
    cluster.deposit(0, &[0]);
    let failing = cluster.apply(Fault::FailingFsync, &[0]).unwrap();
    assert!(cluster.try_deposit(0, &[0]).is_err());
    let exit = cluster.wait_for_exit();
    assert!(!exit.status.success());
    assert_says(exit, "the disk failed");

    cluster.heal(failing).unwrap();
    cluster.heal(cluster.apply(Fault::PowerLoss, &[0]).unwrap()).unwrap();
    assert_eq!(cluster.balance(0), 1, "a write that was never synced outlived the power");
}

/// Commits work before and after a record that it then damages, while the host is down.
fn damage_a_block(cluster: &Fixture, host: HostId) {
    eventually(|| {
        let mut txn = cluster.begin(host)?;
        txn.call(host, "billing", "deposit landmark 7")?;
        txn.commit()
    });
    for _ in 0..20 {
        cluster.deposit(host, &[host]);
    }
    let killed = cluster.apply(Fault::Kill, &[host]).unwrap();
    eventually(|| {
        ensure!(cluster.status(host).is_err(), "it still answers");
        Ok(())
    });
    let mut damaged = 0;
    for entry in fs::read_dir(cluster.layout().log(host)).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(8).position(|window| window == b"landmark") {
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
            damaged += 1;
        }
    }
    assert_eq!(damaged, 1);
    cluster.heal(killed).unwrap();
}

#[test]
fn a_damaged_block_is_repaired_from_the_guardians() {
    let cluster = Fixture::plain(4);
    damage_a_block(&cluster, 2);
    assert_eq!(cluster.balance(2), 20);
    assert_eq!(eventually(|| cluster.begin(2)?.call(2, "billing", "balance landmark")), "7");
}

#[test]
fn a_damaged_block_in_the_only_replica_is_refused_loudly() {
    let cluster = Fixture::plain(1);
    damage_a_block(&cluster, 0);
    assert_says(cluster.wait_for_exit(), "damaged");
}

#[test]
fn an_empty_disk_with_nothing_to_rebuild_it_from_is_refused_loudly() {
    let cluster = Fixture::plain(1);
    cluster.heal(cluster.apply(Fault::Wipe, &[0]).unwrap()).unwrap();
    assert_says(cluster.wait_for_exit(), "cannot be used");
}
