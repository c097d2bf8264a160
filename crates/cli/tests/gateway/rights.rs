//! Callers' rights at a gateway's store, TLS, and a second gateway.

use std::{fs, process::Output};

use amalgam::Reason;
use serde_json::json;
use tokio::process::Command;

use crate::{
    client::{Gateway, cells, start, summary},
    fleet::{Fleet, amalgam, eventually},
    policy::set_policy,
    process::{GatewayProcess, PASSWORD},
};

#[tokio::test]
async fn a_gateways_owners_and_handlers_are_held_to_the_lists() {
    let (fleet, gateway) = start(&["--store", "berths"]).await;
    set_policy(&fleet.cluster, 0, "[access.calls.berths]\nreaders = [\"root\"]");
    set_policy(&fleet.cluster, 1, "[access.calls.cells]\nreaders = [\"root\"]");
    let write = gateway.post("/v1/transact", json!({"calls": [cells("put k 1")]})).await;
    assert_eq!(summary(&write), "409 aborted vetoed");

    let ask = fleet.hosts[2].transact(|mut txn| txn.call(1, "cells", "via 0 berths north"));
    let handle = async {
        let call = gateway.next_call("berths").await;
        let (caller, owner) = (&call.opened["called_by"], &call.opened["owned_by"]);
        let told = json!([caller["server"], caller["host"], owner["user"], owner["host"]]);
        assert_eq!(
            (told, &call.opened["read_only"]),
            (json!(["cells", 1, "root", 2]), &json!(true))
        );
        call.ok("get", json!({"key": "north"})).await;
        let put = call.fails("put", json!({"key": "north", "value": "taken"})).await;
        assert_eq!(put, "409 aborted vetoed");
        call.post("reply", json!({"reply": "booked"})).await;
    };
    assert_eq!(tokio::join!(ask, handle).0.unwrap_err().reason(), Some(Reason::Vetoed));
}

#[tokio::test]
async fn with_a_certificate_it_speaks_only_tls_and_takes_up_a_renewed_one() {
    let fleet = Fleet::implicit(3, |_| {}).await;
    let [chain, key, trusted] = ["chain", "key", "trusted"].map(|it| fleet.path(it));
    let renew = || {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        // As an editor on Windows would save it.
        fs::write(&chain, format!("\u{feff}{}", made.cert.pem().replace('\n', "\r\n"))).unwrap();
        fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        fs::write(&trusted, made.cert.pem()).unwrap();
    };
    renew();
    let args = ["--tls-cert", chain.to_str().unwrap(), "--tls-key", key.to_str().unwrap()];
    let gateway = GatewayProcess::start(&fleet, 0, &args).await;
    let curl = async |scheme: &str| -> Output {
        let mut curl = Command::new("curl");
        curl.args(["-sSf", "--noproxy", "*", "--oauth2-bearer", PASSWORD, "--cacert"]);
        curl.arg(&trusted).arg(format!("{scheme}://{}/v1/status", gateway.address));
        curl.output().await.unwrap()
    };
    assert!(String::from_utf8(curl("https").await.stdout).unwrap().contains("ready"));
    assert!(!curl("http").await.status.success());
    let former_key = fs::read(&key).unwrap();
    renew();
    eventually(async || curl("https").await.status.success()).await;

    fs::write(&key, former_key).unwrap();
    let said = amalgam(&["gateway"]).args(args).output().await.unwrap();
    assert!(
        String::from_utf8(said.stderr).unwrap().contains("as the key of the first certificate")
    );
}

#[tokio::test]
async fn a_second_gateway_waits_for_the_address_and_takes_over() {
    let (fleet, mut gateway) = start(&["--store", "berths"]).await;
    let mut second =
        amalgam(&["gateway", "--store", "berths", "--listen", &gateway.process.address]);
    second.arg("--password-file").arg(fleet.path("password"));
    second.arg("--socket").arg(fleet.cluster.socket(0));
    let second = second.stderr(fs::File::create(fleet.path("log")).unwrap()).spawn().unwrap();
    let has_said = |words| fs::read_to_string(fleet.path("log")).unwrap().contains(words);
    eventually(async || has_said("takes over")).await;
    gateway.process.child = second;
    eventually(async || has_said("listening on")).await;
    let is_open = async |it: &Gateway| it.get("/v1/status").await["services"]["berths"] == true;
    eventually(async || is_open(&gateway).await).await;
}

#[tokio::test]
async fn a_store_whose_handlers_have_gone_or_have_never_come_is_missed_until_one_shows() {
    let (fleet, gateway) =
        start(&["--store", "berths", "--store", "joined", "--idle-ms", "100"]).await;
    let shows = async |code, states: [&str; 3]| {
        let mut services = amalgam(&["services", "--json", "--socket"]);
        let said = services.arg(fleet.cluster.socket(0)).output().await.unwrap();
        let rows: Vec<serde_json::Value> = serde_json::from_slice(&said.stdout).unwrap();
        said.status.code() == Some(code) && rows.iter().map(|it| &it["state"]).eq(states)
    };
    eventually(async || shows(1, ["unattended", "running", "unattended"]).await).await;
    // One that only takes tokens need not poll. Even a bad token shows that it has a handler.
    gateway.post("/v1/join", json!({"token": "stale", "service": "joined"})).await;
    gateway.ok("/v1/services/berths/next-call", json!({"wait_ms": 1})).await;
    eventually(async || shows(1, ["unattended", "running", "running"]).await).await;
    tokio::select! {
        _ = gateway.post("/v1/services/berths/next-call", json!({"wait_ms": 65535})) => panic!("no call"),
        () = eventually(async || shows(0, ["running"; 3]).await) => {}
    }
}
