//! A share of what `amalgam sim-deadlock` runs, small enough for every build.

use std::{ops::RangeInclusive, time::Duration};

use super::{cases::Measured, *};

const PROMISED: Duration = Duration::from_secs(3);
/// Only a confirmation that is refuted could have made a false victim, so there must be many of those.
const SEEDS: RangeInclusive<u64> = 1..=160;

fn races(forged: bool) -> Races {
    SEEDS.map(|seed| race(seed, forged)).fold(Races::default(), Races::and)
}

#[track_caller]
fn assert_all_broken(measured: &Measured, within: Duration) {
    assert_eq!((measured.unbroken, measured.false_victims), (0, 0), "{measured:?}");
    assert!(measured.broken_within(1.0) <= within, "{measured:?}");
}

#[test]
fn racing_the_detector_makes_no_false_victim_and_no_lasting_deadlock() {
    let races = races(false);
    assert!(races.victims > 15_000 && races.refuted > 1_500, "too tame: {races:?}");
    assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
    assert!(races.longest_deadlock < PROMISED, "{races:?}");
}

#[test]
fn adders_and_readers_make_no_false_victim_and_no_lasting_deadlock() {
    let races = (1..=60).map(race::race_with_adders).fold(Races::default(), Races::and);
    assert!(races.victims > 3_000, "too tame: {races:?}");
    assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
    assert!(races.longest_deadlock < PROMISED, "{races:?}");
}

#[test]
fn without_confirmation_there_are_false_victims() {
    let races = races(true);
    assert!(races.false_victims > 30, "too tame: {races:?}");
}

#[test]
fn a_mixed_fleet_makes_no_false_victim_and_no_lasting_deadlock() {
    let races = (1..=80).map(|seed| race::race_in_a_mixed_fleet(seed, seed % 2 == 0));
    let races = races.fold(Races::default(), Races::and);
    assert!(races.victims > 5_000 && races.refuted > 500, "too tame: {races:?}");
    assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
    assert!(races.longest_deadlock < PROMISED, "{races:?}");
}

#[test]
fn a_seed_repeats_its_run() {
    assert_eq!(race(5, false), race(5, false));
}

#[test]
fn a_cycle_amid_convoys_costs_one_victim_and_a_few_round_trips() {
    let measured = cases::cycles_amid_convoys(1, 105, 2_000);
    assert_all_broken(&measured, Duration::from_millis(50));
    assert_eq!(measured.victims, 105);
}

#[test]
fn so_does_one_through_the_middle_of_a_queue() {
    let measured = cases::buried_cycles(1, 48);
    assert_all_broken(&measured, Duration::from_millis(50));
    assert_eq!(measured.victims, 48);
}

#[test]
fn lost_messages_and_a_silent_host_cost_only_time() {
    let measured = cases::cycles_in_bad_weather(1, 105);
    assert_all_broken(&measured, PROMISED);
    assert_eq!(measured.victims, 105);
}

#[test]
fn a_cycle_needs_no_links_but_those_of_its_own_calls() {
    let measured = cases::cycles_beside_cuts(1, 42);
    assert_all_broken(&measured, PROMISED);
    assert_eq!(measured.victims, 42);
}

#[test]
fn detours_make_no_false_victim_and_no_lasting_deadlock() {
    let races = SEEDS.map(race_beside_cuts).fold(Races::default(), Races::and);
    assert!(races.victims > 15_000 && races.refuted > 1_500, "too tame: {races:?}");
    assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
    assert!(races.longest_deadlock < PROMISED, "{races:?}");
}

#[test]
fn detours_are_in_time_during_a_lull_too() {
    for seed in [108, 674, 784, 1970] {
        assert!(race_beside_cuts(seed).longest_deadlock < PROMISED, "it is late without a lull");
        let races = race::race_beside_cuts_in_a_lull(seed);
        assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
        assert!(races.longest_deadlock < PROMISED, "a deadlock stood: {races:?}");
    }
}

#[test]
fn a_lull_makes_no_race_beside_cuts_late() {
    let races = SEEDS.map(race::race_beside_cuts_in_a_lull).fold(Races::default(), Races::and);
    assert_eq!((races.false_victims, races.stranded), (0, 0), "{races:?}");
    assert!(races.longest_deadlock < PROMISED, "{races:?}");
}

#[test]
fn overlapping_cycles_share_a_victim() {
    for closing in [Closing::OneRequest, Closing::ParallelRequests, Closing::Petals] {
        let measured = cases::flowers(1, 100, closing);
        assert_all_broken(&measured, PROMISED);
        assert!(measured.victims_each() <= 1.1, "{closing:?}: {measured:?}");
    }
}

#[test]
fn convoys_cost_no_victim_and_letters_in_proportion() {
    for (queue, chain) in [(100, 10), (1, 1_000)] {
        let run = |waits| cases::convoys(1, waits, queue, chain, PROMISED);
        let (few, many) = (run(1_000), run(4_000));
        assert_eq!(few.victims + many.victims, 0);
        assert!(many.cost.letters <= few.cost.letters * 5, "{few:?} and {many:?}");
    }
}

#[test]
fn a_ring_of_a_thousand_is_not_walked_one_wait_at_a_time() {
    for mishap in [0.0, 0.05] {
        let measured = cases::ring(1, 1_000, Duration::ZERO, mishap);
        assert_all_broken(&measured, PROMISED);
        assert_eq!(measured.victims, 1);
    }
}

#[test]
fn clocks_need_not_agree() {
    for skew in [1, 3600].map(Duration::from_secs) {
        assert_all_broken(&cases::ring_with_wrong_clocks(1, 1_000, skew), PROMISED);
    }
}

#[test]
fn a_jam_does_not_have_to_wait_for_sweeps() {
    let jam = jam(1, 300);
    assert!(jam.victims > 0, "too tame: {jam:?}");
    assert!(jam.cleared_after.is_some_and(|took| took < Duration::from_millis(400)), "{jam:?}");
}

#[test]
fn a_knot_is_undone() {
    assert_all_broken(&cases::knot(1, 1_200, 3), PROMISED);
}

#[test]
fn so_is_one_that_takes_many_turns() {
    assert_all_broken(&cases::knot(1, 6_000, 2), PROMISED);
}

#[test]
fn other_hosts_do_not_sweep_a_knot_while_one_is_choosing_its_victims() {
    for seed in 1..=3 {
        let measured = cases::knot_on_starved_hosts(seed, 16_000, 4, Duration::from_millis(25));
        assert_all_broken(&measured, PROMISED);
        let (accusations, victims) = (measured.cost.accusations, measured.victims as u64);
        assert!(10 * accusations < 11 * victims, "{accusations} for {victims} victims");
    }
}

#[test]
fn but_one_starved_host_does_not_keep_the_others_from_sweeping() {
    for seed in 1..=4 {
        let turn = Duration::from_millis(200);
        assert_all_broken(&cases::knot_beside_a_starved_host(seed, 16_000, 4, turn), PROMISED);
    }
    assert_no_cycle_lasts(4, Trouble::Starved(Duration::from_millis(50)));
}

#[test]
fn no_cycle_lasts_in_a_gridlock_that_keeps_growing() {
    let gridlock = gridlock(1, 8, 2_400, Duration::from_millis(50), 5);
    assert!(gridlock.waits > 10_000 && gridlock.victims > 500, "too tame: {gridlock:?}");
    assert!(gridlock.longest_deadlock < PROMISED, "{gridlock:?}");
}

#[test]
fn nor_while_the_heads_of_its_queues_keep_giving_up() {
    let gridlock = gridlock(1, 4, 1_200, Duration::from_millis(50), 18);
    assert!(gridlock.waits > 10_000 && gridlock.victims > 500, "too tame: {gridlock:?}");
    assert!(gridlock.longest_deadlock < PROMISED, "{gridlock:?}");
}

fn assert_no_cycle_lasts(seed: u64, trouble: Trouble) {
    let gridlock = troubled_gridlock(seed, 8, 2_400, Duration::from_millis(30), 14, trouble);
    assert!(gridlock.waits > 1_000 && gridlock.victims > 100, "too tame: {gridlock:?}");
    assert!(
        gridlock.longest_deadlock < PROMISED,
        "a cycle stood, {trouble:?}, seed {seed}: {gridlock:?}"
    );
}

const SLOW_HOSTS: Trouble = Trouble::SlowHosts(Duration::from_millis(400));

#[test]
fn nor_amid_faults() {
    for trouble in [Trouble::Loss, Trouble::CutLink, Trouble::DyingSweepers] {
        (1..=3).for_each(|seed| assert_no_cycle_lasts(seed, trouble));
    }
    assert_no_cycle_lasts(1, SLOW_HOSTS);
}

#[test]
fn nor_beside_slow_hosts_whatever_the_seed() {
    (2..=20).for_each(|seed| assert_no_cycle_lasts(seed, SLOW_HOSTS));
}

#[test]
fn nor_when_messages_are_both_lost_and_slow() {
    for seed in 1..=6 {
        let gridlock =
            troubled_gridlock(seed, 8, 2_400, Duration::from_millis(50), 20, Trouble::Loss);
        assert!(gridlock.waits > 10_000 && gridlock.victims > 500, "too tame: {gridlock:?}");
        assert!(gridlock.longest_deadlock < PROMISED, "seed {seed}: {gridlock:?}");
    }
}

#[test]
fn hot_keys_that_move_cost_next_to_no_messages() {
    let flow = flow(1, 100, 1_000);
    assert!(flow.messages_each < 0.3 && flow.worst < Duration::from_millis(250), "{flow:?}");
}

#[test]
fn slow_hosts_break_cycles_in_time() {
    let measured = cases::cycles_among_slow_hosts(1, 70, 2_000, Duration::from_millis(50));
    assert_all_broken(&measured, PROMISED);
}

#[test]
fn so_do_two_that_are_400_ms_slower_than_the_rest() {
    for seed in 1..=3 {
        let measured = cases::cycles_beside_slow_hosts(seed, 70, Duration::from_millis(400));
        assert_all_broken(&measured, PROMISED);
    }
}

#[test]
fn cycles_are_broken_although_their_roots_answer_after_the_last_repeat() {
    let measured = cases::cycles_beside_slow_hosts(1, 70, Duration::from_millis(800));
    assert_all_broken(&measured, Duration::from_secs(10));
    assert_eq!(measured.victims, 70);
}

#[test]
fn cycles_are_broken_in_time_although_two_hosts_are_800_ms_slower() {
    for seed in 1..=8 {
        let measured = cases::cycles_beside_slow_hosts(seed, 70, Duration::from_millis(800));
        assert_all_broken(&measured, PROMISED);
    }
}
