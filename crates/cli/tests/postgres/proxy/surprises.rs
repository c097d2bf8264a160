//! Odd answers of PostgreSQL, and work that the adapter could overlook.

use amalgam::Reason;

use super::{Proxy, ask, joined, sessions::expect};
use crate::fleet::{Fleet, bump, get, sql};

const REFUSED: &str = "error 0A000";

/// PostgreSQL's functions give null for a table that has just been dropped. These always do.
#[tokio::test]
async fn a_null_from_the_catalog_ends_no_more_than_a_statement() {
    let (fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    for (function, kind, read, answer) in [
        ("pg_stat_get_xact_tuples_deleted(oid)", "bigint", "TABLE cells", "error 40001"),
        ("has_table_privilege(oid, text)", "bool", &get(0), "0"),
    ] {
        let body = format!("RETURNS {kind} LANGUAGE sql AS 'SELECT NULL::{kind}'");
        fleet.alter(&format!("CREATE FUNCTION public.{function} {body}")).await;
        let read = format!("SET LOCAL search_path = public, pg_catalog; {read}");
        expect(&client, &[(&read, answer), (&get(1), "0")]).await;
        fleet.alter(&format!("DROP FUNCTION public.{function}")).await;
    }
}

#[tokio::test]
async fn a_function_cannot_swallow_the_refusal_of_its_write_outside_a_join() {
    let (fleet, proxy) = Proxy::start().await;
    let catching =
        |body: &str| format!("DO $$BEGIN {body}; EXCEPTION WHEN OTHERS THEN NULL; END$$");
    let schema = "CREATE SEQUENCE numbers; CREATE FUNCTION add() RETURNS void LANGUAGE sql AS $$SELECT nextval('numbers')$$;
                  CREATE VIEW added AS SELECT add() IS NULL";
    fleet.alter(schema).await;
    let client = proxy.joining().await;
    for body in [
        &*bump(0),
        "PERFORM add()",
        "PERFORM * FROM added",
        "TRUNCATE cells",
        "EXECUTE reverse('sllec ETACNURT')",
    ] {
        assert_eq!(ask(&client, &catching(body)).await, REFUSED, "{body}");
    }
    expect(&client, &[(&catching("PERFORM 1 / 0"), "")]).await;
}

#[tokio::test]
async fn an_outside_row_that_is_seen_in_a_savepoint_aborts_its_reader() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE INDEX ON cells (n)").await;
    let client = proxy.connect().await;
    expect(&client, &[("BEGIN; SELECT count(*) FROM cells WHERE n = 7", "0")]).await;
    fleet.alter("INSERT INTO cells VALUES (20, 7)").await;
    expect(
        &client,
        &[(&format!("SAVEPOINT s; {}", get(20)), "7"), ("ROLLBACK TO s", "error 40001")],
    )
    .await;
}

/// A session that bypasses the adapter adds a row while this query waits for the rows that were there.
async fn read_beside_an_outside_row(
    fleet: &Fleet,
    read: &str,
    meanwhile: impl AsyncFnOnce(),
) -> amalgam::Result<String> {
    let (outside, txn) = (fleet.bypass(1).await, fleet.begin().await);
    let script = "BEGIN; SELECT FROM cells FOR UPDATE; INSERT INTO cells VALUES (20, 0)";
    outside.batch_execute(script).await.unwrap();
    let commit = async {
        fleet.wait_until_blocked(1, 1).await;
        outside.batch_execute("COMMIT").await.unwrap();
        meanwhile().await;
    };
    tokio::join!(sql(&txn, 1, read), commit).0
}

#[tokio::test]
async fn an_outside_row_that_is_seen_without_a_lock_aborts_its_reader() {
    let fleet = Fleet::start(2).await;
    fleet.alter("CREATE INDEX ON cells (n)").await;
    for read in [
        "SELECT count(*)::text FROM cells WHERE n = 0",
        "SELECT y.id::text FROM cells x JOIN cells y ON y.id = x.id WHERE x.n = 0",
    ] {
        let seen = read_beside_an_outside_row(&fleet, read, async || ()).await;
        assert_eq!(seen.unwrap_err().reason(), Some(Reason::Conflict), "{read}");
        fleet.alter("DELETE FROM cells WHERE id = 20").await;
    }
}

#[tokio::test]
async fn an_outside_row_that_comes_and_goes_within_one_statement_is_not_counted() {
    let fleet = Fleet::start(2).await;
    let schema = "CREATE INDEX ON cells (n); CREATE FUNCTION pause(bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql
                  AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN $1; END'";
    fleet.alter(schema).await;
    let outside = fleet.bypass(1).await;
    for read in [
        "SELECT pause(count(*))::text FROM cells WHERE n = 0; -- by values",
        "SELECT pause(count(*))::text FROM cells x JOIN cells y ON y.id = x.id WHERE x.n = 0",
    ] {
        outside.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
        let is_paused = async || {
            let paused = "SELECT mode FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
            crate::fleet::eventually(async || !fleet.peek(1, paused).await.is_empty()).await;
        };
        let remove = async || {
            outside.batch_execute("DELETE FROM cells WHERE id = 20").await.unwrap();
            outside.batch_execute("SELECT pg_advisory_unlock(1)").await.unwrap();
        };
        let mut seen = std::pin::pin!(read_beside_an_outside_row(&fleet, read, async || ()));
        // A statement that has met the row need not get as far as its pause.
        let early = tokio::select! { seen = &mut seen => Some(seen), () = is_paused() => None };
        remove().await;
        let seen = match early {
            Some(seen) => seen,
            None => seen.await,
        };
        assert_eq!(seen.map_err(|it| it.reason()), Err(Some(Reason::Conflict)), "{read}");
    }
}

#[tokio::test]
async fn no_keyed_statement_commits_a_number_of_an_unlogged_sequence() {
    let (fleet, proxy) = Proxy::start().await;
    let client = proxy.connect().await;
    if ask(&client, "SHOW server_version_num").await.as_str() < "150000" {
        return println!("skipped: unlogged sequences need PostgreSQL 15");
    }
    let schema = "CREATE UNLOGGED SEQUENCE numbers; CREATE DOMAIN number AS bigint DEFAULT nextval('numbers');
                  CREATE TABLE late (n bigint DEFAULT nextval('numbers'::text)); CREATE TABLE typed (n number)";
    fleet.alter(schema).await;
    for text in [
        "INSERT INTO cells VALUES (20, nextval('numbers'))",
        "UPDATE cells SET n = nextval('numbers') WHERE id = 0",
        "SELECT nextval('numbers') FROM cells x JOIN cells y ON y.id = x.n WHERE x.id = 0",
        "INSERT INTO late VALUES (DEFAULT)",
        "INSERT INTO typed VALUES (DEFAULT)",
    ] {
        assert_eq!(ask(&client, text).await, REFUSED, "{text}");
    }
}

#[tokio::test]
async fn a_lock_on_the_table_of_commits_is_vetoed_beside_keyed_writes() {
    let fleet = Fleet::start(2).await;
    let ended =
        fleet.commit(&format!("{}\nLOCK amalgam_commits IN ROW EXCLUSIVE MODE", bump(0))).await;
    assert!(ended.unwrap_err().to_string().contains("the adapter's own"));
}

#[tokio::test]
async fn rollback_to_undoes_set_constraints() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let client = proxy.connect().await;
    let set = "SET CONSTRAINTS ALL IMMEDIATE";
    for (cell, undone) in (20..).zip([
        set.to_owned(),
        format!("DO $$BEGIN {set}; END$$"),
        format!("SAVEPOINT t; {set}; RELEASE t"),
        format!("SELECT 1; ROLLBACK TO s; {set}"),
    ]) {
        let script = format!(
            "BEGIN; SAVEPOINT s; {undone}; ROLLBACK TO s;
             INSERT INTO notes VALUES ({cell}); INSERT INTO cells VALUES ({cell}, 0); COMMIT"
        );
        expect(&client, &[(&script, if undone.starts_with("SELECT") { "1" } else { "" })]).await;
    }
}

#[tokio::test]
async fn hidden_sql_is_refused_until_all_settings_are_said_to_be_declared() {
    let (_fleet, proxy) = Proxy::start_with_options(&[]).await;
    let client = proxy.connect().await;
    let run = |script: &str| format!("DO $$BEGIN EXECUTE {script}; END$$");
    for script in
        ["reverse('bob = x.ppa TES')", "format('SELECT %s', 1)", "format('SELECT %I()', 'now')"]
    {
        let error = client.batch_execute(&run(script)).await.unwrap_err();
        assert!(
            error.as_db_error().unwrap().message().ends_with("--all-settings-declared"),
            "{error:?}"
        );
    }
    for script in ["'SELECT 1'", "format('UPDATE %I SET n = %L', 'cells', 1)"] {
        expect(&client, &[(&run(script), "")]).await;
    }
}

#[tokio::test]
async fn a_driver_sets_up_and_tests_its_connection_beside_a_full_pool() {
    let (fleet, proxy) = Proxy::start_with_options(&["--connections", "1"]).await;
    let holder = fleet.begin().await;
    joined(&holder, &proxy.joining().await, &format!("{}; COMMIT", bump(0))).await.unwrap();
    // A job has the spare seat for work that joins nothing.
    let job = proxy.connect().await;
    expect(&job, &[(&format!("BEGIN; {}", bump(9)), "")]).await;
    let mut backends = std::collections::HashSet::new();
    for _ in 0..3 {
        let client = proxy.joining().await;
        let zone = "SELECT set_config('TimeZone', 'Asia/Tokyo', false)";
        expect(&client, &[(zone, "Asia/Tokyo"), ("SHOW TimeZone", "Asia/Tokyo")]).await;
        backends.insert(ask(&client, "SELECT pg_backend_pid()").await);
    }
    assert_eq!(backends.len(), 1, "{backends:?}");
    expect(&job, &[("COMMIT", "")]).await;
}

#[tokio::test]
async fn an_error_that_a_flow_catches_counts_as_its_read() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.joining().await;
    for insert in ["INSERT INTO cells VALUES (20, 0)", "INSERT INTO cells SELECT 20, 0"] {
        let txn = fleet.begin().await;
        let (one, other) = (amalgam::Caller::clone(&txn), amalgam::Caller::clone(&txn));
        joined(&one, client, &format!("{insert}; COMMIT")).await.unwrap();
        let catch = |token| async move {
            ask(client, &format!("SELECT amalgam_join('{token}'); SAVEPOINT s; {insert}")).await;
            ask(client, "ROLLBACK TO s; COMMIT").await
        };
        let ended = other.shared().carry(catch, |answer, _| answer.is_empty()).await;
        assert_eq!(ended.unwrap_err().reason(), Some(Reason::Vetoed), "{insert}");
        ask(client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn logins_go_on_although_the_proxys_own_connection_is_silent() {
    let (fleet, proxy) = Proxy::start().await;
    let checker = "SELECT pid::text FROM pg_stat_activity WHERE query LIKE '%in_hot_standby%' AND pid <> pg_backend_pid()";
    let checker = fleet.peek(1, checker).await.remove(0);
    crate::fleet::stop_asleep(&fleet.session(1, "postgres").await, &checker).await;
    // The first may find that out.
    _ = proxy.connect_with("").await;
    let second = proxy.connect_with("").await;
    crate::fleet::signal("-CONT", &checker);
    second.unwrap();
}

#[tokio::test]
async fn a_transaction_timeout_in_mid_statement_is_a_timeout() {
    let (fleet, proxy) = Proxy::start().await;
    let client = proxy.joining().await;
    if ask(&client, "SHOW server_version_num").await.as_str() < "170000" {
        return println!("skipped: transaction_timeout needs PostgreSQL 17");
    }
    let lines = ["SET LOCAL transaction_timeout = 200", "SELECT pg_sleep(30)"];
    let by_proxy = joined(&*fleet.begin().await, &client, &lines.join(";")).await;
    for ended in [by_proxy, sql(&*fleet.begin().await, 2, &lines.join("\n")).await] {
        assert_eq!(ended.unwrap_err().reason(), Some(Reason::Timeout));
    }
}
