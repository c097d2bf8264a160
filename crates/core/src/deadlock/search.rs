//! One search: pulls to this host the part of the graph that some waits lead to.
//!
//! A queue names transactions. A transaction's id names its root, which says where its calls are,
//! and those hosts say in which queues it waits. There are no rounds: each answer is followed as it
//! comes, so a silent host holds up only what lies beyond it.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{
        AskLeads, Leads, Queue, QueueId, QueueRead, ReadQueue, Route, Seek, Sighting, Standing,
    },
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    budget::Purpose,
    graph,
    knot::Knot,
    patience::{Patience, RoundTrip},
    post::Post,
    routes::{Routes, direct, for_repeat},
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

impl Question {
    fn host(self) -> HostId {
        match self {
            Self::Seek(host, _) | Self::Read(QueueId { host, .. }) => host,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Quick { origin: TxnId, waits_for_younger: bool },
    Sweep { rank: u64, starts: usize },
}

/// What led to a question.
#[derive(Clone, Copy)]
struct Cause {
    /// How many waits led to it.
    depth: u32,
    /// The host whose answer said whom to ask.
    informant: HostId,
}

impl Cause {
    fn start_at(informant: HostId) -> Self {
        Self { depth: 0, informant }
    }

    fn deeper(self) -> Self {
        Self { depth: self.depth + 1, ..self }
    }
}

struct Pending {
    cause: Cause,
    /// Runs from the first tick that finds it unanswered.
    patience: Option<Patience>,
}

pub(super) struct Search {
    id: u64,
    kind: Kind,
    asked: FxHashSet<Question>,
    unanswered: FxHashMap<Question, Pending>,
    routes: Routes,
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
        let cause = Cause::start_at(post.host());
        match wait {
            Some(excerpt) => search.add_excerpt(origin, excerpt, cause, post),
            None => search.follow(origin, cause, post),
        }
        search
    }

    /// Looks for every cycle that these queues lead to.
    pub fn sweep(id: u64, rank: u64, queues: Vec<QueueId>, post: &mut Post) -> Self {
        let mut search = Self::new(id, Kind::Sweep { rank, starts: queues.len() });
        search.start_from(queues, post);
        search
    }

    fn new(id: u64, kind: Kind) -> Self {
        Self {
            id,
            kind,
            asked: FxHashSet::default(),
            unanswered: FxHashMap::default(),
            routes: Routes::default(),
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

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    pub fn handle_sighting(&mut self, from: Route, seen: Sighting, post: &mut Post) {
        let Sighting { txn, active, callees, queues, excerpts, .. } = seen;
        let Some(cause) = self.answered(Question::Seek(from.host, txn), from) else { return };
        if active {
            self.active.entry(txn).or_default();
        }
        let Some(waits) = self.active.get_mut(&txn) else { return };
        waits.extend(&queues);
        let seeks = callees.into_iter().map(|host| Question::Seek(host, txn));
        for question in seeks.chain(queues.into_iter().map(Question::Read)) {
            self.ask(question, cause, post);
        }
        for excerpt in excerpts {
            self.add_excerpt(txn, excerpt, cause, post);
        }
    }

    pub fn handle_queue(&mut self, from: Route, read: QueueRead, post: &mut Post) {
        let Some(cause) = self.answered(Question::Read(read.id), from) else { return };
        let Some(queue) = read.queue else { return };
        if let Some(forerunner) = read.forerunner
            && cause.depth > 0
            && self.leads_awaited < LEADS_AWAITED_MAX
        {
            self.leads_awaited += 1;
            post.send(self.routes.to(forerunner), self.id, AskLeads { id: read.id });
        }
        queue.claims.iter().for_each(|claim| self.follow(claim.txn, cause.deeper(), post));
        self.queues.insert(read.id, Arc::new(queue));
    }

    /// Leads only say where to look. Nothing enters the graph that this search has not read itself.
    pub fn handle_leads(&mut self, leads: Leads, post: &mut Post) {
        self.leads_awaited = self.leads_awaited.saturating_sub(1);
        self.start_from(leads.queues, post);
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
        self.unanswered.retain(|&question, Pending { cause, patience }| {
            stalled &= patience.is_some();
            match patience {
                None => *patience = Some(Patience::due_at(now)),
                Some(patience) if patience.due() > now => {}
                Some(patience) => {
                    if !patience.persist(now, post.round_trip) {
                        return false;
                    }
                    overdue.push((question, cause.informant));
                }
            }
            true
        });
        self.leads_awaited = 0;
        for (question, informant) in overdue {
            for route in for_repeat(post.host(), self.routes.to(informant), direct(question.host()))
            {
                self.send(question, route, post);
            }
        }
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

    fn start_from(&mut self, queues: Vec<QueueId>, post: &mut Post) {
        for queue in queues {
            self.ask(Question::Read(queue), Cause::start_at(queue.host), post);
        }
    }

    fn add_excerpt(&mut self, waiter: TxnId, excerpt: Queue, cause: Cause, post: &mut Post) {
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
                Some(claim.txn) == self.origin() || (wanted && cause.depth < QUICK_DEPTH_MAX)
            };
            if follow {
                self.follow(claim.txn, cause.deeper(), post);
            }
        }
        match self.queues.entry(excerpt.id) {
            Entry::Occupied(mut known) => {
                Arc::make_mut(known.get_mut()).claims.extend(excerpt.claims)
            }
            Entry::Vacant(new) => _ = new.insert(Arc::new(excerpt)),
        }
    }

    fn follow(&mut self, txn: TxnId, cause: Cause, post: &mut Post) {
        self.ask(Question::Seek(txn.birth, txn), cause, post);
    }

    fn ask(&mut self, question: Question, cause: Cause, post: &mut Post) {
        let within_limit = match (self.origin(), question) {
            (None, _) => self.asked.len() < SWEEP_QUESTIONS_MAX,
            (Some(origin), Question::Seek(_, txn)) if txn == origin => true,
            (Some(_), _) => self.asked.len() < QUICK_QUESTIONS_MAX,
        };
        if self.asked.contains(&question) {
            return;
        }
        let route = self.routes.to(question.host());
        if within_limit && self.asked.insert(question) && self.send(question, route, post) {
            self.unanswered.insert(question, Pending { cause, patience: None });
        }
    }

    fn send(&self, question: Question, route: Route, post: &mut Post) -> bool {
        match (self.kind, question) {
            (Kind::Sweep { .. }, Question::Seek(_, txn)) => {
                post.send_soon(
                    route,
                    self.id,
                    Seek { txn, sweep: true, origin: None, whole: None },
                );
            }
            (Kind::Sweep { rank, starts }, Question::Read(id)) => {
                let insists =
                    self.queues.len() >= starts * INSISTS_FROM_GROWTH && !post.round_trip.is_slow();
                post.send_soon(route, self.id, ReadQueue { id, rank, insists });
            }
            (_, Question::Seek(_, txn)) if post.budget.spend(self.purpose()) => {
                post.send(
                    route,
                    self.id,
                    Seek { txn, sweep: false, origin: self.origin(), whole: None },
                );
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

    /// Returns the cause of the questions that follow from the answer.
    fn answered(&mut self, question: Question, by: Route) -> Option<Cause> {
        let Pending { cause, .. } = self.unanswered.remove(&question)?;
        self.news = true;
        self.routes.note(by);
        Some(Cause { informant: question.host(), ..cause })
    }
}
