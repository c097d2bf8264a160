//! What the lock queues make of the standard mix at full size, in seconds and on one core.
//!
//! ```sh
//! cargo run --release --example crowd -- --hosts 400 --services 30 --rate 60000 --seconds 6 --fault pause@2s+1s:4-7
//! ```
//!
//! The lock tables and the detectors are the real ones. Calls and commits are only delays, every
//! fault is a pause, and nothing is ever short of processor time or bandwidth.

mod transactions;
mod world;

use amalgam_lab::workload::Workload;
use amalgam_wire::Reason;
use clap::Parser;

use self::world::World;

const SECOND_US: u64 = 1_000_000;
const DRAIN_US: u64 = 2 * SECOND_US;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    workload: Workload,
    /// The least time from one host to another; the most is half as much again
    #[arg(long, default_value_t = 1000)]
    one_way_us: u64,
    /// The least time for the commit call; the most is half as much again
    #[arg(long, default_value_t = 4000)]
    commit_us: u64,
}

/// What became of the transactions that were due in one second.
#[derive(Clone, Default)]
struct Second {
    due: usize,
    latencies_us: Vec<u64>,
    aborts: Vec<Reason>,
}

fn main() {
    let options = Options::parse();
    let mut world = World::new(&options);
    for plan in options.workload.transactions() {
        world.run_until(plan.at_us);
        world.submit(plan);
    }
    world.run_until(world.now + DRAIN_US);
    println!("second    due unfinished   p50 ms   p99 ms p99.9 ms deadlock overload  failure");
    for (index, Second { due, latencies_us, aborts }) in world.seconds.iter_mut().enumerate() {
        latencies_us.sort_unstable();
        print!("{index:6} {due:6} {:10}", *due - latencies_us.len());
        for share in [0.5, 0.99, 0.999] {
            let latency_us = latencies_us.get((*due as f64 * share) as usize);
            print!(" {:8.1}", latency_us.map_or(f64::INFINITY, |&us| us as f64 / 1e3));
        }
        for reason in [Reason::Deadlock, Reason::Overload, Reason::Failure] {
            print!(" {:8}", aborts.iter().filter(|&&other| other == reason).count());
        }
        println!();
    }
    println!("{} messages between detectors", world.detector_messages);
}
