//! Former members of host 0's group come back with old disks, out of everybody else's reach.

use amalgam_core::{Host, Site, State, log::MemoryStorage};
use amalgam_wire::{HostId, Outcome, TxnId, Vote};

use crate::stage::Stage;

/// Only so can an epoch still be revived.
fn without_census() -> Stage {
    Stage::with(8, |config| config.disks_are_never_restored = true)
}

/// One transaction that is born on host 0, and writes there.
pub fn commit(stage: &mut Stage) -> TxnId {
    let (owner, server) = (stage.owner(0), stage.server(0, "stock"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.commit(owner, txn);
    stage.vote(server, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.kill(server);
    txn
}

/// Host 3 dies, and hosts 5 to 7 take the seats of all three guardians. Before each move there are so
/// many commits. Returns the last commit of all, and backups of hosts 0 to 2 from before the moves.
fn move_all_guardians(stage: &mut Stage, commits: usize) -> (TxnId, [MemoryStorage; 3]) {
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    stage.crash(3);
    for (from, to) in [(3, 7), (2, 6), (1, 5)] {
        (0..commits).for_each(|_| _ = commit(stage));
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(1000);
    }
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 5, 6, 7]);
    let txn = commit(stage);
    stage.pass_ms(1000);
    (txn, backups)
}

/// The first four members are among themselves, and none of them knows of any move.
fn bring_back(stage: &mut Stage, backups: [MemoryStorage; 3]) {
    stage.lose(|from, to, _| (from < 4) != (to < 4));
    (0..3).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.restart(3);
    stage.pass_ms(3000);
    (stage.redo_bytes, stage.may_be_overruled) = (99, Some(0));
}

/// All replicas of the present epoch have one ledger, and the server's records are those of that epoch.
fn assert_only_true_commits(stage: &mut Stage, txn: TxnId, commits: usize) {
    let server = stage.server(0, "stock");
    assert_eq!(stage.records(server), vec![vec![0; 4]; commits]);
    stage.pass_ms(2000);
    let mut ledger = |host: HostId| stage.host(host).replicas().ledger(0).unwrap().clone();
    let [own, others @ ..] = [0, 5, 6, 7].map(&mut ledger);
    assert_eq!(own.outcome(txn), Outcome::Committed);
    assert!(others.iter().all(|other| *other == own));
    // What the revived epoch committed is kept.
    let copies = |stage: &mut Stage, host| stage.host(host).replicas().copies_aside();
    assert!(matches!(&copies(stage, 0)[..], [copy] if copy.excess.is_some()));
}

#[test]
fn a_revived_epoch_does_not_overwrite_the_true_one_although_its_log_is_the_better() {
    let mut stage = without_census();
    let (txn, backups) = move_all_guardians(&mut stage, 0);
    bring_back(&mut stage, backups);
    for _ in 0..10 {
        commit(&mut stage);
        stage.restart(0);
        stage.pass_ms(1000);
    }
    stage.heal();
    stage.pass_ms(5000);
    assert_only_true_commits(&mut stage, txn, 1);
}

/// With few commits the true log is pulled as entries, and with many as a snapshot.
#[test]
fn a_revived_log_that_ends_before_its_epoch_did_leaves_nothing_in_the_true_one() {
    for commits in [2, 100] {
        let mut stage = without_census();
        let (txn, backups) = move_all_guardians(&mut stage, commits);
        bring_back(&mut stage, backups);
        commit(&mut stage);
        stage.heal();
        stage.pass_ms(5000);
        assert_only_true_commits(&mut stage, txn, 3 * commits + 1);
    }
}

#[test]
fn former_members_with_old_or_empty_disks_wait_for_the_fleet_and_revive_nothing() {
    for are_empty in [false, true] {
        let mut stage = Stage::new(8);
        let (txn, mut backups) = move_all_guardians(&mut stage, 1);
        if are_empty {
            backups[2] = MemoryStorage::new();
        }
        bring_back(&mut stage, backups);
        stage.pass_ms(10_000);
        let status = stage.status(0);
        assert!(!status.open && status.standing.contains("1 more of the fleet's hosts"));
        stage.heal();
        stage.pass_ms(1000);
        assert!(stage.status(0).open && stage.host(0).replicas().copies_aside().is_empty());
        assert_eq!(stage.outcome(0, txn), Outcome::Committed);
        let server = stage.server(0, "stock");
        assert_eq!(stage.records(server).len(), 4);
    }
}

// Bound: journal/bugs/old-disks-undo-a-move.md
#[test]
fn three_old_disks_among_past_and_present_members_undo_a_move_that_nobody_in_reach_knows() {
    let mut stage = Stage::new(8);
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    stage.lose(|from, to, _| (3..6).contains(&from) != (3..6).contains(&to));
    for (ward, from, to) in [(0, 3, 7), (0, 2, 6), (7, 2, 6)] {
        let now = stage.now;
        stage.host(ward).move_guardian(now, ward, from, Some(to)).unwrap();
        stage.pass_ms(5000);
        assert!(stage.host(ward).replicas().guardians(ward).contains(&to));
    }
    commit(&mut stage);

    stage.lose(|from, to, _| (from < 6) != (to < 6));
    (0..3).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "it waits after what looks like a power loss");
    let server = stage.server(0, "stock");
    assert!(stage.records(server).is_empty());
}

#[test]
fn an_added_host_that_loses_its_disk_before_it_has_opened_needs_no_last_resort() {
    let opens = |loses_disk: bool| {
        let mut stage = Stage::new(4);
        stage.lose(|from, to, _| from == 4 || to == 4);
        add_host_4(&mut stage);
        if loses_disk {
            stage.swap_disk(4, MemoryStorage::new());
        }
        stage.heal();
        stage.pass_ms(30_000);
        stage.status(4).open
    };
    assert!(opens(false));
    assert!(opens(true), "one lost disk keeps it closed");
}

fn add_host_4(stage: &mut Stage) {
    let site = Site { guardians: vec![0, 1, 2], domain: 4, edge: false, state: State::Active };
    stage.change_map(|sites| sites.push(site), |config, disk| Host::join(config, disk).unwrap());
}

#[test]
fn an_added_host_that_loses_its_disk_after_meeting_one_guardian_opens() {
    let mut stage = Stage::new(4);
    stage.lose(|from, to, _| from.max(to) == 4 && from.min(to) > 0);
    add_host_4(&mut stage);
    stage.pass_ms(1000);
    stage.swap_disk(4, MemoryStorage::new());
    stage.heal();
    stage.pass_ms(30_000);
    assert!(stage.status(4).open);
}

#[test]
fn an_added_host_does_not_found_its_group_again_after_all_its_disks_were_lost() {
    let mut stage = Stage::new(4);
    add_host_4(&mut stage);
    stage.pass_ms(5000);
    assert!(stage.status(4).open);
    stage.lose(|_, _, it| matches!(it, amalgam_wire::peer::Message::Replica(it) if it.group == 4));
    for host in [4, 0, 1, 2] {
        stage.swap_disk(host, MemoryStorage::new());
        stage.pass_ms(5000);
    }
    stage.heal();
    stage.pass_ms(30_000);
    assert!(stage.status(0).open && !stage.status(4).open);
}

#[test]
fn a_group_that_lost_power_far_from_the_fleet_opens_on_the_operators_word() {
    let mut stage = Stage::new(8);
    let txn = commit(&mut stage);
    stage.lose(|from, to, _| (from < 4) != (to < 4));
    (0..4).for_each(|host| stage.crash(host));
    (0..4).for_each(|host| stage.restart(host));
    stage.pass_ms(3000);
    assert!(stage.status(0).standing.contains("fleet vouch"));
    stage.vouch();
    stage.pass_ms(1000);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    assert!(stage.status(0).open);
}

#[test]
fn a_second_move_waits_until_most_hosts_know_of_the_first() {
    let mut stage = Stage::new(12);
    let is_near = |host| host < 6;
    stage.lose(move |from, to, _| is_near(from) != is_near(to));
    for (from, to) in [(3, 4), (2, 5)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(5000);
    }
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 1, 2, 4]);
    commit(&mut stage);
    stage.heal();
    stage.pass_ms(3000);
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 1, 5, 4]);
}

// Known issue: journal/bugs/whole-group-waits-for-the-fleet.md
#[test]
#[should_panic(expected = "all four are back with sound disks")]
fn a_group_that_reboots_whole_opens_while_the_other_half_of_the_fleet_is_down() {
    let mut stage = Stage::new(8);
    commit(&mut stage);
    stage.pass_ms(3000);
    (0..8).for_each(|host| stage.crash(host));
    (0..4).for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "all four are back with sound disks");
}

// Known issue: journal/bugs/whole-group-waits-for-the-fleet.md
#[test]
#[should_panic(expected = "three of five hosts run")]
fn a_machine_may_reboot_while_a_bare_majority_of_an_odd_fleet_is_up() {
    let mut stage = Stage::new(5);
    (3..5).for_each(|host| stage.crash(host));
    stage.restart(2);
    stage.pass_ms(5000);
    assert!(!stage.host(2).replicas().state(0).unwrap().at_gate, "three of five hosts run");
}

#[test]
fn former_members_that_start_again_as_init_made_them_revive_nothing() {
    let mut stage = Stage::new(8);
    let (txn, _) = move_all_guardians(&mut stage, 1);
    let mut disks = [(); 4].map(|()| MemoryStorage::new());
    (0..3).for_each(|host| Host::init(stage.config(host), &mut disks[host as usize]).unwrap());
    stage.lose(|from, to, _| (from < 4) != (to < 4));
    (0..3).for_each(|host| stage.crash(host));
    (0..).zip(disks).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.pass_ms(5000);
    assert!(!stage.status(0).open, "it serves from an epoch that has ended");
    stage.heal();
    stage.pass_ms(1000);
    assert!(stage.status(0).open);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

// Bound: journal/bugs/epoch-revived-without-a-census.md
#[test]
fn three_backups_from_before_the_fleet_grew_pass_for_the_whole_fleet() {
    let mut stage = Stage::new(4);
    let (map, backups) = (stage.config(0).placement.clone(), [0, 1, 2].map(|it| stage.backup(it)));
    stage.crash(3);
    let disk_of_3 = stage.backup(3);
    let site =
        |domain| Site { guardians: vec![0, 1, 2], domain, edge: false, state: State::Active };
    stage.change_map(
        |sites| sites.extend((4..8).map(site)),
        |config, disk| Host::join(config, disk).unwrap(),
    );
    stage.pass_ms(2000);
    move_all_guardians(&mut stage, 1);
    stage.lose(|from, to, _| (from < 4) != (to < 4));
    (0..3).for_each(|host| stage.crash(host));
    for (host, disk) in (0..).zip(backups.into_iter().chain([disk_of_3])) {
        stage.restore_directory(host, disk, map.clone());
    }
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "it waits after what looks like a power loss");
    assert_eq!(stage.host(0).replicas().guardians(0), [1, 2, 3]);
}

/// Three former members are restored, two have missed the moves, and gossip has yet to pick host 6.
#[test]
fn one_host_in_reach_that_knows_of_a_move_keeps_the_former_members_from_serving() {
    let mut stage = Stage::with(12, |it| it.placement = amalgam_core::Placement::ring(12, 6));
    commit(&mut stage);
    stage.pass_ms(15_000);
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    stage.lose(|from, to, _| (4..6).contains(&from) != (4..6).contains(&to));
    for (from, to) in [(5, 11), (4, 10), (3, 9), (2, 8)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(5000);
    }
    let txn = commit(&mut stage);
    let is_near = |host| host < 7 && host != 3;
    stage.lose(move |from, to, it| {
        is_near(from) != is_near(to) || matches!(it, amalgam_wire::peer::Message::Digest(_))
    });
    stage.may_be_overruled = Some(0);
    (0..3).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    for _ in 0..100 {
        stage.pass_ms(100);
        assert!(!stage.status(0).open, "it serves from an epoch that has ended");
    }
    stage.heal();
    stage.pass_ms(10_000);
    assert!(stage.status(0).open);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}
