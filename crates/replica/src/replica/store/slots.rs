//! The places of one server's records, by LSN, in about ten bytes each.
//!
//! Every replica's daemon has a slot for each live record, and a large store may have millions of tiny ones.

use std::{collections::BTreeMap, ops::Range};

use amalgam_wire::Lsn;
use prost::{decode_length_delimiter, encode_length_delimiter};

use crate::log::Location;

const BLOCK_LSNS: u64 = u64::BITS as u64;
const VARINTS_PER_SLOT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slot {
    pub location: Location,
    pub data_bytes: u32,
}

/// By LSN, divided by [`BLOCK_LSNS`].
#[derive(Default)]
pub struct Slots(BTreeMap<u64, Block>);

#[derive(Default)]
struct Block {
    /// A bit for each of its LSNs that has a slot.
    present: u64,
    /// Those slots in order, as varints.
    packed: Vec<u8>,
}

impl Slots {
    pub fn contains(&self, lsn: Lsn) -> bool {
        self.0.get(&(lsn / BLOCK_LSNS)).is_some_and(|it| it.present & bit(lsn) != 0)
    }

    /// Gives the slot that it replaces.
    pub fn insert(&mut self, lsn: Lsn, slot: Slot) -> Option<Slot> {
        self.0.entry(lsn / BLOCK_LSNS).or_default().insert(lsn, slot)
    }

    pub fn range(&self, lsns: Range<Lsn>) -> impl Iterator<Item = (Lsn, Slot)> {
        let blocks = self.0.range(lsns.start / BLOCK_LSNS..);
        let slots = blocks.flat_map(move |(&number, block)| block.slots(number, lsns.start));
        slots.take_while(move |&(lsn, _)| lsn < lsns.end)
    }

    /// Drops those in this range of which `goes` says so.
    pub fn remove_if(&mut self, lsns: Range<Lsn>, mut goes: impl FnMut(Slot) -> bool) {
        let Some(last) = lsns.clone().next_back() else { return };
        let is_emptied = |&number: &u64, block: &mut Block| {
            for (lsn, slot) in std::mem::take(block).slots(number, 0) {
                if !(lsns.contains(&lsn) && goes(slot)) {
                    block.insert(lsn, slot);
                }
            }
            block.present == 0
        };
        self.0.extract_if(lsns.start / BLOCK_LSNS..=last / BLOCK_LSNS, is_emptied).for_each(drop);
    }
}

impl Block {
    fn insert(&mut self, lsn: Lsn, Slot { location, data_bytes }: Slot) -> Option<Slot> {
        let mut later = self.packed.split_off(self.offset_of(lsn));
        let mut rest = &later[..];
        let old = (self.present & bit(lsn) != 0).then(|| read(&mut rest));
        let old_bytes = later.len() - rest.len();
        let Location { segment, offset, len } = location;
        for number in [segment, offset.into(), len.into(), data_bytes.into()] {
            encode_length_delimiter(number as usize, &mut self.packed).expect("a vector grows");
        }
        self.packed.extend(later.drain(old_bytes..));
        self.present |= bit(lsn);
        if lsn % BLOCK_LSNS == BLOCK_LSNS - 1 {
            self.packed.shrink_to_fit();
        }
        old
    }

    /// Where this LSN's slot begins, or would.
    fn offset_of(&self, lsn: Lsn) -> usize {
        if self.present < bit(lsn) {
            return self.packed.len();
        }
        let varints = (self.present & (bit(lsn) - 1)).count_ones() as usize * VARINTS_PER_SLOT;
        let mut ends = (1..).zip(&self.packed).filter(|&(_, &byte)| byte < 0x80);
        varints.checked_sub(1).and_then(|it| ends.nth(it)).map_or(0, |(end, _)| end)
    }

    /// Those from this LSN on, if this block has this number.
    fn slots(&self, number: u64, from: Lsn) -> impl Iterator<Item = (Lsn, Slot)> {
        let first = from.max(number * BLOCK_LSNS);
        let mut rest = &self.packed[self.offset_of(first)..];
        let lsns = first..=number * BLOCK_LSNS + (BLOCK_LSNS - 1);
        lsns.filter(|&lsn| self.present & bit(lsn) != 0).map(move |lsn| (lsn, read(&mut rest)))
    }
}

fn bit(lsn: Lsn) -> u64 {
    1 << (lsn % BLOCK_LSNS)
}

fn read(packed: &mut &[u8]) -> Slot {
    let [segment, offset, len, data_bytes] = [(); VARINTS_PER_SLOT]
        .map(|()| decode_length_delimiter(&mut *packed).expect("a block wrote it"));
    let location = Location { segment: segment as u64, offset: offset as u32, len: len as u32 };
    Slot { location, data_bytes: data_bytes as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slot(number: u64) -> Slot {
        let (segment, offset, len) = (number / 3, number as u32, (number >> 40) as u32);
        Slot { location: Location { segment, offset, len }, data_bytes: number as u32 % 300 }
    }

    #[test]
    fn slots_agree_with_a_plain_map() {
        for base in [0, Lsn::MAX - 300] {
            let (mut slots, mut map) = (Slots::default(), BTreeMap::new());
            let mut state = 1_u64;
            let mut draw = || {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (state >> (state >> 58), base + (state >> 32) % 301)
            };
            for step in 0..20_000 {
                let ((number, lsn), (_, end)) = (draw(), draw());
                assert_eq!(slots.contains(lsn), map.contains_key(&lsn));
                assert_eq!(slots.insert(lsn, slot(number)), map.insert(lsn, slot(number)));
                if step % 200 == 0 {
                    let goes = |it: Slot| step % 400 == 0 || it.data_bytes.is_multiple_of(2);
                    slots.remove_if(lsn..end, goes);
                    map.retain(|it, slot| !((lsn..end).contains(it) && goes(*slot)));
                }
                let expected = map.range(lsn..lsn.max(end)).map(|(&lsn, &slot)| (lsn, slot));
                assert!(slots.range(lsn..end).eq(expected), "at step {step}");
            }
        }
    }

    #[test]
    fn a_small_record_takes_under_twelve_bytes() {
        let mut slots = Slots::default();
        for lsn in 0..100_000 {
            let offset = (lsn * 1000 % (4 << 20)) as u32;
            let location = Location { segment: 5000 + lsn / 4000, offset, len: 1000 };
            slots.insert(lsn, Slot { location, data_bytes: 14 });
        }
        // The map's nodes are half full.
        let held = slots.0.values().map(|it| 2 * size_of::<(u64, Block)>() + it.packed.capacity());
        assert!(held.sum::<usize>() < 12 * 100_000);
    }
}
