use amalgam_wire::deadlock::{Change, Check, Edge, Standing, change, to_detector};

use super::{Mode::*, *};

const START: Duration = Duration::ZERO;
const PATIENT: Duration = Duration::from_secs(60);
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

/// One that still waits leaves as a victim.
fn release(table: &mut LockTable, who: u64) -> Vec<Ticket> {
    table.note_abort(txn(who), amalgam_wire::Reason::Deadlock);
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

/// Transaction 0 holds the lock, and 1 to 99 wait for it.
fn convoy() -> LockTable {
    let mut table = LockTable::new();
    hold(&mut table, 0, Exclusive);
    (1..100).for_each(|who| _ = wait(&mut table, who, Exclusive));
    table
}

#[test]
fn an_honest_convoy_turns_nobody_away() {
    let (mut stands_still, mut loses_few) = (convoy(), convoy());
    (50..60).for_each(|who| _ = release(&mut stands_still, who));
    (0..70).chain([80]).for_each(|who| _ = release(&mut loses_few, who));
    assert!(!stands_still.turns_away(START, txn(100), &KEY, PATIENT));
    assert!(!loses_few.turns_away(START, txn(100), &KEY, PATIENT));
}

#[test]
fn a_jammed_queue_stays_short_until_newcomers_stop_coming() {
    let (mut table, ms) = (convoy(), Duration::from_millis);
    [0, 1, 50].into_iter().for_each(|who| _ = release(&mut table, who));
    assert!(table.turns_away(ms(0), txn(100), &KEY, PATIENT));
    assert!(!table.turns_away(ms(0), txn(2), &KEY, PATIENT), "it holds the lock");
    assert!(!table.turns_away(ms(0), txn(3), &KEY, PATIENT), "it waits already");

    (2..100).for_each(|who| _ = release(&mut table, who));
    hold(&mut table, 101, Exclusive);
    assert!(!table.turns_away(ms(100), txn(102), &KEY, PATIENT), "one may wait");
    wait(&mut table, 102, Exclusive);
    assert!(table.turns_away(ms(900), txn(103), &KEY, PATIENT));
    assert!(table.turns_away(ms(1800), txn(103), &KEY, PATIENT));
    assert!(!table.turns_away(ms(2900), txn(103), &KEY, PATIENT));
}

#[test]
fn a_jam_ends_once_most_newcomers_find_room() {
    let mut table = convoy();
    [0, 1, 50].into_iter().for_each(|who| _ = release(&mut table, who));
    assert!(table.turns_away(START, txn(100), &KEY, PATIENT));
    (2..100).for_each(|who| _ = release(&mut table, who));
    assert!((100..200).all(|who| !table.turns_away(START, txn(who), &KEY, PATIENT)));
    hold(&mut table, 200, Exclusive);
    wait(&mut table, 201, Exclusive);
    assert!(!table.turns_away(START, txn(202), &KEY, PATIENT));
}

/// Three come for each that is served, every 10 ms, after one holder that took 5 s. Returns how many
/// were turned away.
fn rush(table: &mut LockTable, turns: u64, time_left: Duration) -> u64 {
    hold(table, 0, Exclusive);
    let mut admitted = 0;
    for turn in 0..turns {
        let now = Duration::from_millis(10 * turn + if turn > 0 { 5000 } else { 0 });
        for _ in 0..3 {
            if !table.turns_away(now, txn(admitted + 1), &KEY, time_left) {
                admitted += 1;
                wait(table, admitted, Exclusive);
            }
        }
        assert_eq!(release(table, turn).len(), 1, "the lock is never idle");
    }
    3 * turns - admitted
}

#[test]
fn a_rush_that_can_be_served_in_time_loses_nobody() {
    assert_eq!(rush(&mut LockTable::new(), 450, Duration::from_secs(10)), 0);
}

#[test]
fn a_lasting_rush_leaves_a_short_queue_but_not_for_the_more_patient() {
    let (mut table, turns) = (LockTable::new(), 2000);
    let waiters = 2 * turns - rush(&mut table, turns, Duration::from_secs(10));
    assert!((45..=55).contains(&waiters), "{waiters}");
    (0..100).for_each(|who| _ = wait(&mut table, 10_000 + who, Exclusive));
    let now = Duration::from_secs(25);
    assert!(table.turns_away(now, txn(20_000), &KEY, Duration::from_secs(10)));
    assert!(!table.turns_away(now, txn(20_000), &KEY, PATIENT));
}

#[test]
fn the_oldest_is_served_first_but_does_not_pass_the_head() {
    let mut table = LockTable::new();
    hold(&mut table, 9, Exclusive);
    let [head, youngest, oldest, middle] = [5, 8, 1, 6].map(|who| wait(&mut table, who, Exclusive));
    let granted = [9, 5, 1, 6].map(|who| release(&mut table, who));
    assert_eq!(granted, [[head], [oldest], [middle], [youngest]]);
}
