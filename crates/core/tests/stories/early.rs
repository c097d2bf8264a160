//! Subordinates that force before they are asked to vote.

use amalgam_wire::{Outcome, Reason, Style, TxnId, Vote, local, peer::Message};

use crate::stage::{Process, Stage};

/// Born on host 0. Host 4 has written, and holds no other lock.
fn written(stage: &mut Stage) -> (Process, TxnId, Process) {
    let (owner, writer) = (stage.owner(0), stage.server(4, "s"));
    let txn = stage.begin(owner);
    stage.offer(writer, txn, Vote::Recoverable);
    stage.call(txn, &[owner, writer]);
    (owner, txn, writer)
}

fn cut_from_its_guardians(stage: &mut Stage) {
    stage.lose(|from, _, message| from == 4 && matches!(message, Message::Replica(_)));
}

#[test]
fn after_an_early_force_the_vote_needs_nobody_else() {
    let mut stage = Stage::new(8);
    let (owner, txn, writer) = written(&mut stage);
    assert_eq!(stage.counter(4, "early_forces"), 1);
    stage.lose(|from, to, _| from > 4 || to > 4);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(writer) && stage.lost.is_empty());
}

#[test]
fn the_vote_waits_for_an_early_force_that_is_under_way() {
    let mut stage = Stage::new(8);
    let (owner, txn, writer) = written(&mut stage);
    cut_from_its_guardians(&mut stage);
    stage.call(txn, &[owner, writer]);
    stage.commit(owner, txn);
    stage.pass_ms(100);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn an_early_force_promises_nothing() {
    let mut stage = Stage::new(8);
    let (_, _, writer) = written(&mut stage);
    stage.lose(|from, _, _| from < 4);
    stage.pass_ms(1000);
    assert!(!stage.ended(writer), "it may abort alone, with no word from the birth group");
}

#[test]
fn a_host_that_restarts_after_an_early_force_cannot_know_that_and_has_the_root_abort() {
    let mut stage = Stage::new(8);
    let (owner, txn, _) = written(&mut stage);
    stage.lose(|from, to, _| from == 4 && to < 4);
    stage.restart(4);
    stage.pass_ms(100);
    let (writer, in_doubt) = stage.attach(4, "s", Style::TwoPhase);
    assert_eq!(in_doubt, [txn]);
    stage.ask(writer, local::Ready {});

    stage.deliver_lost();
    stage.pass_ms(300);
    assert!(!stage.ended(writer), "its owner has not even asked to commit");
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

#[test]
fn an_old_copy_may_vote_for_what_its_successor_has_found() {
    let mut stage = Stage::new(8);
    let (owner, txn, _) = written(&mut stage);
    stage.lose(|from, to, _| from == 4 && to < 4);
    stage.supplant(4, |stage| assert_eq!(stage.status(4).in_doubt[0].txn, txn));
    stage.heal();
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));

    stage.supplant(4, |stage| {
        stage.pass_ms(300);
        let (writer, in_doubt) = stage.attach(4, "s", Style::TwoPhase);
        assert_eq!((in_doubt, stage.scan(writer)), (vec![], vec![false]));
    });
}
