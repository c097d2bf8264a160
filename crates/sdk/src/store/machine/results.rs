//! The results of idempotent requests.
//!
//! Each is the value of a reserved key: when it expires (8 bytes, big-endian, milliseconds since 1970),
//! the request's fingerprint (32), and the result. A second key, which begins with that time, puts them in
//! order of expiry, and holds a [`Note`]. Whoever saves a result also deletes a few that have expired, so no
//! timer is needed.
//!
//! A wall clock can jump, so a result expires only once the store's *running time* agrees. That is measured
//! by a monotonic clock, and after a restart it goes on from the newest note. So it never runs ahead.
//! A full store saves no result, so those whom it refuses have it write a note that holds only the time.

use std::time::Duration;

use amalgam_wire::store::{Encoding, FindResult, KeepResult, StoreReply, User};
use bytes::Bytes;
use prost::Message;

use super::{Attempt, Machine, Operation, Stop, attempt::check_size};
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
/// A sweep stops at so many bytes of keys, so that its record is one that a full store still takes.
const SWEPT_KEY_BYTES: usize = 800;
/// A full store notes its running time at most this often.
const CLOCK_INTERVAL_MS: u64 = 1000;

/// What is kept beside a result. It is empty if an earlier release has saved that.
#[derive(Message)]
struct Note {
    /// By the store's running time, as is the next.
    #[prost(uint64, tag = 1)]
    saved_ms: u64,
    #[prost(uint64, tag = 2)]
    expires_ms: u64,
    #[prost(message, optional, tag = 3)]
    user: Option<User>,
    #[prost(int32, optional, tag = 4)]
    encoding: Option<i32>,
}

impl Note {
    fn read(bytes: &[u8]) -> Self {
        Self::decode(bytes).expect("it was put there")
    }
}

#[derive(Default)]
pub(super) struct Results {
    /// Where the search for expired results goes on.
    next_expiry: Bytes,
    /// The running time of earlier connections.
    earlier_ms: u64,
    /// The running time when it was last noted by itself, or recovered.
    noted_ms: u64,
    /// A standby's wait does not count.
    pub serving_since: Option<Duration>,
}

impl Machine {
    pub(super) fn recover_results(&mut self) {
        let spaces = [Space::Expiry, Space::Clock].map(|space| space.key(&[]));
        let notes = spaces.iter().flat_map(|space| self.stored_or_pending(space));
        let newest = notes.map(|(_, note)| Note::read(note).saved_ms).max().unwrap_or(0);
        (self.results.earlier_ms, self.results.noted_ms) = (newest, newest);
    }
}

impl Attempt<'_> {
    pub(super) fn find_result(
        &mut self,
        unix_ms: u64,
        request: &FindResult,
        user: Option<User>,
    ) -> Result<StoreReply, Stop> {
        let saved = self.lock_result(request)?;
        let Some((row, note)) = saved.filter(|(row, note)| !self.has_expired(row, note, unix_ms))
        else {
            return Ok(StoreReply {
                encoding: Some(Encoding::Bytes.into()),
                ..self.tell_of_expired(unix_ms)
            });
        };
        if note.user.zip(user).is_some_and(|(saver, asker)| !is_same_user(&saver, &asker)) {
            return Err(misused(request, "was used by another user"));
        }
        if !row[TIME_BYTES..].starts_with(&request.fingerprint) {
            return Err(misused(request, "was used for another request"));
        }
        let result = Some(row.slice(TIME_BYTES + FINGERPRINT_BYTES..));
        Ok(StoreReply { result, encoding: note.encoding, ..StoreReply::default() })
    }

    pub(super) fn keep_result(
        &mut self,
        unix_ms: u64,
        keep: &KeepResult,
        user: Option<User>,
    ) -> Result<(), Stop> {
        let KeepResult { request: FindResult { key, fingerprint }, result, keep_ms, .. } = keep;
        check_size("an idempotent request's result", result.len(), RESULT_BYTES_MAX)?;
        let former = self.lock_result(&keep.request)?;
        if former.as_ref().is_some_and(|(row, note)| !self.has_expired(row, note, unix_ms)) {
            return Err(misused(&keep.request, "has a result already"));
        }
        self.prepare_to_write()?;
        self.machine.part(self.txn).allow_new_lock()?;
        if let Some((former, _)) = former {
            self.set_reserved(Space::Expiry.key(&[&former[..TIME_BYTES], key]), None)?;
        }
        let (expiry, saved_ms) =
            (unix_ms.saturating_add(*keep_ms).to_be_bytes(), self.running_ms());
        let expires_ms = saved_ms.saturating_add(*keep_ms);
        let note = Note { saved_ms, expires_ms, user, encoding: keep.encoding };
        let row = [&expiry[..], fingerprint, result].concat();
        self.set_reserved(Space::Result.key(&[key]), Some(row.into()))?;
        self.set_reserved(Space::Expiry.key(&[&expiry, key]), Some(note.encode_to_vec().into()))?;
        self.sweep(unix_ms)
    }

    pub(super) fn delete_expired(&mut self, unix_ms: u64) -> Result<StoreReply, Stop> {
        self.prepare_to_write()?;
        self.machine.part(self.txn).allow_new_lock()?;
        self.sweep(unix_ms)?;
        let has_expired = Some(self.has_changed);
        self.note_time()?;
        Ok(StoreReply { has_expired, ..StoreReply::default() })
    }

    fn is_time_unnoted(&self) -> bool {
        self.machine.results.noted_ms + CLOCK_INTERVAL_MS <= self.running_ms()
    }

    fn note_time(&mut self) -> Result<(), Stop> {
        let key = Space::Clock.key(&[]);
        if self.is_time_unnoted()
            && self.machine.locks.try_acquire(self.txn, key.clone(), Mode::Exclusive)
        {
            let note = Note { saved_ms: self.running_ms(), ..Note::default() };
            self.machine.results.noted_ms = note.saved_ms;
            self.set_reserved(key, Some(note.encode_to_vec().into()))?;
        }
        Ok(())
    }

    fn lock_result(&mut self, request: &FindResult) -> Result<Option<(Bytes, Note)>, Stop> {
        let key = &request.key;
        check_size("an idempotency key", key.len(), KEY_BYTES_MAX)?;
        let flaw = match self.machine.durability {
            Durability::Volatile => "a volatile store cannot keep an idempotent request's result",
            _ if key.is_empty() => "an idempotency key may not be empty",
            _ if request.fingerprint.len() != FINGERPRINT_BYTES => "a fingerprint has 32 bytes",
            _ => {
                let row =
                    self.execute(Operation::Read(Space::Result.key(&[key]), Mode::Exclusive))?;
                return Ok(row.map(|row| {
                    let note =
                        self.machine.read(self.txn, &Space::Expiry.key(&[&row[..TIME_BYTES], key]));
                    (row, Note::read(&note.unwrap_or_default()))
                }));
            }
        };
        Err(Stop::Rejected(flaw.into()))
    }

    fn running_ms(&self) -> u64 {
        let Results { earlier_ms, serving_since, .. } = self.machine.results;
        earlier_ms + self.now.saturating_sub(serving_since.unwrap_or(self.now)).as_millis() as u64
    }

    fn has_expired(&self, stamped: &[u8], note: &Note, unix_ms: u64) -> bool {
        is_past(stamped, unix_ms) && note.expires_ms <= self.running_ms()
    }

    /// The keys in order of expiry whose time is past by the wall clock, and whether each has expired.
    fn due(&self, from: &[u8], unix_ms: u64) -> impl Iterator<Item = (Bytes, bool)> {
        let first = Space::Expiry.key(&[]);
        self.machine.values.walk(from.max(&first)).map_while(move |(key, note)| {
            let stamped = key.strip_prefix(&first[..]).filter(|it| is_past(it, unix_ms))?;
            let has_expired = self.has_expired(stamped, &Note::read(note.as_slice()), unix_ms);
            Some((Bytes::copy_from_slice(key), has_expired))
        })
    }

    fn tell_of_expired(&self, unix_ms: u64) -> StoreReply {
        StoreReply {
            has_expired: Some(self.due(&[], unix_ms).next().is_some() || self.is_time_unnoted()),
            ..StoreReply::default()
        }
    }

    /// It never waits. Each transaction goes on where the last one stopped, since that still has its locks.
    fn sweep(&mut self, unix_ms: u64) -> Result<(), Stop> {
        let mut due = self.due(&self.machine.results.next_expiry, unix_ms);
        let (mut swept, mut bytes) = (Vec::new(), 0);
        for (key, has_expired) in due.by_ref().take(SWEPT_MAX) {
            bytes += key.len();
            swept.extend(has_expired.then_some(key));
            if bytes >= SWEPT_KEY_BYTES {
                break;
            }
        }
        let next = due.next().unwrap_or_default().0;
        drop(due);
        self.machine.results.next_expiry = next;
        for expiry in swept {
            let row = Space::Result.key(&[&expiry[Space::Expiry.key(&[]).len() + TIME_BYTES..]]);
            let locks = &mut self.machine.locks;
            if locks.held_by(self.txn, &row).is_none()
                && locks.try_acquire(self.txn, row.clone(), Mode::Exclusive)
            {
                self.set_reserved(row, None)?;
                self.set_reserved(expiry, None)?;
            }
        }
        Ok(())
    }
}

/// One user may have another number on each host.
fn is_same_user(a: &User, b: &User) -> bool {
    if a.name.is_empty() || b.name.is_empty() { a.uid == b.uid } else { a.name == b.name }
}

fn misused(request: &FindResult, how: &str) -> Stop {
    Stop::Rejected(format!("the idempotency key {} {how}", String::from_utf8_lossy(&request.key)))
}

fn is_past(stamped: &[u8], unix_ms: u64) -> bool {
    stamped[..TIME_BYTES] <= unix_ms.to_be_bytes()[..]
}
