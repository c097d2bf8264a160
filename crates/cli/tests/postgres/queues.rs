//! Who waits for whom, and for how long.

use amalgam::Reason;
use tokio::time::timeout;

use crate::{
    fleet::{Fleet, bump, eventually, get, sql},
    isolation::{is_free, just_after},
};

#[tokio::test]
async fn readers_that_keep_coming_do_not_starve_a_writer() {
    let fleet = Fleet::start(4).await;
    for write in [&bump(0), "UPDATE cells SET n = 1 WHERE id IN (0, 1)", "UPDATE cells SET n = 2"] {
        assert_passes_readers(&fleet, &get(0), write).await;
    }
}

pub async fn assert_passes_readers(fleet: &Fleet, read: &str, write: &str) {
    let (mut reader, writer) = (fleet.begin().await, fleet.begin_briefly().await);
    sql(&reader, 1, read).await.unwrap();
    // Each reader leaves once the next has the row, or has to wait for it.
    let relay = async {
        loop {
            let next = fleet.begin().await;
            {
                let mut reading = std::pin::pin!(sql(&next, 1, read));
                let early = timeout(std::time::Duration::from_millis(300), &mut reading).await;
                reader.abort();
                if early.is_err() {
                    reading.await.unwrap();
                }
            }
            reader = next;
        }
    };
    tokio::select! {
        written = sql(&writer, 1, write) => drop(written.expect(write)),
        () = relay => {}
    }
}

#[tokio::test]
async fn a_wait_for_an_absent_key_obeys_nowait_and_the_timeouts() {
    let fleet = Fleet::start(4).await;
    let reader = fleet.begin().await;
    sql(&reader, 1, &get(99)).await.unwrap();
    for (lines, code) in [
        ("SELECT FROM cells WHERE id = 99 FOR UPDATE NOWAIT", "55P03"),
        ("SET LOCAL lock_timeout = '50ms'\nINSERT INTO cells VALUES (99)", "55P03"),
        ("SET LOCAL statement_timeout = '1s'\nINSERT INTO cells SELECT 99", "57014"),
    ] {
        let error = sql(&*fleet.begin_briefly().await, 1, lines).await.unwrap_err();
        assert!(error.to_string().contains(code), "{lines}: {error}");
    }
}

#[tokio::test]
async fn a_lock_that_is_not_waited_for_is_free_once_its_holder_has_committed() {
    let fleet = Fleet::start(2).await;
    for take in [
        "SELECT pg_try_advisory_xact_lock(1)::text",
        "SELECT 'true' FROM cells WHERE id = 0 FOR UPDATE NOWAIT",
    ] {
        let again = just_after(&fleet, &format!("{take}\n{}", bump(0)), fleet.commit(take)).await;
        assert_eq!(again, Ok("true".into()), "{take}");
    }
}

#[tokio::test]
async fn a_scan_for_update_shares_its_table_with_no_other() {
    let fleet = Fleet::start(2).await;
    let take = "SELECT FROM cells LIMIT 1 FOR UPDATE SKIP LOCKED";
    let worker = fleet.begin().await;
    sql(&worker, 1, take).await.unwrap();
    assert!(is_free(&fleet, "TABLE cells").await);
    let second = fleet.commit(&format!("SET LOCAL lock_timeout = 1\n{take}")).await;
    assert_eq!(second.unwrap_err().reason(), Some(Reason::Conflict));
}

#[tokio::test]
async fn a_transaction_in_doubt_holds_up_no_unlocked_read_of_other_rows() {
    let fleet = Fleet::start(2).await;
    let (late, _commit) = fleet.leave_in_doubt(&bump(0)).await;
    sql(&*fleet.begin().await, 1, &format!("unlocked {}", get(1))).await.unwrap();
    assert!(!fleet.prepared(1).await.is_empty(), "it was held up");
    late.deliver();
}

#[tokio::test]
async fn a_transaction_in_doubt_holds_up_only_the_unlocked_statements_that_could_miss_it() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE notes (cell int REFERENCES cells); CREATE TABLE posts (n int);
        CREATE VIEW every AS TABLE cells; CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM cells; END'";
    fleet.alter(schema).await;
    for (id, (text, waits)) in (10..).zip([
        ("SELECT count(*) FROM notes, posts", false),
        ("INSERT INTO posts VALUES (1)", false),
        ("SELECT FROM cells WHERE id = NEW", true),
        ("TABLE every", true),
        ("SELECT total()", true),
        ("INSERT INTO notes VALUES (NEW)", true),
    ]) {
        let (late, commit) =
            fleet.leave_in_doubt(&format!("INSERT INTO cells VALUES ({id})")).await;
        let lines = format!(
            "SET LOCAL lock_timeout = 1\nunlocked {}",
            text.replace("NEW", &id.to_string())
        );
        let reason = sql(&*fleet.begin().await, 1, &lines).await.err().and_then(|it| it.reason());
        late.deliver();
        // On a slow machine, the votes' time may have run out first.
        if commit.await.unwrap().is_ok() {
            assert_eq!(reason, waits.then_some(Reason::Conflict), "{text}");
        }
        fleet.settle().await;
    }
}

/// Whether this statement waits for a transaction in doubt. Nothing if that has run out of time, as on a slow machine.
async fn waits_for(fleet: &Fleet, in_doubt: &str, lines: &str) -> Option<bool> {
    let (late, commit) = fleet.leave_in_doubt(in_doubt).await;
    let ended =
        sql(&*fleet.begin().await, 1, &format!("SET LOCAL lock_timeout = 1\n{lines}")).await;
    late.deliver();
    let has_committed = commit.await.unwrap().is_ok();
    fleet.settle().await;
    let ended = ended.inspect_err(|it| assert!(it.to_string().contains("55P03"), "{lines}: {it}"));
    has_committed.then_some(ended.is_err())
}

#[tokio::test]
async fn an_unlocked_statement_waits_for_a_write_in_doubt_that_no_text_shows() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE base (n int); CREATE TABLE heir () INHERITS (base);
        CREATE TABLE codes (id varchar(2) PRIMARY KEY);
        CREATE TABLE posts (n int PRIMARY KEY); CREATE TABLE late (n int PRIMARY KEY);
        CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO heir VALUES (1); RETURN NULL; END';
        CREATE TRIGGER post AFTER INSERT ON posts FOR EACH ROW EXECUTE FUNCTION post();
        CREATE CONSTRAINT TRIGGER post AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
        CREATE TABLE parts (n int) PARTITION BY LIST (n); CREATE TABLE rest PARTITION OF parts DEFAULT;
        CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = count(*) FROM heir; RETURN NEW; END';
        CREATE TRIGGER fill BEFORE INSERT ON rest FOR EACH ROW EXECUTE FUNCTION fill()";
    fleet.alter(schema).await;
    let mut passed = Vec::new();
    for (write, read) in [
        ("INSERT INTO posts VALUES (1)", "TABLE heir"),
        ("unlocked INSERT INTO posts VALUES (2)", "TABLE heir"),
        ("INSERT INTO late VALUES (1)", "TABLE heir"),
        ("unlocked INSERT INTO late VALUES (2)", "TABLE heir"),
        ("INSERT INTO heir VALUES (1)", "TABLE base"),
        ("INSERT INTO codes VALUES ('ab ')", "SELECT FROM codes WHERE id = 'ab'"),
        ("INSERT INTO heir VALUES (1)", "INSERT INTO parts VALUES (0)"),
    ] {
        let waits = waits_for(&fleet, write, &format!("unlocked {read}")).await;
        passed.extend((waits == Some(false)).then_some((write, read)));
    }
    assert!(passed.is_empty(), "{passed:#?}");
}

#[tokio::test]
async fn a_transaction_in_doubt_holds_up_no_function_that_reads_other_tables() {
    let mut fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE posts (n int);
        CREATE FUNCTION size(name text) RETURNS bigint LANGUAGE plpgsql AS $$DECLARE n bigint; BEGIN
            EXECUTE 'SELECT count(*) FROM ' || name INTO n; RAISE division_by_zero;
            EXCEPTION WHEN division_by_zero THEN RETURN n; END$$";
    fleet.alter(schema).await;
    for locks_reads in [true, false] {
        if !locks_reads {
            fleet.stop_service(1).await;
            fleet.wait_for_servers(1, 1).await;
            fleet.serve(1, fleet.database(1).with_unlocked_reads());
            fleet.settle().await;
        }
        for (text, waits) in [
            ("INSERT INTO posts SELECT size('posts')", false),
            ("SELECT size('cells')", true),
            ("SELECT size('cells') / 0", true),
        ] {
            let write = "UPDATE cells SET n = n + 1 WHERE id > 8";
            let waited = waits_for(&fleet, write, &format!("unlocked {text}")).await;
            assert_ne!(waited, Some(!waits), "{text}, {locks_reads}");
        }
    }
}

#[tokio::test]
async fn a_transaction_that_an_earlier_run_left_in_doubt_holds_up_only_its_tables() {
    let mut fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE posts (id int PRIMARY KEY)").await;
    for (id, (lines, waits)) in (10..).zip([
        ("SELECT FROM posts WHERE id = 1\nunlocked TABLE posts", false),
        ("SELECT FROM cells WHERE id = NEW", true),
        ("unlocked SELECT FROM cells WHERE id = NEW", true),
        ("unlocked TABLE cells", true),
    ]) {
        let (late, commit) =
            fleet.leave_in_doubt(&format!("INSERT INTO cells VALUES ({id})")).await;
        fleet.stop_service(1).await;
        fleet.wait_for_servers(1, 1).await;
        fleet.start_service(1);
        fleet.wait_for_servers(1, 2).await;
        let lines =
            format!("SET LOCAL lock_timeout = 1\n{}", lines.replace("NEW", &id.to_string()));
        let reason = sql(&*fleet.begin().await, 1, &lines).await.err().and_then(|it| it.reason());
        late.deliver();
        commit.await.unwrap().expect("it was held up until the votes' time had run out");
        assert_eq!(reason, waits.then_some(Reason::Conflict), "{lines}");
        fleet.settle().await;
    }
}

#[tokio::test]
async fn a_deferred_constraint_that_cannot_wait_any_longer_says_why() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let holder = fleet.begin().await;
    sql(&holder, 1, "SELECT FROM cells WHERE id = 0 FOR UPDATE").await.unwrap();
    let error = fleet.commit("INSERT INTO notes VALUES (0)").await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Conflict), "{error}");
    assert!(error.to_string().contains("SET CONSTRAINTS"), "{error}");
}

#[tokio::test]
async fn a_waiter_that_aborts_frees_its_rows_and_costs_no_backend() {
    let fleet = Fleet::start(2).await;
    let (holder, pid) = (fleet.begin().await, "SELECT pg_backend_pid()::text");
    sql(&holder, 1, &bump(0)).await.unwrap();
    let stubborn = format!(
        "unlocked DO 'BEGIN LOOP BEGIN {}; EXCEPTION WHEN query_canceled THEN END; END LOOP; END'",
        bump(0)
    );
    for wait in [bump(0), stubborn] {
        let waiter = fleet.begin().await;
        let before = sql(&waiter, 1, &format!("{}\n{pid}", bump(1))).await.unwrap();
        tokio::select! {
            ended = sql(&waiter, 1, &wait) => panic!("{ended:?}"),
            () = fleet.wait_until_blocked(1, 1) => {}
        }
        waiter.abort();
        assert_eq!(fleet.commit(&get(1)).await.unwrap(), "0");
        assert!(
            fleet.commit(pid).await.unwrap() == before || wait != bump(0),
            "it has a new backend"
        );
    }
}

#[tokio::test]
async fn the_search_for_a_rows_sharers_asks_nobody_whose_keys_name_other_rows() {
    let (fleet, mut idle) = (Fleet::start(9).await, Vec::new());
    fleet.alter("CREATE TABLE notes (n int)").await;
    let lines = (0..7).map(|it| if it % 2 == 0 { bump(it) } else { get(it) });
    for line in lines.chain(["TABLE notes".into()]) {
        idle.push(fleet.begin().await);
        sql(idle.last().unwrap(), 1, &line).await.unwrap();
    }
    let (waiter, row) = (fleet.begin().await, bump(0));
    let asked = "SELECT query FROM pg_stat_activity WHERE query LIKE 'ROLLBACK TO amalgam_look%'";
    // The row's holder may be asked, and so may the one whose rows no key names.
    let search = async {
        eventually(async || fleet.peek(1, asked).await.len() >= 2).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    };
    tokio::select! {
        ended = sql(&waiter, 1, &row) => panic!("{ended:?}"),
        () = search => assert_eq!(fleet.peek(1, asked).await.len(), 2),
    }
}

#[tokio::test]
async fn readers_that_can_yield_are_turned_away_from_a_long_queue_for_a_row() {
    let (fleet, row) = (Fleet::start(16).await, &*get(0));
    let holder = fleet.begin().await;
    sql(&holder, 1, &bump(0)).await.unwrap();
    let host = fleet.hosts[0].with_yielding(true);
    let read = async || sql(&*host.begin().await?, 1, row).await;
    let mut reads = futures::stream::FuturesUnordered::from_iter((0..15).map(|_| read()));
    tokio::select! {
        Some(ended) = futures::StreamExt::next(&mut reads) => {
            assert_eq!(ended.unwrap_err().reason(), Some(Reason::Overload));
        }
        () = fleet.wait_until_blocked(1, 15) => panic!("one row's queue has taken every connection"),
    }
}
