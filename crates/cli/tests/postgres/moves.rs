//! A service that another has followed never comes back by itself, whichever version or cluster that one had.

use amalgam::{
    Style,
    server::{self, Start},
};
use amalgam_postgres::Database;

use crate::{
    failover::{COPY, FirstVersion, STRANGER, SWAP, bump_both, tamper},
    fleet::{Fleet, bump, eventually, sql, tenure},
};

/// The first bank's database as a program for a version without marks names it.
fn without_words(fleet: &Fleet) -> Database {
    Database::new(&fleet.address(1)).unwrap()
}

/// Gives the first bank's database a table as earlier versions made it, and "db" on this host a log of theirs.
async fn run_an_earlier_version(fleet: &Fleet, host: u32, identity: char, more: &[&str]) {
    let identity = identity.to_string().repeat(32);
    let rows = format!(
        "CREATE TABLE IF NOT EXISTS amalgam_commits (gid text PRIMARY KEY, floor bigint NOT NULL);
         INSERT INTO amalgam_commits VALUES ('amalgam:{identity}:0:7:db@{host}:{host}.0.0', 0)"
    );
    fleet.bypass(1).await.batch_execute(&rows).await.unwrap();
    let origin = "SELECT system_identifier || '/postgres' FROM pg_control_system()";
    let header = format!("postgres {identity} {}", fleet.peek(1, origin).await[0]);
    let records = Vec::from_iter([&*header].iter().chain(more).map(|it| it.to_string()));
    let start = move |Start { log, .. }| {
        records.iter().for_each(|it| _ = log.write(None, it.clone()));
        async move { log.force().await.map(|()| FirstVersion(log)) }
    };
    let run = tokio::spawn(server::serve(fleet.cluster.socket(host), "db", Style::TwoPhase, start));
    fleet.wait_for_servers(host, 2).await;
    run.abort();
    fleet.wait_for_servers(host, 1).await;
}

/// Under an earlier version the database passes from host 0 to host 3, which commits there and leaves no mark. The
/// disk from before the move is kept as the copy.
async fn move_without_a_mark(successors_records: &[&str]) -> Fleet {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    fleet.bypass(1).await.batch_execute("DROP TABLE amalgam_commits").await.unwrap();
    run_an_earlier_version(&fleet, 0, 'a', &[]).await;
    tamper(&fleet, COPY).await;
    run_an_earlier_version(&fleet, 3, 'b', successors_records).await;
    fleet.bypass(1).await.batch_execute(&bump(0)).await.unwrap();
    fleet
}

async fn refusal_before_any_read(fleet: &Fleet, host: u32, database: Database) -> String {
    let read = async {
        fleet.wait_for_servers(host, 2).await;
        fleet.read(host, 0).await
    };
    let why = tokio::select! {
        why = fleet.refusal(host, database) => why,
        read = read => panic!("it answered {read}"),
    };
    fleet.wait_for_servers(host, 1).await;
    why
}

#[tokio::test]
async fn a_service_that_an_earlier_version_followed_does_not_serve_a_restored_database() {
    let fleet = move_without_a_mark(&[]).await;
    tamper(&fleet, SWAP).await;
    for _ in 0..2 {
        let why = refusal_before_any_read(&fleet, 0, without_words(&fleet)).await;
        assert!(why.contains("amalgam retire") && why.contains("adopted_by(\"db@0\")"), "{why}");
    }
}

#[tokio::test]
async fn an_earlier_version_cannot_commit_in_a_database_that_this_one_has_served() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    tamper(&fleet, COPY).await;
    let commit = format!("{}; {}", STRANGER.replace("0-0", "0"), bump(0));
    let error = fleet.bypass(1).await.batch_execute(&commit).await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().constraint(), Some("needs_a_later_amalgam"));
    tamper(&fleet, SWAP).await;
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 0);
}

/// The former service's program names its own host, so only the mark keeps it out.
#[tokio::test]
async fn an_upgraded_successor_marks_its_predecessors_log_before_it_serves() {
    let fleet = move_without_a_mark(&[]).await;
    for database in [fleet.database(1).adopted_by("db@3"), without_words(&fleet)] {
        let successor = fleet.serve_at(3, database);
        fleet.wait_for_servers(3, 2).await;
        assert_eq!(fleet.read(3, 0).await, 1);
        successor.abort();
        fleet.wait_for_servers(3, 1).await;
    }
    tamper(&fleet, SWAP).await;
    let why = refusal_before_any_read(&fleet, 0, fleet.database(1).adopted_by("db@0")).await;
    assert!(why.contains("a service on host 3"), "{why}");
    let _former = fleet.serve_at(0, fleet.database(1).taken_over_from(tenure(&why)));
    fleet.wait_for_servers(0, 2).await;
}

/// Its log says that it has dealt with the former service, whose name is in use again.
#[tokio::test]
async fn a_successor_that_left_a_mark_under_the_last_version_needs_no_word() {
    let told = format!("told {}", 0xaaaa_aaaa_aaaa_aaaa_u64);
    let fleet = move_without_a_mark(&[&told]).await;
    let start = |Start { log, .. }| std::future::ready(Ok(FirstVersion(log)));
    tokio::spawn(server::serve(fleet.cluster.socket(0), "db", Style::TwoPhase, start));
    fleet.wait_for_servers(0, 2).await;
    tokio::select! {
        why = fleet.refusal(3, without_words(&fleet)) => panic!("{why}"),
        () = fleet.wait_for_servers(3, 2) => assert_eq!(fleet.read(3, 0).await, 1),
    }
}

#[tokio::test]
async fn a_move_to_another_cluster_waits_until_the_former_service_has_released_the_database() {
    // One after the other, since a start blocks this thread, and the other's `connect` would time out meanwhile.
    let (mut old, new) = (Fleet::start(2).await, Fleet::start(2).await);
    bump_both(&old).await;
    old.settle().await;
    old.stop_service(1).await;
    tamper(&old, COPY).await;
    let why = refusal_before_any_read(&new, 3, old.database(1)).await;
    let vouched = old.database(1).taken_over_from(tenure(&why));
    let why = refusal_before_any_read(&new, 3, vouched.clone()).await;
    assert!(why.contains("amalgam_postgres::release"), "{why}");

    for _ in 0..2 {
        amalgam_postgres::release(old.cluster.socket(1), "db", old.database(1)).await.unwrap();
        old.wait_for_servers(1, 1).await;
    }
    let successor = new.serve_at(3, vouched);
    new.wait_for_servers(3, 2).await;
    new.hosts[0].transact(|txn| async move { sql(&txn, 3, &bump(0)).await }).await.unwrap();
    assert_eq!(new.read(3, 0).await, 2);
    eventually(async || old.prepared(1).await.is_empty()).await;
    successor.abort();
    tamper(&old, SWAP).await;
    let why = refusal_before_any_read(&old, 1, old.database(1)).await;
    assert!(why.contains("released its database"), "{why}");
}
