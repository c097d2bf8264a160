//! Four hosts, and what the tests do to them most often.

#[path = "../shared/size.rs"]
pub mod size;

use std::{
    path::PathBuf,
    process::Stdio,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Error, Host, HostId, Result, Status,
    store::{self, Access, Options},
};
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    faults::Fault,
};
use tempfile::TempDir;
use tokio::{process::Command, task::JoinHandle};

pub const BINARY: &str = env!("CARGO_BIN_EXE_amalgam");
pub const ALL: [HostId; 4] = [0, 1, 2, 3];

/// Only ends a test that has hung.
pub const LIMIT: Duration = Duration::from_secs(60);

pub struct Fleet {
    pub cluster: LocalCluster,
    pub hosts: Vec<Host>,
    directory: TempDir,
}

impl Fleet {
    /// With these of the example's services on every host.
    pub async fn start(services: &[&str]) -> Self {
        Self::start_with(ALL.len() as u32, services, |_| {}).await
    }

    /// With no services. Stores vote with their returns, as they do by default.
    pub async fn implicit(size: u32, adjust: impl FnOnce(&mut Spec)) -> Self {
        Self::start_with(size, &[], adjust).await
    }

    pub async fn start_with(size: u32, services: &[&str], adjust: impl FnOnce(&mut Spec)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut spec = Spec::new(BINARY, directory.path().join("cluster"), size);
        spec.hosts = size::hosts(size);
        // Many fleets share two cores, and a host that is merely starved must not count as down.
        spec.settings.patience_ms = Some(2000);
        spec.settings.segment_bytes = Some(2 << 20);
        adjust(&mut spec);
        let spec = services.iter().fold(spec, |spec, name| spec.service(name, ["freight", name]));
        let cluster = LocalCluster::start(spec).unwrap();
        let mut hosts = Vec::new();
        for host in cluster.hosts() {
            hosts.push(Host::connect(cluster.socket(host)).await.unwrap().with_patience(LIMIT));
        }
        Self { cluster, hosts, directory }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs a store in this process. See [`obey`] for what it takes.
    pub async fn add_store(&self, host: HostId, name: &'static str, options: impl Into<Options>) {
        tokio::spawn(store::serve(self.cluster.socket(host), name, options.into(), obey));
        self.wait_for_server(host, name).await;
    }

    pub async fn wait_for_server(&self, host: HostId, name: &str) {
        self.wait_for(host, |status| status.servers.iter().any(|server| server == name)).await;
    }

    pub async fn wait_for(&self, host: HostId, wanted: impl Fn(&Status) -> bool) {
        let host = &self.hosts[host as usize];
        eventually(async || host.status().await.is_ok_and(|it| it.open && wanted(&it))).await;
    }

    /// Waits until no host holds anything for any transaction.
    pub async fn settle(&self) {
        for host in self.cluster.hosts() {
            self.wait_for(host, |status| status.transactions == 0).await;
        }
        self.cluster.check().unwrap();
    }

    /// One call in a transaction of its own, born on host 0.
    pub async fn call(&self, host: HostId, service: &str, request: &str) -> Bytes {
        let call = |mut txn: amalgam::Caller| async move {
            txn.call(host, service, request.to_owned()).await
        };
        self.hosts[0].transact(call).await.unwrap()
    }

    /// Harms hosts and starts them again, without waiting for them.
    pub fn bounce(&self, fault: Fault, hosts: &[HostId]) {
        self.cluster.heal(self.cluster.apply(fault, hosts).unwrap()).unwrap();
    }

    pub async fn counter(&self, host: HostId, name: &str) -> u64 {
        let status = self.hosts[host as usize].status().await.unwrap();
        status.counters.get(name).copied().unwrap_or(0)
    }
}

/// A store that outlives its daemon keeps its memory, so only a new one shows what the log holds.
pub async fn restart_store<T: Send + 'static>(
    serving: JoinHandle<T>,
    serve: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    serving.abort();
    assert!(serving.await.is_err_and(|it| it.is_cancelled()), "the store has ended by itself");
    tokio::spawn(serve)
}

/// Runs any number of `put KEY VALUE`, and then `get KEY`, `reject`, or `via HOST SERVICE ...`.
pub async fn obey(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let words: Vec<_> = str::from_utf8(&request).unwrap().split(' ').collect();
    let mut rest = &words[..];
    while let ["put", key, value, more @ ..] = rest {
        txn.put(key, value).await?;
        rest = more;
    }
    match rest {
        [] => Ok(Bytes::new()),
        ["get", key] => Ok(txn.get(key).await?.unwrap_or_default()),
        ["via", host, service, more @ ..] => {
            txn.call(host.parse().unwrap(), service, more.join(" ")).await
        }
        _ => Err(Error::rejected("as you wish")),
    }
}

/// `amalgam ARGS`, which is killed when its handle is dropped.
pub fn amalgam(args: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(args).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.kill_on_drop(true);
    command
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < LIMIT, "it never happened");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}
