//! What the common transactions cost with the default settings. Lower a limit whenever a change allows it.

use std::time::Duration;

use amalgam_lab::workload::Workload;
use amalgam_sim::{
    Shape, TotalCost,
    load::{Conditions, play},
    total_cost,
};

/// Round trips in a row, forces in a row, fsyncs in all, and packets.
type Limits = [(Shape, f64, u64, u64, u64); 6];

const WHEN_BUSY: Limits = [
    (Shape::OneHost, 2.0, 1, 8, 18),
    (Shape::ReadOnly(3), 2.5, 0, 32, 87),
    (Shape::Parallel(3), 2.5, 1, 40, 99),
    (Shape::Parallel(4), 2.5, 1, 48, 122),
    (Shape::Serial(4), 7.0, 1, 48, 140),
    (Shape::Chain(4), 7.0, 1, 48, 122),
];

/// These include the forces with which each host names its witnesses, and does without them again.
const AFTER_A_PAUSE: Limits = [
    (Shape::OneHost, 2.0, 2, 24, 36),
    (Shape::ReadOnly(3), 3.0, 1, 96, 183),
    (Shape::Parallel(3), 3.0, 2, 104, 189),
    (Shape::Parallel(4), 3.0, 2, 128, 236),
    (Shape::Serial(4), 9.0, 5, 128, 254),
    (Shape::Chain(4), 9.0, 5, 128, 236),
];

/// With `machines_are_never_rolled_back`: a round trip for each stage of calls, and one for the end.
const WITHOUT_PROOFS: Limits = [
    (Shape::OneHost, 1.0, 1, 8, 12),
    (Shape::ReadOnly(3), 2.0, 0, 32, 65),
    (Shape::Parallel(3), 2.0, 1, 40, 77),
    (Shape::Parallel(4), 2.0, 1, 48, 94),
    (Shape::Serial(4), 5.0, 1, 48, 94),
    (Shape::Chain(4), 5.0, 1, 48, 100),
];

/// An idle host must first force that it skips proofs again.
const WITHOUT_PROOFS_AFTER_A_PAUSE: Limits = [
    (Shape::OneHost, 2.0, 2, 24, 36),
    (Shape::ReadOnly(3), 3.0, 1, 96, 185),
    (Shape::Parallel(3), 3.0, 2, 104, 191),
    (Shape::Parallel(4), 3.0, 2, 128, 238),
    (Shape::Serial(4), 9.0, 5, 128, 238),
    (Shape::Chain(4), 9.0, 5, 128, 244),
];

#[test]
fn no_common_transaction_takes_more_round_trips_forces_or_packets_than_it_did() {
    assert_within(WHEN_BUSY, false, false);
}

#[test]
fn the_first_transaction_after_a_pause_costs_no_more_than_it_did() {
    assert_within(AFTER_A_PAUSE, true, false);
}

#[test]
fn no_transaction_waits_for_a_proof_of_a_return_if_machines_are_never_rolled_back() {
    assert_within(WITHOUT_PROOFS, false, true);
    assert_within(WITHOUT_PROOFS_AFTER_A_PAUSE, true, true);
}

/// With an entry of their own for the root's records, it takes 45 packets and the same time.
#[test]
fn the_standard_mix_shares_entries_on_busy_hosts_and_is_no_slower_for_it() {
    let workload = Workload { hottest_rate: 5.0, ..Workload::new(12, 3, 1800.0, 1.0, 1) };
    let (trace, ms) = (workload.trace().collect(), Duration::from_millis);
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: false,
        round_trip: ms(2),
        tail: ms(0),
        packets_per_second: None,
        fsync: ms(1),
        cpu: ms(0),
        slow_cpu: ms(0),
        overheads: None,
        drain: ms(1000),
    };
    let (stories, counters) = play(&trace, conditions, 1);
    let stories = trace.transactions.iter().zip(stories);
    let mut times_us = Vec::from_iter(stories.map(|(it, story)| story.end.unwrap().0 - it.at_us));
    times_us.sort_unstable();
    let (packets, median_us) =
        (counters["sim_packets"] as f64 / times_us.len() as f64, times_us[times_us.len() / 2]);
    assert!(packets < 42.0 && median_us < 11_500, "{packets:.1} packets, {median_us} us");
}

fn assert_within(limits: Limits, is_idle: bool, has_word: bool) {
    let mut dearer = Vec::new();
    for (shape, round_trips, forces, fsyncs, packets) in limits {
        let (cost, limit) = (
            total_cost(shape, is_idle, has_word).unwrap(),
            TotalCost { round_trips, forces, fsyncs, packets },
        );
        println!("{shape:?}: {cost:?}");
        assert!(cost.round_trips > 0.0 && cost.packets > 0, "nothing was counted for {shape:?}");
        if cost.round_trips > round_trips
            || cost.forces > forces
            || cost.fsyncs > fsyncs
            || cost.packets > packets
        {
            dearer.push(format!("{shape:?} costs {cost:?}, but its limits are {limit:?}"));
        }
    }
    assert!(dearer.is_empty(), "{}", dearer.join("\n"));
}
