//! The loss of a log's end, and what its mirror makes of that.

use std::time::Duration;

use rand::Rng;

use super::rig::{self, Frames, Outbox, Output, Rig};
use crate::*;

const SEGMENT_BYTES: u32 = 4 * PAGE_BYTES;

fn config() -> Config {
    Config { segment_bytes: SEGMENT_BYTES, is_mirrored: true, ..rig::config() }
}

/// A log that has just forced its last frame, so that no label names that yet.
fn after_forces(seed: u64) -> Rig {
    let mut rig = Rig::with(seed, config());
    rig.settle();
    for _ in 0..=seed {
        let len = rig.rng.random_range(1..1500);
        rig.force(len);
    }
    rig
}

/// As a host starts. None if there is a hole.
fn start(disk: &mut MemoryStorage) -> Result<Option<Frames>, Error> {
    for start in [Start::RestartPoint, Start::LastSave, Start::Salvage] {
        let mut frames = Frames::new();
        let visit = |location, frame| drop(frames.insert(location, frame));
        if SharedLog::recover(config(), disk, start, visit)?.1 == Condition::Sound {
            return Ok(frames.values().all(|it| !it.is_empty()).then_some(frames));
        }
    }
    Ok(None)
}

const HARMS: [fn(&mut MemoryStorage, Location); 4] = [
    |disk, last| disk.lose_sector(last.segment, last.offset.into()),
    |disk, last| disk.lose_sector(last.segment, last.end_offset().into()),
    |disk, last| disk.remove(last.segment).unwrap(),
    |disk, last| disk.truncate(last.segment, last.offset.into()),
];

#[test]
fn the_loss_of_the_last_page_or_file_loses_no_frame_whenever_the_start_is_cut_short() {
    for (seed, harm) in (0..50).flat_map(|seed| HARMS.map(|harm| (seed, harm))) {
        let mut rig = after_forces(seed);
        harm(&mut rig.disk, rig.synced);
        for failing in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(Some(failing));
            let is_done = start(&mut disk).is_ok();
            disk.fail_after(None);
            disk.power_loss(failing);
            assert!(start(&mut disk).unwrap().as_ref() == Some(&rig.appended), "{seed} {failing}");
            if is_done {
                break;
            }
        }
    }
}

/// Others may have taken the room that the harm set free, and a quota does not show.
#[test]
fn nor_does_it_on_a_full_disk() {
    for (seed, harm) in (0..24).flat_map(|seed| HARMS.map(|harm| (seed, harm))) {
        let mut rig = after_forces(seed);
        rig.rest();
        let before = rig.disk.used_bytes();
        harm(&mut rig.disk, rig.synced);
        rig.disk.set_capacity(Some(if seed % 2 == 0 { before } else { rig.disk.used_bytes() }));
        if seed % 3 == 0 {
            rig.disk.hide_capacity();
        }
        for failing in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(Some(failing));
            let is_done = start(&mut disk).is_ok();
            disk.fail_after(None);
            disk.power_loss(failing);
            assert!(start(&mut disk).unwrap().as_ref() == Some(&rig.appended), "{seed} {failing}");
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_force_counts_only_once_its_mirror_is_durable_too() {
    let mut rig = after_forces(2);
    let frame = rig.append(100);
    rig.log.sync();
    rig.turn();
    rig.split_latest();
    rig.execute_latest();
    assert!(rig.synced < frame);
    rig.execute_latest();
    assert_eq!(rig.synced, frame);
}

/// A start may find a force that never counted, and others then count on it.
#[test]
fn a_start_makes_the_log_and_its_mirror_alike() {
    for (spoiled, harm) in [0, 1].into_iter().flat_map(|it| HARMS.map(|harm| (it, harm))) {
        let mut rig = after_forces(2);
        let (before, last) = (rig.synced, rig.force(100));
        rig.disk.write(last.segment + spoiled, last.offset.into(), &[0; 120]).unwrap();
        let found = start(&mut rig.disk).unwrap().unwrap();
        assert!(found.contains_key(&last));
        harm(&mut rig.disk, before);
        assert!(start(&mut rig.disk).unwrap() == Some(found));
    }
}

#[test]
fn a_mirror_that_cannot_show_the_end_mends_nothing() {
    let harms: [fn(&mut MemoryStorage, Location); 4] = [
        |disk, at| disk.lose_sector(at.segment + 1, at.offset.into()),
        |disk, at| disk.flip_bit(at.segment + 1, at.offset.into(), 0),
        |disk, at| disk.flip_bit(at.segment + 1, u64::from(at.offset) + 30, 0),
        |disk, at| disk.write(at.segment + 1, LABEL_BYTES.into(), &[0; 4000]).unwrap(),
    ];
    for harm in harms {
        let mut rig = Rig::with(0, config());
        rig.settle();
        let frames = [100; 3].map(|len| rig.force(len));
        rig.disk.remove(frames[1].segment).unwrap();
        harm(&mut rig.disk, frames[1]);
        assert_eq!(start(&mut rig.disk).unwrap(), None);
    }
}

/// As format 7 left a segment whose spare came late: the mirror lacks its first frames.
#[test]
fn a_mirror_that_lacks_the_last_forces_does_not_make_their_loss_a_torn_tail() {
    let mut rig = Rig::with(0, config());
    rig.force(PAGE_BYTES as usize - 108);
    let last = rig.force(100);
    clear_mirror(&mut rig.disk, last);
    rig.disk.lose_sector(last.segment, last.offset.into());
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}

fn clear_mirror(disk: &mut MemoryStorage, of: Location) {
    let zeros = vec![0; (SEGMENT_BYTES - LABEL_BYTES) as usize];
    disk.write(of.segment + 1, LABEL_BYTES.into(), &zeros).unwrap();
}

/// No label names those frames yet, and no header after them vouches for them.
#[test]
fn damage_to_the_last_forces_is_not_taken_for_a_torn_tail() {
    let harms: [fn(&mut MemoryStorage, Location); 2] = [
        |disk, last| disk.flip_bit(last.segment, u64::from(last.offset + HEADER_BYTES), 0),
        |disk, last| {
            let from = LABEL_BYTES.max(last.offset / PAGE_BYTES * PAGE_BYTES);
            let zeros = vec![0; (SEGMENT_BYTES - from) as usize];
            disk.write(last.segment, from.into(), &zeros).unwrap();
            disk.sync(last.segment).unwrap();
        },
    ];
    for (seed, harm) in (0..50).flat_map(|seed| harms.map(|harm| (seed, harm))) {
        let mut rig = after_forces(seed);
        harm(&mut rig.disk, rig.synced);
        for failing in 0.. {
            let mut disk = rig.disk.clone();
            disk.fail_after(Some(failing));
            let is_done = start(&mut disk).is_ok();
            disk.fail_after(None);
            disk.power_loss(failing);
            assert!(start(&mut disk).unwrap().as_ref() == Some(&rig.appended), "{seed} {failing}");
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn nor_is_it_if_only_a_damaged_mirror_shows_that_they_had_counted() {
    let mut rig = Rig::with(0, config());
    rig.settle();
    let frames = [100; 3].map(|len| rig.force(len));
    rig.disk.write(frames[0].segment, frames[0].offset.into(), &[0; 400]).unwrap();
    rig.disk.flip_bit(frames[1].segment + 1, frames[1].offset.into(), 0);
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}

/// The log would otherwise go on before those frames, and a later start could take them for its own.
#[test]
fn nor_if_only_the_mirror_of_the_next_segment_does() {
    let mut rig = Rig::with(0, config());
    rig.settle();
    let (first, second) = (rig.force(9000), rig.force(9000));
    let zeros = vec![0; (SEGMENT_BYTES - LABEL_BYTES) as usize];
    rig.disk.write(second.segment, LABEL_BYTES.into(), &zeros).unwrap();
    rig.disk.write(first.segment, first.end_offset().into(), &zeros[..20]).unwrap();
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}

/// Crashes and failures in the log, in its mirror and in its starts, while files are reused. After each
/// crash a copy of the disk also loses a file, or a page of one.
#[test]
fn no_crash_and_no_loss_of_a_file_or_page_makes_a_start_invent_or_drop_a_frame() {
    for seed in 0..200 {
        let rig = Rig::with(seed, config()).with_split_forces();
        let mut rig = if seed % 2 == 0 { rig.on_slow_disk() } else { rig };
        for life in 0..6 {
            rig.disk.fail_after(Some(rig.rng.random_range(0..150)));
            while rig.stopped.is_none() {
                rig.random_step();
            }
            for tries in 0.. {
                if rig.rng.random_bool(0.6) {
                    rig.disk.power_loss(seed + life + tries);
                }
                if tries < 2 {
                    outlives_a_loss(&mut rig, seed);
                }
                rig.disk.fail_after(Some(rig.rng.random_range(0..80 + 5 * tries)));
                if rig.restart().is_ok() {
                    break;
                }
            }
        }
    }
}

fn outlives_a_loss(rig: &mut Rig, seed: u64) {
    rig.disk.fail_after(None);
    let (mut disk, files) = (rig.disk.clone(), rig.files());
    let file = files[rig.rng.random_range(0..files.len())];
    match rig.rng.random_range(0..6) {
        page @ 0..4 => disk.lose_sector(file, page * u64::from(PAGE_BYTES)),
        _ => disk.remove(file).unwrap(),
    }
    for start in [Start::RestartPoint, Start::LastSave, Start::Salvage] {
        let mut found = Frames::new();
        let visit = |location, frame| drop(found.insert(location, frame));
        let (log, condition) = SharedLog::recover(config(), &mut disk, start, visit).unwrap();
        if condition != Condition::Sound {
            continue;
        }
        let is_hole = |at: &Location| at.len == 0 && found[at].is_empty();
        let is_known = |(at, frame)| is_hole(at) || rig.appended.get(at) == Some(frame);
        assert!(found.iter().all(is_known), "{seed}: a frame was invented");
        let first =
            if start == Start::Salvage { *log.segments().start() } else { log.restart_point() };
        let synced = rig.appended.range(..=rig.synced).map(|(at, _)| at);
        for at in synced.filter(|at| at.segment >= first) {
            let follows_hole = found.range(..=at).next_back().is_some_and(|(it, _)| is_hole(it));
            let is_told = found.contains_key(at) || start == Start::Salvage && follows_hole;
            assert!(is_told, "{seed}: {at:?} was dropped in silence");
        }
        return;
    }
}

/// Its seal and the frame before that have counted, and the next segment's first force is yet to come.
fn just_after_a_seal() -> (Rig, Location) {
    let mut rig = Rig::with(0, config());
    rig.settle();
    rig.force(4500);
    rig.force(4500);
    let last = rig.append(1000);
    rig.append(9000);
    rig.settle();
    rig.log.sync();
    rig.turn();
    rig.execute_latest();
    assert_eq!(rig.synced, last);
    (rig, last)
}

/// Of that force only so many bytes reach the disk, in the place of the mirror's last frame.
fn is_not_taken_for_whole_after_a_tear_of(bytes: usize) {
    let (mut rig, last) = just_after_a_seal();
    rig.disk.write(last.segment + 1, last.offset.into(), &vec![7; bytes]).unwrap();
    rig.disk.remove(last.segment).unwrap();
    let found = start(&mut rig.disk).unwrap();
    assert!(found.is_none_or(|it| it.contains_key(&last)), "a frame was dropped in silence");
}

#[test]
fn a_mirror_that_the_next_segment_has_torn_is_not_taken_for_whole() {
    is_not_taken_for_whole_after_a_tear_of(512);
}

#[test]
fn nor_is_one_that_is_torn_where_the_log_is_not() {
    let mut rig = Rig::with(0, config());
    rig.settle();
    let frames = [100, 100, 3700, 500].map(|len| rig.force(len));
    for torn in [frames[1], frames[3]] {
        rig.disk.write(torn.segment + 1, torn.offset.into(), &[7; 20]).unwrap();
    }
    rig.disk.lose_sector(frames[3].segment, frames[3].end_offset().into());
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}

#[test]
fn nor_is_one_whose_seal_has_gone_too() {
    is_not_taken_for_whole_after_a_tear_of(2048);
}

#[test]
fn nor_one_that_a_start_had_begun_to_clear() {
    let (rig, last) = just_after_a_seal();
    for failing in 0..60 {
        let mut disk = rig.disk.clone();
        disk.fail_after(Some(failing));
        _ = start(&mut disk);
        disk.fail_after(None);
        let mut header = [0; HEADER_BYTES as usize];
        disk.read(last.segment + 1, LABEL_BYTES.into(), &mut header).unwrap();
        if header == [0; HEADER_BYTES as usize] {
            // Those zeros may as well have reached just the last sectors.
            let mut frames = vec![0; (last.offset - LABEL_BYTES) as usize];
            disk.read(last.segment, LABEL_BYTES.into(), &mut frames).unwrap();
            frames.resize((SEGMENT_BYTES - LABEL_BYTES) as usize, 0);
            disk.write(last.segment + 1, LABEL_BYTES.into(), &frames).unwrap();
        }
        disk.remove(last.segment).unwrap();
        assert!(start(&mut disk).unwrap().is_none_or(|it| it.contains_key(&last)), "{failing}");
    }
}

/// Whether a start finds a whole log after the loss of the file that was being written.
fn outlives_the_loss_of_its_last_file(mut rig: Rig) {
    rig.disk.remove(*rig.log.segments().end()).unwrap();
    assert!(start(&mut rig.disk).unwrap().is_some(), "the log ends in a hole");
}

#[test]
fn a_log_that_stopped_just_after_a_seal_outlives_the_loss_of_its_last_file() {
    outlives_the_loss_of_its_last_file(just_after_a_seal().0);
}

#[test]
fn so_does_one_that_had_no_room_for_a_spare() {
    let mut rig = Rig::with(0, config());
    rig.disk.set_capacity(Some(2 * u64::from(SEGMENT_BYTES)));
    rig.force(9000);
    rig.force(9000);
    rig.disk.set_capacity(None);
    outlives_the_loss_of_its_last_file(rig);
}

/// The disks take all sizes from two files on, and a crash may come between any two operations.
#[test]
fn no_crash_on_a_disk_of_any_size_makes_the_loss_of_the_last_file_a_hole() {
    for seed in 0..60 {
        let mut rig = Rig::with(seed, config()).with_split_forces();
        rig.disk.set_capacity(Some((2 + seed % 6) * u64::from(SEGMENT_BYTES)));
        rig.settle();
        for life in 0..12 {
            rig.disk.fail_after(Some(rig.rng.random_range(0..40)));
            for _ in 0..100 {
                let len = rig.rng.random_range(1..6000);
                rig.force(len);
                if rig.stopped.is_some() {
                    break;
                }
            }
            rig.disk.fail_after(None);
            rig.disk.power_loss(seed + life);
            let mut disk = rig.disk.clone();
            let synced = rig.synced;
            rig.restart().unwrap();
            disk.remove(*rig.log.segments().end()).unwrap();
            let found = start(&mut disk).unwrap().expect("the log ends in a hole");
            let mut counted = rig.appended.range(..=synced);
            assert!(counted.all(|(at, frame)| found.get(at) == Some(frame)), "{seed} {life}");
        }
    }
}

#[test]
fn the_first_force_of_a_log_waits_for_its_mirror() {
    let mut rig = Rig::with(0, config());
    rig.force(100);
    rig.disk.remove(1).unwrap();
    assert!(start(&mut rig.disk).unwrap() == Some(rig.appended));
}

/// A host's new log begins with its promises, and a start follows before it writes any more.
#[test]
fn a_start_gives_the_frames_that_it_finds_a_mirror_if_they_have_none() {
    let first = Bytes::from_static(b"promises");
    let mut new = Rig::with(0, config());
    let (_, at) = SharedLog::erase(config(), &mut new.disk, std::slice::from_ref(&first)).unwrap();
    new.appended.insert(at[0], first);
    let mut unlabelled = after_forces(2);
    unlabelled.disk.flip_bit(unlabelled.synced.segment + 1, 20, 0);
    for (disk, appended) in [new, unlabelled].map(|it| (it.disk, it.appended)) {
        for (failing, harm) in (0..40).flat_map(|failing| HARMS.map(|harm| (failing, harm))) {
            let mut rig = Rig::with(0, config());
            (rig.disk, rig.appended) = (disk.clone(), appended.clone());
            rig.disk.fail_after(Some(failing));
            _ = start(&mut rig.disk);
            rig.disk.fail_after(None);
            rig.disk.power_loss(failing);
            rig.restart().unwrap();
            let last = rig.force(100);
            harm(&mut rig.disk, last);
            assert!(start(&mut rig.disk).unwrap() == Some(rig.appended), "{failing}");
        }
    }
}

/// As format 7 left it, if the spare was made while the first force was under way.
#[test]
fn a_mirror_that_came_after_the_first_force_does_not_pass_for_that_of_an_empty_segment() {
    let mut rig = Rig::with(0, config());
    let only = rig.force(100);
    clear_mirror(&mut rig.disk, only);
    rig.disk.remove(1).unwrap();
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}

/// Gives the disk room, and lets the log notice.
fn give_room(rig: &mut Rig) {
    rig.disk.set_capacity(None);
    rig.now = rig.now + Duration::from_millis(200);
    rig.settle();
}

#[test]
fn a_force_waits_for_a_mirror_that_the_disk_has_refused() {
    let mut rig = Rig::with(0, config());
    rig.disk.set_capacity(Some(SEGMENT_BYTES.into()));
    let first = rig.force(100);
    assert!(rig.synced < first && rig.log.is_short_of_space());
    give_room(&mut rig);
    assert_eq!(rig.synced, first);
    rig.disk.remove(1).unwrap();
    assert!(start(&mut rig.disk).unwrap() == Some(rig.appended));
}

#[test]
fn a_log_leaves_its_last_file_to_the_mirror_even_if_writing_there_would_free_another() {
    let mut rig = Rig::with(0, config());
    rig.disk.set_capacity(Some(2 * u64::from(SEGMENT_BYTES)));
    let (first, second) = (rig.force(9000), rig.force(9000));
    rig.release_below(second.segment);
    rig.settle();
    assert_eq!(rig.synced, first);
    for file in rig.files() {
        let mut disk = rig.disk.clone();
        disk.remove(file).unwrap();
        assert!(start(&mut disk).unwrap().expect("the log ends in a hole").contains_key(&first));
    }
    give_room(&mut rig);
    assert_eq!(rig.synced, second);
}

fn assert_waits_for_room(disk: &mut MemoryStorage) {
    for _ in 0..3 {
        assert!(matches!(start(disk), Err(Error::Disk(error)) if is_full(&error)));
    }
    disk.set_capacity(None);
}

#[test]
fn a_start_without_room_to_mend_fails_and_the_next_one_with_room_loses_nothing() {
    for (seed, harm) in (0..24).flat_map(|seed| [(seed, HARMS[2]), (seed, HARMS[3])]) {
        let mut rig = after_forces(seed);
        harm(&mut rig.disk, rig.synced);
        rig.disk.set_capacity(Some(0));
        if seed % 2 == 0 {
            rig.disk.hide_capacity();
        }
        assert_waits_for_room(&mut rig.disk);
        assert!(start(&mut rig.disk).unwrap() == Some(rig.appended), "{seed}");
    }
}

/// The mirror was lost, or format 7 had gone on in its last file.
#[test]
fn a_start_without_room_for_a_mirror_fails_and_the_next_one_with_room_makes_it_whole() {
    let mut rig = after_forces(2);
    rig.disk.remove(rig.synced.segment + 1).unwrap();
    rig.disk.set_capacity(Some(0));
    assert_waits_for_room(&mut rig.disk);
    rig.restart().unwrap();
    rig.disk.remove(rig.synced.segment).unwrap();
    assert!(start(&mut rig.disk).unwrap() == Some(rig.appended));
}

#[test]
fn a_salvage_without_room_to_go_on_fails_and_keeps_the_log() {
    let mut rig = Rig::with(0, config());
    let (first, last) = (rig.force(PAGE_BYTES as usize - 108), rig.force(100));
    rig.files().into_iter().skip(1).for_each(|file| rig.disk.remove(file).unwrap());
    rig.disk.lose_sector(last.segment, last.offset.into());
    rig.disk.set_capacity(Some(0));
    assert_waits_for_room(&mut rig.disk);
    let mut found = Vec::new();
    SharedLog::recover(config(), &mut rig.disk, Start::Salvage, |at, _| found.push(at)).unwrap();
    assert_eq!(found, [first, Location { len: 0, ..last }]);
}

/// The disk fills and empties at random, also while segments are sealed, labelled and released.
#[test]
fn a_copy_on_write_disk_that_fills_stops_nothing_and_loses_nothing() {
    for seed in 0..100 {
        let rig = Rig::with(seed, config());
        let rig = if seed % 3 == 0 { rig } else { rig.with_split_forces() };
        let mut rig = if seed % 2 == 0 { rig.on_slow_disk() } else { rig };
        rig.disk.copy_on_write();
        for round in 0..20 {
            rig.disk.set_capacity((round % 2 == 1).then_some(0));
            for _ in 0..rig.rng.random_range(1..60) {
                rig.now = rig.now + Duration::from_millis(30);
                rig.random_step();
            }
            assert!(rig.stopped.is_none(), "{seed}: {:?}", rig.stopped);
            if rig.rng.random_bool(0.2) {
                if rig.rng.random_bool(0.5) {
                    assert!(rig.disk.free_bytes().is_none() || rig.restart().is_err());
                }
                rig.disk.power_loss(seed + round);
                rig.disk.set_capacity(None);
                rig.restart().unwrap();
            }
        }
        rig.log.sync();
        give_room(&mut rig);
        assert_eq!(rig.log.backlog_bytes(), 0);
        assert!(rig.reads.is_empty() && !rig.log.is_short_of_space(), "{seed}");
        rig.disk.power_loss(seed);
        rig.restart().unwrap();
    }
}

/// A driver that got it as a force could not tell a mirror from the first copy.
#[test]
fn a_refused_copy_of_a_force_comes_back_as_work_to_execute() {
    let (mut log, out) = (after_forces(2).log, &mut Outbox::default());
    let force = Force { file: 2, offset: 100, bytes: vec![7].into(), frame_bytes: 1, mirror: None };
    log.handle_disk(Time(0), force.reply(Err(std::io::ErrorKind::StorageFull.into())), out);
    log.flush(log.wake_at().unwrap(), out);
    let Some(Output::Disk(retry)) = out.poll() else { panic!("it is not tried again") };
    assert!(!retry.is_background() && retry.into_force().is_err());
}

#[test]
fn a_force_that_a_copy_on_write_disk_refuses_shows_as_a_shortage_until_it_is_durable() {
    let mut rig = after_forces(2);
    rig.disk.copy_on_write();
    rig.disk.set_capacity(Some(0));
    let (before, refused) = (rig.synced, rig.force(100));
    for _ in 0..5 {
        assert!(rig.synced == before && rig.log.is_short_of_space());
        rig.now = rig.log.wake_at().unwrap();
        rig.settle();
    }
    give_room(&mut rig);
    assert!(rig.synced == refused && !rig.log.is_short_of_space());
}

fn assert_loss_is_told_beside_an_unreadable_mirror(harm: fn(&mut MemoryStorage, Location)) {
    let mut rig = after_forces(2);
    let last = rig.force(100);
    harm(&mut rig.disk, last);
    rig.disk.lose_sector(last.segment + 1, last.offset.into());
    assert!(start(&mut rig.disk).unwrap().is_none(), "a force was dropped in silence");
}

#[test]
fn a_damaged_last_force_whose_mirror_cannot_be_read_is_no_torn_tail() {
    assert_loss_is_told_beside_an_unreadable_mirror(|disk, last| {
        disk.flip_bit(last.segment, u64::from(last.offset + HEADER_BYTES), 0)
    });
}

#[test]
fn an_erased_last_force_whose_mirror_cannot_be_read_is_noticed() {
    assert_loss_is_told_beside_an_unreadable_mirror(|disk, last| {
        disk.write(last.segment, last.offset.into(), &[0; 120]).unwrap()
    });
}

#[test]
fn an_erased_last_force_whose_mirror_has_vanished_is_noticed() {
    for is_erased in [false, true] {
        let mut rig = after_forces(2);
        let last = rig.force(100);
        if is_erased {
            rig.disk.write(last.segment, last.offset.into(), &[0; 512]).unwrap();
        }
        rig.disk.remove(last.segment + 1).unwrap();
        assert_eq!(start(&mut rig.disk).unwrap().is_none(), is_erased);
    }
}

/// Leaves zeros from inside a frame on, just as a torn write would.
fn cut_off(disk: &mut MemoryStorage, file: u64, frame: Location) {
    let from = frame.offset + HEADER_BYTES + 1;
    disk.write(file, from.into(), &vec![0; (SEGMENT_BYTES - from) as usize]).unwrap();
}

#[test]
fn the_loss_of_a_rested_end_and_its_mirror_is_noticed_whichever_files_vanish() {
    for forces in [0, 5, 30] {
        let mut rig = after_forces(forces);
        rig.log.set_reserve(3 * u64::from(SEGMENT_BYTES));
        let lost = rig.force(100);
        rig.force(100);
        rig.rest();
        for file in [lost.segment, lost.segment + 1] {
            cut_off(&mut rig.disk, file, lost);
        }
        let files = Vec::from_iter(rig.files().into_iter().filter(|&it| it >= lost.segment));
        assert_eq!(files.len(), 5);
        for vanished in 0..(1 << files.len()) - 1 {
            let mut disk = rig.disk.clone();
            for (_, &file) in files.iter().enumerate().filter(|(at, _)| vanished >> at & 1 == 1) {
                disk.remove(file).unwrap();
            }
            assert!(start(&mut disk).unwrap().is_none(), "{forces} {vanished:05b}");
        }
    }
}

#[test]
fn a_seal_waits_while_its_mirrors_label_is_written() {
    let mut rig = Rig::with(0, config());
    rig.log.set_reserve(3 * u64::from(SEGMENT_BYTES));
    let first = rig.force(9000);
    rig.now = rig.now + MARK_DELAY;
    rig.turn();
    let marking = rig.requests.pop().unwrap();
    let second = rig.force(9000);
    assert_eq!(rig.synced, first);
    rig.requests.push(marking);
    rig.settle();
    assert_eq!(rig.synced, second);
}
