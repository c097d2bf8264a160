//! Callers send more than a server or a link can take. They are aborted as overload, and whoever
//! they flooded keeps its connection and its state.

use std::{
    fs::{self, File},
    ops::Range,
    process::Command,
    sync::mpsc::{self, Receiver},
    thread,
};

use amalgam_daemon::Probe;
use amalgam_lab::faults::Fault;
use amalgam_wire::{Answer, HostId, PAYLOAD_BYTES_MAX, Reason, TxnId, local::*};
use anyhow::ensure;
use bytes::Bytes;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::{access::*, fixture::*};

/// A host that is only starved by the flood, or by other tests, must not count as down.
pub fn patient(hosts: u32) -> Fixture {
    Fixture::start(hosts, |mut spec| {
        spec.settings.patience_ms = Some(10_000);
        spec
    })
}

/// The example's volatile store, on host 0, with one name committed.
struct Names<'a> {
    cluster: &'a Fixture,
    process: Process,
}

impl<'a> Names<'a> {
    fn start(cluster: &'a Fixture) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["freight", "names", "--socket"]).arg(cluster.socket(0));
        command.stderr(File::create(cluster.directory().join("names.txt")).unwrap());
        let names = Self { cluster, process: Process(command.spawn().unwrap()) };
        names.ask("bind port 7");
        names
    }

    fn ask(&self, request: &str) -> String {
        eventually(|| {
            let mut txn = self.cluster.begin(0)?;
            let reply = txn.call(0, "names", request)?;
            txn.commit().map(|_| reply)
        })
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.0.id() as i32), signal).unwrap();
    }

    fn said(&self) -> String {
        fs::read_to_string(self.cluster.directory().join("names.txt")).unwrap()
    }

    #[track_caller]
    fn assert_intact(&self) {
        assert_eq!((self.ask("lookup port").as_str(), self.said().as_str()), ("7", ""));
    }
}

fn large() -> Bytes {
    vec![b'x'; PAYLOAD_BYTES_MAX].into()
}

pub fn call(tag: u64, txn: TxnId, service: &str, payload: Bytes) -> Call {
    Call { tag, txn, host: Some(0), service: service.into(), payload, within: None, tasks: vec![] }
}

pub fn answer(probe: &mut Probe) -> Answer {
    match probe.receive().unwrap() {
        Notice::Returned(returned) => returned.result.answer.unwrap(),
        other => panic!("{other:?}"),
    }
}

/// Makes one large call to host 0 from each of `births`, each in a transaction of its own.
fn flood(
    cluster: &Fixture,
    births: impl IntoIterator<Item = HostId>,
    service: &'static str,
) -> Receiver<Answer> {
    let (answers, answered) = mpsc::channel();
    let txns: Vec<_> = births.into_iter().map(|birth| cluster.begin(birth).unwrap()).collect();
    for mut txn in txns {
        let answers = answers.clone();
        thread::spawn(move || {
            txn.probe.send(call(2, txn.id, service, large())).unwrap();
            answers.send(answer(&mut txn.probe)).unwrap();
        });
    }
    answered
}

fn times(count: usize, hosts: Range<HostId>) -> Vec<HostId> {
    hosts.flat_map(|host| vec![host; count]).collect()
}

#[track_caller]
pub fn assert_overload(answer: &Answer) {
    let is_overload = matches!(answer, Answer::Aborted(it) if it.reason() == Reason::Overload);
    assert!(is_overload, "{:.300}", format!("{answer:?}"));
}

/// The example's services reject the flood's calls, if those reach them.
#[track_caller]
fn assert_served_or_pushed_back(answers: Receiver<Answer>, count: usize) {
    let answers = Vec::from_iter(answers);
    assert_eq!(answers.len(), count);
    answers.iter().filter(|it| !matches!(it, Answer::Rejected(_))).for_each(assert_overload);
}

pub fn server(cluster: &Fixture, name: &str) -> Probe {
    let mut probe = cluster.probe(0);
    assert!(matches!(probe.ask(attach(name)).unwrap(), Notice::Attached(_)));
    probe.send(Ready {}).unwrap();
    probe.status().unwrap();
    probe
}

pub fn invoked(server: &mut Probe) -> Invoke {
    loop {
        if let Notice::Invoke(invoke) = server.receive().unwrap() {
            return invoke;
        }
    }
}

#[test]
fn a_flooded_store_keeps_its_data() {
    let cluster = patient(8);
    let names = Names::start(&cluster);
    assert_served_or_pushed_back(flood(&cluster, times(30, 1..8), "names"), 210);
    names.assert_intact();
}

/// A host proves its new key behind the calls that wait for each link.
#[test]
fn rotation_breaks_no_link_that_is_flooded() {
    let cluster = patient(4);
    let _names = Names::start(&cluster);
    thread::scope(|scope| {
        let operator = scope.spawn(|| {
            (0..10).for_each(|_| _ = crate::fleet::fleet(cluster.directory(), "rotate"));
        });
        while !operator.is_finished() {
            assert_served_or_pushed_back(flood(&cluster, times(24, 1..3), "names"), 48);
        }
    });
}

#[test]
fn a_paused_store_keeps_its_data_and_has_room_left_for_small_calls() {
    let cluster = patient(4);
    let names = Names::start(&cluster);
    names.signal(Signal::SIGSTOP);
    let answers = flood(&cluster, times(28, 1..4), "names");
    assert_overload(&answers.recv().unwrap());
    let mut modest = cluster.begin(0).unwrap();
    modest.probe.send(call(2, modest.id, "names", "lookup port".into())).unwrap();
    modest.probe.status().unwrap();
    names.signal(Signal::SIGCONT);
    assert_eq!(answer(&mut modest.probe), Answer::Reply("7".into()));
    assert_served_or_pushed_back(answers, 83);
    names.assert_intact();
}

/// A call that is given up no longer counts against its caller, but the server has yet to read it.
#[test]
fn a_paused_store_outlasts_callers_that_give_up_and_try_again() {
    let cluster = patient(1);
    cluster.set_policy("[limits]\nconnection.buffer_mib = 2");
    let names = Names::start(&cluster);
    names.signal(Signal::SIGSTOP);
    for _ in 0..100 {
        let mut txn = cluster.begin(0).unwrap();
        txn.probe.send(call(2, txn.id, "names", large())).unwrap();
        txn.probe.ask(Cancel { txn: txn.id }).unwrap();
    }
    names.signal(Signal::SIGCONT);
    names.assert_intact();
}

/// The store reads them all at once, and then reports more waits than a connection may have.
#[test]
fn a_store_outlasts_a_crowd_of_waiters() {
    let cluster = patient(1);
    let names = Names::start(&cluster);
    let mut holder = cluster.begin(0).unwrap();
    for key in 1..=1024 {
        holder.call(0, "names", &format!("bind n{key} 1")).unwrap();
    }
    let (answers, answered) = mpsc::channel();
    for _ in 0..100 {
        let mut txn = cluster.begin(0).unwrap();
        let lookup = |tag| call(tag, txn.id, "names", format!("lookup n{tag}").into()).into();
        txn.probe.send_all((1..=1024).map(lookup)).unwrap();
        let answers = answers.clone();
        thread::spawn(move || _ = answers.send(answer(&mut txn.probe)));
    }
    assert_overload(&answered.recv().unwrap());
    drop(holder);
    names.assert_intact();
}

/// The readers have no call outstanding, so no bound on calls counts them.
#[test]
fn a_store_outlasts_a_wait_for_more_readers_than_it_may_report() {
    let cluster = patient(1);
    cluster.set_policy("[limits]\nconnection.waits = 32");
    let names = Names::start(&cluster);
    let mut readers = [(); 40].map(|()| cluster.begin(0).unwrap());
    for reader in &mut readers {
        reader.call(0, "names", "lookup port").unwrap();
    }
    let mut writer = cluster.begin(0).unwrap();
    writer.probe.send(call(2, writer.id, "names", "bind port 8".into())).unwrap();
    assert_overload(&answer(&mut writer.probe));
    readers.into_iter().for_each(|reader| _ = reader.commit().unwrap());
    names.assert_intact();
}

#[test]
fn a_server_that_is_slow_to_read_its_replies_is_not_closed() {
    let cluster = patient(1);
    let (mut slow, mut wordy) = (server(&cluster, "slow"), server(&cluster, "wordy"));
    let mut owner = cluster.begin(0).unwrap();
    owner.probe.send(call(2, owner.id, "slow", Bytes::new())).unwrap();
    let within = Some(invoked(&mut slow).call);
    let nested = |tag| Call { within, ..call(tag, owner.id, "wordy", Bytes::new()) }.into();
    slow.send_all((100..200).map(nested)).unwrap();
    for invoke in Vec::from_iter((0..100).map(|_| invoked(&mut wordy))) {
        let result = Answer::Reply(large()).into();
        wordy.send(Reply { call: invoke.call, result, ..Reply::default() }).unwrap();
    }
    assert_overload(&answer(&mut owner.probe));
    assert!(cluster.probe(0).status().unwrap().servers.contains(&"slow".into()));
}

/// Its callers make it call others, so they are the ones to hear of its limit.
#[test]
fn a_server_at_its_limit_of_requests_can_still_force() {
    let cluster = patient(1);
    cluster.set_policy("[limits]\nconnection.requests = 1");
    let (mut relay, _mute) = (server(&cluster, "relay"), server(&cluster, "mute"));
    let mut owners = [(); 2].map(|()| cluster.begin(0).unwrap());
    for (owner, tag) in owners.iter_mut().zip(100..) {
        owner.probe.send(call(2, owner.id, "relay", Bytes::new())).unwrap();
        let within = Some(invoked(&mut relay).call);
        relay.send(Call { within, ..call(tag, owner.id, "mute", Bytes::new()) }).unwrap();
        if tag == 100 {
            assert!(matches!(relay.ask(Force { tag: 2 }).unwrap(), Notice::Forced(_)));
        }
    }
    assert_overload(&answer(&mut owners[1].probe));
}

#[test]
fn a_flooded_link_stays_up_for_the_others() {
    let cluster = patient(2);
    let mut bystander = cluster.begin(1).unwrap();
    bystander.call(0, "billing", "deposit acme 1").unwrap();
    let paused = cluster.apply(Fault::Pause, &[0]).unwrap();
    let answers = flood(&cluster, times(120, 1..2), "billing");
    assert_overload(&answers.recv().unwrap());
    cluster.heal(paused).unwrap();
    assert_served_or_pushed_back(answers, 119);
    bystander.commit().unwrap();
}

#[test]
fn a_store_that_does_lose_its_data_says_so() {
    let cluster = patient(1);
    let names = Names::start(&cluster);
    cluster.during(Fault::KillManager, &[0], || ());
    assert_eq!(names.ask("lookup port"), "");
    eventually(|| {
        let said = names.said();
        ensure!(said.contains("\"names\" has lost its volatile state"), "it said {said:?}");
        Ok(())
    });
}
