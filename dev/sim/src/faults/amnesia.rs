//! Faults aimed at votes that only memory holds.
//!
//! Such a vote is on the disks a few milliseconds later, and sooner still if the birth host's group shares a disk with
//! the voter's. So a storm almost never loses one. Here the disks of the voter's group stall while a distant host
//! commits its votes. Then several of its replicas lose their memory, and one more machine may be reverted.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::{HostId, peer::Message};

use super::Kind;
use crate::{
    actors::{Job, Role, Service},
    dice::ms,
    world::{Censor, MachineId, World},
};

/// A host refuses no calls for a stall that is shorter than this.
const STALL_MAX: Duration = ms(900);
/// The kinds of message that may go missing for a while.
const CENSORED: [fn(&Message) -> bool; 7] = [
    |it| matches!(it, Message::Witnessed(_)),
    |it| matches!(it, Message::Witnessed(_) | Message::Prove(_)),
    |it| matches!(it, Message::Cancel(_) | Message::Abort(_)),
    |it| matches!(it, Message::Commit(_) | Message::Settled(_)),
    |it| matches!(it, Message::News(_) | Message::AskNews(_)),
    |it| matches!(it, Message::Fence(_) | Message::Fenced(_)),
    |it| it.clone().news_mut().and_then(Option::take).is_some_and(|news| !news.rows.is_empty()),
];

/// The parts in one loss of memory beside a revert.
#[derive(Clone, Copy)]
pub struct Scene {
    voter: HostId,
    birth: HostId,
    reverted: MachineId,
}

impl World {
    /// A host whose group can force a decision without any disk of the voter's group, if there is one.
    pub(super) fn distant_host(&mut self, voter: HostId) -> Option<HostId> {
        let near = self.members(voter);
        let is_distant = |&host: &HostId| {
            let group = self.members(host);
            let own = group.iter().filter(|it| !near.contains(it));
            !near.contains(&host) && own.count() >= self.quorum(group.len())
        };
        let distant = Vec::from_iter(self.hosts().filter(is_distant));
        (!distant.is_empty()).then(|| self.dice.pick(&distant))
    }

    /// No disk of this host's group finishes anything for a while. Returns when that ends.
    pub(super) fn stall_disks(&mut self, ward: HostId) -> Time {
        let until = self.now() + self.dice.span(STALL_MAX / 4, STALL_MAX);
        for id in self.machines_of_group(ward) {
            self.note_illness(id, until);
            self.machines[id].slowness = (100 * STALL_MAX, until);
        }
        self.count("sim_groups_stalled", 1);
        until
    }

    /// Runs until so many more transactions have committed, but not as far as `limit`.
    pub(super) fn await_commits(&mut self, more: usize, limit: Time) {
        let wanted = self.truth.commits() + more;
        while self.truth.commits() < wanted
            && self.now() + ms(20) < limit
            && self.truth.violation().is_none()
        {
            self.run_until(self.now() + ms(2));
        }
    }

    /// Kills the daemons of at least two replicas of this host's group, or cuts their power.
    pub(super) fn erase_memories(&mut self, ward: HostId, spared: Option<MachineId>) {
        let mut victims = self.machines_of_group(ward);
        victims.retain(|&id| Some(id) != spared);
        let count = self.dice.pick(&[2, 2, 3, victims.len(), victims.len()]);
        while victims.len() > count {
            victims.swap_remove(self.dice.below(victims.len() as u32) as usize);
        }
        let mut horizon = self.nemesis.horizon;
        for id in victims {
            let kind = self.dice.pick(&[Kind::PowerLoss, Kind::PowerLoss, Kind::KillDaemon]);
            let spell = self.dice.span(ms(1), ms(1000));
            self.strike_with(kind, id, spell);
            horizon = horizon.max(self.nemesis.horizon);
        }
        self.nemesis.horizon = horizon;
    }

    /// Loses some proofs, cancels, outcomes, news or fences that these hosts send or are sent.
    pub(super) fn censor_the_commit(&mut self, hosts: [HostId; 2]) {
        for _ in 0..self.dice.below(3) {
            let (picks, host) = (self.dice.pick(&CENSORED), Some(self.dice.pick(&hosts)));
            let (sender, receiver) = self.dice.pick(&[(host, None), (None, host)]);
            let until = self.now() + self.dice.span(ms(20), ms(1500));
            self.network.censors.push(Censor { sender, receiver, picks, until });
        }
    }

    /// What happens before the snapshot, in the world and in its twin alike.
    pub fn work_before_amnesia(&mut self) -> Scene {
        let voter = self.dice.below(self.mix.workload.hosts_called);
        let birth = self.distant_host(voter).unwrap_or(voter);
        let guardian = self.dice.pick(&self.members(voter)[1..]);
        let reverted = self.current[self.dice.pick(&[voter, voter, guardian, birth]) as usize];
        let scene = Scene { voter, birth, reverted };

        self.work_until = Time(u64::MAX);
        for _ in 0..self.dice.between(1, 4) {
            let anywhere = self.dice.below(self.mix.hosts());
            let host = self.dice.pick(&[birth, birth, anywhere]);
            self.add_process(self.current[host as usize], Role::Owner);
        }
        self.send_writers(scene);
        let span = self.dice.span(ms(40), ms(300));
        self.run_until(self.now() + span);
        scene
    }

    /// All its faults are over when it returns.
    pub fn stage_amnesia(&mut self, scene @ Scene { voter, birth, reverted }: Scene, twin: Self) {
        self.truth.fork(self.machines[reverted].host);
        // In the other runs the birth host's own entries are the ones that are lost.
        let ward = self.dice.pick(&[voter, voter, voter, self.machines[reverted].host]);
        let stalled_until = self.stall_disks(ward);
        let laggard = self.dice.pick(&self.members(ward)[1..]);
        if self.dice.chance(600) {
            let (sender, receiver) = (Some(ward), Some(laggard));
            let picks = |message: &Message| matches!(message, Message::Replica(_));
            self.network.censors.push(Censor { sender, receiver, picks, until: stalled_until });
        }
        if self.dice.chance(300) {
            self.censor_the_commit([voter, birth]);
        }
        if self.machines[reverted].host == birth && self.dice.chance(600) {
            // The voter is then in doubt when the second history calls it under the same ids.
            let (picks, until) = (|it: &Message| matches!(it, Message::Commit(_)), stalled_until);
            self.network.censors.push(Censor { sender: Some(birth), receiver: None, picks, until });
        }
        let writers = self.send_writers(scene);
        self.await_commits(writers, stalled_until);
        let moment = self.dice.span(Duration::from_micros(10), ms(15));
        self.run_until(self.now() + moment);

        self.revert(reverted, twin);
        self.note_illness(reverted, self.now() + ms(2000));
        if self.dice.chance(400) {
            self.send_writers(scene);
            let moment = self.dice.span(Duration::from_micros(10), ms(50));
            self.run_until(self.now() + moment);
        }
        let spared = self.dice.chance(700).then_some(reverted);
        self.erase_memories(ward, spared);
        self.censor_the_commit([voter, birth]);
        if self.dice.chance(200) {
            // Its guardians must then answer the fence.
            let (kind, horizon) = (self.dice.pick(&Kind::STANDING), self.nemesis.horizon);
            self.strike_with(kind, self.current[birth as usize], ms(2000));
            self.nemesis.horizon = horizon.max(self.nemesis.horizon);
        }
        self.send_writers(scene);
        let span = self.dice.span(ms(100), ms(1500));
        self.run_until(self.now() + span);
        self.work_until = self.now();

        let censored = self.network.censors.iter().map(|it| it.until);
        let down = self.machines.iter().map(|it| it.down_until);
        self.run_until(censored.chain(down).fold(self.nemesis.horizon, Time::max));
        self.nemesis.struck_at = self.now();
    }

    /// Each writes one cell of the voter's, which the audit reads. Returns how many there are.
    fn send_writers(&mut self, Scene { voter, birth, .. }: Scene) -> usize {
        let writers = self.dice.spread(1, 8) as usize;
        for _ in 0..writers {
            let key = self.dice.below(self.mix.workload.keys.into()) as u8;
            let script = self.jobs.errand([Job::plain(voter, Service::Stock, key, true)]);
            self.send_messenger(birth, script);
        }
        writers
    }

    fn machines_of_group(&self, ward: HostId) -> Vec<MachineId> {
        self.members(ward).into_iter().map(|host| self.current[host as usize]).collect()
    }
}

#[cfg(test)]
mod tests {
    use amalgam_core::{Config, Placement};

    use super::*;
    use crate::{
        actors::Interlude,
        dice::{Dice, us},
        mix::{Mix, Speeds, Weather, Workload},
        world::Event,
    };

    fn world_at_rest() -> World {
        let config = Config::new(0, Placement::ring(8, 4));
        let speeds = Speeds { latency: us(500), fsync: ms(1), turn: us(10), ..Speeds::default() };
        let workload = Workload { services: vec![Service::Stock], ..Workload::default() };
        let mix = Mix { config, speeds, workload, weather: Weather::default() };
        let mut world = World::new(mix, Dice::new(0), None);
        world.expect_rest(ms(5000));
        world
    }

    #[test]
    fn a_vote_ends_although_its_birth_host_has_forgotten_the_id_and_stays_idle() {
        let [mut world, snapshot] = [(); 2].map(|()| world_at_rest());
        world.truth.fork(0);
        let (picks, until) =
            (|it: &Message| matches!(it, Message::Replica(_)), world.now() + ms(20));
        world.network.censors.push(Censor { sender: Some(0), receiver: None, picks, until });
        let script = world.jobs.errand([Job::plain(4, Service::Stock, 0, true)]);
        world.send_messenger(0, script);
        world.run_until(until);
        assert_eq!(world.counters()["votes_forced"], 1);
        world.revert(0, snapshot);
        world.expect_rest(ms(3000));
        assert_eq!(world.truth.violation(), None);
        assert_eq!(world.counters().get("set_backs"), None);
    }

    #[test]
    fn a_checkpoint_that_commits_late_leaves_no_locks_to_an_heir_that_has_aborted() {
        let mut world = world_at_rest();
        let write = |host| Job::plain(host, Service::Stock, 0, true);
        let mut script = world.jobs.errand([write(0), write(4)]);
        script.interludes.push((script.stages.len(), Interlude::Checkpoint));
        world.send_messenger(0, script);
        world.run_until_event(world.now() + ms(100), |_, event| {
            matches!(event, Event::Arrive { message: Message::Voted(_), .. })
        });
        // The decision reaches the guardians, but their answers do not come back.
        world.run_until(world.now() + us(400));
        let healed_at = world.now() + ms(3000);
        (1..4).for_each(|guardian| world.cut_between(0, guardian, healed_at));
        world.run_until(healed_at);
        world.nemesis.struck_at = healed_at;
        world.expect_rest(ms(5000));
        assert_eq!(world.truth.violation(), None);
    }
}
