//! Takes what a sweep has gathered to its victims, a little in each turn of the event loop.
//!
//! A victim is accused of one cycle. If that cannot be confirmed, it must not keep the victim's other cycles
//! standing. So a sweep takes up to five *looks*, from the claims that are surest to be confirmed to the least
//! sure, and each leaves out the victims of those before. An earlier look's accusations also have precedence.

use std::time::Duration;

use amalgam_wire::{
    Time, TxnId,
    deadlock::{Accusation, Look, Queue},
};
use rustc_hash::FxHashMap;

use super::{
    graph::{Builder, Knots, Queues},
    knot::{Culling, Knot, VISITS_PER_TURN},
};

/// About how often each node of a knot is visited before its victims are chosen.
const VISITS_PER_NODE: usize = 16;

/// Choosing victims takes more than linear time, and for knots with so many waits it takes about half of the 3 s.
/// The waiters that are too many are turned away as overload.
const KNOT_WAITS_MAX: usize = 1 << 16;
/// Only waits for many holders each come to so many nodes.
const KNOT_NODES_MAX: usize = 4 * KNOT_WAITS_MAX;
/// A knot of up to so many nodes never loses more than one member for the sake of those limits, if one is enough.
const THINNED_NODES_MAX: usize = 1 << 15;

/// Those limits assume a core. A host that is short of one stops judging after so long, and turns away the
/// suspects that are left. It never does so in a look whose knots have fewer waits than this.
const JUDGING_TIME_MAX: Duration = Duration::from_millis(1500);
const JUDGED_WAITS_MIN: usize = KNOT_WAITS_MAX / 2;
/// A longer turn was a pause. Others have swept meanwhile, so it is no reason to turn anybody away.
const TURN_MAX: Duration = Duration::from_millis(100);
/// After a pause of this length any of its waits may have ended, so it only accuses, which is confirmed.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Untangling {
    /// With the milliseconds that each has left. Victims are taken out.
    active: FxHashMap<TxnId, u32>,
    /// Those that are not finished, the present one last, and the queues of each.
    looks: Vec<(Look, Queues)>,
    /// None between two looks.
    stage: Option<Stage>,
    turned_away: Vec<TxnId>,
    last_turn: Option<Time>,
    spent: Duration,
    is_stale: bool,
    /// The waits in the large knots of this look. A sum over the looks would count the same waits again.
    judged_waits: usize,
    /// The last look whose knots were thinned.
    thinned: Option<Look>,
}

enum Stage {
    Building(Box<Builder>),
    /// The knots are too many, so those that one victim undoes are taken out first.
    Thinning(Knots),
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
        let looks = [overdue, Some(Look::Usual), lasting].into_iter().flatten();
        let looks = looks.map(|look| (look, queues.clone())).collect();
        let (stage, turned_away, last_turn, spent, is_stale, judged_waits, thinned) =
            Default::default();
        Self {
            active,
            looks,
            stage,
            turned_away,
            last_turn,
            spent,
            is_stale,
            judged_waits,
            thinned,
        }
    }

    /// Puts before the others a look without some of the first one's lasting queues, unless those are none or all.
    pub fn first_without(mut self, look: Look, is_doubted: impl Fn(&Queue) -> bool) -> Self {
        let first = self.looks.last().map(|(_, queues)| queues.iter()).unwrap_or_default();
        let lasting = first.filter(|it| !it.is_lasting.is_empty());
        if lasting.clone().any(|it| is_doubted(it)) {
            let blameless: Queues = lasting.filter(|it| !is_doubted(it)).cloned().collect();
            self.looks.extend((!blameless.is_empty()).then_some((look, blameless)));
        }
        self
    }

    /// Its waits were complete at this time, and stale already if its host had been paused.
    pub fn gathered_at(self, at: Time, is_stale: bool) -> Self {
        Self { last_turn: Some(at), is_stale, ..self }
    }

    pub fn is_done(&self) -> bool {
        self.looks.is_empty()
    }

    pub fn take_turned_away(&mut self) -> Vec<TxnId> {
        std::mem::take(&mut self.turned_away)
    }

    pub fn advance(&mut self, now: Time) -> Vec<Accusation> {
        let Some(&(look, ref queues)) = self.looks.last() else { return Vec::new() };
        let turn = self.last_turn.replace(now).map_or(Duration::ZERO, |last| now.since(last));
        self.spent += turn.min(TURN_MAX);
        self.is_stale |= turn >= STALE_AFTER;
        let builder = || Builder::new(queues.clone(), self.active.clone(), look);
        match self.stage.get_or_insert_with(|| Stage::Building(builder().into())) {
            Stage::Building(builder) => {
                if builder.advance() {
                    let knots = builder.knots();
                    self.begin_choosing(knots, look);
                }
                Vec::new()
            }
            Stage::Thinning(knots) => {
                let (accusations, is_done) = thin(now, knots);
                accusations.iter().for_each(|it| _ = self.active.remove(&it.precedence.victim));
                self.stage.take_if(|_| is_done);
                accusations
            }
            Stage::Choosing(knots, work) => {
                let (accusations, is_done) = choose(now, knots, work);
                accusations.iter().for_each(|it| _ = self.active.remove(&it.precedence.victim));
                if let Some(Work::Culling(culling)) = work
                    && look != Look::Overdue
                    && !self.is_stale
                    && self.judged_waits >= JUDGED_WAITS_MIN
                    && self.spent >= JUDGING_TIME_MAX
                {
                    for txn in culling.give_up() {
                        self.active.remove(&txn);
                        self.turned_away.push(txn);
                    }
                }
                if is_done {
                    self.stage = None;
                    self.looks.pop();
                }
                accusations
            }
        }
    }

    /// If the knots are too large, the look begins again without their surplus.
    fn begin_choosing(&mut self, mut knots: Knots, look: Look) {
        let surplus = knots.surplus(KNOT_WAITS_MAX, KNOT_NODES_MAX);
        if surplus.is_empty() {
            self.judged_waits = knots.waits();
            self.stage = Some(Stage::Choosing(knots, None));
            return;
        }
        if self.thinned.replace(look) != Some(look) && knots.keep_up_to(THINNED_NODES_MAX) {
            self.stage = Some(Stage::Thinning(knots));
            return;
        }
        self.stage = None;
        surplus.iter().for_each(|txn| _ = self.active.remove(txn));
        // The waits of a server that does not answer may be long gone.
        if look != Look::Overdue && !self.is_stale {
            self.turned_away.extend(surplus);
        }
    }
}

/// As many sole victims as one turn has time for, and whether those were the last.
fn thin(now: Time, knots: &mut Knots) -> (Vec<Accusation>, bool) {
    let (mut accusations, mut visits) = (Vec::new(), 0);
    while visits < VISITS_PER_TURN {
        let Some(knot) = knots.next() else { return (accusations, true) };
        visits += VISITS_PER_NODE * knot.size();
        accusations.extend(knot.choose_one(now, &mut knot.finder()).into_iter().flatten());
    }
    (accusations, false)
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

    // Known issue: journal/bugs/knots-on-starved-hosts.md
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

    /// Who is aborted by a sweep whose nth turn takes so many milliseconds, how many as overload, and when it ends.
    fn timed_sweep(members: u64, turn_ms: impl Fn(u64) -> u64) -> (BTreeSet<u64>, usize, Duration) {
        let queues = random_knot(members, 2).into_iter().map(Arc::new).collect();
        let active = (0..members).map(|it| (txn(it), 20_000)).collect();
        let (mut untangling, mut now, mut turns) = (Untangling::new(queues, active), Time(0), 0);
        let mut aborted = Vec::new();
        while !untangling.is_done() {
            aborted.extend(untangling.advance(now).iter().map(|it| it.precedence.victim));
            (now, turns) = (now + Duration::from_millis(turn_ms(turns)), turns + 1);
        }
        let turned_away = untangling.take_turned_away();
        let aborted = aborted.iter().chain(&turned_away).map(|it| it.sequence).collect();
        (aborted, turned_away.len(), now.since(Time(0)))
    }

    #[test]
    fn a_sweep_with_a_part_of_a_core_leaves_no_cycle_and_ends_in_time() {
        for turn_ms in [9, 30] {
            let (aborted, _, took) = timed_sweep(32_000, |_| turn_ms);
            assert!(took < Duration::from_secs(2), "{took:?}");
            assert!(aborted.len() < 32_000 / 3, "{} were aborted", aborted.len());
            let left = (0..32_000).filter(|it| !aborted.contains(it)).collect();
            assert_eq!(sweep(&random_knot(32_000, 2), &left).0.len(), 0, "cycles are left");
        }
    }

    #[test]
    fn it_turns_nobody_away_for_a_pause_or_from_20_000_waits() {
        assert_eq!(timed_sweep(32_000, |turn| if turn == 50 { 10_000 } else { 3 }).1, 0);
        assert_eq!(timed_sweep(10_000, |_| 100).1, 0);
    }

    /// The waits that it has gathered may all have ended by then.
    #[test]
    fn nor_on_the_word_of_waits_from_before_a_long_pause() {
        assert_eq!(timed_sweep(32_000, |turn| if turn == 50 { 10_000 } else { 9 }).1, 0);
        assert_eq!(timed_sweep(40_000, |turn| if turn == 0 { 10_000 } else { 3 }).1, 0);
    }

    /// Who is turned away by a sweep with a third of a core, if so many of the queues have lasted. It must end in time.
    fn turned_away_in_two_looks(mut queues: Vec<Queue>, lasting: usize) -> Vec<TxnId> {
        queues[..lasting].iter_mut().for_each(|it| it.is_lasting = vec![true; it.claims.len()]);
        let active = queues.iter().map(|it| (it.claims[0].txn, 20_000)).collect();
        let mut untangling = Untangling::new(queues.into_iter().map(Arc::new).collect(), active);
        let mut now = Time(0);
        while !untangling.is_done() {
            untangling.advance(now);
            now = now + Duration::from_millis(9);
        }
        assert!(now.since(Time(0)) < Duration::from_secs(2), "{:?}", now.since(Time(0)));
        untangling.take_turned_away()
    }

    #[test]
    fn nor_from_32_000_waits_that_it_meets_in_two_looks() {
        assert_eq!(turned_away_in_two_looks(random_knot(16_000, 2), 14_400).len(), 0);
    }

    #[test]
    fn nor_from_a_young_knot_of_middling_size_after_a_large_one_has_taken_its_time() {
        let mut young = random_knot(3000, 2);
        for queue in &mut young {
            queue.id.queue += 1 << 20;
            queue.claims.iter_mut().for_each(|it| it.txn.sequence += 1 << 20);
        }
        let turned_away =
            turned_away_in_two_looks([random_knot(28_000, 2), young].concat(), 28_000);
        assert!(!turned_away.is_empty(), "the large one took too little time");
        assert_eq!(turned_away.iter().filter(|it| it.sequence >= 1 << 20).count(), 0);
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

    /// The cycle passes 1,000 bystanders in a queue. Each of 200 others waits 600 times for pools that only it holds.
    #[test]
    fn nor_does_one_through_a_long_queue_beside_a_crowd_of_knots_that_count() {
        let waiters = Vec::from_iter(2..1002).into_iter().chain([1]).collect::<Vec<_>>();
        let cycle =
            [queue(0, &[0], Standing::Queued, &waiters), queue(1, &[1], Standing::Queued, &[0])];
        let member = |id| [2000 + id % 200];
        let pool =
            |id| Queue { pool: true, ..queue(id, &member(id), Standing::Queued, &member(id)) };
        let queues = cycle.into_iter().chain((2..120_002).map(pool)).map(Arc::new).collect();
        let mut untangling = Untangling::new(queues, (0..2200).map(|it| (txn(it), 0)).collect());
        let mut victims = Vec::new();
        while !untangling.is_done() {
            victims.extend(untangling.advance(Time(0)).iter().map(|it| it.precedence.victim));
        }
        let turned_away = untangling.take_turned_away();
        assert_eq!(turned_away.iter().filter(|it| it.sequence < 2000).count(), 0);
        assert_eq!(victims.iter().filter(|it| it.sequence < 2000).count(), 1);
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
