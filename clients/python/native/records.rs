//! The two formats of a Python store's records.
//!
//! Today a record is [`MARK`] and then a record of the Rust store. Before 0.2.0 it was a run of writes, each
//! the length of the key and that of the value (-1 for a delete), four bytes each and little-endian, and then both.
//! Those are converted as they are read, and the next checkpoint frees them.

use amalgam::store::record_of;
use bytes::{Buf, Bytes};

/// As the length of a key it is more than a record holds, and to the Rust store it is an unknown kind of entry.
/// So no old record begins with it, and neither of those can misread a new one.
const MARK: &[u8] = &[0x80, 0x80, 0x80, 0x7f];

pub fn seal(record: &[u8]) -> Bytes {
    [MARK, record].concat().into()
}

/// `None` if no Python store wrote it.
pub fn open(record: &Bytes) -> Option<Bytes> {
    if record.starts_with(MARK) {
        return Some(record.slice(MARK.len()..));
    }
    let (mut rest, mut writes) = (&record[..], Vec::new());
    while !rest.is_empty() {
        let (key_len, value_len) = (rest.try_get_u32_le().ok()?, rest.try_get_i32_le().ok()?);
        let key = rest.split_off(..key_len as usize)?;
        let value = match value_len {
            -1 => None,
            len => Some(rest.split_off(..usize::try_from(len).ok()?)?),
        };
        writes.push((key, value));
    }
    Some(record_of(writes))
}
