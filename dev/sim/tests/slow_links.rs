//! One machine of a fleet has a slow link and a slow disk, while its processors keep up.

use std::time::Duration;

use amalgam_lab::{trace::Trace, workload::Workload};
use amalgam_sim::load::{Conditions, Ending, SlowLink, play_with_slow_links};

const SLOW: u16 = 4;

#[test]
fn a_host_whose_own_link_and_disk_are_slow_keeps_serving_its_owners() {
    serves_the_first_four_seconds(7.0, "7s", Duration::from_secs(2), 1);
}

// Known issue: journal/bugs/slow-link-needs-callers.md
#[test]
#[should_panic(expected = "some never commit")]
fn it_serves_their_retries_after_the_load_has_ended_too() {
    // About half of all seeds show it.
    (1..=8).for_each(|seed| serves_the_first_four_seconds(4.0, "5s", Duration::from_secs(5), seed));
}

fn serves_the_first_four_seconds(load_s: f64, slow_disk: &str, drain: Duration, seed: u64) {
    let ms = Duration::from_millis;
    let faults = vec![format!("slow_disk@0s+{slow_disk}:{SLOW}/12ms").parse().unwrap()];
    let workload = Workload { hottest_rate: 2.0, faults, ..Workload::new(8, 3, 600.0, load_s, 1) };
    let trace: Trace = workload.trace().collect();
    let link = SlowLink { host: SLOW.into(), peak: ms(100), period: ms(1300) };
    for never_rolled_back in [false, true] {
        let conditions = Conditions {
            replicas: 6,
            never_rolled_back,
            round_trip: ms(2),
            tail: ms(8),
            packets_per_second: None,
            fsync: ms(1),
            cpu: Duration::ZERO,
            slow_cpu: Duration::ZERO,
            overheads: None,
            drain,
        };
        let (stories, counters) = play_with_slow_links(&trace, conditions, &[link], seed);
        let due = trace.transactions.iter().zip(&stories).filter(|it| it.0.at_us < 4_000_000);
        assert!(
            due.clone().all(|it| matches!(it.1.end, Some((_, Ending::Done)))),
            "some never commit"
        );
        let own = due.filter(|it| it.0.from == SLOW);
        // A retry also pauses by design, so only those count that needed none.
        let firsts = own.filter(|it| it.1.aborts.is_empty());
        let mut waits = Vec::from_iter(firsts.map(|it| it.1.held_back));
        assert!(waits.len() > 100, "only {} needed no retry", waits.len());
        waits.sort_unstable();
        let wait = waits[waits.len() * 95 / 100];
        assert!(wait < ms(500), "one owner in twenty waits for {wait:?} to begin");
        assert!(counters.contains_key("slow_link_epochs"), "the link was not slow enough");
    }
}
