//! The examples in Go and Node, and the manual's commands.

use std::path::Path;

use tokio::process::Command;

use crate::{ROOT, client::Gateway, fleet::Fleet};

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
