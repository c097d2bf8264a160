//! When a group does not open from logs whose files are copies.
//!
//! A start can tell that its files were copied, but not whether the copy is old. If a commit could be on no other
//! disks than such copies, and those that are lost, behind or silent, only the operator can rule out that it is gone.
//!
//! That is so only while some log is still the original, and seems to make up for the others. To put every log back
//! is the way to take a whole cluster back in time.

use super::{Answer, Group, Recovery};
use crate::replica::{Seat, directory::Directory};

/// The last term whose leader a replica has heard, until it hears one.
const NO_TERM: u64 = 0;

impl Group {
    /// It does until the group has a leader, or the first of a group of copies to recover would hold up the others.
    pub(super) fn counts_as_copy(&self, directory: &Directory) -> bool {
        directory.has_copied_files && self.election.has_heard_leader(NO_TERM)
    }

    pub(super) fn rests_on_copies(&self, recovery: &Recovery, directory: &Directory) -> bool {
        let copies = self.unproven_copies(recovery, directory);
        let is_original = |seat| {
            self.shows_log(seat, recovery) && !self.has_copied_files(seat, recovery, directory)
        };
        let may_lack_a_commit = |seat: &Seat| {
            copies.contains(seat)
                || !self.shows_log(*seat, recovery)
                || self.seats_behind(recovery).any(|it| it == *seat)
                    && !self.quorums.recovers_by_count()
        };
        !copies.is_empty()
            && (0..self.seats()).any(is_original)
            && (0..self.seats()).filter(may_lack_a_commit).count() >= self.quorums.majority
    }

    /// The seats whose logs are copies, and have been neither brought up to date nor vouched for.
    pub(super) fn unproven_copies(&self, recovery: &Recovery, directory: &Directory) -> Vec<Seat> {
        let may_be_old = |&seat: &Seat| match seat == self.seat {
            true => !self.run.is_up_to_date && !self.store.promises.rebuilding,
            false => matches!(recovery.tally.of(seat), Some(Answer::MayBeOld(_))),
        };
        let copies = (0..self.seats()).filter(|&it| self.has_copied_files(it, recovery, directory));
        copies.filter(may_be_old).collect()
    }

    fn has_copied_files(&self, seat: Seat, recovery: &Recovery, directory: &Directory) -> bool {
        match seat == self.seat {
            true => self.counts_as_copy(directory),
            false => recovery.evidence.has_copied_files(seat),
        }
    }

    fn shows_log(&self, seat: Seat, recovery: &Recovery) -> bool {
        match seat == self.seat {
            true => !self.store.promises.rebuilding,
            false => recovery.tally.last_of(seat).is_some(),
        }
    }
}
