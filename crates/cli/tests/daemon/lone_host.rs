//! A daemon and what it shares its machine with: other daemons, its operator's terminal, a collector.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    process::Command,
};

use amalgam_daemon::Probe;
use amalgam_wire::local::{Begin, Commit, Notice, Reload};
use anyhow::{Context, ensure};
use tempfile::TempDir;

use crate::{access::*, fixture::*};

/// A cluster of one host, whose daemon the test starts itself.
struct Lone(TempDir);

impl Lone {
    fn new(edit_config: impl FnOnce(String) -> String) -> Self {
        let lone = Self(tempfile::tempdir().unwrap());
        assert!(
            amalgam(
                lone.0.path(),
                &[
                    "init",
                    "--hosts",
                    "1",
                    "--replicas",
                    "1",
                    "--set=machines_are_never_rolled_back=true",
                    "--dir",
                    "."
                ]
            )
            .0
        );
        let config = lone.path("amalgam.toml");
        fs::write(&config, edit_config(fs::read_to_string(&config).unwrap())).unwrap();
        lone
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join("host-0").join(name)
    }

    fn command(&self) -> Command {
        let mut daemon = Command::new(BINARY);
        daemon.arg("daemon").arg(self.path("amalgam.toml"));
        daemon.stderr(File::create(self.path("said")).unwrap());
        daemon
    }

    fn spawn(&self) -> Process {
        Process(self.command().spawn().unwrap())
    }

    /// The daemon's calls on this path hang from [`Self::lay_pipe`] on.
    fn spawn_to_hang_at(&self, name: &str) -> Process {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/daemon/hang.c");
        let (mut cc, library) = (Command::new("cc"), self.path("hang.so"));
        cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library);
        assert!(cc.status().unwrap().success());
        let paths = [("HANG_AT", self.path(name)), ("HANG_PIPE", self.path("pipe"))];
        Process(self.command().env("LD_PRELOAD", library).envs(paths).spawn().unwrap())
    }

    fn lay_pipe(&self) {
        nix::unistd::mkfifo(&self.path("pipe"), nix::sys::stat::Mode::S_IRWXU).unwrap();
    }

    /// Returns once a call hangs. That goes on when the result is dropped.
    fn await_hang(&self) -> File {
        let mut options = File::options();
        options.write(true).custom_flags(nix::libc::O_NONBLOCK);
        eventually(|| options.open(self.path("pipe")).context("no call hangs"))
    }

    #[track_caller]
    fn commit(&self) {
        eventually(|| Txn::begin(&self.path("socket"))?.commit());
    }

    fn start(&self) -> (Process, Probe) {
        let daemon = self.spawn();
        self.commit();
        (daemon, Probe::connect(&self.path("socket"), LIMIT).unwrap())
    }

    /// All of the daemon's log, once it has these words.
    #[track_caller]
    fn said(&self, words: &str) -> String {
        eventually(|| {
            let said = fs::read_to_string(self.path("said"))?;
            ensure!(said.contains(words), "{words:?} is not in {said:?}");
            Ok(said)
        })
    }

    #[track_caller]
    fn assert_refuses_to_start(&self, why: &str) {
        let mut daemon = self.spawn();
        assert!(!eventually(|| daemon.0.try_wait()?.context("it runs")).success());
        self.said(why);
    }
}

#[test]
fn a_second_daemon_cannot_take_a_hosts_socket_whether_that_is_up_or_down() {
    let first = Lone::new(|config| config);
    let second =
        Lone::new(|config| config.replace("\"socket\"", &format!("{:?}", first.path("socket"))));
    let running = first.start();
    second.assert_refuses_to_start("another daemon listens there");
    drop(running);
    second.assert_refuses_to_start("it belongs to the host of");
    let sound = fs::read(first.path("amalgam.toml")).unwrap();
    fs::write(first.path("amalgam.toml"), "a typo").unwrap();
    second.assert_refuses_to_start("it belongs to the host of");
    fs::write(first.path("amalgam.toml"), sound).unwrap();

    let running = first.start();
    fs::remove_file(first.path("socket.lock")).unwrap();
    second.assert_refuses_to_start("another daemon listens there");
    drop(running);
    let _successor = second.spawn();
    second.said("started");
}

#[test]
fn a_clients_text_gets_no_line_of_its_own_in_the_log() {
    let lone = Lone::new(|config| config + "\n[access.services]\n\"x\\nforged\\r\\u2028\" = []\n");
    let (_daemon, mut client) = lone.start();
    assert_refused(client.ask(attach("x\nforged\r\u{2028}")), "does not give");
    assert_says(lone.said("forged"), r"does not give x\u000aforged\u000d\u2028 to user");
}

#[test]
fn a_host_serves_while_a_reload_waits_for_its_config() {
    let lone = Lone::new(|config| config);
    let ((_daemon, mut admin), config) = (lone.start(), lone.path("amalgam.toml"));
    let text = fs::read(&config).unwrap();
    fs::remove_file(&config).unwrap();
    nix::unistd::mkfifo(&config, nix::sys::stat::Mode::S_IRWXU).unwrap();
    admin.send(Reload { tag: 7 }).unwrap();

    let mut slow_config = File::options().write(true).open(&config).unwrap();
    Txn::begin(&lone.path("socket")).unwrap().commit().unwrap();
    slow_config.write_all(&text).unwrap();
    drop(slow_config);
    assert!(matches!(admin.receive().unwrap(), Notice::Reloaded(_)));
}

#[test]
fn one_connection_leaves_room_on_a_host_that_allows_few_transactions() {
    let cluster = Fixture::start(1, |mut spec| {
        spec.settings.transactions_max = Some(8);
        spec
    });
    let mut greedy = cluster.probe(0);
    let begin = Begin { tag: 1, timeout_ms: 600_000, ..Begin::default() };
    let begun = (0..8).filter(|_| matches!(greedy.ask(begin.clone()).unwrap(), Notice::Begun(_)));
    assert_eq!(begun.count(), 6);
    cluster.try_deposit(0, &[0]).unwrap();
}

/// Has a daemon post one trace to a collector, which answers so. Gives the request's head, and the daemon's log.
fn post_a_trace(login: &str, status: &str, body: &str) -> (Vec<String>, String) {
    let collector = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = collector.local_addr().unwrap();
    let lone =
        Lone::new(|config| format!("traces = 'http://{login}{address}/v1/traces'\n{config}"));
    let (_daemon, mut owner) = lone.start();
    let traceparent = Some(format!("00-{}-{}-01", "a".repeat(32), "b".repeat(16)));
    let begun = owner.ask(Begin { tag: 1, timeout_ms: 30_000, traceparent, ..Begin::default() });
    let Ok(Notice::Begun(begun)) = begun else { panic!("{begun:?}") };
    owner.ask(Commit { tag: 2, txn: begun.txn }).unwrap();

    let mut post = BufReader::new(collector.accept().unwrap().0);
    let head =
        Vec::from_iter(post.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
    let response = format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    post.get_mut().write_all(response.as_bytes()).unwrap();
    (head, lone.said("drops spans"))
}

#[test]
fn a_collectors_password_is_sent_to_it_and_is_not_logged() {
    let (head, said) = post_a_trace("tracer:open%2Fsesame@", "401 Unauthorized", "");
    assert!(head.contains(&"authorization: Basic dHJhY2VyOm9wZW4vc2VzYW1l".into()), "{head:?}");
    assert!(!said.contains("sesame"), "{said}");
}

#[test]
fn spans_that_a_collector_rejects_count_as_dropped() {
    let body = r#"{"partialSuccess": {"rejectedSpans": "1", "errorMessage": "too old"}}"#;
    assert_says(post_a_trace("", "200 OK", body).1, "it rejects some: too old");
}

#[test]
fn systemd_starts_a_daemon_again_that_any_signal_has_killed() {
    let unit = include_str!("../../../../deploy/amalgam.service");
    let forced = unit.lines().find_map(|it| it.strip_prefix("RestartForceExitStatus="));
    ["SIGHUP", "SIGINT", "SIGPIPE"].iter().for_each(|it| assert_says(forced.unwrap_or(""), it));
}

#[test]
fn a_service_manager_that_does_not_read_holds_no_daemon_up() {
    use std::os::unix::net::UnixDatagram;

    let directory = tempfile::tempdir().unwrap();
    let (directory, path) = (directory.path(), directory.path().join("notify"));
    assert!(
        amalgam(
            directory,
            &[
                "init",
                "--hosts",
                "1",
                "--replicas",
                "1",
                "--set=machines_are_never_rolled_back=true",
                "--dir",
                "."
            ]
        )
        .0
    );
    let _manager = UnixDatagram::bind(&path).unwrap();
    let send = || {
        let sender = UnixDatagram::unbound()?;
        sender.set_nonblocking(true).and_then(|()| sender.send_to(b"STATUS=", &path))
    };
    while send().is_ok() {}
    let mut daemon = std::process::Command::new(BINARY);
    daemon.args(["daemon", "host-0/amalgam.toml"]).current_dir(directory);
    let _daemon = crate::access::Process(daemon.env("NOTIFY_SOCKET", &path).spawn().unwrap());
    eventually(|| Txn::begin(&directory.join("host-0/socket"))?.commit());
}

#[test]
fn a_write_of_the_machine_file_that_hangs_holds_up_no_commit() {
    let lone = Lone::new(|config| config);
    lone.lay_pipe();
    let _daemon = lone.spawn_to_hang_at("machine");
    let hang = lone.await_hang();
    lone.commit();
    assert!(!lone.path("machine").exists());
    drop(hang);
    eventually(|| Ok(fs::read(lone.path("machine"))?));
}

#[test]
fn a_look_at_the_kept_files_of_a_damaged_log_that_hangs_holds_up_no_commit() {
    let lone = Lone::new(|config| config);
    // The daemon cannot delete a directory, so it keeps looking.
    fs::create_dir_all(lone.path("log/00000009.segment.damaged-1/full")).unwrap();
    let _daemon = lone.spawn_to_hang_at("log");
    lone.commit();
    lone.lay_pipe();
    let _hang = lone.await_hang();
    lone.commit();
}
