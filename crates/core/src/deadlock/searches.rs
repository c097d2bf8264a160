//! Starts and ends this host's searches.
//!
//! A quick search from one of the [suspects](super::suspects) finds the usual short cycle within a few
//! round trips. Whatever these miss, in a long queue, for their budget or for lost messages, is found
//! by a sweep. A host with old waits sweeps once in every period, at a random moment.
//!
//! A sweep stops where one of higher rank has just been, so the highest that touches a cycle goes
//! all the way round. A later period outranks an earlier one, whose findings may be stale, and within
//! a period the first outranks the rest, so that a queue is read about once. Any order would find
//! every cycle: clocks that differ only make sweeps repeat each other's work.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::deadlock::{Accusation, Leads, QueueId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use super::{
    Transactions,
    budget::Purpose,
    knot::{Culling, Knot},
    patience::RoundTrip,
    post::Post,
    queues::{ClaimId, Queues},
    routes::Routes,
    search::Search,
    suspects::{Suspect, Suspects},
};
use crate::{Outbox, Time};

/// Sweeps start only from queues this old, so an ordinary load has none.
const SWEEP_AGE: Duration = Duration::from_millis(100);
pub(super) const SWEEP_PERIOD: Duration = Duration::from_micros(PERIOD_US);
const PERIOD_US: u64 = 400_000;

/// A sweep may run, and give leads to others, until this many later ones have begun.
const SWEEPS_KEPT: usize = 6;

/// A cycle closes with a new claim, so after this long only a fault can have hidden one that a queue
/// is in. From then on it starts a sweep in every other period.
const SETTLED: Duration = Duration::from_secs(3);

/// Large knots take turns with the host's other work. Any more than these wait for the next sweep.
const CULLINGS_MAX: usize = 4;
const CULLING_PAUSE: Duration = Duration::from_micros(250);

/// Among slow hosts a sweep takes many periods, and later ones would never let it get round a cycle.
/// So there the first outranks all.
fn rank_at(now: Time, round_trip: RoundTrip) -> u64 {
    if round_trip.is_slow() {
        return u64::MAX - now.0;
    }
    now.0 / PERIOD_US * PERIOD_US + (PERIOD_US - 1 - now.0 % PERIOD_US)
}

pub(super) fn period_of(rank: u64) -> u64 {
    rank / PERIOD_US
}

pub(super) struct Searches {
    random: SmallRng,
    running: FxHashMap<u64, Running>,
    timers: BTreeSet<(Time, u64)>,
    suspects: Suspects,
    cullings: VecDeque<(Culling, Routes)>,
    cull_at: Time,
    sweeps: VecDeque<u64>,
    next_sweep: Option<Time>,
}

struct Running {
    search: Search,
    timer: Option<Time>,
    /// When it began, or last had an answer.
    answered: Time,
    /// Of a quick search, until it is planned again.
    start: Option<Suspect>,
}

impl Searches {
    pub fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            running: FxHashMap::default(),
            timers: BTreeSet::new(),
            suspects: Suspects::default(),
            cullings: VecDeque::new(),
            cull_at: Time::default(),
            sweeps: VecDeque::new(),
            next_sweep: None,
        }
    }

    pub fn handle_claim(&mut self, now: Time, claim: ClaimId) {
        self.suspects.add(now, claim);
        if self.next_sweep.is_none() {
            self.plan_sweep(now + SWEEP_AGE);
        }
    }

    pub fn handle_time(
        &mut self,
        now: Time,
        queues: &Queues,
        txns: &impl Transactions,
        post: &mut Post,
        out: &mut Outbox,
    ) {
        while let Some(&(due, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.remove(&(due, id));
            self.handle_timer(now, id, post, out);
        }
        while let Some((suspect, start)) = self.suspects.poll(now, queues, txns, post.round_trip) {
            let purpose = if start.waits_for_younger { Purpose::Continue } else { Purpose::Begin };
            if post.budget.spend(purpose) {
                out.count("searches");
                self.begin(
                    now,
                    Some(suspect),
                    |id, post| Search::quick(id, start, post),
                    post,
                    out,
                );
            } else {
                out.count("searches_put_off");
                self.suspects.repeat(now, suspect, post.round_trip);
            }
        }
        if self.cull_at <= now
            && let Some((mut culling, routes)) = self.cullings.pop_front()
        {
            accuse(culling.advance(), &routes, "sweep_accusations", post, out);
            if !culling.is_done() {
                self.cullings.push_front((culling, routes));
            }
            self.cull_at = now + CULLING_PAUSE;
        }
        if self.next_sweep.is_some_and(|due| due <= now) {
            if !self.is_sweeping_slowly(now, post) {
                self.sweep(now, queues, post, out);
            }
            self.next_sweep = None;
            if !queues.is_empty() || !self.sweeps.is_empty() {
                self.plan_sweep(Time((now.0 / PERIOD_US + 1) * PERIOD_US));
            }
        }
    }

    /// Lets a search take an answer, and acts on where that leaves it.
    pub fn advance(
        &mut self,
        now: Time,
        id: u64,
        post: &mut Post,
        out: &mut Outbox,
        step: impl FnOnce(&mut Search, &mut Post),
    ) {
        let Some(running) = self.running.get_mut(&id) else { return };
        step(&mut running.search, post);
        running.answered = now;
        self.settle(now, id, post, out);
    }

    fn settle(&mut self, now: Time, id: u64, post: &mut Post, out: &mut Outbox) {
        let Some(running) = self.running.get_mut(&id) else { return };
        if running.search.is_complete() {
            self.conclude(now, id, post, out);
            self.stop(id);
        } else if running.timer.is_none() {
            let due = now + running.search.tick(post.round_trip);
            running.timer = Some(due);
            self.timers.insert((due, id));
        }
    }

    pub fn leads(&self, start: QueueId) -> Leads {
        let sweeps = self.sweeps.iter().filter_map(|id| self.running.get(id));
        let longest = sweeps.map(|sweep| sweep.search.leads(start)).max_by_key(Vec::len);
        Leads { queues: longest.unwrap_or_default() }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let timer = self.timers.first().map(|&(due, _)| due);
        let culling = self.cullings.front().map(|_| self.cull_at);
        [timer, self.suspects.wake_at(), culling, self.next_sweep].into_iter().flatten().min()
    }

    fn begin(
        &mut self,
        now: Time,
        start: Option<Suspect>,
        search: impl FnOnce(u64, &mut Post) -> Search,
        post: &mut Post,
        out: &mut Outbox,
    ) -> u64 {
        let id = self.new_topic();
        self.running
            .insert(id, Running { search: search(id, post), timer: None, answered: now, start });
        self.settle(now, id, post, out);
        id
    }

    fn sweep(&mut self, now: Time, queues: &Queues, post: &mut Post, out: &mut Outbox) {
        let mut old: Vec<_> = queues.older_than(now, SWEEP_AGE).collect();
        if (old.is_empty() || self.sweeps.len() == SWEEPS_KEPT)
            && let Some(oldest) = self.sweeps.pop_front()
        {
            self.conclude(now, oldest, post, out);
            self.stop(oldest);
            self.running.remove(&oldest);
        }
        old.retain(|&id| period_of(now.0).is_multiple_of(2) || !queues.has_stood(id, now, SETTLED));
        if !old.is_empty() {
            out.count("sweeps");
            let rank = rank_at(now, post.round_trip);
            let sweep = |id, post: &mut Post| Search::sweep(id, rank, old, post);
            let id = self.begin(now, None, sweep, post, out);
            self.sweeps.push_back(id);
        }
    }

    /// Slow hosts run one sweep at a time, for as long as it gets answers. So the less CPU they have,
    /// the less they are asked.
    fn is_sweeping_slowly(&self, now: Time, post: &Post) -> bool {
        let last = self.sweeps.back().and_then(|id| self.running.get(id));
        let is_alive = |last: &Running| {
            !last.search.is_complete() && now.since(last.answered) < post.round_trip.first_silence()
        };
        post.round_trip.is_slow() && last.is_some_and(is_alive)
    }

    fn plan_sweep(&mut self, earliest: Time) {
        self.next_sweep = Some(earliest + self.random.random_range(Duration::ZERO..SWEEP_PERIOD));
    }

    /// A search that waits only for silent hosts makes do with what it has.
    fn handle_timer(&mut self, now: Time, id: u64, post: &mut Post, out: &mut Outbox) {
        let Some(running) = self.running.get_mut(&id) else { return };
        running.timer = None;
        if running.search.handle_tick(now, post) {
            out.count("search_silences");
            self.conclude(now, id, post, out);
        }
        self.settle(now, id, post, out);
    }

    fn conclude(&mut self, now: Time, id: u64, post: &mut Post, out: &mut Outbox) {
        let Some(running) = self.running.get_mut(&id) else { return };
        // An accusation may be lost or overtaken, and the wait that closes a cycle may come later.
        if let Some(suspect) = running.start.take_if(|_| running.search.is_worth_repeating()) {
            self.suspects.repeat(now, suspect, post.round_trip);
        }
        let counter = if running.search.is_sweep() { "sweep_accusations" } else { "accusations" };
        let routes = running.search.routes().clone();
        for knot in running.search.knots() {
            self.break_knot(now, knot, (&routes, counter), post, out);
        }
    }

    pub fn break_knot(
        &mut self,
        now: Time,
        knot: Knot,
        (routes, counter): (&Routes, &'static str),
        post: &mut Post,
        out: &mut Outbox,
    ) {
        let (accusations, rest) = knot.choose(now);
        accuse(accusations, routes, counter, post, out);
        let rest = rest.filter(|_| self.cullings.len() < CULLINGS_MAX);
        self.cullings.extend(rest.map(|rest| (rest, routes.clone())));
    }

    pub fn new_topic(&mut self) -> u64 {
        self.random.random()
    }

    /// A sweep stays, for its leads.
    fn stop(&mut self, id: u64) {
        let Some(running) = self.running.get_mut(&id) else { return };
        if let Some(due) = running.timer.take() {
            self.timers.remove(&(due, id));
        }
        if !running.search.is_sweep() {
            self.running.remove(&id);
        }
    }
}

fn accuse(
    accusations: Vec<Accusation>,
    routes: &Routes,
    counter: &'static str,
    post: &mut Post,
    out: &mut Outbox,
) {
    for mut accusation in accusations {
        out.count(counter);
        accusation.detours = routes.detours_for(&accusation.steps);
        post.send(routes.to(accusation.precedence.victim.birth), 0, accusation);
    }
}
