//! The server's end.

use std::{
    panic::AssertUnwindSafe,
    task::{Context, Poll},
};

use amalgam::{Door, Error, RECEIPT_HEADER, TOKEN_HEADER};
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use http::{HeaderValue, Request, Response, StatusCode, header::CACHE_CONTROL};
use tower::{BoxError, Layer, Service};

use crate::body::grpc_status;

/// Unknown, deadline exceeded, aborted, internal, unavailable and data loss: the codes that say
/// that a handler broke off, as 5xx does.
const GRPC_FAILURES: [&str; 6] = ["2", "4", "10", "13", "14", "15"];

/// Runs each request that has a token behind a [`Door`], with the door's `T` among its extensions.
/// A request without one passes untouched.
///
/// The handler's call ends with the head of its response. An error for the client's fault rejects
/// the call, and one for the server's aborts the transaction. An [`Error`] among the response's
/// extensions takes the place of either. If the service returns an error or panics, that vetoes the
/// transaction, and the client gets a bare 503.
pub struct JoinLayer<T>(Door<T>);

/// The service that a [`JoinLayer`] makes.
#[derive(Clone)]
pub struct Join<S, T> {
    inner: S,
    door: Door<T>,
}

impl<T> JoinLayer<T> {
    /// Until the door's `serve` runs, requests with a token get 503.
    pub fn new(door: &Door<T>) -> Self {
        Self(door.clone())
    }
}

impl<T> Clone for JoinLayer<T> {
    fn clone(&self) -> Self {
        Self::new(&self.0)
    }
}

impl<S, T> Layer<S> for JoinLayer<T> {
    type Service = Join<S, T>;

    fn layer(&self, inner: S) -> Join<S, T> {
        Join { inner, door: self.0.clone() }
    }
}

impl<S, T, B, R> Service<Request<B>> for Join<S, T>
where
    S: Service<Request<B>, Response = Response<R>> + Clone + Send + 'static,
    S::Error: Into<BoxError> + Send,
    S::Future: Send,
    T: Clone + Send + Sync + 'static,
    B: Send + 'static,
    R: Default + Send + 'static,
{
    type Response = Response<R>;
    type Error = S::Error;
    type Future = BoxFuture<'static, Result<Response<R>, S::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        let Some(token) = request.headers_mut().remove(TOKEN_HEADER) else {
            return Box::pin(self.inner.call(request));
        };
        // The one that was polled is the one that is ready.
        let spare = self.clone();
        let Self { mut inner, door } = std::mem::replace(self, spare);
        let (respond, mut responded) = oneshot::channel();
        let (start, mut started) = oneshot::channel();
        let handle = move |txn: T| async move {
            _ = start.send(());
            request.extensions_mut().insert(txn);
            // The client is owed an answer after a panic too.
            let response = AssertUnwindSafe(async move { inner.call(request).await });
            let response =
                response.catch_unwind().await.map_err(|_| Error::veto("a handler panicked"))?;
            let failed =
                |error: S::Error| Error::veto(format!("a handler failed: {}", error.into()));
            let response = response.map_err(failed)?;
            let verdict = judge(&response);
            _ = respond.send(response);
            verdict
        };
        Box::pin(async move {
            let entered = door.enter(token.to_str().unwrap_or_default(), handle).await;
            match responded.try_recv() {
                Ok(Some(response)) => Ok(with_receipt(response, token)),
                // The handler started and has no response, so the transaction aborts. Without a
                // receipt the caller would take the response for lost, and might retry a veto.
                _ if started.try_recv() == Ok(Some(())) => {
                    Ok(with_receipt(bare(StatusCode::SERVICE_UNAVAILABLE), token))
                }
                _ if matches!(entered, Err(Error::Refused(_))) => Ok(bare(StatusCode::FORBIDDEN)),
                _ => Ok(bare(StatusCode::SERVICE_UNAVAILABLE)),
            }
        })
    }
}

/// What a response means for the transaction.
fn judge<R>(response: &Response<R>) -> Result<(), Error> {
    if let Some(error) = response.extensions().get::<Error>() {
        return Err(error.clone());
    }
    let status = response.status();
    match grpc_status(response.headers()) {
        _ if status.is_server_error() => Err(Error::veto(format!("a handler answered {status}"))),
        _ if status.is_client_error() => Err(Error::rejected(status)),
        Some(code) if GRPC_FAILURES.contains(&code) => {
            Err(Error::veto(format!("a handler answered with gRPC code {code}")))
        }
        None | Some("0") => Ok(()),
        Some(code) => Err(Error::rejected(format!("gRPC code {code}"))),
    }
}

fn with_receipt<R>(mut response: Response<R>, token: HeaderValue) -> Response<R> {
    response.headers_mut().insert(RECEIPT_HEADER, token);
    // It may show what is not committed, and is true only within its transaction.
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// A gRPC client reads these two as "permission denied" and "unavailable".
fn bare<R: Default>(status: StatusCode) -> Response<R> {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}
