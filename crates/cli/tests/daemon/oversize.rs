//! A field that is far too long costs its sender at most. The link that it would have travelled on
//! stays up, and so do the transactions of others that use it.

use amalgam_wire::{
    Abort, Answer, Reason, Wait,
    frame::FRAME_BYTES_MAX,
    inspect::{Inspect, Question},
    local::*,
};
use bytes::Bytes;

use crate::{
    access::assert_refused,
    fixture::*,
    floods::{invoked, patient, server},
};

/// Does harm from host 1 to host 0, while another transaction is open between them.
fn beside_a_bystander(harm: impl FnOnce(&Fixture)) {
    let cluster = patient(2);
    let mut bystander = cluster.begin(1).unwrap();
    bystander.call(0, "billing", "deposit acme 1").unwrap();
    harm(&cluster);
    bystander.call(0, "billing", "deposit acme 1").unwrap();
    bystander.commit().unwrap();
}

fn call(tag: u64, txn: &Txn, service: &str) -> Call {
    Call { tag, txn: txn.id, host: Some(0), service: service.into(), ..Call::default() }
}

#[test]
fn the_name_of_a_service() {
    beside_a_bystander(|cluster| {
        let (mut txn, name) = (cluster.begin(1).unwrap(), "\u{1}".repeat(2 << 20));
        for _ in 0..32 {
            assert_refused(txn.probe.ask(call(2, &txn, &name)), "at most 128 bytes");
        }
    });
}

/// Each of these fits in a server's frame, but would not in a return, which has more around it.
#[test]
fn the_reason_that_a_server_gives() {
    let text = || "x".repeat(FRAME_BYTES_MAX - 24);
    let wait = Wait { key: Bytes::from(vec![0; FRAME_BYTES_MAX - 48]), ..Wait::default() };
    let answers = [
        Answer::Rejected(text()),
        Answer::Aborted(Abort::new(Reason::Vetoed, text())),
        Answer::Aborted(Abort { cycle: vec![wait], ..Abort::new(Reason::Vetoed, "") }),
    ];
    beside_a_bystander(|cluster| {
        let mut wordy = server(cluster, "wordy");
        for answer in answers {
            let mut txn = cluster.begin(1).unwrap();
            txn.probe.send(call(2, &txn, "wordy")).unwrap();
            let (call, result) = (invoked(&mut wordy).call, answer.into());
            wordy.send(Reply { call, result, ..Reply::default() }).unwrap();
            let Notice::Returned(returned) = txn.probe.receive().unwrap() else { panic!() };
            match returned.result.answer.unwrap() {
                Answer::Aborted(abort) => assert_eq!(abort.reason(), Reason::Vetoed),
                answer => assert!(matches!(answer, Answer::Rejected(_))),
            }
        }
    });
}

/// No field is long here, but a report names the server once for each call that it has to answer.
#[test]
fn a_report_of_very_many_calls() {
    beside_a_bystander(|cluster| {
        let name = "n".repeat(128);
        let mut mute = server(cluster, &name);
        let mut txn = cluster.begin(0).unwrap();
        txn.probe
            .send_all((1..=8000).map(|tag| call(tag, &txn, &name).into()).collect::<Vec<_>>())
            .unwrap();
        (0..8000).for_each(|_| drop(invoked(&mut mute)));
        let question = Question { about: vec![txn.id; 16], ..Question::default() };
        let answer = cluster.probe(1).ask(Inspect { tag: 1, host: 0, question }).unwrap();
        let Notice::Inspected(inspected) = answer else { panic!("{answer:?}") };
        assert!(inspected.report.expect("the link broke").truncated);
    });
}
