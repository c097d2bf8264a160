//! Disks that hang, and disks that fill.

use amalgam_core::Placement;
use amalgam_wire::{
    Outcome,
    record::{Data, Pledge, Tail},
};
use rand::Rng;

use crate::{
    stories::open,
    world::{Process, SEGMENT_BYTES, World, ms},
};

const HOUR_MS: u64 = 3_600_000;

#[test]
fn a_ward_whose_disk_hangs_does_not_keep_three_sound_replicas_from_deciding() {
    let mut world = open(0, 4);
    world.weather.slow_disks.insert(0, ms(HOUR_MS));
    let stuck = (0..100).find_map(|_| {
        let txn = world.start_force(5);
        world.finish_force().is_none().then_some(txn)
    });
    // Its decision never left the ward's memory.
    assert_eq!(world.resolve(&[1, 2, 3], stuck.unwrap()).0, Outcome::Aborted);
}

#[test]
fn a_guardian_whose_disk_hangs_does_not_keep_four_of_six_from_taking_over() {
    for hung in 1..6 {
        let mut world = open(0, 6);
        world.force(5);
        world.pass(ms(2000));
        world.weather.slow_disks.insert(hung, ms(HOUR_MS));
        world.weather.cuts.extend((1..6).map(|host| (0, host)));
        let txn = world.start_force(1);
        world.kill(world.runs[0]);
        let now = world.now;
        world.turn(world.runs[hung as usize], |Process { replicas, out, .. }, _| {
            replicas.doubt(now, 0, out)
        });
        let sound = Vec::from_iter((1..6).filter(|&host| host != hung));
        assert_eq!(world.resolve(&sound, txn).0, Outcome::Aborted);
    }
}

/// Six replicas, whose ward is cut from the last two. Their disks take 45 ms, and host 1's so long.
fn with_a_ward_that_needs_one_disk(seed: u64, disk_ms: u64) -> World {
    let mut world = open(seed, 6);
    world.force(5);
    world.pass(ms(2000));
    world.weather.slow_disks.extend([(4, ms(45)), (5, ms(45))]);
    world.weather.slow_disks.insert(1, ms(disk_ms));
    world.weather.cuts.extend([(0, 4), (4, 0), (0, 5), (5, 0)]);
    world
}

fn doubt_ward(world: &mut World, hosts: std::ops::Range<usize>) {
    let now = world.now;
    for host in hosts {
        world.turn(world.runs[host], |it, _| it.replicas.doubt(now, 0, &mut it.out));
    }
}

#[test]
fn a_ward_that_cannot_force_does_not_keep_four_sound_guardians_from_deciding() {
    assert_decides_beside(&[3000, HOUR_MS]);
}

#[test]
fn a_ward_that_needs_a_slow_disk_decides_in_time() {
    assert_decides_beside(&[450, 900, 1050, 1200, 1500]);
}

fn assert_decides_beside(disks_ms: &[u64]) {
    for seed in 0..10 {
        for &disk_ms in disks_ms {
            let mut world = with_a_ward_that_needs_one_disk(seed, disk_ms);
            let txn = world.start_force(1);
            let is_decided = |world: &World| {
                let outcome = |host| world.process(host).replicas.ledger(0).unwrap().outcome(txn);
                (2..6).any(|host| outcome(host) != Outcome::Undecided)
            };
            let is_in_time = (0..50).any(|_| {
                doubt_ward(&mut world, 2..6);
                world.pass_until(ms(100), is_decided).is_some()
            });
            assert!(is_in_time, "undecided after 5 s, with seed {seed} and a disk of {disk_ms} ms");
        }
    }
}

#[test]
fn a_slow_disk_beside_two_dead_guardians_deposes_no_ward() {
    for (seed, disk_ms) in (0..5).flat_map(|seed| [450, 900, 3000].map(|it| (seed, it))) {
        let mut world = with_a_ward_that_needs_one_disk(seed, disk_ms);
        (4..6).for_each(|host| world.kill(world.runs[host]));
        for _ in 0..300 {
            if !world.process(0).ward.is_waiting() {
                world.start_force(1);
            }
            doubt_ward(&mut world, 1..4);
            world.pass(ms(100));
            assert!(world.process(0).ward.is_open, "deposed beside a disk of {disk_ms} ms");
        }
        assert_eq!(world.count("probes_left_for_the_disk"), 0, "it makes way at {disk_ms} ms");
    }
}

#[test]
fn a_restarted_ward_opens_although_a_vote_that_it_needs_takes_seconds() {
    for disk_ms in [900, 1500, 2100] {
        let mut world = open(0, 4);
        world.force(5);
        world.pass(ms(2000));
        world.kill(world.runs[3]);
        world.weather.slow_disks.insert(2, ms(disk_ms));
        world.kill_daemon(world.runs[0]);
        world.start(0);
        let opened = world.pass_until(ms(90_000), |it| it.process(0).ward.is_open);
        assert!(opened.is_some(), "it stays closed beside a disk of {disk_ms} ms");
    }
}

const RECORDS: u64 = 40;

fn record(server: &str, lsn: u64) -> Data {
    let data = vec![7; SEGMENT_BYTES as usize / 10].into();
    Data { server: server.into(), lsn, data, ..Data::default() }
}

/// A server writes all of its data again and again, in one go each time, beside one that never does.
#[test]
fn a_log_wins_back_its_garbage_on_a_disk_that_is_too_small_for_it() {
    for (seed, small_disks) in (0..30).flat_map(|seed| [(seed, 0..4), (seed, 0..1), (seed, 3..4)]) {
        let mut world = open(seed, 4);
        for host in small_disks {
            let storage = &mut world.processes.get_mut(&world.runs[host]).unwrap().storage;
            storage.set_capacity(Some((17 + seed % 5) * u64::from(SEGMENT_BYTES)));
        }
        (0..10).for_each(|lsn| world.force_record(record("idle", lsn)));
        for first in (0..30).map(|round| round * RECORDS) {
            world.turn(world.runs[0], |Process { replicas, ward, .. }, _| {
                (first..first + RECORDS).for_each(|lsn| replicas.write(record("busy", lsn).into()));
                replicas.write(Tail { server: "busy".into(), lsn: first, kept_bytes: 0 }.into());
                ward.force(replicas);
            });
            assert!(world.finish_force().is_some(), "seed {seed} is stuck at record {first}");
        }
        world.pass(ms(5000));
        assert!(world.count("log_disk_full") > 0);
        for host in 0..4 {
            let replicas = &world.process(host).replicas;
            assert!(!replicas.is_short_of_space() && replicas.is_caught_up(), "host {host}");
            assert_eq!(replicas.ledger(0), world.process(0).replicas.ledger(0));
        }
    }
}

/// The same on disks of so many segments, with so many restarts of a guardian during each checkpoint,
/// and with a ledger that names so many more servers.
fn assert_outlives_full_disks(segments: u64, restarts: u32, servers: u32) {
    for (seed, small_disks) in (0..10).flat_map(|seed| [(seed, 0..4), (seed, 3..4)]) {
        let mut world = open(seed, 4);
        for host in small_disks.clone() {
            let storage = &mut world.processes.get_mut(&world.runs[host]).unwrap().storage;
            storage.set_capacity(Some(segments * u64::from(SEGMENT_BYTES)));
        }
        for server in (0..servers).map(|number| format!("{number:0200}")) {
            world.force_record(Tail { server, lsn: 0, kept_bytes: 0 });
        }
        (0..10).for_each(|lsn| world.force_record(record("idle", lsn)));
        for first in (0..30).map(|round| round * RECORDS) {
            world.turn(world.runs[0], |Process { replicas, ward, .. }, _| {
                (first..first + RECORDS).for_each(|lsn| replicas.write(record("busy", lsn).into()));
                replicas.write(Tail { server: "busy".into(), lsn: first, kept_bytes: 0 }.into());
                ward.force(replicas);
            });
            for _ in 0..restarts {
                let (millis, host) = (world.rng.random_range(0..30), world.rng.random_range(1..4));
                world.pass(ms(millis));
                let host = world.kill_daemon(world.runs[small_disks.start.max(host)]).unwrap();
                world.start(host);
            }
            assert!(world.finish_force().is_some(), "seed {seed} stays full at record {first}");
        }
        world.pass(ms(5000));
        let is_well = |world: &World, host| {
            let replicas = &world.process(host).replicas;
            let has_all = replicas.ledger(0) == world.process(0).replicas.ledger(0);
            has_all && replicas.is_caught_up() && !replicas.is_short_of_space()
        };
        assert!((0..4).all(|host| is_well(&world, host)), "seed {seed} stays full");
    }
}

#[test]
fn a_restart_on_a_full_disk_leaves_the_cleaner_its_reserve() {
    assert_outlives_full_disks(20, 1, 0);
}

#[test]
fn a_ledger_of_several_segments_does_not_keep_a_disk_full() {
    assert_outlives_full_disks(26, 0, 100);
}

const SHORT_SEGMENT_BYTES: u32 = 2048;

/// Every host has saved a ledger of 30 segments.
fn with_a_long_ledger(restart_segments: u64) -> World {
    let mut world = World::with_segments(0, Placement::ring(4, 4), false, SHORT_SEGMENT_BYTES);
    world.restart_segments = Some(restart_segments);
    world.pass(ms(500));
    for server in (0..200).map(|number| format!("{number:0200}")) {
        world.force_record(Tail { server, lsn: 0, kept_bytes: 0 });
    }
    world.pass(ms(20_000));
    world.kill_daemon(world.runs[3]);
    world.start(3);
    world.pass(ms(2000));
    world
}

/// A save is cut into frames, and in short segments their headers take more than a pass has to spare.
#[test]
fn the_reserve_has_room_for_the_frames_of_a_save() {
    for (segments, restart_segments) in (70..80).step_by(3).flat_map(|it| [(it, 1), (it, 8)]) {
        let mut world = with_a_long_ledger(restart_segments);
        let storage = &mut world.processes.get_mut(&world.runs[3]).unwrap().storage;
        storage.set_capacity(Some(segments * u64::from(SHORT_SEGMENT_BYTES)));
        for lsn in 0..300 {
            world.force_record(record("busy", lsn));
            world.force_record(Tail { server: "busy".into(), lsn, kept_bytes: 0 });
        }
        world.pass(ms(5000));
        let [ward, guardian] = [0, 3].map(|host| &world.process(host).replicas);
        let is_well = guardian.ledger(0) == ward.ledger(0) && !guardian.is_short_of_space();
        assert!(is_well, "{segments} segments stay full");
    }
}

/// In a shortage it keeps its whole reserve as spare files, which others cannot take.
#[test]
fn a_log_gives_back_the_spares_of_a_shortage_once_it_has_room_and_goes_on() {
    let [was_short, never_short] = [Some(70), None].map(|segments: Option<u64>| {
        let mut world = with_a_long_ledger(8);
        for (segments, lsns) in [(segments, 0..300), (None, 300..600)] {
            let storage = &mut world.processes.get_mut(&world.runs[3]).unwrap().storage;
            storage.set_capacity(segments.map(|it| it * u64::from(SHORT_SEGMENT_BYTES)));
            for lsn in lsns {
                world.force_record(record("busy", lsn));
                world.force_record(Tail { server: "busy".into(), lsn, kept_bytes: 0 });
            }
            world.pass(ms(30_000));
        }
        assert_eq!(world.count("log_disk_full") > 0, segments.is_some());
        world.process(3).storage.used_bytes() / u64::from(SHORT_SEGMENT_BYTES)
    });
    assert!(was_short <= never_short + 4, "it keeps {was_short} segments, not {never_short}");
}

// Known issue: journal/bugs/idle-log-keeps-the-spares-of-a-shortage.md
#[test]
#[should_panic(expected = "it keeps further spares")]
fn a_log_that_has_met_its_quota_keeps_no_more_at_rest_than_one_that_never_has() {
    for segments in [None, Some(70)] {
        let mut world = with_a_long_ledger(8);
        let storage = &mut world.processes.get_mut(&world.runs[3]).unwrap().storage;
        storage.set_capacity(segments.map(|it| it * u64::from(SHORT_SEGMENT_BYTES)));
        for lsn in 0..300 {
            world.force_record(record("busy", lsn));
            world.force_record(Tail { server: "busy".into(), lsn, kept_bytes: 0 });
        }
        world.pass(ms(30_000));
        let bytes = world.process(3).replicas.surplus_spare_bytes();
        assert!(bytes == 0 || segments.is_some());
        assert_eq!(bytes, 0, "it keeps further spares");
    }
}

#[test]
fn saves_fill_only_a_few_segments_a_second() {
    let mut world = with_a_long_ledger(8);
    let before = world.count("saves");
    for _ in 0..150 {
        world.force_record(Tail { server: "busy".into(), lsn: 0, kept_bytes: 0 });
        world.pass(ms(80));
    }
    let saves = (world.count("saves") - before) / 4;
    assert!((1..=3).contains(&saves), "{saves} saves of 30 segments in 15 s");
}

#[test]
fn any_number_of_restarts_on_a_full_disk_leave_the_cleaner_its_reserve() {
    assert_outlives_full_disks(20, 20, 0);
}

/// Each start of a guardian makes the others write promises.
#[test]
fn a_crash_loop_of_its_guardians_leaves_a_full_disk_its_reserve() {
    for seed in 0..4 {
        let mut world = open(seed, 4);
        let storage = &mut world.processes.get_mut(&world.runs[0]).unwrap().storage;
        storage.set_capacity(Some(20 * u64::from(SEGMENT_BYTES)));
        world.weather.slow_disks.insert(0, ms(10));
        for first in (0..8).map(|round| round * RECORDS) {
            world.turn(world.runs[0], |Process { replicas, ward, .. }, _| {
                (first..first + RECORDS).for_each(|lsn| replicas.write(record("busy", lsn).into()));
                replicas.write(Tail { server: "busy".into(), lsn: first, kept_bytes: 0 }.into());
                ward.force(replicas);
            });
            for _ in 0..60 {
                world.pass(ms(10));
                world.kill_daemon(world.runs[3]);
                world.start(3);
            }
            assert!(world.finish_force().is_some(), "seed {seed} stays full at record {first}");
        }
        world.pass(ms(5000));
        assert!(!world.process(0).replicas.is_short_of_space(), "seed {seed} stays full");
    }
}

#[test]
fn the_word_of_a_last_resort_does_not_spare_a_replacement_on_a_full_disk_from_being_heard_by_all() {
    let mut world = open(0, 4);
    let storage = &mut world.processes.get_mut(&world.runs[1]).unwrap().storage;
    storage.set_capacity(Some(storage.used_bytes()));
    (0..3 * RECORDS).for_each(|lsn| world.force_record(record("idle", lsn)));
    world.cut_off(3);
    // Each start takes a little of what is left.
    let is_put_off = (0..100).any(|_| {
        world.pass(ms(100));
        world.kill(world.runs[1]);
        world.newcomers.insert(1);
        world.start(1);
        world.count("starts_put_off") > 0
    });
    assert!(is_put_off);

    let now = world.now;
    world.turn(world.runs[1], |Process { replicas, out, storage, .. }, _| {
        replicas.assure_refounded(now, 0, 0, out);
        storage.set_capacity(None);
    });
    world.assert_waits(1, &["waits for host 3", "--old-machines-are-off"]);
}

/// Others fill the disks before the logs have left their first segment.
#[test]
fn a_new_log_has_its_reserve_and_goes_on_cleaning_on_a_disk_that_others_fill() {
    for seed in 0..10 {
        let mut world = open(seed, 4);
        for Process { storage, .. } in world.processes.values_mut() {
            storage.set_capacity(Some(storage.used_bytes()));
        }
        (0..8).for_each(|lsn| world.force_record(record("idle", lsn)));
        for lsn in 0..200 {
            world.force_record(record("busy", lsn));
            world.force_record(Tail { server: "busy".into(), lsn, kept_bytes: 0 });
        }
        world.pass(ms(5000));
        for host in 1..4 {
            assert_eq!(world.process(host).replicas.ledger(0), world.process(0).replicas.ledger(0));
        }
    }
}

/// The file system says that it has room, and refuses the next file all the same.
fn assert_outlives_a_quota(restarts: bool) {
    for (seed, small_disks) in (0..30).flat_map(|seed| [(seed, 0..4), (seed, 3..4)]) {
        let mut world = open(seed, 4);
        for host in small_disks {
            let storage = &mut world.processes.get_mut(&world.runs[host]).unwrap().storage;
            storage.set_capacity(Some((17 + seed % 5) * u64::from(SEGMENT_BYTES)));
            storage.hide_capacity();
        }
        (0..10).for_each(|lsn| world.force_record(record("idle", lsn)));
        for first in (0..30).map(|round| round * RECORDS) {
            world.turn(world.runs[0], |Process { replicas, ward, .. }, _| {
                (first..first + RECORDS).for_each(|lsn| replicas.write(record("busy", lsn).into()));
                replicas.write(Tail { server: "busy".into(), lsn: first, kept_bytes: 0 }.into());
                ward.force(replicas);
            });
            if restarts {
                world.pass(ms(seed));
                world.kill_daemon(world.runs[3]);
                world.start(3);
            }
            assert!(world.finish_force().is_some(), "seed {seed} stays full at record {first}");
        }
        world.pass(ms(5000));
        let is_well = |host| {
            let replicas = &world.process(host).replicas;
            replicas.is_caught_up() && !replicas.is_short_of_space()
        };
        assert!((0..4).all(is_well), "seed {seed} stays full");
    }
}

#[test]
fn a_log_wins_back_its_garbage_under_a_quota() {
    assert_outlives_a_quota(false);
}

// Known issue: journal/bugs/quota-met-in-a-rush.md
#[test]
#[should_panic(expected = "stays full")]
fn a_guardian_that_meets_its_quota_while_it_catches_up_keeps_its_reserve() {
    assert_outlives_a_quota(true);
}

fn assert_cleaning_ends(world: &mut World, case: u64) {
    world.pass(ms(5000));
    let cleanings = world.count("cleanings");
    world.pass(ms(5000));
    assert_eq!(world.count("cleanings"), cleanings, "cleaning does not end in case {case}");
}

/// Such an entry is much smaller than its frame. No majority takes them, so each pass writes them again.
#[test]
fn disks_that_are_full_of_tiny_entries_come_to_rest_and_go_on_with_their_majority() {
    for segments in 8..20 {
        let mut world = open(0, 4);
        (2..4).for_each(|host| world.cut_off(host));
        for host in 0..2 {
            let storage = &mut world.processes.get_mut(&world.runs[host]).unwrap().storage;
            storage.set_capacity(Some(segments * u64::from(SEGMENT_BYTES)));
        }
        for _ in 0..500 {
            for host in 0..2 {
                world.turn(world.runs[host], |Process { replicas, ward, .. }, _| {
                    replicas.write(Pledge { checksum: 0 }.into());
                    ward.force(replicas);
                });
            }
            world.pass(ms(1));
        }
        assert_cleaning_ends(&mut world, segments);
        world.weather.cuts.clear();
        assert!(world.finish_force().is_some(), "{segments} segments stay full");
    }
}

/// No two fit into a segment, so what is left of each looks like garbage.
#[test]
fn a_disk_that_is_full_of_large_records_comes_to_rest() {
    for percent in [34, 51, 60] {
        let mut world = open(0, 4);
        let storage = &mut world.processes.get_mut(&world.runs[3]).unwrap().storage;
        storage.set_capacity(Some(20 * u64::from(SEGMENT_BYTES)));
        for lsn in 0..50 {
            let data = vec![7; SEGMENT_BYTES as usize * percent / 100].into();
            world.force_record(Data { data, ..record("large", lsn) });
        }
        assert_cleaning_ends(&mut world, percent as u64);
    }
}

/// It has room for one version of the data and a part of the next. The tail follows all of that.
#[test]
fn a_guardian_whose_disk_is_too_small_for_a_checkpoint_catches_up_once_that_is_complete() {
    for (seed, segments) in (0..6).flat_map(|seed| (11..15).map(move |it| (seed, it))) {
        let mut world = open(seed, 4);
        let storage = &mut world.processes.get_mut(&world.runs[3]).unwrap().storage;
        storage.set_capacity(Some(segments * u64::from(SEGMENT_BYTES)));
        for first in (0..4).map(|round| round * RECORDS) {
            for lsn in first..first + RECORDS {
                world.force_record(record("busy", lsn));
                world.pass(ms(seed * 20));
            }
            world.force_record(Tail { server: "busy".into(), lsn: first, kept_bytes: 0 });
            world.pass(ms(5000));
            let replicas = &world.process(3).replicas;
            let has_all = replicas.ledger(0) == world.process(0).replicas.ledger(0);
            let is_well = has_all && replicas.is_caught_up() && !replicas.is_short_of_space();
            assert!(is_well, "seed {seed} stays full with {segments} segments at record {first}");
        }
    }
}

// Known issue: journal/bugs/no-room-for-a-checkpoint.md
#[test]
#[should_panic(expected = "stays full")]
fn a_checkpoint_that_does_not_fit_beside_the_last_one_stalls_nobody() {
    assert_outlives_full_disks(14, 0, 0);
}

/// The ledger is large, so a pass writes much before it frees anything.
fn assert_outlives_a_sudden_quota(seed: u64) {
    let mut world = open(seed, 4);
    let write = |world: &mut World, server: &str, lsns: std::ops::Range<u64>| {
        world.turn(world.runs[0], |Process { replicas, ward, .. }, _| {
            lsns.clone().for_each(|lsn| replicas.write(record(server, lsn).into()));
            replicas.write(Tail { server: server.into(), lsn: lsns.start, kept_bytes: 0 }.into());
            ward.force(replicas);
        });
        assert!(world.finish_force().is_some(), "seed {seed} stays full");
    };
    for server in (0..150).map(|number| format!("{number:0200}")) {
        world.force_record(Tail { server, lsn: 0, kept_bytes: 0 });
    }
    write(&mut world, "idle", 0..8 * RECORDS);
    for round in 0..30 {
        if round == 9 + seed % 10 {
            for storage in world.processes.values_mut().map(|it| &mut it.storage) {
                storage.set_capacity(Some(storage.used_bytes()));
                storage.hide_capacity();
            }
        }
        write(&mut world, "busy", round * RECORDS..(round + 1) * RECORDS);
    }
    world.pass(ms(5000));
    let is_well = |host| !world.process(host).replicas.is_short_of_space();
    assert!((0..4).all(is_well), "seed {seed} stays full");
}

// Known issue: journal/bugs/trim-was-skipped-or-too-short.md
#[test]
#[should_panic(expected = "stays full")]
fn a_log_with_a_large_ledger_goes_on_when_it_suddenly_gets_no_more_files() {
    (0..20).for_each(assert_outlives_a_sudden_quota);
}
