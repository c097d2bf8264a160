//! What a transaction leaves in PostgreSQL lasts, and reaches nobody whom it should not.

use amalgam::Reason;

use crate::fleet::{Fleet, bump, eventually, get, sql};

async fn assert_vetoed(fleet: &Fleet, lines: &str, why: &str) {
    let error = fleet.commit(lines).await.expect_err(lines);
    assert!(
        error.reason() == Some(Reason::Vetoed) && error.to_string().contains(why),
        "{lines}: {error}"
    );
}

#[tokio::test]
async fn a_committed_number_of_a_sequence_is_not_given_again_after_a_crash() {
    let fleet = Fleet::start(2).await;
    for (name, rest) in [("a", ""), ("b", "FROM cells WHERE id = 0"), ("c", "")] {
        fleet.alter(&format!("CREATE SEQUENCE {name}")).await;
        let draw = format!("SELECT nextval('{name}')::text {rest}");
        // This one reserves the next numbers too, and forces nothing.
        sql(&*fleet.begin().await, 1, &draw).await.unwrap();
        let before: u64 = fleet.commit(&draw).await.unwrap().parse().unwrap();
        fleet.databases.kill(0);
        fleet.databases.revive(0).unwrap();
        fleet.settle().await;
        assert!(fleet.commit(&draw).await.unwrap().parse::<u64>().unwrap() > before, "{draw}");
    }
}

#[tokio::test]
async fn a_write_to_an_unlogged_table_is_vetoed() {
    let fleet = Fleet::start(2).await;
    fleet.commit("CREATE UNLOGGED TABLE cache (id int PRIMARY KEY)\nTABLE cache").await.unwrap();
    for write in [
        "INSERT INTO cache VALUES (1)",
        "INSERT INTO cache SELECT 1",
        "unlocked INSERT INTO cache VALUES (1)",
        "CREATE UNLOGGED TABLE copy AS TABLE cells",
        "ALTER TABLE cells SET UNLOGGED",
    ] {
        assert_vetoed(&fleet, write, "is unlogged").await;
    }
}

#[tokio::test]
async fn the_table_of_commits_can_be_read_beside_writers_and_never_locked() {
    let fleet = Fleet::start(2).await;
    for lines in [
        "ALTER TABLE amalgam_commits REPLICA IDENTITY FULL",
        "DELETE FROM amalgam_commits WHERE gid = ''",
    ] {
        assert_vetoed(&fleet, lines, "the adapter's own").await;
    }
    let report = fleet.begin().await;
    sql(&report, 1, "SELECT count(*) FROM amalgam_commits").await.unwrap();
    fleet.commit(&bump(0)).await.unwrap();
    report.commit().await.unwrap();
}

#[tokio::test]
async fn a_notification_behind_a_computed_name_is_vetoed() {
    let fleet = Fleet::start(2).await;
    let body = "$$BEGIN EXECUTE 'NOT' || 'IFY news'; END$$";
    assert_vetoed(&fleet, &format!("DO {body}"), "NOTIFY").await;
    fleet.alter(&format!("CREATE FUNCTION tell() RETURNS void LANGUAGE plpgsql AS {body}")).await;
    assert_vetoed(&fleet, "SELECT tell()", "NOTIFY").await;
}

#[tokio::test]
async fn no_handler_inherits_the_session_of_another() {
    let fleet = Fleet::start(1).await;
    fleet
        .session(1, "postgres")
        .await
        .batch_execute("CREATE ROLE tenant; GRANT tenant TO clerk")
        .await
        .unwrap();
    for (leave, look) in [
        ("SET ROLE tenant", "SELECT current_user::text"),
        ("SET app.tenant = 'ada'", "SELECT concat(current_setting('app.tenant', true))"),
        ("unlocked SELECT set_config('search_path', 'a', false)", "SHOW search_path"),
        (
            "SELECT pg_advisory_lock(1)",
            "SELECT count(*)::text FROM pg_locks WHERE locktype = 'advisory'",
        ),
        (
            "DO 'BEGIN PREPARE p AS SELECT; END'",
            "SELECT count(*)::text FROM pg_prepared_statements WHERE from_sql",
        ),
        ("LISTEN news", "SELECT count(*)::text FROM pg_listening_channels()"),
    ] {
        let usual = fleet.commit(look).await.unwrap();
        fleet.commit(leave).await.unwrap();
        assert_eq!(fleet.commit(look).await, Ok(usual), "{leave}");
    }
    let seeded = fleet
        .commit("SELECT setseed(0.5)\nSELECT random()::text\nSELECT setseed(0.5)")
        .await
        .unwrap();
    assert_ne!(
        fleet.commit("SELECT random()::text\nSELECT pg_advisory_lock(1)").await.unwrap(),
        seeded
    );
    assert_eq!(fleet.peek(1, "SELECT pg_try_advisory_lock(1)::text").await, ["true"]);
}

#[tokio::test]
async fn a_block_that_deallocates_all_spoils_no_later_transaction() {
    let fleet = Fleet::start(1).await;
    _ = fleet.commit("DO 'BEGIN DEALLOCATE ALL; END'").await;
    assert_eq!(fleet.commit(&format!("SELECT 1\n{}", get(0))).await, Ok("0".into()));
}

#[tokio::test]
async fn a_new_default_reaches_every_later_transaction() {
    let fleet = Fleet::start(1).await;
    fleet.commit("ALTER ROLE clerk SET work_mem = '7MB'").await.unwrap();
    assert_eq!(fleet.commit("SHOW work_mem").await, Ok("7MB".into()));
    fleet.alter("ALTER ROLE clerk SET work_mem = '8MB'").await;
    eventually(async || fleet.commit("SHOW work_mem").await == Ok("8MB".into())).await;
}

#[tokio::test]
async fn a_label_means_what_it_does_when_its_statement_is_sent() {
    let fleet = Fleet::start(1).await;
    fleet.alter("CREATE TYPE plan AS ENUM ('basic'); CREATE TABLE users (plan plan)").await;
    for (round, rows) in ["VALUES ('basic')", "SELECT 'basic'"].into_iter().enumerate() {
        let insert = format!("INSERT INTO users {rows} RETURNING plan::text");
        for _ in 0..3 {
            fleet.commit(&insert).await.unwrap();
        }
        fleet.alter(&format!("ALTER TYPE plan RENAME VALUE 'basic' TO 'old{round}'; ALTER TYPE plan ADD VALUE 'basic'")).await;
        assert_eq!(fleet.commit(&insert).await, Ok("basic".into()), "{rows}");
    }
}

#[tokio::test]
async fn an_absent_key_is_checked_in_the_role_that_looked_for_it() {
    let fleet = Fleet::start(1).await;
    fleet
        .session(1, "postgres")
        .await
        .batch_execute("CREATE ROLE guest; GRANT guest TO clerk")
        .await
        .unwrap();
    let lines = format!("{}\nSET LOCAL ROLE guest\nSELECT current_user::text", get(99));
    assert_eq!(fleet.commit(&lines).await, Ok("guest".into()));
}

#[tokio::test]
async fn an_upsert_may_give_a_row_a_key_that_its_transaction_found_absent() {
    let fleet = Fleet::start(1).await;
    fleet.alter("CREATE TABLE users (id int PRIMARY KEY, mail text UNIQUE, boss int REFERENCES users); INSERT INTO users VALUES (1)").await;
    for (id, mail) in [(1, "a"), (2, "b")] {
        let lines = format!(
            "SELECT FROM users WHERE mail = '{mail}'
             INSERT INTO users VALUES ({id}, '{mail}', {id}) ON CONFLICT (id) DO UPDATE SET mail = excluded.mail"
        );
        fleet.commit(&lines).await.unwrap();
    }
}

#[tokio::test]
async fn a_service_waits_for_a_database_that_allows_no_connections() {
    let mut fleet = Fleet::start(1).await;
    fleet.stop_service(1).await;
    let admin = fleet.session(1, "postgres dbname=template1").await;
    let allow = |it| format!("ALTER DATABASE postgres ALLOW_CONNECTIONS {it}");
    admin.batch_execute(&allow(false)).await.unwrap();
    fleet.start_service(1);
    fleet.try_read(1, 0).await.unwrap_err();
    admin.batch_execute(&allow(true)).await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 0);
}

#[tokio::test]
async fn a_statement_that_cannot_be_sent_is_vetoed() {
    let fleet = Fleet::start(1).await;
    assert_vetoed(&fleet, "COPY cells FROM STDIN", "COPY").await;
    assert_vetoed(&fleet, "SELECT '\0'", "null").await;
    let parameters = Vec::from_iter((1..66_000).map(|it| format!("${it}::int"))).join(",");
    let error = fleet.commit(&format!("SELECT ARRAY[{parameters}]")).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed), "{error}");
}
