//! No client waits for good, or holds up the others.

use amalgam_lab::faults::Fault;
use tokio::time::timeout;

use super::{Proxy, ask, joined};
use crate::fleet::{LIMIT, bump, eventually, get};

#[tokio::test]
async fn a_restart_of_the_daemon_ends_every_wait_and_frees_every_row() {
    let (fleet, proxy) = Proxy::start().await;
    let (holder, waiter) = (proxy.connect().await, proxy.connect().await);
    let rename = "SELECT set_config('application_name', 'mine', true)";
    ask(&holder, &format!("BEGIN; {rename}; {}; {}", get(0), get(99))).await;
    let restart = async {
        let writers = "SELECT mode FROM pg_locks WHERE relation = 'cells'::regclass AND mode = 'RowExclusiveLock'";
        eventually(async || fleet.peek(1, writers).await.len() == 1).await;
        fleet.cluster.heal(fleet.cluster.apply(Fault::KillManager, &[1]).unwrap()).unwrap();
    };
    let waited = timeout(LIMIT, ask(&waiter, "INSERT INTO cells VALUES (99, 0)"));
    assert_eq!(tokio::join!(waited, restart).0.unwrap(), "error 40001");
    eventually(async || {
        ask(&waiter, &format!("SET lock_timeout = 100; {}", bump(0))).await.is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_pool_can_reset_and_test_a_connection_while_joined_transactions_have_all_seats() {
    let (fleet, proxy) = Proxy::start().await;
    let (client, mut holders) = (proxy.connect().await, Vec::new());
    for cell in 0..16 {
        holders.push(fleet.begin().await);
        joined(&holders[cell], &client, &format!("{}; COMMIT", get(cell as u32))).await.unwrap();
    }
    assert_eq!(
        ask(&client, "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL").await,
        ""
    );
    assert_eq!(ask(&client, "SELECT 1").await, "1");
    let hasty = joined(&*fleet.begin().await, &client, "SET lock_timeout = 50; SELECT 1").await;
    let error = hasty.unwrap_err().to_string();
    assert!(error.contains("55P03"), "{error}");
    for holder in holders {
        holder.commit().await.unwrap();
    }
}

#[tokio::test]
async fn a_bulk_insert_takes_little_memory() {
    let (_fleet, proxy) = Proxy::start().await;
    let rows = Vec::from_iter((10..300_000).map(|it| format!("({it},1)"))).join(",");
    let text = format!("INSERT INTO cells VALUES {rows}; SELECT count(*) FROM cells");
    assert_eq!(ask(&proxy.connect().await, &text).await, "300000");
    let status = std::fs::read_to_string(format!("/proc/{}/status", proxy.process.id().unwrap()));
    let status = status.unwrap();
    let peak = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak.parse::<u64>().unwrap() < 200 << 10, "{peak} KiB");
}

#[tokio::test]
async fn a_deferred_constraint_of_a_client_that_joins_nothing_waits_for_as_long_as_it_is_told_to() {
    let (fleet, proxy) = Proxy::start().await;
    fleet.alter("CREATE TABLE notes (cell int REFERENCES cells INITIALLY DEFERRED)").await;
    let holder = proxy.connect().await;
    ask(&holder, "BEGIN; SELECT n FROM cells WHERE id = 0 FOR UPDATE").await;
    let insert = "SET lock_timeout = '5s'; INSERT INTO notes VALUES (0)";
    assert_eq!(ask(&proxy.connect().await, insert).await, "error 55P03");
}
