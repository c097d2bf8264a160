//! A caller that may only read, at a handler and at the proxy. And a second proxy.

use amalgam::Reason;

use super::{Proxy, ask, joined};
use crate::{
    fleet::{bump, eventually, get, sql},
    policy::set_policy,
};

#[tokio::test]
async fn a_reader_changes_nothing_by_any_statement() {
    let (fleet, proxy) = Proxy::start().await;
    let schema = "CREATE SEQUENCE numbers; CREATE FUNCTION sneak() RETURNS int LANGUAGE sql
                  AS 'UPDATE cells SET n = 5 WHERE id = 0 RETURNING 1'";
    for bank in [1, 2] {
        fleet.bypass(bank).await.batch_execute(schema).await.unwrap();
        set_policy(&fleet.cluster, bank, "[access.calls.db]\nreaders = [\"root\"]");
    }
    for write in [
        &*bump(0),
        "INSERT INTO cells VALUES (20, 1)",
        "WITH gone AS (DELETE FROM cells RETURNING 1) SELECT 1",
        "SELECT sneak()",
        "SELECT nextval('numbers')",
        "SELECT lo_create(0)",
        "CREATE TABLE more (n int)",
        "TRUNCATE cells",
        "DO $$BEGIN RESET transaction_read_only; UPDATE cells SET n = 5; END$$",
        "DO $$BEGIN EXECUTE 'RESET transaction_' || 'read_only'; UPDATE cells SET n = 5; END$$",
        "DO $$BEGIN RESET transaction_read_only; PERFORM setval('numbers', 70); END$$",
        "SELECT set_config('transaction_read_only', NULL, true), nextval('numbers')",
        "NOTIFY invoices",
    ] {
        for way in ["", "unlocked ", "ignoring "] {
            let txn = fleet.begin().await;
            let error = sql(&txn, 2, &format!("{way}{write}")).await.expect_err(write);
            assert_eq!(error.reason(), Some(Reason::Vetoed), "{way}{write}: {error}");
        }
        let (txn, client) = (fleet.begin().await, proxy.joining().await);
        let answer = joined(&txn, &client, &format!("{write}; COMMIT")).await;
        assert!(answer.as_ref().map_or(true, |it| it.starts_with("error")), "{write}: {answer:?}");
        _ = txn.commit().await;
    }
    let (txn, client) = (fleet.begin().await, proxy.joining().await);
    let sum = "SELECT concat(count(*), ' ', sum(n)) FROM cells";
    assert_eq!(sql(&txn, 2, &format!("{}\n{sum}", get(0))).await.unwrap(), "10 0");
    assert_eq!(joined(&txn, &client, &format!("{sum}; COMMIT")).await.unwrap(), "10 0");
    txn.commit().await.unwrap();
    for bank in [1, 2] {
        assert_eq!(fleet.peek(bank, "SELECT is_called::text FROM numbers").await, ["false"]);
    }

    set_policy(&fleet.cluster, 1, "[access.calls.db]");
    let txn = fleet.begin().await;
    let answer = joined(&txn, &client, &format!("{sum}; COMMIT")).await;
    assert!(answer.unwrap_err().to_string().contains("may not call"));
}

#[tokio::test]
async fn a_second_proxy_waits_for_the_address_and_takes_over() {
    let (fleet, first) = Proxy::start().await;
    ask(&first.connect().await, &bump(0)).await;
    let (port, name) = (first.port, first.directory.path().join("second"));
    let mut command = Proxy::command(&fleet);
    command.args(["--listen", &format!("127.0.0.1:{port}"), "--password-file"]);
    command.arg(first.directory.path().join("password"));
    let second = command.stderr(std::fs::File::create(&name).unwrap()).spawn().unwrap();
    eventually(async || std::fs::read_to_string(&name).unwrap().contains("takes over")).await;
    let Proxy { mut process, directory, .. } = first;
    process.kill().await.unwrap();
    let second = Proxy { process: second, port, directory };
    eventually(async || second.connect_with("").await.is_ok()).await;
    assert_eq!(ask(&second.connect().await, &get(0)).await, "1");
}

#[tokio::test]
async fn a_release_does_not_wait_for_the_service_to_stop() {
    let fleet = crate::fleet::Fleet::start(2).await;
    let released =
        amalgam_postgres::release(fleet.cluster.socket(1), "db", fleet.database(1)).await;
    assert!(released.unwrap_err().to_string().contains("already the server"));
}
