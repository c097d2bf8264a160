//! The fleet has `machines_are_never_rolled_back`. `amalgam sim --never-rolled-back` runs more seeds.

use amalgam_sim::{
    Campaign, DEFAULTS, FAILOVER, Judge, LAST_CALLS, NEVER_ROLLED_BACK, REVERT, UNTUNED, VETOES,
};

const THREADS: usize = 4;

fn run_clean(bits: u64, seeds: u64) -> Campaign {
    let first = NEVER_ROLLED_BACK | bits;
    let campaign =
        Campaign::run(first..first + seeds, None, THREADS, |_, it| it.violation.is_none());
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["returns_unproved"] > seeds / 2);
    campaign
}

#[test]
fn skipping_proofs_breaks_no_promise_under_any_other_fault() {
    let campaign = run_clean(DEFAULTS, 1000);
    for path in [
        "gaps_closed_by_fence",
        "records_collected",
        "takeovers",
        "forgettings",
        "proofs_switched",
        // Those follow a word that has been taken back.
        "sim_set_backs",
    ] {
        assert!(campaign.reached[path] > 50, "few seeds reached {path}");
    }
}

#[test]
fn skipping_proofs_breaks_no_promise_beside_a_store_that_fails_over() {
    assert!(run_clean(FAILOVER, 300).reached["claims_answered_by_takeover"] > 30);
}

#[test]
fn skipping_proofs_breaks_no_promise_with_six_replicas_last_calls_or_vetoes() {
    [UNTUNED, LAST_CALLS, VETOES].into_iter().for_each(|bits| _ = run_clean(bits, 150));
}

/// This shows that the proofs are really skipped, and that the judges see what a false word does.
#[test]
fn a_revert_breaks_promises_if_the_operator_has_ruled_it_out() {
    let first = NEVER_ROLLED_BACK | REVERT;
    let campaign = Campaign::run(first..first + 1000, None, THREADS, |_, _| true);
    for judge in [Judge::Atomicity, Judge::Durability, Judge::Answers] {
        assert!(campaign.violations.values().any(|it| it.judge == judge), "{judge:?} saw nothing");
    }
}
