//! Plays one seed: a storm of faults and delays, and then a calm in which the group must commit.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    Broken, Fault, Scenario,
    replica::{HOSTS, Message, Role},
    world::World,
};

/// In each phase some hosts talk to each other, and the rest are cut off.
const PHASES: usize = 24;

/// Returns whether the group had to commit in the end with one host down.
pub fn play(scenario: &Scenario, seed: u64) -> Result<bool, Broken> {
    let rng = StdRng::seed_from_u64(seed);
    let mut run = Run { scenario, world: World::new(scenario), rng, delayed: Vec::new() };
    let delay = *[0.0, 0.05, 0.3].choose(&mut run.rng).expect("there are some");
    let (faults, elections) = (run.rng.random_range(0.1..0.7), run.rng.random_range(0.0..0.8));
    let hosts = scenario.hosts().count();
    run.world.replicas[0].campaign();
    for phase in 0..PHASES {
        if !run.world.has_room() {
            break;
        }
        run.talk(delay, if phase == 0 { 0.0 } else { elections })?;
        while run.rng.random_bool(faults) {
            let fault = *scenario.faults.choose(&mut run.rng).expect("a scenario has faults");
            // Host 0 leads most often.
            run.world.strike(run.rng.random_range(0..=hosts) % hosts, fault);
        }
    }
    run.calm()
}

struct Run<'a> {
    scenario: &'a Scenario,
    world: World<'a>,
    rng: StdRng,
    /// Each may arrive at any later time, more than once, and after any restart.
    delayed: Vec<(usize, Message)>,
}

impl Run<'_> {
    fn talk(&mut self, delay: f64, elections: f64) -> Result<(), Broken> {
        let everybody =
            Vec::from_iter(self.scenario.hosts().chain(HOSTS..self.world.replicas.len()));
        let size = self.rng.random_range(2..=everybody.len());
        let side = Vec::from_iter(everybody.choose_multiple(&mut self.rng, size).copied());
        if self.world.replicas[side[0]].role != Role::Recovering && self.rng.random_bool(elections)
        {
            self.world.replicas[side[0]].campaign();
        }
        for _ in 0..self.rng.random_range(1..=2) {
            for &from in &side {
                if from < HOSTS && self.rng.random_bool(0.2) {
                    self.world.snapshots[from] = self.world.replicas[from];
                }
                match self.world.replicas[from].role {
                    Role::Follower => continue,
                    _ if self.rng.random_bool(0.3) => continue,
                    Role::Leader if self.rng.random_bool(0.5) => {
                        self.world.append(from, self.rng.random());
                    }
                    _ => {}
                }
                side.iter().try_for_each(|&to| self.exchange(from, to, delay))?;
            }
        }
        while self.rng.random_bool(0.7)
            && let Some((to, message)) = self.delayed.choose(&mut self.rng).copied()
        {
            let reply = self.world.deliver(to, &message)?;
            self.delayed.extend(reply.map(|reply| (message.from, reply)));
        }
        Ok(())
    }

    /// A request and its reply, each of which is held back with the probability `delay`.
    fn exchange(&mut self, from: usize, to: usize, delay: f64) -> Result<(), Broken> {
        let mut next = Some(self.world.replicas[from].request());
        for receiver in [to, from] {
            let Some(message) = next.take() else { break };
            if self.rng.random_bool(delay) {
                self.delayed.push((receiver, message));
            } else {
                next = self.world.deliver(receiver, &message)?;
            }
        }
        Ok(())
    }

    /// Every host loses power, and one stays down. With several empty disks, none of that happens.
    fn calm(&mut self) -> Result<bool, Broken> {
        self.world.replicas.truncate(HOSTS);
        let disks = Vec::from_iter(self.world.replicas.iter().map(|it| it.disk));
        let is_empty = |&host: &usize| disks[host].is_empty || disks[host].may_lack_next_epoch;
        let hosts = Vec::from_iter(self.scenario.hosts());
        let votes = |&&host: &&usize| self.world.replicas[host].role != Role::Recovering;
        let has_voters = hosts.iter().filter(votes).count() > hosts.len() - self.scenario.quorum(0);
        let has_fork = disks.iter().any(|one| disks.iter().any(|it| it.log.forks_from(&one.log)));
        if has_fork {
            Ok(false)
        } else if self.scenario.quorum(0) > 3 && hosts.iter().copied().filter(is_empty).count() <= 1
        {
            hosts.iter().for_each(|&host| self.world.strike(host, Fault::Reboot));
            let live = hosts.choose_multiple(&mut self.rng, hosts.len() - 1).copied();
            self.commit_among(&Vec::from_iter(live)).map(|()| true)
        } else if has_voters && self.scenario.newcomer().is_none() {
            // A voter that an earlier start of its own outranks must recover again, and is then no voter.
            let is_outranked = |&host: &usize| {
                disks.iter().any(|it| it.known[host] > disks[host].known[host]) && votes(&&host)
            };
            if !hosts.iter().any(is_outranked) {
                self.commit_among(&hosts)?;
            }
            Ok(false)
        } else {
            Ok(false)
        }
    }

    fn commit_among(&mut self, live: &[usize]) -> Result<(), Broken> {
        let before = self.world.committed.clone();
        for _ in 0..8 {
            for &from in live.iter().chain(live) {
                live.iter().try_for_each(|&to| self.exchange(from, to, 0.0))?;
            }
            if self.world.committed != before {
                return Ok(());
            }
            let epoch = self.world.epoch();
            let voters = self.world.replicas.iter_mut().filter(|it| {
                live.contains(&it.host)
                    && self.scenario.is_member(it.host, epoch)
                    && it.role != Role::Recovering
            });
            if let Some(best) = voters.max_by_key(|it| it.disk.log.rank()) {
                best.campaign();
            }
        }
        Err(Broken::Stalled)
    }
}
