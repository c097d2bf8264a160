//! Names services, and moves them between hosts.
//!
//! A decree only says which hosts the operator wants as candidates. The list that counts is the one that the
//! serving host has forced to its log, so each command waits until it sees that.

use std::time::{Duration, Instant};

use amalgam_core::{Service, replica::last_resort_epoch};
use amalgam_wire::{
    HostId, NAME_BYTES_MAX,
    fleet::{CheckCandidate, NameService, State, TakeService},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, Removal, StandbyView, list};

/// Every candidate's group must answer before a service opens, so more of them make it less available.
const CANDIDATES_MAX: usize = 5;
/// With fewer, the guardians of a dead host cannot answer for it.
const REPLICAS_MIN: usize = 3;
/// The protocol from which a service can be retired.
const RETIRE_SINCE: u32 = 13;
/// A move fails once a host has named an obstacle for so long.
const OBSTACLE_TIME: Duration = Duration::from_secs(10);

impl Fleet {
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
        ensure!(
            standbys.is_empty() || self.replicas_wanted() >= REPLICAS_MIN,
            "a standby can take over only if logs have {REPLICAS_MIN} replicas or more. To move the \
             service, name it without --standby, and use `amalgam service move`"
        );
        self.set_candidates(name, |fleet| {
            let service = match fleet.service(name) {
                Ok(it) if it.server == server && it.hosts.contains(&host) => it,
                Ok(it) => bail!("{name} is already the name of {}@{}", it.server, it.first),
                Err(_) => Service::new(name, server, host),
            };
            Ok((service, [&[host], standbys].concat()))
        })
    }

    /// Returns once the service takes calls on that host, which becomes a candidate if it was none.
    pub fn move_service(&mut self, name: &str, to: HostId) -> Result<()> {
        let service = self.service(name)?;
        self.ensure_destination(to)?;
        ensure!(
            !self.is_in_doubt(&service) || self.owner(&service).is_some_and(|(host, _)| host == to),
            "{name} cannot move, since its newest copy may have been lost with a log. Add \
             --accept-data-loss, which gives up nothing if the service still runs"
        );
        if !service.candidates.contains(&to) {
            self.set_candidates(name, |fleet| {
                let service = fleet.service(name)?;
                let others = service.candidates.iter().copied().filter(|&it| it != to);
                Ok((service.clone(), others.chain([to]).collect()))
            })?;
        }
        let (mut clear_at, mut failure) = (Instant::now(), Ok(()));
        self.wait(|fleet| {
            let step = fleet.urge_move(name, to, &mut clear_at);
            step.map_err(|error| failure = Err(error)).ok()?
        })?;
        failure
    }

    /// Returns what the move still waits for. `clear_at` is when no host last named an obstacle.
    fn urge_move(&self, name: &str, to: HostId, clear_at: &mut Instant) -> Result<Option<String>> {
        let service = self.service(name)?;
        if self.owner(&service).is_some_and(|(owner, _)| owner == to) {
            return Ok(None);
        }
        self.ensure_active(to)?;
        ensure!(service.candidates.contains(&to), changed_meanwhile(name));
        let target = self.service_state(&service, to).map(|state| (to, state));
        let mut ends = self.holder(&service).into_iter().chain(target);
        if let Some((host, why)) = ends.find_map(|(host, it)| Some((host, it.obstacle.as_ref()?))) {
            ensure!(
                clear_at.elapsed() < OBSTACLE_TIME,
                "{name} cannot move now: host {host}: {why}"
            );
            return Ok(Some(format!("host {host}: {why}")));
        }
        *clear_at = Instant::now();
        let StandbyView { ready, standing, .. } = self.standby_view(&service, to);
        Ok(Some(match ready.then(|| self.order(to, TakeService { name: name.into() })) {
            Some(Err(why)) => format!("{why:#}"),
            _ => format!("host {to}: {standing}"),
        }))
    }

    /// Lets a service open with what is left, if its newest copy was lost with a log. No copy that is whole is given up.
    pub fn give_up_lost_copy(&mut self, name: &str, to: HostId) -> Result<()> {
        self.ensure_destination(to)?;
        self.change(|fleet| {
            let service = fleet.service(name)?;
            let is_in_doubt = fleet.is_in_doubt(&service);
            if fleet.holder(&service).is_some() && !is_in_doubt {
                return Ok(None);
            }
            let is_unheard =
                |&&host: &&HostId| fleet.ensure_present(host).is_ok() && !fleet.is_open(host);
            if let Some(host) = service.hosts.iter().find(is_unheard) {
                bail!(
                    "host {host} is not open, and may have the newest copy of {name}; bring it \
                     back or replace it"
                );
            }
            let newest = fleet.newest_copy(&service).map(|(_, it)| it);
            // The operator's consent stays in the map, where it must not cover a later loss.
            if newest.is_some_and(|it| {
                it.is_whole()
                    && !is_in_doubt
                    && service.candidates.iter().all(|host| it.candidates.contains(host))
            }) {
                return Ok(None);
            }
            // One that still serves has lost nothing, so this consent only lifts the doubt.
            let newest = newest.filter(|_| fleet.holder(&service).is_none());
            let given_up_after = Some(newest.map_or(0, |it| it.number()));
            let naming = fleet.naming(&service, service.candidates.clone());
            Ok(Some(NameService { given_up_after, ..naming }.into()))
        })
    }

    /// Ends a service that does not run, for good. Each of its hosts deletes its copy, now or when it is back.
    pub fn retire_service(&mut self, name: &str) -> Result<()> {
        ensure!(
            self.protocol() >= RETIRE_SINCE,
            "hosts of the previous release cannot retire a named service; finish the upgrade first"
        );
        self.change(|fleet| {
            let service = fleet.service(name)?;
            let is_running = |&&host: &&HostId| {
                fleet.service_state(&service, host).is_some_and(|it| it.has_process)
            };
            if service.is_retired {
                return Ok(None);
            } else if let Some(host) = service.hosts.iter().find(is_running) {
                bail!("a process of {name} runs on host {host}; stop it first");
            }
            Ok(Some(
                NameService { is_retired: Some(true), ..fleet.naming(&service, Vec::new()) }.into(),
            ))
        })?;
        self.wait(|fleet| {
            let service = fleet.service(name).ok()?;
            let has_copy = |&&host: &&HostId| {
                fleet.service_state(&service, host).is_some_and(|it| it.is_whole())
            };
            service
                .hosts
                .iter()
                .find(has_copy)
                .map(|host| format!("host {host} has yet to delete its copy"))
        })
    }

    /// The named services that will not open again before the operator has accepted a loss.
    pub fn services_in_doubt(&self) -> Vec<Service> {
        self.living_services().into_iter().filter(|it| self.is_in_doubt(it)).collect()
    }

    fn is_in_doubt(&self, service: &Service) -> bool {
        service.is_in_doubt(|host| self.rosters.get(&host).map_or(0, last_resort_epoch))
    }

    /// The named services that a host must give up before it is removed.
    pub fn services_of(&self, Removal { host, accepts_loss, is_dead }: Removal) -> Vec<Service> {
        let needs_it = |it: &Service| match self.home(it) {
            _ if it.candidates.contains(&host) => true,
            Some((home, state)) => home == host || state.candidates.contains(&host),
            None => it.hosts.contains(&host),
        };
        let is_given_up = |it: &Service| match self.holder(it) {
            Some((holder, _)) => holder == host && it.candidates.iter().all(|&it| it == host),
            // It cannot open until that log is dissolved.
            None => it.candidates == [host] || is_dead && self.has_only_copy(host),
        };
        let mut services = self.living_services();
        services.retain(|it| needs_it(it) && !(accepts_loss && is_given_up(it)));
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
        for Service { name, .. } in self.services_of(removal) {
            let to = self.outwait(|fleet| fleet.place_besides(&fleet.service(&name)?, host))?;
            let service = self.service(&name)?;
            if self.holder(&service).is_none_or(|(holder, _)| holder != to) {
                self.move_service(&name, to)?;
            }
            self.set_candidates(&name, |fleet| {
                let service = fleet.service(&name)?;
                let mut others =
                    Vec::from_iter(service.candidates.iter().copied().filter(|&it| it != host));
                // It may have failed over to a host that was just leaving the list.
                let home = fleet.home(&service).map(|(home, _)| home);
                others.extend(home.filter(|it| *it != host && !service.candidates.contains(it)));
                Ok((service, others))
            })?;
        }
        Ok(())
    }

    fn place_besides(&self, service: &Service, host: HostId) -> Result<HostId> {
        let view = self.service_view(service);
        let ready =
            view.standbys.iter().filter(|it| it.ready && self.ensure_active(it.host).is_ok());
        let mut places = self
            .holder(service)
            .map(|(holder, _)| holder)
            .into_iter()
            .chain(ready.map(|it| it.host));
        places.find(|&it| it != host).with_context(|| {
            format!(
                "the service {0} needs host {host}, and has no standby that is ready; see `amalgam \
                 service list` and `amalgam service move {0} --to HOST`",
                service.name
            )
        })
    }

    /// Gives a service the list that `wanted` makes from the latest map, and waits until its host has logged that.
    fn set_candidates(
        &mut self,
        name: &str,
        wanted: impl Fn(&Self) -> Result<(Service, Vec<HostId>)>,
    ) -> Result<()> {
        let is_new = self.service(name).is_err();
        self.change(|fleet| {
            let (service, candidates) = wanted(fleet)?;
            if candidates == service.candidates {
                return Ok(None);
            }
            let naming = fleet.naming(&service, candidates);
            fleet.check_list(&service, &naming.candidates)?;
            fleet.check_new_hosts(&naming, false)?;
            Ok(Some(naming.into()))
        })?;
        // A later change by another operator stands, so this waits for whatever the map says.
        self.wait(|fleet| {
            let service = fleet.service(name).ok()?;
            let Service { candidates, first, .. } = &service;
            match if is_new { fleet.owner(&service) } else { fleet.holder(&service) } {
                Some((holder, _)) if !candidates.contains(&holder) => Some(format!(
                    "{name} has failed over to host {holder}; move it to one of hosts {}",
                    list(candidates)
                )),
                Some((holder, state)) => {
                    let is_forced = state.candidates.len() == candidates.len()
                        && candidates.iter().all(|it| state.candidates.contains(it));
                    (!is_forced)
                        .then(|| format!("host {holder} has yet to log the standbys of {name}"))
                }
                None if is_new => Some(format!(
                    "host {first} has yet to open the new service {name} ({})",
                    fleet.standby_view(&service, *first).standing
                )),
                None => fleet.service_view(&service).outage(),
            }
        })
    }

    fn naming(&self, service: &Service, candidates: Vec<HostId>) -> NameService {
        let Service { name, server, first, .. } = service.clone();
        NameService {
            name,
            server,
            first,
            candidates,
            clock: self.next_number(),
            ..NameService::default()
        }
    }

    /// A list keeps the host with the newest copy, and gains only active hosts.
    fn check_list(&self, service: &Service, candidates: &[HostId]) -> Result<()> {
        let name = &service.name;
        ensure!(
            candidates.len() <= CANDIDATES_MAX,
            "a service may have {} standbys at most",
            CANDIDATES_MAX - 1
        );
        if !service.hosts.is_empty() {
            let is_alive = self.living_services().iter().any(|it| it.name == *name);
            ensure!(!service.is_retired, "{name} was retired; choose another name");
            ensure!(is_alive, "{name} was removed with its only host; choose another name");
            let (home, _) = self.home(service).with_context(|| {
                let outage = self.service_view(service).outage().unwrap_or_default();
                format!("{outage}. Its list cannot change until it runs again, or all of those hosts are open")
            })?;
            ensure!(
                candidates.contains(&home),
                "{name} runs on host {home}; keep that host in the list, or move it first"
            );
        }
        for (at, &host) in candidates.iter().enumerate() {
            ensure!(!candidates[..at].contains(&host), "host {host} is named twice");
            // The server of a drained host may be named, so that it can move away.
            let is_founder = service.hosts.is_empty() && host == service.first;
            if !(service.candidates.contains(&host)
                || is_founder && self.state(host)? == State::Draining)
            {
                self.ensure_active(host)?;
            }
        }
        Ok(())
    }

    /// Fails unless each host that the list gains could take the server's name for the service.
    pub(super) fn check_new_hosts(&self, naming: &NameService, reserves: bool) -> Result<()> {
        let (map, server) = (self.cluster.placement(), &naming.server);
        for &host in &naming.candidates {
            match map.service_at(host, server) {
                Some(it) if it.name != naming.name => {
                    bail!("{server}@{host} belongs to the service {}", it.name)
                }
                Some(it) if it.candidates.contains(&host) => continue,
                Some(_) => {}
                None => {
                    let (is_first, reserves) = (host == naming.first, Some(reserves));
                    let service = Some(naming.name.clone());
                    self.order(
                        host,
                        CheckCandidate { server: server.clone(), is_first, reserves, service },
                    )?;
                }
            }
            ensure!(
                self.is_open(host),
                "host {host} is not open, or most replicas of its log do not answer"
            );
        }
        Ok(())
    }

    fn ensure_destination(&self, to: HostId) -> Result<()> {
        self.ensure_active(to)?;
        ensure!(self.reply(to).is_some(), "host {to} does not answer");
        Ok(())
    }

    fn ensure_active(&self, host: HostId) -> Result<()> {
        self.ensure_present(host)?;
        ensure!(
            self.state(host)? == State::Active,
            "host {host} is drained; see `amalgam fleet resume`"
        );
        Ok(())
    }
}

fn changed_meanwhile(name: &str) -> String {
    format!("another operator has changed {name} at the same time; see `amalgam service list`")
}
