//! How much room the disks have for servers' records, and the *bookings* of that room for checkpoints.
//!
//! A checkpoint frees nothing until it is complete, so two that fit only one at a time must not both begin. A ward
//! therefore says in its messages how much its checkpoints have yet to write. Each replica makes files for all that
//! is booked on its disk, and says when it has them. Neither another ward nor another program can take that room.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::HostId;

use super::{OWN, Replicas};
use crate::Time;

/// The first version of the protocol in which guardians take bookings.
pub const BOOKINGS_SINCE: u32 = 12;

/// A ward that has booked room says so far more often than this, unless it has died.
const BOOKING_LASTS: Duration = Duration::from_secs(10);

/// About what a full disk needs besides its records and ledgers: the reserve, the segment that is being written,
/// and garbage that is not worth a sweep.
const WORKING_SEGMENTS: u64 = 5;

/// What is booked on one disk.
#[derive(Default)]
pub struct Bookings {
    /// The bytes of each group, and when they lapse.
    by_group: BTreeMap<HostId, (u64, Time)>,
    /// The log has files for all of them.
    are_held: bool,
}

impl Bookings {
    /// Takes a ward's latest word, and says whether that is for more than before.
    pub fn note(&mut self, now: Time, group: HostId, bytes: u64) -> bool {
        let earlier = match bytes {
            0 => self.by_group.remove(&group),
            _ => self.by_group.insert(group, (bytes, now + BOOKING_LASTS)),
        };
        let is_more = bytes > earlier.map_or(0, |(bytes, _)| bytes);
        self.are_held &= !is_more;
        is_more
    }

    pub fn of(&self, group: HostId) -> Option<u64> {
        self.by_group.get(&group).map(|&(bytes, _)| bytes)
    }

    /// The same, once the log has the files.
    pub fn held_for(&self, group: HostId) -> Option<u64> {
        self.of(group).filter(|_| self.are_held)
    }

    pub fn bytes(&self) -> u64 {
        self.by_group.values().fold(0, |sum, &(bytes, _)| sum.saturating_add(bytes))
    }

    /// What the other groups' bookings leave of this room.
    pub fn left_for(&self, group: HostId, room: u64) -> u64 {
        room.saturating_sub(self.bytes().saturating_sub(self.of(group).unwrap_or(0)))
    }

    pub fn lapse_at(&self) -> Option<Time> {
        self.by_group.values().map(|&(_, at)| at).min()
    }
}

impl Replicas {
    /// The disk has refused more room.
    pub fn is_short_of_space(&self) -> bool {
        self.shared.disk.log.is_short_of_space()
    }

    /// How many more bytes of this host's records fit on its own disk and on those of a majority, once
    /// their garbage is won back. What other hosts have booked does not count.
    pub fn room_for_records(&self) -> u64 {
        let (own, bookings) = (&self.groups[OWN], &self.shared.disk.bookings);
        let room =
            self.room_on_disk().map_or(u64::MAX, |it| bookings.left_for(own.store.group, it));
        room.min(own.room_on_guardians())
    }

    /// The same, of the guardian that has the least.
    pub fn least_room_on_guardians(&self) -> u64 {
        self.groups[OWN].least_room()
    }

    /// How many more bytes of records fit on this host's own disk, booked or not.
    pub fn room_on_disk(&self) -> Option<u64> {
        Some(self.shared.disk.capacity_bytes?.saturating_sub(self.taken_bytes()))
    }

    /// Says how much this host's checkpoints have yet to write. Its guardians hear that with its next messages. While
    /// it is more than nothing, the caller repeats it, and has them polled, about twice a second.
    pub fn book(&mut self, now: Time, bytes: u64) {
        let own = &mut self.groups[OWN];
        if self.shared.disk.bookings.note(now, own.store.group, bytes) {
            own.booked.fill(0);
        }
    }

    /// Whether this host's disk and those of a majority have files for what it has booked.
    pub fn is_booking_held(&self) -> bool {
        let own = &self.groups[OWN];
        self.shared.disk.bookings.held_for(own.store.group).is_some_and(|bytes| {
            let guardians = own.booked.iter().filter(|&&held| held >= bytes).count();
            guardians + 1 >= own.quorum() || self.shared.directory.map.protocol() < BOOKINGS_SINCE
        })
    }

    /// The size of the spare files that the log has no use for.
    pub fn surplus_spare_bytes(&self) -> u64 {
        self.shared.disk.log.surplus_spare_bytes()
    }

    /// Called in every turn, before the log does its chores.
    pub(super) fn take_stock(&mut self, now: Time) {
        let taken = self.taken_bytes();
        let disk = &mut self.shared.disk;
        disk.room = disk.capacity_bytes.map(|it| it.saturating_sub(taken));
        disk.bookings.by_group.retain(|_, &mut (_, lapses_at)| now < lapses_at);
        let needed =
            Some(disk.bookings.bytes()).filter(|&it| it > 0).map(|it| it.saturating_add(taken));
        // It takes no files from others for bookings that it cannot honour anyway.
        let wanted =
            needed.filter(|&it| disk.log.capacity_bytes().is_none_or(|capacity| it <= capacity));
        let has_files = disk.log.grow_to(wanted.unwrap_or(0));
        // Until the readback ends, the indexes lack some records.
        disk.bookings.are_held = wanted.is_some() && has_files && !disk.log.is_reading_back();
    }

    /// What a log without garbage would need. A ledger is saved again before its last save can go.
    fn taken_bytes(&self) -> u64 {
        let (disk, stores) = (&self.shared.disk, self.groups.iter().map(|group| &group.store));
        let records = stores.clone().map(|store| store.index.live_bytes()).sum();
        let ledgers: u64 = stores.map(|store| store.ledger_bytes() as u64).sum();
        let segment_bytes = disk.limits.frame_bytes as u64;
        disk.log.footprint(records)
            + (2 * ledgers).saturating_sub(segment_bytes)
            + WORKING_SEGMENTS * segment_bytes
    }
}
