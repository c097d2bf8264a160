//! A process can act only in transactions that it began or was handed. Here one knows the id of
//! another's, and tries everything.

use std::time::Duration;

use amalgam::{
    Bytes, TxnId,
    locks::{Blockers, OwnWaits, Reporter},
};
use amalgam_daemon::Probe;
use amalgam_wire::{
    Abort, Answer, Reason, Style, Vote,
    local::{
        Attach, Ballot, Call, Cancel, Checkpoint, Commit, Force, HandOver, Issue, Notice, Quit,
        Ready, Redeem, Reply, Scan, Write,
    },
};

use crate::fleet::{Fleet, LIMIT};

fn intruder(fleet: &Fleet) -> Probe {
    let mut probe = Probe::connect(&fleet.cluster.socket(0), LIMIT).unwrap();
    let style = Style::TwoPhase.into();
    probe.ask(Attach { tag: 1, name: "intruder".into(), style, ..Attach::default() }).unwrap();
    probe.send(Ready {}).unwrap();
    probe
}

#[track_caller]
fn assert_no_part(notice: Notice) {
    let Notice::Returned(returned) = notice else { panic!("{notice:?}") };
    let Some(Answer::Aborted(abort)) = returned.result.answer else { panic!("{returned:?}") };
    assert!(abort.detail.contains("no part"), "{abort}");
}

#[tokio::test]
async fn a_guessed_id_neither_joins_nor_ends_a_transaction() {
    let fleet = Fleet::start(&["inventory"]).await;
    let mut honest = fleet.hosts[0].begin().await.unwrap();
    honest.call(0, "inventory", "add tea 1").await.unwrap();
    let (mut probe, txn, tag) = (intruder(&fleet), honest.id(), 2);
    let secret = Bytes::from_static(&[7; 16]);

    // The calls of a fresh host have small numbers.
    for within in (1..8).map(Some).chain([None]) {
        let (service, payload) = ("inventory".into(), "add tea 100".into());
        assert_no_part(
            probe
                .ask(Call { tag, txn, host: Some(0), service, payload, within, tasks: vec![] })
                .unwrap(),
        );
        let issue =
            Issue { tag, returned_tag: 3, txn, secret: secret.clone(), within, tasks: vec![] };
        let Notice::Issued(issued) = probe.ask(issue).unwrap() else { panic!("no token") };
        assert_no_part(probe.receive().unwrap());
        let redeemed = probe.ask(Redeem { tag, token: issued.token });
        assert!(matches!(redeemed, Ok(Notice::Refused(_))), "{redeemed:?}");
        let result = Abort::new(Reason::Vetoed, "no").into();
        probe.send(Reply { call: within.unwrap_or(0), result, ..Reply::default() }).unwrap();
    }
    let answers = [
        probe.ask(Commit { tag, txn }),
        probe.ask(Checkpoint { tag, txn, timeout_ms: 1000 }),
        probe.ask(HandOver { tag, txn, secret }),
    ];
    assert!(answers.iter().all(|it| matches!(it, Ok(Notice::Refused(_)))), "{answers:?}");
    probe.send(Cancel { txn }).unwrap();
    probe.send(Quit { txn, abort: Abort::new(Reason::Vetoed, "no") }).unwrap();
    probe.send(Ballot { txn, vote: Vote::Abort.into() }).unwrap();
    probe.send(Write { lsn: 0, txn: Some(txn), data: "mine".into() }).unwrap();
    probe.ask(Force { tag }).unwrap();

    honest.commit().await.unwrap();
    assert_eq!(fleet.call(0, "inventory", "count tea").await, "1");
    let scanned = probe.ask(Scan { tag, ..Scan::default() }).unwrap();
    assert!(matches!(&scanned, Notice::Scanned(it) if it.records[0].aborted), "{scanned:?}");
}

#[tokio::test]
async fn a_cycle_that_a_stranger_reports_kills_nobody() {
    let fleet = Fleet::start(&[]).await;
    let (one, other) = tokio::try_join!(fleet.hosts[0].begin(), fleet.hosts[0].begin()).unwrap();
    let (mut probe, mut waits) = (intruder(&fleet), OwnWaits::new());
    let mut lie = |waiter: TxnId, age, holder| {
        waits.begin(Duration::ZERO, waiter, age, "a lie".into(), Blockers::All(vec![holder]));
    };
    lie(one.unproved_id(), one.age(), other.unproved_id());
    lie(other.unproved_id(), other.age(), one.unproved_id());
    while let Some(report) = waits.poll_detector(LIMIT) {
        probe.send(report).unwrap();
    }
    // The daemon keeps none of it, so nobody is even accused, however many sweeps there is time for.
    assert_eq!(probe.inspect(Default::default()).unwrap().summary.waits, 0);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!probe.status().unwrap().counters.contains_key("confirmations_begun"));
    tokio::try_join!(one.commit(), other.commit()).unwrap();
}
