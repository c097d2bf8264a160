//! What a call says of the earlier calls of its batch: which of them had returned when it was sent.
//!
//! It is a string of bits, which goes in further labels behind that of the batch. A server of 0.4.0 reads
//! only the first of those. After a flag and the call's place come the lengths of runs of calls, the latest
//! first: outstanding, returned, outstanding and so on. Each number is in Elias's gamma code.

use std::iter::{from_fn, once};

use amalgam_wire::flows::Label;

const LABEL_BITS: usize = 40;
/// These hold about the last 200 calls, or any number in a few runs. Earlier ones count as outstanding.
const LABELS_MAX: usize = 8;

/// The start of a history.
#[derive(Clone, Copy)]
pub(super) struct Head {
    /// How many calls of its batch were sent before it.
    pub place: u32,
    /// Another call of its flow has returned between its creation and its sending.
    pub is_late: bool,
}

impl Head {
    /// `outstanding` has the places of the calls that have not returned, in order.
    pub fn write(self, depth: u8, outstanding: &[u32]) -> Vec<Label> {
        let mut bits = vec![self.is_late];
        push_number(&mut bits, self.place + 1);
        let (mut end, mut skipped) = (self.place, 0);
        for start in outstanding.iter().rev().map(|it| it + 1).chain(once(0)) {
            if start < end {
                push_number(&mut bits, std::mem::take(&mut skipped) + 1);
                push_number(&mut bits, end - start);
            }
            (end, skipped) = (start.saturating_sub(1), skipped + 1);
        }
        let label = |bits: &[bool]| {
            let word = bits.iter().rev().fold(0u64, |word, &bit| word << 1 | u64::from(bit));
            Label { is_batch: true, depth, place: (word >> 32) as u8, number: word as u32 }
        };
        bits.chunks(LABEL_BITS).take(LABELS_MAX).map(label).collect()
    }

    /// Also gives the places of the calls that had returned, as ranges.
    pub fn read(
        labels: impl Iterator<Item = Label>,
    ) -> Option<(Self, impl Iterator<Item = std::ops::Range<u32>>)> {
        let words = labels.map(|it| u64::from(it.place) << 32 | u64::from(it.number));
        let mut bits = words.flat_map(|word| (0..LABEL_BITS).map(move |at| word >> at & 1 == 1));
        let head = Self { is_late: bits.next()?, place: take_number(&mut bits)? - 1 };
        let mut start = head.place;
        let returned = from_fn(move || {
            let end = start.checked_sub(take_number(&mut bits)? - 1)?;
            start = end.checked_sub(take_number(&mut bits)?)?;
            Some(start..end)
        });
        Some((head, returned))
    }
}

/// A zero for each of its digits but the first, and then its digits. It must not be 0.
fn push_number(bits: &mut Vec<bool>, number: u32) {
    bits.extend((0..number.ilog2()).map(|_| false));
    bits.extend((0..=number.ilog2()).rev().map(|at| number >> at & 1 == 1));
}

fn take_number(bits: &mut impl Iterator<Item = bool>) -> Option<u32> {
    let zeros = bits.take(u32::BITS as usize).position(|it| it)?;
    (0..zeros).try_fold(1, |number, _| Some(number << 1 | u32::from(bits.next()?)))
}
