//! One search: pulls to this host the part of the graph that some waits lead to.
//!
//! A queue names transactions. A transaction's id names its root, which says where its calls are,
//! and those hosts say in which queues it waits. There are no rounds: each answer is followed as it
//! comes, so a silent host holds up only what lies beyond it.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{AskLeads, Leads, Queue, QueueId, QueueRead, ReadQueue, Seek, Sighting, Standing},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    budget::Purpose,
    graph,
    knot::Knot,
    patience::{Patience, RoundTrip},
    post::Post,
    suspects::Start,
};
use crate::Time;

/// A quick search stops at this many waits from its start, or at this many questions.
const QUICK_DEPTH_MAX: u32 = 32;
const QUICK_QUESTIONS_MAX: usize = 96;
const SWEEP_QUESTIONS_MAX: usize = 1 << 17;

/// After this many questions a quick search follows only holders, and only with budget to spare.
const SHORT_QUESTIONS_MAX: usize = 24;

/// A sweep that walks to a queue asks what lies beyond it, so as not to walk on one wait at a time.
const LEADS_AWAITED_MAX: u32 = 32;
const LEADS_MAX: usize = 4096;

/// A sweep that has read this many queues for each that it began with goes on into the next period.
/// Without that, a graph that takes longer than a period to read would never be read whole.
const INSISTS_FROM_GROWTH: usize = 24;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Question {
    Seek(HostId, TxnId),
    Read(QueueId),
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Quick { origin: TxnId, waits_for_younger: bool },
    Sweep { rank: u64, starts: usize },
}

struct Pending {
    /// How many waits led to it.
    depth: u32,
    /// Runs from the first tick that finds it unanswered.
    patience: Option<Patience>,
}

pub(super) struct Search {
    id: u64,
    kind: Kind,
    asked: FxHashSet<Question>,
    unanswered: FxHashMap<Question, Pending>,
    leads_awaited: u32,
    queues: FxHashMap<QueueId, Arc<Queue>>,
    /// Those whose roots have vouched for them, and the queues in which a sweep saw them wait.
    active: FxHashMap<TxnId, Vec<QueueId>>,
    /// It has learned something since it last looked for cycles.
    news: bool,
}

impl Search {
    /// Looks for short cycles through `origin`: from one of its waits, or else from all of them.
    pub fn quick(id: u64, start: Start, post: &mut Post) -> Self {
        let Start { origin, wait, waits_for_younger } = start;
        let mut search = Self::new(id, Kind::Quick { origin, waits_for_younger });
        match wait {
            Some(excerpt) => search.add_excerpt(origin, excerpt, 0, post),
            None => search.follow(origin, 0, post),
        }
        search
    }

    /// Looks for every cycle that these queues lead to.
    pub fn sweep(id: u64, rank: u64, queues: Vec<QueueId>, post: &mut Post) -> Self {
        let mut search = Self::new(id, Kind::Sweep { rank, starts: queues.len() });
        queues.into_iter().for_each(|queue| search.ask(Question::Read(queue), 0, post));
        search
    }

    fn new(id: u64, kind: Kind) -> Self {
        Self {
            id,
            kind,
            asked: FxHashSet::default(),
            unanswered: FxHashMap::default(),
            leads_awaited: 0,
            queues: FxHashMap::default(),
            active: FxHashMap::default(),
            news: false,
        }
    }

    fn origin(&self) -> Option<TxnId> {
        match self.kind {
            Kind::Quick { origin, .. } => Some(origin),
            Kind::Sweep { .. } => None,
        }
    }

    /// Whether it began at a transaction that has turned out to be active.
    fn has_active_origin(&self) -> bool {
        self.origin().is_some_and(|origin| self.active.contains_key(&origin))
    }

    pub fn is_worth_repeating(&self) -> bool {
        let is_short = self.is_complete() && self.asked.len() <= SHORT_QUESTIONS_MAX;
        self.has_active_origin()
            || (is_short && matches!(self.kind, Kind::Quick { waits_for_younger: true, .. }))
    }

    pub fn is_sweep(&self) -> bool {
        self.origin().is_none()
    }

    pub fn is_complete(&self) -> bool {
        self.unanswered.is_empty()
    }

    pub fn handle_sighting(&mut self, from: HostId, seen: Sighting, post: &mut Post) {
        let Sighting { txn, active, callees, queues, excerpts } = seen;
        let Some(depth) = self.answered(Question::Seek(from, txn)) else { return };
        if active {
            self.active.entry(txn).or_default();
        }
        let Some(waits) = self.active.get_mut(&txn) else { return };
        waits.extend(&queues);
        let seeks = callees.into_iter().map(|host| Question::Seek(host, txn));
        for question in seeks.chain(queues.into_iter().map(Question::Read)) {
            self.ask(question, depth, post);
        }
        for excerpt in excerpts {
            self.add_excerpt(txn, excerpt, depth, post);
        }
    }

    pub fn handle_queue(&mut self, read: QueueRead, post: &mut Post) {
        let Some(depth) = self.answered(Question::Read(read.id)) else { return };
        let Some(queue) = read.queue else { return };
        if let Some(forerunner) = read.forerunner
            && depth > 0
            && self.leads_awaited < LEADS_AWAITED_MAX
        {
            self.leads_awaited += 1;
            post.send(forerunner, self.id, AskLeads { id: read.id });
        }
        queue.claims.iter().for_each(|claim| self.follow(claim.txn, depth + 1, post));
        self.queues.insert(read.id, Arc::new(queue));
    }

    /// Leads only say where to look. Nothing enters the graph that this search has not read itself.
    pub fn handle_leads(&mut self, leads: Leads, post: &mut Post) {
        self.leads_awaited = self.leads_awaited.saturating_sub(1);
        leads.queues.into_iter().for_each(|queue| self.ask(Question::Read(queue), 0, post));
    }

    /// The queues that this sweep found beyond one, nearest first.
    pub fn leads(&self, start: QueueId) -> Vec<QueueId> {
        let (mut leads, mut seen, mut next) = (vec![start], FxHashSet::from_iter([start]), 0);
        // A transaction may stand in a thousand queues, and must not be followed from each of them.
        let mut followed = FxHashSet::default();
        while next < leads.len() && leads.len() < LEADS_MAX {
            let claims = self.queues.get(&leads[next]).into_iter().flat_map(|queue| &queue.claims);
            let claims = claims.filter(|claim| followed.insert(claim.txn));
            let beyond = claims.filter_map(|claim| self.active.get(&claim.txn)).flatten();
            leads.extend(beyond.filter(|&&queue| seen.insert(queue)));
            next += 1;
        }
        leads
    }

    /// How long an answer may take before its question is repeated, at least.
    pub fn tick(&self, round_trip: RoundTrip) -> Duration {
        match self.kind {
            Kind::Quick { .. } => round_trip.first_silence() / 2,
            Kind::Sweep { .. } => round_trip.first_silence(),
        }
    }

    /// Repeats or gives up each question that has been out for long, whatever else comes in. Says
    /// whether only such questions are left.
    pub fn handle_tick(&mut self, now: Time, post: &mut Post) -> bool {
        let (mut overdue, mut stalled) = (Vec::new(), true);
        self.unanswered.retain(|&question, Pending { patience, .. }| {
            stalled &= patience.is_some();
            match patience {
                None => *patience = Some(Patience::due_at(now)),
                Some(patience) if patience.due() > now => {}
                Some(patience) => {
                    if !patience.persist(now, post.round_trip) {
                        return false;
                    }
                    overdue.push(question);
                }
            }
            true
        });
        self.leads_awaited = 0;
        overdue.into_iter().for_each(|question| _ = self.send(question, post));
        stalled
    }

    /// The knots in what it has found, if that has changed.
    pub fn knots(&mut self) -> Vec<Knot> {
        // From a wait, the origin is sought only when somebody turns out to wait for it.
        let may_have_cycle = self.origin().is_none() || self.has_active_origin();
        if !std::mem::take(&mut self.news) || !may_have_cycle {
            return Vec::new();
        }
        let queues: Vec<_> = self.queues.values().collect();
        graph::knots(&queues, |txn| self.active.contains_key(&txn))
            .filter(|knot| self.origin().is_none_or(|origin| knot.contains(origin)))
            .collect()
    }

    fn add_excerpt(&mut self, waiter: TxnId, excerpt: Queue, depth: u32, post: &mut Post) {
        // Those ahead matter only if they wait elsewhere too, so they get a small part of the budget.
        // A reader also needs a writer that links it to the readers who hold the lock.
        let ahead = post.budget.allows(Purpose::Roam)
            && self.asked.len() < SHORT_QUESTIONS_MAX
            && !self.queues.contains_key(&excerpt.id);
        let mut needs_writer = excerpt.claims.last().is_some_and(|wait| !wait.exclusive);
        for claim in &excerpt.claims {
            let holds = claim.standing() == Standing::Holding;
            let links = claim.exclusive && std::mem::take(&mut needs_writer);
            let follow = if claim.txn == waiter {
                holds && excerpt.pool
            } else {
                let wanted = holds || links || ahead;
                Some(claim.txn) == self.origin() || (wanted && depth < QUICK_DEPTH_MAX)
            };
            if follow {
                self.follow(claim.txn, depth + 1, post);
            }
        }
        match self.queues.entry(excerpt.id) {
            Entry::Occupied(mut known) => {
                Arc::make_mut(known.get_mut()).claims.extend(excerpt.claims)
            }
            Entry::Vacant(new) => _ = new.insert(Arc::new(excerpt)),
        }
    }

    fn follow(&mut self, txn: TxnId, depth: u32, post: &mut Post) {
        self.ask(Question::Seek(txn.birth, txn), depth, post);
    }

    fn ask(&mut self, question: Question, depth: u32, post: &mut Post) {
        let within_limit = match (self.origin(), question) {
            (None, _) => self.asked.len() < SWEEP_QUESTIONS_MAX,
            (Some(origin), Question::Seek(_, txn)) if txn == origin => true,
            (Some(_), _) => self.asked.len() < QUICK_QUESTIONS_MAX,
        };
        if self.asked.contains(&question) {
            return;
        }
        if within_limit && self.asked.insert(question) && self.send(question, post) {
            self.unanswered.insert(question, Pending { depth, patience: None });
        }
    }

    fn send(&self, question: Question, post: &mut Post) -> bool {
        match (self.kind, question) {
            (Kind::Sweep { .. }, Question::Seek(host, txn)) => {
                post.send_soon(host, self.id, Seek { txn, sweep: true, origin: None });
            }
            (Kind::Sweep { rank, starts }, Question::Read(id)) => {
                let insists =
                    self.queues.len() >= starts * INSISTS_FROM_GROWTH && !post.round_trip.is_slow();
                post.send_soon(id.host, self.id, ReadQueue { id, rank, insists });
            }
            (_, Question::Seek(host, txn)) if post.budget.spend(self.purpose()) => {
                post.send(host, self.id, Seek { txn, sweep: false, origin: self.origin() });
            }
            (Kind::Quick { .. }, _) => return false,
        }
        true
    }

    /// A long chain would take all the budget, and short cycles are the common ones.
    fn purpose(&self) -> Purpose {
        match self.kind {
            _ if self.asked.len() > SHORT_QUESTIONS_MAX => Purpose::Roam,
            Kind::Quick { waits_for_younger: true, .. } => Purpose::Pursue,
            _ => Purpose::Continue,
        }
    }

    fn answered(&mut self, question: Question) -> Option<u32> {
        let Pending { depth, .. } = self.unanswered.remove(&question)?;
        self.news = true;
        Some(depth)
    }
}
