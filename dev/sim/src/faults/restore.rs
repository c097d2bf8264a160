//! Spoils two disks of one group at once, when only one other replica has its latest commits. A
//! storm seldom does all of that together.

use amalgam_core::{Time, log::MemoryStorage};

use crate::{
    actors::Role,
    dice::ms,
    world::{Cut, Manner, World},
};

impl World {
    /// One disk goes back to a backup. If the other is emptied, the replica that knows better stays
    /// away for seconds. So it does if that is old too, unless the gate has its timeout.
    pub fn stage_restore(&mut self) {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let mut members = self.members(ward);
        let laggard = members.swap_remove(self.dice.between(1, 3) as usize);
        let [old, other, keeper] = [0; 3].map(|_| {
            let host = members.swap_remove(self.dice.below(members.len() as u32) as usize);
            self.current[host as usize]
        });
        let mut disks = [old, other].map(|id| self.machines[id].disk.clone());
        disks.iter_mut().for_each(|disk| disk.power_loss(self.dice.any()));

        let until = self.now() + self.dice.span(ms(50), ms(400));
        let (senders, receivers) = (self.hosts().collect(), [laggard].into());
        self.network.cuts.push(Cut {
            senders,
            receivers,
            until,
            flap: None,
            manner: Manner::Swallow,
        });
        (self.work_until, self.nemesis.struck_at) = (Time(u64::MAX), self.now());
        (0..2).for_each(|_| self.add_process(self.current[ward as usize], Role::Owner));
        self.run_until(Time(until.0 - 1));

        let mut absence = self.dice.span(ms(10), ms(1000));
        if self.dice.chance(500) {
            disks[1] = MemoryStorage::new();
            absence = self.dice.span(ms(500), ms(5000));
        } else if !self.mix.config.disks_are_never_restored {
            absence *= 5;
        }
        for (id, disk) in [old, other].into_iter().zip(disks) {
            let back_at = until + self.dice.span(ms(1), ms(100));
            self.swap_disk(id, disk, back_at);
        }
        if self.dice.chance(300) {
            self.crash(self.current[laggard as usize], until);
        }
        match self.dice.chance(500) {
            true => self.crash(keeper, until + absence),
            false => self.pause_daemon(keeper, until + absence),
        }
        self.count("sim_restores", 1);
        self.work_until = until + absence;
        self.run_until(self.work_until);
        self.nemesis.struck_at = self.now();
    }
}
