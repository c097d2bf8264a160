//! Faults that are still open. Each test is expected to fail.

use amalgam::Reason;

use crate::fleet::{Fleet, bump, first_abort, get, sql, tea};

// Known issue: journal/bugs/postgres-deferred-wait-times-out.md
#[tokio::test]
#[should_panic(expected = "it aborted long before its deadline")]
async fn a_deferred_constraint_may_wait_until_its_deadline() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let holder = fleet.begin().await;
    sql(&holder, 1, "SELECT FROM cells WHERE id = 0 FOR UPDATE").await.unwrap();
    let commit = fleet.commit("INSERT INTO notes VALUES (0)");
    let Ok(ended) = tokio::time::timeout(crate::fleet::LIMIT / 2, commit).await else { return };
    let error = ended.expect_err("it did not wait");
    let is_cut_short =
        error.reason() == Some(Reason::Conflict) && error.to_string().contains("SET CONSTRAINTS");
    assert!(is_cut_short, "another abort: {error}");
    panic!("it aborted long before its deadline");
}

#[tokio::test]
#[should_panic(expected = "stands: postgres-sharer-of-an-unknown-row")]
async fn a_cycle_through_a_second_sharer_is_broken_although_either_of_two_rows_may_be_meant() {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
    for (txn, cell) in [(&bystander, 1), (&bystander, 0), (&sharer, 0), (&writer, 0), (&writer, 1)]
    {
        sql(txn, 1, &get(cell)).await.unwrap();
    }
    tea(&writer).await.unwrap();
    let row = async { sql(&writer, 1, "UPDATE cells SET n = 1 WHERE id < 1").await.map(drop) };
    assert_is_no_timeout(first_abort(tea(&sharer), row).await.0);
}

#[tokio::test]
#[should_panic(expected = "stands: postgres-sharer-of-an-unknown-row")]
async fn a_cycle_through_a_second_sharer_is_broken_although_that_waits_in_the_same_database() {
    let fleet = Fleet::start(4).await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells)").await;
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
    // Only a foreign key's lock says that they share the row.
    for txn in [&bystander, &sharer] {
        sql(txn, 1, "INSERT INTO notes VALUES (0)").await.unwrap();
    }
    sql(&writer, 1, &bump(1)).await.unwrap();
    let row = async { sql(&writer, 1, "DELETE FROM cells WHERE id = 0").await.map(drop) };
    let other = async { sql(&sharer, 1, &bump(1)).await.map(drop) };
    assert_is_no_timeout(first_abort(other, row).await.0);
}

fn assert_is_no_timeout(reason: Option<Reason>) {
    assert_ne!(reason, Some(Reason::Timeout), "stands: postgres-sharer-of-an-unknown-row");
    assert_eq!(reason, Some(Reason::Deadlock));
}

// Known issue: journal/bugs/postgres-doubt-holds-up-a-snapshot.md
#[tokio::test]
#[should_panic(expected = "it was held up")]
async fn a_transaction_in_doubt_holds_up_no_snapshot_of_other_rows() {
    let fleet = Fleet::start(2).await;
    let (_late, _commit) = fleet.leave_in_doubt(&bump(0)).await;
    let lines = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ\nSET LOCAL lock_timeout = 1\nunlocked SELECT 1";
    let ended = sql(&*fleet.begin().await, 1, lines).await;
    assert!(!ended.is_err_and(|it| it.to_string().contains("55P03")), "it was held up");
}

// Known issue: journal/bugs/postgres-maintenance-holds-up-a-scan.md
#[tokio::test]
#[should_panic(expected = "it was held up")]
async fn maintenance_holds_up_no_scan() {
    let fleet = Fleet::start(2).await;
    let vacuum = fleet.bypass(1).await;
    vacuum.batch_execute(crate::costs::AS_A_VACUUM).await.unwrap();
    let ended = sql(&*fleet.begin().await, 1, "SET LOCAL lock_timeout = 100\nTABLE cells").await;
    assert!(!ended.is_err_and(|it| it.to_string().contains("55P03")), "it was held up");
}

/// Each such waiter keeps a connection, and after a stall they fill the pool.
#[tokio::test]
#[should_panic(expected = "stands: postgres-rows-thrash")]
async fn unkeyed_writers_that_can_yield_are_turned_away_from_a_long_queue() {
    let (fleet, write) = (Fleet::start(16).await, "UPDATE cells SET n = n + 1 WHERE id < 1");
    let holder = fleet.begin().await;
    sql(&holder, 1, write).await.unwrap();
    let host = fleet.hosts[0].with_yielding(true);
    let update = async || sql(&*host.begin().await?, 1, write).await;
    let mut updates = futures::stream::FuturesUnordered::from_iter((0..15).map(|_| update()));
    tokio::select! {
        Some(ended) = futures::StreamExt::next(&mut updates) => {
            assert_eq!(ended.unwrap_err().reason(), Some(Reason::Overload));
        }
        () = fleet.wait_until_blocked(1, 15) => panic!("stands: postgres-rows-thrash"),
    }
}
