//! Every kind of fault, under load.

use std::{os::unix::net::UnixStream, thread, time::Duration};

use amalgam_lab::history::{FaultKind, Outcome, Reason};
use nix::{
    sys::{
        signal::{Signal, kill},
        socket::{getsockopt, sockopt::PeerCredentials},
    },
    unistd::Pid,
};

use super::*;

/// A transaction every 20 ms that moves a unit between two hosts, and retries for about half a minute.
fn transfers(hosts: u64, ms: u64) -> Vec<Value> {
    let transfer = |id: u64| {
        let (key, from) = (format!("k{}", id % 7), id % hosts);
        let steps = [
            add((from + 1) % hosts, 0, &key, 1),
            add((from + 2) % hosts, 0, &key, -1),
            add(from, 1, &key, 1),
        ];
        with(transaction(id, id * 20, from, steps), "retries", 64)
    };
    (0..ms / 20).map(transfer).collect()
}

fn fault(kind: &str, at_ms: u64, hosts: impl Into<Value>) -> Value {
    json!({"fault": kind, "at_us": at_ms * 1000, "hosts": hosts.into(), "for_us": 600_000})
}

#[test]
fn no_kind_of_fault_loses_a_commit() {
    // The wipe and the rollback hit the same host, so no group has two bad copies however slow we are.
    let faults = [
        fault("kill", 500, [0]),
        fault("kill_manager", 1500, [1]),
        with(fault("kill_service", 2500, [2]), "service", 0),
        with(fault("slow_disk", 2600, [0, 1]), "fsync_us", 20_000),
        fault("pause", 3500, [3]),
        fault("cut", 4500, [4, 0]),
        with(fault("cut", 5500, [1]), "one_way", true),
        fault("power_loss", 6500, [0, 1, 2, 3, 4]),
        with(fault("rollback", 8500, [2]), "to_us", 2_000_000),
        fault("wipe", 10_000, [2]),
    ];
    let history = replay(5, [transfers(5, 11_000), faults.to_vec()].concat());

    assert!((0..550).all(|id| last_try(&history, id).committed_us().is_some()));
    let stock = history.finals.iter().filter(|it| it.cell.service == 0);
    assert_eq!(stock.map(|it| it.saw.value).sum::<i64>(), 0);
    assert_eq!(history.faults.len(), faults.len());
    for (real, planned) in history.faults.iter().zip(&faults) {
        assert_eq!(real.kind.to_string(), planned["fault"]);
        assert!(real.until_us() >= planned["at_us"].as_u64().unwrap() + 600_000);
    }
}

#[test]
fn attempts_on_a_dead_or_paused_host_end_and_its_faults_end_with_the_load() {
    let for_good = |kind, host| json!({"fault": kind, "at_us": 1_000_000, "hosts": [host]});
    let history = replay(
        8,
        vec![
            for_good("kill", 0),
            for_good("pause", 4),
            transaction(1, 2000, 0, [add(1, 0, "a", 1)]),
            transaction(2, 2000, 4, [add(1, 0, "b", 1)]),
        ],
    );
    for attempt in &history.attempts {
        assert_eq!((attempt.outcome, attempt.reason), (Outcome::Aborted, Some(Reason::Failure)));
        assert!(attempt.ops.is_empty());
        assert!(
            history.faults.iter().all(|it| it.for_us.is_some() && it.until_us() >= attempt.end_us)
        );
    }
    assert_eq!((history.attempts.len(), history.finals.len()), (2, 0));
}

#[test]
fn the_recorder_aborts_nothing_for_a_host_that_is_merely_slow() {
    let directory = tempfile::tempdir().unwrap();
    let long = transaction(1, 0, 0, [add(0, 0, "a", 1), sleep_ms(5000), add(0, 0, "b", 1)]);
    write_trace(directory.path(), 1, vec![with(long, "timeout_ms", 60_000)]);
    let run = |args: &str| amalgam(directory.path(), args).output().unwrap();
    thread::scope(|scope| {
        let replay = scope.spawn(|| run("replay trace.jsonl --history history.jsonl --data data"));
        let socket = "data/run-1/host-0/socket";
        while !run(&format!("txns --json --socket {socket}")).stdout.contains(&b'{') {
            assert!(!replay.is_finished(), "the transaction was never seen to run");
            thread::sleep(Duration::from_millis(20));
        }
        let connection = UnixStream::connect(directory.path().join(socket)).unwrap();
        let daemon = Pid::from_raw(getsockopt(&connection, PeerCredentials).unwrap().pid());
        kill(daemon, Signal::SIGSTOP).unwrap();
        thread::sleep(Duration::from_secs(2));
        kill(daemon, Signal::SIGCONT).unwrap();
        succeeded(replay.join().unwrap());
    });
    let history = checked(History::load(&[directory.path().join("history.jsonl")]).unwrap());
    let attempt = last_try(&history, 1);
    assert_eq!(attempt.outcome, Outcome::Committed, "{:?}", attempt.detail);
}

#[test]
fn other_hosts_resolve_a_commit_whose_birth_host_is_gone() {
    // These have the hosts name their witnesses, so that the call needs no disk.
    let mut transactions =
        Vec::from_iter((2..5).map(|id| transaction(id, 0, 0, [add(1, 0, "b", 1)])));
    transactions.push(transaction(1, 500, 0, [add(1, 0, "a", 1)]));
    lose_the_birth_host(transactions);
}

/// The first call takes a force too, so the disks become slow only after that.
#[test]
fn other_hosts_resolve_the_first_commit_of_a_birth_host_that_is_gone() {
    lose_the_birth_host(vec![transaction(1, 0, 0, [add(1, 0, "a", 1), sleep_ms(600)])]);
}

fn lose_the_birth_host(transactions: Vec<Value>) {
    // The participant's slow disk keeps the commit open until the birth host is hit.
    for kind in ["kill", "pause"] {
        let slow = json!({"fault": "slow_disk", "at_us": 450_000, "hosts": [0, 1, 2, 3], "fsync_us": 1_000_000, "for_us": 1_500_000});
        let gone = json!({"fault": kind, "at_us": 1_200_000, "hosts": [0]});
        let history = replay_with("", 4, [vec![slow, gone], transactions.clone()].concat());
        let attempt = last_try(&history, 1);
        let gone = history
            .faults
            .iter()
            .find(|it| !matches!(it.kind, FaultKind::SlowDisk { .. }))
            .unwrap();
        assert_eq!(attempt.outcome, Outcome::Unknown);
        assert!(attempt.resolved_us.unwrap() <= gone.until_us());
        assert_eq!(final_value(&history, "a"), i64::from(attempt.committed_us().is_some()));
    }
}
