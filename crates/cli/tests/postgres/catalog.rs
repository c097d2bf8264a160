//! Whoever reads the catalog keeps migrations out.

use crate::fleet::{Fleet, sql};

#[tokio::test]
async fn a_reader_of_the_catalog_sees_no_mix() {
    let fleet = Fleet::start(2).await;
    let (reader, count) = (fleet.begin().await, "SELECT count(*)::text FROM pg_tables");
    let before = sql(&reader, 1, count).await.unwrap();
    _ = fleet.commit("SET LOCAL lock_timeout = '1s'\nCREATE TABLE notes ()").await;
    assert_eq!(sql(&reader, 1, count).await.unwrap(), before, "it saw both sides of a commit");
}

#[tokio::test]
async fn only_readers_of_the_catalog_or_of_a_sequence_hold_up_a_migration() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE SEQUENCE numbers; CREATE VIEW names AS SELECT relname FROM pg_class;
        CREATE FUNCTION tables() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM information_schema.tables'";
    fleet.alter(schema).await;
    let create = "CREATE TABLE notes ()";
    for (read, write, waits) in [
        ("SELECT pg_catalog.version(), pg_backend_pid(), sum(n) FROM cells", create, false),
        ("TABLE names", create, true),
        ("SELECT tables()", "unlocked DO 'BEGIN CREATE TABLE notes (); END'", true),
        ("SELECT to_regclass('notes') IS NULL", "DO 'BEGIN CREATE TABLE notes (); END'", true),
        ("SELECT to_regclass('notes') IS NULL FROM cells WHERE id = 0", create, true),
        ("SELECT last_value FROM numbers", "ALTER SEQUENCE numbers RESTART 7", true),
    ] {
        let reader = fleet.begin().await;
        sql(&reader, 1, read).await.unwrap();
        let lines = format!("SET LOCAL lock_timeout = {}\n{write}", if waits { 200 } else { 0 });
        let written = sql(&*fleet.begin().await, 1, &lines).await;
        assert_eq!(
            written.err().map(|it| it.to_string().contains("55P03")),
            waits.then_some(true),
            "{read}"
        );
        reader.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_reader_of_the_catalog_goes_before_a_migration_that_is_still_open() {
    let fleet = Fleet::start(2).await;
    let (migration, reader) = (fleet.begin().await, fleet.begin_briefly().await);
    sql(&migration, 1, "CREATE TABLE notes ()").await.unwrap();
    let look = "SELECT count(*)::text FROM pg_tables WHERE tablename = 'notes'";
    assert_eq!(sql(&reader, 1, look).await.unwrap(), "0");
    _ = migration.commit().await;
    assert_ne!(sql(&reader, 1, look).await, Ok("1".into()));
}
