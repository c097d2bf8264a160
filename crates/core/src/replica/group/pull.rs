//! Catching up without a leader: for a replica at the gate, a follower behind the leader's window,
//! and a candidate whose log is too short to win.
//!
//! The puller asks for the holder's log. That is just entries if the holder still has all that are
//! missing, and otherwise starts with a snapshot, whose records the puller then fetches by name.
//! Only when it has everything does it touch its own log, and only if the copy is still the better.
//!
//! Taking a better log breaks no promise:
//! - If it ends in the same term as ours, it contains ours.
//! - If it ends in a later term, it stems from that term's leader, which had every entry that was
//!   committed before. But it may lack entries of ours that a still later leader has too. That
//!   leader may count on them, and tell us to apply them by their index alone. So a puller that
//!   gives up any entry also leaves its term, and no longer listens to that leader.
//! - A puller that already knows those entries to be committed keeps its own log.

use std::{ops::Range, time::Duration};

use amalgam_wire::{
    Lsn,
    replica::{self, Append, CaughtUp, Fetch, Fetched, LogCopy, Pulled, Snapshot},
};
use prost::Message;
use rand::Rng;

use super::Group;
use crate::{
    Fatal, Output, Time,
    ledger::Ledger,
    replica::{Seat, Turn, consensus, disk::Disk, parts::Assembly},
};

/// How long to wait for the log's next part, which the holder has in memory. The wait doubles.
const PART_PATIENCE: Duration = Duration::from_millis(100);

/// The same for records, which it must read.
const RECORDS_PATIENCE: Duration = Duration::from_millis(250);

/// A pull that leads nowhere is repeated no faster than this.
const PULL_INTERVAL: Duration = Duration::from_millis(5);

/// After this many requests in vain the holder is given up.
const REQUESTS_MAX: u32 = 3;

pub struct Pull {
    pub holder: Seat,
    id: u64,
    stage: Stage,
    /// How often the present request has been sent, and until when the last is awaited.
    requests: u32,
    awaited_until: Time,
}

enum Stage {
    Log(Assembly),
    Records(Box<Fetching>),
}

struct Fetching {
    tail: Append,
    snapshot: Snapshot,
    ledger: Ledger,
    /// Fetched last first, and never empty.
    gaps: Vec<(String, Range<Lsn>)>,
}

impl Pull {
    pub fn wake_at(&self, disk: &Disk) -> Option<Time> {
        match self.stage {
            Stage::Records(_) if self.requests == 0 => disk.bulk_at(),
            _ => Some(self.awaited_until),
        }
    }

    fn note_progress(&mut self) {
        (self.requests, self.awaited_until) = (0, Time::default());
    }
}

impl Group {
    pub(super) fn start_pull(&mut self, holder: Seat, turn: &mut Turn) {
        if self.pull.is_some() {
            return;
        }
        let start_at = std::mem::replace(&mut self.next_pull_at, turn.now + PULL_INTERVAL);
        self.pull = Some(Pull {
            holder,
            id: turn.rng.random(),
            stage: Stage::Log(Assembly::default()),
            requests: 0,
            awaited_until: start_at,
        });
    }

    pub(super) fn tick_pull(&mut self, turn: &mut Turn) {
        let Some(pull) = &mut self.pull else { return };
        if pull.wake_at(turn.disk).is_none_or(|due| due > turn.now) {
            return;
        }
        let (holder, id) = (pull.holder, pull.id);
        if pull.requests == REQUESTS_MAX {
            self.pull = None;
            if let Some(gate) = &mut self.gate {
                gate.ask_again(holder, turn.now);
            }
            return turn.out.count("pulls_abandoned");
        }
        let (request, patience): (replica::Body, _) = match &pull.stage {
            Stage::Log(assembly) => {
                let (applied, offset) = (self.store.applied.index, assembly.offset());
                (replica::Pull { id, applied, offset }.into(), PART_PATIENCE)
            }
            Stage::Records(fetching) => {
                let Some((server, lsns)) = fetching.gaps.last().cloned() else { return };
                (Fetch { id, server, from: lsns.start, until: lsns.end }.into(), RECORDS_PATIENCE)
            }
        };
        pull.awaited_until = turn.now + patience.max(turn.answer_time) * (1 << pull.requests);
        pull.requests += 1;
        self.send(holder, request, turn);
    }

    pub(super) fn handle_pulled(&mut self, from: Seat, pulled: Pulled, turn: &mut Turn) {
        let Some(pull) = self.pull_of(from, pulled.id) else { return };
        let Stage::Log(assembly) = &mut pull.stage else { return };
        if pulled.part.offset != assembly.offset() {
            return;
        }
        let whole = assembly.add(&pulled.part);
        pull.note_progress();
        if let Some(copy) = whole.and_then(|whole| LogCopy::decode(whole).ok()) {
            self.examine(from, copy, turn);
        }
    }

    pub(super) fn handle_fetched(&mut self, from: Seat, fetched: Fetched, turn: &mut Turn) {
        let Some(pull) = self.pull_of(from, fetched.id) else { return };
        let Stage::Records(fetching) = &mut pull.stage else { return };
        let Some((server, lsns)) = fetching.gaps.last_mut() else { return };
        let records = fetched.records;
        if records.is_empty() {
            // The holder's ledger has moved on. What was fetched stays, and counts towards the next.
            self.pull = None;
            turn.out.count("pulls_overtaken");
            return self.start_pull(from, turn);
        }
        let awaited = records.iter().zip(lsns.clone()).filter(|&(data, lsn)| {
            data.server == *server && data.lsn == lsn && turn.disk.fits(data.encoded_len())
        });
        if awaited.count() < records.len() {
            return;
        }
        lsns.start += records.len() as u64;
        fetching.gaps.pop_if(|(_, lsns)| lsns.is_empty());
        let is_complete = fetching.gaps.is_empty();
        pull.note_progress();
        turn.out.add("records_fetched", records.len() as u64);
        self.store.write_copies(turn.now, records, turn.disk);
        if is_complete && let Some(Pull { stage: Stage::Records(fetching), .. }) = self.pull.take()
        {
            self.finish(from, fetching.tail, Some((fetching.snapshot, fetching.ledger)), turn);
        }
    }

    fn pull_of(&mut self, holder: Seat, id: u64) -> Option<&mut Pull> {
        self.pull.as_mut().filter(|pull| pull.holder == holder && pull.id == id)
    }

    /// Decides what else it takes to adopt a copy.
    fn examine(&mut self, holder: Seat, LogCopy { tail, snapshot }: LogCopy, turn: &mut Turn) {
        self.note_copy(holder, consensus::end_of(&tail), turn.now);
        let is_needed = self.node.is_worse_than(&tail) && !self.node.has(tail.after);
        let snapshot = snapshot.filter(|snapshot| is_needed && snapshot.applied == tail.after);
        let base = snapshot.and_then(|snapshot| {
            Ledger::decode(snapshot.ledger.clone()).map(|ledger| (snapshot, ledger))
        });
        let Some((snapshot, ledger)) = base else { return self.finish(holder, tail, None, turn) };
        let gaps = self.store.index.gaps(&ledger);
        match &mut self.pull {
            Some(pull) if !gaps.is_empty() => {
                pull.stage = Stage::Records(Box::new(Fetching { tail, snapshot, ledger, gaps }));
            }
            _ => self.finish(holder, tail, Some((snapshot, ledger)), turn),
        }
    }

    fn finish(
        &mut self,
        holder: Seat,
        tail: Append,
        base: Option<(Snapshot, Ledger)>,
        turn: &mut Turn,
    ) {
        self.pull = None;
        let fits = tail.entries.iter().all(|entry| turn.disk.fits(entry.batch.len()));
        if fits && self.node.is_worse_than(&tail) && !self.node.has_overruled(&tail) {
            self.adopt(tail, base, turn);
        }
        if self.is_apprentice() {
            self.tell_ready(holder, turn);
        } else if self.gate.is_none() {
            self.election.note_pulled(turn.now);
            self.others().for_each(|seat| self.send(seat, CaughtUp {}, turn));
        }
    }

    fn adopt(&mut self, tail: Append, base: Option<(Snapshot, Ledger)>, turn: &mut Turn) {
        if !self.node.has(tail.after) {
            let Some((snapshot, ledger)) = base else { return };
            self.store.install(&snapshot, ledger, turn.disk);
            self.node.restart_at(snapshot.applied);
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
            let why = format!("the replicas of host {}'s log disagree", self.store.group);
            return turn.out.push(Output::Stop(Fatal::Damaged(why)));
        }
        turn.out.count(if self.gate.is_some() { "gate_copies" } else { "pulls" });
    }
}
