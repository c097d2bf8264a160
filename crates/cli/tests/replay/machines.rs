//! Runs that span several machines, with a process of the binary standing in for each.

use std::{
    os::unix::net::UnixStream,
    process::{Child, Stdio},
    thread,
    time::{Duration, SystemTime},
};

use amalgam_lab::history::{Outcome, Reason};
use nix::{
    sys::{
        signal::{Signal, kill},
        socket::{getsockopt, sockopt::PeerCredentials},
    },
    unistd::Pid,
};

use super::*;

/// Time enough for a slow machine to start its hosts.
const START_SECONDS: u64 = 10;

/// Makes a cluster in `c`, and returns a start time for it.
fn init(directory: &Path, hosts: u16) -> u64 {
    let (replicas, word) = (hosts.min(4), format!("machines_are_never_rolled_back={}", hosts < 4));
    let init = format!("init --dir c --hosts {hosts} --replicas {replicas} --set {word}");
    succeeded(amalgam(directory, &init).output().unwrap());
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + START_SECONDS
}

fn spawn(directory: &Path, args: &str) -> Child {
    amalgam(directory, args).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn the_histories_of_two_machines_merge_with_their_cycle_and_their_fault() {
    let directory = tempfile::tempdir().unwrap();
    let member = |id, from, to| {
        let steps = [add(from, 0, "ring", 1), sleep_ms(1000), add(to, 0, "ring", 1)];
        with(transaction(id, 0, from, steps), "retries", 20)
    };
    let cut = json!({"fault": "cut", "at_us": 4_000_000, "hosts": [1, 2], "for_us": 300_000});
    let last = with(transaction(3, 6000, 2, [add(0, 0, "ring", 1)]), "retries", 20);
    write_trace(directory.path(), 4, vec![member(1, 0, 3), member(2, 3, 0), cut, last]);
    let start = init(directory.path(), 4);
    let machines = [("0-1", "a"), ("2-3", "b")].map(|(share, history)| {
        let args = format!("--cluster c --share {share} --start-at {start} --history {history}");
        spawn(directory.path(), &format!("replay trace.jsonl --note-groups {args}"))
    });
    machines.into_iter().for_each(|it| _ = succeeded(it.wait_with_output().unwrap()));
    succeeded(amalgam(directory.path(), "merge a b --history all").output().unwrap());

    let history = checked(History::load(&[directory.path().join("all")]).unwrap());
    let victim = history.attempts.iter().find(|it| it.reason == Some(Reason::Deadlock)).unwrap();
    assert_eq!(victim.cycle.iter().map(|member| member.id).sum::<u64>(), 1 + 2);
    let mut values: Vec<_> = history.finals.iter().map(|it| it.saw.value).collect();
    values.sort_unstable();
    assert_eq!((values, history.faults.len()), (vec![2, 3], 1));
    assert!(history.header.clock_error_us.unwrap() < 1_000_000);
}

#[test]
fn a_series_on_three_machines_checks_each_build_between_two_bare_runs() {
    let directory = tempfile::tempdir().unwrap();
    // Loopback addresses and a port that no other test has.
    let [.., high, low] = std::process::id().to_be_bytes();
    let machines = [1, 2, 3].map(|it| format!("127.{}.{low}.{it}", high.max(1))).join(",");
    let port = std::net::TcpListener::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    let options = format!(
        "--port {port} --hosts-each 1 --services 3 --rate-each 30 --seconds 2 --warm-up 0 \
         --bare-seconds 1 --start-up {START_SECONDS}"
    );
    let build = format!(
        "three: {} --replicas 3 --set machines_are_never_rolled_back=true --retries 64",
        env!("CARGO_BIN_EXE_amalgam")
    );
    let [first, others @ ..] = ["0", "1", "2"].map(|index| {
        let mut series = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/series"));
        series.current_dir(&directory).args([index, &machines, index, &build]);
        series.args(options.split_whitespace()).stdout(Stdio::piped()).spawn().unwrap()
    });
    let _others = others.map(Machine);
    let table = succeeded(first.wait_with_output().unwrap());

    let rows: Vec<Vec<_>> = table.lines().map(|it| it.split_whitespace().collect()).collect();
    assert_eq!(
        rows.iter().map(|row| row[0]).collect::<Vec<_>>(),
        ["run", "0-bare", "1-three", "2-bare"]
    );
    assert!(
        rows[1..].iter().all(|row| row.contains(&"all")) && rows[2].contains(&"clean"),
        "{table}"
    );
    let report = fs::read(directory.path().join("0/out/1-three.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    let due = amalgam_lab::workload::Workload::new(3, 3, 90.0, 2.0, 1).transactions().count();
    assert_eq!(
        (&report["verdict"]["commits"], &report["facts"]["replicas"]),
        (&due.into(), &3.into())
    );
}

/// Ends a machine's hosts when the test does, however it does.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn owners_elsewhere_outlive_a_machine_that_is_broken_from_outside() {
    let directory = tempfile::tempdir().unwrap();
    let start = init(directory.path(), 4);
    let bench = "bench --hosts 4 --services 3 --rate 50 --seconds 5 --retries 64 --cluster c";
    let hosts =
        |share| Machine(spawn(directory.path(), &format!("{bench} --hosts-only --share {share}")));
    let (_steady, doomed) = (hosts("1-3"), hosts("0"));
    let owners =
        spawn(directory.path(), &format!("{bench} --owners-only --start-at {start} --history h"));

    let zero = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
    thread::sleep(
        (zero + Duration::from_secs(2)).duration_since(SystemTime::now()).unwrap_or_default(),
    );
    let at_us = zero.elapsed().unwrap().as_micros();
    drop(doomed);
    thread::sleep(Duration::from_secs(1));
    let for_us = zero.elapsed().unwrap().as_micros() - at_us;
    let _restarted = hosts("0");
    succeeded(owners.wait_with_output().unwrap());

    let merge = format!("merge h --fault kill@{at_us}us+{for_us}us:0 --json");
    let findings = succeeded(amalgam(directory.path(), &merge).output().unwrap());
    let findings: Value = serde_json::from_str(&findings).unwrap();
    assert_eq!(findings["commits"], findings["transactions"]);
    assert!(findings["aborts"]["failure"].as_u64().unwrap() > 0);
}

#[test]
fn owners_elsewhere_abort_nothing_for_a_host_that_is_merely_slow() {
    let directory = tempfile::tempdir().unwrap();
    let long = transaction(1, 0, 0, [add(0, 0, "a", 1), sleep_ms(5000), add(0, 0, "b", 1)]);
    write_trace(directory.path(), 1, vec![with(long, "timeout_ms", 60_000)]);
    let start = init(directory.path(), 1);
    let replay = "replay trace.jsonl --cluster c";
    let _hosts = Machine(spawn(directory.path(), &format!("{replay} --hosts-only --share 0")));
    let mut owners =
        spawn(directory.path(), &format!("{replay} --owners-only --start-at {start} --history h"));

    let socket = "c/host-0/socket";
    let txns = || amalgam(directory.path(), &format!("txns --json --socket {socket}")).output();
    while !txns().unwrap().stdout.contains(&b'{') {
        assert!(owners.try_wait().unwrap().is_none(), "the transaction was never seen to run");
        thread::sleep(Duration::from_millis(20));
    }
    let connection = UnixStream::connect(directory.path().join(socket)).unwrap();
    let daemon = Pid::from_raw(getsockopt(&connection, PeerCredentials).unwrap().pid());
    kill(daemon, Signal::SIGSTOP).unwrap();
    thread::sleep(Duration::from_secs(2));
    kill(daemon, Signal::SIGCONT).unwrap();
    succeeded(owners.wait_with_output().unwrap());

    let history = checked(History::load(&[directory.path().join("h")]).unwrap());
    let attempt = last_try(&history, 1);
    assert_eq!(attempt.outcome, Outcome::Committed, "{:?}", attempt.detail);
}
