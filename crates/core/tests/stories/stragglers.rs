//! A host says that it is short of processor time, and the others take work off it.

use std::{cell::Cell, rc::Rc};

use amalgam_core::{Input, Placement};
use amalgam_wire::{
    HostId, Outcome, Reason, TxnId, Vote,
    local::{Begin, Begun},
    peer::{LagRow, LagRows, Message},
    replica::{Body, GroupMessage},
};

use crate::{
    stage::{Process, Stage, hears},
    stalls::report_wait,
};

const HOSTS: u32 = 12;

/// Host `n` is guarded by the next five.
fn stage() -> Stage {
    Stage::with(HOSTS, |config| {
        *config = amalgam_core::Config::new(config.host, Placement::ring(HOSTS, 6));
        (config.segment_bytes, config.force_pace) = (1 << 20, Default::default());
    })
}

fn row(stage: &Stage, host: HostId) -> LagRow {
    LagRow { host, stamp: stage.now.0, lag_us: 50_000, ..LagRow::default() }
}

/// It counts for a second.
fn tell(stage: &mut Stage, hosts: impl IntoIterator<Item = HostId>, row: LagRow) {
    for to in hosts {
        stage.input(to, Input::Message(row.host, LagRows { rows: vec![row] }.into()));
    }
}

/// Adds up what is sent to that host from now on.
fn count(stage: &mut Stage, host: HostId, weigh: fn(&Message) -> usize) -> Rc<Cell<usize>> {
    let sum = Rc::new(Cell::new(0));
    let shared = sum.clone();
    stage.lose(move |_, to, message| {
        shared.set(shared.get() + if to == host { weigh(message) } else { 0 });
        false
    });
    sum
}

fn entries(message: &Message) -> usize {
    match message {
        Message::Replica(GroupMessage { body: Some(Body::Append(it)), .. }) => it.entries.len(),
        _ => 0,
    }
}

#[test]
fn a_caller_that_lags_hears_nothing_from_the_guardians_of_its_callee() {
    let mut stage = stage();
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    let words =
        count(&mut stage, 0, |it| matches!(it, Message::Witnessed(it) if it.host == 6).into());
    stage.transact(owner, &[store]);
    assert!(words.take() >= 3);
    let row = row(&stage, 0);
    tell(&mut stage, [6], row);
    stage.transact(owner, &[store]);
    assert_eq!(words.take(), 0);
    stage.pass_ms(1000);
    stage.transact(owner, &[store]);
    assert!(words.take() >= 3, "the row has lapsed");
}

/// Host 0 writes 300 entries, while its guardian 1 says that it is busy. Gives how many that one gets.
fn leave_a_guardian_behind(stage: &mut Stage) -> ([Process; 2], Rc<Cell<usize>>) {
    let (owner, store) = (stage.owner(0), stage.server(0, "store"));
    let row = LagRow { is_busy: Some(true), ..row(stage, 1) };
    tell(stage, [0], row);
    (0..30).for_each(|_| _ = stage.transact(owner, &[store]));
    let sent = count(stage, 1, entries);
    (0..300).for_each(|_| _ = stage.transact(owner, &[store]));
    ([owner, store], sent)
}

#[test]
fn a_guardian_that_has_no_time_gets_its_entries_once_it_has() {
    let mut stage = stage();
    let (_, sent) = leave_a_guardian_behind(&mut stage);
    assert_eq!(sent.get(), 0);
    stage.lose(|_, to, message| {
        assert!(to != 1 || entries(message) <= 32, "it gets a slice at a time");
        false
    });
    stage.pass_ms(1);
    let row = row(&stage, 1);
    tell(&mut stage, [0], row);
    stage.pass_ms(2000);
    let [ward, guardian] =
        [0, 1].map(|host| stage.host(host).replicas().ledger(0).unwrap().encode());
    assert_eq!(ward, guardian);
}

#[test]
fn a_guardian_that_is_left_far_behind_pulls_the_ledger() {
    let mut stage = Stage::with(HOSTS, |config| config.placement = Placement::ring(HOSTS, 6));
    stage.redo_bytes = 200;
    let (_, sent) = leave_a_guardian_behind(&mut stage);
    stage.pass_ms(3000);
    assert!(sent.get() < 300);
    let [ward, guardian] =
        [0, 1].map(|host| stage.host(host).replicas().ledger(0).unwrap().encode());
    assert_eq!(ward, guardian);
    assert!(stage.host(1).replicas().is_caught_up());
}

#[test]
fn one_failure_does_not_need_such_a_guardian_but_two_wake_it() {
    let mut stage = stage();
    let ([owner, store], sent) = leave_a_guardian_behind(&mut stage);
    for (failed, wait_ms) in [(2, 60), (3, 400)] {
        assert!(sent.get() < 300);
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.crash(failed);
        stage.commit(owner, txn);
        stage.pass_ms(wait_ms);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert!(stage.ended(store));
    }
    assert!(sent.get() >= 300);
}

#[test]
fn in_a_group_of_four_no_guardian_is_left_behind() {
    let mut stage = Stage::with(HOSTS, |config| config.placement = Placement::ring(HOSTS, 4));
    let (_, sent) = leave_a_guardian_behind(&mut stage);
    assert!(sent.get() >= 250);
}

/// Host 0 holds a lock that is wanted, and has just told all hosts this lag.
fn blocker(stage: &mut Stage, lag_us: u32) -> Process {
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    let row = LagRow { lag_us, is_spread: Some(true), ..row(stage, 0) };
    tell(stage, 1..HOSTS, row);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(stage, store, txn);
    store
}

#[test]
fn a_long_turn_deposes_only_a_host_that_has_not_said_that_it_lags() {
    for (lag_us, depositions) in [(0, 1), (50_000, 0)] {
        let mut stage = stage();
        blocker(&mut stage, lag_us);
        stage.lose(|_, to, _| to == 0);
        stage.starve_ms(0, 300);
        stage.deliver_lost();
        stage.pass_ms(100);
        assert_eq!(stage.counter(0, "depositions"), depositions);
    }
}

#[test]
fn a_host_that_dies_while_it_lags_strands_its_locks_for_under_half_a_second() {
    let mut stage = stage();
    let store = blocker(&mut stage, u32::MAX);
    stage.crash(0);
    stage.pass_ms(450);
    assert!(!stage.ended(store));
}

fn ask_to_begin(stage: &mut Stage, owner: Process, age: Option<u64>, can_yield: bool) {
    let can_yield = Some(can_yield);
    stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, age, can_yield, ..Begin::default() });
}

/// Host 0 hears that host 6 has a cutoff, which is so far behind.
fn cut_off(stage: &mut Stage, behind_ms: u64) {
    stage.pass_ms(1);
    let cutoff = Some(stage.now.0 - 1000 * behind_ms);
    let row = LagRow { cutoff, is_spread: Some(true), ..row(stage, 6) };
    tell(stage, [0], row);
}

/// Its retry has asked to begin.
fn turn_away(stage: &mut Stage) -> [Process; 2] {
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    cut_off(stage, 100);
    let calls = count(stage, 6, |it| matches!(it, Message::Call(_)).into());
    ask_to_begin(stage, owner, None, true);
    let Begun { txn, age, .. } = hears!(stage, owner, Begun);
    stage.send_call(owner, None, txn, store);
    assert_eq!((stage.returned(owner), calls.get()), (Err(Reason::Overload), 0));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Overload));
    ask_to_begin(stage, owner, Some(age), true);
    [owner, store]
}

fn call_as(stage: &mut Stage, [owner, store]: [Process; 2]) -> TxnId {
    let txn = hears!(stage, owner, Begun).txn;
    stage.call(txn, &[owner, store]);
    txn
}

#[test]
fn a_retry_waits_holding_nothing_until_the_cutoff_has_passed_it() {
    let mut stage = stage();
    let [owner, store] = turn_away(&mut stage);
    for _ in 0..6 {
        stage.pass_ms(500);
        cut_off(&mut stage, 4000);
        assert!(stage.next(owner).is_none());
    }
    cut_off(&mut stage, 100);
    stage.pass_ms(150);
    call_as(&mut stage, [owner, store]);
}

#[test]
fn a_cutoff_lapses_when_its_host_falls_silent() {
    let mut stage = stage();
    let processes = turn_away(&mut stage);
    stage.pass_ms(1150);
    call_as(&mut stage, processes);
}

#[test]
fn a_cutoff_holds_back_no_last_try_and_no_transaction_that_is_there_already() {
    let mut stage = stage();
    let (owner, other, store) = (stage.owner(0), stage.owner(0), stage.server(6, "store"));
    ask_to_begin(&mut stage, owner, None, true);
    let txn = call_as(&mut stage, [owner, store]);
    cut_off(&mut stage, 1000);
    stage.call(txn, &[owner, store]);
    ask_to_begin(&mut stage, other, None, false);
    call_as(&mut stage, [other, store]);
}

#[test]
fn a_cutoff_is_passed_on_with_other_packets() {
    let mut stage = stage();
    let (first, second) = (stage.owner(0), stage.owner(8));
    let (neighbour, store) = (stage.server(8, "neighbour"), stage.server(6, "store"));
    cut_off(&mut stage, 1000);
    stage.transact(first, &[neighbour]);
    ask_to_begin(&mut stage, second, None, true);
    let txn = hears!(stage, second, Begun).txn;
    stage.send_call(second, None, txn, store);
    assert_eq!(stage.returned(second), Err(Reason::Overload));
}
