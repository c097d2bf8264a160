//! One replica's share of the disk, and what it adds up to in memory.
//!
//! Every change is a frame, and recovery replays the frames through the same code. A crash leaves a
//! prefix of them, and every prefix is a state that the replica could have been in.

pub mod founding;
mod gaps;
pub mod handover;
mod index;
pub mod pin;
mod recovery;
pub mod rescue;
mod salvage;
mod slots;
mod spares;
#[cfg(test)]
mod tests;
pub mod trails;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use amalgam_wire::{
    HostId, Lsn,
    record::{Data, Record},
    replica::{
        Aside, Batch, BatchId, Content, Copies, Dropped, Entered, Entry, Frame, NumberedEntry,
        Place, Point, Position, Promises, Roster, SetAside, Snapshot, Trails,
    },
};
use prost::Message;

pub use self::recovery::{Indexer, init, is_overgrown, join, recover, replay};
use self::{gaps::Gaps, index::Index, pin::Pin, salvage::Fresh};
use super::{
    disk::{Disk, data_in},
    parts::Whole,
};
use crate::{Fatal, Time, ledger::Ledger, log::Location};

/// At least what the frames of a replica's promises and snapshot take on disk besides those two.
const OVERHEAD_BYTES: usize = 104;

/// At least what a frame takes on disk besides an entry's batch, or a part of a snapshot.
pub const FRAMING_BYTES: usize = 64;

#[derive(Default)]
pub struct Store {
    /// Its ward, or its name once it is set aside.
    pub group: HostId,
    /// What that was when this run started.
    group_at_start: HostId,
    /// Whoever changes them calls [`Self::write_promises`].
    pub promises: Promises,
    pub ledger: Ledger,
    /// The last entry in the ledger.
    pub applied: Position,
    applied_checksum: Option<u32>,
    /// The last batch in the ledger.
    pub last_batch: BatchId,
    /// That of the entry which holds it.
    pub last_batch_checksum: Option<u32>,
    trails: Trails,
    pub index: Index,
    pub pin: Pin,
    gaps: Gaps,
    spares: BTreeMap<(String, Lsn), Data>,
    /// The index lacks the records from before the restart point, so those count as gaps.
    awaits_index: bool,
    /// The readback has met damage, which may be what its gaps come from.
    has_holes: bool,
    /// It is a readback's, and has passed a hole. The replica's own ledger may have stopped there.
    ignores_tails: bool,
    /// The newest frame that a promise may rest on.
    pub written: Option<Location>,
    unapplied: VecDeque<(Entry, Location)>,
    unapplied_bytes: usize,
    /// By index, the entries that were [salvaged](salvage) from beyond a hole and do not fit yet.
    loose: BTreeMap<u64, Entry>,
    /// Before this segment, recovery needs only records.
    saved_in: u64,
    snapshot_bytes: usize,
    promises_bytes: usize,
    /// That of the promises as they were last written.
    promises_checksum: u32,
    fresh_promises: Option<Fresh>,
    /// The segment that holds those, and how far their frame says that the entries are applied.
    promised_in: (u64, u64),
}

fn place_of(Location { segment, offset, .. }: Location) -> Place {
    Place { segment, offset }
}

fn checksum_of(promises: &Promises) -> u32 {
    crc32c::crc32c(&promises.encode_to_vec())
}

impl Store {
    /// Those of a replica that has made none.
    pub fn first_promises(host: HostId, roster: Roster) -> Promises {
        // Raft reserves term 0.
        let (term, incarnations) = (roster.after.term.max(1), roster.incarnations.clone());
        Promises { host, roster, incarnations, term, ..Promises::default() }
    }

    /// An empty replica. It exists once its promises are on the disk.
    pub fn create(promises: Promises, disk: &mut Disk) -> Self {
        let mut store = Self::blank(promises);
        store.write_snapshot(&store.snapshot(), disk);
        store.promises.made_at = store.written.map(place_of);
        store.write_promises(disk);
        store
    }

    fn blank(promises: Promises) -> Self {
        Self { group: promises.roster.group, promises, ..Self::default() }
    }

    pub fn discard(mut self, disk: &mut Disk) {
        self.write(Dropped {}, disk);
        disk.ends.forget(self.group);
    }

    /// Leaves its group with all that it holds, in one frame.
    pub fn set_aside(&mut self, aside: Aside, disk: &mut Disk) {
        self.promises.aside = Some(aside.clone());
        let frame =
            self.write_with_promises(SetAside { promises: self.promises.clone() }.into(), disk);
        disk.ends.forget(self.group);
        self.group = aside.name;
        self.promises.aside = Some(Aside { at: Some(place_of(frame)), ..aside });
        self.note_end(disk);
    }

    /// Goes over to a later epoch, and gives up the entries that are not applied, in one frame.
    pub fn enter(&mut self, promises: Promises, disk: &mut Disk) {
        self.drop_unapplied(0);
        let Promises { made_at, gave_up_at, .. } = self.promises;
        let refounded = self.refoundings_with(&promises.roster, disk);
        let promises = Promises { made_at, gave_up_at, refounded, ..promises };
        self.promises = promises.clone();
        self.loose.clear();
        self.forget_given_up();
        self.write_with_promises(Entered { promises }.into(), disk);
        self.note_end(disk);
        if !disk.log.is_cramped(self.saved_bytes() as usize) {
            // Damage before this would leave a start unsure of which epoch its last snapshot is.
            self.write_promises(disk);
            self.save_beyond(u64::MAX, disk);
        }
    }

    /// Whether its log holds the end of this epoch, committed or not. Only empty entries follow that.
    pub fn has_handover(&self) -> bool {
        let mut entries = self.unapplied.iter().map(|(entry, _)| entry);
        entries.rfind(|entry| !entry.batch.is_empty()).is_some_and(handover::is_one)
    }

    /// The roster in that handover.
    pub fn handover(&self) -> Option<Roster> {
        self.unapplied.iter().find_map(|(entry, _)| handover::decode(entry))
    }

    /// The roster in the handover at which [`Self::apply`] has stopped.
    pub fn next_roster(&self) -> Option<Roster> {
        handover::decode(&self.unapplied.front()?.0)
    }

    pub fn applied_point(&self) -> Point {
        Point { position: self.applied, checksum: self.applied_checksum }
    }

    pub fn unapplied(&self) -> impl Iterator<Item = Entry> {
        self.unapplied.iter().map(|(entry, _)| entry.clone())
    }

    /// See [`Ledger::may_have_outside_state`]. A ward that has died never said that its last entries were
    /// committed, so those count too.
    pub fn may_have_outside_state(&self) -> bool {
        let batches = self.unapplied().filter_map(|entry| Batch::decode(entry.batch).ok());
        let mut records = batches.flat_map(|batch| batch.records).filter_map(|frame| frame.record);
        let mut enrolled = BTreeMap::new();
        self.ledger.may_have_outside_state()
            || records.any(|record| match record {
                Record::Enrolled(it) => {
                    enrolled.insert(it.server, it.coordinator_log);
                    it.prepares_outside == Some(true)
                }
                Record::Data(it) => {
                    let earlier = || Some(self.ledger.stream(&it.server)?.coordinator_log);
                    enrolled.get(&it.server).copied().or_else(earlier) != Some(true)
                }
                _ => false,
            })
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    /// What this replica would take on a disk without garbage.
    pub fn live_bytes(&self) -> u64 {
        self.index.live_bytes() + self.saved_bytes()
    }

    /// What that would be if the index had every record that the ledger names.
    pub fn named_bytes(&self) -> u64 {
        let streams = self.ledger.streams().iter();
        let records = streams
            .map(|(server, it)| index::cost(server, it.next.saturating_sub(it.tail), it.bytes));
        records.fold(self.saved_bytes(), u64::saturating_add)
    }

    /// The part of both which is not the servers' records.
    pub fn saved_bytes(&self) -> u64 {
        let ledger_bytes = self.snapshot_bytes + self.ledger.held().bytes();
        let entry_bytes = self.unapplied_frame_bytes() + self.spare_bytes() + self.loose_bytes();
        let fixed_bytes =
            if planted!("promises-are-garbage") { 0 } else { self.promises_bytes + OVERHEAD_BYTES };
        (ledger_bytes + fixed_bytes + entry_bytes) as u64
    }

    /// What the entries that are not yet in the ledger take in the log.
    pub fn unapplied_frame_bytes(&self) -> usize {
        self.unapplied_bytes + self.unapplied.len() * FRAMING_BYTES
    }

    /// The last entry that is durable here, unless it is applied already.
    pub fn durable_index(&self, disk: &Disk) -> Option<u64> {
        let count = self.unapplied.partition_point(|&(_, frame)| disk.is_durable(Some(frame)));
        (count > 0).then_some(self.applied.index + count as u64)
    }

    /// A server's records in the ledger, from `from` on.
    pub fn extent(&self, server: &str, from: Lsn) -> Range<Lsn> {
        self.ledger.stream(server).map_or(0..0, |stream| from.max(stream.tail)..stream.next)
    }

    /// Whether the ledger names records that are not here.
    pub fn lacks_records(&self) -> bool {
        self.first_gap().is_some()
    }

    /// Whether the disk may yet turn out to hold some of them, or to be damaged.
    pub fn awaits_index(&self) -> bool {
        self.awaits_index
    }

    /// Whether the damaged parts of this disk may hold records that it still lacks.
    pub fn has_holes(&self) -> bool {
        self.awaits_index || self.has_holes && self.lacks_records()
    }

    /// Another disk has them all.
    pub fn write_off_holes(&mut self) {
        self.has_holes = false;
    }

    /// Takes records that the readback has found, unless it has later places for them.
    fn add_older(&mut self, older: Index) {
        let later = std::mem::replace(&mut self.index, older);
        if !planted!("readback-drops-later") {
            self.index.extend(later);
        }
        for (server, stream) in self.ledger.streams() {
            self.index.drop_below(server, stream.tail);
        }
        self.forget_given_up();
    }

    /// Takes the index as it was at the start, and adds what has happened since.
    fn complete_index(&mut self, at_start: Index, spares: Vec<Data>, disk: &mut Disk) {
        self.add_older(at_start);
        self.gaps = Gaps::between(&self.index, &self.ledger);
        (self.awaits_index, self.has_holes) = (false, disk.first_hole.is_some());
        let has_new_spares = !spares.is_empty();
        self.add_spares(spares);
        self.drop_needless_spares();
        if has_new_spares {
            self.write_spares(disk);
        }
    }

    /// The server and the records to fetch next.
    pub fn first_gap(&self) -> Option<&(String, Range<Lsn>)> {
        self.gaps.iter().next()
    }

    /// Makes [`Self::first_gap`] this server's, or with no name the next server's. False if it has none.
    pub fn turn_to_gaps(&mut self, server: Option<&str>) -> bool {
        self.gaps.turn_to(server)
    }

    /// How many records the ledger names that are not here.
    pub fn records_lacking(&self) -> u64 {
        self.gaps.iter().fold(0, |sum, (_, lsns)| sum.saturating_add(lsns.end - lsns.start))
    }

    /// The servers that lack records here, each with the first of those.
    pub fn incomplete_servers(&self) -> BTreeMap<String, Lsn> {
        self.gaps.iter().rev().map(|(server, lsns)| (server.clone(), lsns.start)).collect()
    }

    /// False unless these are the records that [`Self::first_gap`] begins with.
    pub fn fill_first_gap(&mut self, now: Time, records: Vec<Data>, disk: &mut Disk) -> bool {
        let fits = records.iter().all(|data| disk.fits(data.encoded_len()));
        let fills = fits && self.gaps.fill_first(&records);
        if fills {
            self.written = self.write_copies(now, records, disk);
            self.drop_needless_spares();
        }
        fills
    }

    /// For the last resort. A server can recover from a prefix of its log but not from one with holes,
    /// so all from its first gap on counts as aborted. Blanks stand in for the missing records.
    pub fn give_up_gaps(&mut self, now: Time, disk: &mut Disk) {
        if !self.lacks_records() {
            return;
        }
        for (server, lsn) in self.incomplete_servers() {
            self.ledger.abort_from(&server, lsn);
        }
        self.write_snapshot(&self.snapshot(), disk);
        for (server, lsns) in std::mem::take(&mut self.gaps).iter() {
            let blank = |lsn| Data { server: server.clone(), lsn, void: true, ..Data::default() };
            self.written = self.write_copies(now, lsns.clone().map(blank).collect(), disk);
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            applied: self.applied,
            last_batch: self.last_batch,
            ledger: self.ledger.encode(),
            checksum: self.applied_checksum,
            last_batch_checksum: self.last_batch_checksum,
            trails: self.trails(),
        }
    }

    pub fn write_promises(&mut self, disk: &mut Disk) {
        self.promises_bytes = self.promises.encoded_len();
        let frame = self.write_with_promises(self.promises.clone().into(), disk);
        self.promised_in = (frame.segment, self.applied.index);
        self.note_end(disk);
    }

    /// Writes them unless that would say nothing new from `horizon` on. So a pass of the cleaner that
    /// a crash makes it repeat takes no more room.
    pub fn promise_beyond(&mut self, horizon: u64, disk: &mut Disk) {
        let (segment, applied) = self.promised_in;
        let is_same = self.promises_checksum == checksum_of(&self.promises);
        if segment < horizon || applied != self.applied.index || !is_same {
            self.write_promises(disk);
        }
    }

    pub fn write_entry(&mut self, index: u64, entry: Entry, disk: &mut Disk) {
        let location = self.write(NumberedEntry { index, entry: entry.clone() }, disk);
        self.place(index, entry, location);
        self.note_end(disk);
    }

    /// Writes committed records, as one step of bulk copying, and returns its last frame.
    pub fn write_copies(
        &mut self,
        now: Time,
        records: Vec<Data>,
        disk: &mut Disk,
    ) -> Option<Location> {
        let (mut rest, mut total_bytes, mut last_frame) = (&records[..], 0, None);
        while !rest.is_empty() {
            let mut bytes = 0;
            let fitting = rest.iter().take_while(|data| {
                bytes += data.encoded_len();
                bytes <= disk.limits.chunk_bytes
            });
            let (records, later) = rest.split_at(fitting.count().max(1));
            let location =
                disk.write(&self.frame(Copies { records: records.to_vec(), are_spares: None }));
            records.iter().for_each(|data| self.index.insert(data, location));
            (rest, last_frame) = (later, Some(location));
            total_bytes += location.len as usize;
        }
        last_frame.inspect(|&last_frame| disk.note_bulk(now, total_bytes, last_frame))
    }

    /// Makes sure that recovery needs nothing but records from the segments below `horizon`.
    pub fn save_beyond(&mut self, horizon: u64, disk: &mut Disk) {
        if self.saved_in >= horizon {
            return;
        }
        self.write_snapshot(&self.snapshot(), disk);
        self.rewrite_unapplied(self.written, disk);
        self.write_loose(disk);
        self.write_spares(disk);
    }

    /// Recovery may start at any segment, so a snapshot is followed by all entries that it lacks.
    fn rewrite_unapplied(&mut self, snapshot: Option<Location>, disk: &mut Disk) {
        let entries = (self.applied.index + 1..).zip(self.unapplied.clone());
        for (index, (entry, _)) in entries.skip_while(|(_, (_, frame))| Some(*frame) > snapshot) {
            self.write_entry(index, entry, disk);
        }
    }

    /// The room that [`Self::install`] takes besides the snapshot, beyond what the cleaner's reserve has
    /// for the entries that it gives up.
    pub fn install_bytes(&self, snapshot: &Snapshot, ledger: &Ledger) -> usize {
        let bytes = |records: Vec<Data>| -> usize {
            records.iter().map(|data| data.encoded_len() + OVERHEAD_BYTES).sum()
        };
        let (copies, spares) = self.records_to_keep(snapshot, ledger);
        let written = bytes(copies) + 2 * bytes(spares) + self.spare_bytes();
        written.saturating_sub(self.unapplied_bytes)
    }

    /// The records in its entries that this ledger names: those that are surely the same, and the others.
    fn records_to_keep(&self, snapshot: &Snapshot, ledger: &Ledger) -> (Vec<Data>, Vec<Data>) {
        let named = |entries: &[Entry]| {
            let records = entries.iter().flat_map(|&Entry { term, ref batch, .. }| {
                let records = data_in(batch.clone()).into_iter().flatten();
                records.filter(move |data| {
                    ledger.names(data, term) && !planted!("snapshot-drops-acknowledged-records")
                })
            });
            Vec::from_iter(records)
        };
        // If it has the snapshot's last batch, the checksum proves all entries that lead up to that.
        let is_last =
            |it: &Entry| it.checksum.is_some() && it.checksum == snapshot.last_batch_checksum;
        let entries = Vec::from_iter(self.unapplied());
        let (proven, rest) =
            entries.split_at(entries.iter().position(is_last).map_or(0, |at| at + 1));
        let mut spares = named(&Vec::from_iter(self.loose.values().cloned()));
        spares.retain(|data| !self.index.contains(data));
        spares.extend(named(rest));
        (named(proven), spares)
    }

    /// Replaces the log by another replica's snapshot, whose records may be lacking here.
    ///
    /// The entries that it gives up may have been committed with this replica's help. Their records
    /// must then stay, or they would be on too few disks until they were fetched again.
    pub fn install(&mut self, now: Time, snapshot: &Snapshot, ledger: Ledger, disk: &mut Disk) {
        let (copies, spares) = self.records_to_keep(snapshot, &ledger);
        self.write_copies(now, copies, disk);
        spares.iter().for_each(|data| self.write_spare(data.clone(), disk));
        self.add_spares(spares);
        self.write_snapshot(snapshot, disk);
        self.drop_unapplied(0);
        self.restore(snapshot, ledger);
        self.gaps = Gaps::between(&self.index, &self.ledger);
        self.drop_needless_spares();
        self.write_loose(disk);
        // A start may begin between the spares and the snapshot.
        self.write_spares(disk);
        self.note_end(disk);
    }

    /// Moves the entries up to `commit` into the ledger, but none from a handover on.
    pub fn apply(&mut self, commit: u64) -> Result<(), Fatal> {
        while self.applied.index < commit {
            let next = self.unapplied.pop_front_if(|(entry, _)| !handover::is_one(entry));
            let Some((entry, location)) = next else { break };
            self.unapplied_bytes -= entry.batch.len();
            let batch = Batch::decode(entry.batch.clone()).ok();
            let heard = batch.as_ref().map_or(0, Batch::heard);
            trails::extend(&mut self.trails, self.applied, &entry, heard);
            self.applied = Position { term: entry.term, index: self.applied.index + 1 };
            self.applied_checksum = entry.checksum;
            let batch = batch
                .filter(|batch| batch.records.iter().all(|frame| frame.record.is_some()))
                .ok_or_else(|| Fatal::Damaged("an entry holds unknown records".into()))?;
            if !batch.records.is_empty() {
                (self.last_batch, self.last_batch_checksum) = (batch.id, entry.checksum);
            }
            let records = batch.records.iter().flat_map(|frame| &frame.record);
            self.pin.note_entry(&self.ledger, entry.term, records.clone());
            let mut forgets = false;
            for record in records {
                match record {
                    Record::Data(data) => self.index.insert(data, location),
                    Record::Tail(tail) if !self.ignores_tails => {
                        self.index.drop_below(&tail.server, self.pin.first_needed(tail));
                        self.gaps.drop_below(&tail.server, tail.lsn);
                        self.spares
                            .retain(|(name, lsn), _| *name != tail.server || *lsn >= tail.lsn);
                    }
                    Record::Forget(_) => forgets = true,
                    _ => {}
                }
            }
            self.ledger.apply(entry.term, batch.records.into_iter().flat_map(|frame| frame.record));
            if forgets {
                // Until the next snapshot the cleaner would take what was forgotten for live.
                self.measure_ledger();
            }
        }
        Ok(())
    }

    fn frame(&self, content: impl Into<Content>) -> Frame {
        Frame { group: self.group, applied: self.applied.index, content: Some(content.into()) }
    }

    fn write(&mut self, content: impl Into<Content>, disk: &mut Disk) -> Location {
        *self.written.insert(disk.write(&self.frame(content)))
    }

    fn write_snapshot(&mut self, snapshot: &Snapshot, disk: &mut Disk) {
        let whole = Whole::of(snapshot);
        self.saved_in = *disk.log.segments().end();
        self.note_snapshot(whole.len());
        for part in whole.parts(disk.limits.chunk_bytes) {
            self.write(part, disk);
        }
    }

    /// Brings [`Self::saved_bytes`] up to date, as a snapshot would.
    pub fn measure_ledger(&mut self) {
        self.note_snapshot(self.snapshot().encoded_len());
    }

    /// The redo that the ledger holds for others comes and goes quickly, so it is counted apart.
    fn note_snapshot(&mut self, bytes: usize) {
        self.snapshot_bytes = bytes.saturating_sub(self.ledger.held().bytes());
    }

    /// Puts an entry after the applied ones, in place of those from its index on if it is new.
    fn place(&mut self, index: u64, entry: Entry, location: Location) {
        let before = (index - self.applied.index - 1) as usize;
        match self.unapplied.get_mut(before) {
            Some((same, moved)) if (same.term, same.checksum) == (entry.term, entry.checksum) => {
                *moved = location
            }
            _ => {
                self.drop_unapplied(before);
                self.unapplied_bytes += entry.batch.len();
                self.unapplied.push_back((entry, location));
            }
        }
    }

    fn drop_unapplied(&mut self, kept: usize) {
        for (entry, location) in self.unapplied.drain(kept..) {
            self.unapplied_bytes -= entry.batch.len();
            self.promises.gave_up_at = self.promises.gave_up_at.max(Some(place_of(location)));
        }
    }

    fn restore(&mut self, snapshot: &Snapshot, ledger: Ledger) {
        for (server, stream) in ledger.streams() {
            self.index.drop_below(server, stream.tail);
        }
        self.loose.retain(|&index, _| index > snapshot.applied.index);
        (self.applied, self.last_batch) = (snapshot.applied, snapshot.last_batch);
        self.last_batch_checksum = snapshot.last_batch_checksum;
        self.trails = snapshot.trails.clone().unwrap_or_default();
        (self.ledger, self.applied_checksum) = (ledger, snapshot.checksum);
    }
}
