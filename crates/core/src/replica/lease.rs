//! The lease, by which a ward knows without asking that no other copy of it is serving.
//!
//! A guardian answers only the latest incarnation that it knows. So when a majority has answered
//! what the ward sent at some moment, every successor's gate will hear a guardian that was still
//! following the ward after that moment. Each says how long ago it last did, and the successor
//! serves no call until that is well over a lease ago. After most restarts it already is.
//!
//! A long lease saves a quiet host its polls, and a short one lets a busy host come back at once.
//! Each batch says which the ward uses, so a successor finds that in the log.

use std::time::Duration;

use amalgam_wire::replica::BatchId;

use crate::Time;

const SHORT: Duration = Duration::from_millis(80);
const LONG: Duration = Duration::from_millis(600);

/// A call that finds less than this left starts a poll, so that the next need not wait for one.
pub const RENEWAL: Duration = Duration::from_millis(40);

/// A host is quiet if its calls are further apart than this, on average.
const QUIET_GAP: Duration = Duration::from_millis(25);

/// How long a successor waits at most.
pub const WAIT_MAX: Duration = outwait(LONG);

/// The clocks of others may run a quarter faster than the holder's.
const fn outwait(lease: Duration) -> Duration {
    Duration::from_micros(lease.as_micros() as u64 * 5 / 4)
}

#[derive(Default)]
pub struct Lease {
    /// Until then an earlier copy may hold one.
    pub begins_at: Time,
    /// Every batch from this one on has said that it is long.
    long_from: Option<u64>,
    /// The earlier copy's lease was long. Batches keep saying so until it is over, in case this copy
    /// is replaced before then.
    owes_long: bool,
    called_at: Time,
    usual_gap: Duration,
}

impl Lease {
    /// The ward opens for the first time, after this batch. No earlier copy was followed after `followed_at`.
    pub fn inherit(&mut self, last: BatchId, followed_at: Option<Time>) {
        // Without a batch no server has ever attached, so nobody can serve.
        if let Some(followed_at) = followed_at.filter(|_| last != BatchId::default()) {
            self.begins_at = followed_at
                + outwait(if last.long_lease() && !planted!("long-lease-unheeded") {
                    LONG
                } else {
                    SHORT
                });
        }
        self.owes_long = last.long_lease();
    }

    pub fn note_call(&mut self, now: Time) {
        let gap = now.since(std::mem::replace(&mut self.called_at, now)).min(8 * QUIET_GAP);
        self.usual_gap = (15 * self.usual_gap + gap) / 16;
    }

    pub fn note_time(&mut self, now: Time) {
        self.owes_long &= now < self.begins_at;
    }

    /// Whether this batch says that the lease is long. It is short again from the moment that one says so.
    pub fn announce(&mut self, batch: u64) -> bool {
        let is_long = self.owes_long || self.usual_gap > QUIET_GAP;
        self.long_from = is_long.then(|| self.long_from.unwrap_or(batch));
        is_long
    }

    /// When it ends, if a majority has answered what was sent then, and so many batches are settled.
    pub fn end(&self, answered: Time, settled: u64) -> Time {
        answered + if self.long_from.is_some_and(|first| first <= settled) { LONG } else { SHORT }
    }
}
