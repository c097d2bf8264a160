//! Where on this disk the committed records of one group's servers are.

use std::ops::Range;

use amalgam_wire::{Lsn, record::Data};

use super::slots::{Slot, Slots};
use crate::{
    ledger::{ByServer, Ledger},
    log::Location,
};

/// At least what a record takes on disk besides its data and its server's name.
const OVERHEAD_BYTES: u64 = 52;

/// The records that the ledger needs, but for its [gaps](super::gaps).
#[derive(Default)]
pub struct Index {
    streams: ByServer<Slots>,
    live_bytes: u64,
}

/// What so many of a server's records take on disk, if their data has this size in all.
pub fn cost(server: &str, records: u64, data_bytes: u64) -> u64 {
    records.saturating_mul(server.len() as u64 + OVERHEAD_BYTES).saturating_add(data_bytes)
}

impl Slot {
    fn cost(&self, server: &str) -> u64 {
        cost(server, 1, self.data_bytes.into())
    }
}

impl Index {
    /// What the records would take if they were copied forward.
    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn servers(&self) -> impl Iterator<Item = &String> {
        self.streams.keys()
    }

    pub fn contains(&self, data: &Data) -> bool {
        self.streams.get(&data.server).is_some_and(|slots| slots.contains(data.lsn))
    }

    pub fn insert(&mut self, data: &Data, location: Location) {
        self.put(&data.server, data.lsn, Slot { location, data_bytes: data.data.len() as u32 });
    }

    /// Where both have a record, the later index's place counts.
    pub fn extend(&mut self, later: Self) {
        for (server, slots) in &later.streams {
            slots.range(0..Lsn::MAX).for_each(|(lsn, slot)| self.put(server, lsn, slot));
        }
    }

    fn put(&mut self, server: &str, lsn: Lsn, slot: Slot) {
        let slots = self.streams.get_or_default(server);
        self.live_bytes += slot.cost(server);
        if let Some(old) = slots.insert(lsn, slot) {
            self.live_bytes -= old.cost(server);
        }
    }

    pub fn drop_below(&mut self, server: &str, tail: Lsn) {
        if let Some(slots) = self.streams.get_mut(server) {
            self.live_bytes -= remove_if(server, slots, 0..tail, |_| true);
        }
    }

    /// Forgets the records that lie before this place.
    pub fn drop_before(&mut self, place: Location) {
        for (server, slots) in self.streams.iter_mut() {
            self.live_bytes -= remove_if(server, slots, 0..Lsn::MAX, |it| it < place);
        }
    }

    /// Of the records before this place, forgets those that this ledger had not come to by the end of this term.
    pub fn drop_beyond(&mut self, ledger: &Ledger, term: u64, place: Location) {
        for (server, slots) in self.streams.iter_mut() {
            let terms = ledger.stream(server).into_iter().flat_map(|it| it.terms.entries());
            let last = terms.filter(|&&(_, it)| it <= term).map(|&(lsn, _)| lsn).max();
            let first = last.map_or(0, |lsn| lsn.saturating_add(1));
            self.live_bytes -= remove_if(server, slots, first..Lsn::MAX, |it| it < place);
        }
    }

    /// Those of these records that are here.
    pub fn find(&self, server: &str, lsns: Range<Lsn>) -> impl Iterator<Item = (Lsn, Location)> {
        self.slots(server, lsns).map(|(lsn, slot)| (lsn, slot.location))
    }

    /// These records, up to the first that is not here.
    pub fn run(&self, server: &str, lsns: Range<Lsn>) -> impl Iterator<Item = (Lsn, Location)> {
        let found = self.find(server, lsns.clone()).zip(lsns);
        found.map_while(|(found, expected)| (found.0 == expected).then_some(found))
    }

    pub fn data_bytes(&self, server: &str, lsns: Range<Lsn>) -> u64 {
        self.slots(server, lsns).map(|(_, slot)| u64::from(slot.data_bytes)).sum()
    }

    fn slots(&self, server: &str, lsns: Range<Lsn>) -> impl Iterator<Item = (Lsn, Slot)> {
        self.streams.get(server).map(|slots| slots.range(lsns)).into_iter().flatten()
    }
}

/// Gives the cost of those that it has removed.
fn remove_if(
    server: &str,
    slots: &mut Slots,
    lsns: Range<Lsn>,
    goes: impl Fn(Location) -> bool,
) -> u64 {
    let mut bytes = 0;
    slots.remove_if(lsns, |slot| {
        let goes = goes(slot.location);
        bytes += if goes { slot.cost(server) } else { 0 };
        goes
    });
    bytes
}
