//! Lateness must not spread: neither from a silent host, nor from processors that a wide fleet shares.

use std::{collections::BTreeMap, time::Duration};

use amalgam_lab::{
    trace::{Op, Step, Trace, Transaction, ops},
    workload::Workload,
};
use amalgam_sim::load::{Conditions, Ending, Overheads, play};

fn conditions(cores: u32) -> Conditions {
    Conditions {
        replicas: 4,
        never_rolled_back: false,
        round_trip: Duration::from_micros(500),
        tail: Duration::from_millis(2),
        packets_per_second: None,
        fsync: Duration::from_micros(500),
        cpu: Duration::from_micros(10),
        slow_cpu: Duration::ZERO,
        overheads: Some(Overheads::measured(Some(cores))),
        drain: Duration::from_secs(15),
    }
}

#[test]
fn a_host_that_is_cut_off_in_silence_does_not_triple_the_p99_of_bystanders() {
    const FIRST_ID: u64 = 1 << 40;
    let faults = vec!["cut@2s+2s:0".parse().unwrap()];
    let mut trace: Trace =
        Workload { faults, ..Workload::new(12, 6, 1800.0, 6.0, 901) }.trace().collect();
    trace.transactions.extend((0..1200).map(|nth| {
        let host = |step: u64| 1 + ((nth + step) % 11) as u16;
        let key = format!("own-{nth}");
        let add =
            |host| Step::Op(Op { host, key: key.as_str().into(), delta: Some(1), ..Op::default() });
        let steps = vec![Step::All(vec![add(host(3)), add(host(7))])];
        Transaction { retries: 16, ..Transaction::new(FIRST_ID + nth, nth * 5000, host(0), steps) }
    }));
    trace.transactions.sort_by_key(|it| it.at_us);
    for cores in [None, Some(8), Some(6)] {
        let overheads = Some(Overheads::measured(cores));
        let (stories, _) = play(&trace, Conditions { overheads, ..conditions(6) }, 901);
        let mut seconds: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
        for (it, story) in trace.transactions.iter().zip(stories).filter(|it| it.0.id >= FIRST_ID) {
            let Some((at_us, Ending::Done)) = story.end else { panic!("{}: {story:?}", it.id) };
            seconds.entry(it.at_us / 1_000_000).or_default().push(at_us - it.at_us);
        }
        let p99s = Vec::from_iter(seconds.into_values().map(|mut latencies| {
            latencies.sort_unstable();
            latencies[latencies.len() * 99 / 100]
        }));
        assert!(p99s[2..].iter().all(|&p99| p99 <= 3 * p99s[1]), "{cores:?} cores: {p99s:?}");
    }
}

#[test]
fn all_that_does_not_need_the_dead_host_commits_within_three_seconds_of_a_blackouts_end() {
    const START_US: u64 = 3_000_000;
    for seed in 1..=4 {
        let faults = ["power_loss@2s+1s:0-10", "power_loss@2s+5s:11"].map(|it| it.parse().unwrap());
        let workload = Workload { faults: faults.into(), ..Workload::new(12, 6, 150.0, 6.0, seed) };
        let trace: Trace = workload.trace().collect();
        let (stories, _) = play(&trace, Conditions { replicas: 6, ..conditions(2) }, seed);
        for (it, story) in trace.transactions.iter().zip(stories) {
            let needs_it = it.from == 11 || ops(&it.steps).any(|op| op.host == 11);
            let is_in_time = matches!(story.end, Some((at_us, Ending::Done | Ending::Unknown)) if at_us < START_US + 3_000_000);
            assert!(
                is_in_time || needs_it || it.at_us > START_US + 1_000_000,
                "seed {seed}: {story:?}"
            );
        }
    }
}

/// Commits a second from the third second to the eighth, of 100 hosts on two cores.
fn goodput(rate: f64) -> usize {
    let trace = Workload::new(100, 2, rate, 8.0, 1).trace().collect();
    // Their links have been made.
    let overheads = Some(Overheads { handshake: Duration::ZERO, ..Overheads::measured(Some(2)) });
    let (stories, _) =
        play(&trace, Conditions { overheads, drain: Duration::ZERO, ..conditions(2) }, 1);
    stories.iter().filter(|it| matches!(it.end, Some((3_000_000..8_000_000, Ending::Done)))).count()
        / 5
}

#[test]
fn a_wide_fleet_on_shared_cores_keeps_four_fifths_of_its_peak_at_twice_the_load() {
    let [peak, overloaded] = [330.0, 660.0].map(goodput);
    println!("{peak} a second, and {overloaded} at twice the load");
    assert!(peak >= 280 && 5 * overloaded >= 4 * peak);
}
