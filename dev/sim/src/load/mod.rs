//! A model of load: one of the lab's traces, played on real hosts and stores in simulated time.
//!
//! It is for questions of latency and of jams at sizes that no one machine can run. Nothing is judged.

mod owner;
mod plan;
mod rings;
mod server;

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use amalgam::store::Durability;
use amalgam_core::{Config, Input, Time};
use amalgam_lab::{
    history::{Fault, FaultKind},
    trace::Trace,
};
use amalgam_wire::{HostId, Reason};

pub use self::rings::Ring;
use self::{
    owner::{Birthplace, Owner},
    plan::Plan,
    server::{Server, Waits},
};
pub use crate::world::{Overheads, SlowLink};
use crate::{
    actors::{Actor, Role, Starter},
    dice::{Dice, ms, us},
    mix::{Mix, Speeds, Weather, Workload, in_copysets},
    world::{Counters, Cut, Manner, World},
};

/// The trace's time zero, by when the cluster is open.
const START: Time = Time(3_000_000);

/// The machines that a trace is played on.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// Of each log.
    pub replicas: u32,
    /// The cluster's setting `machines_are_never_rolled_back`.
    pub never_rolled_back: bool,
    /// Between two hosts, without the tail.
    pub round_trip: Duration,
    /// One round trip in a hundred takes this much longer, one in ten a tenth of it, and so on.
    pub tail: Duration,
    /// What the whole network carries, if it has a limit.
    pub packets_per_second: Option<u32>,
    /// Of every disk.
    pub fsync: Duration,
    /// A daemon's processor time for each input and each packet that it sends.
    pub cpu: Duration,
    /// The same on the last four hosts, if that is longer.
    pub slow_cpu: Duration,
    /// Without these, wake-ups, acknowledgements and handshakes are free.
    pub overheads: Option<Overheads>,
    /// How long to go on after the last transaction was due.
    pub drain: Duration,
}

/// What became of one transaction of the trace. Times are the trace's.
#[derive(Clone, Debug, Default)]
pub struct Story {
    /// When the last try ended, and how.
    pub end: Option<(u64, Ending)>,
    /// When each try aborted, and why.
    pub aborts: Vec<(u64, Reason)>,
    /// How long each try took that ended as `overload`.
    pub refusals: Vec<Duration>,
    /// How long its tries waited to begin, in all.
    pub held_back: Duration,
    /// The longest that a try waited for the answer to its request to commit.
    pub slowest_decision: Duration,
    /// When its last step first had to wait for a lock.
    pub last_step_waited_at: Option<u64>,
}

/// How a transaction's last try ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// As the trace asks.
    Done,
    /// It has no retries left.
    Aborted,
    /// Its host failed while it committed.
    Unknown,
}

/// Returns a story for each transaction, and what the cluster counted meanwhile.
pub fn play(trace: &Trace, conditions: Conditions, seed: u64) -> (Vec<Story>, Counters) {
    play_with_slow_links(trace, conditions, &[], seed)
}

/// As [`play`], with links that are slow from the trace's start.
pub fn play_with_slow_links(
    trace: &Trace,
    conditions: Conditions,
    slow_links: &[SlowLink],
    seed: u64,
) -> (Vec<Story>, Counters) {
    // Slow processors would still be busy with the first start when the trace begins.
    let quick = Conditions { cpu: Duration::ZERO, slow_cpu: Duration::ZERO, ..conditions };
    let mut world = World::new(mix(trace.header.hosts.into(), quick), Dice::new(seed), None);
    world.is_judged = false;
    let (plan, waits) = (Rc::new(Plan::new(trace)), Waits::default());
    let places: Vec<_> =
        (0..trace.header.hosts).map(|host| Rc::new(RefCell::new(Birthplace::new(host)))).collect();
    for (index, it) in trace.transactions.iter().enumerate() {
        places[usize::from(it.from)].borrow_mut().add(index, it);
    }
    for (machine, place) in places.iter().enumerate() {
        for index in 0..trace.header.services.len() as u16 {
            let (plan, is_volatile) = (plan.clone(), trace.header.is_volatile(index));
            let state = if is_volatile { Durability::Volatile } else { Durability::Recoverable };
            let has_early_locks = trace.header.services[usize::from(index)].early_locks;
            let state = if has_early_locks { state.with_early_locks() } else { state.into() };
            let waits = waits.clone();
            let server = move || Server::new(plan.clone(), waits.clone(), index, state);
            world.add_process(machine, role(server));
        }
        let (plan, place) = (plan.clone(), place.clone());
        world.add_process(machine, role(move || Owner::new(plan.clone(), place.clone())));
    }
    world.run_until(START);
    (world.mix.speeds.cpu, world.mix.speeds.slow_cpu) = (conditions.cpu, conditions.slow_cpu);
    world.network.packet_time = conditions.packets_per_second.map(|rate| ms(1000) / rate);
    world.network.slow_links = slow_links.to_vec();
    world.kernel.overheads = conditions.overheads;
    let before = world.counters();
    let last_due = Time(START.0 + trace.transactions.last().map_or(0, |it| it.at_us));
    let mut turns = Vec::new();
    for fault in trace.faults.iter().map(|line| &line.fault) {
        let at = Time(START.0 + fault.at_us);
        let until = fault.for_us.map_or(last_due.max(at), |for_us| Time(at.0 + for_us));
        turns.extend([(at, fault, Some(until)), (until, fault, None)]);
    }
    turns.sort_by_key(|&(at, ..)| at);
    for (at, fault, until) in turns {
        world.run_until(at);
        match until {
            Some(until) => world.inflict(fault, until),
            None => world.break_links(fault),
        }
    }
    let is_over = || places.iter().all(|place| place.borrow().is_done());
    while !is_over() && world.now() < last_due + conditions.drain {
        world.run_until(world.now() + ms(100));
        assert!(world.truth.violation().is_none(), "{:?}", world.truth.violation());
    }
    let mut counters = world.counters();
    counters.iter_mut().for_each(|(name, count)| *count -= before.get(name).unwrap_or(&0));
    let mut stories = vec![Story::default(); trace.transactions.len()];
    places.iter().for_each(|place| place.borrow_mut().tell(&mut stories));
    for (index, story) in stories.iter_mut().enumerate() {
        story.last_step_waited_at =
            waits.borrow().get(&plan.last_step(index)).map(|at| at.0 - START.0);
    }
    (stories, counters)
}

/// Neighbouring hosts can stand for one machine, since they share a failure domain.
fn mix(hosts: u32, conditions: Conditions) -> Mix {
    let Conditions { replicas, round_trip, tail, fsync, cpu, slow_cpu, .. } = conditions;
    let replicas = replicas.min(hosts);
    let domain = |host| host / (hosts / replicas);
    let mut config = Config::new(0, in_copysets((0..hosts).map(domain), replicas));
    config.placement =
        config.placement.with_machines_are_never_rolled_back(conditions.never_rolled_back);
    config.segment_bytes = 1 << 20;
    let (latency, jitter) = (round_trip * 2 / 5, round_trip / 10);
    let speeds =
        Speeds { latency, jitter, tail, socket: us(40), fsync, turn: us(40), cpu, slow_cpu };
    Mix { config, speeds, workload: Workload::default(), weather: Weather::default() }
}

fn role<A: Actor + 'static>(start: impl Fn() -> A + 'static) -> Role {
    Role::Other(Starter(Rc::new(move || Box::new(start()))))
}

impl World {
    /// TCP never loses a message in silence: where some have vanished, the link is lost in the end.
    fn break_links(&mut self, fault: &Fault) {
        use FaultKind::{Cut, PowerLoss, Rollback, Wipe};
        if matches!(fault.kind, Cut { .. } | PowerLoss | Wipe | Rollback { .. }) {
            for far in (0..self.mix.hosts() as u16).filter(|host| !fault.hosts.contains(host)) {
                for &near in &fault.hosts {
                    self.tell_daemon(far.into(), Input::LinkLost(near.into()));
                    self.tell_daemon(near.into(), Input::LinkLost(far.into()));
                }
            }
        }
    }

    /// As in the lab, owners are not paused. A wipe or a rollback is played as a loss of power.
    fn inflict(&mut self, fault: &Fault, until: Time) {
        let near: BTreeSet<_> = fault.hosts.iter().map(|&host| HostId::from(host)).collect();
        if let FaultKind::Cut { one_way } = fault.kind {
            let far: BTreeSet<_> = (0..self.mix.hosts()).filter(|it| !near.contains(it)).collect();
            let ways = [(near.clone(), far.clone()), (far, near)];
            for (senders, receivers) in ways.into_iter().take(if one_way { 1 } else { 2 }) {
                let manner = Manner::Swallow;
                self.network.cuts.push(Cut { senders, receivers, until, flap: None, manner });
            }
            return;
        }
        for id in near.into_iter().map(|host| host as usize) {
            let mut servers = self.machines[id].processes.clone();
            servers.pop();
            match fault.kind {
                FaultKind::Kill | FaultKind::KillManager => self.crash(id, until),
                FaultKind::KillService { service } => {
                    self.kill_process(servers[usize::from(service)], until);
                }
                FaultKind::Pause => {
                    self.pause_daemon(id, until);
                    servers.into_iter().for_each(|server| self.pause_process(server, until));
                }
                FaultKind::SlowDisk { fsync_us } => {
                    self.machines[id].slowness = (Duration::from_micros(fsync_us), until);
                }
                // Its services have no standbys.
                FaultKind::Move { .. } => {}
                _ => self.cut_power(id, until),
            }
        }
    }
}
