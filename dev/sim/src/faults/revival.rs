//! Tries to revive an epoch. Half of a group is cut off, and the rest is reopened without it. Then a
//! survivor's whole directory is restored, and it finds itself on the side of those that never heard.
//! Or it finds the whole fleet but the other survivors, who alone know how far the operator has come.

use std::collections::BTreeSet;

use amalgam_core::{Time, replica::reopening::survivors_needed};
use amalgam_wire::HostId;

use crate::{
    actors::Role,
    dice::{Permille, ms},
    world::{Cut, Manner, World},
};

const LONE_SURVIVORS: Permille = 300;

impl World {
    pub fn stage_revival(&mut self) {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let (mut missing, mut survivors) = (self.members(ward), Vec::new());
        for _ in 0..survivors_needed(missing.len()) {
            survivors.push(missing.swap_remove(self.dice.below(missing.len() as u32) as usize));
        }
        let restored = self.current[survivors[0] as usize];
        let (mut disk, map) =
            (self.machines[restored].disk.clone(), self.machines[restored].map.clone());
        disk.power_loss(self.dice.any());

        self.work_until = Time(u64::MAX);
        self.mix.workload.rest = self.dice.span(ms(30), ms(200));
        for host in [ward, self.dice.below(self.mix.hosts())] {
            self.add_process(self.current[host as usize], Role::Owner);
        }
        let until = self.now() + ms(8000);
        self.set_apart(&missing, until);
        self.operate(&missing, &survivors, self.now());
        self.run_until(self.now() + ms(500));

        self.swap_disk(restored, disk, self.now() + ms(200));
        self.machines[restored].map = map;
        let now = self.now();
        self.network.cuts.iter_mut().for_each(|cut| cut.until = cut.until.min(now));
        let until = until.min(self.now() + self.dice.span(ms(500), ms(3000)));
        if self.dice.chance(LONE_SURVIVORS) {
            self.set_apart(&survivors[1..], until);
        } else {
            self.set_apart(&[&missing[..], &survivors[..1]].concat(), until);
        }
        self.count("sim_revivals_tried", 1);
        self.run_until(until);
        (0..self.machines.len()).for_each(|id| self.send_map(id));
        (self.work_until, self.nemesis.struck_at) = (self.now(), self.now());
    }

    /// They hear only each other, and get no new map.
    fn set_apart(&mut self, hosts: &[HostId], until: Time) {
        let near = BTreeSet::from_iter(hosts.iter().copied());
        let far = BTreeSet::from_iter(self.hosts().filter(|host| !near.contains(host)));
        for (senders, receivers) in [(near.clone(), far.clone()), (far, near.clone())] {
            let manner = Manner::Swallow;
            self.network.cuts.push(Cut { senders, receivers, until, flap: None, manner });
        }
        self.nemesis.unmapped = (near, until);
    }
}
