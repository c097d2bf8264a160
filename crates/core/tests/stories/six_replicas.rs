//! Groups of six, which take no census. Host 0 has hosts 1 to 5 as its guardians.

use amalgam_core::{Placement, log::MemoryStorage};
use amalgam_wire::{
    HostId, Outcome,
    local::{Force, Write},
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
