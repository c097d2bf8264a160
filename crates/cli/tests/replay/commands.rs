//! What the commands refuse, print and leave behind.

use std::{process::Stdio, thread, time::Duration};

use amalgam_daemon::{Probe, setup::Layout};
use nix::sys::{
    signal::{Signal, kill},
    socket::{getsockopt, sockopt::PeerCredentials},
};

use super::*;

#[test]
fn a_bad_trace_is_refused_with_its_line_before_anything_starts() {
    let directory = tempfile::tempdir().unwrap();
    let lines =
        vec![transaction(1, 0, 0, [add(1, 0, "a", 1)]), transaction(2, 5, 0, [add(2, 0, "a", 1)])];
    write_trace(directory.path(), 2, lines);
    let output =
        amalgam(directory.path(), "replay trace.jsonl --history h --data d").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 3: there is no host 2"));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn a_process_that_dies_by_itself_fails_the_run() {
    let directory = tempfile::tempdir().unwrap();
    let lines = (0..600).map(|id| transaction(id, id * 100, 0, [add(0, 0, "a", 1)])).collect();
    write_trace(directory.path(), 1, lines);
    let mut command = amalgam(directory.path(), "replay trace.jsonl --history h --data d");
    let replay = command.stderr(Stdio::piped()).spawn().unwrap();
    let socket = Layout(directory.path().join("d/run-1")).socket(0);
    let status = || Probe::connect(&socket, Duration::from_secs(5))?.status();
    while !status().is_ok_and(|status| status.servers.len() == 2) {
        thread::sleep(Duration::from_millis(50));
    }
    thread::sleep(Duration::from_secs(1));
    let stream = std::os::unix::net::UnixStream::connect(&socket).unwrap();
    let daemon = getsockopt(&stream, PeerCredentials).unwrap().pid();
    kill(nix::unistd::Pid::from_raw(daemon), Signal::SIGKILL).unwrap();

    let output = replay.wait_with_output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("SIGKILL"), "{complaint}");
}

#[test]
fn bench_reports_on_the_trace_that_it_can_also_write() {
    let directory = tempfile::tempdir().unwrap();
    let bench = |args: &str| {
        let args = format!("bench --hosts 4 --services 3 --rate 100 --seconds 2 {args}");
        succeeded(amalgam(directory.path(), &args).output().unwrap())
    };
    bench("--write-trace trace.jsonl");
    let printed: Value =
        serde_json::from_str(&bench("--json --history h --report page.html")).unwrap();
    let history = checked(History::load(&[directory.path().join("h")]).unwrap());

    let due = fs::read_to_string(directory.path().join("trace.jsonl")).unwrap().lines().count() - 1;
    assert_eq!(history.attempts.iter().filter(|it| it.try_index == 0).count(), due);
    assert_eq!(printed["verdict"]["attempts"], history.attempts.len());
    assert!(printed["latency"]["p99_us"].as_u64().unwrap() > 0);
    assert!(printed["usage"]["counters"]["fsyncs"].as_u64().unwrap() > 0);
    let each = |what: &str| printed["costs"][format!("{what}_per_transaction")].as_f64().unwrap();
    assert!(each("socket_writes") > 2.0 && each("tcp_segments") > 0.9 * each("socket_writes"));
    assert!(fs::read_to_string(directory.path().join("page.html")).unwrap().contains("<svg"));
}

const SMALL_BENCH: &str =
    "bench --json --hosts 4 --services 3 --rate 50 --seconds 3 --hottest-rate 1";

fn latency_us(printed: &str, percentile: &str) -> u64 {
    serde_json::from_str::<Value>(printed).unwrap()["latency"][percentile].as_u64().unwrap()
}

#[test]
fn a_slow_network_delays_the_calls_and_the_commit() {
    let unshare = |args: &[&str]| Command::new("unshare").arg("-r").args(args).output().unwrap();
    if !unshare(&["-n", "ip", "tuntap", "add", "mode", "tun"]).status.success() {
        return eprintln!("skipped: this machine allows no namespace with a TUN device");
    }
    let bench = [env!("CARGO_BIN_EXE_amalgam")].into_iter().chain(SMALL_BENCH.split(' '));
    let printed = succeeded(unshare(&bench.chain(["--round-trip-ms", "40"]).collect::<Vec<_>>()));
    assert!(latency_us(&printed, "p50_us") >= 80_000, "{printed}");
}

#[test]
fn hosts_that_lose_slices_are_slow_and_have_no_fault() {
    let directory = tempfile::tempdir().unwrap();
    let args = format!("{SMALL_BENCH} --steal 0-3:80/200 --history h");
    let printed = succeeded(amalgam(directory.path(), &args).output().unwrap());
    assert!(latency_us(&printed, "p50_us") >= 50_000, "{printed}");
    assert!(History::load(&[directory.path().join("h")]).unwrap().faults.is_empty());
}

#[test]
fn every_shape_of_traffic_keeps_the_promises() {
    let directory = tempfile::tempdir().unwrap();
    let args = format!("{SMALL_BENCH} --serial --depth 4 --hot-keys-move 1 --bursts 3:200ms/1s");
    succeeded(amalgam(directory.path(), &args).output().unwrap());
}

#[test]
fn a_short_chaos_keeps_every_promise() {
    let directory = tempfile::tempdir().unwrap();
    for (seed, replicas) in [(1, 4), (2, 4), (1, 6), (2, 6)] {
        let args = format!(
            "chaos --seed {seed} --replicas {replicas} --hosts 6 --services 3 --rate 150 --seconds 10 --data . \
             --standbys 0"
        );
        succeeded(amalgam(directory.path(), &args).output().unwrap());
    }
}

#[test]
fn a_short_chaos_without_proofs_keeps_every_promise() {
    let directory = tempfile::tempdir().unwrap();
    for (seed, replicas, standbys) in [(1, 4, 0), (2, 6, 0), (3, 6, 2)] {
        let args = format!(
            "chaos --seed {seed} --replicas {replicas} --hosts 6 --services 3 --rate 150 --seconds 10 --data . \
             --standbys {standbys} --set machines_are_never_rolled_back=true"
        );
        succeeded(amalgam(directory.path(), &args).output().unwrap());
    }
}
