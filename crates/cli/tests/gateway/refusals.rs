//! Who is kept out, and what bad input gets.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use nix::{
    sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit},
    unistd::geteuid,
};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
};

use crate::{
    client::{cells, start, summary},
    fleet::{Fleet, amalgam, eventually},
    process::PASSWORD,
};

const NOBODY: u32 = 65534;

#[tokio::test]
async fn requests_without_the_password_or_from_a_browser_do_nothing() {
    let (fleet, gateway) = start(&[]).await;
    let anonymous = || gateway.anonymous("POST", "/v1/transact");
    let known = || gateway.request("POST", "/v1/transact");
    for (request, expected) in [
        (anonymous(), "401 refused"),
        (anonymous().header("authorization", "Bearer open"), "401 refused"),
        (anonymous().header("authorization", format!("Basic {PASSWORD}")), "401 refused"),
        (known().header("origin", "null"), "403 refused"),
        (known().header("sec-fetch-site", "same-origin"), "403 refused"),
        (gateway.anonymous("OPTIONS", "/v1/transact").header("origin", "null"), "403 refused"),
    ] {
        let body = json!({"calls": [cells("put k 1")]}).to_string();
        assert_eq!(summary(&gateway.send(request, body).await), expected);
    }
    assert_eq!(fleet.call(1, "cells", "get k").await, "");
}

#[tokio::test]
async fn public_id_cannot_commit_a_transaction() {
    let (fleet, gateway) = start(&[]).await;
    let txn = gateway.begin(json!({"idle_ms": 1500})).await;
    txn.ok("call", cells("put k 1")).await;
    let id = txn.opened["id"].as_str().unwrap();
    let commit =
        async |it: &str| gateway.handle(&json!({"handle": it})).fails("commit", json!({})).await;
    assert_eq!(commit(id).await, "400 refused");
    assert_eq!(commit(&format!("{id}_{:032}", 0)).await, "409 unchanged");
    assert_eq!(fleet.call(1, "cells", "get k").await, "");
}

#[tokio::test]
async fn text_that_is_not_a_handle_is_refused_as_such() {
    let (_fleet, gateway) = start(&[]).await;
    for (verb, body) in
        [("reply", json!({"reply": ""})), ("commit", json!({})), ("call", cells("get k"))]
    {
        let request = gateway.request("POST", &format!("/v1/transactions/null/{verb}"));
        let answer = gateway.send(request.header("amalgam-answered", "0"), body.to_string()).await;
        assert_eq!(summary(&answer), "400 refused", "{verb}");
        assert!(answer.1["message"].as_str().unwrap().contains("not a handle"), "{}", answer.1);
    }
}

#[tokio::test]
async fn bad_input_is_refused_with_its_cause_and_the_transaction_goes_on() {
    let (fleet, gateway) = start(&["--idle-ms", "60000"]).await;
    let txn = gateway.begin(json!({"timeout_ms": 60_000})).await;
    let call = &*format!("{}/call", txn.path);
    let with = |request: &str| format!(r#"{{"host":1,"service":"cells","request":{request}}}"#);
    for (path, body, status, cause) in [
        (call, "{\"host\": 1,}".to_owned(), 400, "line 1 column 12"),
        (call, "{\"host\": \"1\"}".into(), 400, "host: invalid type"),
        (call, "{\"host\": 1}".into(), 400, "missing field `service`"),
        (call, with("\"\"") + "{}", 400, "trailing characters"),
        (call, with("{\"tea\": 3}"), 400, "expected a string"),
        (call, with("{\"base64\": \"?\"}"), 400, "bad base64"),
        (call, " ".repeat((8 << 20) + 1), 413, "length limit"),
        ("/v1/transactions", "{\"timeout\": 5}".into(), 400, "unknown field `timeout`"),
        ("/v1/transactions", "{\"timeout_ms\": 0}".into(), 400, "timeout_ms"),
        ("/v1/transactions", "{\"idle_ms\": 0}".into(), 400, "idle_ms must be"),
        ("/v1/transactions/%ff/commit", String::new(), 400, "UTF-8"),
        ("/v1/transact", json!({"calls": vec![cells("put k 2"); 65]}).to_string(), 400, "64 calls"),
        ("/v1/services/cells/next-call", String::new(), 404, "not started with"),
        ("/v1/status", String::new(), 405, "/openapi.json"),
        ("/v1/begin", String::new(), 404, "/openapi.json"),
    ] {
        let answer = gateway.send(gateway.request("POST", path), body).await;
        assert_eq!(summary(&answer), format!("{status} refused"), "{cause}");
        assert!(answer.1["message"].as_str().unwrap().contains(cause), "{cause}: {}", answer.1);
    }
    assert_eq!(txn.fails("reply", json!({"reply": ""})).await, "400 refused");
    assert_eq!(gateway.get("/v1/outcomes/seven").await["error"], "refused");
    let saved_on_windows = format!("\u{feff}{}\r\n", cells("put k 1"));
    assert_eq!(gateway.send(gateway.request("POST", call), saved_on_windows).await.0, 200);
    txn.commit().await;
    assert_eq!(fleet.call(1, "cells", "get k").await, "1");
}

#[tokio::test]
async fn connections_without_the_password_do_not_keep_clients_out() {
    let (_fleet, gateway) = start(&[]).await;
    let files_max = getrlimit(RLIMIT_NOFILE).unwrap().1;
    setrlimit(RLIMIT_NOFILE, files_max, files_max).unwrap();
    let mut silent = Vec::new();
    for _ in 0..42 {
        for _ in 0..100 {
            silent.push(TcpStream::connect(&gateway.process.address).await.unwrap());
        }
        assert_eq!(gateway.get("/v1/status").await["ready"], true);
    }
    assert_eq!(silent[0].peek(&mut [0]).await.unwrap(), 0, "the oldest was not closed");
}

#[tokio::test]
async fn connection_over_the_limit_is_told_so() {
    let (_fleet, gateway) = start(&[]).await;
    let files_max = getrlimit(RLIMIT_NOFILE).unwrap().1;
    setrlimit(RLIMIT_NOFILE, files_max, files_max).unwrap();
    let request = format!("GET / HTTP/1.1\r\nAuthorization: Bearer {PASSWORD}\r\n\r\n");
    let mut open = Vec::new();
    for _ in 0..4100 {
        let mut stream = TcpStream::connect(&gateway.process.address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_u8().await.unwrap();
        open.push(stream);
    }
    assert_eq!(gateway.get("/v1/status").await["error"], "unavailable");
    drop(open);
    eventually(async || gateway.get("/v1/status").await["ready"] == true).await;
}

fn gateway(fleet: &Fleet, args: &str) -> Command {
    let mut command = amalgam(&["gateway"]);
    command.args(args.split_whitespace()).current_dir(fleet.path(""));
    command.env("AMALGAM_SOCKET", fleet.cluster.socket(0));
    command
}

#[tokio::test]
async fn unsafe_arguments_and_forbidden_names_stop_the_gateway() {
    let fleet = Fleet::implicit(1, |_| {}).await;
    let config = fleet.path("cluster/host-0/amalgam.toml");
    let policy = format!("\n[access.services]\nbilling = [\"{NOBODY}\"]\n");
    fs::write(&config, fs::read_to_string(&config).unwrap() + &policy).unwrap();
    let reload = amalgam(&["reload", "--socket"]).arg(fleet.cluster.socket(0)).output().await;
    assert!(reload.unwrap().status.success());
    fs::write(fleet.path("blank"), "\n").unwrap();
    for (args, cause) in [
        ("--listen 127.0.0.1:0", "--password-file"),
        ("--listen 0.0.0.0:0", "--allow-remote"),
        ("--listen localhost:0", "give IP:PORT"),
        ("--listen ./s --password-file blank", "must have one line"),
        ("--listen ./s --store a --stateless a", "given twice"),
        ("--listen ./s --store billing", "billing"),
    ] {
        let output = gateway(&fleet, args).output().await.unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(cause), "{args}: {said}");
    }
}

/// Only root can act as another user.
#[tokio::test]
async fn unix_socket_without_a_password_serves_only_its_own_user() {
    let fleet = Fleet::implicit(1, |_| {}).await;
    fs::set_permissions(fleet.path(""), Permissions::from_mode(0o755)).unwrap();
    let _gateway = gateway(&fleet, "--listen ./gateway").spawn().unwrap();
    let ask_as = async |user| {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "http://localhost/v1/status", "--unix-socket"]);
        let output = curl.arg(fleet.path("gateway")).uid(user).output().await.unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    eventually(async || ask_as(geteuid().as_raw()).await.contains("\"ready\":true")).await;
    if geteuid().is_root() {
        assert!(ask_as(NOBODY).await.contains("serves only its own user"));
    } else {
        eprintln!("skipped: only root can ask as another user");
    }
}
