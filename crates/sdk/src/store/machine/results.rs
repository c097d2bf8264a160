//! The results of idempotent requests.
//!
//! Each is the value of a reserved key: when it expires (8 bytes, big-endian, milliseconds since 1970),
//! the request's fingerprint (32), and the result. A second key, which begins with that time, puts them in
//! order of expiry. Whoever saves a result also deletes a few that have expired, so no timer is needed.

use amalgam_wire::store::{FindResult, KeepResult};
use bytes::Bytes;

use super::{Attempt, Operation, Stop, attempt::check_size};
use crate::{
    locks::Mode,
    store::{Durability, keys::Space},
};

const KEY_BYTES_MAX: usize = 1024;
const RESULT_BYTES_MAX: usize = 256 << 10;
const TIME_BYTES: usize = 8;
const FINGERPRINT_BYTES: usize = 32;
/// More than one, so that expired results go faster than new ones come.
const SWEPT_MAX: usize = 4;

impl Attempt<'_> {
    pub(super) fn find_result(
        &mut self,
        unix_ms: u64,
        request: &FindResult,
    ) -> Result<Option<Bytes>, Stop> {
        let row = self.lock_result(request)?;
        let Some(row) = row.filter(|row| !has_expired(row, unix_ms)) else { return Ok(None) };
        if !row[TIME_BYTES..].starts_with(&request.fingerprint) {
            let key = String::from_utf8_lossy(&request.key);
            return Err(Stop::Rejected(format!(
                "the idempotency key {key} was used for another request"
            )));
        }
        Ok(Some(row.slice(TIME_BYTES + FINGERPRINT_BYTES..)))
    }

    pub(super) fn keep_result(&mut self, unix_ms: u64, keep: &KeepResult) -> Result<(), Stop> {
        let KeepResult { request: FindResult { key, fingerprint }, result, keep_ms } = keep;
        check_size("an idempotent request's result", result.len(), RESULT_BYTES_MAX)?;
        let former = self.lock_result(&keep.request)?;
        self.prepare_to_write()?;
        self.machine.part(self.txn).allow_new_lock()?;
        if let Some(former) = former {
            self.set_reserved(Space::Expiry.key(&[&former[..TIME_BYTES], key]), None);
        }
        let expiry = unix_ms.saturating_add(*keep_ms).to_be_bytes();
        let row = [&expiry[..], fingerprint, result].concat();
        self.set_reserved(Space::Result.key(&[key]), Some(row.into()));
        self.set_reserved(Space::Expiry.key(&[&expiry, key]), Some(Bytes::new()));
        self.delete_expired(unix_ms);
        Ok(())
    }

    fn lock_result(&mut self, request: &FindResult) -> Result<Option<Bytes>, Stop> {
        check_size("an idempotency key", request.key.len(), KEY_BYTES_MAX)?;
        let flaw = match self.machine.durability {
            Durability::Volatile => "a volatile store cannot keep an idempotent request's result",
            _ if request.key.is_empty() => "an idempotency key may not be empty",
            _ if request.fingerprint.len() != FINGERPRINT_BYTES => "a fingerprint has 32 bytes",
            _ => {
                return self
                    .execute(Operation::Read(Space::Result.key(&[&request.key]), Mode::Exclusive));
            }
        };
        Err(Stop::Rejected(flaw.into()))
    }

    /// It never waits. Each transaction goes on where the last one stopped, since that still has its locks.
    fn delete_expired(&mut self, unix_ms: u64) {
        let first = Space::Expiry.key(&[]);
        let keys =
            self.machine.values.walk((&first).max(&self.machine.next_expiry)).map(|(key, _)| key);
        let is_due =
            |key: &&[u8]| key.strip_prefix(&first[..]).is_some_and(|it| has_expired(it, unix_ms));
        let mut due = keys.take_while(is_due).map(Bytes::copy_from_slice);
        let swept: Vec<_> = due.by_ref().take(SWEPT_MAX).collect();
        self.machine.next_expiry = due.next().unwrap_or_default();
        drop(due);
        for expiry in swept {
            let row = Space::Result.key(&[&expiry[first.len() + TIME_BYTES..]]);
            let locks = &mut self.machine.locks;
            if locks.held_by(self.txn, &row).is_none()
                && locks.try_acquire(self.txn, row.clone(), Mode::Exclusive)
            {
                self.set_reserved(row, None);
                self.set_reserved(expiry, None);
            }
        }
    }
}

fn has_expired(stamped: &[u8], unix_ms: u64) -> bool {
    stamped[..TIME_BYTES] <= unix_ms.to_be_bytes()[..]
}
