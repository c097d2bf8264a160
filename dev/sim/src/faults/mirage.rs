//! Tries to show readers a mix. Between their two reads the host of the first loses their lock, and
//! cannot tell them. Then a chain of writers leads from that cell to the second. A storm does all of
//! that at once in fewer than one seed of 5,000.

use amalgam_wire::HostId;

use super::Kind;
use crate::{
    actors::{Errand, Interlude, Job, Role, Script, Service},
    dice::ms,
    world::{Cut, Manner, World},
};

const READERS: u32 = 4;
/// The cells of the chain count up from here. No workload uses them.
const FIRST_KEY: u8 = 100;
const IDLE_KEY: u8 = FIRST_KEY - 1;
const LOSSES: [Kind; 6] = [
    Kind::KillDaemon,
    Kind::KillProcess,
    Kind::PowerLoss,
    Kind::Wipe,
    Kind::Rollback,
    Kind::Replace,
];

impl World {
    pub fn stage_mirage(&mut self) {
        let hosts = Vec::from_iter(self.hosts());
        let birth = self.dice.pick(&hosts);
        let mut cells = Vec::new();
        for key in FIRST_KEY..FIRST_KEY + self.dice.between(2, 4) as u8 {
            cells.push(Job::plain(self.dice.pick(&hosts), Service::Stock, key, false));
        }
        let (first, last) = (&cells[0], &cells[cells.len() - 1]);
        for _ in 0..READERS {
            let script = self.slow_reader(birth, first, last, &hosts);
            self.send_messenger(birth, script);
        }
        for script in self.slow_handlers(first, last, &hosts) {
            self.send_messenger(birth, script);
        }
        self.run_until(self.now() + 8 * self.mix.speeds.latency + ms(2));

        let horizon = self.now() + ms(2000);
        let (senders, receivers) = ([first.host].into(), [birth].into());
        if first.host != birth {
            let manner = Manner::Swallow;
            self.network.cuts.push(Cut { senders, receivers, until: horizon, flap: None, manner });
        }
        let pause = self.dice.span(ms(10), ms(1000));
        self.pause_machine(self.current[birth as usize], self.now() + pause);
        self.nemesis.standing = false;
        self.perhaps_lose(first.host);
        let mut has_written = false;
        for (step, pair) in cells.windows(2).enumerate() {
            // Of the two that meet at a cell, one may only read it.
            let writes_first = !has_written || self.dice.chance(500);
            has_written = step + 2 == cells.len() || self.dice.chance(500);
            let jobs = pair.iter().zip([writes_first, has_written]);
            let script = self.jobs.errand(
                jobs.map(|(cell, writes)| Job::plain(cell.host, cell.service, cell.key, writes)),
            );
            let (writer, commits) = (self.dice.pick(&hosts), self.truth.commits());
            self.send_messenger(writer, script);
            while self.truth.commits() == commits
                && self.now() < horizon
                && self.truth.violation().is_none()
            {
                self.run_until(self.now() + ms(2));
            }
            self.perhaps_lose(pair[1].host);
        }
        self.run_until(horizon);
        self.retire_old_copies();
    }

    fn slow_reader(&mut self, birth: HostId, first: &Job, last: &Job, hosts: &[HostId]) -> Script {
        let dawdle = self.dice.span(ms(40), ms(400));
        let idle = Job { dawdle, ..Job::plain(birth, Service::Stock, IDLE_KEY, false) };
        let stages = [self.reach(first, hosts), idle, self.reach(last, hosts)];
        let mut script = Script::plain(stages.map(|job| vec![self.jobs.add(job)]).into());
        if self.dice.chance(200) {
            script.interludes.push((1, Interlude::Checkpoint));
        }
        if self.dice.chance(200) {
            script.interludes.push((2, Interlude::Confirm));
        }
        script
    }

    /// Two readers whose handlers are at work when the lock is lost. One has the first cell in its
    /// argument, and reads the last by itself. The other calls for both at once.
    fn slow_handlers(&mut self, first: &Job, last: &Job, hosts: &[HostId]) -> [Script; 2] {
        let last = Job { hesitation: self.dice.span(ms(40), ms(400)), ..last.clone() };
        let [stages, nested] = [(); 2].map(|()| {
            let jobs = [self.reach(first, hosts), self.reach(&last, hosts)];
            jobs.map(|job| self.jobs.add(job))
        });
        let between = Job::plain(self.dice.pick(hosts), Service::Stock, IDLE_KEY, false);
        let at_once = self.jobs.errand([Job { nested: nested.into(), ..between }]);
        [Script::plain(stages.map(|job| vec![job]).into()), at_once]
    }

    /// Directly, by token, or through another host.
    fn reach(&mut self, cell: &Job, hosts: &[HostId]) -> Job {
        let job = Job { by_token: self.dice.chance(200), ..cell.clone() };
        if self.dice.chance(700) {
            return job;
        }
        let between = Job::plain(self.dice.pick(hosts), Service::Stock, IDLE_KEY, false);
        Job { nested: vec![self.jobs.add(job)], ..between }
    }

    pub(super) fn send_messenger(&mut self, host: HostId, script: Script) {
        let errand = Errand { script, questions: Vec::new() };
        self.add_process(self.current[host as usize], Role::Messenger(errand));
    }

    /// Briefly, and only by a fault that this cluster is known to survive.
    fn perhaps_lose(&mut self, host: HostId) {
        let kind = self.dice.pick(&LOSSES);
        if self.dice.chance(700) && self.survives(kind) {
            self.nemesis.horizon = self.now() + self.dice.span(ms(1), ms(200));
            self.strike(kind, self.current[host as usize]);
        }
    }
}
