//! How large the fixtures' clusters are.

use amalgam_lab::cluster::Hosts;

/// So many hosts, with at most four replicas, whose margins are narrowest. `scripts/test` runs the tests that
/// `.config/nextest.toml` names once more with six replicas, which users get, and so with at least six hosts.
pub fn hosts(count: u32) -> Hosts {
    match std::env::var_os("SIX_REPLICAS") {
        Some(_) => Hosts::New { count: count.max(6), replicas: Some(6) },
        None => Hosts::New { count, replicas: Some(count.min(4)) },
    }
}
