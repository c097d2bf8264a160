//! A database that comes back without a commit gets it again if it can, and is otherwise refused.

use std::{path::PathBuf, process::Command, time::Duration};

use amalgam::{
    Bytes, Caller, Error, Reason, Result, Style, TxnId, Vote,
    server::{self, Log, Server, Start},
};
use amalgam_lab::{
    faults::Fault,
    postgres::{Instances, Setup},
};
use amalgam_postgres::{Database, tokio_postgres::Client};
use tempfile::tempdir;
use tokio::time::{sleep, timeout};

use crate::{
    fleet::{
        BANKS, Fleet, LIMIT, bump, connect, eventually, get, index, obey, signal, sql, stop_asleep,
        tenure,
    },
    tripwire::Tripwire,
};

/// The standby is synchronous. It is cut off after PREPARE, and promoted when the primary dies.
async fn fail_over(case: &str) -> Result<String> {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let pair = Instances::start(Setup { standbys: 1, ..Setup::unsynced(1) }).unwrap();
    let (primary, standby) = (connect(&pair.address(0)).await, connect(&pair.address(1)).await);
    for statement in [
        "ALTER SYSTEM SET synchronous_standby_names = standby0",
        "SELECT pg_reload_conf()",
        "CREATE TABLE cells AS SELECT 0 AS id, 0 AS n",
    ] {
        primary.batch_execute(statement).await.unwrap();
    }
    let sender = "SELECT pid::text FROM pg_stat_replication WHERE sync_state = 'sync'";
    eventually(async || !primary.query(sender, &[]).await.unwrap().is_empty()).await;
    let sender: String = primary.query_one(sender, &[]).await.unwrap().get(0);
    let sockets = pair.address(0).split('\'').nth(1).unwrap().to_owned();
    let mut address = format!("host='{sockets},{sockets}' port=1,2 user=postgres");
    if case == "a statement timeout" {
        address += " options='-c statement_timeout=1s'";
    }
    let database = Database::new(&address).unwrap().adopted_by("db@3");
    tokio::spawn(amalgam_postgres::serve(fleet.cluster.socket(3), "db", database, obey));
    eventually(async || fleet.hosts[3].status().await.unwrap().servers.len() == 2).await;

    let txn = fleet.begin().await;
    for host in [3, 2] {
        sql(&txn, host, &bump(0)).await.unwrap();
    }
    let (late, commit) = (fleet.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
    let late = late.await;
    eventually(async || !fleet.hosts[3].status().await.unwrap().in_doubt.is_empty()).await;
    stop_asleep(&primary, &sender).await;
    late.deliver();
    commit.await.unwrap().unwrap();
    sleep(Duration::from_millis(300)).await;
    if case == "a restart of the daemon" {
        fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[3]).unwrap()).unwrap();
    }
    sleep(Duration::from_secs(4)).await;
    pair.kill(0);
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    let prepared = "SELECT FROM pg_prepared_xacts";
    eventually(async || standby.query(prepared, &[]).await.unwrap().is_empty()).await;
    assert_eq!(fleet.read(2, 0).await, 1);
    fleet.try_read(3, 0).await
}

#[tokio::test]
async fn a_commit_survives_a_failover_to_a_synchronous_standby() {
    for case in ["a restart of the daemon", "a statement timeout"] {
        assert_eq!(fail_over(case).await, Ok("1".into()), "{case}");
    }
}

/// New connections go to the promoted standby, while those to the former primary stay open.
#[tokio::test]
async fn a_former_primary_that_lives_on_gives_no_old_answer() {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let pair = Instances::start(Setup { standbys: 1, ..Setup::unsynced(1) }).unwrap();
    let (primary, standby) = (connect(&pair.address(0)).await, connect(&pair.address(1)).await);
    let sockets = pair.address(0).split('\'').nth(1).unwrap().to_owned();
    let database = Database::new(&format!("host='{sockets},{sockets}' port=1,2 user=postgres"));
    let database = database.unwrap().adopted_by("db@3");
    tokio::spawn(amalgam_postgres::serve(fleet.cluster.socket(3), "db", database, obey));
    eventually(async || fleet.hosts[3].status().await.unwrap().servers.len() == 2).await;
    primary.batch_execute("CREATE TABLE cells AS SELECT 0 AS id, 0 AS n").await.unwrap();
    eventually(async || standby.batch_execute("TABLE cells").await.is_ok()).await;

    let straggler = fleet.begin().await;
    sql(&straggler, 3, "SELECT 1").await.unwrap();
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    std::fs::remove_file(format!("{sockets}/.s.PGSQL.1")).unwrap();
    let write = |txn| async move { sql(&txn, 3, &bump(0)).await };
    fleet.hosts[0].transact(write).await.unwrap();
    straggler.commit().await.unwrap_err();

    // Readers that overlap take every connection of the pool in turn.
    let readers = [fleet.begin().await, fleet.begin().await, fleet.begin().await];
    for reader in &readers {
        assert_eq!(sql(reader, 3, &get(0)).await.unwrap(), "1");
    }
}

/// Serves a primary on host 3, and returns it, its standby, and the path of the primary's socket. New
/// connections go to the standby only if nothing is at that path.
pub async fn serve_a_pair(fleet: &Fleet) -> (Instances, [Client; 2], String) {
    serve_a_pair_by(fleet, fleet.cluster.socket(3)).await
}

async fn serve_a_pair_by(fleet: &Fleet, daemon: PathBuf) -> (Instances, [Client; 2], String) {
    let pair = Instances::start(Setup { standbys: 1, ..Setup::unsynced(1) }).unwrap();
    let (primary, standby) = (connect(&pair.address(0)).await, connect(&pair.address(1)).await);
    let sockets = pair.address(0).split('\'').nth(1).unwrap().to_owned();
    let database = Database::new(&format!("host='{sockets},{sockets}' port=1,2 user=postgres"));
    let database = database.unwrap().adopted_by("db@3");
    tokio::spawn(amalgam_postgres::serve(daemon, "db", database, obey));
    eventually(async || fleet.hosts[3].status().await.unwrap().servers.len() == 2).await;
    let table = "CREATE TABLE cells (id int PRIMARY KEY, n int); INSERT INTO cells VALUES (0, 0)";
    primary.batch_execute(table).await.unwrap();
    eventually(async || standby.batch_execute("TABLE cells").await.is_ok()).await;
    (pair, [primary, standby], format!("{sockets}/.s.PGSQL.1"))
}

/// While connections lead to two servers, a read may be turned down.
#[track_caller]
fn assert_is_not_old(read: Result<String>, commits: u8) {
    let is_right = read.as_ref().map_or_else(Error::is_transient, |it| *it == commits.to_string());
    assert!(is_right, "{read:?} after {commits} commits");
}

/// An old connection comes back to the pool late, when the janitor's new one has tried its server again.
#[tokio::test]
async fn nor_does_one_that_new_connections_reach_again() {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let (_pair, [primary, standby], socket) = serve_a_pair(&fleet).await;
    let straggler = fleet.begin().await;
    let pid = sql(&straggler, 3, "SELECT pg_backend_pid()::text").await.unwrap();
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    std::fs::rename(&socket, format!("{socket}.away")).unwrap();
    stop_asleep(&primary, &pid).await;
    let write = |txn| async move { sql(&txn, 3, &bump(0)).await };
    fleet.hosts[0].transact(write).await.unwrap();

    let now: String = primary.query_one("SELECT now()::text", &[]).await.unwrap().get(0);
    std::fs::rename(format!("{socket}.away"), &socket).unwrap();
    let ours = "FROM pg_stat_activity WHERE application_name LIKE 'amalgam:%'";
    let has = async |which: &str| {
        !primary.query(&format!("SELECT {ours} AND {which}"), &[]).await.unwrap().is_empty()
    };
    standby.batch_execute(&format!("SELECT pg_terminate_backend(pid) {ours}")).await.unwrap();
    let is_new = format!("backend_start > '{now}'");
    let at_standby = format!("SELECT {ours} AND {is_new}");
    eventually(async || {
        has(&is_new).await || !standby.query(&at_standby, &[]).await.unwrap().is_empty()
    })
    .await;
    signal("-CONT", &pid);
    eventually(async || !has(&format!("pid = {pid} AND state <> 'idle'")).await).await;
    for _ in 0..3 {
        assert_is_not_old(sql(&*fleet.begin().await, 3, &get(0)).await, 1);
    }
}

/// The promoted standby is found to lack nothing while a vote is on its way at the former primary.
#[tokio::test]
async fn a_vote_that_a_failover_overtakes_is_not_cast() {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let (_pair, [primary, standby], socket) = serve_a_pair(&fleet).await;
    let (writer, reader) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 3, &bump(0)).await.unwrap();
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    primary.batch_execute("BEGIN; LOCK amalgam_commits IN SHARE MODE").await.unwrap();
    let commit = tokio::spawn(writer.commit());
    let waits = "SELECT FROM pg_locks WHERE NOT granted";
    let blocked = async || !primary.query(waits, &[]).await.unwrap().is_empty();
    eventually(async || commit.is_finished() || blocked().await).await;
    std::fs::remove_file(socket).unwrap();
    _ = sql(&reader, 3, "SELECT 1").await;
    primary.batch_execute("COMMIT").await.unwrap();
    let commits = u8::from(commit.await.unwrap().is_ok());
    assert_is_not_old(sql(&reader, 3, &get(0)).await, commits);
}

/// The standby has it prepared, and is found to lack nothing while its `COMMIT PREPARED` is on the way to
/// the former primary.
#[tokio::test]
async fn a_commit_that_is_finished_at_a_former_primary_is_not_missed() {
    let (fleet, place) = (Fleet::with_settings(2, Default::default()).await, tempdir().unwrap());
    let wire = Tripwire::new(place.path().join("3"), fleet.cluster.socket(3));
    let (_pair, [primary, standby], socket) = serve_a_pair_by(&fleet, wire.socket.clone()).await;
    let (writer, end) = (fleet.begin().await, wire.hold("End"));
    let pid =
        sql(&writer, 3, &format!("{}\nSELECT pg_backend_pid()::text", bump(0))).await.unwrap();
    writer.commit().await.unwrap();
    let end = end.await;
    primary.batch_execute("CREATE TABLE later ()").await.unwrap();
    eventually(async || standby.batch_execute("TABLE later").await.is_ok()).await;
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    std::fs::remove_file(socket).unwrap();
    stop_asleep(&primary, &pid).await;
    end.deliver();
    let reader = fleet.begin().await;
    _ = sql(&reader, 3, "SELECT 1").await;
    signal("-CONT", &pid);
    assert_is_not_old(sql(&reader, 3, &format!("unlocked {}", get(0))).await, 1);
}

/// Runs a shell command on the first bank's data, which is in `$0`, while its server is down.
pub async fn tamper(fleet: &Fleet, line: &str) {
    let home = fleet.session(1, "postgres").await.query_one("SHOW data_directory", &[]).await;
    let home: String = home.unwrap().get(0);
    fleet.databases.kill(index(1));
    assert!(Command::new("sh").args(["-c", line, &home]).status().unwrap().success());
    fleet.databases.revive(index(1)).unwrap();
}

pub const COPY: &str = "cp -a $0 $0.other";
pub const SWAP: &str = "mv $0 $0.swap && mv $0.other $0 && mv $0.swap $0.other";

pub async fn bump_both(fleet: &Fleet) -> TxnId {
    let write = |txn: Caller| async move {
        for bank in BANKS {
            sql(&txn, bank, &bump(0)).await?;
        }
        Ok(txn.id())
    };
    fleet.hosts[0].transact(write).await.unwrap()
}

#[tokio::test]
async fn a_database_on_an_old_disk_gives_no_old_answer() {
    let mut fleet = Fleet::start(2).await;
    tamper(&fleet, COPY).await;
    let first = bump_both(&fleet).await;
    // This waits until the service has seen that commit finished, so that the next stands for it.
    sql(&*fleet.begin().await, 1, "unlocked SELECT 1").await.unwrap();
    let last = bump_both(&fleet).await;
    assert_eq!(fleet.read(1, 0).await, 2);
    tamper(&fleet, SWAP).await;
    // Others write there too, so its transactions' ids and its log run past those of the lost commits.
    for _ in 0..20 {
        fleet.bypass(1).await.batch_execute(&bump(9)).await.unwrap();
    }
    for read in [get(0), format!("unlocked {}", get(0))] {
        let error = sql(&*fleet.begin().await, 1, &read).await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
    }
    tamper(&fleet, SWAP).await;
    assert_eq!(fleet.read(1, 0).await, 2, "the right disk is taken back");

    // The janitor has let the first commit go, since the last stands for it.
    let rows = "SELECT gid FROM amalgam_commits WHERE gid NOT LIKE 'gone:loader %'";
    eventually(async || fleet.peek(1, rows).await.len() == 1).await;
    fleet.stop_service(1).await;
    tamper(&fleet, SWAP).await;
    let stranger = TxnId { sequence: first.sequence + 1000, ..first };
    for database in [fleet.database(1), fleet.database(1).moved().restored_without(stranger)] {
        let error = timeout(LIMIT, fleet.serve(1, database)).await.unwrap().unwrap();
        assert!(error.to_string().contains(&format!("lacks the commit of {last}")), "{error}");
    }
    let _service = fleet.serve(1, fleet.database(1).restored_without(last));
    assert_eq!(fleet.read(1, 0).await, 0);
}

#[tokio::test]
async fn nor_does_it_through_a_service_that_has_moved_to_another_host() {
    let fleet = Fleet::start(2).await;
    tamper(&fleet, COPY).await;
    move_after_a_commit_is_lost(fleet).await;
}

#[tokio::test]
async fn nor_if_the_disk_is_from_before_any_service() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    fleet.bypass(1).await.batch_execute("DROP TABLE amalgam_commits").await.unwrap();
    tamper(&fleet, COPY).await;
    fleet.start_service(1);
    move_after_a_commit_is_lost(fleet).await;
}

async fn move_after_a_commit_is_lost(mut fleet: Fleet) {
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    tamper(&fleet, SWAP).await;
    let successor = amalgam_postgres::serve(fleet.cluster.socket(3), "db", fleet.database(1), obey);
    let read = async {
        eventually(async || fleet.hosts[3].status().await.unwrap().servers.len() == 2).await;
        fleet.read(3, 0).await
    };
    tokio::select! {
        _refused = successor => {}
        read = read => assert_eq!(read, 1, "it answered from before the commit"),
    }
}

/// Retiring it took away the only log that knew of its commit.
#[tokio::test]
async fn nor_through_a_service_whose_name_was_retired() {
    let mut fleet = Fleet::start(2).await;
    tamper(&fleet, COPY).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.retire(1).await;
    tamper(&fleet, SWAP).await;
    let why = fleet.refusal(1, fleet.database(1)).await;
    assert!(why.contains("served by db@1"), "{why}");
}

/// Neither a second try, nor a word that was meant for another host or log, lets a newcomer in.
#[tokio::test]
async fn a_database_without_a_name_takes_only_the_service_that_the_operator_names() {
    let mut fleet = Fleet::start(2).await;
    fleet.retire(1).await;
    fleet.bypass(1).await.batch_execute("DROP TABLE amalgam_commits").await.unwrap();
    let mut why = String::new();
    for host in [3, 3, 1, 1] {
        why = fleet.refusal(host, fleet.database(1)).await;
        assert!(why.contains(&format!("adopted_by(\"db@{host}")), "{why}");
        fleet.wait_for_servers(host, 1).await;
    }
    let _service = fleet.serve(1, fleet.database(1).adopted_by(tenure(&why)));
    assert_eq!(fleet.read(1, 0).await, 0);
}

/// The database is as if its successor had never come.
#[tokio::test]
async fn a_service_that_was_followed_does_not_come_back_on_a_disk_from_before_that() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    tamper(&fleet, COPY).await;
    let successor = fleet.serve_at(3, fleet.take_over(3).await);
    fleet.wait_for_servers(3, 2).await;
    fleet.hosts[0].transact(|txn| async move { sql(&txn, 3, &bump(0)).await }).await.unwrap();
    successor.abort();
    fleet.wait_for_servers(3, 1).await;
    tamper(&fleet, SWAP).await;
    tokio::select! {
        _refused = fleet.serve(1, fleet.database(1)) => {}
        read = fleet.read(1, 0) => assert_eq!(read, 1, "it answered from before the commit"),
    }
}

/// Moves the first bank's service to this host, and puts the database back to before that.
async fn move_and_go_back(fleet: &Fleet, host: u32) {
    tamper(fleet, COPY).await;
    let successor = fleet.serve_at(host, fleet.take_over(host).await);
    fleet.wait_for_servers(host, 2).await;
    successor.abort();
    fleet.wait_for_servers(host, 1).await;
    tamper(fleet, &format!("{SWAP} && rm -r $0.other")).await;
}

/// Neither a second try, nor a restart of its daemon, nor a vote that it has prepared lets it in.
#[tokio::test]
async fn it_takes_a_word_for_each_time_that_it_was_followed() {
    let mut fleet = Fleet::start(2).await;
    let end = fleet.wire(1).hold("End");
    bump_both(&fleet).await;
    let end = end.await;
    fleet.stop_service(1).await;
    drop(end);
    tamper(&fleet, "cp -a $0 $0.prepared").await;
    fleet.start_service(1);
    fleet.settle().await;
    fleet.stop_service(1).await;

    let mut database = fleet.database(1);
    for (host, line) in [(3, "rm -r $0 && mv $0.prepared $0"), (0, "true")] {
        move_and_go_back(&fleet, host).await;
        tamper(&fleet, line).await;
        fleet.refusal(1, database.clone()).await;
        fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[1]).unwrap()).unwrap();
        let why = fleet.refusal(1, database).await;
        assert!(why.contains(&format!("a service on host {host}")), "{why}");
        database = fleet.database(1).taken_over_from(tenure(&why));
        for database in [database.clone(), fleet.database(1)] {
            let service = fleet.serve_at(1, database);
            assert_eq!(fleet.read(1, 0).await, 1);
            service.abort();
            fleet.wait_for_servers(1, 1).await;
        }
    }
}

#[tokio::test]
async fn a_move_waits_until_the_former_host_has_been_told() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    let down = fleet.cluster.apply(Fault::KillManager, &[1]).unwrap();
    let _successor = fleet.serve_at(3, fleet.take_over(3).await);
    timeout(Duration::from_secs(1), fleet.wait_for_servers(3, 2)).await.unwrap_err();
    fleet.cluster.heal(down).unwrap();
    fleet.wait_for_servers(3, 2).await;
}

/// The database names a host without such a service, no host at all, and one whose service is another.
#[tokio::test]
async fn a_predecessor_whose_log_cannot_be_marked_must_be_shown_to_be_gone() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    for (letter, place) in [("'a'", "db@0"), ("'b'", "db@9"), ("'c'", "db@2")] {
        let stranger = STRANGER.replace("db@3", place).replace("'a'", letter);
        fleet.bypass(1).await.batch_execute(&stranger).await.unwrap();
        let vouched = fleet.take_over(1).await;
        let why = fleet.refusal(1, vouched.clone()).await;
        assert!(why.contains(place) && why.contains("another cluster"), "{why}");
        fleet.bypass(1).await.batch_execute(why.split('`').nth(1).unwrap()).await.unwrap();
        let service = fleet.serve_at(1, vouched);
        assert_eq!(fleet.read(1, 0).await, 0);
        service.abort();
        fleet.wait_for_servers(1, 1).await;
    }
}

/// The operator's word was about the disk that the database then had.
#[tokio::test]
async fn nor_after_a_move_that_was_vouched_for() {
    let mut fleet = Fleet::start(2).await;
    tamper(&fleet, COPY).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    let vouched = fleet.take_over(3).await;
    let successor = fleet.serve_at(3, vouched.clone());
    fleet.wait_for_servers(3, 2).await;
    assert_eq!(fleet.read(3, 0).await, 1);
    tamper(&fleet, SWAP).await;
    let error = sql(&*fleet.begin().await, 3, &get(0)).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure), "{error}");
    successor.abort();
    let why = fleet.refusal(3, vouched).await;
    assert!(why.contains("lacks the commit"), "{why}");
}

/// The first service's own disk is sound, and has all that its log knows of.
#[tokio::test]
async fn a_service_that_was_followed_by_another_does_not_just_come_back() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    let first_word = fleet.take_over(3).await;
    for (host, database) in [(3, Some(first_word.clone())), (1, None), (3, None)] {
        let database = match database {
            Some(database) => database,
            None => {
                let why = fleet.refusal(host, first_word.clone()).await;
                assert!(why.contains(&format!("served by db@{}", 4 - host)), "{why}");
                fleet.take_over(host).await
            }
        };
        // It needs the word only once.
        for database in [database, fleet.database(1)] {
            let service = fleet.serve_at(host, database);
            fleet.wait_for_servers(host, 2).await;
            let write = |txn| async move { sql(&txn, host, &bump(0)).await };
            fleet.hosts[0].transact(write).await.unwrap();
            fleet.read(host, 0).await;
            service.abort();
            fleet.wait_for_servers(host, 1).await;
        }
    }
    assert_eq!(fleet.peek(1, &get(0)).await, ["7"]);
}

/// The row that a commit of another service leaves.
pub const STRANGER: &str = "INSERT INTO amalgam_commits
    VALUES ('amalgam:' || repeat('a', 32) || ':0:0-0:db@3:0.1.1', 0)";

/// The other service may have made commits that the database has lost since.
#[tokio::test]
async fn nor_does_one_that_was_followed_under_an_earlier_version() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    fleet.bypass(1).await.batch_execute(STRANGER).await.unwrap();
    let why = fleet.refusal(1, fleet.database(1)).await;
    assert!(why.contains("served by db@3"), "{why}");
}

/// As after a dump has been loaded, one transaction has written all rows, the first service's first.
const RELOAD: &str = "WITH dump AS (DELETE FROM amalgam_commits RETURNING *)
    INSERT INTO amalgam_commits SELECT * FROM dump ORDER BY gid LIKE '%@3:%'";

#[tokio::test]
async fn nor_after_the_database_was_loaded_from_a_dump() {
    let mut fleet = Fleet::start(2).await;
    bump_both(&fleet).await;
    fleet.settle().await;
    fleet.stop_service(1).await;
    fleet.bypass(1).await.batch_execute(&format!("{STRANGER}; {RELOAD}")).await.unwrap();
    tokio::select! {
        why = fleet.refusal(1, fleet.database(1)) => assert!(why.contains("served by db@3"), "{why}"),
        _ = fleet.read(1, 0) => panic!("it was let in"),
    }
}

#[tokio::test]
async fn an_heir_need_not_take_over_again_a_database_that_was_loaded_from_a_dump() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    let heir = fleet.serve_at(3, fleet.take_over(3).await);
    fleet.wait_for_servers(3, 2).await;
    heir.abort();
    fleet.wait_for_servers(3, 1).await;
    fleet.bypass(1).await.batch_execute(RELOAD).await.unwrap();
    fleet.alter(crate::dumps::LOAD_IS_OVER).await;
    tokio::select! {
        why = fleet.refusal(3, fleet.database(1)) => panic!("{why}"),
        () = fleet.wait_for_servers(3, 2) => {}
    }
}

/// Its rival is on another server, where it has no session to be seen by.
#[tokio::test]
async fn a_promoted_standby_takes_no_second_service_while_the_first_stays_with_the_primary() {
    let fleet = Fleet::with_settings(2, Default::default()).await;
    let (pair, [_, standby], _) = serve_a_pair(&fleet).await;
    standby.batch_execute("SELECT pg_promote()").await.unwrap();
    let why = fleet.refusal(0, Database::new(&pair.address(1)).unwrap()).await;
    assert!(why.contains("served by db@3"), "{why}");
}

#[tokio::test]
async fn a_commit_that_an_old_disk_has_prepared_is_committed_again() {
    let mut fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    sql(&txn, 1, &bump(0)).await.unwrap();
    let end = fleet.wire(1).hold("End");
    txn.commit().await.unwrap();
    let end = end.await;
    tamper(&fleet, COPY).await;
    end.deliver();
    assert_eq!(fleet.read(1, 0).await, 1);
    // Aborted votes bring checkpoints, which must keep the commit although no other follows it.
    for _ in 0..3 {
        let (late, commit) = fleet.leave_in_doubt(&bump(1)).await;
        drop(late);
        commit.await.unwrap().unwrap_err();
        fleet.settle().await;
    }
    fleet.stop_service(1).await;
    tamper(&fleet, SWAP).await;
    assert_eq!(fleet.prepared(1).await.len(), 1);
    fleet.start_service(1);
    assert_eq!(fleet.read(1, 0).await, 1);
}

/// PostgreSQL reports success for a PREPARE whose wait for the standby was cancelled.
#[tokio::test]
async fn a_vote_that_no_standby_has_is_not_cast() {
    cancel_the_wait_for_a_standby(&bump(0)).await;
}

#[tokio::test]
async fn nor_is_it_if_warnings_are_turned_off() {
    cancel_the_wait_for_a_standby(&format!("SET LOCAL client_min_messages = error\n{}", bump(0)))
        .await;
}

async fn cancel_the_wait_for_a_standby(lines: &str) {
    let fleet = Fleet::start(2).await;
    let admin = fleet.session(1, "postgres").await;
    for setting in ["ALTER SYSTEM SET synchronous_standby_names = away", "SELECT pg_reload_conf()"]
    {
        admin.batch_execute(setting).await.unwrap();
    }
    let cancel = async |statement: &str| {
        let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity
                      WHERE wait_event = 'SyncRep' AND strpos(query, $1) > 0";
        eventually(async || !admin.query(cancel, &[&statement]).await.unwrap().is_empty()).await
    };
    // The setting takes a moment to be noticed. If that fell between a PREPARE and its commit, the
    // commit would rightly wait for ever.
    let (probe, write) = (fleet.bypass(1).await, bump(9));
    let keep_writing = async {
        loop {
            probe.batch_execute(&write).await.unwrap();
        }
    };
    tokio::select! { () = cancel(&write) => {}, () = keep_writing => {} }
    let txn = fleet.begin().await;
    sql(&txn, 1, lines).await.unwrap();
    let (ended, ()) = tokio::join!(txn.commit(), cancel("PREPARE TRANSACTION"));
    assert!(ended.is_err());
}

/// Writes the records of the adapter's first version: a call is the gid to vote for.
pub struct FirstVersion(pub Log);

impl Server for FirstVersion {
    async fn handle(&self, txn: Caller, gid: Bytes) -> Result<Bytes> {
        self.0.write(Some(txn.id()), gid).map(|_| Bytes::new())
    }

    async fn vote(&self, _: Caller) -> Vote {
        Vote::Recoverable
    }
}

/// Those commits have no row in the adapter's table, and may have been prepared in a handler's role.
#[tokio::test]
async fn the_commits_of_the_first_version_are_finished_and_not_missed() {
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    fleet.bypass(1).await.batch_execute("DROP TABLE amalgam_commits").await.unwrap();
    let origin = "SELECT system_identifier || '/postgres' FROM pg_control_system()";
    let (identity, origin) = ("a".repeat(32), fleet.peek(1, origin).await.remove(0));
    let header = format!("postgres {identity} {origin}");
    let start = move |Start { log, .. }| {
        std::future::ready(log.write(None, header.clone()).map(|_| FirstVersion(log)))
    };
    let first = tokio::spawn(server::serve(fleet.cluster.socket(3), "db", Style::TwoPhase, start));
    let servers = async |count| {
        eventually(async || fleet.hosts[3].status().await.unwrap().servers.len() == count).await
    };
    servers(2).await;
    let tenant = "CREATE ROLE tenant; GRANT ALL ON cells TO tenant; GRANT tenant TO clerk";
    fleet.session(1, "postgres").await.batch_execute(tenant).await.unwrap();
    let session = fleet.bypass(1).await;
    for (cell, role, commits) in
        [(0, "clerk", true), (1, "tenant", true), (2, "clerk", false), (3, "clerk", true)]
    {
        let mut txn = fleet.begin().await;
        let gid = format!("amalgam:{identity}:0:{cell}:db@3:{}", txn.unproved_id());
        let prepare =
            format!("BEGIN; SET LOCAL ROLE {role}; {}; PREPARE TRANSACTION '{gid}'", bump(cell));
        session.batch_execute(&prepare).await.unwrap();
        txn.call(3, "db", gid.clone()).await.unwrap();
        if commits {
            txn.commit().await.unwrap()
        } else {
            txn.abort()
        }
        if cell == 3 {
            session.batch_execute(&format!("COMMIT PREPARED '{gid}'")).await.unwrap();
        }
    }
    first.abort();
    servers(1).await;
    let database = fleet.database(1).adopted_by("db@3");
    tokio::spawn(amalgam_postgres::serve(fleet.cluster.socket(3), "db", database, obey));
    servers(2).await;
    for (cell, count) in (0..).zip([1, 1, 0, 1]) {
        assert_eq!(fleet.read(3, cell).await, count);
    }
}
