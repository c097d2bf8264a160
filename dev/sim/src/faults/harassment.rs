//! Faults that never let up, beside a majority that they spare. A storm is mostly over, or has struck
//! everybody, before a decision could be late. Here the daemons also pay for their work and their packets,
//! a disk may have a quota, and now and then a crowd asks for more than they can do.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::HostId;

use super::Kind;
use crate::{
    actors::{Job, JobId, Role, Script, Service},
    dice::{Permille, ms, us},
    world::World,
};

/// Long enough for a decision to be late that was due in its first second.
const HARASSMENT: Duration = ms(6500);
const CROWDS: Permille = 200;
const QUOTAS: Permille = 500;
/// No workload uses these.
const CYCLE_KEYS: [u8; 2] = [130, 131];
const ORPHAN_KEY: u8 = 132;
const DAWDLE: Duration = ms(60);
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
        for _ in 0..spared.len() - self.quorum(spared.len()) {
            // The ward comes first, and is the one whose loss matters most.
            let any = self.dice.below(spared.len() as u32) as usize;
            spared.swap_remove(self.dice.pick(&[0, any]));
        }
        spared.retain(|it| hosts.contains(it));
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

        // The fault model bears one full disk in a group of four.
        if spared.len() >= 3 && self.dice.chance(QUOTAS) {
            let id = self.current[self.dice.pick(&hosts) as usize];
            self.machines[id].quota_bytes = Some(0);
            self.keep_quota(id);
        }

        let mut kinds = vec![Kind::KillDaemon; self.dice.below(3) as usize];
        kinds.extend((0..self.dice.spread(1, 8)).map(|_| self.dice.pick(&BLOWS)));
        let gap = self.dice.span(ms(100), ms(1000));
        let ward_dies = targets.contains(&ward) && self.dice.chance(700);
        targets.retain(|&it| it != ward || !ward_dies);
        let first_round = self.now() + self.dice.span(ms(250), ms(1000));
        self.harass(&targets, &kinds, gap, first_round);
        self.close_a_cycle(&spared);
        if ward_dies {
            self.strike_with_locks_abroad(ward, &spared, end);
        }
        self.harass(&targets, &kinds, gap, end);
        self.nemesis.struck_at = self.now();
    }

    fn harass(&mut self, targets: &[HostId], kinds: &[Kind], gap: Duration, end: Time) {
        (self.nemesis.horizon, self.nemesis.standing) = (end, false);
        while self.now() < end && !targets.is_empty() && self.truth.violation().is_none() {
            let (kind, target) = (self.dice.pick(kinds), self.dice.pick(targets));
            self.strike(kind, self.current[target as usize]);
            let gap = self.dice.about(gap);
            self.run_until(end.min(self.now() + gap));
        }
        self.run_until(end);
    }

    fn close_a_cycle(&mut self, spared: &[HostId]) {
        let cells = CYCLE_KEYS.map(|key| (self.dice.pick(spared), key));
        for order in [[0, 1], [1, 0]] {
            let stages = order.map(|at| self.slow_write(cells[at]));
            let birth = self.dice.pick(spared);
            self.send_messenger(birth, Script::plain(stages.into()));
        }
    }

    /// The ward fails for good, most likely while another host has voted for one of its transactions.
    fn strike_with_locks_abroad(&mut self, ward: HostId, spared: &[HostId], end: Time) {
        let cells = [self.dice.pick(spared), ward].map(|host| (host, ORPHAN_KEY));
        let stages = cells.map(|cell| self.slow_write(cell));
        self.send_messenger(ward, Script::plain(stages.into()));
        self.run_until(self.now() + DAWDLE * 3 / 2);
        (self.nemesis.horizon, self.nemesis.standing) = (end, true);
        let kind = self.dice.pick(&Kind::STANDING);
        self.strike(kind, self.current[ward as usize]);
    }

    fn slow_write(&mut self, (host, key): (HostId, u8)) -> Vec<JobId> {
        vec![self.jobs.add(Job { dawdle: DAWDLE, ..Job::plain(host, Service::Stock, key, true) })]
    }
}
