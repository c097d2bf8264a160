//! When a replica of four cannot rely on two others that say they are up to date.
//!
//! A machine that was rolled back with its memory still says so. If the second has missed a commit, and the asker's
//! disk has forgotten it, only the fourth replica has it. So the asker hears all four, unless it can rule that out.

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
            && !has_sound_disk
    }

    /// The same, after the answers so far.
    pub(super) fn could_be_misled(&self, recovery: &Recovery, directory: &Directory) -> bool {
        self.minds_rollbacks(directory)
            && !self.has_vouchers_with_generations(recovery)
            && !self.is_unused_since_reopening(recovery)
    }

    /// Whether enough replicas are up to date, and each of those would have noticed a rollback.
    fn has_vouchers_with_generations(&self, Recovery { tally, evidence, .. }: &Recovery) -> bool {
        let vouchers = || tally.others().filter(|&seat| tally.is_up_to_date(seat));
        vouchers().count() >= self.quorums.overlap_of_others()
            && vouchers().all(|seat| evidence.shows_vm_generation(seat))
    }
}
