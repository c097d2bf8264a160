//! Limits that the guarantees state. Each test shows what happens past one.

use crate::{
    failover::bump_both,
    fleet::{Fleet, get, sql},
};

// A bound: journal/bugs/postgres-refilled-table-goes-unnoticed.md
#[tokio::test]
async fn old_rows_that_another_client_writes_to_a_table_stand() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE dump AS TABLE cells").await;
    bump_both(&fleet).await;
    fleet.alter("TRUNCATE cells; INSERT INTO cells TABLE dump").await;
    assert_eq!([fleet.read(1, 0).await, fleet.read(2, 0).await], [0, 1]);
}

// A bound: journal/bugs/postgres-unlocked-read-sees-half-a-commit.md
#[tokio::test]
async fn a_read_that_is_marked_unlocked_may_see_half_of_a_transaction() {
    let fleet = Fleet::start(2).await;
    let reader = fleet.begin().await;
    let first = sql(&reader, 1, &format!("unlocked {}", get(0))).await.unwrap();
    bump_both(&fleet).await;
    assert_eq!([first, sql(&reader, 2, &get(0)).await.unwrap()], ["0", "1"]);
}
