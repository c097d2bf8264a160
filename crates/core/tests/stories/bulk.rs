//! A server, or the host itself, writes records of its own faster than the disks take them.

use std::time::Duration;

use amalgam_wire::{
    Outcome, TxnId, Vote,
    local::{self, Notice},
};

use crate::stage::{Process, Stage, hears};

const RECORDS: u64 = 5000;

/// A diary on host 0 has sent 500 segments at once, none of which is on a disk yet. A transaction is ready to commit.
fn with_a_flood() -> (Stage, [Process; 3], TxnId) {
    let mut stage = Stage::with(4, |config| config.segment_bytes = 8 << 10);
    let (owner, store, diary) =
        (stage.owner(0), stage.server(0, "store"), stage.server(0, "diary"));
    stage.warm_up(owner, &[store]);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.hang_disks(0..4);
    for lsn in 0..RECORDS {
        stage.ask(diary, local::Write { lsn, txn: None, data: vec![lsn as u8; 820].into() });
    }
    (stage, [owner, store, diary], txn)
}

/// Every disk takes 20 ms for what it has been asked so far.
fn pass_one_force(stage: &mut Stage) {
    stage.pass_ms(20);
    stage.step_disks();
}

#[test]
fn a_server_that_writes_faster_than_the_disks_holds_up_no_decision() {
    let (mut stage, [owner, ..], txn) = with_a_flood();
    stage.commit(owner, txn);
    (0..25).for_each(|_| pass_one_force(&mut stage));
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_server_that_is_held_back_has_its_requests_handled_in_order() {
    let (mut stage, [.., diary], _) = with_a_flood();
    stage.ask(diary, local::Force { tag: 7 });
    (0..25).for_each(|_| pass_one_force(&mut stage));
    assert_eq!(stage.next(diary), None);
    stage.resume_disks();
    stage.pass_ms(1000);
    assert!(matches!(stage.next(diary), Some(Notice::CheckpointWanted(_))));
    hears!(stage, diary, Forced);
    stage.lose_power(0..4);
    stage.pass_ms(5000);
    let diary = stage.server(0, "diary");
    hears!(stage, diary, CheckpointWanted);
    let expected = Vec::from_iter((0..RECORDS).map(|lsn| vec![lsn as u8; 820]));
    assert!(stage.records(diary) == expected);
}

#[test]
fn a_server_that_writes_little_does_not_wait_for_one_that_writes_much() {
    let (mut stage, [_, store, _], _) = with_a_flood();
    stage.ask(store, local::Write { lsn: 1, txn: None, data: vec![7; 16].into() });
    assert_eq!(stage.next(store), None);
    assert!(!stage.host(0).holds_back(store.session));
}

#[test]
fn tiny_records_bring_on_a_checkpoint_by_their_number() {
    let mut stage = Stage::with(4, |config| config.checkpoint_bytes = 1000);
    let store = stage.server(0, "store");
    stage.ask(store, local::Write { lsn: 0, txn: None, data: vec![7; 20_000].into() });
    hears!(stage, store, CheckpointWanted);
    let mut next = 1;
    // A server that keeps them all is not asked again for the same ones.
    for kept_bytes in [20_000, 20_000 + 4 * 309] {
        stage.ask(store, local::MoveTail { lsn: 0 });
        let written = (1..).find(|_| {
            stage.ask(store, local::Write { lsn: next, txn: None, data: vec![7; 4].into() });
            next += 1;
            matches!(stage.next(store), Some(Notice::CheckpointWanted(_)))
        });
        assert_eq!(written, Some((kept_bytes + 1000) / (64 + 4) + 1));
    }
}

#[test]
fn milestones_do_not_pile_up_before_a_slow_log() {
    let mut stage = Stage::with(4, |config| {
        (config.segment_bytes, config.outcome_retention) = (4 << 10, Duration::from_millis(200));
    });
    let (owner, store) = (stage.owner(0), stage.server(0, "store"));
    stage.warm_up(owner, &[store]);
    let txn = stage.transact(owner, &[store]);
    stage.hang_disks(0..4);
    stage.pass_ms(20_000);
    let waiting = stage.host(0).replicas().backlog_bytes();
    assert!(waiting < 4 << 10, "the next decision would wait behind {waiting} bytes");
    stage.resume_disks();
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(0, txn), Outcome::Forgotten);
}
