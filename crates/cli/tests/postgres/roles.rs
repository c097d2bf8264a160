//! Whatever role a handler takes, and whatever other roles do, the service finishes what it has prepared.

use amalgam_postgres::Database;
use tokio::time::timeout;

use crate::fleet::{Fleet, PATIENCE, bump, eventually, get, index, sql};

const TENANT: &str = "CREATE ROLE tenant; GRANT ALL ON cells TO tenant; GRANT tenant TO clerk";

/// The usual way to use row-level security.
#[tokio::test]
async fn a_commit_under_a_local_role_is_applied() {
    let mut fleet = Fleet::start(2).await;
    fleet.session(1, "postgres").await.batch_execute(TENANT).await.unwrap();
    let as_tenant = format!("SET LOCAL ROLE tenant\n{}", bump(0));
    for (commits, restarts) in [(1, false), (2, true)] {
        let (late, commit) = fleet.leave_in_doubt(&as_tenant).await;
        if restarts {
            fleet.stop_service(1).await;
            fleet.start_service(1);
        }
        late.deliver();
        commit.await.unwrap().unwrap();
        assert_eq!(fleet.try_read(1, 0).await, Ok(commits.to_string()));
    }
    fleet.settle().await;
}

/// Anybody who may connect can read the service's name, or make up another's.
#[tokio::test]
async fn a_stranger_who_prepares_under_our_name_stops_nothing() {
    let mut fleet = Fleet::start(2).await;
    fleet.session(1, "postgres").await.batch_execute("CREATE ROLE guest LOGIN").await.unwrap();
    let guest = fleet.session(1, "guest").await;
    let look = "SELECT application_name FROM pg_stat_activity WHERE application_name LIKE 'amal%'";
    let ours: String = guest.query(look, &[]).await.unwrap()[0].get(0);
    for name in [ours, format!("amalgam:{}:1", "f".repeat(32))] {
        let forge = format!("SET application_name = '{name}'; BEGIN; PREPARE TRANSACTION '{name}'");
        guest.batch_execute(&forge).await.unwrap();
    }
    fleet.stop_service(1).await;
    fleet.start_service(1);
    assert_eq!(fleet.try_read(1, 0).await, Ok("0".into()));
}

/// Earlier versions prepared in the handler's role.
#[tokio::test]
async fn what_was_left_prepared_in_another_role_of_ours_is_finished() {
    let fleet = Fleet::start(2).await;
    fleet.session(1, "postgres").await.batch_execute(TENANT).await.unwrap();
    let name = sql(&*fleet.begin().await, 1, "SHOW application_name").await.unwrap();
    let left = format!("BEGIN; SET LOCAL ROLE tenant; {}; PREPARE TRANSACTION '{name}:x'", bump(0));
    fleet.bypass(1).await.batch_execute(&left).await.unwrap();
    eventually(async || fleet.prepared(1).await.is_empty()).await;
    assert_eq!(fleet.read(1, 0).await, 0);
}

#[tokio::test]
async fn handlers_have_the_default_role_of_the_login_role() {
    let mut fleet = Fleet::start(2).await;
    let role = "CREATE ROLE web LOGIN IN ROLE clerk; ALTER ROLE web SET role = clerk";
    fleet.session(1, "postgres").await.batch_execute(role).await.unwrap();
    fleet.stop_service(1).await;
    let address = fleet.databases.address(index(1)) + " user=web dbname=postgres";
    let _service = fleet.serve(1, Database::new(&address).unwrap());
    assert_eq!(fleet.try_read(1, 0).await, Ok("0".into()));
    for count in ["1", "2"] {
        let txn = fleet.begin().await;
        assert_eq!(sql(&txn, 1, "SELECT current_user::text").await.unwrap(), "clerk");
        assert_eq!(sql(&txn, 1, &format!("{}\n{}", bump(0), get(0))).await.unwrap(), count);
        txn.commit().await.unwrap();
    }
    fleet.settle().await;
}

/// The log still has the first commit, whose row has gone because the second stands for it.
#[tokio::test]
async fn a_stranger_who_prepares_under_the_name_of_an_old_commit_stops_nothing() {
    let mut fleet = Fleet::with_settings(2, Default::default()).await;
    fleet.session(1, "postgres").await.batch_execute("CREATE ROLE guest LOGIN").await.unwrap();
    let mut names = Vec::new();
    for _ in 0..2 {
        let (late, commit) = fleet.leave_in_doubt(&format!("unlocked {}", bump(0))).await;
        names.extend(fleet.prepared(1).await);
        late.deliver();
        commit.await.unwrap().unwrap();
        fleet.settle().await;
    }
    let rows = "SELECT gid FROM amalgam_commits WHERE gid NOT LIKE 'gone:loader %'";
    eventually(async || fleet.peek(1, rows).await == names[1..]).await;
    for name in names {
        let forge = format!("BEGIN; PREPARE TRANSACTION '{name}'");
        fleet.session(1, "guest").await.batch_execute(&forge).await.unwrap();
    }
    fleet.stop_service(1).await;
    fleet.start_service(1);
    assert_eq!(fleet.try_read(1, 0).await, Ok("2".into()));
}

/// Its owner could forge the history, and have a trigger run with the service's rights.
#[tokio::test]
async fn a_table_of_commits_that_a_stranger_has_made_is_refused() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    let admin = fleet.session(1, "postgres").await;
    let forge =
        "DROP TABLE amalgam_commits; CREATE ROLE guest; GRANT ALL ON SCHEMA public TO guest;
                 SET LOCAL ROLE guest; CREATE TABLE amalgam_commits (gid text PRIMARY KEY, floor bigint);
                 GRANT ALL ON amalgam_commits TO PUBLIC";
    admin.batch_execute(forge).await.unwrap();
    let error = timeout(PATIENCE, fleet.serve(1, fleet.database(1))).await.expect("it was used");
    let error = error.unwrap().to_string();
    assert!(error.contains("belongs to guest"), "{error}");

    admin.batch_execute("ALTER TABLE amalgam_commits OWNER TO postgres").await.unwrap();
    admin.batch_execute(crate::dumps::LOAD_IS_OVER).await.unwrap();
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 0);
}

/// All these transactions have one connection.
#[tokio::test]
async fn a_role_that_an_earlier_transaction_set_for_the_session_does_not_prepare() {
    let fleet = Fleet::start(1).await;
    let tenant = "CREATE ROLE tenant; GRANT ALL ON cells TO tenant; GRANT tenant TO clerk";
    fleet.session(1, "postgres").await.batch_execute(tenant).await.unwrap();
    for lines in [&*bump(0), "SET ROLE tenant", &bump(0), &bump(0)] {
        let txn = fleet.begin().await;
        sql(&txn, 1, lines).await.unwrap();
        txn.commit().await.unwrap();
        assert_eq!(fleet.commit("SHOW role").await.unwrap(), "none", "after {lines}");
    }
    assert_eq!(fleet.read(1, 0).await, 3);
}
