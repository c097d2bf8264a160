//! How many turns large knots take, from a sweep's queues to its victims, and who is turned away.

use std::{collections::BTreeSet, sync::Arc};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use super::*;
use crate::{knot::VISITS_PER_TURN, untangling::Untangling};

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

/// What one sweep has done.
#[derive(Default)]
struct Swept {
    accusations: Vec<Accusation>,
    turned_away: Vec<u64>,
    turns: usize,
    took: Duration,
}

impl Swept {
    fn victims(&self) -> impl Iterator<Item = u64> {
        self.accusations.iter().map(|it| it.precedence.victim.sequence)
    }
}

/// Its nth turn takes so many microseconds. Every server and root says yes.
fn timed_sweep(queues: &[Queue], active: &BTreeSet<u64>, turn_us: impl Fn(usize) -> u64) -> Swept {
    let active = active.iter().copied().map(txn).collect();
    let queues = queues.iter().cloned().map(Arc::new).collect();
    let mut untangling = Untangling::new(queues, active, START, false);
    let (mut confirmations, mut post) = (Confirmations::new(1), Post::new(0, 1));
    let (mut swept, mut out) = (Swept::default(), Outbox::default());
    while !untangling.is_done() || confirmations.wake_at().is_some() {
        let now = START + swept.took;
        for knot in untangling.advance(now) {
            let source = source_of_search(direct(0), Routes::default());
            let source = Source { give_up_at: untangling.give_up_at(), ..source };
            confirmations.begin(now, knot, source, &mut out);
        }
        post.turn_away(untangling.take_turned_away(), &Routes::default());
        confirmations.handle_time(now, &mut post, &mut out);
        while let Some(Letter { topic, kind: Some(kind), .. }) = post.poll_local() {
            match kind {
                Kind::AskActive(AskActive { question, .. })
                | Kind::AskStands(AskStands { question, .. }) => {
                    let yes = Testimony { question, yes: true, ended: vec![], at_us: Some(0) };
                    confirmations.handle_testimony(now, topic, yes);
                }
                Kind::Accusation(it) => swept.accusations.push(it),
                Kind::TurnAway(it) => {
                    swept.turned_away.extend(it.txns.iter().map(|it| it.sequence))
                }
                other => panic!("it has sent {other:?}"),
            }
        }
        swept.took += Duration::from_micros(turn_us(swept.turns));
        swept.turns += 1;
    }
    swept
}

/// The accusations of one sweep that never runs out of time, and how many turns of the event loop they took.
fn sweep(queues: &[Queue], active: &BTreeSet<u64>) -> (Vec<Accusation>, usize) {
    let swept = timed_sweep(queues, active, |_| 100);
    (swept.accusations, swept.turns)
}

/// One sweep names victims of which none could be spared, and leaves no cycle. Gives its turns.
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
fn a_knot_of_128_000_waits_is_undone_in_time() {
    let (_, turns) = sweep(&random_knot(64_000, 2), &BTreeSet::from_iter(0..64_000));
    // A turn takes about 3 ms, and gathering and confirming need their time too.
    assert!(turns < 700, "too many turns for 3 s: {turns}");
}

#[test]
fn a_knot_of_waits_for_many_holders_each_is_undone_in_time() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut holders = || [(); 8].map(|()| random.random_range(0..50_000));
    let queues =
        Vec::from_iter((0..50_000).map(|id| queue(id, &holders(), Standing::Queued, &[id])));
    let (_, turns) = sweep(&queues, &BTreeSet::from_iter(0..50_000));
    assert!(turns < 550, "too many turns for 3 s: {turns}");
}

#[test]
fn a_knot_within_the_limit_is_undone_in_time_on_a_third_of_a_core() {
    let (_, turns) = sweep(&random_knot(32_000, 2), &BTreeSet::from_iter(0..32_000));
    assert!(3 * turns < 700, "too many turns for 3 s: {turns}");
}

#[test]
fn a_crowd_of_upgrades_is_undone_in_one_sweep_of_few_steps() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut orders = [(); 2].map(|()| Vec::from_iter(0..20_000));
    orders.iter_mut().for_each(|order| order.shuffle(&mut random));
    let turns = turns_to_undo(&[queue(0, &orders[0], Standing::Upgrading, &orders[1])], 20_000);
    assert!(turns < 300, "{turns} turns");
}

/// A sweep of a random knot, whose nth turn takes so many milliseconds.
fn slow_sweep(members: u64, turn_ms: impl Fn(usize) -> u64) -> Swept {
    let active = BTreeSet::from_iter(0..members);
    timed_sweep(&random_knot(members, 2), &active, |turn| 1000 * turn_ms(turn))
}

#[test]
fn a_sweep_with_a_part_of_a_core_leaves_no_cycle_and_ends_in_time() {
    for turn_ms in [9, 30] {
        let swept = slow_sweep(32_000, |_| turn_ms);
        let aborted = BTreeSet::from_iter(swept.victims().chain(swept.turned_away.clone()));
        assert!(swept.took < Duration::from_secs(2), "{:?}", swept.took);
        assert!(aborted.len() < 32_000 / 3, "{} were aborted", aborted.len());
        let left = (0..32_000).filter(|it| !aborted.contains(it)).collect();
        assert_eq!(sweep(&random_knot(32_000, 2), &left).0.len(), 0, "cycles are left");
    }
}

#[test]
fn it_turns_nobody_away_for_a_pause_or_from_20_000_waits() {
    assert_eq!(slow_sweep(32_000, |turn| if turn == 50 { 10_000 } else { 3 }).turned_away, []);
    assert_eq!(slow_sweep(10_000, |_| 100).turned_away, []);
}

/// The waits that it has gathered may all have ended by then.
#[test]
fn nobody_is_turned_away_on_the_word_of_waits_from_before_a_long_pause() {
    assert_eq!(slow_sweep(32_000, |turn| if turn == 50 { 10_000 } else { 9 }).turned_away, []);
    assert_eq!(slow_sweep(40_000, |turn| if turn == 0 { 10_000 } else { 3 }).turned_away, []);
}

#[test]
fn nobody_is_turned_away_from_32_000_waits_on_a_third_of_a_core() {
    let swept = slow_sweep(16_000, |_| 9);
    assert!(swept.took < Duration::from_secs(2), "{:?}", swept.took);
    assert_eq!(swept.turned_away, []);
}

#[test]
fn nobody_is_turned_away_from_a_middling_knot_beside_one_that_takes_all_the_time() {
    let mut middling = random_knot(3000, 2);
    for queue in &mut middling {
        queue.id.queue += 1 << 20;
        queue.claims.iter_mut().for_each(|it| it.txn.sequence += 1 << 20);
    }
    let queues = [random_knot(28_000, 2), middling].concat();
    let active = queues.iter().map(|it| it.claims[0].txn.sequence).collect();
    let swept = timed_sweep(&queues, &active, |_| 18_000);
    assert!(swept.took < Duration::from_secs(2), "{:?}", swept.took);
    assert!(!swept.turned_away.is_empty(), "the large one took too little time");
    assert_eq!(swept.turned_away.iter().filter(|&&it| it >= 1 << 20).count(), 0);
}

/// Each of the others waits four times for a pool of which it is the only holder.
#[test]
fn a_ring_beside_a_crowd_of_smaller_knots_loses_one_victim_and_nobody_as_overload() {
    let ring = (0..8).map(|id| queue(id, &[(id + 1) % 8], Standing::Queued, &[id]));
    let pool = |id| Queue { pool: true, ..queue(id, &[id / 4], Standing::Queued, &[id / 4]) };
    let queues = Vec::from_iter(ring.chain((32..80_000).map(pool)));
    let swept = timed_sweep(&queues, &BTreeSet::from_iter(0..20_000), |_| 100);
    assert!(swept.turned_away.iter().all(|&it| it >= 8));
    assert_eq!(swept.victims().filter(|&it| it < 8).count(), 1);
}

/// The cycle passes 1,000 bystanders in a queue. Each of 200 others waits 600 times for pools that only it holds.
#[test]
fn a_cycle_through_a_long_queue_loses_one_victim_beside_a_crowd_of_knots_that_count() {
    let waiters = Vec::from_iter(2..1002).into_iter().chain([1]).collect::<Vec<_>>();
    let cycle =
        [queue(0, &[0], Standing::Queued, &waiters), queue(1, &[1], Standing::Queued, &[0])];
    let member = |id| [2000 + id % 200];
    let pool = |id| Queue { pool: true, ..queue(id, &member(id), Standing::Queued, &member(id)) };
    let queues = Vec::from_iter(cycle.into_iter().chain((2..120_002).map(pool)));
    let swept = timed_sweep(&queues, &BTreeSet::from_iter(0..2200), |_| 100);
    assert_eq!(swept.turned_away.iter().filter(|&&it| it < 2000).count(), 0);
    assert_eq!(swept.victims().filter(|&it| it < 2000).count(), 1);
}

/// Each of many victims is stuck only because all the holders of a pool are, so each accusation has them all.
#[test]
fn a_knot_that_is_made_to_be_hard_gets_only_its_share() {
    let (holders, others) = (Vec::from_iter(0..200), Vec::from_iter(200..2000));
    let mut queues = vec![queue(0, &others, Standing::Queued, &[0])];
    for member in 1..2000 {
        let holders = if member < 200 { &holders[..1] } else { &holders[..] };
        let holders = if member < 230 || member % 16 == 0 { holders } else { &holders[..1] };
        queues.push(Queue { pool: true, ..queue(member, holders, Standing::Queued, &[member]) });
    }
    let claims: usize = queues.iter().map(|queue| queue.claims.len()).sum();
    let (accusations, turns) = sweep(&queues, &BTreeSet::from_iter(0..2000));
    assert!(!accusations.is_empty() && turns * VISITS_PER_TURN < 1200 * claims, "{turns} turns");
}
