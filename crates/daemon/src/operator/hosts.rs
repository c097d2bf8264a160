//! Hosts come and go.

use std::{fs, net::SocketAddr, path::PathBuf};

use amalgam_core::Host;
use amalgam_wire::{
    HostId,
    fleet::{Admit, Order, Restate, Revocation, Revoke, State},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, GroupView, line, list};
use crate::{
    Cluster, Files, HostConfig, Settings,
    setup::{self, Site, VALID_DAYS_DEFAULT},
};

impl Fleet {
    /// Puts a new host into the map, and makes its directory. It has yet to be started.
    pub fn add(&mut self, site: &Site) -> Result<HostId> {
        let admit = loop {
            self.ensure_free(site.address, None)?;
            let admit = Admit {
                host: self.cluster.hosts.len() as HostId,
                address: site.address.to_string(),
                failure_domain: site.failure_domain.clone(),
                edge: site.edge,
                guardians: self.first_guardians(&site.failure_domain)?,
                serial: self.next_number(),
            };
            self.admit(&admit)?;
            if self.cluster.hosts[admit.host as usize].serial_min == admit.serial {
                break admit;
            }
        };
        let settings = self.settings(admit.host);
        self.equip(admit.host, admit.serial, &settings)?;
        let name = crate::certificate::fingerprint(&self.first_authority);
        let config = settings.core_config(name, admit.host, self.cluster.placement());
        Host::join(&config, &mut Files::open(&self.layout.log(admit.host))?)?;
        Ok(admit.host)
    }

    /// Returns once the host begins nothing and guards nobody. It still takes calls.
    pub fn drain(&mut self, host: HostId) -> Result<()> {
        self.ensure_present(host)?;
        self.ensure_successors(host, false)?;
        if self.state(host)? == State::Active {
            self.restate(host, State::Draining)?;
        }
        self.wait(|fleet| fleet.duties(host, false))
    }

    /// Undoes a drain. The groups that have left stay where they are.
    pub fn resume(&mut self, host: HostId) -> Result<()> {
        self.ensure_present(host)?;
        self.restate(host, State::Active)
    }

    /// Fails unless [`Self::remove`] would go ahead.
    pub fn check_removal(&self, host: HostId, is_dead: bool) -> Result<()> {
        if self.state(host)? == State::Removed {
            return Ok(());
        }
        match (self.reply(host), is_dead) {
            (Some(_), true) => bail!("host {host} is not dead: it answers"),
            (None, false) => {
                bail!("host {host} does not answer; say --dead if it is gone for good")
            }
            _ => {}
        }
        let own_too = !self.has_never_started(host);
        if let Some(stalled) = self.seats(host, own_too).find(|group| !group.has_majority()) {
            bail!(
                "the log of host {} has no majority, and may need host {host} to get one again; \
                 bring hosts back or replace them, and if that cannot be done see `amalgam fleet reopen`",
                stalled.ward
            );
        }
        self.ensure_successors(host, own_too)
    }

    /// For ever. Returns once no group counts on the host.
    pub fn remove(&mut self, host: HostId, is_dead: bool) -> Result<()> {
        self.check_removal(host, is_dead)?;
        if self.state(host)? != State::Removed {
            if !is_dead {
                self.drain(host)?;
                self.restate(host, State::Closed)?;
                self.wait(|fleet| match fleet.reply(host).map(|it| it.answer.transactions) {
                    Some(0) => None,
                    Some(_) => Some(format!("transactions are still under way on host {host}")),
                    None => Some(format!("host {host} does not answer")),
                })?;
            }
            let before = self.cluster.clone();
            self.restate(host, State::Removed)?;
            self.dismiss(&before, host);
        }
        self.wait(|fleet| fleet.duties(host, true))
    }

    /// Shuts the host's machine out, and makes the directory of a new one with an empty log. If the
    /// old directory was here, it says where that is now.
    pub fn replace(
        &mut self,
        host: HostId,
        address: Option<SocketAddr>,
    ) -> Result<Option<PathBuf>> {
        self.ensure_present(host)?;
        ensure!(self.reply(host).is_none(), "host {host} answers; stop its daemon first");
        let has_guardians = !self.cluster.hosts[host as usize].guardians.is_empty();
        ensure!(has_guardians, "the log of host {host} has no other replica to be rebuilt from");
        ensure!(
            !self.has_never_started(host),
            "host {host} has never run; remove it, and add another"
        );
        let address = address.unwrap_or(self.cluster.hosts[host as usize].address);
        self.ensure_free(address, Some(host))?;
        let (serial, settings) = (self.next_number(), self.settings(host));
        let revocation = Revocation { host, serial, address: Some(address.to_string()) };
        self.decree(Revoke { hosts: vec![revocation] })?;
        let is_ours = self.cluster.hosts[host as usize].serial_min == serial;
        ensure!(is_ours, "another operator has replaced host {host} at the same time");

        // It may hold the last copy of something.
        let old = self.layout.host(host);
        let aside = old
            .exists()
            .then(|| old.with_extension(format!("replaced-{}", self.cluster.changes())));
        aside.iter().try_for_each(|aside| fs::rename(&old, aside))?;
        self.equip(host, serial, &settings).map(|()| aside)
    }

    fn restate(&mut self, host: HostId, state: State) -> Result<()> {
        self.decree(Restate { host, state: state.into(), clock: self.next_number() })?;
        let now = self.state(host)?;
        ensure!(now == state, "another operator has made host {host} {now:?} at the same time");
        Ok(())
    }

    /// Nobody dials a removed host, so it would learn of its removal only when it next has work.
    fn dismiss(&self, before: &Cluster, host: HostId) {
        let decrees = self.cluster.beyond(&before.held());
        let order = Order { decrees, ..Default::default() };
        let _ = line::ask(before, &self.credentials, host, order);
    }

    fn equip(&self, host: HostId, serial: u64, settings: &Settings) -> Result<()> {
        let pass = self.authority.issue(host, serial, VALID_DAYS_DEFAULT)?;
        setup::equip(&self.layout, host, pass, settings)
            .with_context(|| format!("cannot make {}", self.layout.host(host).display()))?;
        self.cluster.save(&self.layout.host(host).join("cluster.toml"))
    }

    /// Its own if its directory is here, or else those of any host whose is.
    fn settings(&self, host: HostId) -> Settings {
        let mut hosts = [host].into_iter().chain(self.cluster.present());
        let config = hosts.find_map(|host| HostConfig::load(&self.layout.config(host)).ok());
        config.map(|config| config.settings).unwrap_or_default()
    }

    fn ensure_free(&self, address: SocketAddr, except: Option<HostId>) -> Result<()> {
        let is_there = |&host: &HostId| self.cluster.hosts[host as usize].address == address;
        match self.cluster.present().filter(|&host| Some(host) != except).find(is_there) {
            Some(host) => bail!("{address} is the address of host {host}"),
            None => Ok(()),
        }
    }

    fn first_guardians(&self, domain: &str) -> Result<Vec<HostId>> {
        let (wanted, mut guardians) = (self.cluster.hosts[0].guardians.len(), Vec::new());
        while guardians.len() < wanted {
            let spare = self.spares(&guardians, Some(domain)).first().copied().with_context(|| {
                format!(
                    "it needs {wanted} guardians that answer, each in a failure domain of its own"
                )
            })?;
            guardians.push(spare);
        }
        Ok(guardians)
    }

    fn seats(&self, host: HostId, own_too: bool) -> impl Iterator<Item = GroupView> {
        let groups = self.groups().into_iter();
        groups.filter(move |it| it.members.contains(&host) && (own_too || it.ward != host))
    }

    fn duties(&self, host: HostId, own_too: bool) -> Option<String> {
        let wards: Vec<_> = self.seats(host, own_too).map(|group| group.ward).collect();
        (!wards.is_empty())
            .then(|| format!("host {host} has a seat in the groups of {}", list(&wards)))
    }

    fn ensure_successors(&self, host: HostId, own_too: bool) -> Result<()> {
        for mut group in self.seats(host, own_too).filter(|group| group.members.len() > 1) {
            group.members.retain(|&member| member != host);
            let has_successor = self.spares(&group.members, None).iter().any(|&it| it != host);
            ensure!(
                has_successor,
                "nobody can take its seat in the group of host {}; add a host first, in a failure \
                 domain other than those of {}",
                group.ward,
                list(&group.members)
            );
        }
        Ok(())
    }
}
