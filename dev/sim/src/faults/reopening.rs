//! Half of a group goes missing while owners work, and the operator reopens whatever that has stalled.
//! Nothing is excused: every commit must still be there when the missing hosts return with their disks.

use amalgam_core::{
    State, Time,
    replica::reopening::{Next, Reopening, States, survivors_needed},
};
use amalgam_wire::{HostId, fleet::Reopen};

use super::Kind;
use crate::{
    actors::Role,
    dice::ms,
    world::{MachineId, World, trace},
};

/// How often the operator looks at the groups, before the missing hosts return at the latest.
const LOOKS: u32 = 60;

impl World {
    pub fn lose_half_of_a_group(&mut self) {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let (mut missing, mut survivors) = (self.members(ward), Vec::new());
        // With one survivor too few, or one that has lost its disk, the operator must refuse.
        let needed = survivors_needed(missing.len());
        for _ in 0..self.dice.pick(&[needed, needed, needed, needed, needed - 1]).max(1) {
            survivors.push(missing.swap_remove(self.dice.below(missing.len() as u32) as usize));
        }
        self.work_until = Time(u64::MAX);
        self.mix.workload.rest = self.dice.span(ms(10), ms(100));
        for host in [ward, ward, self.dice.below(self.mix.hosts())] {
            self.add_process(self.current[host as usize], Role::Owner);
        }
        // The first guardian that survives misses the last commits, so it matters whose log counts.
        let laggard = self.members(ward).into_iter().skip(1).find(|it| survivors.contains(it));
        let lag = self.dice.span(ms(20), ms(300));
        self.strike_with(Kind::Isolate, self.current[laggard.unwrap_or(ward) as usize], lag);
        self.run_until(self.now() + lag);

        let absence = self.dice.span(ms(100), ms(3000));
        let back_at = self.now() + absence;
        for &host in &missing {
            // Now and then it is only the operator who cannot reach it.
            let kinds = [Kind::PowerLoss, Kind::PowerLoss, Kind::PauseMachine, Kind::Isolate];
            if self.dice.chance(900) {
                let kind = self.dice.pick(&kinds);
                self.strike_with(kind, self.current[host as usize], absence);
            }
        }
        let is_wiped = self.dice.chance(100);
        if is_wiped {
            let id = self.any_of(&survivors);
            self.wipe(id);
        } else if self.dice.chance(500) {
            for &host in &survivors {
                self.strike_with(Kind::PowerLoss, self.current[host as usize], ms(50));
            }
        }
        self.operate(&missing, &survivors, back_at);
        self.run_until(back_at);
        (self.work_until, self.nemesis.struck_at) = (self.now(), self.now());
    }

    /// The operator may go on after the missing hosts are back, without noticing.
    pub(super) fn operate(&mut self, missing: &[HostId], survivors: &[HostId], back_at: Time) {
        for _ in 0..self.dice.pick(&[LOOKS, LOOKS, LOOKS, 4]) {
            // What the operator knows is a moment old when the orders arrive.
            let steps =
                Vec::from_iter(self.hosts().filter_map(|ward| self.next_step(ward, missing)));
            // What the operator knew before a claim is worth nothing.
            let steps = Vec::from_iter(steps.into_iter().filter_map(|(reopening, step)| {
                let is_claimed = match &step {
                    Next::Order(_, order) => self.claim(reopening.claim(order.term), missing),
                    _ => true,
                };
                is_claimed.then_some(step)
            }));
            let delay = self.dice.span(ms(1), ms(60));
            self.run_until(self.now() + delay);
            steps.into_iter().for_each(|step| self.take(step));
            if self.now() < back_at && self.dice.chance(30) {
                let id = self.any_of(survivors);
                self.strike_with(Kind::PowerLoss, id, ms(20));
            }
        }
    }

    fn next_step(&self, ward: HostId, missing: &[HostId]) -> Option<(Reopening, Next)> {
        let answering = || self.hosts().filter(|host| !missing.contains(host));
        let state = |host| self.machine_of(host).daemon.as_ref()?.host.replicas().state(ward);
        let states: States = answering().filter_map(|host| Some((host, state(host)?))).collect();
        let reopening = Reopening::begin(&states, true).ok()?;
        // The real operator's decrees see to it that no two reopenings have different survivors.
        let is_all = |host: &HostId| missing.contains(host) || reopening.survivors().contains(host);
        if !states[&reopening.survivors()[0]].roster.members.iter().all(is_all) {
            return None;
        }
        let sites = self.mix.config.placement.sites();
        let members = reopening.members(|stayers| {
            answering().find(|&host| {
                let site = &sites[host as usize];
                let is_free = stayers.iter().all(|&it| sites[it as usize].domain != site.domain);
                is_free && site.state == State::Active && !site.edge
            })
        })?;
        let step = reopening.next(&states, &members).ok()?;
        Some((reopening, step))
    }

    /// Puts it in the maps of all that answer. True if it was there already.
    fn claim(&mut self, claim: Reopen, missing: &[HostId]) -> bool {
        let map = self.mix.config.placement.clone();
        if map.reopenings().contains(&claim) {
            return true;
        }
        self.publish_map(map.clone().with_reopenings([map.reopenings(), &[claim]].concat()));
        for host in Vec::from_iter(self.hosts().filter(|host| !missing.contains(host))) {
            self.deliver_map(self.current[host as usize]);
        }
        false
    }

    fn take(&mut self, step: Next) {
        match step {
            Next::Await(_) => {}
            Next::Order(hosts, order) => {
                for id in Vec::from_iter(hosts.iter().map(|&host| self.current[host as usize])) {
                    if self.dice.chance(900) {
                        self.health.note_move(order.group, self.now());
                        trace!(self, id, "is ordered {order:?}");
                        self.command(id, |host, now| host.handle_reopening(now, order.clone()));
                    }
                }
            }
            Next::Publish(roster) => self.publish_roster(roster),
        }
    }

    fn any_of(&mut self, hosts: &[HostId]) -> MachineId {
        self.current[self.dice.pick(hosts) as usize]
    }
}
