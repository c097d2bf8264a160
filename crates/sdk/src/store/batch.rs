//! What one of the store's records holds: a run of writes.
//!
//! A record that belongs to a transaction is *redo*. One that does not is a *chunk* of a
//! checkpoint. Each write is the key's length, the value's length plus one (zero for a delete),
//! both as varints, and then the key and the value.
//!
//! A checkpoint deletes nothing. So its first chunk begins with a delete, whose key is the checkpoint's base.

use amalgam_wire::PAYLOAD_BYTES_MAX;
use bytes::Bytes;
use prost::{decode_length_delimiter, encode_length_delimiter};

/// The most that a key and its value may hold together.
pub const ENTRY_BYTES_MAX: usize = 512 << 10;

/// Bulk data goes through the log in steps of this size, one force at a time. It is the most that
/// this server puts in the way of a small commit.
const FULL_BYTES: usize = 256 << 10;

const _: () = assert!(FULL_BYTES + ENTRY_BYTES_MAX + 20 <= PAYLOAD_BYTES_MAX, "it fits a record");

/// A key, and its new value or `None` for a delete.
pub(super) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Default)]
pub(super) struct Batch(Vec<u8>);

impl Batch {
    pub fn push(&mut self, (key, value): Entry<'_>) {
        self.0.reserve(key.len() + value.map_or(0, <[u8]>::len) + 8);
        for length in [key.len(), value.map_or(0, |value| value.len() + 1)] {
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

    pub fn take(&mut self) -> Bytes {
        std::mem::take(&mut self.0).into()
    }
}

/// Takes the first write off a record; `None` if the record is malformed.
pub(super) fn split_entry<'a>(record: &mut &'a [u8]) -> Option<Entry<'a>> {
    let key_len = decode_length_delimiter(&mut *record).ok()?;
    let value_len = decode_length_delimiter(&mut *record).ok()?.checked_sub(1);
    let key = record.split_off(..key_len)?;
    match value_len {
        Some(len) => Some((key, Some(record.split_off(..len)?))),
        None => Some((key, None)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_value_is_not_a_delete() {
        let entries: [Entry; 3] = [(b"a", Some(b"")), (b"", None), (b"b", Some(&[7; 300]))];
        let mut batch = Batch::default();
        entries.into_iter().for_each(|entry| batch.push(entry));
        let record = batch.take();
        let mut rest = &record[..];
        assert_eq!(entries.map(|_| split_entry(&mut rest).unwrap()), entries);
        assert!(rest.is_empty());
    }

    #[test]
    fn a_write_that_is_cut_short_is_malformed() {
        let mut batch = Batch::default();
        batch.push((b"key", Some(b"value")));
        let record = batch.take();
        assert!((0..record.len()).all(|len| split_entry(&mut &record[..len]).is_none()));
    }
}
