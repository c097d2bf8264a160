//! What a backup asks of the replicas: to [pin](super::store::pin) their logs, and to read them.

use std::ops::Range;

use amalgam_wire::{HostId, Lsn};

use super::{
    OWN, Replicas, Takeover,
    disk::Reader,
    find,
    store::{Store, pin::Pin},
};
use crate::{Outbox, Time, ledger::Ledger};

/// A read is decoded, encoded and encrypted within one turn, for which commits wait.
const READ_BYTES_MAX: u32 = 128 << 10;

impl Replicas {
    /// Pins this host's own log when the record of this cut is committed.
    pub fn pin_at_cut(&mut self, id: u64) {
        self.groups[OWN].store.pin = Pin::Awaiting(id);
    }

    /// Pins a log as this replica has applied it.
    pub fn pin_now(&mut self, group: HostId) {
        if let Some(group) = find(&mut self.groups, group) {
            group.store.pin = Pin::Held(Box::new(group.store.ledger.clone()));
        }
    }

    /// Whether a full disk keeps this host's own log from growing, and its ledger has all of it.
    pub fn stands_still(&self) -> bool {
        let own = &self.groups[OWN];
        self.shared.disk.log.is_cramped(0) && own.store.applied == own.last()
    }

    /// Ends all pins.
    pub fn unpin(&mut self) {
        self.groups.iter_mut().for_each(|group| group.store.unpin());
    }

    /// A group's ledger as it was when it was pinned.
    pub fn pinned(&self, group: HostId) -> Option<&Ledger> {
        self.groups.iter().find(|it| it.store.group == group)?.store.pin.ledger()
    }

    /// Whether pins keep garbage on a disk that might refuse somebody's redo for lack of room.
    pub fn do_pins_take_needed_room(&self) -> bool {
        let room = self.room_on_disk().unwrap_or(u64::MAX);
        let is_tight = |it: &Store| self.shared.disk.needs_room() || room / 2 < it.live_bytes();
        self.groups.iter().any(|it| is_tight(&it.store) && it.store.has_pinned_garbage())
    }

    /// Like [`Self::read`], from a pinned log. False if the first record is not here.
    pub fn read_pinned(&mut self, token: u64, group: HostId, server: &str, from: Lsn) -> bool {
        let Some(store) = find(&mut self.groups, group).map(|it| &it.store) else { return false };
        let next = store.pin.ledger().and_then(|it| it.stream(server)).map_or(0, |it| it.next);
        let (mut bytes, mut last_frame) = (0, None);
        let records = store.index.run(server, from..next).take_while(|&(_, frame)| {
            let (is_new, has_room) =
                (last_frame.replace(frame) != Some(frame), bytes < READ_BYTES_MAX);
            bytes += if is_new { frame.len } else { 0 };
            has_room || !is_new
        });
        self.shared.disk.read(Reader::Caller { token }, server, records).is_some()
    }

    /// Like [`Self::read`], from any log that this host has a replica of. False if the first record is not here.
    pub fn read_replica(
        &mut self,
        token: u64,
        group: HostId,
        server: &str,
        lsns: Range<Lsn>,
    ) -> bool {
        let Some(group) = find(&mut self.groups, group) else { return false };
        let records = group.store.index.run(server, lsns);
        self.shared.disk.read(Reader::Caller { token }, server, records).is_some()
    }

    /// Polls a group again. None unless this host has led it in one term since the earlier poll.
    pub fn confirm_again(
        &mut self,
        now: Time,
        earlier: Takeover,
        out: &mut Outbox,
    ) -> Option<Takeover> {
        if !planted!("cut-across-terms") {
            self.is_confirmed(earlier)?;
        }
        self.confirm_takeover(now, earlier.group, out)
    }
}
