//! A cluster of real processes on this machine: a daemon and some services for each host.
//! [`crate::faults`] adds what can be done to it.

mod process;
mod reaper;
mod spec;

use std::{
    fs, iter,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::{Cluster, Probe, SocketPath, machine, setup, setup::Layout};
use amalgam_fleet::Fleet;
use amalgam_wire::{HostId, local::Status};
use anyhow::{Context, Result, bail, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
pub use process::Exit;
pub(crate) use process::Process;
pub use reaper::Reaper;
pub(crate) use spec::cores_at;
pub use spec::{Hosts, Service, Spec, amalgam_binary};

/// Generous, since it only ends a start that has gone wrong.
const START_LIMIT: Duration = Duration::from_secs(120);
const STATUS_PATIENCE: Duration = Duration::from_secs(5);
const READY_POLL: Duration = Duration::from_millis(10);
const THREADS_MAX: usize = 16;

/// Methods block, and any number of threads may call them at once. No process outlives this value
/// or its owner, however that ends.
pub struct LocalCluster {
    pub(crate) layout: Layout,
    pub(crate) rigged: bool,
    pub(crate) hosts: Vec<LocalHost>,
    sockets: SocketPath,
    reaper: Reaper,
}

/// Each process has a lock of its own, so that one fault hardly waits for another.
pub(crate) struct LocalHost {
    pub id: HostId,
    /// The daemon, and then the services in order.
    pub processes: Vec<Mutex<Process>>,
}

impl LocalHost {
    pub fn process(&self, index: usize) -> MutexGuard<'_, Process> {
        self.processes[index].lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn daemon(&self) -> MutexGuard<'_, Process> {
        self.process(0)
    }

    fn all(&self) -> impl Iterator<Item = MutexGuard<'_, Process>> {
        (0..self.processes.len()).map(|index| self.process(index))
    }
}

impl LocalCluster {
    /// Starts every process and waits until the cluster is ready.
    pub fn start(spec: Spec) -> Result<Self> {
        // The owner will hold a socket or two for each host.
        allow_all_files()?;
        let layout = Layout(std::path::absolute(&spec.directory)?);
        let ids = prepare(&spec, &layout)?;
        let mut cluster = Self {
            sockets: SocketPath::new(&layout.0)?,
            layout,
            rigged: spec.rigged,
            hosts: Vec::new(),
            reaper: Reaper::start().context("cannot start sh")?,
        };
        cluster.hosts = ids.into_iter().map(|id| cluster.describe(id, &spec)).collect();

        // Services come second, so that thousands of them do not spin while the daemons start.
        in_parallel(&cluster.hosts, |host| host.daemon().revive())?;
        cluster.wait_ready(START_LIMIT)?;
        in_parallel(&cluster.hosts, |host| host.all().skip(1).try_for_each(|mut it| it.revive()))?;
        cluster.wait_ready(START_LIMIT)?;
        Ok(cluster)
    }

    /// Waits until every host is open and has all its services, except what is killed or paused.
    pub fn wait_ready(&self, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        for host in &self.hosts {
            while let Err(error) = self.is_ready(host) {
                self.check()?;
                if Instant::now() > deadline {
                    return Err(error.context(format!("host {} is not ready", host.id)));
                }
                thread::sleep(READY_POLL);
            }
        }
        Ok(())
    }

    /// The hosts that run on this machine.
    pub fn hosts(&self) -> Vec<HostId> {
        self.hosts.iter().map(|host| host.id).collect()
    }

    /// The cluster's directory.
    pub fn directory(&self) -> &Path {
        &self.layout.0
    }

    /// Where its files are.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// A short path to a host's socket.
    pub fn socket(&self, host: HostId) -> PathBuf {
        Layout(self.sockets.as_path().to_owned()).socket(host)
    }

    /// Where a host's marker is.
    pub fn marker(&self, host: HostId) -> Result<PathBuf> {
        let authority = self.layout.host(host).join("authority.pem");
        machine::marker_path(&authority, host, &self.layout.log(host))
    }

    /// Makes the next start of a host that is down one after a reboot.
    pub fn lose_marker(&self, host: HostId) -> Result<()> {
        Ok(machine::lose_marker(&self.marker(host)?)?)
    }

    /// The running processes of a host, its daemon first.
    pub fn pids(&self, host: HostId) -> Vec<u32> {
        let local = self.hosts.iter().filter(|local| local.id == host);
        local.flat_map(LocalHost::all).filter_map(|process| process.pid()).collect()
    }

    /// Asks a host's daemon how it is.
    pub fn status(&self, host: HostId) -> Result<Status> {
        Probe::connect(&self.socket(host), STATUS_PATIENCE)?.status()
    }

    /// The cluster as its operator sees it, who waits for so long in all.
    pub fn operator(&self, patience: Duration) -> Result<Fleet> {
        Fleet::open(self.layout.clone(), patience, |_| {})
    }

    /// The processes that have ended by themselves. Each stays down until a kill of it is healed.
    pub fn exits(&self) -> Vec<Exit> {
        let processes = self.hosts.iter().flat_map(LocalHost::all);
        processes.flat_map(|mut process| process.exits()).collect()
    }

    /// Fails if a process has ended by itself.
    pub fn check(&self) -> Result<()> {
        self.exits().first().map_or(Ok(()), |exit| bail!("{exit}"))
    }

    fn describe(&self, id: HostId, spec: &Spec) -> LocalHost {
        let process = |name: &str, configure: &dyn Fn(&mut Command) -> &mut Command| {
            let mut command = Command::new(&spec.binary);
            command.env("AMALGAM_SOCKET", self.socket(id)).env("AMALGAM_HOST", id.to_string());
            self.reaper.adopt(configure(&mut command));
            let output = self.layout.host(id).join(format!("{name}.out"));
            Process::new(id, name, command, output, spec.cores_of(id))
        };
        let subcommand = if spec.rigged { "rigged-daemon" } else { "daemon" };
        let mut daemon = process("daemon", &|it| it.arg(subcommand).arg(self.layout.config(id)));
        daemon.rig = spec.rigged.then(Default::default);
        let services = spec.services.iter();
        let services = services.map(|service| process(&service.name, &|it| it.args(&service.args)));
        LocalHost { id, processes: [daemon].into_iter().chain(services).map(Mutex::new).collect() }
    }

    fn is_ready(&self, host: &LocalHost) -> Result<()> {
        if host.daemon().is_held() {
            return Ok(());
        }
        let status = self.status(host.id)?;
        ensure!(status.open, "{}", status.standing);
        let running = host.all().skip(1).filter(|service| !service.is_held());
        for service in running.filter(|it| !status.servers.contains(&it.name)) {
            let map = Cluster::load(&self.layout.cluster_file())?.placement();
            let may_be_standby = map.service_at(host.id, &service.name).is_some();
            ensure!(may_be_standby, "{} has not attached", service.name);
        }
        Ok(())
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        let processes = || self.hosts.iter().flat_map(LocalHost::all);
        processes().for_each(|mut process| process.kill());
        processes().for_each(|mut process| process.wait_until_dead());
        self.hosts.iter().for_each(|host| drop(self.lose_marker(host.id)));
    }
}

/// Lifts this process's limit on open files as far as it may go.
pub(crate) fn allow_all_files() -> nix::Result<()> {
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)
}

/// Makes a cluster on this machine, with any number of replicas. A trial needs nobody's word on rollbacks.
pub fn init_trial(
    layout: &Layout,
    hosts: u32,
    replicas: Option<u32>,
    mut choices: setup::Choices,
) -> Result<Cluster> {
    let replicas = replicas.unwrap_or(setup::replicas_default(hosts));
    let needs_word = amalgam_daemon::rollback_risk(replicas, choices.vmclock.is_some()).is_some();
    choices.machines_are_never_rolled_back.get_or_insert(needs_word);
    setup::init(layout, &setup::loopback_sites(hosts)?, Some(replicas), &choices)
}

/// Makes or checks the cluster's files, and says which hosts run here.
fn prepare(spec: &Spec, layout: &Layout) -> Result<Vec<HostId>> {
    match &spec.hosts {
        &Hosts::New { count, replicas } => {
            let choices = setup::Choices { settings: spec.settings.clone(), ..Default::default() };
            init_trial(layout, count, replicas, choices.with(&spec.assignments)?)?;
            Ok((0..count).collect())
        }
        Hosts::Existing(share) => {
            let hosts = Cluster::load(&layout.cluster_file())?.hosts.len();
            for &host in share {
                ensure!((host as usize) < hosts, "the cluster has no host {host}");
                let config = layout.config(host);
                ensure!(fs::exists(&config)?, "{} is missing", config.display());
            }
            Ok(share.clone())
        }
    }
}

/// Does `work` for every item, roughly in order, on this thread and a few more.
pub(crate) fn in_parallel<T: Sync>(
    items: &[T],
    work: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let taken = AtomicUsize::new(0);
    let take_turns =
        || iter::from_fn(|| items.get(taken.fetch_add(1, Ordering::Relaxed))).try_for_each(&work);
    thread::scope(|scope| {
        let others: Vec<_> =
            (1..items.len().min(THREADS_MAX)).map(|_| scope.spawn(take_turns)).collect();
        take_turns()?;
        others.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}
