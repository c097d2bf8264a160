//! When a replica of four cannot rely on two others that say they are up to date.
//!
//! A machine that was rolled back with its memory still says so, and so does one whose clone has booted and gone on
//! without it. If the second has missed a commit, and the asker's disk has forgotten it, only the fourth replica has
//! it. So the asker hears all four, unless it can rule that out. A VM generation does not: it shows no such clone.

use super::{Group, Recovery};
use crate::replica::directory::Directory;

impl Group {
    /// Whether a rollback elsewhere could cost a commit, for a replica that has no proof of its own disk.
    pub(super) fn minds_rollbacks(&self, directory: &Directory) -> bool {
        let has_sound_disk = (directory.disks_are_never_restored || planted!("gate-gives-up"))
            && !self.knows_of_bad_disk()
            || planted!("no-gate");
        self.quorums.rollback_can_mislead()
            && !directory.map.machines_are_never_rolled_back()
            && !directory.trusts_vouchers
            && !has_sound_disk
    }

    /// The same, after the answers so far.
    pub(super) fn could_be_misled(&self, recovery: &Recovery, directory: &Directory) -> bool {
        self.minds_rollbacks(directory) && !self.is_unused_since_reopening(recovery)
    }
}
