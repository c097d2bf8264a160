//! Idempotent requests.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    local::PlanKey,
    store::{DeleteExpired, Encoding, FindResult, KeepResult, store_request::Kind},
};
use bytes::Bytes;
use sha2::{Digest, Sha256};

use crate::{Caller, Error, Host, Result};

/// So many transactions delete expired results, between two tries of a request.
const SWEEPS_MAX: usize = 64;

/// Names a request that must take effect once, however often it is sent. See [`Host::transact_once`].
#[derive(Clone, Debug)]
pub struct Once {
    host: HostId,
    store: String,
    key: Bytes,
    fingerprint: Option<Bytes>,
    keep: Duration,
}

impl Once {
    /// `key` is the client's name for the request, of 1 to 1,024 bytes. `at` is the recoverable store
    /// that keeps the result, and must be the same for every try.
    pub fn new(key: impl AsRef<[u8]>, at: (HostId, &str)) -> Self {
        let (key, keep) = (Bytes::copy_from_slice(key.as_ref()), Duration::from_hours(24));
        Self { host: at.0, store: at.1.into(), key, fingerprint: None, keep }
    }

    /// Says what is asked for, so that the same key with another request is rejected. Without this, a plan's
    /// calls are its request.
    pub fn with_request(self, request: impl AsRef<[u8]>) -> Self {
        Self { fingerprint: Some(fingerprint_of(request)), ..self }
    }

    /// Keeps the result for at least this long, instead of 24 hours.
    pub fn with_keep(self, keep: Duration) -> Self {
        Self { keep, ..self }
    }

    pub(super) fn for_plan(&self) -> PlanKey {
        let Self { host, store, key, fingerprint, .. } = self.clone();
        PlanKey { host, store, key, fingerprint, keep_ms: self.keep_ms(), ..PlanKey::default() }
    }

    fn keep_ms(&self) -> u64 {
        self.keep.as_millis().try_into().unwrap_or(u64::MAX)
    }
}

fn fingerprint_of(request: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(&Sha256::digest(request))
}

impl Host {
    /// Like [`Self::transact`], and saves the result, of 256 KiB at most, in the same transaction. Until
    /// that expires, a call with the same key gets it without running `work`, from any host and after
    /// any crash. One that comes meanwhile waits. An error is not saved, since nothing was done.
    pub async fn transact_once<F>(&self, once: &Once, work: impl Fn(Caller) -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let (Once { host, store, key, fingerprint, .. }, work) = (once, &work);
        let fingerprint = fingerprint.clone().unwrap_or_else(|| fingerprint_of(""));
        let request = &FindResult { key: key.clone(), fingerprint };
        let has_expired = &AtomicBool::new(false);
        let work_once = |txn: Caller| async move {
            let found = txn.ask_store(*host, store, Kind::FindResult(request.clone())).await?;
            has_expired.store(found.has_expired(), Relaxed);
            match found.encoding() {
                Encoding::Bytes => {}
                Encoding::Replies => {
                    return Err(Error::rejected("the idempotency key was used for a plan"));
                }
                Encoding::Text | Encoding::Pickle => {
                    let why = "the idempotency key has a result that only Python can read";
                    return Err(Error::rejected(why));
                }
            }
            if let Some(result) = found.result {
                return Ok(result);
            }
            txn.identity(|it| it.has_key = true);
            let result = work(txn.lend()).await?;
            let keep = KeepResult {
                request: request.clone(),
                result: result.clone(),
                keep_ms: once.keep_ms(),
                encoding: Some(Encoding::Bytes.into()),
            };
            txn.ask_store(*host, store, Kind::KeepResult(keep)).await?;
            Ok(result)
        };
        let make_room = || async move {
            if has_expired.swap(false, Relaxed) {
                // If this fails, so does the next try, and that says why.
                _ = self.delete_expired(once).await;
            }
        };
        self.transact_or_make_room(work_once, make_room).await
    }

    /// A full store refuses a new result, and with it the deletes that would have made room.
    pub(super) async fn delete_expired(&self, Once { host, store, .. }: &Once) -> Result<()> {
        for _ in 0..SWEEPS_MAX {
            let txn = self.begin().await?;
            let reply = txn.ask_store(*host, store, Kind::DeleteExpired(DeleteExpired {})).await?;
            txn.commit().await?;
            if !reply.has_expired() {
                break;
            }
        }
        Ok(())
    }
}
