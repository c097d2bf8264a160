//! Replicas that start from a restart point, and read the rest of their logs afterwards.

use amalgam_core::{
    log::Storage,
    replica::{Replicas, Standing},
};
use amalgam_wire::{HostId, Outcome, record::Data};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    stories::open,
    world::{Process, SEGMENT_BYTES, World, ms},
};

/// Every disk holds so many segments of records, which host 0 needs for ever.
fn with_archive(segments: u64) -> World {
    let mut world = open(0, 4);
    for lsn in 0..4 * segments {
        let data = vec![7; SEGMENT_BYTES as usize / 5].into();
        world.force_record(Data { server: "archive".into(), lsn, data, ..Data::default() });
    }
    world.pass(ms(1000));
    world
}

impl World {
    /// Its readback reads nothing for a minute.
    fn start_with_slow_readback(&mut self, host: HostId) {
        self.readback_delay = ms(60_000);
        self.start(host);
        self.turn(self.runs[host as usize], |_, _| {});
        self.readback_delay = ms(0);
    }

    /// Whether a replica of host 0's group is counted as holding all of its records.
    fn holds_archive(&self, host: HostId) -> bool {
        let reports = self.process(host).replicas.reports();
        reports.iter().any(|report| report.roster.group == 0 && !report.lacks_records)
    }
}

#[test]
fn what_a_guardian_reads_before_it_helps_to_decide_does_not_grow_with_its_log() {
    for segments in [50, 250] {
        let mut world = with_archive(segments);
        world.trust_vouchers();
        world.kill(world.runs[3]);
        let txn = world.start_force(1);
        world.finish_force().unwrap();
        world.kill(world.runs[0]);
        let read_before = world.shelf[&3].bytes_read();
        world.start_with_slow_readback(3);

        assert_eq!(world.resolve(&[1, 2, 3], txn).0, Outcome::Committed);
        let read = world.process(3).storage.bytes_read() - read_before;
        assert!(read < 20 * u64::from(SEGMENT_BYTES), "{read} bytes, of {segments} segments");
        assert!(!world.holds_archive(3) && !world.process(3).replicas.is_caught_up());

        world.pass(ms(70_000));
        assert!(world.holds_archive(3) && world.process(3).replicas.is_caught_up());
        assert_eq!(world.count("records_fetched"), 0, "it had them all on its own disk");
    }
}

#[test]
fn a_log_that_grows_during_its_readback_loses_no_record_to_the_cleaner() {
    let mut world = with_archive(20);
    world.kill(world.runs[3]);
    world.start_with_slow_readback(3);
    (0..2000).for_each(|_| _ = world.force(1));
    world.pass(ms(70_000));
    assert!(world.holds_archive(3) && world.process(3).replicas.is_caught_up());

    world.kill(world.runs[3]);
    world.cut_off(3);
    world.start(3);
    world.pass(ms(1000));
    assert!(world.holds_archive(3));
}

#[test]
fn a_ward_opens_only_when_it_has_found_its_records() {
    let mut world = with_archive(20);
    world.kill(world.runs[0]);
    world.start_with_slow_readback(0);
    assert_eq!(world.reopen(), None);
    assert_eq!(world.process(0).replicas.standing(), Standing::Backfilling);
    world.pass(ms(70_000));
    assert!(world.process(0).ward.is_open);
}

#[test]
fn the_last_resort_waits_for_the_readback_and_so_gives_up_no_record() {
    let mut world = with_archive(20);
    (0..4).for_each(|host| world.kill(world.runs[host]));
    world.start_with_slow_readback(3);
    let refound = |world: &mut World| {
        let now = world.now;
        world.turn(world.runs[3], |Process { replicas, out, .. }, _| {
            replicas.refound(now, 0, vec![0, 1, 2, 3], out)
        })
    };
    assert!(refound(&mut world).is_err());
    world.pass(ms(70_000));
    assert!(!refound(&mut world).unwrap().contains("archive"));
}

#[test]
fn damage_in_an_old_segment_costs_only_the_records_that_it_hits() {
    let mut world = with_archive(20);
    world.kill(world.runs[3]);
    let disk = world.shelf.get_mut(&3).unwrap();
    let (old, _) = disk.list().unwrap()[5];
    disk.flip_bit(old, 1000, 0);
    assert!(Replicas::examine(&world.config(3), &mut world.shelf[&3].clone()).is_err());

    world.start_with_slow_readback(3);
    world.pass(ms(1000));
    assert!(world.process(3).replicas.has_passed_gates());
    assert!(world.process(3).replicas.reports().iter().all(|report| !report.caught_up));
    world.pass(ms(70_000));
    assert_eq!(["log_holes", "records_fetched", "rebuilds"].map(|it| world.count(it)), [1, 1, 0]);
    assert!(world.holds_archive(3) && world.process(3).replicas.is_caught_up());
}

/// Seed 95016408. Nothing is cleaned during a readback, and each is longer than the last.
#[test]
fn a_host_that_never_lives_to_the_end_of_a_readback_still_cleans_its_log() {
    assert_cleans_between_crashes(false);
}

#[test]
fn a_host_that_keeps_crashing_cleans_its_log_beyond_a_hole() {
    assert_cleans_between_crashes(true);
}

fn assert_cleans_between_crashes(has_hole: bool) {
    let mut world = with_archive(10);
    for run in 0..80 {
        world.kill(world.runs[3]);
        if has_hole && run == 5 {
            let disk = world.shelf.get_mut(&3).unwrap();
            let files = amalgam_core::log::Storage::list(disk).unwrap();
            disk.flip_bit(files[files.len() / 2].0, 200, 0);
        }
        world.start_with_slow_readback(3);
        (0..100).for_each(|_| _ = world.force(1));
        let segments = world.process(3).storage.used_bytes() / u64::from(SEGMENT_BYTES);
        assert!(segments < 160, "{segments} segments");
    }
}

#[test]
fn what_a_guardian_reads_before_it_votes_does_not_grow_with_its_garbage() {
    let mut world = with_archive(10);
    for _ in 0..80 {
        world.kill(world.runs[3]);
        let read_before = world.shelf[&3].bytes_read();
        world.start_with_slow_readback(3);
        let read = world.process(3).storage.bytes_read() - read_before;
        let (segments, all) =
            (read / u64::from(SEGMENT_BYTES), world.process(3).storage.used_bytes());
        assert!(
            segments < 40 || read < all / 2,
            "it read its whole log before it could vote: {segments} segments"
        );
        (0..100).for_each(|_| _ = world.force(1));
    }
}

#[test]
fn cleaning_during_a_readback_loses_no_record() {
    for seed in 0..4 {
        let mut world = with_archive(10);
        world.rng = SmallRng::seed_from_u64(seed);
        for _ in 0..60 {
            world.kill(world.runs[3]);
            world.start_with_slow_readback(3);
            (0..world.rng.random_range(0..200)).for_each(|_| _ = world.force(1));
        }
        assert!(world.count("cleanings_during_readbacks") > 0);
        world.pass(ms(70_000));
        assert!(world.process(3).replicas.is_caught_up());

        world.kill(world.runs[3]);
        let groups = Replicas::examine(&world.config(3), world.shelf.get_mut(&3).unwrap());
        assert!(groups.unwrap().unwrap().iter().all(|it| it.incomplete_servers.is_empty()));
        assert!(world.count("records_fetched") < 40, "it had the archive on its own disk");
    }
}
