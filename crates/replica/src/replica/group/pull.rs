//! Catching up without a leader: for a recovering replica, a follower behind the leader's window,
//! and a candidate whose log is too short to win.
//!
//! The puller asks for the holder's log. That is just entries if the holder still has all that are
//! missing, and otherwise starts with a snapshot of the ledger. The puller adopts the copy if it is
//! still the better log, and leaves the snapshot's records to the [`backfill`](super::backfill).
//!
//! Taking a better log breaks no promise:
//! - If it ends in the same term as ours, it contains ours.
//! - If it ends in a later term, it stems from that term's leader, which had every entry that was
//!   committed before. But it may lack entries of ours that a still later leader has too. That
//!   leader may count on them, and tell us to apply them by their index alone. So a puller that
//!   gives up any entry also leaves its term, and no longer listens to that leader.
//! - A puller that already knows those entries to be committed keeps its own log.
//!
//! A copy whose committed entries contradict the puller's shows that one of the two stems from more bad
//! disks than a group survives. The two must not be spliced, so the puller starts again from nothing.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::replica::{self, CaughtUp, LogCopy, Point, Position, Pulled};
use prost::Message;
use rand::Rng;

use super::{Condition, Group, holder::KeptCopy, paging::Paging};
use crate::{
    Time,
    ledger::Ledger,
    pager::Copier,
    replica::{Seat, Turn, consensus, parts::Assembly},
};

/// How long to wait for the log's next part, which the holder has in memory: longer if pages are slow, but not much,
/// since a replica does not campaign while it pulls. The wait doubles.
const PART_PATIENCE: Duration = Duration::from_millis(100);
const PART_PATIENCE_MAX: Duration = Duration::from_secs(1);

/// A pull that leads nowhere is repeated no faster than this.
const PULL_INTERVAL: Duration = Duration::from_millis(5);

/// A full disk asks so often whether the holder's ledger would free some of it.
const FULL_DISK_INTERVAL: Duration = Duration::from_secs(1);

/// After this many requests in vain the holder is given up.
const REQUESTS_MAX: u32 = 3;

pub struct Pull {
    pub holder: Seat,
    id: u64,
    assembly: Assembly,
    /// How often the present request has been sent, and until when the last is awaited.
    requests: u32,
    awaited_until: Time,
    paging: Paging,
}

impl Pull {
    pub fn note_link_lost(&mut self, seat: Seat) {
        if seat == self.holder && self.requests > 0 {
            self.awaited_until = self.awaited_until.min(self.paging.overdue_after_loss());
        }
    }
}

/// Copies of the log that are on their way to this replica, or from it.
#[derive(Default)]
pub struct Copying {
    pub pull: Option<Pull>,
    next_pull_at: Time,
    /// For each seat that is pulling from here.
    pub kept: BTreeMap<Seat, KeptCopy>,
    /// It was salvaged, its disk needs room, and another replica has all that its holes took.
    pub is_whole_elsewhere: bool,
}

impl Copying {
    pub fn wake_at(&self) -> Option<Time> {
        let expiries = self.kept.values().map(|kept| kept.expires_at);
        expiries.chain(self.pull.as_ref().map(|pull| pull.awaited_until)).min()
    }

    /// That seat has a new incarnation.
    pub fn forget(&mut self, seat: Seat) {
        self.pull.take_if(|pull| pull.holder == seat);
        self.kept.remove(&seat);
    }
}

impl Group {
    pub(super) fn start_pull(&mut self, holder: Seat, turn: &mut Turn) {
        if self.copying.pull.is_some() {
            return;
        }
        let start_at = std::mem::replace(&mut self.copying.next_pull_at, turn.now + PULL_INTERVAL);
        self.copying.pull = Some(Pull {
            holder,
            id: turn.rng.random(),
            assembly: Assembly::default(),
            requests: 0,
            awaited_until: start_at,
            paging: Paging::default(),
        });
    }

    /// Its disk is full of records that seem to be live. The tail that frees them may follow entries for
    /// which it has no room, so it needs the holder's ledger in place of those.
    pub(super) fn hopes_for_a_tail(&self, turn: &Turn) -> bool {
        turn.disk.is_full(turn.now)
            && !turn.disk.is_held_by_hole()
            && self.store.index.live_bytes() >= turn.disk.limits.frame_bytes as u64
    }

    pub(super) fn tick_pull(&mut self, turn: &mut Turn) {
        let hopes_for_a_tail = self.hopes_for_a_tail(turn);
        let Some(pull) = self.copying.pull.as_mut().filter(|it| it.awaited_until <= turn.now)
        else {
            return;
        };
        let (holder, id) = (pull.holder, pull.id);
        if turn.disk.log.is_cramped(0) && !hopes_for_a_tail {
            pull.awaited_until = turn.now + PART_PATIENCE;
            return self.ask_if_hole_can_go(holder, turn);
        }
        if pull.requests == REQUESTS_MAX {
            self.copying.pull = None;
            if let Some(recovery) = self.role.recovery_mut() {
                recovery.ask_again(holder, turn.now);
            }
            return turn.out.count("pulls_abandoned");
        }
        let applied = if hopes_for_a_tail { 0 } else { self.store.applied.index };
        let offset = pull.assembly.offset();
        // It does not wait for room in the pager's window, since an election or a recovery may be waiting for it.
        let patience = [PART_PATIENCE, PART_PATIENCE_MAX];
        let (terms, overdue_at) =
            pull.paging.ask(Copier::Log(self.store.group), pull.requests, patience, turn);
        (pull.awaited_until, pull.requests) = (overdue_at, pull.requests + 1);
        self.send(holder, replica::Pull { id, applied, offset, terms: Some(terms) }, turn);
    }

    pub(super) fn handle_pulled(&mut self, from: Seat, pulled: Pulled, turn: &mut Turn) {
        let Pulled { id, part, timing } = pulled;
        let mut given_up = Paging::default();
        let paging = self.copying.pull.as_mut().map_or(&mut given_up, |it| &mut it.paging);
        paging.note_page(timing, part.bytes.len(), turn);
        let is_awaited =
            |it: &&mut Pull| (it.holder, it.id, it.assembly.offset()) == (from, id, part.offset);
        let Some(pull) = self.copying.pull.as_mut().filter(is_awaited) else { return };
        (pull.requests, pull.awaited_until) = (0, Time::default());
        turn.disk.pager.release(Copier::Log(self.store.group));
        if let Some(copy) = pull.assembly.add(&part).and_then(|whole| LogCopy::decode(whole).ok()) {
            self.finish_pull(from, copy, turn);
        }
    }

    fn finish_pull(&mut self, holder: Seat, copy: LogCopy, turn: &mut Turn) {
        self.copying.pull = None;
        let tail = &copy.tail;
        if let Some(recovery) = self.role.recovery_mut() {
            recovery.note_copy(holder, consensus::end_of(tail), turn.now);
        }
        // The reserve allows for a few entries.
        let (bytes, allowed) = (self.room_for(&copy), turn.disk.limits.frame_bytes / 2);
        let pays_for_itself = |turn: &Turn| {
            allowed.checked_sub(bytes).is_some_and(|left| !turn.disk.log.is_into_reserve(left))
                && self.freed_by(&copy) >= turn.disk.limits.frame_bytes as u64
        };
        let fits = tail.entries.iter().all(|entry| turn.disk.fits(entry.batch.len()))
            && (turn.disk.ask_for_room(bytes.saturating_sub(allowed)) || pays_for_itself(turn));
        if !fits && turn.disk.is_full(turn.now) {
            self.copying.next_pull_at = turn.now + FULL_DISK_INTERVAL;
        }
        self.ask_if_hole_can_go(holder, turn);
        if self.node.is_worse_than(tail) && self.node.is_overruled_by(tail, tail.commit) {
            return self.note_overruled(turn);
        }
        let makes_sense = fits && consensus::is_plausible(tail, self.node.term());
        if makes_sense && self.yields_to_copy(holder, tail, turn) && !self.node.has_overruled(tail)
        {
            if self.would_lose_its_branch_to_copy(&copy) {
                return self.note_overruled(turn);
            }
            self.adopt(copy, turn);
            if self.condition == Condition::Overruled {
                return;
            }
            self.start_backfill(holder, turn);
        }
        if self.is_learner() {
            self.tell_ready(holder, turn);
        } else if self.role.votes() {
            self.election.note_pulled(turn.now);
            self.others().for_each(|seat| self.send(seat, CaughtUp::default(), turn));
        }
    }

    /// What it takes to adopt a log. A pass of the cleaner may have to write the new entries again.
    fn room_for(&self, LogCopy { tail, snapshot }: &LogCopy) -> usize {
        let entries = (tail.after.index.saturating_add(1)..u64::MAX).zip(&tail.entries);
        let new = entries.filter(|&(index, it)| !self.node.has(Position { term: it.term, index }));
        let bytes: usize = new.map(|(_, entry)| entry.batch.len()).sum();
        let snapshot = snapshot.as_ref().filter(|_| !self.node.has(tail.after));
        let installed = snapshot
            .and_then(|it| Some(self.store.install_bytes(it, &Ledger::decode(it.ledger.clone())?)));
        2 * bytes + installed.unwrap_or(0)
    }

    /// The size of the records here that the copy's ledger needs no more.
    fn freed_by(&self, copy: &LogCopy) -> u64 {
        let ledger = copy.snapshot.as_ref().and_then(|it| Ledger::decode(it.ledger.clone()));
        let streams = ledger.iter().flat_map(Ledger::streams);
        streams.map(|(server, it)| self.store.index.data_bytes(server, 0..it.tail)).sum()
    }

    fn adopt(&mut self, LogCopy { tail, snapshot }: LogCopy, turn: &mut Turn) {
        let base = Point { position: tail.after, checksum: tail.checksum };
        if !self.node.has(tail.after) || self.node.forks_from(base) {
            let Some(snapshot) = snapshot.filter(|it| it.applied == tail.after) else { return };
            let Some(ledger) = Ledger::decode(snapshot.ledger.clone()) else { return };
            if !ledger.extends(&self.store.ledger) {
                return self.note_overruled(turn);
            }
            self.store.install(turn.now, &snapshot, ledger, turn.disk);
            self.node.restart_at(base);
            self.report_advance(turn);
            turn.out.count("snapshots_installed");
        }
        let term = self.node.term();
        let unmatches = self.election.has_heard_leader(term)
            && consensus::end_of(&tail).term < term
            && self.node.conflicts_with(&tail);
        if unmatches {
            turn.out.count("leaders_left_for_a_copy");
        }
        self.node.stand_down(term + u64::from(unmatches));
        if !self.node.adopt(tail) {
            return self.note_overruled(turn);
        }
        turn.out.count(if self.is_recovering() { "gate_copies" } else { "pulls" });
    }

    pub(super) fn note_overruled(&mut self, turn: &mut Turn) {
        self.condition = self.condition.max(Condition::Overruled);
        turn.out.count("replicas_overruled");
    }
}
