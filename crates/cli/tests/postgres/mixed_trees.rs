//! A Python store, a Rust store and PostgreSQL in one deep tree. The stores vote implicitly, and
//! PostgreSQL by plain two-phase commit.

use amalgam::{
    Bytes, Caller, HostId, Reason, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;
use tokio::process::Command;

use crate::{
    example::PYTHON,
    fleet::{Fleet, bump, eventually, get, sql},
};

const RUST: HostId = 1;
const POSTGRES: HostId = 2;
const PYTHON_HOST: HostId = 3;
const SERVICES: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/tests/services.py");

/// Counts the requests that are not empty, and makes the calls in them: `HOST SERVICE REQUEST | ...`.
async fn relay(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let count = txn.get_for_update("count").await?.unwrap_or("0".into());
    if !request.is_empty() {
        txn.put("count", (number(&count) + 1).to_string()).await?;
        for call in str::from_utf8(&request).unwrap().split(" | ") {
            let words: Vec<_> = call.splitn(3, ' ').collect();
            txn.call(words[0].parse().unwrap(), words[1], words[2].to_owned()).await?;
        }
    }
    Ok(count)
}

fn number(text: &[u8]) -> u64 {
    str::from_utf8(text).unwrap().parse().unwrap()
}

/// Each adds one to both stores and runs the statement: in a chain, and with Python as a leaf.
fn trees(statement: &str) -> [(HostId, &'static str, String); 2] {
    let to_postgres = format!("{POSTGRES} db {statement}");
    [
        (PYTHON_HOST, "bank", format!("add count 1; call {RUST} relay {to_postgres}")),
        (RUST, "relay", format!("{PYTHON_HOST} bank add count 1 | {to_postgres}")),
    ]
}

async fn counts(mut txn: Caller) -> Result<[u64; 3]> {
    let in_python = txn.call(PYTHON_HOST, "bank", "count count").await?;
    let in_rust = txn.call(RUST, "relay", "").await?;
    let in_postgres = sql(&txn, POSTGRES, &get(0)).await?;
    Ok([number(&in_python), number(&in_rust), number(in_postgres.as_bytes())])
}

#[tokio::test]
async fn all_three_commit_or_abort_together_whichever_host_then_loses_its_disk() {
    let _python = PYTHON.lock().await;
    let mut python = Command::new(orders::install().unwrap());
    let fleet = Fleet::with_settings(4, Fleet::settings()).await;
    python.args(["-B", SERVICES, "bank"]).env("AMALGAM_SOCKET", fleet.cluster.socket(PYTHON_HOST));
    let _bank = python.kill_on_drop(true).spawn().unwrap();
    tokio::spawn(store::serve(fleet.cluster.socket(RUST), "relay", Durability::Recoverable, relay));
    let owner = &fleet.hosts[0];
    eventually(async || owner.transact(counts).await.is_ok()).await;

    let mut commits = 0;
    for victim in [PYTHON_HOST, RUST, POSTGRES, 0] {
        for (host, service, request) in &trees("UPDATE cells SET n = -1 WHERE id = 0") {
            let call =
                |mut txn: Caller| async move { txn.call(*host, service, request.clone()).await };
            assert_eq!(owner.transact(call).await.unwrap_err().reason(), Some(Reason::Vetoed));
        }
        for (host, service, request) in &trees(&bump(0)) {
            let call =
                |mut txn: Caller| async move { txn.call(*host, service, request.clone()).await };
            owner.transact(call).await.unwrap();
            commits += 1;
            fleet.cluster.heal(fleet.cluster.apply(Fault::Wipe, &[victim]).unwrap()).unwrap();
            let reader = &fleet.hosts[(victim as usize + 1) % 4];
            assert_eq!(reader.transact(counts).await.unwrap(), [commits; 3]);
            for host in &fleet.hosts {
                eventually(async || host.status().await.is_ok_and(|it| it.open && it.caught_up()))
                    .await;
            }
        }
    }
    owner.transact(counts).await.unwrap();
    // A host's first votes after a start are forced, whatever its servers are.
    let from_memory = async |host: HostId| {
        let counters = fleet.hosts[host as usize].status().await.unwrap().counters;
        counters.get("votes_from_memory").copied().unwrap_or(0)
    };
    let before = from_memory(POSTGRES).await;
    for (host, service, request) in trees(&bump(0)).iter().cycle().take(6) {
        let call = |mut txn: Caller| async move { txn.call(*host, service, request.clone()).await };
        owner.transact(call).await.unwrap();
    }
    assert!(from_memory(PYTHON_HOST).await > 0 && from_memory(RUST).await > 0);
    assert_eq!(from_memory(POSTGRES).await, before);
    eventually(async || fleet.prepared(POSTGRES).await.is_empty()).await;
}
