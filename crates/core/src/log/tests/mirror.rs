//! The loss of a log's end, and what its mirror makes of that.

use std::time::Duration;

use rand::Rng;

use super::rig::{Frames, Rig};
use crate::{Config, Fatal, Placement, log::*};

const SEGMENT_BYTES: u32 = 4 * PAGE_BYTES;

fn config() -> Config {
    let usual = Config::new(0, Placement::ring(4, 4));
    Config { segment_bytes: SEGMENT_BYTES, force_pace: Duration::ZERO, salt: 0x5a17, ..usual }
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
fn start(disk: &mut MemoryStorage) -> Result<Option<Frames>, Fatal> {
    for start in [Start::RestartPoint, Start::LastSave, Start::Salvage] {
        let mut frames = Frames::new();
        let visit = |location, frame| drop(frames.insert(location, frame));
        if SharedLog::recover(&config(), disk, start, visit)?.1 == Condition::Sound {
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
        assert_eq!(found.contains_key(&last), spoiled == 1);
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

/// The spare came later, so the mirror has none of them.
#[test]
fn forces_without_a_mirror_are_not_taken_for_a_torn_tail() {
    let mut rig = Rig::with(0, config());
    rig.disk.set_capacity(Some(SEGMENT_BYTES.into()));
    rig.force(PAGE_BYTES as usize - 108);
    let last = rig.force(100);
    rig.disk.set_capacity(None);
    rig.now = rig.now + Duration::from_millis(200);
    rig.settle();
    rig.disk.lose_sector(last.segment, last.offset.into());
    assert_eq!(start(&mut rig.disk).unwrap(), None);
}
