//! Decided within 5 s. The attempt is born on host 0 and calls host 1.

use amalgam_lab::{
    check::{Doubt, Rule},
    history::{Attempt, FaultKind, Outcome},
};

use crate::script::*;

const CUT: FaultKind = FaultKind::Cut { one_way: false };

fn asking() -> Txn {
    txn(1, 999).read("a", EMPTY)
}

fn decided_after(ms: u64) -> Script {
    run([asking().ask(ms, Outcome::Committed)])
}

#[test]
fn the_limit_is_five_seconds_from_the_request() {
    decided_after(5000).passes();
    decided_after(5001).breaks(Rule::LateDecision);
    run([asking().at(9000).commit()]).passes();
}

#[test]
fn a_dead_birth_host_is_no_excuse() {
    let killed = |attempt| run([attempt]).fault(FaultKind::Kill, &[0], 1000, 20_000);
    killed(asking().resolve(Outcome::Aborted, 6040)).passes();
    killed(asking().resolve(Outcome::Aborted, 6100)).breaks(Rule::LateDecision);
}

#[test]
fn an_outcome_that_is_never_resolved_is_late_once_the_run_has_gone_on() {
    let until = |ms| run([asking().ask(1, Outcome::Unknown), txn(2, ms).commit()]);
    until(3000).passes();
    until(7000).breaks(Rule::LateDecision);
}

#[test]
fn one_silent_host_is_no_excuse_and_two_only_for_as_long_as_they_are_silent() {
    for kind in [CUT, FaultKind::Pause, FaultKind::SlowDisk { fsync_us: 2_000_000 }] {
        for host in [0, 1, 4] {
            decided_after(9000).fault(kind, &[host], 1000, 5000).breaks(Rule::LateDecision);
        }
        let verdict = decided_after(9000).fault(kind, &[0, 1], 1000, 5000).passes();
        assert_eq!(verdict.doubts[&Doubt::ExcusedDelay], 1);
        decided_after(9000).fault(kind, &[0, 1], 1000, 1000).breaks(Rule::LateDecision);
    }
    let sluggish = FaultKind::SlowDisk { fsync_us: 5000 };
    decided_after(9000).fault(sluggish, &[0, 1], 0, 20_000).breaks(Rule::LateDecision);
}

#[test]
fn the_side_of_a_cut_that_has_the_majority_must_decide() {
    let heard_at = |ms, kind, hosts: &[u16]| {
        run([asking().resolve(Outcome::Aborted, ms)]).ring().fault(kind, hosts, 1000, 14_000)
    };
    for hosts in [&[0][..], &[0, 4], &[0, 1, 2], &[1, 2, 3]] {
        heard_at(6040, CUT, hosts).passes();
        heard_at(15_500, CUT, hosts).breaks(Rule::LateDecision);
    }
    heard_at(15_500, FaultKind::CutLink, &[0, 1]).breaks(Rule::LateDecision);
    heard_at(15_500, CUT, &[0, 1]).passes();
}

#[test]
fn cut_links_are_an_excuse_only_if_no_replica_reaches_a_majority() {
    let beside = |hung: &[u16], links: &[[u16; 2]]| {
        let disk = FaultKind::SlowDisk { fsync_us: 20_000_000 };
        let late = decided_after(14_800).six().fault(disk, hung, 900, 15_000);
        links.iter().fold(late, |script, link| script.fault(FaultKind::CutLink, link, 900, 15_000))
    };
    beside(&[1], &[[0, 4], [0, 5]]).breaks(Rule::LateDecision);
    beside(&[1, 2], &[[0, 4]]).breaks(Rule::LateDecision);
    beside(&[1, 2], &[[0, 4], [3, 5]]).passes();
}

#[test]
fn a_recorder_that_can_ask_only_the_minority_cannot_judge_the_majority() {
    let from = |informants: &[u16]| {
        let late = asking().resolve(Outcome::Aborted, 15_500);
        let attempt = Attempt { informants: informants.into(), ..late };
        run([attempt]).ring().fault(CUT, &[0, 4], 1000, 14_000)
    };
    from(&[4]).passes();
    from(&[2, 4]).breaks(Rule::LateDecision);
}

#[test]
fn two_dead_hosts_are_an_excuse_unless_the_header_shows_a_majority() {
    let without = |hosts| decided_after(9000).fault(FaultKind::Kill, hosts, 1000, 8000);
    without(&[3, 4]).passes();
    without(&[3, 4]).ring().breaks(Rule::LateDecision);
    without(&[2, 3]).ring().passes();
}

#[test]
fn two_copies_lost_at_once_may_stall_a_group_for_good() {
    let wiped = |second_ms| {
        run([txn(1, 60_000).ask(9000, Outcome::Committed)])
            .fault(FaultKind::Wipe, &[2], 1000, 100)
            .fault(FaultKind::Wipe, &[3], second_ms, 100)
    };
    wiped(1200).passes();
    wiped(20_000).breaks(Rule::LateDecision);
}
