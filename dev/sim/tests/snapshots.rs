//! Owners that read from snapshots, under every kind of fault.

use amalgam_sim::{
    AMNESIA, Campaign, DEFAULTS, EARLY_LOCKS, FAILOVER, LAST_CALLS, MIGRATION, NEVER_ROLLED_BACK,
    PLANS, REVERT, SNAPSHOTS,
};

fn run(bits: u64, seeds: u64) {
    let first = SNAPSHOTS | bits;
    let campaign = Campaign::run(first..first + seeds, None, 4, |_, _| true);
    assert_eq!(campaign.violations.first_key_value(), None);
    assert!(campaign.reached["sim_snapshots_read"] > seeds / 2);
}

#[test]
fn no_snapshot_is_a_mix_or_stale_under_faults() {
    run(DEFAULTS, 100);
    run(LAST_CALLS | PLANS | MIGRATION, 50);
    run(NEVER_ROLLED_BACK, 50);
}

#[test]
fn no_snapshot_is_a_mix_or_stale_when_a_machine_is_reverted() {
    run(DEFAULTS | REVERT, 150);
    run(DEFAULTS | REVERT | AMNESIA, 50);
}

#[test]
fn no_snapshot_is_a_mix_or_stale_when_a_service_fails_over() {
    run(DEFAULTS | FAILOVER, 50);
}

#[test]
fn no_snapshot_shows_a_write_that_was_only_passed_on() {
    run(DEFAULTS | EARLY_LOCKS, 50);
}
