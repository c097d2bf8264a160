//! The caller's side of the requests that a store answers itself. `store.proto` defines them.

use amalgam_wire::{
    Abort, HostId, Reason, STORE_REQUEST_PREFIX,
    store::{StoreReply, StoreRequest, store_request::Kind},
};
use bytes::Bytes;
use prost::Message;

use crate::{Caller, Result};

pub(super) const REPLY_PREFIX: &[u8] = amalgam_wire::STORE_REPLY_PREFIX;

/// Whether a call's payload is for [the store itself](super::Attempt::answer), and not for its handler.
pub fn is_built_in(payload: &[u8]) -> bool {
    payload.strip_prefix(STORE_REQUEST_PREFIX).is_some_and(|rest| !rest.starts_with(&[0]))
}

/// A request for a handler that begins like one for a store gets a zero after that prefix.
pub(crate) fn escape(request: Bytes) -> Bytes {
    match request.strip_prefix(STORE_REQUEST_PREFIX) {
        Some(rest) => [STORE_REQUEST_PREFIX, &[0], rest].concat().into(),
        None => request,
    }
}

pub(crate) fn unescape(payload: Bytes) -> Bytes {
    match payload.strip_prefix(STORE_REQUEST_PREFIX) {
        Some([0, rest @ ..]) => [STORE_REQUEST_PREFIX, rest].concat().into(),
        _ => payload,
    }
}

pub(crate) fn request_of(kind: Kind) -> Bytes {
    let request = StoreRequest { kind: Some(kind), user: None };
    [STORE_REQUEST_PREFIX, &request.encode_to_vec()].concat().into()
}

/// None if it did not come from a store.
pub(crate) fn reply_of(mut reply: Bytes) -> Option<StoreReply> {
    let body = reply.starts_with(REPLY_PREFIX).then(|| reply.split_off(REPLY_PREFIX.len()))?;
    StoreReply::decode(body).ok()
}

impl Caller {
    pub(crate) async fn ask_store(
        &self,
        host: impl Into<Option<HostId>>,
        name: &str,
        kind: Kind,
    ) -> Result<StoreReply> {
        let host = host.into();
        reply_of(self.call_unchecked(host, name, request_of(kind)).await?).ok_or_else(|| {
            // Its handler took the request for one of its own, and that must not commit.
            let place = host.map(|host| format!(" on host {host}")).unwrap_or_default();
            let why = format!("{name}{place} is no store, or was built with an older SDK");
            let abort = Abort::new(Reason::Vetoed, why);
            self.doom(abort.clone());
            abort.into()
        })
    }
}
