//! One quick search: pulls to this host the part of the graph that one claim leads to.
//!
//! A queue names transactions. A transaction's id names its root, which says where its calls are,
//! and those hosts say in which queues it waits. There are no rounds: each answer is followed as it
//! comes, so a silent host holds up only what lies beyond it. No question is repeated.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{Queue, QueueId, Seek, Sighting, Standing},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{budget::Purpose, graph, knot::Knot, post::Post, routes::direct, suspects::Start};

/// It stops at this many waits from its start, or at this many questions.
const DEPTH_MAX: u32 = 32;
const QUESTIONS_MAX: usize = 96;
/// Nor does it look at more excerpts once it has so many claims. The usual search has a dozen.
const CLAIMS_MAX: usize = 512;

/// After this many questions it follows only holders, and only with budget to spare.
const SHORT_QUESTIONS_MAX: usize = 24;

/// What a transaction is doing on a host.
type Question = (HostId, TxnId);

pub(super) struct Search {
    id: u64,
    origin: TxnId,
    waits_for_younger: bool,
    asked: FxHashSet<Question>,
    /// With the number of waits that led to each.
    unanswered: FxHashMap<Question, u32>,
    queues: BTreeMap<QueueId, Arc<Queue>>,
    claims: usize,
    /// Those whose roots have vouched for them.
    active: FxHashSet<TxnId>,
}

impl Search {
    /// Looks for short cycles through `origin`: from one of its waits, or else from all of them.
    pub fn begin(id: u64, start: Start, post: &mut Post) -> Self {
        let Start { origin, wait, waits_for_younger } = start;
        let (asked, unanswered, queues, claims, active) = Default::default();
        let mut search =
            Self { id, origin, waits_for_younger, asked, unanswered, queues, claims, active };
        match wait {
            Some(excerpt) => search.add_excerpt(origin, excerpt, 0, post),
            None => search.follow(origin, 0, post),
        }
        search
    }

    pub fn is_worth_repeating(&self) -> bool {
        let is_short = self.is_complete() && self.asked.len() <= SHORT_QUESTIONS_MAX;
        self.active.contains(&self.origin) || (is_short && self.waits_for_younger)
    }

    pub fn is_complete(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// The hosts that owe it answers.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.unanswered.keys().map(|&(host, _)| host)
    }

    pub fn handle_sighting(&mut self, from: HostId, seen: Sighting, post: &mut Post) {
        let Sighting { txn, active, callees, excerpts, .. } = seen;
        let Some(depth) = self.unanswered.remove(&(from, txn)) else { return };
        post.budget.pay_for_answer(excerpts.iter().map(|it| it.claims.len()).sum());
        self.active.extend(active.then_some(txn));
        if !self.active.contains(&txn) {
            return;
        }
        callees.into_iter().for_each(|host| self.ask((host, txn), depth, post));
        excerpts.into_iter().for_each(|excerpt| self.add_excerpt(txn, excerpt, depth, post));
    }

    /// The origin's knot in what it has found.
    pub fn knot(&self) -> Option<Knot> {
        // From a wait, the origin is sought only when somebody turns out to wait for it.
        self.active.contains(&self.origin).then_some(())?;
        graph::knot_of(self.origin, self.queues.values().cloned().collect(), self.active.clone())
    }

    fn add_excerpt(&mut self, waiter: TxnId, excerpt: Queue, depth: u32, post: &mut Post) {
        if self.claims >= CLAIMS_MAX {
            return;
        }
        self.claims += excerpt.claims.len();
        // Those ahead matter only if they wait elsewhere too, so they get a small part of the budget.
        // A reader also needs a writer that links it to the readers who hold the lock, and so does an adder.
        let ahead = post.budget.allows(Purpose::Roam)
            && self.asked.len() < SHORT_QUESTIONS_MAX
            && !self.queues.contains_key(&excerpt.id);
        let mut needs_link = excerpt.claims.last().filter(|wait| !wait.exclusive);
        for claim in &excerpt.claims {
            let holds = claim.standing() == Standing::Holding;
            let links = needs_link.take_if(|wait| wait.conflicts_with(claim)).is_some();
            let follow = if claim.txn == waiter {
                holds && excerpt.pool
            } else {
                let wanted = holds || links || ahead;
                claim.txn == self.origin || (wanted && depth < DEPTH_MAX)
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
        self.ask((txn.birth, txn), depth, post);
    }

    fn ask(&mut self, question: Question, depth: u32, post: &mut Post) {
        let (host, txn) = question;
        let within_limit = txn == self.origin || self.asked.len() < QUESTIONS_MAX;
        if within_limit && self.asked.insert(question) && post.budget.spend_on(host, self.purpose())
        {
            post.send(direct(host), self.id, Seek { txn, origin: Some(self.origin) });
            self.unanswered.insert(question, depth);
        }
    }

    /// A long chain would take all the budget, and short cycles are the common ones.
    fn purpose(&self) -> Purpose {
        match self.waits_for_younger {
            _ if self.asked.len() > SHORT_QUESTIONS_MAX => Purpose::Roam,
            true => Purpose::Pursue,
            false => Purpose::Continue,
        }
    }
}
