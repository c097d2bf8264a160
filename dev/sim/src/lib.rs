//! The production state machines under one seed.
//!
//! A [`run()`] builds a cluster of real [`amalgam_core::Host`]s, with the SDK's store and lock table
//! in their servers, on a network, disks and clocks that exist only in memory. The seed draws the
//! cluster's size and settings, its workload and its faults (`mix`), and every later choice, so it
//! replays exactly. `world` moves the machines, `actors` are the processes on them, `faults` harms
//! them, `truth` knows what really happened and judges it, and `progress` and `health` judge
//! what should have happened by now. Start at `run.rs`.

mod actors;
mod campaign;
mod cost;
pub mod deadlock;
mod dice;
mod faults;
mod gates;
mod health;
pub mod load;
mod mix;
mod progress;
mod run;
mod truth;
mod world;

pub use campaign::{Campaign, RARE_PATHS, SEEDS_FOR_RARE_PATHS};
pub use cost::{Case, Cost, Shape, TotalCost, cost, total_cost};
pub use run::{
    AMNESIA, DEFAULTS, EARLY_LOCKS, FAILOVER, LAST_CALLS, MIGRATION, NEVER_ROLLED_BACK, PLANS,
    REVERT, Report, SNAPSHOTS, TWIN, UNTUNED, VETOES, is_set_back, run,
};
pub use truth::{Judge, Violation};
pub use world::{Counters, Tracer};
