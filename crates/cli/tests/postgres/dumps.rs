//! A dump that is loaded into the database hides no lost commit, and is not served half loaded.

use amalgam::Reason;

use crate::{
    failover::bump_both,
    fleet::{Fleet, bump, eventually, get, sql},
};

/// As the manual gives it.
pub const LOAD_IS_OVER: &str = "INSERT INTO public.amalgam_commits \
    VALUES ('gone:loader ' || pg_current_xact_id()::xid, 'public.amalgam_commits'::regclass::oid)";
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

/// What a load of only rows does to one, after it has been emptied.
fn refill((table, _): (&str, &str)) -> String {
    format!("TRUNCATE {table}; INSERT INTO {table} TABLE dump_{table};")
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
    for (script, first) in
        [(TABLES.map(restore), bump(0)), (TABLES.map(refill), format!("unlocked {}", bump(0)))]
    {
        let mut fleet = start().await;
        fleet.alter(&script.concat()).await;
        fleet.alter(LOAD_IS_OVER).await;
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
    fleet.alter(LOAD_IS_OVER).await;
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
        fleet.alter(LOAD_IS_OVER).await;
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
    let fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    dump(&fleet).await;
    fleet
        .alter(&(restore(TABLES[0]) + "DROP TABLE cells; CREATE TABLE cells (LIKE dump_cells)"))
        .await;
    assert_serves_nothing(&fleet, &get(0)).await;
}

#[tokio::test]
async fn a_table_is_not_served_before_a_load_has_filled_it() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE notes (n int)").await;
    fleet.commit(&format!("{}\nINSERT INTO notes VALUES (7), (8)", bump(0))).await.unwrap();
    fleet.commit("CREATE TABLE unused ()").await.unwrap();
    fleet.settle().await;
    dump(&fleet).await;
    let count = "SELECT count(*)::text FROM notes";
    // It was interrupted before a table that has no key.
    fleet.alter(&(restore(TABLES[0]) + "DROP TABLE notes; CREATE TABLE notes (n int)")).await;
    assert_serves_nothing(&fleet, count).await;
    // It has only rows, and inserts them one by one.
    let loader = fleet.bypass(1).await;
    loader.batch_execute("INSERT INTO notes VALUES (7)").await.unwrap();
    assert_serves_nothing(&fleet, count).await;
    loader.batch_execute("INSERT INTO notes VALUES (8)").await.unwrap();
    drop(loader);
    assert_serves_nothing(&fleet, count).await;
    fleet.alter(LOAD_IS_OVER).await;
    eventually(async || fleet.commit(count).await == Ok("2".into())).await;
}

#[tokio::test]
async fn a_load_that_no_session_shows_is_served_only_once_the_operator_says_that_it_is_over() {
    for load in [restore, refill] {
        let mut fleet = Fleet::start(2).await;
        bump_both(&fleet).await;
        // The second dump holds the word for the first load, which must not pass for the next.
        for restarts in [false, true] {
            dump(&fleet).await;
            let half = "DELETE FROM cells WHERE id = 0";
            fleet.alter(&(TABLES.map(load).concat() + half)).await;
            assert_serves_nothing(&fleet, &get(0)).await;
            let why = fleet.commit(&get(0)).await.unwrap_err().to_string();
            assert!(why.contains(LOAD_IS_OVER), "{why}");
            if restarts {
                fleet.stop_service(1).await;
                fleet.start_service(1);
                fleet.try_read(1, 1).await.expect_err("a restart was taken for the word");
            }
            fleet.alter("INSERT INTO cells SELECT * FROM dump_cells WHERE id = 0").await;
            fleet
                .alter(&format!("DROP TABLE dump_cells, dump_amalgam_commits; {LOAD_IS_OVER}"))
                .await;
            assert_eq!(fleet.read(1, 0).await, 1);
        }
    }
}

#[tokio::test]
async fn a_vacuum_does_not_close_the_service_although_its_session_stays() {
    let mut fleet = Fleet::start(2).await;
    let admin = fleet.session(1, "postgres").await;
    admin.batch_execute("SET application_name = psql").await.unwrap();
    for (commits, text) in (1..).zip([
        "VACUUM FULL",
        "VACUUM FREEZE",
        "CLUSTER amalgam_commits USING amalgam_commits_pkey",
    ]) {
        bump_both(&fleet).await;
        fleet.settle().await;
        admin.batch_execute(text).await.unwrap();
        admin.batch_execute("SET work_mem = '5MB'").await.unwrap();
        assert_eq!(fleet.read(1, 0).await, commits, "{text}");
    }
    fleet.stop_service(1).await;
    admin.batch_execute("VACUUM FULL").await.unwrap();
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 3);
}

#[tokio::test]
async fn a_database_of_the_last_release_needs_no_word_unless_it_has_been_loaded() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    let forget = "DELETE FROM amalgam_commits WHERE gid LIKE 'gone:loader %';";
    fleet.stop_service(1).await;
    fleet.alter(forget).await;
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 1);
    dump(&fleet).await;
    fleet.stop_service(1).await;
    fleet.alter(&(TABLES.map(restore).concat() + forget)).await;
    fleet.start_service(1);
    fleet.try_read(1, 0).await.expect_err("it served a load that may not be over");
}

#[tokio::test]
async fn an_heir_needs_the_word_for_a_dump_of_the_last_release() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    dump(&fleet).await;
    fleet.stop_service(1).await;
    fleet.alter("DELETE FROM dump_amalgam_commits WHERE gid LIKE 'gone:loader %'").await;
    fleet.alter(&(TABLES.map(restore).concat() + "DELETE FROM cells WHERE id = 0")).await;
    let _heir = fleet.serve_at(3, fleet.take_over(3).await);
    let heirs = "SELECT gid FROM amalgam_commits WHERE gid LIKE 'heir:%'";
    eventually(async || !fleet.peek(1, heirs).await.is_empty()).await;
    fleet.try_read(3, 1).await.expect_err("it served a load that may not be over");
    fleet.alter("INSERT INTO cells SELECT * FROM dump_cells WHERE id = 0").await;
    fleet.alter(LOAD_IS_OVER).await;
    assert_eq!(fleet.read(3, 0).await, 1);
}

#[tokio::test]
async fn a_word_that_has_excused_one_loss_excuses_no_other() {
    for has_later_commit in [true, false] {
        let mut fleet = start().await;
        fleet.stop_service(1).await;
        fleet.wait_for_servers(1, 1).await;
        fleet.alter(&restore(TABLES[1])).await;
        let why = fleet.refusal(1, fleet.database(1)).await;
        let named = why.split("commit of ").nth(1).unwrap().split(',').next().unwrap();
        let database = fleet.database(1).restored_without(named.parse().unwrap());
        fleet.wait_for_servers(1, 1).await;
        let service = fleet.serve(1, database.clone());
        assert_eq!(fleet.read(1, 0).await, 1);
        if has_later_commit {
            bump_both(&fleet).await;
            fleet.settle().await;
        }
        service.abort();
        fleet.wait_for_servers(1, 1).await;
        fleet.alter(&restore(TABLES[1])).await;
        let why = fleet.refusal(1, database).await;
        assert!(why.contains("made anew") && !why.contains(&format!("{named},")), "{why}");
    }
}

/// A restore drops all keys first, and then a table's partitions one by one.
#[tokio::test]
async fn nothing_is_read_once_a_restore_has_dropped_the_key_of_the_table_of_commits() {
    let fleet = start().await;
    let reader = fleet.begin().await;
    sql(&reader, 1, &get(0)).await.unwrap();
    fleet.alter("ALTER TABLE amalgam_commits DROP CONSTRAINT amalgam_commits_pkey").await;
    let error = sql(&reader, 1, "TABLE cells").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
}

#[tokio::test]
async fn a_scan_of_a_table_that_was_restored_by_itself_gives_no_reply() {
    let fleet = start().await;
    fleet.alter(&restore(TABLES[1])).await;
    let error = sql(&*fleet.begin().await, 1, "TABLE cells").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
}
