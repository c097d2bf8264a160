//! Atomicity and durability.

use amalgam_lab::{
    check::{Doubt, Rule},
    history::{Attempt, Cell, FaultKind, Outcome, Reason},
};

use crate::script::*;

#[test]
fn a_chain_of_writes_passes_in_any_order_of_lines() {
    let first = txn(1, 0).add("a", 5, EMPTY).commit();
    let second = txn(2, 10).read("a", by(1, 5)).add("a", -2, by(1, 5)).read("a", by(2, 3)).commit();
    let verdict = run([second, first]).finally("a", by(2, 3)).passes();
    assert_eq!((verdict.commits, verdict.cells, verdict.doubts.len()), (2, 1, 0));
}

#[test]
fn half_a_commit_is_a_lost_write() {
    let both = txn(1, 0).add("a", 5, EMPTY).add("b", -5, EMPTY).commit();
    let story = run([both]).finally("a", by(1, 5)).finally("b", EMPTY).breaks(Rule::LostWrite);
    assert!(story.starts_with("1.0 committed a write to \"b\""), "{story}");
}

#[test]
fn the_end_of_a_chain_may_not_be_lost_even_to_a_wipe() {
    run([txn(1, 0).add("a", 5, EMPTY).commit(), txn(2, 10).add("a", 1, by(1, 5)).commit()])
        .fault(FaultKind::Wipe, &[1], 100, 100)
        .finally("a", by(1, 5))
        .breaks(Rule::LostWrite);
}

#[test]
fn two_commits_may_not_replace_one_version() {
    let over = |id, saw| txn(id, 10).add("a", 1, saw).commit();
    run([over(2, EMPTY), over(3, EMPTY)]).breaks(Rule::LostUpdate);
    let first = txn(1, 0).add("a", 5, EMPTY).commit();
    run([first, over(2, by(1, 5)), over(3, by(1, 5))]).breaks(Rule::LostUpdate);
}

#[test]
fn an_abort_leaves_no_trace() {
    let aborted = || txn(1, 0).add("a", 5, EMPTY).read("a", by(1, 5)).abort(Reason::Requested);
    run([aborted(), txn(2, 10).add("a", 1, EMPTY).commit()]).finally("a", by(2, 1)).passes();
    run([aborted()]).finally("a", by(1, 5)).breaks(Rule::AbortedRead);
    run([aborted(), txn(2, 10).add("a", 1, by(1, 5)).commit()]).breaks(Rule::AbortedRead);
    let reader = txn(2, 10).read("a", by(1, 5)).abort(Reason::Timeout);
    run([aborted(), reader]).breaks(Rule::AbortedRead);
}

#[test]
fn a_write_is_hidden_until_its_attempt_asks_to_commit() {
    let writer = || txn(1, 0).add("a", 5, EMPTY).at(20).ask(50, Outcome::Committed);
    let reader = |at_ms| txn(2, at_ms).read("a", by(1, 5)).commit();
    run([writer(), reader(10)]).breaks(Rule::DirtyRead);
    run([writer(), reader(10)]).clock_error(10).passes();
    run([writer(), reader(30)]).passes();
}

#[test]
fn only_what_was_written_is_seen() {
    let writers = [txn(1, 0).add("a", 5, EMPTY).commit(), txn(2, 0).add("b", 5, EMPTY).commit()];
    for saw in [by(1, 10), by(2, 5), by(9, 5), Cell { writer: None, value: 5 }] {
        run(writers.clone()).finally("a", saw).breaks(Rule::WrongValue);
    }
}

#[test]
fn a_commit_sees_its_own_writes() {
    let written = || txn(1, 0).add("a", 5, EMPTY);
    run([written().read("a", EMPTY).commit()]).breaks(Rule::OwnWrites);
    run([written().add("a", 1, EMPTY).commit()]).breaks(Rule::OwnWrites);
    run([written().add("a", 1, by(1, 5)).read("a", by(1, 5)).commit()]).breaks(Rule::OwnWrites);
    run([txn(1, 0).add("a", 5, by(1, 5)).commit()]).breaks(Rule::OwnWrites);
    // An attempt that lost its write to a restart, and was aborted for it, has done no harm.
    run([written().read("a", EMPTY).abort(Reason::Failure)]).passes();
}

#[test]
fn parallel_adds_to_one_cell_run_in_either_order_but_not_both_first() {
    let pair = |one, other| txn(1, 0).add("a", 5, one).at(0).add("a", 2, other).commit();
    run([pair(by(1, 2), EMPTY)]).finally("a", by(1, 7)).passes();
    run([pair(EMPTY, by(1, 5))]).finally("a", by(1, 7)).passes();
    run([pair(EMPTY, EMPTY)]).breaks(Rule::OwnWrites);
}

#[test]
fn a_commit_has_all_its_answers() {
    run([txn(1, 0).add("a", 5, EMPTY).wait_to_add("b").commit()]).breaks(Rule::HalfCommitted);
}

#[test]
fn a_transaction_commits_once() {
    let first = txn(1, 0).add("a", 5, EMPTY).ask(1, Outcome::Unknown);
    let retry = |saw| Attempt { try_index: 1, ..txn(1, 100).add("a", 5, saw).commit() };
    run([first.clone(), retry(EMPTY)]).passes();
    run([first, retry(by(1, 5))]).breaks(Rule::CommittedTwice);
}

#[test]
fn a_resolved_outcome_binds() {
    let resolved = |outcome| run([txn(1, 0).add("a", 5, EMPTY).resolve(outcome, 500)]);
    resolved(Outcome::Committed).finally("a", by(1, 5)).passes();
    resolved(Outcome::Aborted).finally("a", EMPTY).passes();
    resolved(Outcome::Committed).finally("a", EMPTY).breaks(Rule::LostWrite);
    resolved(Outcome::Aborted).finally("a", by(1, 5)).breaks(Rule::AbortedRead);
}

#[test]
fn an_unresolved_outcome_goes_either_way_but_not_both() {
    let unknown = txn(1, 0).add("a", 5, EMPTY).add("b", 5, EMPTY).ask(1, Outcome::Unknown);
    let ends = |a, b| run([unknown.clone()]).finally("a", a).finally("b", b);
    assert_eq!(ends(EMPTY, EMPTY).passes().doubts[&Doubt::Unresolved], 1);
    ends(by(1, 5), by(1, 5)).passes();
    ends(by(1, 5), EMPTY).breaks(Rule::LostWrite);
}

#[test]
fn a_volatile_cell_resets_only_when_its_service_or_manager_is_killed() {
    let lives = [txn(1, 0).add("v", 5, EMPTY).commit(), txn(2, 900).add("v", 1, EMPTY).commit()];
    let after = |kind, host, at_ms| run(lives.clone()).fault(kind, &[host], at_ms, 100);
    for kind in [FaultKind::Kill, FaultKind::KillManager, FaultKind::KillService { service: 1 }] {
        after(kind, 1, 400).finally("v", by(2, 1)).passes();
        after(kind, 1, 400).finally("v", by(1, 5)).breaks(Rule::LostWrite);
        after(kind, 1, 400).finally("v", EMPTY).breaks(Rule::LostWrite);
        after(kind, 2, 400).breaks(Rule::LostUpdate);
        after(kind, 1, 2000).breaks(Rule::LostUpdate);
    }
    let cut = FaultKind::Cut { one_way: false };
    for kind in [FaultKind::Pause, cut, FaultKind::KillService { service: 0 }] {
        after(kind, 1, 400).breaks(Rule::LostUpdate);
    }
}

#[test]
fn one_kill_excuses_one_reset() {
    let fresh = |id| txn(id, 400).add("v", 1, EMPTY).commit();
    let killed = run([fresh(1), fresh(2), fresh(3)]).fault(FaultKind::Kill, &[1], 400, 1);
    killed.breaks(Rule::LostUpdate);
}

#[test]
fn a_volatile_write_may_be_lost_before_its_commit_is_acknowledged() {
    let slow = txn(1, 0).add("v", 5, EMPTY).ask(2000, Outcome::Committed);
    run([slow, txn(2, 900).read("v", EMPTY).commit()])
        .fault(FaultKind::Kill, &[1], 400, 100)
        .finally("v", EMPTY)
        .passes();
}

#[test]
fn a_missing_final_is_pointed_out() {
    let verdict = run([txn(1, 0).add("a", 5, EMPTY).commit()]).passes();
    assert!(verdict.to_string().contains("not judged: 1 written cells with no final"), "{verdict}");
}

#[test]
fn a_record_that_contradicts_itself_is_refused() {
    let sound = txn(1, 10).read("a", EMPTY).commit();
    run([sound.clone(), sound.clone()]).breaks(Rule::Malformed);
    run([txn(1, 10).at(0).abort(Reason::Timeout)]).breaks(Rule::Malformed);
    run([Attempt { outcome: Outcome::Aborted, ..sound.clone() }]).breaks(Rule::Malformed);
    run([Attempt { resolved: Some(Outcome::Aborted), ..sound }]).breaks(Rule::Malformed);
}
