//! JSON bodies, and bytes within them.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use amalgam::Bytes;
use axum::{
    extract::{FromRequest, Request},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use data_encoding::BASE64;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeOwned, MapAccess, Visitor, value::MapAccessDeserializer},
};
use utoipa::ToSchema;

use crate::{bodies, problem::Failure};

/// A body. A request needs no content type, so that `curl -d` works, and an empty one means `{}`.
pub struct Json<T>(pub T);

/// If this is among a request's extensions, it is given the body as that was sent.
pub type RawBody = Arc<OnceLock<Bytes>>;

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        let raw = request.extensions().get::<RawBody>().cloned();
        let body = bodies::read(request).await?;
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
#[derive(Clone, Hash, Serialize, ToSchema)]
#[serde(untagged, deny_unknown_fields)]
pub enum Data {
    Text(String),
    Binary { base64: String },
}

/// Written out, since serde would first copy any value into a tree, and only then refuse it.
impl<'de> Deserialize<'de> for Data {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DataVisitor)
    }
}

const DATA_FORMS: &str = "a string, or an object with only the field `base64`";

struct DataVisitor;

impl<'de> Visitor<'de> for DataVisitor {
    type Value = Data;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(DATA_FORMS)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Data, E> {
        Ok(Data::Text(text.into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Data, A::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Binary {
            base64: String,
        }
        match Binary::deserialize(MapAccessDeserializer::new(map)) {
            Ok(Binary { base64 }) => Ok(Data::Binary { base64 }),
            Err(error) => Err(de::Error::custom(format_args!("expected {DATA_FORMS}: {error}"))),
        }
    }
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
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Integer {
    Number(i64),
    Text(String),
}

/// Written out for the same reason as [`Data`]'s.
impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IntegerVisitor)
    }
}

struct IntegerVisitor;

impl Visitor<'_> for IntegerVisitor {
    type Value = Integer;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an integer of 64 bits, as a number or a string")
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Integer, E> {
        Ok(Integer::Number(number))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Integer, E> {
        let too_large = |_| E::invalid_value(de::Unexpected::Unsigned(number), &self);
        number.try_into().map(Integer::Number).map_err(too_large)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Integer, E> {
        Ok(Integer::Text(text.into()))
    }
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
