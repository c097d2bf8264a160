//! `amalgam gateway`, against real daemons. The conformance suite has the cases that it shares with the SDKs.

mod batches;
mod bodies;
mod client;
mod contract;
mod examples;
mod faults;
#[path = "../sdk/fleet.rs"]
#[expect(dead_code, reason = "the SDK's tests use the rest")]
mod fleet;
mod flows;
mod loose_ends;
#[path = "../shared/policy.rs"]
mod policy;
mod process;
mod refusals;
mod rights;
#[path = "../sdk/slow_socket.rs"]
mod slow_socket;
mod snapshots;
mod takeovers;
mod tokens;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
