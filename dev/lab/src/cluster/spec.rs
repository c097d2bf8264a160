//! What a local cluster is made of.

use std::{env, path::PathBuf};

use amalgam_daemon::{Settings, setup::Assignment};
use amalgam_wire::HostId;
use anyhow::{Result, ensure};
use nix::{
    sched::{CpuSet, sched_getaffinity},
    unistd::Pid,
};

/// The `amalgam` binary whose daemons the lab runs: the one that started this process and put its
/// path in `AMALGAM_BINARY`, or else the one in this program's folder.
pub fn amalgam_binary() -> Result<PathBuf> {
    let path = match env::var_os("AMALGAM_BINARY") {
        Some(path) => path.into(),
        None => env::current_exe()?.with_file_name("amalgam"),
    };
    ensure!(path.exists(), "the daemons need {}, which is missing", path.display());
    Ok(path)
}

/// How to start a [`super::LocalCluster`].
#[derive(Clone, Debug)]
pub struct Spec {
    /// The `amalgam` binary.
    pub binary: PathBuf,
    /// Where the cluster's files are. It is left behind.
    pub directory: PathBuf,
    /// Which hosts run.
    pub hosts: Hosts,
    /// What runs on every host beside its daemon.
    pub services: Vec<Service>,
    /// Run daemons whose disk and network can be interfered with. Some faults need that (see
    /// [`crate::faults::Fault::needs_rig`]); without it the daemons are the production ones.
    pub rigged: bool,
    /// Keep each host on so many cores, as it would be on a small machine of its own.
    pub cores_each: Option<usize>,
    /// Written to the config of each new host.
    pub settings: Settings,
    /// What `--set` adds to that. Fewer than four replicas get the word on rollbacks, unless this has another say.
    pub assignments: Vec<Assignment>,
}

impl Spec {
    /// A new cluster with default settings and no services.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>, hosts: u32) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            hosts: Hosts::New { count: hosts, replicas: None },
            services: Vec::new(),
            rigged: false,
            cores_each: None,
            settings: Settings::default(),
            assignments: Vec::new(),
        }
    }

    /// Adds a service: `amalgam ARGS` on every host, which attaches as `name`.
    pub fn service(mut self, name: &str, args: impl IntoIterator<Item: Into<String>>) -> Self {
        let args = args.into_iter().map(Into::into).collect();
        self.services.push(Service { name: name.to_owned(), args });
        self
    }

    /// None unless the hosts are pinned.
    pub(super) fn cores_of(&self, host: HostId) -> Option<CpuSet> {
        let place = match &self.hosts {
            Hosts::New { .. } => host as usize,
            Hosts::Existing(hosts) => hosts.iter().position(|&it| it == host)?,
        };
        cores_at(place, self.cores_each?)
    }
}

/// The cores for the host at this place among those of the machine. Hosts share if there are too few.
pub(crate) fn cores_at(place: usize, cores_each: usize) -> Option<CpuSet> {
    let allowed = sched_getaffinity(Pid::from_raw(0)).ok()?;
    let all = (0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true));
    let mut cores = CpuSet::new();
    for core in all.cycle().skip(place * cores_each).take(cores_each) {
        cores.set(core).ok()?;
    }
    Some(cores)
}

/// Which hosts run on this machine.
#[derive(Clone, Debug)]
pub enum Hosts {
    /// All hosts of a cluster that is made first, on loopback.
    New {
        /// How many.
        count: u32,
        /// Of each log; the default if left out.
        replicas: Option<u32>,
    },
    /// These hosts of the cluster that `amalgam init` made in the directory. Other machines may
    /// run the rest.
    Existing(Vec<HostId>),
}

/// A process that runs on every host. It finds its daemon's socket in `AMALGAM_SOCKET` and its
/// host in `AMALGAM_HOST`, and must wait if the daemon is not there yet.
#[derive(Clone, Debug)]
pub struct Service {
    /// The name that it attaches under.
    pub name: String,
    /// The arguments of `amalgam`.
    pub args: Vec<String>,
}
