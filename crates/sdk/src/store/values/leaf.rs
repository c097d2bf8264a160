//! A run of neighbouring entries, packed into one buffer.

use std::ops::Range;

use bytes::Bytes;

/// A leaf is split when it has more bytes than this.
const BYTES_MAX: usize = 4096;
/// Or more entries, which bounds what an insertion has to move.
const ENTRIES_MAX: usize = 128;
/// A longer key or value is kept outside of the buffer.
const PACKED_BYTES_MAX: usize = 254;
/// In place of a key's length.
const OUTSIDE: u8 = 255;
/// The buffer grows by this much. Doubling it would leave a quarter of all memory unused.
const SPARE_BYTES: usize = 256;

/// A value where it lies.
#[derive(Clone, Copy, Debug)]
pub(in crate::store) enum Value<'a> {
    Packed(&'a [u8]),
    Shared(&'a Bytes),
}

impl<'a> Value<'a> {
    pub fn as_slice(self) -> &'a [u8] {
        match self {
            Self::Packed(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }

    pub fn to_bytes(self) -> Bytes {
        match self {
            Self::Packed(bytes) => Bytes::copy_from_slice(bytes),
            Self::Shared(bytes) => bytes.clone(),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Leaf {
    /// The entries in order. Each is its key's length in one byte, the key and the value; or else
    /// [`OUTSIDE`] and its place in `outside`.
    packed: Vec<u8>,
    /// Where each ends.
    ends: Vec<u16>,
    outside: Vec<(Bytes, Bytes)>,
}

impl Leaf {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_overfull(&self) -> bool {
        self.packed.len() > BYTES_MAX || self.len() > ENTRIES_MAX
    }

    pub fn is_sparse(&self) -> bool {
        self.packed.len() < BYTES_MAX / 4 && self.len() < ENTRIES_MAX / 4
    }

    pub fn entry(&self, at: usize) -> (&[u8], Value<'_>) {
        match &self.packed[self.span(at)] {
            &[OUTSIDE, place] => {
                let (key, value) = &self.outside[usize::from(place)];
                (key, Value::Shared(value))
            }
            entry => {
                let (key, value) = entry[1..].split_at(entry[0].into());
                (key, Value::Packed(value))
            }
        }
    }

    /// Where the key is, or else where it would go.
    pub fn find(&self, key: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match self.entry(middle).0.cmp(key) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// Replaces or inserts an entry, at the place that [`Self::find`] gave.
    pub fn put(&mut self, place: Result<usize, usize>, key: &[u8], value: Value<'_>) {
        let (Ok(at) | Err(at)) = place;
        match place {
            Ok(_) => self.free_outside(at),
            Err(_) => self.ends.insert(at, self.start(at) as u16),
        }
        if key.len().max(value.as_slice().len()) <= PACKED_BYTES_MAX {
            self.overwrite(at, [&[key.len() as u8], key, value.as_slice()]);
        } else {
            self.overwrite(at, [&[OUTSIDE, self.outside.len() as u8]]);
            self.outside.push((Bytes::copy_from_slice(key), value.to_bytes()));
        }
    }

    pub fn remove(&mut self, at: usize) {
        self.free_outside(at);
        self.overwrite(at, []);
        self.ends.remove(at);
    }

    /// Adds some of another leaf's entries, whose keys must be greater than all of its own.
    pub fn extend(&mut self, other: &Self, entries: Range<usize>) {
        self.packed.reserve_exact(other.start(entries.end) - other.start(entries.start));
        self.ends.reserve_exact(entries.len());
        for (key, value) in entries.map(|at| other.entry(at)) {
            self.put(Err(self.len()), key, value);
        }
    }

    /// Gives up the second half of its bytes.
    pub fn split(&mut self) -> Self {
        let (whole, mut second) = (std::mem::take(self), Self::default());
        let middle = match whole.len() > ENTRIES_MAX {
            true => whole.len() / 2,
            false => whole.ends.partition_point(|&end| usize::from(end) <= whole.packed.len() / 2),
        };
        self.extend(&whole, 0..middle);
        second.extend(&whole, middle..whole.len());
        second
    }

    fn start(&self, at: usize) -> usize {
        at.checked_sub(1).map_or(0, |before| self.ends[before].into())
    }

    fn span(&self, at: usize) -> Range<usize> {
        self.start(at)..self.ends[at].into()
    }

    fn overwrite<const N: usize>(&mut self, at: usize, pieces: [&[u8]; N]) {
        let (old, total) = (self.span(at), self.packed.len());
        let len: usize = pieces.iter().map(|piece| piece.len()).sum();
        if len != old.len() {
            let new_total = total + len - old.len();
            if new_total > self.packed.capacity() {
                self.packed.reserve_exact(new_total - total + SPARE_BYTES);
            }
            self.packed.resize(new_total.max(total), 0);
            self.packed.copy_within(old.end..total, old.start + len);
            self.packed.truncate(new_total);
            self.ends[at..].iter_mut().for_each(|end| *end = *end + len as u16 - old.len() as u16);
        }
        let mut start = old.start;
        for piece in pieces {
            self.packed[start..][..piece.len()].copy_from_slice(piece);
            start += piece.len();
        }
    }

    /// The entry is about to be overwritten. If it lies outside, the last one there takes its place.
    fn free_outside(&mut self, at: usize) {
        let &[OUTSIDE, place] = &self.packed[self.span(at)] else { return };
        let (last, _) = self.outside.last().expect("the entry is there");
        let last = self.start(self.find(last).expect("each has an entry"));
        self.packed[last + 1] = place;
        self.outside.swap_remove(place.into());
    }
}
