//! Trails, by which a replica of three tells whether a snapshot, or a holder of records, is of its own branch.
//!
//! A ward that is set back can commit one branch with each guardian. The two may meet only when one has
//! gone on so far that it comes as a snapshot, and that cannot hold every checksum. But a branch has not
//! heard the other's guardian since the fork. So the ward marks a batch whenever a guardian has acknowledged
//! more, and a guardian's *trail* is its last mark, with the checksums of the entries from there on.
//!
//! A guardian on the other branch either has a later mark of its own, or ends within that trail. Trails
//! follow from the entries alone, so they never tell apart two logs of which one continues the other.

use amalgam_wire::replica::{Batch, Entry, Point, Position, Trail, Trails};
use prost::Message;

use super::Store;
use crate::replica::Seat;

/// A trail ends after so many entries: twice as many as gather for a guardian that rests.
pub const TRAIL_ENTRIES: u64 = 64;

/// It remembers where so many earlier terms ended.
const TERM_ENDS_MAX: usize = 4;

/// Adds the entry that follows `last`, whose batch has the marks `heard`.
pub(super) fn extend(trails: &mut Trails, last: Position, entry: &Entry, heard: u32) {
    if entry.term != last.term && !trails.guardians.is_empty() {
        trails.term_ends.push(last);
        trails.term_ends.drain(..trails.term_ends.len().saturating_sub(TERM_ENDS_MAX));
    }
    for seat in [1, 2].into_iter().filter(|seat| heard >> seat & 1 == 1) {
        trails.guardians.retain(|it| it.seat != seat);
        trails.guardians.push(Trail { seat, marked: last.index + 1, checksums: Vec::new() });
    }
    for trail in trails.guardians.iter_mut().filter(|it| it.checksums.len() < TRAIL_ENTRIES as _) {
        trail.checksums.push(entry.checksum.unwrap_or(0));
    }
}

fn trail_of(trails: &Trails, seat: Seat) -> Option<&Trail> {
    trails.guardians.iter().find(|it| it.seat as Seat == seat)
}

/// Entries of the first version have none.
fn checksum_at(trail: &Trail, index: u64) -> Option<u32> {
    let at = usize::try_from(index.checked_sub(trail.marked)?).ok()?;
    trail.checksums.get(at).copied().filter(|&it| it != 0)
}

impl Store {
    /// The last entry in the ledger that is marked for this guardian.
    pub fn marked(&self, seat: Seat) -> Option<u64> {
        Some(trail_of(&self.trails, seat)?.marked)
    }

    /// Unless no batch has had a mark.
    pub fn trails(&self) -> Option<Trails> {
        Some(self.trails.clone()).filter(|it| !it.guardians.is_empty())
    }

    /// Whether another ledger, which ends at `applied`, is seen to be of another branch than this one.
    pub fn is_applied_off(&self, applied: Point, trails: &Trails) -> bool {
        match self.applied.index <= applied.position.index {
            true => is_off(self.applied_point(), &self.trails, trails),
            false => is_off(applied, trails, &self.trails),
        }
    }

    /// The same of the entries that are not applied. One may have given way to a later term, and so counts
    /// only if its own term went that far in the other log.
    pub fn is_unapplied_off(&self, applied: Position, other: &Trails) -> bool {
        let ends = || other.term_ends.iter().chain([&applied]);
        let (mut trails, mut last) = (self.trails.clone(), self.applied_point());
        for entry in self.unapplied() {
            let position = Position { term: entry.term, index: last.position.index + 1 };
            if !ends().any(|end| end.term == position.term && end.index >= position.index) {
                break;
            }
            let heard = Batch::decode(entry.batch.clone()).map_or(0, |it| it.heard());
            extend(&mut trails, last.position, &entry, heard);
            last = Point { position, checksum: entry.checksum };
        }
        last.position != self.applied && is_off(last, &trails, other)
    }
}

/// Whether a log that ends at `last` is seen to be no beginning of one that is at least as long.
fn is_off(last: Point, shorter: &Trails, longer: &Trails) -> bool {
    longer.guardians.iter().any(|theirs| {
        let differs = |index, own: Option<u32>| {
            own.zip(checksum_at(theirs, index)).is_some_and(|(own, other)| own != other)
        };
        differs(last.position.index, last.checksum)
            || trail_of(shorter, theirs.seat as Seat).is_some_and(|own| {
                let mut indexes = own.marked..own.marked.saturating_add(TRAIL_ENTRIES);
                own.marked > theirs.marked || indexes.any(|it| differs(it, checksum_at(own, it)))
            })
    })
}
