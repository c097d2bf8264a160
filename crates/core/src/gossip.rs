//! Rosters spread lazily: every few seconds a host compares what it knows with one peer.
//!
//! Whoever ends an epoch tells everybody, and hosts that meet in different epochs correct each other.
//! So this is for a host that was away, or lost its disk, and whose old contacts may be gone. While
//! no group has ever changed, a host asks once after its start and is then silent.

use std::time::Duration;

use amalgam_wire::{HostId, peer::Digest};
use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::{State, Time, context::Context, relays};

const WAIT: Duration = Duration::from_secs(2);

/// The wait while something stalls that a later roster might explain.
const WAIT_IN_NEED: Duration = Duration::from_millis(250);

/// Among slow hosts that is stretched to so many round trips.
const ROUND_TRIPS_IN_NEED: u32 = 16;

/// How often a busy host looks whether something stalls. One that is stalled keeps taking turns.
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub(crate) struct Gossip {
    rng: SmallRng,
    at: Option<Time>,
    look_at: Time,
    turns: usize,
}

impl Gossip {
    pub fn new(now: Time, seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(!seed), at: Some(now + WAIT), look_at: now, turns: 0 }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.at
    }

    /// Whether this turn should call [`Self::flush`].
    pub fn is_due(&self, now: Time) -> bool {
        self.look_at <= now || self.at.is_some_and(|at| at <= now)
    }

    /// Whole fleets are stalled while they start. In a wide one each question costs a new link, so only an unanswered
    /// inquiry hurries it there.
    pub fn flush(&mut self, cx: &mut Context, is_stalled: bool, is_unanswered: bool) {
        let is_in_need = is_stalled || is_unanswered;
        self.look_at = cx.now + LOOK_EVERY;
        if self.at.take_if(|at| *at <= cx.now).is_some()
            && let Some(peer) = self.pick(cx, is_in_need)
        {
            cx.send(peer, Digest { rosters: cx.replicas.digest(), is_answer: false });
        }
        let wait = match is_unanswered || is_stalled && !relays::are_used(&cx.config) {
            true => Some(WAIT_IN_NEED.max(ROUND_TRIPS_IN_NEED * cx.peers.answer_time())),
            false => (is_stalled || cx.replicas.knows_changes()).then_some(WAIT),
        };
        self.at = self.at.into_iter().chain(wait.map(|wait| cx.now + wait)).min();
    }

    pub fn handle_digest(cx: &mut Context, from: HostId, digest: Digest) {
        let rosters = cx.replicas.digest();
        if digest.rosters != rosters {
            cx.replicas.send_rosters(from, &mut cx.out);
            if !digest.is_answer {
                cx.send(from, Digest { rosters, is_answer: true });
            }
        }
    }

    /// Each of its wards in turn, to which it has links, and then anybody.
    fn pick(&mut self, cx: &Context, is_in_need: bool) -> Option<HostId> {
        let (host, map) = (cx.config.host, &cx.config.placement);
        let peers =
            (0..map.hosts()).filter(|&it| it != host && map.state(it) != Some(State::Removed));
        let wards =
            Vec::from_iter(peers.clone().filter(|&it| cx.replicas.guardians(it).contains(&host)));
        let ward = wards.get(self.turns % (wards.len() + 1)).filter(|_| !is_in_need);
        self.turns += 1;
        ward.copied().or_else(|| peers.choose(&mut self.rng))
    }
}
