//! Running checksums, which tell apart two entries of one term and index.
//!
//! Raft takes such entries to be the same, and the library compares nothing else. But a leader whose
//! machine is set back with its memory writes a second entry where it had written a first, and the log
//! has a *fork*. So whoever makes an entry gives it a checksum of all the log up to there.
//!
//! Entries from before there were checksums have none, and differ from nothing.

use amalgam_wire::replica::{Append, Entry, Point, Position};
use bytes::Bytes;

use super::Node;

/// The entry that follows one with the checksum `before`.
pub fn entry_after(before: Option<u32>, term: u64, batch: Bytes) -> Entry {
    let checksum = crc32c::crc32c_append(before.unwrap_or(0), &term.to_le_bytes());
    Entry { term, checksum: Some(crc32c::crc32c_append(checksum, &batch)), batch }
}

/// Whether the two are different entries of one term and index.
pub fn are_forked(one: Point, other: Point) -> bool {
    let differ = one.checksum.zip(other.checksum).is_some_and(|(one, other)| one != other);
    one.position == other.position && differ && !planted!("forks-go-unnoticed")
}

/// That of `after`, and those of the entries.
pub fn points_of(append: &Append) -> impl Iterator<Item = Point> {
    let entries = (append.after.index.saturating_add(1)..u64::MAX).zip(&append.entries);
    let points = entries.map(|(index, entry)| Point {
        position: Position { term: entry.term, index },
        checksum: entry.checksum,
    });
    [Point { position: append.after, checksum: append.checksum }].into_iter().chain(points)
}

impl Node {
    pub fn end(&self) -> Point {
        self.raft.store().end()
    }

    /// Of an entry that is still in memory, or of the one just before those.
    pub fn point(&self, index: u64) -> Option<Point> {
        self.raft.store().point(index)
    }

    /// The last entry that is no longer in memory.
    pub fn base(&self) -> Position {
        self.raft.store().base()
    }

    /// An entry that could follow this log.
    pub fn next_entry(&self, term: u64, batch: Bytes) -> Entry {
        entry_after(self.end().checksum, term, batch)
    }

    /// Whether this log has another entry of the same term in that place.
    pub fn forks_from(&self, point: Point) -> bool {
        self.raft.store().point(point.position.index).is_some_and(|own| are_forked(own, point))
    }

    /// The first such place in a piece of another log.
    pub fn fork_in(&self, append: &Append) -> Option<Position> {
        points_of(append).find(|&point| self.forks_from(point)).map(|point| point.position)
    }

    /// Gives up the entries from `index` on, none of which is committed.
    pub fn truncate(&mut self, index: u64) {
        assert!(index > self.committed(), "a committed entry is given up");
        self.raft.mut_store().truncate(index);
        self.gather_appended(&[]);
    }
}
