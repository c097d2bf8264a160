//! Tells a jam from a mere queue.
//!
//! Waiters hold locks of their own, so long queues breed deadlocks and further queues. Past some point the
//! hot locks change hands more slowly than work arrives, and one stall would clog the cluster for ever.
//! The way out is to keep those queues very short until the backlog is gone, and to let it wait elsewhere,
//! holding nothing.
//!
//! A queue is *jammed* if it is long, moves, and loses waiters to aborts that their owners did not choose.
//! A convoy behind one slow holder does not move, and one that is merely slow loses only the impatient, so
//! neither is ever cut short. Nobody who already waits is turned away: it may be in a cycle, and that must
//! end as a deadlock.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

const WAITERS_MIN: usize = 4;
const GRANTS_MIN: u64 = 2;
const GRANTS_PER_LOSS_MAX: u64 = 64;

/// Each newcomer that is turned away adds one, and each that is let in takes one off. So a jam ends soon
/// after most are let in, and an ordinary load on a busy lock cannot keep it up.
const PRESSURE_MAX: u32 = 64;

/// A jam also ends when nobody has been turned away for this long.
const CALM: Duration = Duration::from_secs(1);

/// How waiters have left a queue since it was last empty.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Departures {
    pub granted: u64,
    pub lost: u64,
}

/// The locks that are jammed. A jam outlasts the moments in which its lock is free.
#[derive(Debug, Default)]
pub(super) struct Jams(FxHashMap<Bytes, Jam>);

#[derive(Debug)]
struct Jam {
    pressure: u32,
    until: Duration,
}

impl Jams {
    /// Whether a newcomer must not join the `waiters` for `key`. In a jam only one may wait.
    pub fn turns_away(
        &mut self,
        now: Duration,
        key: &Bytes,
        waiters: usize,
        left: Departures,
    ) -> bool {
        if waiters >= WAITERS_MIN
            && (GRANTS_MIN..=left.lost * GRANTS_PER_LOSS_MAX).contains(&left.granted)
        {
            if self
                .0
                .insert(key.clone(), Jam { pressure: PRESSURE_MAX, until: now + CALM })
                .is_none()
            {
                self.0.retain(|_, jam| now < jam.until);
            }
            return true;
        }
        let Some(jam) = self.0.get_mut(key).filter(|jam| jam.pressure > 0 && now < jam.until)
        else {
            return false;
        };
        if waiters == 0 {
            jam.pressure -= 1;
        } else {
            *jam = Jam { pressure: PRESSURE_MAX.min(jam.pressure + 1), until: now + CALM };
        }
        waiters > 0
    }
}
