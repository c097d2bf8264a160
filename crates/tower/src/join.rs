//! The server's end.

use std::{
    any::Any,
    panic::AssertUnwindSafe,
    task::{Context, Poll},
};

use amalgam::{
    Abort, Bytes, Caller, DIGEST_HEADER, Door, Error, RECEIPT_HEADER, Reason, TOKEN_HEADER,
};
use futures::{FutureExt, TryFutureExt, channel::oneshot, future::BoxFuture};
use http::{HeaderValue, Request, Response, StatusCode, header::CACHE_CONTROL};
use http_body::Body;
use http_body_util::Either;
use tower::{BoxError, Layer, Service};

use crate::{
    STREAM_BYTES_MAX, WholeBody,
    body::{final_grpc_status, status_of},
    cause,
    hello::Hello,
};

/// Runs each request that has a token behind a [`Door`], with the door's `T` among its extensions.
/// A request without one passes untouched. It also answers the handshake of [`crate::Carry`].
///
/// That `T` works only inside [`crate::joined`]. A response of success vetoes the transaction unless that
/// block has returned `Ok`, so no layer inside this one can make half of the work commit.
///
/// The handler's call ends with the last byte of its response, and none of that is sent earlier. So
/// a streamed body works inside the transaction.
///
/// An error for the client's fault rejects the call, and one for the server's aborts the transaction.
/// An [`Error`] among the response's extensions takes the place of either, and rules a success out.
/// If the service or its body
/// fails or panics, that aborts the transaction, and the client gets a bare 503.
pub struct JoinLayer<T> {
    door: Door<T>,
    stream_bytes_max: usize,
}

/// The service that a [`JoinLayer`] makes.
#[derive(Clone)]
pub struct Join<S, T> {
    inner: S,
    layer: JoinLayer<T>,
}

/// Marks a request whose token has been used.
#[derive(Clone)]
struct HasJoined;

impl<T> JoinLayer<T> {
    /// Until the door's `serve` runs, requests with a token get 503.
    pub fn new(door: &Door<T>) -> Self {
        Self { door: door.clone(), stream_bytes_max: STREAM_BYTES_MAX }
    }

    /// Changes the limit on a streamed response. A longer one vetoes its transaction.
    pub fn with_stream_bytes_max(self, stream_bytes_max: usize) -> Self {
        Self { stream_bytes_max, ..self }
    }
}

impl<T> Clone for JoinLayer<T> {
    fn clone(&self) -> Self {
        Self { door: self.door.clone(), ..*self }
    }
}

impl<S, T> Layer<S> for JoinLayer<T> {
    type Service = Join<S, T>;

    fn layer(&self, inner: S) -> Join<S, T> {
        Join { inner, layer: self.clone() }
    }
}

impl<S, T, B, R> Service<Request<B>> for Join<S, T>
where
    S: Service<Request<B>, Response = Response<R>> + Clone + Send + 'static,
    S::Error: Into<BoxError> + Send,
    S::Future: Send,
    T: AsRef<Caller> + Clone + Send + Sync + 'static,
    B: Send + 'static,
    R: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<Either<R, WholeBody>>;
    type Error = S::Error;
    type Future = BoxFuture<'static, Result<Self::Response, S::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<B>) -> Self::Future {
        if let Some(answer) = Hello::answer(&request) {
            return Box::pin(async { Ok(answer.map(Either::Right)) });
        }
        let Some(token) = request.headers_mut().remove(TOKEN_HEADER) else {
            // Its handler would not find this door's part, and might commit by itself.
            if request.extensions().get::<HasJoined>().is_some() {
                let mut response = bare(StatusCode::INTERNAL_SERVER_ERROR);
                let why = "a request has met a second `JoinLayer`: use `door.join` for that door";
                response.extensions_mut().insert(Error::veto(why));
                return Box::pin(async { Ok(response.map(Either::Right)) });
            }
            return Box::pin(self.inner.call(request).map_ok(|it| it.map(Either::Left)));
        };
        // The one that was polled is the one that is ready.
        let spare = self.clone();
        let Self { mut inner, layer: JoinLayer { door, stream_bytes_max } } =
            std::mem::replace(self, spare);
        let (respond, mut responded) = oneshot::channel();
        let (start, mut started) = oneshot::channel();
        let handle = move |txn: T| async move {
            _ = start.send(());
            let caller = txn.as_ref().clone();
            caller.require_block();
            watch(request.body_mut(), caller.clone());
            request.extensions_mut().insert(txn);
            request.extensions_mut().insert(HasJoined);
            let response = async move {
                let response = inner.call(request).await.map_err(|error| failed(error.into()))?;
                let (head, body) = response.into_parts();
                let body = WholeBody::read(body, stream_bytes_max).await.map_err(failed)?;
                Ok(Response::from_parts(head, body))
            };
            // The client is owed an answer after a panic too.
            let response = AssertUnwindSafe(response).catch_unwind().await;
            let response = response.unwrap_or_else(|_| Err(Error::veto("a handler panicked")))?;
            let verdict = judge(&response, &caller)?;
            _ = respond.send(with_digest(response, &caller));
            verdict
        };
        Box::pin(async move {
            let entered = door.enter(token.to_str().unwrap_or_default(), handle).await;
            let reason = entered.as_ref().err().and_then(Error::reason);
            let response = match responded.try_recv() {
                // Another run of the handler may count, from before a rollback of this machine.
                _ if reason == Some(Reason::Failure) => bare(StatusCode::SERVICE_UNAVAILABLE),
                Ok(Some(response)) => with_receipt(response, token),
                // The handler started and has no response, so the transaction aborts. Without a
                // receipt the caller would take the response for lost, and might retry a veto.
                _ if started.try_recv() == Ok(Some(())) => {
                    let mut response = bare(StatusCode::SERVICE_UNAVAILABLE);
                    // It matches no run of the handler that did have a response.
                    response.headers_mut().insert(DIGEST_HEADER, HeaderValue::from_static("none"));
                    with_receipt(response, token)
                }
                _ if matches!(entered, Err(Error::Refused(_))) => bare(StatusCode::FORBIDDEN),
                _ => bare(StatusCode::SERVICE_UNAVAILABLE),
            };
            Ok(response.map(Either::Right))
        })
    }
}

/// A request that breaks off is a failure, whatever the service makes of that. Other types of body than these
/// cannot be wrapped.
#[cfg_attr(not(any(feature = "axum", feature = "tonic")), expect(unused_variables))]
fn watch(body: &mut dyn Any, txn: Caller) {
    let fail = move || _ = txn.doom(Abort::new(Reason::Failure, "a request was cut short"));
    #[cfg(feature = "axum")]
    if let Some(body) = body.downcast_mut::<axum_core::body::Body>() {
        return *body = axum_core::body::Body::new(on_error(std::mem::take(body), fail));
    }
    #[cfg(feature = "tonic")]
    if let Some(body) = body.downcast_mut::<tonic::body::Body>() {
        *body = tonic::body::Body::new(on_error(std::mem::take(body), fail));
    }
}

#[cfg(any(feature = "axum", feature = "tonic"))]
fn on_error<B: Body>(body: B, act: impl Fn()) -> impl Body<Data = B::Data, Error = B::Error> {
    http_body_util::BodyExt::map_err(body, move |error| {
        act();
        error
    })
}

/// An abort that the handler has met keeps its reason, so that the owner may try again.
fn failed(error: BoxError) -> Error {
    let abort = cause(&*error).filter(|it| it.reason().is_some());
    abort.unwrap_or_else(|| Error::veto(format!("a handler failed: {error}")))
}

/// How a response ends its call. The outer error is for one that must not be sent, since it claims a success.
fn judge(response: &Response<WholeBody>, txn: &Caller) -> Result<Result<(), Error>, Error> {
    let said = match final_grpc_status(response).filter(|it| it != "0") {
        Some(code) => Err(Error::veto(format!("a handler ended with gRPC code {code}"))),
        None => status_of(response, None).ending(),
    };
    match (said, response.extensions().get::<Error>().cloned()) {
        (Err(said), error) => Ok(Err(error.unwrap_or(said))),
        (Ok(()), None) => txn.ensure_block_succeeded().map(Ok),
        (Ok(()), Some(Error::Rejected(why))) => {
            txn.ensure_block_succeeded()?;
            Err(Error::veto(format!("a success was sent for a call that was rejected: {why}")))
        }
        // An abort keeps its reason, so that the owner may try again.
        (Ok(()), Some(error)) => Err(error),
    }
}

fn with_digest(mut response: Response<WholeBody>, txn: &Caller) -> Response<WholeBody> {
    let (headers, body) = (response.headers(), response.body());
    let fields: Vec<_> = headers.iter().chain(body.trailers().into_iter().flatten()).collect();
    let digest = txn.digest_response(&(response.status(), fields, body.data()));
    response.headers_mut().insert(DIGEST_HEADER, digest.try_into().expect("a digest is ASCII"));
    response
}

fn with_receipt<R>(mut response: Response<R>, token: HeaderValue) -> Response<R> {
    response.headers_mut().insert(RECEIPT_HEADER, token);
    // It may show what is not committed, and is true only within its transaction.
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// A gRPC client reads these two as "permission denied" and "unavailable".
fn bare(status: StatusCode) -> Response<WholeBody> {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}
