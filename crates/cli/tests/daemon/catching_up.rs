//! The time to decide does not depend on how much a returning guardian has to copy.

use std::{
    fs::{self, File},
    path::Path,
    time::{Duration, Instant},
};

use amalgam_daemon::Cluster;
use amalgam_lab::{cluster::Spec, faults::Fault};
use amalgam_wire::{HostId, local::Commit};
use anyhow::{Context, ensure};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use crate::fixture::*;

const PIECE_BYTES: usize = 256 << 10;
const WARD: HostId = 0;

/// Takes a log out of the page cache, as a reboot would, and returns its size.
fn evict(log: &Path) -> u64 {
    let evict_file = |file: File| {
        file.sync_all().unwrap();
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
        file.metadata().unwrap().len()
    };
    let entries = fs::read_dir(log).into_iter().flatten();
    entries.map(|entry| evict_file(File::open(entry.unwrap().path()).unwrap())).sum()
}

/// The ward stores some megabytes, then more while one guardian is away, and dies with a commit in
/// doubt. Returns how long the decision takes from that guardian's start, perhaps on a slow disk.
fn time_to_decide(
    absence: Fault,
    megabytes: [usize; 2],
    fsync_delay: Option<Duration>,
) -> Duration {
    let cluster = Fixture::start(8, |spec| {
        let spec = with_the_word(spec);
        Spec { rigged: fsync_delay.is_some(), ..spec }.service("files", ["freight", "files"])
    });
    let file = Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let guardians = |host: HostId| -> Vec<HostId> {
        file.hosts[host as usize].guardians.iter().map(|name| file.find(name).unwrap()).collect()
    };
    let [straggler, paused, _] = guardians(WARD)[..] else { panic!("not four replicas") };
    let lost = |host: &HostId| [WARD, straggler, paused].contains(host);
    let keeps_its_majority = |host| guardians(host).into_iter().filter(lost).count() <= 1;
    let participant = (0..8).find(|&host| !lost(&host) && keeps_its_majority(host)).unwrap();

    let request = format!("append papers {}", "x".repeat(PIECE_BYTES));
    let append = || {
        let mut txn = cluster.begin(WARD)?;
        txn.call(WARD, "files", &request)?;
        txn.commit()
    };
    let [seen, missed] = megabytes.map(|it| (it << 20) / PIECE_BYTES);
    (0..seen).for_each(|_| _ = eventually(append));
    let away = cluster.apply(absence, &[straggler]).unwrap();
    (0..missed).for_each(|_| _ = eventually(append));

    let mut txn = cluster.begin(WARD).unwrap();
    txn.call(participant, "billing", "deposit acme 1").unwrap();
    let pause = cluster.apply(Fault::Pause, &[paused]).unwrap();
    txn.probe.send(Commit { tag: 3, txn: txn.id }).unwrap();
    eventually(|| cluster.status(participant)?.in_doubt.pop().context("it has no doubt"));
    let dead = cluster.apply(Fault::Kill, &[WARD]).unwrap();
    cluster.heal(pause).unwrap();

    let slow = fsync_delay.map(|it| cluster.apply(Fault::SlowDisk(it), &[straggler]).unwrap());
    let log_bytes = evict(&cluster.layout().log(straggler));
    let started = Instant::now();
    cluster.heal(away).unwrap();
    eventually(|| decided(cluster.probe(participant).outcome(txn.id)?));
    let took = started.elapsed();
    println!("with {} MB on the guardian's disk, it took {took:?}", log_bytes >> 20);
    if seen > 0 {
        eventually(|| {
            ensure!(cluster.status(straggler)?.caught_up(), "it has not caught up");
            Ok(())
        });
        println!("it had caught up after {:?}", started.elapsed());
    }

    if let Some(slow) = slow {
        assert!(!cluster.status(straggler).unwrap().caught_up(), "it had copied all by then");
        cluster.heal(slow).unwrap();
        eventually(|| {
            ensure!(cluster.status(straggler)?.caught_up(), "it has not caught up");
            Ok(())
        });
        // The ward comes back empty, and the straggler is one of two that have its records.
        cluster.heal(cluster.apply(Fault::Wipe, &[WARD, paused]).unwrap()).unwrap();
        cluster.heal(dead).unwrap();
        let kept = eventually(|| cluster.begin(WARD)?.call(WARD, "files", "pieces papers"));
        assert_eq!(kept, (seen + missed).to_string());
    }
    took
}

/// A replica copies about a megabyte for each fsync, so no machine copies this much in 5 s.
#[test]
fn a_guardian_with_much_to_copy_helps_to_decide_first() {
    for absence in [Fault::Kill, Fault::Wipe] {
        let took = time_to_decide(absence, [0, 64], Some(Duration::from_millis(100)));
        assert!(took < Duration::from_secs(5), "{took:?}");
    }
}

fn megabytes() -> usize {
    std::env::var("AMALGAM_MEGABYTES").map_or(4096, |it| it.parse().unwrap())
}

#[test]
#[ignore = "a measurement, which needs over eight times AMALGAM_MEGABYTES of disk"]
fn the_time_to_decide_with_a_large_state() {
    println!("it missed all: {:?}", time_to_decide(Fault::Kill, [0, megabytes()], None));
    println!("it is empty: {:?}", time_to_decide(Fault::Wipe, [0, megabytes()], None));
}

#[test]
#[ignore = "a measurement, which needs over eight times AMALGAM_MEGABYTES of disk"]
fn the_time_to_decide_with_a_long_log() {
    time_to_decide(Fault::Kill, [megabytes(), 0], None);
}
