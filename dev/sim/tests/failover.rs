//! A store with standbys is moved and fails over under every fault. `amalgam sim --failover` runs more seeds.

use amalgam_sim::{AMNESIA, Campaign, DEFAULTS, FAILOVER, REVERT};

const THREADS: usize = 4;
const SEEDS: u64 = 200;

#[test]
fn a_store_that_fails_over_breaks_no_promise() {
    for first in [0, REVERT, REVERT | AMNESIA].map(|it| it | FAILOVER | DEFAULTS) {
        // In the further ones the standbys follow. Runs with a revert are short.
        let further = if first & REVERT == 0 { SEEDS / 2 } else { SEEDS };
        let campaign = Campaign::run(first..first + SEEDS + further, None, THREADS, |_, it| {
            it.violation.is_none()
        });
        if let Some((seed, violation)) = campaign.violations.first_key_value() {
            panic!("seed {seed}: {violation}");
        }
        for path in [
            "services_imported",
            "records_followed",
            "previews",
            "claims_yielded_to",
            "claims_answered_by_takeover",
        ] {
            // The faults of amnesia aim at another store, and seldom keep a candidate down.
            let is_rare = first & AMNESIA != 0 && path == "claims_answered_by_takeover";
            let (reached, floor) =
                (campaign.reached[path], campaign.runs / if is_rare { 20 } else { 10 });
            assert!(reached > floor, "only {reached} seeds from {first} on reached {path}");
        }
    }
}
