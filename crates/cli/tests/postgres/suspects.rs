//! Cycles through a row's second sharer, when the adapter cannot find out who shares it.

use crate::fleet::{Fleet, assert_broken, bump, first_abort, get, sql, tea};

#[tokio::test]
async fn a_cycle_through_a_second_sharer_is_broken_although_nothing_names_its_row() {
    let fleet = Fleet::start(4).await;
    let (bystander, sharer, writer) =
        (fleet.begin().await, fleet.begin().await, fleet.begin_briefly().await);
    for (txn, cell) in [(&bystander, 1), (&bystander, 0), (&sharer, 0), (&writer, 0)] {
        sql(txn, 1, &get(cell)).await.unwrap();
    }
    tea(&writer).await.unwrap();
    let row = async { sql(&writer, 1, "UPDATE cells SET n = 1 WHERE id < 1").await.map(drop) };
    assert_broken("through a row that nothing names", first_abort(tea(&sharer), row).await);
}

#[tokio::test]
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
    assert_broken("through a sharer that cannot be asked", first_abort(other, row).await);
}
