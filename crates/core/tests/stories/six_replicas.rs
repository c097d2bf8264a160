//! Groups of six, which take no census. Host 0 has hosts 1 to 5 as its guardians.

use std::time::Duration;

use amalgam_core::{Placement, log::MemoryStorage};
use amalgam_wire::{
    HostId, Outcome,
    local::{Force, Write},
    peer::Message,
};

use crate::{
    old_epochs::commit,
    stage::{Process, Stage},
};

fn stage_of(hosts: u32) -> Stage {
    Stage::with(hosts, |config| config.placement = Placement::ring(hosts, 6))
}

fn move_guardian(stage: &mut Stage, from: HostId, to: HostId) {
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
    stage.pass_ms(1000);
    assert!(stage.host(0).replicas().guardians(0).contains(&to));
}

#[test]
fn five_former_members_with_two_bad_disks_do_not_revive_their_epoch() {
    for is_empty in [false, true] {
        let mut stage = stage_of(12);
        let backups =
            [stage.backup(0), if is_empty { MemoryStorage::new() } else { stage.backup(1) }];
        (4..6).for_each(|host| stage.crash(host));
        move_guardian(&mut stage, 5, 11);
        move_guardian(&mut stage, 4, 10);
        let txn = commit(&mut stage);

        let is_near = |host| [0, 1, 2, 4, 5].contains(&host);
        stage.lose(move |from, to, _| is_near(from) != is_near(to));
        (0..3).for_each(|host| stage.crash(host));
        (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
        for host in [4, 5, 2] {
            stage.restart(host);
            stage.pass_ms(5000);
            assert!(!stage.status(0).open, "it serves from an epoch that has ended");
        }
        stage.heal();
        stage.pass_ms(3000);
        assert!(stage.status(0).open && stage.host(0).replicas().copies_aside().is_empty());
        assert_eq!(stage.outcome(0, txn), Outcome::Committed);
        assert!((0..12).all(|host| stage.counter(host, "censuses") == 0));
    }
}

#[test]
fn a_move_beside_two_dead_guardians_does_not_stall_the_group() {
    let mut stage = stage_of(12);
    (4..6).for_each(|host| stage.crash(host));
    move_guardian(&mut stage, 1, 8);
    commit(&mut stage);
}

fn write(stage: &mut Stage, server: Process, count: u64, byte: u8) {
    for lsn in 0..count {
        stage.ask(server, Write { lsn, txn: None, data: vec![byte].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(10);
    }
}

/// Hosts 1 to 3 have the commits, and the `misled` have a longer branch that the ward wrote after its rollback.
/// Then host 3 gets a bad disk.
fn fork_beside(bad_disk: fn(&Stage) -> MemoryStorage, misled: &'static [HostId]) -> Stage {
    let [(mut stage, server), (snapshot, _)] = [(); 2].map(|()| {
        let mut stage = stage_of(6);
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        (stage, server)
    });
    let disk = bad_disk(&stage);
    stage.lose(|from, to, _| from >= 4 || to >= 4);
    write(&mut stage, server, 3, 1);
    stage.lose(|from, to, _| from.min(to) == 0 && !misled.contains(&from.max(to)));
    stage.set_back(0, snapshot);
    write(&mut stage, server, 9, 2);

    stage.crash(3);
    stage.lose(|from, to, _| from.min(to) == 0 && ![3, 4].contains(&from.max(to)));
    stage.swap_disk(3, disk);
    stage.pass_ms(1000);
    stage.lose(|from, to, _| from.min(to) == 0 && from.max(to) < 3);
    stage.pass_ms(2000);
    stage.heal();
    stage.pass_ms(5000);
    stage.kill(server);
    stage
}

fn assert_commits_kept(mut stage: Stage) {
    let server = stage.server(0, "s");
    assert_eq!(stage.records(server), [[1]; 3], "the new branch has replaced the commits");
}

#[test]
fn a_rolled_back_ward_does_not_lead_an_empty_disk_onto_its_new_branch() {
    assert_commits_kept(fork_beside(|_| MemoryStorage::new(), &[4]));
}

#[test]
fn a_rolled_back_ward_does_not_lead_an_old_disk_onto_its_new_branch() {
    assert_commits_kept(fork_beside(|stage| stage.backup(3), &[4]));
}

#[test]
fn a_rebooted_guardian_between_two_equal_branches_waits_for_the_operator() {
    let mut stage = fork_beside(|stage| stage.backup(3), &[4, 5]);
    assert!(!stage.status(0).open);
    let stall = stage.host(3).replicas().stall(0).unwrap();
    assert!(stall.contains("logs differ") && stall.contains("fleet vouch"), "{stall}");
    stage.vouch();
    stage.pass_ms(3000);
    assert!(!stage.host(3).replicas().state(0).unwrap().at_gate);
}

/// journal/bugs/reboot-between-two-branches.md
#[test]
#[should_panic(expected = "six running replicas wait between two branches")]
fn six_replicas_open_by_themselves_beside_a_rollback_and_an_old_disk() {
    let mut stage = fork_beside(|stage| stage.backup(3), &[4, 5]);
    if !stage.status(0).open {
        let stall = stage.host(3).replicas().stall(0).unwrap();
        assert!(stall.contains("logs differ"), "{stall}");
        panic!("six running replicas wait between two branches");
    }
    assert_commits_kept(stage);
}

#[test]
fn three_old_disks_lose_no_commit_although_its_fourth_copy_is_a_second_late() {
    let mut stage = stage_of(6);
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    (4..6).for_each(|host| stage.crash(host));
    let txn = commit(&mut stage);
    (0..4).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    (4..6).for_each(|host| stage.restart(host));
    stage.pass_ms(1000);
    stage.restart(3);
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

#[test]
fn a_dead_hosts_group_replaces_the_guardians_that_die_later() {
    let mut stage = Stage::with(12, |config| {
        (config.placement, config.grace) = (Placement::ring(12, 6), Duration::from_secs(10));
    });
    let txn = commit(&mut stage);
    for host in [0, 3, 1, 2] {
        stage.crash(host);
        stage.pass_ms(90_000);
        let guardians = stage.host(5).replicas().guardians(0).to_vec();
        assert!(guardians.iter().all(|&it| stage.is_up(it)), "{guardians:?} after host {host}");
    }
    stage.restart(0);
    stage.pass_ms(5000);
    assert!(stage.status(0).open);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

#[test]
fn an_idle_ward_that_is_well_keeps_its_term() {
    let mut stage = Stage::with(12, |config| {
        (config.placement, config.grace) = (Placement::ring(12, 6), Duration::from_secs(2));
    });
    let before = commit(&mut stage);
    stage.pass_ms(60_000);
    let owner = stage.owner(0);
    assert_eq!(stage.begin(owner).term, before.term);
}

#[test]
fn a_reboot_delays_no_handover_that_was_never_announced() {
    let mut stage = stage_of(12);
    let owner = stage.owner(0);
    let txn = stage.begin(owner);
    stage.crash(1);
    stage.lose(|_, _, it| matches!(it, Message::Replica(it) if it.group == 0 && it.epoch() == 1));
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, 1, Some(8)).unwrap();
    stage.pass_ms(40);
    assert_eq!([0, 2].map(|host| stage.host(host).replicas().epoch(0)), [1, 0]);
    stage.crash(0);
    stage.heal();
    stage.restart(3);
    let is_decided = (0..8).any(|_| {
        stage.pass_ms(500);
        stage.outcome(9, txn) == Outcome::Aborted
    });
    assert!(is_decided, "five of the new six run, and nothing is decided");
}

#[test]
fn a_newcomer_may_lose_its_copy_beside_a_dead_guardian_or_a_lost_disk() {
    for is_dead in [false, true] {
        let mut stage = stage_of(12);
        let txn = commit(&mut stage);
        stage.lose(|_, to, it| to == 8 && matches!(it, Message::Replica(it) if it.epoch() == 1));
        move_guardian(&mut stage, 1, 8);
        assert_eq!(stage.host(8).replicas().epoch(0), 0);
        [8, 3].into_iter().for_each(|host| stage.crash(host));
        stage.heal();
        stage.swap_disk(8, MemoryStorage::new());
        if !is_dead {
            stage.swap_disk(3, MemoryStorage::new());
        }
        stage.pass_ms(5000);
        assert!(stage.status(0).open && stage.host(8).replicas().is_caught_up());
        assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    }
}
