//! Starts and ends this host's searches.
//!
//! Only a new wait can close a cycle, so each gets a quick search, which finds the usual short
//! cycle within a few round trips. It cannot afford to look at everybody in a long queue, so there is
//! another when a waiter is granted its lock: a cycle through it would now freeze that queue.
//! Whatever these miss, for their budget or for lost messages, is found by a sweep. A host with old
//! waits sweeps once in every period, at a random moment.
//!
//! A sweep stops where one of higher rank has just been, so the highest that touches a cycle goes
//! all the way round. A later period outranks an earlier one, whose findings may be stale, and within
//! a period the first outranks the rest, so that a queue is read about once. Any order would find
//! every cycle: clocks that differ only make sweeps repeat each other's work.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::deadlock::{Leads, QueueId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use super::{
    budget::Purpose,
    post::Post,
    queues::{ClaimId, Queues},
    search::Search,
};
use crate::{Outbox, Time};

/// A search is repeated while its claim stands, if somebody waited for its origin: an accusation may
/// have been lost or overtaken, or another host may have had no budget for the closing wait.
const REPEAT_AFTER_MS: [u64; 5] = [4, 8, 16, 32, 64];

/// Sweeps start only from queues this old, so an ordinary load has none.
const SWEEP_AGE: Duration = Duration::from_millis(100);
pub(super) const SWEEP_PERIOD: Duration = Duration::from_micros(PERIOD_US);
const PERIOD_US: u64 = 400_000;

/// A sweep may run, and give leads to others, until this many later ones have begun.
const SWEEPS_KEPT: usize = 6;

fn rank_at(now: Time) -> u64 {
    now.0 / PERIOD_US * PERIOD_US + (PERIOD_US - 1 - now.0 % PERIOD_US)
}

pub(super) fn period_of(rank: u64) -> u64 {
    rank / PERIOD_US
}

pub(super) struct Searches {
    random: SmallRng,
    running: FxHashMap<u64, Running>,
    timers: BTreeSet<(Time, u64)>,
    /// Quick searches to begin, with how many each claim has had.
    planned: BTreeSet<(Time, ClaimId, usize)>,
    sweeps: VecDeque<u64>,
    next_sweep: Option<Time>,
}

struct Running {
    search: Search,
    timer: Option<Time>,
    /// Of a quick search: its claim, and how many went before it.
    start: Option<(ClaimId, usize)>,
}

impl Searches {
    pub fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            running: FxHashMap::default(),
            timers: BTreeSet::new(),
            planned: BTreeSet::new(),
            sweeps: VecDeque::new(),
            next_sweep: None,
        }
    }

    pub fn handle_claim(&mut self, now: Time, claim: ClaimId) {
        self.planned.insert((now, claim, 0));
        if self.next_sweep.is_none() {
            self.plan_sweep(now + SWEEP_AGE);
        }
    }

    pub fn handle_time(&mut self, now: Time, queues: &Queues, post: &mut Post, out: &mut Outbox) {
        while let Some(&(due, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.remove(&(due, id));
            self.handle_timer(now, id, post, out);
        }
        while let Some(&(due, claim, tries)) = self.planned.first().filter(|(due, ..)| *due <= now)
        {
            self.planned.remove(&(due, claim, tries));
            let Some(origin) = queues.claim(claim).map(|claim| claim.txn) else { continue };
            let wait = queues.excerpt(claim);
            let purpose = if wait.is_some() { Purpose::FromWaiter } else { Purpose::FromHolder };
            if !post.budget.spend(purpose) {
                out.count("searches_skipped");
                continue;
            }
            out.count("searches");
            let search = |id, post: &mut Post| Search::quick(id, origin, wait, post);
            self.begin(now, Some((claim, tries)), search, post, out);
        }
        if self.next_sweep.is_some_and(|due| due <= now) {
            self.sweep(now, queues, post, out);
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
        if running.search.is_complete() {
            self.conclude(now, id, post, out);
            self.stop(id);
        } else if running.timer.is_none() {
            let due = now + running.search.tick();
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
        let planned = self.planned.first().map(|&(due, ..)| due);
        [timer, planned, self.next_sweep].into_iter().flatten().min()
    }

    fn begin(
        &mut self,
        now: Time,
        start: Option<(ClaimId, usize)>,
        search: impl FnOnce(u64, &mut Post) -> Search,
        post: &mut Post,
        out: &mut Outbox,
    ) -> u64 {
        let id = self.random.random();
        self.running.insert(id, Running { search: search(id, post), timer: None, start });
        self.advance(now, id, post, out, |_, _| {});
        id
    }

    fn sweep(&mut self, now: Time, queues: &Queues, post: &mut Post, out: &mut Outbox) {
        let old: Vec<_> = queues.older_than(now, SWEEP_AGE).collect();
        if (old.is_empty() || self.sweeps.len() == SWEEPS_KEPT)
            && let Some(oldest) = self.sweeps.pop_front()
        {
            self.conclude(now, oldest, post, out);
            self.stop(oldest);
            self.running.remove(&oldest);
        }
        if !old.is_empty() {
            out.count("sweeps");
            let rank = rank_at(now);
            let sweep = |id, post: &mut Post| Search::sweep(id, rank, old, post);
            let id = self.begin(now, None, sweep, post, out);
            self.sweeps.push_back(id);
        }
        self.next_sweep = None;
        if !queues.is_empty() || !self.sweeps.is_empty() {
            self.plan_sweep(Time((now.0 / PERIOD_US + 1) * PERIOD_US));
        }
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
        self.advance(now, id, post, out, |_, _| {});
    }

    fn conclude(&mut self, now: Time, id: u64, post: &mut Post, out: &mut Outbox) {
        let Some(running) = self.running.get_mut(&id) else { return };
        let accusations = running.search.accusations(now);
        if let Some((claim, tries)) = running.start
            && let Some(&pause_ms) = REPEAT_AFTER_MS.get(tries)
            && running.search.has_active_origin()
        {
            self.planned.insert((now + Duration::from_millis(pause_ms), claim, tries + 1));
            running.start = Some((claim, REPEAT_AFTER_MS.len()));
        }
        for accusation in accusations {
            out.count(if running.search.is_sweep() { "sweep_accusations" } else { "accusations" });
            post.send(accusation.precedence.victim.birth, id, accusation);
        }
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
