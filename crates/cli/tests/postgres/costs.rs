//! What must not grow with use, or with the rest of the database. And what maintenance must not hold up.

use std::time::Duration;

use amalgam::Reason;
use tokio::time::timeout;

use crate::{
    fleet::{Fleet, bump, first_abort, sql, tea},
    pairs::waits,
};

/// Takes the lock of a vacuum, and keeps it.
pub const AS_A_VACUUM: &str = "BEGIN; LOCK cells IN SHARE UPDATE EXCLUSIVE MODE";

#[tokio::test]
async fn a_backend_keeps_few_long_statements() {
    let fleet = Fleet::start(1).await;
    for (number, length) in (0..50).map(|it| (it, if it % 10 == 9 { 500_000 } else { 60_000 })) {
        let insert = format!("INSERT INTO cells VALUES (10{number}, 0) -- {}", "x".repeat(length));
        fleet.commit(&insert).await.unwrap();
    }
    let kept = "unlocked SELECT sum(length(statement))::text FROM pg_prepared_statements";
    let kept: usize = fleet.commit(kept).await.unwrap().parse().unwrap();
    assert!(kept < 1_200_000, "{kept}");
}

#[tokio::test]
async fn a_scan_reads_no_more_of_the_catalog_for_tables_that_it_does_not_use() {
    let fleet = Fleet::start(1).await;
    let make = "DO $$BEGIN FOR n IN 1..300 LOOP EXECUTE format('CREATE TABLE t%s (id serial)', n); END LOOP; END$$";
    let count = "unlocked SELECT pg_stat_get_xact_tuples_returned('pg_class_oid_index'::regclass)
                 + pg_stat_get_xact_tuples_returned('pg_class'::regclass) || ''";
    // A catalog of this size is otherwise quicker to read whole.
    fleet.commit("ALTER ROLE clerk SET enable_seqscan = off").await.unwrap();
    let mut costs = Vec::new();
    for change in ["SELECT", make] {
        fleet.alter(change).await;
        let (txn, mut counts) = (fleet.begin().await, Vec::new());
        for _ in 0..2 {
            sql(&txn, 1, "SELECT sum(n) FROM cells").await.unwrap();
            counts.push(
                sql(&txn, 1, &count.replace('\n', " ")).await.unwrap().parse::<u64>().unwrap(),
            );
        }
        costs.push(counts[1] - counts[0]);
    }
    assert!(costs[1] < costs[0] + 300, "{costs:?}");
}

/// The first look at such a query covers only the tables that it still has locks on.
#[tokio::test]
async fn a_query_whose_view_hides_a_function_that_catches_an_error_locks_what_that_has_read() {
    let fleet = Fleet::start(4).await;
    let schema = "
        CREATE FUNCTION sly() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN
            n = count(*) FROM cells; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN RETURN n; END';
        CREATE VIEW size AS SELECT sly()";
    fleet.alter(schema).await;
    assert!(waits(&fleet, "TABLE size", "INSERT INTO cells VALUES (99, 0)").await);
}

#[tokio::test]
async fn a_scan_that_waits_for_maintenance_holds_up_no_writer() {
    let fleet = Fleet::start(4).await;
    let (vacuum, reader) = (fleet.bypass(1).await, fleet.begin().await);
    vacuum.batch_execute(AS_A_VACUUM).await.unwrap();
    let mut read = Box::pin(sql(&reader, 1, "SELECT sum(n)::text FROM cells"));
    assert!(timeout(Duration::from_millis(300), &mut read).await.is_err());
    fleet.commit(&bump(0)).await.unwrap();
    vacuum.batch_execute("COMMIT").await.unwrap();
    assert_eq!(read.await.unwrap(), "1");
}

#[tokio::test]
async fn a_cycle_through_maintenance_is_broken() {
    let fleet = Fleet::start(4).await;
    let (writer, reader) = (fleet.begin_briefly().await, fleet.begin_briefly().await);
    fleet.alter("CREATE TABLE notes ()").await;
    sql(&writer, 1, "INSERT INTO notes DEFAULT VALUES").await.unwrap();
    tea(&reader).await.unwrap();
    let vacuum = fleet.bypass(1).await;
    tokio::spawn(async move { vacuum.batch_execute(&format!("{AS_A_VACUUM}; LOCK notes")).await });
    fleet.wait_until_blocked(1, 1).await;
    let scan = async { sql(&reader, 1, "TABLE cells").await.map(drop) };
    assert_eq!(first_abort(tea(&writer), scan).await.0, Some(Reason::Deadlock));
}
