//! What commits, what is seen, and what an owner is told.

use std::time::Duration;

use amalgam::{Error, Reason};
use amalgam_lab::postgres::{Instances, Setup};
use amalgam_postgres::{Database, Door, Sql, serve_with};
use tokio::time::timeout;

use crate::fleet::{BANKS, Fleet, bump, eventually, get, index, obey, sql, tenure};

#[tokio::test]
async fn two_databases_and_a_store_commit_or_abort_together() {
    let fleet = Fleet::start(2).await;
    for commits in [false, true, false] {
        let mut txn = fleet.begin().await;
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
        ("ignoring ROLLBACK", Reason::Vetoed),
        ("SAVEPOINT here\nignoring ROLLBACK TO SAVEPOINT here", Reason::Vetoed),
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
    let mut fleet = Fleet::start(2).await;
    fleet.stop_service(1).await;
    let _service = fleet.serve(1, fleet.database(1).with_unlocked_reads());
    fleet.settle().await;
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
    let shipped = Instances::start(Setup { settings: Vec::new(), ..Setup::unsynced(1) }).unwrap();
    let error = fleet.serve(1, Database::new(&shipped.address(0)).unwrap()).await.unwrap();
    assert!(error.to_string().contains("SET max_prepared_transactions = 100"), "{error}");

    let error = fleet.serve(1, fleet.database(2)).await.unwrap();
    assert!(error.to_string().contains("Database::moved"), "{error}");
    fleet.stop_service(2).await;
    let why = fleet.refusal(1, fleet.database(2).moved()).await;
    let _service = fleet.serve(1, fleet.database(2).moved().taken_over_from(tenure(&why)));
    fleet.bypass(2).await.batch_execute(&bump(0)).await.unwrap();
    eventually(async || fleet.read(1, 0).await == 1).await;
}

#[tokio::test]
async fn work_that_comes_by_a_token_keeps_the_same_rules() {
    let (mut fleet, door) = (Fleet::start(2).await, Door::new());
    fleet.stop_service(1).await;
    let (socket, database, behind) =
        (fleet.cluster.socket(0), fleet.take_over(0).await, door.clone());
    tokio::spawn(async move { serve_with(&behind, socket, "web", database, obey).await });
    eventually(async || door.is_open()).await;
    for (lines, commits) in [(bump(0), true), (format!("{}\nreject", bump(0)), false)] {
        let mut txn = fleet.begin().await;
        _ = door.join(&mut txn, |visit| obey(Sql::from(visit), lines.into())).await;
        assert_eq!(txn.commit().await.is_ok(), commits);
    }
    eventually(async || fleet.prepared(1).await.is_empty()).await;
    assert_eq!(fleet.begin().await.call(0, "web", get(0)).await.unwrap(), "1");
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

#[tokio::test]
async fn an_idle_timeout_is_a_timeout() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let limit = "SET LOCAL idle_in_transaction_session_timeout = 100";
    _ = sql(&txn, 1, &format!("{}\n{limit}", bump(0))).await;
    eventually(async || txn.confirm().await.is_err()).await;
    let error = txn.commit().await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Timeout), "{error}");
}

/// The statement is sound. Only the adapter's own copy of it is old.
#[tokio::test]
async fn a_new_column_vetoes_nobody() {
    let fleet = Fleet::start(1).await;
    let read = |txn| async move { sql(&txn, 1, "SELECT * FROM cells").await };
    fleet.hosts[0].transact(read).await.unwrap();
    fleet.bypass(1).await.batch_execute("ALTER TABLE cells ADD note text").await.unwrap();
    assert_eq!(fleet.hosts[0].transact(read).await.map(drop), Ok(()));
}

#[tokio::test]
async fn a_write_to_a_foreign_table_is_vetoed_and_leaves_no_trace() {
    let fleet = Fleet::start(2).await;
    let address = fleet.databases.address(index(2));
    let foreign = format!(
        "CREATE EXTENSION postgres_fdw;
         CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{}', port '2');
         CREATE USER MAPPING FOR clerk SERVER far
             OPTIONS (user 'postgres', password_required 'false');
         CREATE FOREIGN TABLE far_cells (id int, n bigint) SERVER far OPTIONS (table_name 'cells');
         GRANT ALL ON far_cells TO clerk",
        address.split('\'').nth(1).unwrap()
    );
    fleet.session(1, "postgres").await.batch_execute(&foreign).await.unwrap();
    let write = "UPDATE far_cells SET n = 7 WHERE id = 3";
    for lines in [write.to_owned(), format!("unlocked {write}")] {
        let txn = fleet.begin().await;
        _ = sql(&txn, 1, &lines).await;
        let error = txn.commit().await.unwrap_err();
        assert!(error.to_string().contains("foreign table"), "{error}");
        assert_eq!(fleet.read(2, 3).await, 0);
    }
    let txn = fleet.begin().await;
    assert_eq!(sql(&txn, 1, "unlocked SELECT sum(n)::text FROM far_cells").await.unwrap(), "0");
    txn.commit().await.unwrap();
}

/// A read-only vote would send it, whatever became of the transaction.
#[tokio::test]
async fn a_notification_is_vetoed_wherever_it_hides() {
    let fleet = Fleet::start(2).await;
    let grant = "GRANT CREATE ON DATABASE postgres TO clerk";
    fleet.session(1, "postgres").await.batch_execute(grant).await.unwrap();
    let (session, mut sent) = (fleet.bypass(1).await, Vec::new());
    for (schema, statement) in [
        (
            "FUNCTION odd.f() RETURNS void LANGUAGE plpgsql AS 'BEGIN NOTIFY a; END'",
            "SELECT odd.f()",
        ),
        ("FUNCTION odd.g() RETURNS text RETURN pg_notify('a', '')", "unlocked SELECT odd.g()"),
        ("VIEW odd.v AS SELECT pg_notify('a', '')::text", "TABLE odd.v"),
        (
            "VIEW odd.v AS SELECT 1; CREATE RULE r AS ON DELETE TO odd.v DO INSTEAD NOTIFY a",
            "DELETE FROM odd.v",
        ),
    ] {
        session.batch_execute(&format!("CREATE SCHEMA odd; CREATE {schema}")).await.unwrap();
        let (txn, reader) = (fleet.begin().await, fleet.begin().await);
        sql(&txn, 1, statement).await.unwrap();
        sent.extend(txn.commit().await.is_ok().then_some(schema));
        sql(&reader, 1, "TABLE cells").await.unwrap();
        reader.commit().await.unwrap();
        session.batch_execute("DROP SCHEMA odd CASCADE").await.unwrap();
    }
    assert!(sent.is_empty(), "{sent:?}");
}

/// Row locks give a transaction an id, as a write does. Its connection has just been a writer's.
#[tokio::test]
async fn a_handler_that_has_only_locked_rows_may_reject() {
    let fleet = Fleet::start(1).await;
    let take = "SELECT FROM cells WHERE n >= 0 FOR UPDATE";
    for lines in [
        take,
        "SELECT FROM cells c WHERE c.id = 1 FOR SHARE",
        "unlocked SELECT FROM cells WHERE id = 1 FOR UPDATE",
        "SELECT FROM cells WHERE id = 1\nunlocked SELECT count(*) FROM cells",
        "SELECT n AS notify_by_mail FROM cells WHERE id = 1",
        &format!("{take}\nUPDATE cells SET n = 0 WHERE n < 0"),
        &format!("unlocked {take}\nunlocked UPDATE cells SET n = 0 WHERE id = 1 AND n < 0"),
    ] {
        let txn = fleet.begin().await;
        let rejected = sql(&txn, 1, &format!("{lines}\nreject")).await;
        assert_eq!(
            rejected,
            Err(Error::rejected("as you wish")),
            "it could not reject after {lines}"
        );
        sql(&txn, 1, &bump(0)).await.unwrap();
        txn.commit().await.unwrap();
    }
}

#[tokio::test]
async fn but_not_one_that_has_written_in_any_way() {
    let fleet = Fleet::start(1).await;
    let schema = "CREATE TABLE notes AS SELECT 0 AS n;
                  CREATE FUNCTION touch() RETURNS void LANGUAGE sql AS 'UPDATE notes SET n = 1'";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    for write in [
        &bump(0),
        "INSERT INTO cells VALUES (10, 0)",
        "DELETE FROM cells WHERE id = 1",
        "DELETE FROM notes",
        "UPDATE cells SET n = 1 FROM (SELECT * FROM cells WHERE id = 0 FOR UPDATE) old WHERE cells.id = old.id",
        "SELECT touch()",
        "TRUNCATE notes",
        "DROP TABLE notes",
        "GRANT SELECT ON notes TO PUBLIC",
        "SELECT lo_create(0)",
        "SELECT pg_logical_emit_message(true, 'a', 'b')::text",
    ] {
        let scan = "unlocked SELECT count(*) FROM cells";
        for lines in [
            write.into(),
            format!("unlocked {write}"),
            format!("{scan}\n{write}"),
            format!("unlocked {write}\n{scan}"),
        ] {
            let txn = fleet.begin().await;
            let error = sql(&txn, 1, &format!("{lines}\nreject")).await.unwrap_err();
            assert_eq!(error.reason(), Some(Reason::Vetoed), "{lines}: {error}");
            assert!(error.to_string().contains("as you wish"), "{lines}: {error}");
        }
    }
}

/// It would take the adapter's own parsed statements from the only connection.
#[tokio::test]
async fn no_handler_spoils_its_connection_for_the_next() {
    let fleet = Fleet::start(1).await;
    _ = sql(&*fleet.begin().await, 1, "DEALLOCATE ALL").await;
    assert_eq!(fleet.try_read(1, 0).await.unwrap(), "0");
}

/// Its snapshot does not show the partition that takes its row.
#[tokio::test]
async fn nor_one_that_has_written_to_a_table_that_is_newer_than_its_snapshot() {
    let fleet = Fleet::start(1).await;
    let bypass = fleet.bypass(1).await;
    bypass.batch_execute("CREATE TABLE days (day int) PARTITION BY LIST (day)").await.unwrap();
    let txn = fleet.begin().await;
    let look =
        "unlocked SET TRANSACTION ISOLATION LEVEL REPEATABLE READ\nunlocked SELECT FROM cells";
    sql(&txn, 1, look).await.unwrap();
    bypass.batch_execute("CREATE TABLE today PARTITION OF days FOR VALUES IN (1)").await.unwrap();
    let error = sql(&txn, 1, "unlocked INSERT INTO days VALUES (1)\nreject").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed), "{error}");
    assert!(error.to_string().contains("as you wish"), "{error}");
}

#[tokio::test]
async fn a_keyed_reader_may_reject_whatever_its_columns_are_called() {
    let fleet = Fleet::start(1).await;
    let txn = fleet.begin().await;
    let lines = "SELECT n AS notify_by_mail FROM cells WHERE id = 1\nreject";
    assert_eq!(sql(&txn, 1, lines).await, Err(Error::rejected("as you wish")));
    txn.commit().await.unwrap();
}

/// Two of the adapter's queries follow a write together, if another part has locks. Here the first fails.
#[tokio::test]
async fn an_abort_has_the_reason_of_the_query_that_failed_first() {
    let fleet = Fleet::start(4).await;
    let (holder, admin) = (fleet.begin().await, fleet.session(1, "postgres").await);
    sql(&holder, 1, "SHOW lock_timeout").await.unwrap();
    for _ in 0..30 {
        let txn = fleet.begin().await;
        sql(&txn, 1, "SET LOCAL lock_timeout = 10").await.unwrap();
        admin.batch_execute("BEGIN; LOCK pg_trigger").await.unwrap();
        let error = sql(&txn, 1, "unlocked SELECT 1").await.unwrap_err();
        admin.batch_execute("ROLLBACK").await.unwrap();
        assert_eq!(error.reason(), Some(Reason::Conflict), "{error}");
    }
}

#[tokio::test]
async fn a_statement_cannot_add_to_a_request_that_has_its_token() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let error = sql(&txn, 1, &format!("carrying {}", get(0))).await.unwrap_err();
    assert!(error.to_string().contains("complete before it gets its token"), "{error}");
}

#[tokio::test]
async fn a_parameter_has_the_type_that_its_column_has_now() {
    let mut fleet = Fleet::start(1).await;
    fleet.alter("CREATE TABLE times (at timestamp); INSERT INTO times VALUES (NULL)").await;
    fleet.stop_service(1).await;
    fleet.wait_for_servers(1, 1).await;
    let handler = async |mut txn: amalgam_postgres::Sql, _| {
        txn.execute("SET LOCAL TIME ZONE 2", &[]).await?;
        txn.execute("UPDATE times SET at = $1", &[&std::time::UNIX_EPOCH]).await?;
        let stored =
            txn.query_one("SELECT extract(epoch FROM at)::int::text FROM times", &[]).await?;
        Ok(stored.get::<_, String>(0).into())
    };
    let (socket, database) = (fleet.cluster.socket(1), fleet.database(1));
    tokio::spawn(async move { amalgam_postgres::serve(socket, "db", database, handler).await });
    fleet.wait_for_servers(1, 2).await;
    assert_eq!(fleet.commit("").await.unwrap(), "0");
    fleet.alter("ALTER TABLE times ALTER at TYPE timestamptz").await;
    assert_eq!(fleet.commit("").await.unwrap(), "0");
}
