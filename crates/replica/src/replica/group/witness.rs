//! A replica's part in [proofs from memory](crate::replica::witnessing).
//!
//! A guardian *witnesses* an entry when it takes that from the leader, and tells the entry's listeners at once.
//! It does not wait for its disk, and so promises only to remember the entry for as long as it runs. If a later
//! term then takes the entry from its log, it says so with each acknowledgement.

use amalgam_wire::{
    peer::Witnessed,
    replica::{Append, BatchListeners, Point},
};
use prost::Message;

use super::Group;
use crate::replica::{
    Seat, Turn, WARD,
    consensus::{end_of, points_of},
    store::handover,
};

/// What one replica has witnessed in this run.
#[derive(Clone, Copy, Default)]
pub struct Witness {
    /// The latest such entry, until it is committed or lost.
    pending: Option<Point>,
    /// The term of the latest that was lost.
    pub lost_term: Option<u64>,
    /// The ward has committed a handover as the last entry of this term, so no entry of that term is lost.
    handed_over: Option<u64>,
}

/// What a leader knows of its followers' memories, as a bit for each seat.
#[derive(Default)]
pub struct Roll {
    /// A follower that restarts is masked, since it may have forgotten what it witnessed in this term.
    masks_restarts: bool,
    /// They get no entries, and their answers do not count.
    masked: u64,
    /// Their logs have reached this term, and each has lost nothing of the terms from the one here on.
    remember_from: Vec<(Seat, u64)>,
}

impl Roll {
    pub fn note_restart(&mut self, seat: Seat) {
        self.masked |= u64::from(self.masks_restarts && !planted!("no-mask")) << seat;
        self.remember_from.retain(|&(known, _)| known != seat);
    }
}

impl Group {
    /// Takes the leader's entries, and tells the listeners of those that are new here.
    pub(super) fn take_append(&mut self, from: Seat, append: Append, turn: &mut Turn) {
        let (term, last) = (self.node.term(), end_of(&append));
        let is_awaited = |point: &Point| {
            (point.position.term == term || planted!("witness-of-an-old-term"))
                && point.position.index > append.commit
                && !append.is_stale()
                && self.node.point(point.position.index) != Some(*point)
        };
        let awaited =
            points_of(&append).skip(1).zip(&append.entries).filter(|(it, _)| is_awaited(it));
        let awaited = Vec::from_iter(awaited.map(|(point, entry)| (point, entry.batch.clone())));
        let is_lazy = append.is_lazy() && !append.entries.iter().any(handover::is_one);
        self.node.receive(from, append.into());
        for (entry, batch) in awaited {
            if self.node.point(entry.position.index) != Some(entry) {
                break;
            }
            let batch = BatchListeners::decode(batch).unwrap_or_default();
            for &listener in &batch.listeners {
                self.check_witnessed();
                self.witness.pending = Some(entry);
                let witnessed = Witnessed { host: self.store.group, entry };
                turn.events.push_back(crate::replica::Event::Witnessed(listener, witnessed));
            }
            self.answer_promptly(entry, &batch, is_lazy, turn);
        }
        if is_lazy && self.node.last() == last && self.store.promises.term == term {
            self.write_lazily(turn);
            // The answer to the next append that is forced speaks for this one too.
            self.node.drop_messages();
        }
    }

    /// Writes the new entries, and leaves them for the next fsync.
    pub(super) fn write_lazily(&mut self, turn: &mut Turn) {
        for (index, entry) in self.node.take_appended() {
            turn.disk.lazily(turn.now, |disk| self.store.write_entry(index, entry, disk));
        }
    }

    /// To be called whenever the log has changed, before committed entries leave the memory.
    pub(super) fn check_witnessed(&mut self) {
        let Some(entry) = self.witness.pending else { return };
        let (position, base) = (entry.position, self.node.base());
        let is_in_snapshot = base.term == position.term && base.index > position.index;
        if self.node.point(position.index) != Some(entry) && !is_in_snapshot {
            (self.witness.pending, self.witness.lost_term) = (None, Some(position.term));
        } else if position.index <= self.node.committed() {
            self.witness.pending = None;
        }
    }

    /// A follower has acknowledged something in this term, and its log ends here.
    pub(super) fn note_memory(&mut self, from: Seat, end: Option<Point>, lost_term: Option<u64>) {
        if let Some(leader) = self.role.leader_mut()
            && end.is_some_and(|end| end.position.term == self.node.term())
            && leader.roll.remember_from.iter().all(|&(seat, _)| seat != from)
        {
            let lost_term = lost_term.filter(|_| !planted!("lost-entries-unheeded"));
            leader.roll.remember_from.push((from, lost_term.map_or(0, |it| it.saturating_add(1))));
        }
    }

    /// Whether this seat's replica has said that it lost no entry of that term. The ward proposes its own again.
    pub fn remembers(&self, seat: Seat, term: u64) -> bool {
        let mut answers =
            self.role.leader().into_iter().flat_map(|leader| &leader.roll.remember_from);
        seat == WARD || answers.any(|&(known, from)| known == seat && from <= term)
    }

    pub(super) fn note_term_handed_over(&mut self) {
        if self.seat == WARD && self.open_term().is_some() {
            self.witness.handed_over = self.open_term();
        }
    }

    pub fn has_handed_over(&self, term: u64) -> bool {
        self.witness.handed_over == Some(term)
    }

    /// How many replicas make a proof, the ward included.
    pub fn quorum(&self) -> usize {
        self.quorums.commit
    }

    pub fn set_masking(&mut self, masks_restarts: bool) {
        self.role
            .leader_mut()
            .into_iter()
            .for_each(|leader| leader.roll.masks_restarts = masks_restarts);
    }

    pub(super) fn is_masked(&self, seat: Seat) -> bool {
        self.role.leader().is_some_and(|leader| leader.roll.masked >> seat & 1 == 1)
    }

    pub fn masks_any(&self) -> bool {
        self.role.leader().is_some_and(|leader| leader.roll.masked != 0)
    }

    /// Whether a quorum answers without the seats that are masked.
    pub fn has_quorum_unmasked(&self) -> bool {
        let answering =
            self.others().filter(|&seat| !self.is_masked(seat) && !self.is_silent(seat));
        answering.count() + 1 >= self.quorums.commit
    }

    /// A number that grows as the seats that are not masked get closer to committing the next entry.
    pub fn reached_unmasked(&self) -> u64 {
        let unmasked = (0..self.seats()).filter(|&seat| !self.is_masked(seat));
        let reached = unmasked.map(|seat| self.node.matched(seat).min(self.node.committed() + 1));
        reached.fold(0, u64::saturating_add)
    }

    /// Whether the next entry would be committed if the masked seats had it too, and counted.
    pub fn lacks_only_masked(&self) -> bool {
        let next = self.node.last().index.min(self.node.committed() + 1);
        let would_count = |&seat: &Seat| self.is_masked(seat) || self.node.matched(seat) >= next;
        (0..self.seats()).filter(would_count).count() >= self.quorums.commit
    }

    pub fn unmask(&mut self, turn: &mut Turn) {
        let masked = Vec::from_iter(self.others().filter(|&seat| self.is_masked(seat)));
        self.role.leader_mut().into_iter().for_each(|leader| leader.roll.masked = 0);
        masked.into_iter().for_each(|seat| self.welcome(seat, turn));
        self.settle(turn);
    }

    /// Gives up the lead. A ward then campaigns for the next term.
    pub fn resign(&mut self, turn: &mut Turn) {
        self.node.stand_down(self.node.term());
        self.election.note_later_term(turn.now, self.seat);
        self.settle(turn);
    }
}
