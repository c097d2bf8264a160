//! Whether a survivor agrees to the last resort. The operator asks twice, three seconds apart.

use amalgam_core::log::MemoryStorage;
use amalgam_wire::{HostId, replica::Body};

use crate::{
    stories::open,
    world::{World, ms},
};

impl World {
    fn agrees(&mut self, host: HostId) -> bool {
        let now = self.now;
        !self.turn(self.runs[host as usize], |it, _| it.replicas.sound_out(now, 0, &mut it.out))
    }

    fn agrees_when_asked_twice(&mut self, host: HostId) -> bool {
        let at_once = self.agrees(host);
        self.pass(ms(3000));
        at_once || self.agrees(host)
    }

    fn cut_3_from(&mut self, hosts: &[HostId]) {
        self.weather.cuts.extend(hosts.iter().flat_map(|&host| [(host, 3), (3, host)]));
    }
}

fn working(seed: u64) -> World {
    let mut world = open(seed, 4);
    (0..60).for_each(|_| _ = world.force(1));
    world
}

/// Host 3 votes, and waits in vain for its records.
fn with_a_survivor_that_lacks_records() -> World {
    let mut world = working(0);
    world.weather.withholds = Some(|_, _, body| matches!(body, Body::Fetched(_)));
    world.kill(world.runs[3]);
    world.start_from(3, MemoryStorage::new());
    world.pass(ms(1000));
    assert!(world.process(3).replicas.state(0).unwrap().lacks_records);
    world
}

#[test]
fn a_survivor_that_reaches_any_member_of_a_working_group_refuses_the_last_resort() {
    for (seed, missed) in (0..).zip([&[0][..], &[1], &[1, 2], &[0, 1], &[]]) {
        let mut world = working(seed);
        world.cut_3_from(missed);
        assert!(!world.agrees_when_asked_twice(3), "it misses {missed:?}");
        world.force(1);
    }
}

#[test]
fn so_does_one_that_reaches_a_majority_whose_leader_is_dead() {
    let mut world = working(0);
    world.kill(world.runs[0]);
    assert!(!world.agrees_when_asked_twice(3));
}

#[test]
fn so_does_one_whose_cut_heals_between_the_two_tries() {
    for healed_at in [500, 1300, 2500] {
        let mut world = working(0);
        world.cut_off(3);
        assert!(!world.agrees(3));
        world.pass(ms(healed_at));
        world.weather.cuts.clear();
        world.force(1);
        world.pass(ms(3000 - healed_at));
        assert!(!world.agrees(3), "healed after {healed_at} ms");
    }
}

#[test]
fn so_does_one_that_is_at_the_gate() {
    let mut world = working(0);
    world.cut_3_from(&[1, 2]);
    world.kill(world.runs[3]);
    world.start(3);
    assert!(!world.agrees_when_asked_twice(3));
    assert!(world.process(3).replicas.state(0).unwrap().at_gate);
}

#[test]
fn so_does_one_that_lacks_records_which_another_voter_has() {
    assert!(!with_a_survivor_that_lacks_records().agrees_when_asked_twice(3));
}

#[test]
fn a_survivor_agrees_to_the_last_resort_if_the_majority_is_gone() {
    for dead in [&[0, 1][..], &[1, 2], &[0, 1, 2]] {
        for restarts in [false, true] {
            let mut world = working(0);
            dead.iter().for_each(|&host| world.kill(world.runs[host as usize]));
            if restarts {
                world.kill(world.runs[3]);
                world.start(3);
            }
            assert!(world.agrees_when_asked_twice(3), "{dead:?} are dead");
        }
    }
}

#[test]
fn and_if_the_others_answer_but_are_empty() {
    let mut world = working(0);
    (0..3).for_each(|host| world.kill(world.runs[host]));
    (0..3).for_each(|host| world.start_from(host, MemoryStorage::new()));
    assert!(world.agrees_when_asked_twice(3));
}

#[test]
fn and_if_a_majority_votes_but_every_voter_lacks_records() {
    let mut world = with_a_survivor_that_lacks_records();
    for host in [1, 2] {
        world.kill(world.runs[host as usize]);
        world.start_from(host, MemoryStorage::new());
        world.pass(ms(1000));
        let state = world.process(host).replicas.state(0).unwrap();
        assert!(state.lacks_records && !state.at_gate);
    }
    world.kill(world.runs[0]);
    assert!(world.agrees_when_asked_twice(3));
}

#[test]
fn a_ward_that_leads_a_working_group_refuses_the_last_resort() {
    let mut world = working(0);
    assert!(!world.agrees_when_asked_twice(0));
}

// Bound: journal/bugs/false-word-loses-commits.md
#[test]
fn a_survivor_that_is_cut_off_with_the_operator_cannot_tell_that_its_log_still_works() {
    let mut world = working(0);
    world.cut_off(3);
    world.force(1);
    assert!(world.agrees_when_asked_twice(3), "it would refuse after three machines had burnt");
}
