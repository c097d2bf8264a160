//! The load that a busy host has been carrying, which neither the limit nor the slow start holds back.
//!
//! Both act on delay. But a host that is merely slow works mostly for other hosts' transactions, so it would keep
//! its own owners waiting for seconds to save them milliseconds. The floor gives way only when the delay does *harm*:
//! most calls, less their servers' own time, or most round trips are slow, or full lock queues turn many tries away.

use std::{mem, time::Duration};

use amalgam_wire::{Abort, Reason};

use super::{limit::FEW, queue::FRESH};
use crate::Time;

/// The floor has a place for each commit of this time, and so many at most. A host that is far behind adds its lull.
const SPAN: Duration = Duration::from_millis(200);
const PLACES_MAX: usize = 64;
/// About how far the averages look back: that of commits, and those of the signs of harm.
const LONG: Duration = Duration::from_secs(1);
const SHORT: Duration = Duration::from_millis(250);
/// The floor sinks more slowly than it rises, or a host that was held back for a moment would lose it.
const SINKING: Duration = Duration::from_secs(5);
/// It is harm if this share of the tries is turned away, or this share of the calls or of the epochs is slow.
const REFUSED_MAX: f64 = 0.3;
const SLOW_MAX: f64 = 0.5;
/// A call or a round trip is slow once it takes as long as a request may wait to begin. A delay that other hosts share
/// counts sooner, since it ends if they all hold back.
const SHARED_DELAY_MAX: Duration = Duration::from_millis(25);
/// The floor is back so long after the last harm.
const HARM_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Floor {
    places: usize,
    commits: f64,
    usual_commits: f64,
    refused: Share,
    slow_calls: Share,
    slow_epochs: Share,
    ticked_at: Time,
    harmful_until: Time,
}

/// Two counts that decay together.
#[derive(Default)]
struct Share {
    some: f64,
    all: f64,
}

impl Floor {
    /// So many young transactions may be under way in any case.
    pub fn places(&self) -> usize {
        self.places
    }

    pub fn note_end(&mut self, abort: Option<&Abort>) {
        self.commits += f64::from(abort.is_none());
        self.refused.note(abort.is_some_and(|it| it.reason() == Reason::Overload));
    }

    /// The delay is this host's own if it is short of processors, and the callee is not.
    pub fn note_call(&mut self, took: Duration, is_own_delay: bool) {
        self.slow_calls.note(took >= if is_own_delay { FRESH } else { SHARED_DELAY_MAX });
    }

    /// Ends an epoch of the limit. The round trip is the latest to the guardians.
    pub fn tick(&mut self, now: Time, round_trip: Duration, lull: Duration) {
        let passed = now.since(mem::replace(&mut self.ticked_at, now));
        let decay = |over| (-passed.div_duration_f64(over)).exp();
        self.commits *= decay(LONG);
        self.usual_commits = self.commits.max(self.usual_commits * decay(SINKING));
        self.slow_epochs.note(round_trip >= FRESH);
        for (share, max) in [
            (&mut self.refused, REFUSED_MAX),
            (&mut self.slow_calls, SLOW_MAX),
            (&mut self.slow_epochs, SLOW_MAX),
        ] {
            if share.some > max * share.all.max(FEW as f64) {
                self.harmful_until = now + HARM_MEMORY;
            }
            *share = Share { some: share.some * decay(SHORT), all: share.all * decay(SHORT) };
        }
        let places = (self.usual_commits * (SPAN + lull).div_duration_f64(LONG)) as usize;
        let applies = places > FEW && now >= self.harmful_until;
        self.places = if applies { places.min(PLACES_MAX) } else { 0 };
    }
}

impl Share {
    fn note(&mut self, counts: bool) {
        self.some += f64::from(counts);
        self.all += 1.0;
    }
}
