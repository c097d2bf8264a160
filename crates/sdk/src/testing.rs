//! An empty cluster for a test of your own services. `docs/testing.md` has an example.
//!
//! It runs the `amalgam` that `AMALGAM_BINARY` names, or else the one on the `PATH`, which needs `amalgam-lab` beside it.
//! What goes wrong is a panic, as suits a test.

use std::{
    convert::Infallible,
    env, fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use tokio::{task::JoinSet, time};

use crate::{Host, HostId, Result};

const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(5);

/// Real daemons, in a temporary directory. Dropping it stops them and deletes that.
pub struct Cluster {
    binary: PathBuf,
    directory: PathBuf,
    /// Stops the daemons when its input ends, and so also if the test is killed.
    up: Child,
    servers: JoinSet<Result<Infallible>>,
}

impl Cluster {
    /// Blocks until so many hosts are open. One is enough for most tests.
    pub fn start(hosts: u32) -> Self {
        Self::start_with(env::var_os("AMALGAM_BINARY").unwrap_or("amalgam".into()), hosts)
    }

    /// The same, with the path of `amalgam`.
    pub fn start_with(binary: impl Into<PathBuf>, hosts: u32) -> Self {
        let binary = binary.into();
        let name = getrandom::u64().expect("the kernel has random numbers");
        let directory = env::temp_dir().join(format!("amalgam-{name:016x}"));
        let mut up = Command::new(&binary);
        up.args(["up", "--empty", "--foreground", "--until-input-ends"]);
        up.arg(format!("--hosts={hosts}")).arg("--dir").arg(&directory);
        let up = up.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let up = up.expect("`amalgam` must be on the PATH, or be named by AMALGAM_BINARY");
        let mut cluster = Self { binary, directory, up, servers: JoinSet::new() };
        let mut said = BufReader::new(cluster.up.stdout.as_mut().expect("it is piped")).lines();
        let is_up = said.any(|line| line.is_ok_and(|it| it.is_empty()));
        assert!(is_up, "`amalgam up` has failed, and has said why on standard error");
        cluster
    }

    /// The socket of a host's daemon.
    pub fn socket(&self, host: HostId) -> PathBuf {
        self.directory.join(format!("host-{host}/socket"))
    }

    /// An owner on that host.
    pub async fn connect(&self, host: HostId) -> Host {
        Host::connect(self.socket(host)).await.expect("the cluster has such a host")
    }

    /// Runs a server, such as [`crate::store::serve`], until the cluster is dropped. Returns once it takes calls.
    pub async fn serve(
        &mut self,
        host: HostId,
        name: &str,
        serving: impl Future<Output = Result<Infallible>> + Send + 'static,
    ) {
        self.servers.spawn(serving);
        self.wait_for(host, name).await;
    }

    /// Waits until this server takes calls, be it a process of its own.
    pub async fn wait_for(&mut self, host: HostId, name: &str) {
        let (owner, began) = (self.connect(host).await, time::Instant::now());
        while !owner.status().await.is_ok_and(|it| it.servers.iter().any(|it| it == name)) {
            if let Some(ended) = self.servers.try_join_next() {
                panic!("a server has ended: {ended:?}");
            }
            assert!(began.elapsed() < PATIENCE, "no server {name:?} has started on host {host}");
            time::sleep(PAUSE).await;
        }
    }

    /// The next transaction that asks this host to commit aborts, so that [`Host::transact`] runs its work again.
    pub fn force_retry(&self, host: HostId) {
        let mut abort = Command::new(&self.binary);
        abort.args(["abort", "--next-commit", "--socket"]);
        let said = abort.arg(self.socket(host)).output().expect("`amalgam` has run before");
        assert!(said.status.success(), "{}", String::from_utf8_lossy(&said.stderr));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.servers.abort_all();
        // This closes its input first.
        _ = self.up.wait();
        _ = fs::remove_dir_all(&self.directory);
    }
}
