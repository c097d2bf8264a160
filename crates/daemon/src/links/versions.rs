//! Which versions of the protocol may share a link.
//!
//! The name in the TLS handshake never changes, and each greeting has its sender's versions. So a later
//! build can speak two versions, and link with both its predecessor and its own kind.

use amalgam_wire::{PEER_VERSION, PEER_VERSION_MIN};

#[derive(Clone, Copy, Debug)]
pub struct Versions {
    /// The range that a daemon understands.
    pub lowest: u32,
    pub highest: u32,
    /// The one in which it sends.
    pub active: u32,
}

impl Versions {
    pub const OURS: Self =
        Self { lowest: PEER_VERSION_MIN, highest: PEER_VERSION, active: PEER_VERSION };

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
