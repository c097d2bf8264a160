//! Founds a new cluster, under a new authority, from the directories that are left of an old one.
//!
//! It is the way on for a fleet that has lost most of its hosts, and so can agree on nothing. Every host
//! keeps its id, since services and transactions are known by it. The old directories are only read.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use amalgam_core::{Config, Descent, Fate, Service};
use amalgam_wire::{
    HostId,
    fleet::{Decree, Decrees, NameService, Reopen, Restate, Seal, State},
    replica::Roster,
};
use anyhow::{Context, Result, ensure};

use super::{
    Found, LISTS_SINCE, Layout, Options, Site, Traces, VALID_DAYS_DEFAULT, disks::Disks, draft,
    equip, host_name, latest_loaded, make_authority, name_changes, options::Consensus,
};
use crate::{Cluster, HostConfig, Member, certificate, clock};

/// Where the logs of the new cluster come from: old disks, or a backup.
pub trait Logs {
    /// The cluster that they come from may still run.
    const IS_BACKUP: bool;

    /// Whether anything is left of this host's log.
    fn has(&self, host: HostId) -> bool;

    /// How many replicas the logs had, if they know that better than the map.
    fn replicas(&self) -> Option<usize> {
        None
    }

    /// The latest term that they know of.
    fn last_term(&self) -> u64;

    /// What has become of the service's newest copy, and the highest number of those that are left.
    fn fate_of(&self, service: &Service) -> (Fate, u64);

    /// What the guardians of this host have kept of its config.
    fn guardians_files(&self, _host: HostId) -> Vec<String> {
        Vec::new()
    }

    /// Makes the log of each of these hosts, in an empty directory.
    fn write(&mut self, hosts: &[(Config, PathBuf)]) -> Result<()>;
}

/// What is left of a cluster.
pub struct Remains<L = Disks> {
    /// All that its directories know of its map.
    pub(super) cluster: Cluster,
    /// Where each host's own `amalgam.toml` would be.
    pub(super) configs: BTreeMap<HostId, PathBuf>,
    pub(super) services: Vec<NameService>,
    pub(super) logs: L,
    /// No daemon can start from these directories while they are held.
    pub(super) _locks: Vec<File>,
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

    /// The map of the new cluster, with the hosts that are not removed at these sites. It keeps the word on rollbacks,
    /// unless that is given anew.
    pub fn place(
        &self,
        sites: &[Site],
        replicas: u32,
        word_on_rollbacks: Option<bool>,
    ) -> Result<Cluster> {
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
        let mut cluster =
            Cluster::found((0..self.cluster.hosts.len() as HostId).map(member).collect());
        let first_term = first_term(self.logs.last_term());
        let inherited = self.cluster.descent.and_then(|it| it.restored_in);
        let restored_in = L::IS_BACKUP.then_some(first_term).or(inherited);
        cluster.descent = Some(Descent { first_term, restored_in });
        cluster.first_word_on_rollbacks =
            word_on_rollbacks.unwrap_or(self.cluster.machines_are_never_rolled_back());
        Ok(cluster)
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
        let decrees = self.removals(&cluster).into_iter().chain(self.namings());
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

    /// The services' decrees, with clocks below any that the new cluster's operators will use.
    fn namings(&self) -> Vec<Decree> {
        let mut namings = self.services.clone();
        namings.sort_by_key(|it| it.clock);
        let mut services = Service::all(&namings);
        services.iter_mut().for_each(|it| it.candidates.retain(|&host| !self.is_removed(host)));
        let fates =
            BTreeMap::from_iter(services.iter().map(|it| (it.name.clone(), self.logs.fate_of(it))));
        let renumber = |(clock, it): (u64, NameService)| {
            let (fate, highest) = fates[&it.name];
            NameService { clock, ..Service::inherit(&it, fate, highest) }.into()
        };
        (0..).zip(namings).map(renumber).collect()
    }

    /// The decrees that keep removed hosts out, also of their own groups. A log that is gone counts as dissolved.
    fn removals(&self, new: &Cluster) -> Vec<Decree> {
        let (executor, map) = (self.cluster.present().next(), new.placement());
        let mut decrees = Vec::new();
        for host in (0..self.cluster.hosts.len() as HostId).filter(|&it| self.is_removed(it)) {
            let is_unsettled = self.member(host).is_unsettled.then_some(true);
            let state = State::Removed.into();
            decrees.push(Restate { host, state, clock: 0, is_unsettled }.into());
            let members = executor.iter().chain(map.guardians(host)).copied();
            let members = Vec::from_iter(members.filter(|_| self.logs.has(host)));
            let incarnations = vec![0; members.len()];
            let next =
                Some(Roster { group: host, epoch: 1, members, incarnations, ..Roster::default() });
            decrees.push(Reopen { group: host, next, ..Reopen::default() }.into());
        }
        let shut_outs = (self.cluster.hosts.len() - self.cluster.present().count()) as u32;
        decrees.extend((shut_outs > 0).then(|| Seal { shut_outs, ..Seal::default() }.into()));
        decrees
    }

    /// What is left of a host's config. A file in `configs` may be of any age, so the guardians' [access] counts.
    fn traces(&self, host: HostId, configs: Option<&Path>) -> Result<Traces> {
        let read = |path: Option<PathBuf>| {
            let found = path.filter(|it| it.exists()).map(|it| Options::read_stored(&it));
            found.transpose()
        };
        let files = self.logs.guardians_files(host);
        let loaded =
            latest_loaded(&files).map(|(text, _)| Options::of_guardians(text)).transpose()?;
        let mut own = read(self.configs.get(&host).cloned())?;
        let mut copy = None;
        if own.is_none() {
            copy = read(configs.map(|it| it.join(host_name(host)).with_extension("toml")))?;
            own = match (copy.clone(), &loaded) {
                (Some((copy, account)), Some((loaded, _))) => {
                    let options = copy.with_access_of(loaded);
                    let changes = name_changes(&copy, &options, "From its guardians it has");
                    Some((options, account + &changes))
                }
                (copy, _) => copy,
            };
        }
        Ok(Traces {
            loaded,
            own,
            copies: Vec::from_iter(copy),
            has_log: self.logs.has(host),
            has_other_users: false,
        })
    }

    /// Each host's own if any trace of its config is left, or else what the others share.
    fn options(&self, new: &Cluster, configs: Option<&Path>) -> Result<BTreeMap<HostId, Found>> {
        if let Some(configs) = configs {
            fs::read_dir(configs).with_context(|| format!("cannot read {}", configs.display()))?;
        }
        let traces = self.cluster.present().map(|host| Ok((host, self.traces(host, configs)?)));
        let traces = traces.collect::<Result<BTreeMap<_, _>>>()?;
        let known = traces.iter().filter_map(|(&host, it)| {
            Some((host, it.own.as_ref().or(it.loaded.as_ref())?.0.clone()))
        });
        let known = BTreeMap::from_iter(known);
        ensure!(
            traces.values().any(|it| it.own.is_some()) || configs.is_some(),
            "no amalgam.toml is left, so the new hosts would lack their [access], [limits], [settings] \
             and metrics. Put each into its host's directory, or name a directory of them with \
             --configs; an empty one gives the defaults"
        );
        let mut all = BTreeMap::new();
        for (host, mut traces) in traces {
            let address = &new.hosts[host as usize].address;
            let moved = |host, it: Options| it.moved(self.member(host), address);
            let shared = || {
                let others = known.iter().map(|(&other, it)| moved(other, it.clone()));
                let neighbours = self.cluster.present().filter(|&other| other != host);
                let neighbours = neighbours.map(|other| &new.hosts[other as usize].address);
                Ok(Consensus::of(others, address, neighbours).into_options())
            };
            let may_have_lists = L::IS_BACKUP || self.cluster.active_protocol() >= LISTS_SINCE;
            traces.has_other_users = may_have_lists && known.values().any(Options::has_access);
            // With an empty directory of configs, the operator has asked for the defaults.
            traces.has_log &= may_have_lists && !known.is_empty();
            // Only cuts of earlier releases lack a config, and a fleet without other users had little use for a list.
            traces.has_log &= !L::IS_BACKUP || traces.has_other_users;
            let (options, account) = traces.into_config(shared)?;
            let options = if known.contains_key(&host) { moved(host, options) } else { options };
            all.insert(host, (options, account));
        }
        // Hosts that had a machine each may share one now.
        let mut ports = BTreeSet::new();
        for (&host, (options, account)) in &mut all {
            let machine = new.hosts[host as usize].address.machine();
            if let Some(taken) = options.metrics().filter(|it| !ports.insert((machine, it.port())))
            {
                options.drop_metrics();
                *account += &format!(
                    " It serves no metrics, since another host of its machine has port {}.",
                    taken.port()
                );
            }
        }
        Ok(all)
    }

    fn member(&self, host: HostId) -> &Member {
        &self.cluster.hosts[host as usize]
    }

    pub(super) fn is_removed(&self, host: HostId) -> bool {
        self.member(host).state == State::Removed
    }
}

/// Other clusters may have been founded from the same data, and a transaction's id holds its term. The clock, in
/// microseconds, puts this one's terms above theirs. The random step keeps them apart even if the clock is wrong.
fn first_term(last_term: u64) -> u64 {
    const STEP: u64 = 1 << 20;
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    now.max(last_term + STEP) + clock::unique_seed() % STEP
}
