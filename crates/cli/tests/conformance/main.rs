//! One suite of cases for every SDK. `README.md` says what an SDK's driver must do.

mod cases;
#[path = "../sdk/fleet.rs"]
#[expect(dead_code, reason = "the SDK's tests use the rest")]
mod fleet;
#[path = "../gateway/process.rs"]
#[expect(dead_code, reason = "the gateway's tests use the rest")]
mod gateway;
mod plan_cases;
#[path = "drivers/rust.rs"]
mod rust;
mod suite;

use std::path::Path;

use tokio::process::Command;

use self::{
    gateway::GatewayProcess,
    suite::{Driver, Part, Suite},
};

const DRIVERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/conformance/drivers");
const ALL_PARTS: &[Part] = &[Part::Bytes, Part::LongWork, Part::Plans, Part::Store];

/// `command` starts the driver for a host. It runs in `drivers/`.
async fn conforms(parts: &[Part], command: impl Fn(u32) -> Command) {
    Suite::run(&suite::cluster().await, parts, Driver::Program(&command)).await;
}

#[tokio::test]
async fn rust_conforms() {
    Suite::run(&suite::cluster().await, ALL_PARTS, Driver::Rust).await;
}

#[tokio::test]
async fn python_conforms() {
    let python = orders::install().unwrap();
    conforms(ALL_PARTS, |_| {
        let mut command = Command::new(&python);
        command.arg("driver.py");
        command
    })
    .await;
}

#[tokio::test]
async fn java_conforms() {
    let build = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/java/build");
    let built = Command::new(build).output().await.unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    let jar = String::from_utf8(built.stdout).unwrap();
    let class_path = format!("{}:/usr/share/java/geronimo-jta-1.2-spec.jar", jar.trim_end());
    conforms(&[Part::Bytes, Part::Plans], |_| {
        let mut command = Command::new("java");
        command.args(["-XX:TieredStopAtLevel=1", "-cp", &class_path, "Driver.java"]);
        command
    })
    .await;
}

#[tokio::test]
async fn shell_conforms() {
    conforms(&[], |_| {
        let mut command = Command::new("python3");
        command.args(["shell.py", env!("CARGO_BIN_EXE_amalgam")]);
        command
    })
    .await;
}

async fn conforms_through_gateways(parts: &[Part], program: &Path, args: &[&str]) {
    let (fleet, mut gateways) = (suite::cluster().await, Vec::new());
    for host in fleet.cluster.hosts() {
        gateways.push(GatewayProcess::start(&fleet, host, &["--store", suite::STORE]).await);
    }
    let command = |host: u32| {
        let mut command = gateways[host as usize].client(program);
        command.args(args);
        command
    };
    Suite::run(&fleet, parts, Driver::Program(&command)).await;
}

#[tokio::test]
async fn gateway_conforms() {
    conforms_through_gateways(ALL_PARTS, Path::new("node"), &["gateway.mjs"]).await;
}

#[tokio::test]
async fn go_client_conforms() {
    let directory = tempfile::tempdir().unwrap();
    for (from, name) in [("../../../../../examples/go", "gateway.go"), (".", "driver.go")] {
        std::fs::copy(format!("{DRIVERS}/{from}/{name}"), directory.path().join(name)).unwrap();
    }
    let mut build = Command::new("go");
    build.args(["build", "-o", "driver", "driver.go", "gateway.go"]).current_dir(&directory);
    assert!(build.status().await.unwrap().success());
    conforms_through_gateways(&[Part::Bytes, Part::Store], &directory.path().join("driver"), &[])
        .await;
}
