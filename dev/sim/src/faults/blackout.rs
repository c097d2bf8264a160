//! The worst power loss from which groups of six must recover with no operator.

use std::time::Duration;

use amalgam_core::{Time, log::MemoryStorage};

use crate::{
    actors::Role,
    dice::ms,
    truth::require,
    world::{Cut, Manner, World},
};

impl World {
    /// Two guardians miss their ward's last commits, and then all hosts lose power. Of the four that have those
    /// commits, one stays down and two get old or empty disks. All but the first must open `within` this time.
    pub fn stage_blackout(&mut self, within: Duration) {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let mut members = self.members(ward);
        let mut draw = |first: u32| {
            members.swap_remove(self.dice.between(first, members.len() as u32 - 1) as usize)
        };
        let laggards = [draw(1), draw(1)];
        let [old, other, down] = [draw(0), draw(0), draw(0)].map(|it| self.current[it as usize]);
        let mut disks = [old, other].map(|id| self.machines[id].disk.clone());
        disks.iter_mut().for_each(|disk| disk.power_loss(self.dice.any()));
        if self.dice.chance(300) {
            disks[1] = MemoryStorage::new();
        }

        let until = self.now() + self.dice.span(ms(50), ms(400));
        let (senders, receivers) = (self.hosts().collect(), laggards.into());
        let manner = Manner::Swallow;
        self.network.cuts.push(Cut { senders, receivers, until, flap: None, manner });
        (self.work_until, self.nemesis.struck_at) = (until, self.now());
        (0..2).for_each(|_| self.add_process(self.current[ward as usize], Role::Owner));
        self.run_until(Time(until.0 - 1));

        let stagger = self.dice.span(ms(2), ms(1000));
        let due = until + stagger + within;
        for id in self.current.clone() {
            let back_at = until + self.dice.span(ms(1), stagger);
            self.cut_power(id, if id == down { due + ms(1) } else { back_at });
        }
        for (id, disk) in [old, other].into_iter().zip(disks) {
            self.swap_disk(id, disk, self.machines[id].down_until);
        }
        self.count("sim_restores_in_blackouts", 1);
        self.run_until(due);
        for machine in self.current.iter().filter(|&&id| id != down).map(|&id| &self.machines[id]) {
            let status = machine.daemon.as_ref().map(|it| it.host.status()).unwrap_or_default();
            require!(
                self.truth,
                status.open,
                DecidedInTime,
                "host {} is closed after a power loss that left one host down: {}",
                machine.host,
                status.standing
            );
        }
        self.nemesis.struck_at = self.now();
    }
}
