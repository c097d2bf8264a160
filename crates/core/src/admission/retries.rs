//! When a retry may begin. Its pause is random, so that those who failed together part ways, and it
//! counts from the abort, so that an owner's own pause is not added to it.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, NEVER_BEGUN, Reason};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use crate::Time;

/// A pause lasts for up to the transaction's age, and so grows with each try, but only to this.
pub(super) const PAUSE_MAX: Duration = Duration::from_secs(1);
/// However young the transaction is, it takes so long for a queue to move, and for a failure to pass.
const QUEUE_TIME: Duration = Duration::from_millis(10);
const TROUBLE_TIME: Duration = Duration::from_millis(250);
/// Nobody says when an owner gives up, so the older half is forgotten whenever there are so many.
const REMEMBERED_MAX: usize = 1 << 16;

#[derive(Clone, Copy, Default)]
pub(super) struct Pause {
    pub until: Time,
    /// It goes on while this host is away.
    pub lost_host: Option<HostId>,
    /// There has been no room for it so far, so this one joins the backlog.
    pub was_refused: bool,
}

pub(super) struct Retries {
    random: SmallRng,
    /// By age, which is how a retry is known. The newer half comes first.
    pauses: [FxHashMap<u64, Pause>; 2],
}

impl Retries {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), pauses: Default::default() }
    }

    pub fn note_abort(&mut self, now: Time, age: u64, abort: &Abort) {
        let least = match abort.reason() {
            Reason::Failure => TROUBLE_TIME,
            Reason::Conflict | Reason::Overload => QUEUE_TIME,
            // What stopped a victim or a late one is over, and the others are not tried again.
            Reason::Deadlock | Reason::Timeout | Reason::Requested | Reason::Vetoed => return,
        };
        let longest = now.since(Time(age)).clamp(least, PAUSE_MAX);
        let until = now + self.random.random_range(Duration::ZERO..=longest);
        if 2 * self.pauses[0].len() >= REMEMBERED_MAX {
            self.pauses[1] = std::mem::take(&mut self.pauses[0]);
        }
        let was_refused = abort.reason() == Reason::Overload && longest == PAUSE_MAX;
        self.pauses[0].insert(age, Pause { until, lost_host: abort.lost_host, was_refused });
    }

    /// The pause of a try that asks to begin on host `here`.
    pub fn take(&mut self, now: Time, here: HostId, age: Option<u64>) -> Pause {
        match age {
            None => Pause::default(),
            Some(NEVER_BEGUN) => {
                Pause { until: self.again(now), lost_host: Some(here), was_refused: true }
            }
            Some(age) => self.pauses.iter_mut().find_map(|it| it.remove(&age)).unwrap_or_default(),
        }
    }

    /// When to look again whether a lost host is back.
    pub fn again(&mut self, now: Time) -> Time {
        now + self.random.random_range(Duration::from_micros(1)..=TROUBLE_TIME)
    }
}
