//! `amalgam backup` and `amalgam restore`, on real daemons.

mod books;
mod commands;
mod series;
mod services;
mod under_load;
mod wholeness;

use std::{path::Path, thread};

use amalgam::store::{self, Access, Durability};
use amalgam_lab::cluster::{Hosts, LocalCluster, Spec};
use amalgam_wire::HostId;
use bytes::Bytes;
use serde_json::Value;

pub use self::commands::{Running, wait_until};
use crate::fixture::*;

/// Runs a command that must succeed, and returns its JSON.
#[track_caller]
pub fn run(directory: &Path, command: &str) -> Value {
    let (succeeded, said) =
        amalgam(directory, &Vec::from_iter(command.split(' ').chain(["--json"])));
    assert!(succeeded, "{command}: {said}");
    serde_json::Deserializer::from_str(&said).into_iter().next().unwrap().unwrap()
}

#[track_caller]
pub fn refused(directory: &Path, command: &str, why: &str) {
    let (succeeded, said) = amalgam(directory, &Vec::from_iter(command.split(' ')));
    assert!(!succeeded, "{command}: {said}");
    assert_says(said, why);
}

fn with_files(spec: Spec) -> Spec {
    spec.service("files", ["freight", "files"])
}

/// Restores a cut of the backup `vault`, and starts that cluster.
pub fn restore(directory: &Path, cut: impl std::fmt::Display) -> Fixture {
    let name = format!("restored-{cut}");
    let made = run(directory, &format!("restore vault --at {cut} --dir {name}"));
    let hosts = made["hosts"].as_array().unwrap().iter();
    let hosts = Hosts::Existing(hosts.map(|it| it["host"].as_u64().unwrap() as HostId).collect());
    let spec = Spec { hosts, ..Spec::new(BINARY, directory.join(name), 0) };
    let spec = with_files(spec.service("billing", ["freight", "billing"]));
    Fixture::around(LocalCluster::start(spec).unwrap())
}

/// Starts a store under this name, and reads one key of it.
fn value_in(cluster: &Fixture, host: HostId, name: &str, key: &str) -> String {
    let _store = start_store(cluster, host, name);
    eventually(|| cluster.begin(host)?.call(host, name, key))
}

/// It takes `KEY` and `KEY=VALUE`, until the result is dropped.
pub fn start_store(cluster: &Fixture, host: HostId, name: &str) -> impl Drop + use<> {
    start_store_as(cluster, host, name, Durability::Recoverable)
}

pub fn start_store_as(
    cluster: &Fixture,
    host: HostId,
    name: &str,
    durability: Durability,
) -> impl Drop + use<> {
    let (socket, (stop, stopped)) = (cluster.socket(host), tokio::sync::oneshot::channel::<()>());
    let get = |mut txn: Access, key: Bytes| async move {
        if let Some(at) = key.iter().position(|&it| it == b'=') {
            txn.put(&key[..at], &key[at + 1..]).await?;
        }
        Ok(txn.get(key).await?.unwrap_or_default())
    };
    let server = name.to_owned();
    thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            tokio::select! {
                failed = store::serve(&socket, &server, durability, get) => panic!("{failed:?}"),
                _ = stopped => {}
            }
        });
    });
    stop
}
