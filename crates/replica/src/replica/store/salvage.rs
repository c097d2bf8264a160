//! Salvaging a log with damage in its last save or after it.
//!
//! Nobody knows what a hole did to a replica, so from the first one on no entry is applied. Entries are
//! *loose* until the one before them is in the log, which their running checksums show. So each replica
//! is left with its latest snapshot, the entries that follow from it, and loose ones beyond a hole.
//!
//! Each force ends in the [`Ends`]: where every replica's log ends, and a checksum of its promises.
//! If those come after the last hole, a start knows what each replica has lost:
//!
//! | its promises | its log | the replica |
//! | --- | --- | --- |
//! | are the same | reaches that end | has lost nothing but records, which are gaps |
//! | are the same | ends sooner | counts as a lost disk until it is [mended](crate::replica::group) |
//! | differ, or nothing says | | counts as a lost disk until it has passed the gate |
//!
//! Either way its log and its records stay, since other disks may have holes in other places.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId,
    replica::{
        Content, End, Ends, Entry, Loose, NumberedEntry, Place, Point, Position, Refounded, Roster,
        Salvage, Snapshot,
    },
};
use bytes::Bytes;

use super::{
    Disk, Index, OVERHEAD_BYTES, Store, checksum_of, handover, place_of,
    recovery::{Replay, decode, dispatch},
};
use crate::{
    Fatal,
    ledger::Ledger,
    log::Location,
    replica::{consensus::entry_after, directory::Directory},
};

/// Promises that the loss of one page could take.
#[derive(Clone, Copy)]
pub struct Fresh {
    /// Where they were first written.
    frame: Location,
    is_repeated: bool,
}

/// Follows the frames of a damaged log.
#[derive(Default)]
pub struct Salvager {
    last_hole: Option<Location>,
    /// The first since the last [`Ends`].
    untold_hole: Option<Location>,
    /// The replicas that the [`Ends`] have named, and that are still there.
    named: BTreeSet<HostId>,
    /// Where the logs end of those whose promises are all there, unless that hole has taken more.
    ends: BTreeMap<HostId, Position>,
    /// The replicas that have changed their epoch, or were made anew, since their last snapshots.
    changed: Vec<HostId>,
}

impl Salvager {
    pub(super) fn visit(
        &mut self,
        replays: &mut BTreeMap<HostId, Replay>,
        directory: &mut Directory,
        location: Location,
        frame: Bytes,
    ) -> Result<(), Fatal> {
        if frame.is_empty() {
            self.last_hole = Some(location);
            self.untold_hole.get_or_insert(location);
            replays.values_mut().for_each(|replay| replay.store.loosen());
            return Ok(());
        }
        let mut frame = decode(frame)?;
        let group = frame.group;
        match frame.content.take() {
            Some(Content::Ends(ends)) => {
                self.visit_ends(ends, replays);
                return Ok(());
            }
            Some(Content::Entry(entry)) if self.last_hole.is_some() => {
                let position = Position { term: entry.entry.term, index: entry.index };
                self.ends.entry(group).and_modify(|end| *end = position.max(*end));
                frame.content = Some(Loose { entry }.into());
            }
            content => frame.content = content,
        }
        let identity = |it: &Replay| {
            it.has_promises.then_some((it.store.promises.roster.epoch, it.store.promises.made_at))
        };
        let before = replays.get(&group).and_then(identity).filter(|_| self.last_hole.is_some());
        // The end of an earlier salvage drops its loose entries. Here those include the log that it has
        // mended, if it met the same hole and no label has named a save since.
        let is_promises = matches!(frame.content, Some(Content::Promises(_)));
        let loose = replays.get_mut(&group).filter(|_| is_promises && self.last_hole.is_some());
        let mut loose = loose.map(|it| std::mem::take(&mut it.store.loose)).unwrap_or_default();
        dispatch(replays, directory, location, frame)?;
        replays.entry(group).and_modify(|it| it.store.loose.append(&mut loose));
        if !replays.contains_key(&group) {
            // It was dropped or set aside.
            self.named.remove(&group);
            self.ends.remove(&group);
        }
        if let Some(replay) = replays.get_mut(&group)
            && before.is_some_and(|before| Some(before) != identity(replay))
        {
            // Its ledger and its entries may be of another history now.
            replay.has_ledger = false;
            replay.store.loose.clear();
            self.changed.push(group);
        } else if replays.get(&group).is_none_or(|replay| replay.has_ledger) {
            self.changed.retain(|&it| it != group);
        }
        Ok(())
    }

    fn visit_ends(&mut self, Ends { replicas, since }: Ends, replays: &BTreeMap<HostId, Replay>) {
        let hole = self.untold_hole.take().map(place_of);
        if since.is_none_or(|since| hole.is_some_and(|hole| hole < since)) {
            self.ends.clear();
        }
        self.named.retain(|_| since.is_some());
        for End { group, last, promises } in replicas {
            self.named.insert(group);
            match replays.get(&group).is_some_and(|it| it.store.promises_checksum == promises) {
                true => self.ends.insert(group, last),
                false => self.ends.remove(&group),
            };
        }
    }

    /// Saves what is left of each replica, and says whether it had to. It refuses if that would let go of one, since the files of
    /// a log that is given up are kept.
    pub(super) fn finish(
        &self,
        replays: &mut BTreeMap<HostId, Replay>,
        disk: &mut Disk,
    ) -> Result<bool, Fatal> {
        let is_unknown =
            |it: &Replay| !it.has_promises || !it.has_ledger && it.store.promises.aside.is_some();
        let is_any_lost = replays.values().any(is_unknown)
            || self.named.iter().any(|group| !replays.contains_key(group))
            || !self.changed.is_empty();
        // A read that failed may have succeeded this time.
        let Some(hole) = self.last_hole else { return Ok(false) };
        if is_any_lost {
            return Err(Fatal::Damaged("a replica cannot be salvaged".into()));
        }
        for (group, replay) in replays {
            if !std::mem::replace(&mut replay.has_ledger, true) {
                replay.store.restore(&Snapshot::default(), Ledger::default());
            }
            let end = self.ends.get(group).filter(|_| self.untold_hole.is_none());
            replay.store.salvage(hole, end.copied(), disk);
        }
        Ok(true)
    }
}

impl Store {
    /// To be called whenever its log has grown or its promises were written.
    pub fn note_end(&self, disk: &mut Disk) {
        let (last, promises) = (self.end().position, self.promises_checksum);
        disk.ends.note(End { group: self.group, last, promises });
    }

    /// No other replica could give its promises back. So new ones are written twice in their turn, and
    /// once more when the log has come to another page. That takes no force of its own.
    pub fn repeat_promises(&mut self, disk: &mut Disk) {
        let is_due = |it: Fresh| !it.is_repeated || disk.log.has_left_page_of(it.frame);
        let may_write = disk.has_news() && disk.ends.is_wanted && !disk.log.is_cramped(0);
        if may_write && self.fresh_promises.is_some_and(is_due) {
            self.write_promises(disk);
        }
    }

    /// Writes a frame that holds its promises.
    pub(super) fn write_with_promises(&mut self, content: Content, disk: &mut Disk) -> Location {
        let is_near = |it: &Fresh| !disk.log.has_left_page_of(it.frame);
        let repeated =
            self.fresh_promises.filter(is_near).map(|it| Fresh { is_repeated: true, ..it });
        let (frame, checksum) = (self.write(content, disk), checksum_of(&self.promises));
        let is_news = std::mem::replace(&mut self.promises_checksum, checksum) != checksum;
        self.fresh_promises =
            if is_news { Some(Fresh { frame, is_repeated: false }) } else { repeated };
        frame
    }

    /// Takes the loose entries that continue a log which ends here.
    pub fn take_loose(&mut self, end: Point) -> Vec<Entry> {
        let (mut entries, mut checksum) = (Vec::new(), end.checksum);
        let next_epoch = self.promises.roster.epoch + 1;
        for index in end.position.index + 1.. {
            let follows = |it: &Entry| {
                it.checksum == entry_after(checksum, it.term, it.batch.clone()).checksum
                    && handover::decode(it).is_none_or(|roster| roster.epoch == next_epoch)
            };
            if !self.loose.get(&index).is_some_and(follows) {
                break;
            }
            entries.extend(self.loose.remove(&index));
            checksum = entries.last().and_then(|entry| entry.checksum);
        }
        entries
    }

    /// The last of the entries that it has beyond a hole.
    pub fn last_loose(&self) -> Option<Position> {
        self.loose_points().map(|point| point.position).max()
    }

    pub fn loose_points(&self) -> impl Iterator<Item = Point> {
        self.loose.iter().map(|(&index, entry)| Point {
            position: Position { term: entry.term, index },
            checksum: entry.checksum,
        })
    }

    /// Its log is as good as any, or of no more use. The caller writes the promises.
    pub fn end_salvage(&mut self) {
        self.promises.salvage = None;
        self.loose.clear();
    }

    /// Those that it must remember from this epoch on.
    pub(super) fn refoundings_with(&self, next: &Roster, disk: &Disk) -> Vec<Refounded> {
        let mut all = self.promises.refounded.clone();
        // A crash may bring back segments that were just released.
        all.retain(|it| it.at.segment >= disk.log.oldest_on_disk());
        if next.founded != self.promises.roster.founded {
            all.push(Refounded { at: place_of(disk.log.end()), term: next.after.term });
        }
        all
    }

    /// The last resort gives up the records from beyond a hole, and new ones take their names. The old
    /// ones stay on the disk, so every index that is made from it must do without them.
    pub(super) fn forget_given_up(&mut self) {
        for &Refounded { at: Place { segment, offset }, term } in &self.promises.refounded {
            self.index.drop_beyond(&self.ledger, term, Location { segment, offset, len: 0 });
        }
    }

    pub(super) fn write_loose(&mut self, disk: &mut Disk) {
        for (index, entry) in self.loose.clone() {
            self.write(Loose { entry: NumberedEntry { index, entry } }, disk);
        }
    }

    pub(super) fn loose_bytes(&self) -> usize {
        self.loose.values().map(|entry| entry.batch.len() + OVERHEAD_BYTES).sum()
    }

    fn end(&self) -> Point {
        let Some((entry, _)) = self.unapplied.back() else { return self.applied_point() };
        let index = self.applied.index + self.unapplied.len() as u64;
        Point { position: Position { term: entry.term, index }, checksum: entry.checksum }
    }

    /// A hole may hold the replacements of the entries that are not applied.
    fn loosen(&mut self) {
        self.loose.extend((self.applied.index + 1..).zip(Vec::from_iter(self.unapplied())));
        self.drop_unapplied(0);
    }

    /// `end` is where its log had ended, if it has lost no promise.
    fn salvage(&mut self, hole: Location, end: Option<Position>, disk: &mut Disk) {
        // The readback makes the index.
        self.index = Index::default();
        let terms = self.loose.values().map(|entry| entry.term);
        self.promises.term = terms.fold(self.promises.term.max(self.applied.term), u64::max);
        self.promises.gave_up_at = self.promises.gave_up_at.max(Some(place_of(hole)));
        let entries = self.take_loose(self.applied_point());
        let term = entries.last().map_or(self.applied.term, |entry| entry.term);
        let last = Position { term, index: self.applied.index + entries.len() as u64 };

        let promises = &mut self.promises;
        let is_member =
            promises.aside.is_none() && promises.roster.members.contains(&promises.host);
        if let Some(earlier) = &mut promises.salvage {
            earlier.end = earlier.end.filter(|_| end.is_some());
        } else if !promises.rebuilding && end.is_none_or(|end| last < end) {
            tracing::warn!(group = self.group, "damage has taken a part of this replica's log");
            (promises.rebuilding, promises.founding) = (promises.aside.is_none(), false);
            promises.salvage = is_member.then_some(Salvage { end });
        }
        if promises.salvage.is_none() {
            self.loose.clear();
        }
        self.write_promises(disk);
        self.write_snapshot(&self.snapshot(), disk);
        for (index, entry) in (self.applied.index + 1..).zip(entries) {
            self.write_entry(index, entry, disk);
        }
        self.write_loose(disk);
        self.write_spares(disk);
    }
}
