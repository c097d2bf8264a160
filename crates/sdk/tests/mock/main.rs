//! The SDK against a daemon whose every notice the test chooses.

mod bursts;
mod counters;
mod daemon;
mod doors;
mod identity;
mod outcomes;
mod plans;
mod servers;
mod snapshots;
