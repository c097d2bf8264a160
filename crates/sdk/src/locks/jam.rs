//! Tells a jam from a mere queue.
//!
//! Waiters hold locks of their own, so long queues breed deadlocks and further queues. Past some point the
//! hot locks change hands more slowly than work arrives, and one stall would clog the cluster for ever.
//! The way out is to keep those queues very short until the backlog is gone, and to let it wait elsewhere,
//! holding nothing.
//!
//! A queue is *jammed* if it is long, moves, and keeps losing waiters to aborts. A convoy behind one slow
//! holder does not move, and one that is merely slow loses nobody, so neither is ever cut short. Nobody who
//! already waits is turned away: it may be in a cycle, and that must end as a deadlock.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

const WAITERS_MIN: usize = 8;
const GRANTS_MIN: u64 = 2;
const LOSSES_MIN: u64 = 2;
const GRANTS_PER_LOSS_MAX: u64 = 16;

/// A jam is over when nobody has been turned away for this long.
const CALM: Duration = Duration::from_millis(200);

/// How waiters have left a queue since it was last empty.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Departures {
    pub granted: u64,
    pub lost: u64,
}

/// The locks that are jammed, and until when. A jam outlasts the moments in which its lock is free.
#[derive(Debug, Default)]
pub(super) struct Jams(FxHashMap<Bytes, Duration>);

impl Jams {
    /// Whether a newcomer must not join the `waiters` for `key`, of which there is at least one.
    pub fn turns_away(
        &mut self,
        now: Duration,
        key: &Bytes,
        waiters: usize,
        left: Departures,
    ) -> bool {
        if let Some(until) = self.0.get_mut(key).filter(|until| now < **until) {
            *until = now + CALM;
            return true;
        }
        let is_jammed = waiters >= WAITERS_MIN
            && left.lost >= LOSSES_MIN
            && (GRANTS_MIN..=left.lost * GRANTS_PER_LOSS_MAX).contains(&left.granted);
        if is_jammed {
            self.0.retain(|_, until| now < *until);
            self.0.insert(key.clone(), now + CALM);
        }
        is_jammed
    }
}
