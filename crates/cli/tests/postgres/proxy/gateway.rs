//! An owner with no SDK at all: the gateway gives it a token, and its driver joins with that.

use serde_json::{Value, json};
use tokio::process::Command;

use super::{Proxy, ask};
use crate::fleet::{BINARY, bump, eventually, get};

#[tokio::test]
async fn sql_commits_and_aborts_with_a_gateways_transaction() {
    let (fleet, proxy) = Proxy::start().await;
    let (socket, client) = (proxy.directory.path().join("gateway"), proxy.connect().await);
    let mut gateway = Command::new(BINARY);
    gateway
        .args(["gateway", "--listen"])
        .arg(&socket)
        .env("AMALGAM_SOCKET", fleet.cluster.socket(0));
    let _gateway = gateway.kill_on_drop(true).spawn().unwrap();
    let post = async |path: &str, answered: u32, body: Value| {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-d", &body.to_string(), "--unix-socket"]).arg(&socket);
        curl.args(["-H", &format!("amalgam-answered: {answered}")]);
        let output = curl.arg(format!("http://localhost/v1/{path}")).output().await.unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()
    };
    eventually(async || !post("", 0, json!({})).await.is_null()).await;
    for (ending, left) in [("abort", 0), ("commit", 1)] {
        let begun = post("transactions", 0, json!({})).await;
        let txn = format!("transactions/{}", begun["handle"].as_str().unwrap());
        let issued = post(&format!("{txn}/issue-token"), 0, json!({})).await;
        let token = issued["token"].as_str().unwrap();
        let answer =
            ask(&client, &format!("SELECT amalgam_join('{token}'); {}; COMMIT", bump(5))).await;
        assert!(!answer.starts_with("error"), "{answer}");
        let recall = json!({"token": token, "received": true});
        assert_eq!(post(&format!("{txn}/recall-token"), 1, recall).await, json!({}));
        assert_eq!(post(&format!("{txn}/{ending}"), 2, json!({})).await, json!({}));
        assert_eq!(ask(&client, &get(5)).await, left.to_string());
    }
}
