//! Reverts a machine at a dangerous moment, beside a replica that lags and others that crash or lose power.
//!
//! The moments are told by the local protocol alone, so they do not depend on how hosts commit.

use std::time::Duration;

use amalgam_core::{Input, Time};
use amalgam_wire::{
    HostId,
    local::{Notice, Request},
    peer::Message,
};

use super::Kind;
use crate::{
    actors::Role,
    dice::{ms, us},
    world::{Censor, Event, MachineId, Noise, Stimulus, World},
};

/// A moment that has not come by then is not waited for.
const WAIT_MAX: Duration = ms(400);
const BLOWS: [Kind; 6] = [
    Kind::KillDaemon,
    Kind::KillDaemon,
    Kind::PowerLoss,
    Kind::PowerLoss,
    Kind::KillProcess,
    Kind::PauseDaemon,
];

/// The parts in one revert.
#[derive(Clone, Copy)]
pub struct Plot {
    machine: MachineId,
    /// The group that the other faults strike. The machine is its ward, or one of its guardians.
    ward: HostId,
    /// Another guardian of that group, which may miss the first history.
    laggard: HostId,
}

/// A step of a transaction.
#[derive(Clone, Copy, PartialEq)]
enum Moment {
    Begun,
    CallMade,
    CallServed,
    /// A server has replied, mostly with its vote.
    Replied,
    ReplyShown,
    CommitAsked,
    OwnerTold,
    ServerTold,
    MessageArrived,
    DiskDone,
}

impl Moment {
    const ALL: [Self; 13] = [
        Self::Begun,
        Self::CallMade,
        Self::CallServed,
        Self::CallServed,
        Self::Replied,
        Self::ReplyShown,
        Self::ReplyShown,
        Self::CommitAsked,
        Self::OwnerTold,
        Self::OwnerTold,
        Self::ServerTold,
        Self::MessageArrived,
        Self::DiskDone,
    ];

    /// The step that an event is, and whose.
    fn of(world: &World, event: &Event) -> Option<(Self, MachineId)> {
        Some(match event {
            Event::Input(machine, _, Input::Request(_, request)) => match request {
                Request::Call(_) | Request::Issue(_) => (Self::CallMade, *machine),
                Request::Begin(begin) if begin.plan.is_some() => (Self::CallMade, *machine),
                Request::Reply(_) | Request::Ballot(_) => (Self::Replied, *machine),
                Request::Commit(_) | Request::Checkpoint(_) => (Self::CommitAsked, *machine),
                _ => return None,
            },
            Event::Stir(process, _, Stimulus::Notice(notice)) => {
                let moment = match notice {
                    Notice::Begun(_) => Self::Begun,
                    Notice::Invoke(_) => Self::CallServed,
                    Notice::Returned(_) | Notice::PlanReport(_) => Self::ReplyShown,
                    Notice::Finished(_) => Self::OwnerTold,
                    Notice::End(_) => Self::ServerTold,
                    _ => return None,
                };
                (moment, world.processes[*process].machine)
            }
            Event::Arrive { from, .. } => (Self::MessageArrived, *from),
            Event::Disk(machine, ..) => (Self::DiskDone, *machine),
            _ => return None,
        })
    }
}

impl World {
    /// What happens before the snapshot, in the world and in its twin alike.
    pub fn work_until_snapshot(&mut self) -> Plot {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let mut guardians = self.members(ward).split_off(1);
        let [laggard, guardian] = [(); 2]
            .map(|()| guardians.swap_remove(self.dice.below(guardians.len() as u32) as usize));
        let host = if self.dice.chance(750) { ward } else { guardian };
        let plot = Plot { machine: self.current[host as usize], ward, laggard };

        self.work_until = Time(u64::MAX);
        let near = self.dice.below(3);
        (0..near).for_each(|_| self.add_process(self.current[ward as usize], Role::Owner));
        for _ in 0..self.dice.between(1, 4) {
            let machine = self.dice.pick(&self.current);
            self.add_process(machine, Role::Owner);
        }
        self.network.noise = self.mix.weather.noise;
        self.run_for(ms(5), ms(200));
        if self.dice.chance(300) {
            self.hinder(ward, laggard, Time(u64::MAX));
        }
        self.run_until_moment(Some(plot.machine));
        plot
    }

    /// Plays the first history, the revert and the second history. All its faults are over when it returns.
    pub fn stage_revert(&mut self, plot: Plot, snapshot: Self) {
        self.truth.fork(self.machines[plot.machine].host);
        self.play_first_history(plot);
        self.network.censors.clear();
        self.revert(plot.machine, snapshot);
        self.play_second_history(plot);
        self.network.noise = Noise::default();
        (self.work_until, self.nemesis.struck_at) = (self.now(), self.now());
    }

    fn play_first_history(&mut self, plot @ Plot { machine, ward, laggard }: Plot) {
        if self.dice.chance(600) {
            self.hinder(ward, laggard, Time(u64::MAX));
        }
        if self.dice.chance(150) {
            // What the ward logs now reaches too few to count, but more than none.
            let guardian = self.dice.pick(&self.members(ward)[1..]);
            self.hinder(ward, guardian, Time(u64::MAX));
        }
        if self.dice.chance(200) {
            let victim = if self.dice.chance(300) { machine } else { self.member_of(plot) };
            self.strike_a_blow(victim, ms(300));
            self.run_for(ms(1), ms(1000));
        }
        for _ in 0..self.dice.spread(1, 4) {
            let place = self.dice.chance(500).then_some(machine);
            self.run_until_moment(place);
        }
        if self.dice.chance(250) {
            // The hypervisor takes its time, so others may give up on the host, or take its group over.
            let until = self.now() + self.dice.span(ms(1), ms(2000));
            self.pause_processes(machine, until);
            self.run_until(Time(until.0 - 1));
        }
    }

    /// The machine is kept from the replicas that know better, or those lose their memory.
    fn play_second_history(&mut self, plot @ Plot { machine, ward, laggard }: Plot) {
        let (host, end) =
            (self.machines[machine].host, self.now() + self.dice.span(ms(30), ms(2000)));
        self.note_illness(machine, end);
        let hindered = self.dice.pick(&[0, 600, 1000, 1000]);
        for other in self.members(ward).into_iter().filter(|&it| it != host) {
            if self.dice.chance(if other == laggard { hindered / 4 } else { hindered }) {
                if self.dice.chance(300) {
                    self.cut_between(host, other, end);
                } else {
                    self.hinder(host, other, end);
                }
            }
        }
        for _ in 0..self.dice.pick(&[0, 0, 1, 1, 2, 3]) {
            if self.dice.chance(400) {
                self.run_until_moment(None);
            }
            let victim = self.member_of(plot);
            self.strike_a_blow(victim, ms(1000));
        }
        if self.dice.chance(100) {
            // Every other machine loses its memory, or every one.
            let spared = self.dice.chance(700).then_some(machine);
            for id in self.current.clone().into_iter().filter(|&id| Some(id) != spared) {
                let until = self.now() + self.dice.span(ms(1), ms(500));
                self.cut_power(id, until);
            }
        }
        self.run_until(end);
        if self.dice.chance(300) {
            self.strike_a_blow(machine, ms(300));
        }
        self.run_for(ms(50), ms(300));
        self.work_until = self.now();
        let over_at =
            self.machines.iter().map(|it| it.down_until).fold(self.nemesis.horizon, Time::max);
        self.run_until(over_at);
    }

    /// A replica of the group that is struck, other than the reverted one.
    fn member_of(&mut self, Plot { machine, ward, .. }: Plot) -> MachineId {
        let members = self.members(ward).into_iter().map(|host| self.current[host as usize]);
        self.dice.pick(&Vec::from_iter(members.filter(|&id| id != machine)))
    }

    fn strike_a_blow(&mut self, id: MachineId, spell_max: Duration) {
        let (kind, spell) = (self.dice.pick(&BLOWS), self.dice.span(ms(1), spell_max));
        self.strike_with(kind, id, spell);
    }

    /// Stops replication between two hosts, while calls and their returns pass.
    fn hinder(&mut self, one: HostId, other: HostId, until: Time) {
        for (sender, receiver) in [(Some(one), Some(other)), (Some(other), Some(one))] {
            let picks = |message: &Message| matches!(message, Message::Replica(_));
            self.network.censors.push(Censor { sender, receiver, picks, until });
        }
    }

    /// Runs until just after some step of a transaction, on this machine or on any.
    fn run_until_moment(&mut self, place: Option<MachineId>) {
        let awaited = self.dice.pick(&Moment::ALL);
        self.run_until_event(self.now() + WAIT_MAX, |world, event| {
            Moment::of(world, event)
                .is_some_and(|(moment, at)| moment == awaited && place.is_none_or(|it| it == at))
        });
        if self.dice.chance(400) {
            self.run_for(us(5), ms(10));
        }
    }

    fn run_for(&mut self, least: Duration, most: Duration) {
        let span = self.dice.span(least, most);
        self.run_until(self.now() + span);
    }
}

#[cfg(test)]
mod tests {
    use amalgam_core::{Config, Placement};

    use super::*;
    use crate::{
        actors::{Job, Service},
        dice::Dice,
        mix::{Mix, Speeds, Weather, Workload},
    };

    const BEARER: MachineId = 4;

    fn run_until_bearer(world: &mut World, moment: Moment) {
        let is_due =
            |world: &World, event: &Event| Moment::of(world, event) == Some((moment, BEARER));
        world.run_until_event(world.now() + WAIT_MAX, is_due);
    }

    /// The handler has been called, and has yet to write.
    fn world_with_a_bearer_at_work(seed: u64) -> World {
        let config = Config::new(0, Placement::ring(8, 4));
        let speeds = Speeds { latency: us(500), fsync: ms(1), turn: us(10), ..Speeds::default() };
        let workload = Workload { services: vec![Service::Stock], ..Workload::default() };
        let mix = Mix { config, speeds, workload, weather: Weather::default() };
        let mut world = World::new(mix, Dice::new(seed), None);
        world.expect_rest(ms(5000));
        world.truth.spares_tokens = true;
        let write = Job::plain(BEARER as HostId, Service::Stock, 0, true);
        let script = world.jobs.errand([Job { by_token: true, hesitation: ms(20), ..write }]);
        world.send_messenger(0, script);
        run_until_bearer(&mut world, Moment::CallServed);
        world.run_until(world.now() + ms(10));
        world
    }

    /// In some seeds the revert breaks the links, and the handler does not run again.
    #[test]
    fn the_response_to_a_token_comes_from_the_run_that_commits() {
        let second_runs = (0..12).filter(|&seed| revert_a_bearer_after_its_response(seed));
        assert_ne!(second_runs.count(), 0);
    }

    /// Says whether the issuer got the return of a second run.
    fn revert_a_bearer_after_its_response(seed: u64) -> bool {
        let [mut world, snapshot] = [(); 2].map(|()| world_with_a_bearer_at_work(seed));
        world.truth.fork(BEARER as HostId);
        run_until_bearer(&mut world, Moment::Replied);
        world.revert(BEARER, snapshot);
        world.expect_rest(ms(15_000));
        world.close_fork();
        let audit = world.truth.begun().len();
        let script = world.jobs.errand([Job::plain(BEARER as HostId, Service::Stock, 0, false)]);
        world.send_messenger(0, script);
        world.expect_rest(ms(5000));
        world.truth.judge_history(audit);
        assert_eq!(world.truth.violation(), None, "seed {seed}");
        world.counters().contains_key("sim_responses_of_other_runs")
    }
}
