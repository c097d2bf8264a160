//! Clients that vanish, and gateways and daemons that are killed.

use std::{pin::pin, time::Duration};

use amalgam::Reason;
use amalgam_lab::faults::Fault;
use serde_json::json;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    client::{Gateway, OPENAPI, cells, start},
    fleet::{Fleet, amalgam, eventually},
    process::PASSWORD,
};

/// No test reaches it.
const HOUR_MS: u32 = 3_600_000;

async fn wait_until_somebody_waits_for(fleet: &Fleet, key: &str) {
    eventually(async || {
        let waits = amalgam(&["waits", "--socket"]).arg(fleet.cluster.socket(0)).output().await;
        String::from_utf8_lossy(&waits.unwrap().stdout).contains(key)
    })
    .await;
}

#[tokio::test]
async fn silent_owner_is_aborted_but_not_one_that_waits_or_keeps_alive() {
    let (fleet, gateway) = start(&["--idle-ms", "1500"]).await;
    let holder = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
    holder.ok("call", cells("put k lost")).await;
    let waiter = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
    let mut read = pin!(waiter.ok("call", cells("get k")));
    for _ in 0..20 {
        assert!(timeout(Duration::from_millis(100), &mut read).await.is_err());
        holder.ok("keep-alive", json!({})).await;
    }
    assert_eq!(read.await["reply"], "");
    waiter.commit().await;
    assert_eq!(holder.fails("commit", json!({})).await, "409 aborted timeout");
    fleet.settle().await;
}

#[tokio::test]
async fn hanging_up_during_a_call_aborts_the_transaction() {
    let (fleet, gateway) = start(&["--idle-ms", "3600000"]).await;
    let holder = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
    holder.ok("call", cells("put contested 1")).await;
    let txn = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
    txn.ok("call", cells("put k lost")).await;

    let mut stream = TcpStream::connect(&gateway.process.address).await.unwrap();
    let (path, body) = (&txn.path, cells("put contested 2").to_string());
    let head = format!("Authorization: Bearer {PASSWORD}\r\nContent-Length: {}", body.len());
    let request =
        format!("POST {path}/call HTTP/1.1\r\namalgam-answered: 1\r\n{head}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).await.unwrap();
    wait_until_somebody_waits_for(&fleet, "contested").await;
    drop(stream);

    assert_eq!(fleet.call(1, "cells", "get k").await, "");
    assert_eq!(txn.fails("commit", json!({})).await, "409 aborted failure");
}

#[tokio::test]
async fn call_aborts_if_its_handler_vanishes_or_nobody_takes_it() {
    let (fleet, gateway) = start(&["--store", "berths", "--idle-ms", "1500"]).await;
    let host = fleet.hosts[1].with_timeout(Duration::from_hours(1));
    let call = async || {
        let error = host.begin().await.unwrap().call(0, "berths", "old").await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Timeout), "{error}");
    };
    let vanish = async {
        let call = gateway.next_call("berths").await;
        call.ok("put", json!({"key": "k", "value": "lost"})).await;
        call
    };
    let (.., late) = tokio::join!(call(), call(), call(), vanish);
    assert_eq!(late.fails("reply", json!({"reply": ""})).await, "409 aborted timeout");
    assert_eq!(swap(&fleet, &gateway, "berths", "new").await, json!(null));
}

/// Commits a new value for "k" in one of the gateway's stores, and returns the old one.
async fn swap(fleet: &Fleet, gateway: &Gateway, store: &str, value: &str) -> serde_json::Value {
    let handle = async {
        let call = gateway.next_call(store).await;
        assert_eq!(call.opened["request"], "swap");
        let old = call.ok("get", json!({"key": "k"})).await["value"].take();
        call.ok("put", json!({"key": "k", "value": value})).await;
        call.ok("reply", json!({"reply": ""})).await;
        old
    };
    tokio::join!(fleet.call(0, store, "swap"), handle).1
}

#[tokio::test]
async fn reply_before_a_pending_write_vetoes_the_transaction() {
    let (fleet, gateway) = start(&["--store", "berths", "--idle-ms", "3600000"]).await;
    let host = fleet.hosts[1].with_timeout(Duration::from_hours(1));
    let (mut holder, mut txn) = (host.begin().await.unwrap(), host.begin().await.unwrap());
    let entry = json!({"key": "contested", "value": "1"});
    tokio::spawn(async move { holder.call(0, "berths", "").await });
    gateway.next_call("berths").await.ok("put", entry.clone()).await;
    let handle = async {
        let call = gateway.next_call("berths").await;
        let reply = async {
            wait_until_somebody_waits_for(&fleet, "contested").await;
            call.fails("reply", json!({"reply": ""})).await
        };
        let (put, reply) = tokio::join!(call.fails("put", entry), reply);
        assert_eq!([put, reply], ["409 aborted vetoed"; 2]);
    };
    let (returned, ()) = tokio::join!(txn.call(0, "berths", ""), handle);
    assert_eq!(returned.unwrap_err().reason(), Some(Reason::Vetoed));
}

#[tokio::test]
async fn restarted_gateway_has_its_data_and_answers_a_repeated_commit_truly() {
    let args = ["--store", "berths", "--volatile-store", "notes"];
    let (fleet, gateway) = start(&args).await;
    swap(&fleet, &gateway, "berths", "kept").await;
    swap(&fleet, &gateway, "notes", "lost").await;
    assert_eq!(swap(&fleet, &gateway, "notes", "lost").await, "lost");
    let (committed, open) = (gateway.begin(json!({})).await, gateway.begin(json!({})).await);
    committed.ok("call", cells("put k 1")).await;
    committed.commit().await;
    committed.commit().await;
    open.ok("call", cells("put k 2")).await;
    let (committed, open) = (committed.opened, open.opened);
    drop(gateway);

    let gateway = Gateway::start(&fleet, 0, &args).await;
    let (committed, open) = (gateway.handle(&committed), gateway.handle(&open));
    committed.commit().await;
    assert_eq!(committed.fails("abort", json!({})).await, "400 refused");
    assert_eq!(committed.fails("call", cells("put k 3")).await, "400 refused");
    assert_eq!(open.fails("commit", json!({})).await, "409 unchanged");
    open.ok("abort", json!({})).await;
    assert_eq!(fleet.call(1, "cells", "get k").await, "1");
    assert_eq!(swap(&fleet, &gateway, "berths", "").await, "kept");
    assert_eq!(swap(&fleet, &gateway, "notes", "").await, json!(null));
}

#[tokio::test]
async fn repeated_commit_of_a_reader_or_after_a_veto_gives_the_same_answer() {
    let (_fleet, gateway) = start(&["--stateless", "censor"]).await;
    let reader = gateway.begin(json!({})).await;
    reader.ok("call", cells("get k")).await;
    tokio::join!(reader.commit(), reader.commit());
    reader.commit().await;
    assert_eq!(reader.fails("abort", json!({})).await, "400 refused");

    let vetoed = gateway.begin(json!({})).await;
    let veto = json!({"abort": {"reason": "vetoed", "message": "never"}});
    let censor = async { gateway.next_call("censor").await.ok("reply", veto).await };
    let call = json!({"host": 0, "service": "censor", "request": ""});
    tokio::join!(vetoed.fails("call", call), censor);
    for _ in 0..2 {
        assert_eq!(vetoed.fails("commit", json!({})).await, "409 aborted vetoed");
    }
}

#[tokio::test]
async fn commit_tells_the_truth_when_the_daemon_is_killed_under_it() {
    let (fleet, gateway) = start(&["--idle-ms", "60000"]).await;
    let mut txns = Vec::new();
    for key in 0..40 {
        let txn = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
        txn.ok("call", cells(&format!("put {key} 1"))).await;
        txns.push((key, txn));
    }
    let commits = txns.iter().map(async |(key, txn)| {
        sleep(Duration::from_millis(*key)).await;
        if *key == 20 {
            fleet.bounce(Fault::Kill, &[0]);
        }
        let value = loop {
            match txn.post("commit", json!({})).await {
                (200, _) => break "1",
                (409, _) => break "",
                (_, problem) => assert_eq!(problem["id"], txn.opened["id"], "{problem}"),
            }
        };
        assert_eq!(fleet.call(1, "cells", &format!("get {key}")).await, value);
    });
    futures::future::join_all(commits).await;
}

#[tokio::test]
async fn a_request_that_does_not_count_its_answers_is_refused_and_does_nothing() {
    let (fleet, gateway) = start(&["--idle-ms", "3600000"]).await;
    let txn = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
    txn.ok("call", cells("put k counted")).await;
    for path in OPENAPI["paths"].as_object().unwrap().keys() {
        let Some((_, operation)) = path.split_once("{handle}") else { continue };
        let body = if operation == "/call" { cells("put k uncounted") } else { json!({}) };
        let request = gateway.uncounted("POST", &format!("{}{operation}", txn.path));
        let (status, problem) = gateway.send(request, body.to_string()).await;
        assert_eq!(status, 400, "{operation}: {problem}");
        assert!(problem["message"].as_str().unwrap().contains("amalgam-answered"), "{problem}");
    }
    txn.commit().await;
    assert_eq!(fleet.call(1, "cells", "get k").await, "counted");
}

/// The audit's `gateways_beside_reverts` rolls real machines back.
#[tokio::test]
async fn nothing_commits_if_a_client_has_had_answers_that_the_gateway_does_not_remember() {
    let (fleet, gateway) = start(&["--store", "berths", "--idle-ms", "3600000"]).await;
    for (answers, ending) in [("1", "200"), ("2", "409 aborted failure"), ("x", "400 refused")] {
        let txn = gateway.begin(json!({"timeout_ms": HOUR_MS})).await;
        assert_eq!(txn.after("0", "call", cells(&format!("put k {answers}"))).await, "200");
        txn.ok("keep-alive", json!({})).await;
        assert_eq!(txn.after(answers, "commit", json!({})).await, ending);
        txn.post("abort", json!({})).await;
    }
    assert_eq!(fleet.call(1, "cells", "get k").await, "1");

    let mut txn = fleet.hosts[1].begin().await.unwrap();
    let handle = async {
        let call = gateway.next_call("berths").await;
        call.ok("put", json!({"key": "k", "value": "half"})).await;
        assert_eq!(call.after("2", "reply", json!({"reply": ""})).await, "409 aborted failure");
    };
    let (returned, ()) = tokio::join!(txn.call(0, "berths", ""), handle);
    assert_eq!(returned.unwrap_err().reason(), Some(Reason::Failure));
}
