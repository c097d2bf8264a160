//! Piecing a log together from disks that are damaged in different places.
//!
//! A replica that was salvaged counts as a lost disk, but its log is a true one, only short. So such
//! replicas pull each other's logs too, and each goes on from there with its own loose entries.
//!
//! It is *mended* once its log is no worse than the one that it had, if it knows where that ended and
//! has lost no promise. It is then what it would be had it started without damage and
//! [pulled](super::pull), and the gate takes it for that. If an entry is on no disk, none gets that far.

use amalgam_wire::replica::{Append, Rebuilding, Salvage};

use super::{Group, gate::Answer};
use crate::replica::{Seat, Turn};

impl Group {
    pub fn is_salvaged(&self) -> bool {
        self.store.promises.salvage.is_some()
    }

    pub(super) fn tell_rebuilding(&mut self, to: Seat, turn: &mut Turn) {
        let salvaged = self.is_salvaged().then(|| self.node.last());
        self.send(to, Rebuilding { salvaged }, turn);
    }

    pub(super) fn handle_rebuilding(&mut self, from: Seat, told: Rebuilding, turn: &mut Turn) {
        self.note_answer(from, Answer::Empty);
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
        if former_end.is_some_and(|it| it <= self.node.last()) {
            // The gate must know if its former log lacked a commit, which the pulls would hide.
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
