//! The commands for trying Amalgam on one machine, and the example processes that they start.

pub mod demo;
pub mod freight;
pub mod old_size;
pub mod orders;
pub mod up;
