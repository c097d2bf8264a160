//! Which version of the protocol a fleet has reached. An [upgrade](crate::operator) raises it with two decrees.

use amalgam_core::log::FORMAT;
use amalgam_wire::{PEER_VERSION, PEER_VERSION_MIN, fleet::Decree};

use super::Cluster;

/// This build must touch nothing of such a fleet, since it would skip the records that it does not know.
#[derive(Debug, thiserror::Error)]
#[error(
    "the fleet has been upgraded to protocol {0} for good, and this release knows only up to \
     {PEER_VERSION}; install a later one"
)]
pub(super) struct Outdated(u32);

impl Cluster {
    /// The version that every host's release must know.
    pub fn required_protocol(&self) -> u32 {
        self.recorded_protocol(true).max(PEER_VERSION_MIN)
    }

    /// The version that hosts write and send.
    pub fn active_protocol(&self) -> u32 {
        self.recorded_protocol(false).max(PEER_VERSION_MIN)
    }

    /// Whether the fleet is known to use a version that this build can speak.
    pub fn can_roll(&self) -> bool {
        self.recorded_protocol(false) >= PEER_VERSION_MIN
    }

    /// The format that labels name. Release 0.3.0 knows protocol 11 but reads no label above 10, so they name that
    /// while a host may go back to it.
    pub(crate) fn log_format(&self) -> u32 {
        if self.can_roll() && self.required_protocol() == 11 { 10 } else { FORMAT }
    }

    /// Whether it is known to have been founded after labels began to name their cluster.
    pub(crate) fn is_young(&self) -> bool {
        self.first_protocol.is_some()
    }

    pub(super) fn check_protocol(&self) -> Result<(), Outdated> {
        let required = self.required_protocol();
        if required <= PEER_VERSION { Ok(()) } else { Err(Outdated(required)) }
    }

    /// 0 if the map names none.
    fn recorded_protocol(&self, even_if_inactive: bool) -> u32 {
        let upgrades = self.decrees().filter_map(|decree| match decree {
            Decree::Upgrade(it) if it.is_active || even_if_inactive => Some(it.protocol),
            _ => None,
        });
        upgrades.chain(self.first_protocol).max().unwrap_or(0)
    }
}
