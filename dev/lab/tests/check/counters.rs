//! Counters, which are bumped and read.

use amalgam_lab::{check::Rule, history::*};

use crate::script::*;

fn count(value: i64) -> Cell {
    Cell { writer: None, value }
}

#[test]
fn the_final_count_is_the_sum_of_the_committed_bumps() {
    let bumps = run([
        txn(1, 0).bump("c", 5).commit(),
        txn(2, 0).bump("c", -2).commit(),
        txn(3, 0).bump("c", 100).abort(Reason::Requested),
    ]);
    bumps.clone().finally("c", count(3)).passes();
    for wrong in [5, 1, 103] {
        bumps.clone().finally("c", count(wrong)).breaks(Rule::WrongCount);
    }
}

#[test]
fn a_read_has_every_earlier_commit_no_later_one_and_whole_concurrent_ones() {
    let reading = |value| {
        let concurrent = txn(2, 8).bump("c", 10).ask(5, Outcome::Committed);
        let reader = txn(4, 10).read("c", count(value)).commit();
        run([
            txn(1, 0).bump("c", 1).commit(),
            concurrent,
            txn(3, 20).bump("c", 100).commit(),
            reader,
        ])
    };
    reading(1).passes();
    reading(11).passes();
    for wrong in [0, 5, 111] {
        reading(wrong).breaks(Rule::WrongCount);
    }
}

#[test]
fn a_read_includes_the_attempts_own_bumps() {
    run([txn(1, 0).bump("c", 2).read("c", count(2)).commit()]).passes();
    run([txn(1, 0).bump("c", 2).read("c", count(0)).commit()]).breaks(Rule::WrongCount);
}

#[test]
fn a_reader_sees_a_transfer_on_both_counters_or_on_neither() {
    let reading = |a, b| {
        let transfer = txn(1, 0).bump("a", -1).bump("b", 1).ask(20, Outcome::Committed);
        run([transfer, txn(2, 5).read("a", count(a)).read("b", count(b)).commit()])
    };
    reading(0, 0).passes();
    reading(-1, 1).passes();
    reading(-1, 0).breaks(Rule::NotSerializable);
    reading(0, 1).breaks(Rule::NotSerializable);
}

#[test]
fn no_more_is_sold_than_there_was_and_nobody_is_refused_while_some_is_left() {
    let stock = || txn(1, 0).bump("c", 1).commit();
    let buyer = |id, ms| txn(id, ms).bump("c", -1).but(|op| op.min = Some(0));
    let refused = |id, ms| buyer(id, ms).but(|op| op.refused = true).abort(Reason::Requested);
    run([stock(), buyer(2, 10).commit(), refused(3, 20)]).finally("c", count(0)).passes();
    run([stock(), refused(3, 20)]).breaks(Rule::WrongCount);
    run([stock(), buyer(2, 10).commit(), buyer(3, 20).commit()]).breaks(Rule::WrongCount);
    let at_once = run([stock(), buyer(2, 10).commit(), buyer(3, 10).commit()]);
    at_once.finally("c", count(-1)).breaks(Rule::WrongCount);
}

#[test]
fn a_bump_of_unknown_outcome_or_on_a_killed_volatile_service_may_be_missing() {
    let unknown = run([txn(1, 0).bump("c", 4).ask(1, Outcome::Unknown)]);
    let killed = run([txn(1, 0).bump("v", 4).commit()]).fault(FaultKind::Kill, &[1], 10, 10);
    for value in [0, 4] {
        unknown.clone().finally("c", count(value)).passes();
        killed.clone().finally("v", count(value)).passes();
    }
    killed.finally("v", count(8)).breaks(Rule::WrongCount);
}

#[test]
fn two_that_only_bump_are_in_no_cycle() {
    let crossing = |id, first, second| {
        txn(id, 0).bump(first, 1).bump(second, 1).but(|op| op.done_us = None).at(50)
    };
    let other = crossing(2, "b", "a").abort(Reason::Timeout);
    run([crossing(1, "a", "b").victim(&[1, 2]), other]).breaks(Rule::FalseVictim);
}
