//! Reads the directories that are left of a cluster, for a [rescue](super::rescue).

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use amalgam_core::{
    Config, Fate, Service,
    replica::{Rescue, Rescued},
};
use amalgam_wire::{HostId, fleet::Renew, record::ServiceCopy};
use anyhow::{Context, Result, bail, ensure};
use rustls::{CertificateError, time_provider::DefaultTimeProvider};

use super::{Authority, Logs, Remains, ward_config_name};
use crate::{
    Cluster, Files, HostConfig, Settings,
    certificate::{self, Der, Facts, Holder},
    config::in_copy,
    disk,
    links::Credentials,
    overlay::Overlay,
};

/// For an answer from an old host's address.
const PATIENCE: Duration = Duration::from_secs(3);

/// The logs in the directories of old hosts.
pub struct Disks {
    rescue: Rescue<Overlay>,
    /// How many ids the old cluster had given out.
    hosts: HostId,
    directories: Vec<PathBuf>,
    narrate: fn(&str),
}

impl Disks {
    fn newest_copy(&self, server: &str, first: HostId) -> Option<(HostId, &ServiceCopy)> {
        let copies = (0..self.hosts)
            .filter_map(|host| Some((host, self.rescue.ledger(host)?.copy(server)?)));
        copies.filter(|(_, it)| it.first == first).max_by_key(|(_, it)| it.number)
    }

    fn is_whole(&self, host: HostId) -> bool {
        self.rescue.plan(host).is_some_and(|it| it.is_whole)
    }
}

impl Logs for Disks {
    const IS_BACKUP: bool = false;

    fn last_term(&self) -> u64 {
        self.rescue.last_term()
    }

    /// The operator's word for a rescue covers what the missing disks may have held. It covers neither an earlier loss,
    /// nor a copy that is known to be outdated: a host leaves the list only once another has a later one.
    fn fate_of(&self, service: &Service) -> (Fate, u64) {
        let newest = self.newest_copy(&service.server, service.first);
        let number = newest.map_or(0, |(_, copy)| copy.number);
        // Any host on a copy's list may have made a later one.
        let is_kept = match newest {
            Some((_, copy)) => copy.is_whole && copy.candidates.iter().all(|&it| self.is_whole(it)),
            None => self.is_whole(service.first),
        };
        let is_superseded =
            newest.is_some_and(|(host, copy)| copy.is_whole && !service.candidates.contains(&host));
        let fate = if service.is_in_doubt(|host| self.rescue.last_resort_of(host)) {
            Fate::InDoubt
        } else if is_kept {
            Fate::Kept
        } else if is_superseded {
            Fate::InDoubt
        } else {
            Fate::GivenUpAfter(number)
        };
        (fate, number)
    }

    /// A directory without the host's log is a former guardian's at best.
    fn guardians_files(&self, host: HostId) -> Vec<String> {
        let paths = self.directories.iter().map(|it| it.join(ward_config_name(host)));
        paths.filter(|_| self.has(host)).filter_map(|it| fs::read_to_string(it).ok()).collect()
    }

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
            locks.push(disk::lock(&log_of(path)?).context("stop all daemons first")?);
            let map = Cluster::load(&path.join("cluster.toml"))?;
            while let Some(later) = cluster.with(map.beyond(&cluster.held()), &authority)? {
                cluster = later;
            }
        }
        ensure_all_stopped(&cluster, &authority)?;

        let (name, mut logs) = (certificate::fingerprint(&authority), Rescue::default());
        for (&host, path) in &directories {
            let (log, config) =
                (log_of(path)?, Settings::default().core_config(name, host, cluster.placement()));
            narrate(&format!("reading {}", log.display()));
            let mut storage = Overlay::new(&log);
            let read = disk::name::check(&log, &mut storage, name, cluster.is_young())
                .and_then(|()| Ok(logs.read(&config, storage)?));
            let has_log = read.with_context(|| format!("cannot read {}", log.display()))?;
            ensure!(has_log, "{} holds no log; leave that directory out", log.display());
        }
        let configs = directories.into_iter().map(|(host, it)| (host, it.join("amalgam.toml")));
        Ok(Self {
            services: cluster.namings().cloned().collect(),
            configs: configs.collect(),
            logs: Disks {
                rescue: logs,
                hosts: cluster.hosts.len() as HostId,
                directories: paths.into(),
                narrate,
            },
            cluster,
            _locks: locks,
        })
    }

    /// The named services whose newest copy may be lost, each with the host that has an older one, if any does.
    pub fn outdated_services(&self) -> Vec<(Service, Fate, Option<HostId>)> {
        let outdated = self.cluster.services().into_iter().filter_map(|service| {
            let (fate, _) = self.logs.fate_of(&service);
            let host = match self.logs.newest_copy(&service.server, service.first) {
                Some((host, copy)) => copy.is_whole.then_some(host),
                // The server's records may be from before it was named.
                None => Some(service.first).filter(|&it| {
                    let ledger = self.logs.rescue.ledger(it);
                    ledger
                        .and_then(|it| it.stream(&service.server))
                        .is_some_and(|it| it.tail < it.next)
                }),
            };
            (fate != Fate::Kept && !service.is_retired).then_some((service, fate, host))
        });
        outdated.collect()
    }

    /// What is left of each log. That of a removed host is listed only if it has a replica.
    pub fn logs(&self) -> Vec<(HostId, Option<Rescued>)> {
        let logs =
            (0..self.cluster.hosts.len() as HostId).map(|host| (host, self.logs.rescue.plan(host)));
        logs.filter(|(host, log)| log.is_some() || !self.is_removed(*host)).collect()
    }
}

/// The log that the directory's config names. Any other there may be from before the log was moved.
fn log_of(directory: &Path) -> Result<PathBuf> {
    let config = directory.join("amalgam.toml");
    if !config.exists() {
        return Ok(directory.join("log"));
    }
    let named = HostConfig::log_named_in(&config)?;
    let log = in_copy(directory, &named);
    ensure!(
        log.is_dir(),
        "{} says that the log is at {}, which is not here. Copy that log into the directory, and \
         make `log` in the config name the copy",
        config.display(),
        named.display()
    );
    Ok(log)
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
