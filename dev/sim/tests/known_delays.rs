//! Open bugs that cost time. Each load is played twice: without its trigger, and with it.

use std::time::Duration;

use amalgam::snapshot::{Opening, StoreName};
use amalgam_lab::{
    conditions::Slices,
    trace::{Trace, Transaction},
    workload::Workload,
};
use amalgam_sim::load::{Conditions, Ending, Story, play};
use amalgam_wire::{
    STORE_REPLY_PREFIX, STORE_REQUEST_PREFIX, TxnId,
    store::{StoreReply, StoreRequest, Working, store_request::Kind},
};
use bytes::Bytes;
use prost::Message;

/// A store has 100 writers that were born on two hosts. So many of them ask to commit in each round trip, as a snapshot
/// opens. Gives the round trips for which the store's new writers are paused.
fn round_trips_of_a_pause(commits_per_round_trip: usize) -> usize {
    let writer = |sequence| TxnId { birth: 4 + sequence as u32 % 2, term: 1, sequence };
    let writers = Vec::from_iter((0..100).map(writer));
    let (mut working, mut round_trips) = (writers.clone(), 0);
    let (mut opening, mut is_paused) = (Opening::new(vec![(1, "stock").into()]), false);
    loop {
        let mut answer = |(to, payload): (StoreName, Bytes)| {
            let Some(request) = payload.strip_prefix(STORE_REQUEST_PREFIX) else {
                let own = working.iter().filter(|it| Some(it.birth) == to.host);
                return Working { txns: own.copied().collect() }.encode_to_vec().into();
            };
            match StoreRequest::decode(request).unwrap().kind.unwrap() {
                Kind::Pause(pause) => is_paused = pause.ms > 0,
                Kind::Resume(resume) => {
                    assert!(resume.included.iter().all(|it| !working.contains(it)));
                }
                other => panic!("the store is asked for {other:?}"),
            }
            let reply =
                StoreReply { writers: working.clone(), is_open: Some(true), ..Default::default() };
            [STORE_REPLY_PREFIX, &reply.encode_to_vec()].concat().into()
        };
        let replies = opening.calls().into_iter().map(&mut answer).collect();
        if opening.advance(replies).unwrap() {
            return round_trips;
        }
        round_trips += usize::from(is_paused);
        working.truncate(working.len().saturating_sub(commits_per_round_trip));
    }
}

#[test]
fn a_snapshot_pauses_writers_for_a_few_round_trips_beside_transactions_that_stay_open() {
    assert!((1..=5).contains(&round_trips_of_a_pause(0)));
}

#[test]
#[should_panic(expected = "stands: snapshot-waits-for-long-transactions")]
fn a_snapshot_pauses_writers_for_a_few_round_trips_while_long_transactions_keep_committing() {
    assert!(round_trips_of_a_pause(1) <= 5, "stands: snapshot-waits-for-long-transactions");
}

fn defaults() -> Conditions {
    Conditions {
        replicas: 6,
        never_rolled_back: false,
        round_trip: Duration::from_millis(2),
        tail: Duration::ZERO,
        packets_per_second: None,
        fsync: Duration::from_millis(1),
        cpu: Duration::ZERO,
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: Duration::from_secs(10),
    }
}

/// The p99 of a second of the standard mix on 12 hosts, in milliseconds. Every transaction must commit.
fn p99_ms(round_trip_ms: u64, tail_ms: u64) -> u64 {
    let trace: Trace = Workload::new(12, 3, 1800.0, 1.0, 1).trace().collect();
    let [round_trip, tail] = [round_trip_ms, tail_ms].map(Duration::from_millis);
    let (stories, _) = play(&trace, Conditions { round_trip, tail, ..defaults() }, 1);
    let time = |(it, story): (&Transaction, &Story)| match story.end {
        Some((at_us, Ending::Done)) => (at_us - it.at_us) / 1000,
        _ => panic!("{}: {story:?}", it.id),
    };
    let mut times = Vec::from_iter(trace.transactions.iter().zip(&stories).map(time));
    times.sort_unstable();
    println!("p99: {} ms", times[times.len() * 99 / 100]);
    times[times.len() * 99 / 100]
}

/// The goal of `docs/benchmarks.md` for round trips of up to 10 ms.
const P99_MAX_MS: u64 = 250;

#[test]
fn the_defaults_meet_their_p99_with_round_trips_of_1_ms() {
    assert!(p99_ms(1, 0) <= P99_MAX_MS);
}

#[test]
#[should_panic(expected = "stands: long-round-trips-jam-the-defaults")]
fn the_defaults_meet_their_p99_with_round_trips_of_6_to_10_ms() {
    assert!(p99_ms(6, 4) <= P99_MAX_MS, "stands: long-round-trips-jam-the-defaults");
}

/// In 25 s, while host 5 loses this share of its processor in slices of about 50 ms. `play` checks the data.
fn depositions(percent_lost: u32, cpu_us: u64) -> u64 {
    let slices: Slices = format!("5:{percent_lost}/50,200").parse().unwrap();
    let faults = slices.pauses(25.0).collect();
    let workload = Workload { hottest_rate: 2.0, faults, ..Workload::new(8, 2, 200.0, 25.0, 1) };
    let cpu = Duration::from_micros(cpu_us);
    let conditions = Conditions { never_rolled_back: true, cpu, ..defaults() };
    let (_, counters) = play(&workload.trace().collect(), conditions, 1);
    let depositions = counters.get("depositions").copied().unwrap_or(0);
    println!("{depositions} depositions");
    depositions
}

#[test]
fn a_busy_host_that_keeps_its_processor_is_deposed_once_at_most() {
    assert!(depositions(1, 350) <= 1);
}

/// So the slices alone are too short to depose it again and again.
#[test]
fn a_starved_host_whose_work_costs_nothing_is_deposed_once_at_most() {
    assert!(depositions(93, 0) <= 1);
}

#[test]
fn a_busy_host_that_is_starved_is_deposed_once_at_most() {
    assert!(depositions(93, 350) <= 1);
}
