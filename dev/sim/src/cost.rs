//! What a commit, or a whole transaction, costs when nothing goes wrong, counted in a world where only one thing takes time.

use std::time::Duration;

use amalgam_core::{Config, Placement};

use crate::{
    actors::{Errand, Job, Role, Script, Service},
    dice::{Dice, Permille, ms},
    mix::{Mix, Speeds, Weather, Workload},
    truth::Violation,
    world::World,
};

/// Short enough that no timer of a host fires meanwhile.
const UNIT: Duration = ms(1);
/// Too much to ride a vote.
const LARGE_BYTES: u32 = 16 << 10;
/// By then every birth host has dropped the redo that it held.
const AFTERMATH: Duration = ms(15_000);
/// With this as `trust_idle`, a host goes on proving from memory through the aftermath, as a busy one does.
const NEVER_IDLE: Duration = ms(1_000_000);

/// A transaction that writes on each of its hosts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Case {
    /// The owner calls all hosts at once, and they have had calls from its host before.
    Flat,
    /// Like the first, but each host calls the next.
    Deep,
    /// Like the first, but no host has had a call from the birth host before.
    FirstContact,
    /// Like the first, but each host has too much redo to send with its vote.
    LargeRedo,
    /// Like the first, but every store insists on plain two-phase commit.
    Plain,
}

impl Case {
    /// The usual ones first.
    pub const ALL: [Self; 5] =
        [Self::Flat, Self::Deep, Self::FirstContact, Self::LargeRedo, Self::Plain];
}

/// The cost of one transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    /// One after the other, from the request to commit until the answer.
    pub round_trips: u64,
    /// One after the other, in the same time.
    pub forces: u64,
    /// From its first call until the cluster is silent again. All that a host sends to another in
    /// one turn is one packet.
    pub packets: u64,
    /// On all hosts, in the same time.
    pub fsyncs: u64,
}

/// A common transaction, with four replicas and the default settings. No two of its hosts share a guardian.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// It writes on its birth host alone.
    OneHost,
    /// It reads on so many other hosts at once.
    ReadOnly(u32),
    /// It writes on so many other hosts at once.
    Parallel(u32),
    /// It writes on so many other hosts, one after the other.
    Serial(u32),
    /// It writes on so many other hosts, of which each calls the next.
    Chain(u32),
}

/// The cost of a whole transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TotalCost {
    /// One after the other, from the request to begin until the owner hears "committed".
    pub round_trips: f64,
    /// One after the other, in the same time.
    pub forces: u64,
    /// On all hosts, until the cluster is silent again.
    pub fsyncs: u64,
    /// In the same time. All that a host sends to another in one turn is one packet.
    pub packets: u64,
}

/// Counts the cost of a transaction on so many hosts, its birth host among them, which share no guardian.
pub fn cost(case: Case, hosts: u32, replicas: u32) -> Result<Cost, Violation> {
    let mut config = Config::new(0, Placement::ring(hosts * replicas, replicas));
    config.trust_idle = NEVER_IDLE;
    let plain = if case == Case::Plain { 1000 } else { 0 };
    let hosts = Vec::from_iter((0..hosts).map(|nth| nth * replicas));
    let TotalCost { round_trips, forces, fsyncs, packets } =
        measure(&config, plain, "sim_commit_wait_us", |world, is_rehearsal| match case {
            Case::FirstContact if is_rehearsal => {}
            _ => transact(world, if is_rehearsal { Case::Flat } else { case }, &hosts),
        })?;
    Ok(Cost { round_trips: round_trips.ceil() as u64, forces, packets, fsyncs })
}

/// Counts the cost of a transaction whose hosts have worked together before. If `is_idle`, they have had no work
/// for longer than `trust_idle` since, so their first proofs are forces. `has_word` is `machines_are_never_rolled_back`.
pub fn total_cost(shape: Shape, is_idle: bool, has_word: bool) -> Result<TotalCost, Violation> {
    const REPLICAS: u32 = 4;
    let nths = match shape {
        Shape::OneHost => 0..=0,
        Shape::ReadOnly(hosts)
        | Shape::Parallel(hosts)
        | Shape::Serial(hosts)
        | Shape::Chain(hosts) => 1..=hosts,
    };
    let placement = Placement::ring((nths.end() + 1) * REPLICAS, REPLICAS);
    let mut config = Config::new(0, placement.with_machines_are_never_rolled_back(has_word));
    if !is_idle {
        config.trust_idle = NEVER_IDLE;
    }
    measure(&config, 0, "sim_transaction_us", |world, _| {
        let mut jobs = Vec::new();
        for nth in nths.clone() {
            let mut job =
                Job::plain(nth * REPLICAS, Service::Stock, 0, !matches!(shape, Shape::ReadOnly(_)));
            if let Shape::Chain(_) = shape {
                job.nested.extend(jobs.pop());
            }
            jobs.push(world.jobs.add(job));
        }
        let width = if let Shape::Serial(_) = shape { 1 } else { jobs.len() };
        let script = Script::plain(jobs.chunks(width).map(Vec::from).collect());
        world.add_process(0, Role::Messenger(Errand { script, questions: Vec::new() }));
    })
}

/// Runs a rehearsal and then the transaction: once where only the network takes time, once where only the disks do,
/// and once where both do. `plain` is as in a [`Workload`], and `wait` names the counter of the time that counts.
fn measure(
    config: &Config,
    plain: Permille,
    wait: &'static str,
    start: impl Fn(&mut World, bool),
) -> Result<TotalCost, Violation> {
    let run = |speeds| {
        let config = Config { force_pace: Duration::ZERO, ..config.clone() };
        let workload = Workload { services: vec![Service::Stock], plain, ..Workload::default() };
        let mix = Mix { config, speeds, workload, weather: Weather::default() };
        let mut world = World::new(mix, Dice::new(0), None);
        let counts = |world: &mut World| {
            world.expect_rest(ms(5000));
            world.run_until(world.now() + AFTERMATH);
            let counters = world.counters();
            [wait, "sim_packets", "fsyncs"].map(|name| *counters.get(name).unwrap_or(&0))
        };
        counts(&mut world);
        let [before, after] = [true, false].map(|is_rehearsal| {
            start(&mut world, is_rehearsal);
            counts(&mut world)
        });
        let spent: [u64; 3] = std::array::from_fn(|index| after[index] - before[index]);
        world.truth.violation().cloned().map_or(Ok(spent), Err)
    };
    let [network_wait_us, ..] = run(Speeds { latency: UNIT / 2, ..Speeds::default() })?;
    let [disk_wait_us, ..] = run(Speeds { fsync: UNIT, ..Speeds::default() })?;
    let [_, packets, fsyncs] = run(Speeds { latency: UNIT / 2, fsync: UNIT, ..Speeds::default() })?;
    let unit_us = UNIT.as_micros() as u64;
    let round_trips = network_wait_us.div_ceil(unit_us / 2) as f64 / 2.0;
    Ok(TotalCost { round_trips, forces: disk_wait_us.div_ceil(unit_us), fsyncs, packets })
}

fn transact(world: &mut World, case: Case, hosts: &[u32]) {
    let mut jobs = Vec::new();
    for &host in hosts.iter().rev() {
        let mut job = Job::plain(host, Service::Stock, 0, true);
        match case {
            Case::Deep => {
                job.nested.extend(jobs.pop().map(|below| world.jobs.add(below)));
            }
            Case::LargeRedo => job.write_bytes = Some(LARGE_BYTES),
            Case::Flat | Case::FirstContact | Case::Plain => {}
        }
        jobs.push(job);
    }
    let errand = Errand { script: world.jobs.errand(jobs), questions: Vec::new() };
    world.add_process(0, Role::Messenger(errand));
}
