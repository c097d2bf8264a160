//! What a store's handler may do with its keys.

use std::ops::Bound::{Excluded, Included, Unbounded};

use amalgam::{Bytes, Error, PAYLOAD_BYTES_MAX, Result, store::Access};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Handle, InPath, Response, Routes};
use crate::json::{Data, Empty, Integer, Json};

const ENTRIES: usize = 100;
const ENTRIES_MAX: usize = 2048;

pub fn routes() -> Routes {
    Routes::default()
        .routes(routes!(get))
        .routes(routes!(get_slice))
        .routes(routes!(put))
        .routes(routes!(append))
        .routes(routes!(delete))
        .routes(routes!(add))
        .routes(routes!(scan))
        .routes(routes!(publish))
}

impl Handle {
    pub async fn in_store<T, F>(&self, work: impl FnOnce(Access) -> F) -> Response<T>
    where
        F: Future<Output = Result<T>>,
    {
        let no_store = || Error::Refused("only a store's handler may use keys".into());
        self.attend(|it| async move { work(it.store.clone().ok_or_else(no_store)?).await }).await
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Get {
    key: Data,
    /// Takes an exclusive lock in place of a shared one. Set it if you will write the key.
    #[serde(default)]
    for_update: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Found {
    /// Null if the key has no value.
    #[schema(required)]
    pub value: Option<Data>,
}

fn readable(value: Option<Bytes>) -> Result<Found> {
    match value {
        Some(value) if value.len() > PAYLOAD_BYTES_MAX => Err(too_long(value.len())),
        value => Ok(Found { value: value.map(Data::from) }),
    }
}

fn too_long(len: usize) -> Error {
    Error::Refused(format!("{len} bytes are too many: use get-slice, for 1 MiB at a time"))
}

/// Read a value of up to 1 MiB. A counter reads as a decimal number.
#[utoipa::path(post, path = "/v1/transactions/{handle}/get", params(InPath),
    request_body = Get, responses((status = OK, body = Found)))]
async fn get(handle: Handle, Json(it): Json<Get>) -> Response<Found> {
    handle.in_store(|store| it.run(store)).await
}

impl Get {
    pub async fn run(self, mut store: Access) -> Result<Found> {
        match self.for_update {
            true => readable(store.get_for_update(self.key.decode()?).await?),
            false => readable(store.get(self.key.decode()?).await?),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Slice {
    key: Data,
    offset: usize,
    #[schema(maximum = 1048576)]
    length: usize,
}

/// Read part of a value. The part is shorter at the value's end.
#[utoipa::path(post, path = "/v1/transactions/{handle}/get-slice", params(InPath),
    request_body = Slice, responses((status = OK, body = Found)))]
async fn get_slice(handle: Handle, Json(it): Json<Slice>) -> Response<Found> {
    handle.in_store(|store| it.run(store)).await
}

impl Slice {
    pub async fn run(self, mut store: Access) -> Result<Found> {
        if self.length > PAYLOAD_BYTES_MAX {
            return Err(too_long(self.length));
        }
        readable(store.get_slice(self.key.decode()?, self.offset, self.length).await?)
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    key: Data,
    value: Data,
}

/// Give a key a value.
#[utoipa::path(post, path = "/v1/transactions/{handle}/put", params(InPath),
    request_body = Entry, responses((status = OK, body = Empty)))]
async fn put(handle: Handle, Json(it): Json<Entry>) -> Response<Empty> {
    handle.in_store(|store| it.put(store)).await
}

/// Add bytes to the end of a value.
#[utoipa::path(post, path = "/v1/transactions/{handle}/append", params(InPath),
    request_body = Entry, responses((status = OK, body = Empty)))]
async fn append(handle: Handle, Json(it): Json<Entry>) -> Response<Empty> {
    handle.in_store(|store| it.append(store)).await
}

impl Entry {
    pub async fn put(self, mut store: Access) -> Result<Empty> {
        store.put(self.key.decode()?, self.value.decode()?).await.map(|()| Empty {})
    }

    pub async fn append(self, mut store: Access) -> Result<Empty> {
        store.append(self.key.decode()?, self.value.decode()?).await.map(|()| Empty {})
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    key: Data,
}

/// Remove a key, if it is there.
#[utoipa::path(post, path = "/v1/transactions/{handle}/delete", params(InPath),
    request_body = Delete, responses((status = OK, body = Empty)))]
async fn delete(handle: Handle, Json(it): Json<Delete>) -> Response<Empty> {
    handle.in_store(|store| it.run(store)).await
}

impl Delete {
    pub async fn run(self, mut store: Access) -> Result<Empty> {
        store.delete(self.key.decode()?).await.map(|()| Empty {})
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Add {
    key: Data,
    delta: Integer,
    min: Option<Integer>,
    max: Option<Integer>,
}

#[derive(Serialize, ToSchema)]
pub struct Added {
    /// False if the result would have been below `min` or above `max`. Nothing has changed then.
    pub added: bool,
}

/// Add to a counter. Adds do not wait for each other.
#[utoipa::path(post, path = "/v1/transactions/{handle}/add", params(InPath),
    request_body = Add, responses((status = OK, body = Added)))]
async fn add(handle: Handle, Json(it): Json<Add>) -> Response<Added> {
    handle.in_store(|store| it.run(store)).await
}

impl Add {
    pub async fn run(self, mut store: Access) -> Result<Added> {
        let bound = |it: Option<Integer>| it.map_or(Ok(Unbounded), |it| it.decode().map(Included));
        let bounds = (bound(self.min)?, bound(self.max)?);
        Ok(Added { added: store.add(self.key.decode()?, self.delta.decode()?, bounds).await? })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Scan {
    /// Only keys that begin with this.
    prefix: Option<Data>,
    /// Only keys after this one. To go on with a scan, give the last key that you got.
    after: Option<Data>,
    /// The most entries to return. The default is 100. A page also ends once it has 1 MiB.
    #[schema(minimum = 1, maximum = 2048)]
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
struct Page {
    entries: Vec<Scanned>,
    /// Whether there may be further entries.
    more: bool,
}

#[derive(Serialize, ToSchema)]
struct Scanned {
    key: Data,
    /// Null if it has over 1 MiB. Read such a value with get-slice.
    #[schema(required)]
    value: Option<Data>,
}

/// Read keys in order, and lock the range that was read against changes and inserts.
#[utoipa::path(post, path = "/v1/transactions/{handle}/scan", params(InPath),
    request_body = Scan, responses((status = OK, body = Page)))]
async fn scan(handle: Handle, Json(it): Json<Scan>) -> Response<Page> {
    let limit @ 1..=ENTRIES_MAX = it.limit.unwrap_or(ENTRIES) else {
        return Err(Error::Refused(format!("limit must be from 1 to {ENTRIES_MAX}")).into());
    };
    let prefix = it.prefix.map(Data::decode).transpose()?.unwrap_or_default();
    let end = match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) => Excluded(Bytes::from([&prefix[..last], &[prefix[last] + 1]].concat())),
        None => Unbounded,
    };
    let after = it.after.map(Data::decode).transpose()?.filter(|after| *after >= prefix);
    let keys = (after.map_or(Included(prefix), Excluded), end);
    let read = async |mut store: Access| {
        let (mut scan, mut entries, mut bytes) = (store.scan::<Bytes>(keys), Vec::new(), 0);
        while entries.len() < limit && bytes < PAYLOAD_BYTES_MAX {
            let Some((key, value)) = scan.next().await? else {
                return Ok(Page { entries, more: false });
            };
            bytes += key.len() + value.len();
            let value = (value.len() <= PAYLOAD_BYTES_MAX).then(|| value.into());
            entries.push(Scanned { key: key.into(), value });
        }
        Ok(Page { entries, more: true })
    };
    handle.in_store(read).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    topic: String,
    event: Data,
}

/// Add an event to a topic, if the transaction commits. `amalgam relay` delivers it.
#[utoipa::path(post, path = "/v1/transactions/{handle}/publish", params(InPath),
    request_body = Publish, responses((status = OK, body = Empty)))]
async fn publish(handle: Handle, Json(it): Json<Publish>) -> Response<Empty> {
    handle.in_store(|store| it.run(store)).await
}

impl Publish {
    pub async fn run(self, mut store: Access) -> Result<Empty> {
        store.publish(&self.topic, self.event.decode()?).await.map(|()| Empty {})
    }
}
