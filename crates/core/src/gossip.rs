//! Rosters spread lazily: every few seconds a host compares what it knows with one peer.
//!
//! Whoever ends an epoch tells everybody, and hosts that meet in different epochs correct each other.
//! So this is for a host that was away, or lost its disk, and whose old contacts may be gone.

use std::time::Duration;

use amalgam_wire::peer::Digest;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{State, Time, context::Context};

const WAIT: Duration = Duration::from_secs(2);

/// The wait while something stalls that a later roster might explain.
const WAIT_IN_NEED: Duration = Duration::from_millis(250);

/// Mostly it asks a guardian, to which it has a link.
const STRANGER_SHARE: f64 = 0.125;

pub(crate) struct Gossip {
    rng: SmallRng,
    at: Time,
}

impl Gossip {
    pub fn new(now: Time, seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(!seed), at: now + WAIT }
    }

    pub fn wake_at(&self) -> Time {
        self.at
    }

    pub fn flush(&mut self, cx: &mut Context, is_in_need: bool) {
        if self.at <= cx.now {
            self.at = cx.now + WAIT;
            let (host, map) = (cx.config.host, &cx.config.placement);
            let is_there = |&peer: &_| peer != host && map.state(peer) != Some(State::Removed);
            let peers: Vec<_> = match is_in_need || self.rng.random_bool(STRANGER_SHARE) {
                true => (0..map.hosts()).filter(is_there).collect(),
                false => cx.replicas.guardians(host).iter().copied().filter(is_there).collect(),
            };
            if let Some(&peer) = peers.choose(&mut self.rng) {
                cx.send(peer, Digest { rosters: cx.replicas.digest() });
            }
        }
        if is_in_need {
            self.at = self.at.min(cx.now + WAIT_IN_NEED);
        }
    }
}
