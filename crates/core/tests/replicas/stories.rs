//! One situation each, in simulated time: a message takes 0.25 ms and an fsync up to 2 ms.

use std::time::Duration;

use amalgam_core::{
    Fatal, Placement, Time,
    log::MemoryStorage,
    replica::{Replicas, Standing},
};
use amalgam_wire::{
    HostId, Outcome, Stamp, TxnId,
    record::{Data, Ended, Forget, Milestone, Record, Tail},
    replica::{Body, GroupMessage, Knock},
};

use crate::world::{Process, SEGMENT_BYTES, World, ms};

/// Host 0 is the ward that the stories are about, and the others guard it.
pub fn open(seed: u64, replicas: u32) -> World {
    let mut world = World::new(seed, replicas, replicas);
    world.pass(ms(500));
    world
}

impl World {
    pub fn start_force(&mut self, records: usize) -> TxnId {
        self.turn(self.runs[0], |Process { replicas, ward, .. }, truth| {
            (0..records).for_each(|_| ward.write(replicas, truth, 1, 200));
            let txn = ward.decide(replicas, truth);
            ward.force(replicas);
            txn
        })
    }

    pub fn finish_force(&mut self) -> Option<Duration> {
        self.pass_until(ms(5000), |world| !world.process(0).ward.is_waiting())
    }

    pub fn force(&mut self, records: usize) -> Duration {
        self.start_force(records);
        self.finish_force().unwrap()
    }

    pub fn force_record(&mut self, record: impl Into<Record>) {
        self.turn(self.runs[0], |process, _| {
            process.replicas.write(record.into());
            process.replicas.force();
        });
        self.pass(ms(20));
    }

    pub fn cut_off(&mut self, host: HostId) {
        self.weather.cuts.extend((0..4).flat_map(|other| [(host, other), (other, host)]));
    }

    pub fn reopen(&mut self) -> Option<Duration> {
        self.pass_until(ms(5000), |world| world.process(0).ward.is_open)
    }

    /// Doubts host 0 until all these guardians know what became of a transaction.
    pub fn resolve(&mut self, guardians: &[HostId], txn: TxnId) -> (Outcome, Duration) {
        let outcome =
            |world: &Self, host| world.process(host).replicas.ledger(0).unwrap().outcome(txn);
        let is_known =
            |world: &Self| guardians.iter().all(|&host| outcome(world, host) != Outcome::Undecided);
        let start = self.now;
        for _ in 0..50 {
            let now = self.now;
            for &host in guardians {
                self.turn(self.runs[host as usize], |process, _| {
                    process.replicas.doubt(now, 0, &mut process.out);
                });
            }
            if self.pass_until(ms(100), is_known).is_some() {
                return (outcome(self, guardians[0]), self.now.since(start));
            }
        }
        panic!("{txn} is undecided after 5 s");
    }
}

#[test]
fn a_force_costs_one_message_each_way_for_each_guardian_and_then_all_is_quiet() {
    let mut world = open(0, 4);
    let before = world.messages_sent;
    for _ in 0..10 {
        world.force(1);
        world.pass(ms(10));
    }
    assert_eq!(world.messages_sent - before, 10 * 6);
    let fsyncs = world.count("fsyncs");
    world.turn(world.runs[0], |process, truth| process.ward.confirm(&mut process.replicas, truth));
    assert_eq!(world.finish_force(), Some(Duration::from_micros(500)));
    world.pass(ms(200));
    assert_eq!(world.count("fsyncs"), fsyncs, "neither a confirmation nor a commit is written");
    assert!(world.processes.values().all(|process| process.replicas.wake_at().is_none()));
}

#[test]
fn a_busy_ward_asks_only_a_majority_until_one_of_those_turns_slow() {
    for (host, are_steady) in (0..4).flat_map(|host| [(host, false), (host, true)]) {
        // The end of a segment takes two forces in turn, which a ward rightly finds slow.
        let mut world = World::with_segments(0, Placement::ring(4, 4), false, 256 << 10);
        world.pass(ms(500));
        if are_steady {
            world.weather.slow_disks.extend((0..4).map(|host| (host, ms(1))));
        }
        let usual = (0..50).map(|_| world.force(1)).max().unwrap();
        let before = world.messages_sent;
        (0..100).for_each(|_| _ = world.force(1));
        assert!(world.messages_sent - before < 100 * 4 + 16, "{}", world.messages_sent - before);

        world.weather.slow_disks.insert(host, ms(500));
        assert!(world.force(1) < usual * 3, "host {host}");
        // Among disks that take random times, any fifty forces may set a record by chance.
        let limit = if are_steady { usual } else { usual * 3 / 2 };
        assert!((0..50).all(|_| world.force(1) <= limit), "host {host}");
    }
}

/// What a busy ward with small segments takes.
struct Effort {
    /// For 100 forces.
    messages: u64,
    /// How many of 51 forces beside a disk of 500 ms take longer than usual.
    slow_forces: usize,
    slowest: Duration,
}

/// It depends on where the segments happen to end, so this plays 128 cases.
fn across_the_ends_of_segments() -> impl Iterator<Item = Effort> {
    let cases = (0..4).flat_map(|host| [(host, false), (host, true)]);
    let play = |(seed, (host, are_steady))| {
        let mut world = open(seed, 4);
        if are_steady {
            world.weather.slow_disks.extend((0..4).map(|host| (host, ms(1))));
        }
        let usual = (0..50).map(|_| world.force(1)).max().unwrap();
        let before = world.messages_sent;
        (0..100).for_each(|_| _ = world.force(1));
        let messages = world.messages_sent - before;

        world.weather.slow_disks.insert(host, ms(500));
        let times = Vec::from_iter((0..51).map(|_| world.force(1)));
        // Among disks that take random times, any fifty forces may set a record by chance.
        let limit = if are_steady { usual } else { usual * 3 / 2 };
        let slow_forces = times[1..].iter().filter(|&&it| it > limit).count();
        let slow_forces = slow_forces + usize::from(times[0] >= usual * 3);
        Effort { messages, slow_forces, slowest: times.into_iter().max().unwrap() }
    };
    (0..16).flat_map(move |seed| cases.clone().map(move |it| (seed, it))).map(play)
}

// Known issue: journal/bugs/hedges-at-the-end-of-a-segment.md
#[test]
#[should_panic(expected = "messages across the ends")]
fn a_busy_ward_asks_only_a_majority_across_the_ends_of_segments_too() {
    let most = across_the_ends_of_segments().map(|it| it.messages).max().unwrap();
    assert!(most < 100 * 5, "with {most} messages, it asks everybody for every other force");
    assert!(most < 100 * 9 / 2, "{most} messages across the ends");
}

// Known issue: journal/bugs/hedges-at-the-end-of-a-segment.md
#[test]
#[should_panic(expected = "slow forces across the ends")]
fn forces_beside_a_slow_disk_take_the_usual_time_across_the_ends_of_segments() {
    let most = across_the_ends_of_segments().map(|it| it.slow_forces).max().unwrap();
    assert!(most < 8, "{most} of 51 forces are slow, far more than meet an end");
    assert_eq!(most, 0, "slow forces across the ends");
}

// Known issue: journal/bugs/force-waits-for-one-slow-disk.md
#[test]
#[should_panic(expected = "a force has waited for the slow disk")]
fn no_force_waits_for_one_slow_disk_across_the_ends_of_segments() {
    let slowest = across_the_ends_of_segments().map(|it| it.slowest).max().unwrap();
    assert!(slowest < ms(1500), "{slowest:?} is more than the slow disk explains");
    assert!(slowest < ms(100), "a force has waited for the slow disk: {slowest:?}");
}

#[test]
fn on_a_quiet_ward_the_end_of_a_commit_rides_on_the_next_force() {
    let mut world = open(0, 4);
    world.weather.slow_disks.extend((0..4).map(|host| (host, ms(1))));
    (0..20).for_each(|_| _ = world.force(0));
    let before = (world.messages_sent, world.count("fsyncs"));
    for _ in 0..100 {
        let txn = world.start_force(0);
        world.finish_force().unwrap();
        let ended = Ended { txn, committed: true };
        world.turn(world.runs[0], |process, _| process.replicas.write(ended.into()));
        world.pass(ms(200));
    }
    // Two guardians for each force, and the third for one in four.
    let (messages, fsyncs) = (world.messages_sent - before.0, world.count("fsyncs") - before.1);
    assert!(messages < 100 * 5 && fsyncs < 100 * 7 / 2, "{messages} messages, {fsyncs} fsyncs");

    world.pass(ms(3000));
    let ledger = |host| world.process(host).replicas.ledger(0);
    assert_eq!(world.process(0).replicas.backlog_bytes(), 0);
    assert!((1..4).all(|host| ledger(host) == ledger(0)));
}

#[test]
fn a_spell_of_slow_disks_does_not_teach_a_ward_to_wait_for_a_lost_guardian() {
    for lost in 1..4 {
        let mut world = open(0, 4);
        let slow = [ms(300), ms(300), ms(300), ms(400)];
        world.weather.slow_disks.extend((0..4).zip(slow));
        (0..100).for_each(|_| _ = world.force(1));
        world.pass(ms(3000));
        world.weather.slow_disks.clear();
        // The spell is over only when the last slow force is.
        world.pass(slow[3]);
        world.cut_off(lost);
        assert!(world.force(1) < ms(30), "host {lost}");
    }
}

#[test]
fn one_slow_disk_delays_no_force_not_even_the_wards() {
    for host in 0..4 {
        let mut world = open(0, 4);
        world.weather.slow_disks.insert(host, ms(500));
        assert!((0..50).all(|_| world.force(1) < ms(5)), "host {host}");
    }
}

#[test]
fn a_doubt_does_not_depose_a_ward_that_is_in_charge_however_slow_the_disks() {
    let mut world = open(0, 4);
    world.weather.slow_disks.extend((0..4).map(|host| (host, ms(900))));
    let txn = world.start_force(1);
    world.pass(ms(600));
    assert_eq!(world.process(0).replicas.standing(), Standing::Open);
    assert_eq!(world.resolve(&[1, 2, 3], txn).0, Outcome::Committed);
    assert_eq!(world.count("takeovers"), 0);
}

/// As on a flooded host that is short of a core: each of its turns takes a tenth of a second.
#[test]
fn a_doubt_does_not_depose_a_ward_that_answers_each_message_in_time() {
    let mut world = open(0, 4);
    for _ in 0..20 {
        let now = world.now;
        for guardian in 1..4 {
            world.turn(world.runs[guardian], |it, _| it.replicas.doubt(now, 0, &mut it.out));
        }
        world.pause(world.runs[0], ms(100));
        world.pass(ms(100));
    }
    assert_eq!((world.count("takeovers"), world.count("depositions")), (0, 0));
}

#[test]
fn a_ward_that_hears_its_guardians_but_reaches_only_one_keeps_none_from_knowing_an_outcome() {
    let mut world = open(0, 4);
    world.weather.cuts.extend([(0, 2), (0, 3)]);
    let txn = world.start_force(1);
    let (_, took) = world.resolve(&[1, 2, 3], txn);
    assert!(took < ms(1000), "{took:?}");
}

#[test]
fn a_ward_that_goes_deaf_as_a_candidate_keeps_no_guardian_from_taking_over() {
    for (replicas, heard) in [(4, 0), (4, 1), (6, 0), (6, 2)] {
        let mut world = open(0, replicas);
        world.force(5);
        world.weather.withholds = Some(|from, _, _| from == 0);
        let txn = world.start_force(1);
        world.kill_daemon(world.runs[0]);
        world.withheld.clear();
        world.weather.withholds = Some(|_, _, it| matches!(it, Body::Ballot(it) if !it.trial));
        world.start(0);
        assert!(world.pass_until(ms(3000), |it| !it.withheld.is_empty()).is_some());
        world.weather.withholds = None;
        world.weather.cuts.extend((heard + 1..replicas).map(|host| (host, 0)));
        let (_, took) = world.resolve(&Vec::from_iter(1..replicas), txn);
        assert!(took < ms(3000), "{took:?}");
    }
}

#[test]
fn a_storm_of_doubts_costs_few_messages() {
    let mut world = open(0, 4);
    let before = world.messages_sent;
    for _ in 0..1000 {
        let now = world.now;
        world.turn(world.runs[1], |process, _| process.replicas.doubt(now, 0, &mut process.out));
        world.pass(ms(1));
    }
    // Twenty times a second: a probe, three polls, and their answers.
    assert!(world.messages_sent - before <= 20 * 8);
}

#[test]
fn guardians_take_over_at_once_from_a_dead_ward_whichever_has_the_best_log() {
    for seed in 0..60 {
        let mut world = open(seed, 4);
        world.weather.jitter_us = 200;
        world
            .weather
            .cuts
            .extend((1..4).filter(|host| seed >> host & 1 == 1).map(|host| (0, host)));
        let txn = world.start_force(1);
        world.kill(world.runs[0]);
        world.weather.cuts.clear();
        let (_, took) = world.resolve(&[1, 2, 3], txn);
        assert!(took < ms(20), "seed {seed}: {took:?}");
        assert_eq!(world.count("takeovers"), 1, "seed {seed}");
    }
}

#[test]
fn a_silent_ward_loses_its_decision_but_not_its_records() {
    let mut world = open(0, 4);
    world.cut_off(0);
    let txn = world.start_force(3);
    let (outcome, took) = world.resolve(&[1, 2, 3], txn);
    assert!(outcome == Outcome::Aborted && took < ms(170), "{outcome:?} after {took:?}");
    world.pass(ms(300));
    assert_eq!(world.process(0).replicas.standing(), Standing::NoMajority);

    world.weather.cuts.clear();
    assert!(world.finish_force().unwrap() < ms(500));
    let ledger = world.process(0).replicas.ledger(0).unwrap();
    assert_eq!((ledger.outcome(txn), ledger.stream("hoarding").unwrap().next), (outcome, 3));
}

#[test]
fn a_ward_that_can_only_speak_or_only_hear_is_taken_over() {
    for cut in [|host| (0, host), |host| (host, 0)] {
        let mut world = open(0, 4);
        world.weather.cuts.extend((1..4).map(cut));
        let txn = world.start_force(1);
        assert!(world.resolve(&[1, 2, 3], txn).1 < ms(170));
        world.pass(ms(1000));
        assert_eq!(world.count("takeovers"), 1);
    }
}

#[test]
fn a_takeover_needs_few_fsyncs_when_each_takes_half_a_second() {
    for seed in 0..20 {
        let mut world = open(seed, 4);
        world.weather.jitter_us = 200;
        world.weather.slow_disks.extend((1..4).map(|host| (host, ms(500))));
        let txn = world.start_force(1);
        world.kill(world.runs[0]);
        let (_, took) = world.resolve(&[1, 2, 3], txn);
        assert!(took < ms(2100), "seed {seed}: {took:?}");
    }
}

#[test]
fn a_ward_catches_up_by_itself_when_the_guardian_that_took_over_is_gone() {
    let mut world = open(0, 4);
    world.cut_off(0);
    let txn = world.start_force(1);
    world.resolve(&[1, 2, 3], txn);
    world.kill(world.runs[1]);
    world.weather.cuts.clear();
    assert!(world.finish_force().unwrap() < ms(200));
}

#[test]
fn an_idle_ward_learns_that_it_was_deposed_although_its_guardians_have_restarted_since() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    let txn =
        TxnId { birth: 0, term: world.process(0).replicas.ledger(0).unwrap().term(), sequence: 1 };
    world.cut_off(0);
    world.resolve(&[1, 2, 3], txn);
    for host in 1..4 {
        world.kill(world.runs[host as usize]);
        world.start(host);
        world.pass(ms(500));
    }
    world.weather.cuts.clear();
    world.pass(ms(1000));
    let txn = world.start_force(1);
    world.finish_force().unwrap();
    assert_eq!(world.process(0).replicas.ledger(0).unwrap().outcome(txn), Outcome::Committed);
    world.pass(ms(1000));
    assert!(world.processes.values().all(|process| process.replicas.wake_at().is_none()));
}

#[test]
fn a_ledger_that_has_forgotten_gives_its_space_back() {
    let mut world = open(0, 4);
    let below = |sequence| Stamp { term: 1, sequence };
    for sequence in 0..5000 {
        let (below, at_us) = (below(sequence), world.now.0);
        world.force_record(Milestone { below, at_us, running_us: None });
    }
    let used_bytes =
        |world: &World| (0..4).map(|host| world.process(host).storage.used_bytes()).max().unwrap();
    assert!(used_bytes(&world) > 16 * u64::from(SEGMENT_BYTES));
    world.force_record(Forget { below: below(5000), except: None });
    world.pass(ms(1000));
    assert!(used_bytes(&world) <= 9 * u64::from(SEGMENT_BYTES), "{}", used_bytes(&world));
}

#[test]
fn the_log_stops_growing_although_a_guardian_is_dead() {
    let mut world = open(0, 4);
    world.kill(world.runs[3]);
    for _ in 0..2000 {
        world.force(1);
        assert!(world.process(0).storage.used_bytes() <= 20 * u64::from(SEGMENT_BYTES));
    }
    world.start(3);
    world.pass(ms(500));
    assert_eq!(world.process(3).replicas.ledger(0), world.process(0).replicas.ledger(0));
}

#[test]
fn a_crash_straight_after_cleaning_finds_the_tail_that_allowed_it() {
    // The danger is a pass that saves no snapshot, which depends on when the last one did.
    for churn in (0..1000).step_by(20) {
        let mut world = open(0, 1);
        for lsn in 0..30 {
            let (server, data) = ("hoard".into(), vec![0; 1000].into());
            world.force_record(Data { server, lsn, data, ..Data::default() });
        }
        (0..churn).for_each(|_| _ = world.force(1));
        world.force_record(Tail { server: "hoard".into(), lsn: 30, kept_bytes: 0 });
        let mut storage = world.process(0).storage.clone();
        Replicas::recover(&world.config(0), &mut storage, world.now, 0).unwrap();
    }
}

/// Seed 6140237. With many groups, a pass that wrote all their promises again would leave garbage enough to call
/// for the next. Either of two rules prevents that: it writes only those that it must, and it waits for the last.
#[test]
fn the_cleaner_does_not_keep_a_disk_full_that_has_room_again() {
    let mut world = open(0, 16);
    let run = world.runs[0];
    let is_short = |world: &World| world.process(0).replicas.is_short_of_space();
    let take_many_turns = |world: &mut World| {
        for _ in 0..500 {
            world.turn(run, |_, _| {});
            world.pass(ms(1));
        }
    };
    world.turn(run, |process, _| {
        for sequence in 0..1000 {
            let below = Stamp { term: 1, sequence };
            process.replicas.write(Milestone { below, at_us: 0, running_us: None }.into());
        }
    });
    world.force(0);
    world.pass(ms(200));
    world.weather.slow_disks.insert(0, ms(10));
    world.turn(run, |it, _| it.storage.set_capacity(Some(it.storage.used_bytes())));
    while !is_short(&world) {
        assert!(world.count("log_disk_full") < 10, "the disk refuses room, and nothing says so");
        // The force that finds the disk full may have to wait for room.
        world.start_force(0);
        world.pass_until(ms(5000), |it| is_short(it) || !it.process(0).ward.is_waiting()).unwrap();
    }
    take_many_turns(&mut world);
    world.turn(run, |it, _| it.storage.set_capacity(None));
    take_many_turns(&mut world);
    assert!(!is_short(&world) && !world.process(0).ward.is_waiting());
}

/// Two copies of host 3 keep outbidding each other, faster than host 1's disk can note it. Returns the
/// most segments that its log has had.
fn swamp_a_disk(world: &mut World) -> u64 {
    (0..100).for_each(|_| _ = world.force(1));
    world.kill(world.runs[3]);
    world.weather.slow_disks.insert(1, ms(100));
    let mut most = 0;
    for bid in 0..60_000 {
        let (incarnations, body) = (vec![0, 0, 0, (1 << 61) + bid], Some(Knock::default().into()));
        world.inject(3, 1, GroupMessage { incarnations, body, ..GroupMessage::default() });
        world.pass(Duration::from_micros(500));
        most = most.max(world.process(1).storage.used_bytes() / u64::from(SEGMENT_BYTES));
    }
    most
}

#[test]
fn a_flood_of_incarnations_leaves_a_slow_disk_only_seconds_behind() {
    let mut world = open(0, 4);
    swamp_a_disk(&mut world);
    world.start_force(1);
    assert!(world.finish_force().is_some(), "host 1 is too far behind to make a majority");
}

/// Host 1 alone answers them, so none can pass. Each bid costs that host a force.
#[test]
fn copies_of_a_host_that_meet_at_the_gate_do_not_keep_the_other_disks_busy() {
    let mut world = open(0, 4);
    [0, 2, 3].into_iter().for_each(|host| world.kill(world.runs[host]));
    (0..3).for_each(|_| world.start_from(3, MemoryStorage::new()));
    let forces = |world: &World| {
        let mut counters = world.process(1).out.counters();
        counters.find(|&(name, _)| name == "fsyncs").map_or(0, |(_, count)| count)
    };
    world.pass(ms(5000));
    let before = forces(&world);
    world.pass(ms(10_000));
    let count = forces(&world) - before;
    assert!(count < 200, "{count} forces in 10 s");

    // The copy that is left outbids the others after all.
    world.kill(world.runs[3] - 1);
    world.kill(world.runs[3] - 2);
    [0, 2].into_iter().for_each(|host| world.start(host));
    assert!(world.pass_until(ms(2000), |it| it.process(3).replicas.is_caught_up()).is_some());
}

/// The news that it drops meanwhile is needed for a majority.
#[test]
fn a_guardian_that_restarts_beside_a_swamped_disk_gets_in_once_that_has_caught_up() {
    let mut world = open(0, 4);
    swamp_a_disk(&mut world);
    world.kill_daemon(world.runs[2]);
    world.start(2);
    world.start_force(1);
    assert!(world.finish_force().is_some());
}

#[test]
fn the_cleaner_keeps_up_on_a_disk_that_is_always_far_behind() {
    let most = swamp_a_disk(&mut open(0, 4));
    assert!(most < 100, "its log has grown to {most} segments");
}

/// A pass takes room before it frees any, and the reserve has room for one.
#[test]
fn on_a_full_disk_each_pass_of_the_cleaner_waits_until_the_last_has_made_room() {
    let is_short = |world: &World| world.process(0).replicas.is_short_of_space();
    let passes = |world: &World| {
        let mut counters = world.process(0).out.counters();
        counters.find(|&(name, _)| name == "cleanings").map_or(0, |(_, count)| count)
    };
    let (slow, mut pairs) = (ms(50), 0);
    for milestones in (1000..=8000).step_by(1000) {
        let mut world = open(0, 4);
        let run = world.runs[0];
        world.turn(run, |process, _| {
            for sequence in 0..milestones {
                let below = Stamp { term: 1, sequence };
                process.replicas.write(Milestone { below, at_us: 0, running_us: None }.into());
            }
        });
        world.force(0);
        world.pass(ms(200));
        world.weather.slow_disks.insert(0, slow);
        world.turn(run, |it, _| it.storage.set_capacity(Some(it.storage.used_bytes())));
        let mut last_pass = None;
        for _ in 0..5000 {
            let before = passes(&world);
            if is_short(&world) {
                world.turn(run, |_, _| {});
            } else {
                last_pass = None;
                world.start_force(0);
            }
            world.pass(ms(1));
            for _ in before..passes(&world) {
                if let Some(last) = last_pass.replace(world.now) {
                    assert!(world.now.since(last) >= slow, "with {milestones} milestones");
                    pairs += 1;
                }
            }
        }
    }
    assert!(pairs > 0, "no shortage has lasted for two passes");
}

#[test]
fn a_disk_that_is_not_this_hosts_is_refused() {
    let world = open(0, 4);
    let mut storage = world.process(1).storage.clone();
    let recover = |world: &World, storage: &mut MemoryStorage| {
        Replicas::recover(&world.config(0), storage, Time(0), 0).map(drop)
    };
    assert!(matches!(recover(&world, &mut storage), Err(Fatal::Unusable(_))));
    assert!(matches!(Replicas::init(&world.config(1), &mut storage), Err(Fatal::Unusable(_))));
    let alone = open(0, 1);
    assert!(matches!(recover(&alone, &mut MemoryStorage::new()), Err(Fatal::Unusable(_))));
}

#[test]
fn a_host_that_guards_hundreds_of_idle_groups_finishes_cleaning() {
    let mut sites = Placement::ring(200, 4).sites().to_vec();
    sites[1..197].iter_mut().for_each(|site| site.guardians[2] = 0);
    let mut world = World::placed(0, Placement::of(sites));
    world.pass(ms(1000));
    let cleanings = world.count("cleanings");
    world.pass(ms(1000));
    assert!(cleanings > 0);
    assert_eq!(world.count("cleanings"), cleanings);
}

#[test]
fn words_to_listeners_crowd_out_no_acknowledgement() {
    let mut world = open(1, 4);
    world.truth.listeners = (0..32).collect();
    // The first force is that of the witnesses.
    for _ in 0..2 {
        world.turn(world.runs[0], |Process { replicas, ward, .. }, truth| {
            (0..40).for_each(|_| _ = ward.decide(replicas, truth));
            ward.force(replicas);
        });
        assert!(world.finish_force().unwrap() < ms(20));
        world.pass(ms(20));
    }
    assert!(world.truth.proofs > 0);
}
