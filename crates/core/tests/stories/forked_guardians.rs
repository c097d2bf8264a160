//! Host 0 is set back, writes a second branch to some of its guardians, and dies.

use amalgam_core::Placement;
use amalgam_wire::{
    HostId, Outcome,
    local::{Force, Write},
};

use crate::stage::{Process, Stage, hears};

const COMMITS: u64 = 3;
const TRUE: u8 = 1;
const FALSE: u8 = 2;

fn write_without(stage: &mut Stage, absent: &[HostId], server: Process, count: u64, byte: u8) {
    let absent = absent.to_vec();
    stage.lose(move |from, to, _| absent.contains(&from) || absent.contains(&to));
    for lsn in 0..count {
        stage.ask(server, Write { lsn, txn: None, data: vec![byte; 100].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(30);
        if byte == TRUE {
            hears!(stage, server, Forced);
        }
    }
}

/// Each of `misled` is a set of guardians that gets a false branch of its own.
fn take_over(replicas: u32, misled: &[&[HostId]], false_writes: u64) {
    let story = format!("{replicas} replicas, {misled:?}, {false_writes} false writes");
    let twin = || {
        let mut stage = Stage::with(12, |it| it.placement = Placement::ring(12, replicas as _));
        let (server, owner) = (stage.server(0, "s"), stage.owner(0));
        let txn = stage.begin(owner);
        stage.pass_ms(1000);
        (stage, server, txn)
    };
    let (mut stage, server, txn) = twin();
    write_without(&mut stage, &misled.concat(), server, COMMITS, TRUE);
    for (byte, misled) in (FALSE..).zip(misled) {
        stage.lose(|_, _, _| true);
        stage.set_back(0, twin().0);
        let others = Vec::from_iter((1..replicas).filter(|it| !misled.contains(it)));
        write_without(&mut stage, &others, server, false_writes, byte);
    }
    stage.crash(0);
    stage.heal();
    let is_decided = (0..5).any(|_| {
        stage.pass_ms(500);
        stage.outcome(8, txn) == Outcome::Aborted
    });
    assert!(is_decided, "the guardians elect nobody: {story}");

    stage.swap_disk(0, Default::default());
    stage.pass_ms(5000);
    let server = stage.server(0, "s");
    assert!(stage.records(server) == vec![vec![TRUE; 100]; COMMITS as usize], "{story}");
}

#[test]
fn the_guardians_take_over_with_the_branch_that_has_the_commits() {
    for false_writes in [1, COMMITS, 9] {
        for misled in [1, 3] {
            (4..=6).for_each(|replicas| take_over(replicas, &[&[misled]], false_writes));
            take_over(6, &[&[misled, 5]], false_writes);
        }
    }
}

#[test]
fn also_after_two_rollbacks() {
    for false_writes in [1, COMMITS, 9] {
        take_over(6, &[&[1], &[5]], false_writes);
    }
}
