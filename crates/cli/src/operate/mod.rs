//! The commands that set a cluster up, run its daemons and change it.

pub mod admin;
pub mod backup;
pub mod daemon;
pub mod fleet;
pub mod init;
pub mod rescue;
pub mod service;
