//! Names services, and moves them between hosts.
//!
//! A decree only says which hosts the operator wants as candidates. The list that counts is the one that the
//! serving host has forced to its log, so each command waits until it sees that.

use amalgam_core::Service;
use amalgam_wire::{
    HostId, NAME_BYTES_MAX,
    fleet::{CheckCandidate, NameService, ServiceState, State, TakeService},
};
use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

use super::{Fleet, Removal, list};

/// Every candidate's group must answer before a service opens, so more of them make it less available.
const CANDIDATES_MAX: usize = 5;

/// A named service at one moment.
#[derive(Serialize)]
pub struct ServiceView {
    /// What callers name it by.
    pub name: String,
    /// What its processes attach as.
    pub server: String,
    /// Where it takes calls.
    pub host: Option<HostId>,
    /// The other hosts that may run it, in the order in which they take over.
    pub standbys: Vec<StandbyView>,
}

/// A host that may take a service over.
#[derive(Serialize)]
pub struct StandbyView {
    /// Its id.
    pub host: HostId,
    /// It is open, and a process of the service has attached there.
    pub ready: bool,
    /// In words.
    pub standing: String,
}

impl ServiceView {
    /// Why it takes no calls.
    pub fn outage(&self) -> Option<String> {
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

    /// Names a running server, or gives a named one these standbys. Returns once they could take over.
    pub fn add_service(
        &mut self,
        name: &str,
        (server, host): (&str, HostId),
        standbys: &[HostId],
    ) -> Result<()> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        ensure!(
            name.starts_with(|it: char| it.is_ascii_alphabetic())
                && name.chars().all(is_plain)
                && name.len() <= NAME_BYTES_MAX,
            "a service's name begins with a letter, and has at most {NAME_BYTES_MAX} ASCII letters, \
             digits, '-', '_' or '.'"
        );
        let candidates = [&[host], standbys].concat();
        let (name, server) = (name.to_owned(), server.to_owned());
        let service = match self.service(&name) {
            Ok(it) if it.server == server && it.hosts.contains(&host) => it,
            Ok(it) => bail!("{name} is already the name of {}@{}", it.server, it.first),
            Err(_) => {
                Service { name, server, first: host, candidates: Vec::new(), hosts: Vec::new() }
            }
        };
        if let Some((owner, _)) = self.owner(&service).filter(|it| !candidates.contains(&it.0)) {
            bail!(
                "{} runs on host {owner}; keep that host in the list, or move it first",
                service.name
            );
        }
        self.set_candidates(&service, candidates)
    }

    /// Returns once the service takes calls on that host, which becomes a candidate if it was none.
    pub fn move_service(&mut self, name: &str, to: HostId) -> Result<()> {
        let service = self.service(name)?;
        self.ensure_active(to)?;
        ensure!(self.reply(to).is_some(), "host {to} does not answer");
        if !service.candidates.contains(&to) {
            self.set_candidates(&service, [&service.candidates[..], &[to]].concat())?;
        }
        self.wait(|fleet| {
            if fleet.owner(&service).is_some_and(|(owner, _)| owner == to) {
                return None;
            }
            let StandbyView { ready, standing, .. } = fleet.standby_view(&service, to);
            match ready.then(|| fleet.order(to, TakeService { name: name.into() })) {
                Some(Err(why)) => Some(format!("{why:#}")),
                _ => Some(format!("host {to}: {standing}")),
            }
        })
    }

    /// The named services that a host must give up before it is removed.
    pub fn services_of(&self, Removal { host, accepts_loss, .. }: Removal) -> Vec<Service> {
        let is_forced =
            |it: &Service| self.owner(it).is_some_and(|(_, it)| it.candidates.contains(&host));
        let may_be_forced = |it: &Service| it.hosts.contains(&host) && self.owner(it).is_none();
        let mut services = self.living_services();
        services.retain(|it| !accepts_loss || it.candidates != [host]);
        services.retain(|it| it.candidates.contains(&host) || is_forced(it) || may_be_forced(it));
        services
    }

    /// Fails unless [`Self::empty`] has a place for each of them.
    pub(super) fn check_emptying(&self, removal: Removal) -> Result<()> {
        self.services_of(removal)
            .iter()
            .try_for_each(|it| self.place_besides(it, removal.host).map(drop))
    }

    /// Moves the host's named services away, and takes it off their lists.
    pub(super) fn empty(&mut self, removal: Removal) -> Result<()> {
        let host = removal.host;
        for service in self.services_of(removal) {
            let to = self.place_besides(&service, host)?;
            if self.owner(&service).is_none_or(|(owner, _)| owner != to) {
                self.move_service(&service.name, to)?;
            }
            let others = service.candidates.iter().copied().filter(|&it| it != host);
            self.set_candidates(&service, others.collect())?;
        }
        Ok(())
    }

    fn place_besides(&self, service: &Service, host: HostId) -> Result<HostId> {
        let view = self.service_view(service);
        let ready =
            view.standbys.iter().filter(|it| it.ready && self.ensure_active(it.host).is_ok());
        let mut places = view.host.into_iter().chain(ready.map(|it| it.host));
        places.find(|&it| it != host).with_context(|| {
            format!(
                "the service {0} needs host {host}, and has no standby that is ready; see `amalgam \
                 service list` and `amalgam service move {0} --to HOST`",
                service.name
            )
        })
    }

    fn set_candidates(&mut self, service: &Service, candidates: Vec<HostId>) -> Result<()> {
        let Service { name, server, first, .. } = service.clone();
        ensure!(
            candidates.len() <= CANDIDATES_MAX,
            "a service may have {} standbys at most",
            CANDIDATES_MAX - 1
        );
        let is_alive = service.candidates.is_empty()
            || self.living_services().iter().any(|it| it.name == name);
        ensure!(is_alive, "{name} was removed with its only host; choose another name");
        if candidates != service.candidates {
            for (at, &host) in candidates.iter().enumerate() {
                ensure!(!candidates[..at].contains(&host), "host {host} is named twice");
                self.check_candidate(service, host)?;
            }
            let (name, candidates, clock) = (name.clone(), candidates.clone(), self.next_number());
            self.decree(NameService { name, server, first, candidates, clock })?;
        }
        let now = self.service(&name)?;
        ensure!(
            (&now.server, now.first, &now.candidates) == (&service.server, first, &candidates),
            "another operator has changed {name} at the same time; see `amalgam service list`"
        );
        self.wait(|fleet| match fleet.owner(&now) {
            Some((owner, _)) if !candidates.contains(&owner) => Some(format!(
                "{name} has failed over to host {owner}; move it to one of hosts {}",
                list(&candidates)
            )),
            Some((owner, state)) => {
                let is_forced = state.candidates.len() == candidates.len()
                    && candidates.iter().all(|it| state.candidates.contains(it));
                (!is_forced).then(|| format!("host {owner} has yet to log the standbys of {name}"))
            }
            None if service.candidates.is_empty() => Some(format!(
                "host {first} has yet to open the new service {name} ({})",
                fleet.standby_view(&now, first).standing
            )),
            None => fleet.service_view(&now).outage(),
        })
    }

    fn check_candidate(&self, service: &Service, host: HostId) -> Result<()> {
        let server = service.server.clone();
        if !service.candidates.contains(&host) && host != service.first {
            self.ensure_active(host)?;
        }
        self.ensure_present(host)?;
        match self.cluster.placement().service_at(host, &server) {
            Some(it) if it.name == service.name => Ok(()),
            Some(it) => bail!("{server}@{host} belongs to the service {}", it.name),
            None => self
                .order(host, CheckCandidate { server, is_first: host == service.first })
                .map(drop),
        }
    }

    fn ensure_active(&self, host: HostId) -> Result<()> {
        self.ensure_present(host)?;
        ensure!(
            self.state(host)? == State::Active,
            "host {host} is drained; see `amalgam fleet resume`"
        );
        Ok(())
    }

    /// Without those that were removed together with their only host.
    fn living_services(&self) -> Vec<Service> {
        let mut services = self.cluster.services();
        services.retain(|it| it.candidates.iter().any(|&it| self.ensure_present(it).is_ok()));
        services
    }

    fn service(&self, name: &str) -> Result<Service> {
        let found = self.cluster.services().into_iter().find(|it| it.name == name);
        found.with_context(|| format!("no service is named {name:?}; see `amalgam service list`"))
    }

    fn service_state(&self, service: &Service, host: HostId) -> Option<&ServiceState> {
        self.reply(host)?.answer.services.iter().find(|it| it.name == service.name)
    }

    /// The host that takes its calls. One that is cut off may still say so, but then another has a newer copy.
    fn owner(&self, service: &Service) -> Option<(HostId, &ServiceState)> {
        let states =
            service.hosts.iter().filter_map(|&it| Some((it, self.service_state(service, it)?)));
        let (host, state) = states.max_by_key(|(_, it)| it.number)?;
        let is_ready = self.reply(host)?.answer.servers.contains(&service.server);
        (state.serves && is_ready).then_some((host, state))
    }

    fn service_view(&self, service: &Service) -> ServiceView {
        let host = self.owner(service).map(|(host, _)| host);
        let standbys = service.candidates.iter().filter(|&&it| Some(it) != host);
        let standbys = standbys.map(|&it| self.standby_view(service, it)).collect();
        ServiceView { name: service.name.clone(), server: service.server.clone(), host, standbys }
    }

    fn standby_view(&self, service: &Service, host: HostId) -> StandbyView {
        let (ready, standing) = match (self.reply(host), self.service_state(service, host)) {
            (None, _) => (false, "it does not answer".into()),
            (Some(it), _) if !it.answer.open => (false, it.answer.standing.clone()),
            (_, Some(state)) if state.has_process => (true, state.standing.clone()),
            _ => (false, format!("no process of {:?} runs there", service.server)),
        };
        StandbyView { host, ready, standing }
    }
}
