//! Host 4's group grows from hosts 4 to 7 to hosts 4 to 9, beside other faults. The owner is on host 0.

use amalgam_core::log::MemoryStorage;
use amalgam_wire::{HostId, Outcome, TxnId, Vote, peer::Message};

use crate::{
    restarts::{committed, end_doubts, one_store, start_store},
    stage::{Process, Stage},
};

fn begin_to_add(stage: &mut Stage, newcomer: HostId) {
    let now = stage.now;
    stage.host(4).add_guardian(now, 4, Some(newcomer)).unwrap();
}

fn add(stage: &mut Stage, newcomer: HostId) {
    begin_to_add(stage, newcomer);
    stage.pass_ms(300);
    assert!(stage.host(4).replicas().guardians(4).contains(&newcomer));
}

/// The hosts below this one are members, and the store has two commits that its host has not forced.
fn about_to_add(newcomer: HostId) -> (Stage, [Process; 2], Vec<TxnId>) {
    let (mut stage, owner, store) = one_store();
    (8..newcomer).for_each(|host| add(&mut stage, host));
    stage.warm_up(owner, &[store]);
    let commits = [(); 2].map(|()| stage.transact(owner, &[store]));
    (stage, [owner, store], commits.into())
}

/// Each newcomer, with each number of turns until the ward leads the next epoch.
fn moments() -> impl Iterator<Item = (HostId, u64)> {
    (8..10).flat_map(|newcomer| {
        let (mut stage, ..) = about_to_add(newcomer);
        begin_to_add(&mut stage, newcomer);
        let last = (1..100).find(|_| {
            stage.crawl_ms(1, 1);
            stage.host(4).replicas().guardians(4).contains(&newcomer) && stage.status(4).open
        });
        (0..=last.unwrap()).map(move |steps| (newcomer, steps))
    })
}

#[track_caller]
fn assert_finds(stage: &mut Stage, commits: &[TxnId], case: &str) {
    stage.pass_ms(3000);
    assert!(stage.status(4).open, "{case}: {}", stage.status(4).standing);
    let store = start_store(stage);
    end_doubts(stage, store);
    assert_eq!(Vec::from_iter(committed(stage, store).into_iter().flatten()), commits, "{case}");
}

#[test]
fn commits_come_back_although_power_fails_at_any_step_of_growth() {
    for (newcomer, steps) in moments() {
        for hosts in [&[4][..], &[4, newcomer], &[4, 5], &[4, 5, 6, 7], &[4, 5, 6, 7, 8, 9]] {
            let (mut stage, _, commits) = about_to_add(newcomer);
            begin_to_add(&mut stage, newcomer);
            stage.crawl_ms(steps, 1);
            stage.lose_power(hosts.to_vec());
            assert_finds(&mut stage, &commits, &format!("{newcomer}, {steps} steps, {hosts:?}"));
        }
    }
}

#[test]
fn two_bad_disks_at_any_step_of_growth_lose_nothing() {
    for (newcomer, steps) in moments() {
        for (old, empty) in [(4, 5), (5, 4), (4, newcomer)] {
            let (mut stage, [owner, store], mut commits) = about_to_add(newcomer);
            let backup = stage.backup(old);
            commits.push(stage.transact(owner, &[store]));
            begin_to_add(&mut stage, newcomer);
            stage.crawl_ms(steps, 1);
            stage.put_disk(old, backup);
            stage.put_disk(empty, MemoryStorage::new());
            stage.lose_power(4..10);
            assert_finds(
                &mut stage,
                &commits,
                &format!("{newcomer}, {steps} steps, {old} {empty}"),
            );
        }
    }
}

#[test]
fn a_group_works_on_if_any_member_dies_at_any_step_of_growth() {
    for (newcomer, steps) in moments() {
        for dead in [4, 5, 7, newcomer] {
            let (mut stage, [owner, store], _) = about_to_add(newcomer);
            let local = stage.owner(4);
            let txn = stage.begin(local);
            begin_to_add(&mut stage, newcomer);
            stage.crawl_ms(steps, 1);
            stage.crash(dead);
            stage.pass_ms(4000);
            if dead == 4 {
                assert!(
                    (0..3).any(|_| stage.outcome(0, txn) == Outcome::Aborted),
                    "{newcomer}, {steps} steps"
                );
            } else {
                stage.transact(owner, &[store]);
            }
        }
    }
}

#[test]
fn a_group_that_grows_while_it_has_a_gap_still_collects_its_commits() {
    let (mut stage, owner, store) = one_store();
    stage.hang_disks(4..8);
    let commits = [(); 3].map(|()| stage.transact(owner, &[store]));
    stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
    stage.lose_power(4..8);
    stage.pass_ms(1000);
    (8..10).for_each(|host| add(&mut stage, host));
    stage.pass_ms(12_000);
    assert!(stage.host(4).replicas().own_ledger().has_gap());
    stage.heal();
    assert_finds(&mut stage, &commits, "");
}

/// The ward then reaches only the guardians that have missed the last commit.
#[test]
fn a_ward_that_is_rolled_back_to_any_step_of_growth_proves_nothing_and_loses_nothing() {
    for (newcomer, steps) in moments() {
        for restarted in [&[][..], &[5], &[5, 6], &[5, 6, 7, 8, 9]] {
            let [(mut stage, [owner, store], mut commits), (snapshot, ..)] = [(); 2].map(|()| {
                let (mut stage, processes, commits) = about_to_add(newcomer);
                stage.lose(|_, to, _| to == 7);
                begin_to_add(&mut stage, newcomer);
                stage.crawl_ms(steps, 1);
                (stage, processes, commits)
            });
            stage.pass_ms(300);
            (newcomer + 1..10).for_each(|host| add(&mut stage, host));
            stage.warm_up(owner, &[store]);
            stage.lose(|_, to, _| to == 7 || to == 9);
            stage.hang_disks([5, 6, 8]);
            commits.push(stage.transact(owner, &[store]));

            let case = format!("{newcomer}, {steps} steps, {restarted:?}");
            stage.lose(|from, to, _| [5, 6, 8].contains(&from) != [5, 6, 8].contains(&to));
            stage.set_back(4, snapshot);
            stage.lose_power(restarted.to_vec());
            stage.resume_disks();
            stage.pass_ms(200);
            let txn = stage.begin(owner);
            stage.offer(store, txn, Vote::ReadOnly);
            stage.send_call(owner, None, txn, store);
            stage.reply_if_called(store);
            stage.pass_ms(500);
            stage.heal();
            for _ in 0..50 {
                stage.pass_ms(100);
                stage.reply_if_called(store);
            }
            assert!(stage.returned(owner).is_err(), "{case}");
            stage.kill(store);
            assert_finds(&mut stage, &commits, &case);
        }
    }
}
