//! Takes what a sweep has gathered to its victims, a little in each turn of the event loop.

use amalgam_wire::deadlock::Accusation;

use super::{
    graph::{Builder, Knots},
    knot::{Culling, Knot, VISITS_PER_TURN},
};
use crate::Time;

/// About how often each node of a knot is visited before its victims are chosen.
const VISITS_PER_NODE: usize = 16;

pub(super) enum Untangling {
    Building(Box<Builder>),
    Choosing(Knots, Option<Work>),
    Done,
}

/// A knot that takes several turns.
pub(super) enum Work {
    Made(Box<Knot>),
    Culling(Box<Culling>),
}

impl Untangling {
    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done)
    }

    pub fn advance(&mut self, now: Time) -> Vec<Accusation> {
        let (mut accusations, mut visits) = (Vec::new(), 0);
        match self {
            Self::Building(builder) => {
                if builder.advance() {
                    *self = Self::Choosing(builder.knots(), None);
                }
            }
            Self::Choosing(knots, work) => {
                while visits < VISITS_PER_TURN {
                    match work.take() {
                        Some(Work::Made(knot)) => {
                            visits += VISITS_PER_NODE * knot.size();
                            let (victims, rest) = knot.choose(now);
                            accusations.extend(victims);
                            *work = rest.map(|rest| Work::Culling(rest.into()));
                        }
                        Some(Work::Culling(mut culling)) => {
                            visits += VISITS_PER_TURN;
                            accusations.extend(culling.advance());
                            *work = (!culling.is_done()).then_some(Work::Culling(culling));
                        }
                        None => {
                            let Some(knot) = knots.next() else {
                                *self = Self::Done;
                                break;
                            };
                            visits += knot.size();
                            *work = Some(Work::Made(knot.into()));
                        }
                    }
                }
            }
            Self::Done => {}
        }
        accusations
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use amalgam_wire::{
        TxnId,
        deadlock::{Claim, Queue, QueueId, Standing},
    };
    use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

    use super::*;

    fn txn(member: u64) -> TxnId {
        TxnId { birth: 0, term: 1, sequence: member }
    }

    /// Holders share, and waiters do not. A member's number is its age.
    fn queue(id: u64, holders: &[u64], standing: Standing, waiters: &[u64]) -> Queue {
        let holds = holders.iter().map(|&it| (it, Standing::Holding));
        let claims = (id << 32..).zip(holds.chain(waiters.iter().map(|&it| (it, standing))));
        let claims = claims.map(|(id, (age, standing))| {
            let (exclusive, standing) = (standing != Standing::Holding, standing.into());
            Claim { id, txn: txn(age), age, exclusive, standing, ..Claim::default() }
        });
        let id = QueueId { queue: id, ..QueueId::default() };
        Queue { id, claims: claims.collect(), ..Queue::default() }
    }

    /// The accusations of one sweep, and how many turns of the event loop they took.
    fn sweep(queues: &[Queue], active: &BTreeSet<u64>) -> (Vec<Accusation>, usize) {
        let active = active.iter().map(|&it| (txn(it), 20_000 + it as u32 / 4)).collect();
        let builder = Builder::new(queues.iter().cloned().map(Arc::new).collect(), active);
        let (mut untangling, mut all, mut turns) =
            (Untangling::Building(builder.into()), vec![], 0);
        while !untangling.is_done() {
            all.extend(untangling.advance(Time(1 << 40)));
            turns += 1;
        }
        (all, turns)
    }

    /// One sweep names victims that can all be confirmed at once, and leaves no cycle. Gives its turns.
    fn turns_to_undo(queues: &[Queue], members: u64) -> usize {
        let mut active = BTreeSet::from_iter(0..members);
        let (accusations, turns) = sweep(queues, &active);
        accusations.iter().for_each(|it| assert!(active.remove(&it.precedence.victim.sequence)));
        let others = accusations.iter().flat_map(|it| &it.steps[1..]);
        others.for_each(|step| assert!(active.contains(&step.waiter.sequence)));
        assert_eq!(sweep(queues, &active).0.len(), 0, "cycles are left");
        turns
    }

    /// Each member has a lock, and wants those of some others.
    fn random_knot(members: u64, wants: usize) -> Vec<Queue> {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut waiters, mut order) = (vec![vec![]; members as usize], Vec::from_iter(0..members));
        order.shuffle(&mut random);
        for member in order {
            for _ in 0..wants {
                let other = (member + random.random_range(1..members)) % members;
                waiters[other as usize].push(member);
            }
        }
        waiters.iter_mut().for_each(Vec::dedup);
        (0..).zip(waiters).map(|(id, it)| queue(id, &[id], Standing::Queued, &it)).collect()
    }

    #[test]
    fn a_knot_of_64_000_waits_is_undone_in_one_sweep_of_few_steps() {
        for (members, wants, turns_max) in [(32_000, 2, 550), (16_000, 4, 280), (4_000, 16, 120)] {
            let turns = turns_to_undo(&random_knot(members, wants), members);
            assert!(turns < turns_max, "{turns} turns");
        }
    }

    // Known issue: journal/bug-knots-have-no-limit.md
    #[test]
    #[should_panic(expected = "too many turns for 3 s")]
    fn so_is_one_of_twice_as_many() {
        let (_, turns) = sweep(&random_knot(64_000, 2), &BTreeSet::from_iter(0..64_000));
        // A turn takes about 3 ms, and gathering and confirming need their time too.
        assert!(turns < 700, "too many turns for 3 s: {turns}");
    }

    #[test]
    fn so_is_a_crowd_of_upgrades() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut orders = [(); 2].map(|()| Vec::from_iter(0..20_000));
        orders.iter_mut().for_each(|order| order.shuffle(&mut random));
        let turns = turns_to_undo(&[queue(0, &orders[0], Standing::Upgrading, &orders[1])], 20_000);
        assert!(turns < 300, "{turns} turns");
    }

    /// Each of many victims is stuck only because all the holders of a pool are, so each accusation has them all.
    #[test]
    fn a_knot_that_is_made_to_be_hard_gets_only_its_share() {
        let (holders, others) = (Vec::from_iter(0..200), Vec::from_iter(200..2000));
        let mut queues = vec![queue(0, &others, Standing::Queued, &[0])];
        for member in 1..2000 {
            let holders = if member < 200 { &holders[..1] } else { &holders[..] };
            let holders = if member < 230 || member % 16 == 0 { holders } else { &holders[..1] };
            queues
                .push(Queue { pool: true, ..queue(member, holders, Standing::Queued, &[member]) });
        }
        let claims: usize = queues.iter().map(|queue| queue.claims.len()).sum();
        let (accusations, turns) = sweep(&queues, &BTreeSet::from_iter(0..2000));
        assert!(
            !accusations.is_empty() && turns * VISITS_PER_TURN < 1200 * claims,
            "{turns} turns"
        );
    }
}
