//! Four hosts of 24 are short of processor time, while no key is hot.

use std::time::Duration;

use amalgam_lab::{
    trace::{Trace, Transaction, ops},
    workload::Workload,
};
use amalgam_sim::load::{Conditions, Ending, Story, play};

const HOSTS: u16 = 24;

/// The last four hosts need so long for each message. Gives the p99 in milliseconds of all transactions and of those
/// that touch none of the four, and how many cutoffs there were.
fn p99_ms(slow_cpu_us: u64) -> (u64, u64, u64) {
    let workload = Workload { hottest_rate: 2.0, ..Workload::new(HOSTS, 3, 600.0, 5.0, 1) };
    let trace: Trace = workload.trace().collect();
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: false,
        round_trip: Duration::from_millis(2),
        tail: Duration::ZERO,
        packets_per_second: None,
        fsync: Duration::from_millis(1),
        cpu: Duration::from_micros(20),
        slow_cpu: Duration::from_micros(slow_cpu_us),
        overheads: None,
        drain: Duration::from_secs(20),
    };
    let (stories, counters) = play(&trace, conditions, 1);
    let time = |(it, story): (&Transaction, &Story)| match story.end {
        Some((at_us, Ending::Done)) => (at_us - it.at_us) / 1000,
        _ => panic!("{}: {story:?}", it.id),
    };
    let p99 = |is_counted: fn(&Transaction) -> bool| {
        let counted = trace.transactions.iter().zip(&stories).filter(|it| is_counted(it.0));
        let mut times = Vec::from_iter(counted.map(time));
        times.sort_unstable();
        times[times.len() * 99 / 100]
    };
    let is_bystander = |it: &Transaction| {
        ops(&it.steps).map(|op| op.host).chain([it.from]).all(|it| it < HOSTS - 4)
    };
    let found = (p99(|_| true), p99(is_bystander), counters.get("cutoffs").copied().unwrap_or(0));
    println!("{found:?}");
    found
}

#[test]
fn hosts_that_are_spared_the_work_for_others_keep_up() {
    let (all, bystanders, _) = p99_ms(400);
    assert!(all <= 500 && bystanders <= 100);
}

#[test]
fn hosts_that_cannot_keep_up_delay_mainly_those_who_need_them() {
    let (all, bystanders, cutoffs) = p99_ms(650);
    assert!(all > 1000 && bystanders <= 300 && cutoffs > 0);
}
