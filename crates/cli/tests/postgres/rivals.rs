//! A database has one service at a time.

use std::{process::Command, time::Duration};

use amalgam::{Effect, TxnId};
use amalgam_daemon::Settings;
use amalgam_lab::faults::Fault;
use tokio::time::{sleep, timeout};

use crate::fleet::{BANKS, BINARY, Fleet, LIMIT, bump, eventually, sql};

/// Starts a service of the first bank on another host, and returns why that ended.
async fn refusal(fleet: &Fleet, host: u32) -> String {
    fleet.refusal(host, fleet.database(1)).await
}

/// It would not wait for the first one's commits, nor see its waits.
#[tokio::test]
async fn a_second_service_is_refused_and_does_not_disturb_the_first() {
    let fleet = Fleet::start(2).await;
    let work = async {
        loop {
            let txn = fleet.begin().await;
            sql(&txn, 1, &bump(0)).await.unwrap();
            txn.commit().await.unwrap();
        }
    };
    let why = tokio::select! { why = refusal(&fleet, 3) => why, never = work => never };
    assert!(why.contains("another service is using this database"), "{why}");
}

#[tokio::test]
async fn a_service_whose_database_was_taken_while_it_had_no_connection_waits() {
    let fleet = Fleet::start(2).await;
    let rival = fleet.bypass(1).await;
    let name = format!("SET application_name = 'amalgam:{}:1'", "f".repeat(32));
    rival.batch_execute(&name).await.unwrap();
    let end = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
               WHERE usename = 'clerk' AND pid <> pg_backend_pid()";
    rival.batch_execute(end).await.unwrap();
    let error = sql(&*fleet.begin().await, 1, &bump(0)).await.unwrap_err();
    assert!(error.to_string().contains("another service"), "{error}");
    drop(rival);
    assert_eq!(fleet.read(1, 0).await, 0);
}

/// The first bank's host dies before it has finished a commit, and is removed. The database outlives it.
async fn strand_a_commit(fleet: &mut Fleet) -> TxnId {
    let txn = fleet.begin().await;
    for bank in BANKS {
        sql(&txn, bank, &bump(0)).await.unwrap();
    }
    let (id, end) = (txn.id(), fleet.wire(1).hold("End"));
    txn.commit().await.unwrap();
    let end = end.await;
    fleet.stop_service(1).await;
    let _for_good = (fleet.cluster.apply(Fault::Kill, &[1]).unwrap(), drop(end));
    amalgam(fleet, REMOVE);
    id
}

const REMOVE: &str = "fleet remove 1 --dead --yes --timeout 90";

/// Runs a command on the cluster's directory, and returns what it printed.
fn amalgam(fleet: &Fleet, line: &str) -> String {
    let mut command = Command::new(BINARY);
    let output = command.args(line.split(' ')).arg("--dir").arg(fleet.cluster.directory()).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn a_service_that_moves_off_a_removed_host_does_not_pass_over_its_commits() {
    let mut fleet = Fleet::with_hosts(5, 2, Default::default()).await;
    let id = strand_a_commit(&mut fleet).await;
    let (why, gid) = (refusal(&fleet, 4).await, fleet.prepared(1).await.remove(0));
    assert!(why.contains(&gid) && gid.ends_with(&format!(":{id}")), "{why}");

    // The operator does as the refusal says.
    eventually(async || fleet.hosts[0].outcome(id).await == Ok(Effect::TookEffect)).await;
    fleet.bypass(1).await.batch_execute(&format!("COMMIT PREPARED '{gid}'")).await.unwrap();
    fleet.serve_at(4, fleet.take_over(4).await);
    eventually(async || fleet.hosts[4].status().await.unwrap().servers.len() == 2).await;
    assert_eq!(fleet.read(4, 0).await, 1);
}

#[tokio::test]
async fn a_removed_hosts_commit_is_remembered_while_it_is_prepared() {
    let settings = Settings { outcome_retention_s: Some(1), ..Settings::default() };
    let mut fleet = Fleet::with_hosts(5, 2, settings).await;
    let id = strand_a_commit(&mut fleet).await;
    let is_told = |it| matches!(it, Effect::Forgotten | Effect::NoEffect);
    let changed = eventually(async || fleet.hosts[0].outcome(id).await.is_ok_and(is_told));
    if timeout(LIMIT / 2, changed).await.is_ok() && !fleet.prepared(1).await.is_empty() {
        panic!("it is still prepared, and {:?}", fleet.hosts[0].outcome(id).await);
    }
}

/// The birth host forgot it while the service's host was up, and the service was not.
#[tokio::test]
async fn so_is_one_that_only_the_removed_hosts_log_knows_until_the_operator_has_settled() {
    let settings = Settings { outcome_retention_s: Some(1), ..Settings::default() };
    let mut fleet = Fleet::with_hosts(5, 2, settings).await;
    let txn = fleet.begin().await;
    sql(&txn, 1, &bump(0)).await.unwrap();
    let (id, end) = (txn.id(), fleet.wire(1).hold("End"));
    txn.commit().await.unwrap();
    let end = end.await;
    fleet.stop_service(1).await;
    drop(end);
    eventually(async || fleet.hosts[0].outcome(id).await == Ok(Effect::Forgotten)).await;
    let _for_good = fleet.cluster.apply(Fault::Kill, &[1]).unwrap();
    assert!(amalgam(&fleet, REMOVE).contains("amalgam fleet settle 1"));

    let has_its_log = || amalgam(&fleet, "fleet show --wait --json").contains(r#""ward": 1,"#);
    sleep(Duration::from_secs(4)).await;
    let dump = amalgam(&fleet, &format!("log dump --host 2 --group 1 --txn {id}"));
    assert!(dump.contains(r#"fate="committed""#), "{dump}");
    assert!(has_its_log());
    let shown = amalgam(&fleet, "fleet show --wait");
    assert!(shown.contains("`amalgam fleet settle 1`") && !shown.contains("is well"), "{shown}");
    let status = || {
        Command::new(BINARY)
            .args(["status", "--json", "--dir"])
            .arg(fleet.cluster.directory())
            .output()
    };
    let alerts = || {
        String::from_utf8(status().unwrap().stdout)
            .unwrap()
            .contains(r#""knows_unsettled_host": true"#)
    };
    assert!(alerts());
    amalgam(&fleet, "fleet settle 1");
    eventually(async || !has_its_log() && !alerts()).await;
}

#[tokio::test]
async fn a_retired_name_can_be_used_again() {
    let mut fleet = Fleet::start(2).await;
    fleet.retire(1).await;
    let _service = fleet.serve(1, fleet.take_over(1).await);
    eventually(async || fleet.hosts[1].status().await.unwrap().servers.len() == 2).await;
    assert_eq!(fleet.read(1, 0).await, 0);
}
