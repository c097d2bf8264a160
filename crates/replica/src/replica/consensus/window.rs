//! The newest entries of a log, in memory: all the storage that the Raft library sees.

use std::collections::VecDeque;

use amalgam_wire::replica::{Entry, Point, Position};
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
    base: Point,
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Window {
    pub fn new(voters: Vec<u64>, base: Point) -> Self {
        Self { voters, base, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn base(&self) -> Position {
        self.base.position
    }

    pub fn last(&self) -> Position {
        self.end().position
    }

    pub fn end(&self) -> Point {
        self.point(self.base().index + self.entries.len() as u64).expect("it is the last")
    }

    /// Of an entry in the window, or of its base.
    pub fn point(&self, index: u64) -> Option<Point> {
        let Some(at) = index.checked_sub(self.base().index)?.checked_sub(1) else {
            return Some(self.base);
        };
        let &Entry { term, checksum, .. } = self.entries.get(at as usize)?;
        Some(Point { position: Position { term, index }, checksum })
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        Some(self.point(index)?.position)
    }

    /// `index` must have a [`Self::position`].
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base().index) as usize..)
    }

    /// Replaces the entries from `index` on.
    pub fn put(&mut self, index: u64, entry: Entry) {
        self.truncate(index);
        self.bytes += cost(&entry);
        self.entries.push_back(entry);
    }

    pub fn truncate(&mut self, index: u64) {
        let kept = (index - self.base().index - 1) as usize;
        self.bytes -= self.entries.drain(kept..).map(|entry| cost(&entry)).sum::<usize>();
    }

    /// Drops the oldest entries until the rest fit, but none after `through`.
    pub fn shrink(&mut self, bytes_max: usize, through: u64) {
        while self.bytes > bytes_max && self.base().index < through {
            let Some(entry) = self.entries.pop_front() else { return };
            self.bytes -= cost(&entry);
            let position = Position { term: entry.term, index: self.base().index + 1 };
            self.base = Point { position, checksum: entry.checksum };
        }
    }

    pub fn restart(&mut self, base: Point) {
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
        if low <= self.base().index {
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
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Never: a replica that is behind the window pulls.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
