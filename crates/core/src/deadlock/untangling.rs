//! Takes what a sweep has gathered to its victims, a little in each turn of the event loop.
//!
//! A victim is accused of one cycle. If that cannot be confirmed, it must not keep the victim's other cycles
//! standing. So a sweep takes up to three *looks*, from the claims that are surest to be confirmed to the least
//! sure, and each leaves out the victims of those before. An earlier look's accusations also have precedence.

use amalgam_wire::{
    TxnId,
    deadlock::{Accusation, Look},
};
use rustc_hash::FxHashMap;

use super::{
    graph::{Builder, Knots, Queues},
    knot::{Culling, Knot, VISITS_PER_TURN},
};
use crate::Time;

/// About how often each node of a knot is visited before its victims are chosen.
const VISITS_PER_NODE: usize = 16;

/// Choosing victims takes more than linear time, and for knots with so many waits it takes about half of the 3 s.
/// The waiters that are too many are turned away as overload.
const KNOT_WAITS_MAX: usize = 1 << 16;
/// Only waits for many holders each come to so many nodes.
const KNOT_NODES_MAX: usize = 4 * KNOT_WAITS_MAX;

pub(super) struct Untangling {
    queues: Queues,
    /// With the milliseconds that each has left. Victims are taken out.
    active: FxHashMap<TxnId, u32>,
    /// Those that are not finished, the present one last.
    looks: Vec<Look>,
    /// None between two looks.
    stage: Option<Stage>,
    turned_away: Vec<TxnId>,
}

enum Stage {
    Building(Box<Builder>),
    Choosing(Knots, Option<Work>),
}

/// A knot that takes several turns.
enum Work {
    Made(Box<Knot>),
    Culling(Box<Culling>),
}

impl Untangling {
    pub fn new(queues: Queues, active: FxHashMap<TxnId, u32>) -> Self {
        let overdue = queues.iter().any(|it| it.is_overdue()).then_some(Look::Overdue);
        let lasting = queues.iter().any(|it| !it.is_lasting.is_empty()).then_some(Look::Lasting);
        let looks = [overdue, Some(Look::Usual), lasting].into_iter().flatten().collect();
        Self { queues, active, looks, stage: None, turned_away: Vec::new() }
    }

    pub fn is_done(&self) -> bool {
        self.looks.is_empty()
    }

    pub fn take_turned_away(&mut self) -> Vec<TxnId> {
        std::mem::take(&mut self.turned_away)
    }

    pub fn advance(&mut self, now: Time) -> Vec<Accusation> {
        let Some(&look) = self.looks.last() else { return Vec::new() };
        let builder = || Builder::new(self.queues.clone(), self.active.clone(), look);
        match self.stage.get_or_insert_with(|| Stage::Building(builder().into())) {
            Stage::Building(builder) => {
                if builder.advance() {
                    let knots = builder.knots();
                    self.begin_choosing(knots, look);
                }
                Vec::new()
            }
            Stage::Choosing(knots, work) => {
                let (accusations, is_done) = choose(now, knots, work);
                accusations.iter().for_each(|it| _ = self.active.remove(&it.precedence.victim));
                if is_done {
                    self.stage = None;
                    self.looks.pop();
                }
                accusations
            }
        }
    }

    /// If the knots are too large, the look begins again without their surplus.
    fn begin_choosing(&mut self, knots: Knots, look: Look) {
        let surplus = knots.surplus(KNOT_WAITS_MAX, KNOT_NODES_MAX);
        self.stage = surplus.is_empty().then_some(Stage::Choosing(knots, None));
        surplus.iter().for_each(|txn| _ = self.active.remove(txn));
        // The waits of a server that does not answer may be long gone.
        if look != Look::Overdue {
            self.turned_away.extend(surplus);
        }
    }
}

/// As many victims as one turn has time for, and whether those were the last.
fn choose(now: Time, knots: &mut Knots, work: &mut Option<Work>) -> (Vec<Accusation>, bool) {
    let (mut accusations, mut visits) = (Vec::new(), 0);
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
                let Some(knot) = knots.next() else { return (accusations, true) };
                visits += knot.size();
                *work = Some(Work::Made(knot.into()));
            }
        }
    }
    (accusations, false)
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, sync::Arc};

    use amalgam_wire::deadlock::{Claim, Queue, QueueId, Standing};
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
        let queues = queues.iter().cloned().map(Arc::new).collect();
        let (mut untangling, mut all, mut turns) = (Untangling::new(queues, active), vec![], 0);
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

    #[test]
    fn so_is_one_of_twice_as_many() {
        let (_, turns) = sweep(&random_knot(64_000, 2), &BTreeSet::from_iter(0..64_000));
        // A turn takes about 3 ms, and gathering and confirming need their time too.
        assert!(turns < 700, "too many turns for 3 s: {turns}");
    }

    #[test]
    fn so_is_one_of_fewer_waits_for_many_holders_each() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut holders = || [(); 8].map(|()| random.random_range(0..50_000));
        let queues =
            Vec::from_iter((0..50_000).map(|id| queue(id, &holders(), Standing::Queued, &[id])));
        let (_, turns) = sweep(&queues, &BTreeSet::from_iter(0..50_000));
        assert!(turns < 550, "too many turns for 3 s: {turns}");
    }

    // Known issue: journal/bug-knots-on-starved-hosts.md
    #[test]
    #[should_panic(expected = "too many turns for 3 s")]
    fn so_is_one_within_the_limit_on_a_third_of_a_core() {
        let (_, turns) = sweep(&random_knot(32_000, 2), &BTreeSet::from_iter(0..32_000));
        assert!(3 * turns < 700, "too many turns for 3 s: {turns}");
    }

    #[test]
    fn so_is_a_crowd_of_upgrades() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut orders = [(); 2].map(|()| Vec::from_iter(0..20_000));
        orders.iter_mut().for_each(|order| order.shuffle(&mut random));
        let turns = turns_to_undo(&[queue(0, &orders[0], Standing::Upgrading, &orders[1])], 20_000);
        assert!(turns < 300, "{turns} turns");
    }

    /// Each of the others waits four times for a pool of which it is the only holder.
    #[test]
    fn a_ring_beside_a_crowd_of_smaller_knots_loses_one_victim_and_nobody_as_overload() {
        let ring = (0..8).map(|id| queue(id, &[(id + 1) % 8], Standing::Queued, &[id]));
        let pool = |id| Queue { pool: true, ..queue(id, &[id / 4], Standing::Queued, &[id / 4]) };
        let queues = ring.chain((32..80_000).map(pool)).map(Arc::new).collect();
        let mut untangling = Untangling::new(queues, (0..20_000).map(|it| (txn(it), 0)).collect());
        let mut victims = Vec::new();
        while !untangling.is_done() {
            victims.extend(untangling.advance(Time(0)).iter().map(|it| it.precedence.victim));
        }
        assert!(untangling.take_turned_away().iter().all(|it| it.sequence >= 8));
        assert_eq!(victims.iter().filter(|it| it.sequence < 8).count(), 1);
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
