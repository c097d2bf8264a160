//! Restarts, and disks that forget. The races here are too narrow for the fuzzer to find.

use amalgam_core::{log::MemoryStorage, replica::Standing};
use amalgam_wire::{
    Outcome,
    replica::{Ballot, Body, Canvass, GroupMessage, Position},
};

use crate::{
    stories::open,
    world::{World, ms},
};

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
