//! When a group does not open from logs whose files are copies.
//!
//! A start can tell that its files were copied, but not whether the copy is old. If a commit could be on no other
//! disks than such copies, and those that are lost, behind or silent, only the operator can rule out that it is gone.
//!
//! That is so only while some log is still the original, and seems to make up for the others. To put every log back
//! is the way to take a whole cluster back in time.

use amalgam_wire::replica::Position;

use super::{Answer, Group, Recovery};
use crate::replica::Seat;

/// The last term whose leader a replica has heard, until it hears one.
const NO_TERM: u64 = 0;

impl Group {
    /// It does until the group has a leader, or the first of a group of copies to recover would hold up the others.
    pub(super) fn counts_as_copy(&self) -> bool {
        self.run.has_copied_files && self.election.has_heard_leader(NO_TERM)
    }

    pub(super) fn rests_on_copies(&self, recovery: &Recovery) -> bool {
        let copies = self.unproven_copies(recovery);
        let is_original = |seat| {
            self.end_of(seat, recovery).is_some_and(|last| last.index > 0)
                && !self.is_copy(seat, recovery)
        };
        let may_lack_a_commit = |seat: &Seat| {
            copies.contains(seat)
                || self.end_of(*seat, recovery).is_none()
                || !self.quorums.recovers_by_count()
                    && self.seats_behind(recovery).any(|it| it == *seat)
        };
        !copies.is_empty()
            && (0..self.seats()).any(is_original)
            && (0..self.seats()).filter(may_lack_a_commit).count() >= self.quorums.majority
    }

    /// The seats whose logs are copies, and have been neither brought up to date nor vouched for.
    pub(super) fn unproven_copies(&self, recovery: &Recovery) -> Vec<Seat> {
        let may_be_old = |&seat: &Seat| match seat == self.seat {
            true => !self.run.is_up_to_date && !self.store.promises.rebuilding,
            false => matches!(recovery.tally.of(seat), Some(Answer::MayBeOld(_))),
        };
        (0..self.seats()).filter(|&it| self.is_copy(it, recovery)).filter(may_be_old).collect()
    }

    fn is_copy(&self, seat: Seat, recovery: &Recovery) -> bool {
        match seat == self.seat {
            true => self.counts_as_copy(),
            false => recovery.evidence.has_copied_files(seat),
        }
    }

    /// None if that log is lost, or its replica has not answered.
    fn end_of(&self, seat: Seat, recovery: &Recovery) -> Option<Position> {
        match seat == self.seat {
            true => (!self.store.promises.rebuilding).then(|| self.node.last()),
            false => recovery.tally.last_of(seat),
        }
    }
}
