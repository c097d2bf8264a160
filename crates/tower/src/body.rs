//! What follows the head of a handler's response.
//!
//! The receipt is in the head, so from there on the handler's work is in the transaction. A client that
//! then meets an error cannot always tell it from one before any handler, and would try again.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use amalgam::{Abort, Caller, Error, Reason};
use http::{HeaderMap, Response, header::CONTENT_TYPE};
use http_body::{Body, Frame, SizeHint};
use tower::BoxError;

/// The body of a response from [`crate::Carry`]. If it is the handler's and is lost, the transaction
/// aborts. A gRPC response is lost unless it is read up to a status that says OK.
pub struct CarriedBody<B> {
    body: Pin<Box<B>>,
    /// For as long as a loss would abort it.
    txn: Option<Caller>,
    awaits_status: bool,
}

impl<B> CarriedBody<B> {
    pub(crate) fn wrap(response: Response<B>, txn: Option<Caller>) -> Response<Self> {
        let awaits_status =
            is_grpc(response.headers()) && grpc_status(response.headers()).is_none();
        response.map(|body| Self { body: Box::pin(body), txn, awaits_status })
    }

    /// The error for the client, unless the transaction is no longer its to abort.
    fn abort(&mut self, reason: Reason, detail: String) -> Option<BoxError> {
        let abort = Abort::new(reason, detail);
        self.txn.take()?.doom(abort.clone()).then(|| Error::from(abort).into())
    }

    fn lose(&mut self, how: impl std::fmt::Display) -> Option<BoxError> {
        self.abort(Reason::Failure, format!("a request was carried out, and its response {how}"))
    }

    fn judge(&mut self, trailers: &HeaderMap) -> Option<BoxError> {
        match grpc_status(trailers) {
            Some("0") => self.txn.take().and(None),
            // "Unavailable" is what a proxy says when it has lost the server.
            None | Some("14") => self.lose("broke off"),
            Some(code) => {
                self.abort(Reason::Vetoed, format!("a handler ended with gRPC code {code}"))
            }
        }
    }
}

impl<B: Body<Error: Into<BoxError>>> Body for CarriedBody<B> {
    type Data = B::Data;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, BoxError>>> {
        Poll::Ready(match ready!(self.body.as_mut().poll_frame(context)) {
            Some(Err(error)) => {
                let error: BoxError = error.into();
                Some(Err(self.lose(format!("was lost: {error}")).unwrap_or(error)))
            }
            Some(Ok(frame)) => {
                let trailers = frame.trailers_ref().filter(|_| self.awaits_status);
                let abort = trailers.and_then(|trailers| self.judge(trailers));
                Some(abort.map_or(Ok(frame), Err))
            }
            None if self.awaits_status => self.lose("had no status").map(Err),
            None => None,
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream() && !(self.awaits_status && self.txn.is_some())
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B> Drop for CarriedBody<B> {
    fn drop(&mut self) {
        if self.awaits_status {
            self.lose("was given up");
        }
    }
}

/// The web's variant has its status inside the body, where it cannot be seen from here.
fn is_grpc(headers: &HeaderMap) -> bool {
    let kind =
        headers.get(CONTENT_TYPE).and_then(|it| it.as_bytes().strip_prefix(b"application/grpc"));
    kind.is_some_and(|rest| !rest.starts_with(b"-"))
}

pub(crate) fn grpc_status(headers: &HeaderMap) -> Option<&str> {
    headers.get("grpc-status").and_then(|code| code.to_str().ok())
}
