//! `init`, `up`, `down`, `status` and `outcome`, as a user meets them.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use amalgam_daemon::Cluster;
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use anyhow::ensure;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::fixture::*;

/// The live processes that were started in `directory`.
fn processes_in(directory: &Path) -> Vec<Pid> {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    entries
        .filter(|entry| fs::read_link(entry.path().join("cwd")).is_ok_and(|cwd| cwd == directory))
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok().map(Pid::from_raw))
        .collect()
}

/// Stops the cluster also when the test fails.
struct Down<'a>(&'a Path);

impl Drop for Down<'_> {
    fn drop(&mut self) {
        amalgam(self.0, &["down"]);
    }
}

#[test]
fn one_host_goes_up_and_down_and_up_again_in_a_deep_directory() {
    let top = tempfile::tempdir().unwrap();
    let directory = top.path().join("deep".repeat(40));
    fs::create_dir(&directory).unwrap();
    let _down = Down(&directory);
    let run = |args: &[&str], expected: bool, part: &str| {
        let (succeeded, said) = amalgam(&directory, args);
        assert_says(&said, part);
        assert_eq!(succeeded, expected, "{said}");
    };
    run(&["status"], false, "amalgam up");
    run(&["up", "--hosts", "1"], true, "Each log has 1 replica");
    run(&["up"], false, "already");
    run(&["up"], false, "a host that has died, run `amalgam down --dir .amalgam`");
    run(&["status", "--json"], true, "\"billing\"");
    run(&["down"], true, "Stopped");
    run(&["status"], false, "down");
    run(&["up", "--hosts", "2"], false, "holds a cluster of 1 host");
    run(&["up"], true, "1 host with");
    run(&["status"], true, "open");
    run(&["down"], true, "Stopped");
    assert_eq!(processes_in(&directory), []);
}

#[test]
fn no_process_outlives_a_killed_owner_not_even_a_stopped_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut owner = Command::new(BINARY);
    owner.current_dir(&directory).args(["up", "--hosts", "2", "--foreground"]);
    let mut owner = owner.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(owner.stdout.take().unwrap()).lines();
    lines.find(|line| line.as_ref().unwrap().is_empty()).unwrap().unwrap();
    let processes = processes_in(directory.path());
    assert!(processes.len() > 10);
    let is_daemon = |pid: &&Pid| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains("\0daemon\0")
    };
    kill(*processes.iter().find(is_daemon).unwrap(), Signal::SIGSTOP).unwrap();

    owner.kill().unwrap();
    owner.wait().unwrap();
    eventually(|| {
        ensure!(processes_in(directory.path()).is_empty(), "processes are left");
        Ok(())
    });
}

#[test]
fn outcome_answers_from_any_host_while_the_birth_host_is_dead() {
    let cluster = Fixture::plain(4);
    let mut dropped = cluster.begin(0).unwrap();
    dropped.call(1, "billing", "deposit other 1").unwrap();
    let committed = cluster.deposit(0, &[1, 2]);
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    for (txn, words) in [
        (committed, "took_effect: it committed\n"),
        (dropped.id, "no_effect: it aborted, or only read\n"),
    ] {
        let said = eventually(|| {
            let (definite, said) =
                amalgam(cluster.directory(), &["outcome", &txn.to_string(), "--dir", "."]);
            ensure!(definite, said);
            Ok(said)
        });
        assert_eq!(said, words);
    }
}

#[test]
fn shell_passes_over_a_dead_host_unless_it_was_named() {
    let cluster = Fixture::plain(4);
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    fs::write(cluster.directory().join("script"), "services").unwrap();
    let (succeeded, said) = amalgam(cluster.directory(), &["shell", "script", "--dir", "."]);
    assert!(succeeded, "{said}");
    assert_says(said, "billing");
    let (succeeded, said) =
        amalgam(cluster.directory(), &["shell", "script", "--dir", ".", "--host", "0"]);
    assert!(!succeeded, "{said}");
}

#[test]
fn init_keeps_replicas_off_each_others_machines_or_says_why_it_cannot() {
    let directory = tempfile::tempdir().unwrap();
    let init = |args: &str| amalgam(directory.path(), &args.split(' ').collect::<Vec<_>>());
    let three_machines = "init --hosts 6 --machines 10.0.0.1,10.0.0.2,10.0.0.3 --dir fleet";
    let (succeeded, said) = init(three_machines);
    assert!(!succeeded);
    assert_says(said, "cannot place 4 replicas");

    assert_says(
        init(&format!(
            "{three_machines} --replicas 3 --set machines_are_never_rolled_back=true --edge 5"
        ))
        .1,
        "host-2 host-3",
    );
    let cluster = Cluster::load(&directory.path().join("fleet/cluster.toml")).unwrap();
    assert_eq!(cluster.hosts[3].address.to_string(), "10.0.0.2:7401");
    assert!(cluster.hosts.iter().all(|host| !host.guardians.contains(&"host-5".into())));
    assert_says(
        init(&format!("{three_machines} --replicas 3 --set machines_are_never_rolled_back=true")).1,
        "already holds a cluster",
    );
}

#[test]
fn init_makes_fewer_than_four_replicas_only_when_it_is_asked_to() {
    let three = "reverted to a snapshot with its memory can lose a commit";
    for (sites, room, machines, risk) in [
        ("--hosts 3", 3, "a fourth machine", three),
        ("--machines 127.0.0.2,127.0.0.3,127.0.0.4", 3, "a fourth machine", three),
        ("--hosts 4 --edge 3", 3, "a fourth machine", three),
        ("--hosts 2", 1, "2 more machines", "not a lost disk"),
        ("--hosts 1", 1, "3 more machines", "not a lost disk"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let init = |args: String| amalgam(directory.path(), &Vec::from_iter(args.split(' ')));
        let (succeeded, said) = init(format!("init {sites} --dir fleet"));
        assert!(!succeeded && !directory.path().join("fleet").exists(), "{sites}: {said}");
        for part in [machines, "only guard", &format!("--replicas {room}"), risk] {
            assert_says(&said, part);
        }
        let (succeeded, said) = init(format!("init {sites} --dir fleet --replicas {room}"));
        assert!(!succeeded && !directory.path().join("fleet").exists(), "{sites}: {said}");
        let word = "--set machines_are_never_rolled_back=true";
        assert_says(said, word);
        let (succeeded, said) = init(format!("init {sites} --dir fleet --replicas {room} {word}"));
        assert!(succeeded, "{sites}: {said}");
        assert_says(said, risk);
    }
}

#[test]
fn two_owners_can_each_run_a_share_of_one_cluster() {
    let directory = tempfile::tempdir().unwrap();
    assert!(amalgam(directory.path(), &["init", "--hosts", "4", "--dir", "."]).0);
    let start = |share| {
        let spec = Spec::new(BINARY, directory.path(), 0);
        LocalCluster::start(Spec { hosts: Hosts::Existing(share), ..spec }).unwrap()
    };
    let (first, second) = std::thread::scope(|scope| {
        let first = scope.spawn(|| start(vec![0, 1]));
        let second = start(vec![2, 3]);
        (first.join().unwrap(), second)
    });
    assert_eq!((first.pids(0).len(), first.pids(2).len(), second.pids(2).len()), (1, 0, 1));
    assert!(amalgam(directory.path(), &["status", "--dir", "."]).0);
}

#[test]
fn init_overwrites_no_key_of_an_authority() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("authority.key"), "the only copy").unwrap();
    let (_, said) = amalgam(
        directory.path(),
        &[
            "init",
            "--hosts",
            "1",
            "--replicas",
            "1",
            "--set=machines_are_never_rolled_back=true",
            "--dir",
            ".",
        ],
    );
    assert_says(said, "may be the only key of another cluster");
}

#[test]
fn init_takes_a_port_without_machines_and_refuses_machines_that_cannot_work() {
    let directory = tempfile::tempdir().unwrap();
    let init = |args: &str| amalgam(directory.path(), &Vec::from_iter(args.split(' ')));
    for (machines, why) in [
        ("127.0.1.1,10.0.0.2", "cannot reach the loopback address 127.0.1.1"),
        ("10.0.0.2,::ffff:10.0.0.2", "listed twice"),
        ("10.0.0.1:7400,10.0.0.2", "no DNS name or IP address"),
    ] {
        let (succeeded, said) = init(&format!(
            "init --dir . --replicas 1 --set machines_are_never_rolled_back=true --machines {machines}"
        ));
        assert!(!succeeded, "{machines}");
        assert_says(said, why);
    }
    assert!(init("init --dir . --hosts 4 --port 7500").0);
    let cluster = Cluster::load(&directory.path().join("cluster.toml")).unwrap();
    assert_eq!(cluster.hosts[3].address.to_string(), "127.0.0.1:7503");
}

#[test]
fn init_makes_six_replicas_where_there_is_room_and_otherwise_names_the_wait() {
    for (sites, replicas) in [("4", 4), ("5", 4), ("6 --edge 0", 4), ("6", 6), ("13", 6)] {
        let directory = tempfile::tempdir().unwrap();
        let args = format!("init --dir . --hosts {sites}");
        let (_, said) = amalgam(directory.path(), &Vec::from_iter(args.split(' ')));
        let cluster = Cluster::load(&directory.path().join("cluster.toml")).unwrap();
        assert!(cluster.hosts.iter().all(|host| host.guardians.len() + 1 == replicas), "{sites}");
        assert_eq!(said.contains("wait for it or for an operator"), replicas == 4, "{said}");
    }
}

#[test]
fn reload_goes_on_past_a_host_that_is_down_and_refuses_a_limit_of_zero() {
    let cluster = Fixture::plain(4);
    let _dead = cluster.apply(amalgam_lab::faults::Fault::Kill, &[1]).unwrap();
    let config = cluster.layout().config(2);
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text + "[limits]\nconnections_per_process = 0\n").unwrap();
    let (succeeded, said) = amalgam(cluster.directory(), &["reload", "--dir", "."]);
    assert!(!succeeded);
    assert_says(&said, "Reloaded [access] and [limits] at ./host-3/socket");
    assert_says(said, "0 is not between 1 and");
}

#[test]
fn no_command_calls_a_reader_aborted_that_was_told_committed() {
    let cluster = Fixture::plain(1);
    let mut reader = cluster.begin(0).unwrap();
    reader.call(0, "billing", "balance acme").unwrap();
    let id = reader.commit().unwrap().to_string();
    std::fs::write(cluster.directory().join("script"), format!("outcome {id}")).unwrap();
    for line in [&["outcome", &id, "--json"][..], &["abort", &id, "--json"], &["shell", "script"]] {
        let said = cluster.run(line).1;
        assert!(said.contains("no_effect") && !said.contains("aborted"), "{said}");
    }
}

#[test]
fn abort_follows_a_job_through_its_checkpoints() {
    use amalgam_wire::local::{Checkpoint, Notice};
    let cluster = Fixture::plain(1);
    let mut job = cluster.begin(0).unwrap();
    let first = job.id.to_string();
    for _ in 0..3 {
        job.call(0, "billing", "deposit acme 1").unwrap();
        let begun = job.probe.ask(Checkpoint { tag: 1, txn: job.id, timeout_ms: 600_000 });
        let Ok(Notice::Begun(heir)) = begun else { panic!("{begun:?}") };
        job.id = heir.txn;
    }
    let (is_aborted, said) = cluster.run(&["abort", &first]);
    assert!(is_aborted, "{said}");
    assert_says(said, &format!("its locks went to {}", job.id));
    assert_eq!(cluster.balance(0), 3);
}
