//! One client takes all that it can, and a well-behaved one goes on committing beside it, with no
//! retry. The limits are the defaults unless a test says otherwise.

use std::{
    fs,
    os::unix::net::UnixStream,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use amalgam_daemon::{Probe, SocketPath};
use amalgam_wire::{
    Reason, TxnId,
    deadlock::{Change, Open, Report, ToDetector},
    frame::Framed,
    local::*,
};
use bytes::{Bytes, BytesMut};

use crate::{access::*, fixture::*};

fn assert_others_commit(cluster: &Fixture) {
    for _ in 0..20 {
        cluster.try_deposit(0, &[0]).unwrap();
    }
}

fn frames(requests: impl IntoIterator<Item: Into<Request>>) -> BytesMut {
    let mut bytes = BytesMut::new();
    requests.into_iter().for_each(|request| request.into().write(&mut bytes).unwrap());
    bytes
}

pub fn server(cluster: &Fixture, name: &str) -> Probe {
    let mut probe = cluster.probe(0);
    assert!(matches!(probe.ask(attach(name)).unwrap(), Notice::Attached(_)));
    probe.send(Ready {}).unwrap();
    probe.status().unwrap();
    probe
}

fn call(tag: u64, txn: TxnId, payload: Bytes) -> Call {
    Call { tag, txn, host: Some(0), service: "slow".into(), payload, within: None, tasks: vec![] }
}

/// Does `abuse` again and again, for as long as the others need.
fn beside(cluster: &Fixture, mut abuse: impl FnMut() + Send) {
    let is_over = AtomicBool::new(false);
    abuse();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                abuse();
            }
        });
        let others = scope.spawn(|| assert_others_commit(cluster)).join();
        is_over.store(true, Relaxed);
        others.unwrap();
    });
}

#[test]
fn a_hoard_of_transactions() {
    let cluster = Fixture::plain(1);
    let mut hoarder = cluster.probe(0);
    let begin = |tag| Begin { tag, timeout_ms: u32::MAX, ..Default::default() };
    hoarder.send_bytes(&frames((1..=10_000).map(begin))).unwrap();
    let refusals = (0..10_000).filter_map(|_| match hoarder.receive().unwrap() {
        Notice::Finished(finished) => finished.abort,
        _ => None,
    });
    let refusals: Vec<_> = refusals.collect();
    assert_eq!((refusals.len(), refusals[0].reason()), (10_000 - 3072, Reason::Overload));
    assert_says(&refusals[0], "limits.connection.transactions");
    assert_others_commit(&cluster);
}

#[test]
fn a_backlog_does_not_use_up_the_limit_of_its_connection() {
    let cluster = Fixture::start(1, |mut spec| {
        spec.settings.transactions_max = Some(1);
        spec
    });
    cluster.set_policy("[limits.connection]\ntransactions = 3");
    let mut owner = cluster.probe(0);
    let begin = |tag| Begin { tag, timeout_ms: 600_000, ..Default::default() };
    let Notice::Begun(first) = owner.ask(begin(1)).unwrap() else { panic!("it was refused") };
    owner.send_bytes(&frames([begin(2), begin(3)])).unwrap();
    let refused = eventually(|| match owner.ask(begin(4))? {
        Notice::Finished(it) if it.tag != 4 => Ok(it.tag),
        other => anyhow::bail!("the newcomer heard {other:?}"),
    });
    assert_eq!(refused, 2);
    owner.send_bytes(&frames([Cancel { txn: first.txn }])).unwrap();
    assert!(matches!(owner.receive().unwrap(), Notice::Begun(_)));
}

#[test]
fn a_checkpoint_counts_as_two_transactions() {
    let cluster = Fixture::plain(1);
    cluster.set_policy("[limits.connection]\ntransactions = 2");
    let mut owner = cluster.probe(0);
    let begin = Begin { tag: 1, timeout_ms: 600_000, ..Default::default() };
    let [first, second] = [(); 2].map(|()| match owner.ask(begin.clone()).unwrap() {
        Notice::Begun(begun) => Checkpoint { tag: 2, txn: begun.txn, timeout_ms: 600_000 },
        other => panic!("{other:?}"),
    });
    let Notice::Finished(refused) = owner.ask(first).unwrap() else { panic!("it was let pass") };
    assert_says(refused.abort.unwrap(), "limits.connection.transactions");
    assert_eq!(owner.outcome(first.txn).unwrap(), amalgam_wire::Outcome::Aborted);
    assert!(matches!(owner.ask(second).unwrap(), Notice::Begun(_)));
}

#[test]
fn a_stuck_owner_that_asked_for_all_the_time_in_the_world() {
    let cluster = Fixture::plain(1);
    cluster.set_policy("[limits]\ntransaction_s = 1");
    let mut probe = cluster.probe(0);
    let begun = probe.ask(Begin { tag: 1, timeout_ms: u32::MAX, ..Default::default() }).unwrap();
    let Notice::Begun(Begun { txn: id, .. }) = begun else { panic!("{begun:?}") };
    cluster.set_policy("");
    let mut stuck = Txn { probe, id };
    stuck.call(0, "billing", "deposit acme 1000").unwrap();
    assert_others_commit(&cluster);
    assert_says(stuck.commit().unwrap_err(), "timeout");
    assert_eq!(cluster.balance(0), 20);
}

#[test]
fn calls_that_would_bury_a_slow_server() {
    let cluster = Fixture::plain(1);
    let mut slow = server(&cluster, "slow");
    let (mut heavy, mut many) = (cluster.begin(0).unwrap(), cluster.begin(0).unwrap());
    let payload = Bytes::from(vec![0; 1 << 20]);
    for tag in 1..=100 {
        heavy.probe.send(call(tag, heavy.id, payload.clone())).unwrap();
    }
    assert_refused(heavy.probe.receive(), "limits.connection.call_mib");
    many.probe.send_bytes(&frames((1..=8193).map(|tag| call(tag, many.id, Bytes::new())))).unwrap();
    assert_refused(many.probe.receive(), "limits.connection.requests");
    assert_others_commit(&cluster);

    // The victim is still there, and has lost none of the calls that were let through.
    for _ in 0..31 + 8192 {
        assert!(matches!(slow.receive().unwrap(), Notice::Invoke(_)));
    }
    assert_refused(many.probe.ask(AskStatus { tag: 1 }), "tag 1 is in use");
}

#[test]
fn a_client_that_never_reads() {
    let cluster = Fixture::plain(1);
    cluster.set_policy("[limits]\nconnection.buffer_mib = 1");
    let mut deaf = cluster.probe(0);
    // Each is answered by 10 bytes: far too few in all for the bound that links have too.
    let hellos = frames((0..1000).map(|_| Hello {
        version: 1,
        hides_ids: Some(true),
        waits_for_name: None,
    }));
    assert!((0..2000).any(|_| deaf.send_bytes(&hellos).is_err()));
    assert_others_commit(&cluster);
}

#[test]
fn a_server_that_reports_waits_without_end() {
    let cluster = Fixture::plain(1);
    let mut liar = server(&cluster, "liar");
    for first in (0..99_000).step_by(1000) {
        let open = |queue| Change { queue, kind: Some(Open::default().into()) };
        let report = Report { table: 0, changes: (first..first + 1000).map(open).collect() };
        liar.send(Request::Deadlock(ToDetector { kind: Some(report.into()) })).unwrap();
    }
    assert_refused(liar.receive(), "limits.connection.waits");
    assert_others_commit(&cluster);
}

#[test]
fn a_server_that_never_checkpoints_is_stopped_and_keeps_its_data() {
    let cluster = Fixture::plain(1);
    cluster.set_policy("[limits]\nlog_mib = 4");
    let record = |lsn| Write { lsn, txn: None, data: vec![7; 1 << 20].into() };
    let answer = |probe: &mut Probe| loop {
        match probe.receive() {
            Ok(Notice::CheckpointWanted(_)) => {}
            answer => return answer,
        }
    };
    let mut glutton = server(&cluster, "glutton");
    (0..4).for_each(|lsn| glutton.send(record(lsn)).unwrap());
    assert_refused(answer(&mut glutton), "limits.log_mib");
    assert_others_commit(&cluster);

    let mut again = cluster.probe(0);
    let Notice::Attached(attached) = again.ask(attach("glutton")).unwrap() else { panic!() };
    assert_eq!((attached.tail, attached.next), (0, 3));
    again.send(MoveTail { lsn: 1 }).unwrap();
    again.send(record(3)).unwrap();
    again.send(Force { tag: 2 }).unwrap();
    assert!(matches!(answer(&mut again).unwrap(), Notice::Forced(_)));
}

#[test]
fn a_server_that_writes_faster_than_the_disk() {
    let cluster = Fixture::rigged(1);
    let slow = amalgam_lab::faults::Fault::SlowDisk(std::time::Duration::from_millis(20));
    let _slow = cluster.apply(slow, &[0]).unwrap();
    let mut torrent = server(&cluster, "torrent");
    let data = Bytes::from(vec![7; 1 << 20]);
    // More than the backlog at which the core would refuse everybody's work.
    for lsn in 0..128 {
        torrent.send(Write { lsn, txn: None, data: data.clone() }).unwrap();
    }
    assert_others_commit(&cluster);
}

/// Whatever the daemon has taken, every later decision of its host waits behind.
#[test]
fn one_that_waits_for_no_force_gets_no_further_ahead_of_the_disk_than_one_that_does() {
    let cluster = Fixture::rigged(1);
    let mut torrent = server(&cluster, "torrent");
    let slow = amalgam_lab::faults::Fault::SlowDisk(std::time::Duration::from_millis(300));
    let _slow = cluster.apply(slow, &[0]).unwrap();
    let data = Bytes::from(vec![7; 1 << 20]);
    for lsn in 0..8 {
        torrent.send(Write { lsn, txn: None, data: data.clone() }).unwrap();
        torrent.send(Force { tag: 1 + lsn }).unwrap();
        torrent.send(AskStatus { tag: 100 + lsn }).unwrap();
    }
    let (mut taken_mib, mut forced_mib) = (0, 0);
    while forced_mib < 8 {
        match torrent.receive().unwrap() {
            Notice::Status(_) => taken_mib += 1,
            Notice::Forced(_) => forced_mib += 1,
            _ => {}
        }
        let ahead_mib = taken_mib - forced_mib;
        assert!(ahead_mib <= 4, "it is heard with {ahead_mib} MiB on their way");
    }
}

#[test]
fn several_servers_get_no_further_ahead_of_the_disk_than_one() {
    let cluster = Fixture::rigged(1);
    let servers = ["a", "b", "c", "d"].map(|name| server(&cluster, name));
    let mut witness = server(&cluster, "witness");
    let slow = amalgam_lab::faults::Fault::SlowDisk(std::time::Duration::from_secs(60));
    let _hung = cluster.apply(slow, &[0]).unwrap();
    let mut records = || witness.status().unwrap().counters["records"];
    let before = records();
    for mut server in servers {
        std::thread::spawn(move || {
            let write = |lsn| Write { lsn, txn: None, data: vec![7; 1 << 20].into() };
            (0..4)
                .try_for_each(|lsn| server.send(write(lsn)))
                .and_then(|()| server.receive())
                .is_ok()
        });
    }
    eventually(|| {
        (records() - before >= 5).then_some(()).ok_or(anyhow::anyhow!("too few are taken"))
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(records() - before, 5, "so many MiB are ahead of the next decision");
}

#[test]
fn a_flood_of_costly_requests_waits_its_turn() {
    let cluster = Fixture::plain(1);
    let (mut flooder, mut other) = (cluster.probe(0), cluster.probe(0));
    // The flooder's last request is one whose order with the other's shows.
    let mut flood = frames((2..20_000).map(|tag| AskStatus { tag }));
    Request::from(attach("prize")).write(&mut flood).unwrap();
    // Both are in their sockets before the daemon reads either.
    let paused = cluster.apply(amalgam_lab::faults::Fault::Pause, &[0]).unwrap();
    flooder.send_bytes(&flood).unwrap();
    other.send(attach("prize")).unwrap();
    cluster.heal(paused).unwrap();
    assert!(matches!(other.receive().unwrap(), Notice::Attached(_)));

    let mut flooder = cluster.probe(0);
    let flood = frames((1..=5000).map(|tag| AskStatus { tag }));
    beside(&cluster, || {
        flooder.send_bytes(&flood).unwrap();
        (0..5000).for_each(|_| _ = flooder.receive().unwrap());
    });
}

#[test]
fn a_flood_of_connections_from_one_process_leaves_room_for_another() {
    let cluster = Fixture::plain(1);
    let socket = SocketPath::new(&cluster.socket(0)).unwrap();
    beside(&cluster, || drop(UnixStream::connect(socket.as_path()).unwrap()));

    cluster.set_policy("[limits]\nconnections_per_process = 100");
    let _flood = Vec::from_iter((0..200).map(|_| UnixStream::connect(socket.as_path()).unwrap()));
    let refusal = Probe::connect(&cluster.socket(0), LIMIT).err().unwrap();
    assert_says(refusal, "this process has 100 connections already");
    fs::write(cluster.directory().join("script"), "call 0 billing deposit acme 1").unwrap();
    let (succeeded, said) = cluster.run(&["shell", "script"]);
    assert!(succeeded, "{said}");
}
