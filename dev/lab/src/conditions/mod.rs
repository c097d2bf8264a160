//! What real machines do to a cluster when nothing has failed: packets take their time, and some
//! hosts keep losing their CPU. These are not faults, so they excuse nothing to the checker.

mod network;
mod slices;
mod spread;

pub use network::SlowNetwork;
pub use slices::Slices;
pub use spread::Spread;

#[cfg(test)]
mod tests;
