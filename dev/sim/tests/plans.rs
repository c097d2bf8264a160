//! Owners that send plans, under every kind of fault.

use amalgam_sim::{
    AMNESIA, Campaign, DEFAULTS, FAILOVER, LAST_CALLS, NEVER_ROLLED_BACK, PLANS, REVERT, VETOES,
};

fn run(bits: u64, seeds: u64) -> Campaign {
    let first = PLANS | bits;
    let campaign = Campaign::run(first..first + seeds, None, 4, |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["sim_plans_committed"] > seeds / 2);
    campaign
}

#[test]
fn plans_break_no_promise_under_faults() {
    run(DEFAULTS, 200);
    run(LAST_CALLS, 100);
    run(NEVER_ROLLED_BACK, 100);
}

#[test]
fn plans_break_no_promise_when_a_machine_is_reverted() {
    run(DEFAULTS | REVERT, 300);
    run(DEFAULTS | REVERT | AMNESIA, 100);
}

#[test]
fn plans_break_no_promise_when_a_service_fails_over() {
    run(DEFAULTS | FAILOVER, 100);
}

#[test]
fn a_veto_names_the_call_that_it_came_from() {
    assert!(run(VETOES, 100).reached["sim_plans_vetoed_by_a_call"] > 25);
}
