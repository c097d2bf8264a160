//! Values that are too large for one record, or that arrive in pieces.
//!
//! The key itself holds the value's *head*. The rest is in *pieces* under reserved keys: the key's length
//! (4 bytes), the key, and the offset at which the piece ends (8). The same without an offset holds the
//! value's size. All numbers are big-endian. They take no locks, since the key's covers them all.
//!
//! So an append logs only its own bytes, and redo and checkpoints see only ordinary entries.

use bytes::{Buf, Bytes, BytesMut};

use super::{
    Attempt, Machine, Operation, Stop, TxnId,
    attempt::{check_key, check_size},
    overlaps::Sight,
};
use crate::{
    flows::Origin,
    locks::{Keys, Mode},
    store::{ENTRY_BYTES_MAX, Writes, keys::Space, values::Value},
};

/// The most that a value may hold.
pub const VALUE_BYTES_MAX: usize = 1 << 30;
/// A shorter head is the whole value, so a small value costs no second look-up.
pub(in crate::store) const HEAD_BYTES_MIN: usize = 4096;
const PIECE_BYTES_MAX: usize = 256 << 10;
/// Each piece repeats the key.
const KEY_BYTES_MAX: usize = 1024;

impl Attempt<'_> {
    /// Reads a key under a lock of this mode.
    pub fn get(&mut self, key: &Bytes, mode: Mode) -> Result<Option<Bytes>, Stop> {
        let sight = if mode == Mode::Shared { Sight::Whole } else { Sight::ForUpdate };
        let head = self.read_head(key, sight)?;
        Ok(head.map(|head| self.machine.slice(self.txn, key, head, 0, usize::MAX)))
    }

    /// Reads up to `len` bytes of a value, from `offset` on.
    pub fn get_slice(
        &mut self,
        key: &Bytes,
        offset: usize,
        len: usize,
    ) -> Result<Option<Bytes>, Stop> {
        let head = self.read_head(key, Sight::Slice)?;
        Ok(head.map(|head| self.machine.slice(self.txn, key, head, offset, len)))
    }

    /// How many bytes a value has.
    pub fn size(&mut self, key: &Bytes) -> Result<Option<usize>, Stop> {
        let head = self.read_head(key, Sight::Size)?;
        Ok(head
            .map(|head| self.machine.size_with_pieces(self.txn, key, &head).unwrap_or(head.len())))
    }

    /// Gives a key a value, or deletes it. [`Self::keep_pace`] must follow.
    pub fn put(&mut self, key: &Bytes, value: Option<&Bytes>) -> Result<(), Stop> {
        let len = value.map_or(0, Bytes::len);
        let is_large = key.len() + len > ENTRY_BYTES_MAX;
        if is_large {
            check_large(key, len)?;
        }
        let former = self.head(key, Mode::Exclusive)?.unwrap_or_default();
        self.prepare_to_write()?;
        if self.machine.size_with_pieces(self.txn, key, &former).is_some() {
            let prefix = size_key(key);
            let keys = self.machine.visible(self.txn, &prefix).map(|(key, _)| key);
            let keys: Vec<_> =
                keys.take_while(|it| it.starts_with(&prefix)).map(Bytes::copy_from_slice).collect();
            keys.iter().for_each(|key| self.machine.note_write(self.txn, key, None));
        }
        match value {
            Some(value) if is_large => self.extend(key, &[], 0, value.clone()),
            _ => self.machine.note_write(self.txn, key, value.cloned()),
        }
        self.note_use(key, Mode::Exclusive)?;
        self.note_change(key, true)
    }

    /// Adds bytes to the end of a value. [`Self::keep_pace`] must follow.
    pub fn append(&mut self, key: &Bytes, bytes: &Bytes) -> Result<(), Stop> {
        let head = self.head(key, Mode::Exclusive)?.unwrap_or_default();
        let size = self.machine.size_with_pieces(self.txn, key, &head).unwrap_or(head.len());
        check_large(key, size + bytes.len())?;
        self.prepare_to_write()?;
        self.extend(key, &head, size, bytes.clone());
        self.note_use(key, Mode::Exclusive)?;
        self.note_change(key, false)
    }

    /// Waits until the log has caught up with the transaction. A write of any size takes effect in one step,
    /// so that nothing can cut it in half, and its redo follows at the pace of the disks.
    pub fn keep_pace(&mut self) -> Result<(), Stop> {
        match self.machine.parts.get(&self.txn) {
            Some(part) if part.redo.backlog_bytes() > 0 => {
                Ok(self.machine.wait_for_log(self.txn)?)
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::head`], for a value that the handler gets to see.
    fn read_head(&mut self, key: &Bytes, sight: Sight) -> Result<Option<Bytes>, Stop> {
        let mode = if matches!(sight, Sight::ForUpdate) { Mode::Exclusive } else { Mode::Shared };
        if self.machine.snapshots.is_one(self.txn) {
            check_key(key)?;
            return self.execute(Operation::Read(key.clone(), mode));
        }
        let head = self.head(key, mode)?;
        self.note_use(key, Mode::Shared)?;
        let part = self.machine.part(self.txn);
        part.overlaps.note_read(self.call, key, sight);
        let has_unnamed_task = part.origins.get(&self.call).is_some_and(Origin::has_unnamed_task);
        part.twins.note_read(self.call, key, has_unnamed_task);
        Ok(head)
    }

    fn head(&mut self, key: &Bytes, mode: Mode) -> Result<Option<Bytes>, Stop> {
        check_key(key)?;
        let head = self.execute(Operation::Read(key.clone(), mode))?;
        self.machine.take_turn(self.now, (self.txn, self.call), Keys::One(key), mode)?;
        Ok(head)
    }

    fn extend(&mut self, key: &Bytes, head: &[u8], size: usize, mut bytes: Bytes) {
        let size = size + bytes.len();
        if head.len() < HEAD_BYTES_MIN {
            let more = bytes.split_to(bytes.len().min(HEAD_BYTES_MIN - head.len()));
            self.machine.note_write(self.txn, key, Some([head, &more].concat().into()));
        }
        if !bytes.is_empty() {
            let size = Bytes::copy_from_slice(&(size as u64).to_be_bytes());
            self.machine.note_write(self.txn, &size_key(key), Some(size));
        }
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(PIECE_BYTES_MAX));
            self.machine.note_write(self.txn, &piece_key(key, size - bytes.len()), Some(piece));
        }
    }
}

impl Machine {
    /// Some of the value that begins with `head`.
    pub(super) fn slice(
        &self,
        txn: TxnId,
        key: &[u8],
        head: Bytes,
        offset: usize,
        len: usize,
    ) -> Bytes {
        let size = self.size_with_pieces(txn, key, &head).unwrap_or(head.len());
        let (start, end) = (offset.min(size), offset.saturating_add(len).min(size));
        if end <= head.len() {
            return head.slice(start..end);
        }
        let mut bytes = BytesMut::with_capacity(end - start);
        bytes.extend_from_slice(head.get(start..).unwrap_or_default());
        let mut pieces = self.visible(txn, &piece_key(key, start + 1));
        while start + bytes.len() < end {
            let (key, committed) = pieces.next().expect("the pieces add up to the size");
            let Some(piece) = committed.map(Value::to_bytes).or_else(|| self.read(txn, key)) else {
                continue;
            };
            let first = (&key[key.len() - 8..]).get_u64() as usize - piece.len();
            bytes.extend_from_slice(
                &piece[start + bytes.len() - first..piece.len().min(end - first)],
            );
        }
        bytes.freeze()
    }

    /// `None` if the head is the whole value.
    pub(super) fn size_with_pieces(&self, txn: TxnId, key: &[u8], head: &[u8]) -> Option<usize> {
        let size = (head.len() >= HEAD_BYTES_MIN).then(|| self.read(txn, &size_key(key)))?;
        size.map(|mut size| size.get_u64() as usize)
    }
}

/// The keys whose locks cover these writes, each once. Whoever writes a piece also writes the value's size.
pub(super) fn locks_for(writes: &Writes) -> impl Iterator<Item = Bytes> {
    writes.keys().filter_map(|key| {
        let Some(mut rest) = Space::Piece.strip(key) else { return Some(key.clone()) };
        let is_size = rest.get_u32() as usize == rest.len();
        (is_size && !writes.contains_key(rest)).then(|| key.slice_ref(rest))
    })
}

/// The writes that this key's lock covers.
pub(super) fn covered_by<'a>(
    writes: &'a Writes,
    key: &[u8],
) -> impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)> + use<'a> {
    let prefix = size_key(key);
    let pieces = writes.range(prefix.clone()..).take_while(move |(it, _)| it.starts_with(&prefix));
    writes.get_key_value(key).into_iter().chain(pieces)
}

fn size_key(key: &[u8]) -> Bytes {
    Space::Piece.key(&[&(key.len() as u32).to_be_bytes(), key])
}

fn piece_key(key: &[u8], end: usize) -> Bytes {
    [&size_key(key)[..], &(end as u64).to_be_bytes()].concat().into()
}

fn check_large(key: &[u8], size: usize) -> Result<(), Stop> {
    check_size("a value", size, VALUE_BYTES_MAX)?;
    check_size("the key of a large value", key.len(), KEY_BYTES_MAX)
}
