//! Faults that are still open. Each test is expected to fail.

use amalgam::Reason;

use crate::{
    failover::bump_both,
    fleet::{Fleet, assert_broken, bump, first_abort, get, sql, tea},
};

// Known issue: journal/bugs/postgres-refilled-table-goes-unnoticed.md
#[tokio::test]
#[should_panic(expected = "it served the old row")]
async fn a_table_that_was_emptied_and_filled_from_an_older_dump_is_refused() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE dump AS TABLE cells").await;
    bump_both(&fleet).await;
    fleet.alter("TRUNCATE cells; INSERT INTO cells TABLE dump").await;
    assert_ne!(fleet.try_read(1, 0).await, Ok("0".into()), "it served the old row");
}

// Known issue: journal/bugs/postgres-doubt-holds-up-unlocked-reads.md
#[tokio::test]
#[should_panic(expected = "it was held up")]
async fn a_transaction_in_doubt_holds_up_no_unlocked_read_of_other_rows() {
    let fleet = Fleet::start(2).await;
    let (late, _commit) = fleet.leave_in_doubt(&bump(0)).await;
    sql(&*fleet.begin().await, 1, &format!("unlocked {}", get(1))).await.unwrap();
    assert!(!fleet.prepared(1).await.is_empty(), "it was held up");
    late.deliver();
}

// Known issue: journal/bugs/postgres-cycle-through-an-outsider.md
#[tokio::test]
#[should_panic(expected = "through an outsider: Some(Timeout)")]
async fn a_cycle_through_a_session_that_bypasses_the_adapter_is_broken() {
    let fleet = Fleet::start(2).await;
    let (one, other) = (fleet.begin_briefly().await, fleet.begin().await);
    sql(&one, 1, &bump(0)).await.and(tea(&other).await).unwrap();
    let outsider = fleet.bypass(1).await;
    tokio::spawn(async move { outsider.batch_execute(&format!("{}; {}", bump(1), bump(0))).await });
    fleet.wait_until_blocked(1, 1).await;
    let waits = async { sql(&other, 1, &bump(1)).await.map(drop) };
    assert_broken("through an outsider", first_abort(tea(&one), waits).await);
}

// Known issue: journal/bugs/postgres-deferred-wait-times-out.md
#[tokio::test]
#[should_panic(expected = "it timed out long before its deadline")]
async fn a_deferred_constraint_may_wait_until_its_deadline() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let holder = fleet.begin().await;
    sql(&holder, 1, "SELECT FROM cells WHERE id = 0 FOR UPDATE").await.unwrap();
    let commit = fleet.commit("INSERT INTO notes VALUES (0)");
    let ended = tokio::time::timeout(crate::fleet::LIMIT / 2, commit).await;
    let reason = ended.ok().and_then(Result::err).and_then(|it| it.reason());
    assert_ne!(reason, Some(Reason::Timeout), "it timed out long before its deadline");
}
