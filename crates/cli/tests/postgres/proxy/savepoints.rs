//! A client can roll back to a savepoint, and what it saw before that stays locked.

use super::{Proxy, ask, compared::assert_alike, joined, joins::overlap, sessions::expect};
use crate::fleet::{bump, get};

#[tokio::test]
async fn a_rollback_to_a_savepoint_undoes_what_postgres_undoes() {
    assert_alike(
        "SAVEPOINT a
         BEGIN; UPDATE cells SET n = 1 WHERE id = 0; SET app.a = ada; SAVEPOINT a
         DELETE FROM cells WHERE id = 1; SELECT FROM cells WHERE id = 1; SET app.a = bob; SELECT act('role', 'guest')
         ROLLBACK TO a; SELECT concat(current_user, current_setting('app.a'), n) FROM cells WHERE id = 1
         INSERT INTO cells VALUES (2, 0)
         SELECT 1
         ROLLBACK TO b
         ROLLBACK TO SAVEPOINT a; SAVEPOINT b; UPDATE cells SET n = n - 1 WHERE id = 3
         ROLLBACK TO b; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); RELEASE b
         ROLLBACK TO a; INSERT INTO notes VALUES (1)
         ROLLBACK TO a; SET amalgam.reads = unlocked; SELECT 1 / 0
         ROLLBACK TO a; SET work_mem = wrong
         ROLLBACK TO a; RELEASE a; UPDATE cells SET n = 2 WHERE id = 1; COMMIT
         SELECT concat(sum(n), current_setting('app.a')) FROM cells",
    )
    .await;
}

#[tokio::test]
async fn what_was_seen_before_a_rollback_to_a_savepoint_stays_locked() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells)").await;
    let (reader, writer) = (proxy.connect().await, proxy.connect().await);
    let (add, remove) = ("INSERT INTO cells VALUES (99, 0)", "DELETE FROM cells WHERE id = 0");
    for (read, write, waits) in [
        (&*get(0), &*bump(0), true),
        (&get(0), "SET LOCAL amalgam.reads = unlocked; UPDATE cells SET n = 1", true),
        (&get(0), "TRUNCATE cells CASCADE", true),
        (&get(0), &bump(1), false),
        (&get(99), add, true),
        ("SELECT sum(n) FROM cells", add, true),
        ("INSERT INTO cells VALUES (0, 0)", remove, true),
        ("INSERT INTO cells VALUES (0, 0)", &bump(1), false),
        ("INSERT INTO cells SELECT 0, 0", remove, true),
        ("UPDATE cells SET n = n - 1 WHERE id = 0", &bump(0), true),
        ("SELECT 1 / n FROM cells WHERE id = 0", &bump(0), true),
        ("INSERT INTO notes VALUES (99)", add, true),
        ("INSERT INTO notes VALUES (0)", remove, true),
        (remove, "INSERT INTO notes VALUES (0)", true),
        (add, add, true),
    ] {
        ask(&reader, &format!("BEGIN; SAVEPOINT a; {read}")).await;
        expect(&reader, &[("ROLLBACK TO a", "")]).await;
        let limit = if waits { 200 } else { 0 };
        let answer =
            ask(&writer, &format!("BEGIN; SET LOCAL lock_timeout = {limit}; {write}")).await;
        assert_eq!(answer, if waits { "error 55P03" } else { "" }, "{read}, {write}");
        for client in [&writer, &reader] {
            expect(client, &[("ROLLBACK", "")]).await;
        }
    }
}

#[tokio::test]
async fn a_joined_transaction_outlives_an_error_only_by_a_rollback_to_its_savepoint() {
    let (fleet, proxy) = &Proxy::start().await;
    let client = &proxy.connect().await;
    for (end, commits) in [("ROLLBACK", false), ("COMMIT", false), ("ROLLBACK TO a; COMMIT", true)]
    {
        let mut txn = fleet.begin().await;
        joined(&txn, client, &format!("{}; COMMIT", bump(0))).await.unwrap();
        let request = |token| async move {
            let text = format!(
                "SELECT amalgam_join('{token}'); SAVEPOINT a; INSERT INTO cells VALUES (1)"
            );
            expect(client, &[(&text, "error 23505"), (end, "")]).await;
        };
        _ = txn.carry(request, |_, _| true).await;
        assert_eq!(txn.commit().await.is_ok(), commits, "{end}");
    }
    assert_eq!(ask(client, &get(0)).await, "1");
}

#[tokio::test]
async fn a_rollback_to_a_savepoint_undoes_no_other_calls_work() {
    let (fleet, proxy) = Proxy::start().await;
    let clients = [proxy.connect().await, proxy.connect().await];
    let texts = [&*format!("SAVEPOINT a; {}", bump(0)), &bump(1), "ROLLBACK TO a"];
    assert_eq!(overlap(&*fleet.begin().await, &clients, texts).await, "error 0A000");
}

#[tokio::test]
async fn a_block_that_could_not_go_back_to_its_savepoint_ends_with_an_error() {
    let (_fleet, proxy) = Proxy::start().await;
    for end in ["COMMIT", "ROLLBACK"] {
        let script = [
            ("BEGIN; SAVEPOINT a; SELECT amalgam_join('forged')", "error 22023"),
            ("ROLLBACK TO a", "error 22023"),
            (&bump(0), "error 25P02"),
            (end, "error 22023"),
            (&get(0), "0"),
        ];
        expect(&proxy.connect().await, &script).await;
    }
}

#[tokio::test]
async fn a_portal_ends_with_the_savepoint_in_which_it_was_bound() {
    let (_fleet, _proxy, clients) = super::compared::start().await;
    for mut client in clients {
        let block = client.transaction().await.unwrap();
        let outer = block.bind("TABLE cells", &[]).await.unwrap();
        block.batch_execute("SAVEPOINT a").await.unwrap();
        let inner = block.bind("TABLE cells", &[]).await.unwrap();
        block.batch_execute("ROLLBACK TO a").await.unwrap();
        assert_eq!(block.query_portal(&outer, 0).await.unwrap().len(), 10);
        assert_eq!(
            block.query_portal(&inner, 0).await.unwrap_err().code().unwrap().code(),
            "34000"
        );
    }
}
