//! Fresh seeds that once failed. A change in the order of messages may hide a seed's bug, so each also has a story.

#[track_caller]
fn passes(seed: u64) {
    if let Some(violation) = amalgam_sim::run(seed, None, None).violation {
        panic!("{violation:?}");
    }
}

#[test]
fn a_host_whose_guardians_restart_in_turn_aborts_nothing() {
    passes(931016420);
}

#[test]
fn a_host_that_was_cut_off_calls_a_sound_one_again() {
    passes(amalgam_sim::PLANS | 931016331);
}

#[test]
fn a_fleet_comes_to_rest_after_many_moves_of_a_service() {
    passes(amalgam_sim::DEFAULTS | amalgam_sim::FAILOVER | 931015750);
}
