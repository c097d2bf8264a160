//! How messages travel on a byte stream: a length of 4 bytes, little-endian, and then the message.

use bytes::{Buf, BufMut, BytesMut};
use prost::Message as _;

use crate::{fleet, local, peer};

/// The largest frame that anybody accepts.
pub const FRAME_BYTES_MAX: usize = 8 << 20;

const HEADER_BYTES: usize = 4;

/// The stream does not hold frames, and must be closed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// Refused from its header alone, so that a bad length allocates nothing.
    #[error("a frame of {0} bytes is over the limit of {FRAME_BYTES_MAX}")]
    Oversized(usize),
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
        impl Framed for $kind {
            fn write(&self, buffer: &mut BytesMut) -> Result<(), FrameError> {
                let len = within_limit(self.encoded_len())?;
                buffer.reserve(HEADER_BYTES + len);
                buffer.put_u32_le(len as u32);
                self.$encode(buffer);
                Ok(())
            }

            fn read(buffer: &mut BytesMut) -> Result<Option<Self>, FrameError> {
                let Some(body) = first_body(buffer)? else { return Ok(None) };
                let frame = <$frame>::decode(body)?;
                buffer.advance(HEADER_BYTES + body.len());
                $open(frame).map(Some).ok_or(FrameError::UnknownKind)
            }
        }
    };
}

framed!(local::Request, local::RequestFrame, encode, |frame: local::RequestFrame| frame.request);
framed!(local::Notice, local::NoticeFrame, encode, |frame: local::NoticeFrame| frame.notice);
framed!(peer::Message, peer::MessageFrame, encode, |frame: peer::MessageFrame| frame.message);
framed!(fleet::Order, Self, encode_raw, Some);
framed!(fleet::Answer, Self, encode_raw, Some);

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
    fn bad_frames_are_told_apart() {
        let read = |bytes: &[u8]| Request::read(&mut BytesMut::from(bytes)).unwrap_err();
        assert!(matches!(read(&[255; 4]), FrameError::Oversized(_)));
        assert!(matches!(read(&[1, 0, 0, 0, 255]), FrameError::Malformed(_)));
        assert!(matches!(read(&[0; 4]), FrameError::UnknownKind));
    }
}
