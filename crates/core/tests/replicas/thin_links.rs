//! A host whose link carries its steady load catches up, stays open, and receives little more than it lacked.

use std::time::Duration;

use amalgam_core::{Placement, replica::Standing};
use amalgam_wire::HostId;

use crate::world::{Process, ThinLink, World, ms};

/// It guards the five others.
const THIN: HostId = 5;
const MB: usize = 1_000_000;

impl World {
    fn of_full_size() -> Self {
        let mut world = Self::with_segments(1, Placement::ring(6, 6), false, 4 << 20);
        world.pass(ms(500));
        world
    }

    /// Each of the others forces so many records of this size, which its server keeps.
    fn write_everywhere(&mut self, records: usize, bytes: usize) {
        for host in 0..THIN {
            self.turn(self.runs[host as usize], |Process { replicas, ward, .. }, truth| {
                (0..records).for_each(|_| ward.write(replicas, truth, 1, bytes));
                ward.force(replicas);
            });
        }
    }

    fn is_level(&self) -> bool {
        let thin = &self.process(THIN).replicas;
        let has = |host| thin.ledger(host) == self.process(host).replicas.ledger(host);
        thin.is_caught_up() && thin.standing() == Standing::Open && (0..THIN).all(has)
    }

    /// Checks that the host is level in little more than the link needs for what it `lacks`. Gives the longest delay there.
    fn expect_to_catch_up(&mut self, lacks: usize) -> Duration {
        let link = self.thin_link.as_ref().unwrap();
        let limit = ms((lacks / link.bytes_per_ms) as u64 * 3 / 2 + 2000);
        let took = self.pass_until(limit, Self::is_level);
        let ThinLink { bytes_carried, longest_delay, bytes_per_ms, .. } =
            self.thin_link.take().unwrap();
        let story =
            format!("{bytes_carried} bytes for {lacks}, at {bytes_per_ms} a ms, took {took:?}");
        assert!(took.is_some() && bytes_carried <= lacks * 6 / 5, "{story}");
        longest_delay
    }

    /// The host misses so many records in each group, and starts again on such a link.
    fn missing(records: usize, bytes: usize, mbit_per_s: usize) -> Self {
        let mut world = Self::of_full_size();
        world.kill_daemon(world.runs[THIN as usize]);
        for _ in 0..records {
            world.write_everywhere(1, bytes);
            world.pass(ms(20));
        }
        world.pass(ms(2000));
        world.thin_link = Some(ThinLink::new(THIN, mbit_per_s));
        world.start(THIN);
        world
    }
}

#[test]
fn a_restarted_host_fetches_each_record_once_and_holds_its_link_up_only_briefly() {
    for mbit_per_s in [5, 20, 100] {
        let delay = World::missing(50, 200_000, mbit_per_s).expect_to_catch_up(50 * MB);
        // Nothing is known of the link at first, so the first record may come twice.
        assert!(delay < ms(700), "{delay:?} at {mbit_per_s} Mbit/s");
    }
}

#[test]
fn a_restarted_host_gets_each_entry_that_it_has_missed_once() {
    for mbit_per_s in [5, 20, 100] {
        World::missing(50, 40_000, mbit_per_s).expect_to_catch_up(10 * MB);
    }
}

#[test]
fn a_guardian_that_a_burst_has_left_behind_gets_it_once() {
    for mbit_per_s in [20, 100] {
        let mut world = World::of_full_size();
        world.thin_link = Some(ThinLink::new(THIN, mbit_per_s));
        for _ in 0..30 {
            world.write_everywhere(2, 200_000);
            world.pass(ms(20));
        }
        world.expect_to_catch_up(60 * MB);
    }
}

#[test]
fn a_holder_that_pauses_with_a_page_under_way_holds_no_backfill_up_for_long() {
    let time_to_catch_up = |paused: Option<HostId>| {
        let mut world = World::missing(50, 200_000, 40);
        world.pass(ms(1000));
        paused.into_iter().for_each(|it| world.pause(world.runs[it as usize], ms(60_000)));
        let took = world.pass_until(ms(30_000), |it| it.process(THIN).replicas.is_caught_up());
        assert!(world.thin_link.unwrap().bytes_carried <= 60 * MB);
        took.unwrap()
    };
    let usual = time_to_catch_up(None);
    let times = Vec::from_iter((0..THIN).map(|host| time_to_catch_up(Some(host))));
    assert!(times.iter().all(|&it| it < usual + ms(1500)), "{times:?}, and usually {usual:?}");
}
