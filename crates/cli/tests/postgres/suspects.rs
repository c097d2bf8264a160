//! A cycle through a row's second sharer, when nothing names that row.

use crate::fleet::{Fleet, assert_broken, first_abort, get, sql, tea};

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
