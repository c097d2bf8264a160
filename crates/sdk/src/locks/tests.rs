use amalgam_wire::deadlock::{Change, Check, Edge, Standing, change, to_detector};

use super::{Mode::*, *};

mod lines;

const START: Duration = Duration::ZERO;
const KEY: Bytes = Bytes::from_static(b"key");

fn txn(sequence: u64) -> TxnId {
    TxnId { birth: 0, term: 1, sequence }
}

fn hold(table: &mut LockTable, who: u64, mode: Mode) {
    assert_eq!(table.acquire(START, txn(who), who, KEY, mode), Acquired::Granted);
}

fn wait(table: &mut LockTable, who: u64, mode: Mode) -> Ticket {
    match table.acquire(START, txn(who), who, KEY, mode) {
        Acquired::Waiting(ticket) => ticket,
        Acquired::Granted => panic!("{who} did not have to wait"),
    }
}

fn release(table: &mut LockTable, who: u64) -> Vec<Ticket> {
    table.release(txn(who));
    std::iter::from_fn(|| table.poll_grant()).map(|grant| grant.ticket).collect()
}

fn changes(reporter: &mut impl Reporter) -> Vec<change::Kind> {
    match reporter.poll_detector(REPORT_AFTER).and_then(|request| request.kind) {
        Some(to_detector::Kind::Report(report)) => {
            report.changes.into_iter().filter_map(|Change { kind, .. }| kind).collect()
        }
        _ => Vec::new(),
    }
}

/// The edge from the last claim that is reported now to the first.
fn reported_edge(reporter: &mut impl Reporter) -> Edge {
    let changes = changes(reporter);
    let [_, change::Kind::Put(holder), .., change::Kind::Put(waiter)] = changes[..] else {
        panic!("no wait in {changes:?}");
    };
    Edge { wait: waiter.id, waiter: waiter.txn, obstacle: holder.id, blocker: holder.txn }
}

fn stands(reporter: &mut impl Reporter, table: u32, edge: Edge) -> bool {
    changes(reporter);
    let check = Check { id: 7, table, edges: vec![edge] };
    reporter.handle_detector(&FromDetector { kind: Some(check.into()) });
    match reporter.poll_detector(START).and_then(|request| request.kind) {
        Some(to_detector::Kind::Checked(checked)) => checked.stands,
        other => panic!("answered {other:?}"),
    }
}

#[test]
fn a_reader_waits_behind_a_waiting_writer() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Shared);
    let writer = wait(&mut table, 2, Exclusive);
    let readers = [wait(&mut table, 3, Shared), wait(&mut table, 4, Shared)];
    assert_eq!(table.waits_of(txn(4)).next().unwrap().blockers, [txn(2)]);
    assert!(!table.try_acquire(txn(5), KEY, Shared));
    assert_eq!(release(&mut table, 1), [writer]);
    assert_eq!(release(&mut table, 2), readers);
    release(&mut table, 3);
    release(&mut table, 4);
    assert!(table.is_empty());
}

#[test]
fn an_upgrade_goes_to_the_front() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Shared);
    hold(&mut table, 2, Shared);
    let writer = wait(&mut table, 3, Exclusive);
    let upgrade = wait(&mut table, 1, Exclusive);
    assert_eq!(release(&mut table, 2), [upgrade]);
    assert!(table.holds(txn(1), &KEY, Exclusive));
    assert_eq!(release(&mut table, 1), [writer]);
}

#[test]
fn a_second_request_for_a_key_does_not_queue_behind_those_who_wait_for_the_first() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Exclusive);
    let read = wait(&mut table, 2, Shared);
    wait(&mut table, 3, Exclusive);
    let write = wait(&mut table, 2, Exclusive);
    assert_eq!(release(&mut table, 1), [read, write]);
}

#[test]
fn a_cancelled_request_makes_way() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Shared);
    let write = wait(&mut table, 2, Exclusive);
    let reads = [wait(&mut table, 3, Shared), wait(&mut table, 2, Shared)];
    table.cancel(txn(2), write);
    assert_eq!(release(&mut table, 9), reads);
}

#[test]
fn a_short_wait_costs_no_message_and_no_timer() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Exclusive);
    wait(&mut table, 2, Exclusive);
    assert_eq!((table.poll_detector(START), table.wake_at()), (None, Some(REPORT_AFTER)));
    release(&mut table, 1);
    assert_eq!((table.wake_at(), table.poll_detector(REPORT_AFTER)), (None, None));
}

#[test]
fn a_hand_over_is_two_changes_however_long_the_queue() {
    let mut table = LockTable::new();
    hold(&mut table, 0, Exclusive);
    (1..100).for_each(|who| _ = wait(&mut table, who, Exclusive));
    changes(&mut table);
    release(&mut table, 0);
    let [change::Kind::Remove(_), change::Kind::Put(next)] = changes(&mut table)[..] else {
        panic!("not a hand-over");
    };
    assert_eq!((next.txn, next.standing()), (txn(1), Standing::Holding));
}

#[test]
fn an_edge_that_has_ended_does_not_return() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Exclusive);
    let ticket = wait(&mut table, 2, Exclusive);
    let edge = reported_edge(&mut table);
    assert!(stands(&mut table, 0, edge));
    table.cancel(txn(2), ticket);
    wait(&mut table, 2, Exclusive);
    assert!(!stands(&mut table, 0, edge));
}

#[test]
fn a_new_holder_voids_a_wait_for_any_but_not_a_wait_for_all() {
    let kinds: [(fn(_) -> _, _); 2] = [(Blockers::All, true), (Blockers::Any, false)];
    for (blockers, survives) in kinds {
        let mut waits = OwnWaits::new();
        let id = waits.begin(START, txn(1), 1, KEY, blockers(vec![txn(2)]));
        let edge = reported_edge(&mut waits);
        assert!(stands(&mut waits, 1, edge));
        waits.update(id, blockers(vec![txn(2), txn(3)]));
        assert_eq!(stands(&mut waits, 1, edge), survives);
        waits.end(id);
        assert!(!stands(&mut waits, 1, edge));
    }
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Asks as a server does, and says whether the transaction was let in.
fn ask(table: &mut LockTable, at_ms: u64, who: u64, marks: Marks) -> bool {
    let is_let_in = !table.turns_away(ms(at_ms), txn(who), &KEY, Exclusive, marks);
    if is_let_in {
        _ = table.acquire(ms(at_ms), txn(who), Rank { age: who, marks }, KEY, Exclusive);
    }
    is_let_in
}

const FRESH: Marks = Marks::empty();

#[test]
fn a_convoy_turns_nobody_away_as_it_gathers_or_drains() {
    let mut table = LockTable::new();
    assert!((0..1000).all(|who| ask(&mut table, who * 10, who, FRESH)));
    for step in 0..900 {
        release(&mut table, 2 * step);
        release(&mut table, 2 * step + 1);
        assert!(ask(&mut table, 10_000 + step * 10, 1000 + step, FRESH));
    }
}

#[test]
fn a_convoy_that_is_served_a_little_too_slowly_turns_nobody_away() {
    let mut table = LockTable::new();
    for who in 0..600 {
        assert!(ask(&mut table, who * 16, who, FRESH));
        if who > 200 && who % 6 != 0 {
            release(&mut table, who - 201 - (who / 6 - 33));
        }
    }
}

#[test]
fn a_crowd_that_comes_within_a_moment_turns_nobody_away() {
    let mut table = LockTable::new();
    for turn in 0..5000 {
        let comers = if turn < 140 { 20 * turn..20 * turn + 20 } else { turn + 2660..turn + 2661 };
        assert!(comers.into_iter().all(|who| ask(&mut table, 5 * turn, who, FRESH)), "at {turn}");
        release(&mut table, turn);
    }
}

/// A key that serves one in each turn of 5 ms.
#[derive(Default)]
struct HotKey {
    table: LockTable,
    turns: u64,
    /// The turn in which each that was let in asked.
    asked_in: Vec<u64>,
    served: usize,
}

impl HotKey {
    /// Says which of these were let in, and for how many milliseconds the one that is served has waited.
    fn turn<const N: usize>(&mut self, comers: [Marks; N]) -> ([bool; N], u64) {
        self.turns += 1;
        let let_in = comers.map(|marks| {
            let is_let_in = ask(&mut self.table, 5 * self.turns, self.asked_in.len() as u64, marks);
            self.asked_in.extend(is_let_in.then_some(self.turns));
            is_let_in
        });
        let asked_in = *self.asked_in.get(self.served).expect("the lock is never idle");
        release(&mut self.table, self.served as u64);
        self.served += 1;
        (let_in, 5 * (self.turns - asked_in))
    }
}

#[test]
fn a_key_at_three_times_its_limit_sheds_the_excess_and_is_normal_two_seconds_after() {
    for rush_ms in [1000, 1500, 3000, 30_000] {
        let mut key = HotKey::default();
        for turn in 0..rush_ms / 5 {
            let (_, waited_ms) = key.turn([FRESH; 3]);
            assert!(waited_ms <= if turn < 800 { 2500 } else { 100 }, "{waited_ms} ms at {turn}");
        }
        let backlog_ms = 5 * (key.asked_in.len() - key.served);
        assert!(backlog_ms <= 2000, "{backlog_ms} ms of work after a rush of {rush_ms} ms");
    }
}

#[test]
fn a_lasting_rush_keeps_the_lock_at_work_and_turns_nobody_away_before_it_is_far_behind() {
    let (mut key, mut is_shedding) = (HotKey::default(), false);
    for turn in 0..6000 {
        let behind_ms = 5 * (key.asked_in.len() - key.served);
        let (let_in, waited_ms) = key.turn([FRESH; 3]);
        if let_in.contains(&false) && !std::mem::replace(&mut is_shedding, true) {
            assert!(behind_ms >= 1500, "it sheds when it is {behind_ms} ms behind");
        }
        assert!(waited_ms < 9000, "served too late at {turn}");
    }
    assert!(is_shedding);
}

#[test]
fn after_a_rush_fresh_work_is_quick_while_retries_get_what_is_left() {
    for fresh in [FRESH, Marks::CAN_YIELD] {
        let mut key = HotKey::default();
        (0..1000).for_each(|_| _ = key.turn([FRESH; 3]));
        let old = Marks::BACKLOG | fresh;
        (0..50).for_each(|_| _ = key.turn([old; 5]));
        let mut retries = 0;
        for _ in 0..1000 {
            let (let_in, waited_ms) = key.turn([old, old, fresh]);
            assert!(let_in[2] && waited_ms <= 15, "{let_in:?} after {waited_ms} ms");
            let more = key.turn([old; 3]).0;
            retries += let_in[..2].iter().chain(&more).filter(|&&is_let_in| is_let_in).count();
        }
        assert!(retries >= 995, "{retries}");
    }
}

#[test]
fn an_old_retry_gets_its_turn_at_a_key_whose_queue_is_never_empty() {
    let (mut key, fresh) = (HotKey::default(), Marks::CAN_YIELD);
    key.turn([fresh; 3]);
    for _ in 0..100 {
        let old = Marks::CAN_YIELD | Marks::BACKLOG;
        assert_eq!(key.turn([fresh, old, old]).0, [true, true, false]);
        key.turn([fresh]);
        key.turn([fresh]);
    }
}

#[test]
fn a_lock_that_is_far_behind_turns_paced_tries_away_too() {
    let mut key = HotKey::default();
    (0..2000).for_each(|_| _ = key.turn([Marks::PACED; 3]));
    assert!(key.turn([Marks::PACED; 3]).1 <= 100);
}

#[test]
fn a_key_that_was_overloaded_lets_a_convoy_gather_later() {
    let mut key = HotKey::default();
    (0..1000).for_each(|_| _ = key.turn([FRESH; 3]));
    assert!((10_000..11_000).all(|who| ask(&mut key.table, 6100, who, FRESH)));
}

#[test]
fn whoever_has_tries_to_spare_joins_only_a_short_queue() {
    let let_in = |marks| {
        let mut table = LockTable::new();
        hold(&mut table, 0, Exclusive);
        (1..100).filter(|&who| ask(&mut table, 0, who, marks)).count()
    };
    let all = [FRESH, Marks::CAN_YIELD, Marks::CAN_YIELD | Marks::BACKLOG, Marks::BACKLOG];
    assert_eq!(all.map(let_in), [99, 2, 1, 99]);
}

#[test]
fn a_holder_of_other_locks_is_kept_only_from_the_long_queues_of_busy_locks() {
    let let_in = |handovers, at_ms| {
        let mut table = LockTable::new();
        assert!((0..=handovers).all(|who| ask(&mut table, 0, who, FRESH)));
        (0..=handovers).for_each(|who| _ = release(&mut table, who));
        assert!(ask(&mut table, 0, 99, Marks::WAITED));
        release(&mut table, 99);
        (100..200).filter(|&who| ask(&mut table, at_ms, who, Marks::MAY_HOLD_LOCKS)).count()
    };
    assert_eq!([let_in(0, 100), let_in(1, 100), let_in(1, 10_000)], [100, 5, 100]);
}

#[test]
fn a_draining_convoy_turns_nobody_away_whose_other_locks_are_not_contended() {
    for is_beside_contention in [false, true] {
        let (mut table, mut served) = (LockTable::new(), 0);
        // One comes every 7 ms. The lock stands still for a second and then drains, twice over.
        for who in 0..600 {
            if is_beside_contention {
                table.turns_away(ms(7 * who), txn(999), &"other".into(), Exclusive, Marks::WAITED);
            }
            assert!(ask(&mut table, 7 * who, who, Marks::MAY_HOLD_LOCKS), "{who} was turned away");
            let has_holder_waited = who == 1 && !is_beside_contention;
            let handovers = who / 150 % 2 * 2 + u64::from(has_holder_waited);
            for _ in 0..handovers.min(who - served) {
                // A wait for this very lock says nothing about others.
                assert!(ask(&mut table, 7 * who, served, Marks::WAITED | Marks::BLOCKER));
                release(&mut table, served);
                served += 1;
            }
        }
    }
}

#[test]
fn a_convoy_is_spared_although_the_first_to_join_it_as_it_drains_shares_an_early_turn() {
    let mut table = LockTable::new();
    table.turns_away(START, txn(999), &"other".into(), Exclusive, Marks::WAITED);
    hold(&mut table, 0, Exclusive);
    (1..20).for_each(|who| _ = wait(&mut table, who, if who == 3 { Shared } else { Exclusive }));
    release(&mut table, 0);
    for (who, mode) in [(20, Shared), (21, Exclusive)] {
        assert!(!table.turns_away(START, txn(who), &KEY, mode, Marks::MAY_HOLD_LOCKS));
    }
}

#[test]
fn nobody_is_turned_away_who_shares_a_turn_or_has_a_claim_already() {
    let mut table = LockTable::new();
    hold(&mut table, 0, Shared);
    for (who, mode) in [(1, Exclusive), (2, Shared), (3, Exclusive)] {
        wait(&mut table, who, mode);
    }
    let turned_away = [(0, Exclusive), (3, Exclusive), (4, Shared), (4, Exclusive)]
        .map(|(who, mode)| table.turns_away(START, txn(who), &KEY, mode, Marks::CAN_YIELD));
    assert_eq!(turned_away, [false, false, false, true]);
}

fn ask_as_blocker(table: &mut LockTable, age: u64, mode: Mode) -> Ticket {
    match table.acquire(START, txn(age), Rank { age, marks: Marks::BLOCKER }, KEY, mode) {
        Acquired::Waiting(ticket) => ticket,
        Acquired::Granted => panic!("{age} did not have to wait"),
    }
}

#[test]
fn a_reader_that_passes_a_convoy_does_not_make_the_lock_busy() {
    let mut table = LockTable::new();
    hold(&mut table, 0, Shared);
    assert!(ask(&mut table, 0, 1, FRESH));
    ask_as_blocker(&mut table, 2, Shared);
    assert!(table.held_by(txn(2), &KEY).is_some());
    let marks = Marks::BLOCKER | Marks::MAY_HOLD_LOCKS;
    assert!((3..20).all(|who| ask(&mut table, who, who, marks)));
}

#[test]
fn blockers_pass_the_head_but_not_one_who_is_far_older() {
    let mut table = LockTable::new();
    hold(&mut table, 9, Exclusive);
    let head = wait(&mut table, 1, Exclusive);
    let [second, first, last] =
        [7, 5, 20_000_000].map(|age| ask_as_blocker(&mut table, age, Exclusive));
    let granted = [9, 5, 7, 1].map(|who| release(&mut table, who));
    assert_eq!(granted, [[first], [second], [head], [last]]);
}

#[test]
fn a_blocker_that_reads_joins_those_who_hold_the_lock() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Shared);
    wait(&mut table, 2, Exclusive);
    let ticket = ask_as_blocker(&mut table, 3, Shared);
    assert_eq!(table.poll_grant(), Some(Grant { txn: txn(3), ticket }));
}

#[test]
fn waiting_readers_share_one_turn() {
    let mut table = LockTable::new();
    hold(&mut table, 1, Exclusive);
    let [first, writer, second] =
        [(2, Shared), (3, Exclusive), (4, Shared)].map(|(who, mode)| wait(&mut table, who, mode));
    assert_eq!(release(&mut table, 1), [first, second]);
    let late = wait(&mut table, 5, Shared);
    let granted = [2, 4, 3].map(|who| release(&mut table, who));
    assert_eq!(granted, [vec![], vec![writer], vec![late]]);
}

#[test]
fn the_oldest_is_served_first_but_does_not_pass_the_head() {
    let mut table = LockTable::new();
    hold(&mut table, 9, Exclusive);
    let [head, youngest, oldest, middle] = [5, 8, 1, 6].map(|who| wait(&mut table, who, Exclusive));
    let granted = [9, 5, 1, 6].map(|who| release(&mut table, who));
    assert_eq!(granted, [[head], [oldest], [middle], [youngest]]);
}

#[test]
fn waiters_that_are_older_than_the_head_are_served_by_age() {
    let mut table = LockTable::new();
    hold(&mut table, 9, Exclusive);
    let [head, _, oldest] = [8, 5, 1].map(|who| wait(&mut table, who, Exclusive));
    assert_eq!(release(&mut table, 9), [head]);
    assert!(release(&mut table, 8) == [oldest], "the oldest is served last");
}

#[test]
fn older_waiters_are_served_by_age_behind_a_head_that_has_moved_up_and_is_reported() {
    let mut table = LockTable::new();
    hold(&mut table, 10, Exclusive);
    let [_, head] = [7, 8].map(|who| wait(&mut table, who, Exclusive));
    release(&mut table, 10);
    let former = reported_edge(&mut table);
    let [middle, oldest] = [5, 1].map(|who| wait(&mut table, who, Exclusive));
    let [change::Kind::Remove(gone), change::Kind::Put(claim), ..] = changes(&mut table)[..] else {
        panic!("the detector is not told");
    };
    assert_eq!((gone, claim.txn), (former.wait, txn(8)));
    assert!(
        stands(&mut table, 0, Edge { wait: claim.id, ..former }) && !stands(&mut table, 0, former)
    );
    assert_eq!([7, 8, 1].map(|who| release(&mut table, who)), [[head], [oldest], [middle]]);
}

#[test]
fn nobody_passes_an_older_waiter_that_came_behind_a_young_head() {
    let mut table = LockTable::new();
    hold(&mut table, 9, Exclusive);
    // The oldest takes the turn of a young head, and then a blocker becomes the head.
    let [young, oldest] = [8, 1].map(|who| wait(&mut table, who, Exclusive));
    let blocker = ask_as_blocker(&mut table, 7, Exclusive);
    let middle = wait(&mut table, 5, Exclusive);
    let granted = [9, 7, 8, 1].map(|who| release(&mut table, who));
    assert_eq!(granted, [[blocker], [young], [oldest], [middle]]);
}

#[test]
fn nor_one_that_is_deep_in_the_queue() {
    let mut table = LockTable::new();
    hold(&mut table, 99, Exclusive);
    (50..90).rev().chain([1]).for_each(|who| _ = wait(&mut table, who, Exclusive));
    ask_as_blocker(&mut table, 7, Exclusive);
    wait(&mut table, 5, Exclusive);
    let oldest = table.waits_of(txn(1)).next().expect("it waits");
    assert!(!oldest.blockers.contains(&txn(5)), "{oldest:?}");
}

#[test]
fn a_young_upgrader_does_not_cost_the_oldest_its_turn() {
    let mut table = LockTable::new();
    [8, 9].into_iter().for_each(|who| hold(&mut table, who, Shared));
    let [head, younger, upgrader, oldest] =
        [2, 5, 9, 1].map(|who| wait(&mut table, who, Exclusive));
    let granted = [8, 9, 2, 1].map(|who| release(&mut table, who));
    assert_eq!(granted, [[upgrader], [head], [oldest], [younger]]);
}

/// A handler may ask for a whole batch of keys at once, and the store does nothing else meanwhile. A
/// walk over the transaction's waits for each of them would take minutes here, where this takes a second.
#[test]
fn many_waits_of_one_transaction_are_made_granted_and_withdrawn_without_a_walk() {
    let (mut table, began) = (LockTable::new(), std::time::Instant::now());
    let is_in_time = || assert!(began.elapsed() < Duration::from_secs(30), "it takes too long");
    let keys = Vec::from_iter((0..200_000).map(|key| Bytes::from(format!("key {key:08}"))));
    keys.iter().for_each(|key| assert!(table.try_acquire(txn(1), key.clone(), Exclusive)));
    let mut ask = |who, key: &Bytes| {
        is_in_time();
        assert!(!table.turns_away(START, txn(who), key, Exclusive, Default::default()));
        let acquired = table.acquire(START, txn(who), who, key.clone(), Exclusive);
        let Acquired::Waiting(ticket) = acquired else { panic!("{key:?} was free") };
        (txn(who), ticket)
    };
    let mut tickets = Vec::from_iter(keys.iter().map(|key| ask(2, key)));
    tickets.truncate(keys.len() / 2);
    tickets.extend(keys.iter().map(|_| ask(3, &keys[0])));
    for (txn, ticket) in tickets {
        is_in_time();
        table.cancel(txn, ticket);
    }
    assert_eq!(release(&mut table, 1).len(), keys.len() / 2);
    is_in_time();
}

#[test]
fn a_servers_own_lock_that_changes_hands_has_a_capped_queue() {
    let (mut waits, plain) = (OwnWaits::new(), Marks::empty());
    (0..5).for_each(|_| waits.arrive(&KEY, Exclusive, plain));
    assert!(!waits.turns_away(START, &KEY, Marks::MAY_HOLD_LOCKS), "a convoy is left alone");
    waits.depart(&KEY, Exclusive, plain, true);
    assert!(!waits.turns_away(START, &KEY, Marks::MAY_HOLD_LOCKS), "also as it drains");
    assert!(!waits.turns_away(START, &KEY, Marks::WAITED));
    assert!(!waits.turns_away(START, &KEY, plain));
    assert!(waits.turns_away(START, &KEY, Marks::MAY_HOLD_LOCKS));

    (0..4).for_each(|_| waits.depart(&KEY, Exclusive, plain, false));
    (0..9).for_each(|_| waits.arrive(&KEY, Shared, plain));
    assert!(!waits.turns_away(START, &KEY, Marks::MAY_HOLD_LOCKS | Marks::CAN_YIELD));
}

#[test]
fn keys_that_collide_under_the_hash_of_one_map_do_not_under_anothers() {
    use std::hash::BuildHasher;

    let [first, second] = [(); 2].map(|()| crate::KeyMap::<()>::default());
    let bucket =
        |map: &crate::KeyMap<()>, key: &u32| map.hasher().hash_one(key.to_le_bytes()) % 256;
    let colliding = (0..).filter(|key| bucket(&first, key) == 0).take(100);
    let buckets = std::collections::BTreeSet::from_iter(colliding.map(|key| bucket(&second, &key)));
    assert!(buckets.len() > 10);
}
