//! Once a standby has been promoted, the service goes there, and stays.

use amalgam_lab::faults::Fault;
use amalgam_postgres::tokio_postgres::Client;

use crate::{
    failover::serve_a_pair,
    fleet::{Fleet, bump, eventually, get, sql, stop_asleep},
};

async fn transact(fleet: &Fleet, lines: &str) -> String {
    fleet.hosts[0].transact(|txn| async move { sql(&txn, 3, lines).await }).await.unwrap()
}

async fn texts(client: &Client, query: &str) -> Vec<String> {
    client.query(query, &[]).await.unwrap().iter().map(|row| row.get(0)).collect()
}

#[tokio::test]
async fn a_former_primary_that_starts_again_gets_no_commit_and_stops_none() {
    let fleet = Fleet::start(2).await;
    let (pair, [_, standby], _) = serve_a_pair(&fleet).await;
    pair.kill(0);
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    transact(&fleet, &get(0)).await;
    pair.revive(0).unwrap();
    // The second time, the former primary lacks a commit.
    for count in ["1", "2"] {
        fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[3]).unwrap()).unwrap();
        transact(&fleet, &bump(0)).await;
        assert_eq!(texts(&standby, &format!("{} FOR SHARE", get(0))).await, [count]);
    }
}

#[tokio::test]
async fn a_primary_that_is_silent_does_not_hide_its_successor() {
    let fleet = Fleet::start(2).await;
    let (pair, [_, standby], socket) = serve_a_pair(&fleet).await;
    pair.kill(0);
    _ = std::fs::remove_file(&socket);
    let _silent = tokio::net::UnixListener::bind(&socket).unwrap();
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    assert_eq!(transact(&fleet, &get(0)).await, "0");
}

/// The service has forgotten the first commit, since the second stood for it at the primary.
#[tokio::test]
async fn a_standby_that_has_only_prepared_the_last_commit_is_not_taken_to_be_ahead() {
    let fleet = Fleet::start(2).await;
    let (pair, [primary, standby], _) = serve_a_pair(&fleet).await;
    transact(&fleet, &bump(0)).await;
    fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[3]).unwrap()).unwrap();
    transact(&fleet, &get(0)).await;
    let txn = fleet.begin().await;
    sql(&txn, 3, &bump(0)).await.and(sql(&txn, 2, &bump(0)).await).unwrap();
    let (late, commit) = (fleet.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
    let late = late.await;
    eventually(async || !texts(&primary, "SELECT gid FROM pg_prepared_xacts").await.is_empty())
        .await;
    let gids = texts(&primary, "SELECT gid FROM pg_prepared_xacts").await;
    let end = texts(&primary, "SELECT pg_current_wal_flush_lsn()::text").await.remove(0);
    let has_it = format!("SELECT (pg_last_wal_receive_lsn() >= '{end}')::text");
    eventually(async || texts(&standby, &has_it).await == ["true"]).await;
    stop_asleep(&primary, &texts(&primary, "SELECT pid::text FROM pg_stat_replication").await[0])
        .await;
    late.deliver();
    commit.await.unwrap().unwrap();
    eventually(async || {
        texts(&primary, "SELECT gid FROM amalgam_commits WHERE gid NOT LIKE 'gone:loader %'").await
            == gids
    })
    .await;
    pair.kill(0);
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    assert_eq!(transact(&fleet, &get(0)).await, "2");
}
