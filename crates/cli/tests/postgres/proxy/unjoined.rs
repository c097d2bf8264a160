//! What a connection that joins may do while it has joined nothing.

use amalgam::Reason;
use amalgam_postgres::tokio_postgres::Client;

use super::{Proxy, ask, joined, sessions::expect};
use crate::fleet::{Fleet, bump, eventually, get};

const REFUSED: &str = "error 0A000";
const MARK: &str = "SET LOCAL amalgam.unjoined_writes = allowed";

/// A request joins, and ends its join well. Its transaction then aborts, and the request goes on.
async fn abort_before_the_response(fleet: &Fleet, client: &Client, end: &str) {
    let request = |token| async move {
        let answer =
            ask(client, &format!("SELECT amalgam_join('{token}'); {}; {end}", get(0))).await;
        assert_eq!(answer, "0");
    };
    fleet.begin().await.carry(request, |_, _| false).await.unwrap_err();
    eventually(async || fleet.hosts[1].status().await.unwrap().transactions == 0).await;
}

/// On the request's own connection, and on a new one of its pool.
async fn assert_rest_is_refused(proxy: &Proxy, client: &Client) {
    for client in [client, &proxy.joining().await] {
        expect(client, &[(&bump(1), REFUSED), (&get(1), REFUSED)]).await;
    }
    assert_eq!(ask(&proxy.connect().await, &get(1)).await, "0");
}

#[tokio::test]
async fn only_a_connection_that_has_said_so_at_its_login_may_join() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.connect_with("options=--work_mem=4MB").await.unwrap();
    for first in ["", "SET amalgam.unjoined_writes = refused"] {
        ask(client, first).await;
        let request = |token| async move {
            client.batch_execute(&format!("SELECT amalgam_join('{token}')")).await.unwrap_err()
        };
        let (give, given) = std::sync::mpsc::channel();
        let send = |token| async { give.send(request(token).await).unwrap() };
        _ = fleet.begin().await.carry(send, |_, _| false).await;
        let error = given.try_recv().unwrap();
        let message = error.as_db_error().unwrap().message();
        assert!(message.contains("--amalgam.unjoined_writes=refused"), "{message}");
        expect(client, &[(&bump(0), "error 25P02"), ("ROLLBACK; RESET ALL", "")]).await;
    }
    // A migration needs no setting.
    expect(client, &[("CREATE TABLE notes ()", ""), (&bump(0), ""), (&get(0), "1")]).await;
}

#[tokio::test]
async fn the_rest_of_a_request_neither_reads_nor_writes() {
    let (fleet, proxy) = &Proxy::start().await;
    let client = &proxy.joining().await;
    for end in ["COMMIT", "ROLLBACK"] {
        let request = |token| async move {
            ask(client, &format!("SELECT amalgam_join('{token}'); {}; {end}", get(0))).await;
            assert_rest_is_refused(proxy, client).await;
        };
        fleet.begin().await.carry(request, |_, _| true).await.unwrap();
        abort_before_the_response(fleet, client, end).await;
        assert_rest_is_refused(proxy, client).await;
    }
}

#[tokio::test]
async fn a_request_that_ignores_its_failure_commits_nothing_even_after_a_restart_of_the_proxy() {
    let (fleet, mut proxy) = Proxy::start().await;
    let client = proxy.joining().await;
    _ = joined(&*fleet.begin().await, &client, "INSERT INTO cells VALUES (1, 1)").await;
    expect(&client, &[("ROLLBACK", "")]).await;
    assert_rest_is_refused(&proxy, &client).await;
    proxy.process.kill().await.unwrap();
    fleet.wait_for_servers(1, 1).await;
    let proxy = Proxy::on_port(&fleet, 0).await;
    assert_rest_is_refused(&proxy, &proxy.joining().await).await;
}

#[tokio::test]
async fn an_owner_that_forgets_to_join_commits_no_write_in_any_try() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, tries) = (&proxy.joining().await, &std::cell::Cell::new(0));
    let work = |_| async move {
        assert_eq!(ask(client, &bump(1)).await, REFUSED);
        match tries.replace(tries.get() + 1) {
            0 | 1 => Err(amalgam::Abort::new(Reason::Conflict, "try again").into()),
            _ => Ok(()),
        }
    };
    fleet.hosts[1].transact(work).await.unwrap();
    assert_eq!((tries.get(), &*ask(&proxy.connect().await, &get(1)).await), (3, "0"));
}

#[tokio::test]
async fn no_way_to_a_table_is_open_outside_a_join() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE VIEW shown AS TABLE cells; CREATE MATERIALIZED VIEW kept AS TABLE cells;
        CREATE SEQUENCE numbers; SELECT lo_from_bytea(7, 'a');
        CREATE TABLE parts (id int) PARTITION BY RANGE (id);
        CREATE FUNCTION wipe() RETURNS void LANGUAGE sql AS 'DELETE FROM cells';
        CREATE FUNCTION peek() RETURNS text LANGUAGE plpgsql AS $$BEGIN
            RAISE '%', (SELECT sum(n) FROM cells); EXCEPTION WHEN others THEN RETURN SQLERRM; END$$";
    fleet.alter(schema).await;
    let client = proxy.joining().await;
    for reads in ["locked", "unlocked"] {
        for text in [
            "TABLE shown",
            "TABLE kept",
            "TABLE parts",
            "SELECT peek()",
            "SELECT wipe()",
            "SELECT 1 / n FROM cells",
            "SELECT n FROM cells WHERE ctid = '(0,1)'",
            "SELECT FROM cells WHERE id = 99 FOR UPDATE",
            "SELECT query_to_xml('TABLE cells', true, true, '')",
            "WITH gone AS (DELETE FROM cells) SELECT 1",
            "DECLARE c CURSOR WITH HOLD FOR TABLE cells",
            "SELECT nextval('numbers')",
            "TABLE numbers",
            "SELECT lo_get(7)",
            "SELECT lo_unlink(7)",
            "CREATE TABLE notes ()",
            "TRUNCATE cells",
            "LOCK cells",
            "SELECT amalgam_lock('a')",
            "SET amalgam.unjoined_writes = allowed",
            "SELECT set_config('amalgam.unjoined_writes', 'allowed', false)",
        ] {
            let text = format!("SET LOCAL amalgam.reads = {reads}; {text}");
            assert_eq!(ask(&client, &text).await, REFUSED, "{text}");
        }
    }
    assert_eq!(ask(&proxy.connect().await, "SELECT count(*) FROM cells").await, "10");
}

#[tokio::test]
async fn a_driver_may_test_its_connection_and_read_the_catalog_outside_a_join() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = proxy.joining().await;
    let script = [
        ("SELECT 1", "1"),
        ("SELECT 1 / 0", "error 22012"),
        ("BEGIN; SAVEPOINT a; SELECT 1 / 0", "error 22012"),
        ("ROLLBACK TO a; SELECT 2; COMMIT", "2"),
        ("SELECT set_config('TimeZone', 'Asia/Tokyo', false)", "Asia/Tokyo"),
        ("SHOW TimeZone", "Asia/Tokyo"),
        ("SHOW amalgam.unjoined_writes", "refused"),
        ("DO $$BEGIN EXECUTE 'SELECT 1'; END$$; SHOW amalgam.unjoined_writes", "refused"),
        ("SELECT count(*) FROM information_schema.columns WHERE table_name = 'cells'", "2"),
        (
            "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'cells_pkey'",
            "PRIMARY KEY (id)",
        ),
        ("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL; DISCARD ALL", ""),
        (&get(0), REFUSED),
    ];
    expect(&client, &script).await;
    client.prepare(&bump(0)).await.unwrap();
}

#[tokio::test]
async fn a_mark_lets_one_transaction_work_by_itself() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = proxy.joining().await;
    for (mark, sum) in
        [(MARK, "1"), ("SELECT set_config('amalgam.unjoined_writes', 'allowed', true)", "2")]
    {
        let marked = format!("BEGIN; {mark}; {}; {}; COMMIT", bump(0), get(0));
        expect(&client, &[(&marked, sum), (&bump(0), REFUSED)]).await;
    }
}

#[tokio::test]
async fn a_statement_after_the_commit_does_not_wait_for_its_own_request() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.joining().await;
    for (joined, rest) in [
        (&*bump(0), &*get(0)),
        ("INSERT INTO cells VALUES (99, 0)", &get(99)),
        ("SELECT sum(n) FROM cells", "WITH gone AS (DELETE FROM cells) SELECT 1"),
        ("TRUNCATE cells", &get(0)),
        ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock(1)"),
    ] {
        let request = |token| async move {
            ask(client, &format!("SELECT amalgam_join('{token}'); {joined}; COMMIT")).await;
            // The second is described first, which takes locks too.
            [client.batch_execute(rest).await, client.execute(rest, &[]).await.map(drop)]
        };
        let mut txn = fleet.begin().await;
        for answer in txn.carry(request, |_, _| true).await.unwrap() {
            let error = answer.unwrap_err();
            assert!(
                error.as_db_error().unwrap().message().contains("expire_on_commit"),
                "{error:?}"
            );
        }
        txn.abort();
    }
}

#[tokio::test]
async fn no_request_stops_a_job_of_its_program() {
    let (fleet, proxy) = Proxy::start().await;
    let (requests, job) = (proxy.joining().await, proxy.connect_with("").await.unwrap());
    abort_before_the_response(&fleet, &requests, "COMMIT").await;
    expect(&job, &[(&bump(1), "")]).await;
    for host in &fleet.hosts {
        let undecided = host.begin().await.unwrap();
        joined(&undecided, &requests, &format!("{}; COMMIT", bump(0))).await.unwrap();
        expect(&job, &[(&bump(1), "")]).await;
        expect(&requests, &[(&format!("{MARK}; {}", bump(1)), "")]).await;
    }
}

// Known issue: journal/bugs/postgres-orm-read-after-commit-is-refused.md
#[tokio::test]
#[should_panic(expected = "its read was refused")]
async fn a_request_may_read_its_own_row_after_its_commit() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.joining().await;
    let request = |token| async move {
        ask(client, &format!("SELECT amalgam_join('{token}'); {}; COMMIT", bump(0))).await;
        ask(client, &get(0)).await
    };
    let answer = fleet.begin().await.carry(request, |_, _| true).await.unwrap();
    assert_ne!(answer, REFUSED, "its read was refused");
}
