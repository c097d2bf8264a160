//! The SDK and the example, against real daemons.

mod commands;
mod coordinator_log;
mod costs;
mod crashes;
mod events;
mod example;
mod fleet;
mod guides;
mod handlers;
mod large;
mod limits;
mod long_work;
mod loose_ends;
mod meter;
mod once;
mod oversize;
mod owners;
mod probe;
mod raw_log;
mod refusals;
mod scans;
mod services;
mod styles;
mod transports;
mod trees;
mod tripwire;
