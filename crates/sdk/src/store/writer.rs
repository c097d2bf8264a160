//! What a store writes to the log, and when: redo, checkpoints, and the pace of both.
//!
//! **Pace.** Small redo is written with each reply. Bulk data, which is the redo of a large transaction
//! and the chunks of a checkpoint, takes turns: one batch, one force, and then the next.
//!
//! **Checkpoints** stop nothing. One picks a *base* at or below all undecided redo, copies the
//! committed values while they go on changing, and moves the tail to the base. Every change
//! that a chunk misses thus has its redo above the base, and on replay redo wins.
//!
//! An add does not win, since it needs a value to add to. So a chunk says which transactions' adds its
//! copy of a counter lacks.
//!
//! A chunk of an earlier checkpoint promises that only for its own, lower base. If it outlived that
//! redo it could bring back a deleted key. So a checkpoint waits until its base can be above all
//! earlier chunks.
//!
//! The chunks of a checkpoint that a crash cut short stay in the log, which may have no room for another
//! copy. So the next one *resumes* it, with the same base, and copies only the keys that are missing.

use std::collections::{BTreeSet, VecDeque};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Force, MoveTail, Request, Write},
};

use bytes::Bytes;

use super::{Values, batch::Batch, counters::Escrow};

/// The machine has one question open at most, so it needs only one tag.
pub(super) const TAG: u64 = 1;

/// So much of a transaction's redo may be written without taking turns.
const SMALL_BYTES: usize = 128 << 10;

/// One transaction's writes on their way to the log.
#[derive(Default)]
pub(super) struct Redo {
    pub unwritten: Batch,
    /// Its first record, if it has one.
    pub first: Option<Lsn>,
    pub written_bytes: usize,
    /// The writes that came while `unwritten` was full.
    backlog: VecDeque<(Bytes, Option<Bytes>)>,
    backlog_bytes: usize,
}

impl Redo {
    pub fn push(&mut self, key: &Bytes, value: Option<&Bytes>) {
        if self.unwritten.is_full() {
            self.backlog_bytes += weight(key, value);
            self.backlog.push_back((key.clone(), value.cloned()));
        } else {
            self.unwritten.push(key, value.map(|it| &it[..]));
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    fn refill(&mut self) {
        while !self.unwritten.is_full()
            && let Some((key, value)) = self.backlog.pop_front()
        {
            self.backlog_bytes -= weight(&key, value.as_ref());
            self.unwritten.push(&key, value.as_deref());
        }
    }

    pub fn is_small(&self) -> bool {
        self.written_bytes + self.unwritten.len() <= SMALL_BYTES
    }
}

fn weight(key: &Bytes, value: Option<&Bytes>) -> usize {
    2 + key.len() + value.map_or(0, Bytes::len)
}

/// Who may write a batch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Turn {
    Transaction(TxnId),
    Checkpoint,
}

/// A checkpoint that was cut short.
pub(super) struct Unfinished {
    pub base: Lsn,
    /// The keys that a replay from the base might not find.
    pub missing: BTreeSet<Bytes>,
}

#[derive(Default)]
enum Checkpoint {
    #[default]
    Idle,
    /// Until no undecided redo lies below `floor`.
    Waiting { floor: Lsn },
    /// Has yet to copy the values from `next` on, or to begin.
    Copying { base: Lsn, next: Option<Bytes> },
    /// Copies what the unfinished one lacks.
    Resuming,
    /// Until its last chunk is forced.
    Copied { base: Lsn },
}

#[derive(Default)]
pub(super) struct Writer {
    next: Lsn,
    /// The first record of each transaction that has not ended.
    undecided: BTreeSet<Lsn>,
    checkpoint: Checkpoint,
    unfinished: Option<Unfinished>,
    turns: VecDeque<Turn>,
    forcing: bool,
}

impl Writer {
    pub fn new(next: Lsn, undecided: BTreeSet<Lsn>, unfinished: Option<Unfinished>) -> Self {
        let unfinished = unfinished.filter(|it| undecided.range(..it.base).next().is_none());
        Self { next, undecided, unfinished, ..Self::default() }
    }

    /// The number that the next record will get.
    pub fn next(&self) -> Lsn {
        self.next
    }

    pub fn write_redo(&mut self, txn: TxnId, redo: &mut Redo, out: &mut VecDeque<Request>) {
        if !redo.unwritten.is_empty() {
            self.undecided.insert(*redo.first.get_or_insert(self.next));
            redo.written_bytes += redo.unwritten.len();
            self.write(Some(txn), &mut redo.unwritten, out);
            redo.refill();
        }
    }

    /// Its transaction has ended.
    pub fn retire(&mut self, redo: &Redo) {
        if let Some(first) = redo.first {
            self.undecided.remove(&first);
            self.begin_copying();
        }
    }

    /// A write has committed. Its redo lies above the base of a checkpoint that is unfinished.
    /// That does not go for an add, whose counter must still be copied.
    pub fn note_commit(&mut self, key: &Bytes) {
        if let Some(unfinished) = &mut self.unfinished {
            unfinished.missing.remove(key);
        }
    }

    pub fn want_checkpoint(&mut self) {
        match self.checkpoint {
            Checkpoint::Idle if self.unfinished.is_some() => {
                self.checkpoint = Checkpoint::Resuming;
                self.want_turn(Turn::Checkpoint);
            }
            Checkpoint::Idle => {
                self.checkpoint = Checkpoint::Waiting { floor: self.next };
                self.begin_copying();
            }
            _ => {}
        }
    }

    pub fn want_turn(&mut self, turn: Turn) {
        if !self.turns.contains(&turn) {
            self.turns.push_back(turn);
        }
    }

    /// Whoever gets a turn writes one batch and calls [`Self::force`].
    pub fn poll_turn(&mut self) -> Option<Turn> {
        if self.forcing { None } else { self.turns.pop_front() }
    }

    pub fn force(&mut self, out: &mut VecDeque<Request>) {
        self.forcing = true;
        out.push_back(Force { tag: TAG }.into());
    }

    pub fn handle_forced(&mut self, out: &mut VecDeque<Request>) {
        self.forcing = false;
        if let Checkpoint::Copied { base } = self.checkpoint {
            self.checkpoint = Checkpoint::Idle;
            out.push_back(MoveTail { lsn: base }.into());
        }
    }

    /// Takes the checkpoint's turn.
    pub fn write_chunk(&mut self, values: &Values, escrow: &Escrow, out: &mut VecDeque<Request>) {
        let mut chunk = Batch::default();
        self.checkpoint = match (&self.checkpoint, &mut self.unfinished) {
            (Checkpoint::Copying { base, next }, _) => {
                copy(&mut chunk, values, escrow, *base, next.as_deref())
            }
            (Checkpoint::Resuming, Some(unfinished)) => {
                copy_missing(&mut chunk, values, escrow, unfinished)
            }
            _ => return,
        };
        match self.checkpoint {
            Checkpoint::Copied { .. } => self.unfinished = None,
            _ => self.turns.push_back(Turn::Checkpoint),
        }
        if !chunk.is_empty() {
            self.write(None, &mut chunk, out);
        }
        self.force(out);
    }

    fn begin_copying(&mut self) {
        let Checkpoint::Waiting { floor } = self.checkpoint else { return };
        let base = self
            .undecided
            .first()
            .copied()
            .filter(|_| !planted!("checkpoint-drops-redo"))
            .unwrap_or(self.next);
        if base >= floor {
            self.checkpoint = Checkpoint::Copying { base, next: None };
            self.want_turn(Turn::Checkpoint);
        }
    }

    fn write(&mut self, txn: Option<TxnId>, batch: &mut Batch, out: &mut VecDeque<Request>) {
        out.push_back(Write { lsn: self.next, txn, data: batch.take() }.into());
        self.next += 1;
    }
}

/// Fills a chunk, and returns what is left to do.
fn copy(
    chunk: &mut Batch,
    values: &Values,
    escrow: &Escrow,
    base: Lsn,
    next: Option<&[u8]>,
) -> Checkpoint {
    if next.is_none() && !values.is_empty() {
        chunk.push(&base.to_le_bytes(), None);
    }
    for (key, value) in values.walk(next.unwrap_or_default()) {
        if chunk.is_full() {
            return Checkpoint::Copying { base, next: Some(Bytes::copy_from_slice(key)) };
        }
        chunk.push_copy(key, value.as_slice(), escrow.adders(key));
    }
    Checkpoint::Copied { base }
}

fn copy_missing(
    chunk: &mut Batch,
    values: &Values,
    escrow: &Escrow,
    unfinished: &mut Unfinished,
) -> Checkpoint {
    while !chunk.is_full() {
        let Some(key) = unfinished.missing.pop_first() else {
            return Checkpoint::Copied { base: unfinished.base };
        };
        let value = values.get(&key).expect("a delete would have struck it off");
        chunk.push_copy(&key, value, escrow.adders(&key));
    }
    Checkpoint::Resuming
}
