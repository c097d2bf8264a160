//! Victims die only for real cycles, and real cycles are broken.

use amalgam_lab::{
    check::{Doubt, Rule},
    history::{Attempt, FaultKind, Reason},
};

use crate::script::*;

/// Holds one cell and waits for another, from 10 ms on.
fn crossing(id: u64, held: &str, wanted: &str) -> Txn {
    txn(id, 0).add(held, 1, EMPTY).at(10).wait_to_add(wanted)
}

fn gives_up(txn: Txn, at_ms: u64) -> Attempt {
    txn.at(at_ms).abort(Reason::Timeout)
}

#[test]
fn a_real_cycle_passes_however_it_is_written() {
    for cycle in [&[1, 2][..], &[2, 1], &[1, 2, 1]] {
        let survivor =
            crossing(2, "b", "a").but(|op| (op.saw, op.done_us) = (Some(EMPTY), Some(49_000)));
        let victim = crossing(1, "a", "b").at(50).victim(cycle);
        assert_eq!(run([victim, survivor.at(49).commit()]).passes().victims, 1);
    }
}

#[test]
fn a_cycle_names_its_victim_and_other_attempts_that_exist() {
    for cycle in [&[][..], &[1], &[2, 3], &[1, 9], &[1, 2, 2]] {
        let others = [gives_up(crossing(2, "b", "a"), 60), gives_up(crossing(3, "a", "b"), 60)];
        let victim = crossing(1, "a", "b").at(50).victim(cycle);
        run(others.into_iter().chain([victim])).breaks(Rule::FalseVictim);
    }
}

#[test]
fn a_long_wait_that_is_called_a_deadlock_is_a_false_victim() {
    let holder = txn(2, 0).add("b", 1, EMPTY).at(900).commit();
    let victim = crossing(1, "a", "b").at(500).victim(&[1, 2]);
    let story = run([victim, holder]).breaks(Rule::FalseVictim);
    assert!(story.contains("2.0 never waited for a lock that 1.0 held"), "{story}");
}

#[test]
fn a_cycle_has_a_direction() {
    let ring = |cycle| {
        let others = [gives_up(crossing(2, "b", "c"), 60), gives_up(crossing(3, "c", "a"), 60)];
        run(others.into_iter().chain([crossing(1, "a", "b").at(50).victim(cycle)]))
    };
    ring(&[1, 2, 3]).passes();
    ring(&[1, 3, 2]).breaks(Rule::FalseVictim);
}

#[test]
fn waits_that_never_stood_together_are_a_phantom() {
    // 3 has left before 1 starts to wait, although each wait overlaps the next.
    let phantom = run([
        txn(1, 0).add("a", 1, EMPTY).at(30).wait_to_add("b").at(50).victim(&[1, 2, 3]),
        gives_up(crossing(2, "b", "c"), 60),
        gives_up(crossing(3, "c", "a"), 20),
    ]);
    phantom.clone().breaks(Rule::FalseVictim);
    phantom.clone().fault(FaultKind::Pause, &[0], 15, 20).passes();
    phantom.clock_error(10).passes();
}

#[test]
fn readers_do_not_block_readers() {
    let victim = txn(1, 0).add("a", 1, EMPTY).wait_to_read("b").at(50).victim(&[1, 2]);
    run([victim, gives_up(txn(2, 5).read("b", EMPTY).wait_to_add("a"), 60)])
        .breaks(Rule::FalseVictim);
}

#[test]
fn an_attempt_that_got_the_lock_first_did_not_wait_for_the_one_that_got_it_next() {
    let first = txn(1, 0).add("a", 1, EMPTY).but(|op| op.done_us = Some(9000));
    let next = txn(2, 5).add("a", 1, EMPTY).but(|op| op.done_us = Some(55_000));
    run([first.at(10).wait_to_add("b").at(50).victim(&[1, 2]), next.at(60).commit()])
        .breaks(Rule::FalseVictim);
}

/// 1 would share `b` with 2, but stands behind the writer 3; and 2 waits for 1.
fn queue_cycle(end_first: impl FnOnce(Txn) -> Attempt, until_ms: u64) -> Script {
    run([
        end_first(txn(1, 0).add("a", 1, EMPTY).at(20).wait_to_read("b").at(until_ms)),
        gives_up(txn(2, 0).read("b", EMPTY).wait_to_add("a"), until_ms),
        gives_up(txn(3, 10).wait_to_add("b"), until_ms),
    ])
}

#[test]
fn a_place_in_a_queue_closes_a_cycle() {
    queue_cycle(|it| it.victim(&[1, 3, 2]), 50).passes();
    queue_cycle(|it| it.abort(Reason::Timeout), 10_000).breaks(Rule::UnbrokenCycle);
}

#[test]
fn two_upgrades_are_a_cycle() {
    let upgrade = |id, until_ms| txn(id, 0).read("a", EMPTY).wait_to_add("a").at(until_ms);
    let both = |ms| run([upgrade(1, ms).victim(&[1, 2]), upgrade(2, ms).abort(Reason::Timeout)]);
    both(50).passes();
    both(4000).breaks(Rule::UnbrokenCycle);
}

fn left_until(ms: u64) -> Script {
    run([gives_up(crossing(1, "a", "b"), ms), gives_up(crossing(2, "b", "a"), 10_000)])
}

#[test]
fn a_cycle_may_not_be_left_to_a_timeout_beyond_three_seconds() {
    left_until(3010).passes();
    let story = left_until(3011).breaks(Rule::UnbrokenCycle);
    assert!(story.starts_with("A cycle of 2 waits stood from 0.010000 s to 3.011000 s"), "{story}");
}

#[test]
fn a_fault_on_a_members_host_leaves_a_cycle_unproven() {
    let paused = |host, at_ms| left_until(10_000).fault(FaultKind::Pause, &[host], at_ms, 9000);
    assert_eq!(paused(1, 1000).passes().doubts[&Doubt::LongWait], 2);
    paused(1, 5000).breaks(Rule::UnbrokenCycle);
    paused(4, 1000).breaks(Rule::UnbrokenCycle);
}

#[test]
fn a_cycle_is_judged_again_once_the_fault_is_over() {
    left_until(10_000).fault(FaultKind::Pause, &[1], 1000, 1000).breaks(Rule::UnbrokenCycle);
}

#[test]
fn only_a_fault_that_stops_its_own_calls_excuses_a_cycle() {
    // Born on hosts 0 and 3, they hold a cell on host 1 or 2, and wait on the other.
    let member = |id, from, [here, there]: [u16; 2]| {
        let holder = txn(id, 0).add("a", 1, EMPTY).but(|op| op.host = here);
        let waiter = holder.at(10).wait_to_add("a").but(|op| op.host = there);
        Attempt { from, ..gives_up(waiter, 10_000) }
    };
    let beside = |kind, hosts: &[u16]| {
        run([member(1, 0, [1, 2]), member(2, 3, [2, 1])]).ring().fault(kind, hosts, 0, 10_000)
    };
    beside(FaultKind::CutLink, &[0, 3]).breaks(Rule::UnbrokenCycle);
    beside(FaultKind::CutLink, &[1, 2]).breaks(Rule::UnbrokenCycle);
    beside(FaultKind::Cut { one_way: false }, &[0, 1, 2, 3]).breaks(Rule::UnbrokenCycle);
    beside(FaultKind::SlowDisk { fsync_us: 200_000 }, &[1]).breaks(Rule::UnbrokenCycle);
    beside(FaultKind::KillService { service: 1 }, &[1]).breaks(Rule::UnbrokenCycle);
    beside(FaultKind::CutLink, &[0, 2]).passes();
    beside(FaultKind::KillService { service: 0 }, &[1]).passes();
}

#[test]
fn long_waits_that_overlap_briefly_are_no_violation() {
    let late = txn(2, 0).add("b", 1, EMPTY).at(8000).wait_to_add("a");
    run([gives_up(crossing(1, "a", "b"), 10_000), gives_up(late, 18_000)]).passes();
}

#[test]
fn a_nested_operation_may_never_have_been_sent() {
    let nested = crossing(1, "a", "b").but(|op| op.nested = true);
    run([gives_up(nested, 10_000), gives_up(crossing(2, "b", "a"), 10_000)]).passes();
}

#[test]
fn a_ring_of_a_thousand_is_found() {
    let member = |id| crossing(id, &format!("k{id}"), &format!("k{}", (id + 1) % 1000));
    let story = run((0..1000).map(|id| gives_up(member(id), 10_000))).breaks(Rule::UnbrokenCycle);
    assert!(story.starts_with("A cycle of 1000 waits"), "{story}");
}

#[test]
fn a_deadlock_may_not_be_called_a_timeout() {
    let victim = Attempt { reason: Some(Reason::Timeout), ..crossing(1, "a", "b").victim(&[1, 2]) };
    run([victim, gives_up(crossing(2, "b", "a"), 60)]).breaks(Rule::Mislabelled);
}
