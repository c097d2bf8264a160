//! What a root does with an accusation of one of its transactions.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use amalgam_wire::{
    Time, TxnId, Wait,
    deadlock::{Accusation, AskActive, Claim, Edge, Queue, Standing, Step, Testimony},
    inspect::Deadlock,
};
use bytes::Bytes;

use super::{Transactions, graph, knot::Knot};

/// An accusation counts for so long after the root has vouched for its victim. A later one was true too, but its
/// cycle has probably been broken since.
const ACCUSATION_AGE_MAX: Duration = Duration::from_secs(2);

/// The recent deadlocks are kept up to this many steps in all.
const RECENT_STEPS_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct Victims {
    /// The cycles of those that the host has yet to abort, and their ids.
    cycles: VecDeque<Vec<Wait>>,
    condemned: BTreeSet<TxnId>,
    recent: VecDeque<(Time, Vec<Wait>)>,
    recent_steps: usize,
}

pub(super) enum Verdict {
    Dismissed,
    Condemned,
    /// The accusation is old, or comes from 0.3.0, which leaves the confirmation to the root.
    Unconfirmed(Knot),
}

impl Victims {
    pub fn testify(&self, now: Time, ask: AskActive, txns: &impl Transactions) -> Testimony {
        let members = (0..).zip([ask.txn].into_iter().chain(ask.others));
        let ended = members.filter(|&(_, txn)| !self.is_alive(txn, txns));
        let ended = Vec::from_iter(ended.map(|(place, _)| place));
        Testimony { question: ask.question, yes: ended.is_empty(), ended, at_us: Some(now.0) }
    }

    fn is_alive(&self, txn: TxnId, txns: &impl Transactions) -> bool {
        txns.is_active(txn) && !self.condemned.contains(&txn)
    }

    pub fn judge(&mut self, now: Time, it: &Accusation, txns: &impl Transactions) -> Verdict {
        if !self.is_alive(it.precedence.victim, txns) || !is_closed(it) {
            return Verdict::Dismissed;
        }
        let is_fresh = |at_us| now.since(Time(at_us)) < ACCUSATION_AGE_MAX;
        if it.vouched_at_us.is_some_and(is_fresh) || planted!("any-accusation-is-believed") {
            self.condemn(now, it);
            return Verdict::Condemned;
        }
        knot_of(it).map_or(Verdict::Dismissed, Verdict::Unconfirmed)
    }

    pub fn poll(&mut self) -> Option<Vec<Wait>> {
        self.cycles.pop_front().inspect(|cycle| _ = self.condemned.remove(&cycle[0].waiter))
    }

    pub fn recent(&self, now: Time) -> Vec<Deadlock> {
        let deadlock = |(at, cycle): &(Time, Vec<Wait>)| Deadlock {
            ago_ms: now.since(*at).as_millis() as u64,
            cycle: cycle.clone(),
        };
        self.recent.iter().map(deadlock).collect()
    }

    fn condemn(&mut self, now: Time, accusation: &Accusation) {
        let steps = accusation.steps.iter().take(accusation.cycle_length as usize);
        let cycle: Vec<_> = steps
            .map(|step| {
                let (server, key) = (step.server.clone(), Bytes::copy_from_slice(&step.key));
                Wait { waiter: step.waiter, host: step.queue.host, server, key }
            })
            .collect();
        self.recent_steps += cycle.len();
        while self.recent_steps > RECENT_STEPS_MAX
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.recent_steps -= oldest.len();
        }
        self.recent.push_back((now, cycle.clone()));
        self.condemned.insert(accusation.precedence.victim);
        self.cycles.push_back(cycle);
    }
}

/// The steps lead from the victim round to it, and nobody in them waits for an outsider. Servers vouch only
/// for claims, so without this an accuser's mistake could make a false victim.
fn is_closed(Accusation { steps, cycle_length, precedence, .. }: &Accusation) -> bool {
    let members: BTreeSet<_> = steps.iter().map(|step| step.waiter).collect();
    let is_held = |step: &Step| {
        let is_inside = |edge: &Edge| edge.waiter == step.waiter && members.contains(&edge.blocker);
        !step.edges.is_empty() && step.edges.iter().all(is_inside)
    };
    let cycle = steps.get(..*cycle_length as usize).unwrap_or_default();
    let mut pairs = cycle.iter().zip(cycle.iter().cycle().skip(1));
    cycle.first().is_some_and(|step| step.waiter == precedence.victim)
        && pairs.all(|(step, next)| step.edges.iter().any(|edge| edge.blocker == next.waiter))
        && steps.iter().all(is_held)
}

/// Each step becomes a queue of one waiter. The accused counts as the youngest, so that it is chosen again.
fn knot_of(Accusation { steps, precedence, .. }: &Accusation) -> Option<Knot> {
    let claim = |id, txn, standing: Standing| {
        let age = if txn == precedence.victim { u64::MAX } else { 0 };
        Claim { id, txn, age, exclusive: true, standing: standing.into(), ..Claim::default() }
    };
    let queue = |Step { waiter, queue, server, key, edges }: &Step| {
        let holds = edges.iter().map(|it| claim(it.obstacle, it.blocker, Standing::Holding));
        let claims = holds.chain([claim(edges[0].wait, *waiter, Standing::Queued)]).collect();
        // Only at a pool does a step have several edges, or a holder wait for itself.
        let pool = edges.len() > 1 || edges[0].blocker == *waiter;
        Arc::new(Queue { id: *queue, server: server.clone(), key: key.clone(), pool, claims })
    };
    let members = steps.iter().map(|step| step.waiter).collect();
    graph::knot_of(precedence.victim, steps.iter().map(queue).collect(), members)
}
