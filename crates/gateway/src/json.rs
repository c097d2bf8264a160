//! JSON bodies, and bytes within them.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use amalgam::Bytes;
use axum::{
    extract::{FromRequest, Request},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use data_encoding::BASE64;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::problem::Failure;

/// Room for the largest payload, even if JSON escapes each of its bytes.
pub const BODY_BYTES_MAX: usize = 8 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(30);

/// A body. A request needs no content type, so that `curl -d` works, and an empty one means `{}`.
pub struct Json<T>(pub T);

/// If this is among a request's extensions, it is given the body as that was sent.
pub type RawBody = Arc<OnceLock<Bytes>>;

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        let raw = request.extensions().get::<RawBody>().cloned();
        let body = timeout(BODY_TIME_MAX, Bytes::from_request(request, &()))
            .await
            .map_err(|_| Failure::refused(StatusCode::REQUEST_TIMEOUT, "the body took too long"))?
            .map_err(|error| Failure::refused(error.status(), error.body_text()))?;
        if let Some(raw) = raw {
            _ = raw.set(body.clone());
        }
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body).trim_ascii_end();
        match axum::Json::from_bytes(if text.is_empty() { b"{}" } else { text }) {
            Ok(axum::Json(value)) => Ok(Self(value)),
            Err(error) => Err(Failure::refused(StatusCode::BAD_REQUEST, error.body_text())),
        }
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

/// An object without fields.
#[derive(Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Empty {}

/// Bytes. The gateway accepts either form, and sends a string whenever the bytes are valid UTF-8.
#[derive(Clone, Deserialize, Hash, Serialize, ToSchema)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected a string, or an object with only the field `base64`")]
pub enum Data {
    Text(String),
    Binary { base64: String },
}

impl Data {
    /// About how long it is in a body.
    pub fn bytes(&self) -> usize {
        let (Self::Text(text) | Self::Binary { base64: text }) = self;
        text.len()
    }

    pub fn decode(self) -> amalgam::Result<Bytes> {
        match self {
            Self::Text(text) => Ok(text.into()),
            Self::Binary { base64 } => match BASE64.decode(base64.as_bytes()) {
                Ok(bytes) => Ok(bytes.into()),
                Err(error) => Err(amalgam::Error::Refused(format!("bad base64: {error}"))),
            },
        }
    }
}

impl From<Bytes> for Data {
    fn from(bytes: Bytes) -> Self {
        match str::from_utf8(&bytes) {
            Ok(text) => Self::Text(text.to_owned()),
            Err(_) => Self::Binary { base64: BASE64.encode(&bytes) },
        }
    }
}

/// An integer of 64 bits. Write it as a string if your language's numbers cannot hold it.
#[derive(Deserialize, ToSchema)]
#[serde(untagged, expecting = "expected an integer of 64 bits, as a number or a string")]
pub enum Integer {
    Number(i64),
    Text(String),
}

impl Integer {
    pub fn decode(self) -> amalgam::Result<i64> {
        match self {
            Self::Number(number) => Ok(number),
            Self::Text(text) => text
                .parse()
                .map_err(|error| amalgam::Error::Refused(format!("bad integer: {error}"))),
        }
    }
}
