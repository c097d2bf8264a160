//! Fresh reads and strict serializability.

use amalgam_lab::{
    check::{Rule, check},
    history::{Cell, FaultKind, Outcome, Reason},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::script::*;

#[test]
fn a_read_sees_what_was_acknowledged_before_it_was_sent() {
    let writer = || txn(1, 0).add("a", 5, EMPTY).commit();
    // The reader began before the writer ended, so only the time of the read itself convicts it.
    let reader = || txn(2, 0).at(10).read("a", EMPTY);
    run([writer(), reader().commit()]).breaks(Rule::StaleRead);
    run([writer(), reader().abort(Reason::Requested)]).breaks(Rule::StaleRead);
    run([writer(), reader().commit()]).clock_error(8).passes();
}

#[test]
fn a_read_is_stale_if_any_later_version_was_acknowledged() {
    let slow = txn(1, 0).add("a", 5, EMPTY).resolve(Outcome::Committed, 900);
    let quick = txn(2, 10).add("a", 1, by(1, 5)).commit();
    let reader = txn(3, 20).read("a", EMPTY).abort(Reason::Requested);
    let story = run([slow, quick, reader]).breaks(Rule::StaleRead);
    assert!(story.contains("write of 2.0 had been acknowledged"), "{story}");
}

#[test]
fn an_empty_volatile_cell_is_stale_unless_it_was_reset() {
    let attempts = [txn(1, 0).add("v", 5, EMPTY).commit(), txn(2, 900).read("v", EMPTY).commit()];
    run(attempts.clone()).fault(FaultKind::Kill, &[1], 400, 100).passes();
    run(attempts).fault(FaultKind::Kill, &[1], 2000, 100).breaks(Rule::StaleRead);
}

#[test]
fn write_skew_is_found_and_told() {
    let one = txn(1, 0).read("a", EMPTY).add("b", 1, EMPTY).commit();
    let other = txn(2, 0).read("b", EMPTY).add("a", 1, EMPTY).commit();
    let story = run([one, other]).breaks(Rule::NotSerializable);
    let told = "1.0 before 2.0: 1.0 saw \"a\" (host 1, service 0) as it was before 2.0 wrote it";
    assert!(story.contains(told), "{story}");
}

#[test]
fn half_a_commit_is_never_visible() {
    let writer = txn(1, 0).add("a", 1, EMPTY).add("b", 1, EMPTY).ask(50, Outcome::Committed);
    let reader = txn(2, 10).read("a", by(1, 1)).read("b", EMPTY).commit();
    run([writer, reader]).breaks(Rule::NotSerializable);
}

#[test]
fn reads_repeat() {
    let writer = txn(1, 2).add("a", 1, EMPTY).commit();
    let reader = txn(2, 0).read("a", EMPTY).at(10).read("a", by(1, 1)).commit();
    run([writer, reader]).breaks(Rule::NotSerializable);
}

#[test]
fn versions_do_not_replace_each_other() {
    run([txn(1, 0).add("a", 0, by(2, 0)).commit(), txn(2, 0).add("a", 0, by(1, 0)).commit()])
        .breaks(Rule::NotSerializable);
}

#[test]
fn the_serial_order_agrees_with_the_clock() {
    let writer = txn(1, 0).add("a", 1, EMPTY).ask(500, Outcome::Committed);
    let (early, late) = (txn(2, 10).read("a", by(1, 1)), txn(3, 100).read("a", EMPTY));
    let bystanders = (10..60).map(|id| txn(id, id).read("b", EMPTY).commit());
    let script = run(bystanders.chain([writer, early.commit(), late.commit()]));
    let story = script.clone().breaks(Rule::NotSerializable);
    assert!(story.contains("2.0 before 3.0: 2.0 was acknowledged at 0.012000 s"), "{story}");
    assert_eq!(story.matches("began on host").count(), 3, "{story}");
    script.clock_error(100).passes();
}

#[test]
fn a_read_lock_that_died_with_its_volatile_server_is_noticed() {
    let before = txn(1, 0).add("v", 1, EMPTY).commit();
    let after = txn(2, 900).add("v", 1, EMPTY).add("a", 1, EMPTY).commit();
    let across = txn(3, 10).read("v", by(1, 1)).at(1000).read("a", by(2, 1)).commit();
    run([before, after, across])
        .fault(FaultKind::Kill, &[1], 400, 100)
        .breaks(Rule::NotSerializable);
}

/// Transactions that ran one after another, but whose recorded times overlap.
fn serial_history(rng: &mut SmallRng, length: u64) -> Script {
    let keys = ["a", "b", "c", "d", "v", "vv"];
    let mut cells = [EMPTY; 6];
    let mut attempts = Vec::new();
    for id in 0..length {
        let mut attempt = txn(id, 100 + id * 10 - rng.random_range(0..100)).at(100 + id * 10);
        let mut own = cells;
        for _ in 0..rng.random_range(1..5) {
            let (key, delta) = (rng.random_range(0..keys.len()), rng.random_range(-9..9));
            if rng.random_bool(0.3) {
                attempt = attempt.read(keys[key], own[key]);
            } else {
                attempt = attempt.add(keys[key], delta, own[key]);
                own[key] = by(id, own[key].value + delta);
            }
        }
        if rng.random_bool(0.2) {
            attempts.push(attempt.abort(Reason::Requested));
        } else {
            cells = own;
            attempts.push(attempt.ask(rng.random_range(1..100), Outcome::Committed));
        }
    }
    keys.iter().zip(cells).fold(run(attempts), |script, (key, cell)| script.finally(key, cell))
}

#[test]
fn a_long_history_passes() {
    let verdict = serial_history(&mut SmallRng::seed_from_u64(1), 200_000).passes();
    assert!(verdict.commits > 150_000 && verdict.doubts.is_empty());
}

#[test]
fn no_add_can_be_given_another_answer_unnoticed() {
    let mut rng = SmallRng::seed_from_u64(2);
    let Script(history) = serial_history(&mut rng, 60);
    let all_ops = history.attempts.iter().flat_map(|attempt| &attempt.ops);
    let answers: Vec<Cell> = all_ops.filter_map(|op| op.saw).collect();
    let mut tried = 0;
    while tried < 1000 {
        let mut forged = history.clone();
        let attempt = &mut forged.attempts[rng.random_range(0..60)];
        let which = rng.random_range(0..attempt.ops.len());
        let (op, lie) = (&mut attempt.ops[which], answers[rng.random_range(0..answers.len())]);
        if attempt.outcome == Outcome::Committed && op.delta.is_some() && op.saw != Some(lie) {
            op.saw = Some(lie);
            let attempt = attempt.clone();
            assert!(!check(&forged).is_clean(), "{attempt:?}");
            tried += 1;
        }
    }
}
