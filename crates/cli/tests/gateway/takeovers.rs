//! A second gateway that waits for the address of the first.

use std::fs;

use amalgam_lab::faults::Fault;
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::{
    client::{Gateway, start},
    fleet::{Fleet, amalgam, eventually},
    process::PASSWORD,
};

async fn start_second(fleet: &Fleet, first: &Gateway, args: &[&str]) -> Child {
    let mut second = amalgam(&["gateway", "--store", "berths", "--listen", &first.process.address]);
    second.args(args).arg("--password-file").arg(fleet.path("password"));
    second.arg("--socket").arg(fleet.cluster.socket(0));
    let second = second.stderr(fs::File::create(fleet.path("log")).unwrap()).spawn().unwrap();
    await_words(fleet, "takes over").await;
    second
}

async fn await_words(fleet: &Fleet, words: &str) {
    eventually(async || fs::read_to_string(fleet.path("log")).unwrap().contains(words)).await;
}

#[tokio::test]
async fn a_waiting_gateway_is_shown_and_outlasts_a_new_password_and_a_restart_of_its_daemon() {
    let (fleet, mut gateway) = start(&["--store", "berths"]).await;
    let second = start_second(&fleet, &gateway, &[]).await;
    eventually(async || {
        let mut services = amalgam(&["services", "--json", "--socket"]);
        let said = services.arg(fleet.cluster.socket(0)).output().await.unwrap();
        let rows: Vec<Value> = serde_json::from_slice(&said.stdout).unwrap();
        rows.iter().any(|it| it["server"] == "berths" && it["successors"] == 1)
    })
    .await;

    fs::write(fleet.path("password"), "").unwrap();
    let outage = fleet.cluster.apply(Fault::KillManager, &[0]).unwrap();
    gateway.process.child = second;
    await_words(&fleet, "listening on").await;
    let status = async || gateway.send(gateway.request("GET", "/v1/status"), "").await;
    assert_eq!(status().await.0, 503);
    fs::write(fleet.path("password"), PASSWORD).unwrap();
    fleet.cluster.heal(outage).unwrap();
    eventually(async || status().await.1["services"]["berths"] == true).await;
}

#[tokio::test]
async fn a_waiting_gateway_outlasts_a_renewal_of_its_certificate() {
    let (fleet, mut gateway) = start(&["--store", "berths"]).await;
    let [cert, key] = ["cert.pem", "key.pem"].map(|it| fleet.path(it).display().to_string());
    let mut openssl = Command::new("openssl");
    openssl.args(["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]);
    assert!(
        openssl.args(["-keyout", &key, "-out", &cert]).output().await.unwrap().status.success()
    );
    let second = start_second(&fleet, &gateway, &["--tls-cert", &cert, "--tls-key", &key]).await;
    fs::write(key, "").unwrap();
    gateway.process.child = second;
    await_words(&fleet, "listening on").await;
}
