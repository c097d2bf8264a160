//! Transactions on hot keys: a steady flow, and a burst as after an outage. Each victim tries again
//! at once, so how soon a jam clears depends on how soon each deadlock at the head of a queue is broken.

use std::time::Duration;

use amalgam::locks::Mode;
use amalgam_core::Time;
use rand::Rng;

use super::{
    census::Census,
    script::{Request, Script},
    world::{Cost, Event, Weather, World},
};

const HOSTS: u32 = 8;
const TICK: Duration = Duration::from_millis(10);
const LIMIT: Time = Time(120_000_000);
const DEADLINE: Duration = Duration::from_secs(10);
const LINGER: Duration = Duration::from_millis(300);
const SAMPLES_PER_SECOND: u32 = 10;
const SAMPLE: Duration = Duration::from_millis(1000 / SAMPLES_PER_SECOND as u64);

/// A key of rank r is drawn in proportion to 1 / r, for r in this range.
const RANKS: (f64, f64) = (5.0, 1e6);
const COLD_RANKS: (f64, f64) = (1e8, 1e9);

/// How long [`lingering`] runs.
pub const LINGERING_SECONDS: u32 = 5;

/// How a jam went.
#[derive(Debug)]
pub struct Jam {
    /// Until all had committed, if they did within two minutes.
    pub cleared_after: Option<Duration>,
    /// Tries that were aborted for a deadlock.
    pub victims: usize,
    /// In all that time.
    pub cost: Cost,
}

/// So many begin at once.
pub fn jam(seed: u64, transactions: usize) -> Jam {
    let weather = Weather { release_us: 2_000..3_000, ..Weather::calm(100) };
    let mut world = World::new(HOSTS, weather, seed);
    // Photographs of such a graph would take far longer than the run.
    world.txns.settled = true;
    world.txns.victims_retry = true;
    for _ in 0..transactions {
        let begin = world.after(0..TICK.as_micros() as u64);
        let script = script(&mut world, begin, RANKS);
        world.run(script);
    }
    let is_clear = |world: &World| world.txns.unfinished_groups().next().is_none();
    while world.now == Time(0) || (!is_clear(&world) && world.now < LIMIT) {
        world.run_until(world.now + TICK);
    }
    Jam {
        cleared_after: is_clear(&world).then(|| world.now.since(Time(0))),
        victims: world.txns.victims.len(),
        cost: world.cost(),
    }
}

/// What a steady flow of transactions got, and what it cost.
#[derive(Debug)]
pub struct Flow {
    /// From the first begin to the request to commit.
    pub p99: Duration,
    /// The same.
    pub worst: Duration,
    /// Tries that were aborted for a deadlock.
    pub victims: usize,
    /// Of the detectors, for each transaction.
    pub messages_each: f64,
}

/// 150 a second for each host, for 5 s. The hottest key gets about 50 updates a second.
pub fn flow(seed: u64, hosts: u32, one_way_us: u64) -> Flow {
    let one_way = one_way_us..one_way_us * 3 / 2;
    let release_us = 3 * one_way.start + 1_000..3 * one_way.end + 1_000;
    let weather = Weather { one_way_us: one_way, release_us, ..Weather::calm(one_way_us) };
    let mut world = World::new(hosts, weather, seed);
    (world.txns.settled, world.txns.victims_retry) = (true, true);
    let transactions = 5 * 150 * hosts as usize;
    for _ in 0..transactions {
        let begin = world.after(0..5_000_000);
        let script = script(&mut world, begin, (0.85 * f64::from(hosts), 1e8));
        world.run(script);
    }
    world.run_until(Time(10_000_000));
    let mut took = std::mem::take(&mut world.txns.took);
    took.resize(transactions, Duration::MAX);
    took.sort_unstable();
    Flow {
        p99: took[transactions * 99 / 100],
        worst: took[transactions - 1],
        victims: world.txns.victims.len(),
        messages_each: world.cost().messages as f64 / transactions as f64,
    }
}

/// What the detectors spend in [`LINGERING_SECONDS`] of 150 transactions a second for each host, on keys
/// that are not hot. One in so many keeps its locks for 300 ms, and another waits for it.
pub fn lingering(seed: u64, hosts: u32, one_in: u32) -> Cost {
    let mut world = World::new(hosts, Weather::calm(250), seed);
    world.txns.settled = true;
    for _ in 0..LINGERING_SECONDS * SAMPLES_PER_SECOND {
        for _ in 0..150 * hosts / SAMPLES_PER_SECOND {
            let begin = world.after(0..SAMPLE.as_micros() as u64);
            let mut first = script(&mut world, begin, COLD_RANKS);
            if world.random.random_ratio(1, one_in) {
                let (later, mut second) = (begin + TICK, script(&mut world, begin, COLD_RANKS));
                let key = world.random.random::<u32>();
                let wanted = Request::lock(world.any_host(), key.into(), Mode::Exclusive);
                first.stages[0].1.push(wanted);
                second.stages.push((later, vec![wanted]));
                first.stages.push((begin + LINGER, Vec::new()));
                world.run(second);
            }
            world.run(first);
        }
        world.run_until(world.now + SAMPLE);
    }
    world.cost()
}

/// What became of a load that its keys could not bear.
#[derive(Debug)]
pub struct Gridlock {
    /// The longest that any one cycle was seen to stand, in steps of 100 ms.
    pub longest_deadlock: Duration,
    /// The most that stood at once.
    pub waits: usize,
    /// Transactions that were aborted for a deadlock.
    pub victims: usize,
    /// Those that asked to commit.
    pub commits: usize,
    /// In all that time.
    pub cost: Cost,
}

/// So many begin in each second, on keys that are far too hot. Nobody is turned away or yields, and
/// nobody tries again. A message takes from half of `one_way` to all of it.
pub fn gridlock(seed: u64, hosts: u32, rate: u32, one_way: Duration, seconds: u32) -> Gridlock {
    troubled_gridlock(seed, hosts, rate, one_way, seconds, Trouble::None)
}

/// What else goes wrong in a gridlock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Nothing.
    None,
    /// Of the detectors' messages, one in twenty is lost, one is late and one is repeated.
    Loss,
    /// The detectors of two hosts cannot hear each other.
    CutLink,
    /// Half of the hosts that begin a sweep are restarted within 100 ms.
    DyingSweepers,
    /// What two of the detectors send takes so much longer.
    SlowHosts(Duration),
    /// One host ends a turn only this often.
    Starved(Duration),
}

/// The same as [`gridlock`].
pub fn troubled_gridlock(
    seed: u64,
    hosts: u32,
    rate: u32,
    one_way: Duration,
    seconds: u32,
    trouble: Trouble,
) -> Gridlock {
    let one_way_us = one_way.as_micros() as u64;
    let mut weather =
        Weather { one_way_us: one_way_us / 2..one_way_us, ..Weather::calm(one_way_us) };
    match trouble {
        Trouble::None | Trouble::DyingSweepers => {}
        Trouble::Loss => weather.mishap = 0.05,
        Trouble::CutLink => weather.cut_link = Some([0, 1]),
        Trouble::SlowHosts(lag) => weather.slow = (0..2, lag),
        Trouble::Starved(turn) => weather.starved = (0..1, turn),
    }
    let mut sweeps = vec![0; hosts as usize];
    let mut world = World::new(hosts, weather, seed);
    (world.txns.settled, world.census) = (true, Some(Census::default()));
    let (mut longest_deadlock, mut waits) = (Duration::ZERO, 0);
    for _ in 0..seconds * SAMPLES_PER_SECOND {
        for _ in 0..rate / SAMPLES_PER_SECOND {
            let begin = world.after(0..SAMPLE.as_micros() as u64);
            let script = script(&mut world, begin, (0.85 * f64::from(hosts), 1e8));
            world.run(Script { abort_at: Some(begin + DEADLINE), ..script });
        }
        world.run_until(world.now + SAMPLE);
        if trouble == Trouble::DyingSweepers {
            restart_sweepers(&mut world, &mut sweeps);
        }
        let Some(census) = &world.census else { continue };
        waits = waits.max(census.waits());
        let is_active = |txn| world.txns.is_active(txn);
        while census.has_cycle(world.now, longest_deadlock + SAMPLE, is_active) {
            longest_deadlock += SAMPLE;
        }
    }
    let (victims, commits) = (world.txns.victims.len(), world.txns.took.len());
    Gridlock { longest_deadlock, waits, victims, commits, cost: world.cost() }
}

/// Each host that has begun a sweep since the last look is restarted, with an even chance.
fn restart_sweepers(world: &mut World, sweeps: &mut [u64]) {
    for (host, seen) in (0..).zip(sweeps) {
        let begun = world.hosts[host as usize].count("sweeps");
        if std::mem::replace(seen, begun) < begun && world.random.random_bool(0.5) {
            world.schedule(world.now, Event::Restart(host));
        }
    }
}

/// It takes 3 to 8 locks in up to three stages, and keeps them through a commit.
fn script(world: &mut World, begin: Time, ranks: (f64, f64)) -> Script {
    let mut stages = vec![(begin, Vec::new()); world.random.random_range(1..=3)];
    for number in 0..world.random.random_range(3..=8) {
        let key = (ranks.0 * (ranks.1 / ranks.0).powf(world.random.random())) as u64;
        let mode = if world.random.random_bool(0.7) { Mode::Exclusive } else { Mode::Shared };
        let stage = number % stages.len();
        stages[stage].1.push(Request::lock(key as u32 % world.hosts.len() as u32, key, mode));
    }
    Script { birth: world.any_host(), age: begin.0, stages, abort_at: None, group: Some(0) }
}
