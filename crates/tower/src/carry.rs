//! The client's end.

use std::{
    iter::successors,
    task::{Context, Poll},
};

use amalgam::{Abort, Bytes, Caller, Error, RECEIPT_HEADER, Reason, TOKEN_HEADER};
use futures::{
    FutureExt,
    future::{BoxFuture, poll_fn},
};
use http::{HeaderValue, Request, Response, StatusCode, header::CACHE_CONTROL};
use http_body::Body;
use tower::{BoxError, Service};

use crate::{
    CarriedBody, RequestBody, STREAM_BYTES_MAX, WholeBody,
    body::grpc_status,
    hello::{Hello, wants_login},
};

/// A client whose requests are calls of one transaction. It is cheap to make one for each.
///
/// Before each request it asks the callee whether it joins transactions. If not, nothing more is sent,
/// and the transaction is vetoed.
///
/// A request's body is read to its end before the request gets its token, so a stream cannot wait
/// for the response. A handler's response is read to its end too, before it is passed on.
///
/// A response is passed on if it is the handler's, and its status says how that has ended. So is one
/// that says that the request has failed, if no handler has run and none ever will. The same goes for
/// an error of the transport. In every other case the
/// transaction aborts, and the error is an [`Error`], which [`cause`] finds.
#[derive(Clone)]
pub struct Carry<S, T = Caller> {
    client: S,
    txn: T,
    stream_bytes_max: usize,
    is_checked: bool,
}

impl<S, T: AsMut<Caller>> Carry<S, T> {
    /// Pass `&mut txn`. For a client that is cloned or kept, pass a flow of its own or [a shared one](Caller::shared).
    /// Retries belong outside of this, where each gets a token of its own.
    pub fn new(client: S, txn: T) -> Self {
        Self { client, txn, stream_bytes_max: STREAM_BYTES_MAX, is_checked: true }
    }

    /// Skips the handshake, which saves a round trip. You vouch that the callee joins: if it does not, the
    /// transaction cannot undo its work, and may repeat it. See journal/joined-blocks.md.
    pub fn unchecked(self) -> Self {
        Self { is_checked: false, ..self }
    }

    /// Changes the limit on a streamed body. A longer request is refused, and a longer response vetoes.
    pub fn with_stream_bytes_max(self, stream_bytes_max: usize) -> Self {
        Self { stream_bytes_max, ..self }
    }
}

impl<S, T, B, R> Service<Request<B>> for Carry<S, T>
where
    T: AsMut<Caller>,
    S: Service<Request<B>, Response = Response<R>> + Clone + Send + 'static,
    S::Error: Into<BoxError>,
    S::Future: Send,
    B: RequestBody,
    R: Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response<CarriedBody<R>>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.client.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, request: Request<B>) -> Self::Future {
        // The one that was polled is the one that is ready.
        let spare = self.client.clone();
        let mut client = std::mem::replace(&mut self.client, spare);
        let (mut txn, stream_bytes_max) = (self.txn.as_mut().shared(), self.stream_bytes_max);
        let is_checked = self.is_checked;
        let send = move |token: String, mut request: Request<B>, txn: Caller| async move {
            request
                .headers_mut()
                .append(CACHE_CONTROL, HeaderValue::from_static("no-cache, no-store"));
            if is_checked {
                let hello = Hello::new()?;
                let question = hello.before(&request, None)?;
                let mut answer = client.call(question).await.map_err(Into::into)?;
                if request.uri().query().is_some() && wants_login(&answer) {
                    drop(answer);
                    let question = hello.before(&request, request.uri().query())?;
                    poll_fn(|context| client.poll_ready(context)).await.map_err(Into::into)?;
                    answer = client.call(question).await.map_err(Into::into)?;
                }
                match hello.is_agreed_by(&answer) {
                    Ok(true) => drop(answer),
                    Ok(false) => return Ok(answer.map(CarriedBody::pass)),
                    Err(abort) => {
                        txn.doom(abort.clone());
                        return Err(Error::from(abort).into());
                    }
                }
                poll_fn(|context| client.poll_ready(context)).await.map_err(Into::into)?;
            }
            let mut token = HeaderValue::try_from(token)?;
            token.set_sensitive(true);
            request.headers_mut().insert(TOKEN_HEADER, token.clone());
            let response = client.call(request).await.map_err(Into::into)?;
            if response.headers().get(RECEIPT_HEADER) != Some(&token) {
                return Ok(response.map(CarriedBody::pass));
            }
            let response = CarriedBody::receive(response, stream_bytes_max).await?;
            // While the token is out, so that no commit can come first.
            if let Err(abort) = CarriedBody::judge(&response) {
                txn.doom(abort);
            }
            Ok(response)
        };
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let body = WholeBody::read(body, stream_bytes_max).map(Ok);
            let request =
                Request::from_parts(head, B::from_whole(txn.within_deadline(body).await??));
            let mut is_handlers = false;
            let has_receipt = |response: &Result<Response<CarriedBody<R>>, BoxError>,
                               token: &str| {
                let receipt =
                    response.as_ref().ok().and_then(|it| it.headers().get(RECEIPT_HEADER));
                is_handlers = receipt.is_some_and(|receipt| receipt == token);
                is_handlers
            };
            let read = |response: &Result<Response<CarriedBody<R>>, BoxError>| {
                response.as_ref().map(CarriedBody::read).unwrap_or_default()
            };
            let sender = txn.clone();
            let send = |token| send(token, request, sender);
            let mut response = txn.carry_with_status(send, has_receipt, read).await??;
            if !is_handlers && !is_turned_away(&response) {
                // No retry, since a service outside of the transaction may have done the work.
                let detail = format!("a response of {} was not the handler's", response.status());
                let abort = Abort::new(Reason::Vetoed, detail);
                return Err(match txn.doom(abort.clone()) {
                    true => Error::from(abort).into(),
                    false => abort.detail.into(),
                });
            }
            if is_handlers {
                CarriedBody::judge(&response).map_err(Error::from)?;
                CarriedBody::demand_reading(&mut response, txn);
            }
            Ok(response)
        })
    }
}

/// Whether a response says only that the request got nowhere. One with another request's receipt is a
/// cache's, and "not found" and "gone" are answers that a cache keeps unasked.
fn is_turned_away<R>(response: &Response<R>) -> bool {
    let (status, headers) = (response.status(), response.headers());
    let is_error = status.as_u16() >= 400 || grpc_status(headers).is_some_and(|code| code != "0");
    is_error
        && !headers.contains_key(RECEIPT_HEADER)
        && !matches!(status, StatusCode::NOT_FOUND | StatusCode::GONE)
}

/// The transaction's own error, if that is what is behind a client's, such as a `tonic::Status`.
pub fn cause(error: &(dyn std::error::Error + 'static)) -> Option<Error> {
    successors(Some(error), |error| error.source()).find_map(|it| it.downcast_ref()).cloned()
}
