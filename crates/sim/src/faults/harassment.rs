//! Faults that never let up, beside a majority that they spare. A storm is mostly over, or has struck
//! everybody, before a decision could be late. Here the daemons also pay for their work and their packets,
//! and now and then a crowd asks for more than they can do.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::HostId;

use super::Kind;
use crate::{
    actors::Role,
    dice::{Permille, ms, us},
    world::World,
};

/// Long enough for a decision to be late that was due in its first second.
const HARASSMENT: Duration = ms(6500);
const CROWDS: Permille = 200;
const BLOWS: [Kind; 11] = [
    Kind::KillDaemon,
    Kind::StopDaemon,
    Kind::KillProcess,
    Kind::PauseDaemon,
    Kind::PauseProcess,
    Kind::PauseMachine,
    Kind::PowerLoss,
    Kind::Isolate,
    Kind::CutLink,
    Kind::SlowDisk,
    Kind::FullDisk,
];

impl World {
    pub fn stage_harassment(&mut self) {
        let hosts = Vec::from_iter(self.hosts());
        let ward = self.dice.pick(&hosts);
        let mut spared = self.members(ward);
        for _ in 0..(spared.len() - 1) / 2 {
            // The ward comes first, and is the one whose loss matters most.
            let any = self.dice.below(spared.len() as u32) as usize;
            spared.swap_remove(self.dice.pick(&[0, any]));
        }
        let mut targets = hosts.clone();
        targets.retain(|it| !spared.contains(it) && (*it == ward || self.dice.chance(800)));
        self.count("sim_harassments", 1);

        let end = self.now() + HARASSMENT;
        self.mix.speeds.cpu = self.dice.span(us(5), us(200));
        self.network.packet_time = Some(self.dice.span(us(5), us(200)) * 4 / hosts.len() as u32);
        (self.work_until, self.mix.workload.rest) = (end, self.dice.span(ms(60), ms(400)));
        let mut owners = 3;
        if self.dice.chance(CROWDS) {
            self.count("sim_crowds", 1);
            (owners, self.work_until) = (self.dice.between(16, 48), self.now() + ms(1500));
            self.mix.workload.rest = self.dice.span(ms(5), ms(50));
        }
        for _ in 0..owners {
            let any = self.dice.pick(&hosts);
            for host in [ward, any] {
                self.add_process(self.current[host as usize], Role::Owner);
            }
        }

        let calm = self.dice.span(ms(20), ms(500));
        self.run_until(self.now() + calm);
        if targets.contains(&ward) && self.dice.chance(600) {
            targets.retain(|&it| it != ward);
            (self.nemesis.horizon, self.nemesis.standing) = (end, true);
            let kind = self.dice.pick(&Kind::STANDING);
            self.strike(kind, self.current[ward as usize]);
        }
        self.harass(&targets, end);
    }

    fn harass(&mut self, targets: &[HostId], end: Time) {
        (self.nemesis.horizon, self.nemesis.standing) = (end, false);
        let (gap, kinds) = (self.dice.span(ms(50), ms(1000)), self.dice.spread(1, 8));
        let kinds = Vec::from_iter((0..kinds).map(|_| self.dice.pick(&BLOWS)));
        while self.now() < end && !targets.is_empty() && self.truth.violation().is_none() {
            let (kind, target) = (self.dice.pick(&kinds), self.dice.pick(targets));
            self.strike(kind, self.current[target as usize]);
            let gap = self.dice.about(gap);
            self.run_until(end.min(self.now() + gap));
        }
        self.run_until(end);
        self.nemesis.struck_at = self.now();
    }
}
