//! The handshake before a request.
//!
//! A service that does not join would do the work where no abort undoes it. So the caller first sends a
//! nonce in place of a token, and sends the request only if that comes back as the receipt.
//!
//! It asks at a reserved path, since many handlers work for any method. That path lies below the
//! request's own, so that proxies route it alike.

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
const LAST_SEGMENT: &str = ".amalgam-hello";
/// It is a method of the request's own service, so that proxies route it alike.
const GRPC_METHOD: &str = "AmalgamHello";
/// Deadline exceeded, resource exhausted, unavailable and unauthenticated.
const GRPC_NOT_NOW: [&str; 4] = ["4", "8", "14", "16"];

/// A handshake that has been sent.
pub(crate) struct Hello {
    nonce: HeaderValue,
}

impl Hello {
    pub fn new() -> Result<Self, BoxError> {
        let nonce = getrandom::u64().map_err(|error| error.to_string())?;
        Ok(Self { nonce: HeaderValue::try_from(format!("{PREFIX}{nonce:016x}"))? })
    }

    /// The request's twin, which has no body, and `OPTIONS` at the reserved path or the reserved gRPC method.
    pub fn before<B: RequestBody>(
        &self,
        request: &Request<B>,
        query: Option<&str>,
    ) -> Result<Request<B>, BoxError> {
        let variant = grpc_variant(request.headers());
        let empty_message: &[u8] = match variant {
            Some(variant) if variant.starts_with(b"-web-text") => b"AAAAAAA=",
            Some(_) => &[0; 5],
            None => &[],
        };
        let mut hello = Request::new(B::from_whole(Bytes::from_static(empty_message).into()));
        let path = request.uri().path();
        let (method, above, last) = match variant {
            Some(_) => (Method::POST, path.rsplit_once('/').map_or("", |it| it.0), GRPC_METHOD),
            None => (Method::OPTIONS, path.trim_end_matches('/'), LAST_SEGMENT),
        };
        let query = query.map(|it| format!("?{it}")).unwrap_or_default();
        let mut uri = request.uri().clone().into_parts();
        uri.path_and_query = Some(format!("{above}/{last}{query}").parse()?);
        (*hello.method_mut(), *hello.uri_mut()) = (method, Uri::from_parts(uri)?);
        *hello.version_mut() = request.version();
        *hello.extensions_mut() = request.extensions().clone();
        let headers = hello.headers_mut();
        headers.clone_from(request.headers());
        for of_the_body in [CONTENT_LENGTH, CONTENT_ENCODING, TRANSFER_ENCODING, EXPECT, TRAILER] {
            headers.remove(of_the_body);
        }
        headers.insert(TOKEN_HEADER, self.nonce.clone());
        Ok(hello)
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
                     the middleware around all of its routes, and each proxy must pass on OPTIONS to \
                     PATH/{LAST_SEGMENT}, the gRPC method {GRPC_METHOD} and the amalgam-* headers"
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

/// The first question leaves out the query, which may hold the work's arguments. It may also hold a login.
pub(crate) fn wants_login<R>(answer: &Response<R>) -> bool {
    matches!(answer.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}
