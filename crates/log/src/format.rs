//! The bytes of a segment: a label, then frames, then a seal. `FORMAT.md` draws them.

use bytes::{Buf, BufMut};
use crc32c::crc32c;
use siphasher::sip::SipHasher13;

use super::{Location, Storage, disk::read_what_is_left};
use crate::{Config, Error};

const MAGIC: u64 = u64::from_le_bytes(*b"amalgam\n");
/// The format that this build writes, unless [`Config::format`] names the one before.
///
/// Version 10 differs only in which releases may open it. Version 7 had no watermarks, version 6 no mirrors, version 5 no frames that say where the replicas' logs end, version 4 plain headers and short
/// labels, version 3 no plain bitmaps in its ledgers, version 2 no restart points, and version 1 no padding.
pub const FORMAT: u32 = 11;
/// The latest that it reads. The next release writes that, and a host must be able to go back from it.
pub(crate) const FORMAT_MAX: u32 = amalgam_wire::PEER_VERSION;
const LAST_PLAIN_VERSION: u32 = 4;
/// A label's size, which is also where a segment's first frame starts.
pub const LABEL_BYTES: u32 = 88;
/// The part of a label that all versions share, and the whole label of a plain segment.
const SHORT_LABEL_BYTES: u32 = 36;
/// The size of what precedes a frame's contents. A seal is a header alone.
pub const HEADER_BYTES: u32 = 20;
const PLAIN_HEADER_BYTES: u32 = 16;
/// The part of a header before its check.
const FIELDS_BYTES: usize = 12;
/// The length that marks a header as a seal.
const SEAL: u32 = u32::MAX;
/// The bit of a length that marks a frame as padding.
const PADDING: u32 = 1 << 31;

/// Which log a file belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Identity {
    pub cluster: u64,
    pub salt: u64,
    /// The segments below this one were written by an earlier version, and are plain.
    pub keyed_from: u64,
}

impl Identity {
    /// Of a log that only earlier versions have written to.
    pub const PLAIN: Self = Self { cluster: 0, salt: 0, keyed_from: u64::MAX };

    pub fn new(config: &Config, keyed_from: u64) -> Self {
        Self { cluster: config.cluster, salt: config.salt, keyed_from }
    }

    pub fn is_keyed(self, segment: u64) -> bool {
        segment >= self.keyed_from
    }

    /// Where a segment's first frame starts.
    pub fn start_of(self, segment: u64) -> Position {
        let offset = if self.is_keyed(segment) { LABEL_BYTES } else { SHORT_LABEL_BYTES };
        Position { segment, offset }
    }

    pub fn header_bytes(self, segment: u64) -> u32 {
        if self.is_keyed(segment) { HEADER_BYTES } else { PLAIN_HEADER_BYTES }
    }

    /// A header's check covers its place, so the frames that a reused file held before never pass.
    /// It is keyed by the salt, so that no value which was stored in those frames passes either.
    fn check(self, place: Position, fields: &[u8]) -> u64 {
        let mut bytes = [0; 12 + FIELDS_BYTES];
        bytes[..8].copy_from_slice(&place.segment.to_le_bytes());
        bytes[8..12].copy_from_slice(&place.offset.to_le_bytes());
        bytes[12..].copy_from_slice(&fields[..FIELDS_BYTES]);
        match self.is_keyed(place.segment) {
            true => SipHasher13::new_with_keys(
                if planted!("headers-unsalted") { 0 } else { self.salt },
                self.cluster,
            )
            .hash(&bytes),
            false => crc32c(&bytes).into(),
        }
    }

    /// What a mirror holds in the place of a segment's first header until that comes. No header decodes
    /// from it, so earlier builds take it for what the file held before.
    pub fn vacancy(self, segment: u64) -> [u8; HEADER_BYTES as usize] {
        self.end_mark(self.start_of(segment))
    }

    /// Says that no frame has been written here yet, which zeros cannot: damage may leave those too. It is for keyed segments.
    pub fn end_mark(self, end: Position) -> [u8; HEADER_BYTES as usize] {
        let mut bytes = [0; HEADER_BYTES as usize];
        self.sign(end, &mut bytes);
        bytes
    }

    /// Completes the header that these bytes start with.
    fn sign(self, place: Position, bytes: &mut [u8]) {
        let check = self.check(place, bytes).to_le_bytes();
        let field = &mut bytes[FIELDS_BYTES..self.header_bytes(place.segment) as usize];
        field.copy_from_slice(&check[..field.len()]);
    }
}

/// Says which segment a file holds. It is durable before anything else of that segment is written.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    /// Unless the segment is plain.
    pub format: u32,
    pub identity: Identity,
    pub segment: u64,
    pub segment_bytes: u32,
    pub marks: Marks,
}

/// Places in the log that a label names. None ever moves back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// The segments below this one are no longer part of the log.
    pub floor: u64,
    /// A start may leave the segments below this one for later. It is never below the floor.
    pub restart_point: u64,
    /// A start that meets damage may leave all before this place for later.
    pub last_save: Position,
    /// The log was durable up to here, so it is damaged if it ends sooner.
    pub durable: Position,
}

impl Marks {
    pub fn max(self, other: Self) -> Self {
        Self {
            floor: self.floor.max(other.floor),
            restart_point: self.restart_point.max(other.restart_point),
            last_save: self.last_save.max(other.last_save),
            durable: self.durable.max(other.durable),
        }
    }
}

impl Label {
    pub fn encode(self) -> Vec<u8> {
        let Self { format, identity, segment, segment_bytes, marks } = self;
        let mut bytes = Vec::new();
        bytes.put_u64_le(MAGIC);
        bytes.put_u32_le(if identity.is_keyed(segment) { format } else { LAST_PLAIN_VERSION });
        bytes.put_u32_le(segment_bytes);
        bytes.put_u64_le(segment);
        for mark in [marks.floor, marks.restart_point] {
            bytes.put_u32_le((segment - mark).try_into().expect("no disk has so many files"));
        }
        bytes.put_u32_le(crc32c(&bytes));
        if identity.is_keyed(segment) {
            for number in [identity.cluster, identity.salt, identity.keyed_from] {
                bytes.put_u64_le(number);
            }
            for place in [marks.last_save, marks.durable] {
                bytes.put_u64_le(place.segment);
                bytes.put_u32_le(place.offset);
            }
            bytes.put_u32_le(crc32c(&bytes[SHORT_LABEL_BYTES as usize..]));
        }
        bytes
    }

    /// With the vacancy of the segment before, if its file is that one's mirror from the first force on.
    pub fn encode_for_spare(self, is_vacant: bool) -> Vec<u8> {
        let mut bytes = self.encode();
        if is_vacant && self.identity.is_keyed(self.segment - 1) {
            bytes.extend(self.identity.vacancy(self.segment - 1));
        }
        bytes
    }

    /// The label from which these bytes differ in only one. The checksums leave no doubt of it.
    pub fn guess(bytes: &[u8; LABEL_BYTES as usize]) -> Option<Self> {
        let mut changes = (0..bytes.len()).flat_map(|at| (1..=u8::MAX).map(move |bits| (at, bits)));
        changes.find_map(|(at, bits)| {
            let mut changed = *bytes;
            changed[at] ^= bits;
            Self::decode(&changed).ok()?
        })
    }

    /// `None` if this is no label at all.
    pub fn decode(bytes: &[u8; LABEL_BYTES as usize]) -> Result<Option<Self>, Error> {
        let Some((version, mut fields)) = version_and_fields(bytes) else { return Ok(None) };
        let rest = &bytes[SHORT_LABEL_BYTES as usize..];
        if !(1..=FORMAT_MAX).contains(&version) {
            let why =
                format!("its log has format {version}, and this build reads up to {FORMAT_MAX}");
            return Err(Error::Unusable(why));
        }
        let segment_bytes = fields.get_u32_le();
        let segment = fields.get_u64_le();
        let [floor, restart_point] = match version {
            ..=2 => [fields.get_u64_le(); 2],
            _ => [(); 2].map(|()| segment.wrapping_sub(fields.get_u32_le().into())),
        };
        let mut marks = Marks { floor, restart_point, ..Marks::default() };
        let mut identity = Identity::PLAIN;
        if version > LAST_PLAIN_VERSION {
            let Some(mut fields) = if_intact(rest) else { return Ok(None) };
            let [cluster, salt, keyed_from] = [(); 3].map(|()| fields.get_u64_le());
            identity = Identity { cluster, salt, keyed_from };
            [marks.last_save, marks.durable] = [(); 2]
                .map(|()| Position { segment: fields.get_u64_le(), offset: fields.get_u32_le() });
        }
        let is_inside = |place: Position| place.segment <= segment && place.offset <= segment_bytes;
        let sensible = segment_bytes >= LABEL_BYTES + 2 * HEADER_BYTES
            && [floor, restart_point, segment, u64::MAX / 2].is_sorted()
            && identity.is_keyed(segment) == (version > LAST_PLAIN_VERSION)
            && is_inside(marks.last_save)
            && is_inside(marks.durable);
        Ok(sensible.then_some(Self { format: version, identity, segment, segment_bytes, marks }))
    }
}

/// The latest format that any label on this disk names, if there is a label. It changes nothing.
pub fn format_of(storage: &mut impl Storage) -> Result<Option<u32>, Error> {
    let mut latest = None;
    for (file, _) in storage.list()?.into_iter().filter(|&(_, len)| len >= LABEL_BYTES.into()) {
        let mut bytes = [0; LABEL_BYTES as usize];
        read_what_is_left(storage, file, &mut bytes)?;
        latest = latest.max(version_and_fields(&bytes).map(|(version, _)| version));
    }
    Ok(latest)
}

/// Of the part of a label that all versions share.
fn version_and_fields(label: &[u8; LABEL_BYTES as usize]) -> Option<(u32, &[u8])> {
    let mut fields = if_intact(&label[..SHORT_LABEL_BYTES as usize])?;
    (fields.get_u64_le() == MAGIC).then(|| (fields.get_u32_le(), fields))
}

/// The bytes before a closing checksum, if that is right.
fn if_intact(bytes: &[u8]) -> Option<&[u8]> {
    let (fields, mut checksum) = bytes.split_at(bytes.len() - 4);
    (crc32c(fields) == checksum.get_u32_le()).then_some(fields)
}

/// A place between frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub segment: u64,
    pub offset: u32,
}

/// Room for so much saves a batch from growing step by step.
const USUAL_BATCH_BYTES: usize = 2 << 10;

/// Frames that reach the disk in one write.
#[derive(Debug)]
pub struct Batch {
    pub identity: Identity,
    pub start: Position,
    pub bytes: Vec<u8>,
    /// Not counting a trailer.
    pub last_frame: Option<Location>,
    /// Where its trailer begins, if it ends in one.
    pub trailer_at: Option<Position>,
}

impl Batch {
    pub fn new(identity: Identity, start: Position) -> Self {
        Self { identity, start, bytes: Vec::new(), last_frame: None, trailer_at: None }
    }

    /// An empty one at the start of the next segment.
    pub fn successor(&self) -> Self {
        Self::new(self.identity, self.identity.start_of(self.start.segment + 1))
    }

    pub fn header_bytes(&self) -> u32 {
        self.identity.header_bytes(self.start.segment)
    }

    pub fn end(&self) -> Position {
        Position { offset: self.start.offset + self.bytes.len() as u32, ..self.start }
    }

    /// Whether this frame and a seal would still fit into the segment.
    pub fn has_room(&self, frame: &[u8], segment_bytes: u32) -> bool {
        (self.end().offset + 2 * self.header_bytes()) as usize + frame.len()
            <= segment_bytes as usize
    }

    pub fn push(&mut self, frame: &[u8]) -> Location {
        let Position { segment, offset } = self.end();
        let location = Location { segment, offset, len: frame.len() as u32 };
        self.put(location.len, frame);
        self.trailer_at = None;
        *self.last_frame.insert(location)
    }

    pub fn push_trailer(&mut self, frame: &[u8]) -> Location {
        let (last_frame, location) = (self.last_frame, self.push(frame));
        (self.last_frame, self.trailer_at) = (last_frame, Some(location.start()));
        location
    }

    /// Says that the log goes on in the next segment, whose label must be durable by now.
    pub fn seal(&mut self) {
        self.put(SEAL, &[]);
    }

    /// Fills up its last page, if the segment has room, and returns how many bytes that took.
    pub fn pad(&mut self, page_bytes: u32, segment_bytes: u32) -> usize {
        let start = self.end().offset + self.header_bytes();
        let zeros = vec![0; (start.next_multiple_of(page_bytes) - start) as usize];
        if self.end().offset.is_multiple_of(page_bytes) || !self.has_room(&zeros, segment_bytes) {
            return 0;
        }
        self.put(PADDING | zeros.len() as u32, &zeros);
        self.header_bytes() as usize + zeros.len()
    }

    /// Corrects its headers, which say that all before the batch is durable.
    pub fn vouch_only_for(&mut self, durable_offset: u32) {
        let (mut place, mut rest) = (self.start, &mut self.bytes[..]);
        while let Some(header) = Header::decode(self.identity, place, rest) {
            rest[..4].copy_from_slice(&durable_offset.to_le_bytes());
            self.identity.sign(place, rest);
            place.offset += header.frame_bytes();
            rest = &mut rest[header.frame_bytes() as usize..];
        }
    }

    fn put(&mut self, len: u32, contents: &[u8]) {
        let (place, header) = (self.end(), self.bytes.len());
        if header == 0 {
            self.bytes.reserve(USUAL_BATCH_BYTES);
        }
        self.bytes.put_u32_le(self.start.offset);
        self.bytes.put_u32_le(len);
        self.bytes.put_u32_le(crc32c(contents));
        self.bytes.resize(header + self.header_bytes() as usize, 0);
        self.identity.sign(place, &mut self.bytes[header..]);
        self.bytes.put_slice(contents);
    }
}

/// A header that was written for the place where it was found.
pub struct Header {
    /// All before this offset was durable when it was written.
    pub durable_offset: u32,
    header_bytes: u32,
    len: u32,
    contents_checksum: u32,
}

impl Header {
    /// From the bytes that start at `place`.
    pub fn decode(identity: Identity, place: Position, bytes: &[u8]) -> Option<Self> {
        let header_bytes = identity.header_bytes(place.segment);
        let header = bytes.get(..header_bytes as usize)?;
        let mut fields = header;
        let durable_offset = fields.get_u32_le();
        if !(SHORT_LABEL_BYTES..=place.offset).contains(&durable_offset) {
            return None;
        }
        let (len, contents_checksum) = (fields.get_u32_le(), fields.get_u32_le());
        let intact = fields.get_uint_le(fields.len()) == identity.check(place, header);
        intact.then_some(Self { durable_offset, header_bytes, len, contents_checksum })
    }

    /// With the header.
    pub fn frame_bytes(&self) -> u32 {
        self.header_bytes + self.contents_bytes()
    }

    pub fn is_seal(&self) -> bool {
        self.len == SEAL
    }

    pub fn is_padding(&self) -> bool {
        self.len & PADDING != 0
    }

    fn contents_bytes(&self) -> u32 {
        if self.is_seal() { 0 } else { self.len & !PADDING }
    }

    /// The frame's contents if they are intact, from the bytes that start with this header.
    pub fn contents<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let contents = bytes[self.header_bytes as usize..].get(..self.contents_bytes() as usize)?;
        (crc32c(contents) == self.contents_checksum).then_some(contents)
    }
}

impl Location {
    pub(super) fn start(self) -> Position {
        Position { segment: self.segment, offset: self.offset }
    }

    /// A frame in a plain segment ends a little sooner, but its seal has room beyond that.
    pub(super) fn end_offset(self) -> u32 {
        self.offset + HEADER_BYTES + self.len
    }
}
