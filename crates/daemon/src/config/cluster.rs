//! The cluster's map: the hosts of the cluster file, as the [decrees](super::decrees) have changed them.

use std::path::Path;

use amalgam_core::{Descent, Placement, Seal, Site};
use amalgam_wire::{HostId, PEER_VERSION, fleet::State};
use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::{Address, Document, decrees::Entry};
use crate::certificate;

/// The hosts of a cluster. A host's id is its place in the list.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// In order of id, with those that were removed.
    pub hosts: Vec<Member>,
    pub(super) founders: Vec<Member>,
    /// The version that it began with, if the release that made it knew more than one.
    pub(super) first_protocol: Option<u32>,
    pub(crate) descent: Option<Descent>,
    /// Whether it began with `machines_are_never_rolled_back`.
    pub(crate) first_word_on_rollbacks: bool,
    /// In the order of their arrival.
    pub(super) decrees: Vec<Entry>,
}

/// One host, as the others know it.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For people.
    pub name: String,
    /// Where its peers reach it.
    pub address: Address,
    /// Hosts that may fail together share one.
    pub failure_domain: String,
    /// Too flaky to guard the logs of others.
    ///
    /// Its outages then stall no other host's log, a gain that was not measured. It is off because
    /// each such host leaves more to guard for the rest. Turn it on for a host that is often down
    /// or cut off. No entry is about it alone; `journal/copysets.md` has the choice of guardians.
    #[serde(default)]
    pub edge: bool,
    /// The names of the hosts that kept the other replicas of its log at first.
    pub guardians: Vec<String>,
    /// What the operator wants of it.
    #[serde(skip)]
    pub state: State,
    /// It was removed, and its servers may have left transactions prepared in a database.
    #[serde(skip)]
    pub is_unsettled: bool,
    /// Its certificates with a lower serial number are void.
    #[serde(skip)]
    pub serial_min: u64,
    /// Where it was before, oldest first. A config that is kept for it may still name any of these.
    #[serde(skip)]
    pub former_addresses: Vec<Address>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile<H> {
    protocol: Option<u32>,
    /// At most one of these is set. See [`Descent`].
    restored_in_term: Option<u64>,
    rescued_in_term: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    machines_are_never_rolled_back: bool,
    host: Vec<H>,
}

impl Cluster {
    pub(crate) fn found(hosts: Vec<Member>) -> Self {
        let first_protocol = Some(PEER_VERSION);
        Self {
            founders: hosts.clone(),
            first_protocol,
            hosts,
            descent: None,
            first_word_on_rollbacks: false,
            decrees: Vec::new(),
        }
    }

    /// Reads and checks a cluster file, and the changes and the authority that are kept beside it.
    pub fn load(path: &Path) -> Result<Self> {
        Self::load_under(path, &path.with_file_name("authority.pem"))
    }

    /// The same, with the first authority's certificate in this file.
    pub(super) fn load_under(path: &Path, authority: &Path) -> Result<Self> {
        let document = Document::read(path)?;
        let file: ClusterFile<Spanned<Member>> = document.parse()?;
        let offsets: Vec<usize> = file.host.iter().map(|member| member.span().start).collect();
        let mut cluster = Self::found(file.host.into_iter().map(Spanned::into_inner).collect());
        cluster.first_protocol = file.protocol;
        cluster.first_word_on_rollbacks = file.machines_are_never_rolled_back;
        let restored_in = file.restored_in_term;
        let first_term = restored_in.max(file.rescued_in_term);
        cluster.descent = first_term.map(|first_term| Descent { first_term, restored_in });
        cluster.check_protocol()?;
        let ids = cluster.ids();
        for (host, offset) in (0..).zip(offsets) {
            cluster.check(host, &ids).map_err(|why| document.error(offset, why))?;
        }
        cluster.load_changes(path, || certificate::read(authority))?;
        Ok(cluster)
    }

    /// The id of the host with this name.
    pub fn find(&self, name: &str) -> Option<HostId> {
        self.hosts.iter().position(|member| member.name == name).map(|host| host as HostId)
    }

    /// The hosts that have not been removed.
    pub fn present(&self) -> impl Iterator<Item = HostId> {
        let is_present = |(_, member): &(HostId, &Member)| member.state != State::Removed;
        (0..).zip(&self.hosts).filter(is_present).map(|(host, _)| host)
    }

    /// Whether the cluster began with this host.
    pub fn is_founder(&self, host: HostId) -> bool {
        (host as usize) < self.founders.len()
    }

    /// Why the holder of this certificate is shut out, if it is.
    pub fn objection(&self, host: HostId, serial: u64) -> Option<&'static str> {
        let member = self.hosts.get(host as usize)?;
        match member.state {
            State::Removed => Some("has been removed from the cluster"),
            _ => (serial < member.serial_min).then_some("has a certificate that was replaced"),
        }
    }

    pub(crate) fn to_toml(&self) -> Result<String> {
        let hosts = toml::to_string(&ClusterFile {
            protocol: self.first_protocol,
            restored_in_term: self.descent.and_then(|it| it.restored_in),
            rescued_in_term: self.descent.and_then(|it| it.rescued_in()),
            machines_are_never_rolled_back: self.first_word_on_rollbacks,
            host: self.founders.iter().collect(),
        })?;
        Ok(format!(
            "# The founders, numbered from 0. Never edit it: `amalgam fleet` makes changes.\n\n{hosts}"
        ))
    }

    /// The map as the core needs it.
    pub fn placement(&self) -> Placement {
        let ids = self.ids();
        let mut domains = FxHashMap::default();
        let sites = (0..).zip(&self.hosts).map(|(host, member)| Site {
            guardians: member.guardians.iter().map(|name| ids[&**name]).collect(),
            domain: *domains.entry(&member.failure_domain).or_insert(host),
            edge: member.edge,
            state: match member.state {
                State::Active => amalgam_core::State::Active,
                State::Draining | State::Closed => amalgam_core::State::Draining,
                State::Removed => amalgam_core::State::Removed,
            },
        });
        let rosters = self.reopenings().filter_map(|reopen| reopen.next.clone());
        let rosters = rosters.chain(self.seals().flat_map(|seal| seal.rosters.iter().cloned()));
        let seals =
            self.seals().map(|it| Seal { shut_outs: it.shut_outs, exempt: it.exempt.clone() });
        Placement::of(sites.collect())
            .with_rosters(rosters.collect())
            .with_reopenings(self.reopenings().filter(|it| it.next.is_none()).cloned().collect())
            .with_unsettled(self.hosts.iter().any(|member| member.is_unsettled))
            .with_seals(self.shut_outs(), seals.collect())
            .with_protocol(self.active_protocol())
            .with_log_format(self.log_format())
            .with_machines_are_never_rolled_back(self.machines_are_never_rolled_back())
            .with_descent(self.descent)
            .with_changes(self.changes())
            .with_services(self.services())
            .with_proposed_standbys(self.proposed_standbys())
    }

    fn ids(&self) -> FxHashMap<&str, HostId> {
        self.hosts.iter().map(|member| member.name.as_str()).zip(0..).collect()
    }

    fn check(&self, host: HostId, ids: &FxHashMap<&str, HostId>) -> Result<()> {
        let Member { name, failure_domain, guardians, .. } = &self.hosts[host as usize];
        ensure!(ids[name.as_str()] == host, "another host is also named {name}");
        let mut domains = vec![failure_domain];
        for guardian in guardians {
            ensure!(ids.contains_key(&**guardian), "{name} has an unknown guardian, {guardian}");
            let domain = &self.hosts[ids[&**guardian] as usize].failure_domain;
            ensure!(!domains.contains(&domain), "{name} has two replicas in the domain {domain}");
            domains.push(domain);
        }
        Ok(())
    }
}
