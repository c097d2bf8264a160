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
//! copy. So the next one *resumes* it, with the same base, and goes on from the last key that was copied.

use std::collections::{BTreeSet, VecDeque};

use amalgam_wire::{
    Lsn, TxnId,
    local::{Force, MoveTail, Request, Write},
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{Values, batch::Batch, counters::Escrow, values::Keys};

/// The machine has one question open at most, so it needs only one tag.
pub(super) const TAG: u64 = 1;

/// So much of a transaction's redo may be written without taking turns.
const SMALL_BYTES: usize = 128 << 10;

/// One transaction's writes on their way to the log.
#[derive(Default)]
pub(super) struct Redo {
    pub unwritten: Batch,
    pub records: SmallVec<[Lsn; 2]>,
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
    /// Nobody: the force is for the sake of its bookmark.
    Bookmark,
}

/// How far a checkpoint has come.
pub(super) struct Copying {
    pub base: Lsn,
    /// It is done with the keys up to this one.
    pub last: Option<Bytes>,
    /// And with these later ones, if it was cut short.
    found: Keys,
}

#[derive(Default, PartialEq)]
enum Checkpoint {
    #[default]
    Idle,
    /// Until no undecided redo lies below `floor`.
    Waiting {
        floor: Lsn,
    },
    /// Its first chunk is next.
    Beginning,
    Copying,
    /// Until its last chunk is forced.
    Copied,
}

#[derive(Default)]
pub(super) struct Writer {
    next: Lsn,
    /// The first record of each transaction that has not ended.
    undecided: BTreeSet<Lsn>,
    checkpoint: Checkpoint,
    /// That of the checkpoint, or of one that was cut short and is to be resumed.
    copying: Option<Copying>,
    is_resumed: bool,
    turns: VecDeque<Turn>,
    forcing: bool,
}

impl Writer {
    pub fn new(next: Lsn, undecided: BTreeSet<Lsn>, unfinished: Option<Copying>) -> Self {
        let copying = unfinished.filter(|it| undecided.range(..it.base).next().is_none());
        Self { next, undecided, is_resumed: copying.is_some(), copying, ..Self::default() }
    }

    /// The number that the next record will get.
    pub fn next(&self) -> Lsn {
        self.next
    }

    pub fn write_redo(&mut self, txn: TxnId, redo: &mut Redo, out: &mut VecDeque<Request>) {
        if !redo.unwritten.is_empty() {
            redo.records.push(self.next);
            self.undecided.insert(redo.records[0]);
            redo.written_bytes += redo.unwritten.len();
            self.write(Some(txn), &mut redo.unwritten, out);
            redo.refill();
        }
    }

    /// Its transaction has ended.
    pub fn retire(&mut self, redo: &Redo) {
        if let Some(first) = redo.records.first() {
            self.undecided.remove(first);
            self.begin_copying();
        }
    }

    /// A write has committed. Its redo lies above the base of a checkpoint that is resumed, which saves the room
    /// of a copy. That does not go for an add, whose counter must still be copied.
    pub fn note_commit(&mut self, key: &Bytes) {
        if let Some(copying) = self.copying.as_mut().filter(|_| self.is_resumed) {
            copying.note_found(key);
        }
    }

    /// The base of a checkpoint whose tail has yet to move, and the last key that it has copied.
    pub fn progress(&self) -> Option<(Lsn, Bytes)> {
        self.copying.as_ref().and_then(|it| Some((it.base, it.last.clone()?)))
    }

    pub fn want_checkpoint(&mut self) {
        match self.checkpoint {
            Checkpoint::Idle if self.is_resumed => {
                self.checkpoint = Checkpoint::Copying;
                self.want_turn(Turn::Checkpoint);
            }
            Checkpoint::Idle => {
                self.checkpoint = Checkpoint::Waiting { floor: self.next };
                self.begin_copying();
            }
            _ => {}
        }
    }

    /// Whether no force is under way, or about to be.
    pub fn is_idle(&self) -> bool {
        !self.forcing && self.turns.is_empty()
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
        if let Some(copied) = self.copying.take_if(|_| self.checkpoint == Checkpoint::Copied) {
            (self.checkpoint, self.is_resumed) = (Checkpoint::Idle, false);
            out.push_back(MoveTail { lsn: copied.base }.into());
        }
    }

    /// Takes the checkpoint's turn.
    pub fn write_chunk(&mut self, values: &Values, escrow: &Escrow, out: &mut VecDeque<Request>) {
        let copying = self.copying.as_mut().expect("only a checkpoint asks for this turn");
        let mut chunk = Batch::default();
        if self.checkpoint == Checkpoint::Beginning && !values.is_empty() {
            (0..2).for_each(|_| chunk.push(&copying.base.to_le_bytes(), None));
        }
        let is_last = copying.fill(&mut chunk, values, escrow);
        let has_chunks = copying.last.is_some();
        if is_last {
            self.checkpoint = Checkpoint::Copied;
        } else {
            self.checkpoint = Checkpoint::Copying;
            self.turns.push_back(Turn::Checkpoint);
        }
        if !chunk.is_empty() {
            self.write(None, &mut chunk, out);
        }
        if is_last && has_chunks {
            self.write(None, &mut Batch::default(), out);
        }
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
            (self.checkpoint, self.copying) = (Checkpoint::Beginning, Some(Copying::new(base)));
            self.want_turn(Turn::Checkpoint);
        }
    }

    fn write(&mut self, txn: Option<TxnId>, batch: &mut Batch, out: &mut VecDeque<Request>) {
        out.push_back(Write { lsn: self.next, txn, data: batch.take() }.into());
        self.next += 1;
    }
}

impl Copying {
    /// One of which no key has been copied.
    pub fn new(base: Lsn) -> Self {
        Self { base, last: None, found: Keys::default() }
    }

    /// A replay from the base will find this key, so it needs no copy.
    pub fn note_found(&mut self, key: &[u8]) {
        if self.is_ahead(key) {
            self.found.insert(key);
        }
    }

    /// The chunks have come as far as this key.
    pub fn note_copied(&mut self, key: &[u8]) {
        if self.is_ahead(key) {
            self.last = Some(Bytes::copy_from_slice(key));
        }
    }

    fn is_ahead(&self, key: &[u8]) -> bool {
        self.last.as_deref().is_none_or(|last| last < key)
    }

    /// Fills a chunk, and says whether that is the last.
    fn fill(&mut self, chunk: &mut Batch, values: &Values, escrow: &Escrow) -> bool {
        let ahead = values.walk(self.last.as_deref().unwrap_or_default());
        let mut ahead = ahead.skip_while(|(key, _)| !self.is_ahead(key)).peekable();
        let mut last = None;
        while let Some((key, value)) = ahead.next_if(|_| !chunk.is_full()) {
            if !self.found.contains(key) {
                chunk.push_copy(key, value.as_slice(), escrow.adders(key));
            }
            last = Some(key);
        }
        let is_done = ahead.peek().is_none();
        drop(ahead);
        last.into_iter().for_each(|key| self.note_copied(key));
        is_done
    }
}
