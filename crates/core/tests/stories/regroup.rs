//! Groups that change their members. Host 0 begins with hosts 1 to 3 as its guardians.

use std::time::Duration;

use amalgam_core::{
    Config, Host, Output, Placement, Site, State, log::MemoryStorage, replica::Standing,
};
use amalgam_wire::{
    HostId, Outcome, TxnId, Vote,
    local::{AskOutcome, Force, Notice, Write},
    peer::Message,
    replica::{Body, GroupMessage, Invite, Roster},
};

use crate::{
    stage::{Process, Stage, hears},
    survival::asked_to_vote,
};

fn members(stage: &mut Stage, asked: HostId) -> Vec<HostId> {
    stage.host(asked).replicas().roster(0).unwrap().members
}

fn site(domain: u32) -> Site {
    Site { guardians: vec![0, 1, 2], domain, edge: false, state: State::Active }
}

fn set_state(stage: &mut Stage, host: HostId, state: State) {
    stage.change_map(|sites| sites[host as usize].state = state, |_, _| {});
}

fn move_guardian(stage: &mut Stage, from: HostId, to: HostId) {
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
    stage.pass_ms(200);
}

/// Tells a story with the gate's timeout, and again with the defaults.
fn with_and_without_timeout(hosts: u32, adjust: fn(&mut Config), story: fn(Stage)) {
    for has_timeout in [true, false] {
        story(Stage::with(hosts, |config| {
            config.disks_are_never_restored = has_timeout;
            adjust(config);
        }));
    }
}

/// Without the timeout, a replica on this host must be waiting, and say so. The operator then vouches.
fn end_the_wait(stage: &mut Stage, host: HostId, group: HostId, awaited: &str) {
    if !stage.has_timeout() {
        let stall = stage.host(host).replicas().stall(group).expect("it waits");
        assert!(stall.contains(awaited) && stall.contains("fleet vouch"), "{stall}");
        stage.vouch();
        stage.pass_ms(1000);
    }
}

/// It has committed, but host 5 is cut off and has not heard.
pub fn leave_in_doubt(stage: &mut Stage) -> (TxnId, Process) {
    let (owner, txn, [middle, leaf]) = asked_to_vote(stage);
    stage.lose(|_, to, message| to == 5 && !matches!(message, Message::Replica(_)));
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    (txn, leaf)
}

#[test]
fn idle_groups_replace_a_dead_guardian_after_the_grace_and_within_the_domains() {
    let mut stage = Stage::with(12, |config| config.grace = Duration::from_secs(10));
    stage.change_map(|sites| (sites[4].edge, sites[5].domain) = (true, 2), |_, _| {});
    stage.crash(3);
    stage.pass_ms(9_000);
    assert_eq!(members(&mut stage, 0), [0, 1, 2, 3]);
    stage.pass_ms(20_000);
    // Host 2 is in all three groups.
    let rosters = [0, 1, 2].map(|ward| stage.host(11).replicas().roster(ward).unwrap());
    for roster in rosters {
        let newcomers =
            roster.members.iter().filter(|host| !(roster.group..roster.group + 4).contains(host));
        assert!(
            matches!(Vec::from_iter(newcomers)[..], [host] if ![4, 5].contains(host)),
            "{roster:?}"
        );
        assert!(!roster.members.contains(&3) && stage.status(roster.group).open);
    }
}

#[test]
fn the_groups_of_a_copyset_wait_their_turn_at_one_successor() {
    let mates = |host: HostId| (host / 4 * 4..).take(4).filter(|&it| it != host).collect();
    let mut stage =
        Stage::with(12, |config| config.placement = Placement::new((0..12).map(mates).collect()));
    // For four seconds no copy gets anywhere, which is longer than a silent host is waited for.
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Pull(_)), .. }))
    });
    set_state(&mut stage, 3, State::Draining);
    stage.pass_ms(4000);
    stage.heal();
    stage.pass_ms(4000);
    let successors = [0, 1, 2].map(|ward| stage.host(ward).replicas().guardians(ward)[2]);
    assert!(successors[0] > 3 && successors == [successors[0]; 3], "{successors:?}");
}

#[test]
fn a_copy_for_a_move_that_never_happens_is_dropped() {
    let mut stage = Stage::with(8, |config| config.grace = Duration::from_secs(10));
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Ready(_)), .. }))
    });
    move_guardian(&mut stage, 1, 6);
    assert!(stage.host(6).replicas().ledger(0).unwrap().term() > 0);
    stage.pass_ms(25_000);
    stage.restart(6);
    assert_eq!(stage.host(6).replicas().ledger(0), Some(&Default::default()));
    assert_eq!(members(&mut stage, 0), [0, 1, 2, 3]);
}

/// Host 0 holds 200 kB.
fn with_records(stage: &mut Stage) {
    let server = stage.server(0, "s");
    for lsn in 0..400 {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 500].into() });
        stage.ask(server, Force { tag: lsn });
    }
}

#[test]
fn a_newcomer_whose_disk_fills_gives_its_copy_up_and_another_takes_the_seat() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    stage.change_map(|sites| (sites[4].edge, sites[7].edge) = (true, true), |_, _| {});
    with_records(&mut stage);
    let mut small = stage.backup(6);
    small.set_capacity(Some(100_000));
    stage.swap_disk(6, small);
    stage.pass_ms(3000);
    move_guardian(&mut stage, 1, 6);
    stage.pass_ms(1000);
    assert!(stage.host(6).replicas().is_short_of_space());
    set_state(&mut stage, 1, State::Draining);
    stage.pass_ms(30_000);
    assert_eq!(members(&mut stage, 0), [0, 5, 2, 3]);
    let (owner, server) = (stage.owner(6), stage.server(6, "own"));
    stage.transact(owner, &[server]);
}

#[test]
fn a_copy_that_does_not_grow_keeps_no_other_group_from_its_newcomer() {
    let mut stage = Stage::with(12, |config| config.segment_bytes = 4 << 10);
    with_records(&mut stage);
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { group: 0, body: Some(Body::Fetched(_)), .. }))
    });
    move_guardian(&mut stage, 1, 11);
    stage.pass_ms(15_000);
    let now = stage.now;
    stage.host(4).move_guardian(now, 4, 5, Some(11)).unwrap();
    stage.pass_ms(1000);
    assert_eq!(stage.host(4).replicas().guardians(4), [11, 6, 7]);
}

#[test]
fn nor_does_a_group_that_has_lost_its_majority_in_the_middle_of_a_move() {
    let mut stage = Stage::with(12, |config| config.segment_bytes = 4 << 10);
    stage.trust_vouchers();
    with_records(&mut stage);
    stage.crash(3);
    stage.lose(|_, to, it| {
        to == 2 && matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetched(_)), .. }))
    });
    stage.swap_disk(2, MemoryStorage::new());
    stage.pass_ms(3000);
    let server = stage.server(0, "t");
    stage.ask(server, Write { lsn: 0, txn: None, data: vec![0; 5].into() });
    stage.ask(server, Force { tag: 0 });
    move_guardian(&mut stage, 3, 11);
    stage.crash(2);
    stage.pass_ms(15_000);
    let now = stage.now;
    stage.host(4).move_guardian(now, 4, 5, Some(11)).unwrap();
    stage.pass_ms(1000);
    assert_eq!(stage.host(4).replicas().guardians(4), [11, 6, 7]);
}

/// Seed 7389748.
#[test]
fn half_a_copy_is_dropped_too() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    let server = stage.server(0, "s");
    for lsn in 0..400 {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 500].into() });
        stage.ask(server, Force { tag: lsn });
    }
    stage.lose(|from, _, it| match it {
        Message::Replica(GroupMessage { body: Some(Body::Fetch(it)), .. }) => it.from > 300,
        Message::Replica(GroupMessage { body: Some(Body::Ready(_)), .. }) => from == 6,
        _ => false,
    });
    move_guardian(&mut stage, 1, 6);
    assert!(stage.backup(6).used_bytes() > 150_000);
    stage.pass_ms(15_000);
    assert!(stage.backup(6).used_bytes() < 50_000);
    assert_eq!(members(&mut stage, 0), [0, 1, 2, 3]);
}

#[test]
fn a_participant_finds_a_birth_group_that_has_none_of_its_first_members_left() {
    let mut stage = Stage::new(12);
    let (_, leaf) = leave_in_doubt(&mut stage);
    stage.lose(|from, to, _| from == 5 || to == 5);
    stage.crash(0);
    for guardian in 1..=3 {
        stage.change_map(
            |sites| (sites[5].edge, sites[guardian].state) = (true, State::Draining),
            |_, _| {},
        );
        stage.pass_ms(15_000);
    }
    assert!(members(&mut stage, 11).iter().all(|host| !(1..=3).contains(host)));
    (1..=3).for_each(|host| stage.crash(host));
    stage.heal();
    stage.pass_ms(3000);
    assert!(stage.ended(leaf));
}

#[test]
fn a_disk_from_before_two_moves_makes_no_majority_with_those_that_were_let_go() {
    let mut stage = Stage::new(8);
    let backup = stage.backup(3);
    stage.crash(1);
    move_guardian(&mut stage, 1, 6);
    move_guardian(&mut stage, 2, 7);
    let (txn, _) = leave_in_doubt(&mut stage);

    // Host 1 never heard, host 3 forgets, and only host 2's tombstone knows better.
    let is_stale = |host| (1..=3).contains(&host);
    stage.lose(move |from, to, _| is_stale(from) != is_stale(to));
    stage.restart(2);
    stage.restart(1);
    stage.swap_disk(3, backup);
    stage.pass_ms(1000);
    assert_eq!(members(&mut stage, 1), [0, 6, 7, 3]);
    assert!(stage.host(1).replicas().ledger(0).is_none());
    stage.heal();
    stage.pass_ms(1000);
    assert_eq!(stage.host(3).replicas().ledger(0).unwrap().outcome(txn), Outcome::Committed);
}

/// Host 6 draws level, and dies before it hears that it has host 1's seat.
fn seat_a_sleeper(stage: &mut Stage) {
    stage.lose(|_, to, message| {
        to == 6 && matches!(message, Message::Replica(GroupMessage { epoch: Some(1..), .. }))
    });
    move_guardian(stage, 1, 6);
    assert_eq!(stage.host(6).replicas().epoch(0), 0);
    stage.crash(6);
    stage.heal();
}

#[test]
fn a_newcomer_that_sleeps_through_the_next_move_is_no_lost_disk() {
    with_and_without_timeout(
        8,
        |_| {},
        |mut stage| {
            seat_a_sleeper(&mut stage);
            move_guardian(&mut stage, 2, 7);
            assert_eq!(members(&mut stage, 0), [0, 6, 7, 3]);
            let (txn, _) = leave_in_doubt(&mut stage);

            // One host is dead and the others restart, so each needs the word of both others.
            stage.crash(0);
            [3, 7].into_iter().for_each(|host| stage.crash(host));
            [3, 7, 6].into_iter().for_each(|host| stage.restart(host));
            stage.heal();
            stage.pass_ms(5000);
            end_the_wait(&mut stage, 6, 0, "waits for host 0");
            assert!(stage.host(6).replicas().is_caught_up());
            assert_eq!(stage.outcome(4, txn), Outcome::Committed);
        },
    );
}

#[test]
fn a_newcomer_that_lost_its_copy_vouches_for_nobody_in_any_later_epoch() {
    with_and_without_timeout(
        8,
        |_| {},
        |mut stage| {
            let before = stage.backup(6);
            seat_a_sleeper(&mut stage);
            move_guardian(&mut stage, 2, 7);
            let (txn, _) = leave_in_doubt(&mut stage);

            // It is an apprentice again, with another ticket, by an invitation that was long on its way.
            stage.lose(|_, to, message| {
                to == 6
                    && matches!(message, Message::Replica(GroupMessage { epoch: Some(1..), .. }))
            });
            stage.swap_disk(6, before);
            stage.pass_ms(100);
            let roster = stage.host(6).replicas().roster(0).unwrap();
            let body = Some(Invite { roster, ..Default::default() }.into());
            let invite = GroupMessage { incarnations: vec![0; 4], body, ..GroupMessage::default() };
            stage.input(6, amalgam_core::Input::Message(0, invite.into()));
            assert!(stage.host(6).replicas().reports().iter().any(|it| it.is_apprentice));

            stage.crash(0);
            stage.swap_disk(3, MemoryStorage::new());
            stage.heal();
            stage.pass_ms(5000);
            assert_eq!(members(&mut stage, 6), [0, 6, 7, 3]);
            assert!([3, 6].iter().all(|&host| !stage.host(host).replicas().is_caught_up()));
            stage.restart(0);
            stage.pass_ms(3000);
            end_the_wait(&mut stage, 6, 0, "waits for an operator");
            assert_eq!(stage.outcome(4, txn), Outcome::Committed);
        },
    );
}

#[test]
fn a_guardian_that_holds_a_handover_is_no_good_disk() {
    let mut stage = Stage::new(8);
    // It never hears that the handover was committed.
    stage.lose(|_, to, message| match message {
        Message::Replica(GroupMessage { group: 0, epoch: Some(1), .. }) => to == 2,
        Message::Replica(GroupMessage { body: Some(Body::Roster(_)), .. }) => to == 2,
        _ => false,
    });
    assert!(stage.status(2).caught_up());
    move_guardian(&mut stage, 1, 6);
    assert!(stage.status(0).open && stage.host(2).replicas().epoch(0) == 0);
    assert!(!stage.status(2).caught_up());
}

/// A participant is in doubt, and only the ward knew the roster that it had just committed.
fn lose_the_ward_as_it_hands_over() -> (Stage, Process, Roster) {
    let mut stage = Stage::new(8);
    let (_, _, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.crash(1);
    stage.lose(|from, to, message| match message {
        Message::Replica(message) => message.group == 0 && message.epoch() == 1,
        _ => from == 0 || to == 0,
    });
    [middle, leaf].into_iter().for_each(|server| stage.vote(server, Vote::Recoverable));
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, 1, Some(6)).unwrap();
    stage.pass_ms(10);
    assert_eq!([0, 2].map(|host| stage.host(host).replicas().epoch(0)), [1, 0]);
    let roster = stage.host(0).replicas().roster(0).unwrap();
    stage.crash(0);
    stage.heal();
    (stage, middle, roster)
}

#[test]
fn a_handover_that_was_never_announced_delays_no_decision() {
    let (mut stage, middle, _) = lose_the_ward_as_it_hands_over();
    stage.pass_ms(5000);
    assert!(stage.next(middle).is_some(), "three of the new four run, and nothing is decided");
}

/// Or hosts 2 and 3 would count a copy that the ward's power loss has taken.
#[test]
fn a_handover_leaves_its_leader_only_once_it_is_durable_there() {
    let mut stage = Stage::new(8);
    stage.lose(|_, to, it| {
        to == 0 && matches!(it, Message::Replica(GroupMessage { body: Some(Body::Ready(_)), .. }))
    });
    move_guardian(&mut stage, 1, 6);
    let holds =
        |stage: &mut Stage, host| stage.host(host).replicas().state(0).unwrap().handover.is_some();
    stage.hang_disk(0, |stage| {
        stage.deliver_lost();
        stage.pass_ms(100);
        assert_eq!([0, 1, 2, 3].map(|host| holds(stage, host)), [true, false, false, false]);
    });
    stage.pass_ms(100);
    assert_eq!(members(&mut stage, 0), [0, 6, 2, 3]);
}

/// Host 1 helps to commit it, and host 3 has to copy it from host 2.
#[test]
fn a_handover_that_only_one_of_those_who_stay_has_stored_is_completed_too() {
    let mut stage = Stage::new(8);
    stage.lose(|from, to, message| match message {
        Message::Replica(it) if it.group == 0 => it.epoch() == 1 || (from, to) == (0, 3),
        _ => false,
    });
    move_guardian(&mut stage, 1, 6);
    assert_eq!([0, 2, 3].map(|host| stage.host(host).replicas().epoch(0)), [1, 0, 0]);
    [0, 1].into_iter().for_each(|host| stage.crash(host));
    stage.heal();
    stage.pass_ms(4000);
    assert_eq!(members(&mut stage, 3), [0, 6, 2, 3]);
}

/// Host 1 leads, gives up its own seat, and loses its disk when only host 2 has that handover. It is rebuilt
/// from the three others, of which host 3 then copies the handover.
/// Three of five are no quorum, so both sides wait for the cut to heal.
#[test]
fn followers_do_not_count_the_copy_of_a_leader_that_was_leaving_and_has_lost_its_disk() {
    let mut stage = Stage::with(8, |config| config.placement = Placement::ring(8, 5));
    split_after_a_leaving_leader_has_lost_its_disk(&mut stage);
    assert!(!stage.status(0).open);
    assert_eq!(stage.host(2).replicas().epoch(0), 0, "the epoch has ended, and goes on");
    stage.heal();
    stage.pass_ms(5000);
    assert!(stage.status(0).open);
}

fn split_after_a_leaving_leader_has_lost_its_disk(stage: &mut Stage) {
    let (owner, server) = (stage.owner(0), stage.server(5, "stock"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.lose(|from, to, _| from == 0 || to == 0);
    stage.outcome(1, txn);
    stage.pass_ms(3000);
    let is_of_group_0 = |it: &Message| matches!(it, Message::Replica(it) if it.group == 0);
    stage.lose(move |from, to, it| {
        from == 0 || to == 0 || is_of_group_0(it) && from == 1 && [3, 4].contains(&to)
    });
    let now = stage.now;
    stage.host(1).move_guardian(now, 0, 1, Some(6)).unwrap();
    stage.pass_ms(10);
    let holds = |stage: &mut Stage, it| stage.host(it).replicas().state(0).unwrap().handover;
    assert_eq!([2, 3, 4].map(|it| holds(stage, it).is_some()), [true, false, false]);

    stage.crash(1);
    stage.lose(move |from, to, it| match it {
        Message::Replica(GroupMessage { group: 0, body: Some(Body::Canvass(_)), .. }) => true,
        _ => is_of_group_0(it) && (from == 2 || to == 2),
    });
    stage.swap_disk(1, MemoryStorage::new());
    stage.pass_ms(1000);
    assert!(!stage.host(1).replicas().state(0).unwrap().at_gate);

    let side = |host| [0, 1, 4].contains(&host);
    stage.lose(move |from, to, _| side(from) != side(to));
    stage.pass_ms(5000);
}

#[test]
fn restarts_of_the_daemons_that_stay_delay_no_handover_that_was_never_announced() {
    for restarts in [&[2][..], &[3], &[3, 3], &[2, 3, 2]] {
        let (mut stage, middle, _) = lose_the_ward_as_it_hands_over();
        stage.lose(|_, _, _| true);
        restarts.iter().for_each(|&host| stage.restart_daemon(host));
        stage.heal();
        stage.pass_ms(5000);
        assert!(stage.next(middle).is_some(), "nothing is decided after {restarts:?}");
    }
}

/// Hosts 0 to 2 take seats in other logs, and commit without host 3. The backups are from before the seats.
fn commit_with_seats_elsewhere() -> (Stage, [MemoryStorage; 3]) {
    let mates = |host: HostId| (1..4).map(|it| host / 4 * 4 + (host + it) % 4).collect();
    let mut stage =
        Stage::with(8, |config| config.placement = Placement::new((0..8).map(mates).collect()));
    let server = stage.server(0, "s");
    let force = |stage: &mut Stage, lsn| {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 10_000].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(100);
        let notices = Vec::from_iter(std::iter::from_fn(|| stage.next(server)));
        assert!(notices.iter().any(|it| matches!(it, Notice::Forced(_))));
    };
    (0..30).for_each(|lsn| force(&mut stage, lsn));
    stage.pass_ms(3000);
    stage.crash(3);
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    for host in 0..3 {
        let (now, ward) = (stage.now, 4 + host);
        stage.host(ward).move_guardian(now, ward, 7, Some(host)).unwrap();
        stage.pass_ms(1000);
    }
    force(&mut stage, 30);
    (stage, backups)
}

/// Their daemons run once on empty disks, where they fill those seats again, and then on their true logs
/// or on the backups.
fn start_after_empty_disks_with_seats_elsewhere(is_restored: bool) -> Stage {
    let (mut stage, backups) = commit_with_seats_elsewhere();
    let last = if is_restored { backups } else { [0, 1, 2].map(|host| stage.backup(host)) };
    for disks in [Default::default(), last] {
        stage.lose(|_, _, _| true);
        for (host, disk) in (0..).zip(disks) {
            stage.put_disk(host, disk);
            stage.restart_daemon(host);
        }
        stage.heal();
        stage.pass_ms(5000);
        let marks = stage.host(0).replicas().marker().current;
        assert!(marks.iter().any(|it| it.group == 4), "that seat is filled");
    }
    stage.restart(3);
    stage.pass_ms(5000);
    stage
}

#[test]
fn a_seat_that_an_empty_disk_has_filled_hides_no_old_log() {
    let stage = start_after_empty_disks_with_seats_elsewhere(true);
    assert!(!stage.status(0).open, "it has opened without the commit");
}

#[test]
fn nor_does_it_spoil_the_other_replicas_of_the_true_log() {
    let mut stage = start_after_empty_disks_with_seats_elsewhere(false);
    assert!(stage.status(0).open, "the true logs were given up");
    assert!(stage.host(0).replicas().is_caught_up());
    assert_eq!(stage.host(0).replicas().own_ledger().stream("s").unwrap().next, 31);
}

/// The daemons of hosts 0 to 2 start on these disks, with their markers or after a reboot, and run for a while.
/// Returns the disks that they had.
fn start_on(stage: &mut Stage, disks: [MemoryStorage; 3], reboots: bool) -> [MemoryStorage; 3] {
    stage.lose(|_, _, _| true);
    let earlier = [0, 1, 2].map(|host| stage.backup(host));
    for (host, disk) in (0..).zip(disks) {
        stage.put_disk(host, disk);
        if reboots { stage.restart(host) } else { stage.restart_daemon(host) }
    }
    stage.heal();
    stage.pass_ms(5000);
    earlier
}

fn assert_opens_with_host_3(stage: &mut Stage) {
    stage.restart(3);
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "the true logs were given up");
    assert_eq!(stage.host(0).replicas().own_ledger().stream("s").unwrap().next, 31);
}

#[test]
fn true_logs_outlive_a_reboot_with_their_directories_unmounted() {
    let (mut stage, _) = commit_with_seats_elsewhere();
    let logs = start_on(&mut stage, Default::default(), true);
    assert!(stage.host(0).replicas().marker().current.iter().any(|it| it.group == 4));
    start_on(&mut stage, logs, false);
    assert_opens_with_host_3(&mut stage);
}

/// Host 3 knows of runs that the true logs lack, so they wait for the operator, as they do without any marker.
#[test]
fn also_if_the_empty_disks_have_copied_from_the_fourth_host() {
    for has_markers in [false, true] {
        let (mut stage, _) = commit_with_seats_elsewhere();
        stage.restart(3);
        let logs = start_on(&mut stage, Default::default(), true);
        start_on(&mut stage, logs, !has_markers);
        assert!(!stage.status(0).open);
        stage.vouch();
        stage.pass_ms(5000);
        assert!(stage.status(0).open, "the true logs were given up");
        assert_eq!(stage.host(0).replicas().own_ledger().stream("s").unwrap().next, 31);
    }
}

#[test]
fn and_a_second_start_without_them() {
    let (mut stage, _) = commit_with_seats_elsewhere();
    let mut disks = Default::default();
    for _ in 0..4 {
        disks = start_on(&mut stage, disks, false);
    }
    assert_opens_with_host_3(&mut stage);
}

#[test]
fn but_the_seat_that_was_filled_meanwhile_counts_as_lost_however_often_the_log_comes_back() {
    let (mut stage, _) = commit_with_seats_elsewhere();
    let logs = start_on(&mut stage, Default::default(), true);
    stage.lose(|_, _, _| true);
    for _ in 0..2 {
        stage.put_disk(0, logs[0].clone());
        stage.restart_daemon(0);
        let reports = stage.host(0).replicas().reports();
        let lost = reports
            .iter()
            .filter(|it| it.standing == Standing::Rebuilding)
            .map(|it| it.roster.group);
        assert_eq!(Vec::from_iter(lost), [4]);
    }
}

#[test]
fn a_seat_in_which_the_true_log_has_served_since_a_reboot_shows_a_backup_to_be_old_in_all() {
    let (mut stage, _) = commit_with_seats_elsewhere();
    let logs = [0, 1, 2].map(|host| stage.backup(host));
    start_on(&mut stage, logs.clone(), true);
    assert!(stage.host(0).replicas().marker().current.iter().map(|it| it.group).eq([4]));
    for _ in 0..2 {
        start_on(&mut stage, logs.clone(), false);
        assert_eq!(stage.host(0).replicas().standing(), Standing::Rebuilding);
    }
}

#[test]
fn an_empty_disk_that_fills_one_seat_forgets_no_mark_of_another() {
    let (mut stage, _) = commit_with_seats_elsewhere();
    let now = stage.now;
    stage.host(7).move_guardian(now, 7, 6, Some(0)).unwrap();
    stage.pass_ms(1000);
    stage.lose(|_, to, it| to == 0 && !matches!(it, Message::Replica(it) if it.group == 4));
    stage.put_disk(0, MemoryStorage::new());
    stage.restart_daemon(0);
    stage.pass_ms(5000);
    let marker = stage.host(0).replicas().marker();
    assert!(marker.current.iter().any(|it| it.group == 4), "that seat is filled");
    assert!(marker.former.iter().any(|it| it.group == 7));
}

/// The run on the backup writes until that is longer than the true log, and may die before any of its writes.
#[test]
fn a_backup_does_not_pass_for_the_true_log_however_often_it_is_started() {
    let (mut stage, [backup, ..]) = commit_with_seats_elsewhere();
    let true_end = stage.host(0).replicas().marker();
    stage.lose(|_, _, _| true);
    for _ in 0..2 {
        stage.put_disk(0, backup.clone());
        stage.restart_daemon(0);
        assert_eq!(stage.counter(0, "old_logs_noticed"), 1);
    }
    let end_of = |it: &amalgam_wire::replica::Marker| (it.segment, it.offset);
    while end_of(&stage.host(0).replicas().marker()) <= end_of(&true_end) {
        stage.restart_daemon(0);
        stage.pass_ms(10);
    }
    stage.restart_daemon(0);
    assert!(stage.host(0).replicas().marker().behind);
    assert!(stage.host(0).replicas().state(0).unwrap().rebuilding);
}

#[test]
fn true_logs_outlive_a_start_on_their_backups() {
    let (mut stage, backups) = commit_with_seats_elsewhere();
    let logs = [0, 1, 2].map(|host| stage.backup(host));
    stage.lose(|_, _, _| true);
    for disks in [backups, logs] {
        for (host, disk) in (0..).zip(disks) {
            stage.put_disk(host, disk);
            stage.restart_daemon(host);
        }
    }
    stage.heal();
    assert_opens_with_host_3(&mut stage);
}

#[test]
fn a_move_ends_if_its_newcomer_is_drained_while_it_copies() {
    let mut stage = Stage::new(8);
    let is_copy = |it: &GroupMessage| matches!(it.body, Some(Body::Pulled(_)));
    stage.lose(move |_, to, it| to == 6 && matches!(it, Message::Replica(it) if is_copy(it)));
    move_guardian(&mut stage, 3, 6);
    set_state(&mut stage, 6, State::Draining);
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!((members(&mut stage, 0), stage.counter(0, "moves")), (vec![0, 1, 2, 3], 0));
}

/// Seed 2199023256969. Each member must carry its own origin into the new epoch, as the others do.
#[test]
fn after_a_move_a_daemon_may_restart_beside_a_dead_guardian() {
    for restarted in [0, 1, 6] {
        let mut stage = Stage::with(8, |config| config.disks_are_never_restored = false);
        move_guardian(&mut stage, 3, 6);
        assert_eq!(members(&mut stage, 0), [0, 1, 2, 6]);
        stage.crash(2);
        stage.restart_daemon(restarted);
        stage.pass_ms(1000);
        let state = stage.host(restarted).replicas().state(0).unwrap();
        assert!(!state.at_gate, "host {restarted} waits for the dead one");
        assert_eq!(stage.counter(restarted, "resumptions_given_up"), 0);
    }
}

/// Host 1 misses both moves, and must not hold the origin of host 3's former replica against its new one.
#[test]
fn nor_is_it_taken_for_another_copy_by_a_member_that_has_missed_its_leaving_and_return() {
    let mut stage = Stage::with(8, |config| config.disks_are_never_restored = false);
    stage.lose(|from, to, _| from == 1 || to == 1);
    for (from, to) in [(3, 6), (6, 3)] {
        move_guardian(&mut stage, from, to);
        stage.pass_ms(3000);
    }
    stage.heal();
    stage.pass_ms(3000);
    assert_eq!(stage.counter(1, "epochs_skipped"), 1);
    stage.crash(2);
    stage.restart_daemon(3);
    stage.pass_ms(1000);
    assert!(!stage.host(3).replicas().state(0).unwrap().at_gate, "it waits for the dead one");
}

// Known issue: journal/bugs/restart-in-an-unannounced-handover.md
#[test]
#[should_panic(expected = "three of the new four run, and nothing is decided")]
fn a_restart_delays_no_handover_that_was_never_announced() {
    let (mut stage, middle, _) = lose_the_ward_as_it_hands_over();
    stage.restart(3);
    stage.pass_ms(30_000);
    assert!(stage.next(middle).is_some(), "three of the new four run, and nothing is decided");
}

/// Seed 70137922. Hosts 2 and 3 do not hear from each other that they have the handover, and one
/// follower alone cannot tell that it is committed.
#[test]
fn a_roster_that_only_a_lost_ward_knows_counts_once_anybody_else_has_heard_of_it() {
    let (mut stage, middle, roster) = lose_the_ward_as_it_hands_over();
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::HasHandover(_)), .. }))
    });
    stage.pass_ms(10_000);
    assert_eq!(stage.next(middle), None);

    let news = GroupMessage { epoch: Some(1), body: Some(roster.into()), ..Default::default() };
    stage.input(6, amalgam_core::Input::Message(0, news.into()));
    stage.pass_ms(1000);
    assert!(!stage.ended(middle));
}

#[test]
fn no_record_follows_a_handover_in_its_epoch() {
    let mut stage = Stage::new(8);
    let server = stage.server(0, "s");
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { group: 0, body: Some(Body::Appended(_)), .. }))
    });
    move_guardian(&mut stage, 1, 6);
    let holds_handover = |stage: &Stage| !stage.status(2).caught_up();
    assert!(holds_handover(&stage));
    stage.ask(server, Write { lsn: 0, txn: None, data: "late".into() });
    stage.ask(server, Force { tag: 1 });
    stage.pass_ms(200);
    assert!(holds_handover(&stage), "it is still the last entry");

    stage.deliver_lost();
    stage.pass_ms(1000);
    hears!(stage, server, Forced);
    assert_eq!(members(&mut stage, 0), [0, 6, 2, 3]);
}

#[test]
fn a_removed_hosts_group_answers_until_nobody_is_in_doubt_and_then_goes() {
    let mut stage = Stage::with(8, |config| config.outcome_retention = Duration::from_secs(2));
    let (txn, leaf) = leave_in_doubt(&mut stage);
    stage.lose(|_, to, message| {
        to == 5 && matches!(message, Message::Verdicts(_) | Message::Commit(_))
    });
    stage.crash(0);
    stage.change_map(|sites| (sites[0].state, sites[5].edge) = (State::Removed, true), |_, _| {});
    stage.pass_ms(15_000);
    let executor = members(&mut stage, 4)[0];
    assert_ne!(executor, 0);
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);

    stage.heal();
    stage.pass_ms(3000);
    assert!(stage.ended(leaf));
    assert_eq!(stage.outcome(4, txn), Outcome::Forgotten);
    assert!((1..8).all(|host| stage.host(host).replicas().ledger(0).is_none()));
}

/// Its guardians have the record, but never hear that it is committed.
#[test]
fn a_host_that_dies_just_after_its_first_record_may_have_left_something_prepared() {
    for (name, is_plain) in [("s", true), ("store", false)] {
        let mut stage = Stage::new(4);
        let server = stage.server(0, name);
        stage.pass_ms(1000);
        let record = Write { lsn: 0, txn: None, data: "x".into() };
        stage.ask(server, record);
        stage.ask(server, Force { tag: 1 });
        hears!(stage, server, Forced);
        stage.crash(0);
        let says = |host| stage.host(host).replicas().may_have_outside_state(0).unwrap();
        assert_eq!((1..4).any(says), is_plain);
    }
}

/// The removed host was the birth host of the first transaction, and may have had a part in the second.
#[test]
fn nothing_is_forgotten_while_a_removed_host_is_unsettled() {
    let mut stage = Stage::with(8, |config| config.outcome_retention = Duration::from_secs(2));
    let server = stage.server(0, "s");
    let txns = [0, 4].map(|birth| {
        let owner = stage.owner(birth);
        stage.transact(owner, &[server])
    });
    stage.crash(0);
    let mut sites = stage.config(1).placement.sites().to_vec();
    sites[0].state = State::Removed;
    for (is_unsettled, outcome) in [(true, Outcome::Committed), (false, Outcome::Forgotten)] {
        let map = Placement::of(sites.clone()).with_unsettled(is_unsettled);
        stage.give_map(map, &Vec::from_iter(1..8));
        stage.pass_ms(15_000);
        assert_eq!(txns.map(|txn| stage.outcome(5, txn)), [outcome; 2]);
    }
}

#[test]
fn what_was_born_after_a_removal_is_forgotten_although_that_host_is_unsettled() {
    use Outcome::{Committed, Forgotten};
    let mut stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(2));
    let commit = |stage: &mut Stage| {
        let (owner, server) = (stage.owner(4), stage.server(5, "s"));
        let txn = stage.transact(owner, &[server]);
        stage.kill(server);
        txn
    };
    let (mut sites, mut txns) = (stage.config(1).placement.sites().to_vec(), Vec::new());
    let mut hosts = Vec::from_iter(0..12);
    // A restore starts the count of shut-outs again.
    for (shut_outs, removed) in [(1, 0), (2, 8), (1, 7)] {
        txns.push(commit(&mut stage));
        stage.crash(removed);
        hosts.retain(|&it| it != removed);
        sites[removed as usize].state = State::Removed;
        let map = Placement::of(sites.clone()).with_seals(shut_outs, Vec::new());
        stage.give_map(map.with_unsettled(true), &hosts);
        stage.pass_ms(5000);
        txns.push(commit(&mut stage));
        stage.restart(4);
        stage.pass_ms(15_000);
    }
    let outcomes = |stage: &mut Stage| Vec::from_iter(txns.iter().map(|&it| stage.outcome(5, it)));
    assert_eq!(outcomes(&mut stage), [Committed, Forgotten].repeat(3));
    let ledger = stage.host(4).replicas().own_ledger();
    assert_eq!(amalgam_core::ledger::Ledger::decode(ledger.encode()).as_ref(), Some(ledger));

    stage.give_map(Placement::of(sites).with_seals(2, Vec::new()), &hosts);
    stage.pass_ms(1000);
    assert_eq!(outcomes(&mut stage), [Forgotten; 6]);
}

#[test]
fn a_question_is_answered_by_the_news_that_its_group_is_dissolved() {
    let mut stage = Stage::with(8, |config| config.outcome_retention = Duration::from_secs(2));
    let (txn, _) = leave_in_doubt(&mut stage);
    stage.lose(|_, to, message| match message {
        Message::Replica(GroupMessage { body: Some(Body::Roster(roster)), .. }) => {
            to == 4 && roster.members.is_empty()
        }
        _ => false,
    });
    stage.crash(0);
    stage.change_map(|sites| (sites[0].state, sites[4].edge) = (State::Removed, true), |_, _| {});
    stage.pass_ms(20_000);
    assert!(members(&mut stage, 1).is_empty() && !members(&mut stage, 4).is_empty());

    // Those whom it asks send the roster first, which makes them strangers to the group.
    stage.heal();
    let asker = stage.owner(4);
    stage.ask(asker, AskOutcome { tag: 1, txn });
    stage.pass_ms(600);
    assert_eq!(hears!(stage, asker, Known).outcome(), Outcome::Forgotten);
}

#[test]
fn an_added_host_waits_for_a_late_guardian_which_would_count_as_a_lost_disk() {
    with_and_without_timeout(
        4,
        |_| {},
        |mut stage| {
            stage.crash(0);
            stage.change_map(
                |sites| sites.push(site(4)),
                |config, disk| Host::join(config, disk).unwrap(),
            );
            stage.pass_ms(2000);

            stage.crash(2);
            stage.swap_disk(1, MemoryStorage::new());
            stage.restart(0);
            stage.pass_ms(2000);
            end_the_wait(&mut stage, 4, 4, "waits for host 2");
            assert!(stage.status(4).open);
            let owner = stage.owner(4);
            let server = stage.server(4, "stock");
            let txn = stage.begin(owner);
            stage.call(txn, &[owner, server]);
            stage.commit(owner, txn);
            stage.vote(server, Vote::Recoverable);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        },
    );
}

/// Open beside one guardian, it would be left with a single copy that counts if that one lost its disk.
#[test]
fn no_word_opens_an_added_host_of_three_replicas_before_both_guardians_have_heard_it() {
    let mut stage = Stage::with(3, |config| config.placement = Placement::ring(3, 3));
    stage.crash(0);
    stage.change_map(
        |sites| sites.push(Site { guardians: vec![0, 1], ..site(3) }),
        |config, disk| Host::join(config, disk).unwrap(),
    );
    stage.pass_ms(2000);
    stage.vouch();
    stage.pass_ms(2000);
    let stall = stage.host(3).replicas().stall(3);

    stage.swap_disk(1, MemoryStorage::new());
    stage.restart(0);
    stage.pass_ms(2000);
    stage.vouch();
    stage.pass_ms(2000);
    assert!((0..4).all(|host| stage.host(host).replicas().is_caught_up()));
    assert!(stage.status(3).open);
    assert_eq!(stall.unwrap(), "it waits for host 0");
}

#[test]
fn an_added_host_does_without_a_dead_guardian_after_the_grace() {
    with_and_without_timeout(
        5,
        |config| config.grace = Duration::from_secs(10),
        |mut stage| {
            stage.crash(0);
            stage.change_map(
                |sites| sites.push(site(5)),
                |config, disk| Host::join(config, disk).unwrap(),
            );
            stage.pass_ms(11_000);
            end_the_wait(&mut stage, 5, 5, "waits for host 0");
            assert!(stage.status(5).open);
        },
    );
}

#[test]
fn an_added_host_with_an_empty_disk_founds_no_group_if_a_guardian_has_lost_its_disk_too() {
    let mut stage = Stage::new(4);
    stage.change_map(|sites| sites.push(site(4)), |config, disk| Host::join(config, disk).unwrap());
    stage.lose(|from, to, _| from == 5 || to == 5);
    stage.change_map(|sites| sites.push(site(5)), |_, _| {});
    stage.pass_ms(5000);
    stage.swap_disk(site(5).guardians[0], MemoryStorage::new());
    stage.heal();
    stage.pass_ms(5000);
    assert!(stage.status(4).open && !stage.status(5).open);

    set_state(&mut stage, 3, State::Draining);
    stage.pass_ms(15_000);
    assert_eq!(members(&mut stage, 0), [0, 1, 2, 4], "a host that is not open takes no duty");
}

#[test]
fn the_last_resort_keeps_what_the_survivor_has_and_tells_nobody_until_that_is_durable() {
    let mut stage = Stage::new(8);
    let (txn, leaf) = leave_in_doubt(&mut stage);
    (1..=2).for_each(|host| stage.crash(host));
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(3000);
    assert!(!stage.status(0).open);

    let now = stage.now;
    let survivor = stage.host(3);
    assert!(survivor.refound(now, 0, vec![6, 0, 7, 3]).is_err());
    survivor.refound(now, 0, vec![0, 6, 7, 3]).unwrap();
    survivor.flush(now);
    let mut outputs = std::iter::from_fn(|| survivor.outbox().poll());
    assert!(!outputs.any(|it| matches!(
        it,
        Output::Message(_, Message::Replica(GroupMessage { group: 0, .. }))
    )));
    stage.restart(3);

    let loss = stage.host(3).refound(now, 0, vec![0, 6, 7, 3]).unwrap();
    assert!(loss.contains("may be called aborted"), "{loss}");
    stage.heal();
    stage.pass_ms(2000);
    assert!(stage.status(0).open && stage.ended(leaf));
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

#[test]
fn exact_copies_of_a_long_uncommitted_tail_raise_no_alert_after_the_last_resort() {
    let mut stage = Stage::new(8);
    let server = stage.server(0, "s");
    (1..4).for_each(|host| stage.crash(host));
    for lsn in 0..100 {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 10].into() });
        stage.ask(server, Force { tag: lsn });
    }
    (1..4).for_each(|host| stage.swap_disk(host, MemoryStorage::new()));
    stage.pass_ms(3000);
    let now = stage.now;
    stage.host(0).refound(now, 0, vec![0, 1, 2, 3]).unwrap();
    stage.pass_ms(3000);
    for host in 1..4 {
        assert_eq!(stage.counter(host, "copies_set_aside"), 1);
        assert_eq!(stage.host(host).replicas().copies_aside(), []);
    }
}

/// For a moment it then has no replica at all.
#[test]
fn a_replacement_that_guards_nobody_can_give_up_its_own_replica() {
    let guardians = |host| Vec::from_iter((0..4).filter(|&it| it != host).take(3));
    let sites =
        Vec::from_iter((0..7).map(|host| Site { guardians: guardians(host), ..site(host) }));
    let mut stage = Stage::with(7, |config| config.placement = Placement::of(sites.clone()));
    [4, 0, 1].into_iter().for_each(|host| stage.crash(host));
    stage.restart(2);
    stage.pass_ms(3000);
    let now = stage.now;
    stage.host(2).refound(now, 4, vec![4, 2, 5, 6]).unwrap();
    stage.pass_ms(1000);
    stage.put_disk(4, MemoryStorage::new());
    stage.relocate(4);
    stage.pass_ms(3000);
    assert_eq!(stage.host(4).replicas().roster(4).unwrap().members, [4, 2, 5, 6]);
}

/// The first survivor is cut off before it has told anybody, and has a record more than the second.
#[test]
fn a_last_resort_that_is_repeated_from_another_survivor_overrules_the_first() {
    let force = |stage: &mut Stage, server, lsn, byte| {
        stage.ask(server, Write { lsn, txn: None, data: vec![byte].into() });
        stage.ask(server, Force { tag: lsn });
        hears!(stage, server, Forced);
    };
    let refound = |stage: &mut Stage, survivor, members: [HostId; 4], changes| {
        let map = stage.config(0).placement.clone().with_changes(changes);
        stage.give_map(map, &[survivor]);
        let now = stage.now;
        stage.host(survivor).refound(now, 0, members.to_vec()).unwrap();
        stage.pass_ms(1000);
    };
    let mut stage = Stage::new(8);
    let server = stage.server(0, "s");
    force(&mut stage, server, 0, 1);
    stage.pass_ms(1000);
    stage.crash(2);
    force(&mut stage, server, 1, 2);
    (0..2).for_each(|host| stage.crash(host));
    stage.lose(|from, to, _| from == 3 || to == 3);
    stage.restart(2);
    refound(&mut stage, 3, [0, 3, 2, 4], 1);
    refound(&mut stage, 2, [0, 2, 4, 5], 2);
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(3000);
    stage.vouch();
    stage.pass_ms(1000);
    let server = stage.server(0, "s");
    force(&mut stage, server, 1, 3);

    stage.heal();
    stage.restart(3);
    stage.pass_ms(5000);
    assert_eq!(stage.records(server), [[1], [3]]);
    assert_eq!(members(&mut stage, 3), [0, 2, 4, 5]);
    let copies = stage.host(3).replicas().copies_aside();
    assert!(copies.iter().any(|it| it.group == 0 && it.excess.is_some()));
}

#[test]
fn a_group_of_a_removed_ward_finds_an_executor_while_the_map_keeps_changing() {
    let mut stage = Stage::new(8);
    stage.crash(0);
    for _ in 0..40 {
        set_state(&mut stage, 0, State::Removed);
        stage.pass_ms(500);
    }
    assert!(!members(&mut stage, 1).contains(&0));
}

#[test]
fn many_rosters_on_a_small_disk_leave_the_cleaner_at_rest() {
    let mut stage = Stage::with(60, |config| config.segment_bytes = 2 << 10);
    for host in (0..60).step_by(4) {
        set_state(&mut stage, host, State::Draining);
    }
    stage.pass_ms(20_000);
    // Each start leaves some garbage.
    (0..20).for_each(|_| stage.restart(1));
    stage.pass_ms(1000);
    let cleanings =
        |stage: &Stage| (0..60).map(|host| stage.counter(host, "cleanings")).sum::<u64>();
    let (before, saves) = (cleanings(&stage), stage.counter(1, "saves"));
    assert!(before > 0);
    // The save that follows the last start falls due about now, and may bring one trim with it.
    stage.pass_ms(10);
    let after_save = cleanings(&stage);
    assert!(after_save - before <= stage.counter(1, "saves") - saves);
    stage.pass_ms(15_000);
    assert_eq!(cleanings(&stage), after_save);
}

#[test]
fn a_newcomer_copies_nothing_more_onto_a_disk_that_is_far_behind() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    let (theirs, own) = (stage.server(0, "s"), stage.server(7, "s"));
    let write = |stage: &mut Stage, server, lsn| {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 500].into() });
        stage.ask(server, Force { tag: lsn });
    };
    // The move goes on for as long as the leader does not hear that the copy is ready.
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Ready(_)), .. }))
    });
    move_guardian(&mut stage, 3, 7);
    let pulls = stage.counter(7, "pulls");
    assert!(pulls > 0);
    stage.hang_disk(7, |stage| {
        (0..200).for_each(|lsn| write(stage, own, lsn));
        write(stage, theirs, 0);
        stage.pass_ms(600);
        assert_eq!(stage.counter(7, "pulls"), pulls);
    });
    stage.heal();
    stage.pass_ms(2000);
    assert_eq!(members(&mut stage, 0), [0, 1, 2, 7]);
}

/// Returns the disk that founded its group.
fn add_host_4(stage: &mut Stage) -> MemoryStorage {
    let first = std::cell::OnceCell::new();
    stage.change_map(
        |sites| sites.push(site(4)),
        |config, disk| {
            Host::join(config, disk).unwrap();
            first.get_or_init(|| disk.clone());
        },
    );
    stage.pass_ms(2000);
    first.into_inner().unwrap()
}

/// The disk that founded a group is an old disk ever after, and its group owes a decision with one.
#[test]
fn an_added_host_that_is_set_back_to_its_first_disk_waits_for_no_dead_guardian() {
    let mut stage = Stage::new(4);
    stage.trust_vouchers();
    let first = add_host_4(&mut stage);
    let (owner, server) = (stage.owner(4), stage.server(3, "stock"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);

    stage.crash(0);
    stage.swap_disk(4, first);
    stage.pass_ms(4000);
    assert_eq!(stage.outcome(3, txn), Outcome::Aborted);
    assert!(stage.status(4).open);
}

/// That disk tells an empty guardian that there has been nothing to forget.
#[test]
fn a_first_disk_beside_an_empty_one_waits_for_the_guardian_that_knows_better() {
    let mut stage = Stage::new(4);
    let first = add_host_4(&mut stage);
    let (owner, server) = (stage.owner(4), stage.server(4, "stock"));
    stage.lose(|_, to, _| to == 2);
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.commit(owner, txn);
    stage.vote(server, Vote::Recoverable);
    stage.pass_ms(1000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));

    [0, 1, 4].into_iter().for_each(|host| stage.crash(host));
    stage.heal();
    stage.swap_disk(4, first);
    stage.swap_disk(1, MemoryStorage::new());
    stage.pass_ms(10_000);
    assert!(!stage.status(4).open);
    stage.restart(0);
    stage.pass_ms(3000);
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);
}

#[test]
fn a_replacement_must_also_be_heard_in_a_group_that_it_learns_of_late() {
    let mut stage = Stage::new(12);
    move_guardian(&mut stage, 1, 8);
    stage.crash(3);
    stage.lose(|_, to, message| {
        to == 8 && matches!(message, Message::Replica(GroupMessage { group: 0, .. }))
    });
    stage.supplant(8, |stage| {
        stage.pass_ms(1000);
        assert!(
            !stage.host(8).replicas().is_replacement(),
            "it has passed all gates that it knows"
        );
        stage.heal();
        stage.pass_ms(20_000);
        let stall = stage.host(8).replicas().stall(0).expect("it waits");
        assert!(stall.contains("waits for host 3"), "{stall}");
        stage.restart(3);
        stage.pass_ms(1000);
        assert!(stage.host(8).replicas().is_caught_up());
    });
}

// Known issue: journal/bugs/dead-ward-and-dead-guardian.md
#[test]
#[should_panic(expected = "the group has no majority for good")]
fn a_group_outlives_a_ward_and_a_guardian_that_die_long_after_each_other() {
    let mut stage = Stage::with(8, |config| config.grace = Duration::from_secs(10));
    for host in [0, 3] {
        stage.crash(host);
        stage.pass_ms(60_000);
    }
    let alive = members(&mut stage, 1).into_iter().filter(|&host| stage.is_up(host));
    assert!(alive.count() >= 3, "the group has no majority for good");
}

// Known issue: journal/bugs/newcomer-without-its-copy.md
#[test]
#[should_panic(expected = "the ward stays closed")]
fn a_move_to_a_newcomer_that_loses_its_copy_costs_no_more_than_that_disk() {
    let mut stage = Stage::new(8);
    with_records(&mut stage);
    stage.crash(3);
    seat_a_sleeper(&mut stage);
    stage.crash(2);
    [6, 2].into_iter().for_each(|host| stage.swap_disk(host, MemoryStorage::new()));
    stage.pass_ms(30_000);
    stage.vouch();
    stage.pass_ms(30_000);
    assert!(stage.status(0).open, "the ward stays closed");
}
