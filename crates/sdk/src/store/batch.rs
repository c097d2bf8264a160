//! What one of the store's records holds: a run of writes.
//!
//! A record that belongs to a transaction is *redo*. One that does not is a *chunk* of a
//! checkpoint. Each write is the key's length, the value's length plus one (zero for a delete),
//! both as varints, and then the key and the value.
//!
//! Two more kinds of entry have a multiple of 2^21 added to the key's length, which no key reaches.
//! All their numbers are little-endian.
//!
//! | multiple | in | in place of the value |
//! | --- | --- | --- |
//! | 1 | redo | an add: its delta, floor and ceiling, 8 bytes each |
//! | 2 | a chunk | a counter with pending adds: how many transactions have some (4 bytes), their ids (20 each), and the committed value |
//!
//! A checkpoint deletes nothing. So its first chunk begins with a delete, whose key is the checkpoint's base.
//! That comes twice, which says that the keys follow in order. Release 0.2.0 kept no order.
//! An empty record follows the last chunk of such a checkpoint.

use amalgam_wire::{PAYLOAD_BYTES_MAX, TxnId};
use bytes::{Buf, BufMut, Bytes};
use prost::{decode_length_delimiter, encode_length_delimiter};

use super::{Addition, counters::ADDERS_MAX};

/// The most that a key and its value hold together in one record. A larger value is kept in pieces.
pub const ENTRY_BYTES_MAX: usize = 512 << 10;

/// Bulk data goes through the log in steps of this size, one force at a time. It is the most that
/// this server puts in the way of a small commit.
const FULL_BYTES: usize = 256 << 10;

const KIND_SHIFT: u32 = 21;
const WRITE: usize = 0;
const ADD: usize = 1;
const COUNTER: usize = 2;

pub(super) const TXN_BYTES: usize = 20;

const _: () = assert!(
    FULL_BYTES + ENTRY_BYTES_MAX + ADDERS_MAX * TXN_BYTES + 64 <= PAYLOAD_BYTES_MAX,
    "it fits a record"
);
const _: () = assert!(PAYLOAD_BYTES_MAX < 1 << KIND_SHIFT, "no key's length looks like a kind");

/// What a record says of one key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Entry<'a> {
    /// Its new value, or `None` for a delete.
    Write(Option<&'a [u8]>),
    Add(Addition),
    /// Its committed value, which lacks the adds of the transactions whose ids are in `adders`.
    Counter {
        value: &'a [u8],
        adders: &'a [u8],
    },
}

#[derive(Default)]
pub(super) struct Batch(Vec<u8>);

impl Batch {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.push_kind(WRITE, key, value);
    }

    pub fn push_add(&mut self, key: &[u8], Addition { delta, floor, ceiling }: Addition) {
        self.push_kind(
            ADD,
            key,
            Some([delta, floor, ceiling].map(i64::to_le_bytes).as_flattened()),
        );
    }

    /// Copies a committed value into a chunk.
    pub fn push_copy(
        &mut self,
        key: &[u8],
        value: &[u8],
        adders: impl ExactSizeIterator<Item = TxnId>,
    ) {
        if adders.len() == 0 || planted!("chunk-forgets-adders") {
            return self.push(key, Some(value));
        }
        let mut body = (adders.len() as u32).to_le_bytes().to_vec();
        adders.for_each(|txn| put_txn(&mut body, txn));
        body.extend_from_slice(value);
        self.push_kind(COUNTER, key, Some(&body));
    }

    fn push_kind(&mut self, kind: usize, key: &[u8], value: Option<&[u8]>) {
        self.0.reserve(key.len() + value.map_or(0, <[u8]>::len) + 8);
        for length in [kind << KIND_SHIFT | key.len(), value.map_or(0, |value| value.len() + 1)] {
            encode_length_delimiter(length, &mut self.0).expect("a vector grows");
        }
        self.0.extend_from_slice(key);
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A full batch must be written before it takes more.
    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_BYTES
    }

    /// Forgets the entries that it had when it was so long.
    pub fn drop_first(&mut self, bytes: usize) {
        self.0 = self.0.split_off(bytes);
    }

    pub fn take(&mut self) -> Bytes {
        std::mem::take(&mut self.0).into()
    }
}

/// A record with these writes, for converting those of another format. `None` deletes.
pub fn record_of<'a>(writes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Bytes {
    let mut batch = Batch::default();
    writes.into_iter().for_each(|(key, value)| batch.push(key, value));
    batch.take()
}

/// Takes the first key and its entry off a record; `None` if the record is malformed.
pub(super) fn split_entry<'a>(record: &mut &'a [u8]) -> Option<(&'a [u8], Entry<'a>)> {
    let head = decode_length_delimiter(&mut *record).ok()?;
    let value_len = decode_length_delimiter(&mut *record).ok()?.checked_sub(1);
    let key = record.split_off(..head % (1 << KIND_SHIFT))?;
    let value = match value_len {
        Some(len) => Some(record.split_off(..len)?),
        None => None,
    };
    let entry = match (head >> KIND_SHIFT, value) {
        (WRITE, value) => Entry::Write(value),
        (ADD, Some(body)) => {
            let (&[delta, floor, ceiling], []) = body.as_chunks() else { return None };
            let [delta, floor, ceiling] = [delta, floor, ceiling].map(i64::from_le_bytes);
            Entry::Add(Addition { delta, floor, ceiling })
        }
        (COUNTER, Some(mut body)) => {
            let count = body.try_get_u32_le().ok()? as usize;
            let (adders, value) = body.split_at_checked(count.checked_mul(TXN_BYTES)?)?;
            Entry::Counter { value, adders }
        }
        _ => return None,
    };
    Some((key, entry))
}

pub(super) fn put_txn(buffer: &mut Vec<u8>, TxnId { birth, term, sequence }: TxnId) {
    buffer.put_u32_le(birth);
    buffer.put_u64_le(term);
    buffer.put_u64_le(sequence);
}

pub(super) fn split_txn(bytes: &mut &[u8]) -> Option<TxnId> {
    let mut id = bytes.split_off(..TXN_BYTES)?;
    Some(TxnId { birth: id.get_u32_le(), term: id.get_u64_le(), sequence: id.get_u64_le() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_value_is_not_a_delete() {
        let entries: [(&[u8], Option<&[u8]>); 3] =
            [(b"a", Some(b"")), (b"", None), (b"b", Some(&[7; 300]))];
        let mut batch = Batch::default();
        entries.into_iter().for_each(|(key, value)| batch.push(key, value));
        let record = batch.take();
        let mut rest = &record[..];
        assert_eq!(
            entries.map(|_| split_entry(&mut rest).unwrap()),
            entries.map(|(key, value)| (key, Entry::Write(value)))
        );
        assert!(rest.is_empty());
    }

    #[test]
    fn a_write_that_is_cut_short_is_malformed() {
        let mut batch = Batch::default();
        batch.push(b"key", Some(b"value"));
        let record = batch.take();
        assert!((0..record.len()).all(|len| split_entry(&mut &record[..len]).is_none()));
    }
}
