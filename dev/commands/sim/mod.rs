//! The commands that run the simulator.

pub mod deadlock;
pub mod load;
pub mod seeds;
