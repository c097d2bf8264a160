//! Metrics, health and logs, and readers of them that misbehave.

use std::{
    fs,
    io::{self, BufRead, BufReader, PipeReader, Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    process::{Child, Command, Stdio},
    time::UNIX_EPOCH,
};

use amalgam_daemon::{Cluster, setup};
use amalgam_lab::faults::Fault;
use amalgam_wire::local::{Attach, Call, Cancel, Commit, Notice};
use anyhow::{Context, Result, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use serde_json::Value;

use crate::fixture::*;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Host 0's daemon, run by the test with JSON logs into a pipe, and metrics.
struct Watched {
    daemon: Child,
    address: SocketAddr,
    lines: BufReader<PipeReader>,
}

impl Watched {
    fn start(cluster: &Fixture, pipe_is_full: bool) -> Self {
        let _for_good = cluster.apply(Fault::KillManager, &[0]).unwrap();
        // The lock is free once the kill has taken effect. Closing would not release it at once,
        // if another test is just starting a child, which holds copies of our files until its exec.
        let log = fs::File::open(cluster.layout().log(0)).unwrap();
        log.lock().and_then(|()| log.unlock()).unwrap();
        let (address, config) = (
            setup::loopback_sites(1).unwrap()[0].address.look_up().unwrap()[0],
            cluster.layout().config(0),
        );
        let text = fs::read_to_string(&config).unwrap();
        fs::write(&config, format!("metrics = \"{address}\"\n{text}")).unwrap();
        let (reader, mut writer) = io::pipe().unwrap();
        if pipe_is_full {
            let room = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
            writer.write_all(&vec![b'\n'; room as usize]).unwrap();
        }
        let mut command = Command::new(BINARY);
        command.args(["daemon", "--log-format", "json"]).arg(config).stderr(writer);
        let watched =
            Self { daemon: command.spawn().unwrap(), address, lines: BufReader::new(reader) };
        watched.wait_for("/readyz", "200 OK");
        watched
    }

    fn get(&self, path: &str) -> Result<String> {
        let mut stream = TcpStream::connect(self.address)?;
        stream.set_read_timeout(Some(LIMIT))?;
        write!(stream, "GET {path} HTTP/1.1\r\nHost: amalgam\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response)
    }

    #[track_caller]
    fn wait_for(&self, path: &str, part: &str) -> String {
        eventually(|| {
            let response = self.get(path)?;
            ensure!(response.contains(part), "{part} is not in {response}");
            Ok(response.split_once("\r\n\r\n").context("no body")?.1.to_owned())
        })
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        _ = self.daemon.kill();
        _ = self.daemon.wait();
    }
}

fn value(metrics: &str, name: &str) -> f64 {
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("{name} is not in {metrics}")).parse().unwrap()
}

#[track_caller]
fn promtool(args: &str, input: &str) {
    let mut command = Command::new("promtool");
    command.current_dir(DEPLOY).args(args.split(' ')).stdin(Stdio::piped());
    let mut promtool = command.spawn().expect("scripts/test installs promtool");
    promtool.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    assert!(promtool.wait().unwrap().success(), "promtool {args}");
}

#[test]
fn each_alert_is_sound_has_a_test_and_has_a_runbook() {
    promtool("check rules alerts.yml", "");
    promtool("test rules alerts-test.yml", "");
    let read = |file| fs::read_to_string(Path::new(DEPLOY).join(file)).unwrap();
    for alert in read("alerts.yml").lines().filter_map(|line| line.trim().strip_prefix("- alert: "))
    {
        assert_says(read("alerts-test.yml"), alert);
        assert_says(read("../docs/runbook.md"), &format!("### {alert}\n"));
    }
}

#[test]
fn metrics_keep_the_conventions_and_readiness_follows_the_majority() {
    let cluster = Fixture::plain(2);
    let watched = Watched::start(&cluster, false);
    let mut odd = cluster.probe(0);
    let attached = odd.ask(Attach { tag: 1, name: "a\"b\\c\nd".into(), ..Attach::default() });
    assert!(matches!(attached, Ok(Notice::Attached(_))));
    (0..3).for_each(|_| _ = cluster.deposit(0, &[0, 1]));

    let metrics = watched.wait_for("/metrics", "\namalgam_commits_total 3\n");
    promtool("check metrics", &metrics);
    assert_eq!(value(&metrics, "amalgam_commit_duration_seconds_bucket{le=\"50.0\"}"), 3.0);
    assert_eq!(value(&metrics, "amalgam_group_size{group=\"1\"}"), 2.0);
    let expiry = value(&metrics, "amalgam_certificate_expiry_timestamp_seconds");
    let days_left = (expiry - UNIX_EPOCH.elapsed().unwrap().as_secs_f64()) / 86_400.0;
    assert_eq!(days_left.round(), 3.0 * 365.0);
    assert_eq!(value(&metrics, "amalgam_aborts_total{reason=\"conflict\"}"), 0.0);
    let rules = fs::read_to_string(Path::new(DEPLOY).join("alerts.yml")).unwrap();
    let words = rules.split(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
    for name in words.filter(|word| word.starts_with("amalgam_")) {
        assert_says(&metrics, &format!("\n{name}"));
    }

    let mut txn = cluster.begin(0).unwrap();
    txn.call(0, "billing", "deposit acme 1").unwrap();
    let dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    txn.probe.send(Commit { tag: 3, txn: txn.id }).unwrap();
    assert_says(watched.wait_for("/readyz", "503 Service"), "majority");
    watched.wait_for("/healthz", "200 OK");
    watched.wait_for("/metrics", "amalgam_follower_silent{group=\"0\",follower=\"1\"} 1\n");
    cluster.heal(dead).unwrap();
    watched.wait_for("/readyz", "200 OK");
}

#[test]
fn metrics_name_the_group_that_a_restart_waits_for() {
    let cluster = Fixture::busy(8);
    let file = Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let mut apart =
        (1..8).filter(|&it| !file.hosts[0].guardians.contains(&file.hosts[it as usize].name));
    let (birth, guardian) = (apart.next().unwrap(), apart.next().unwrap());
    cluster.deposit(birth, &[0]);
    let [_, guardian, _] =
        [0, guardian, birth].map(|it| cluster.apply(Fault::KillManager, &[it]).unwrap());
    // With a guardian restarted too, host 0's replicas cannot show that they remember its votes.
    let own = file.find(&file.hosts[0].guardians[0]).unwrap();
    cluster.heal(cluster.apply(Fault::KillManager, &[own]).unwrap()).unwrap();
    let watched = Watched::start(&cluster, false);

    let metrics = watched.wait_for("/metrics", "\namalgam_awaited_groups 1.0\n");
    promtool("check metrics", &metrics);
    assert_eq!(value(&metrics, &format!("amalgam_restart_awaits{{group=\"{birth}\"}}")), 1.0);
    assert_eq!(value(&metrics, "amalgam_servers_closed"), 1.0);
    cluster.heal(guardian).unwrap();
    let metrics = watched.wait_for("/metrics", "\namalgam_servers 1.0\n");
    assert_eq!(
        ["awaited_groups", "servers_closed"].map(|it| value(&metrics, &format!("amalgam_{it}"))),
        [0.0; 2]
    );
}

#[test]
fn a_storm_of_aborts_a_blocked_log_and_stuck_scrapers_hold_up_nothing() {
    let cluster = Fixture::plain(4);
    let mut watched = Watched::start(&cluster, true);
    let scrapers: Vec<_> = (0..100).map(|_| TcpStream::connect(watched.address).unwrap()).collect();
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    let abort = || {
        let mut txn = cluster.begin(0).unwrap();
        let call = Call {
            tag: 2,
            txn: txn.id,
            host: Some(3),
            service: "billing".into(),
            ..Call::default()
        };
        txn.probe.ask(call).unwrap();
        txn.probe.send(Cancel { txn: txn.id }).unwrap();
        txn.id.to_string()
    };
    let first = abort();
    (0..2000).for_each(|_| _ = abort());
    cluster.deposit(0, &[0]);
    assert_says(watched.get("/healthz").unwrap(), "200 OK");
    drop(scrapers);

    let metrics = watched.wait_for("/metrics", "\namalgam_commits_total 1\n");
    assert!(value(&metrics, "amalgam_aborts_total{reason=\"failure\"}") > 2000.0);
    assert!(value(&metrics, "amalgam_log_lines_dropped_total") > 0.0);
    let lines = (&mut watched.lines).lines().map(Result::unwrap).filter(|line| !line.is_empty());
    let mut events = lines.map(|line| serde_json::from_str::<Value>(&line).unwrap());
    let event = events.find(|event| event["message"] == "aborted").unwrap();
    assert_eq!([&event["txn"], &event["reason"]], [&*first, "failure"]);
}

#[test]
fn a_drained_host_passes_the_probe_by_which_pods_are_disrupted() {
    let cluster = Fixture::plain(5);
    let watched = Watched::start(&cluster, false);
    crate::fleet::fleet(cluster.directory(), "drain 0");
    watched.wait_for("/readyz", "draining");
    watched.wait_for("/soundz", "200 OK");
}
