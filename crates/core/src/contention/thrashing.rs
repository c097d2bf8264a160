//! What a host does with new work after signs of lock thrashing.
//!
//! Work that can yield loses little by being turned away from a lock, so one sign is enough to mark it.
//! Any other would be lost. It pays no heed to a single chain, and otherwise waits to begin, which is
//! all that the queues need to drain after a stall. Only if the signs outlast that, or it has long waited already, is it marked too.

use std::time::Duration;

use amalgam_wire::TxnId;

use crate::Time;

/// Locks count as thrashing for so long after a sign.
const SIGN_TIME: Duration = Duration::from_millis(200);
/// Thrashing that has lasted this long is no passing stall, and those who need no busy lock must get on.
const HOLD_TIME_MAX: Duration = Duration::from_secs(2);
/// Trouble with locks is common if this share of about so many of the host's latest transactions have had some.
const COMMON_SHARE: f64 = 0.125;
const LATEST: f64 = 256.0;

/// The latest run of signs.
#[derive(Clone, Copy, Default)]
pub(crate) struct Thrashing {
    since: Time,
    until: Time,
    /// The one that gave all of its signs, if one did.
    only_blocker: Option<TxnId>,
    troubled_share: f64,
}

impl Thrashing {
    pub(super) fn note_sign(&mut self, now: Time, blocker: TxnId) {
        if now >= self.until {
            (self.since, self.only_blocker) = (now, Some(blocker));
        }
        self.only_blocker.take_if(|only| *only != blocker);
        self.until = now + SIGN_TIME;
    }

    /// A transaction that was born here has ended. It is troubled if it waited for a lock, or was turned away.
    pub(super) fn note_end(&mut self, is_troubled: bool) {
        self.troubled_share += (f64::from(is_troubled) - self.troubled_share) / LATEST;
    }

    /// Two stuck chains give the sign, but are no reason to limit a host whose other work flows.
    pub fn is_common(self) -> bool {
        self.troubled_share >= COMMON_SHARE
    }

    /// How long the run has been, which is as long as it may have held work back.
    pub fn length(self) -> Duration {
        self.until.since(self.since)
    }

    /// Whether a transaction that begins now, and asked to at `asked_at`, is marked. One that has waited out
    /// earlier runs is too, or a backlog would feed each new run until it has lasted.
    pub(super) fn marks(self, now: Time, asked_at: Time, can_yield: bool) -> bool {
        let has_waited = now.since(asked_at) >= HOLD_TIME_MAX;
        match can_yield {
            true => now < self.until,
            false => self.is_wide(now) && (self.has_lasted(now) || has_waited),
        }
    }

    /// Whether work that cannot yield had better wait to begin.
    pub fn holds_back(self, now: Time) -> bool {
        self.is_wide(now) && !self.has_lasted(now)
    }

    fn is_wide(self, now: Time) -> bool {
        now < self.until && self.only_blocker.is_none()
    }

    fn has_lasted(self, now: Time) -> bool {
        now.since(self.since) >= HOLD_TIME_MAX
    }
}
