//! Locks that are left behind. The holder is born on host 0, and the waiter beside the cell on host 1.

use amalgam_lab::{
    check::Rule,
    history::{Attempt, FaultKind, Op, Outcome, Reason},
};

use crate::script::*;

const CUT: FaultKind = FaultKind::Cut { one_way: false };

fn holding() -> Txn {
    txn(1, 0).add("a", 1, EMPTY)
}

/// It asks at 1 s, and gives up at this time.
fn waiter(until_ms: u64) -> Attempt {
    Attempt { from: 1, ..txn(2, 1000).wait_to_add("a").at(until_ms).abort(Reason::Timeout) }
}

#[test]
fn a_lost_owner_keeps_its_locks_for_five_seconds_at_most() {
    let vanished = || holding().at(2000).abort(Reason::Requested);
    run([vanished(), waiter(7000)]).passes();
    run([vanished(), waiter(7001)]).breaks(Rule::StrandedLock);
}

#[test]
fn so_does_a_dead_birth_host_whether_or_not_its_owner_had_asked_to_commit() {
    let asked = holding().at(2000).resolve(Outcome::Aborted, 2500);
    for holder in [holding().at(2001).abort(Reason::Failure), asked] {
        let until = |ms| run([holder.clone(), waiter(ms)]).fault(FaultKind::Kill, &[0], 2000, 9000);
        until(7000).passes();
        until(7100).breaks(Rule::StrandedLock);
    }
}

#[test]
fn a_plan_waits_for_no_lock_until_it_is_admitted() {
    let admitted_at = |ms: u64| {
        let plan = Attempt { plan: true, admitted_us: Some(ms * 1000), ..waiter(9000) };
        run([holding().at(2000).abort(Reason::Requested), plan])
    };
    admitted_at(9000).passes();
    admitted_at(4000).passes();
    admitted_at(3999).breaks(Rule::StrandedLock);
}

#[test]
fn a_birth_host_that_is_cut_off_is_lost_before_its_owner_hears_of_it() {
    let asleep = || run([holding().at(20_000).abort(Reason::Failure), waiter(9000)]);
    asleep().passes();
    asleep().fault(CUT, &[0], 2000, 1000).passes();
    asleep().fault(CUT, &[0], 2000, 18_000).breaks(Rule::StrandedLock);
}

#[test]
fn a_lock_may_wait_for_a_majority_or_for_its_own_host() {
    let left = || run([holding().at(2000).abort(Reason::Failure), waiter(9000)]).ring();
    left().fault(FaultKind::Pause, &[0, 3], 2000, 3000).passes();
    left().fault(FaultKind::Pause, &[0, 3], 2000, 1000).breaks(Rule::StrandedLock);
    left().fault(CUT, &[1], 2000, 3000).passes();
    left().fault(CUT, &[4], 2000, 3000).breaks(Rule::StrandedLock);
}

#[test]
fn a_fault_on_a_standby_excuses_a_wait_only_once_the_service_may_have_moved() {
    for kind in [FaultKind::Pause, FaultKind::Kill, CUT] {
        let holder = holding().at(2000).abort(Reason::Requested);
        let mut left = run([holder, waiter(9000)]).ring().fault(kind, &[2], 2000, 3000);
        left.0.header.services[0].standbys = Some(2);
        left.clone().breaks(Rule::StrandedLock);
        for (cause, host) in [(FaultKind::Move { service: 0 }, 2), (FaultKind::Pause, 0)] {
            left.clone().fault(cause, &[host], 100, 100).passes();
            left.clone().fault(cause, &[host], 20_000, 100).breaks(Rule::StrandedLock);
        }
    }
}

#[test]
fn a_wait_for_the_next_holder_is_no_stranded_lock() {
    let vanished = || holding().at(2000).abort(Reason::Requested);
    let next = || txn(3, 2000).add("a", 1, EMPTY).at(9000).abort(Reason::Vetoed);
    run([vanished(), next(), waiter(9000)]).passes();
}

/// It holds `b` from the start until this time, and keeps its owner.
fn holding_b(until_ms: u64) -> Attempt {
    txn(4, 0).add("b", 1, EMPTY).at(until_ms).abort(Reason::Vetoed)
}

/// The handler of its first call goes on to ask for `b`.
fn then_b(mut attempt: Attempt) -> Attempt {
    attempt.ops.push(Op { key: "b".into(), nested: true, ..attempt.ops[0].clone() });
    attempt
}

#[test]
fn an_unanswered_call_may_hold_one_lock_while_it_waits_for_another() {
    let vanished = holding().at(2000).abort(Reason::Requested);
    let next = then_b(txn(3, 2000).wait_to_add("a").at(9000).abort(Reason::Vetoed));
    run([vanished, next, holding_b(9000), waiter(9000)]).passes();
}

#[test]
fn a_call_with_a_nested_one_waits_five_seconds_at_most_for_locks_that_nobody_holds() {
    let vanished = || holding().at(2000).abort(Reason::Requested);
    run([vanished(), then_b(waiter(7000))]).passes();
    run([vanished(), then_b(waiter(7001))]).breaks(Rule::StrandedLock);
    run([vanished(), holding_b(4000), then_b(waiter(9000))]).passes();
    run([vanished(), holding_b(3999), then_b(waiter(9000))]).breaks(Rule::StrandedLock);
}

#[test]
fn a_handlers_sleep_is_no_wait_for_a_lock() {
    let asleep = |us| {
        let mut waiter = then_b(waiter(9000));
        waiter.ops[0].sleep_us = Some(us);
        run([holding().at(2000).abort(Reason::Requested), waiter])
    };
    asleep(2_000_000).passes();
    asleep(1_999_000).breaks(Rule::StrandedLock);
}

#[test]
fn the_lock_of_a_nested_call_may_be_the_stranded_one() {
    let vanished = txn(1, 0).add("b", 1, EMPTY).at(2000).abort(Reason::Requested);
    run([vanished, then_b(waiter(9000))]).breaks(Rule::StrandedLock);
}

#[test]
fn a_reply_may_be_held_for_a_nested_call_only_while_that_has_a_reason_to_wait() {
    let beside_nested = |done_us, b_is_held_ms| {
        let mut waiter = waiter(9000);
        let (key, sent_us) = ("b".into(), waiter.ops[0].sent_us + 1);
        let saw = Option::map(done_us, |_| EMPTY);
        waiter.ops.push(Op { key, sent_us, done_us, saw, nested: true, ..waiter.ops[0].clone() });
        run([holding().at(2000).abort(Reason::Requested), holding_b(b_is_held_ms), waiter])
    };
    beside_nested(None, 9000).passes();
    beside_nested(None, 1400).breaks(Rule::StrandedLock);
    beside_nested(Some(1_500_000), 1400).breaks(Rule::StrandedLock);
}

#[test]
fn a_held_reply_may_come_one_round_trip_before_that_of_the_nested_call() {
    let nested_later_by = |us: u64| {
        let mut waiter = waiter(9000);
        (waiter.ops[0].done_us, waiter.ops[0].saw) = (Some(8_000_000), Some(EMPTY));
        let (key, sent_us, done_us) = ("b".into(), waiter.ops[0].sent_us + 1, Some(8_000_000 + us));
        waiter.ops.push(Op { key, sent_us, done_us, nested: true, ..waiter.ops[0].clone() });
        run([holding().at(2000).abort(Reason::Requested), holding_b(7900), waiter])
    };
    nested_later_by(12_000).passes();
    nested_later_by(60_000).breaks(Rule::StrandedLock);
}
