//! The store that fails over: the operator who moves it and changes its standbys, and where it runs.

use amalgam_core::{Host, Service};
use amalgam_wire::HostId;

use super::Action;
use crate::{
    actors::ROAMING,
    dice::Dice,
    mix::Workload,
    world::{Event, World, trace},
};

/// The store, with one or two standbys among so many hosts.
pub fn draw_service(dice: &mut Dice, first: HostId, hosts: u32) -> Service {
    let mut candidates = vec![first];
    for host in [(first + 1 + dice.below(hosts.max(2) - 1)) % hosts, dice.below(hosts)] {
        candidates.extend(Some(host).filter(|it| !candidates.contains(it)));
    }
    Service {
        name: ROAMING.into(),
        server: ROAMING.into(),
        first,
        candidates,
        hosts: (0..hosts).collect(),
        ..Service::default()
    }
}

impl World {
    /// Names the store, moves it or changes its standbys, unless all is meant to be well.
    pub(super) fn operate_service(&mut self) {
        let gap = self.mix.weather.move_gap * self.dice.between(1, 2000) / 1000;
        self.agenda.after(gap, Event::Fault(Action::OperateService));
        // Gossip would bring a machine that was set back the decrees that it has forgotten.
        for id in self.current.clone() {
            if self.machines[id].was_set_back {
                self.send_map(id);
            }
        }
        if self.truth.healthy_since.is_some() || self.work_until <= self.now() {
            return;
        }
        let map = self.mix.config.placement.clone();
        let Workload { roaming_hosts: hosts, roaming_from, .. } = self.mix.workload;
        let Some(service) = map.services().first().cloned() else {
            let service = draw_service(&mut self.dice, roaming_from.unwrap_or(0), hosts);
            trace!(self, 0, "FAULT names {service:?}");
            return self.publish_map(map.with_services(vec![service]));
        };
        if self.dice.chance(200) {
            let head = self.dice.below(hosts);
            let mut candidates = draw_service(&mut self.dice, head, hosts).candidates;
            candidates.retain(|&it| !self.is_removed(it));
            trace!(self, 0, "FAULT makes {candidates:?} the candidates");
            self.publish_map(map.with_services(vec![Service { candidates, ..service }]));
        } else {
            let id = self.current[self.dice.pick(&service.candidates) as usize];
            let result = self.command(id, |host, now| host.take_service(now, ROAMING));
            if result == Some(Ok(())) {
                self.health.note_order_to_take(self.machines[id].host, self.now());
            }
            trace!(self, id, "FAULT takes the service: {result:?}");
        }
    }

    /// The host on which the store takes calls. A former one may not know better yet, and has a lower number.
    pub fn roaming_host(&self) -> Option<HostId> {
        let number = |host: HostId| {
            let daemon = &self.machine_of(host).daemon.as_ref()?.host;
            let state = daemon.service_states().pop().filter(|it| it.serves && is_ready(daemon))?;
            Some((state.number, host))
        };
        (0..self.mix.workload.roaming_hosts).filter_map(number).max().map(|(_, host)| host)
    }

    /// Whether a claim may need this host's group, now or once the store is named, so that it must not be removed.
    pub(super) fn is_candidate(&self, host: HostId) -> bool {
        let is_wanted =
            self.mix.config.placement.services().iter().all(|it| it.candidates.contains(&host));
        // A host that the list has dropped may still run the store. The real command moves it away first.
        let is_needed = is_wanted || self.roaming_host() == Some(host);
        host < self.mix.workload.roaming_hosts && (is_needed || self.service_unrest().is_some())
    }

    /// At rest one host runs the store, with the standbys that the operator wants, and all others stand by.
    pub fn service_unrest(&self) -> Option<String> {
        let service = self.mix.config.placement.services().first()?;
        let state = |host| self.machine_of(host).daemon.as_ref()?.host.service_states().pop();
        let states = Vec::from_iter(
            service.hosts.iter().filter(|&&it| !self.is_removed(it)).map(|&it| (it, state(it))),
        );
        let is_at_rest = self.roaming_host().is_some_and(|owner| {
            let standbys =
                |hosts: &[HostId]| Vec::from_iter(hosts.iter().copied().filter(|&it| it != owner));
            states.iter().all(|(host, state)| match state {
                Some(it) if *host == owner => {
                    standbys(&it.candidates) == standbys(&service.candidates)
                }
                _ => state.as_ref().is_some_and(|it| it.standing.starts_with("standing by")),
            })
        });
        (!is_at_rest).then(|| format!("the roaming store has not settled: {states:?}"))
    }
}

fn is_ready(daemon: &Host) -> bool {
    daemon.status().servers.iter().any(|it| it == ROAMING)
}
