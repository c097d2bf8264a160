//! Plans that pass the locks of a hot key on early, under every kind of fault.

use amalgam_sim::{
    AMNESIA, Campaign, DEFAULTS, EARLY_LOCKS, FAILOVER, LAST_CALLS, NEVER_ROLLED_BACK, REVERT,
};

fn run(bits: u64, seeds: u64) -> Campaign {
    let first = EARLY_LOCKS | bits;
    let campaign = Campaign::run(first..first + seeds, None, 4, |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["locks_taken_early"] > seeds / 4);
    campaign
}

#[test]
fn early_locks_break_no_promise_under_faults() {
    let reached = run(DEFAULTS, 100).reached;
    assert!(reached["takers_aborted"] > 5 && reached["early_locks_recalled"] > 5);
    run(LAST_CALLS, 30);
}

#[test]
fn early_locks_break_no_promise_without_proofs() {
    run(NEVER_ROLLED_BACK, 60);
}

#[test]
fn early_locks_break_no_promise_when_a_machine_is_reverted() {
    run(DEFAULTS | REVERT, 200);
    run(DEFAULTS | REVERT | AMNESIA, 60);
}

#[test]
fn early_locks_break_no_promise_when_their_store_fails_over() {
    run(DEFAULTS | FAILOVER, 60);
}

/// The judges of that fault know a transaction by its id, which such a machine would issue again.
#[test]
fn no_plan_moves_to_a_machine_that_has_just_been_set_back() {
    let seed = EARLY_LOCKS | amalgam_sim::PLANS | 146;
    assert!(amalgam_sim::is_set_back(seed));
    assert_eq!(amalgam_sim::run(seed, None, None).violation, None);
}
