//! Founds a new cluster, under a new authority, from the directories that are left of an old one.
//!
//! It is the way on for a fleet that has lost most of its hosts, and so can agree on nothing. Every host
//! keeps its id, since services and transactions are known by it. The old directories are only read.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use amalgam_core::{
    Config,
    replica::{Rescue, Rescued},
};
use amalgam_wire::{
    HostId,
    fleet::{Decree, Decrees, NameService, Renew, Reopen, Restate, State},
    replica::Roster,
};
use anyhow::{Context, Result, bail, ensure};
use rustls::{CertificateError, time_provider::DefaultTimeProvider};

use super::{
    Authority, Layout, Options, Site, VALID_DAYS_DEFAULT, draft, equip, host_name, make_authority,
    options::Consensus,
};
use crate::{
    Cluster, Files, HostConfig, Member, Settings,
    certificate::{self, Der, Facts, Holder},
    disk,
    links::Credentials,
    overlay::Overlay,
};

/// For an answer from an old host's address.
const PATIENCE: Duration = Duration::from_secs(3);

/// Where the logs of the new cluster come from: old disks, or a backup.
pub trait Logs {
    /// Whether anything is left of this host's log.
    fn has(&self, host: HostId) -> bool;

    /// How many replicas the logs had, if they know that better than the map.
    fn replicas(&self) -> Option<usize> {
        None
    }

    /// Makes the log of each of these hosts, in an empty directory.
    fn write(&mut self, hosts: &[(Config, PathBuf)]) -> Result<()>;
}

/// The logs in the directories of old hosts.
pub struct Disks {
    rescue: Rescue<Overlay>,
    narrate: fn(&str),
}

impl Logs for Disks {
    fn has(&self, host: HostId) -> bool {
        self.rescue.plan(host).is_some()
    }

    fn replicas(&self) -> Option<usize> {
        Some(self.rescue.replicas_max())
    }

    fn write(&mut self, hosts: &[(Config, PathBuf)]) -> Result<()> {
        (1..).zip(hosts).try_for_each(|(nth, (config, log))| {
            (self.narrate)(&format!("writing log {nth} of {}", hosts.len()));
            let written = self.rescue.write(config, &mut Files::open(log)?);
            written.with_context(|| format!("cannot make {}", log.display()))
        })
    }
}

/// What is left of a cluster.
pub struct Remains<L = Disks> {
    /// All that its directories know of its map.
    cluster: Cluster,
    /// Where each host's own `amalgam.toml` would be.
    configs: BTreeMap<HostId, PathBuf>,
    services: Vec<NameService>,
    logs: L,
    /// No daemon can start from these directories while they are held.
    _locks: Vec<File>,
}

impl Remains {
    /// Reads these directories of hosts. It fails if a daemon of their cluster is found to run.
    pub fn read(paths: &[PathBuf], narrate: fn(&str)) -> Result<Self> {
        let first = paths.first().context("there is no directory to rescue from")?;
        let not_a_host = |path: &Path| format!("{} is not the directory of a host", path.display());
        let authority = certificate::read(&first.join("authority.pem"));
        let authority = authority.with_context(|| not_a_host(first))?;
        let mut cluster = Cluster::load(&first.join("cluster.toml"))?;
        let (mut directories, mut locks) = (BTreeMap::new(), Vec::new());
        for path in paths {
            let host = holder(path).with_context(|| not_a_host(path))?;
            let is_ours = certificate::read(&path.join("authority.pem"))? == authority;
            let (one, other) = (first.display(), path.display());
            ensure!(is_ours, "{one} and {other} belong to different clusters");
            if let Some(twin) = directories.insert(host, path.clone()) {
                bail!("{} and {other} are both of host {host}; name the later one", twin.display());
            }
            locks.push(disk::lock(&path.join("log")).context("stop all daemons first")?);
            let map = Cluster::load(&path.join("cluster.toml"))?;
            while let Some(later) = cluster.with(map.beyond(&cluster.held()), &authority)? {
                cluster = later;
            }
        }
        ensure_all_stopped(&cluster, &authority)?;

        let (name, mut logs) = (certificate::fingerprint(&authority), Rescue::default());
        for (&host, path) in &directories {
            let (log, config) = (
                path.join("log"),
                Settings::default().core_config(name, host, cluster.placement()),
            );
            narrate(&format!("reading {}", log.display()));
            let mut storage = Overlay::new(&log);
            let read = disk::name::check(&log, &mut storage, name)
                .and_then(|()| Ok(logs.read(&config, storage)?));
            let has_log = read.with_context(|| format!("cannot read {}", log.display()))?;
            ensure!(has_log, "{} holds no log; leave that directory out", log.display());
        }
        let configs = directories.into_iter().map(|(host, it)| (host, it.join("amalgam.toml")));
        Ok(Self {
            services: cluster.namings().cloned().collect(),
            cluster,
            configs: configs.collect(),
            logs: Disks { rescue: logs, narrate },
            _locks: locks,
        })
    }

    /// What is left of each log. That of a removed host is listed only if it has a replica.
    pub fn logs(&self) -> Vec<(HostId, Option<Rescued>)> {
        let logs =
            (0..self.cluster.hosts.len() as HostId).map(|host| (host, self.logs.rescue.plan(host)));
        logs.filter(|(host, log)| log.is_some() || !self.is_removed(*host)).collect()
    }
}

impl<L: Logs> Remains<L> {
    pub(crate) fn new(
        cluster: Cluster,
        configs: BTreeMap<HostId, PathBuf>,
        services: Vec<NameService>,
        logs: L,
    ) -> Self {
        Self { cluster, configs, services, logs, _locks: Vec::new() }
    }

    /// Where the hosts were that had not been removed, in order of id.
    pub fn sites(&self) -> Vec<Site> {
        let site = |host| {
            let Member { address, failure_domain, edge, .. } = self.member(host).clone();
            Site { address, failure_domain, edge }
        };
        self.cluster.present().map(site).collect()
    }

    /// How many replicas each log had.
    pub fn replicas(&self) -> u32 {
        let in_map = self.cluster.hosts.iter().map(|member| member.guardians.len() + 1);
        in_map.chain(self.logs.replicas()).max().unwrap_or(1) as u32
    }

    /// The map of the new cluster, with the hosts that are not removed at these sites.
    pub fn place(&self, sites: &[Site], replicas: u32) -> Result<Cluster> {
        let present = Vec::from_iter(self.cluster.present());
        ensure!(sites.len() == present.len(), "it takes {} hosts, as before", present.len());
        let planned = super::plan(sites, replicas)?;
        let rename = |name: &String| {
            host_name(present[planned.find(name).expect("it was planned") as usize])
        };
        let member = |host: HostId| {
            let place = present.binary_search(&host);
            let model = &planned.hosts[place.unwrap_or(0)];
            let (name, guardians) = (host_name(host), model.guardians.iter().map(rename).collect());
            match place {
                Ok(_) => Member { name, guardians, ..model.clone() },
                // It runs nowhere, but others may still ask its guardians for an outcome.
                Err(_) => Member {
                    failure_domain: format!("removed {name}"),
                    address: self.member(host).address.clone(),
                    name,
                    guardians,
                    ..model.clone()
                },
            }
        };
        Ok(Cluster::found((0..self.cluster.hosts.len() as HostId).map(member).collect()))
    }

    /// Makes the directory of the [new cluster](Self::place), whole or not at all. `configs` may hold a
    /// `host-N.toml` for each host whose config is not left. Returns where each host's options came from.
    pub fn found(
        mut self,
        directory: &Path,
        cluster: Cluster,
        configs: Option<&Path>,
    ) -> Result<Vec<(HostId, String)>> {
        ensure!(!fs::exists(directory)?, "{} exists; name a new directory", directory.display());
        let options = self.options(&cluster, configs)?;
        draft::make(directory, |layout| self.fill(layout, cluster, &options))?;
        Ok(options.into_iter().map(|(host, (_, account))| (host, account)).collect())
    }

    fn fill(
        &mut self,
        layout: &Layout,
        cluster: Cluster,
        options: &BTreeMap<HostId, (Options, String)>,
    ) -> Result<()> {
        let authority = make_authority(layout, &cluster)?;
        let first = certificate::read(&layout.authority())?;
        let decrees = self.removals().into_iter().chain(self.services.drain(..).map(Decree::from));
        let decrees = decrees.map(|decree| authority.sign(decree)).collect::<Result<Vec<_>>>()?;
        let cluster = cluster.with(Decrees::from(decrees), &first)?.unwrap_or(cluster);
        cluster.save(&layout.cluster_file())?;
        let mut hosts = Vec::new();
        for (&host, (options, _)) in options {
            equip(layout, host, authority.issue(host, 1, VALID_DAYS_DEFAULT)?, options)?;
            cluster.save(&layout.host(host).join("cluster.toml"))?;
            let settings = HostConfig::load(&layout.config(host))?.settings;
            let core =
                settings.core_config(certificate::fingerprint(&first), host, cluster.placement());
            hosts.push((core, layout.log(host)));
        }
        self.logs.write(&hosts)
    }

    /// The decrees that keep removed hosts out. A log of theirs that is gone counts as dissolved.
    fn removals(&self) -> Vec<Decree> {
        let mut decrees = Vec::new();
        for host in (0..self.cluster.hosts.len() as HostId).filter(|&it| self.is_removed(it)) {
            let is_unsettled = self.member(host).is_unsettled.then_some(true);
            let state = State::Removed.into();
            decrees.push(Restate { host, state, clock: 0, is_unsettled }.into());
            if !self.logs.has(host) {
                let next = Some(Roster { group: host, epoch: 1, ..Roster::default() });
                decrees.push(Reopen { group: host, next, ..Reopen::default() }.into());
            }
        }
        decrees
    }

    /// Each host's own if its config is left, or else what all those share, and that in words.
    fn options(
        &self,
        new: &Cluster,
        configs: Option<&Path>,
    ) -> Result<BTreeMap<HostId, (Options, String)>> {
        if let Some(configs) = configs {
            fs::read_dir(configs).with_context(|| format!("cannot read {}", configs.display()))?;
        }
        let mut known = BTreeMap::new();
        for host in self.cluster.present() {
            let own = self.configs.get(&host).cloned();
            let copy = configs.map(|it| it.join(host_name(host)).with_extension("toml"));
            if let Some(path) = own.into_iter().chain(copy).find(|path| path.exists()) {
                known.insert(host, Options::read(&path)?);
            }
        }
        ensure!(
            !known.is_empty() || configs.is_some(),
            "no amalgam.toml is left, so the new hosts would lack their [access], [limits], [settings] \
             and metrics. Put each into its host's directory, or name a directory of them with \
             --configs; an empty one gives the defaults"
        );
        let options = |host: HostId| {
            let address = &new.hosts[host as usize].address;
            let moved = |host, it: &Options| it.clone().moved(&self.member(host).address, address);
            if let Some((own, account)) = known.get(&host) {
                return (host, (moved(host, own), account.clone()));
            }
            let others = known.iter().map(|(&other, (options, _))| moved(other, options));
            let neighbours = self.cluster.present().filter(|&other| other != host);
            let neighbours = neighbours.map(|other| &new.hosts[other as usize].address);
            (host, Consensus::of(others, address, neighbours).into_options())
        };
        Ok(self.cluster.present().map(options).collect())
    }

    fn member(&self, host: HostId) -> &Member {
        &self.cluster.hosts[host as usize]
    }

    fn is_removed(&self, host: HostId) -> bool {
        self.member(host).state == State::Removed
    }
}

/// The host whose directory this is.
fn holder(directory: &Path) -> Result<HostId> {
    match Facts::of(&certificate::read(&directory.join("host.pem"))?).map(|it| it.holder) {
        Some(Holder::Host(host)) => Ok(host),
        _ => bail!("its certificate names no host"),
    }
}

/// Whatever takes a connection at a host's address counts as its daemon, unless its certificate is
/// another cluster's. A daemon that is paused or of another version completes no handshake.
fn ensure_all_stopped(cluster: &Cluster, first: &Der) -> Result<()> {
    // Only the other end's certificate matters, so this end shows one that no daemon accepts.
    let Renew { chain, key } = Authority::found()?.0.certify(Holder::Operator, 1, 1)?;
    let (authorities, clock) = (cluster.authorities(first), Arc::new(DefaultTimeProvider));
    let credentials = &Credentials::parse(&chain, &key, authorities, clock)?;
    let runs = move |host: HostId| -> Result<bool> {
        let address = &cluster.hosts[host as usize].address;
        let Ok(mut socket) = address.connect(PATIENCE) else {
            return Ok(false);
        };
        socket.set_read_timeout(Some(PATIENCE))?;
        let failure = credentials.dial(host)?.complete_io(&mut socket).err();
        Ok(!matches!(
            failure.and_then(|error| error.downcast().ok()),
            Some(rustls::Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::BadSignature
            ))
        ))
    };
    thread::scope(|scope| {
        let asking = cluster.present().map(|host| (host, scope.spawn(move || runs(host))));
        for (host, asked) in Vec::from_iter(asking) {
            ensure!(
                !asked.join().expect("it does not panic")?,
                "host {host} still listens at {}; stop all daemons first",
                cluster.hosts[host as usize].address
            );
        }
        Ok(())
    })
}
