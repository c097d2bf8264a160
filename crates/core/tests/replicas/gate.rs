//! Restarts, and disks that forget. The races here are too narrow for the fuzzer to find.

use amalgam_core::{Placement, log::MemoryStorage, replica::Standing};
use amalgam_wire::{
    HostId, Outcome,
    replica::{Ballot, Body, Canvass, GroupMessage, Position},
};

use crate::{
    stories::open,
    world::{NO_DISK_WAS_RESTORED, World, ms},
};

/// For the stories that need the gate's timeout. Their twins with the defaults are in [`crate::waits`].
fn open_where_no_disk_is_restored() -> World {
    let mut world = World::with_setting(0, Placement::ring(4, 4), true);
    world.pass(ms(500));
    world
}

impl World {
    /// Host 1 goes back to a backup, and passes the gate on the word of hosts 2 and 3 alone.
    fn roll_back_unnoticed(&mut self, backup: MemoryStorage) {
        self.weather.cuts.extend([(0, 1), (1, 0)]);
        self.kill(self.runs[1]);
        self.start_from(1, backup);
        self.pass(ms(100));
        assert!(self.process(1).replicas.is_caught_up());
    }
}

#[test]
fn a_group_goes_on_with_one_replica_dead_and_another_just_restarted() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    let txn = world.start_force(1);
    world.finish_force();
    world.kill(world.runs[0]);
    world.kill(world.runs[1]);
    world.start(1);
    let (outcome, took) = world.resolve(&[1, 2, 3], txn);
    assert!(outcome == Outcome::Committed && took < ms(100), "{outcome:?} after {took:?}");
}

#[test]
fn a_fleet_that_lost_power_comes_back_with_any_number_of_replicas() {
    for replicas in 1..=4 {
        let mut world = open(0, replicas);
        world.force(5);
        world.runs.clone().into_iter().for_each(|run| world.kill(run));
        (0..replicas).for_each(|host| world.start(host));
        assert!(world.reopen().unwrap() < ms(50), "{replicas} replicas");
    }
}

#[test]
fn an_old_disk_waits_for_the_one_replica_that_knows_better() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    let backup = world.process(0).storage.clone();
    world.cut_off(3);
    world.force(100);
    world.kill(world.runs[0]);
    world.weather.cuts.clear();
    world.cut_off(1);
    world.cut_off(2);
    world.start_from(0, backup);
    assert_eq!(world.reopen(), None);
    assert_eq!(world.process(0).replicas.standing(), Standing::AtGate);

    world.weather.cuts.clear();
    world.cut_off(1);
    world.reopen().unwrap();
    assert_eq!(world.process(0).replicas.ledger(0).unwrap().stream("hoarding").unwrap().next, 100);
}

#[test]
fn empty_disks_do_not_vouch_for_each_other() {
    let mut world = open(0, 4);
    world.force(10);
    for host in 0..3 {
        world.kill(world.runs[host as usize]);
        world.start_from(host, MemoryStorage::new());
    }
    world.pass(ms(100));
    world.kill(world.runs[1]);
    world.start(1);
    assert_eq!(world.reopen(), None);
    assert_eq!(world.process(0).replicas.standing(), Standing::Rebuilding);
}

#[test]
fn an_old_copy_that_wakes_up_is_not_confirmed_and_stops() {
    let mut world = open(0, 4);
    let old = world.runs[0];
    world.pause(old, ms(2000));
    world.start_from(0, MemoryStorage::new());
    world.reopen().unwrap();
    world.turn(old, |process, truth| process.ward.confirm(&mut process.replicas, truth));
    world.pass(ms(4000));
    assert!(!world.processes.contains_key(&old));
    assert_eq!(world.process(0).replicas.standing(), Standing::Open);
}

#[test]
fn a_forgotten_acknowledgement_does_not_count_whether_it_came_early_or_comes_late() {
    for is_late in [false, true] {
        let mut world = open(0, 4);
        world.trust_vouchers();
        let backup = world.process(1).storage.clone();
        world.weather.cuts.extend([(0, 2), (0, 3)]);
        if is_late {
            world.weather.withholds =
                Some(|from, _, body| from == 1 && matches!(body, Body::Appended(_)));
        }
        world.start_force(1);
        world.pass(ms(10));
        world.weather.withholds = None;
        world.weather.cuts.extend([(2, 0), (3, 0)]);
        world.roll_back_unnoticed(backup);
        // A detour through host 2 would bring the entry to a third disk.
        world.weather.cuts.extend([(2, 1), (2, 3)]);

        world.weather.cuts.retain(|&cut| cut != (0, 2) && cut != (2, 0));
        world.pass(ms(1000));
        assert_eq!(world.withheld.is_empty(), !is_late);
        std::mem::take(&mut world.withheld).into_iter().for_each(|ack| world.inject(1, 0, ack));
        assert_eq!(world.finish_force(), None, "only two disks have it");
        world.weather.cuts.clear();
        world.finish_force().unwrap();
    }
}

#[test]
fn a_forgotten_vote_does_not_count() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    let backup = world.process(1).storage.clone();
    world.weather.withholds =
        Some(|_, to, body| to > 1 && matches!(body, Body::Canvass(Canvass { trial: false, .. })));
    world.kill(world.runs[0]);
    world.start(0);
    world.pass(ms(30));
    assert!(!world.withheld.is_empty());
    world.weather.cuts.extend([(0, 2), (0, 3), (2, 0), (3, 0)]);
    world.roll_back_unnoticed(backup);

    world.weather.withholds = Some(|from, _, body| from == 0 && matches!(body, Body::Append(_)));
    world.withheld.clear();
    world.weather.cuts.retain(|&cut| cut != (0, 2) && cut != (2, 0));
    world.pass(ms(1000));
    assert_eq!(world.withheld, [], "it leads with the votes of two replicas");
}

#[test]
fn a_replica_that_restarted_has_no_vote_until_the_next_term() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.kill(world.runs[0]);
    world.kill(world.runs[1]);
    world.weather.withholds = Some(|from, to, body| {
        (from, to) == (1, 2) && matches!(body, Body::CaughtUp(_) | Body::Ballot(_))
    });
    world.start(1);
    world.pass(ms(100));
    let envelope = world.withheld.pop().unwrap();
    for (term, granted) in [(envelope.term, false), (envelope.term + 1, true)] {
        let canvass = Canvass { trial: false, last: Position { term, index: 99 } };
        world.inject(2, 1, GroupMessage { term, body: Some(canvass.into()), ..envelope.clone() });
        world.pass(ms(10));
        assert_eq!(
            world.withheld.pop().unwrap().body,
            Some(Ballot { trial: false, granted }.into())
        );
    }
}

#[test]
fn a_host_whose_clock_and_disk_both_went_back_finds_a_higher_incarnation() {
    let mut world = open(0, 4);
    world.pass(ms(60_000));
    world.kill(world.runs[0]);
    world.start(0);
    world.pass(ms(500));
    world.runs.clone().into_iter().for_each(|run| world.kill(run));
    world.now.0 -= 30_000_000;
    world.start_from(0, MemoryStorage::new());
    (1..4).for_each(|host| world.start(host));
    world.reopen().unwrap();
    assert!(world.count("stale_incarnations_refused") > 0);
}

#[test]
fn a_start_with_a_clock_that_is_centuries_ahead_spoils_nothing() {
    let mut world = open(0, 4);
    let true_time = world.now;
    for now in [true_time + ms(300 * 365 * 86_400_000), true_time] {
        world.runs.clone().into_iter().for_each(|run| world.kill(run));
        world.now = now;
        (0..4).for_each(|host| world.start(host));
        world.reopen().unwrap();
        world.force(1);
    }
}

/// Hosts 0, 1 and 2 hold 100 records that host 3 has missed. Returns the disks from before that.
pub fn commit_without_host_3(world: &mut World) -> Vec<MemoryStorage> {
    let backups = (0..4).map(|host| world.process(host).storage.clone()).collect();
    world.cut_off(3);
    world.force(100);
    (0..3).for_each(|host| world.kill(world.runs[host]));
    world.pass(ms(10));
    world.weather.cuts.clear();
    backups
}

pub fn assert_nothing_lost(world: &mut World) {
    world.reopen().unwrap();
    world.pass(ms(2000));
    for host in 0..4 {
        let replicas = &world.process(host).replicas;
        assert!(replicas.is_caught_up(), "host {host}");
        assert_eq!(replicas.ledger(0).unwrap().stream("hoarding").map(|it| it.next), Some(100));
    }
}

#[test]
fn an_old_disk_and_an_empty_one_wait_for_the_replica_that_knows_better() {
    for (old, empty) in [(0, 1), (1, 0)] {
        let mut world = open_where_no_disk_is_restored();
        let backups = commit_without_host_3(&mut world);
        world.start_from(old, backups[old as usize].clone());
        world.start_from(empty, MemoryStorage::new());
        world.pass(ms(60_000));
        let standing = world.process(0).replicas.standing_in_words();
        assert!(standing.contains("it waits for host 2"), "{standing}");

        world.start(2);
        assert_nothing_lost(&mut world);
    }
}

#[test]
fn two_old_disks_lose_nothing_if_the_replica_that_knows_better_answers_last() {
    let mut world = open_where_no_disk_is_restored();
    let backups = commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(1000));
    world.start(2);
    assert_nothing_lost(&mut world);
}

#[test]
fn a_replica_that_was_paused_at_the_gate_has_not_waited_meanwhile() {
    let mut world = open_where_no_disk_is_restored();
    let backups = commit_without_host_3(&mut world);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(100));
    (0..2).for_each(|host| world.pause(world.runs[host], ms(10_000)));
    world.pass(ms(10_100));
    world.start(2);
    assert_nothing_lost(&mut world);
}

/// No more than two disks are bad at any time, but host 0 meets three on its way through the gate.
#[test]
fn an_answer_from_the_gate_is_void_once_another_replica_has_restarted() {
    for answer_is_late in [false, true] {
        meet_three_bad_disks(open_where_no_disk_is_restored(), answer_is_late);
        meet_three_bad_disks(open(0, 4), answer_is_late);
    }
}

fn meet_three_bad_disks(mut world: World, answer_is_late: bool) {
    world.trust_vouchers();
    let backups = commit_without_host_3(&mut world);
    if answer_is_late {
        world.weather.withholds =
            Some(|from, to, body| (from, to) == (1, 0) && matches!(body, Body::Holding(_)));
    }
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    world.pass(ms(100));
    world.weather.withholds = None;

    // Host 0 has asked the old disk of host 1, which then catches up from host 2.
    world.pause(world.runs[0], ms(3000));
    world.weather.cuts.extend([(0, 1), (1, 0), (2, 0)]);
    world.start(2);
    if !world.disks_are_never_restored {
        // Without the timeout, host 1 needs two that are current, and cannot have been rolled back.
        world.pass(ms(10));
        world.assure([2], NO_DISK_WAS_RESTORED);
    }
    world.pass(ms(2500));
    assert!(world.process(1).replicas.is_caught_up());

    world.kill(world.runs[2]);
    world.weather.cuts = [(0, 1), (1, 0), (2, 1), (1, 2), (3, 1), (1, 3)].into();
    world.start_from(2, MemoryStorage::new());
    world.pass(ms(1000));
    std::mem::take(&mut world.withheld).into_iter().for_each(|it| world.inject(1, 0, it));
    world.pass(ms(10_000));
    world.weather.cuts.clear();
    assert_nothing_lost(&mut world);
}

#[test]
fn a_fleet_that_lost_power_opens_within_two_seconds_although_one_host_stays_down() {
    for down in 1..4 {
        let mut world = open_where_no_disk_is_restored();
        world.force(5);
        world.runs.clone().into_iter().for_each(|run| world.kill(run));
        (0..4).filter(|&host| host != down).for_each(|host| world.start(host));
        assert!(world.reopen().unwrap() < ms(2000));
    }
}

#[test]
fn an_empty_disk_is_rebuilt_at_once_from_two_replicas_that_have_passed() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.force(5);
    (0..2).for_each(|host| world.kill(world.runs[host]));
    world.start_from(0, MemoryStorage::new());
    assert!(world.reopen().unwrap() < ms(100));
}

impl World {
    /// A copy of `host` starts and dies, and only its knock for host 0's group gets out, to `hearer`.
    pub fn haunt(&mut self, host: HostId, hearer: HostId) {
        let (healthy, cuts) = (self.runs[host as usize], self.weather.cuts.clone());
        let mut storage = self.process(host).storage.clone();
        storage.power_loss(0);
        self.weather.withholds = Some(|_, _, body| matches!(body, Body::Knock(_)));
        self.cut_off(host);
        self.start_from(host, storage);
        self.pass(ms(20));
        let copy = std::mem::replace(&mut self.runs[host as usize], healthy);
        self.kill(copy);
        (self.weather.withholds, self.weather.cuts) = (None, cuts);
        let knock = std::mem::take(&mut self.withheld).pop().unwrap();
        self.inject(host, hearer, knock);
    }
}

#[test]
fn the_late_knock_of_a_dead_copy_does_not_stop_its_host() {
    for (host, hearer) in [(0, 1), (1, 0), (1, 2)] {
        let mut world = open(0, 4);
        world.force(5);
        world.haunt(host, hearer);
        for _ in 0..3 {
            world.pass(ms(1000));
            world.force(5);
        }
        assert_eq!(world.count("rivals_outbid"), 1);

        // Both count again: the group goes on without another replica.
        world.kill(world.runs[3]);
        world.force(5);
    }
}

/// Seed 70327647. The copy may have passed the gate by way of the dead guardian. The ward can neither
/// rule that out nor commit without the guardian that refuses it, so only a new run can go on.
#[test]
fn a_dead_copy_beside_a_dead_guardian_costs_a_restart() {
    for leads in [true, false] {
        let mut world = open_where_no_disk_is_restored();
        let txn = world.start_force(5);
        world.finish_force().unwrap();
        world.kill(world.runs[3]);
        if !leads {
            // It restarts and passes the gate, but is refused before it has won an election.
            world.weather.withholds = Some(|_, _, body| matches!(body, Body::Canvass(_)));
            world.kill(world.runs[0]);
            world.start(0);
            world.pass_until(ms(100), |it| it.process(0).replicas.has_passed_gates()).unwrap();
        }
        world.haunt(0, 1);
        if leads {
            world.start_force(5);
        }
        let ward = world.runs[0];
        world.doomed = Some(ward);
        world.pass_until(ms(2000), |world| !world.processes.contains_key(&ward)).expect("it stops");

        world.start(0);
        assert!(world.reopen().unwrap() < ms(100));
        assert_eq!(world.process(0).replicas.own_ledger().outcome(txn), Outcome::Committed);
        world.force(5);
    }
}

#[test]
fn a_pause_does_not_use_up_the_time_in_which_a_rival_can_be_outbid() {
    let mut world = open(0, 4);
    world.weather.cuts.insert((3, 0));
    world.haunt(0, 1);
    world.start_force(5);
    world.pass(ms(500));
    world.pause(world.runs[0], ms(5000));
    world.pass(ms(5100));
    world.weather.cuts.clear();
    world.pass(ms(2000));
    assert_eq!(world.count("rivals_outbid"), 1);
    world.force(5);
}

/// The old copy finds its majority, and is paused. Its successor opens before it can go on.
#[test]
fn an_old_copy_does_not_pass_the_gate_again_once_its_successor_has_led() {
    (0..40).for_each(assert_old_copy_stops_once_its_successor_has_led);
}

fn assert_old_copy_stops_once_its_successor_has_led(seed: u64) {
    let mut world = World::with_setting(seed, Placement::ring(4, 4), true);
    world.trust_vouchers();
    world.pass(ms(500));
    world.force(5);
    world.haunt(0, 1);
    world.pass_until(ms(1000), |world| world.count("rivals_outbid") == 1).unwrap();
    let old = world.runs[0];
    world.pause(old, ms(5000));

    // Its clock is behind and it does not hear of the dead copy, so the old one has the higher incarnation.
    world.now.0 -= 100_000;
    world.weather.cuts.extend([(0, 1), (1, 0)]);
    world.start_from(0, MemoryStorage::new());
    // Each message goes to either copy, which can starve the successor. So after a second it gets all.
    world.pass_until(ms(1000), |world| world.process(0).ward.is_open);
    world.weather.passes_by = Some(old);
    world.pass_until(ms(4000), |world| world.process(0).ward.is_open).unwrap();
    world.weather.passes_by = None;
    world.kill(world.runs[0]);
    world.weather.cuts.clear();
    world.pass(ms(10_000));
    assert!(!world.processes.contains_key(&old));
}

/// Seeds 90222542, 90341017 and 90680222. The old copy takes its successor for dead, since that has
/// reached only one guardian. Its bid arrives when the successor has passed the gate, or has opened too.
#[test]
fn a_successor_outlives_the_late_bid_of_an_old_copy() {
    for (seed, opens) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = open(seed, 4);
        world.force(5);
        let old = world.runs[0];
        world.pause(old, ms(100));
        world.weather.cuts.extend([(0, 2), (0, 3)]);
        world.start_from(0, MemoryStorage::new());
        let successor = world.runs[0];
        world.pass(ms(99));

        world.pause(successor, ms(1400));
        world.weather.cuts.clear();
        world.turn(old, |process, _| process.replicas.confirm());
        let has_bid = |it: &World| it.processes[&old].replicas.standing() == Standing::AtGate;
        if world.pass_until(ms(700), has_bid).is_none() {
            // Each answer goes to either copy, and chance has given too many to the paused one.
            world.weather.passes_by = Some(successor);
            world.pass_until(ms(700), has_bid).unwrap();
            world.weather.passes_by = None;
        }
        let wakes_at = world.now + ms(20_000);
        world.pause(old, ms(20_000));

        world.weather.withholds = Some(|_, _, body| matches!(body, Body::Canvass(_)));
        world.weather.withholds.take_if(|_| opens);
        world.pass(wakes_at.since(world.now));
        assert!(world.process(0).replicas.has_passed_gates());
        assert_eq!(world.process(0).ward.is_open, opens);

        world.pass(ms(20));
        world.weather.withholds = None;
        for run in [old, successor] {
            if world.processes.contains_key(&run) {
                world.turn(run, |process, _| process.replicas.confirm());
            }
            world.pass(ms(3000));
        }
        assert!(world.processes.contains_key(&successor), "seed {seed}");
        assert!(!world.processes.contains_key(&old), "seed {seed}");
        world.force(5);
    }
}
