//! The records that a ledger names and the disk lacks.

use std::{collections::VecDeque, ops::Range};

use amalgam_wire::{Lsn, record::Data};

use super::index::Index;
use crate::ledger::Ledger;

/// Those of each server are together, in the order of their LSNs. None is empty.
#[derive(Default)]
pub struct Gaps(VecDeque<(String, Range<Lsn>)>);

impl Gaps {
    pub fn between(index: &Index, ledger: &Ledger) -> Self {
        let mut gaps = VecDeque::new();
        for (server, stream) in ledger.streams() {
            let mut expected = stream.tail;
            let present = index.find(server, stream.tail..stream.next).map(|(lsn, _)| lsn);
            for lsn in present.chain([stream.next]) {
                if expected < lsn {
                    gaps.push_back((server.clone(), expected..lsn));
                }
                expected = lsn.saturating_add(1);
            }
        }
        Self(gaps)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(String, Range<Lsn>)> {
        self.0.iter()
    }

    /// False, and no change, unless the first gap begins with these records.
    pub fn fill_first(&mut self, records: &[Data]) -> bool {
        let Some((server, lsns)) = self.0.front_mut() else { return false };
        let pairs = records.iter().zip(lsns.clone());
        let awaited = pairs.filter(|&(data, lsn)| data.server == *server && data.lsn == lsn);
        if records.is_empty() || awaited.count() < records.len() {
            return false;
        }
        lsns.start += records.len() as u64;
        self.0.pop_front_if(|(_, lsns)| lsns.is_empty());
        true
    }

    /// Puts the gaps of this server first, or with no name those of the next. False if it has none.
    pub fn turn_to(&mut self, server: Option<&str>) -> bool {
        let is_meant = |name: &String| server.map_or(*name != self.0[0].0, |it| it == name);
        let at = self.0.iter().position(|(name, _)| is_meant(name));
        at.map(|at| self.0.rotate_left(at)).is_some()
    }

    pub fn drop_below(&mut self, server: &str, tail: Lsn) {
        self.0.retain_mut(|(name, lsns)| {
            if name == server {
                lsns.start = lsns.start.max(tail);
            }
            lsns.start < lsns.end
        });
    }
}
