//! Bodies that are read to their end before any of them is sent.

use std::{
    convert::Infallible,
    pin::{Pin, pin},
    task::{Context, Poll},
};

use amalgam::{Bytes, Error};
use http::HeaderMap;
use http_body::{Body, Frame, SizeHint};
use http_body_util::{
    BodyExt, Empty, Full,
    combinators::{BoxBody, UnsyncBoxBody},
};
use tower::BoxError;

/// The default limit on a streamed request or response. A body that comes in one piece is in memory
/// already, and has no limit.
pub const STREAM_BYTES_MAX: usize = 16 << 20;

/// A complete body, in memory.
#[derive(Default)]
pub struct WholeBody {
    data: Bytes,
    trailers: Option<HeaderMap>,
}

impl WholeBody {
    /// The error is the body's own, or [`Error::Refused`] if it is over the limit.
    pub(crate) async fn read<B>(body: B, bytes_max: usize) -> Result<Self, BoxError>
    where
        B: Body<Data = Bytes, Error: Into<BoxError>>,
    {
        let (mut body, mut pieces, mut bytes, mut trailers) = (pin!(body), Vec::new(), 0, None);
        while let Some(frame) = body.frame().await.map(|it| it.map_err(Into::into)) {
            match frame?.into_data() {
                Ok(piece) if piece.is_empty() => {}
                Ok(piece) if bytes > 0 && bytes + piece.len() > bytes_max => {
                    let why = format!("a streamed body is over the limit of {bytes_max} bytes");
                    return Err(Error::Refused(why).into());
                }
                Ok(piece) => {
                    bytes += piece.len();
                    pieces.push(piece);
                }
                Err(frame) => trailers = frame.into_trailers().ok(),
            }
        }
        let data = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        Ok(Self { data, trailers })
    }

    pub(crate) fn data(&self) -> &Bytes {
        &self.data
    }

    pub(crate) fn trailers(&self) -> Option<&HeaderMap> {
        self.trailers.as_ref()
    }
}

impl From<Bytes> for WholeBody {
    fn from(data: Bytes) -> Self {
        Self { data, trailers: None }
    }
}

impl Body for WholeBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let frame = match self.data.is_empty() {
            true => self.trailers.take().map(Frame::trailers),
            false => Some(Frame::data(std::mem::take(&mut self.data))),
        };
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_empty() && self.trailers.is_none()
    }

    /// HTTP/1 sends trailers only after a body of unknown length.
    fn size_hint(&self) -> SizeHint {
        match self.trailers {
            Some(_) => SizeHint::new(),
            None => SizeHint::with_exact(self.data.len() as u64),
        }
    }
}

/// A type of body that [`crate::Carry`] can read to its end, and then make anew for its client.
pub trait RequestBody: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static {
    /// A body with the contents that were read from another of this type.
    fn from_whole(body: WholeBody) -> Self;
}

impl RequestBody for Empty<Bytes> {
    fn from_whole(_: WholeBody) -> Self {
        Self::new()
    }
}

impl RequestBody for Full<Bytes> {
    fn from_whole(body: WholeBody) -> Self {
        Self::new(body.data)
    }
}

impl RequestBody for String {
    fn from_whole(body: WholeBody) -> Self {
        Self::from_utf8_lossy(&body.data).into_owned()
    }
}

impl<E: Into<BoxError> + 'static> RequestBody for BoxBody<Bytes, E> {
    fn from_whole(body: WholeBody) -> Self {
        body.map_err(|never| match never {}).boxed()
    }
}

impl<E: Into<BoxError> + 'static> RequestBody for UnsyncBoxBody<Bytes, E> {
    fn from_whole(body: WholeBody) -> Self {
        body.map_err(|never| match never {}).boxed_unsync()
    }
}

#[cfg(feature = "axum")]
impl RequestBody for axum_core::body::Body {
    fn from_whole(body: WholeBody) -> Self {
        Self::new(body)
    }
}

#[cfg(feature = "tonic")]
impl RequestBody for tonic::body::Body {
    fn from_whole(body: WholeBody) -> Self {
        Self::new(body)
    }
}
