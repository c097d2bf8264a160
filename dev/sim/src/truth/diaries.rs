//! What the servers that use the log directly have been promised.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, Lsn};
use bytes::Bytes;

use super::Truth;

#[derive(Default)]
pub struct Diary {
    forced: BTreeMap<Lsn, Bytes>,
    /// The furthest that the server has asked its tail to move.
    tail: Lsn,
}

impl Truth {
    /// The record was forced, or read back, so its number names these bytes for ever.
    pub fn fix_record(&mut self, host: HostId, lsn: Lsn, data: Bytes) {
        let forced = self.diaries.entry(host).or_default().forced.entry(lsn);
        let same = *forced.or_insert_with(|| data.clone()) == data;
        require!(self, same, Durability, "forced record {lsn} of host {host} has changed");
    }

    pub fn move_tail(&mut self, host: HostId, lsn: Lsn) {
        let diary = self.diaries.entry(host).or_default();
        diary.tail = diary.tail.max(lsn);
    }

    /// The number after the last record that is known to be forced.
    pub fn forced_below(&self, host: HostId) -> Lsn {
        let last = self.diaries.get(&host).and_then(|diary| diary.forced.last_key_value());
        last.map_or(0, |(lsn, _)| lsn + 1)
    }

    /// A server hears the extent of its records. Those below `forced` were forced before it asked.
    pub fn judge_extent(&self, host: HostId, tail: Lsn, next: Lsn, forced: Lsn) {
        let asked = self.diaries.get(&host).map_or(0, |diary| diary.tail);
        require!(
            self,
            tail <= asked && forced <= next,
            Durability,
            "host {host} has records {tail}..{next}, but owes {asked}..{forced}"
        );
    }
}
