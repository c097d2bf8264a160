//! What a statement reads stays as it is, and nothing else is held up.

use std::time::Duration;

use amalgam::{Error, Reason};
use tokio::time::{sleep, timeout};

use crate::fleet::{BANKS, Fleet, bump, get, signal, sql, stop_asleep};

const HIDDEN: &str = "
    CREATE VIEW seen AS SELECT * FROM cells;
    CREATE FUNCTION total() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN sum(n) FROM cells; END';
    CREATE TABLE notes (id int PRIMARY KEY, n numeric);
    INSERT INTO notes VALUES (0, 0);
    CREATE TABLE sums (n numeric);
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = total(); RETURN NEW; END';
    CREATE TRIGGER fill BEFORE INSERT ON sums FOR EACH ROW EXECUTE FUNCTION fill();
    CREATE TABLE defaults (id int, n numeric DEFAULT total());
    CREATE FUNCTION sly() RETURNS numeric LANGUAGE plpgsql AS
        'DECLARE n numeric; BEGIN n = total(); RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN RETURN n; END';
    CREATE TABLE pieces (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF pieces FOR VALUES FROM (0) TO (100)";

/// Whether a session can run the statement without waiting for a lock. It leaves nothing changed.
pub async fn is_free(fleet: &Fleet, statement: &str) -> bool {
    let probe = format!("BEGIN; SET LOCAL lock_timeout = 1; {statement}; ROLLBACK");
    match fleet.bypass(1).await.batch_execute(&probe).await {
        Err(error) if error.code().is_some_and(|it| it.code() == "55P03") => false,
        other => other.map(|()| true).unwrap(),
    }
}

#[tokio::test]
async fn nobody_can_change_what_a_statement_has_read_however_it_read_it() {
    let fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute(HIDDEN).await.unwrap();
    let (update, insert) = (&*bump(0), "INSERT INTO cells VALUES (99, 1)");
    for (read, write) in [
        (&*get(0), update),
        ("UPDATE cells SET n = n - 5 WHERE id = 0 AND n >= 5", update),
        ("UPDATE cells SET n = 0 WHERE n > 0", update),
        ("SELECT sum(n) FROM cells", insert),
        ("SELECT count(*) FROM cells WHERE id = 0", update),
        ("SELECT n FROM cells WHERE n = 0 FOR SHARE", insert),
        ("SELECT n FROM cells WHERE id = 1 OR id = 99", insert),
        (
            "INSERT INTO cells VALUES (0, 0) ON CONFLICT DO NOTHING",
            "DELETE FROM cells WHERE id = 0",
        ),
        ("SELECT n FROM seen WHERE id = 99", insert),
        ("SELECT total() FROM cells WHERE id = 1", update),
        ("SELECT query_to_xml('TABLE cells', true, true, '') FROM notes WHERE id = 0", update),
        ("UPDATE notes SET n = total() WHERE id = 0", update),
        ("INSERT INTO sums VALUES (0)", update),
        ("INSERT INTO defaults (id) VALUES (0)", update),
        ("SELECT sly()", update),
        (&format!("{}\nUPDATE cells SET n = 0 WHERE n > 5", bump(1)), update),
        (&format!("unlocked {}\nSELECT sum(n) FROM cells", get(1)), update),
        ("SELECT c.n FROM cells c WHERE c.id IN (0, 99)", update),
        ("DECLARE later CURSOR FOR TABLE cells", update),
        ("SELECT n FROM pieces WHERE id = 5", "INSERT INTO pieces VALUES (5, 0)"),
    ] {
        let txn = fleet.begin().await;
        sql(&txn, 1, read).await.unwrap();
        assert!(!is_free(&fleet, write).await, "{read}");
        txn.abort();
        fleet.settle().await;
    }
}

/// No name in the statement is that of a function.
#[tokio::test]
async fn a_read_behind_an_operator_a_cast_or_a_domain_is_locked() {
    let fleet = Fleet::start(2).await;
    let session = fleet.bypass(1).await;
    session.batch_execute(HIDDEN).await.unwrap();
    let grant = "GRANT CREATE ON DATABASE postgres TO clerk";
    fleet.session(1, "postgres").await.batch_execute(grant).await.unwrap();
    let mut missed = Vec::new();
    for (schema, read) in [
        (
            "CREATE FUNCTION odd.plus(numeric) RETURNS numeric RETURN $1 + total();
             CREATE OPERATOR odd.### (RIGHTARG = numeric, FUNCTION = odd.plus)",
            "SET LOCAL search_path = public, odd\nSELECT ### n FROM notes WHERE id = 0",
        ),
        (
            "CREATE TYPE odd.wrapped AS (n numeric);
             CREATE FUNCTION odd.wrap(numeric) RETURNS odd.wrapped RETURN ROW(total())::odd.wrapped;
             CREATE CAST (numeric AS odd.wrapped) WITH FUNCTION odd.wrap",
            "SELECT n::odd.wrapped FROM notes WHERE id = 0",
        ),
        (
            "CREATE DOMAIN odd.enough AS numeric CHECK (VALUE >= total());
             CREATE TABLE odd.limits (n odd.enough)",
            "INSERT INTO odd.limits VALUES (0)",
        ),
        (
            "CREATE DOMAIN odd.filled AS numeric DEFAULT total();
             CREATE TABLE odd.totals (id int, n odd.filled)",
            "INSERT INTO odd.totals (id) VALUES (0)",
        ),
    ] {
        session.batch_execute(&format!("CREATE SCHEMA odd; {schema}")).await.unwrap();
        let txn = fleet.begin().await;
        sql(&txn, 1, read).await.unwrap();
        missed.extend(is_free(&fleet, &bump(0)).await.then_some(read));
        txn.abort();
        session.batch_execute("DROP SCHEMA odd CASCADE").await.unwrap();
    }
    assert!(missed.is_empty(), "{missed:?}");
}

/// The catalog notes no dependence on PostgreSQL's own functions.
#[tokio::test]
async fn so_is_one_that_a_default_or_a_check_gives_to_postgres_as_text() {
    let fleet = Fleet::start(2).await;
    let (session, mut missed) = (fleet.bypass(1).await, Vec::new());
    let copy = "query_to_xml('TABLE cells', true, true, '')::text";
    let by_address = copy.replace("TABLE cells", "SELECT id FROM notes WHERE ctid = ''(0,1)''");
    let (row, own_row) = (&*bump(0), "DELETE FROM notes");
    for (domain, column, write) in [
        (String::new(), format!("text DEFAULT {copy}"), row),
        (String::new(), format!("text CHECK ({copy} <> note)"), row),
        (format!("DEFAULT {copy}"), "copied".into(), row),
        (format!("CHECK ({copy} <> VALUE)"), "copied".into(), row),
        (String::new(), format!("text DEFAULT {by_address}"), own_row),
    ] {
        let schema = format!(
            "CREATE DOMAIN copied AS text {domain}; CREATE TABLE notes (id int, note {column});
             INSERT INTO notes VALUES (0, '')"
        );
        session.batch_execute(&schema).await.unwrap();
        let txn = fleet.begin().await;
        let lines = "SET LOCAL enable_seqscan = off\nunlocked SELECT id FROM notes\nINSERT INTO notes VALUES (1)";
        sql(&txn, 1, lines).await.unwrap();
        missed.extend(is_free(&fleet, write).await.then_some(schema));
        txn.abort();
        session.batch_execute("DROP TABLE notes; DROP DOMAIN copied").await.unwrap();
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

/// The check of a unique key counts as no scan, and its lock goes with the error.
#[tokio::test]
async fn a_row_that_a_function_finds_by_failing_to_insert_it_is_locked() {
    let fleet = Fleet::start(2).await;
    let body = "BEGIN INSERT INTO cells VALUES (0, 0); EXCEPTION WHEN unique_violation THEN END";
    let function = format!("CREATE FUNCTION ensure() RETURNS void LANGUAGE plpgsql AS '{body}'");
    for (schema, read) in [("", &*format!("DO '{body}'")), (&function, "SELECT ensure()")] {
        fleet.bypass(1).await.batch_execute(schema).await.unwrap();
        let txn = fleet.begin().await;
        sql(&txn, 1, &format!("{}\n{read}", bump(1))).await.unwrap();
        assert!(!is_free(&fleet, "DELETE FROM cells WHERE id = 0").await, "{read}");
        txn.abort();
        fleet.settle().await;
    }
}

/// The lock that the function takes by itself comes after its read.
#[tokio::test]
async fn a_function_that_copies_a_table_and_then_empties_it_loses_no_commit() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE archive (LIKE cells);
                  CREATE FUNCTION close_books() RETURNS void LANGUAGE plpgsql AS
                      'BEGIN INSERT INTO archive TABLE cells; TRUNCATE cells; END'";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (writer, closer) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 1, "INSERT INTO cells VALUES (10, 7)").await.unwrap();
    let write = async {
        fleet.wait_until_blocked(1, 1).await;
        writer.commit().await.unwrap();
    };
    tokio::join!(sql(&closer, 1, "SELECT close_books()"), write).0.unwrap();
    // A table that a statement makes, or renames, has no other name to be locked by.
    let sum = "CREATE TABLE copy (n bigint PRIMARY KEY)
               ALTER TABLE archive RENAME TO books
               INSERT INTO copy SELECT sum(n) FROM books
               SELECT n::text FROM copy";
    assert_eq!(sql(&closer, 1, sum).await.unwrap(), "7");
    closer.commit().await.unwrap();
}

/// By the end of the statement, the catalog no longer shows the table that it has read.
#[tokio::test]
async fn nor_does_one_that_copies_a_table_and_then_drops_it() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE inbox (id serial PRIMARY KEY, note text);
                  CREATE TABLE archive (LIKE inbox); CREATE VIEW latest AS TABLE inbox";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (writer, closer) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 1, "INSERT INTO inbox VALUES (0, 'tea')").await.unwrap();
    let write = async {
        fleet.wait_until_blocked(1, 1).await;
        writer.commit().await.unwrap();
    };
    let close = "DO 'BEGIN INSERT INTO archive TABLE inbox; DROP TABLE inbox CASCADE; END'";
    tokio::join!(sql(&closer, 1, close), write).0.unwrap();
    let scratch = "DO 'BEGIN CREATE TABLE scratch AS TABLE archive; DROP TABLE scratch; END'";
    sql(&closer, 1, scratch).await.unwrap();
    assert_eq!(sql(&closer, 1, "SELECT note FROM archive").await.unwrap(), "tea");
    closer.commit().await.unwrap();
}

/// The table's count of scans includes those of its indexes, and goes down by one that is dropped.
#[tokio::test]
async fn nor_does_one_that_reads_by_an_index_and_then_drops_that() {
    let fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute("CREATE INDEX amounts ON cells (n)").await.unwrap();
    let (writer, closer) = (fleet.begin().await, fleet.begin().await);
    sql(&writer, 1, "INSERT INTO cells VALUES (10, 7)").await.unwrap();
    let write = async {
        fleet.wait_until_blocked(1, 1).await;
        writer.commit().await.unwrap();
    };
    let close = "SET LOCAL enable_seqscan = off
                 DO 'BEGIN DELETE FROM cells WHERE n = 7; DROP INDEX amounts; END'
                 SELECT count(*)::text FROM cells WHERE n = 7";
    assert_eq!(tokio::join!(sql(&closer, 1, close), write).0.unwrap(), "0");
}

/// PostgreSQL counts that as no scan, and the table's lock is not new.
#[tokio::test]
async fn a_row_that_is_read_by_its_address_is_locked() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let read = "SET LOCAL enable_seqscan = off\nSELECT n::text FROM cells WHERE ctid = '(0,1)'";
    sql(&txn, 1, &format!("unlocked {}\n{read}", get(1))).await.unwrap();
    assert!(!is_free(&fleet, &bump(0)).await);
}

/// The insert would account for the blocks that were fetched.
#[tokio::test]
async fn so_is_one_that_is_read_beside_an_insert_into_its_table() {
    let fleet = Fleet::start(2).await;
    let copy = |source| format!("INSERT INTO cells SELECT 10, n FROM {source}");
    let (row, mut missed) = ("cells WHERE ctid = '(0,1)'", Vec::new());
    let escaped = r#"cells WHERE U&"ct\0069d" = '(0,1)'"#;
    let counted = "(SELECT word::bigint AS n FROM \
        ts_stat('SELECT n::text::tsvector FROM cells WHERE ct' || $$id = '(0,1)'$$)) AS words";
    let function = |body| format!("FUNCTION first() RETURNS TABLE (n bigint) LANGUAGE sql {body}");
    for (object, source) in [
        ("SEQUENCE first".into(), row),
        ("TABLE first ()".into(), escaped),
        ("TYPE first AS ()".into(), counted),
        (format!("VIEW first AS SELECT n FROM {counted}"), "first"),
        (function(format!("AS $f$SELECT n FROM {escaped}$f$")), "first()"),
        (function(format!("AS $f$SELECT n FROM {counted}$f$")), "first()"),
        (format!("VIEW first AS SELECT n FROM {row}"), "first"),
        (function(format!("AS $$SELECT n FROM {row}$$")), "first()"),
        (function(format!("BEGIN ATOMIC SELECT n FROM {row}; END")), "first()"),
        (
            "FUNCTION first(query text) RETURNS TABLE (n bigint) LANGUAGE plpgsql
             AS 'BEGIN RETURN QUERY EXECUTE query; END'"
                .into(),
            "first('SELECT n FROM cells WHERE ct' || $$id = '(0,1)'$$)",
        ),
    ] {
        let session = fleet.bypass(1).await;
        session.batch_execute(&format!("CREATE {object}")).await.unwrap();
        let txn = fleet.begin().await;
        let read = format!("SET LOCAL enable_seqscan = off\nunlocked {}\n{}", get(1), copy(source));
        sql(&txn, 1, &read).await.unwrap();
        missed.extend(is_free(&fleet, &bump(0)).await.then_some(object.clone()));
        txn.abort();
        fleet.settle().await;
        let kind = object.split(' ').next().unwrap();
        session.batch_execute(&format!("DROP {kind} first")).await.unwrap();
    }
    assert!(missed.is_empty(), "{missed:?}");
}

/// No lock of a reader's would keep such a refresh out.
#[tokio::test]
async fn a_materialized_view_does_not_change_under_its_reader() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE MATERIALIZED VIEW kept AS TABLE cells; CREATE UNIQUE INDEX ON kept (id)";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    sql(&reader, 1, "TABLE kept").await.unwrap();
    assert!(!is_free(&fleet, "REFRESH MATERIALIZED VIEW kept").await);
    let refresh = format!("{}\nREFRESH MATERIALIZED VIEW CONCURRENTLY kept", bump(0));
    let refreshed = sql(&writer, 1, &refresh).await;
    assert!(refreshed.is_err() || writer.commit().await.is_err());
}

#[tokio::test]
async fn a_statement_with_a_key_leaves_the_other_rows_free() {
    let fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute(HIDDEN).await.unwrap();
    let txn = fleet.begin().await;
    for statement in [
        &*get(0),
        &bump(1),
        "UPDATE cells SET n = greatest(abs(n), 3) WHERE id = 2 AND n >= 0 RETURNING now()::text",
        "SELECT n FROM public.cells WHERE id = 3 FOR UPDATE",
        "DELETE FROM cells WHERE id = 4",
        "INSERT INTO cells VALUES (10, 0), (11, 0)",
        "INSERT INTO cells VALUES (5, 0) ON CONFLICT (id) DO UPDATE SET n = cells.n + 1",
        "SELECT count(*) FROM notes",
        "unlocked SELECT sum(n) FROM cells",
    ] {
        sql(&txn, 1, statement).await.unwrap();
        assert!(is_free(&fleet, &bump(9)).await, "{statement}");
    }
    txn.commit().await.unwrap();
}

#[tokio::test]
async fn a_statement_that_is_run_again_takes_effect_once() {
    let fleet = Fleet::start(2).await;
    let txn = fleet.begin().await;
    let all = "UPDATE cells SET n = n + 1\nSELECT sum(n)::text FROM cells";
    assert_eq!(sql(&txn, 1, all).await.unwrap(), "10");
    txn.commit().await.unwrap();
    assert_eq!(fleet.read(1, 9).await, 1);
}

#[tokio::test]
async fn a_snapshot_that_locks_cannot_protect_must_be_asked_for_by_name() {
    let mut fleet = Fleet::start(2).await;
    let lines = format!("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ\n{}", get(0));
    let error = sql(&*fleet.begin().await, 1, &lines).await.unwrap_err();
    assert!(error.to_string().contains("Sql::unlocked"), "{error}");

    fleet.stop_service(1).await;
    let _service = fleet.serve(1, fleet.database(1).with_unlocked_reads());
    fleet.read(1, 0).await;
    let txn = fleet.begin().await;
    sql(&txn, 1, &lines).await.unwrap();
    assert!(is_free(&fleet, &bump(0)).await);
}

#[tokio::test]
async fn plain_selects_show_no_mix() {
    let fleet = Fleet::start(2).await;
    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    let before = sql(&reader, 1, &get(0)).await.unwrap();
    let mut writer = tokio::spawn(async move {
        for bank in BANKS {
            sql(&writer, bank, &bump(0)).await?;
        }
        writer.commit().await
    });
    tokio::select! {
        _ = &mut writer => panic!("the writer got past the reader"),
        () = fleet.wait_until_blocked(1, 1) => {}
    }
    assert_eq!(sql(&reader, 2, &get(0)).await.unwrap(), before);
    reader.commit().await.unwrap();
    writer.await.unwrap().unwrap();
}

/// Row locks alone would show it the row that was changed, and not the one that was added.
#[tokio::test]
async fn for_share_shows_no_mix() {
    let fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute("UPDATE cells SET n = 100 WHERE id = 0").await.unwrap();
    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    let transfer = "UPDATE cells SET n = n - 5 WHERE id = 0\nINSERT INTO cells VALUES (10, 5)";
    sql(&writer, 1, transfer).await.unwrap();
    let read = async {
        let sum = sql(&reader, 1, "SELECT sum(n)::text FROM (SELECT n FROM cells FOR SHARE) c");
        let sum = sum.await?;
        reader.commit().await.map(|()| sum)
    };
    let write = async {
        fleet.wait_until_blocked(1, 1).await;
        writer.commit().await.unwrap();
    };
    let (sum, ()) = tokio::join!(read, write);
    assert_eq!(sum.unwrap(), "100");
}

#[tokio::test]
async fn a_deferred_constraint_sees_an_acknowledged_commit() {
    let fleet = Fleet::start(4).await;
    let schema = "CREATE TABLE cargo (cell int REFERENCES cells DEFERRABLE INITIALLY DEFERRED)";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (child, parent) = (fleet.begin().await, fleet.begin().await);
    sql(&child, 1, "INSERT INTO cargo VALUES (10)").await.unwrap();
    sql(&parent, 1, "INSERT INTO cells VALUES (10, 0)").await.unwrap();
    // The parent's connection is slow for a moment, so its COMMIT PREPARED is late.
    let pid = sql(&parent, 1, "SELECT pg_backend_pid()::text").await.unwrap();
    let (ballot, commit) = (fleet.wire(1).hold("Ballot"), tokio::spawn(parent.commit()));
    let ballot = ballot.await;
    stop_asleep(&fleet.session(1, "postgres").await, &pid).await;
    ballot.deliver();
    commit.await.unwrap().unwrap();

    let resume = async {
        sleep(Duration::from_millis(300)).await;
        signal("-CONT", &pid);
    };
    let (ended, ()) = tokio::join!(child.commit(), resume);
    assert!(ended.as_ref().map_or_else(Error::is_transient, |()| true), "{ended:?}");
}

/// Commits these lines at the first bank, and runs `next` while that bank's COMMIT PREPARED is late.
pub async fn just_after<T>(fleet: &Fleet, lines: &str, next: impl Future<Output = T>) -> T {
    let txn = fleet.begin().await;
    let pid = sql(&txn, 1, &format!("{lines}\nSELECT pg_backend_pid()::text")).await.unwrap();
    let (ballot, commit) = (fleet.wire(1).hold("Ballot"), tokio::spawn(txn.commit()));
    let ballot = ballot.await;
    stop_asleep(&fleet.session(1, "postgres").await, &pid).await;
    ballot.deliver();
    commit.await.unwrap().unwrap();
    let resume = async {
        sleep(Duration::from_millis(300)).await;
        signal("-CONT", &pid);
    };
    tokio::join!(next, resume).0
}

const BOOKINGS: &str = "
    CREATE TABLE bookings (room int);
    CREATE FUNCTION beds() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE FUNCTION fits() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        IF count(*) > beds() FROM bookings WHERE room = NEW.room THEN RAISE ''it is full''; END IF;
        RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER fits AFTER INSERT ON bookings INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION fits()";

/// No lock makes it wait for the other booking. The second time it gets no last call.
#[tokio::test]
async fn a_deferred_trigger_sees_an_acknowledged_commit_although_reads_are_unlocked() {
    let mut fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(BOOKINGS).await.unwrap();
    fleet.stop_service(1).await;
    let _service = fleet.serve(1, fleet.database(1).with_unlocked_reads());
    fleet.read(1, 0).await;
    for room in 0..2 {
        fleet.wire(1).strip_offers(room == 1);
        let (book, late) = (format!("INSERT INTO bookings VALUES ({room})"), fleet.begin().await);
        sql(&late, 1, &book).await.unwrap();
        let error = just_after(&fleet, &book, late.commit()).await.expect_err("it is booked twice");
        assert!(error.to_string().contains("it is full"), "{error}");
    }
}

/// Nor does any lock make it wait for a new function.
#[tokio::test]
async fn and_it_sees_an_acknowledged_change_to_the_catalog() {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(BOOKINGS).await.unwrap();
    let late = fleet.begin().await;
    sql(&late, 1, "INSERT INTO bookings VALUES (0)").await.unwrap();
    let close = "CREATE OR REPLACE FUNCTION beds() RETURNS int LANGUAGE sql AS 'SELECT 0'";
    let error =
        just_after(&fleet, close, late.commit()).await.expect_err("it ran the old function");
    assert!(error.to_string().contains("it is full"), "{error}");
}

/// The snapshot is to be that of the handler's first query. Another transaction has locks here meanwhile.
#[tokio::test]
async fn an_unlocked_setting_or_a_rejection_takes_no_snapshot() {
    let fleet = Fleet::start(4).await;
    let (holder, reader) = (fleet.begin().await, fleet.begin().await);
    sql(&holder, 1, &get(1)).await.unwrap();
    let set = "unlocked SET TRANSACTION ISOLATION LEVEL REPEATABLE READ\nreject";
    assert!(matches!(sql(&reader, 1, set).await, Err(Error::Rejected(_))));
    fleet.hosts[0].transact(|txn| async move { sql(&txn, 1, &bump(0)).await }).await.unwrap();
    assert_eq!(sql(&reader, 1, &format!("unlocked {}", get(0))).await.unwrap(), "1");
}

#[tokio::test]
async fn nor_does_any_other_statement_for_which_postgres_takes_none() {
    let fleet = Fleet::start(4).await;
    let openings = ["SAVEPOINT a", "SET CONSTRAINTS ALL DEFERRED", "UNLISTEN *", ";"];
    for (before, opening) in openings.into_iter().enumerate() {
        let reader = fleet.begin().await;
        let set = "unlocked SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";
        sql(&reader, 1, &format!("{set}\nunlocked {opening}")).await.unwrap();
        fleet.hosts[0].transact(|txn| async move { sql(&txn, 1, &bump(0)).await }).await.unwrap();
        let seen = sql(&reader, 1, &format!("unlocked {}", get(0))).await.unwrap();
        assert_eq!(seen, (before + 1).to_string(), "{opening}");
    }
}

/// PostgreSQL checks these on the rows as they were, without waiting for a prepared transaction.
#[tokio::test]
async fn no_constraint_fails_for_want_of_what_may_have_been_acknowledged() {
    let fleet = Fleet::start(2).await;
    fleet
        .bypass(1)
        .await
        .batch_execute("CREATE TABLE cargo (cell int REFERENCES cells)")
        .await
        .unwrap();
    for (earlier, later) in [
        (&*bump(1), "UPDATE cells SET n = n - 1 WHERE id = 1"),
        ("INSERT INTO cells VALUES (10, 0)", "INSERT INTO cargo VALUES (10)"),
    ] {
        let ((late, commit), txn) = (fleet.leave_in_doubt(earlier).await, fleet.begin().await);
        let mut later = Box::pin(sql(&txn, 1, later));
        assert!(timeout(Duration::from_millis(200), &mut later).await.is_err());
        late.deliver();
        later.await.unwrap();
        commit.await.unwrap().unwrap();
        txn.commit().await.unwrap();
        fleet.settle().await;
    }
}

#[tokio::test]
async fn a_transaction_in_doubt_holds_up_only_those_who_want_its_rows() {
    let fleet = Fleet::start(2).await;
    let (late, commit) = fleet.leave_in_doubt(&bump(0)).await;
    let other = fleet.begin().await;
    sql(&other, 1, &format!("{}\n{}", bump(1), get(2))).await.unwrap();
    other.commit().await.unwrap();
    late.deliver();
    commit.await.unwrap().expect("the other did not wait until this had run out of time");
    assert_eq!([fleet.read(1, 0).await, fleet.read(1, 1).await], [1, 1]);
}

/// No lock would make it wait.
#[tokio::test]
async fn a_read_waits_for_a_change_to_the_catalog_that_may_have_been_acknowledged() {
    let fleet = Fleet::start(2).await;
    let define = |it| format!("CREATE OR REPLACE FUNCTION price() RETURNS text RETURN '{it}'");
    fleet.bypass(1).await.batch_execute(&define("old")).await.unwrap();
    let ((late, commit), txn) = (fleet.leave_in_doubt(&define("new")).await, fleet.begin().await);
    let mut read = Box::pin(sql(&txn, 1, "SELECT price()"));
    assert!(timeout(Duration::from_millis(200), &mut read).await.is_err());
    late.deliver();
    assert_eq!(read.await.unwrap(), "new");
    commit.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_cursor_skips_no_row() {
    let fleet = Fleet::start(2).await;
    let read = "DECLARE c CURSOR FOR SELECT id::text FROM cells\nFETCH c";
    assert_eq!(sql(&*fleet.begin().await, 1, read).await.unwrap(), "0");
    let error = sql(&*fleet.begin().await, 1, &format!("unlocked {read}")).await.unwrap_err();
    assert!(error.to_string().contains("cursor"), "{error}");
}

/// Each statement turns out to need a lock, and a second run would get the next row.
#[tokio::test]
async fn nor_does_one_that_a_function_fetches_from() {
    let fleet = Fleet::start(2).await;
    let session = fleet.bypass(1).await;
    session.batch_execute("CREATE TABLE notes AS SELECT 0 AS n").await.unwrap();
    let function = "CREATE FUNCTION next(c refcursor) RETURNS text LANGUAGE plpgsql AS
                    'DECLARE id text; BEGIN FETCH c INTO id; RETURN id; END'";
    let declare = "DECLARE c CURSOR FOR SELECT id::text FROM cells";
    let beside = format!("{declare}\nSELECT sum(n) FROM notes\nFETCH c");
    assert_eq!(sql(&*fleet.begin().await, 1, &beside).await.unwrap(), "0");
    for (schema, fetch) in [
        ("", "substring(cursor_to_xml('c', 1, true, true, '')::text from '[0-9](?=</id>)')"),
        (function, "next('c')"),
    ] {
        session.batch_execute(schema).await.unwrap();
        let lines = format!("{declare}\nSELECT {fetch} FROM notes");
        match sql(&*fleet.begin().await, 1, &lines).await {
            Ok(id) => assert_eq!(id, "0", "{fetch}"),
            Err(error) => assert!(error.to_string().contains("cursor"), "{error}"),
        }
        let lines = format!("LOCK notes IN SHARE MODE\n{lines}");
        assert_eq!(sql(&*fleet.begin().await, 1, &lines).await.unwrap(), "0");
    }
}

/// Nothing shows that the cursor will read the table, and by its first row that table has been written and locked.
#[tokio::test]
async fn a_cursor_that_is_older_than_its_tables_lock_gives_no_old_answer() {
    let fleet = Fleet::start(2).await;
    let reader = fleet.begin().await;
    let declare = format!("unlocked {}\nDECLARE c CURSOR FOR {}", get(1), get(0));
    sql(&reader, 1, &declare).await.unwrap();
    fleet.hosts[0].transact(|txn| async move { sql(&txn, 1, &bump(0)).await }).await.unwrap();
    assert_eq!(sql(&reader, 1, "SELECT sum(n)::text FROM cells").await.unwrap(), "1");
    match sql(&reader, 1, "FETCH c").await {
        Ok(read) => assert_eq!(read, "1"),
        Err(error) => assert!(error.to_string().contains("Lock it first"), "{error}"),
    }
}

/// A commit runs what is left of such a cursor, and a reader's comes at its vote.
#[tokio::test]
async fn a_cursor_with_hold_writes_nothing_at_a_readers_vote() {
    let fleet = Fleet::start(2).await;
    let function = format!("CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS '{}'", bump(0));
    fleet.bypass(1).await.batch_execute(&function).await.unwrap();
    let txn = fleet.begin().await;
    sql(&txn, 1, "DECLARE c CURSOR WITH HOLD FOR SELECT bump()").await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!(fleet.read(1, 0).await, 0);
}

/// As PostgreSQL 14 marks the copy that a partition has of its table's trigger.
#[tokio::test]
async fn a_users_trigger_that_is_called_internal_still_has_its_reads_locked() {
    let fleet = Fleet::start(4).await;
    fleet.bypass(1).await.batch_execute(BOOKINGS).await.unwrap();
    let mark = "UPDATE pg_trigger SET tgisinternal = true WHERE tgname = 'fits'";
    fleet.session(1, "postgres").await.batch_execute(mark).await.unwrap();
    let (txn, held) =
        (fleet.begin().await, "SELECT mode FROM pg_locks WHERE relation = 'bookings'::regclass");
    sql(&txn, 1, "INSERT INTO bookings VALUES (0)").await.unwrap();
    assert!(fleet.peek(1, held).await.contains(&"ShareRowExclusiveLock".into()));
}

/// The cursor stays closed when the statement is undone, so a second run would find no row in it.
#[tokio::test]
async fn nor_one_that_a_function_fetches_from_and_closes() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE notes AS SELECT 0 AS n;
                  CREATE FUNCTION head(c refcursor) RETURNS text LANGUAGE plpgsql AS
                  'DECLARE id text; BEGIN FETCH c INTO id; CLOSE c; RETURN id;
                   EXCEPTION WHEN invalid_cursor_name THEN RETURN ''none''; END'";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let lines = "DECLARE c CURSOR FOR SELECT id::text FROM cells\nSELECT head('c') FROM notes";
    match sql(&*fleet.begin().await, 1, lines).await {
        Ok(id) => assert_eq!(id, "0"),
        Err(error) => assert!(error.to_string().contains("may have moved a cursor"), "{error}"),
    }
    let lines = format!("LOCK notes IN SHARE MODE\n{lines}");
    assert_eq!(sql(&*fleet.begin().await, 1, &lines).await.unwrap(), "0");
}

/// It runs at the end, and the writer waits for what the same transaction read at the second bank. In the
/// second case nothing shows before then that it will read the table, so the two close a cycle.
#[tokio::test]
async fn a_deferred_trigger_is_shown_no_mix() {
    let fleet = Fleet::start(2).await;
    let schema = "
        CREATE TABLE switch (id int PRIMARY KEY, is_on bool); INSERT INTO switch VALUES (0, true);
        CREATE TABLE asked (id int); CREATE TABLE saw (n bigint);
        CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF is_on FROM switch THEN
            INSERT INTO saw SELECT n FROM cells WHERE id = 0; END IF; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER look AFTER INSERT ON asked INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION look()";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (ask, turn) =
        ("INSERT INTO asked VALUES (0)", "UPDATE switch SET is_on = NOT is_on WHERE id = 0");
    for (lines, ended) in
        [(ask, Ok(())), (&format!("{turn}\n{ask}\n{turn}"), Err(Some(Reason::Deadlock)))]
    {
        let (writer, reader) = (fleet.begin().await, fleet.begin().await);
        sql(&reader, 2, &get(0)).await.unwrap();
        sql(&reader, 1, lines).await.unwrap();
        let writer = tokio::spawn(async move {
            for bank in BANKS {
                sql(&writer, bank, &bump(0)).await?;
            }
            writer.commit().await
        });
        tokio::select! {
            () = fleet.wait_until_blocked(1, 1) => {}
            () = fleet.wait_until_blocked(2, 1) => {}
        }
        assert_eq!(reader.commit().await.map_err(|error| error.reason()), ended);
        writer.await.unwrap().unwrap();
        fleet.settle().await;
        assert_eq!(fleet.peek(1, "SELECT n::text FROM saw").await, ["0"]);
    }
}

/// The reader is before the writer at the second bank, so its row cannot take a place that the writer frees.
#[tokio::test]
async fn nor_is_a_deferred_constraint() {
    take_a_seat_that_a_later_writer_frees(Fleet::start(2).await).await;
}

/// As with a daemon of an earlier version.
#[tokio::test]
async fn nor_is_one_that_gets_no_last_call() {
    let fleet = Fleet::start(2).await;
    fleet.wire(1).strip_offers(true);
    take_a_seat_that_a_later_writer_frees(fleet).await;
}

async fn take_a_seat_that_a_later_writer_frees(fleet: Fleet) {
    let schema = "CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE INITIALLY DEFERRED);
                  INSERT INTO seats VALUES (0, 7)";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    assert_eq!(sql(&reader, 2, &get(0)).await.unwrap(), "0");
    sql(&writer, 1, "DELETE FROM seats WHERE id = 0").await.unwrap();
    let write = async {
        // Until the reader has let go there, a wait for it would close a cycle.
        fleet.bypass(2).await.batch_execute("SELECT FROM cells FOR UPDATE").await.unwrap();
        sql(&writer, 2, &bump(0)).await?;
        writer.commit().await
    };
    let take_seat = async {
        sql(&reader, 1, "INSERT INTO seats VALUES (1, 7)").await?;
        reader.commit().await
    };
    let (wrote, took) = tokio::join!(write, take_seat);
    assert!(wrote.is_err() || took.is_err(), "it has committed both before and after the writer");
}

/// An insert reads no table, but it succeeds only because the writer has freed its key.
#[tokio::test]
async fn nor_is_a_deferred_trigger_that_only_inserts() {
    let fleet = Fleet::start(2).await;
    let schema = "
        CREATE TABLE seats (seat int PRIMARY KEY); INSERT INTO seats VALUES (7);
        CREATE TABLE asked (seat int);
        CREATE FUNCTION seat() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seats VALUES (NEW.seat); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER seat AFTER INSERT ON asked INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION seat()";
    take_a_seat_by_a_trigger(&fleet, schema).await;
}

/// The first trigger runs in the last call, and puts the second off once more.
#[tokio::test]
async fn nor_is_a_trigger_that_a_deferred_trigger_defers() {
    let fleet = Fleet::start(2).await;
    let schema = "
        CREATE TABLE seats (seat int PRIMARY KEY); INSERT INTO seats VALUES (7);
        CREATE TABLE asked (seat int); CREATE TABLE passed (seat int);
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO passed VALUES (NEW.seat); RETURN NULL; END';
        CREATE FUNCTION seat() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seats VALUES (NEW.seat); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER pass AFTER INSERT ON asked INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pass();
        CREATE CONSTRAINT TRIGGER seat AFTER INSERT ON passed INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION seat()";
    take_a_seat_by_a_trigger(&fleet, schema).await;
}

async fn take_a_seat_by_a_trigger(fleet: &Fleet, schema: &str) {
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (reader, writer) = (fleet.begin().await, fleet.begin().await);
    sql(&reader, 2, &get(0)).await.unwrap();
    sql(&reader, 1, "INSERT INTO asked VALUES (7)").await.unwrap();
    sql(&writer, 1, "DELETE FROM seats WHERE seat = 7").await.unwrap();
    let write = async {
        fleet.wait_until_blocked(1, 1).await;
        sql(&writer, 2, &bump(0)).await?;
        writer.commit().await
    };
    let (wrote, took) = tokio::join!(write, reader.commit());
    assert!(wrote.is_err() || took.is_err(), "it has committed both before and after the writer");
}

/// Those who commit meanwhile, even the holder of the row that its check waits for, cost it no retry.
#[tokio::test]
async fn a_deferred_check_that_has_to_wait_still_commits() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE TABLE cargo (cell int REFERENCES cells INITIALLY DEFERRED)";
    fleet.bypass(1).await.batch_execute(schema).await.unwrap();
    let (child, holder) = (fleet.begin().await, fleet.begin().await);
    sql(&child, 1, "INSERT INTO cargo VALUES (0)").await.unwrap();
    sql(&holder, 1, &format!("{} FOR UPDATE\n{}", get(0), bump(0))).await.unwrap();
    let let_go = async {
        fleet.wait_until_blocked(1, 1).await;
        holder.commit().await
    };
    assert_eq!(tokio::join!(child.commit(), let_go), (Ok(()), Ok(())));
}
