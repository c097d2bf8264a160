//! What a replica at the [gate](super::gate) can be told of its disk and its forerunner: by the
//! [marker](crate::replica::marker), or by the operator.
//!
//! An old machine that boots again knows of no move, and looks like any reboot. So each replica
//! remembers the last machine that claimed each seat, and tells whoever knocks.

use amalgam_wire::{
    fleet::Assurance,
    replica::{Mark, Whereabouts},
};

use super::{Disk, Gate, Group};
use crate::replica::{Seat, Turn};

impl Group {
    /// What the next run may rely on. A replica that has pulled must have that on its disk first.
    pub fn mark(&self, disk: &Disk) -> Option<Mark> {
        let incarnation = *self.store.promises.incarnations.get(self.seat)?;
        let is_void = self.is_halted || self.is_overruled;
        let is_proven = !is_void
            && (self.is_current || planted!("marker-before-gate"))
            && !self.store.promises.rebuilding
            && disk.is_durable(self.current_with);
        is_proven.then_some(Mark { group: self.store.group, incarnation, ..Mark::default() })
    }

    /// The log is known to be old. It stays, in case that all better ones are gone, but is not shown.
    pub fn give_up_disk(&mut self, turn: &mut Turn) {
        (self.store.promises.rebuilding, self.store.promises.founding) = (true, false);
        self.store.promises.salvage.iter_mut().for_each(|it| it.end = None);
        self.write_promises(turn);
    }

    /// One that has resumed had been heard by all already.
    pub fn begin_as_replacement(&mut self, turn: &Turn) {
        if !self.is_current && !self.is_apprentice() {
            self.note_other_copy(turn);
        }
    }

    /// For the start of a replacement. A log that has been in service and names no machine is of an earlier version.
    pub fn note_if_upgraded(&mut self, turn: &Turn) {
        let promises = &self.store.promises;
        self.is_upgraded = self.is_replacement
            && turn.directory.machine != 0
            && promises.machines.iter().all(|&machine| machine == 0)
            && !promises.rebuilding
            && self.node.last().index > 0;
    }

    pub fn is_upgraded(&self) -> bool {
        self.is_upgraded
    }

    /// To copy a host's directory is one way to restore it.
    pub(super) fn note_other_copy(&mut self, turn: &Turn) {
        self.is_replacement =
            !turn.directory.disks_are_never_restored && !planted!("replacement-hears-two");
        self.is_upgraded = false;
        (self.is_alone, self.found) = (false, self.found.filter(|_| self.store.promises.founding));
    }

    pub(super) fn whereabouts(&self, turn: &Turn) -> Option<Whereabouts> {
        // A claim would wipe out what the others know of an earlier machine.
        let has_moved = self.is_replacement && !self.is_upgraded;
        let (machine, is_claim) =
            (turn.directory.machine, self.is_current || has_moved || self.is_alone);
        (machine != 0).then_some(Whereabouts { machine, is_claim })
    }

    pub(super) fn machine_in(&self, seat: Seat) -> Option<u32> {
        self.store.promises.machines.get(seat).copied().filter(|&machine| machine != 0)
    }

    pub(super) fn note_whereabouts(
        &mut self,
        from: Seat,
        told: Option<Whereabouts>,
        turn: &mut Turn,
    ) {
        let Some(Whereabouts { machine, is_claim }) = told else { return };
        if self.machine_in(from).is_none_or(|known| known != machine && is_claim) {
            let seats = self.seats();
            self.store.promises.machines.resize(seats, 0);
            self.store.promises.machines[from] = machine;
            self.write_promises(turn);
        }
    }

    /// Becomes a replacement if the host has moved away from this machine, and says whether it did. All
    /// must then hear its claim, so it asks them again.
    pub(super) fn notes_move(&mut self, claimed_by: Option<u32>, turn: &mut Turn) -> bool {
        let is_elsewhere = claimed_by.is_some_and(|machine| machine != turn.directory.machine);
        let was_upgraded = is_elsewhere && std::mem::take(&mut self.is_upgraded);
        let is_known = self.is_replacement && !was_upgraded;
        if planted!("move-goes-unnoticed")
            || !is_elsewhere
            || self.gate.is_none()
            || is_known
            || self.is_alone
        {
            return false;
        }
        self.begin_as_replacement(turn);
        if let Some(gate) = self.gate.as_mut().filter(|_| self.is_replacement) {
            gate.ask_all_again(turn.now);
            turn.out.count("moves_noticed_at_the_gate");
        }
        self.is_replacement
    }

    /// Its log is as `init` made it. It has a forerunner only if that log is used twice.
    pub fn is_unused(&self) -> bool {
        self.node.last().index == 0 && !self.knows_of_bad_disk()
    }

    pub fn is_replacement(&self) -> bool {
        self.is_replacement
    }

    pub fn is_superseded(&self) -> bool {
        self.is_superseded
    }

    /// Takes the operator's word, and says whether it was news. It covers no disk that is known to
    /// be bad. Nor does it cover a replacement's, while its forerunner may still be making promises.
    pub fn assure(&mut self, word: Assurance, turn: &mut Turn) -> bool {
        if word.old_machines_are_off && self.awaits_own_group() {
            // The rival may have made promises that this disk lacks, so the other word does not count.
            self.outbid_rival(turn);
            return self.assure(Assurance { no_disk_was_restored: false, ..word }, turn);
        }
        let is_unused = self.is_unused();
        let is_heard_by_all =
            self.gate.as_ref().is_some_and(|gate| self.silent(gate, turn.directory).is_empty());
        if self.gate.is_none() {
            return false;
        }
        let is_alone = word.old_machines_are_off
            || word.no_disk_was_restored && (is_unused || is_heard_by_all);
        self.is_alone |= word.old_machines_are_off;
        let was_replacement = is_alone && std::mem::take(&mut self.is_replacement);
        let is_vouched_for = word.no_disk_was_restored
            && self.may_be_vouched_for()
            && self.gate.as_mut().is_some_and(Gate::note_intact);
        if is_vouched_for {
            self.note_current();
        }
        turn.out.add("assurances_taken", (was_replacement || is_vouched_for).into());
        was_replacement || is_vouched_for
    }

    pub(super) fn may_be_vouched_for(&self) -> bool {
        !(self.knows_own_disk_is_bad() || self.store.promises.amnesic || self.is_replacement)
    }

    pub(super) fn note_current(&mut self) {
        if !std::mem::replace(&mut self.is_current, true) {
            (self.current_with, self.is_replacement) = (self.store.written, false);
        }
    }
}
