//! The newest entries of a log, in memory: all the storage that the Raft library sees.

use std::collections::VecDeque;

use amalgam_wire::replica::{Entry, Position};
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, ConfState, HardState},
};

use super::codec;

/// What an entry costs in memory besides its batch.
const OVERHEAD_BYTES: usize = 64;

pub struct Window {
    voters: Vec<u64>,
    /// The entry just before the first.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Window {
    pub fn new(voters: Vec<u64>, base: Position) -> Self {
        Self { voters, base, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        let term = self.entries.back().map_or(self.base.term, |entry| entry.term);
        Position { term, index: self.base.index + self.entries.len() as u64 }
    }

    /// Of an entry in the window, or of its base.
    pub fn position(&self, index: u64) -> Option<Position> {
        let term = match index.checked_sub(self.base.index)? {
            0 => self.base.term,
            count => self.entries.get(count as usize - 1)?.term,
        };
        Some(Position { term, index })
    }

    /// `index` must have a [`Self::position`].
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// Replaces the entries from `index` on.
    pub fn put(&mut self, index: u64, entry: Entry) {
        let kept = (index - self.base.index - 1) as usize;
        self.bytes -= self.entries.drain(kept..).map(|entry| cost(&entry)).sum::<usize>();
        self.bytes += cost(&entry);
        self.entries.push_back(entry);
    }

    /// Drops the oldest entries until the rest fit, but none after `through`.
    pub fn shrink(&mut self, bytes_max: usize, through: u64) {
        while self.bytes > bytes_max && self.base.index < through {
            let Some(entry) = self.entries.pop_front() else { return };
            self.bytes -= cost(&entry);
            self.base = Position { term: entry.term, index: self.base.index + 1 };
        }
    }

    pub fn restart(&mut self, base: Position) {
        *self = Self::new(std::mem::take(&mut self.voters), base);
    }
}

fn cost(entry: &Entry) -> usize {
    entry.batch.len() + OVERHEAD_BYTES
}

impl raft::Storage for Window {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let members = ConfState { voters: self.voters.clone(), ..ConfState::default() };
        Ok(RaftState::new(HardState::default(), members))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = bytes_max.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let fitting = (low..high).zip(self.after(low - 1)).take_while(|&(index, entry)| {
            bytes += cost(entry) as u64;
            index == low || bytes <= bytes_max
        });
        Ok(fitting.map(|(index, entry)| codec::library_entry(index, entry.clone())).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Unavailable)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Never: a replica that is behind the window pulls.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
