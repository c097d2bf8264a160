//! Hosts come and go.

use std::{
    fs,
    path::{Path, PathBuf},
};

use amalgam_core::Host;
use amalgam_wire::{
    HostId,
    fleet::{Admit, Decree, Restate, Revocation, Revoke, State},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, GroupView, directory::Lock, list};
use amalgam_daemon::{
    Address, Cluster, Files, HostConfig,
    setup::{self, Options, Site, VALID_DAYS_DEFAULT},
};

/// A new directory would either never open, or found anew a log that may have commits.
fn without_a_trace(host: HostId) -> String {
    format!(
        "no guardian has an entry of the log of host {host}, so it has never run or they have all lost \
         their disks. Start it from the directory that it has. If that is lost or void, run `amalgam \
         fleet remove {host} --dead`, and add it as a new host"
    )
}

/// What [`Fleet::add`] or [`Fleet::replace`] has made.
pub struct NewDirectory {
    /// Whose it is.
    pub host: HostId,
    /// In words: where its config comes from, and what that lacks.
    pub config: String,
    /// Where the host's old directory is now, if that was here.
    pub aside: Option<PathBuf>,
}

impl Fleet {
    /// Puts a new host into the map, and makes its directory. It has yet to be started. If an
    /// earlier try got as far as the map, this one completes it. It takes its options from `config`, or
    /// else from the hosts that run.
    pub fn add(&mut self, site: &Site, config: Option<&Path>) -> Result<NewDirectory> {
        let (options, config) = self.first_options(&site.address, config)?;
        let is_unfinished = |&host: &HostId| {
            let it = &self.cluster.hosts[host as usize];
            (&it.address, &it.failure_domain, it.edge)
                == (&site.address, &site.failure_domain, site.edge)
                && self.has_left_no_trace(host)
        };
        let unfinished = self.cluster.present().find(is_unfinished);
        let (host, serial) = match unfinished {
            Some(host) => {
                ensure!(self.has_surely_never_started(host), without_a_trace(host));
                (self.narrate)(&format!(
                    "host {host} has never run; its earlier directory is void"
                ));
                let serial = self.revoke(&[(host, site.address.clone())])?;
                let guardians = self.cluster.placement().guardians(host).to_vec();
                self.wait(|fleet| {
                    let silent = guardians.iter().find(|&&it| fleet.reply(it).is_none())?;
                    Some(format!("host {silent} does not answer, and is a guardian of host {host}"))
                })?;
                // Its guardians refuse the earlier directory now, so this cannot change any more.
                ensure!(self.has_left_no_trace(host), "host {host} has just started; replace it");
                ensure!(self.has_surely_never_started(host), without_a_trace(host));
                (host, serial)
            }
            None => self.enrol(site).map(|admit| (admit.host, admit.serial))?,
        };
        let _lock = self.lock_for_equipping(host, serial)?;
        let aside = unfinished.map(|host| self.put_aside(host)).transpose()?.flatten();
        self.equip(host, serial, &options)?;
        // The earlier directory may have run for a moment, and a second founder would pass for an old copy of it.
        // An empty disk founds the group on the word of all guardians.
        let untouched = self.replicas().filter(|(_, it)| it.group == host && it.is_untouched());
        if unfinished.is_none()
            || untouched.count() < self.cluster.placement().guardians(host).len()
        {
            let settings = HostConfig::load(&self.layout.config(host))?.settings;
            let name = amalgam_daemon::certificate::fingerprint(&self.first_authority);
            let core = settings.core_config(name, host, self.cluster.placement());
            Host::join(&core, &mut Files::open(&self.layout.log(host))?)?;
        }
        Ok(NewDirectory { host, config, aside })
    }

    fn enrol(&mut self, site: &Site) -> Result<Admit> {
        loop {
            self.ensure_free(&site.address, None)?;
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
                return Ok(admit);
            }
        }
    }

    /// Returns once the host begins nothing and guards nobody. It still takes calls.
    pub fn drain(&mut self, host: HostId) -> Result<()> {
        self.change(|fleet| {
            let decree = fleet.restatement(host, State::Draining)?;
            fleet.ensure_successors(host, false)?;
            Ok((fleet.state(host)? != State::Draining).then_some(decree))
        })?;
        self.await_effect(host, State::Draining, |fleet| fleet.duties(host, false))
    }

    /// Like [`Self::wait`], but it fails if the host has not stored its new state, or has been given another.
    pub(super) fn await_effect(
        &mut self,
        host: HostId,
        state: State,
        obstacle: impl Fn(&Self) -> Option<String>,
    ) -> Result<()> {
        let is_kept = |fleet: &Self| fleet.state(host).is_ok_and(|it| it == state);
        self.wait(|fleet| {
            let refusal = fleet.refusal(host).map(|why| format!("host {host}: {why}"));
            refusal.or_else(|| obstacle(fleet)).filter(|_| is_kept(fleet))
        })?;
        let now = self.state(host)?;
        ensure!(now == state, "another operator has made host {host} {now:?} at the same time");
        Ok(())
    }

    /// Undoes a drain. The groups that have left stay where they are.
    pub fn resume(&mut self, host: HostId) -> Result<()> {
        self.change(|fleet| fleet.restatement(host, State::Active).map(Some))?;
        self.await_effect(host, State::Active, |_| None)
    }

    /// Shuts the host's machine out, and makes the directory of a new one with an empty log. It takes
    /// its options from `config`, or else from what is known of the old one's.
    ///
    /// The old machine may only be cut off, and could go on with the members that lack the decree. So
    /// all must have it, unless the operator knows that the machine is off for good.
    pub fn replace(
        &mut self,
        host: HostId,
        address: Option<Address>,
        is_off: bool,
        config: Option<&Path>,
    ) -> Result<NewDirectory> {
        let address =
            address.or(self.cluster.hosts.get(host as usize).map(|it| it.address.clone()));
        let address = &address.with_context(|| format!("there is no host {host}"))?;
        let await_members = |fleet: &mut Self| {
            fleet.wait(|fleet| {
                let mut silent = fleet.silent_besides(host);
                let seats = Vec::from_iter(fleet.seats(host, true));
                silent.retain(|it| seats.iter().any(|group| group.members.contains(it)));
                (!is_off && !silent.is_empty()).then(|| {
                    format!(
                        "hosts {} do not answer, and could go on with the old machine of host {host}; \
                         if you know that it is off for good, say --old-machine-is-off",
                        list(&silent)
                    )
                })
            })
        };
        self.check_replacement(host, address, is_off)?;
        if is_off {
            self.ensure_nobody_reaches(&[host])?;
        }
        await_members(self)?;
        self.check_replacement(host, address, is_off)?;
        let (options, config) = self.inherit(host, address, config)?;
        let serial = self.revoke(&[(host, address.clone())])?;
        await_members(self)?;
        let _lock = self.lock_for_equipping(host, serial)?;
        let aside = self.put_aside(host)?;
        self.equip(host, serial, &options)?;
        Ok(NewDirectory { host, config, aside })
    }

    fn check_replacement(&self, host: HostId, address: &Address, is_off: bool) -> Result<()> {
        self.ensure_present(host)?;
        ensure!(!self.is_running(host), "host {host} answers; stop its daemon first");
        ensure!(
            self.has_guardians(host) || is_off,
            "the log of host {host} has no other replica to be rebuilt from. If you have that log or a \
             backup of it, and the old machine is off for good, say --old-machine-is-off"
        );
        ensure!(
            !self.has_surely_never_started(host),
            "host {host} has never run; `amalgam fleet add` it again, or remove it"
        );
        ensure!(!self.has_left_no_trace(host), without_a_trace(host));
        if !is_off {
            self.ensure_old_machine_needs_proofs(host)?;
        }
        self.ensure_free(address, Some(host))?;
        self.ensure_own_domain(host, address, &self.cluster.hosts)
    }

    /// Whether the machine that the host had when [this number](Self::next_number) was drawn has been shut out.
    pub(super) fn is_replaced(&self, host: HostId, since: u64) -> bool {
        let is_it = |it: &Revocation| it.host == host && it.address.is_some() && it.serial > since;
        self.cluster
            .decrees()
            .any(|it| matches!(it, Decree::Revoke(it) if it.hosts.iter().any(is_it)))
    }

    /// Whether its log has other replicas.
    pub fn has_guardians(&self, host: HostId) -> bool {
        self.cluster.hosts.get(host as usize).is_some_and(|it| !it.guardians.is_empty())
    }

    /// Voids the certificates of these hosts, and returns the serial number for their next.
    pub(super) fn revoke(&mut self, hosts: &[(HostId, Address)]) -> Result<u64> {
        let serial = self.next_number();
        let revocation = |&(host, ref address): &(HostId, Address)| Revocation {
            host,
            serial,
            address: Some(address.to_string()),
        };
        self.decree(Revoke { hosts: hosts.iter().map(revocation).collect() })?;
        for &(host, _) in hosts {
            let is_ours = self.cluster.hosts[host as usize].serial_min == serial;
            ensure!(is_ours, "another operator has replaced host {host} at the same time");
        }
        self.seal()?;
        Ok(serial)
    }

    /// The host's directory, if it is here, may hold the last copy of something.
    fn put_aside(&self, host: HostId) -> Result<Option<PathBuf>> {
        let old = self.layout.host(host);
        let aside = old
            .exists()
            .then(|| old.with_extension(format!("replaced-{}", self.cluster.changes())));
        aside.iter().try_for_each(|aside| fs::rename(&old, aside))?;
        Ok(aside)
    }

    /// It was added, its group has never changed, and all its guardians answer and have no entry. So
    /// it has never run, unless all of them have lost their disks.
    pub(super) fn has_left_no_trace(&self, host: HostId) -> bool {
        let guardians = self.cluster.placement().guardians(host).to_vec();
        !self.cluster.is_founder(host)
            && self.epoch(host) == 0
            && !guardians.is_empty()
            && guardians.iter().all(|&it| self.reply(it).is_some())
            && self.replicas().all(|(at, it)| it.group != host || at != host && it.index == 0)
    }

    /// The same, and none of them has lost its disk.
    pub(super) fn has_surely_never_started(&self, host: HostId) -> bool {
        self.has_left_no_trace(host)
            && self.replicas().all(|(_, it)| it.group != host || it.is_untouched())
    }

    /// The decree that puts a host into this state.
    pub(super) fn restatement(&self, host: HostId, state: State) -> Result<Decree> {
        self.ensure_present(host)?;
        let is_unsettled =
            (state == State::Removed && self.may_have_outside_state(host)).then_some(true);
        Ok(Restate { host, state: state.into(), clock: self.next_number(), is_unsettled }.into())
    }

    /// Of two commands that make the same host's directory here, the one whose certificate is void must not come last.
    fn lock_for_equipping(&self, host: HostId, serial: u64) -> Result<Lock> {
        let lock = self.lock_directory()?;
        let saved = Cluster::load(&self.layout.cluster_file())?;
        ensure!(
            saved.objection(host, serial).is_none(),
            "another operator has replaced or removed host {host} at the same time"
        );
        Ok(lock)
    }

    fn equip(&self, host: HostId, serial: u64, options: &Options) -> Result<()> {
        let pass = self.issue(host, serial, VALID_DAYS_DEFAULT)?;
        setup::equip(&self.layout, host, pass, options)
            .with_context(|| format!("cannot make {}", self.layout.host(host).display()))?;
        self.cluster.save(&self.layout.host(host).join("cluster.toml"))
    }

    pub(super) fn ensure_free(&self, address: &Address, except: Option<HostId>) -> Result<()> {
        let is_there = |&host: &HostId| self.cluster.hosts[host as usize].address == *address;
        match self.cluster.present().filter(|&host| Some(host) != except).find(is_there) {
            Some(host) => bail!("{address} is the address of host {host}"),
            None => Ok(()),
        }
    }

    fn first_guardians(&self, domain: &str) -> Result<Vec<HostId>> {
        let (wanted, mut guardians) = (self.replicas_wanted() - 1, Vec::new());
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

    pub(super) fn seats(&self, host: HostId, own_too: bool) -> impl Iterator<Item = GroupView> {
        let groups = self.groups().into_iter();
        groups.filter(move |it| it.members.contains(&host) && (own_too || it.ward != host))
    }

    pub(super) fn duties(&self, host: HostId, own_too: bool) -> Option<String> {
        let mut wards: Vec<_> = self.seats(host, own_too).map(|group| group.ward).collect();
        // A handover that a leader had proposed before the drain still stands.
        let leaders =
            self.replicas().filter(|(_, it)| it.leads && it.epoch == self.epoch(it.group));
        let handovers = leaders.filter_map(|(_, it)| it.state.as_ref()?.handover.as_ref());
        let coming = handovers.filter(|it| it.group != host && it.members.contains(&host));
        wards.extend(Vec::from_iter(coming.map(|it| it.group).filter(|it| !wards.contains(it))));
        (!wards.is_empty())
            .then(|| format!("host {host} has a seat in the groups of {}", list(&wards)))
    }

    pub(super) fn ensure_successors(&self, host: HostId, own_too: bool) -> Result<()> {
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
