use std::collections::BTreeSet;

use super::*;
use crate::{Output, Placement};

fn at(ms: u64) -> Time {
    Time(1 << 30) + Duration::from_millis(ms)
}

fn peers() -> Peers {
    peers_of(0)
}

fn peers_of(this_host: HostId) -> Peers {
    Peers::new(&Config::new(this_host, Placement::ring(1000, 4)))
}

/// One turn with these waits, each given by its host, start and urgency. Returns who is pinged.
fn turn(peers: &mut Peers, ms: u64, waits: &[(HostId, u64, Urgency)]) -> Vec<HostId> {
    let mut out = Outbox::default();
    peers.handle_time(at(ms));
    for &(host, since, urgency) in waits {
        peers.watch(at(ms), host, at(since), urgency);
    }
    peers.flush(&mut out);
    let pinged = std::iter::from_fn(|| out.poll()).map(|output| match output {
        Output::Message(host, Message::Ping(_)) => host,
        other => panic!("{other:?}"),
    });
    pinged.collect()
}

/// When each ping of the first four seconds leaves, and for whom. All are answered at once.
fn answered_pings(waits: &[(HostId, u64, Urgency)]) -> Vec<(u64, HostId)> {
    answered_pings_of(0, waits)
}

fn answered_pings_of(this_host: HostId, waits: &[(HostId, u64, Urgency)]) -> Vec<(u64, HostId)> {
    let (mut peers, mut pings) = (peers_of(this_host), Vec::new());
    for ms in (0..4000).step_by(10) {
        for host in turn(&mut peers, ms, waits) {
            peers.heard(at(ms), host, &Message::Pong(Default::default()));
            pings.push((ms, host));
        }
    }
    pings
}

#[test]
fn the_checks_for_a_wait_get_rarer_until_there_is_one_a_second() {
    let times = answered_pings(&[(1, 0, Urgency::Routine)]).into_iter().map(|(ms, _)| ms);
    assert_eq!(Vec::from_iter(times), [100, 200, 400, 800, 1600, 2260, 3260]);
}

#[test]
fn hosts_whose_clocks_agree_ping_their_crowds_at_different_times() {
    let waits = Vec::from_iter((20..32).map(|host| (host, 0, Urgency::Routine)));
    let tenths_with_pings = |host| {
        let times = answered_pings_of(host, &waits).into_iter().map(|(ms, _)| ms);
        BTreeSet::from_iter(times.filter(|&ms| ms >= 3000).map(|ms| ms / 100))
    };
    let each = Vec::from_iter((0..16).map(tenths_with_pings));
    assert!(each.iter().all(|tenths| tenths.len() == 1), "{each:?}");
    assert!(BTreeSet::from_iter(&each).len() >= 8, "{each:?}");
}

#[test]
fn a_thousand_waits_for_a_silent_peer_make_no_more_checks_than_one() {
    let count = |waits: u64| {
        let waits = Vec::from_iter((0..waits).map(|since| (1, since, Urgency::Pressing)));
        let mut peers = peers();
        (0..1000).map(|ms| turn(&mut peers, ms, &waits).len()).sum::<usize>()
    };
    assert_eq!((count(1), count(1000)), (5, 5));
}

#[test]
fn waits_for_many_peers_keep_to_the_budget_and_do_not_delay_a_blockers_checks() {
    let mut waits = Vec::from_iter((2..502).map(|host| (host, 0, Urgency::Routine)));
    waits.push((1, 0, Urgency::Pressing));
    let pings = answered_pings(&waits);
    let count = |host| pings.iter().filter(|&&(_, pinged)| pinged == host).count();
    assert!(pings.len() <= 3 * 500 + 4 * 100 + 64, "{}", pings.len());
    assert!((2..502).all(|host| count(host) >= 3));
    assert_eq!(count(1), 40);
}

/// When host 1, which never answers, counts as worse than quiet. `meanwhile` runs before each turn.
fn down_after_ms(meanwhile: impl Fn(&mut Peers, u64)) -> u64 {
    let mut peers = peers();
    let is_down = |&ms: &u64| {
        meanwhile(&mut peers, ms);
        turn(&mut peers, ms, &[(1, 0, Urgency::Routine)]);
        peers.health(1) > Health::Quiet
    };
    (0..2000).find(is_down).unwrap()
}

#[test]
fn a_peer_that_talks_while_all_answers_are_slow_is_not_given_up_early() {
    let ms = down_after_ms(|peers, ms| {
        peers.answer_time_min = TICK_MAX;
        peers.heard(at(ms), 1, &Ping::default().into());
    });
    assert_eq!(ms, 1100);
}

#[test]
fn a_peer_is_not_given_up_early_if_answers_become_slow_during_its_silence() {
    let ms = down_after_ms(|peers, ms| {
        peers.answer_time_min = if ms < 110 { Duration::ZERO } else { TICK_MAX };
    });
    assert_eq!(ms, 1100);
}

#[test]
fn a_quiet_peer_counts_as_deposed_once_its_guardians_have_taken_over_unless_it_has_spoken_since() {
    let with = |speaks: bool| {
        down_after_ms(|peers, ms| match ms {
            10 => peers.note_deposed(at(ms), 1),
            20 if speaks => _ = peers.heard(at(ms), 1, &Ping::default().into()),
            _ => {}
        })
    };
    assert_eq!((with(false), with(true)), (250, 1100));
}

#[test]
fn a_host_that_was_paused_does_not_count_the_pause_as_its_peers_silence() {
    let (mut peers, waits) = (peers(), [(1, 0, Urgency::Routine)]);
    assert_eq!(turn(&mut peers, 100, &waits), [1]);
    turn(&mut peers, 5000, &waits);
    assert_eq!(peers.health(1), Health::Fine);
}

#[test]
fn a_ping_that_was_lost_with_its_link_is_repeated_even_in_a_lull() {
    let mut peers = peers();
    (peers.answer_time_min, peers.lull) = (TICK_MAX, Duration::from_millis(500));
    assert_eq!(turn(&mut peers, 500, &[(1, 0, Urgency::Routine)]), [1]);
    peers.link_lost(at(501), 1);
    assert!((501..800).all(|ms| turn(&mut peers, ms, &[]).is_empty()));
    peers.heard(at(800), 1, &Ping::default().into());
    assert_eq!(turn(&mut peers, 800, &[]), [1]);
    assert_ne!(peers.health(1), Health::Down);
}

/// So many peers are awaited in a lull, and answer each ping after `delay_ms`. Returns when host 1 is pinged.
fn pings_in_a_lull(hosts: u32, delay_ms: u64) -> Vec<u64> {
    let waits = Vec::from_iter((1..=hosts).map(|host| (host, 0, Urgency::Takeover)));
    let (mut peers, mut pings) = (peers(), Vec::new());
    (peers.answer_time_min, peers.lull) = (TICK_MAX, Duration::from_millis(500));
    for ms in (0..12_000).step_by(100) {
        for &(_, host) in pings.iter().filter(|&&(sent, _)| sent + delay_ms == ms) {
            peers.heard(at(ms), host, &Message::Pong(Default::default()));
        }
        pings.extend(turn(&mut peers, ms, &waits).into_iter().map(|host| (ms, host)));
    }
    pings.into_iter().filter(|&(_, host)| host == 1).map(|(ms, _)| ms).collect()
}

#[test]
fn in_a_jam_a_peer_is_checked_no_faster_than_it_answers() {
    let times = pings_in_a_lull(40, 3000);
    assert!(times.len() == 4 && times.windows(2).all(|it| it[1] - it[0] >= 3000), "{times:?}");
    assert_eq!(pings_in_a_lull(40, 60_000).len(), 2, "a ping that is lost must be repeated");
}

#[test]
fn a_few_slow_peers_are_checked_every_second_all_the_same() {
    let times = pings_in_a_lull(16, 3000);
    assert!(times.len() > 11 && times.windows(2).all(|it| it[1] - it[0] <= 1000), "{times:?}");
}

#[test]
fn in_a_jam_a_peer_whose_link_has_broken_is_checked_until_it_answers() {
    let waits = Vec::from_iter((1..=40).map(|host| (host, 0, Urgency::Routine)));
    let mut peers = peers();
    peers.lull = Duration::from_millis(500);
    assert_eq!(turn(&mut peers, 1000, &waits).len(), 40);
    peers.link_lost(at(1001), 1);
    let pinged = (1100..=4000).step_by(100).flat_map(|ms| turn(&mut peers, ms, &waits));
    let pinged = Vec::from_iter(pinged);
    assert!(pinged.len() >= 3 && pinged.iter().all(|&host| host == 1), "{pinged:?}");
    assert_eq!(peers.down().count(), 40, "a silence must be noticed as soon as ever");
}

/// The news has term 3 of host 5.
fn pong(peers: &mut Peers, ms: u64, open_term: Option<u64>) {
    let pong = Pong { open_term, ..Pong::default() };
    peers.heard(at(ms), 5, &Message::Pong(pong));
    peers.note_pong(at(ms), 5, &pong, 3);
}

#[test]
fn a_closed_host_of_a_wide_fleet_is_shunned_until_a_pong_shows_it_open() {
    let mut peers = peers();
    peers.note_return(at(0), 5, true);
    peers.note_return(at(1), 5, false);
    assert!(!peers.is_down(at(300), 5) && turn(&mut peers, 300, &[]).is_empty());
    // First it is closed, and then it has yet to hear that it was deposed. Each pong is slow.
    for (ms, open_term) in [(450, 0), (1200, 2), (1950, 3)] {
        assert_eq!(turn(&mut peers, ms, &[]), [5]);
        assert!(peers.is_shunned(at(ms), 5) && peers.is_shunned(at(ms + 300), 5));
        pong(&mut peers, ms + 300, Some(open_term));
    }
    assert!(!peers.is_shunned(at(2251), 5) && !peers.is_closed(at(2251), 5));
}

#[test]
fn no_host_is_shunned_for_an_old_refusal_or_for_a_pong_that_names_no_term() {
    let mut peers = peers();
    peers.note_return(at(0), 5, true);
    assert!(turn(&mut peers, 450, &[]).is_empty(), "nobody wants it");
    assert!(!peers.is_shunned(at(600), 5));
    peers.note_return(at(4000), 5, true);
    pong(&mut peers, 4001, None);
    assert!(!peers.is_shunned(at(4002), 5));
}

#[test]
fn a_narrow_fleet_shuns_nobody() {
    let mut peers = Peers::new(&Config::new(0, Placement::ring(48, 4)));
    peers.note_return(at(0), 5, true);
    assert!(peers.is_closed(at(1), 5) && !peers.is_shunned(at(1), 5));
}

#[test]
fn pings_that_a_cut_has_swallowed_hold_up_no_check_once_a_later_one_is_answered_at_once() {
    let waits = Vec::from_iter((1..=40).map(|host| (host, 0, Urgency::Routine)));
    let mut peers = peers();
    peers.lull = Duration::from_millis(500);
    assert_eq!(turn(&mut peers, 1000, &waits).len(), 40);
    assert!((1100..3000).step_by(100).all(|ms| turn(&mut peers, ms, &waits).is_empty()));
    assert_eq!(turn(&mut peers, 3000, &[(41, 0, Urgency::Routine)]), [41]);
    peers.heard(at(3001), 41, &Message::Pong(Default::default()));
    let pinged = (3100..=4000).step_by(100).flat_map(|ms| turn(&mut peers, ms, &[]));
    assert_eq!(BTreeSet::from_iter(pinged).len(), 40);
}
