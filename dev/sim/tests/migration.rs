//! Owners whose transactions are born on other hosts, under every kind of fault.

use amalgam_sim::{
    AMNESIA, Campaign, DEFAULTS, EARLY_LOCKS, FAILOVER, MIGRATION, NEVER_ROLLED_BACK, PLANS, REVERT,
};

fn run(bits: u64, seeds: u64) -> Campaign {
    let first = MIGRATION | PLANS | bits;
    let campaign = Campaign::run(first..first + seeds, None, 4, |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    for path in ["sim_remote_owners", "sim_remote_plans", "owner_channels_lost"] {
        assert!(campaign.reached[path] > seeds / 4, "few seeds reach {path}");
    }
    campaign
}

#[test]
fn remote_owners_break_no_promise_under_faults() {
    run(DEFAULTS, 100);
    run(NEVER_ROLLED_BACK, 60);
    run(FAILOVER, 40);
}

#[test]
fn remote_owners_break_no_promise_when_either_machine_is_reverted() {
    run(DEFAULTS | REVERT, 200);
    run(DEFAULTS | REVERT | AMNESIA, 50);
}

#[test]
fn plans_that_move_to_a_hot_store_break_no_promise() {
    for (bits, seeds) in [(DEFAULTS, 40), (NEVER_ROLLED_BACK, 30), (FAILOVER, 30), (REVERT, 100)] {
        assert!(run(EARLY_LOCKS | bits, seeds).reached["plans_moved"] > seeds / 5);
    }
}
