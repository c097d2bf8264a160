//! Recovery when a whole group of six is struck. The owner is on host 0 and the store on host 6, whose groups share no
//! host. Other stories name the hosts of a group of four, and so cannot be told with six.

use std::time::Duration;

use amalgam_core::{Config, Placement};
use amalgam_wire::{HostId, Outcome, Style, TxnId, Vote, peer::Message};

use crate::{
    restarts::{committed, end_doubts},
    stage::{Process, Stage},
};

const GROUP: std::ops::Range<HostId> = 6..12;

fn one_store(adjust: fn(&mut Config)) -> (Stage, Process, Process) {
    let mut stage = Stage::with(18, |config| {
        config.placement = Placement::ring(18, 6);
        adjust(config);
    });
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    (stage, owner, store)
}

/// No disk of the store's group has anything of these commits.
fn commit_in_memory(count: usize, redo_bytes: usize) -> (Stage, Vec<TxnId>) {
    let (mut stage, owner, store) = one_store(|_| {});
    stage.hang_disks(GROUP);
    stage.redo_bytes = redo_bytes;
    let commits = (0..count).map(|_| stage.transact(owner, &[store])).collect();
    (stage, commits)
}

fn start_store(stage: &mut Stage) -> Process {
    stage.pass_ms(10);
    let store = stage.start(6, "store", Style::TwoPhase);
    stage.pass_ms(2000);
    store
}

fn found(stage: &mut Stage, store: Process) -> Vec<TxnId> {
    end_doubts(stage, store);
    committed(stage, store).into_iter().flatten().collect()
}

#[test]
fn commits_come_back_whichever_of_six_replicas_lose_power_with_the_host() {
    for bits in (1..64).step_by(2) {
        let (mut stage, commits) = commit_in_memory(3, 4);
        stage.lose_power(GROUP.filter(|host| bits >> (host - 6) & 1 == 1));
        stage.resume_disks();
        let store = start_store(&mut stage);
        assert_eq!(found(&mut stage, store), commits, "{bits:b}");
    }
}

#[test]
fn much_redo_comes_back_once_although_six_replicas_lose_power_again_at_any_step() {
    for steps in (0..70).step_by(3) {
        let (mut stage, commits) = commit_in_memory(20, 3000);
        stage.lose_power(GROUP);
        stage.crawl_ms(steps, 1);
        stage.lose_power(GROUP);
        let store = start_store(&mut stage);
        assert_eq!(found(&mut stage, store), commits, "after {steps} steps");
    }
}

#[test]
fn a_store_stays_closed_until_four_of_its_birth_groups_six_are_back() {
    let (mut stage, commits) = commit_in_memory(1, 4);
    (0..3).for_each(|host| stage.crash(host));
    stage.lose_power(GROUP);
    stage.vouch();
    let store = start_store(&mut stage);
    stage.pass_ms(10_000);
    assert_eq!((stage.attached(store), stage.status(6).awaited_groups), (None, vec![0]));
    stage.restart(1);
    stage.vouch();
    stage.pass_ms(3000);
    assert_eq!(found(&mut stage, store), commits);
}

#[test]
fn nothing_is_forgotten_while_a_group_of_six_has_yet_to_collect_it() {
    let (mut stage, owner, store) = one_store(|it| it.outcome_retention = Duration::from_secs(1));
    stage.hang_disks(GROUP);
    let txn = stage.transact(owner, &[store]);
    stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
    stage.lose_power(GROUP);
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(12, txn), Outcome::Committed);
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(12, txn), Outcome::Forgotten);
}

#[test]
fn a_voter_that_is_cut_off_from_a_birth_group_of_six_waits_for_the_outcome() {
    let (mut stage, owner, store) = one_store(|_| {});
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|from, to, _| (from == 6) != (to == 6) && from.min(to) < 6);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(20_000);
    assert_eq!(stage.next(store), None);
    stage.heal();
    stage.pass_ms(500);
    assert!(stage.ended(store));
}

#[test]
fn a_group_of_six_that_is_restored_to_before_a_commit_refuses_to_serve() {
    let (mut stage, owner, store) = one_store(|_| {});
    stage.transact(owner, &[store]);
    stage.pass_ms(15_000);
    let early = Vec::from_iter((0..6).map(|host| stage.backup(host)));
    stage.transact(owner, &[store]);
    stage.pass_ms(15_000);
    (0..).zip(early).for_each(|(host, disk)| stage.put_disk(host, disk));
    stage.restart_all_at(stage.now);
    stage.pass_ms(3000);
    for status in [0, 6].map(|host| stage.status(host)) {
        assert!(status.standing.contains("the log of host 0 lacks commits"), "{}", status.standing);
        assert!(!status.open);
    }
}
