//! A database that has commits which its service's log has lost is refused.

use std::time::Instant;

use amalgam::Reason;
use amalgam_lab::faults::Fault;

use crate::{
    failover::{COPY, SWAP, bump_both, tamper},
    fleet::{Fleet, bump, eventually, get, sql},
};

async fn assert_is_refused(fleet: &Fleet) {
    // Each try makes its log longer.
    for _ in 0..4 {
        let why = tokio::select! {
            why = fleet.refusal(1, fleet.database(1)) => why,
            read = fleet.read(1, 0) => panic!("it answered {read}, which the restored cluster never committed"),
        };
        assert!(why.contains("ahead of this service's log"), "{why}");
        fleet.wait_for_servers(1, 1).await;
    }
}

/// The inventory is restored with the cluster, and so would lack its half of the last commit.
#[tokio::test]
async fn a_database_that_is_ahead_of_a_restored_cluster_is_refused_until_it_is_restored_too() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    tamper(&fleet, COPY).await;
    let hosts = Vec::from_iter(fleet.cluster.hosts());
    let down = fleet.cluster.apply(Fault::Kill, &hosts).unwrap();
    let backup = fleet.cluster.snapshot(&hosts, Instant::now()).unwrap();
    fleet.cluster.heal(down).unwrap();
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    fleet.cluster.heal(fleet.cluster.apply(Fault::Revert(backup), &hosts).unwrap()).unwrap();
    assert_is_refused(&fleet).await;
    tamper(&fleet, SWAP).await;
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 1);

    // The disk that is ahead comes back under the running service.
    tamper(&fleet, SWAP).await;
    let error = sql(&*fleet.begin().await, 1, &get(0)).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure), "{error}");

    // The operator keeps it as it is.
    fleet.retire(1).await;
    let _service = fleet.serve(1, fleet.take_over(1).await);
    assert_eq!(fleet.read(1, 0).await, 2);
}

/// The log has its vote and no outcome, so the cluster aborts what the database has committed.
#[tokio::test]
async fn a_commit_that_the_log_takes_for_aborted_is_not_served() {
    let mut fleet = Fleet::start(2).await;
    let (late, commit) = fleet.leave_in_doubt(&bump(0)).await;
    fleet.stop_service(1).await;
    let gid = fleet.prepared(1).await.remove(0);
    fleet.bypass(1).await.batch_execute(&format!("COMMIT PREPARED '{gid}'")).await.unwrap();
    fleet.start_service(1);
    fleet.wait_for_servers(1, 2).await;
    let reader = fleet.begin().await;
    let read = get(0);
    let (read, ()) = tokio::join!(sql(&reader, 1, &read), async { drop(late) });
    commit.await.unwrap().unwrap_err();
    assert!(read.is_err(), "{read:?}");
    fleet.stop_service(1).await;
    assert_is_refused(&fleet).await;
}

/// The log had let the first commit go, since the one that is given up stood for it.
#[tokio::test]
async fn a_database_whose_last_commits_were_given_up_is_not_taken_to_be_ahead() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    tamper(&fleet, COPY).await;
    fleet.read(1, 0).await;
    let last = bump_both(&fleet).await;
    fleet.settle().await;
    eventually(async || {
        fleet
            .peek(1, "SELECT gid FROM amalgam_commits WHERE gid NOT LIKE 'gone:loader %'")
            .await
            .len()
            == 1
    })
    .await;
    // An aborted vote brings a checkpoint.
    let (late, commit) = fleet.leave_in_doubt(&bump(1)).await;
    drop(late);
    commit.await.unwrap().unwrap_err();
    fleet.settle().await;
    fleet.stop_service(1).await;
    tamper(&fleet, SWAP).await;
    for database in [fleet.database(1).restored_without(last), fleet.database(1)] {
        let mut service = fleet.serve(1, database);
        tokio::select! {
            why = &mut service => panic!("{why:?}"),
            read = fleet.read(1, 0) => assert_eq!(read, 1),
        }
        service.abort();
        fleet.wait_for_servers(1, 1).await;
    }
}
