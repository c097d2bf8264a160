//! The examples in Go and Node, and the manual's commands.

use std::{path::Path, process::Stdio};

use amalgam_lab::faults::Fault;
use serde_json::json;
use tokio::process::Command;

use crate::{
    ROOT,
    client::Gateway,
    fleet::{Fleet, amalgam, eventually},
    process::GatewayProcess,
};

async fn start() -> (Fleet, Gateway) {
    let fleet = Fleet::start_with(3, &["inventory"], |_| {}).await;
    let gateway = Gateway::start(&fleet, 0, &["--store", "berths"]).await;
    (fleet, gateway)
}

/// Eight owners race for four berths.
async fn each_berth_is_booked_once(program: &Path, args: &[&str]) {
    let (fleet, gateway) = start().await;
    let command = |more: &[&str]| {
        let mut command = gateway.process.client(program);
        command.args(args).args(more).current_dir(ROOT);
        command
    };
    let _server = command(&["serve"]).spawn().unwrap();
    let berths = ["north", "south", "quai \"é\"", "a/b"].repeat(2);
    let owners = berths.iter().map(|berth| command(&["book", berth]).output());
    let mut printed = Vec::new();
    for output in futures::future::try_join_all(owners).await.unwrap() {
        let said = String::from_utf8_lossy(&output.stderr);
        match output.status.success() {
            true => printed.push(String::from_utf8(output.stdout).unwrap()),
            false => assert!(said.contains("that berth is taken"), "{said}"),
        }
    }
    printed.sort();
    assert_eq!(printed.concat(), "10 crates\n20 crates\n30 crates\n40 crates\n");
    assert_eq!(fleet.call(1, "inventory", "count tea").await, "40");
}

#[tokio::test]
async fn node_example_books_each_berth_once() {
    each_berth_is_booked_once(Path::new("node"), &["examples/node/berths.mjs"]).await;
}

#[tokio::test]
async fn example_clients_send_bytes_and_large_integers_exactly() {
    let (_fleet, gateway) = start().await;
    let (mut node, mut go) = (gateway.process.client("node"), Command::new("go"));
    node.arg("crates/cli/tests/gateway/values.mjs").current_dir(ROOT);
    go.args(["test", "-buildvcs=false"]).current_dir(format!("{ROOT}/examples/go"));
    assert!(node.status().await.unwrap().success());
    assert!(go.status().await.unwrap().success());
}

#[tokio::test]
async fn go_example_books_each_berth_once() {
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("berths");
    let mut go = Command::new("go");
    go.args(["build", "-buildvcs=false", "-o"])
        .arg(&program)
        .current_dir(format!("{ROOT}/examples/go"));
    assert!(go.status().await.unwrap().success());
    each_berth_is_booked_once(&program, &[]).await;
}

#[tokio::test]
async fn curl_commands_of_the_manual_commit() {
    let (fleet, gateway) = start().await;
    let manual = std::fs::read_to_string(format!("{ROOT}/docs/gateway.md")).unwrap();
    let blocks = manual.split("```bash\n").skip(1).filter_map(|rest| rest.split("```").next());
    let mut bash = gateway.process.client("bash");
    bash.args(["-euo", "pipefail", "-c", &blocks.collect::<String>()]).env("no_proxy", "*");
    assert!(bash.status().await.unwrap().success());
    assert_eq!(fleet.call(1, "inventory", "count tea").await, "97");
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "3");
}

#[tokio::test]
async fn each_acknowledged_commit_counts_once_while_gateway_and_daemons_are_killed() {
    let (fleet, Gateway { mut process, .. }) = start().await;
    let mut node = process.client("node");
    node.arg("tests/gateway/load.mjs").stdin(Stdio::piped()).stdout(Stdio::piped());
    let node = node.spawn().unwrap();
    let count = async |key: usize| {
        let reply = fleet.call(1, "inventory", &format!("count {key}")).await;
        str::from_utf8(&reply).unwrap().parse::<u64>().unwrap()
    };
    for round in 0..8 {
        let before = count(0).await;
        eventually(async || count(0).await > before + 20).await;
        if round % 4 == 3 {
            fleet.bounce(Fault::Kill, &[round / 4]);
        } else {
            process.child.kill().await.unwrap();
            process =
                GatewayProcess::start_at(&process.address, &fleet, 0, &["--store", "berths"]).await;
        }
    }
    let output = node.wait_with_output().await.unwrap();
    let stored = futures::future::join_all((0..4).map(async |key| count(key).await.to_string()));
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), stored.await.join(" "));
}

#[tokio::test]
async fn call_by_name_follows_a_store_to_its_standby_gateway() {
    let (fleet, gateway) = start().await;
    let service = async |args: &str| {
        let mut command = amalgam(&["service"]);
        command
            .args(args.split(' '))
            .args(["--timeout", "60", "--dir"])
            .arg(fleet.cluster.directory());
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let book = || {
        gateway.post("/v1/transact", json!({"calls": [{"service": "port", "request": "north"}]}))
    };
    assert_eq!(book().await.1["error"], "refused");

    service("add port --is berths@0 --standby 1,2").await;
    let standby = GatewayProcess::start(&fleet, 2, &["--store", "berths"]).await;
    let _handlers = [&gateway.process, &standby].map(|it| {
        it.client("node")
            .args(["examples/node/berths.mjs", "serve"])
            .current_dir(ROOT)
            .spawn()
            .unwrap()
    });
    assert_eq!(book().await.1, json!({"replies": ["booked"]}));
    service("move port --to 2").await;
    assert_eq!(book().await.1["message"], "that berth is taken");
    assert_eq!(gateway.get("/v1/status").await["services"], json!({"berths": false}));
}
