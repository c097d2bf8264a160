//! Whoever dies, and whenever, PostgreSQL ends up with the outcome and nothing prepared.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Effect, Error, Reason, Result, Style, Transaction, Vote,
    server::{self, Server},
};
use amalgam_lab::faults::Fault;
use futures::future::try_join_all;
use tokio::sync::Notify;

use crate::fleet::{BANKS, Fleet, bump, eventually, get, index, sql};

async fn bump_both(fleet: &Fleet) -> Transaction {
    let txn = fleet.begin().await;
    for bank in BANKS {
        sql(&txn, bank, &bump(0)).await.unwrap();
    }
    txn
}

#[tokio::test]
async fn any_may_die_at_any_step() {
    let mut fleet = Fleet::start(2).await;
    let mut commits = 0;
    for step in ["Prepare", "Write", "Ballot", "End"] {
        for victims in ["service", "daemon", "postgres", "service daemon postgres"] {
            let txn = bump_both(&fleet).await;
            let held = fleet.wire(1).hold(step);
            let commit = tokio::spawn(txn.commit());
            let held = held.await;
            if victims.contains("service") {
                fleet.stop_service(1).await;
            }
            let kill = || fleet.cluster.apply(Fault::KillManager, &[1]).unwrap();
            let killed = victims.contains("daemon").then(kill);
            if victims.contains("postgres") {
                fleet.databases.kill(index(1));
            }
            match victims {
                "postgres" => held.deliver(),
                _ => drop(held),
            }
            let committed = match commit.await.unwrap() {
                Ok(()) => true,
                Err(error) => {
                    assert_eq!(error.reason(), Some(Reason::Failure), "{step}, {victims}: {error}");
                    false
                }
            };
            assert_eq!(committed, step == "End" || (victims == "postgres" && step != "Prepare"));
            commits += u64::from(committed);

            killed.into_iter().for_each(|killed| fleet.cluster.heal(killed).unwrap());
            fleet.start_service(1);
            fleet.databases.revive(index(1)).unwrap();
            let cells = [fleet.read(1, 0).await, fleet.read(2, 0).await];
            assert_eq!(cells, [commits; 2], "{step}, {victims}");
            fleet.settle().await;
        }
    }
}

#[tokio::test]
async fn a_successor_leaves_what_is_in_doubt_until_it_is_decided() {
    let mut fleet = Fleet::start(2).await;
    for commits in [false, true] {
        let txn = fleet.begin().await;
        sql(&txn, 1, &bump(0)).await.unwrap();
        sql(&txn, 2, &bump(0)).await.unwrap();
        let (late, commit) = (fleet.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
        let late = late.await;
        let status = async |fleet: &Fleet| fleet.hosts[1].status().await.unwrap();
        eventually(async || !status(&fleet).await.in_doubt.is_empty()).await;
        fleet.stop_service(1).await;
        eventually(async || status(&fleet).await.servers.len() == 1).await;
        fleet.start_service(1);
        eventually(async || status(&fleet).await.servers.len() == 2).await;
        assert_eq!(fleet.prepared(1).await.len(), 1);

        if commits {
            late.deliver()
        } else {
            drop(late)
        }
        assert_eq!(commit.await.unwrap().is_ok(), commits);
        assert_eq!(fleet.read(1, 0).await, u64::from(commits));
        fleet.settle().await;
    }
}

/// As it votes it waits for a sign, and then calls the database on host 1.
struct Straggler(Arc<Notify>);

impl Server for Straggler {
    async fn handle(&self, _: Caller, request: Bytes) -> Result<Bytes> {
        Ok(request)
    }

    async fn vote(&self, txn: Caller) -> Vote {
        self.0.notified().await;
        sql(&txn, 1, &get(0)).await.map_or(Vote::Abort, |_| Vote::ReadOnly)
    }
}

#[tokio::test]
async fn a_successor_ends_what_it_inherited_even_if_that_transaction_has_called_it_since() {
    let (mut fleet, sign) = (Fleet::start(2).await, Arc::new(Notify::new()));
    let (socket, its_sign) = (fleet.cluster.socket(3), sign.clone());
    let start = move |_| std::future::ready(Ok(Straggler(its_sign.clone())));
    tokio::spawn(server::serve(socket, "straggler", Style::TwoPhase, start));
    let status = async |fleet: &Fleet, host: usize| fleet.hosts[host].status().await.unwrap();
    eventually(async || status(&fleet, 3).await.servers.len() == 2).await;

    let mut txn = fleet.begin().await;
    sql(&txn, 1, &bump(0)).await.unwrap();
    txn.call(3, "straggler", "").await.unwrap();
    let commit = tokio::spawn(txn.commit());
    eventually(async || !status(&fleet, 1).await.in_doubt.is_empty()).await;
    fleet.stop_service(1).await;
    eventually(async || status(&fleet, 1).await.servers.len() == 1).await;
    fleet.start_service(1);
    eventually(async || status(&fleet, 1).await.servers.len() == 2).await;
    sign.notify_one();
    assert_eq!(commit.await.unwrap().unwrap_err().reason(), Some(Reason::Vetoed));
    eventually(async || fleet.prepared(1).await.is_empty()).await;
    assert_eq!(fleet.read(1, 0).await, 0);
}

#[tokio::test]
async fn commits_reach_a_database_that_was_away_until_all_had_forgotten() {
    let mut fleet = Fleet::start(5).await;
    let mut txns = Vec::new();
    for cell in 0..5 {
        txns.push(fleet.begin().await);
        for bank in BANKS {
            sql(&txns[cell as usize], bank, &bump(cell)).await.unwrap();
        }
    }
    // The service writes a checkpoint while these are in doubt, which must keep their records.
    let checkpoints =
        async || fleet.hosts[1].status().await.unwrap().counters.remove("checkpoints");
    let (id, before, late) = (txns[4].id(), checkpoints().await, fleet.wire(2).hold("Ballot"));
    let commits = tokio::spawn(try_join_all(txns.into_iter().map(Transaction::commit)));
    let late = late.await;
    eventually(async || fleet.hosts[1].status().await.unwrap().in_doubt.len() == 5).await;
    eventually(async || checkpoints().await > before).await;
    let end = fleet.wire(1).hold("End");
    late.deliver();
    commits.await.unwrap().unwrap();
    let end = end.await;
    fleet.databases.kill(index(1));
    end.deliver();
    let error = sql(&*fleet.begin().await, 1, &get(0)).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure), "calls fail at once meanwhile");
    eventually(async || fleet.hosts[1].outcome(id).await == Ok(Effect::Forgotten)).await;

    fleet.stop_service(1).await;
    fleet.cluster.heal(fleet.cluster.apply(Fault::Wipe, &[1]).unwrap()).unwrap();
    fleet.databases.revive(index(1)).unwrap();
    assert_eq!(fleet.prepared(1).await.len(), 5);
    fleet.start_service(1);
    for cell in 0..5 {
        assert_eq!(fleet.read(1, cell).await, 1);
    }
    fleet.settle().await;
}

#[tokio::test]
async fn a_restart_in_mid_transaction_loses_all_of_it() {
    let fleet = Fleet::start(2).await;
    for goes_on in [false, true] {
        let txn = bump_both(&fleet).await;
        fleet.databases.kill(index(1));
        fleet.databases.revive(index(1)).unwrap();
        if goes_on {
            let error = sql(&txn, 1, &bump(1)).await.unwrap_err();
            assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
        }
        let error = txn.commit().await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
        fleet.settle().await;
    }
    assert_eq!([fleet.read(1, 0).await, fleet.read(1, 1).await, fleet.read(2, 0).await], [0; 3]);
}

#[tokio::test]
async fn a_predecessors_stragglers_are_undone_and_nobody_elses() {
    let mut fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let former = sql(&txn, 1, "SHOW application_name").await.unwrap();
    fleet.stop_service(1).await;
    fleet.start_service(1);
    fleet.read(1, 0).await;

    let (identity, _run) = former.rsplit_once(':').unwrap();
    let others = ["amalgam:0:0:0:db@1:0.1.1".into(), format!("{identity}:999999:0"), "mine".into()];
    let session = fleet.bypass(1).await;
    for (cell, gid) in (0..).zip(others.iter().chain([&format!("{former}:0")])) {
        let prepare = format!("BEGIN; {}; PREPARE TRANSACTION '{gid}'", bump(cell));
        session.batch_execute(&prepare).await.unwrap();
    }
    let paused = format!("SET application_name = '{former}'; BEGIN; {}", bump(4));
    _ = session.batch_execute(&paused).await;

    let txn = fleet.begin().await;
    sql(&txn, 1, &format!("{}\n{}", bump(3), bump(4))).await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!([fleet.read(1, 3).await, fleet.read(1, 4).await], [1, 1]);
    // The identity is random, so the order of the names is too.
    assert_eq!(BTreeSet::from_iter(fleet.prepared(1).await), others.into());
}

/// A service that was set back with its machine finds just this: a transaction that is prepared under its
/// own name, of which it knows nothing, and a log that it cannot force.
#[tokio::test]
async fn what_a_service_does_not_know_is_undone_only_once_its_log_has_been_forced() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let name = sql(&txn, 1, "SHOW application_name").await.unwrap();
    txn.commit().await.unwrap();
    let fault = fleet.cluster.apply(Fault::Kill, &[0, 3]).unwrap();
    let prepare = format!("BEGIN; {}; PREPARE TRANSACTION '{name}:999'", bump(0));
    fleet.bypass(1).await.batch_execute(&prepare).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(fleet.prepared(1).await.len(), 1, "it may have been part of a commit");
    fleet.cluster.heal(fault).unwrap();
    eventually(async || fleet.prepared(1).await.is_empty()).await;
    assert_eq!(fleet.read(1, 0).await, 0);
}

#[tokio::test]
async fn an_abort_that_overtakes_prepare_leaves_nothing() {
    let fleet = Fleet::start(1).await;
    let slow = "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM pg_sleep(1000); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER slow AFTER UPDATE ON cells INITIALLY DEFERRED
                FOR EACH ROW WHEN (NEW.n = 5) EXECUTE FUNCTION slow()";
    fleet.bypass(1).await.batch_execute(slow).await.unwrap();
    let txn = fleet.begin().await;
    sql(&txn, 1, "UPDATE cells SET n = 5").await.unwrap();
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Timeout));
    bump_both(&fleet).await.commit().await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 1);
    fleet.settle().await;
}

#[tokio::test]
async fn prepared_rows_are_freed_while_the_birth_host_stays_dead() {
    // A pause is what a loss of power looks like from outside: no connection closes.
    for death in [Fault::Kill, Fault::Pause] {
        lose_the_birth_host(death).await;
    }
}

async fn lose_the_birth_host(death: Fault) {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let (session, name) = (fleet.bypass(1).await, format!("{death:?}"));
    let is_paused = matches!(death, Fault::Pause);
    let txn = bump_both(&fleet).await;
    let (late, commit) = (fleet.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
    let late = late.await;
    eventually(async || !fleet.hosts[1].status().await.unwrap().in_doubt.is_empty()).await;
    assert_eq!(fleet.prepared(1).await.len(), 1);

    let died = Instant::now();
    let _for_good = fleet.cluster.apply(death, &[0]).unwrap();
    late.deliver();
    session.batch_execute(&bump(0)).await.unwrap();
    println!("{name}: the rows were free after {:?}", died.elapsed());
    assert!(died.elapsed() < Duration::from_secs(5));
    if is_paused {
        // Its owner would hear only at its deadline.
        commit.abort();
    } else {
        assert!(matches!(commit.await.unwrap(), Err(Error::Unknown(_))));
    }
    assert_eq!([fleet.read(1, 0).await, fleet.read(2, 0).await], [1, 0]);
}

/// PostgreSQL's log writer stands still, so whatever no transaction forces stays in memory, and dies with it.
#[tokio::test]
async fn a_commit_survives_the_loss_of_all_that_postgres_has_not_forced() {
    let mut fleet = Fleet::start(2).await;
    fleet.alter("ALTER ROLE clerk SET synchronous_commit = off").await;
    for (commits, has_ended) in (1..).zip([false, true, false]) {
        let writer = "SELECT pid::text FROM pg_stat_activity WHERE backend_type = 'walwriter'";
        let admin = fleet.session(1, "postgres").await;
        let mut rows = Vec::new();
        eventually(async || {
            rows = admin.query(writer, &[]).await.unwrap();
            !rows.is_empty()
        })
        .await;
        crate::fleet::stop_asleep(&admin, rows[0].get(0)).await;
        let txn = bump_both(&fleet).await;
        let end = fleet.wire(1).hold("End");
        txn.commit().await.unwrap();
        let mut end = Some(end.await);
        if let Some(end) = end.take_if(|_| has_ended) {
            end.deliver();
            eventually(async || fleet.prepared(1).await.is_empty()).await;
        }
        fleet.stop_service(1).await;
        fleet.databases.kill(index(1));
        fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[1]).unwrap()).unwrap();
        drop(end);
        fleet.start_service(1);
        fleet.databases.revive(index(1)).unwrap();
        assert_eq!([fleet.read(1, 0).await, fleet.read(2, 0).await], [commits; 2]);
        fleet.settle().await;
    }
}
