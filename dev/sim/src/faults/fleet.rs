//! The operator, who changes the fleet at the worst moments, and the judge of the rosters that result.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_core::{Input, Placement, Site, State, Time};
use amalgam_wire::{HostId, replica::Roster};

use super::{Action, Kind};
use crate::{
    actors::Role,
    dice::ms,
    progress::gate_quorum,
    truth::require,
    world::{Event, Machine, MachineId, Soundness, World, trace},
};

/// A map reaches every machine within this time.
pub(super) const SPREAD_MS: u32 = 600;

#[derive(Default)]
pub struct Fleet {
    /// Earlier versions of the map, which a spoilt disk may bring back.
    old_maps: Vec<Placement>,
    /// Every roster that a host has announced, by group and epoch.
    rosters: BTreeMap<(HostId, u64), Roster>,
    /// A host is being added, and is not yet known everywhere.
    is_growing: bool,
    added: Vec<HostId>,
    /// For each apprentice's ticket, the hosts whose disks were spoilt since it last said that it was ready.
    spoilt_since: BTreeMap<u64, BTreeSet<HostId>>,
    /// Groups and their newcomers that were seated without their copy, until those have caught up.
    lost_newcomers: BTreeSet<(HostId, HostId)>,
    /// The groups that were left with too few disks, and in which epoch, until somebody leads in it.
    crippled: BTreeMap<HostId, u64>,
}

impl Fleet {
    pub fn has_crippled(&self) -> bool {
        !self.crippled.is_empty()
    }

    pub fn is_crippled(&self, group: HostId) -> bool {
        self.crippled.contains_key(&group)
    }
}

impl World {
    pub fn is_removed(&self, host: HostId) -> bool {
        self.mix.config.placement.state(host) == Some(State::Removed)
    }

    /// The hosts that are not removed.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        (0..self.mix.hosts()).filter(|&host| !self.is_removed(host))
    }

    /// The members of a group in its latest epoch.
    pub fn members(&self, ward: HostId) -> Vec<HostId> {
        match self.latest_roster(ward) {
            Some(roster) => roster.members.clone(),
            None => [&[ward], self.mix.config.placement.guardians(ward)].concat(),
        }
    }

    pub(super) fn change_fleet(&mut self, kind: Kind, id: MachineId, until: Time) {
        let host = self.machines[id].host;
        match kind {
            _ if self.is_removed(host) => {}
            Kind::Drain => {
                self.set_state(host, State::Draining);
                if self.dice.chance(700) {
                    self.agenda.at(until, Event::Fault(Action::Resume(host)));
                }
            }
            Kind::MoveGuardian => self.move_guardian(id),
            Kind::AddHost => self.add_host(),
            _ => self.remove_host(host, until),
        }
    }

    pub(super) fn set_state(&mut self, host: HostId, state: State) {
        if !self.is_removed(host) {
            let mut sites = self.mix.config.placement.sites().to_vec();
            sites[host as usize].state = state;
            self.publish(sites);
        }
    }

    pub(super) fn deliver_map(&mut self, id: MachineId) {
        let (hosts, until) = &self.nemesis.unmapped;
        if self.now() < *until && hosts.contains(&self.machines[id].host) {
            return;
        }
        let host = self.machines[id].host;
        if self.mix.config.placement.state(host) != Some(State::Active) {
            self.health.note_closed(host, self.now());
        }
        if self.machines[id].map.services() != self.mix.config.placement.services()
            && host < self.mix.workload.roaming_hosts
        {
            self.health.note_new_standbys(self.now());
        }
        self.machines[id].map = self.mix.config.placement.clone();
        self.tell_daemon(id, Input::Map(self.mix.config.placement.clone()));
    }

    /// Only as far as it still knows every host, or the workload would be refused.
    pub(super) fn age_map(&mut self, id: MachineId) {
        let hosts = self.machines[id].map.hosts();
        if let Some(old) = self.nemesis.fleet.old_maps.iter().find(|old| old.hosts() == hosts) {
            self.machines[id].map = old.clone();
            self.send_map(id);
        }
    }

    /// Everybody knows the added host by now, so it gets its share of the work.
    pub(super) fn employ(&mut self, host: HostId) {
        self.nemesis.fleet.is_growing = false;
        self.mix.workload.hosts_called += u32::from(self.mix.workload.hosts_called == host);
        self.add_process(self.current[host as usize], Role::Owner);
    }

    /// A group has one roster in each epoch, and its newcomer is a fit one.
    pub fn judge_roster(&mut self, roster: &Roster) {
        let (group, epoch) = (roster.group, roster.epoch);
        if let Some(known) = self.nemesis.fleet.rosters.get(&(group, epoch)) {
            return require!(
                self.truth,
                known == roster,
                Rosters,
                "{known:?}, but also {roster:?}"
            );
        }
        let (sites, before) = (self.mix.config.placement.sites(), self.members(group));
        if let Some(&newcomer) = roster.members.iter().find(|host| !before.contains(host)) {
            let site = &sites[newcomer as usize];
            let mates =
                roster.members.iter().filter(|&&it| sites[it as usize].domain == site.domain);
            let is_fit = !site.edge && mates.count() == 1;
            require!(self.truth, is_fit, Rosters, "host {newcomer} has no place in {roster:?}");
            let mut earlier = self.nemesis.fleet.rosters.range((group, 0)..(group, epoch));
            let rejoins = earlier.any(|(_, it)| it.members.contains(&newcomer));
            self.count("sim_guardians_rejoined", rejoins.into());
            let fleet = &mut self.nemesis.fleet;
            let spoilt = fleet.spoilt_since.remove(&roster.ticket).unwrap_or_default();
            if spoilt.contains(&newcomer) {
                fleet.lost_newcomers.insert((group, newcomer));
                self.count_losses(roster, &spoilt);
            }
        }
        self.nemesis.fleet.rosters.insert((group, epoch), roster.clone());
        // Who is in reach of a majority has changed.
        self.health.note_move(group, self.now());
        self.nemesis.struck_at = self.now();
    }

    /// What an old copy of a host has pulled is lost already: its successor will get the seat.
    pub fn note_ready(&mut self, id: MachineId, ticket: u64) {
        let host = self.machines[id].host;
        let lost = (self.current[host as usize] != id).then_some(host);
        self.nemesis.fleet.spoilt_since.insert(ticket, BTreeSet::from_iter(lost));
    }

    pub fn note_spoilt(&mut self, host: HostId) {
        self.nemesis.fleet.spoilt_since.values_mut().for_each(|hosts| _ = hosts.insert(host));
        for (group, newcomer) in self.nemesis.fleet.lost_newcomers.clone() {
            let roster = self.latest_roster(group).expect("it has had a newcomer").clone();
            self.count_losses(&roster, &BTreeSet::from([newcomer, host]));
        }
    }

    pub fn note_rebuilt_newcomer(&mut self, id: MachineId) {
        let host = self.machines[id].host;
        let is_lost = self.nemesis.fleet.lost_newcomers.iter().any(|it| it.1 == host);
        if is_lost && self.current[host as usize] == id && self.is_up_to_date(id) {
            self.nemesis.fleet.lost_newcomers.retain(|it| it.1 != host);
        }
    }

    /// A majority has passed the gate, so the other disk had been rebuilt in time after all.
    pub fn note_led(&mut self, group: HostId, epoch: u64) {
        self.nemesis.fleet.crippled.retain(|&it, since| it != group || epoch < *since);
    }

    /// A newcomer that lost its copy looks well until it hears of its seat, so another disk may be
    /// spoilt before it is rebuilt. Those are two at once, and the gate needs enough that are left.
    fn count_losses(&mut self, roster: &Roster, spoilt: &BTreeSet<HostId>) {
        let (lost, others): (Vec<HostId>, Vec<_>) =
            roster.members.iter().partition(|host| spoilt.contains(host));
        let left = others.iter().filter(|&&host| !self.is_removed(host)).count();
        if lost.len() > 1 && left < gate_quorum(roster.members.len()) {
            self.count("sim_moves_with_two_lost_disks", 1);
            self.nemesis.fleet.crippled.insert(roster.group, roster.epoch);
        }
    }

    /// What an operator checks before another disk may fail: the host knows every roster, and has
    /// caught up in each group that names it.
    pub fn is_up_to_date(&self, id: MachineId) -> bool {
        let (host, daemon) = (self.machines[id].host, self.machines[id].daemon.as_ref());
        let Some(replicas) = daemon.map(|it| it.host.replicas()).filter(|it| it.is_caught_up())
        else {
            return false;
        };
        (0..self.mix.hosts()).filter(|_| self.mix.weather.changes_fleet).all(|ward| {
            replicas.epoch(ward) >= self.latest_roster(ward).map_or(0, |it| it.epoch)
                && (replicas.ledger(ward).is_some() || !self.members(ward).contains(&host))
        })
    }

    /// What is left to do about the operator's wishes.
    pub fn fleet_unrest(&self) -> Option<String> {
        let sites = self.mix.config.placement.sites();
        let group_unrest = |ward| {
            let members = self.members(ward);
            let has_successor = |leaver: HostId| {
                let stayers = || members.iter().filter(|&&host| host != leaver);
                (0..).zip(sites).any(|(host, site)| {
                    let is_free = stayers().all(|&it| sites[it as usize].domain != site.domain);
                    site.state == State::Active && !site.edge && is_free && !members.contains(&host)
                })
            };
            let must_leave = |host: HostId| match sites[host as usize].state {
                State::Active => false,
                State::Draining => host != ward,
                State::Removed => true,
            };
            let stuck = members.iter().find(|&&host| must_leave(host) && has_successor(host))?;
            Some(format!("host {stuck} is still in the group of host {ward}"))
        };
        let host_unrest = |host| {
            let reports = self.machine_of(host).daemon.as_ref()?.host.replicas().reports();
            let mut seated = reports.iter().filter(|report| !report.is_apprentice);
            if let Some(old) = seated.find(|it| !self.members(it.roster.group).contains(&host)) {
                return Some(format!("host {host} keeps its replica of {:?}", old.roster));
            }
            let is_moving = reports.iter().any(|report| report.moving.is_some());
            (is_moving || !self.is_up_to_date(self.current[host as usize]))
                .then(|| format!("host {host} is moving a guardian, or behind on rosters"))
        };
        if !self.mix.weather.changes_fleet {
            return None;
        }
        (0..self.mix.hosts()).find_map(group_unrest).or_else(|| self.hosts().find_map(host_unrest))
    }

    /// All but one replica of a group are lost. At rest that one has everything, so nothing may be.
    pub fn lose_a_majority(&mut self) {
        let ward = self.dice.below(self.mix.hosts());
        let mut lost = self.members(ward);
        lost.swap_remove(self.dice.below(lost.len() as u32) as usize);
        // A group that has grown may contain all of a smaller one, which needs a survivor too.
        for members in self.hosts().map(|other| self.members(other)) {
            if members.iter().all(|host| lost.contains(host)) {
                lost.retain(|&host| host != members[0]);
            }
        }
        for &host in &lost {
            self.wipe(self.current[host as usize]);
        }
        let mut stalled: Vec<_> = self.hosts().collect();
        stalled.retain(|&ward| {
            let members = self.members(ward);
            members.iter().filter(|host| !lost.contains(host)).count() < gate_quorum(members.len())
        });
        for _ in 0..10 {
            self.run_until(self.now() + ms(200));
            stalled.retain(|&ward| {
                let members = self.members(ward);
                let survivor = members.iter().find(|host| !lost.contains(host));
                let id = self.current[*survivor.expect("one was spared") as usize];
                self.command(id, |host, now| host.refound(now, ward, members).is_ok()) != Some(true)
            });
        }
    }

    pub fn was_added(&self, host: HostId) -> bool {
        self.nemesis.fleet.added.contains(&host)
    }

    pub(super) fn is_founding(&self, host: HostId) -> bool {
        self.was_added(host) && !self.has_opened(host)
    }

    fn has_opened(&self, host: HostId) -> bool {
        self.machines.iter().any(|it| it.host == host && it.opened_in > 0)
    }

    fn latest_roster(&self, ward: HostId) -> Option<&Roster> {
        self.nemesis.fleet.rosters.range((ward, 0)..=(ward, u64::MAX)).next_back().map(|(_, it)| it)
    }

    /// The survivors of a group have agreed on it.
    pub(super) fn publish_roster(&mut self, roster: Roster) {
        self.judge_roster(&roster);
        let map = self.mix.config.placement.clone();
        if !map.rosters().contains(&roster) {
            self.count("sim_groups_reopened", 1);
            self.publish_map(map.clone().with_rosters([map.rosters(), &[roster]].concat()));
        }
    }

    /// Its group was reopened without it, and it still runs on what it held before.
    pub fn was_left_out(&self, id: MachineId) -> bool {
        let Machine { host, daemon, .. } = &self.machines[id];
        let own = daemon.as_ref().and_then(|it| it.host.replicas().state(*host));
        own.zip(self.latest_roster(*host)).is_some_and(|(own, latest)| {
            let is_left_out = !latest.survivors.is_empty() && !latest.survivors.contains(host);
            is_left_out && own.roster.epoch < latest.founded
        })
    }

    fn publish(&mut self, sites: Vec<Site>) {
        let map = &self.mix.config.placement;
        let (rosters, reopenings) = (map.rosters().to_vec(), map.reopenings().to_vec());
        let new = Placement::of(sites).with_services(map.services().to_vec());
        let new = new.with_machines_are_never_rolled_back(self.has_word());
        self.publish_map(new.with_rosters(rosters).with_reopenings(reopenings));
    }

    pub(super) fn publish_map(&mut self, map: Placement) {
        let old = std::mem::replace(&mut self.mix.config.placement, map);
        self.nemesis.fleet.old_maps.push(old);
        (0..self.machines.len()).for_each(|id| self.send_map(id));
    }

    pub(super) fn send_map(&mut self, id: MachineId) {
        let delay = ms(self.dice.spread(1, SPREAD_MS - 1));
        self.agenda.after(delay, Event::Fault(Action::DeliverMap(id)));
    }

    fn move_guardian(&mut self, id: MachineId) {
        let ward = self.machines[id].host;
        let from = self.dice.pick(&self.members(ward));
        // The ward cannot leave, so drawing it stands for a group that grows.
        let moved = self.command(id, |host, now| match from == ward {
            true => host.add_guardian(now, ward, None),
            false => host.move_guardian(now, ward, from, None),
        });
        trace!(self, id, "FAULT moves h{from}: {moved:?}");
    }

    fn add_host(&mut self) {
        let (host, map) = (self.mix.hosts(), &self.mix.config.placement);
        let fit = self.hosts().filter(|&host| map.state(host) == Some(State::Active));
        let guardians: Vec<_> = fit.take(map.guardians(0).len()).collect();
        let is_bearable = host < 10 && self.hosts().count() == host as usize;
        if self.nemesis.fleet.is_growing || !is_bearable || guardians.len() < map.guardians(0).len()
        {
            return;
        }
        let site =
            Site { guardians: guardians.clone(), domain: host, edge: false, state: State::Active };
        self.publish([map.sites(), &[site]].concat());
        // Until it has heard the founder, each cannot tell its new replica from a lost one.
        for guardian in guardians {
            let soundness = &mut self.machines[self.current[guardian as usize]].soundness;
            if *soundness == Soundness::Sound {
                *soundness = Soundness::Rebuilding;
            }
        }
        self.found_host(host, true);
        self.nemesis.fleet.added.push(host);
        self.nemesis.fleet.is_growing = true;
        self.agenda.after(ms(SPREAD_MS), Event::Fault(Action::Employ(host)));
    }

    /// It is like a death for good, which only a sound group of four or more bears, and only one.
    fn remove_host(&mut self, host: HostId, until: Time) {
        let is_sound =
            |host| self.machine_of(host).soundness == Soundness::Sound && self.has_opened(host);
        if self.members(host).len() < 4
            || self.is_candidate(host)
            || !(0..self.mix.hosts()).all(|host| is_sound(host) && !self.is_removed(host))
            || !self.are_partners_sound(host)
        {
            return;
        }
        self.set_state(host, State::Removed);
        self.count("sim_hosts_removed", 1);
        // Nobody waits for its doubts any more, so it must not live to hear "forgotten".
        let lingers = self.truth.retention > ms(60_000)
            && !self.mix.weather.kinds.contains(&Kind::LeapClock)
            && !self.mix.weather.wild_clocks;
        for id in 0..self.machines.len() {
            match (self.machines[id].host == host, lingers) {
                (true, true) => self.agenda.at(until, Event::Fault(Action::Scrap(id))),
                (true, false) => self.act(Action::Scrap(id)),
                (false, _) => {}
            }
        }
    }
}
