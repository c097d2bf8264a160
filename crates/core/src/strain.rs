//! Whether this host has more work than processor time.
//!
//! A timer that fires late shows how long everything waits for the event loop: for the turn in
//! hand, or for a core. Unlike the time that calls or forces take, that has a known normal value,
//! and owes nothing to lock waits, disks, distance or dead peers.

use std::time::Duration;

/// A host is strained while its timers are later than this, on average.
const LATENESS_MAX: Duration = Duration::from_millis(3);
/// One stall, however long, counts for no more than this, which is too little by itself.
const SAMPLE_MAX: Duration = Duration::from_millis(12);
const SMOOTHING: u32 = 8;

#[derive(Default)]
pub(crate) struct Strain {
    lateness: Duration,
}

impl Strain {
    pub fn note(&mut self, lateness: Duration) {
        self.lateness = (self.lateness * (SMOOTHING - 1) + lateness.min(SAMPLE_MAX)) / SMOOTHING;
    }

    pub fn is_high(&self) -> bool {
        self.lateness > LATENESS_MAX
    }
}
