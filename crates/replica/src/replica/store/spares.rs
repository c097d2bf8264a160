//! Records from entries that a snapshot has replaced before they were known to be committed.
//!
//! The snapshot's ledger names records of that term and number, so these are almost surely the same, and
//! may be one of their few copies. But after a [fork](crate::replica::group) they are not. So they count
//! as gaps and are fetched again, and meanwhile stay on the disk in case nobody else has them.

use std::ops::Range;

use amalgam_wire::{Lsn, record::Data, replica::Copies};
use prost::Message;

use super::{Disk, Store, data_in};
use crate::Time;

impl Store {
    /// Fills the beginning of the first gap with them, and says whether it could.
    pub fn fill_from_spares(&mut self, now: Time, disk: &mut Disk) -> bool {
        let Some((server, lsns)) = self.first_gap().cloned() else { return false };
        let spares = self.spares_for(&server, lsns).cloned().collect();
        self.fill_first_gap(now, spares, disk)
    }

    /// That of a record which it has in an entry that is not applied, or as a spare.
    pub fn unproven_checksum(&self, server: &str, lsn: Lsn) -> Option<u32> {
        let mut records = self.unapplied().filter_map(|entry| data_in(entry.batch)).flatten();
        let found = records.find(|data| data.server == server && data.lsn == lsn);
        let spare = self.spares.get(&(server.to_owned(), lsn));
        spare.or(found.as_ref()).map(|data| crc32c::crc32c(&data.encode_to_vec()))
    }

    pub(super) fn add_spares(&mut self, records: impl IntoIterator<Item = Data>) {
        self.spares.extend(records.into_iter().map(|it| ((it.server.clone(), it.lsn), it)));
    }

    /// Keeps only those that could fill a gap.
    pub(super) fn drop_needless_spares(&mut self) {
        let gaps = &self.gaps;
        self.spares.retain(|(server, lsn), _| {
            gaps.iter().any(|(name, lsns)| name == server && lsns.contains(lsn))
        });
    }

    /// Recovery may start at any snapshot, so they are written with each.
    pub(super) fn write_spares(&mut self, disk: &mut Disk) {
        for data in Vec::from_iter(self.spares.values().cloned()) {
            self.write_spare(data, disk);
        }
    }

    pub(super) fn write_spare(&mut self, data: Data, disk: &mut Disk) {
        self.write(Copies { records: vec![data], are_spares: Some(true) }, disk);
    }

    pub(super) fn spare_bytes(&self) -> usize {
        self.spares.values().map(|data| data.encoded_len() + super::OVERHEAD_BYTES).sum()
    }

    fn spares_for(&self, server: &str, lsns: Range<Lsn>) -> impl Iterator<Item = &Data> {
        lsns.map_while(|lsn| self.spares.get(&(server.to_owned(), lsn)))
    }
}
