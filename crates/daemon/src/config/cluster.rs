//! The cluster file: every host, and who guards its log.

use std::{net::SocketAddr, path::Path};

use amalgam_core::Placement;
use amalgam_wire::HostId;
use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use super::Document;

/// The hosts of a cluster. A host's id is its place in the list.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// In order of id.
    pub hosts: Vec<Member>,
}

/// One host, as the others know it.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For people.
    pub name: String,
    /// Where its peers reach it.
    pub address: SocketAddr,
    /// Hosts that may fail together share one.
    pub failure_domain: String,
    /// Too flaky to guard the logs of others.
    #[serde(default)]
    pub edge: bool,
    /// The names of the hosts that keep the other replicas of its log.
    pub guardians: Vec<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile<H> {
    host: Vec<H>,
}

impl Cluster {
    /// Reads and checks a cluster file.
    pub fn load(path: &Path) -> Result<Self> {
        let document = Document::read(path)?;
        let file: ClusterFile<Spanned<Member>> = document.parse()?;
        let offsets: Vec<usize> = file.host.iter().map(|member| member.span().start).collect();
        let cluster = Self { hosts: file.host.into_iter().map(Spanned::into_inner).collect() };
        let ids = cluster.ids();
        for (host, offset) in (0..).zip(offsets) {
            cluster.check(host, &ids).map_err(|why| document.error(offset, why))?;
        }
        Ok(cluster)
    }

    /// The id of the host with this name.
    pub fn find(&self, name: &str) -> Option<HostId> {
        self.hosts.iter().position(|member| member.name == name).map(|host| host as HostId)
    }

    pub(crate) fn to_toml(&self) -> Result<String> {
        let hosts = toml::to_string(&ClusterFile { host: self.hosts.iter().collect() })?;
        Ok(format!("# The same on every host. Hosts are numbered from 0 in this order.\n\n{hosts}"))
    }

    pub(crate) fn placement(&self) -> Placement {
        let ids = self.ids();
        let guardians = |ward: &Member| ward.guardians.iter().map(|name| ids[&**name]).collect();
        Placement::new(self.hosts.iter().map(guardians).collect())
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
