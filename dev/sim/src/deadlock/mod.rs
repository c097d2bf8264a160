//! The deadlock detectors and the SDK's lock tables under one seed, judged against the true global
//! graph. The transaction manager is only a model here, so that a run can afford 400 hosts or a
//! million victims.
//!
//! [`race()`] looks for false victims and for deadlocks that last. [`cases`] measures the detectors
//! on graphs of known shape.

pub mod cases;
mod census;
mod jam;
mod race;
mod script;
mod server;
mod shapes;
#[cfg(test)]
mod tests;
mod transactions;
mod truth;
mod world;

pub use jam::{
    Flow, Gridlock, Jam, LINGERING_SECONDS, Trouble, flow, gridlock, jam, lingering,
    troubled_gridlock,
};
pub use race::{Races, race, race_beside_cuts};
pub use shapes::Closing;
pub use world::Cost;
