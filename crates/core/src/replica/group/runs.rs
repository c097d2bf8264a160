//! Evidence that a disk lacks a run of its own, which outlives restarts on both sides.
//!
//! A run says nothing before its incarnation is durable. So each disk keeps the spans of incarnations that
//! it has *skipped* since it last passed the gate, and each replica the earlier ones that it has *met* since
//! their seat last did. A run that was met and skipped has run from another disk, and this one is old.

use amalgam_wire::replica::{Met, Skipped};

use super::{Gate, Group};
use crate::replica::Seat;

/// So many spans are kept, and so many runs of each seat. A loop of crashes pushes out those in the
/// middle, since the first are nearest to the last run that can have committed.
const KEPT_MAX: usize = 4;

impl Group {
    /// It is about to go from its present incarnation to this one.
    pub(super) fn note_skipped(&mut self, before: u64) {
        let promises = &mut self.store.promises;
        promises.skipped.push(Skipped { after: promises.incarnations[self.seat], before });
        if promises.skipped.len() > KEPT_MAX {
            promises.skipped.remove(KEPT_MAX / 2);
        }
    }

    pub(super) fn note_met(&mut self, seat: Seat, incarnation: u64) {
        let (met, seat) = (&mut self.store.promises.met, seat as u32);
        let place = met.binary_search_by_key(&(seat, incarnation), |it| (it.seat, it.incarnation));
        if let (Err(at), 1..) = (place, incarnation) {
            met.insert(at, Met { seat, incarnation });
            let first = met.partition_point(|it| it.seat < seat);
            if met.get(first + KEPT_MAX).is_some_and(|it| it.seat == seat) {
                met.remove(first + KEPT_MAX / 2);
            }
        }
    }

    /// That seat's present run is current. A disk that lacks an earlier one lacks this one too.
    pub(super) fn forget_met(&mut self, seat: Seat) {
        self.store.promises.met.retain(|it| it.seat as Seat != seat);
    }

    /// The seats without proof whose disks lack a run.
    ///
    /// One bad disk must not make a majority with sound ones that are behind. So a single one is not counted
    /// if the seats are odd, or while the newcomers of a reopening pass for lost disks.
    pub(super) fn seats_that_lack_a_run(&self, gate: &Gate) -> Vec<Seat> {
        let promises = &self.store.promises;
        let lacks_run = |&seat: &Seat| {
            let skipped = match seat == self.seat {
                true if self.is_current || promises.rebuilding => &[],
                true => &promises.skipped[..],
                false => gate.skipped_by(seat),
            };
            let mut met = promises.met.iter().chain(gate.met());
            met.any(|&Met { seat: of, incarnation }| {
                let is_within = |it: &Skipped| it.after < incarnation && incarnation < it.before;
                of as Seat == seat && skipped.iter().any(is_within)
            })
        };
        let seats = Vec::from_iter((0..self.seats()).filter(lacks_run));
        let counts_one = self.seats().is_multiple_of(2) && !self.is_just_reopened();
        if seats.len() > 1 || counts_one { seats } else { Vec::new() }
    }
}
