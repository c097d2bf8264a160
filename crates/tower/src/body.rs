//! What follows the head of a handler's response.
//!
//! The receipt is in the head, so from there on the handler's work is in the transaction. A client that
//! then meets an error cannot always tell it from one before any handler, and would try again. So a
//! handler's body is received whole before its request counts as answered.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use amalgam::{
    Abort, Bytes, Caller, DIGEST_HEADER, Error, Reason,
    ending::{Received, ResponseStatus},
};
use data_encoding::BASE64;
use http::{HeaderMap, Response, header::CONTENT_TYPE};
use http_body::{Body, Frame, SizeHint};
use http_body_util::Either;
use tower::BoxError;

use crate::WholeBody;

/// The body of a response from [`crate::Carry`]. If it is a handler's gRPC response, and is dropped before
/// its status has been read, the transaction aborts.
pub struct CarriedBody<B> {
    body: Either<Pin<Box<B>>, WholeBody>,
    /// Until its status has been read.
    txn: Option<Caller>,
    /// Why it was not received. Such a response is never passed on.
    refusal: Option<String>,
}

impl<B: Body<Data = Bytes, Error: Into<BoxError>>> CarriedBody<B> {
    /// For a response that is no handler's.
    pub(crate) fn pass(body: B) -> Self {
        Self { body: Either::Left(Box::pin(body)), txn: None, refusal: None }
    }

    /// Receives a handler's response. It fails if that breaks off.
    pub(crate) async fn receive(
        response: Response<B>,
        bytes_max: usize,
    ) -> Result<Response<Self>, BoxError> {
        let (head, body) = response.into_parts();
        // What a handler sends in one piece has no limit. It arrives in many, but states its length.
        let bytes_max = body.size_hint().exact().map_or(bytes_max, |_| usize::MAX);
        let (body, refusal) = match WholeBody::read(body, bytes_max).await {
            Ok(body) => (body, None),
            Err(error) => match error.downcast_ref() {
                Some(Error::Refused(why)) => (WholeBody::default(), Some(why.clone())),
                _ => return Err(error),
            },
        };
        Ok(Response::from_parts(head, Self { body: Either::Right(body), txn: None, refusal }))
    }

    /// Fails if a handler's response is over the limit, or if the gRPC status after its head is not OK.
    pub(crate) fn judge(response: &Response<Self>) -> Result<(), Abort> {
        if let Some(why) = &response.body().refusal {
            let detail = format!("{why}, in a response; see Carry::with_stream_bytes_max");
            return Err(Abort::new(Reason::Vetoed, detail));
        }
        let Either::Right(body) = &response.body().body else { return Ok(()) };
        match body.trailers().and_then(grpc_status) {
            _ if !awaits_status(response.headers()) => Ok(()),
            Some("0") => Ok(()),
            // "Unavailable" is what a proxy says when it has lost the server.
            None | Some("14") => Err(lost("broke off")),
            Some(code) => {
                Err(Abort::new(Reason::Vetoed, format!("a handler ended with gRPC code {code}")))
            }
        }
    }

    /// What a handler's response says of its call.
    pub(crate) fn read(response: &Response<Self>) -> Received {
        let headers = response.headers();
        let digest = headers.get(DIGEST_HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let code_in_body = match &response.body().body {
            Either::Right(body) => web_variant(headers).and_then(|it| web_status(it, body)),
            Either::Left(_) => None,
        };
        Received { digest: digest.into(), status: Some(status_of(response, code_in_body)) }
    }

    /// A client that gives up on a handler's gRPC response takes the request for failed.
    pub(crate) fn demand_reading(response: &mut Response<Self>, txn: Caller) {
        response.body_mut().txn = awaits_status(response.headers()).then_some(txn);
    }
}

impl<B: Body<Data = Bytes, Error: Into<BoxError>>> Body for CarriedBody<B> {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if matches!(&frame, Some(Ok(frame)) if frame.is_trailers()) {
            self.txn = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B> Drop for CarriedBody<B> {
    fn drop(&mut self) {
        if let Some(txn) = &self.txn {
            txn.doom(lost("was given up"));
        }
    }
}

fn lost(how: &str) -> Abort {
    Abort::new(Reason::Failure, format!("a request was carried out, and its response {how}"))
}

fn awaits_status(headers: &HeaderMap) -> bool {
    let is_grpc = grpc_variant(headers).is_some_and(|rest| !rest.starts_with(b"-"));
    is_grpc && grpc_status(headers).is_none()
}

pub(crate) fn grpc_variant(headers: &HeaderMap) -> Option<&[u8]> {
    headers.get(CONTENT_TYPE)?.as_bytes().strip_prefix(b"application/grpc")
}

/// The status at the end of a gRPC response. gRPC-Web has it in the last frame of the body.
pub(crate) fn final_grpc_status(response: &Response<WholeBody>) -> Option<String> {
    let (headers, body) = (response.headers(), response.body());
    match web_variant(headers) {
        Some(variant) => Some(web_status(variant, body).unwrap_or("none".into())),
        None => body.trailers().and_then(grpc_status).map(Into::into),
    }
}

pub(crate) fn status_of<B>(response: &Response<B>, later_code: Option<String>) -> ResponseStatus {
    let grpc_code = grpc_status(response.headers()).map(Into::into).or(later_code);
    ResponseStatus { http: response.status().as_u16(), grpc_code }
}

/// For a gRPC-Web response whose status is in its body.
fn web_variant(headers: &HeaderMap) -> Option<&[u8]> {
    grpc_variant(headers).filter(|it| it.starts_with(b"-web") && grpc_status(headers).is_none())
}

fn web_status(variant: &[u8], body: &WholeBody) -> Option<String> {
    match variant.starts_with(b"-web-text") {
        true => BASE64.decode(body.data()).ok().and_then(|frames| status_in_frames(&frames)),
        false => status_in_frames(body.data()),
    }
}

fn status_in_frames(mut frames: &[u8]) -> Option<String> {
    const IS_TRAILERS: u8 = 0x80;
    loop {
        let (&[flags, len @ ..], rest) = frames.split_first_chunk::<5>()?;
        let (frame, rest) = rest.split_at_checked(u32::from_be_bytes(len) as usize)?;
        if flags & IS_TRAILERS != 0 {
            let trailers = String::from_utf8_lossy(frame).to_lowercase();
            return trailers
                .lines()
                .find_map(|it| Some(it.strip_prefix("grpc-status:")?.trim().into()));
        }
        frames = rest;
    }
}

pub(crate) fn grpc_status(headers: &HeaderMap) -> Option<&str> {
    headers.get("grpc-status").and_then(|code| code.to_str().ok())
}
