//! Keeps a delay at one lock from spreading to all.
//!
//! Waiters hold locks of their own. Where those are in demand, each wait soon causes more than one
//! other, and a stall of a moment would clog the fleet for ever. So there is one rule: **nobody joins
//! the queue of a lock that is in demand and has fallen behind.** The newcomer is turned away, and tries
//! again later, holding nothing. Whoever already waits is left alone: it may be in a cycle, and that
//! must end as a deadlock.
//!
//! Any crowd may gather behind the slow holder of a lock that was not in demand before, unless the
//! fleet is already jammed.

use std::{hash::BuildHasher, time::Duration};

use amalgam_wire::local::Caution;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// When a newcomer is turned away. A *visit* is a request that finds no queue, so a convoy has two:
/// its first holder's, and its first waiter's. A stop is measured in usual holds.
struct Limits {
    visits: u8,
    stop: u32,
    waiters: usize,
    /// How many of those two it takes.
    signs: u8,
}

/// On a wary host, either a stop or a queue is enough.
const WARY: Limits = Limits { visits: 3, stop: 3, waiters: 3, signs: 1 };
/// In a jam, even locks that seem quiet gain waiters faster than it drains, so none is spared.
const JAMMED: Limits = Limits { visits: 0, stop: 2, waiters: 2, signs: 1 };
/// On a calm host it takes both, at a busier lock, so that neither bad luck nor a rush is enough.
const CALM: Limits = Limits { visits: 16, stop: 10, waiters: 12, signs: 2 };
const USUAL_HOLD_MIN: Duration = Duration::from_millis(10);

/// A key is forgotten after a whole generation without a request.
const GENERATION: Duration = Duration::from_secs(2);
const GENERATION_KEYS_MAX: usize = 7000;

/// A lock will never catch up if its queue gains so many in stretches that all add to it. A stretch has
/// so many hand-overs and lasts so long, and one alone may have had a slow holder.
const GAIN_MIN: usize = 128;
const STRETCH_GRANTS: u32 = 64;
const STRETCH: Duration = Duration::from_millis(250);

/// What a newcomer finds at a lock.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sight {
    /// Since it last changed hands; zero if the newcomer need not wait.
    pub still: Duration,
    pub waiters: usize,
    pub is_growing: bool,
}

/// How much one server's locks are wanted, and for how long.
#[derive(Debug, Default)]
pub(super) struct Demand {
    /// By the hash of the key: this generation's, and the last's.
    visits: [FxHashMap<u64, u8>; 2],
    generation_began: Duration,
    /// Creeps towards the median, so a stall hardly moves it.
    usual_hold: Duration,
}

impl Demand {
    pub fn note_hold(&mut self, hold: Duration) {
        let (usual, step) = (self.usual_hold, self.usual_hold / 32);
        self.usual_hold =
            USUAL_HOLD_MIN.max(if hold > usual { usual + step } else { usual - step });
    }

    pub fn turns_away(
        &mut self,
        now: Duration,
        key: &[u8],
        sight: Sight,
        caution: Caution,
    ) -> bool {
        let Sight { still, waiters, is_growing } = sight;
        let stop = still.div_duration_f32(self.usual_hold.max(USUAL_HOLD_MIN)) as u32;
        let visits = self.visits_of(now, key);
        let limits = match caution {
            Caution::Calm => CALM,
            Caution::Wary => WARY,
            Caution::Jammed => JAMMED,
        };
        let signs = u8::from(stop >= limits.stop) + u8::from(waiters >= limits.waiters);
        let is_behind = *visits >= limits.visits && signs >= limits.signs;
        *visits = visits.saturating_add((waiters == 0 || is_growing).into());
        is_behind || is_growing
    }

    fn visits_of(&mut self, now: Duration, key: &[u8]) -> &mut u8 {
        let [young, old] = &mut self.visits;
        let age = now.saturating_sub(self.generation_began);
        if age >= GENERATION || young.len() >= GENERATION_KEYS_MAX {
            std::mem::swap(young, old);
            young.clear();
            // A server that was paused must remember, for its whole backlog is about to arrive.
            if age >= 2 * GENERATION {
                old.values_mut().for_each(|visits| *visits = WARY.visits.min(*visits));
            }
            self.generation_began = now;
        }
        let hash = FxBuildHasher.hash_one(key);
        young.entry(hash).or_insert_with(|| old.get(&hash).copied().unwrap_or(0))
    }
}

/// Tells a queue that will never catch up from a convoy that drains.
#[derive(Debug, Default)]
pub(super) struct Growth {
    /// When the present stretch began, and how many waited then.
    start: Option<(Duration, usize)>,
    grants: u32,
    /// What the unbroken run of growing stretches has added, all but its first.
    gain: Option<usize>,
}

impl Growth {
    pub fn note_grant(&mut self, now: Duration, waiters: usize) {
        let (began, waiters_then) = *self.start.get_or_insert((now, waiters));
        self.grants += 1;
        if self.grants >= STRETCH_GRANTS && now >= began + STRETCH {
            let gain = (waiters > waiters_then)
                .then(|| self.gain.map_or(0, |gain| gain + waiters - waiters_then));
            *self = Self { gain, ..Self::default() };
        }
    }

    pub fn is_lasting(&self) -> bool {
        self.gain >= Some(GAIN_MIN)
    }
}
