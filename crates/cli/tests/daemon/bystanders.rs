//! One client goes as far as its limits allow, and the others must not pay for that.

use amalgam_daemon::Probe;
use amalgam_wire::{
    Answer, TxnId,
    deadlock::{Change, Claim, Open, Report, Standing, ToDetector},
    inspect::{Inspect, Question},
    local::*,
};
use bytes::Bytes;

use crate::{
    fixture::*,
    floods::{answer, assert_overload, call, invoked, patient, server},
};

/// A new transaction has a call in hand at the server, which has this number there.
fn leave_call(cluster: &Fixture, name: &str, server: &mut Probe) -> (Txn, u64) {
    let mut txn = cluster.begin(0).unwrap();
    txn.probe.send(call(2, txn.id, name, Bytes::new())).unwrap();
    (txn, invoked(server).call)
}

#[track_caller]
fn assert_gets_reply(txn: &mut Txn, server: &mut Probe, call: u64) {
    let reply = Answer::Reply("done".into());
    server.send(Reply { call, result: reply.clone().into(), ..Reply::default() }).unwrap();
    assert_eq!(answer(&mut txn.probe), reply);
}

#[test]
fn the_caller_who_has_used_up_a_services_requests_gives_way() {
    for (limit, bytes) in [("requests = 16", 0), ("call_mib = 1", (64 << 10) - "back".len())] {
        let cluster = patient(1);
        cluster.set_policy(&format!("[limits]\nconnection.{limit}"));
        let (mut front, mut back) = (server(&cluster, "front"), server(&cluster, "back"));
        let [(mut greedy, outer), (mut modest, own)] =
            [(); 2].map(|()| leave_call(&cluster, "front", &mut front));
        let mut call_on = |tag, txn, within| {
            front
                .send(Call {
                    within: Some(within),
                    ..call(tag, txn, "back", vec![0; bytes].into())
                })
                .unwrap();
        };
        for tag in 100..116 {
            call_on(tag, greedy.id, outer);
            invoked(&mut back);
        }
        call_on(99, modest.id, own);

        assert_overload(&answer(&mut greedy.probe));
        let (call, result) = (invoked(&mut back).call, Answer::Reply(Bytes::new()).into());
        back.send(Reply { call, result, ..Reply::default() }).unwrap();
        while front.receive().unwrap().tag() != Some(99) {}
        assert_gets_reply(&mut modest, &mut front, own);
    }
}

fn report_wait(server: &mut Probe, queue: u64, waiter: TxnId, holders: u64) {
    let claim = |id, txn, standing: Standing| {
        Claim { id, txn, exclusive: txn == waiter, standing: standing.into(), ..Claim::default() }
            .into()
    };
    let holds = (1..=holders)
        .map(|id| claim(id, TxnId { sequence: id << 20, ..waiter }, Standing::Holding));
    let kinds = [Open::default().into()].into_iter().chain(holds).chain([claim(
        0,
        waiter,
        Standing::Queued,
    )]);
    let changes = kinds.map(|kind| Change { queue, kind: Some(kind) }).collect();
    server.send(ToDetector { kind: Some(Report { table: 0, changes }.into()) }).unwrap();
    server.send(AskStatus { tag: 9 }).unwrap();
    while server.receive().unwrap().tag() != Some(9) {}
}

#[test]
fn the_caller_whose_waits_take_most_room_gives_way() {
    let cluster = patient(1);
    cluster.set_policy("[limits]\nconnection.waits = 32");
    let mut locker = server(&cluster, "locker");
    let [(mut greedy, _), (mut modest, call)] =
        [(); 2].map(|()| leave_call(&cluster, "locker", &mut locker));
    report_wait(&mut locker, 1, greedy.id, 28);
    report_wait(&mut locker, 2, modest.id, 1);
    assert_gets_reply(&mut modest, &mut locker, call);
    assert_overload(&answer(&mut greedy.probe));
}

#[test]
fn a_flood_of_questions_is_not_passed_on_to_the_host_that_they_are_about() {
    let cluster = patient(2);
    let mut inspector = cluster.probe(0);
    let sent = |probe: &mut Probe| {
        probe.status().unwrap().counters.get("messages_inspections").copied().unwrap_or(0)
    };
    let before = sent(&mut inspector);
    let paused = cluster.apply(amalgam_lab::faults::Fault::Pause, &[1]).unwrap();
    let ask = |tag| Inspect { tag, host: 1, question: Question::default() }.into();
    inspector.send_all((2..=2000).map(ask)).unwrap();
    let passed_on = sent(&mut inspector) - before;
    assert!(passed_on < 100, "{passed_on} questions were passed on");
    cluster.heal(paused).unwrap();
    assert!(matches!(inspector.receive().unwrap(), Notice::Inspected(it) if it.tag == 2000));
}
