//! A plan that has committed may have lost its replies.

use amalgam_lab::{
    check::{Doubt, Rule},
    history::{Attempt, Outcome},
};

use crate::script::*;

/// It adds 1 to `a`, reads `b`, and has committed.
fn blind(id: u64, begin_ms: u64) -> Attempt {
    let sent = txn(id, begin_ms).wait_to_add("a").wait_to_read("b");
    Attempt { commit_us: None, plan: true, ..sent.resolve(Outcome::Committed, begin_ms + 5) }
}

fn first() -> Attempt {
    txn(1, 0).add("a", 5, EMPTY).commit()
}

#[test]
fn a_write_without_a_reply_takes_the_one_place_that_fits() {
    let last = txn(3, 20).add("a", 2, by(2, 6)).commit();
    let verdict = run([first(), blind(2, 10), last]).finally("a", by(3, 8)).passes();
    assert!(verdict.doubts.is_empty(), "{verdict}");
}

#[test]
fn a_write_without_a_reply_is_held_to_what_any_write_is() {
    run([first(), blind(2, 10)]).finally("a", by(2, 1)).breaks(Rule::LostUpdate);
    let stale = txn(3, 20).read("a", by(1, 5)).commit();
    run([first(), blind(2, 10), stale]).finally("a", by(2, 6)).breaks(Rule::StaleRead);
    run([first(), blind(2, 10)]).finally("a", by(1, 5)).breaks(Rule::LostWrite);
}

#[test]
fn two_such_writes_in_a_row_leave_a_doubt() {
    let verdict = run([first(), blind(2, 10), blind(3, 20)]).finally("a", by(3, 7)).passes();
    assert_eq!(Vec::from_iter(verdict.doubts.keys()), [&Doubt::BlindWrite]);
}

#[test]
fn an_owner_that_was_told_of_the_commit_must_have_its_replies() {
    let told = Attempt { outcome: Outcome::Committed, ..blind(2, 10) };
    run([first(), told]).finally("a", by(2, 6)).breaks(Rule::HalfCommitted);
}

#[test]
fn the_outcome_of_a_plan_is_owed_from_when_its_owner_lost_it() {
    let late = Attempt { resolved_us: Some(6_000_000), ..blind(2, 10) };
    run([first(), late]).finally("a", by(2, 6)).breaks(Rule::LateDecision);
}
