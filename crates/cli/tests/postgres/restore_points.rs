//! A backup names the point in each database's own log that goes with its cut.

use std::{process::Command, time::Duration};

use amalgam::{Caller, Host};
use amalgam_lab::cluster::{Hosts, LocalCluster, Spec};
use serde_json::Value;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    failover::{COPY, SWAP, tamper},
    fleet::{BINARY, Fleet, LIMIT, bump, eventually, get, obey, signal, sql, stop_asleep, tea},
};

const GRANT: &str = "GRANT EXECUTE ON FUNCTION pg_create_restore_point TO clerk";

/// Whether it succeeded, and its JSON.
fn amalgam(fleet: &Fleet, line: &str) -> impl Future<Output = (bool, Value)> + use<> {
    let mut command = Command::new(BINARY);
    command.current_dir(fleet.cluster.directory()).args(line.split(' ')).arg("--json");
    let running = spawn_blocking(move || command.output().unwrap());
    async {
        let output = running.await.unwrap();
        let json = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        (output.status.success(), json)
    }
}

/// Adds one to a cell of the first database, and one to the inventory.
async fn order(host: &Host) {
    let work = |txn: Caller| async move { sql(&txn, 1, &bump(0)).await.and(tea(&txn).await) };
    host.transact(work).await.unwrap();
}

#[tokio::test]
async fn a_database_that_is_recovered_to_its_restore_point_agrees_with_the_restored_cluster() {
    let mut fleet = Fleet::start(2).await;
    tamper(&fleet, COPY).await;
    for bank in [1, 2] {
        fleet.session(bank, "postgres").await.batch_execute(GRANT).await.unwrap();
    }
    order(&fleet.hosts[0]).await;
    assert!(amalgam(&fleet, "backup --dir . --to vault").await.0);

    // The backend that makes the next point is slow, while transactions go on after the cut.
    let maker = "SELECT pid::text FROM pg_stat_activity
                 WHERE query LIKE '%create_restore_point%' AND pid <> pg_backend_pid()";
    let maker = fleet.peek(1, maker).await.remove(0);
    order(&fleet.hosts[0]).await;
    let later = fleet.begin().await;
    sql(&later, 1, &bump(0)).await.and(tea(&later).await).unwrap();
    stop_asleep(&fleet.session(1, "postgres").await, &maker).await;
    let backup = amalgam(&fleet, "backup --dir . --to vault");
    eventually(async || fleet.cluster.status(1).unwrap().counters["cuts"] > 1).await;
    later.commit().await.unwrap();
    sleep(Duration::from_millis(100)).await;
    signal("-CONT", &maker);
    let (succeeded, taken) = backup.await;
    assert!(succeeded, "{taken}");
    order(&fleet.hosts[0]).await;
    assert_eq!(fleet.read(1, 0).await, 4);
    fleet.stop_service(1).await;

    let (_, restored) = amalgam(&fleet, "restore vault --dir new").await;
    let point = restored["restore_points"][0]["name"].as_str().unwrap();
    let recover = format!(
        "{SWAP} && cp -p $0/PG_VERSION $0/recovery.signal && echo \"recovery_target_action = promote
         restore_command = 'cp $0.other/pg_wal/%f %p'
         recovery_target_name = '{point}'\" >> $0/postgresql.auto.conf"
    );
    tamper(&fleet, &recover).await;
    let spec = Spec::new(BINARY, fleet.cluster.directory().join("new"), 0);
    let spec = Spec { hosts: Hosts::Existing(vec![0, 1, 2, 3]), ..spec };
    let new = LocalCluster::start(spec.service("inventory", ["freight", "inventory"])).unwrap();
    let service = amalgam_postgres::serve(new.socket(1), "db", fleet.database(1), obey);
    let host = Host::connect(new.socket(0)).await.unwrap().with_patience(LIMIT);
    let read = |mut txn: Caller| async move {
        Ok((sql(&txn, 1, &get(0)).await?, txn.call(3, "inventory", "count tea").await?))
    };
    tokio::select! {
        refusal = service => panic!("{refusal:?}"),
        books = host.transact(read) => assert_eq!(books, Ok(("2".into(), "2".into()))),
    }
}

#[tokio::test]
async fn a_restore_point_is_on_disk_when_the_backup_ends() {
    let fleet = Fleet::start(2).await;
    for bank in [1, 2] {
        fleet.session(bank, "postgres").await.batch_execute(GRANT).await.unwrap();
    }
    for _ in 0..5 {
        let before = fleet.peek(1, "SELECT pg_current_wal_insert_lsn()::text").await.remove(0);
        assert!(amalgam(&fleet, "backup --dir . --to vault").await.0);
        let is_flushed = format!("SELECT (pg_current_wal_flush_lsn() > '{before}')::text");
        assert_eq!(fleet.peek(1, &is_flushed).await, ["true"]);
    }
}

#[tokio::test]
async fn a_restore_drill_cannot_take_over_the_live_database() {
    let fleet = Fleet::start(2).await;
    for bank in [1, 2] {
        fleet.session(bank, "postgres").await.batch_execute(GRANT).await.unwrap();
    }
    order(&fleet.hosts[0]).await;
    assert!(amalgam(&fleet, "backup --dir . --to vault").await.0);
    assert_a_drill_is_refused(&fleet).await;
    order(&fleet.hosts[0]).await;
    assert_eq!(fleet.read(1, 0).await, 2);
}

#[tokio::test]
async fn a_restore_drill_cannot_take_over_the_database_of_a_service_that_is_down() {
    let mut fleet = Fleet::start(2).await;
    order(&fleet.hosts[0]).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    amalgam(&fleet, "backup --dir . --to vault").await;
    assert_a_drill_is_refused(&fleet).await;
}

#[tokio::test]
async fn a_restore_drill_cannot_take_over_a_database_that_was_promoted_since_the_cut() {
    let mut fleet = Fleet::start(2).await;
    order(&fleet.hosts[0]).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    amalgam(&fleet, "backup --dir . --to vault").await;
    tamper(&fleet, "cp -p $0/PG_VERSION $0/standby.signal").await;
    fleet.session(1, "postgres").await.batch_execute("SELECT pg_promote()").await.unwrap();
    assert_a_drill_is_refused(&fleet).await;
}

async fn assert_a_drill_is_refused(fleet: &Fleet) {
    amalgam(fleet, "restore vault --dir new").await;
    let spec = Spec::new(BINARY, fleet.cluster.directory().join("new"), 0);
    let new =
        LocalCluster::start(Spec { hosts: Hosts::Existing(vec![0, 1, 2, 3]), ..spec }).unwrap();
    let host = Host::connect(new.socket(1)).await.unwrap().with_patience(LIMIT);
    // Each try might make its log longer.
    for _ in 0..4 {
        tokio::select! {
            Err(why) = amalgam_postgres::serve(new.socket(1), "db", fleet.database(1), obey) => {
                assert!(why.to_string().contains("restored from a backup"), "{why}");
            }
            done = host.transact(|txn| async move { sql(&txn, 1, &bump(0)).await }) => {
                panic!("the drill has used the live database: {done:?}");
            }
        }
        eventually(async || host.status().await.unwrap().servers.is_empty()).await;
    }
}

#[tokio::test]
async fn a_backup_fails_and_says_why_when_a_database_gets_no_restore_point() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(2).await;
    let (succeeded, taken) = amalgam(&fleet, "backup --dir . --to vault").await;
    let failure = |at: usize| taken["restore_points"][at]["failure"].as_str().unwrap();
    assert!(!succeeded && failure(0).contains("permission denied"), "{taken}");
    assert!(failure(1).contains("was down"), "{taken}");

    let mut copy = Command::new(BINARY);
    copy.args("restore vault --dir . --service db --host 1 --as old".split(' '));
    let said = copy.current_dir(fleet.cluster.directory()).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("keeps its data outside the log"));
}

#[tokio::test]
async fn a_database_that_lacks_a_commit_gets_no_whole_cut() {
    let fleet = Fleet::start(2).await;
    fleet.session(1, "postgres").await.batch_execute(GRANT).await.unwrap();
    order(&fleet.hosts[0]).await;
    fleet.settle().await;
    fleet.alter("DELETE FROM amalgam_commits WHERE gid LIKE 'amalgam:%'").await;
    let (succeeded, taken) = amalgam(&fleet, "backup --dir . --to vault").await;
    assert!(!succeeded && taken["restore_points"][0]["failure"].is_string(), "{taken}");
}
