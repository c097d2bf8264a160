//! Owners on host 0 whose server's host, 1, is short of processor time.

use amalgam_wire::{
    Outcome, Reason, Vote,
    local::{Begin, Notice},
};

use crate::stage::{Process, Stage};

const CROWD: u64 = 100;

/// Commits one transaction for each time, during which host 1 has to wait that long for a turn.
fn work(stalls_ms: &[u64]) -> (Stage, Process) {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let keeps_it_busy = stage.owner(1);
    stage.begin(keeps_it_busy);
    for &ms in stalls_ms {
        let txn = stage.begin(owner);
        stage.starve_ms(1, ms);
        stage.offer(server, txn, Vote::ReadOnly);
        stage.call(txn, &[owner, server]);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        stage.ended(server);
    }
    (stage, owner)
}

fn crowd_in(stage: &mut Stage, owner: Process, timeout_ms: u32) {
    (0..CROWD).for_each(|tag| stage.ask(owner, Begin { tag, timeout_ms, age: None }));
}

/// The tags of those that have begun since the last look, and how many were refused.
fn answers(stage: &mut Stage, owner: Process) -> (Vec<u64>, usize) {
    let (mut begun, mut refused) = (Vec::new(), 0);
    while let Some(notice) = stage.next(owner) {
        match notice {
            Notice::Begun(it) => begun.push(it.tag),
            Notice::Finished(it) => {
                assert_eq!(it.abort.unwrap().reason(), Reason::Overload);
                refused += 1;
            }
            other => panic!("unexpected {other:?}"),
        }
    }
    (begun, refused)
}

#[test]
fn one_stall_delays_nobody() {
    let (mut stage, owner) = work(&[5, 5, 2000, 60, 5]);
    crowd_in(&mut stage, owner, 10_000);
    assert_eq!(answers(&mut stage, owner), ((0..CROWD).collect(), 0));
}

#[test]
fn a_strained_callee_makes_a_crowd_wait_and_idle_transactions_do_not_keep_it_out() {
    let (mut stage, owner) = work(&[20; 20]);
    crowd_in(&mut stage, owner, 10_000);
    assert_eq!(answers(&mut stage, owner), (vec![0, 1], 0));
    stage.pass_ms(2000);
    let (begun, refused) = answers(&mut stage, owner);
    assert_eq!((begun.len() as u64, refused), (CROWD - 2, 0));
    assert!(begun[10] > begun[11], "behind a backlog the newest goes first");
}

#[test]
fn who_has_waited_for_half_of_its_time_is_refused() {
    let (mut stage, owner) = work(&[20; 20]);
    crowd_in(&mut stage, owner, 400);
    stage.pass_ms(190);
    let (early, refused) = answers(&mut stage, owner);
    assert_eq!(refused, 0);
    stage.pass_ms(70);
    let (late, refused) = answers(&mut stage, owner);
    assert!(refused > 0 && (early.len() + late.len() + refused) as u64 == CROWD);
}
