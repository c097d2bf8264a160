//! What one host in trouble costs a wide fleet in news.

use std::time::Duration;

use amalgam_lab::workload::Workload;
use amalgam_sim::load::{Conditions, Ending, Overheads, play};

/// It is deposed during a pause, and its disk then keeps it closed for over a second.
#[test]
fn a_host_that_stays_closed_makes_few_deaths_and_those_travel_packed() {
    let faults = ["pause@200ms+500ms:5", "slow_disk@600ms+2s:5/1s"].map(|it| it.parse().unwrap());
    let standard = Workload::new(54, 2, 2000.0, 3.0, 1);
    let workload = Workload { hottest_rate: 15.0, faults: faults.into(), ..standard };
    let ms = Duration::from_millis;
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: true,
        round_trip: ms(2),
        tail: ms(8),
        packets_per_second: None,
        fsync: ms(1),
        cpu: Duration::ZERO,
        slow_cpu: Duration::ZERO,
        overheads: Some(Overheads::measured(None).with_news().linked()),
        drain: ms(10_000),
    };
    let (stories, counters) = play(&workload.trace().collect(), conditions, 1);
    assert!(stories.iter().all(|it| matches!(it.end, Some((_, Ending::Done)))));
    assert!(counters["takeovers"] > 0);
    assert!(counters["declared_dead"] < 150, "{} deaths", counters["declared_dead"]);
    assert!(counters["sim_news_bytes_in_rows"] < counters["sim_news_bytes_packed"] / 2);
}
