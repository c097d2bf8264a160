//! The hosts that a run uses, and how this machine comes by them.

use std::{
    convert::Infallible,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::{Cluster, Probe, setup::Layout};
use anyhow::{Context, Result, ensure};
use nix::{
    fcntl::{FcntlArg, fcntl},
    sys::resource::{Resource, getrlimit, setrlimit},
    unistd::close,
};

use super::{Options, relay, saboteur::needs_rig, scratch::Scratch};
use crate::{
    cells,
    cluster::{Hosts, LocalCluster, Spec},
    history::{Header, State},
    trace::FaultLine,
};

const POLL_PAUSE: Duration = Duration::from_millis(20);
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

pub struct Stage {
    /// `None` if the hosts run on other machines.
    pub cluster: Option<LocalCluster>,
    /// The hosts whose owners run here.
    pub sockets: Vec<(u16, PathBuf)>,
    /// The addresses of those among them that run on other machines.
    pub remote: Vec<(u16, SocketAddr)>,
    /// For each host, the hosts that hold its log.
    pub replica_groups: Vec<Vec<u16>>,
    pub header: Header,
    /// The directory of a cluster that somebody else runs and changes.
    attached: Option<PathBuf>,
    /// Declared after the cluster, so that it is removed once the processes are gone.
    scratch: Option<Scratch>,
}

impl Stage {
    /// Starts this machine's hosts, or the relays to them, and waits until they are ready.
    pub fn start(header: &Header, faults: &[FaultLine], options: &Options) -> Result<Self> {
        make_room_for_files();
        let all = || (0..header.hosts).collect();
        let share: Vec<u16> = options.share.clone().map_or_else(all, |share| share.0);
        ensure!(!share.is_empty(), "the share has no hosts");
        let (directory, scratch) = match (&options.cluster, &options.data) {
            (Some(directory), _) => (directory.clone(), None),
            (None, Some(data)) => (new_directory_in(data)?, None),
            (None, None) => Scratch::new().map(|it| (it.path.clone(), Some(it)))?,
        };
        let mut stage = Self {
            cluster: None,
            sockets: Vec::new(),
            remote: Vec::new(),
            replica_groups: Vec::new(),
            header: header.clone(),
            attached: options.attach.then(|| directory.clone()),
            scratch,
        };
        if options.cluster.is_some() && !options.attach {
            let hosts = load_cluster(&directory)?.hosts.len();
            ensure!(
                hosts == usize::from(header.hosts),
                "the cluster has {hosts} hosts, not {}",
                header.hosts
            );
        }
        if options.attach {
            ensure!(faults.is_empty(), "faults cannot be applied to hosts that others run");
            let layout = Layout(directory.clone());
            stage.sockets = share.iter().map(|&host| (host, layout.socket(host.into()))).collect();
        } else if options.owners_only {
            ensure!(faults.is_empty(), "faults cannot be applied to hosts on other machines");
            let scratch = &stage.scratch.insert(Scratch::new()?).path;
            stage.sockets =
                share.iter().map(|&host| (host, scratch.join(host.to_string()))).collect();
            let routes = stage.routes(&directory)?;
            stage.remote = share.iter().zip(&routes).map(|(&host, it)| (host, it.1)).collect();
            relay::start(relay::End::Owners, routes)?;
        } else {
            let spec = spec(header, faults, options, &directory, &share)?;
            let cluster = LocalCluster::start(spec).inspect_err(|_| stage.keep_files())?;
            stage.sockets = share.iter().map(|&host| (host, cluster.socket(host.into()))).collect();
            stage.cluster = Some(cluster);
        }
        stage.replica_groups = replica_groups(&load_cluster(&directory)?);
        stage.wait_until_quiet(super::RECOVERY_PATIENCE)?;
        stage.name_services()?;
        Ok(stage)
    }

    fn name_services(&self) -> Result<()> {
        let header = &self.header;
        for service in (0..header.services.len() as u16).filter(|&it| header.standbys(it) > 0) {
            ensure!(!header.is_volatile(service), "a volatile service cannot have standbys");
            let cluster =
                self.cluster.as_ref().filter(|it| it.hosts().len() == usize::from(header.hosts));
            let cluster = cluster.context("standbys need all hosts on this machine")?;
            let mut operator = cluster.operator(super::RECOVERY_PATIENCE)?;
            for first in (0..header.hosts).filter(|&it| header.candidates(it, service).start == it)
            {
                let standbys =
                    Vec::from_iter(header.candidates(first, service).skip(1).map(u32::from));
                let server = (&*cells::service_name(service), first.into());
                operator.add_service(&self.service_name(first, service), server, &standbys)?;
            }
        }
        Ok(())
    }

    /// What an operator calls the instance of this service that `host` may run.
    pub fn service_name(&self, host: u16, service: u16) -> String {
        format!("{}.{}", cells::service_name(service), self.header.candidates(host, service).start)
    }

    /// Lets owners on other machines reach these hosts, until a process dies.
    pub fn serve(&self, directory: &Path) -> Result<Infallible> {
        relay::start(relay::End::Hosts, self.routes(directory)?)?;
        loop {
            self.check()?;
            thread::sleep(Duration::from_millis(200));
        }
    }

    /// The hosts whose owners run here.
    pub fn hosts(&self) -> Vec<u16> {
        self.sockets.iter().map(|&(host, _)| host).collect()
    }

    /// Those that are not in the cluster yet, or no longer.
    pub fn absent(&self) -> Result<Vec<u16>> {
        let Some(directory) = &self.attached else { return Ok(Vec::new()) };
        let present: Vec<_> = load_cluster(directory)?.present().collect();
        Ok(self.hosts().into_iter().filter(|&host| !present.contains(&host.into())).collect())
    }

    /// Fails if a process has ended by itself.
    pub fn check(&self) -> Result<()> {
        self.cluster.as_ref().map_or(Ok(()), LocalCluster::check)
    }

    /// Waits until every host is open, has all its services, and has no transaction in doubt.
    pub fn wait_until_quiet(&self, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        let absent = self.absent()?;
        for (host, socket) in self.sockets.iter().filter(|(host, _)| !absent.contains(host)) {
            while let Err(error) = self.is_quiet(socket) {
                self.check()?;
                if Instant::now() > deadline {
                    return Err(error.context(format!("host {host} is not quiet after {limit:?}")));
                }
                thread::sleep(POLL_PAUSE);
            }
        }
        Ok(())
    }

    fn is_quiet(&self, socket: &Path) -> Result<()> {
        let status = Probe::connect(socket, STATUS_PATIENCE)?.status()?;
        ensure!(status.open, "{}", status.standing);
        let mut fixed =
            (0..self.header.services.len() as u16).filter(|&it| self.header.standbys(it) == 0);
        let has_all = fixed.all(|it| status.servers.contains(&cells::service_name(it).into()));
        ensure!(has_all, "it has only {:?}", status.servers);
        ensure!(status.in_doubt.is_empty(), "it is in doubt: {:?}", status.in_doubt[0]);
        Ok(())
    }

    /// Leaves the hosts' disks and output behind, for finding out what went wrong.
    pub fn keep_files(&mut self) {
        if let Some(scratch) = &mut self.scratch {
            scratch.keep();
            eprintln!("the cluster's files and logs are in {}", scratch.path.display());
        }
    }

    fn routes(&self, directory: &Path) -> Result<Vec<(PathBuf, SocketAddr)>> {
        let members = load_cluster(directory)?.hosts;
        let route = |(host, socket): &(u16, PathBuf)| {
            let member = members.get(usize::from(*host));
            Ok((
                socket.clone(),
                member.with_context(|| format!("there is no host {host}"))?.address.look_up()?[0],
            ))
        };
        self.sockets.iter().map(route).collect()
    }
}

fn spec(
    header: &Header,
    faults: &[FaultLine],
    options: &Options,
    directory: &Path,
    share: &[u16],
) -> Result<Spec> {
    let mut spec = Spec::new(crate::cluster::amalgam_binary()?, directory, header.hosts.into());
    spec.rigged = faults.iter().any(|line| needs_rig(line.fault.kind));
    spec.cores_each = options.pin.map(usize::from);
    spec.settings.force_pace_us = options.force_pace_us;
    spec.assignments.clone_from(&options.set);
    spec.hosts = match options.cluster {
        Some(_) => Hosts::Existing(share.iter().map(|&host| host.into()).collect()),
        None => Hosts::New { count: header.hosts.into(), replicas: options.replicas },
    };
    for (index, service) in (0..).zip(&header.services) {
        let volatile = (service.state == State::Volatile).then_some("--volatile");
        let number = index.to_string();
        let flags = volatile.into_iter().chain(service.early_locks.then_some("--early-locks"));
        spec =
            spec.service(&cells::service_name(index), ["cells", &number].into_iter().chain(flags));
    }
    Ok(spec)
}

/// Owners may need thousands of descriptors. The kernel's table for them grows on demand, and each time
/// stops the thread that asks for many milliseconds, so it is grown now. Without this a run is only slower.
fn make_room_for_files() -> Option<()> {
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE).ok()?;
    setrlimit(Resource::RLIMIT_NOFILE, limit, limit).ok()?;
    let highest = limit.min(1 << 15) as i32 - 1;
    close(fcntl(std::io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(highest)).ok()?).ok()
}

fn load_cluster(directory: &Path) -> Result<Cluster> {
    Cluster::load(&Layout(directory.to_owned()).cluster_file())
}

fn replica_groups(cluster: &Cluster) -> Vec<Vec<u16>> {
    let group = |ward: &amalgam_daemon::Member| {
        let names = [&ward.name].into_iter().chain(&ward.guardians);
        names.filter_map(|name| Some(cluster.find(name)? as u16)).collect()
    };
    cluster.hosts.iter().map(group).collect()
}

/// Cells must start from nothing, and what is already in `parent` is not ours to delete.
pub fn new_directory_in(parent: &Path) -> Result<PathBuf> {
    let mut candidates = (1..).map(|run| parent.join(format!("run-{run}")));
    let directory = candidates.find(|it| !it.exists()).expect("there is no end of numbers");
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot make {}", directory.display()))?;
    Ok(directory)
}
