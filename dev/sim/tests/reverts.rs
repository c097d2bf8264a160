//! Whole machines are reverted to snapshots with their memory. `amalgam sim --revert` runs more seeds.

use amalgam_sim::{AMNESIA, Campaign, DEFAULTS, Judge, REVERT, run};

const THREADS: usize = 4;

#[test]
fn a_reverted_machine_breaks_no_promise() {
    let first = REVERT | DEFAULTS;
    let campaign =
        Campaign::run(first..first + 1000, None, THREADS, |_, it| it.violation.is_none());
    if let Some((seed, violation)) = campaign.violations.first_key_value() {
        panic!("seed {seed}: {violation}");
    }
    assert_eq!(campaign.reached["sim_reverts"], 1000);
    assert!(
        campaign.reached["sim_stops_of_hosts_set_back"] > 500 && campaign.reached["takeovers"] > 50
    );
}

#[test]
fn a_reverted_machine_beside_replicas_that_lose_their_memory_breaks_no_promise() {
    let first = REVERT | AMNESIA | DEFAULTS;
    let campaign =
        Campaign::run(first..first + 1000, None, THREADS, |_, it| it.violation.is_none());
    if let Some((seed, violation)) = campaign.violations.first_key_value() {
        panic!("seed {seed}: {violation}");
    }
    assert!(campaign.reached["records_collected"] > 100 && campaign.reached["fence_pages"] > 10);
}

/// This shows that the fault is harsh enough, and that the judges see what it does.
#[test]
fn a_revert_loses_commits_in_groups_of_three() {
    let campaign = Campaign::run(REVERT..REVERT + 500, Some(3), THREADS, |_, _| true);
    for judge in [Judge::Atomicity, Judge::Durability] {
        assert!(campaign.violations.values().any(|it| it.judge == judge), "{judge:?} saw nothing");
    }
}

#[test]
fn a_seed_with_a_revert_replays_exactly_with_a_trace_or_without() {
    for seed in (0..8).map(|seed| seed | REVERT | DEFAULTS) {
        assert_eq!(run(seed, None, Some(Box::new(|_| {}))), run(seed, None, None));
    }
}
