//! Clients share PostgreSQL's sessions. Each must keep its own state, and get none of another's.

use amalgam_postgres::tokio_postgres::Client;

use super::{Proxy, ask, joined};
use crate::fleet::{Fleet, eventually, sql};

/// Waits until the connection is back in the pool, so that the next transaction gets the same one. A session that
/// bypasses Amalgam sees the last commit only once nothing is prepared.
async fn let_it_end(fleet: &Fleet, host: u32) {
    eventually(async || fleet.hosts[host as usize].status().await.unwrap().transactions == 0).await;
    eventually(async || fleet.prepared(host).await.is_empty()).await;
}

async fn ask_alone(fleet: &Fleet, client: &Client, text: &str) -> String {
    let answer = ask(client, text).await;
    let_it_end(fleet, 1).await;
    answer
}

#[tokio::test]
async fn no_client_gets_the_last_serial_number_of_another() {
    let (fleet, proxy) = Proxy::start().await;
    let (a, b) = (&proxy.connect().await, &proxy.connect().await);
    let insert = "INSERT INTO orders (n) VALUES (0)";
    ask_alone(&fleet, a, "CREATE TABLE orders (id serial PRIMARY KEY, n int)").await;
    for other in [insert, insert, insert, "SELECT nextval('orders_id_seq') / 0"].repeat(2) {
        ask_alone(&fleet, a, insert).await;
        ask_alone(&fleet, b, other).await;
        assert_eq!(ask_alone(&fleet, a, "SELECT lastval()").await, "error 55000", "{other}");
    }
    let own = ask(a, &format!("{insert}; SELECT lastval()")).await;
    assert_eq!(own, ask(a, "SELECT max(id) FROM orders").await);
}

#[tokio::test]
async fn a_time_in_a_statement_is_read_anew_each_time_that_it_is_sent() {
    let (fleet, proxy) = Proxy::start().await;
    let client = &proxy.connect().await;
    let table =
        "CREATE TABLE visits (id int PRIMARY KEY, seen timestamptz); INSERT INTO visits VALUES (0)";
    let read = "SELECT extract(epoch FROM seen)::text FROM visits";
    let write = |time| format!("UPDATE visits SET seen = '{time}' WHERE id = 0");
    for host in [1, 2] {
        fleet.bypass(host).await.batch_execute(table).await.unwrap();
    }
    for hours in 0..5 {
        let text = format!("SET TIME ZONE -{hours}; {}", write("1970-01-01 00:00"));
        ask_alone(&fleet, client, &text).await;
        assert_eq!(fleet.peek(1, read).await, [format!("{}.000000", hours * 3600)]);
    }
    for _ in 0..5 {
        let before =
            [fleet.peek(1, read).await, fleet.peek(2, &format!("{read} WHERE seen < now()")).await];
        ask_alone(&fleet, client, &write("now")).await;
        assert_ne!(fleet.peek(1, read).await, before[0], "through the proxy");

        let txn = fleet.begin().await;
        sql(&txn, 2, &write("now")).await.unwrap();
        txn.commit().await.unwrap();
        let_it_end(&fleet, 2).await;
        assert_ne!(fleet.peek(2, read).await, before[1], "in a handler");
    }
}

#[tokio::test]
async fn a_failed_statement_leaves_no_advisory_lock_to_the_next_client() {
    let (fleet, proxy) = Proxy::start().await;
    let (a, b) = (&proxy.connect().await, &proxy.connect().await);
    let fail = "DO $$BEGIN PERFORM pg_advisory_lock(77); RAISE 'no'; END$$";
    assert_eq!(ask_alone(&fleet, a, fail).await, "error P0001");
    let held = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 77";
    assert_eq!(ask(b, held).await, "0");
}

#[tokio::test]
async fn set_config_lasts_for_the_session_however_its_arguments_are_given() {
    let (_fleet, proxy) = Proxy::start().await;
    let client = &proxy.connect().await;
    let text = "SELECT set_config($1::VARCHAR, $2::VARCHAR, $3::BOOLEAN) AS set_config_1";
    for (value, is_local) in [("a", false), ("b", true)] {
        client.execute(text, &[&"search_path", &value, &is_local]).await.unwrap();
        assert_eq!(ask(client, "SHOW search_path").await, "a");
    }
    for (value, is_local) in [("c", "'f'"), ("d", "false::boolean"), ("e", "' OFF'")] {
        ask(
            client,
            &format!("SELECT set_config('search_path', concat('{value}', ''), {is_local})"),
        )
        .await;
        assert_eq!(ask(client, "SHOW search_path").await, value);
    }
    assert_eq!(ask(client, "SELECT set_config('search_path', 'f', 1 = 2)").await, "error 0A000");
}

#[tokio::test]
async fn a_local_set_config_ends_at_a_reset_and_with_its_call() {
    let (fleet, proxy) = Proxy::start().await;
    let (a, b) = (&proxy.connect().await, &proxy.connect().await);
    let (set, show) = ("SELECT set_config('search_path', 'a', true)", "SHOW search_path");
    let usual = ask(a, show).await;
    assert_eq!(ask(a, &format!("{set}; RESET search_path; {show}")).await, usual);
    let txn = fleet.begin().await;
    assert_eq!(joined(&txn, a, &format!("{set}; COMMIT")).await.unwrap(), "a");
    assert_eq!(joined(&txn, b, &format!("{show}; COMMIT")).await.unwrap(), usual);
}

#[tokio::test]
async fn reset_all_keeps_the_role() {
    let (fleet, proxy) = Proxy::start().await;
    let roles = "CREATE ROLE guest; GRANT guest TO clerk";
    fleet.session(1, "postgres").await.batch_execute(roles).await.unwrap();
    for client in [&fleet.bypass(1).await, &proxy.connect().await] {
        for (text, role) in
            [("SET ROLE guest", "guest"), ("RESET ALL", "guest"), ("DISCARD ALL", "clerk")]
        {
            ask(client, text).await;
            assert_eq!(ask(client, "SELECT current_user").await, role, "{text}");
        }
    }
}
