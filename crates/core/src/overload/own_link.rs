//! Whether long round trips come from this host's own link, and not from a network that is full.
//!
//! A full network delays every host, and each says so on its calls. A host whose callers see no delay is alone with it.
//! Its link then mostly carries their work, so its round trips would stay long however few of its owners it let begin.

use std::time::Duration;

/// With a longer round trip, calls that left before the network was full may still be arriving.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);
/// So many of the callers must see no delay, and at most so many of the calls on its link may be its own.
const SHARE: f64 = 0.75;
/// The shares are over about so many calls.
const SMOOTHING: f64 = 32.0;

#[derive(Default)]
pub(super) struct OwnLink {
    /// Only the calls count that have come since this host has seen a jam.
    calm_share: f64,
    own_share: f64,
}

impl OwnLink {
    /// `round_trip` has ended in this turn, or is under way.
    pub fn note_turn(&mut self, is_jammed: bool, round_trip: Duration) {
        if !is_jammed || round_trip > ROUND_TRIP_MAX {
            self.calm_share = 0.0;
        }
    }

    /// Another host has called this one.
    pub fn note_call(&mut self, sees_jam: bool) {
        self.calm_share += (f64::from(!sees_jam) - self.calm_share) / SMOOTHING;
        self.own_share -= self.own_share / SMOOTHING;
    }

    /// Another host has answered a call of this one, so long after it was sent, without its server's time.
    pub fn note_return(&mut self, delay: Duration) {
        if delay > ROUND_TRIP_MAX {
            self.calm_share = 0.0;
        }
        self.own_share += (1.0 - self.own_share) / SMOOTHING;
    }

    pub fn is_slow(&self) -> bool {
        self.calm_share > SHARE && self.own_share < SHARE
    }
}
