//! A fixed share of the seeds. `amalgam sim` runs as many more as there is time for.

use std::sync::mpsc;

use amalgam_sim::{
    Campaign, Case, Cost, DEFAULTS, FAILOVER, LAST_CALLS, SEEDS_FOR_RARE_PATHS, TWIN, UNTUNED,
    VETOES, cost, is_set_back, run,
};

/// Each of these once failed. What a seed does changes with the code, so most no longer play their bugs. A bug
/// that a seed finds in a host needs a story among the tests of the core.
#[rustfmt::skip]
const ONCE_FAILED: &[u64] = &[
    29, 41, 159, 223, 466, 1028, 1302, 1589, 1726, 1757, 1864, 5004, 5110, 7082, 9083, 9341, 11384, 12181,
    13652, 14874, 15722, 16681, 16767, 24904, 25243, 28524, 32037, 42452, 60467, 65528, 105256,
    106709, 108900, 113511, 220623, 222830, 1073431, 1085175, 1223318, 1284386, 1362834, 1385607,
    1407795, 1437000, 1455927, 1504779, 1621629, 1624332, 1711891, 1715653, 1808022, 1813767,
    1815706, 1821206, 1841282, 1862750, 1868118, 1873841, 3011380, 3114813, 6140237, 7085307,
    7250015, 7342707, 7389748, 7487741, 7502259, 7099284, 10992286, 10045224, 10346424, 10821715,
    10978432, 20002805, 21020584, 22016003, 23002688, 70137922, 70242796, 70327647, 90072356,
    90222542, 90341017, 90482840, 90680222, 7312703, 91004302, 95016408, 130963090, 140797906,
    140963457, 770570681, 7203816, 6021898, 5003017, 25322, 104285, 201002469, 2199223258089,
    2199223263892, 2199223264365, 2199023258508, 5004371, 2199032355565, 2199031362172,
    2199032356951, 1099821695823, 1099821720803, 70368744179182, 70368744179738, 70368744179846,
    70368744181805, 281088611, 1861, 1099511628681, 2077, 880018118, 2199903273670, 2199903256239,
    37384275353003, 37384275348563, 37384275352107, 37384275345065, 2199793258157, 2199793257783,
    72007868, 10995996282726, 28588182328880, 2199953270966, 2199953290680,
    2199953320873, 37384325414410, 37384325434656, 2199953371076,
];

#[test]
fn two_thousand_seeds_break_no_promise_and_reach_every_rare_path() {
    run_two_thousand_seeds(0);
}

/// So each seed runs once with the gate's timeout, and once without.
#[test]
fn the_twins_of_two_thousand_seeds_break_no_promise() {
    run_two_thousand_seeds(TWIN);
}

/// The other seeds take the same course with this bit as without.
#[test]
fn further_rollbacks_break_no_promise_in_two_thousand_seeds() {
    let seeds =
        (0..2 * SEEDS_FOR_RARE_PATHS).filter(|&it| is_set_back(it | DEFAULTS) != is_set_back(it));
    let campaign = Campaign::run(seeds.map(|it| it | DEFAULTS), None, threads(), |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["sim_set_backs"] > campaign.runs / 2);
}

#[test]
fn the_default_settings_break_no_promise_with_six_replicas() {
    for (first, seeds) in [(UNTUNED | DEFAULTS, 400), (UNTUNED | DEFAULTS | FAILOVER, 100)] {
        let campaign = Campaign::run(first..first + seeds, None, 4, |_, _| true);
        assert_eq!(campaign.violations.first_key_value(), None);
        for path in ["sim_set_backs", "takeovers", "gaps_closed_by_fence", "aborts_deadlock"] {
            assert!(campaign.reached[path] > seeds / 10, "few seeds reached {path}");
        }
    }
}

#[test]
fn servers_that_ask_for_last_calls_break_no_promise() {
    for first in [LAST_CALLS, LAST_CALLS | DEFAULTS] {
        let campaign = Campaign::run(first..first + 300, None, 4, |_, _| true);
        assert_eq!(campaign.violations.first_key_value(), None);
        assert!(campaign.reached["sim_last_calls"] > 250);
    }
}

#[test]
fn owners_hear_the_true_reason_when_servers_veto_beside_many_calls() {
    let campaign = Campaign::run(VETOES..VETOES + 200, None, 4, |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["aborts_vetoed"] > 180);
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn run_two_thousand_seeds(first: u64) {
    let seeds = first..first + 2 * SEEDS_FOR_RARE_PATHS;
    let campaign = Campaign::run(seeds, None, threads(), |_, report| report.violation.is_none());
    if let Some((seed, violation)) = campaign.violations.first_key_value() {
        panic!("seed {seed}: {violation}");
    }
    assert_eq!(campaign.missed_paths(), [""; 0]);
}

#[test]
fn the_seeds_that_once_failed_pass() {
    assert_once_failed_pass(0);
}

#[test]
fn the_twin_of_each_seed_that_once_failed_passes() {
    assert_once_failed_pass(TWIN);
}

fn assert_once_failed_pass(twin: u64) {
    for seed in ONCE_FAILED.iter().map(|&seed| seed | twin) {
        assert_eq!(run(seed, None, None).violation, None, "seed {seed}");
    }
}

#[test]
fn a_thousand_hosts_break_no_promise() {
    for seed in [1, 31] {
        let report = run(seed, Some(1000), None);
        assert_eq!(report.violation, None, "seed {seed}");
        assert!(report.counters["sim_commits"] > 1000 && report.counters["sim_faults"] > 0);
    }
}

#[test]
fn a_seed_replays_exactly_with_a_trace_or_without() {
    let traced = |seed| {
        let (sender, lines) = mpsc::channel();
        let report =
            run(seed, None, Some(Box::new(move |line| drop(sender.send(line.to_string())))));
        (report, Vec::from_iter(lines))
    };
    for seed in 0..8 {
        let (report, trace) = traced(seed);
        assert!(trace.iter().any(|line| line.contains("is told Finished")));
        assert!(traced(seed).1 == trace, "seed {seed} took another course");
        assert_eq!(run(seed, None, None), report);
    }
}

fn waits(case: Case, hosts: u32) -> (u64, u64) {
    let Cost { round_trips, forces, .. } = cost(case, hosts, 4).unwrap();
    (round_trips, forces)
}

#[test]
fn a_commit_waits_for_one_round_trip_and_one_force_whatever_its_tree() {
    for hosts in 2..=5 {
        assert_eq!([Case::Flat, Case::Deep].map(|it| waits(it, hosts)), [(1, 1); 2], "{hosts}");
    }
}

#[test]
fn hosts_that_must_force_first_do_so_all_at_once() {
    for hosts in [2, 5] {
        let cases = [Case::FirstContact, Case::LargeRedo, Case::Plain];
        assert_eq!(cases.map(|it| waits(it, hosts)), [(1, 2), (1, 1), (4, 2)], "{hosts}");
    }
}
