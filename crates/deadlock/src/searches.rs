//! Starts and ends this host's quick searches.
//!
//! A quick search from one of the [suspects](super::suspects) finds the usual short cycle within a few
//! round trips. It may miss one, since a [sweep](super::sweeps) will come.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{HostId, Time, deadlock::Sighting};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use super::{
    Sink, Transactions,
    budget::Purpose,
    knot::Knot,
    post::Post,
    queues::{ClaimId, Queues},
    search::Search,
    suspects::{Suspect, Suspects},
};

/// A crowd of suspects takes several turns. A search counts as a look at so many, since it may end in the same turn.
const LOOKS_PER_TURN: usize = 512;
const LOOKS_PER_SEARCH: usize = 32;
const TURN_PAUSE: Duration = Duration::from_micros(10);

pub(super) struct Searches {
    random: SmallRng,
    running: FxHashMap<u64, Running>,
    timers: BTreeSet<(Time, u64)>,
    suspects: Suspects,
    resume_at: Time,
    /// Those that are yet to be confirmed.
    knots: Vec<Knot>,
}

struct Running {
    search: Search,
    start: Suspect,
    /// When it makes do with what it has, unless an answer comes first.
    ends_at: Time,
}

impl Searches {
    pub fn new(seed: u64) -> Self {
        let (running, timers, suspects, resume_at, knots) = Default::default();
        Self { random: SmallRng::seed_from_u64(seed), running, timers, suspects, resume_at, knots }
    }

    pub fn handle_claim(&mut self, now: Time, claim: ClaimId) {
        self.suspects.add(now, claim);
    }

    pub fn handle_time(
        &mut self,
        now: Time,
        queues: &Queues,
        txns: &impl Transactions,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        while let Some(&(due, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.remove(&(due, id));
            let Some(running) = self.running.remove(&id) else { continue };
            out.count("search_silences");
            // A server may have named a host that does not exist, and those must not pile up.
            let silent = running.search.awaited().filter(|&host| host < post.hosts);
            silent.for_each(|host| post.budget.spare(host));
            self.conclude(now, running, post);
        }
        let mut looks = LOOKS_PER_TURN;
        while self.resume_at <= now
            && let Some((suspect, start)) =
                self.suspects.poll(now, queues, txns, post.round_trip, &mut looks)
        {
            let purpose = if start.waits_for_younger { Purpose::Continue } else { Purpose::Begin };
            if post.budget.spend(purpose) {
                out.count("searches");
                looks = looks.saturating_sub(LOOKS_PER_SEARCH);
                let id = self.new_topic();
                let search = Search::begin(id, start, post);
                self.settle(now, id, Running { search, start: suspect, ends_at: now }, post);
            } else {
                out.count("searches_put_off");
                self.suspects.repeat(now, suspect, post.round_trip);
            }
        }
        if looks == 0 {
            self.resume_at = now + TURN_PAUSE;
        }
    }

    pub fn handle_sighting(
        &mut self,
        now: Time,
        id: u64,
        (from, sighting): (HostId, Sighting),
        post: &mut Post,
    ) {
        let Some(mut running) = self.running.remove(&id) else { return };
        self.timers.remove(&(running.ends_at, id));
        running.search.handle_sighting(from, sighting, post);
        self.settle(now, id, running, post);
    }

    pub fn poll_knot(&mut self) -> Option<Knot> {
        self.knots.pop()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let timer = self.timers.first().map(|&(due, _)| due);
        timer.into_iter().chain(self.suspects.wake_at().map(|due| due.max(self.resume_at))).min()
    }

    pub fn new_topic(&mut self) -> u64 {
        self.random.random()
    }

    fn settle(&mut self, now: Time, id: u64, running: Running, post: &Post) {
        if running.search.is_complete() {
            return self.conclude(now, running, post);
        }
        let ends_at = now + post.round_trip.first_silence();
        self.timers.insert((ends_at, id));
        self.running.insert(id, Running { ends_at, ..running });
    }

    fn conclude(&mut self, now: Time, running: Running, post: &Post) {
        // An accusation may be lost or overtaken, and the wait that closes a cycle may come later.
        if running.search.is_worth_repeating() {
            self.suspects.repeat(now, running.start, post.round_trip);
        }
        self.knots.extend(running.search.knot());
    }
}
