//! What a host does with the new work of one user after signs of lock thrashing.
//!
//! Work that can yield loses little by being turned away from a lock, so one sign is enough to mark it.
//! Any other would be lost. It pays no heed to a single chain, and otherwise waits to begin, which is
//! all that the queues need to drain after a stall. Only if the signs outlast that, or it has long waited already, is it marked too.
//!
//! Past the limit of the locks the signs never outlast a hold, since each hold ends them and each release brings
//! them back. All work would then wait for seconds, whatever it needs. So the runs of signs are added up, and once
//! thrashing is *chronic* nobody is held, and the busy locks turn away what they cannot take.

use std::time::Duration;

use amalgam_wire::TxnId;

use crate::Time;

/// Locks count as thrashing for so long after a sign.
const SIGN_TIME: Duration = Duration::from_millis(200);
/// Thrashing that has lasted this long is no passing stall, and those who need no busy lock must get on.
const HOLD_TIME_MAX: Duration = Duration::from_secs(2);
/// Thrashing is chronic once its runs add up to as much, less the time between them divided by this. The sum has a
/// bound, so that a long overload is forgotten as soon as a short one.
const RELIEF_DIVISOR: u32 = 4;
const BURDEN_MAX: Duration = Duration::from_secs(3);
/// It then goes on for so long after a run. Otherwise the queues would have to jam again for each new sign.
const CHRONIC_TIME: Duration = Duration::from_secs(1);
/// Trouble with locks is common if this share of about so many of the user's latest transactions have had some.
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
    /// The sum of the runs that came from several blockers while trouble was common.
    burden: Duration,
}

impl Thrashing {
    pub(super) fn note_sign(&mut self, now: Time, blocker: TxnId) {
        self.burden = self.burden.saturating_sub(now.since(self.until) / RELIEF_DIVISOR);
        if self.is_common() && self.only_blocker.is_none() {
            self.burden = BURDEN_MAX.min(self.burden + SIGN_TIME - self.until.since(now));
        }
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

    /// Two stuck chains give the sign, but are no reason to limit a user whose other work flows.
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
            false if self.is_chronic(now) => true,
            false => self.is_wide(now) && (self.has_lasted(now) || has_waited),
        }
    }

    /// Whether work that cannot yield had better wait to begin.
    pub fn holds_back(self, now: Time) -> bool {
        self.is_wide(now) && !self.has_lasted(now) && !self.is_chronic(now)
    }

    fn is_chronic(self, now: Time) -> bool {
        self.burden >= HOLD_TIME_MAX && now < self.until + CHRONIC_TIME
    }

    fn is_wide(self, now: Time) -> bool {
        now < self.until && self.only_blocker.is_none()
    }

    fn has_lasted(self, now: Time) -> bool {
        now.since(self.since) >= HOLD_TIME_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(ms * 1000)
    }

    /// Two blockers give signs for half a second in each period, up to that time.
    fn thrash(it: &mut Thrashing, from_ms: u64, to_ms: u64, period_ms: u64) {
        for ms in (from_ms..=to_ms).step_by(100).filter(|ms| ms % period_ms < 500) {
            it.note_sign(at(ms), TxnId { sequence: ms, ..TxnId::default() });
        }
    }

    #[test]
    fn thrashing_is_chronic_only_while_it_is_common_and_keeps_coming_back() {
        for (is_common, period_ms) in [(true, 1000), (true, 5000), (false, 1000)] {
            let mut it = Thrashing::default();
            (0..256).for_each(|_| it.note_end(is_common));
            thrash(&mut it, 0, 60_400, period_ms);
            let is_chronic = is_common && period_ms == 1000;
            assert_eq!(it.holds_back(at(60_400)), !is_chronic);
            assert_eq!(it.marks(at(61_000), at(61_000), false), is_chronic);
            assert!(!it.marks(at(61_600), at(61_600), false));

            thrash(&mut it, 70_000, 70_400, period_ms);
            assert!(it.holds_back(at(70_400)), "a later stall is not waited out");
        }
    }
}
