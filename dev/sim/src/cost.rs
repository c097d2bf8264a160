//! What a commit costs when nothing goes wrong, counted in a world where only one thing takes time.

use std::time::Duration;

use amalgam_core::{Config, Placement};

use crate::{
    actors::{Errand, Job, Role, Service},
    dice::{Dice, ms},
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

/// A transaction that writes on each of its hosts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Case {
    /// The owner calls all hosts at once, and they already trust its own.
    Flat,
    /// Like the first, but each host calls the next.
    Deep,
    /// Like the first, but no host has had a call from the birth host before.
    FirstContact,
    /// Like the first, but each host has too much redo to send with its vote.
    LargeRedo,
    /// Like the first, but every store insists on plain two-phase commit.
    Plain,
    /// Like the first, but with the default settings. The others have `machines_are_never_set_back`.
    Pledged,
    /// Like the second, with the default settings.
    PledgedDeep,
}

impl Case {
    /// The usual ones first.
    pub const ALL: [Self; 7] = [
        Self::Flat,
        Self::Deep,
        Self::FirstContact,
        Self::LargeRedo,
        Self::Plain,
        Self::Pledged,
        Self::PledgedDeep,
    ];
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

/// Counts the cost of a transaction on so many hosts, its birth host among them, which share no guardian.
pub fn cost(case: Case, hosts: u32, replicas: u32) -> Result<Cost, Violation> {
    let run = |speeds| measure(case, hosts, replicas, speeds);
    let [network_wait_us, ..] = run(Speeds { latency: UNIT / 2, ..Speeds::default() })?;
    let [disk_wait_us, ..] = run(Speeds { fsync: UNIT, ..Speeds::default() })?;
    let [_, packets, fsyncs] = run(Speeds { latency: UNIT / 2, fsync: UNIT, ..Speeds::default() })?;
    let units = |wait_us: u64| wait_us.div_ceil(UNIT.as_micros() as u64);
    Ok(Cost { round_trips: units(network_wait_us), forces: units(disk_wait_us), packets, fsyncs })
}

fn measure(case: Case, hosts: u32, replicas: u32, speeds: Speeds) -> Result<[u64; 3], Violation> {
    let mut config = Config::new(0, Placement::ring(hosts * replicas, replicas));
    config.force_pace = Duration::ZERO;
    config.machines_are_never_set_back = !matches!(case, Case::Pledged | Case::PledgedDeep);
    let plain = if case == Case::Plain { 1000 } else { 0 };
    let workload = Workload { services: vec![Service::Stock], plain, ..Workload::default() };
    let mix = Mix { config, speeds, workload, weather: Weather::default() };
    let mut world = World::new(mix, Dice::new(0), None);
    let hosts = Vec::from_iter((0..hosts).map(|nth| nth * replicas));
    let counts = |world: &mut World| {
        world.expect_rest(ms(5000));
        world.run_until(world.now() + AFTERMATH);
        let counters = world.counters();
        ["sim_commit_wait_us", "sim_packets", "fsyncs"]
            .map(|name| *counters.get(name).unwrap_or(&0))
    };
    let mut before = counts(&mut world);
    if case != Case::FirstContact {
        transact(&mut world, Case::Flat, &hosts);
        before = counts(&mut world);
    }
    transact(&mut world, case, &hosts);
    let after = counts(&mut world);
    let spent = std::array::from_fn(|index| after[index] - before[index]);
    world.truth.violation().cloned().map_or(Ok(spent), Err)
}

fn transact(world: &mut World, case: Case, hosts: &[u32]) {
    let mut jobs = Vec::new();
    for &host in hosts.iter().rev() {
        let mut job = Job::plain(host, Service::Stock, 0, true);
        match case {
            Case::Deep | Case::PledgedDeep => {
                job.nested.extend(jobs.pop().map(|below| world.jobs.add(below)));
            }
            Case::LargeRedo => job.write_bytes = Some(LARGE_BYTES),
            Case::Flat | Case::FirstContact | Case::Plain | Case::Pledged => {}
        }
        jobs.push(job);
    }
    let errand = Errand { script: world.jobs.errand(jobs), questions: Vec::new() };
    world.add_process(0, Role::Messenger(errand));
}
