//! How large the fixtures' clusters are.

use amalgam_lab::cluster::Hosts;

/// Four, whose margins are narrowest. `scripts/test` runs the tests that `.config/nextest.toml` names once more with
/// six, which users get.
pub fn replicas() -> u32 {
    if std::env::var_os("SIX_REPLICAS").is_some() { 6 } else { 4 }
}

/// So many hosts, or six if that many replicas need more.
pub fn hosts(count: u32) -> Hosts {
    let count = if replicas() == 6 { count.max(6) } else { count };
    Hosts::New { count, replicas: Some(count.min(replicas())) }
}
