//! The group of an added host that has never opened.
//!
//! That host's first disk says that the group is new. Its guardians' replicas count as lost disks until they hear that,
//! but each notes whether it was made on a disk that had lost nothing. So they can stand in for that first disk.

use super::Group;
use crate::replica::{Seat, Turn, WARD};

impl Group {
    /// Nothing shows that its disk has lost anything.
    pub fn seems_intact(&self) -> bool {
        !self.store.promises.rebuilding && !self.is_behind()
    }

    /// It has never had an entry, unless its disk is an old one.
    pub fn is_untouched(&self) -> bool {
        self.store.promises.is_first() && self.is_blank() && !self.is_salvaged()
    }

    /// A ward with an empty disk founds its group, if no guardian has an entry or has lost its disk.
    pub fn note_untouched(&mut self, from: Seat, is_untouched: bool, turn: &mut Turn) {
        let may_found = self.seat == WARD
            && self.roster().epoch == 0
            && self.store.promises.rebuilding
            && self.is_blank()
            && !self.is_salvaged();
        let Some(recovery) = self.role.recovery_mut().filter(|_| may_found) else { return };
        recovery.evidence.are_untouched[from] = is_untouched;
        let (tally, are_untouched) = (&recovery.tally, &recovery.evidence.are_untouched);
        let is_new = |seat| match tally.last_of(seat) {
            Some(last) => last.index == 0,
            None => tally.of(seat).is_some() && are_untouched[seat],
        };
        if !tally.others().all(is_new) {
            return;
        }
        let promises = &mut self.store.promises;
        (promises.rebuilding, promises.founding) = (false, true);
        // Its earlier runs, on the disk that it has lost, have committed nothing.
        promises.skipped.clear();
        self.earlier_runs.found = None;
        let first_term = turn.directory.map.descent().map_or(0, |it| it.first_term);
        self.node.stand_down(self.node.term().max(first_term));
        self.settle(turn);
        self.write_promises(turn);
        turn.out.count("groups_founded");
    }
}
