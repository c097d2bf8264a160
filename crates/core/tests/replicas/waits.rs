//! Where a group cannot tell a harmless fault from one that loses a commit, it waits and says why.

use amalgam_core::{Placement, log::MemoryStorage, replica::Standing};
use amalgam_wire::{
    HostId, Outcome,
    replica::{Body, GroupMessage, Knock},
};
use rand::Rng;

use crate::{
    gate::{assert_nothing_lost, commit_without_host_3},
    stories::open,
    world::{NO_DISK_WAS_RESTORED, OLD_MACHINES_ARE_OFF, World, ms},
};

impl World {
    /// After a minute, this host's replica of host 0's log is still at the gate, and says these things.
    #[track_caller]
    pub fn assert_waits(&mut self, host: HostId, words: &[&str]) {
        self.pass(ms(60_000));
        let stall = self.process(host).replicas.stall(0).expect("it waits");
        assert!(words.iter().all(|it| stall.contains(it)), "{stall}");
    }

    /// Every host loses power, and all but one come back.
    fn black_out(&mut self, down: HostId) {
        self.runs.clone().into_iter().for_each(|run| self.kill(run));
        (0..self.placement.hosts()).filter(|&host| host != down).for_each(|host| self.start(host));
    }
}

#[test]
fn two_old_disks_wait_for_the_replica_that_knows_better() {
    let mut world = open(0, 4);
    let backups = commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    (0..2).for_each(|host| world.assert_waits(host, &["waits for host 2", "may be old"]));
    world.start(2);
    assert_nothing_lost(&mut world);
}

#[test]
fn an_old_disk_and_an_empty_one_wait_as_well() {
    for (old, empty) in [(0, 1), (1, 0)] {
        let mut world = open(0, 4);
        let backups = commit_without_host_3(&mut world);
        world.start_from(old, backups[old as usize].clone());
        world.start_from(empty, MemoryStorage::new());
        world.assert_waits(0, &["waits for host 2"]);
        world.start(2);
        assert_nothing_lost(&mut world);
    }
}

#[test]
fn an_old_disk_that_has_heard_of_a_better_log_does_not_go_on_without_it() {
    let mut world = open(0, 4);
    let backups = commit_without_host_3(&mut world);
    world.weather.withholds = Some(|from, _, body| from == 2 && matches!(body, Body::Pulled(_)));
    world.start(2);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(20));
    assert!(world.withheld.len() >= 2, "both have begun to pull from host 2");
    world.pause(world.runs[2], ms(4000));
    world.pass(ms(4000));
    world.weather.withholds = None;
    assert_nothing_lost(&mut world);
}

#[test]
fn an_old_disk_does_not_catch_up_while_another_that_may_be_old_is_paused() {
    let mut world = open(0, 4);
    let backups = commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pause(world.runs[0], ms(61_000));
    world.start(2);
    world.assert_waits(1, &["waits for host 0"]);
    assert_nothing_lost(&mut world);
}

#[test]
fn a_fleet_that_lost_power_waits_for_a_host_that_stays_down_or_for_the_operator() {
    for (replicas, is_vouched_for) in [(3, false), (3, true), (4, false), (4, true), (5, true)] {
        for down in 1..replicas {
            let mut world = open(0, replicas);
            let txn = world.start_force(5);
            world.finish_force().unwrap();
            world.black_out(down);
            world.assert_waits(0, &[&format!("waits for host {down}"), "--no-disk-was-restored"]);
            match is_vouched_for {
                true => world.assure(0..replicas, NO_DISK_WAS_RESTORED),
                false => world.start(down),
            }
            assert!(world.reopen().unwrap() < ms(1000));
            assert_eq!(world.process(0).replicas.own_ledger().outcome(txn), Outcome::Committed);
            world.force(5);
        }
    }
}

// Known issue: journal/bugs/power-loss-with-a-host-down.md
#[test]
#[should_panic(expected = "is undecided after 5 s")]
fn a_majority_that_is_back_from_a_power_loss_decides_without_an_operator() {
    let mut world = open(0, 4);
    let txn = world.start_force(5);
    world.black_out(0);
    world.resolve(&[1, 2, 3], txn);
}

#[test]
fn the_operators_word_does_not_cover_a_disk_that_is_restored_later() {
    let mut world = open(0, 4);
    world.black_out(2);
    world.assure(0..4, NO_DISK_WAS_RESTORED);
    world.start(2);
    world.pass(ms(2000));
    let backups = commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.assert_waits(0, &["waits for host 2"]);
    world.start(2);
    assert_nothing_lost(&mut world);
}

#[test]
fn the_operators_word_ends_the_wait_of_an_empty_disk_beside_reboots_and_a_dead_host() {
    let mut world = open(0, 4);
    world.force(100);
    world.black_out(3);
    world.kill(world.runs[0]);
    world.start_from(0, MemoryStorage::new());
    world.assert_waits(0, &["waits for host 3", "--no-disk-was-restored"]);
    world.assure(0..4, NO_DISK_WAS_RESTORED);
    assert!(world.reopen().unwrap() < ms(1000));
    world.start(3);
    assert_nothing_lost(&mut world);
}

#[test]
fn an_empty_disk_beside_an_old_one_names_the_last_resort() {
    let mut world = open(0, 4);
    let backups = commit_without_host_3(&mut world);
    world.start_from(0, backups[0].clone());
    (1..3).for_each(|host| world.start_from(host, MemoryStorage::new()));
    world.assert_waits(1, &["only on host 0", "fleet refound"]);
}

#[test]
fn two_empty_disks_are_not_rebuilt_from_one_that_may_be_old() {
    for is_old in [true, false] {
        let mut world = open(0, 4);
        let backups = commit_without_host_3(&mut world);
        match is_old {
            true => world.start_from(0, backups[0].clone()),
            false => world.start(0),
        }
        (1..3).for_each(|host| world.start_from(host, MemoryStorage::new()));
        world.assert_waits(1, &["waits for an operator", "only on host 0"]);
        world.assert_waits(0, &["waits for the rebuilding of host 1 and host 2", "fleet vouch"]);
        if !is_old {
            world.assure(0..4, NO_DISK_WAS_RESTORED);
            assert_nothing_lost(&mut world);
        }
    }
}

// Bound: journal/bugs/three-bad-disks-across-reboots.md
#[test]
fn three_old_disks_whose_machines_have_rebooted_pass_for_a_power_loss() {
    let start_with_old_disks = |old: u32| {
        let mut world = open(0, 4);
        let backups = commit_without_host_3(&mut world);
        (0..old).for_each(|host| world.start_from(host, backups[host as usize].clone()));
        (old..3).for_each(|host| world.start(host));
        world
    };
    assert_nothing_lost(&mut start_with_old_disks(2));

    let mut world = start_with_old_disks(3);
    // The ward of these stories would notice the loss and stop the test, so this watches a guardian.
    let is_caught_up = |it: &World| {
        let mut reports = it.process(1).replicas.reports().into_iter();
        reports.any(|it| it.roster.group == 0 && it.caught_up)
    };
    assert!(world.pass_until(ms(5000), is_caught_up).is_some(), "it waits after a power loss");
    assert!(world.process(1).replicas.ledger(0).unwrap().stream("hoarding").is_none());
}

/// Host 3 hears the others knock after a reboot, and is cut off before it gets any entry. They make a commit,
/// and go down. Returns their backups from before that reboot.
fn commit_after_a_reboot_that_host_3_has_met(world: &mut World) -> Vec<MemoryStorage> {
    world.pass(ms(2000));
    let backups = Vec::from_iter((0..3).map(|host| world.process(host).storage.clone()));
    world.weather.withholds =
        Some(|_, to, body| to == 3 && matches!(body, Body::Append(_) | Body::Pulled(_)));
    (0..3).for_each(|host| world.kill(world.runs[host]));
    (0..3).for_each(|host| world.start(host));
    world.reopen().unwrap();
    commit_without_host_3(world);
    world.weather.withholds = None;
    backups
}

#[test]
fn a_group_does_not_open_on_three_old_disks_whose_later_runs_the_fourth_has_met() {
    for seed in 0..8 {
        let mut world = open(seed, 4);
        let backups = commit_after_a_reboot_that_host_3_has_met(&mut world);
        if seed % 2 == 1 {
            world.cut_off(3);
        }
        (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
        world.pass(ms(100));
        world.weather.cuts.clear();
        (0..3).for_each(|host| world.assert_waits(host, &["waits for an operator", "refound"]));
    }
}

#[test]
fn nor_does_it_if_those_three_reboot_again_before_they_meet_the_fourth() {
    let mut world = open(0, 4);
    let backups = commit_after_a_reboot_that_host_3_has_met(&mut world);
    world.cut_off(3);
    (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(100));
    (0..3).for_each(|host| world.kill(world.runs[host]));
    (0..3).for_each(|host| world.start(host));
    world.weather.cuts.clear();
    world.assert_waits(0, &["waits for an operator"]);
}

/// The fourth hears every new run, and reboots too, but nobody hears it until the end.
#[test]
fn nor_however_often_all_four_reboot_before_the_fourth_is_heard() {
    for (seed, reboots) in (0..8).zip([1, 2, 5, 12].into_iter().cycle()) {
        let mut world = open(seed, 4);
        let backups = commit_after_a_reboot_that_host_3_has_met(&mut world);
        world.weather.cuts = (0..3).map(|host| (3, host)).collect();
        (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
        for _ in 0..reboots {
            world.pass(ms(100));
            let hosts = if seed < 4 { 0..4 } else { 3..4 };
            hosts.clone().for_each(|host| world.kill(world.runs[host as usize]));
            hosts.for_each(|host| world.start(host));
        }
        world.weather.cuts.clear();
        (0..4).for_each(|host| world.assert_waits(host, &["waits for an operator"]));
    }
}

#[test]
fn nor_if_those_three_are_restored_to_other_machines() {
    let mut world = open(0, 4);
    let backups = commit_after_a_reboot_that_host_3_has_met(&mut world);
    world.machines.clear();
    world.newcomers.extend(0..3);
    (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    (0..3).for_each(|host| world.assert_waits(host, &["waits for an operator"]));
}

/// Host 1 comes back on a disk that lacks a run, but no commit. As many others lag as can.
#[test]
fn one_disk_that_lacks_a_run_needs_no_operator_beside_laggards_however_often_it_reboots() {
    for (replicas, laggards) in [(3, 1), (4, 1), (5, 1), (6, 2)] {
        let mut world = open(0, replicas);
        (replicas - laggards..replicas).for_each(|host| world.kill(world.runs[host as usize]));
        (0..2).for_each(|_| _ = world.force(5));
        world.pass(ms(2000));
        let backup = world.process(1).storage.clone();
        world.kill(world.runs[1]);
        world.start(1);
        world.pass(ms(100));
        world.runs.clone().into_iter().for_each(|run| world.kill(run));
        world.start_from(1, backup);
        world.pass(ms(100));
        world.kill(world.runs[1]);
        (0..replicas).for_each(|host| world.start(host));
        assert!(world.reopen().is_some(), "{replicas} replicas wait");
    }
}

#[test]
fn a_replacement_beside_a_laggard_is_not_behind_for_lack_of_its_old_copys_runs() {
    let mut world = open(0, 3);
    world.kill(world.runs[2]);
    (0..2).for_each(|_| _ = world.force(5));
    let copy = world.process(1).storage.clone();
    world.kill(world.runs[1]);
    world.start(1);
    world.pass(ms(100));
    world.kill(world.runs[1]);
    world.newcomers.insert(1);
    world.start_from(1, copy);
    world.start(2);
    world.pass(ms(2000));
    assert!((0..3).all(|host| world.process(host).replicas.is_caught_up()));
}

/// The replicas see just the same if hosts 1 and 2 were backed up at the power loss, made a commit with host 0
/// afterwards, and were restored as well.
#[test]
fn one_old_disk_and_a_guardian_that_rested_need_no_operator_after_a_power_loss() {
    let mut world = open(0, 4);
    let backup = world.process(0).storage.clone();
    world.cut_off(1);
    world.force(100);
    world.force(1);
    world.runs.clone().into_iter().for_each(|run| world.kill(run));
    world.weather.cuts.clear();
    world.start_from(0, backup);
    (1..4).for_each(|host| world.start(host));
    assert!(world.reopen().unwrap() < ms(1000));
}

#[test]
fn two_old_disks_beside_a_laggard_without_proof_wait_for_a_word_about_it() {
    for has_proof in [false, true] {
        let mut world = open(0, 4);
        let backups = commit_without_host_3(&mut world);
        match has_proof {
            true => _ = world.kill_daemon(world.runs[3]),
            false => world.kill(world.runs[3]),
        }
        world.start(2);
        world.start(3);
        (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
        if !has_proof {
            world.assert_waits(0, &["waits for an operator", "host 0 and host 1 and host 3"]);
            world.assure([3], NO_DISK_WAS_RESTORED);
        }
        assert_nothing_lost(&mut world);
    }
}

// Known issue: journal/bugs/two-bad-disks-beside-a-laggard.md
#[test]
#[should_panic(expected = "all four are back, and the group stays closed")]
fn an_old_and_an_empty_disk_beside_a_laggard_that_has_rebooted_need_no_operator() {
    let mut world = open(0, 4);
    let backups = commit_without_host_3(&mut world);
    world.kill(world.runs[3]);
    (2..4).for_each(|host| world.start(host));
    world.start_from(0, backups[0].clone());
    world.start_from(1, MemoryStorage::new());
    let took = world.pass_until(ms(5000), |it| it.process(0).replicas.standing() == Standing::Open);
    assert!(took.is_some(), "all four are back, and the group stays closed");
}

/// Host 1 misses commits, all lose power, and host 0 starts again from the disk that founded its group.
fn after_a_second_founding(is_wiped: bool) -> World {
    let mut world = World::new(0, 3, 3);
    let mut first_disk = MemoryStorage::new();
    amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
    world.kill(world.runs[0]);
    world.start_from(0, first_disk.clone());
    world.reopen().unwrap();
    world.force(1);
    world.pass(ms(1000));
    world.kill(world.runs[1]);
    (0..3).for_each(|_| _ = world.force(1));
    world.pass(ms(1000));
    [0, 2].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.start_from(0, first_disk);
    if is_wiped {
        world.shelf.insert(1, MemoryStorage::new());
    }
    // Host 1 meets the founder before it hears of any commit.
    world.start(1);
    world.pass(ms(500));
    world.start(2);
    assert!(world.reopen().is_none());
    world
}

#[test]
fn a_laggard_takes_the_operators_word_although_the_founding_disk_has_been_restored() {
    let mut world = after_a_second_founding(false);
    world.assure(1..3, NO_DISK_WAS_RESTORED);
    assert!(world.reopen().is_some(), "the word is refused");
}

/// Host 1 pulls the founder's first entries, and has not heard host 2 when that loses its disk.
#[test]
fn a_slow_guardian_of_an_added_host_takes_the_operators_word() {
    let mut world = World::new(0, 3, 3);
    let mut first_disk = MemoryStorage::new();
    amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
    world.runs.clone().into_iter().for_each(|run| world.kill(run));
    world.start_from(0, first_disk);
    [1, 2].into_iter().for_each(|host| world.start_from(host, MemoryStorage::new()));
    world.weather.withholds = Some(|from, to, body| {
        let Body::Holding(it) = body else { return false };
        to == 1 && (from == 2 || !it.founding() && it.last.index == 0)
    });
    world.reopen().unwrap();
    world.force(1);
    world.pass(ms(2000));

    world.kill(world.runs[2]);
    world.start_from(2, MemoryStorage::new());
    world.weather = Default::default();
    world.assert_waits(2, &["an operator"]);
    world.assure(0..3, NO_DISK_WAS_RESTORED);
    world.pass(ms(5000));
    assert_eq!(world.process(1).replicas.stall(0), None, "the word is refused");
    assert_eq!(world.process(2).replicas.stall(0), None);
    world.force(1);
}

/// The operator has vouched for the founder, so it is up to date. Three guardians hear it before they hear each other.
#[test]
fn the_group_of_an_added_host_opens_although_its_guardians_hear_the_founder_first() {
    let (mut world, mut first_disk) = (World::new(0, 6, 6), MemoryStorage::new());
    amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
    world.runs.clone().into_iter().for_each(|run| world.kill(run));
    world.newcomers.clear();
    world.start_from(0, first_disk);
    world.pass(ms(500));
    world.assure([0], NO_DISK_WAS_RESTORED);
    world.weather.withholds = Some(|from, to, body| {
        from != 0 && (1..4).contains(&to) && matches!(body, Body::Rebuilding(_) | Body::Holding(_))
    });
    (1..6).for_each(|host| world.start_from(host, MemoryStorage::new()));
    world.pass(ms(2000));

    world.weather = Default::default();
    assert!(world.reopen().is_some(), "three guardians still count as lost disks");
    world.force(1);
}

#[test]
fn an_empty_disk_that_such_a_founder_has_misled_does_not_even_after_a_reboot() {
    let mut world = after_a_second_founding(true);
    world.kill(world.runs[1]);
    world.start(1);
    world.pass(ms(1000));
    world.assure([1], NO_DISK_WAS_RESTORED);
    assert!(world.reopen().is_none());
}

/// The last host misses commits, or all entries, and all lose power. Host 0 is back on the disk that founded its
/// group, and the others are wiped. So those commits are gone, and the group must not go on as if they were not.
fn lose_commits_beside_a_founder(replicas: u32, misses_all: bool, is_moved: bool) {
    for late in 0..replicas {
        let (mut world, laggard) = (World::new(0, replicas, replicas), replicas - 1);
        let mut first_disk = MemoryStorage::new();
        amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
        world.kill(world.runs[0]);
        world.start_from(0, first_disk.clone());
        if misses_all {
            use amalgam_wire::replica::Body::{Append, Pulled};
            world.weather.withholds = Some(match laggard {
                2 => |_, to, body| to == 2 && matches!(body, Append(_) | Pulled(_)),
                _ => |_, to, body| to == 3 && matches!(body, Append(_) | Pulled(_)),
            });
        }
        world.reopen().unwrap();
        world.force(1);
        world.pass(ms(1000));
        world.kill(world.runs[laggard as usize]);
        (0..3).for_each(|_| _ = world.force(1));
        (0..laggard).for_each(|host| world.kill(world.runs[host as usize]));
        world.weather.withholds = None;

        world.shelf.insert(0, first_disk);
        world.shelf.extend((1..laggard).map(|host| (host, MemoryStorage::new())));
        if is_moved {
            world.machines.remove(&0);
            world.newcomers.insert(0);
        }
        (0..replicas).filter(|&host| host != late).for_each(|host| world.start(host));
        world.pass(ms(500));
        world.start(late);
        assert!(world.reopen().is_none(), "it opened when host {late} came last");
    }
}

#[test]
fn a_restored_founder_does_not_hide_a_lost_disk_whoever_starts_last() {
    [false, true].into_iter().for_each(|it| lose_commits_beside_a_founder(3, false, it));
}

#[test]
fn a_restored_founder_does_not_hide_two_lost_disks_of_four() {
    [false, true].into_iter().for_each(|it| lose_commits_beside_a_founder(4, false, it));
}

#[test]
fn a_restored_founder_hides_no_lost_disk_from_a_replica_that_never_had_an_entry() {
    [3, 4].into_iter().for_each(|replicas| lose_commits_beside_a_founder(replicas, true, false));
}

/// Only the laggard knows that the founder has run before, and it reboots before anybody hears it.
#[test]
fn nor_if_that_replica_reboots_before_it_is_heard() {
    use amalgam_wire::replica::Body::{Append, Pulled};
    let (mut world, mut first_disk) = (World::new(0, 3, 3), MemoryStorage::new());
    amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
    world.kill(world.runs[0]);
    world.start_from(0, first_disk.clone());
    world.weather.withholds = Some(|_, to, body| to == 2 && matches!(body, Append(_) | Pulled(_)));
    world.reopen().unwrap();
    world.force(1);
    world.pass(ms(1000));
    (0..3).for_each(|host| world.kill(world.runs[host]));

    world.shelf.extend([(0, first_disk), (1, MemoryStorage::new())]);
    world.weather.withholds = Some(|from, _, _| from == 2);
    (0..3).for_each(|host| world.start(host));
    world.pass(ms(500));
    world.kill(world.runs[2]);
    world.weather.withholds = None;
    world.start(2);
    assert!(world.reopen().is_none(), "it opened without the commit");
}

#[test]
fn nor_does_a_restored_founder_on_another_machine() {
    [3, 4].into_iter().for_each(|replicas| lose_commits_beside_a_founder(replicas, true, true));
}

/// Neither their pulls hide that, nor reboots, in whatever order they come.
#[test]
fn a_group_does_not_open_on_three_bad_disks_that_the_fourth_is_ahead_of() {
    for seed in 0..24 {
        let mut world = open(seed, 4);
        let mut backups = Vec::from_iter((0..3).map(|host| world.process(host).storage.clone()));
        world.force(5);
        world.force(5);
        world.pass(ms(2000));
        commit_without_host_3(&mut world);
        if let Some(backup) = backups.get_mut(seed as usize % 4) {
            *backup = MemoryStorage::new();
        }
        for host in (0..3).map(|step| (seed as HostId + step) % 3) {
            world.start_from(host, backups[host as usize].clone());
            world.pass(ms(seed / 12 * 1000));
            for host in [host, 3].into_iter().filter(|_| seed % 8 >= 4) {
                world.kill(world.runs[host as usize]);
                world.start(host);
            }
        }
        (0..3).for_each(|host| world.assert_waits(host, &["waits for an operator", "refound"]));
    }
}

/// Different replicas lag at different times, and are found behind at gates that they do not get through.
#[test]
fn power_losses_and_cuts_alone_never_ask_for_an_operator() {
    for (seed, replicas) in (0..40).flat_map(|seed| [3, 4, 5].map(|it| (seed, it))) {
        let mut world = open(seed, replicas);
        for _ in 0..40 {
            let [one, other] = [(); 2].map(|()| world.rng.random_range(0..replicas));
            match world.rng.random_range(0..8) {
                0 => world.black_out(one),
                1 => world.kill(world.runs[one as usize]),
                2 => world.weather.cuts.extend([(one, other), (other, one)]),
                3 => _ = world.weather.slow_disks.insert(one, ms(other as u64 * 20 + 1)),
                4 => world.weather.cuts.clear(),
                _ => (0..replicas).for_each(|host| world.start(host)),
            }
            let ward = world.processes.get(&world.runs[0]);
            if ward.is_some_and(|it| it.replicas.standing() == Standing::Open) {
                world.start_force(5);
            }
            let pause = 1 << world.rng.random_range(0..10);
            world.pass(ms(pause));
        }
        world.weather = Default::default();
        world.black_out(1);
        world.start(1);
        world.pass(ms(5000));
        let is_caught_up = |host| world.process(host).replicas.is_caught_up();
        assert!((0..replicas).all(is_caught_up), "seed {seed} with {replicas} replicas");
    }
}

#[test]
fn disks_that_are_replaced_in_turn_ask_for_no_operator_and_nor_does_a_power_loss() {
    for (seed, replicas) in (0..10).flat_map(|seed| [(seed, 3), (seed, 4)]) {
        let mut world = open(seed, replicas);
        world.force(100);
        if seed >= 5 {
            world.weather.withholds = Some(|_, _, body| matches!(body, Body::CaughtUp(_)));
        }
        for host in 1..replicas {
            world.kill(world.runs[host as usize]);
            world.start_from(host, MemoryStorage::new());
            world.pass(ms(2000));
        }
        world.start_force(5);
        world.pass(ms(seed % 5));
        world.black_out(1);
        world.start(1);
        world.reopen().unwrap();
        world.pass(ms(2000));
        assert!((0..replicas).all(|host| world.process(host).replicas.is_caught_up()));
    }
}

/// Host 0 and host 3 are paused, and a successor of host 0 starts, which cannot reach host 3.
fn replace_beside_a_silent_host(world: &mut World) -> usize {
    let old = world.runs[0];
    world.pause(old, ms(100_000));
    world.cut_off(3);
    world.start_from(0, MemoryStorage::new());
    old
}

/// Host 3 would not know of the successor, and would vouch for an empty disk together with the old copy.
#[test]
fn a_replacement_waits_until_every_member_has_heard_of_it() {
    let mut world = open(0, 4);
    world.force(100);
    let old = replace_beside_a_silent_host(&mut world);
    world.assert_waits(0, &["waits for host 3", "--old-machines-are-off"]);

    // Neither a reboot nor the wrong word ends that.
    world.kill(world.runs[0]);
    world.start(0);
    world.assure(0..4, NO_DISK_WAS_RESTORED);
    world.pass(ms(10_000));
    assert_eq!(world.process(0).replicas.standing(), Standing::Rebuilding);

    world.kill(old);
    world.weather.cuts.clear();
    assert_nothing_lost(&mut world);
}

#[test]
fn a_replacement_goes_on_beside_a_dead_host_once_the_old_machine_is_said_to_be_off() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.force(100);
    let old = replace_beside_a_silent_host(&mut world);
    world.kill(old);
    world.assert_waits(0, &["waits for host 3"]);
    world.assure(0..4, OLD_MACHINES_ARE_OFF);
    assert!(world.reopen().unwrap() < ms(100));
    world.weather.cuts.clear();
    assert_nothing_lost(&mut world);
}

#[test]
fn a_host_that_a_dead_copy_has_stopped_waits_for_its_dead_guardian_or_the_operator() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    let txn = world.start_force(5);
    world.finish_force().unwrap();
    world.kill(world.runs[3]);
    world.haunt(0, 1);
    world.start_force(5);
    let ward = world.runs[0];
    world.doomed = Some(ward);
    world.pass_until(ms(2000), |world| !world.processes.contains_key(&ward)).expect("it stops");

    world.start(0);
    world.assert_waits(0, &["waits for host 3", "--old-machines-are-off"]);
    world.assure(0..4, OLD_MACHINES_ARE_OFF);
    assert!(world.reopen().unwrap() < ms(100));
    assert_eq!(world.process(0).replicas.own_ledger().outcome(txn), Outcome::Committed);
    world.force(5);
}

/// Host 0 is paused while a copy of it knocks once and dies. Says whether it then stops for good.
fn stays_down_after_a_dead_copy(is_taken_over: bool) -> bool {
    let mut world = open(0, 4);
    let txn = world.start_force(5);
    world.cut_off(0);
    let ward = world.runs[0];
    world.pause(ward, ms(6000));
    world.haunt(0, 1);
    if is_taken_over {
        world.resolve(&[1, 2, 3], txn);
    }
    world.weather.cuts.clear();
    world.doomed = Some(ward);
    world.pass(ms(10_000));
    world.superseded.contains(&ward)
}

#[test]
fn a_dead_copy_leaves_no_host_down_for_good() {
    assert!(!stays_down_after_a_dead_copy(false));
}

#[test]
fn a_dead_copy_and_a_takeover_leave_no_host_down_for_good() {
    assert!(!stays_down_after_a_dead_copy(true), "the only copy has stopped for good");
}

/// The last that its guardians have heard is the knock of the successor's next run.
#[test]
fn an_old_copy_stays_down_although_its_successor_and_the_guardians_have_rebooted() {
    let mut world = open(0, 4);
    let old = world.runs[0];
    world.pause(old, ms(20_000));
    world.start_from(0, MemoryStorage::new());
    world.weather.passes_by = Some(old);
    world.reopen().unwrap();
    world.pass(ms(1000));
    world.haunt(0, 1);
    world.kill(world.runs[0]);
    for host in 1..4 {
        world.kill(world.runs[host as usize]);
        world.start(host);
    }
    world.pass(ms(1000));
    world.weather.passes_by = None;
    world.pass(ms(30_000));
    assert!(world.superseded.contains(&old));
}

/// The old copy finds its majority, and is paused. Its successor cannot open without hearing of the bid.
#[test]
fn an_old_copy_that_has_bid_stops_once_its_successor_has_led() {
    let mut world = open(0, 4);
    world.force(5);
    world.haunt(0, 1);
    world.pass_until(ms(1000), |world| world.count("rivals_outbid") == 1).unwrap();
    let old = world.runs[0];
    world.pause(old, ms(70_000));

    world.now.0 -= 100_000;
    world.weather.cuts.extend([(0, 1), (1, 0)]);
    world.start_from(0, MemoryStorage::new());
    world.assert_waits(0, &["waits for host 1"]);
    world.weather.cuts.clear();
    world.reopen().unwrap();
    world.kill(world.runs[0]);
    world.pass(ms(20_000));
    assert!(!world.processes.contains_key(&old));
}

/// It knows of no move. If it passed on two answers, host 3 would go on vouching with the successor.
#[test]
fn an_old_machine_that_boots_again_must_be_heard_by_all_as_well() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.force(100);
    world.kill(world.runs[0]);
    let (disk, machine) = (world.shelf[&0].clone(), world.machines.remove(&0).unwrap());
    world.newcomers.insert(0);
    world.start_from(0, MemoryStorage::new());
    world.reopen().unwrap();
    world.pass(ms(1000));

    world.kill(world.runs[0]);
    world.cut_off(3);
    world.machines.insert(0, machine);
    world.start_from(0, disk);
    world.assert_waits(0, &["waits for host 3", "--old-machines-are-off"]);
    world.weather.cuts.clear();
    assert_nothing_lost(&mut world);

    // The host is back on this machine for good, so a reboot beside a dead host is no more than that.
    world.kill(world.runs[3]);
    world.kill(world.runs[0]);
    world.start(0);
    assert!(world.reopen().unwrap() < ms(100));
}

/// Host 1 guards host 0, and has no majority of its own. It hears of a copy of itself, which is dead.
fn outbid_a_guardian_beside_a_dead_one(disks_are_never_restored: bool) -> World {
    let mut world = World::with_setting(0, Placement::ring(6, 4), disks_are_never_restored);
    world.pass(ms(500));
    world.force(1);
    [3, 4].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.force(1);
    let (incarnations, body) = (vec![0, 1 << 61, 0, 0], Some(Knock::default().into()));
    world.inject(1, 0, GroupMessage { incarnations, body, ..GroupMessage::default() });
    world.pass(ms(10));
    world.start_force(1);
    world
}

#[test]
fn a_guardian_outbids_a_dead_copy_without_its_own_group_where_no_disk_is_restored() {
    let mut world = outbid_a_guardian_beside_a_dead_one(true);
    assert!(world.finish_force().is_some_and(|took| took < ms(2500)));
}

#[test]
fn a_guardian_outbids_a_dead_copy_without_its_own_group_on_the_operators_word() {
    let mut world = outbid_a_guardian_beside_a_dead_one(false);
    world.trust_vouchers();
    world.assure(0..6, NO_DISK_WAS_RESTORED);
    world.assert_waits(1, &["another copy", "--old-machines-are-off"]);
    world.assure(0..6, OLD_MACHINES_ARE_OFF);
    assert!(world.finish_force().is_some_and(|took| took < ms(1000)));
}

// Known issue: journal/bugs/outbid-guardian-waits-for-its-own-group.md
#[test]
#[should_panic(expected = "three replicas of four are well, and force nothing")]
fn a_guardian_that_a_dead_copy_has_outbid_serves_although_its_own_group_has_no_majority() {
    let mut world = World::new(0, 6, 4);
    world.pass(ms(500));
    world.force(1);
    [3, 4].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.force(1);
    let (incarnations, body) = (vec![0, 1 << 61, 0, 0], Some(Knock::default().into()));
    world.inject(1, 0, GroupMessage { incarnations, body, ..GroupMessage::default() });
    world.pass(ms(10));
    world.start_force(1);
    assert!(world.finish_force().is_some(), "three replicas of four are well, and force nothing");
}

/// Hosts 4 and 5 miss the last commits. Of the four that have them, only host 3 keeps its disk.
#[test]
fn a_restored_founder_does_not_hide_two_lost_disks_of_six_while_a_host_is_down() {
    let (mut world, mut first_disk) = (World::new(0, 6, 6), MemoryStorage::new());
    amalgam_core::replica::Replicas::join(&world.config(0), &mut first_disk).unwrap();
    world.kill(world.runs[0]);
    world.start_from(0, first_disk.clone());
    world.reopen().unwrap();
    world.force(1);
    world.pass(ms(1000));
    (4..6).for_each(|host| world.kill(world.runs[host]));
    (0..3).for_each(|_| _ = world.force(1));
    (0..4).for_each(|host| world.kill(world.runs[host]));

    world.shelf.extend([(0, first_disk), (1, MemoryStorage::new()), (2, MemoryStorage::new())]);
    (0..3).for_each(|host| world.start(host));
    world.pass(ms(500));
    (4..6).for_each(|host| world.start(host));
    assert!(world.reopen().is_none(), "it opened without the commits");
}
