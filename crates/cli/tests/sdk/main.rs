//! The SDK and the example, against real daemons.

mod commands;
mod coordinator_log;
mod costs;
mod crashes;
mod deploys;
mod doors;
mod events;
mod example;
mod fleet;
mod guides;
mod handlers;
mod java_votes;
mod jetstream;
mod large;
mod limits;
mod long_work;
mod loose_ends;
mod meter;
mod once;
mod oversize;
mod owners;
mod parallel_calls;
mod plans;
#[path = "../shared/policy.rs"]
mod policy;
mod probe;
mod raw_log;
mod refusals;
mod rights;
mod scans;
mod services;
mod slow_socket;
mod styles;
mod transports;
mod trees;
mod tripwire;
