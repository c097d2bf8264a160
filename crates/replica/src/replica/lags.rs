//! How long this host and the other members of its groups take to get round to a message.
//!
//! A host that is short of processor time says so. It is then given longer to answer, since a repeat, a hedge or an
//! election would only be more work for it. All of this is advice, and nothing here bears on safety.

use std::time::Duration;

use amalgam_wire::HostId;
use rustc_hash::FxHashMap;

use crate::Time;

/// An answer may wait for two turns, and a turn lasts about twice the lag.
const LAGS_PER_ANSWER: u32 = 4;
/// With more, a host that dies while it lags would strand its locks for over half a second.
const ALLOWANCE_MAX: Duration = Duration::from_millis(200);
/// A straggler's lag is more than so many times this host's own. Hosts that share their cores lag alike.
const STRAGGLER_FACTOR: u32 = 2;

/// What the hosts that lag have said.
#[derive(Default)]
pub struct Lags {
    /// This host's, whether or not that is worth telling.
    own: Duration,
    told: FxHashMap<HostId, Told>,
}

struct Told {
    lag: Duration,
    is_busy: bool,
    until: Time,
}

/// How another host keeps up, compared with this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pace {
    /// About as well, or better.
    #[default]
    Even,
    /// It is worth this host's while to take work off it.
    Straggling,
    /// And it has no time to spare.
    Busy,
}

impl Lags {
    /// Takes this host's own measure.
    pub fn note_own(&mut self, lag: Duration) {
        self.own = lag;
    }

    /// A host says that it lags, which may be this one. That counts until then.
    pub fn note(&mut self, host: HostId, lag: Duration, is_busy: bool, until: Time) {
        self.told.insert(host, Told { lag, is_busy, until });
    }

    /// Zero for a host that keeps up.
    pub fn of(&self, now: Time, host: HostId) -> Duration {
        self.told(now, host).map_or(Duration::ZERO, |it| it.lag)
    }

    /// How much longer than usual that host may take to answer, or to read an answer.
    pub fn allowance(&self, now: Time, host: HostId) -> Duration {
        (self.of(now, host) * LAGS_PER_ANSWER).min(ALLOWANCE_MAX)
    }

    /// How that host keeps up.
    pub fn pace(&self, now: Time, host: HostId) -> Pace {
        match self.told(now, host).filter(|it| it.lag > self.own * STRAGGLER_FACTOR) {
            None => Pace::Even,
            Some(Told { is_busy: false, .. }) => Pace::Straggling,
            Some(Told { is_busy: true, .. }) => Pace::Busy,
        }
    }

    fn told(&self, now: Time, host: HostId) -> Option<&Told> {
        self.told.get(&host).filter(|it| now < it.until)
    }
}
