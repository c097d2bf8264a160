//! Each fault does what it says, and the cluster comes through it.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use amalgam_daemon::{Cluster, setup::Layout};
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use amalgam_wire::{HostId, Outcome, local::Commit};
use anyhow::{Context, ensure};

use crate::fixture::*;

const ALL: [HostId; 4] = [0, 1, 2, 3];

/// As many as `init` makes where there is room.
fn six_replicas(rigged: bool) -> Fixture {
    let hosts = Hosts::New { count: 6, replicas: Some(6) };
    Fixture::start(6, |spec| Spec { hosts, rigged, ..spec })
}

#[test]
fn acknowledged_commits_outlive_every_kind_of_kill() {
    kill_in_every_way(Fixture::rigged(4), &ALL);
}

#[test]
fn acknowledged_commits_outlive_every_kind_of_kill_among_six_replicas() {
    kill_in_every_way(six_replicas(true), &[0, 1, 2, 3, 4, 5]);
}

fn kill_in_every_way(cluster: Fixture, fleet: &[HostId]) {
    let kills = [
        (Fault::Kill, &ALL[..1]),
        (Fault::KillManager, &ALL[1..2]),
        (Fault::KillService(0), &ALL[2..3]),
        (Fault::Wipe, &ALL[3..]),
        (Fault::PowerLoss, fleet),
    ];
    for (deposits, (fault, hosts)) in (1..).zip(kills) {
        cluster.deposit(0, &ALL);
        let before = cluster.pids(hosts[0]);
        cluster.during(fault, hosts, || ());
        assert_ne!(cluster.pids(hosts[0]), before);
        assert_eq!(ALL.map(|host| cluster.balance(host)), [deposits; 4]);
    }
    cluster.check().unwrap();
}

#[test]
fn a_host_with_an_old_disk_catches_up_before_it_answers() {
    return_with_an_old_disk(Fixture::plain(4));
}

#[test]
fn a_host_with_an_old_disk_catches_up_among_six_replicas() {
    return_with_an_old_disk(six_replicas(false));
}

fn return_with_an_old_disk(cluster: Fixture) {
    let log_holds = |word: &str| {
        let files = fs::read_dir(cluster.layout().log(1)).unwrap();
        let mut contents = files.map(|entry| fs::read(entry.unwrap().path()).unwrap());
        contents.any(|bytes| bytes.windows(word.len()).any(|window| window == word.as_bytes()))
    };
    cluster.deposit(0, &[1]);
    let snapshot = cluster.snapshot(&[1], Instant::now()).unwrap();
    eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(1, "billing", "deposit latecomer 5")?;
        txn.commit()
    });
    cluster.during(Fault::Rollback(snapshot), &[1], || assert!(!log_holds("latecomer")));
    assert_eq!(eventually(|| cluster.begin(1)?.call(1, "billing", "balance latecomer")), "5");
    assert_eq!(cluster.balance(1), 1);
}

#[test]
fn an_old_disk_and_an_empty_one_say_whom_they_wait_for_and_lose_nothing() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[0]);
    let snapshot = cluster.snapshot(&[0], Instant::now()).unwrap();
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.deposit(0, &[0]);

    let absent = cluster.apply(Fault::Kill, &[2]).unwrap();
    let old = cluster.apply(Fault::Rollback(snapshot), &[0]).unwrap();
    let empty = cluster.apply(Fault::Wipe, &[1]).unwrap();
    [laggard, old, empty].into_iter().for_each(|fault| cluster.heal(fault).unwrap());
    let why = "it waits for host 2, since its own copy is lost and the others' may be old";
    eventually(|| {
        let status = amalgam(cluster.directory(), &["status", "--dir", "."]).1;
        let log = fs::read_to_string(cluster.layout().host(1).join("daemon.out"))?;
        ensure!(status.contains(&format!("group 0: {why}")) && log.contains(why), "{status}{log}");
        // Host 0 counts its knocks anew when it hears host 1 start, so it may say so a little later.
        let standing = cluster.status(0)?.standing;
        ensure!(standing.contains("it waits for host 2"), "{standing}");
        Ok(())
    });

    cluster.heal(absent).unwrap();
    assert_eq!(cluster.balance(0), 2);
    cluster.check().unwrap();
}

#[test]
fn the_others_carry_on_past_a_silent_host_and_it_rejoins() {
    silence_in_every_way(Fixture::rigged(4));
}

#[test]
fn the_others_carry_on_past_a_silent_host_among_six_replicas() {
    silence_in_every_way(six_replicas(true));
}

fn silence_in_every_way(cluster: Fixture) {
    let silences = [Fault::Cut { one_way: false }, Fault::Cut { one_way: true }, Fault::Pause];
    for (round, fault) in (1..).zip(silences) {
        cluster.during(fault, &[3], || {
            assert!(cluster.try_deposit(0, &[0, 3]).is_err());
            cluster.deposit(0, &[0, 1, 2]);
        });
        cluster.deposit(3, &[0, 3]);
        assert_eq!(ALL.map(|host| cluster.balance(host)), [2 * round, round, round, round]);
    }
}

#[test]
fn an_old_copy_that_wakes_up_commits_nothing_and_stops() {
    wake_an_old_copy(Fixture::plain(4));
}

#[test]
fn an_old_copy_commits_nothing_among_six_replicas() {
    wake_an_old_copy(six_replicas(false));
}

fn wake_an_old_copy(cluster: Fixture) {
    cluster.deposit(3, &[3]);
    let pause = cluster.apply(Fault::Pause, &[3]).unwrap();

    // The new copy has an empty disk. The old one still holds the port, so nobody can dial it.
    let elsewhere = tempfile::tempdir().unwrap();
    let (old, new) = (cluster.layout().host(3), Layout(elsewhere.path().to_owned()));
    fs::create_dir(new.host(3)).unwrap();
    for file in ["cluster.toml", "authority.pem", "host.pem", "host.key"] {
        fs::copy(old.join(file), new.host(3).join(file)).unwrap();
    }
    fs::copy(old.join("cluster.toml"), new.cluster_file()).unwrap();
    let config = fs::read_to_string(old.join("amalgam.toml")).unwrap();
    fs::write(new.config(3), format!("listen = \"127.0.0.1:0\"\n{config}")).unwrap();
    let spec = Spec { hosts: Hosts::Existing(vec![3]), ..Spec::new(BINARY, &new.0, 0) };
    let successor = LocalCluster::start(spec.service("billing", ["freight", "billing"])).unwrap();
    cluster.deposit(0, &[3]);

    cluster.heal(pause).unwrap();
    assert!(cluster.try_deposit(3, &[3]).is_err());
    assert_says(cluster.wait_for_exit(), "replaced by a newer copy");
    assert_eq!(eventually(|| cluster.begin(0)?.call(3, "billing", "balance acme")), "2");
    successor.check().unwrap();
}

#[test]
fn a_slow_disk_delays_each_commit() {
    let (cluster, delay) = (Fixture::rigged(1), Duration::from_millis(100));
    cluster.during(Fault::SlowDisk(delay), &[0], || {
        let begun = Instant::now();
        cluster.deposit(0, &[0]);
        assert!(begun.elapsed() >= delay);
    });
}

#[test]
fn a_process_runs_again_only_when_all_faults_on_it_are_healed() {
    let cluster = Fixture::plain(1);
    let [kill, pause, kill_manager] =
        [Fault::Kill, Fault::Pause, Fault::KillManager].map(|it| cluster.apply(it, &[0]).unwrap());
    cluster.heal(kill).unwrap();
    assert_eq!(cluster.pids(0).len(), 1);
    cluster.heal(kill_manager).unwrap();
    assert_eq!(cluster.pids(0).len(), 2);
    let (_, table) = amalgam(cluster.directory(), &["status", "--dir", "."]);
    assert_says(table, "down");
    cluster.heal(pause).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    cluster.deposit(0, &[0]);
}

#[test]
fn without_a_majority_a_participant_waits_and_says_why_until_one_returns() {
    let cluster = Fixture::start(8, |spec| spec);
    let file = Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let group = |host: HostId| -> Vec<HostId> {
        let guardians = file.hosts[host as usize].guardians.iter();
        guardians.map(|name| file.find(name).unwrap()).chain([host]).collect()
    };
    let (birth, absent) = (0, group(0)[..2].to_vec());
    let lost = |host: &HostId| *host == birth || absent.contains(host);
    let keeps_its_majority = |host| group(host).into_iter().filter(lost).count() <= 1;
    let participant = (0..8).find(|&host| !lost(&host) && keeps_its_majority(host)).unwrap();

    let mut txn = cluster.begin(birth).unwrap();
    txn.call(participant, "billing", "deposit acme 1").unwrap();
    let pause = cluster.apply(Fault::Pause, &absent).unwrap();
    txn.probe.send(Commit { tag: 3, txn: txn.id }).unwrap();
    let doubt = || cluster.status(participant)?.in_doubt.pop().context("it has no doubt");
    eventually(doubt);
    let _dead = cluster.apply(Fault::Kill, &[birth]).unwrap();
    eventually(|| {
        ensure!(doubt()?.why.contains("nor a majority"));
        Ok(())
    });

    // Longer than any timer that might tempt it to decide alone.
    thread::sleep(Duration::from_secs(6));
    let (all_open, table) = amalgam(cluster.directory(), &["status", "--dir", "."]);
    assert!(!all_open);
    assert_says(&table, &txn.id.to_string());
    assert_says(&table, "neither host 0 nor a majority of its replicas answers");
    assert_eq!(cluster.probe(participant).outcome(txn.id).unwrap(), Outcome::Undecided);

    cluster.heal(pause).unwrap();
    let returned = Instant::now();
    let outcome = eventually(|| decided(cluster.probe(participant).outcome(txn.id)?));
    assert_eq!(cluster.balance(participant), u64::from(outcome == Outcome::Committed));
    assert!(returned.elapsed() < Duration::from_secs(5));
}
