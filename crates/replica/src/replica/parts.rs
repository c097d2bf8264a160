//! Cuts up what is too long for one message or frame, and puts it together again.

use amalgam_wire::replica::Part;
use bytes::Bytes;

/// Bytes to be sent or written in parts.
pub struct Whole {
    bytes: Bytes,
    checksum: u32,
}

impl Whole {
    pub fn of(message: &impl prost::Message) -> Self {
        let bytes = Bytes::from(message.encode_to_vec());
        Self { checksum: crc32c::crc32c(&bytes), bytes }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn part(&self, offset: u64, bytes_max: usize) -> Part {
        let start = offset.min(self.len() as u64) as usize;
        Part {
            offset,
            bytes: self.bytes.slice(start..self.len().min(start + bytes_max)),
            whole_len: self.len() as u64,
            whole_checksum: self.checksum,
        }
    }

    pub fn parts(&self, bytes_max: usize) -> impl Iterator<Item = Part> {
        (0..self.len()).step_by(bytes_max).map(move |offset| self.part(offset as u64, bytes_max))
    }
}

/// The parts that have come so far.
#[derive(Default)]
pub struct Assembly(Vec<u8>);

impl Assembly {
    /// The offset of the next part.
    pub fn offset(&self) -> u64 {
        self.0.len() as u64
    }

    /// Ignores a part that is not the next, and starts again if the parts were not of one whole.
    pub fn add(&mut self, part: &Part) -> Option<Bytes> {
        if part.offset != self.offset() {
            return None;
        }
        self.0.extend_from_slice(&part.bytes);
        if self.offset() < part.whole_len {
            return None;
        }
        let whole = std::mem::take(&mut self.0);
        (crc32c::crc32c(&whole) == part.whole_checksum).then(|| whole.into())
    }
}
