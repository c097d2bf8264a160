//! Five hosts with two stores each, and transactions that a test moves one step at a time.

use std::{
    process::Command,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Error, Host, HostId, Reason, Result, Transaction, TxnId,
    store::{self, Access, Durability},
};
use amalgam_lab::cluster::{LocalCluster, Spec};
use serde_json::Value;
use tempfile::TempDir;
use tokio::task::JoinHandle;

const BINARY: &str = env!("CARGO_BIN_EXE_amalgam");
const STORES: [&str; 2] = ["north", "south"];

/// Only ends a test that has hung.
const LIMIT: Duration = Duration::from_secs(60);

pub struct Yard {
    pub cluster: LocalCluster,
    pub hosts: Vec<Host>,
    _directory: TempDir,
}

/// A transaction's calls that may have to wait.
pub type Pending = JoinHandle<Result<Bytes>>;

impl Yard {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(adjust: impl FnOnce(&mut Spec)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut spec = Spec::new(BINARY, directory.path().join("cluster"), 5);
        // Many yards share two cores, and a host that is merely starved must not count as down.
        spec.settings.patience_ms = Some(2000);
        spec.settings.segment_bytes = Some(2 << 20);
        adjust(&mut spec);
        let cluster = LocalCluster::start(spec).unwrap();
        let mut hosts = Vec::new();
        for host in cluster.hosts() {
            hosts.push(Host::connect(cluster.socket(host)).await.unwrap().with_timeout(LIMIT));
            for name in STORES {
                tokio::spawn(store::serve(cluster.socket(host), name, Durability::Volatile, obey));
            }
        }
        let yard = Self { cluster, hosts, _directory: directory };
        for host in yard.cluster.hosts() {
            for name in STORES {
                yard.wait_for_server(host, name).await;
            }
        }
        yard
    }

    pub async fn wait_for_server(&self, host: HostId, name: &str) {
        let host = &self.hosts[host as usize];
        let serves = |status: amalgam::Status| status.servers.iter().any(|it| it == name);
        eventually(async || host.status().await.is_ok_and(serves)).await;
    }

    /// Each is born on a host of its own, and is younger than the one before.
    pub async fn begin<const N: usize>(&self) -> [Transaction; N] {
        let first = self.hosts[0].begin().await.unwrap();
        let mut txns = Vec::new();
        for (host, younger) in self.hosts[1..N].iter().zip(1..) {
            txns.push(host.begin_aged(Some(first.age() + younger)).await.unwrap());
        }
        txns.insert(0, first);
        txns.try_into().ok().unwrap()
    }

    /// Makes a call, and returns once a detector knows that it waits.
    pub async fn block(&self, txn: &Transaction, call: &str) -> Pending {
        let waits = async || {
            let waits = self.json(&["waits"]).await;
            let id = txn.unproved_id().to_string();
            waits.as_array().unwrap().iter().filter(|wait| wait["waiter"] == id).count()
        };
        let before = waits().await;
        let pending = ask(txn, call);
        eventually(async || waits().await > before).await;
        pending
    }

    /// What `amalgam ARGS` prints.
    pub async fn run(&self, args: &[&str]) -> String {
        let mut command = Command::new(BINARY);
        command.args(args).arg("--dir").arg(self.cluster.directory());
        let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&self.run(&[args, &["--format", "json"]].concat()).await).unwrap()
    }

    /// Returns once this host has swept twice more, so that its waits have had every search.
    pub async fn let_sweep(&self, host: HostId) {
        let host = &self.hosts[host as usize];
        let sweeps = async || host.status().await.unwrap().counters.get("sweeps").copied();
        let before = sweeps().await.unwrap_or(0);
        eventually(async || sweeps().await >= Some(before + 2)).await;
    }
}

/// Starts a call, written as `HOST SERVER REQUEST`.
pub fn ask(txn: &Transaction, call: &str) -> Pending {
    let (caller, call) = (txn.shared(), call.to_owned());
    tokio::spawn(async move { pass_on(&caller, &call).await })
}

/// Makes a call that does not have to wait.
pub async fn take(txn: &Transaction, call: &str) {
    ask(txn, call).await.unwrap().unwrap();
}

/// The waiter, host, server and key of each step of the cycle that this call ends with.
pub async fn cycle_of(pending: Pending) -> Vec<(TxnId, String)> {
    match pending.await.unwrap() {
        Err(Error::Aborted(abort)) if abort.reason() == Reason::Deadlock => {
            let place = |wait: &amalgam::Wait| {
                format!("{} {} {}", wait.host, wait.server, wait.key.escape_ascii())
            };
            abort.cycle.iter().map(|wait| (wait.waiter, place(wait))).collect()
        }
        other => panic!("not a deadlock: {other:?}"),
    }
}

pub fn at(txn: &Transaction, place: &str) -> (TxnId, String) {
    (txn.unproved_id(), place.to_owned())
}

/// The call gets its lock, and the transaction commits.
pub async fn finish(txn: Transaction, pending: Pending) {
    pending.await.unwrap().unwrap();
    txn.commit().await.unwrap();
}

async fn pass_on(caller: &amalgam::Caller, call: &str) -> Result<Bytes> {
    let [host, server, request] = call.splitn(3, ' ').collect::<Vec<_>>()[..] else {
        panic!("not a call: {call}");
    };
    caller.shared().call(host.parse().unwrap(), server, request.to_owned()).await
}

/// Takes `read KEY`, `write KEY` or `via CALL`.
async fn obey(mut txn: Access, request: Bytes) -> Result<Bytes> {
    match str::from_utf8(&request).unwrap().split_once(' ').unwrap() {
        ("read", key) => txn.get(key).await.map(Option::unwrap_or_default),
        ("write", key) => txn.put(key, "").await.map(|()| Bytes::new()),
        (_, call) => pass_on(&txn, call).await,
    }
}

async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < LIMIT, "it never happened");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
