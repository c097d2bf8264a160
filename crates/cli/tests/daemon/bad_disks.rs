//! A disk that is full, failing or damaged loses nothing that was acknowledged.

use std::{fs, path::PathBuf};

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
fn starts_that_have_no_room_to_mend_their_logs_wait_for_it_and_lose_nothing() {
    let (cluster, hosts) = (Fixture::rigged(4), [0, 1, 2, 3]);
    cluster.deposit(0, &[0]);
    let full = cluster.apply(Fault::FullDisk, &hosts).unwrap();
    let off = cluster.apply(Fault::Kill, &hosts).unwrap();
    for host in hosts {
        fs::remove_file(cluster.layout().log(host).join("00000001.segment")).unwrap();
    }
    cluster.heal(off).unwrap();
    for host in hosts {
        eventually(|| {
            let said = fs::read_to_string(cluster.layout().host(host).join("daemon.out"))?;
            ensure!(said.contains("waiting for room"), "it does not wait");
            Ok(())
        });
    }
    cluster.heal(full).unwrap();
    assert_eq!(cluster.balance(0), 1);
    assert!(cluster.exits().is_empty());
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
    log_a_landmark(cluster, host);
    damage_the_landmark(cluster, host);
}

fn log_a_landmark(cluster: &Fixture, host: HostId) {
    eventually(|| {
        let mut txn = cluster.begin(host)?;
        txn.call(host, "billing", "deposit landmark 7")?;
        txn.commit()
    });
    for _ in 0..20 {
        cluster.deposit(host, &[host]);
    }
}

fn damage_the_landmark(cluster: &Fixture, host: HostId) {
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
    assert!((1..=2).contains(&damaged), "it is in one segment, and at most in its mirror too");
    cluster.heal(killed).unwrap();
}

#[test]
fn a_damaged_block_is_repaired_from_the_guardians() {
    let cluster = Fixture::plain(4);
    damage_a_block(&cluster, 2);
    assert_eq!(cluster.balance(2), 20);
    assert_eq!(eventually(|| cluster.begin(2)?.call(2, "billing", "balance landmark")), "7");
    eventually(|| {
        ensure!(kept_files(&cluster, 2).is_empty(), "the damaged log is still kept");
        Ok(())
    });
}

#[test]
fn damage_before_the_restart_point_is_repaired_without_a_stop() {
    let cluster = Fixture::start(4, |mut spec| {
        // Without checkpoints there is no garbage, and the cleaner leaves the landmark where it is.
        spec.settings.checkpoint_bytes = Some(1 << 30);
        spec.service("files", ["freight", "files"])
    });
    log_a_landmark(&cluster, 2);
    let request = format!("append papers {}", "x".repeat(256 << 10));
    for _ in 0..200 {
        eventually(|| {
            let mut txn = cluster.begin(0)?;
            txn.call(0, "files", &request)?;
            txn.commit()
        });
    }
    damage_the_landmark(&cluster, 2);
    assert_eq!(cluster.balance(2), 20);
    assert_eq!(eventually(|| cluster.begin(2)?.call(2, "billing", "balance landmark")), "7");
    let counters = cluster.status(2).unwrap().counters;
    assert!(counters.contains_key("log_holes") && cluster.exits().is_empty());
}

#[test]
fn a_last_page_that_is_lost_after_a_clean_stop_is_refused_loudly() {
    let cluster = Fixture::plain(1);
    (0..50).for_each(|_| _ = cluster.deposit(0, &[0]));
    let stopped = cluster.terminate(0).unwrap();
    let segment = cluster.layout().log(0).join("00000001.segment");
    let mut bytes = fs::read(&segment).unwrap();
    let end = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    bytes[end / 4096 * 4096..].fill(0);
    fs::write(segment, bytes).unwrap();
    cluster.heal(stopped).unwrap();
    assert_says(cluster.wait_for_exit(), "damaged");
}

#[test]
fn another_clusters_segments_are_refused() {
    let (ours, theirs) = (Fixture::plain(1), Fixture::plain(1));
    let [off, _] = [&ours, &theirs].map(|it| it.terminate(0).unwrap());
    for entry in fs::read_dir(theirs.layout().log(0)).unwrap().map(Result::unwrap) {
        if entry.file_name() != "cluster" {
            fs::copy(entry.path(), ours.layout().log(0).join(entry.file_name())).unwrap();
        }
    }
    ours.heal(off).unwrap();
    assert_says(ours.wait_for_exit(), "belongs to the cluster");
}

fn kept_files(cluster: &Fixture, host: HostId) -> Vec<PathBuf> {
    let paths = fs::read_dir(cluster.layout().log(host)).unwrap().map(|it| it.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains(".segment.damaged-")).collect()
}

#[test]
fn logs_that_all_look_damaged_at_once_are_kept_and_can_be_put_back() {
    let (cluster, hosts) = (Fixture::plain(4), [0, 1, 2, 3]);
    cluster.deposit(0, &[0]);
    let file = |host, number: u32| cluster.layout().log(host).join(format!("{number:08}.segment"));
    let off = cluster.apply(Fault::Kill, &hosts).unwrap();
    for host in hosts {
        // A stray file makes each log look like a mixture of two.
        fs::copy(file(host, 1), file(host, 99)).unwrap();
    }
    cluster.heal(off).unwrap();
    eventually(|| hosts.iter().try_for_each(|&host| cluster.status(host).map(drop)));
    assert_says(cluster.status(0).unwrap().standing, "rebuilding");
    assert_says(
        amalgam(&cluster.layout().host(0), &["status", "--dir", "."]).1,
        "of a damaged log",
    );
    let last_resort = "refound 0 --accept-data-loss";
    crate::fleet::refused(cluster.directory(), last_resort, "keep the files of a damaged log");

    cluster.during(Fault::Kill, &hosts, || {
        for host in hosts {
            // The new log may have more files than the kept one, so the documented cure deletes them first.
            for entry in fs::read_dir(cluster.layout().log(host)).unwrap() {
                let path = entry.unwrap().path();
                if path.extension().is_some_and(|it| it == "segment") {
                    fs::remove_file(path).unwrap();
                }
            }
            for kept in kept_files(&cluster, host) {
                fs::rename(&kept, kept.with_extension("")).unwrap();
            }
            fs::remove_file(file(host, 99)).expect("the stray file was kept too");
        }
    });
    assert_eq!(cluster.balance(0), 1);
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

#[test]
fn status_fails_beside_a_full_disk() {
    let cluster = Fixture::start(1, |spec| {
        Spec { rigged: true, ..spec }.service("files", ["freight", "files"])
    });
    let _full = cluster.apply(Fault::FullDisk, &[0]).unwrap();
    let append = || {
        let mut txn = cluster.begin(0)?;
        txn.call(0, "files", &format!("append papers {}", "x".repeat(256 << 10)))?;
        txn.commit()
    };
    eventually(|| {
        _ = append();
        let (is_well, said) = amalgam(cluster.directory(), &["status", "--dir", "."]);
        anyhow::ensure!(said.contains("its disk is full"), "{said}");
        assert!(!is_well, "{said}");
        Ok(())
    });
}
