//! Local clusters, faults, traces, the benchmark and the history checker.

mod alarm;
pub mod bench;
pub mod cells;
pub mod chaos;
pub mod check;
pub mod cluster;
pub mod cpu;
pub mod faults;
pub mod history;
pub mod peer;
pub mod postgres;
pub mod replay;
pub mod report;
pub mod takeover;
pub mod trace;
pub mod workload;
