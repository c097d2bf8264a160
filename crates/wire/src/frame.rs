//! How messages travel on a byte stream: a length of 4 bytes, little-endian, and then the message.

use bytes::{Buf, BufMut, BytesMut};
use prost::Message as _;

use crate::{fleet, local, peer};

/// The largest frame that anybody accepts.
pub const FRAME_BYTES_MAX: usize = 8 << 20;

/// How many numbers, tags and lengths a request may have. A list of empty messages takes forty times its size
/// once it is read, and a request is read before anybody can judge it. A report of 4,096 changes needs under half.
pub const REQUEST_STEPS_MAX: usize = 1 << 18;

const HEADER_BYTES: usize = 4;

/// The stream does not hold frames, and must be closed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// Refused from its header alone, so that a bad length allocates nothing.
    #[error("a frame of {0} bytes is over the limit of {FRAME_BYTES_MAX}")]
    Oversized(usize),
    /// A request with more than [`REQUEST_STEPS_MAX`] parts.
    #[error("a request has too many fields")]
    Intricate,
    /// Not a protocol buffer of the expected type.
    #[error("malformed frame: {0}")]
    Malformed(#[from] prost::DecodeError),
    /// Empty, or from a later version.
    #[error("a frame of an unknown kind")]
    UnknownKind,
}

/// A message that travels in a frame of its own.
pub trait Framed: Sized {
    /// Appends the frame to `buffer`, unless [`Self::read`] would refuse it for its size. This is the
    /// only way to make a frame, so nobody can send one that breaks the connection.
    fn write(&self, buffer: &mut BytesMut) -> Result<(), FrameError>;

    /// Takes the first frame off `buffer`, if all of it is there. Its byte fields are copies:
    /// for the usual small frame that is cheaper than sharing, and they keep no buffer alive.
    fn read(buffer: &mut BytesMut) -> Result<Option<Self>, FrameError>;
}

macro_rules! framed {
    ($kind:ty, $frame:ty, $encode:ident, $open:expr) => {
        framed!($kind, $encode, |buffer| {
            let Some(body) = first_body(buffer)? else { return Ok(None) };
            let frame = <$frame>::decode(body)?;
            buffer.advance(HEADER_BYTES + body.len());
            $open(frame).map(Some).ok_or(FrameError::UnknownKind)
        });
    };
    ($kind:ty, $encode:ident, |$buffer:ident| $read:expr) => {
        impl Framed for $kind {
            fn write(&self, buffer: &mut BytesMut) -> Result<(), FrameError> {
                let len = within_limit(self.encoded_len())?;
                buffer.reserve(HEADER_BYTES + len);
                buffer.put_u32_le(len as u32);
                self.$encode(buffer);
                Ok(())
            }

            fn read($buffer: &mut BytesMut) -> Result<Option<Self>, FrameError> {
                $read
            }
        }
    };
}

framed!(local::Request, encode, |buffer| Self::read_counting(buffer, &mut 0));
framed!(local::Notice, local::NoticeFrame, encode, |frame: local::NoticeFrame| frame.notice);
framed!(peer::Message, peer::MessageFrame, encode, |frame: peer::MessageFrame| frame.message);
framed!(fleet::Order, Self, encode_raw, Some);
framed!(fleet::Answer, Self, encode_raw, Some);

impl local::Request {
    /// Like [`Framed::read`], and adds the steps that it took, also if it fails.
    pub fn read_counting(
        buffer: &mut BytesMut,
        steps: &mut usize,
    ) -> Result<Option<Self>, FrameError> {
        let Some(body) = first_body(buffer)? else { return Ok(None) };
        let mut metered = Metered { rest: body, steps: 0 };
        let frame = local::RequestFrame::decode(&mut metered);
        *steps += metered.steps;
        if metered.steps > REQUEST_STEPS_MAX {
            return Err(FrameError::Intricate);
        }
        buffer.advance(HEADER_BYTES + body.len());
        frame?.request.map(Some).ok_or(FrameError::UnknownKind)
    }
}

/// Bytes that come to an early end once too many pieces have been taken from them.
struct Metered<'a> {
    rest: &'a [u8],
    steps: usize,
}

impl Buf for Metered<'_> {
    fn remaining(&self) -> usize {
        self.rest.len()
    }

    fn chunk(&self) -> &[u8] {
        self.rest
    }

    fn advance(&mut self, bytes: usize) {
        // Among the last few, the decoder takes a number byte by byte, and counts on them to stay.
        const LAST_FEW: usize = 16;
        (self.rest, self.steps) = (&self.rest[bytes..], self.steps + 1);
        if self.steps > REQUEST_STEPS_MAX && self.rest.len() > LAST_FEW {
            self.rest = &[];
        }
    }
}

fn first_body(buffer: &[u8]) -> Result<Option<&[u8]>, FrameError> {
    let Some(header) = buffer.first_chunk() else { return Ok(None) };
    let len = within_limit(u32::from_le_bytes(*header) as usize)?;
    Ok(buffer.get(HEADER_BYTES..HEADER_BYTES + len))
}

fn within_limit(len: usize) -> Result<usize, FrameError> {
    if len <= FRAME_BYTES_MAX { Ok(len) } else { Err(FrameError::Oversized(len)) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::local::{Force, Request, Write};

    #[test]
    fn a_frame_is_read_only_once_it_is_whole() {
        let request = Request::from(Force { tag: 300 });
        let mut whole = BytesMut::new();
        request.write(&mut whole).unwrap();
        let mut arrived = BytesMut::new();
        for byte in whole {
            assert!(Request::read(&mut arrived).unwrap().is_none());
            arrived.put_u8(byte);
        }
        assert_eq!(Request::read(&mut arrived).unwrap(), Some(request));
        assert!(arrived.is_empty());
    }

    #[test]
    fn whatever_is_written_can_be_read() {
        let written = (FRAME_BYTES_MAX - 20..FRAME_BYTES_MAX).filter(|&len| {
            let request = Request::from(Write { lsn: 0, txn: None, data: vec![0; len].into() });
            let mut buffer = BytesMut::new();
            let is_written = request.write(&mut buffer).is_ok();
            assert!(Request::read(&mut buffer).unwrap() == is_written.then_some(request));
            assert!(buffer.is_empty());
            is_written
        });
        assert_eq!(written.count(), 9);
    }

    #[test]
    fn a_request_with_very_many_fields_is_not_read_to_its_end() {
        use crate::deadlock::{Change, Claim, Report, ToDetector};
        let read = |change: Change, count| {
            let report = Report { table: 0, changes: vec![change; count] };
            let (mut buffer, mut steps) = (BytesMut::new(), 0);
            Request::from(ToDetector { kind: Some(report.into()) }).write(&mut buffer).unwrap();
            (Request::read_counting(&mut buffer, &mut steps).map(drop), steps)
        };
        let claim =
            Claim { turn: Some(1), is_over_cap: Some(true), adds: Some(true), ..Claim::default() };
        let (longest_of_the_sdks, steps) =
            read(Change { queue: 1, kind: Some(claim.into()) }, 4096);
        assert!(longest_of_the_sdks.is_ok() && steps < REQUEST_STEPS_MAX / 2, "{steps}");
        let (flood, steps) = read(Change::default(), 1 << 20);
        assert!(matches!(flood, Err(FrameError::Intricate)) && steps < REQUEST_STEPS_MAX + 16);
    }

    #[test]
    fn bad_frames_are_told_apart() {
        let read = |bytes: &[u8]| Request::read(&mut BytesMut::from(bytes)).unwrap_err();
        assert!(matches!(read(&[255; 4]), FrameError::Oversized(_)));
        assert!(matches!(read(&[1, 0, 0, 0, 255]), FrameError::Malformed(_)));
        assert!(matches!(read(&[0; 4]), FrameError::UnknownKind));
    }
}
