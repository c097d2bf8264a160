//! Local clusters, faults, traces, the benchmark and the history checker.
