//! A burst of transactions on hot keys, as after an outage. Each victim tries again at once, so how
//! soon the jam clears depends on how soon each deadlock at the head of a queue is broken.

use std::time::Duration;

use amalgam::locks::Mode;
use amalgam_core::Time;
use rand::Rng;

use super::{
    script::{Request, Script},
    world::{Cost, Weather, World},
};

const HOSTS: u32 = 8;
const TICK: Duration = Duration::from_millis(10);
const LIMIT: Time = Time(120_000_000);

/// A key of rank r is drawn in proportion to 1 / r, for r in this range.
const RANKS: (f64, f64) = (5.0, 1e6);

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

/// Each transaction takes 3 to 8 locks in up to three stages, and keeps them through a commit.
pub fn jam(seed: u64, transactions: usize) -> Jam {
    let weather = Weather { release_us: 2_000..3_000, ..Weather::calm(100) };
    let mut world = World::new(HOSTS, weather, seed);
    // Photographs of such a graph would take far longer than the run.
    world.txns.settled = true;
    world.txns.victims_retry = true;
    for _ in 0..transactions {
        let begin = world.after(0..TICK.as_micros() as u64);
        let mut stages = vec![(begin, Vec::new()); world.random.random_range(1..=3)];
        for number in 0..world.random.random_range(3..=8) {
            let key = (RANKS.0 * (RANKS.1 / RANKS.0).powf(world.random.random())) as u64;
            let mode = if world.random.random_bool(0.7) { Mode::Exclusive } else { Mode::Shared };
            let stage = number % stages.len();
            stages[stage].1.push(Request::lock(key as u32 % HOSTS, key, mode));
        }
        let birth = world.any_host();
        world.run(Script { birth, age: begin.0, stages, abort_at: None, group: Some(0) });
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
