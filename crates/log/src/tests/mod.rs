//! The log on a disk in memory, through failures and power losses.

mod damage;
mod mirror;
mod rig;
mod upgrade;

use std::time::Duration;

use rand::Rng;

use self::rig::{Outbox, Output, Rig, SEGMENT_BYTES, config, is_damaged, recover};
use super::*;

#[test]
fn a_failure_or_power_loss_at_any_operation_leaves_a_prefix_with_all_that_was_synced() {
    fail_everywhere(Rig::new);
}

#[test]
fn so_it_does_while_forces_overlap() {
    fail_everywhere(|seed| Rig::new(seed).on_slow_disk());
}

fn fail_everywhere(start: fn(u64) -> Rig) {
    for seed in 0..40 {
        for failing in 0..120 {
            let mut rig = start(seed);
            rig.disk.fail_after(Some(failing));
            for life in 0..4 {
                while rig.stopped.is_none() {
                    rig.random_step();
                }
                assert!(matches!(rig.stopped, Some(Error::Disk(_))));
                rig.force(1);
                // Recovery fails too, and only some of the crashes take the page cache with them.
                // A log of many files takes more than 80 operations to recover.
                for tries in 0.. {
                    if rig.rng.random_bool(0.6) {
                        rig.disk.power_loss(seed + failing + life);
                    }
                    rig.disk.fail_after(Some(rig.rng.random_range(0..80 + tries / 100)));
                    if rig.restart().is_ok() {
                        break;
                    }
                }
            }
        }
    }
}

#[test]
fn every_sync_and_read_is_answered_and_the_files_stay_few() {
    for seed in 0..100 {
        let mut rig = if seed < 50 { Rig::new(seed) } else { Rig::new(seed).on_slow_disk() };
        (0..2000).for_each(|_| rig.random_step());
        rig.log.sync();
        rig.settle();
        assert_eq!((rig.synced, rig.log.backlog_bytes()), (rig.last_appended(), 0));
        assert!(rig.reads.is_empty() && rig.stopped.is_none());
        assert!(rig.files().len() <= rig.log.segments().count() + 4);
    }
}

#[test]
fn a_long_log_that_is_released_goes_in_few_chores_and_bears_a_power_loss_in_any() {
    for chores in 0.. {
        let mut rig = Rig::new(chores);
        while rig.log.segments().count() < 300 {
            rig.force(rig.log.frame_bytes_max());
        }
        rig.release_below(*rig.log.segments().end());
        let last = rig.append(10);
        rig.log.sync();
        rig.turn();
        for _ in 0..chores {
            if !rig.requests.is_empty() {
                rig.execute_latest();
            }
        }
        let has_ended = rig.requests.is_empty();
        assert!(!has_ended || rig.synced == last);
        let (files, in_use) = (rig.files().len(), rig.log.segments().count());
        assert!(
            if has_ended { files <= in_use + 4 } else { chores < 50 },
            "{files} files are left"
        );
        rig.disk.power_loss(chores);
        rig.restart().unwrap();
        if has_ended {
            break;
        }
    }
}

#[test]
fn all_who_arrive_during_one_fsync_share_the_next() {
    let mut rig = Rig::new(0);
    for _ in 0..30 {
        rig.append(10);
        rig.log.sync();
        rig.turn();
    }
    rig.settle();
    assert_eq!((rig.counter("fsyncs"), rig.synced), (2, rig.last_appended()));
}

#[test]
fn a_sync_with_nothing_new_is_reported_without_an_fsync() {
    let mut rig = Rig::new(0);
    let last = rig.force(10);
    rig.log.sync();
    assert!(matches!(rig.log.poll_event(), Some(LogEvent::Synced(at)) if at == last));
    rig.settle();
    assert_eq!(rig.counter("fsyncs"), 1);
}

#[test]
fn forces_keep_their_pace() {
    let force_pace = Duration::from_millis(2);
    let mut rig = Rig::with(0, Config { force_pace, ..config() });
    let (first, second) = (rig.force(10), rig.force(10));
    assert_eq!((rig.synced, rig.log.wake_at()), (first, Some(rig.now + force_pace)));
    rig.now = rig.now + force_pace;
    rig.settle();
    assert_eq!((rig.synced, rig.log.wake_at()), (second, None));
}

/// A durable frame, and two more whose forces are under way together.
fn overlapping() -> (Rig, [Location; 3]) {
    let mut rig = Rig::new(0).on_slow_disk();
    let durable = rig.force(100);
    let [earlier, later] = [(); 2].map(|()| {
        let frame = rig.append(100);
        rig.log.sync();
        rig.turn();
        frame
    });
    assert_eq!(rig.counter("fsyncs_overlapped"), 1);
    (rig, [durable, earlier, later])
}

#[test]
fn a_force_that_overtakes_another_counts_only_after_it_and_is_a_torn_tail_until_then() {
    let (mut rig, [durable, ..]) = overlapping();
    rig.execute_latest();
    assert_eq!(rig.synced, durable);
    rig.restart().unwrap();
    assert_eq!(rig.last_appended(), durable);

    let (mut rig, [.., later]) = overlapping();
    rig.execute_latest();
    rig.execute_latest();
    assert_eq!(rig.synced, later);
}

#[test]
fn a_force_that_overtakes_another_still_shows_damage_before_both() {
    let (mut rig, [durable, ..]) = overlapping();
    rig.execute_latest();
    rig.disk.flip_bit(1, u64::from(durable.offset) + 50, 0);
    assert!(is_damaged(&rig.disk));
}

#[test]
fn only_a_large_backlog_is_written_unasked() {
    let mut rig = Rig::with(0, Config { segment_bytes: 1 << 20, ..config() });
    rig.append(1000);
    rig.settle();
    assert_eq!(rig.counter("fsyncs"), 0);
    rig.append(forces::UNASKED_BYTES);
    rig.settle();
    assert_eq!(rig.log.backlog_bytes(), 0);
}

#[test]
fn a_steady_log_reuses_its_files_and_a_shrinking_one_gives_them_back() {
    let mut rig = Rig::new(0);
    for _ in 0..100 {
        let head = rig.force(3000).segment;
        rig.release_below(head);
    }
    assert!(rig.counter("log_segments_created") <= 3);
    let head = (0..20).map(|_| rig.force(3000).segment).max().unwrap();
    rig.release_below(head);
    rig.settle();
    assert_eq!(rig.files().len(), 5);
    rig.restart().unwrap();
}

#[test]
fn a_start_gives_back_the_spares_of_a_backlog_that_a_crash_took() {
    let mut rig = three_segments();
    rig.release_below(3);
    rig.settle();
    // Nobody asks for a sync, so these frames have files, and yet never leave memory.
    while rig.append(3000).segment < 30 {}
    rig.settle();
    assert_eq!(rig.files().len(), 30);
    for failing in 0.. {
        let mut disk = rig.disk.clone();
        disk.fail_after(Some(failing));
        let has_started = recover(&mut disk).is_ok();
        disk.power_loss(failing);
        disk.fail_after(None);
        let (log, condition, _) = recover(&mut disk).unwrap();
        assert_eq!((condition, log.segments()), (Condition::Sound, 3..=3));
        assert_eq!(disk.list().unwrap().len(), 5, "one segment and four spares");
        if has_started {
            break;
        }
    }
}

#[test]
fn a_full_disk_shows_early_loses_nothing_and_passes() {
    let mut rig = Rig::new(0);
    rig.disk.set_capacity(Some(4 * u64::from(SEGMENT_BYTES) + 100));
    while !rig.log.is_short_of_space() {
        rig.force(3000);
    }
    assert_eq!(rig.force(3000), rig.synced, "the reserve takes it");
    let (fits, waits) = (rig.append(100), rig.force(3000));
    assert_eq!(rig.synced, fits);
    rig.read(vec![fits, waits]);
    rig.settle();
    rig.disk.set_capacity(None);
    rig.now = rig.log.wake_at().unwrap();
    rig.settle();
    assert!(rig.synced == waits && !rig.log.is_short_of_space() && rig.reads.is_empty());
    rig.restart().unwrap();
}

#[test]
fn releasing_segments_ends_a_shortage() {
    let mut rig = Rig::new(0);
    rig.disk.set_capacity(Some(4 * u64::from(SEGMENT_BYTES)));
    while !rig.log.is_short_of_space() {
        rig.force(3000);
    }
    rig.release_below(*rig.log.segments().end());
    rig.settle();
    assert!(!rig.log.is_short_of_space());
}

#[test]
fn a_label_that_names_the_end_does_not_interrupt_a_shortage() {
    let mut rig = Rig::new(0);
    rig.disk.set_capacity(Some(8 * u64::from(SEGMENT_BYTES)));
    rig.log.set_reserve(8 * u64::from(SEGMENT_BYTES));
    rig.force(100);
    for _ in 0..50 {
        assert!(rig.log.is_short_of_space(), "at {:?}", rig.now);
        rig.now = rig.now + Duration::from_millis(10);
        rig.settle();
    }
    assert_eq!(rig.counter("log_ends_marked"), 1);
}

/// Three segments in files 1 to 3, and two spares.
fn three_segments() -> Rig {
    let mut rig = Rig::new(0);
    while rig.force(1000).segment < 3 {}
    rig.force(1000);
    rig
}

#[test]
fn a_flipped_bit_before_the_last_batch_is_damage() {
    let mut rig = three_segments();
    let last = rig.last_appended();
    for file in rig.files() {
        let in_file = rig.appended.keys().filter(|at| at.segment == file && **at < last);
        let seal = if file < last.segment { HEADER_BYTES } else { 0 };
        let protected = in_file.map(|at| at.end_offset() + seal).max().unwrap_or(0);
        for offset in 0..SEGMENT_BYTES {
            let mut disk = rig.disk.clone();
            disk.flip_bit(file, offset.into(), offset as u8 % 8);
            assert_eq!(is_damaged(&disk), offset < protected, "file {file} at {offset}");
        }
    }
}

#[test]
fn a_missing_or_short_file_is_damage_unless_it_is_a_spare() {
    let mut rig = three_segments();
    for file in rig.files() {
        let (mut missing, mut short) = (rig.disk.clone(), rig.disk.clone());
        missing.remove(file).unwrap();
        short.truncate(file, u64::from(SEGMENT_BYTES) - 1);
        assert_eq!((is_damaged(&missing), is_damaged(&short)), (file <= 3, file <= 3));
    }
}

/// Five segments, with a restart point in the third that a label names.
fn with_restart_point() -> Rig {
    with_restart_point_in(Rig::new(0))
}

fn with_restart_point_in(mut rig: Rig) -> Rig {
    while rig.force(1000).segment < 3 {}
    rig.force(1000);
    rig.log.set_restart_point(3);
    while rig.force(1000).segment < 5 {}
    rig
}

/// What a start from the restart point shows at once, and what its readback shows. `None` is damage.
fn start_and_read_back(disk: &mut MemoryStorage) -> Option<[Vec<Location>; 2]> {
    let [mut at_once, mut read_back] = [Vec::new(), Vec::new()];
    let (mut log, condition) =
        SharedLog::recover(config(), disk, Start::RestartPoint, |at, _| at_once.push(at)).unwrap();
    let (now, out) = (Time::default(), &mut Outbox::default());
    while log.is_reading_back() {
        log.flush(now, out);
        while let Some(output) = out.poll() {
            let Output::Disk(request) = output else { return None };
            log.handle_disk(now, request.execute(disk), out);
        }
        read_back.extend(log.poll_read_back().and_then(|(at, frame)| frame.and(Some(at))));
    }
    (condition == Condition::Sound).then_some([at_once, read_back])
}

#[test]
fn a_start_shows_the_frames_from_the_restart_point_on_and_its_readback_shows_all() {
    let mut rig = with_restart_point();
    let all = Vec::from_iter(rig.appended.keys().copied());
    let late = Vec::from_iter(all.iter().copied().filter(|at| at.segment >= 3));
    for _ in 0..2 {
        assert_eq!(start_and_read_back(&mut rig.disk), Some([late.clone(), all.clone()]));
    }
}

#[test]
fn no_label_names_a_restart_point_before_the_frames_that_allow_it_are_durable() {
    let mut rig = three_segments();
    while rig.append(1000).segment < 4 {}
    rig.log.set_restart_point(4);
    rig.turn();
    // The label of a new spare overtakes the force.
    rig.execute_latest();
    assert_eq!(rig.files().len(), 6);
    let [at_once, read_back] = start_and_read_back(&mut rig.disk).unwrap();
    assert!(at_once[0].segment == 1 && read_back.is_empty());
}

#[test]
fn a_readback_finds_all_damage_that_a_start_skips_and_shows_every_other_frame() {
    let rig = with_restart_point();
    for (file, offset) in (1..3).flat_map(|file| (0..SEGMENT_BYTES).map(move |it| (file, it))) {
        let mut disk = rig.disk.clone();
        disk.flip_bit(file, offset.into(), offset as u8 % 8);
        let is_hit =
            |at: &Location| at.segment == file && (at.offset..at.end_offset()).contains(&offset);
        let intact = Vec::from_iter(rig.appended.keys().copied().filter(|at| !is_hit(at)));
        let read_back = start_and_read_back(&mut disk).map(|[_, read_back]| read_back);
        assert_eq!(read_back, (offset >= LABEL_BYTES).then_some(intact), "file {file} at {offset}");
    }
}

#[test]
fn a_log_of_the_format_before_is_read_from_its_floor() {
    let mut rig = with_restart_point_in(Rig::plain(0));
    for file in rig.files() {
        let mut label = [0; 36];
        rig.disk.read(file, 0, &mut label).unwrap();
        label[8] = 2;
        label[24..32].copy_from_slice(&1u64.to_le_bytes());
        let checksum = crc32c::crc32c(&label[..32]);
        label[32..].copy_from_slice(&checksum.to_le_bytes());
        rig.disk.write(file, 0, &label).unwrap();
    }
    let all = Vec::from_iter(rig.appended.keys().copied());
    assert_eq!(start_and_read_back(&mut rig.disk), Some([all, vec![]]));
}

#[test]
fn a_bad_checksum_on_read_stops_the_log() {
    let mut rig = Rig::new(0);
    let frame = rig.force(100);
    rig.disk.flip_bit(1, u64::from(frame.offset) + 50, 0);
    rig.read(vec![frame]);
    rig.settle();
    assert!(matches!(rig.stopped, Some(Error::Damaged(_))));
    rig.force(100);
    assert_eq!(rig.synced, frame);
}

#[test]
fn an_unknown_format_is_refused() {
    let mut rig = Rig::new(0);
    let mut label = [0; LABEL_BYTES as usize];
    rig.disk.read(1, 0, &mut label).unwrap();
    label[8] = crate::format::FORMAT_MAX as u8 + 1;
    let checksum = crc32c::crc32c(&label[..32]);
    label[32..36].copy_from_slice(&checksum.to_le_bytes());
    rig.disk.write(1, 0, &label).unwrap();
    let words = format!("has format {}", crate::format::FORMAT_MAX + 1);
    assert!(matches!(rig.restart(), Err(Error::Unusable(why)) if why.contains(&words)));
}

#[test]
fn an_interrupted_erase_leaves_the_old_log_damage_or_the_new_log() {
    assert_eq!(recover(&mut MemoryStorage::new()).unwrap().1, Condition::Empty);
    let old = three_segments();
    let new = vec![Bytes::from(vec![7; 3000]); 3];
    for failing in 0.. {
        let mut disk = old.disk.clone();
        disk.fail_after(Some(failing));
        let erased = SharedLog::erase(config(), &mut disk, &new).is_ok();
        disk.fail_after(None);
        disk.power_loss(failing);
        let (_, condition, found) = recover(&mut disk).unwrap();
        if erased {
            return assert!(condition == Condition::Sound && found.values().eq(&new));
        }
        assert!(matches!(condition, Condition::Damaged(_)) || found == old.appended);
        SharedLog::erase(config(), &mut disk, &new).unwrap();
    }
}
