//! The commands that put real processes under load and faults, and judge what happened.

pub mod bare;
pub mod bench;
pub mod cells;
pub mod chaos;
pub mod check;
pub mod compare;
pub mod failover;
mod findings;
pub mod merge;
pub mod replay;
pub mod takeover;
