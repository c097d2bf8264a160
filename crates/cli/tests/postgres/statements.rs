//! What commits, what is seen, and what an owner is told.

use std::time::Duration;

use amalgam::{Error, Reason};
use amalgam_lab::postgres::{Instances, Setup};
use amalgam_postgres::{Database, Door, Sql, serve_with};
use tokio::time::timeout;

use crate::fleet::{BANKS, Fleet, bump, eventually, get, obey, sql};

#[tokio::test]
async fn two_databases_and_a_store_commit_or_abort_together() {
    let fleet = Fleet::start(2).await;
    for commits in [false, true, false] {
        let txn = fleet.begin().await;
        for bank in BANKS {
            sql(&txn, bank, &bump(0)).await.unwrap();
        }
        txn.call(3, "inventory", "add tea 1").await.unwrap();
        if commits {
            txn.commit().await.unwrap();
        }
    }
    assert_eq!([fleet.read(1, 0).await, fleet.read(2, 0).await], [1, 1]);
    assert_eq!(fleet.begin().await.call(3, "inventory", "count tea").await.unwrap(), "1");
    fleet.settle().await;
}

#[tokio::test]
async fn only_what_wrote_is_prepared_whatever_its_statements_look_like() {
    let fleet = Fleet::start(2).await;
    let function = format!("CREATE FUNCTION sly() RETURNS void AS '{}' LANGUAGE sql", bump(0));
    fleet.bypass(1).await.batch_execute(&function).await.unwrap();
    for (statement, writes) in [(get(0), false), (bump(99), false), ("SELECT sly()".into(), true)] {
        let txn = fleet.begin().await;
        sql(&txn, 1, &statement).await.unwrap();
        let ballot = fleet.wire(1).hold("Ballot");
        let look = async {
            let ballot = ballot.await;
            assert_eq!(fleet.prepared(1).await.len(), usize::from(writes), "{statement}");
            ballot.deliver();
        };
        tokio::join!(txn.commit(), look).0.unwrap();
    }
    assert_eq!(fleet.read(1, 0).await, 1);
}

#[tokio::test]
async fn a_read_waits_for_what_may_have_been_acknowledged() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    sql(&txn, 1, "INSERT INTO cells VALUES (10, 7)").await.unwrap();
    sql(&txn, 2, &bump(0)).await.unwrap();
    let (early, late) = (fleet.wire(1).hold("Ballot"), fleet.wire(2).hold("Ballot"));
    let commit = tokio::spawn(txn.commit());
    early.await.deliver();
    let late = late.await;

    let mut read = Box::pin(fleet.read(1, 10));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err());
    assert!(fleet.peek(1, &get(10)).await.is_empty(), "other sessions do not wait");
    late.deliver();
    assert_eq!(read.await, 7);
    commit.await.unwrap().unwrap();
}

#[tokio::test]
async fn no_handler_commits_half_a_call() {
    let fleet = Fleet::start(1).await;
    for (then, reason) in [
        ("reject", Reason::Vetoed),
        ("/* all done */ commit", Reason::Vetoed),
        ("UPDATE cells SET n = -1", Reason::Vetoed),
        ("ignoring SELECT 1 / 0", Reason::Vetoed),
        ("dropping SELECT pg_sleep(1000)", Reason::Vetoed),
        ("SET LOCAL statement_timeout = 1\nSELECT pg_sleep(1000)", Reason::Timeout),
        ("SELECT pg_terminate_backend(pg_backend_pid())", Reason::Failure),
    ] {
        let txn = fleet.begin().await;
        let error = sql(&txn, 1, &format!("{}\n{then}", bump(0))).await.unwrap_err();
        assert_eq!(error.reason(), Some(reason), "{then}: {error}");
        txn.commit().await.unwrap_err();
    }

    let txn = fleet.begin().await;
    let rejected = sql(&txn, 1, &format!("{}\nreject", get(0))).await;
    assert_eq!(rejected, Err(Error::rejected("as you wish")));
    sql(&txn, 1, &bump(0)).await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 1);

    // A read-only vote would send it, whatever became of the transaction.
    let txn = fleet.begin().await;
    sql(&txn, 1, "SELECT pg_notify('news', '')").await.unwrap();
    let error = txn.commit().await.unwrap_err();
    assert!(error.to_string().contains("NOTIFY"), "{error}");
    fleet.settle().await;
}

#[tokio::test]
async fn a_serialization_failure_is_a_conflict_also_at_the_vote() {
    let fleet = Fleet::start(2).await;
    let look = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE\nSELECT sum(n)::text FROM cells";
    for at_the_vote in [false, true] {
        let (winner, loser) = (fleet.begin().await, fleet.begin().await);
        sql(&winner, 1, &format!("{look}\n{}", bump(0))).await.unwrap();
        sql(&loser, 1, look).await.unwrap();
        if at_the_vote {
            sql(&loser, 1, &bump(1)).await.unwrap();
        }
        winner.commit().await.unwrap();
        let error = match at_the_vote {
            true => loser.commit().await.unwrap_err(),
            false => sql(&loser, 1, &bump(0)).await.unwrap_err(),
        };
        assert_eq!(error.reason(), Some(Reason::Conflict), "{error}");
        assert!(error.is_transient());
    }
    assert_eq!([fleet.read(1, 0).await, fleet.read(1, 1).await], [2, 0]);
}

#[tokio::test]
async fn an_unfit_or_strange_database_is_refused_with_advice() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    let shipped = Instances::start(Setup { settings: Vec::new(), ..Setup::new(1) }).unwrap();
    let error = fleet.serve(1, Database::new(&shipped.address(0)).unwrap()).await.unwrap();
    assert!(error.to_string().contains("SET max_prepared_transactions = 100"), "{error}");

    let error = fleet.serve(1, fleet.database(2)).await.unwrap();
    assert!(error.to_string().contains("Database::moved"), "{error}");
    let _service = fleet.serve(1, fleet.database(2).moved());
    fleet.bypass(2).await.batch_execute(&bump(0)).await.unwrap();
    eventually(async || fleet.read(1, 0).await == 1).await;
}

#[tokio::test]
async fn work_that_comes_by_a_token_keeps_the_same_rules() {
    let (fleet, door) = (Fleet::start(2).await, Door::new());
    let (socket, database, behind) = (fleet.cluster.socket(0), fleet.database(1), door.clone());
    tokio::spawn(async move { serve_with(&behind, socket, "web", database, obey).await });
    eventually(async || door.is_open()).await;
    for (lines, commits) in [(bump(0), true), (format!("{}\nreject", bump(0)), false)] {
        let txn = fleet.begin().await;
        _ = door.join(&txn, |visit| obey(Sql::from(visit), lines.into())).await;
        assert_eq!(txn.commit().await.is_ok(), commits);
    }
    eventually(async || fleet.prepared(1).await.is_empty()).await;
    assert_eq!(fleet.read(1, 0).await, 1);
}

#[tokio::test]
async fn a_transaction_checkpoint_is_refused() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    sql(&txn, 1, &bump(0)).await.unwrap();
    let error = txn.checkpoint().await.err().unwrap();
    assert!(error.to_string().contains("checkpoint"), "{error}");
    assert_eq!(fleet.read(1, 0).await, 0);
}
