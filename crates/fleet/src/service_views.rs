//! What the hosts' answers say of the named services.

use amalgam_core::{Service, replica::quorum};
use amalgam_wire::{
    HostId,
    fleet::{Replica, ServiceState},
};
use anyhow::{Context, Result};
use serde::Serialize;

use super::{Fleet, Reply};

/// A named service at one moment.
#[derive(Serialize)]
pub struct ServiceView {
    /// What callers name it by.
    pub name: String,
    /// What its processes attach as.
    pub server: String,
    /// Where it takes calls.
    pub host: Option<HostId>,
    /// Why that host vetoes every call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closure: Option<String>,
    /// The other hosts that may run it, in the order in which they take over.
    pub standbys: Vec<StandbyView>,
}

/// A host that may take a service over.
#[derive(Serialize)]
pub struct StandbyView {
    /// Its id.
    pub host: HostId,
    /// It is open, a process of the service has attached there, and nothing is known to be in its way.
    pub ready: bool,
    /// In words.
    pub standing: String,
}

impl ServiceView {
    /// Why it takes no calls.
    pub fn outage(&self) -> Option<String> {
        if let Some(why) = &self.closure {
            return Some(format!("the service {} vetoes every call: {why}", self.name));
        }
        let hosts = self.standbys.iter().map(|it| format!("host {}: {}", it.host, it.standing));
        let hosts = Vec::from_iter(hosts).join("; ");
        self.host.is_none().then(|| format!("no host runs the service {} ({hosts})", self.name))
    }
}

impl Fleet {
    /// From the last answers, in order of name.
    pub fn services(&self) -> Vec<ServiceView> {
        self.living_services().iter().map(|it| self.service_view(it)).collect()
    }

    /// Without those that were removed together with their only host.
    pub(super) fn living_services(&self) -> Vec<Service> {
        let mut services = self.cluster.services();
        services.retain(|it| !it.candidates.is_empty() || self.holder(it).is_some());
        services
    }

    pub(super) fn service(&self, name: &str) -> Result<Service> {
        let found = self.cluster.services().into_iter().find(|it| it.name == name);
        found.with_context(|| format!("no service is named {name:?}; see `amalgam service list`"))
    }

    pub(super) fn service_state(&self, service: &Service, host: HostId) -> Option<&ServiceState> {
        self.reply(host)?.answer.services.iter().find(|it| it.name == service.name)
    }

    /// Of the hosts that answer, the one whose copy has the highest number.
    pub(super) fn newest_copy(&self, service: &Service) -> Option<(HostId, &ServiceState)> {
        let states =
            service.hosts.iter().filter_map(|&it| Some((it, self.service_state(service, it)?)));
        states.max_by_key(|&(host, it)| (it.number, it.serves, host == service.first))
    }

    /// The host that has the service, with or without a process. One that is cut off may still say so, but then
    /// another has a newer copy.
    pub(super) fn holder(&self, service: &Service) -> Option<(HostId, &ServiceState)> {
        self.newest_copy(service).filter(|&(host, state)| state.serves && self.is_open(host))
    }

    /// The same, if it takes calls.
    pub(super) fn owner(&self, service: &Service) -> Option<(HostId, &ServiceState)> {
        let (host, state) = self.holder(service)?;
        self.reply(host)?.answer.servers.contains(&service.server).then_some((host, state))
    }

    /// The host with the newest copy, unless one that does not answer may have a newer.
    pub(super) fn home(&self, service: &Service) -> Option<(HostId, &ServiceState)> {
        let has_spoken = |&host: &HostId| self.is_open(host) || self.ensure_present(host).is_err();
        let is_surely_newest = |(host, state): &(HostId, &ServiceState)| {
            (state.number.is_some() || *host == service.first)
                && state.candidates.iter().chain(&service.candidates).all(has_spoken)
        };
        self.holder(service).or(self.newest_copy(service).filter(is_surely_newest))
    }

    /// An idle host does not notice that its log has lost its majority.
    pub(super) fn is_open(&self, host: HostId) -> bool {
        let Some(Reply { answer, .. }) = self.reply(host) else { return false };
        let has_majority = |it: &Replica| {
            it.members.iter().filter(|&&member| self.is_running(member)).count()
                >= quorum(it.members.len())
        };
        answer.open && answer.replicas.iter().filter(|it| it.group == host).all(has_majority)
    }

    pub(super) fn service_view(&self, service: &Service) -> ServiceView {
        let owner = self.owner(service);
        let (host, closure) = (owner.map(|it| it.0), owner.and_then(|it| it.1.closure.clone()));
        let standbys = service.candidates.iter().filter(|&&it| Some(it) != host);
        let standbys = standbys.map(|&it| self.standby_view(service, it)).collect();
        ServiceView {
            name: service.name.clone(),
            server: service.server.clone(),
            host,
            closure,
            standbys,
        }
    }

    pub(super) fn standby_view(&self, service: &Service, host: HostId) -> StandbyView {
        let server = &service.server;
        let (ready, standing) = match (self.reply(host), self.service_state(service, host)) {
            (None, _) => {
                (false, self.refusal(host).map_or("it does not answer".into(), ToString::to_string))
            }
            (Some(it), _) if !it.answer.open => (false, it.answer.standing.clone()),
            _ if !self.is_open(host) => (false, "most replicas of its log do not answer".into()),
            (Some(it), None) if it.answer.servers.contains(server) => {
                (false, format!("it runs its own server {server:?}, with data"))
            }
            (_, Some(state)) if state.has_process => {
                (state.obstacle.is_none(), state.obstacle.clone().unwrap_or(state.standing.clone()))
            }
            _ => (false, format!("no process of {server:?} runs there")),
        };
        StandbyView { host, ready, standing }
    }
}
