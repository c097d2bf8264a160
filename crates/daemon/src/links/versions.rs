//! Which versions of the protocol may share a link.
//!
//! The name in the TLS handshake never changes, and each greeting has its sender's versions. So a later
//! build can speak two versions, and link with both its predecessor and its own kind.

use amalgam_wire::{HostId, PEER_VERSION, PEER_VERSION_MIN};

use super::{Links, connection::invalid};
use crate::{Cluster, poller::Turn};

#[derive(Clone, Copy, Debug)]
pub struct Versions {
    /// The range that a daemon understands.
    pub lowest: u32,
    pub highest: u32,
    /// The latest that it may send. It speaks the one before until all hosts require this one.
    pub active: u32,
}

impl Versions {
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            lowest: PEER_VERSION_MIN,
            highest: PEER_VERSION,
            active: cluster.required_protocol(),
        }
    }

    /// Each must understand what the other sends. Both ends come to the same verdict.
    pub fn agree_with(self, theirs: Self) -> Result<(), String> {
        self.admit(theirs.active).and_then(|()| theirs.admit(self.active))
    }

    pub fn admit(self, version: u32) -> Result<(), String> {
        let Self { lowest, highest, .. } = self;
        (lowest..=highest).contains(&version).then_some(()).ok_or_else(|| {
            format!(
                "one end sends version {version} of the protocol, and the other understands \
                 versions {lowest} to {highest}"
            )
        })
    }
}

impl Links {
    /// Whether the peer has heard of an upgrade that this host has not. Its messages are dropped until then,
    /// since this host could pass their records on to a host of the previous release.
    pub(super) fn is_ahead(&self, peer: HostId) -> bool {
        self.peers[peer as usize]
            .link
            .is_some_and(|(_, it)| it.versions.active > self.versions.active)
    }

    /// From now on, links only with hosts that know this version.
    pub(super) fn require(&mut self, version: u32, turn: &mut Turn) {
        let before = std::mem::replace(&mut self.versions.active, version);
        let links = self.peers.iter().filter_map(|peer| peer.link).filter(|_| version > before);
        for (id, greeting) in Vec::from_iter(links) {
            if let Err(why) = self.versions.agree_with(greeting.versions) {
                self.fail(id, &invalid(why), turn);
            } else if greeting.versions.active > before {
                // Both cores must hear that messages were lost.
                self.fail(id, &std::io::Error::other("it heard of the upgrade first"), turn);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_builds_link_only_if_each_understands_what_the_other_sends() {
        let build = |lowest, highest, active| Versions { lowest, highest, active };
        for (later, links) in
            [(build(8, 9, 8), true), (build(8, 9, 9), false), (build(9, 10, 9), false)]
        {
            assert_eq!(build(8, 8, 8).agree_with(later).is_ok(), links);
            assert_eq!(later.agree_with(build(8, 8, 8)).is_ok(), links);
        }
    }
}
