//! The handshake before a request.
//!
//! A service that does not join would do the work where no abort undoes it. So the caller first sends a
//! nonce in place of a token, and sends the request only if that comes back as the receipt.

use amalgam::{Abort, Bytes, RECEIPT_HEADER, Reason, TOKEN_HEADER};
use http::{
    HeaderValue, Method, Request, Response, StatusCode, Uri,
    header::{CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, EXPECT},
    header::{TRAILER, TRANSFER_ENCODING},
};
use tower::BoxError;

use crate::{
    RequestBody, WholeBody,
    body::{grpc_status, grpc_variant},
};

/// No token begins so.
const PREFIX: &str = "hello-";
/// It is a method of the request's own service, so that proxies route it alike.
const GRPC_METHOD: &str = "AmalgamHello";
/// Deadline exceeded, resource exhausted, unavailable and unauthenticated.
const GRPC_NOT_NOW: [&str; 4] = ["4", "8", "14", "16"];

/// A handshake that has been sent.
pub(crate) struct Hello {
    nonce: HeaderValue,
}

impl Hello {
    /// The request's twin, which has no body, and `OPTIONS` or the reserved gRPC method.
    pub fn before<B: RequestBody>(request: &Request<B>) -> Result<(Self, Request<B>), BoxError> {
        let nonce = getrandom::u64().map_err(|error| error.to_string())?;
        let nonce = HeaderValue::try_from(format!("{PREFIX}{nonce:016x}"))?;
        let variant = grpc_variant(request.headers());
        let empty_message: &[u8] = match variant {
            Some(variant) if variant.starts_with(b"-web-text") => b"AAAAAAA=",
            Some(_) => &[0; 5],
            None => &[],
        };
        let mut hello = Request::new(B::from_whole(Bytes::from_static(empty_message).into()));
        (*hello.method_mut(), *hello.uri_mut()) = match variant {
            Some(_) => (Method::POST, reserved_method(request.uri())?),
            None => (Method::OPTIONS, request.uri().clone()),
        };
        *hello.version_mut() = request.version();
        *hello.extensions_mut() = request.extensions().clone();
        let headers = hello.headers_mut();
        headers.clone_from(request.headers());
        for of_the_body in [CONTENT_LENGTH, CONTENT_ENCODING, TRANSFER_ENCODING, EXPECT, TRAILER] {
            headers.remove(of_the_body);
        }
        headers.insert(TOKEN_HEADER, nonce.clone());
        Ok((Self { nonce }, hello))
    }

    /// False for an answer that says to log in or to try later. That one stands for the request's.
    pub fn is_agreed_by<R>(&self, answer: &Response<R>) -> Result<bool, Abort> {
        let (status, code) = (answer.status(), grpc_status(answer.headers()));
        let is_not_now = matches!(status.as_u16(), 401 | 407 | 408 | 429 | 502..)
            || code.is_some_and(|code| GRPC_NOT_NOW.contains(&code));
        match answer.headers().get(RECEIPT_HEADER) {
            Some(receipt) if receipt == self.nonce => Ok(true),
            None if is_not_now => Ok(false),
            _ => {
                let said = code.map_or(status.to_string(), |code| format!("gRPC code {code}"));
                let detail = format!(
                    "the callee answered {said} to the handshake, so the request was not sent. It needs \
                     the middleware of release 0.4.0 or later, and each proxy must pass on OPTIONS, \
                     the gRPC method {GRPC_METHOD} and the amalgam-* headers"
                );
                Err(Abort::new(Reason::Vetoed, detail))
            }
        }
    }

    /// The answer, if this request is a handshake.
    pub fn answer<B>(request: &Request<B>) -> Option<Response<WholeBody>> {
        let token = request.headers().get(TOKEN_HEADER)?;
        let nonce = token.as_bytes().starts_with(PREFIX.as_bytes()).then(|| token.clone())?;
        let mut answer = Response::<WholeBody>::default();
        let headers = answer.headers_mut();
        headers.insert(RECEIPT_HEADER, nonce);
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        if grpc_variant(request.headers()).is_some() {
            headers.insert(CONTENT_TYPE, request.headers()[CONTENT_TYPE].clone());
            headers.insert("grpc-status", HeaderValue::from_static("0"));
        } else {
            *answer.status_mut() = StatusCode::NO_CONTENT;
        }
        Some(answer)
    }
}

fn reserved_method(uri: &Uri) -> Result<Uri, BoxError> {
    let service = uri.path().rsplit_once('/').map_or("", |(service, _)| service);
    let mut parts = uri.clone().into_parts();
    parts.path_and_query = Some(format!("{service}/{GRPC_METHOD}").parse()?);
    Ok(Uri::from_parts(parts)?)
}
