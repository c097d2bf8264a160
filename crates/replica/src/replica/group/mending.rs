//! Piecing a log together from disks that are damaged in different places.
//!
//! A replica that was salvaged counts as a lost disk, but its log is a true one, only short. So such
//! replicas pull each other's logs too, and each goes on from there with its own loose entries.
//!
//! It is *mended* once its log is no worse than the one that it had, if it knows where that ended and
//! has lost no promise. It is then what it would be had it started without damage and
//! [pulled](super::pull), and its recovery takes it for that. If an entry is on no disk, none gets that far.

use amalgam_wire::replica::{Append, Fetch, Rebuilding, Salvage};

use super::{Group, recovery::Answer};
use crate::replica::{Seat, Turn};

impl Group {
    pub fn is_salvaged(&self) -> bool {
        self.store.promises.salvage.is_some()
    }

    /// Whether the cleaner must stop short of a hole for its sake.
    pub fn needs_holes(&self) -> bool {
        self.store.has_holes() || self.is_salvaged() && !self.copying.is_whole_elsewhere
    }

    /// A pull waits for room, and the cleaner for the pull. The answer to any fetch says if a replica has every record.
    pub(super) fn ask_if_hole_can_go(&mut self, holder: Seat, turn: &mut Turn) {
        if self.is_salvaged() && turn.disk.needs_room() && turn.disk.is_held_by_hole() {
            self.send(holder, Fetch::default(), turn);
        }
    }

    /// Another replica has every record of the entries up to this index.
    pub(super) fn note_has_all_at(&mut self, index: Option<u64>, turn: &Turn) {
        let Some(Salvage { end }) = self.store.promises.salvage else { return };
        let known = [end, self.store.last_loose(), Some(self.node.last())].into_iter().flatten();
        self.copying.is_whole_elsewhere |=
            turn.disk.needs_room() && index >= known.map(|it| it.index).max();
    }

    pub(super) fn tell_rebuilding(&mut self, to: Seat, turn: &mut Turn) {
        let salvaged = self.is_salvaged().then(|| self.node.last());
        self.send(
            to,
            Rebuilding { salvaged, is_untouched: self.is_untouched().then_some(true) },
            turn,
        );
    }

    pub(super) fn handle_rebuilding(&mut self, from: Seat, told: Rebuilding, turn: &mut Turn) {
        self.note_answer(from, Answer::Empty);
        self.note_untouched(from, told.is_untouched(), turn);
        if self.is_salvaged() && told.salvaged > Some(self.node.last()) {
            self.start_pull(from, turn);
        }
    }

    pub(super) fn tick_mending(&mut self, turn: &mut Turn) {
        let Some(Salvage { end: former_end }) = self.store.promises.salvage else { return };
        let end = self.node.end();
        let entries = self.store.take_loose(end);
        if !entries.is_empty() {
            let (after, checksum) = (end.position, end.checksum);
            self.node.adopt(Append { after, checksum, entries, ..Append::default() });
            self.settle(turn);
        }
        if former_end.is_some_and(|it| it <= self.node.last() || planted!("mended-too-soon")) {
            // Its recovery must know if its former log lacked a commit, which the pulls would hide.
            if former_end < self.applied_in_epoch() {
                self.store.promises.was_behind = Some(true);
            }
            self.store.end_salvage();
            self.store.promises.rebuilding = false;
            self.write_promises(turn);
            turn.out.count("replicas_mended");
        }
    }
}
