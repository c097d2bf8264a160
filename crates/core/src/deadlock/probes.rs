//! Edge chasing, after Chandy, Misra and Haas: a probe follows waits from host to host and carries
//! its path, and one that comes back to its origin has found a cycle. It does not handle pools.
//!
//! A new wait sends a probe with a limit on its path. An old wait sends one again in every period,
//! with no limit, but only through older transactions, so just a cycle's youngest member goes round.
//! To be generous, probes see only excerpts of queues, though that can miss a cycle for good.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{Accusation, Edge, Precedence, Probe, Queue, Sighting, Standing, Step},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashSet;

use super::{
    Transactions,
    post::Post,
    queues::{ClaimId, Queues},
    searches::SWEEP_PERIOD,
};
use crate::Time;

const FIRST_PATH_MAX: usize = 12;
const MEMORY: Duration = Duration::from_secs(1);

pub(super) struct Probes {
    host: HostId,
    random: SmallRng,
    /// With whether the wait has been probed before.
    planned: BTreeSet<(Time, ClaimId, bool)>,
    /// Which probes have been at which transactions, lately and before that.
    seen: [FxHashSet<(u64, TxnId)>; 2],
    seen_since: Time,
}

impl Probes {
    pub fn new(host: HostId, seed: u64) -> Self {
        let (planned, seen, seen_since) = Default::default();
        Self { host, random: SmallRng::seed_from_u64(seed), planned, seen, seen_since }
    }

    pub fn handle_claim(&mut self, now: Time, claim: ClaimId) {
        self.planned.insert((now, claim, false));
    }

    pub fn handle_time(&mut self, now: Time, queues: &Queues, post: &mut Post) {
        if now.since(self.seen_since) > MEMORY {
            self.seen = [FxHashSet::default(), std::mem::take(&mut self.seen[0])];
            self.seen_since = now;
        }
        while let Some(&(due, claim, again)) = self.planned.first().filter(|it| it.0 <= now) {
            self.planned.remove(&(due, claim, again));
            let Some(excerpt) = queues.excerpt(claim) else { continue };
            self.planned.insert((now + SWEEP_PERIOD, claim, true));
            let probe = Probe { again, ..Probe::default() };
            chase(self.random.random(), &probe, &excerpt, post);
        }
    }

    pub fn handle_probe(
        &mut self,
        id: u64,
        probe: Probe,
        queues: &Queues,
        txns: &impl Transactions,
        post: &mut Post,
    ) {
        let txn = probe.target;
        if (txn.birth == self.host && !txns.is_active(txn))
            || self.seen[1].contains(&(id, txn))
            || !self.seen[0].insert((id, txn))
        {
            return;
        }
        txns.callees(txn).into_iter().for_each(|host| post.send(host, id, probe.clone()));
        let mut sighting = Sighting { txn, ..Sighting::default() };
        queues.add_waits(&mut sighting, false);
        let is_new = |queue: &&Queue| probe.path.last().is_none_or(|step| step.queue != queue.id);
        for excerpt in sighting.excerpts.iter().filter(is_new) {
            chase(id, &probe, excerpt, post);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.planned.first().map(|planned| planned.0)
    }
}

fn chase(id: u64, probe: &Probe, excerpt: &Queue, post: &mut Post) {
    let Some((wait, obstacles)) = excerpt.claims.split_last() else { return };
    let origin = probe.path.first().map_or(wait.txn, |step| step.waiter);
    let origin_age = probe.ages.first().copied().unwrap_or(wait.age);
    if probe.again && (wait.age, wait.txn) > (origin_age, origin) {
        return;
    }
    for obstacle in obstacles {
        let wanted = obstacle.standing() == Standing::Holding || probe.path.len() < 3;
        if obstacle.txn == wait.txn || !(obstacle.exclusive || wait.exclusive) || !wanted {
            continue;
        }
        let edge =
            Edge { wait: wait.id, waiter: wait.txn, obstacle: obstacle.id, blocker: obstacle.txn };
        let (server, key) = (excerpt.server.clone(), excerpt.key.clone());
        let mut next = Probe { target: obstacle.txn, ..probe.clone() };
        next.path.push(Step {
            waiter: wait.txn,
            queue: excerpt.id,
            server,
            key,
            edges: vec![edge],
        });
        next.ages.push(wait.age);
        if obstacle.txn == origin {
            accuse(id, next, post);
        } else if probe.again || next.path.len() < FIRST_PATH_MAX {
            post.send(obstacle.txn.birth, id, next);
        }
    }
}

fn accuse(id: u64, Probe { mut path, ages, .. }: Probe, post: &mut Post) {
    let Some(youngest) = (0..path.len()).max_by_key(|&at| (ages[at], path[at].waiter)) else {
        return;
    };
    path.rotate_left(youngest);
    let precedence = Precedence { youngest: true, age: ages[youngest], victim: path[0].waiter };
    let accusation = Accusation { cycle_length: path.len() as u32, steps: path, precedence };
    post.send(precedence.victim.birth, id, accusation);
}
