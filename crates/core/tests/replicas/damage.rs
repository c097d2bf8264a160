//! Damage on every disk of a group at once.

use amalgam_core::{
    Placement,
    log::{Location, MemoryStorage, SharedLog, Start, Storage},
    replica::Replicas,
};
use amalgam_wire::{
    HostId, Lsn,
    record::{Data, Tail},
    replica::{Body, Content, Frame},
};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    stories::open,
    world::{NO_DISK_WAS_RESTORED, Process, SEGMENT_BYTES, World, ms},
};

fn value(lsn: Lsn) -> Vec<u8> {
    format!("<{lsn:04}>").repeat(100).into()
}

/// Lets time pass, with the turns that an idle daemon takes.
fn idle(world: &mut World, millis: u64) {
    for _ in 0..millis / 10 {
        world.pass(ms(10));
        for run in world.runs.clone() {
            let look_at = world.processes.get(&run).and_then(|it| it.replicas.look_at());
            if look_at.is_some_and(|at| at <= world.now) {
                world.turn(run, |_, _| {});
            }
        }
    }
}

/// Host 0 has forced so many records, and all hosts lose power after this many milliseconds more.
fn after_power_loss(records: Lsn, idle_ms: u64) -> World {
    let mut world = open(0, 4);
    for lsn in 0..records {
        force_value(&mut world, lsn);
    }
    idle(&mut world, idle_ms);
    (0..4).for_each(|host| world.kill(world.runs[host]));
    world
}

/// The file and offset of each copy of a record.
fn places(disk: &mut MemoryStorage, lsn: Lsn) -> Vec<(u64, u64)> {
    let (mut found, value) = (Vec::new(), value(lsn));
    for (file, len) in disk.list().unwrap() {
        let mut bytes = vec![0; len.max(SEGMENT_BYTES.into()) as usize];
        // A sector that cannot be read stays zeros.
        for (sector, offset) in bytes.chunks_mut(512).zip((0..).step_by(512)) {
            _ = disk.read(file, offset, sector);
        }
        let at =
            bytes.windows(value.len()).enumerate().filter(|(_, it)| it[0] == b'<' && *it == value);
        found.extend(at.map(|(offset, _)| (file, offset as u64)));
    }
    found
}

type Harm = fn(&mut MemoryStorage, u64, u64);

const FLIP: Harm = |disk, file, offset| disk.flip_bit(file, offset + 300, 0);

fn harm_each_disk(world: &mut World, lsns: [Lsn; 4], harm: Harm) {
    for (disk, lsn) in world.shelf.values_mut().zip(lsns) {
        places(disk, lsn).into_iter().for_each(|(file, offset)| harm(disk, file, offset));
    }
}

fn assert_recovers(world: &mut World, records: Lsn) {
    (0..4).for_each(|host| world.start(host));
    idle(world, 5000);
    for host in 0..4 {
        let process = world.process(host);
        assert!(
            process.ward.is_open && process.replicas.is_caught_up(),
            "host {host} has not recovered"
        );
        assert_eq!(process.replicas.ledger(0).unwrap().stream("archive").unwrap().next, records);
        let mut disk = process.storage.clone();
        (0..records).for_each(|lsn| assert!(!places(&mut disk, lsn).is_empty(), "{lsn}"));
    }
}

#[test]
fn a_record_that_rots_on_one_running_host_after_another_is_mended_each_time() {
    let mut world = after_power_loss(200, 3000);
    assert_recovers(&mut world, 200);
    world.has_flipped_bits = true;
    for host in 0..4 {
        world.turn(world.runs[host], |it, _| {
            places(&mut it.storage, 150)
                .into_iter()
                .for_each(|(file, at)| FLIP(&mut it.storage, file, at));
        });
        world.pass(world.config(0).scrub_interval);
        idle(&mut world, 20_000);
    }
    (0..4).for_each(|host| world.kill(world.runs[host]));
    assert_recovers(&mut world, 200);
    assert_eq!(["stops_for_damage", "rebuilds"].map(|it| world.count(it)), [4, 0]);
}

#[test]
fn rotten_bits_in_different_records_on_all_four_hosts_lose_nothing() {
    // Below the restart point and beyond it, in a log that has none, and in the very last records.
    for (records, lsns) in [(200, [3, 50, 120, 190]), (8, [0, 1, 2, 3]), (8, [7, 6, 5, 4])] {
        let mut world = after_power_loss(records, 3000);
        harm_each_disk(&mut world, lsns, FLIP);
        assert!((0..4).all(|it| {
            Replicas::examine(&world.config(it), &mut world.shelf[&it].clone()).is_err()
        }));
        assert_recovers(&mut world, records);
        assert_eq!(["records_fetched", "rebuilds"].map(|it| world.count(it)), [4, 0]);

        // The damage is still on the disks, and costs nothing more.
        (0..4).for_each(|host| world.kill(world.runs[host]));
        assert_recovers(&mut world, records);
        assert_eq!(["records_fetched", "rebuilds"].map(|it| world.count(it)), [4, 0]);
    }
}

#[test]
fn rotten_bits_in_the_last_records_before_a_power_loss_lose_nothing() {
    let mut world = after_power_loss(8, 0);
    harm_each_disk(&mut world, [0, 1, 2, 3], FLIP);
    assert_recovers(&mut world, 8);
}

/// On each disk, harms the file that holds its record.
fn harm_files(world: &mut World, lsns: [Lsn; 4], harm: fn(&mut MemoryStorage, u64)) {
    for (disk, lsn) in world.shelf.values_mut().zip(lsns) {
        let (file, _) = places(disk, lsn)[0];
        harm(disk, file);
    }
}

#[test]
fn the_loss_of_another_file_on_each_host_loses_nothing() {
    let harms: [fn(&mut MemoryStorage, u64); 3] = [
        |disk, file| disk.remove(file).unwrap(),
        |disk, file| disk.truncate(file, 5000),
        |disk, file| (0..16).for_each(|sector| disk.lose_sector(file, sector * 512)),
    ];
    // Files before the last save, and after it. The last lies beyond the restart point.
    for (harm, idle_ms) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 3000)]) {
        for (records, lsns) in [(60, [12, 24, 36, 48]), (100, [0, 66, 78, 90])] {
            let mut world = after_power_loss(records, idle_ms);
            harm_files(&mut world, lsns, harm);
            assert_recovers(&mut world, records);

            // The cleaner passes the place, and leaves a sound log.
            churn(&mut world, 50);
            idle(&mut world, 1000);
            (0..4).for_each(|host| world.kill(world.runs[host]));
            for host in 0..4 {
                Replicas::examine(&world.config(host), &mut world.shelf[&host].clone()).unwrap();
            }
            assert_recovers(&mut world, records);
        }
    }
}

#[test]
fn damaged_logs_are_pieced_together_through_any_number_of_crashes() {
    for seed in 0..40 {
        let mut world = after_power_loss(40, 0);
        world.rng = SmallRng::seed_from_u64(seed);
        // Each record stays intact on at least two of the disks that have it.
        let mut lsns = Vec::from_iter(0..38);
        lsns.shuffle(&mut world.rng);
        for four in lsns.chunks_exact(4).take(1 + seed as usize % 3) {
            harm_each_disk(&mut world, four.try_into().unwrap(), FLIP);
        }
        (0..4).for_each(|host| world.start(host));
        for _ in 0..seed % 20 {
            let (host, millis) = (world.rng.random_range(0..4), 1 << world.rng.random_range(0..9));
            idle(&mut world, millis);
            world.pass(ms(millis % 10));
            match world.rng.random() {
                true => world.kill(world.runs[host as usize]),
                false => _ = world.kill_daemon(world.runs[host as usize]),
            }
            world.start(host);
        }
        assert_recovers(&mut world, 40);
    }
}

/// No label names the save that a salvage makes until a little later, so the next start meets the same hole.
#[test]
fn logs_that_were_mended_a_moment_before_a_power_loss_stay_whole() {
    for records in 5..12 {
        // A new segment would bring a label.
        let mut world = World::with_segments(0, Placement::ring(4, 4), false, 1 << 20);
        world.pass(ms(500));
        (0..records).for_each(|lsn| force_value(&mut world, lsn));
        (0..4).for_each(|host| world.kill(world.runs[host]));
        harm_each_disk(&mut world, [0, 1, 2, 3], FLIP);
        (0..4).for_each(|host| world.start(host));
        let all_have_caught_up =
            |it: &World| (0..4).all(|host| it.process(host).replicas.is_caught_up());
        world.pass_until(ms(5000), all_have_caught_up).unwrap();
        let mendings = world.count("replicas_mended");
        (0..4).for_each(|host| world.kill(world.runs[host]));
        assert_recovers(&mut world, records);
        assert_eq!(["replicas_mended", "rebuilds"].map(|it| world.count(it)), [mendings, 0]);
    }
}

#[test]
fn a_commit_that_is_rotten_on_every_disk_is_not_passed_over() {
    // In the middle of the log, and at its end.
    for lsn in [5, 7] {
        let mut world = after_power_loss(8, 500);
        harm_each_disk(&mut world, [lsn; 4], FLIP);
        (0..4).for_each(|host| world.start(host));
        idle(&mut world, 5000);
        world.assure(0..4, NO_DISK_WAS_RESTORED);
        idle(&mut world, 5000);
        let are_open = [0, 1, 2, 3].map(|host| world.process(host).ward.is_open);
        assert_eq!(are_open, [false, true, true, true]);
    }
}

#[test]
fn logs_whose_ends_are_lost_wait_for_the_last_resort_which_keeps_all_before() {
    let mut world = after_power_loss(8, 900);
    for disk in world.shelf.values_mut() {
        let (file, offset) = places(disk, 7)[0];
        disk.write(file, offset, &vec![0; (u64::from(SEGMENT_BYTES) - offset) as usize]).unwrap();
        let later = disk.list().unwrap().into_iter().filter(|it| it.0 == file + 1);
        later.for_each(|(file, _)| disk.remove(file).unwrap());
    }
    harm_each_disk(&mut world, [0, 1, 2, 3], FLIP);
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 5000);
    assert!((0..4).all(|host| !world.process(host).ward.is_open));
    for ward in 0..4 {
        let (now, members) = (world.now, Vec::from_iter((ward..ward + 4).map(|it| it % 4)));
        world.turn(world.runs[ward as usize], |it, _| {
            it.replicas.refound(now, ward, members, &mut it.out).unwrap()
        });
    }
    assert_recovers(&mut world, 7);
}

#[test]
fn records_that_the_last_resort_gave_up_do_not_pass_for_those_that_take_their_names() {
    let mut world = after_power_loss(12, 500);
    harm_each_disk(&mut world, [4; 4], FLIP);
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 3000);
    let now = world.now;
    world.turn(world.runs[3], |it, _| {
        it.replicas.refound(now, 0, vec![0, 1, 2, 3], &mut it.out).unwrap()
    });
    assert_recovers(&mut world, 4);

    // With a restart in between, or without, host 3 misses the new records and takes a later ledger.
    for (lsns, restarts) in [(4..8, false), (8..12, true)] {
        world.cut_off(3);
        for lsn in lsns.clone() {
            let data = value(100 + lsn).into();
            world.force_record(Data {
                server: "archive".into(),
                lsn,
                txn: None,
                data,
                ..Data::default()
            });
        }
        (0..500).for_each(|_| _ = world.force(0));
        if restarts {
            world.kill(world.runs[3]);
            world.start(3);
        }
        world.weather.cuts.clear();
        idle(&mut world, 3000);
        let disk = &mut world.process(3).storage.clone();
        assert!(world.process(3).replicas.is_caught_up());
        lsns.for_each(|lsn| assert!(!places(disk, 100 + lsn).is_empty(), "{lsn} is the old one"));
    }
}

#[test]
fn rotten_bits_in_the_latest_promises_of_three_hosts_stall_nobody() {
    let mut world = after_power_loss(8, 0);
    for host in 0..3 {
        let (config, mut latest) = (world.config(host), None);
        let disk = world.shelf.get_mut(&host).unwrap();
        let visit = |at, frame| {
            let Frame { group, content, .. } = Frame::decode(frame).unwrap();
            if group == 0 && matches!(content, Some(Content::Promises(_))) {
                latest = Some(at);
            }
        };
        SharedLog::recover(&config, disk, Start::Floor, visit).unwrap();
        disk.flip_bit(latest.unwrap().segment, u64::from(latest.unwrap().offset) + 30, 0);
        spoil_mirror(&mut world, host, latest.unwrap());
    }
    assert_recovers(&mut world, 8);
}

/// Harms the second copy of a frame, if there is one, so that it takes the other replicas to mend the first.
fn spoil_mirror(world: &mut World, host: HostId, frame: Location) {
    let (disk, offset) = (world.shelf.get_mut(&host).unwrap(), u64::from(frame.offset));
    let [own, mirror] = [0, 1].map(|later| {
        let mut header = [0; 4];
        disk.read(frame.segment + later, offset + 12, &mut header).map(|()| header).ok()
    });
    if own == mirror {
        disk.flip_bit(frame.segment + 1, offset + 12, 0);
    }
}

/// The frames of a host that is down.
fn frames(world: &World, host: HostId) -> Vec<(Location, Frame)> {
    let (mut disk, mut frames) = (world.shelf[&host].clone(), Vec::new());
    let visit = |at, frame| frames.push((at, Frame::decode(frame).unwrap()));
    SharedLog::recover(&world.config(host), &mut disk, Start::Floor, visit).unwrap();
    frames
}

/// Host 0 has forced a few short records while host 3 was down, and the power fails before the next save.
fn with_commits_on_three_disks(records: Lsn) -> World {
    let mut world = after_power_loss(4, 3000);
    assert_recovers(&mut world, 4);
    world.kill(world.runs[3]);
    for lsn in 0..records {
        let data = vec![7].into();
        world.force_record(Data { server: "notes".into(), lsn, data, ..Data::default() });
    }
    idle(&mut world, 500);
    (0..3).for_each(|host| world.kill(world.runs[host]));
    world
}

#[test]
fn a_rotten_bit_in_any_of_the_last_frames_of_three_logs_loses_nothing() {
    for (records, back, in_header) in (3..6).flat_map(|records| {
        (0..6).flat_map(move |back| [(records, back, false), (records, back, true)])
    }) {
        let mut world = with_commits_on_three_disks(records);
        let mut harmed = Vec::new();
        for host in 0..3 {
            // Each entry stays intact somewhere.
            let is_spared = |it: &Frame| match &it.content {
                Some(Content::Entry(_)) => harmed.contains(&it.content),
                _ => false,
            };
            let last = frames(&world, host).into_iter().rev().skip(back);
            let (at, frame) = { last }.find(|(_, frame)| !is_spared(frame)).unwrap();
            let offset = u64::from(at.offset) + if in_header { 5 } else { 22 };
            world.shelf.get_mut(&host).unwrap().flip_bit(at.segment, offset, 0);
            spoil_mirror(&mut world, host, at);
            harmed.push(frame.content);
        }
        assert_recovers(&mut world, 4);
        let ledger = world.process(0).replicas.ledger(0).unwrap();
        assert_eq!(ledger.stream("notes").unwrap().next, records);
    }
}

#[test]
fn a_lost_sector_with_the_latest_promises_of_three_hosts_stalls_nobody() {
    let mut world = after_power_loss(20, 0);
    for host in 0..3 {
        let frames = frames(&world, host).into_iter();
        let promises = Vec::from_iter(frames.filter_map(|(at, frame)| match frame.content {
            Some(Content::Promises(promises)) if frame.group == 0 => Some((at, promises)),
            _ => None,
        }));
        let (at, _) = promises.iter().find(|it| it.1 == promises.last().unwrap().1).unwrap();
        spoil_mirror(&mut world, host, *at);
        world.shelf.get_mut(&host).unwrap().lose_sector(at.segment, at.offset.into());
    }
    assert_recovers(&mut world, 20);
}

fn force_value(world: &mut World, lsn: Lsn) {
    let data = value(lsn).into();
    world.force_record(Data { server: "archive".into(), lsn, data, ..Data::default() });
}

#[test]
fn logs_that_have_been_salvaged_before_are_pieced_together_again() {
    for idle_ms in [0, 300, 700] {
        let mut world = after_power_loss(4, 0);
        assert_recovers(&mut world, 4);
        for first in (4..40).step_by(4) {
            world.kill(world.runs[3]);
            (first..first + 4).for_each(|lsn| force_value(&mut world, lsn));
            idle(&mut world, idle_ms);
            (0..3).for_each(|host| world.kill(world.runs[host]));
            harm_each_disk(&mut world, [first, first + 1, first + 2, first + 3], FLIP);
            assert_recovers(&mut world, first + 4);
        }
    }
}

#[test]
fn damage_just_before_a_change_of_members_loses_nothing() {
    let mut world = World::new(0, 5, 4);
    idle(&mut world, 3000);
    (0..8).for_each(|lsn| force_value(&mut world, lsn));
    let now = world.now;
    world.turn(world.runs[0], |it, _| {
        it.replicas.move_guardian(now, 0, 3, Some(4), &mut it.out).unwrap()
    });
    world.pass(ms(400));
    assert_eq!(world.process(1).replicas.epoch(0), 1);
    (0..5).for_each(|host| world.kill(world.runs[host]));
    harm_each_disk(&mut world, [4, 5, 6, 7], FLIP);
    (0..5).for_each(|host| world.start(host));
    idle(&mut world, 5000);
    assert!((0..5).all(|host| world.process(host).ward.is_open), "a host has not recovered");
}

#[test]
fn commits_beyond_a_hole_are_kept_aside_when_the_last_resort_gives_them_up() {
    // With the first entry gone, nothing at all is left of the log itself.
    for lsn in [0, 4] {
        let mut world = after_power_loss(12, 500);
        harm_each_disk(&mut world, [lsn; 4], FLIP);
        (0..4).for_each(|host| world.start(host));
        idle(&mut world, 3000);
        let now = world.now;
        world.turn(world.runs[3], |it, _| {
            it.replicas.refound(now, 0, vec![0, 1, 2, 3], &mut it.out).unwrap()
        });
        idle(&mut world, 3000);
        churn(&mut world, 40);
        for host in 0..3 {
            world.kill(world.runs[host as usize]);
            world.start(host);
            idle(&mut world, 1000);
            let Process { replicas, storage, .. } = world.process(host);
            assert!(replicas.copies_aside().iter().any(|it| it.excess.is_some()), "no alert");
            assert!(!places(&mut storage.clone(), 11).is_empty());
        }
    }
}

#[test]
fn the_last_resort_keeps_the_records_that_only_a_tail_beyond_its_hole_had_dropped() {
    let mut world = after_power_loss(4, 3000);
    assert_recovers(&mut world, 4);
    (4..8).for_each(|lsn| force_value(&mut world, lsn));
    world.force_record(Tail { server: "archive".into(), lsn: 5, kept_bytes: 0 });
    (8..12).for_each(|lsn| force_value(&mut world, lsn));
    idle(&mut world, 300);
    (0..4).for_each(|host| world.kill(world.runs[host]));
    harm_each_disk(&mut world, [4; 4], FLIP);
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 3000);
    let now = world.now;
    let loss = world.turn(world.runs[0], |it, _| {
        it.replicas.refound(now, 0, vec![0, 1, 2, 3], &mut it.out).unwrap()
    });
    assert!(!loss.contains("archive"), "{loss}");
    assert_recovers(&mut world, 4);
}

#[test]
fn a_salvaged_replica_is_mended_although_its_hole_has_let_the_disk_fill_up() {
    let mut world = after_power_loss(12, 500);
    let disk = world.shelf.get_mut(&3).unwrap();
    places(disk, 4).into_iter().for_each(|(file, offset)| FLIP(disk, file, offset));
    disk.set_capacity(Some(disk.used_bytes() + 6 * u64::from(SEGMENT_BYTES)));
    world.weather.withholds = Some(|_, to, _| to == 3);
    (0..4).for_each(|host| world.start(host));
    world.assure(0..3, NO_DISK_WAS_RESTORED);
    idle(&mut world, 3000);
    churn(&mut world, 40);
    (12..40).for_each(|lsn| force_value(&mut world, lsn));
    assert!(world.process(3).replicas.is_short_of_space());

    world.weather.withholds = None;
    idle(&mut world, 5000);
    let replicas = &world.process(3).replicas;
    assert!(replicas.is_caught_up() && !replicas.is_short_of_space(), "its disk stays full");
}

#[test]
fn so_it_is_wherever_its_hole_lies_and_however_often_it_restarts() {
    for (lsn, seed) in [0, 4, 9, 11].into_iter().flat_map(|lsn| (0..4).map(move |it| (lsn, it))) {
        let mut world = after_power_loss(12, 500);
        world.rng = SmallRng::seed_from_u64(seed);
        let disk = world.shelf.get_mut(&3).unwrap();
        places(disk, lsn).into_iter().for_each(|(file, offset)| FLIP(disk, file, offset));
        disk.set_capacity(Some(disk.used_bytes() + (6 + seed) * u64::from(SEGMENT_BYTES)));
        world.weather.withholds = Some(|_, to, _| to == 3);
        (0..4).for_each(|host| world.start(host));
        world.assure(0..3, NO_DISK_WAS_RESTORED);
        idle(&mut world, 3000);
        churn(&mut world, 40);
        (12..40).for_each(|lsn| force_value(&mut world, lsn));

        world.weather.withholds = None;
        for _ in 0..4 * seed {
            let millis = world.rng.random_range(0..200);
            world.pass(ms(millis));
            world.kill_daemon(world.runs[3]);
            world.start(3);
        }
        idle(&mut world, 5000);
        let Process { replicas, storage, .. } = world.process(3);
        assert!(replicas.is_caught_up() && !replicas.is_short_of_space(), "{lsn} {seed}");
        assert!((0..40).all(|lsn| !places(&mut storage.clone(), lsn).is_empty()));
    }
}

#[test]
fn the_loss_of_the_last_page_of_three_logs_stalls_nobody() {
    let mut world = after_power_loss(20, 900);
    for host in 0..3 {
        let (last, _) = frames(&world, host).pop().unwrap();
        world.shelf.get_mut(&host).unwrap().lose_sector(last.segment, last.offset.into());
    }
    assert_recovers(&mut world, 20);
}

/// Those commits are nowhere else, and no label names them yet.
#[test]
fn the_loss_of_the_last_page_or_file_of_all_three_disks_with_a_commit_loses_nothing() {
    let harms: [Harm; 2] = [
        |disk, file, offset| disk.lose_sector(file, offset),
        |disk, file, _| disk.remove(file).unwrap(),
    ];
    for (records, harm) in (5..20).flat_map(|records| harms.map(|harm| (records, harm))) {
        let mut world = after_power_loss(4, 3000);
        assert_recovers(&mut world, 4);
        world.kill(world.runs[3]);
        (4..records).for_each(|lsn| force_value(&mut world, lsn));
        for host in 0..3 {
            world.kill(world.runs[host as usize]);
            let (last, _) = frames(&world, host).pop().unwrap();
            harm(world.shelf.get_mut(&host).unwrap(), last.segment, last.offset.into());
        }
        assert_recovers(&mut world, records);
    }
}

/// They can be read, so nothing but the mirrors tells them from the pages of a force that never came.
#[test]
fn nor_do_zeros_in_place_of_the_last_forces_on_all_three() {
    for records in 5..20 {
        let mut world = after_power_loss(4, 3000);
        assert_recovers(&mut world, 4);
        world.kill(world.runs[3]);
        (4..records).for_each(|lsn| force_value(&mut world, lsn));
        for host in 0..3 {
            world.kill(world.runs[host as usize]);
            let disk = world.shelf.get_mut(&host).unwrap();
            let (file, offset) = places(disk, records - 1)[0];
            let zeros = vec![0; (u64::from(SEGMENT_BYTES) - offset) as usize];
            disk.write(file, offset, &zeros).unwrap();
        }
        assert_recovers(&mut world, records);
    }
}

#[test]
fn lost_headers_labels_and_sectors_on_all_four_hosts_lose_nothing() {
    let harms: [Harm; 4] = [
        |disk, file, offset| disk.write(file, offset.saturating_sub(200), &[0; 400]).unwrap(),
        |disk, file, _| disk.flip_bit(file, 20, 0),
        |disk, file, _| disk.lose_sector(file, 0),
        |disk, file, offset| disk.lose_sector(file, offset),
    ];
    for harm in harms {
        let mut world = after_power_loss(200, 3000);
        harm_each_disk(&mut world, [3, 50, 120, 180], harm);
        assert_recovers(&mut world, 200);
        assert_eq!(world.count("rebuilds"), 0);
    }
}

#[test]
fn a_disk_that_has_yet_to_fetch_records_says_so_when_it_is_examined() {
    let mut world = after_power_loss(200, 0);
    world.fetch_delay = ms(60_000);
    world.shelf.insert(3, MemoryStorage::new());
    (0..4).for_each(|host| world.start(host));
    world.pass(ms(2000));
    for host in [2, 3] {
        let disk = &mut world.process(host).storage.clone();
        let groups = Replicas::examine(&world.config(host), disk).unwrap().unwrap();
        let incomplete = Vec::from_iter(groups.into_iter().flat_map(|it| it.incomplete_servers));
        assert_eq!(incomplete, vec!["archive"; host as usize - 2]);
    }
}

#[test]
fn a_record_that_is_rotten_on_every_disk_keeps_its_ward_closed_and_no_other() {
    let mut world = after_power_loss(8, 3000);
    harm_each_disk(&mut world, [2; 4], FLIP);
    (0..4).for_each(|host| world.start(host));
    world.pass(ms(5000));
    assert_eq!(
        [0, 1, 2, 3].map(|host| world.process(host).ward.is_open),
        [false, true, true, true]
    );
}

/// Host 1 fills so many segments with garbage, or as many as it can.
fn churn(world: &mut World, segments: u64) {
    for _ in 0..segments * 4 {
        world.turn(world.runs[1], |process, _| {
            let lsn = process.replicas.ledger(1).unwrap().stream("litter").map_or(0, |it| it.next);
            let data = vec![7; SEGMENT_BYTES as usize / 5].into();
            let record = Data { server: "litter".into(), lsn, data, ..Data::default() };
            process.replicas.write(record.into());
            process.replicas.write(Tail { server: "litter".into(), lsn, kept_bytes: 0 }.into());
            process.ward.force(&mut process.replicas);
        });
        world.pass_until(ms(5000), |world| !world.process(1).ward.is_waiting()).unwrap();
    }
}

// Known issue: journal/bugs/lost-record-lets-logs-grow.md
#[test]
#[should_panic(expected = "the log keeps its garbage")]
fn a_record_that_no_replica_has_does_not_let_the_logs_grow_without_end() {
    let segments_after_churn = |rotten| {
        let mut world = after_power_loss(40, 3000);
        harm_each_disk(&mut world, rotten, FLIP);
        (0..4).for_each(|host| world.start(host));
        idle(&mut world, 3000);
        churn(&mut world, 100);
        idle(&mut world, 3000);
        world.process(1).storage.used_bytes() / u64::from(SEGMENT_BYTES)
    };
    assert!(segments_after_churn([20, 20, 20, 30]) < 50);
    let kept = segments_after_churn([20; 4]);
    assert!(kept < 50, "the log keeps its garbage: {kept} segments");
}

#[test]
fn a_group_opens_with_every_record_although_all_labels_of_most_hosts_have_rotted() {
    for harmed in [1, 3, 4] {
        let mut world = after_power_loss(40, 3000);
        for disk in world.shelf.values_mut().take(harmed) {
            disk.list().unwrap().into_iter().for_each(|(file, _)| disk.flip_bit(file, 20, 0));
        }
        assert_recovers(&mut world, 40);
    }
}

#[test]
fn damage_that_no_replica_can_mend_is_not_cleaned_away() {
    let mut world = after_power_loss(40, 3000);
    let rotten = Vec::from_iter(world.shelf.values_mut().map(|disk| places(disk, 20)));
    harm_each_disk(&mut world, [20; 4], FLIP);
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 3000);
    churn(&mut world, 40);

    // It was a fault of the path to the disks, and one of them reads right again.
    (0..4).for_each(|host| world.kill(world.runs[host]));
    rotten[2].iter().for_each(|&(file, at)| FLIP(world.shelf.get_mut(&2).unwrap(), file, at));
    assert_recovers(&mut world, 40);
    for host in 0..4 {
        assert!(world.process(host).storage.used_bytes() < 25 * u64::from(SEGMENT_BYTES));
    }
}

#[test]
fn word_that_one_damaged_record_is_needless_does_not_give_up_the_others() {
    let mut world = after_power_loss(40, 3000);
    (0..3).for_each(|host| world.start(host));
    world.assure(0..3, NO_DISK_WAS_RESTORED);
    idle(&mut world, 3000);
    world.force_record(Tail { server: "archive".into(), lsn: 5, kept_bytes: 0 });
    idle(&mut world, 3000);
    (0..3).for_each(|host| world.kill(world.runs[host]));
    let disk = world.shelf.get_mut(&3).unwrap();
    let rotten = places(disk, 20);
    places(disk, 1).into_iter().for_each(|(file, offset)| FLIP(disk, file, offset));
    harm_each_disk(&mut world, [20; 4], FLIP);

    // Host 3 asks for the first of its records before it has heard of the tail.
    world.weather.withholds = Some(|_, to, body| to == 3 && matches!(body, Body::Pulled(_)));
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 3000);
    world.weather.withholds = None;
    idle(&mut world, 3000);
    churn(&mut world, 40);

    (0..4).for_each(|host| world.kill(world.runs[host]));
    rotten.iter().for_each(|&(file, at)| FLIP(world.shelf.get_mut(&3).unwrap(), file, at));
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 5000);
    assert!(world.process(0).ward.is_open, "the last copy was cleaned away");
}

#[test]
fn a_hole_in_the_oldest_segment_does_not_keep_a_disk_full() {
    // The others still have its record, or have dropped it.
    for lsn in [0, 5] {
        let mut world = after_power_loss(40, 3000);
        let disk = world.shelf.get_mut(&3).unwrap();
        places(disk, 1).into_iter().for_each(|(file, offset)| FLIP(disk, file, offset));
        disk.set_capacity(Some(disk.used_bytes() + 6 * u64::from(SEGMENT_BYTES)));
        world.fetch_delay = ms(3_600_000);
        (0..4).for_each(|host| world.start(host));
        idle(&mut world, 3000);
        churn(&mut world, 40);
        world.force_record(Tail { server: "archive".into(), lsn, kept_bytes: 0 });
        idle(&mut world, 3000);
        assert!(world.process(3).replicas.is_short_of_space());

        world.fetch_delay = ms(0);
        idle(&mut world, 5000);
        let replicas = &world.process(3).replicas;
        assert!(replicas.is_caught_up() && !replicas.is_short_of_space(), "{lsn}");
        assert_eq!(replicas.ledger(0), world.process(0).replicas.ledger(0));
    }
}

/// Host 3 comes back to a ward that has written all of its data anew. Its disk has room for one version.
fn assert_catches_up_on_a_small_disk(rotten: Option<Lsn>, restarts: bool) {
    let mut world = after_power_loss(200, 3000);
    (0..4).for_each(|host| world.start(host));
    idle(&mut world, 3000);
    world.kill(world.runs[3]);
    for lsn in 200..400 {
        force_value(&mut world, lsn);
    }
    world.force_record(Tail { server: "archive".into(), lsn: 200, kept_bytes: 0 });
    let disk = world.shelf.get_mut(&3).unwrap();
    for (file, offset) in rotten.map_or(Vec::new(), |lsn| places(disk, lsn)) {
        FLIP(disk, file, offset);
    }
    disk.set_capacity(Some(disk.used_bytes() + 6 * u64::from(SEGMENT_BYTES)));
    if restarts {
        // It takes the new ledger, and stops before any record has come or its log is read back.
        world.fetch_delay = ms(3_600_000);
        world.start(3);
        let has_ledger =
            |it: &World| it.process(3).replicas.ledger(0) == it.process(0).replicas.ledger(0);
        world.pass_until(ms(5000), has_ledger).unwrap();
        world.pass(ms(5));
        world.kill_daemon(world.runs[3]).unwrap();
        world.fetch_delay = ms(0);
    }
    world.start(3);
    world.pass(ms(10_000));
    let replicas = &world.process(3).replicas;
    assert!(replicas.is_caught_up() && !replicas.is_short_of_space(), "its disk stays full");
    assert_eq!(replicas.ledger(0), world.process(0).replicas.ledger(0));
}

#[test]
fn a_guardian_wins_back_old_records_while_it_fetches_the_new_ones() {
    assert_catches_up_on_a_small_disk(None, false);
    assert_catches_up_on_a_small_disk(None, true);
}

#[test]
fn a_hole_among_records_that_were_dropped_does_not_keep_a_guardian_from_catching_up() {
    assert_catches_up_on_a_small_disk(Some(1), false);
}

#[test]
fn nor_does_such_a_hole_if_the_guardian_restarts_on_the_way() {
    assert_catches_up_on_a_small_disk(Some(1), true);
}
