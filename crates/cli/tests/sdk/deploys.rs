//! Seeing services, replacing their processes, and testing them.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use amalgam::{
    Caller, Plan,
    store::{self, Durability::Recoverable},
    testing::Cluster,
};
use amalgam_lab::faults::Fault;
use serde_json::{Value, json};

use crate::fleet::{BINARY, Fleet, amalgam, eventually, obey};

impl Fleet {
    /// The exit code, and the JSON.
    async fn ask(&self, command: &str) -> (i32, Value) {
        let mut command = amalgam(&Vec::from_iter(command.split(' ')));
        command.args(["--json", "--dir"]).arg(self.cluster.directory());
        let said = command.output().await.unwrap();
        (said.status.code().unwrap(), serde_json::from_slice(&said.stdout).unwrap())
    }

    /// Waits until `services` gives this exit code, and these states in order.
    async fn await_services(&self, code: i32, states: &[&str]) {
        eventually(async || {
            let (exit, rows) = self.ask("services").await;
            exit == code && rows.as_array().unwrap().iter().map(|it| &it["state"]).eq(states)
        })
        .await;
    }

    fn spawn_store(&self, host: u32) -> tokio::task::AbortHandle {
        tokio::spawn(store::serve(self.cluster.socket(host), "kv", Recoverable, obey))
            .abort_handle()
    }
}

#[tokio::test]
async fn a_server_without_a_process_is_missed_until_it_is_retired() {
    let fleet = Fleet::start(&[]).await;
    let process = fleet.spawn_store(1);
    fleet.await_services(0, &["running"]).await;
    fleet.call(1, "kv", "put k 12345678").await;
    eventually(async || fleet.ask("services").await.1[0]["bytes"].as_u64() > Some(8)).await;
    process.abort();
    fleet.bounce(Fault::KillManager, &[1]);
    fleet.await_services(1, &["missing"]).await;
    eventually(async || fleet.ask("status --may-be-missing kv").await.0 == 0).await;
    let said = fleet.operate("status").await.unwrap_err();
    assert!(said.contains("the calls to kv") && said.contains("amalgam retire"), "{said}");

    let mut retire = amalgam(&["retire", "kv", "--delete-its-data", "--socket"]);
    assert!(retire.arg(fleet.cluster.socket(1)).status().await.unwrap().success());
    fleet.bounce(Fault::KillManager, &[1]);
    fleet.wait_for(1, |_| true).await;
    fleet.await_services(0, &[]).await;
}

#[tokio::test]
async fn a_service_with_standbys_is_missed_only_if_it_runs_nowhere() {
    let fleet = Fleet::start(&[]).await;
    let first = fleet.spawn_store(1);
    fleet.wait_for_server(1, "kv").await;
    fleet.operate("service add stock --is kv@1 --standby 2").await.unwrap();
    fleet.await_services(0, &["running", "stopped"]).await;
    let second = fleet.spawn_store(2);
    fleet.await_services(0, &["running", "standby"]).await;
    first.abort();
    fleet.await_services(0, &["stopped", "running"]).await;
    second.abort();
    fleet.await_services(1, &["missing", "missing"]).await;
}

#[tokio::test]
async fn a_second_process_waits_and_takes_over_and_no_booking_fails() {
    let fleet = Fleet::start(&[]).await;
    let serve = || {
        let socket = fleet.cluster.socket(1);
        tokio::spawn(async move { freight::serve(&socket, "inventory").await })
    };
    let mut serving = serve();
    fleet.wait_for_server(1, "inventory").await;
    let (booked, is_over) = (AtomicU32::new(0), AtomicBool::new(false));
    let book = async || {
        while !is_over.load(Relaxed) {
            fleet.call(1, "inventory", "add tea 1").await;
            booked.fetch_add(1, Relaxed);
        }
    };
    let deploy = async {
        for _ in 0..3 {
            let next = serve();
            eventually(async || fleet.ask("services").await.1[0]["successors"] == 1).await;
            let old = std::mem::replace(&mut serving, next);
            old.abort();
            assert!(old.await.is_err_and(|it| it.is_cancelled()));
            let before = booked.load(Relaxed);
            eventually(async || booked.load(Relaxed) > before + 10).await;
        }
        is_over.store(true, Relaxed);
    };
    tokio::join!(book(), book(), book(), deploy);
    assert_eq!(fleet.call(1, "inventory", "count tea").await, booked.into_inner().to_string());
}

#[tokio::test]
async fn slow_names_the_longest_call_with_its_key_and_the_holder() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "kv", Recoverable).await;
    fleet.add_store(2, "other", Recoverable).await;
    let mut holder = fleet.hosts[3].with_timeout(crate::fleet::LIMIT).begin().await.unwrap();
    holder.call(1, "kv", "put tea 1").await.unwrap();
    let held_by = holder.id();
    let book = |mut txn: Caller| async move {
        txn.call(2, "other", "put a 1").await?;
        txn.call(1, "kv", "put rum 1 get tea").await
    };
    let let_go = async {
        eventually(async || fleet.operate("waits").await.is_ok_and(|it| it.contains("tea"))).await;
        tokio::time::sleep(Duration::from_millis(1000)).await;
        holder.commit().await.unwrap();
    };
    let waiter = fleet.hosts[0].with_label("booking").with_timeout(crate::fleet::LIMIT);
    tokio::join!(waiter.transact(book), let_go).0.unwrap();
    eventually(async || {
        let rows = fleet.ask("slow").await.1;
        rows.as_array().unwrap().iter().any(|row| {
            let (call, wait) = (&row["longest_call"], &row["longest_wait"]);
            json!([row["label"], call["server"], call["host"], wait["key"], wait["holder"]])
                == json!(["booking", "kv", 1, "tea", held_by])
        })
    })
    .await;
    let said = fleet.operate("slow").await.unwrap();
    assert!(said.contains(&format!("for \"tea\" of kv@1, held by {held_by}")), "{said}");
}

#[tokio::test]
async fn the_fixture_is_empty_forces_one_retry_and_leaves_nothing() {
    let mut cluster = Cluster::start_with(BINARY, 1);
    let (socket, host) = (cluster.socket(0), cluster.connect(0).await);
    assert!(host.status().await.unwrap().servers.is_empty());
    let at = socket.clone();
    cluster.serve(0, "inventory", async move { freight::serve(&at, "inventory").await }).await;
    cluster.force_retry(0);
    for (tries, count) in [(2, "1"), (1, "2")] {
        let mut ran = 0;
        let book = |mut txn: Caller| {
            ran += 1;
            txn.call(0, "inventory", "add tea 1")
        };
        assert_eq!(host.transact(book).await.unwrap(), count);
        assert_eq!(ran, tries);
    }
    cluster.force_retry(0);
    let planned = host.run_plan(Plan::new().call(0, "inventory", "add tea 1")).await.unwrap();
    assert_eq!(planned.replies.unwrap(), ["3"]);
    assert_eq!(host.status().await.unwrap().counters["aborts_conflict"], 2);
    drop(cluster);
    assert!(host.status().await.is_err() && !socket.parent().unwrap().exists());
}

#[tokio::test]
async fn a_forced_retry_runs_a_snapshots_work_again() {
    let mut cluster = Cluster::start_with(BINARY, 1);
    let (socket, host) = (cluster.socket(0), cluster.connect(0).await);
    cluster.serve(0, "kv", store::serve(socket, "kv", Recoverable, obey)).await;
    cluster.force_retry(0);
    let mut ran = 0;
    let report = |mut txn: Caller| {
        ran += 1;
        txn.call(0, "kv", "get tea")
    };
    host.snapshot([(0, "kv")], report).await.unwrap();
    assert_eq!(ran, 2);
}

#[tokio::test]
async fn a_second_process_of_a_service_with_standbys_is_refused_if_it_asks_not_to_wait() {
    let fleet = Fleet::start(&[]).await;
    let _first = fleet.spawn_store(1);
    fleet.wait_for_server(1, "kv").await;
    fleet.operate("service add stock --is kv@1 --standby 2").await.unwrap();
    let mut second = amalgam(&["gateway", "--store", "kv", "--listen"]);
    second.arg(fleet.path("gateway.sock")).arg("--socket").arg(fleet.cluster.socket(1));
    let _second = second.stderr(std::fs::File::create(fleet.path("log")).unwrap()).spawn().unwrap();
    let log = || std::fs::read_to_string(fleet.path("log")).unwrap();
    eventually(async || log().contains("this process waits")).await;
    eventually(async || fleet.ask("services").await.1[0]["successors"] == 1).await;
}
