//! A plan's idempotency key. Its store is asked before the calls, and saves the replies after them, as for any
//! idempotent request.

use amalgam_wire::{
    Answer, STORE_REPLY_PREFIX, STORE_REQUEST_PREFIX,
    local::{PlanKey, PlannedCall},
    store::{
        Encoding, FindResult, KeepResult, SavedReplies, StoreReply, StoreRequest,
        store_request::Kind,
    },
};
use bytes::Bytes;
use prost::Message;
use sha2::{Digest, Sha256};

/// What a store keeps of a result.
const SAVED_BYTES_MAX: usize = 256 << 10;

pub(super) struct Key {
    key: PlanKey,
    request: FindResult,
    has_expired: bool,
}

/// Why a plan cannot go on with its key.
pub(super) enum KeyError {
    Rejected(String),
    /// A handler has taken the request for one of its own, and that must not commit.
    NoStore(String),
}

impl Key {
    pub fn new(key: PlanKey, calls: &[PlannedCall]) -> Self {
        let fingerprint = key.fingerprint.clone().unwrap_or_else(|| fingerprint_of(calls));
        Self { request: FindResult { key: key.key.clone(), fingerprint }, key, has_expired: false }
    }

    /// Whether its store has expired results to delete.
    pub fn has_expired(&self) -> bool {
        self.has_expired
    }

    pub fn find(&self) -> PlannedCall {
        self.call(Kind::FindResult(self.request.clone()))
    }

    pub fn keep(&self, replies: &[Bytes]) -> Result<PlannedCall, String> {
        let saved = SavedReplies { replies: replies.to_vec() };
        if saved.encoded_len() > SAVED_BYTES_MAX {
            return Err(format!(
                "the replies of a plan with an idempotency key have at most {SAVED_BYTES_MAX} bytes"
            ));
        }
        Ok(self.call(Kind::KeepResult(KeepResult {
            request: self.request.clone(),
            result: saved.encode_to_vec().into(),
            keep_ms: self.key.keep_ms,
            encoding: Some(Encoding::Replies.into()),
        })))
    }

    /// Takes the store's answer to either request. Gives the replies that it had saved, for a plan of so many calls.
    pub fn take_answer(
        &mut self,
        answer: Answer,
        calls: usize,
    ) -> Result<Option<Vec<Bytes>>, KeyError> {
        let mut reply = match answer {
            Answer::Reply(reply) => reply,
            Answer::Rejected(why) => return Err(KeyError::Rejected(why)),
            Answer::Aborted(_) => unreachable!("an abort ends the plan"),
        };
        let body = reply
            .starts_with(STORE_REPLY_PREFIX)
            .then(|| reply.split_off(STORE_REPLY_PREFIX.len()));
        let Some(reply) = body.and_then(|body| StoreReply::decode(body).ok()) else {
            let PlanKey { host, store, .. } = &self.key;
            let why = format!("{store} on host {host} is no store, or was built with an older SDK");
            return Err(KeyError::NoStore(why));
        };
        self.has_expired |= reply.has_expired();
        let is_of_plan = reply.encoding() == Encoding::Replies;
        let Some(result) = reply.result else {
            let expired = || KeyError::Rejected("the idempotency key has expired".into());
            return if self.key.must_be_saved() { Err(expired()) } else { Ok(None) };
        };
        match SavedReplies::decode(result) {
            Ok(saved) if is_of_plan && saved.replies.len() == calls => Ok(Some(saved.replies)),
            _ => Err(KeyError::Rejected(format!(
                "the idempotency key {} was used for another request",
                String::from_utf8_lossy(&self.key.key)
            ))),
        }
    }

    fn call(&self, kind: Kind) -> PlannedCall {
        let request = StoreRequest { kind: Some(kind), user: self.key.user.clone() };
        let payload = [STORE_REQUEST_PREFIX, &request.encode_to_vec()].concat().into();
        PlannedCall { host: Some(self.key.host), service: self.key.store.clone(), payload }
    }
}

/// Stores keep this, so it must stay the same in every release.
fn fingerprint_of(calls: &[PlannedCall]) -> Bytes {
    let mut digest = Sha256::new_with_prefix("plan");
    for PlannedCall { host, service, payload } in calls {
        digest.update(host.map_or(u64::MAX, u64::from).to_le_bytes());
        for field in [service.as_bytes(), payload] {
            digest.update((field.len() as u64).to_le_bytes());
            digest.update(field);
        }
    }
    Bytes::copy_from_slice(&digest.finalize())
}
