//! A dump that is loaded into the database hides no lost commit, and is not served half loaded.

use amalgam::Reason;

use crate::{
    failover::bump_both,
    fleet::{Fleet, bump, eventually, get, sql},
};

const TABLES: [(&str, &str); 2] = [("amalgam_commits", "gid"), ("cells", "id")];

async fn dump(fleet: &Fleet) {
    fleet.settle().await;
    for (table, _) in TABLES {
        fleet.alter(&format!("CREATE TABLE dump_{table} AS TABLE {table}")).await;
    }
}

/// What `pg_restore --clean` does to a table.
fn restore((table, key): (&str, &str)) -> String {
    format!(
        "DROP TABLE {table}; CREATE TABLE {table} AS TABLE dump_{table}; ALTER TABLE {table} ADD PRIMARY KEY ({key});"
    )
}

/// A commit, a dump, and another commit.
async fn start() -> Fleet {
    let fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    dump(&fleet).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet
}

async fn assert_serves_nothing(fleet: &Fleet, first: &str) {
    for lines in
        [first, &bump(0), &get(0), "SELECT sum(n)::text FROM cells", "unlocked TABLE cells"]
    {
        let error = fleet.commit(lines).await.expect_err(lines);
        assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
    }
}

#[tokio::test]
async fn no_commit_hides_that_an_older_dump_was_loaded_in_place() {
    let empty = |(table, _)| format!("TRUNCATE {table}; INSERT INTO {table} TABLE dump_{table};");
    for (script, first) in
        [(TABLES.map(restore), bump(0)), (TABLES.map(empty), format!("unlocked {}", bump(0)))]
    {
        let mut fleet = start().await;
        fleet.alter(&script.concat()).await;
        assert_serves_nothing(&fleet, &first).await;
        fleet.stop_service(1).await;
        fleet.wait_for_servers(1, 1).await;
        let why = fleet.refusal(1, fleet.database(1)).await;
        assert!(why.contains("lacks the commit"), "{why}");
    }
}

#[tokio::test]
async fn open_connections_stop_serving_once_the_database_is_refused() {
    let fleet = start().await;
    let reader = fleet.begin().await;
    sql(&reader, 1, &get(0)).await.unwrap();
    fleet.alter("DELETE FROM amalgam_commits").await;
    eventually(async || sql(&*fleet.begin().await, 1, &get(1)).await.is_err()).await;
    assert_eq!(reader.commit().await.unwrap_err().reason(), Some(Reason::Failure));
}

#[tokio::test]
async fn a_table_that_was_restored_by_itself_is_refused_until_its_commits_are_given_up() {
    let mut fleet = start().await;
    fleet.alter(&restore(TABLES[1])).await;
    assert_serves_nothing(&fleet, &get(0)).await;
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    let why = fleet.refusal(1, fleet.database(1)).await;
    assert!(why.contains("public.cells has been dropped or renamed"), "{why}");
    let named = why.split("commit of ").nth(1).unwrap().split(',').next().unwrap();
    fleet.wait_for_servers(1, 1).await;
    let _service = fleet.serve(1, fleet.database(1).restored_without(named.parse().unwrap()));
    assert_eq!(fleet.read(1, 0).await, 1);
}

#[tokio::test]
async fn a_migration_a_vacuum_or_a_dump_that_lacks_nothing_is_not_taken_for_a_loss() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    let swap = "CREATE TABLE new (LIKE cells INCLUDING ALL)\nINSERT INTO new TABLE cells\n\
                DROP TABLE cells\nALTER TABLE new RENAME TO cells";
    sql(&*fleet.begin().await, 1, swap).await.unwrap();
    fleet.commit(swap).await.unwrap();
    for commits in [false, true] {
        let (late, commit) = fleet.leave_in_doubt(swap).await;
        fleet.stop_service(1).await;
        fleet.start_service(1);
        if commits {
            late.deliver()
        } else {
            drop(late)
        }
        assert_eq!(commit.await.unwrap().is_ok(), commits);
        fleet.settle().await;
    }
    fleet.alter("VACUUM FULL cells, amalgam_commits").await;
    dump(&fleet).await;
    fleet.alter(&TABLES.map(restore).concat()).await;
    assert_eq!(fleet.read(1, 0).await, 1);
    fleet.stop_service(1).await;
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 1);
}

#[tokio::test]
async fn a_service_that_starts_while_a_dump_is_loaded_serves_no_empty_table() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    dump(&fleet).await;
    let key = "ALTER TABLE amalgam_commits ADD PRIMARY KEY (gid)";
    // A load in parallel may make that key early.
    for (program, early, late) in [("psql", "", key), ("pg_restore", key, "")] {
        fleet.stop_service(1).await;
        let loader = fleet.bypass(1).await;
        let first = format!(
            "SET application_name = {program}; TRUNCATE cells; DROP TABLE amalgam_commits;
             CREATE TABLE amalgam_commits AS TABLE dump_amalgam_commits; {early}"
        );
        loader.batch_execute(&first).await.unwrap();
        fleet.start_service(1);
        fleet.try_read(1, 0).await.expect_err(program);
        loader.batch_execute(&format!("INSERT INTO cells TABLE dump_cells; {late}")).await.unwrap();
        drop(loader);
        assert_eq!(fleet.read(1, 0).await, 1);
    }
}

#[tokio::test]
async fn a_table_that_was_restored_beside_its_original_is_refused() {
    let fleet = start().await;
    fleet
        .alter(&restore(TABLES[1]).replace("DROP TABLE cells", "ALTER TABLE cells RENAME TO old"))
        .await;
    assert_serves_nothing(&fleet, &get(0)).await;
}

#[tokio::test]
async fn a_load_that_was_interrupted_after_the_table_of_commits_is_refused() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    // A start notes the tables' keys, as the janitor does every second.
    fleet.stop_service(1).await;
    fleet.start_service(1);
    dump(&fleet).await;
    fleet
        .alter(&(restore(TABLES[0]) + "DROP TABLE cells; CREATE TABLE cells (LIKE dump_cells)"))
        .await;
    assert_serves_nothing(&fleet, &get(0)).await;
}

#[tokio::test]
async fn a_table_is_not_served_before_a_load_has_filled_it() {
    let mut fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE notes (n int)").await;
    fleet.commit(&format!("{}\nINSERT INTO notes VALUES (7), (8)", bump(0))).await.unwrap();
    fleet.commit("CREATE TABLE unused ()").await.unwrap();
    fleet.settle().await;
    // A start notes which tables have rows, as the janitor does every second.
    fleet.alter("ANALYZE notes").await;
    fleet.stop_service(1).await;
    fleet.start_service(1);
    dump(&fleet).await;
    let count = "SELECT count(*)::text FROM notes";
    // It was interrupted before a table that has no key.
    fleet.alter(&(restore(TABLES[0]) + "DROP TABLE notes; CREATE TABLE notes (n int)")).await;
    assert_serves_nothing(&fleet, count).await;
    // It has only rows, and inserts them one by one.
    let loader = fleet.bypass(1).await;
    loader.batch_execute("SET application_name = psql").await.unwrap();
    loader.batch_execute("INSERT INTO notes VALUES (7)").await.unwrap();
    assert_serves_nothing(&fleet, count).await;
    loader.batch_execute("INSERT INTO notes VALUES (8)").await.unwrap();
    drop(loader);
    eventually(async || fleet.commit(count).await == Ok("2".into())).await;
}
