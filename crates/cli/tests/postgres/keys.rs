//! Statements as ORMs write them lock their keys alone, whether or not a row has them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{Bytes, Caller, Error, Reason, Result};
use amalgam_postgres::Sql;
use futures::future::join_all;
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::timeout;

use crate::{
    fleet::{Fleet, assert_broken, bump, first_abort, get, sql, tea},
    isolation::is_free,
};

const SCHEMA: &str = "
    CREATE TABLE users (id serial PRIMARY KEY, mail varchar(8) UNIQUE, token uuid UNIQUE, n int DEFAULT 0);
    INSERT INTO users (mail) VALUES ('a'), ('b');
    CREATE TABLE posts (author int REFERENCES users ON UPDATE CASCADE, number int, PRIMARY KEY (author, number));
    INSERT INTO posts VALUES (1, 1);
    CREATE TABLE asks (id int);
    CREATE FUNCTION answer() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO cells VALUES (NEW.id, 0); RETURN NEW; END';
    CREATE TRIGGER answer BEFORE INSERT ON asks FOR EACH ROW EXECUTE FUNCTION answer();
    CREATE TABLE prices (amount numeric PRIMARY KEY)";
const TOKEN: &str = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
const ADD: &str = "INSERT INTO cells VALUES (99, 1)";

async fn start() -> Fleet {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(SCHEMA).await.unwrap();
    fleet
}

/// Runs `first`, and then `second` in another transaction, which must go on once the first has aborted and no sooner.
pub async fn assert_waits(fleet: &Fleet, first: &str, second: &str) {
    let (holder, waiter) = (fleet.begin().await, fleet.begin().await);
    sql(&holder, 1, first).await.expect(first);
    let mut waiting = Box::pin(sql(&waiter, 1, second));
    let early = timeout(Duration::from_millis(150), &mut waiting).await;
    assert!(early.is_err(), "{second} did not wait for {first}: {early:?}");
    holder.abort();
    waiting.await.expect(second);
    waiter.abort();
}

#[tokio::test]
async fn a_statement_that_names_its_keys_holds_up_nobody_with_other_keys() {
    let fleet = start().await;
    let others = "SELECT FROM cells WHERE id = 77\nINSERT INTO cells VALUES (77, 0)\nDELETE FROM cells WHERE id = 9
                  SELECT FROM users WHERE mail = 'z'\nINSERT INTO users (mail, token) VALUES ('z', NULL)
                  UPDATE users SET mail = 'y' WHERE id = 2\nINSERT INTO posts VALUES (2, 2)";
    for statement in [
        "UPDATE cells SET n = 1 WHERE cells.id = 0",
        "SELECT c.n AS n FROM public.cells AS c WHERE (c.id = 0::INTEGER) LIMIT 21 FOR UPDATE OF c",
        "SELECT count(*) FROM cells WHERE id IN (0, 1, 99)",
        "DELETE FROM cells WHERE id = ANY(ARRAY[0, 99])",
        &get(99),
        &bump(99),
        "UPDATE cells SET n = n - 1 WHERE id = 0 AND n >= 1",
        "INSERT INTO cells VALUES (0, 0), (99, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO users (mail, token) VALUES ('a', NULL) ON CONFLICT (mail) DO NOTHING",
        "SELECT FROM users WHERE mail = 'c'\nINSERT INTO users (mail) VALUES ('c') RETURNING users.id",
        &format!("SELECT FROM users WHERE token = '{TOKEN}'"),
        "UPDATE users SET n = 1, mail = 'a' WHERE id = 1",
        "SELECT FROM posts WHERE author = 1 AND number IN (1, 2) ORDER BY number",
        "DELETE FROM posts WHERE (author, number) IN ((1, 2), (2, 1))",
    ] {
        let (txn, other) = (fleet.begin().await, fleet.begin_briefly().await);
        sql(&txn, 1, statement).await.expect(statement);
        sql(&other, 1, others).await.expect(statement);
    }
}

#[tokio::test]
async fn a_key_that_finds_no_row_stays_absent_however_a_row_would_get_it() {
    let fleet = start().await;
    let (mail, token) = (
        "SELECT FROM users WHERE mail = 'c'",
        format!("SELECT FROM users WHERE token = '{TOKEN}'"),
    );
    for (read, write) in [
        (&*get(99), ADD),
        (&bump(99), ADD),
        ("DELETE FROM cells WHERE id = 99", ADD),
        ("SELECT count(*) FROM cells WHERE id IN (0, 99) AND n > 5", ADD),
        (&get(99), "INSERT INTO cells (n, id) VALUES (0, 98), (0, '099') ON CONFLICT DO NOTHING"),
        (&get(99), "INSERT INTO cells VALUES (98 + 1, 0)"),
        (&get(99), "INSERT INTO cells VALUES (98.9, 0)"),
        (&get(99), "INSERT INTO cells SELECT 99, 0"),
        (&get(99), "INSERT INTO cells VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET id = 99"),
        (&get(99), "UPDATE cells SET id = 99 WHERE id = 0"),
        (&get(99), "UPDATE cells SET (id, n) = (99, 0) WHERE id = 0"),
        (&get(99), "UPDATE cells SET id = id + 90 WHERE id > 8"),
        (&get(99), "INSERT INTO asks VALUES (99)"),
        (&get(99), &format!("unlocked {ADD}")),
        (&get(99), "unlocked INSERT INTO asks VALUES (99)"),
        ("SELECT FROM users WHERE id = 50", "INSERT INTO users (mail) VALUES ('c')"),
        (mail, "UPDATE users SET mail = upper('c') WHERE id = 1"),
        (
            "SELECT FROM users WHERE mail = 'c       '",
            "INSERT INTO users (mail) VALUES ('c         ')",
        ),
        (&token, &format!("INSERT INTO users (token) VALUES ('{}')", TOKEN.to_uppercase())),
        (
            "SELECT FROM posts WHERE author = 7 AND number = 1",
            "UPDATE users SET id = 7 WHERE id = 1",
        ),
        ("SELECT FROM prices WHERE amount = 1", "INSERT INTO prices VALUES (1.0)"),
    ] {
        assert_waits(&fleet, read, write).await;
        assert_waits(&fleet, write, read).await;
    }
}

/// Its vote is all that is left of the insert when the service starts again.
#[tokio::test]
async fn a_key_is_not_found_absent_while_an_earlier_run_has_its_row_prepared() {
    let mut fleet = start().await;
    let (late, commit) = fleet.leave_in_doubt(ADD).await;
    fleet.stop_service(1).await;
    fleet.start_service(1);
    fleet.wait_for_servers(1, 2).await;
    let (reader, read) = (fleet.begin().await, get(99));
    let mut read = Box::pin(sql(&reader, 1, &read));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err());
    late.deliver();
    let is_committed = commit.await.unwrap().is_ok();
    assert_eq!(read.await.unwrap(), if is_committed { "1" } else { "" });
}

/// The creator's connection is lost after its vote, so its commit is left to the janitor.
#[tokio::test]
async fn a_key_is_not_found_absent_while_the_janitor_has_yet_to_commit_its_row() {
    let fleet = start().await;
    let (late, commit) = fleet.leave_in_doubt(ADD).await;
    let (reader, read) = (fleet.begin().await, get(99));
    let mut read = Box::pin(sql(&reader, 1, &read));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err());
    let end = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
               WHERE state = 'idle' AND application_name LIKE 'amalgam:%'";
    fleet.bypass(1).await.batch_execute(end).await.unwrap();
    late.deliver();
    commit.await.unwrap().unwrap();
    let read = read.await;
    assert!(read.as_ref().map_or_else(Error::is_transient, |it| it == "1"), "{read:?}");
}

#[tokio::test]
async fn a_transaction_cannot_commit_once_another_session_has_made_a_row_that_it_found_absent() {
    let fleet = start().await;
    let session = fleet.bypass(1).await;
    for read in [&*get(99), &bump(99), "DELETE FROM cells WHERE id IN (98, 99)"] {
        for then in [
            "SHOW role",
            &get(99),
            &bump(0),
            &bump(99),
            "DELETE FROM cells WHERE id = 99",
            "DELETE FROM cells WHERE id > 9",
            "INSERT INTO cells VALUES (99, 1) ON CONFLICT DO NOTHING",
            "INSERT INTO cells VALUES (99, 1) ON CONFLICT (id) DO UPDATE SET n = 1",
        ] {
            let txn = fleet.begin().await;
            sql(&txn, 1, read).await.unwrap();
            session.batch_execute(ADD).await.unwrap();
            _ = sql(&txn, 1, then).await;
            let ended = txn.commit().await.map_err(|it| it.reason());
            assert_eq!(ended, Err(Some(Reason::Conflict)), "{read}, {then}");
            session.batch_execute("DELETE FROM cells WHERE id = 99").await.unwrap();
        }
    }

    // The row comes while the upsert waits for it.
    let txn = fleet.begin().await;
    sql(&txn, 1, &get(99)).await.unwrap();
    session.batch_execute(&format!("BEGIN; {ADD}")).await.unwrap();
    let commit = async {
        fleet.wait_until_blocked(1, 1).await;
        session.batch_execute("COMMIT").await.unwrap();
    };
    let upsert = format!("{ADD} ON CONFLICT (id) DO UPDATE SET n = 1");
    let (upserted, ()) = tokio::join!(sql(&txn, 1, &upsert), commit);
    assert_eq!(upserted.unwrap_err().reason(), Some(Reason::Conflict));
}

#[tokio::test]
async fn a_transaction_may_itself_make_a_row_that_it_found_absent() {
    let fleet = start().await;
    let upsert = &*format!("{ADD} ON CONFLICT (id) DO UPDATE SET n = 1");
    for write in [
        ADD,
        upsert,
        "INSERT INTO cells VALUES (98 + 1, 0), (0, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO asks VALUES (99)",
        "unlocked INSERT INTO asks VALUES (99)",
        &format!(
            "INSERT INTO cells VALUES (98, 0)\nUPDATE cells SET id = 99 WHERE id = 98\n{upsert}"
        ),
        &format!(
            "ALTER TABLE cells RENAME TO old\nSELECT 1\nALTER TABLE old RENAME TO cells\n{ADD}"
        ),
    ] {
        for then in [&*get(99), &bump(99), upsert] {
            let txn = fleet.begin().await;
            sql(&txn, 1, &format!("{}\n{write}\n{then}", get(99))).await.expect(write);
            txn.commit().await.expect(write);
            fleet.read(1, 99).await;
            fleet.bypass(1).await.batch_execute("DELETE FROM cells WHERE id = 99").await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_handler_may_reject_after_a_keyed_write_that_changed_nothing() {
    let fleet = start().await;
    for write in [
        &*bump(99),
        "UPDATE cells SET n = n - 1 WHERE id = 0 AND n >= 1",
        "INSERT INTO cells VALUES (0, 0) ON CONFLICT DO NOTHING",
    ] {
        let txn = fleet.begin().await;
        assert_eq!(
            sql(&txn, 1, &format!("{write}\nreject")).await,
            Err(Error::rejected("as you wish"))
        );
        txn.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_cycle_through_an_absent_key_is_broken() {
    let fleet = start().await;
    for (first, second) in
        [(&*get(99), ADD), (ADD, &get(99)), (&get(99), "INSERT INTO asks VALUES (99)")]
    {
        let (holder, waiter) = (fleet.begin_briefly().await, fleet.begin_briefly().await);
        sql(&holder, 1, first).await.unwrap();
        tea(&waiter).await.unwrap();
        let key = async { sql(&waiter, 1, second).await.map(drop) };
        assert_broken(second, first_abort(tea(&holder), key).await);
    }
}

/// The writer comes second, and waits without anything that the reader needs.
#[tokio::test]
async fn a_reader_can_go_on_to_insert_its_key_while_a_writer_waits_for_it() {
    let fleet = start().await;
    let upsert = &*format!("{ADD} ON CONFLICT (id) DO UPDATE SET n = 1");
    for (read, write) in [
        (&*get(99), upsert),
        (&get(99), "UPDATE cells SET n = 0 WHERE n > 5"),
        (&bump(99), &bump(99)),
        ("SELECT sum(n) FROM cells", upsert),
    ] {
        let (reader, writer) = (fleet.begin().await, fleet.begin().await);
        sql(&reader, 1, read).await.unwrap();
        let mut writing = Box::pin(sql(&writer, 1, write));
        assert!(timeout(Duration::from_millis(150), &mut writing).await.is_err());
        sql(&reader, 1, &format!("{}\n{ADD}", get(99))).await.expect(write);
        reader.abort();
        writing.await.expect(write);
    }
}

/// Each key is in both databases or in neither. Writers add and remove it in several ways while readers look.
#[tokio::test]
async fn no_reader_sees_a_key_in_one_database_alone() {
    let fleet = Fleet::start(8).await;
    let owner = async |who: u64| {
        let mut random = SmallRng::seed_from_u64(who);
        for _ in 0..40 {
            let (key, way) = (random.random_range(20..24), random.random_range(0..8));
            let banks = if random.random_ratio(1, 4) { [2, 1] } else { [1, 2] };
            let statement = &match way {
                0 => format!(
                    "INSERT INTO cells VALUES ({key}, 1) ON CONFLICT DO NOTHING RETURNING 'new'"
                ),
                1 => format!(
                    "INSERT INTO cells SELECT {key}, 1 ON CONFLICT DO NOTHING RETURNING 'new'"
                ),
                2 | 3 => format!("DELETE FROM cells WHERE id = {key} RETURNING n::text"),
                4 => format!(
                    "UPDATE cells c SET n = n + 1 WHERE c.id = {key} AND n < 3 RETURNING n::text"
                ),
                5 => "SELECT sum(id * n)::text FROM cells WHERE id IN (20, 21, 22, 23)".into(),
                _ => get(key),
            };
            let look = |txn: Caller| async move {
                assert_eq!(
                    sql(&txn, banks[0], statement).await?,
                    sql(&txn, banks[1], statement).await?,
                    "{statement}"
                );
                Ok(())
            };
            fleet.hosts[who as usize % 4].transact(look).await.unwrap();
        }
    };
    join_all((0..6).map(owner)).await;
    fleet.settle().await;
}

async fn look_up_parameters(mut txn: Sql, _: Bytes) -> Result<Bytes> {
    let ids = vec![Some(0), None, Some(99)];
    txn.query("SELECT n FROM cells WHERE id = ANY($1)", &[&ids]).await?;
    txn.query("SELECT n FROM cells WHERE id = $1::bigint LIMIT $2", &[&(1_i64 << 40), &1_i64])
        .await?;
    txn.query("SELECT FROM users WHERE mail IN ($1, $2)", &[&"a", &"it's \\"]).await?;
    Ok(Bytes::new())
}

#[tokio::test]
async fn keys_are_named_by_parameters_and_arrays_too() {
    let mut fleet = start().await;
    fleet.stop_service(1).await;
    let handle = |txn: Sql, lines: Bytes| async move {
        match lines.is_empty() {
            true => look_up_parameters(txn, lines).await,
            false => crate::fleet::obey(txn, lines).await,
        }
    };
    tokio::spawn(amalgam_postgres::serve(fleet.cluster.socket(1), "db", fleet.database(1), handle));
    fleet.read(1, 0).await;
    for write in [
        ADD,
        &bump(0),
        "UPDATE users SET n = 1 WHERE id = 1",
        "INSERT INTO users (mail) VALUES (E'it''s \\\\')",
    ] {
        assert_waits(&fleet, "", write).await;
    }
    let txn = fleet.begin().await;
    sql(&txn, 1, "").await.unwrap();
    assert!(is_free(&fleet, &format!("{}; UPDATE users SET n = 1 WHERE id = 2", bump(1))).await);
    txn.commit().await.unwrap();
}

/// Counts the locks on `cells`.
struct TableLocks(Arc<AtomicU64>);

impl Recorder for TableLocks {
    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        assert_eq!(key.name(), "amalgam_postgres_table_locks_total");
        assert_eq!(Vec::from_iter(key.labels().map(|it| it.value())), ["db", "public.cells"]);
        Counter::from_arc(self.0.clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }

    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}

#[tokio::test]
async fn each_lock_on_a_table_is_counted_and_its_statement_is_logged_once() {
    let (locks, log) = (TableLocks(Arc::default()), tempfile::NamedTempFile::new().unwrap());
    let _recorder = metrics::set_default_local_recorder(&locks);
    let subscriber =
        tracing_subscriber::fmt().with_writer(Arc::new(log.reopen().unwrap())).finish();
    // While there is only one, `tracing` asks the thread that gets to a line first whether anybody wants it.
    let _second = tracing::Dispatch::new(tracing::subscriber::NoSubscriber::new());
    let _subscriber = tracing::subscriber::set_default(subscriber);
    let (fleet, scan) = (Fleet::start(2).await, "SELECT sum(n) FROM cells");
    for statement in [scan, &get(99), &bump(0), scan] {
        sql(&*fleet.begin().await, 1, statement).await.unwrap();
    }
    assert_eq!(locks.0.load(Relaxed), 2);
    let log = std::fs::read_to_string(log.path()).unwrap();
    let lines = Vec::from_iter(log.lines().filter(|it| it.contains("locks whole tables")));
    assert!(
        matches!(lines[..], [line] if line.contains(scan) && line.contains("public.cells")),
        "{log}"
    );
}
