//! Daemons that restart on a machine which has stayed up, and so find their markers.

use amalgam_core::{Placement, log::MemoryStorage, replica::Standing};
use amalgam_wire::{
    HostId, Outcome,
    replica::{GroupMessage, Knock},
};

use crate::{
    gate::assert_nothing_lost,
    stories::open,
    world::{NO_DISK_WAS_RESTORED, World, ms},
};

impl World {
    fn restart_daemon(&mut self, host: HostId) {
        self.kill_daemon(self.runs[host as usize]);
        self.start(host);
    }
}

#[test]
fn beside_a_dead_host_all_other_daemons_may_restart_at_once() {
    // As many are dead as a quorum allows.
    let cases = [(3, 1), (4, 1), (5, 1), (6, 2)];
    for (replicas, dead) in cases {
        let mut world = open(0, replicas);
        let txn = world.start_force(1);
        world.finish_force().unwrap();
        let living = Vec::from_iter(dead..replicas);
        (0..living[0]).for_each(|host| world.kill(world.runs[host as usize]));
        living.iter().for_each(|&host| world.restart_daemon(host));
        let (outcome, took) = world.resolve(&living, txn);
        assert!(outcome == Outcome::Committed && took < ms(300), "{replicas}: {took:?}");
    }
}

#[test]
fn one_machine_may_reboot_or_lose_its_log_meanwhile() {
    for loses_log in [false, true] {
        let mut world = open(0, 4);
        world.trust_vouchers();
        world.force(100);
        world.kill(world.runs[3]);
        world.kill(world.runs[0]);
        (1..3).for_each(|host| world.restart_daemon(host));
        match loses_log {
            true => world.start_from(0, MemoryStorage::new()),
            false => world.start(0),
        }
        assert!(world.reopen().unwrap() < ms(300));
        world.start(3);
        assert_nothing_lost(&mut world);
    }
}

#[test]
fn daemons_that_are_killed_again_and_again_as_they_start_keep_their_proof() {
    let mut world = open(0, 4);
    world.force(5);
    world.kill(world.runs[3]);
    for lifetime_us in (0..6000).step_by(20) {
        (0..3).for_each(|host| world.restart_daemon(host));
        world.pass(std::time::Duration::from_micros(lifetime_us));
    }
    assert!(world.reopen().unwrap() < ms(1000));
}

#[test]
fn a_start_that_has_not_passed_the_gate_leaves_no_proof() {
    let mut world = open(0, 4);
    let backups = crate::gate::commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(100));
    (0..2).for_each(|host| world.restart_daemon(host));
    world.assert_waits(0, &["waits for host 2"]);
    world.start(2);
    assert_nothing_lost(&mut world);
}

#[test]
fn logs_that_are_behind_their_markers_count_as_lost_however_often_they_are_restored() {
    let mut world = open(0, 4);
    let backups = [0, 1, 2].map(|host| world.process(host).storage.clone());
    world.cut_off(3);
    world.force(100);
    for _ in 0..2 {
        (0..3).for_each(|host| _ = world.kill_daemon(world.runs[host]));
        world.weather.cuts.clear();
        (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
        world.assert_waits(0, &["too few copies"]);
        assert_eq!(world.process(0).replicas.standing(), Standing::Rebuilding);
    }
}

/// Hosts 0 to 2 make a commit without host 3. Their daemons then start on each of these disks in turn.
fn commit_and_start_from(world: &mut World, disks: &[&[MemoryStorage]]) {
    world.cut_off(3);
    world.force(100);
    for disks in disks {
        (0..3).for_each(|host| _ = world.kill_daemon(world.runs[host]));
        (0..3).for_each(|host| world.start_from(host, disks[host as usize].clone()));
        world.pass(ms(100));
    }
    world.kill(world.runs[3]);
    world.weather.cuts.clear();
    world.start(3);
}

#[test]
fn so_they_do_after_starts_on_empty_disks() {
    let mut world = open(0, 4);
    world.pass(ms(2000));
    let backups = [0, 1, 2].map(|host| world.process(host).storage.clone());
    let empty = [(); 3].map(|()| MemoryStorage::new());
    commit_and_start_from(&mut world, &[&empty, &empty, &backups]);
    world.assert_waits(0, &["too few copies"]);
}

#[test]
fn and_if_they_are_longer_than_the_logs_that_were_rebuilt_since() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    for _ in 0..100 {
        world.restart_daemon(0);
        world.reopen().unwrap();
    }
    world.pass(ms(2000));
    let backups = [0, 1, 2].map(|host| world.process(host).storage.clone());
    world.cut_off(3);
    for host in 0..3 {
        let long = world.process(host).replicas.marker();
        world.kill_daemon(world.runs[host as usize]);
        world.start_from(host, MemoryStorage::new());
        world.pass(ms(2000));
        assert!(world.process(host).replicas.marker().segment + 2 < long.segment);
    }
    commit_and_start_from(&mut world, &[&backups]);
    world.assert_waits(0, &["too few copies"]);
}

/// As when a daemon has started before its disk was mounted.
#[test]
fn the_true_logs_are_not_behind_after_starts_on_empty_disks() {
    let mut world = open(0, 4);
    world.force(100);
    (0..4).for_each(|host| _ = world.kill_daemon(world.runs[host]));
    let disks = world.shelf.clone();
    (0..4).for_each(|host| world.start_from(host, MemoryStorage::new()));
    world.pass(ms(100));
    (0..4).for_each(|host| _ = world.kill_daemon(world.runs[host]));
    disks.into_iter().for_each(|(host, disk)| world.start_from(host, disk));
    assert_nothing_lost(&mut world);
    assert_eq!(world.count("old_logs_noticed"), 0);
}

#[test]
fn a_machine_that_goes_back_together_with_its_marker_catches_up() {
    for host in 0..2 {
        let mut world = open(0, 4);
        let process = world.process(host);
        let (disk, marker) = (process.storage.clone(), process.replicas.marker());
        world.cut_off(3);
        world.force(100);
        world.kill(world.runs[host as usize]);
        world.weather.cuts.clear();
        world.markers.insert(host, marker);
        world.start_from(host, disk);
        assert_nothing_lost(&mut world);
    }
}

#[test]
fn an_old_copy_whose_daemon_restarts_does_not_push_out_its_successor() {
    let mut world = open(0, 4);
    world.force(100);
    let old = world.runs[0];
    let (disk, marker) = (world.process(0).storage.clone(), world.process(0).replicas.marker());
    world.kill(old);
    world.newcomers.insert(0);
    world.start_from(0, MemoryStorage::new());
    world.reopen().unwrap();

    let successor = world.runs[0];
    world.markers.insert(0, marker);
    world.start_from(0, disk);
    let old = std::mem::replace(&mut world.runs[0], successor);
    world.pass(ms(10_000));
    assert!(!world.processes.contains_key(&old));
    assert_nothing_lost(&mut world);
    assert_eq!(world.runs[0], successor);
}

fn is_rebuilt_without_the_commit(keeps_marker: bool) -> bool {
    let mut world = open(0, 4);
    let marker = world.process(1).replicas.marker();
    let backups = crate::gate::commit_without_host_3(&mut world);
    world.markers.extend(keeps_marker.then_some((1, marker)));
    world.start_from(1, backups[1].clone());
    world.start_from(2, MemoryStorage::new());
    world.pass(ms(5000));
    let mut reports = world.process(2).replicas.reports().into_iter();
    reports.any(|it| it.roster.group == 0 && it.caught_up)
}

#[test]
fn a_machine_that_goes_back_with_its_marker_does_not_vouch_for_an_empty_disk() {
    assert!(!is_rebuilt_without_the_commit(false), "two bad disks have lost a commit");
    assert!(!is_rebuilt_without_the_commit(true), "a rolled-back machine has vouched");
}

/// Hosts 0 to 2 commit. One of them then goes back with its marker, a second gets a bad disk, and the third is down.
fn revert_beside_a_bad_disk(world: &mut World, reverted: HostId, bad: HostId, is_empty: bool) {
    let marker = world.process(reverted).replicas.marker();
    let backups = crate::gate::commit_without_host_3(world);
    world.markers.insert(reverted, marker);
    world.start_from(reverted, backups[reverted as usize].clone());
    let disk = if is_empty { MemoryStorage::new() } else { backups[bad as usize].clone() };
    world.start_from(bad, disk);
}

#[test]
fn four_replicas_keep_every_commit_beside_any_reverted_machine_and_any_bad_disk() {
    let pairs = (0..3).flat_map(|reverted| (0..3).map(move |bad| (reverted, bad)));
    for (seed, (reverted, bad)) in (0..).zip(pairs.filter(|(reverted, bad)| reverted != bad)) {
        for is_empty in [false, true] {
            let mut world = open(seed, 4);
            revert_beside_a_bad_disk(&mut world, reverted, bad, is_empty);
            let holder = 3 - reverted - bad;
            world.assert_waits(bad, &[&format!("waits for host {holder}"), "rolled back"]);
            world.start(holder);
            assert_nothing_lost(&mut world);
        }
    }
}

#[test]
fn a_site_that_restores_no_disk_rebuilds_no_empty_one_from_a_reverted_machine() {
    let mut world = World::with_setting(0, Placement::ring(4, 4), true);
    world.reopen().unwrap();
    revert_beside_a_bad_disk(&mut world, 1, 2, true);
    world.assert_waits(2, &["waits for host 0", "is lost", "rolled back"]);
    world.start(0);
    assert_nothing_lost(&mut world);
}

/// Host 3 dies, and host 0 starts again after a reboot, or on an empty disk.
fn start_beside_a_dead_host(world: &mut World, is_empty: bool) {
    world.reopen().unwrap();
    world.force(100);
    [3, 0].into_iter().for_each(|host| world.kill(world.runs[host]));
    match is_empty {
        true => world.start_from(0, MemoryStorage::new()),
        false => world.start(0),
    }
}

#[test]
fn a_start_beside_a_dead_host_says_why_it_waits_and_goes_on_with_the_operators_word() {
    for is_empty in [false, true] {
        let mut world = World::new(0, 4, 4);
        start_beside_a_dead_host(&mut world, is_empty);
        world.assert_waits(0, &["waits for host 3", "rolled back", "--no-disk-was-restored"]);
        world.assure([0], NO_DISK_WAS_RESTORED);
        assert!(world.count("assurances_taken") > 0);
        world.reopen().unwrap();
        world.start(3);
        assert_nothing_lost(&mut world);
    }
}

#[test]
fn it_does_not_wait_with_the_word_on_rollbacks() {
    for is_empty in [false, true] {
        let placement = Placement::ring(4, 4).with_machines_are_never_rolled_back(true);
        let mut world = World::placed(0, placement);
        start_beside_a_dead_host(&mut world, is_empty);
        assert!(world.reopen().unwrap() < ms(300));
        world.start(3);
        assert_nothing_lost(&mut world);
    }
}

// Known issue: journal/bugs/reboot-beside-a-dead-host-of-four.md
#[test]
#[should_panic(expected = "stands: reboot-beside-a-dead-host-of-four")]
fn a_machine_may_reboot_while_one_of_four_hosts_is_down() {
    let mut world = World::new(0, 4, 4);
    start_beside_a_dead_host(&mut world, false);
    let took = world.reopen();
    world.start(3);
    assert_nothing_lost(&mut world);
    assert!(took.is_some(), "stands: reboot-beside-a-dead-host-of-four");
}

/// Its own later run holds the seat, and is dead. So it must not leave the host to that one.
#[test]
fn a_machine_that_goes_back_to_before_a_restart_of_its_daemon_starts_over_by_itself() {
    for seed in 0..8 {
        let mut world = open(seed, 4);
        let (disk, marker) = (world.process(0).storage.clone(), world.process(0).replicas.marker());
        for _ in 0..4 {
            world.restart_daemon(0);
            world.reopen().unwrap();
        }
        world.force(100);
        world.kill(world.runs[0]);
        world.markers.insert(0, marker);
        world.start_from(0, disk);
        assert_nothing_lost(&mut world);
    }
}

/// Two copies can draw the same count and nearly the same random bits. A resumption then steps over the other.
fn assert_notices_the_copy_below(unheard_starts: u32) {
    let mut world = open(0, 3);
    world.force(1);
    world.kill_daemon(world.runs[0]);
    let mark = world.markers[&0].current.iter().find(|it| it.group == 0).unwrap();
    let (incarnations, body) = (vec![mark.incarnation + 1, 0, 0], Some(Knock::default().into()));
    let knock = GroupMessage { incarnations, body, ..GroupMessage::default() };
    (1..3).for_each(|host| world.inject(0, host, knock.clone()));
    world.pass(ms(100));
    world.cut_off(0);
    for _ in 0..unheard_starts {
        world.start(0);
        world.pass(ms(100));
        world.kill_daemon(world.runs[0]);
    }

    // That copy may have committed with host 2 alone.
    world.weather.cuts.clear();
    world.cut_off(2);
    world.start(0);
    assert!(world.reopen().is_none(), "it has opened on the word of host 1");
    world.weather.cuts.clear();
    assert!(world.reopen().is_some());
}

#[test]
fn a_run_that_resumes_above_another_copy_does_not_take_its_disk_for_whole() {
    assert_notices_the_copy_below(0);
}

#[test]
fn nor_does_it_if_an_earlier_run_took_that_step_unheard() {
    assert_notices_the_copy_below(1);
}

#[test]
fn nor_after_many_such_steps() {
    assert_notices_the_copy_below(5);
}
