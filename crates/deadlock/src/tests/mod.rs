//! What one host's detector spends on reports and questions, whatever their number and their ids.

mod knots;

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    hash::BuildHasher,
    time::Duration,
};

use amalgam_wire::deadlock::{
    Active, AskActive, AskNeighbours, AskStands, Change, Close, Neighbours, Open, Queue, QueueId,
    Rank, Standing, Testimony, Waits, change,
};
use rustc_hash::FxBuildHasher;

use super::*;

const START: Time = Time(1 << 40);

/// So many transactions that were born here long ago, and have called every server.
#[derive(Default)]
struct Crowd {
    size: u64,
    callee: Cell<HostId>,
    looks: Cell<usize>,
}

fn txn(sequence: u64) -> TxnId {
    TxnId { birth: 0, term: 1, sequence }
}

impl Transactions for Crowd {
    fn is_active(&self, _: TxnId) -> bool {
        true
    }

    fn is_ending(&self, _: TxnId) -> bool {
        false
    }

    fn arrivals(&self) -> impl Iterator<Item = (TxnId, Time)> {
        (0..self.size).map(|it| (txn(it), Time(0))).inspect(|_| self.looks.update(|it| it + 1))
    }

    fn deadline(&self, _: TxnId) -> Option<Time> {
        Some(Time(u64::MAX))
    }

    fn age(&self, txn: TxnId) -> Option<u64> {
        Some(txn.sequence)
    }

    fn callees(&self, _: TxnId) -> Vec<HostId> {
        vec![self.callee.get()]
    }

    fn superior(&self, _: TxnId) -> Option<HostId> {
        None
    }

    fn has_joined(&self, _: TxnId, _: SessionId) -> bool {
        true
    }

    fn server_name(&self, _: SessionId) -> Option<&str> {
        Some("s")
    }
}

#[derive(Default)]
struct Outbox {
    messages: VecDeque<(HostId, DetectorMessage)>,
    counters: BTreeMap<&'static str, u64>,
}

impl Sink for Outbox {
    fn send(&mut self, to: HostId, message: DetectorMessage) {
        self.messages.push_back((to, message));
    }

    fn reserve_notice(&mut self, _: SessionId) -> bool {
        true
    }

    fn notify(&mut self, _: SessionId, _: FromDetector) {}

    fn add(&mut self, counter: &'static str, amount: u64) {
        *self.counters.entry(counter).or_default() += amount;
    }
}

fn detector() -> Detector {
    Detector::new(0, 4, 1)
}

fn put(id: u64, txn: TxnId, standing: Standing) -> change::Kind {
    Claim { id, txn, exclusive: true, standing: standing.into(), ..Claim::default() }.into()
}

/// One turn, in which a server reports these changes to its queues.
fn report(detector: &mut Detector, now: Time, changes: impl Iterator<Item = (u64, change::Kind)>) {
    let changes = changes.map(|(queue, kind)| Change { queue, kind: Some(kind) }).collect();
    let request = ToDetector { kind: Some(Report { table: 0, changes }.into()) };
    let crowd = Crowd { size: 2, ..Crowd::default() };
    assert_eq!(detector.handle_request(now, SessionId(1), request, &crowd), []);
    detector.flush(now, &crowd, &mut Outbox::default());
}

/// The neighbours that it names after so long, and how many transactions it looks at for that.
fn neighbours(detector: &mut Detector, ms: u64, crowd: &Crowd) -> (Vec<HostId>, usize) {
    let ask = AskNeighbours { rank: Rank::default(), tries: ms as u32, entries_max: None };
    let now = START + Duration::from_millis(ms);
    let answer = detector.sweeps.neighbours(now, ask, &detector.queues, crowd);
    assert_eq!(answer.tries, ask.tries);
    (answer.hosts, crowd.looks.take())
}

#[test]
fn neighbours_that_were_dear_to_find_are_kept_but_not_for_long() {
    let (mut detector, crowd) = (detector(), Crowd { size: 5000, ..Crowd::default() });
    assert_eq!(neighbours(&mut detector, 0, &crowd), (vec![0], 5000));
    crowd.callee.set(1);
    (1..50).for_each(|ms| assert_eq!(neighbours(&mut detector, ms, &crowd), (vec![0], 0)));
    assert_eq!(neighbours(&mut detector, 50, &crowd), (vec![1], 5000));
}

#[test]
fn those_that_were_cheap_are_always_fresh() {
    let (mut detector, crowd) = (detector(), Crowd { size: 100, ..Crowd::default() });
    for host in 0..4 {
        crowd.callee.set(host);
        assert_eq!(neighbours(&mut detector, 0, &crowd), (vec![host], 100));
    }
}

/// What this thread takes for 40,000 queues, and a queue of as many holders, from their report through a sweep.
fn processor_time(id: impl Fn(u64) -> u64 + Clone) -> Duration {
    let clock = || nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap();
    let (mut detector, ids, began) = (detector(), (2..40_000).map(id), clock());
    let wait =
        |queue| [Open::default().into(), put(1, txn(1), Standing::Queued)].map(|it| (queue, it));
    let holds = ids.clone().map(|id| (0, put(id, txn(id), Standing::Holding)));
    report(&mut detector, START, ids.clone().chain([0]).flat_map(wait).chain(holds));
    for ms in (0..500).step_by(10) {
        report(&mut detector, START + Duration::from_millis(ms), [].into_iter());
    }
    report(&mut detector, START + Duration::from_millis(500), ids.map(|id| (id, Close {}.into())));
    (clock() - began).into()
}

#[test]
fn ids_that_would_collide_in_a_hash_table_cost_no_more_than_others() {
    // The hash multiplies and rotates. With the factor's inverse, ids differ only in bits that no table uses.
    let factor = FxBuildHasher.hash_one(1_u64).rotate_right(26);
    let better = |it: u64, _| it.wrapping_mul(2_u64.wrapping_sub(factor.wrapping_mul(it)));
    let inverse = (0..6).fold(factor, better);
    assert_eq!(FxBuildHasher.hash_one(inverse.wrapping_mul(7)), 7 << 26, "the hash has changed");
    let spread = processor_time(|id| id.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let colliding = processor_time(|id| id.wrapping_mul(inverse));
    assert!(colliding < 4 * spread, "{colliding:?}, against {spread:?}");
}

/// Each waits for a younger one that waits for nobody, so its search needs no other host and ends in the turn.
#[test]
fn a_crowd_of_suspects_is_searched_a_few_in_each_turn() {
    let (mut detector, crowd, mut out) = (detector(), Crowd::default(), Outbox::default());
    let queue = |id| {
        let claims = [put(0, txn(id + 1000), Standing::Holding), put(1, txn(id), Standing::Queued)];
        [Open::default().into()].into_iter().chain(claims).map(move |it| (id, it))
    };
    report(&mut detector, START, (0..100).flat_map(queue));
    let mut searches = vec![0];
    while let Some(due) = detector.searches.wake_at().filter(|_| searches.len() <= 5) {
        detector.flush(due, &crowd, &mut out);
        searches.extend(out.counters.get("searches").copied());
    }
    assert_eq!(searches, [0, 16, 32, 48, 64, 80]);
}

/// Each wait ends in the report that begins it, so none counts against a limit.
#[test]
fn suspects_do_not_pile_up_behind_a_server_that_reports_faster_than_they_are_looked_at() {
    let (mut detector, mut now) = (detector(), START);
    report(&mut detector, now, [(0, Open::default().into())].into_iter());
    for turn in 0..100 {
        let brief = |id| [put(id, txn(1), Standing::Queued), change::Kind::Remove(id)];
        let changes = (turn << 32..).take(10_000).flat_map(brief);
        now = now + Duration::from_micros(100);
        report(&mut detector, now, changes.map(|it| (0, it)));
    }
    let mut turns = 0;
    while let Some(due) = detector.searches.wake_at() {
        report(&mut detector, due, [].into_iter());
        turns += 1;
    }
    assert!(turns <= 300, "the next cycle's search would wait for {turns} turns");
}

/// Each of 32 hosts is full, and answers only once the sweep has stopped waiting for it.
#[test]
fn stragglers_do_not_take_a_sweep_beyond_its_limit() {
    let (mut post, mut out, mut now) = (Post::new(0, 33), Outbox::default(), START);
    let mut sweep = sweep::Sweep::begin(now, 1, Rank::default(), &mut post);
    let all = Neighbours { hosts: (1..33).collect(), ..Neighbours::default() };
    sweep.handle_neighbours(now, routes::direct(0), all, &mut post);
    let full = Neighbours { tries: 1, has_waits: true, entries: 1 << 17, ..Neighbours::default() };
    let mut rations = BTreeMap::new();
    for host in 1..33 {
        sweep.handle_neighbours(now, routes::direct(host), full.clone(), &mut post);
        now = now + Duration::from_millis(200);
        post.handle_time(now);
        sweep.handle_time(now, &mut post);
        post.flush(now, &mut out);
        while let Some((to, message)) = out.messages.pop_front() {
            for letter in message.letters {
                if let Some(Kind::AskWaits(AskWaits { tries, entries_max, .. })) = letter.kind {
                    rations.insert(to, full.entries.min(entries_max.unwrap_or(u32::MAX)));
                    sweep.handle_waits(now, to, Waits { tries, parts: 1, ..Waits::default() });
                }
            }
        }
    }
    assert!(rations.len() == 32 && rations.values().all(|&it| it >= (1 << 18) / 33), "{rations:?}");
    assert!(rations.values().sum::<u32>() <= 1 << 19, "{rations:?}");
}

/// How many a sweep turns away of a ring that is beyond the limit, if its host is paused for so many
/// milliseconds before the last host answers, and before it begins to choose.
fn turned_away_from_a_ring(pauses_ms: [u64; 2]) -> usize {
    const MEMBERS: u64 = 70_000;
    let (mut post, [first, second]) = (Post::new(0, 2), pauses_ms.map(Duration::from_millis));
    let mut sweep = sweep::Sweep::begin(START, 1, Rank::default(), &mut post);
    let full = Neighbours { tries: 1, hosts: vec![1], has_waits: true, ..Neighbours::default() };
    sweep.handle_neighbours(START, routes::direct(0), full, &mut post);
    let claim = |id: u64, standing: Standing| {
        let (txn, standing) = (txn(id % MEMBERS), standing.into());
        Claim { id, txn, age: txn.sequence, exclusive: true, standing, ..Claim::default() }
    };
    let queues = (0..MEMBERS).map(|queue| Queue {
        id: QueueId { queue, ..QueueId::default() },
        claims: vec![claim(queue, Standing::Holding), claim(queue + 1, Standing::Queued)],
        ..Queue::default()
    });
    let active = (0..MEMBERS).map(|it| Active { txn: txn(it), left_ms: 20_000 }).collect();
    let waits = Waits { tries: 1, parts: 1, queues: queues.collect(), active, ..Waits::default() };
    sweep.handle_waits(START, 0, waits);
    sweep.handle_time(START, &mut post);

    sweep.handle_neighbours(START + first, routes::direct(1), Neighbours::default(), &mut post);
    sweep.handle_time(START + first, &mut post);
    assert!(sweep.is_complete());
    let mut untangling = sweep.take_graph().unwrap();
    while !untangling.is_done() {
        untangling.advance(START + first + second);
    }
    untangling.take_turned_away().len()
}

#[test]
fn a_sweep_that_was_paused_while_it_gathered_turns_nobody_away() {
    assert!(turned_away_from_a_ring([100, 100]) > 0);
    assert_eq!(turned_away_from_a_ring([10_000, 0]), 0);
    assert_eq!(turned_away_from_a_ring([0, 10_000]), 0);
}

/// The waits that took up its room may be long gone.
#[test]
fn nor_does_it_put_a_host_on_rations() {
    for (pause_ms, rations_due) in [(100, 2), (10_000, 0)] {
        let (mut post, mut out) = (Post::new(0, 5), Outbox::default());
        let mut sweep = sweep::Sweep::begin(START, 1, Rank::default(), &mut post);
        let all = Neighbours { hosts: (1..5).collect(), ..Neighbours::default() };
        sweep.handle_neighbours(START, routes::direct(0), all, &mut post);
        let full =
            Neighbours { tries: 1, has_waits: true, entries: 1 << 17, ..Neighbours::default() };
        for host in 1..5 {
            sweep.handle_neighbours(START, routes::direct(host), full.clone(), &mut post);
        }
        for host in 1..3 {
            sweep.handle_waits(START, host, Waits { tries: 1, parts: 1, ..Waits::default() });
        }
        let now = START + Duration::from_millis(pause_ms);
        post.handle_time(now);
        sweep.handle_time(now, &mut post);
        post.flush(now, &mut out);
        let mut rations = 0;
        while let Some((_, message)) = out.messages.pop_front() {
            for letter in message.letters {
                if let Some(Kind::AskWaits(AskWaits { entries_max: Some(_), .. })) = letter.kind {
                    rations += 1;
                }
            }
        }
        assert_eq!((rations, sweep.is_complete()), (rations_due, rations_due == 0));
    }
}
