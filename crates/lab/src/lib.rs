//! Local clusters, faults, traces, the benchmark and the history checker.

pub mod cluster;
pub mod faults;
pub mod history;
pub mod trace;
pub mod workload;
