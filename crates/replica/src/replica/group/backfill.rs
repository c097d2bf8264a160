//! Fetching the records that a replica's ledger names and its disk lacks.
//!
//! A [pull](super::pull) brings the ledger, which is small, and the replica votes and acknowledges
//! from then on. The records follow here, at the pace of bulk copying, so no decision waits for them.
//! A committed record never changes, and any replica that has it will do.
//!
//! A replica with gaps may count towards a majority, and yet no record has fewer copies for it:
//! - Gaps are only ever among entries that were committed before, by replicas that stored them whole.
//! - Those replicas keep them. One that takes a later ledger first saves the records in the entries
//!   that it gives up ([`Store::install`](crate::replica::store::Store::install)).
//! - A bad disk counts as bad until it has no gaps.
//! - Members change only when the newcomer and a majority have no gaps ([`mover`](super::mover)).
//!
//! The ward needs the records themselves, so it does not open until it has them, and fetches them first.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    Lsn,
    replica::{CaughtUp, Fetch, Fetched},
};
use prost::Message;
use rand::Rng;

use super::{Group, backoff, paging::Paging};
use crate::{
    Time,
    pager::Copier,
    replica::{Seat, Turn, WARD, disk::Disk, store::Store},
};

/// How long to wait for records at least, which the holder must read. The wait doubles.
const PATIENCE: Duration = Duration::from_millis(250);

/// The ward may be this far ahead of the pace. So its host's other replicas get only the turns that it leaves.
const HEAD_START: Duration = Duration::from_millis(50);

pub struct Backfill {
    is_ward: bool,
    /// The record with which the first gap began when it last looked.
    wanted: Option<(String, Lsn)>,
    /// It grows by one whenever it turns to another record, since an empty answer names none.
    id: u64,
    turns: u64,
    /// How many failures it had at the last of those turns.
    turned_after: u32,
    /// Whom it asks. A learner may ask only who invites it, and otherwise has nobody.
    holder: Option<Seat>,
    is_waiting: bool,
    /// Requests in vain since the last records came.
    failures: u32,
    /// The guardians that have said since then that they lack the next.
    lacking: BTreeSet<Seat>,
    /// It has asked everybody for the next in vain, or its disk is short of space.
    is_stuck: bool,
    /// When it gives up on the answer, or else when it asks.
    due_at: Time,
    paging: Paging,
}

impl Backfill {
    /// A tail or a later ledger may change the first gap too. What was said of one is not true of the next.
    fn follow_first_gap(&mut self, store: &Store) {
        let wanted = store.first_gap().map(|(server, lsns)| (server.clone(), lsns.start));
        if self.wanted == wanted {
            return;
        }
        self.wanted = wanted;
        (self.id, self.turns) = (self.id.wrapping_add(1), self.turns + 1);
        self.turned_after = self.failures;
        self.lacking.clear();
    }

    pub fn note_link_lost(&mut self, seat: Seat) {
        if self.is_waiting && self.holder == Some(seat) {
            self.due_at = self.due_at.min(self.paging.overdue_after_loss());
        }
    }

    pub fn wake_at(&self, store: &Store, disk: &Disk) -> Option<Time> {
        self.holder?;
        if self.is_waiting {
            return Some(self.due_at);
        }
        let has_room = !disk.log.is_cramped(0)
            || store.has_holes() && disk.is_held_by_hole() && !planted!("hole-waits-for-room");
        // The readback may yet find on this disk what would be fetched.
        let at = disk.bulk_at().filter(|_| has_room && !disk.log.is_reading_back())?;
        let head_start = if self.is_ward { HEAD_START } else { Duration::ZERO };
        let at = self.due_at + at.since(self.due_at).saturating_sub(head_start);
        Some(at).max(disk.pager.full_until(Copier::Records(store.group)).filter(|_| !self.is_ward))
    }
}

impl Group {
    /// Starts to fetch from `holder` if there are gaps, unless it is fetching from another.
    pub(super) fn start_backfill(&mut self, holder: Seat, turn: &mut Turn) {
        if self.store.lacks_records() {
            let backfill = self.backfill.get_or_insert_with(|| Backfill {
                is_ward: self.seat == WARD,
                wanted: None,
                id: turn.rng.random(),
                turns: 0,
                turned_after: 0,
                holder: None,
                is_waiting: false,
                failures: 0,
                lacking: BTreeSet::new(),
                is_stuck: false,
                due_at: turn.now,
                paging: Paging::default(),
            });
            backfill.holder.get_or_insert(holder);
        }
    }

    pub(super) fn tick_backfill(&mut self, turn: &mut Turn) {
        let Some((server, lsns)) = self.store.first_gap() else { return self.end_backfill(turn) };
        let (server, from, until) = (server.clone(), lsns.start, lsns.end);
        if let Some(holder) = self.holder_after(self.seat) {
            self.start_backfill(holder, turn);
        }
        // The log's reserve is for winning space back, and the host has work of its own to do.
        let gives_way = self.is_learner() && turn.disk.log.is_short_of_space();
        let Some(backfill) = &mut self.backfill else { return };
        backfill.follow_first_gap(&self.store);
        backfill.is_stuck |= turn.disk.log.is_short_of_space();
        if gives_way {
            (backfill.holder, backfill.is_waiting) = (None, false);
        }
        if backfill.wake_at(&self.store, turn.disk).is_none_or(|due| due > turn.now) {
            return;
        }
        if backfill.is_waiting {
            return self.try_next_holder(turn.now);
        }
        let patience = [PATIENCE, Duration::MAX];
        let (terms, overdue_at) = backfill.paging.ask(
            Copier::Records(self.store.group),
            backfill.failures,
            patience,
            turn,
        );
        (backfill.is_waiting, backfill.due_at) = (true, overdue_at);
        if let Backfill { id, holder: Some(holder), .. } = *backfill {
            self.send(holder, Fetch { id, server, from, until, terms: Some(terms) }, turn);
        }
    }

    /// Records are welcome from anybody, however late.
    pub(super) fn handle_fetched(&mut self, from: Seat, fetched: Fetched, turn: &mut Turn) {
        if self.is_of_another_branch(&fetched) {
            return turn.out.count("records_of_forks_refused");
        }
        self.note_has_all_at(fetched.has_all_at, turn);
        let is_ours = |it: &&mut Backfill| it.id.wrapping_sub(fetched.id) <= it.turns;
        let Some(backfill) = self.backfill.as_mut().filter(is_ours) else { return };
        if !fetched.records.is_empty() {
            backfill.paging.note_page(fetched.timing, fetched.encoded_len(), turn);
        }
        if fetched.id == backfill.id {
            turn.disk.pager.release(Copier::Records(self.store.group));
        }
        let is_held_up = self.store.has_holes() && turn.disk.needs_room();
        if is_held_up && fetched.has_all_at >= Some(self.store.applied.index) {
            // Whatever the holes held is on that disk or needed no more, so the cleaner may pass them.
            if !planted!("needless-hole-holds-cleaner") {
                self.store.write_off_holes();
            }
            backfill.is_waiting = false;
            return turn.out.count("holes_written_off");
        }
        if turn.disk.is_down_to_one_pass() {
            return;
        }
        backfill.follow_first_gap(&self.store);
        if fetched.id != backfill.id {
            let server = fetched.records.first().map(|data| data.server.as_str());
            if server.is_none() || !self.store.turn_to_gaps(server) {
                return;
            }
        }
        let own = |(server, lsn): &(String, Lsn)| self.store.unproven_checksum(server, *lsn);
        let is_still_reading = fetched.may_have();
        let may_have_another = is_still_reading
            || fetched.unproven.is_some()
                && fetched.unproven != backfill.wanted.as_ref().and_then(own);
        let count = fetched.records.len() as u64;
        if self.store.fill_first_gap(turn.now, fetched.records, turn.disk) {
            (backfill.holder, backfill.is_waiting) = (Some(from), false);
            (backfill.failures, backfill.turned_after, backfill.due_at) = (0, 0, turn.now);
            backfill.lacking.clear();
            backfill.is_stuck = false;
            turn.out.add("records_fetched", count);
        } else if count == 0 && backfill.is_waiting && backfill.holder == Some(from) {
            // Perhaps it has the same gap. Or it does not know that the record is committed, or we
            // that it is needed no more: it takes a leader to settle those.
            turn.out.count("fetches_in_vain");
            let has_asked_all = backfill.failures as usize >= self.quorums.replicas - 1;
            backfill.is_stuck |= has_asked_all && !is_still_reading;
            let lacking = [self.seat].into_iter().chain((!may_have_another).then_some(from));
            backfill.lacking.extend(lacking.filter(|&seat| seat != WARD));
            if !may_have_another && backfill.lacking.len() >= self.quorums.overlap_of_others() {
                self.take_spares(turn);
            }
            self.try_next_holder(turn.now);
            self.pass_over_server();
            self.doubt(turn);
        }
    }

    /// Whether fetching gets nowhere. A leader may then commit the record at a holder, or a tail that drops it here.
    pub(super) fn gap_needs_leader(&self) -> bool {
        self.backfill.as_ref().is_some_and(|it| it.is_stuck)
    }

    /// It has asked everybody twice. The records may be gone for good, and the last resort would then
    /// also give up those of other servers, which somebody still has.
    fn pass_over_server(&mut self) {
        let tries = 2 * self.others().count() as u32;
        let is_due = |it: &Backfill| it.failures.saturating_sub(it.turned_after) >= tries;
        // A leader would take a learner's changing questions for progress.
        if !self.is_learner() && self.backfill.as_ref().is_some_and(is_due) {
            self.store.turn_to_gaps(None);
        }
    }

    /// Those that lack the record meet every majority. So if another had been committed under the name
    /// of a spare, one of them would have it. The ward's word does not count: it may have been rolled back.
    fn take_spares(&mut self, turn: &mut Turn) {
        if !self.is_learner() && self.store.fill_from_spares(turn.now, turn.disk) {
            self.backfill.iter_mut().for_each(|it| {
                (it.lacking, it.failures, it.turned_after) = (BTreeSet::new(), 0, 0)
            });
            turn.out.count("spares_taken");
        }
    }

    fn try_next_holder(&mut self, now: Time) {
        let holder = self.backfill.as_ref().and_then(|it| self.holder_after(it.holder?));
        let Some(backfill) = &mut self.backfill else { return };
        (backfill.holder, backfill.is_waiting) = (holder, false);
        backfill.failures = backfill.failures.saturating_add(1);
        backfill.due_at = now + backoff(backfill.failures);
    }

    fn holder_after(&self, seat: Seat) -> Option<Seat> {
        let next = self.others().find(|&other| other > seat).or(self.others().next());
        next.filter(|_| !self.is_learner())
    }

    fn end_backfill(&mut self, turn: &mut Turn) {
        let Some(Backfill { holder, .. }) = self.backfill.take() else { return };
        // A tail may have closed the last gap, and this frame says that its entry is applied.
        self.store.write_promises(turn.disk);
        self.post.backfill_frame = self.store.written;
        turn.out.count("backfills");
        if self.is_learner() {
            holder.into_iter().for_each(|leader| self.tell_ready(leader, turn));
        } else if self.role.votes() {
            self.others().for_each(|seat| self.send(seat, CaughtUp::default(), turn));
        }
    }
}
