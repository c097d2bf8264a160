//! The client's end.

use std::{
    iter::successors,
    task::{Context, Poll},
};

use amalgam::{Caller, Error, RECEIPT_HEADER, TOKEN_HEADER};
use futures::future::BoxFuture;
use http::{HeaderValue, Request, Response};
use tower::{BoxError, Service};

/// A client whose requests are calls of one transaction. It is cheap to make one for each.
///
/// A response is passed on if it is the handler's, or if no handler has run and none ever will. The
/// same goes for an error of the transport. In every other case the transaction aborts, and the
/// error is an [`Error`], which [`cause`] finds.
#[derive(Clone)]
pub struct Carry<S> {
    client: S,
    txn: Caller,
}

impl<S> Carry<S> {
    /// Retries belong outside of this, where each gets a token of its own.
    pub fn new(client: S, txn: &Caller) -> Self {
        Self { client, txn: txn.clone() }
    }
}

impl<S, B, R> Service<Request<B>> for Carry<S>
where
    S: Service<Request<B>, Response = Response<R>> + Clone + Send + 'static,
    S::Error: Into<BoxError>,
    S::Future: Send,
    B: Send + 'static,
    R: Send + 'static,
{
    type Response = Response<R>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Response<R>, BoxError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.client.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        // The one that was polled is the one that is ready.
        let spare = self.clone();
        let Self { mut client, txn } = std::mem::replace(self, spare);
        let send = |token: String| async move {
            let mut token = HeaderValue::try_from(token)?;
            token.set_sensitive(true);
            request.headers_mut().insert(TOKEN_HEADER, token);
            client.call(request).await.map_err(Into::into)
        };
        let has_receipt = |response: &Result<Response<R>, BoxError>, token: &str| {
            let receipt = response.as_ref().ok().and_then(|it| it.headers().get(RECEIPT_HEADER));
            receipt.is_some_and(|receipt| receipt == token)
        };
        Box::pin(async move { txn.carry(send, has_receipt).await? })
    }
}

/// The transaction's own error, if that is what is behind a client's, such as a `tonic::Status`.
pub fn cause(error: &(dyn std::error::Error + 'static)) -> Option<Error> {
    successors(Some(error), |error| error.source()).find_map(|it| it.downcast_ref()).cloned()
}
