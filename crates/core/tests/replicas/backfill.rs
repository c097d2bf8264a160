//! Replicas that have the ledger, but not yet the records that it names.

use amalgam_core::{log::MemoryStorage, replica::Standing};
use amalgam_wire::{HostId, Outcome, record::Data, replica::Body};

use crate::{
    stories::open,
    world::{World, ms},
};

/// As many as the ward's hoarding server keeps, and far more than a window of entries holds.
const RECORDS: usize = 60;

impl World {
    fn withhold_records(&mut self) {
        self.weather.withholds = Some(|_, _, body| matches!(body, Body::Fetched(_)));
    }

    fn wipe(&mut self, host: HostId) {
        self.kill(self.runs[host as usize]);
        self.start_from(host, MemoryStorage::new());
    }

    /// The ward commits more than it keeps in memory for a guardian that lags.
    fn outrun_laggards(&mut self) {
        (0..300).for_each(|_| _ = self.force(0));
    }

    /// The ward opens and reads all of its records, which it checks against what was forced.
    fn expect_records(&mut self, count: usize) {
        self.reopen().expect("the ward stays closed");
        self.finish_force().expect("a read does not end");
        let ledger = self.process(0).replicas.ledger(0).unwrap();
        assert_eq!(ledger.stream("hoarding").unwrap().next, count as u64);
    }
}

#[test]
fn a_guardian_that_lags_or_is_empty_helps_to_decide_before_it_has_any_record() {
    for is_wiped in [false, true] {
        let mut world = open(0, 4);
        world.trust_vouchers();
        world.kill(world.runs[3]);
        (1..RECORDS).for_each(|_| _ = world.force(1));
        let txn = world.start_force(1);
        world.finish_force().unwrap();
        world.kill(world.runs[0]);
        world.withhold_records();
        if is_wiped {
            world.wipe(3)
        } else {
            world.start(3)
        }

        let (outcome, took) = world.resolve(&[1, 2, 3], txn);
        assert!(outcome == Outcome::Committed && took < ms(200), "{outcome:?} after {took:?}");
        assert!(!world.process(3).replicas.is_caught_up());
        world.weather.withholds = None;
        world.pass(ms(2000));
        assert!(world.process(3).replicas.is_caught_up());
    }
}

#[test]
fn an_empty_ward_helps_to_decide_at_once_but_opens_only_when_it_has_its_records() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    (0..RECORDS).for_each(|_| _ = world.force(1));
    world.cut_off(0);
    let txn = world.start_force(0);
    world.withhold_records();
    world.wipe(0);
    world.kill(world.runs[3]);
    world.weather.cuts.clear();

    let (outcome, took) = world.resolve(&[1, 2], txn);
    assert!(outcome == Outcome::Aborted && took < ms(200), "{outcome:?} after {took:?}");
    assert_eq!(world.reopen(), None);
    // Its disk now holds a ledger with gaps, which is no damage.
    world.kill(world.runs[0]);
    world.start(0);
    assert_eq!(world.reopen(), None);
    assert_eq!(world.process(0).replicas.standing(), Standing::Backfilling);

    world.weather.withholds = None;
    world.expect_records(RECORDS);
}

#[test]
fn a_replica_that_takes_a_later_ledger_keeps_the_records_that_it_was_counted_for() {
    let mut world = open(0, 4);
    world.withhold_records();
    world.cut_off(3);
    world.outrun_laggards();
    // Hosts 0, 1 and 2 store these, and host 1 never hears that they are committed.
    world.force(10);
    world.weather.cuts.clear();
    world.kill(world.runs[1]);
    world.outrun_laggards();
    world.start(1);
    world.pass(ms(1000));
    assert_eq!(world.count("snapshots_installed"), 2);

    world.wipe(0);
    world.wipe(2);
    world.weather.withholds = None;
    world.expect_records(10);
}

#[test]
fn a_record_that_was_never_committed_does_not_pass_for_the_one_that_took_its_name() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.weather.cuts.extend([(0, 1), (0, 2)]);
    world.start_force(10);
    world.pass(ms(10));
    world.weather.cuts.clear();
    world.cut_off(3);
    world.wipe(0);
    world.reopen().unwrap();
    world.force(10);
    world.outrun_laggards();
    world.weather.cuts.clear();
    world.pass(ms(1000));

    world.weather.withholds = Some(|from, _, body| from != 3 && matches!(body, Body::Fetched(_)));
    world.wipe(0);
    world.expect_records(10);
}

#[test]
fn a_record_that_was_never_committed_is_no_spare_for_the_one_that_took_its_name() {
    let mut world = open(0, 4);
    world.trust_vouchers();
    world.weather.cuts.extend([(0, 1), (0, 2)]);
    world.start_force(10);
    world.pass(ms(10));
    world.weather.cuts.clear();
    world.cut_off(3);
    world.wipe(0);
    world.reopen().unwrap();
    world.force(10);
    world.outrun_laggards();

    world.withhold_records();
    world.weather.cuts.clear();
    world.pass(ms(1000));
    world.wipe(1);
    world.weather.withholds = Some(|from, _, body| from != 1 && matches!(body, Body::Fetched(_)));
    world.pass(ms(10_000));
    assert!(world.count("fetches_in_vain") > 0);
    assert!(world.process(3).replicas.state(0).unwrap().lacks_records);
}

/// A tail closes the gap that host 1 has asked about. Host 2 lacks those records, but has the next.
#[test]
fn an_empty_answer_about_one_gap_is_no_reason_to_fill_another_from_spares() {
    let force_busy = |world: &mut World, count| {
        world.turn(world.runs[0], |process, truth| {
            (0..count).for_each(|_| process.ward.write(&mut process.replicas, truth, 0, 200));
        });
        world.force(0);
    };
    let mut world = open(0, 4);
    world.cut_off(3);
    world.outrun_laggards();
    world.force(10);
    world.weather.cuts.clear();
    world.kill(world.runs[1]);
    force_busy(&mut world, 3);
    world.outrun_laggards();
    world.weather.withholds = Some(|from, _, body| from == 1 && matches!(body, Body::Fetch(_)));
    world.start(1);
    world.pass(ms(1000));

    world.weather.withholds = Some(|from, to, body| match body {
        Body::Fetch(_) => (from, to) == (1, 2),
        Body::Fetched(fetched) => to == 1 && !fetched.records.is_empty(),
        _ => false,
    });
    let has_asked = |world: &World| {
        world.withheld.last().is_some_and(|it| matches!(it.body, Some(Body::Fetch(_))))
    };
    world.withheld.clear();
    world.pass_until(ms(10_000), has_asked).unwrap();
    let question = world.withheld.pop().unwrap();
    force_busy(&mut world, 20);
    (0..5).for_each(|_| _ = world.force(0));
    world.pass(ms(20));
    world.inject(1, 2, question);
    world.pass(ms(20));
    assert_eq!(world.count("spares_taken"), 0);

    world.weather.withholds = None;
    world.pass(ms(5000));
    assert!(!world.process(1).replicas.state(0).unwrap().lacks_records);
}

/// Only a fork gives two records one name, so the story puts the other's checksum into the answers.
#[test]
fn nor_is_the_answer_of_a_holder_that_has_another_record_of_that_name() {
    for (unproven, takes_spares) in [(None, true), (Some(7), false)] {
        let mut world = open(0, 4);
        world.cut_off(3);
        world.outrun_laggards();
        world.force(10);
        world.weather.cuts.clear();
        world.kill(world.runs[1]);
        world.outrun_laggards();
        world.weather.withholds = Some(|_, to, body| to == 1 && matches!(body, Body::Fetched(_)));
        world.start(1);
        for _ in 0..500 {
            world.pass(ms(10));
            for mut answer in std::mem::take(&mut world.withheld) {
                let Some(Body::Fetched(fetched)) = &mut answer.body else { unreachable!() };
                (fetched.records, fetched.unproven) = (Vec::new(), unproven);
                world.inject(2, 1, answer);
            }
        }
        assert_eq!(world.count("spares_taken") > 0, takes_spares);
    }
}

#[test]
fn a_holder_that_is_still_reading_its_log_is_no_reason_to_fill_a_gap_from_spares() {
    let mut world = open(0, 4);
    world.restart_segments = Some(1);
    world.kill_daemon(world.runs[2]);
    world.start(2);
    // These keep the cleaner from copying the later records beyond the restart point.
    for lsn in 0..60 {
        let data = vec![7; 1600].into();
        world.force_record(Data { server: "archive".into(), lsn, data, ..Data::default() });
    }
    world.cut_off(3);
    world.outrun_laggards();
    world.force(10);
    world.weather.cuts.clear();
    world.kill(world.runs[1]);
    world.outrun_laggards();
    world.weather.withholds = Some(|from, _, body| from == 1 && matches!(body, Body::Fetch(_)));
    world.start(1);
    world.pass(ms(1000));

    world.kill_daemon(world.runs[2]);
    world.readback_delay = ms(60_000);
    world.start(2);
    world.weather.withholds =
        Some(|from, to, body| from == 1 && to != 2 && matches!(body, Body::Fetch(_)));
    world.pass(ms(10_000));
    assert!(world.count("fetches_in_vain") > 0);
    assert_eq!(world.count("spares_taken"), 0);

    world.weather.withholds = None;
    world.pass(ms(5000));
    assert!(!world.process(1).replicas.state(0).unwrap().lacks_records);
}
