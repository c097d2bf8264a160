//! A replica's word to the [watchers](crate::replica::haste) of a decision.
//!
//! The word promises what an acknowledgement does, and so is made in the same way. It names the incarnations that the
//! replica knew when it took the entry, and leaves only once the disk has that entry.

use amalgam_wire::{
    HostId,
    peer::Stored,
    record::Watermark,
    replica::{BatchId, BatchListeners, Point},
};

use super::{Group, post::Word};
use crate::replica::{Turn, WARD};

impl Group {
    /// A follower has just taken this entry from the leader of the entry's own term.
    pub(super) fn answer_promptly(
        &mut self,
        entry: Point,
        batch: &BatchListeners,
        is_lazy: bool,
        turn: &mut Turn,
    ) {
        let ward = self.roster().members[WARD];
        if batch.is_urgent() {
            turn.out.hurry(ward);
        }
        if !is_lazy && (batch.is_urgent() || !batch.watchers.is_empty()) {
            // The words wait for the frames that this writes.
            self.settle(turn);
            self.post.hold(self.store.written, Word::Hurry(ward), turn);
            batch.watchers.iter().for_each(|&watcher| self.tell_when_stored(watcher, entry, turn));
        }
    }

    /// For an entry that has been handed to the disk in this turn.
    pub fn tell_when_stored(&mut self, watcher: HostId, entry: Point, turn: &mut Turn) {
        let frame = self.store.written.filter(|_| !planted!("word-before-fsync"));
        self.post.hold(frame, Word::ToWatcher(watcher, self.word_on(entry)), turn);
    }

    pub fn word_on(&self, entry: Point) -> Stored {
        let incarnations = self.store.promises.incarnations.clone();
        Stored { group: self.store.group, epoch: self.roster().epoch, incarnations, entry }
    }

    /// Where the ledger will end once it has this batch. None until it has one of the same run.
    pub fn watermark_after(&self, batch: BatchId) -> Option<Watermark> {
        let (last, own) = (self.store.last_batch, self.store.ledger.watermarks().own()?);
        let batches = own.batches + batch.number.checked_sub(last.number)?;
        ([last.run, own.run] == [batch.run; 2]).then_some(Watermark { batches, ..own })
    }
}
